"""A second form of model: a pretrained GPT-2 or Llama, which `blindpair import` made integer.

`tables.py` says what it holds, `file.py` stores it, and `reference.py` says what it computes.
"""
