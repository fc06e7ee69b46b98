"""How a checkpoint skips its prompt's padding, though no member may learn how much there is.

Rows have public *positions*, which count the padding. The model reads each token at its *place*,
which does not. So whatever depends on a place is looked up for every amount of padding that there
could be, and a secret one-hot vector chooses among those. That is linear, and takes no exchange.
"""

import numpy as np

from blindpair.model.checkpoint.tables import WIDEST_BITS
from blindpair.model.checkpoint.text import PAD_MULTIPLE
from blindpair.mpc.checkpoint.lookups import Lookups
from blindpair.mpc.recording import Cells
from blindpair.mpc.wires import Masked, Opened, Shared

COUNT_BITS = 8  # of the marks that are summed: the narrowest word that a DPF reads

_AMOUNTS = np.arange(PAD_MULTIPLE)


def count(lookups: Lookups, marks: Cells, last: Cells) -> Opened:
    """One exchange, to the amount's one-hot vector, as in the reference's `unpadded`.

    `marks` has a masked word for each position, which is 1 where the client sent no token.
    """
    party, early = lookups.party, marks[: PAD_MULTIPLE - 1]
    amount = Masked(early[None], COUNT_BITS).times("s,s->", last >= 1 + np.arange(early.size))
    one_hot = party.one_hot(amount[None], COUNT_BITS, party.keys_for(WIDEST_BITS))
    return lookups.opened(one_hot[0, :PAD_MULTIPLE], WIDEST_BITS)


class Padding:
    """As one position sees it. One that is itself padding computes junk, which nothing reads."""

    def __init__(self, lookups: Lookups, amount: Opened, position: Cells, prefix: int) -> None:
        self.amount = amount  # (amounts,), one-hot
        self._party, self._position, self._prefix = lookups.party, position, prefix

    def by_amount(self, table: np.ndarray) -> Cells:
        """(amounts, words), from a public table by place, whose places include the prefix."""
        rows = np.ascontiguousarray(table[self._prefix :])
        places = (self._position - _AMOUNTS) * (self._position >= _AMOUNTS)
        return self._party.recorder.cells(rows.reshape(len(rows), -1)).gather(places)

    def at_place(self, table: np.ndarray, bits: int) -> Opened:
        """That table's entry, with as many MACs as an opened word of so many bits."""
        shared = Shared(self.amount.shared.planes[: 1 + self._party.keys_for(bits)])
        entry = Opened(self.amount.masked, shared).times("p,pj->j", self.by_amount(table))
        return entry.reshape(*table.shape[1:])

    def is_read(self, slots: int) -> Masked:
        """For each slot of the prefix, and so many after it."""
        positions = np.arange(-self._prefix, slots)
        is_read = (positions < 0) | (_AMOUNTS[:, None] <= positions)
        return self.amount.masked.times("p,ps->s", is_read)

    def is_first(self) -> Opened:
        """Whether this position's token is the one that follows the prefix."""
        position = self._position
        return self.amount.times("p,p->", (position >= _AMOUNTS) - (position >= _AMOUNTS + 1))
