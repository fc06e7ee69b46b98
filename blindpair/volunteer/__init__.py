"""Content side: a machine that hosts shares or deals preprocessing.

the core, with no I/O   core.py, on `context`, `channels`, `clock` and `watch`
which work it takes     capacity.py, advertiser.py, admission.py, nonces.py
as a host               hosting.py has a `pair` for each partner, and a `hosted` for each request
as a dealer             dealing.py
against a cheater       disputes.py with proof, complaints.py without; evidence.py carries both
the shell               node.py, and switchboard.py for the links
its owner's limits      throttle.py, dealing_share.py
"""
