"""The transformer on shares. Written once; run by the dealers, the hosts and the judges.

It is written for one position, a *row*, and what it does is recorded as a script.
Each `party.open(...)` is one exchange between the hosts. A token of `tiny` takes 13:

    1        the first layer's keys, values and query, with the last token for the client
    2 to 4   scores; their exponentials; the weighted sum with the reciprocal
    5, 6     the residual stream; its DyT
    7 to 11  the same five, for the second layer
    12, 13   sampling: which group of tokens; which token in it
"""

import enum
from typing import NamedTuple

import numpy as np

from blindpair.model.shapes import BIAS_SLOTS
from blindpair.model.tables import Table
from blindpair.model.tokenizer import ALPHABET, INPUT_TOKENS
from blindpair.model.weights import Block, Model
from blindpair.shares.kernel.layout import Layout, Words
from blindpair.shares.memory import Memory
from blindpair.shares.recording import Cells
from blindpair.shares.sampling import Sampler
from blindpair.shares.wires import Masked, Opened, Party, Shared, words


class Source(enum.IntEnum):
    """Where a row's token comes from."""

    CLIENT = 0
    SAMPLED = 1
    FINAL = 2  # sampled, and only opened for the client: nothing follows it


class Form(NamedTuple):
    """Rows of one form run the same gates.

    A row attends in the layers below `depth`, and leaves its keys and values in one layer more.
    At the model's full depth it samples a token instead.
    """

    source: Source
    depth: int = 0
    slots: tuple[int, ...] = ()


class Row(NamedTuple):
    """A position, and the client's masked input to it."""

    position: Cells
    token: Masked
    draw: Masked


def _optional(table: Table | None) -> Layout | None:
    return Layout.of(table) if table else None


class _Block:
    """A block's weights in the ring, and its tables as trees."""

    def __init__(self, block: Block) -> None:
        self.layer = block.layer
        self.projection, self.output = words(block.projection), words(block.output)
        self.up, self.down = words(block.up), words(block.down * block.layer.mlp_gain)
        self.norm, self.exponential = Layout.of(block.norm), Layout.of(block.exponential)
        self.reciprocal, self.gelu = Layout.of(block.reciprocal), Layout.of(block.gelu)
        self.narrow_projection = _optional(block.narrow_projection)
        self.narrow_sum = _optional(block.narrow_sum)
        self.narrow_mix = _optional(block.narrow_mix)
        slot = np.arange(block.layer.window)
        self.bias = words(
            np.outer(block.layer.slopes, BIAS_SLOTS // 2 - np.minimum(slot, BIAS_SLOTS))
        )
        self.distances = words(block.layer.stride * slot)
        # The first n of these add up to the gain for n slots.
        self.gain_steps = words(np.diff([0, *map(block.layer.sum_gain, (slot + 1).tolist())]))


class Circuit:
    def __init__(self, model: Model) -> None:
        self.shape = model.shape
        self._blocks = [_Block(block) for block in model.blocks]
        self._norms = [*(block.norm for block in self._blocks[1:]), Layout.of(model.final_norm)]
        self._unembedding = words(model.unembedding)
        self._sampler = Sampler(model.logit_exponential, model.shape.draw_bits)
        self._any_token = Layout(np.arange(INPUT_TOKENS))
        self._alphabet = words(list(ALPHABET))[:, None]
        self._client_entry = _entry_table(model)
        self._sampled_entry = self._client_entry[list(ALPHABET)]

    def run(self, party: Party, memory: Memory, form: Form, row: Row) -> None:
        if form.source == Source.FINAL:
            party.open(memory.sampled @ self._alphabet)
            return
        projected, stream = self._enter(party, memory, form, row)
        for n, slots in enumerate(form.slots):
            stream += self._attend(party, memory, row.position, n, slots, projected)
            (opened,) = party.open(stream)
            (normed,) = party.open(party.look_up(self._norms[n], opened.masked))
            if n + 1 == len(self._blocks):
                logits = normed.masked @ self._unembedding
                memory.keep_sampled(self._sampler.sample(party, logits, row.draw))
                return
            block, attends = self._blocks[n + 1], n + 1 < form.depth
            projected = self._project(party, block, normed, attends)
            if attends:
                hidden = party.look_up(block.gelu, normed.masked @ block.up)
                stream = stream * block.layer.stream_gain + hidden @ block.down
        memory.remember(form.depth, row.position, projected)

    def _enter(self, party: Party, memory: Memory, form: Form, row: Row) -> tuple[Opened, Shared]:
        """All that the first layer does to a token alone is a linear map of its one-hot vector."""
        width, for_client = self.shape.width, []
        if form.source == Source.SAMPLED:
            entry = memory.sampled @ self._sampled_entry
            for_client = [memory.sampled @ self._alphabet]
        else:
            table = self._client_entry if form.depth else self._client_entry[:, : 2 * width]
            entry = party.one_hot(self._any_token, row.token) @ table
        *_, projected = party.open(*for_client, entry[: 3 * width])
        return projected, entry[3 * width :]

    def _project(self, party: Party, block: _Block, normed: Opened, with_query: bool) -> Opened:
        matrix = block.projection if with_query else block.projection[:, : 2 * self.shape.width]
        if not block.narrow_projection:
            return normed @ matrix
        (projected,) = party.open(party.look_up(block.narrow_projection, normed.masked @ matrix))
        return projected

    def _attend(
        self, party: Party, memory: Memory, position: Cells, n: int, slots: int, projected: Opened
    ) -> Shared:
        block, heads, width = self._blocks[n], self.shape.heads, self.shape.width
        memory.remember(n, position, projected[: 2 * width])
        query = projected[2 * width :].reshape(heads, -1)

        # A slot from before the start reads the row's own position, and is given no weight.
        real = position >= block.distances[:slots]
        seen = position - real * block.distances[:slots]
        gains = real * real.dot(block.gain_steps[:slots])

        keys = memory.keys(n, seen).reshape(slots, heads, -1)
        (scores,) = party.open(party.multiply("hd,shd->hs", query, keys))
        biased = party.offset(scores.masked, block.bias[:, :slots])
        (weights,) = party.open(party.look_up(block.exponential, biased))
        weights *= gains

        values = memory.values(n, seen).reshape(slots, heads, -1)
        summed = party.multiply("hs,shd->hd", weights, values)
        summed = _narrow(party, block.narrow_sum, summed) or party.settle(summed)
        factors = party.open(party.look_up(block.reciprocal, weights.masked.sum(-1)), summed)
        mixed = party.multiply("h,hd->hd", *factors)
        mixed = _narrow(party, block.narrow_mix, mixed) or mixed
        return mixed.reshape(width) @ block.output


def _narrow(party: Party, table: Layout | None, wire: Shared) -> Shared | None:
    if table is None:
        return None
    (opened,) = party.open(wire)
    return party.look_up(table, opened.masked)


def _entry_table(model: Model) -> Words:
    """For every token: its first keys, values and query, and its stream but for attention."""
    block = model.blocks[0]
    normed = block.norm(model.embedding)
    projected = normed @ block.projection
    if block.narrow_projection:
        projected = block.narrow_projection(projected)
    mlp = block.gelu(normed @ block.up) @ block.down
    stream = model.embedding * block.layer.stream_gain + mlp * block.layer.mlp_gain
    return words(np.hstack([projected, stream]))
