"""`blindpair import`: from a pretrained GPT-2 or Llama to a checkpoint in integers.

`pretrained.py` reads it, and alone needs PyTorch. `floats.py` puts both forms into one,
`convert.py` chooses the integers, and `fidelity.py` measures what that lost.
"""
