"""Sampling by inverse CDF, on shares. The token stays shared, as a one-hot vector."""

import numpy as np

from blindpair.model.tables import Table
from blindpair.model.tokenizer import ALPHABET
from blindpair.shares.kernel.layout import Layout
from blindpair.shares.recording import Cells
from blindpair.shares.wires import Masked, Party, Shared

GROUPS = 8


class Sampler:
    """A comparison for each of the 96 tokens would be a quarter of the tape. So first compare the
    draw with the end of each group of tokens, and then only with the tokens of its own group.

    Each of the three products that this needs rides on a lookup, and takes no exchange.
    """

    def __init__(self, exponential: Table, draw_bits: int) -> None:
        self._scale = 2**draw_bits
        magnitude_bits = (len(ALPHABET) * int(exponential.entries.max())).bit_length() + draw_bits
        not_negative = Table(magnitude_bits, np.array([1, 0]))
        self._exponential = Layout.of(exponential)
        # These trees carry many payloads, so wide groups save more tape than usual.
        self._reached = Layout.of(not_negative, top_bits=7, group_bits=8)

    def sample(self, party: Party, logits: Masked, draw: Masked) -> Shared:
        weights, drawn = party.look_up_times(self._exponential, logits, draw[None, None])
        running = weights.map(Cells.running_sum).reshape(GROUPS, -1)
        threshold = drawn.sum(-2)  # the draw times the total weight

        within = running[:, :-1]
        rises, margins = party.open(
            within[1:] - within[:-1], threshold - running[:-1, -1] * self._scale
        )
        groups, climbed = party.look_up_times(self._reached, margins.masked, rises.masked)
        own_group = within[0] + climbed.sum(-2)

        margins, opened = party.open(threshold - own_group * self._scale, groups)
        places, both = party.look_up_times(self._reached, margins.masked, opened.masked[None])

        # reached[p, g] is 1 if the place within the group is p or later, and the group g or later.
        one = party.constant(np.ones(1, np.uint64))
        first_place = Shared.join([one, groups])[None]
        later_places = Shared.join([places[:, None], both])
        reached = Shared.join([first_place, later_places], axis=-2)
        return reached.map(lambda planes: _edge(_edge(planes).moveaxis(-1, -2))).reshape(-1)


def _edge(reached: Cells) -> Cells:
    """From 1, 1, 1, 0, 0 to 0, 0, 1, 0, 0."""
    edge = reached.copy()
    edge[..., :-1] = reached[..., :-1] - reached[..., 1:]
    return edge
