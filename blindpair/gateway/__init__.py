"""Content side: carries sealed attempts to their committees, and meters the output that returns.

The core has no I/O. Start at `core.py`.

core.py       polls, volunteers' messages and batch boundaries in; replies and effects out
attempt.py    one committee's work on one sealed question, and the output on which its hosts agree
admission.py  the concurrency limit, and the rule for slow pairs
companions.py how the second half of a second opinion comes in
pace.py       how fast the pairs are, which admission goes by
batch.py      what leaves on a batch boundary: new attempts, and every write to the ledger
handover.py   how fast output leaves, and the receipts that say so
health.py     volunteers' heartbeats, seats and circuit breakers
disputes.py   the proof that a gateway passes on when someone has lied
messages.py   what a server and the core say to each other

server.py     HTTP, volunteers' links and the cryptography
workers.py    servers in processes of their own, for a busy gateway
node.py       the process: it joins the core to its servers, the ledger and the clock
metrics.py    the totals that may be published
"""
