"""The circuit's dearer parts: layers of terms, and the flat sampler.

`small` has them, and so has every model that was made before release 0.7.0.
"""

from typing import TYPE_CHECKING

import numpy as np

from blindpair.base.pauses import pause
from blindpair.model.model import FRACTION_BITS, PIECE_BITS, Model, TermLayer
from blindpair.mpc.histories import History
from blindpair.mpc.recording import Cells, as_words
from blindpair.mpc.wires import Field, Masked, Opened, Party, Shared

if TYPE_CHECKING:
    from blindpair.mpc.circuit import OpenLogits, Window


class TermBlock:
    """Keys, values and GELU's inputs are tables of the rounded stream, and each is opened."""

    def __init__(self, layer: TermLayer) -> None:
        self.layer, self._terms = layer, _Terms(layer.terms)

    def histories(self, party: Party, length: int) -> list[History]:
        """Of keys, and of values."""
        wires, shape = (self.layer.score, self.layer.stream), self.layer.own_key.shape[1:]
        return [History(party, length, wire.bits, *shape) for wire in wires]

    def run(
        self,
        party: Party,
        histories: list[History],
        position: Cells,
        window: "Window | None",
        stream: Masked,
        is_alone: bool,
    ) -> Masked:
        """One exchange, which rounds the stream and opens its DyT. That is also the query. With a
        window, three more to the output. A row that runs with others takes one more.
        """
        layer, (keys, values) = self.layer, histories
        heads, width = layer.own_key.shape[1:]
        borrows, versions = party.round_to_one_hot(stream, layer.source)
        queries = versions.times("gjx,x->gj", layer.query)[:, :, None]
        (opened,) = party.exchange(party.open_rounded(borrows, Field(queries, layer.score.bits)))
        query, top = opened[:, 0], borrows.pick(versions)
        residual = top.times("jx,x->j", layer.residual)  # now, so that `top` need not be kept
        projected = self._terms.of(top)
        key, value = (projected[: 2 * heads * width].reshape(2, heads, width)[n] for n in (0, 1))

        def remember(own_key: Opened, own_value: Opened) -> None:
            keys.write(position, own_key)
            values.write(position, own_value)

        party.ride(
            remember, party.open(key, layer.score.bits), party.open(value, layer.stream.bits)
        )
        if not is_alone:  # The prompt's rows run together, and need each other's keys.
            party.exchange()
        if not window:
            return stream

        # The position's own key may not be open yet, so its score uses a linear map of the query.
        seen = [query.times("j,jhi->hi", layer.own_key)[None]]
        if window.slots > 1:
            seen.append(keys.read(window.positions[1:]))
        products = Shared.join([party.multiply("i,shi->hs", query, it) for it in seen], axis=1)
        scores, hidden = party.exchange(
            party.open(products, layer.score.bits),
            party.open(projected[2 * heads * width :], layer.hidden.bits),
        )

        a, pending = window.open_weights(party, layer, scores)
        borrows, gelu = party.round(hidden.masked, layer.hidden, layer.gelu)
        (opened,) = party.exchange(pending, party.open_rounded(borrows))
        mlp = borrows.pick(gelu)[:, 0].times("i,ij->j", layer.down)

        def weighted(weights: Opened) -> Shared:
            return party.multiply("hsl,shj->lhj", weights, values.read(window.positions))

        return window.average(party, opened, a, weighted, residual + mlp)


class _Terms:
    """A sum over a layer's inputs of a table of each, (inputs, top, outputs), on one-hot vectors.

    Weights take few values, so few of the table's columns are distinct but for their sign. Each
    of those is applied once.
    """

    def __init__(self, table: np.ndarray) -> None:
        inputs, tops, outputs = table.shape
        columns = table.swapaxes(1, 2).reshape(-1, tops)
        is_negative = columns[np.arange(len(columns)), abs(columns).argmax(1)] < 0
        unsigned = np.where(is_negative[:, None], -columns, columns)
        pause()
        distinct, numbers = _distinct_rows(unsigned)
        pause()
        distinct = np.pad(distinct, ((0, -len(distinct) % 8), (0, 0)))  # to whole vectors
        self._columns = as_words(distinct.T)
        within_input = (numbers.ravel() + len(distinct) * is_negative).reshape(inputs, outputs)
        self._places = within_input + 2 * len(distinct) * np.arange(inputs)[:, None]

    def of(self, one_hot: Shared) -> Shared:
        terms = one_hot.times("jx,xc->jc", self._columns)
        return Shared.join([terms, -terms], axis=1).reshape(-1).take(self._places).sum(0)


def _distinct_rows(rows: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """As `np.unique` by rows, with the inverse. That takes seconds, and stops all other threads."""
    order = np.lexsort(rows.T[::-1])
    in_order = rows[order]
    is_new = np.append(True, (in_order[1:] != in_order[:-1]).any(axis=1))
    numbers = np.empty_like(order)
    numbers[order] = is_new.cumsum() - 1
    return in_order[is_new], numbers


def sample_flat(
    party: Party, model: Model, draw: Masked, open_logits: "OpenLogits", pads: Masked
) -> Opened:
    """Three exchanges, to the boundaries passed: an inverse CDF on powers of two."""
    assert model.exponential is not None
    sum_bits = sum(model.margin) + 1
    wide_bits = FRACTION_BITS + sum_bits
    keys = party.keys_for(wide_bits)

    # The client masked each piece of its draw in a byte. Here they get masks of full width.
    pieces, piece = party.one_hot(draw, PIECE_BITS, keys), np.arange(2**PIECE_BITS)
    halves = pieces[:2].times("px,x->p", piece)
    drawn = (
        ((halves[:1] << PIECE_BITS) + halves[1:], wide_bits),
        (pieces[2:].times("px,x->p", piece << model.logit.low >> PIECE_BITS), model.logit.bits),
    )
    logits, (fraction, dither) = open_logits(drawn)

    lanes = fraction.masked.map(lambda planes: planes.broadcast(1, len(model.alphabet), 1))
    dithered = logits + dither.masked
    borrows, looked_up = party.round(dithered, model.logit, model.exponential, lanes, keys)
    weight = looked_up[:, :, :1]
    times_fraction = weight.times_masked(fraction.masked) - looked_up[:, :, 1:]
    weights, products = party.exchange(
        party.open_rounded(borrows, Field(weight, sum_bits), Field(times_fraction, wide_bits))
    )

    # A token is passed if the running weight up to it is at most the drawn share of the total.
    running = weights.masked[:-1, 0].map(Cells.running_sum)
    margins = products.masked.sum(0) - (running << FRACTION_BITS)
    borrows, versions = party.compare(margins, FRACTION_BITS, model.margin)
    field = Field(versions, model.first.stream.bits, pads[:, None])
    return party.exchange(party.open_rounded(borrows, field))[0][:, 0]
