"""How the seats agree on the next block, while any two of seven do anything at all.

`interface.py` is all that the process around it needs. `messages.py` is what seats send and save,
and `algorithm.py` has the rules. See journal/decisions/the-agreement.md for why they are safe.
"""
