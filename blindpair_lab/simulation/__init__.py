"""A whole federation in one process, on a made-up clock and network, repeatable from a seed.

running seeds      runs.py starts a `worker`, which gives a `result` for each
one seed           scenario.py plays a `schedule` of `faults` on a `world`
what is replaced   seams.py puts in loops.py, wires.py and ledger.py; sketch.py is an engine
judging            the trial's checker, chances.py, adoptions.py and leaks.py
"""
