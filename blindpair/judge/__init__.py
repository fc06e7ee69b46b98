"""Replays one view of a disputed request, and convicts only on a signed deviation.

which cases it hears   standing.py; in what order: docket.py, waiting.py
a dispute              node.py gathers the `exhibits`, and rulings.py decides
a spoilt canary        inquest.py hears it, and canary.py decides
"""
