"""Content side: carries sealed attempts to their committees, and their output back.

The core has no I/O. Start at `attempt.py`, and then read `core.py`.

attempt.py      one committee's work on one sealed question, and the table of its states
core.py         polls, volunteers' messages and batch boundaries in; replies and effects out
adoptions.py    attempts that began elsewhere, until their hosts have confirmed them
bookings.py     what an offer holds for its token, and for how long
submissions.py  the checks of a token and its ticket, and what the ledger has refused
batch.py        what leaves on a batch boundary: new attempts, and their tickets for the ledger
room.py         how many tickets a batch may have, by the pace of the ledger
output.py       the output on which an attempt's hosts agree
admission.py    whether a committee may have an attempt
moves.py        when an answer that is under way should leave its committee
congestion.py   whether the volunteers as a whole have time for a newcomer
intake.py       whether the gateway's own process has time for a newcomer
stragglers.py   the slowest pairs, which a newcomer passes over
waiting.py      retries that found no room, and the memory that is kept for them
forecast.py     how long a committee would take over a job
suspects.py     members that have just fallen silent, for whom a retry is got ready
blame.py        whose circuits a failed attempt counts against
health.py       volunteers' heartbeats, seats and circuit breakers
disputes.py     the proof that a gateway passes on when someone has lied
messages.py     what a server and the core say to each other

server.py       HTTP, and the polls' cryptography
visits.py       volunteers' links, at a server
pulse.py        whether a server and its core keep up
workers.py      servers in processes of their own, for a busy gateway
node.py         the process: it joins the core to its servers, the ledger and the clock
collecting.py   when a busy gateway collects garbage
metrics.py      the totals that may be published
"""
