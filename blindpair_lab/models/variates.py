"""The tables whose sum is a tree's logistic variate.

They were fitted by annealing, so that the chance of a turn is within 0.019% of the sigmoid at every
logit. A way has at most eight turns. See journal/decisions/six-exchanges.md.
"""

import numpy as np

from blindpair.base.hashing import expand
from blindpair.model.model import PIECE_BITS, Integers, Tree
from blindpair.model.tree import levels

_FINE_BITS = 4  # The entries count sixteenths of an octave.
_FITTED = (
    """
    -108 -39 -36 -34 -32 -30 -28 -26 -25 -23 -20 -20 -19 -17 -16 -14 -12 -11 -11 -10 -9 -8 -7 -6
    -5 -5 -4 -3 -3 -2 -2 -2 -1 0 1 2 3 4 5 5 6 7 7 8 9 10 11 12 13 14 16 16 18 20 22 24 26 26 28
    30 32 34 41 107
    """,
    """
    -77 -67 -59 -53 -46 -45 -41 -40 -32 -29 -28 -25 -24 -23 -21 -17 -15 -14 -14 -13 -13 -12 -11
    -10 -8 -7 -6 -5 -4 -3 -1 0 1 2 3 3 4 5 6 7 9 10 12 12 13 14 17 18 19 19 21 23 27 29 30 33 38
    39 45 49 52 57 68 77
    """,
    """
    -17 -12 -10 -9 -6 -5 -4 -1 1 3 4 6 9 11 14 16
    """,
)


def tree_for(bias: Integers, fine_bits: int) -> Tree:
    """For logits that count 2^fine_bits to an octave. Finer steps get one more table, a ramp."""
    if not 0 <= (finer := fine_bits - _FINE_BITS) <= PIECE_BITS:
        raise ValueError(f"no variates have {fine_bits} bits under the octave")
    tables = [np.array(table.split(), int) << finer for table in _FITTED]
    tables += [np.arange(2**finer)] * (finer > 0)
    shape = levels(len(bias) + 1), len(tables), 4
    mixing = np.frombuffer(expand("fork mixing", size=int(np.prod(shape))), np.uint8) >> 1
    word_bits = tuple(len(table).bit_length() - 1 for table in tables)
    return Tree(bias, word_bits, np.concatenate(tables), mixing.astype(np.int64).reshape(shape))
