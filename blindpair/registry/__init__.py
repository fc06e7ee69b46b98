"""Who is in the network: enrolment, liveness and the signed roster.

who is here                attendance.py, and watcher.py for the mirrors
how each can be reached    probing.py, findings.py over a restart, and locating.py to tell others
what it would do           outlook.py, with timetable.py for when, and demand.py for the gateways
agreeing with the others   agreement.py, on the `agenda` and the `votes`, and then versions.py;
                           seat.py and shelf.py do their I/O
serving the machines       server.py and rounds.py, woken by news.py
what it keeps              archive.py for notices and past rosters; amendments.py for the chain;
                           upholding.py for verdicts whose judges have left
the log of notices         peers.py for what the others have; ordering.py for the ledger's order
the process                node.py
"""
