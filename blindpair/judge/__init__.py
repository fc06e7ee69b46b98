"""Replays one view of a disputed request, and convicts only on a signed deviation.

standing.py   which cases it hears
waiting.py    in what order
exhibits.py   how a view comes in, and is replayed
rulings.py    who lied, if anyone
node.py       the process: it holds the hearings, and has a colleague second each verdict
"""
