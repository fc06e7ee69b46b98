"""Who is in the network: enrolment, liveness and the signed roster.

its own view               attendance.py, and watcher.py for the mirrors
agreeing with the others   agreement.py, on the `agenda` and the `votes`; seat.py does its I/O
serving the machines       server.py, woken by news.py
what it keeps              archive.py for notices and past rosters; amendments.py for the chain;
                           upholding.py for verdicts whose judges have left
the log of notices         peers.py for what the others have; ordering.py for the ledger's order
the process                node.py
"""
