"""The shape of the tree sampler.

The alphabet's tokens are the leaves of a binary tree, and each fork has a logit. Each level has a
logistic variate. A fork turns right if its logit plus that variate is at least zero.
"""

from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray


class Fork(NamedTuple):
    """It splits the alphabet's places from `first` to `end` at `middle`."""

    level: int
    first: int
    middle: int
    end: int


@cache
def forks(first: int, end: int, level: int = 0) -> tuple[Fork, ...]:
    """Each comes before those on its left, and then those on its right.

    Places 0 and 1 are siblings, and so are 2 and 3, and so on. The circuit relies on that.
    """
    if end - first == 1:
        return ()
    middle = first + max((end - first + 1) // 4 * 2, 1)
    below = *forks(first, middle, level + 1), *forks(middle, end, level + 1)
    return Fork(level, first, middle, end), *below


@cache
def turns(size: int) -> NDArray[np.int64]:
    """(forks, places): 1 where the way to a place turns right, and -1 where it turns left."""
    table = np.zeros((size - 1, size), np.int64)
    for row, (_, first, middle, end) in zip(table, forks(0, size), strict=True):
        row[first:middle], row[middle:end] = -1, 1
    return table


def levels(size: int) -> int:
    return (size - 1).bit_length()
