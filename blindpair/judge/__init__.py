"""Replays one view of a disputed request, and convicts only on a signed deviation.

standing.py   which cases it hears
waiting.py    in what order
rulings.py    who lied, if anyone
node.py       the process: it gathers the exhibits, and has a colleague second each verdict
"""
