"""Content side: a machine that hosts shares or deals preprocessing.

the core, with no I/O   core.py, which routes to the next five; channels.py has what they share
which work it takes     capacity.py, by means.py and memory.py
whether it is paid      trust.py
which gateway it serves custody.py
as a host; as a dealer  host.py; dealer.py
against a cheater       disputes.py decides what to show, and evidence.py carries it
the shell               node.py, and switchboard.py for the links
its owner's limits      limits.py
"""
