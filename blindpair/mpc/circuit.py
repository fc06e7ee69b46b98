"""The transformer on shares. Written once; run by the dealers, the hosts and the judges.

It is written for one position, a *row*, of a model of any depth, width, stride and window. What it
does is recorded as a script. An output token takes four exchanges for each layer after the first,
and three to sample: seven for `tiny`. The first layer's attention takes two more, unless it is
lagged: then only the next token needs it, so its openings ride on the second layer's exchanges.
`model/reference.py` is the same in the clear.
"""

from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from blindpair.base.pauses import pause
from blindpair.model.model import COOLING_STEPS, FRACTION_BITS, PIECE_BITS, LaterLayer, Layer, Model
from blindpair.model.tokenizer import INPUT_TOKENS
from blindpair.mpc.job import USUAL_POSITIONS, Job, most_positions
from blindpair.mpc.kernel.script import Region
from blindpair.mpc.recording import Cells, concatenate
from blindpair.mpc.wires import Borrows, CircuitError, Field, Masked, Opened, Party, Pending, Shared

SLOT_MULTIPLE = 64
"""Dense attention grows by this many slots at a time, so that nearby positions share a form."""

_STRIP_WORDS = 32


class Form(NamedTuple):
    """Rows of one form run the same gates.

    `slots` has the most that attention sees in each layer that the row climbs. A row that climbs
    none takes in one of the client's tokens, and one that climbs all samples the next token. Any
    other leaves its key and value in the layer at which it stops.
    """

    slots: tuple[int, ...] = ()
    is_sampled: bool = False  # the row's own token came from the row before, not from the client
    # How many positions the job may have. Only a job with a long prompt pays for room for one.
    positions: int = USUAL_POSITIONS


class Row(NamedTuple):
    position: Cells
    token: Masked  # (1,): the client's, if the position is part of its input
    draw: Masked  # (3,): the client's, for the token that follows
    output_pad: Masked  # (1,): what the client will subtract from that token


def history_length(layers: Sequence[Layer], positions: int) -> int:
    """A power of two that covers all that one position sees through these layers, or else all."""
    return min(1 << sum(layer.reach for layer in layers).bit_length(), positions)


def _slots(layer: Layer, position: int, positions: int) -> int:
    """At least as many as attention sees from `position`."""
    if layer.stride == 1:
        return min(layer.window, (position // SLOT_MULTIPLE + 1) * SLOT_MULTIPLE)
    return min(layer.window, -(-positions // layer.stride))


class _History:
    """An opened wire for each of the last `length` positions, in a ring. It is laid out alike in
    every script of one party.
    """

    def __init__(self, party: Party, length: int, bits: int, *shape: int) -> None:
        self._party, self._bits = party, bits
        self._words = party.recorder.take(Region.MEMORY, length, party.KEPT_PLANES, *shape)
        self._place_bits = (length - 1).bit_length()

    def write(self, position: Cells, wire: Opened) -> None:
        if wire.shared.drifts:
            raise CircuitError("a dealer keeps no drift")
        planes = concatenate([wire.masked.planes, wire.shared.planes], 0)
        self._words.scatter(position.low(self._place_bits), planes[: self._party.KEPT_PLANES])

    def read(self, positions: Cells) -> Opened:
        planes = self._words.gather(positions.low(self._place_bits)).moveaxis(1, 0)
        shared = planes[1:] if planes.shape[0] > 1 else self._party.recorder.zeros(*planes.shape)
        return Opened(Masked(planes[:1], self._bits), Shared(shared))


class _Window:
    """The slots that a layer's attention sees from a position. All of this is public."""

    def __init__(self, layer: Layer, position: Cells, slots: int) -> None:
        distances = layer.stride * np.arange(slots)
        self.slots = slots
        self.is_present = position >= distances
        self.positions = (position - distances) * self.is_present
        self._layer = layer

    def reciprocals(self, party: Party, totals: Masked, lanes: Masked) -> tuple[Borrows, Shared]:
        """(2 versions, heads, 1 + lanes): each head's reciprocal, and it times each lane's mask."""
        layer, entry = self._layer, self.is_present.sum(0) - 1
        gain = party.recorder.cells(layer.gain).gather(entry)
        table = party.recorder.cells(layer.reciprocal).gather(entry)
        return party.round(totals * gain, layer.sums, table, lanes)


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
        self._columns = _words(distinct.T)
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


class Circuit:
    def __init__(self, model: Model) -> None:
        self.model = model
        first = model.first
        # One-hot vectors list the alphabet first, so that a sampled token needs only their start.
        sampled = model.alphabet.tokens
        order = np.array([*sampled, *(t for t in range(INPUT_TOKENS) if t not in sampled)])
        self._token_order = order
        in_order = first.weight[:, order][:, :, order]
        # In strips of outputs, so that the kernel reads this large table from end to end.
        strips = in_order.swapaxes(0, 1).reshape(INPUT_TOKENS, -1, _STRIP_WORDS)
        self._first_weight = _words(strips.swapaxes(0, 1))
        self._first_value = _words(first.value[order])
        self._first_base = _words(first.base[order])
        self._terms = [_Terms(layer.terms) for layer in model.later]

    def intake(self, job: Job) -> Form:
        """The form that takes in the client's tokens. A job's other forms have the same memory."""
        return Form(positions=most_positions(self.model.longest_prompt)) if job.is_long else Form()

    def rows(self, job: Job) -> Iterator[tuple[Form, int]]:
        """A prompt's position climbs only as far as the last one's attention can see it."""
        intake, layers = self.intake(job), self.model.layers
        last = job.input_length - 1
        firsts = [last - sum(it.reach for it in layers[n + 1 :]) for n in range(len(layers))]
        yield from ((intake, position) for position in range(job.input_length))
        for position in range(max(firsts[0], 0), last + job.answer_length):
            depth = sum(position >= first for first in firsts)
            slots = tuple(_slots(layer, position, intake.positions) for layer in layers[:depth])
            yield Form(slots, position > last, intake.positions), position

    def run(self, party: Party, form: Form, row: Row) -> None:
        model, first = self.model, self.model.first
        depths = range(len(model.layers))
        lengths = [history_length(model.layers[depth:], form.positions) for depth in depths]
        tokens = _History(party, lengths[0], first.stream.bits, INPUT_TOKENS)
        # A lagged attention, which each row that samples leaves for the next.
        ahead = _History(party, 2, first.stream.bits, model.width)
        shape = model.heads, model.width
        caches = [
            [_History(party, length, wire.bits, *shape) for wire in (it.score, it.stream)]
            for it, length in zip(model.later, lengths[1:], strict=True)
        ]
        if not form.slots:
            one_hot = party.one_hot(row.token, 8)[0].take(self._token_order)
            tokens.write(row.position, *party.exchange(party.open(one_hot, first.stream.bits)))
            return

        windows = [
            _Window(layer, row.position, slots)
            for layer, slots in zip(model.layers, form.slots, strict=False)
        ]
        samples = len(windows) == len(model.layers)
        coolings: list[Opened] = []
        if samples and model.has_temperature:
            party.ride(coolings.append, self._open_cooling(party, row))
        here = row.position[None]
        vocabulary = len(model.alphabet) if form.is_sampled else INPUT_TOKENS
        if first.is_lagged and form.is_sampled:
            attended = ahead.read(here).masked[0]
        else:
            attended = self._await_first(party, tokens, row.position, form.slots[0], vocabulary)
        if first.is_lagged and samples:
            leave = partial(ahead.write, row.position + 1)
            self._attend_first(party, tokens, windows[0], vocabulary, leave)

        # Both terms are linear in what has been opened, so their sum needs no opening of its own.
        token = tokens.read(here).masked[0, :vocabulary]
        stream = token.times("t,tj->j", self._first_base[:vocabulary]) + attended
        for layer, terms, cache, window in zip(
            model.later, self._terms, caches, [*windows[1:], None], strict=False
        ):
            block = _Block(party, layer, terms, stream, *cache)
            if not samples:
                # The prompt's rows run together, so all their keys must be opened before any score.
                block.remember(row.position, *party.exchange(*block.open_key_and_value()))
            if not window:
                return
            stream = block.attend(row.position, window)
        tokens.write(row.position + 1, self._sample(party, stream, row, *coolings))

    def _await_first(
        self, party: Party, tokens: _History, position: Cells, slots: int, vocabulary: int
    ) -> Masked:
        """Two exchanges, to what the first layer's attention adds to this position's stream."""
        lag, results = int(self.model.first.is_lagged), list[Opened]()
        gets_any = position >= lag
        window = _Window(self.model.first, (position - lag) * gets_any, slots)
        self._attend_first(party, tokens, window, vocabulary, results.append)
        while not results:
            party.exchange()
        return results[0].masked * gets_any

    def _attend_first(
        self,
        party: Party,
        tokens: _History,
        window: _Window,
        vocabulary: int,
        then: Callable[[Opened], None],
    ) -> None:
        """Rides on the next two exchanges, the second of which calls `then` with the result.

        A weight is a table of two tokens times a table of the slot. So the slots are summed first,
        into how much of each token has been seen.
        """
        layer = self.model.first
        past = tokens.read(window.positions)
        # Read apart, since it outlasts an exchange, and would keep all of `past` with it.
        token = tokens.read(window.positions[:1])[0, :vocabulary]
        seen = past.times("su,hs->hu", window.is_present * layer.decay[:, : window.slots])
        by_token = token.times("t,stc->sc", self._first_weight[:, :vocabulary])
        weights = party.multiply("hu,hu->hu", by_token.reshape(-1, INPUT_TOKENS), seen)

        def average(sums: Opened, totals: Opened) -> None:
            borrows, looked_up = window.reciprocals(party, totals.masked, sums.masked)
            heads = looked_up[:, :, :1].times_masked(sums.masked[None]) - looked_up[:, :, 1:]
            pending = party.open_rounded(borrows, Field(heads, layer.stream.bits))
            party.ride(lambda opened: then(opened.sum(0)), pending)

        party.ride(
            average,
            party.open(weights.times("hu,uhj->hj", self._first_value), layer.stream.bits),
            party.open(weights.sum(1), layer.sums.bits),
        )

    def _open_cooling(self, party: Party, row: Row) -> Pending:
        """The client's temperature: the number that the top bits of its draw's bytes spell."""
        worth = np.outer([1, 2, 4], np.arange(256) >> PIECE_BITS).reshape(-1, 1)
        cooling = party.one_hot(row.draw, 8).reshape(-1).times("x,xc->c", worth)
        return party.open(cooling, self.model.logit.bits)

    def _final(
        self, party: Party, stream: Masked, cooling: Opened | None
    ) -> tuple[Borrows, Shared]:
        """The final DyT over the temperature. The cooling's mask is a lane, so that this product
        needs no exchange.
        """
        model, wire = self.model, self.model.layers[-1].stream
        if cooling is None:
            return party.round(stream, wire, model.final)
        lanes = cooling.masked.map(lambda planes: planes.broadcast(1, model.width, 1))
        borrows, looked_up = party.round(stream, wire, model.final // COOLING_STEPS, lanes)
        step = looked_up[:, :, :1]
        times_cooling = step.times_masked(cooling.masked) - looked_up[:, :, 1:]
        return borrows, step * COOLING_STEPS + times_cooling

    def _sample(
        self, party: Party, stream: Masked, row: Row, cooling: Opened | None = None
    ) -> Opened:
        """Three exchanges, to the next token's one-hot vector: an inverse CDF on powers of two."""
        model = self.model
        sum_bits = sum(model.margin) + 1
        wide_bits = FRACTION_BITS + sum_bits
        keys = party.keys_for(wide_bits)

        # The client masked each piece of its draw in a byte. Here they get masks of full width.
        pieces, piece = party.one_hot(row.draw, PIECE_BITS, keys), np.arange(2**PIECE_BITS)
        halves = pieces[:2].times("px,x->p", piece)
        borrows, versions = self._final(party, stream, cooling)
        normed, fraction, dither = party.exchange(
            party.open_rounded(borrows, Field(versions, model.logit.bits)),
            party.open((halves[:1] << PIECE_BITS) + halves[1:], wide_bits),
            party.open(
                pieces[2:].times("px,x->p", piece << model.logit.low >> PIECE_BITS),
                model.logit.bits,
            ),
        )

        logits = normed.masked[:, 0].times("j,jt->t", model.unembedding) + dither.masked
        if cooling is not None and model.pivot:
            logits -= cooling.masked * (model.pivot // COOLING_STEPS)
        lanes = fraction.masked.map(lambda planes: planes.broadcast(1, len(model.alphabet), 1))
        borrows, looked_up = party.round(logits, model.logit, model.exponential, lanes, keys)
        weight = looked_up[:, :, :1]
        times_fraction = weight.times_masked(fraction.masked) - looked_up[:, :, 1:]
        weights, products = party.exchange(
            party.open_rounded(borrows, Field(weight, sum_bits), Field(times_fraction, wide_bits))
        )

        # A token is passed if the running weight up to it is at most the drawn share of the total.
        running = weights.masked[:-1, 0].map(Cells.running_sum)
        margins = products.masked.sum(0) - (running << FRACTION_BITS)
        borrows, versions = party.compare(margins, FRACTION_BITS, model.margin)
        # The count of passed tokens is the client's result. Its pads add up to one that it knows.
        free_pads = party.random(len(model.alphabet) - 2)
        pads = Masked.join([free_pads, row.output_pad - free_pads.sum(0)[None]])
        (opened,) = party.exchange(
            party.open_rounded(borrows, Field(versions, model.first.stream.bits, pads[:, None]))
        )
        passed = opened[:, 0]
        party.recorder.take(Region.OUTPUT, 1)[:] = passed.masked.sum(0).planes

        never = party.constant(np.zeros(INPUT_TOKENS - len(model.alphabet) + 1, int))
        reached = Opened.join([party.constant(np.ones(1, int)), passed, never])
        return reached[:-1] - reached[1:]


class _Block:
    """One position in a layer after the first: attention and MLP, side by side."""

    def __init__(
        self,
        party: Party,
        layer: LaterLayer,
        terms: _Terms,
        stream: Masked,
        keys: _History,
        values: _History,
    ) -> None:
        """One exchange, which rounds the stream and opens its DyT. That is also the query."""
        self._party, self._layer = party, layer
        self._keys, self._values = keys, values
        self._is_remembered = False
        borrows, versions = party.round_to_one_hot(stream, layer.source)
        queries = versions.times("gjx,x->gj", layer.query)[:, :, None]
        (query,) = party.exchange(party.open_rounded(borrows, Field(queries, layer.score.bits)))
        self._query = query[:, 0]
        top = borrows.pick(versions)
        self._residual = top.times("jx,x->j", layer.residual)  # now, so that `top` need not be kept
        self._shape = heads, width = layer.own_key.shape[1:]
        projected = terms.of(top)
        self._key, self._value = (
            projected[start:][: heads * width].reshape(heads, width) for start in (0, heads * width)
        )
        self._hidden = projected[2 * heads * width :]

    def open_key_and_value(self) -> list[Pending]:
        if self._is_remembered:
            return []
        party, layer = self._party, self._layer
        return [party.open(self._key, layer.score.bits), party.open(self._value, layer.stream.bits)]

    def remember(self, position: Cells, key: Opened, value: Opened) -> None:
        self._keys.write(position, key)
        self._values.write(position, value)
        self._is_remembered = True

    def attend(self, position: Cells, window: _Window) -> Masked:
        """Three exchanges, to the layer's output."""
        party, layer = self._party, self._layer
        heads, width = self._shape
        bits = layer.stream.bits

        # The position's own key is not open yet, so its score uses a linear map of the query.
        keys = [self._query.times("j,jhi->hi", layer.own_key)[None]]
        if window.slots > 1:
            keys.append(self._keys.read(window.positions[1:]))
        products = Shared.join([party.multiply("i,shi->hs", self._query, k) for k in keys], axis=1)
        scores, hidden, *own = party.exchange(
            party.open(products, layer.score.bits),
            party.open(self._hidden, layer.hidden.bits),
            *self.open_key_and_value(),
        )
        if own:
            self.remember(position, *own)

        # The output is the weighted sum y times the reciprocal x. To save an exchange they are
        # opened together, as x + a and y + b. So lookups carry a and b as lanes, to get a y + b x.
        a = party.random(heads, 1)
        biased = scores.masked + party.constant(layer.bias[:, : window.slots]).masked
        lanes = a.map(lambda planes: planes.broadcast(1, heads, window.slots)).reshape(-1, 1)
        borrows, versions = party.round(biased.reshape(-1), layer.score, layer.weight, lanes)
        gelu_borrows, gelu = party.round(hidden.masked, layer.hidden, layer.gelu)
        (opened,) = party.exchange(
            party.open_rounded(borrows, Field(versions, bits)), party.open_rounded(gelu_borrows)
        )

        weights = opened.reshape(heads, window.slots, 2) * window.is_present[:, None]
        both = party.multiply("hsl,shj->lhj", weights, self._values.read(window.positions))
        y, a_y = both[0], both[1]
        y_pad = party.random(heads, width)
        totals = weights.masked[:, :, 0].sum(1)
        borrows, looked_up = window.reciprocals(party, totals, y.mask(y_pad))
        x, b_x = looked_up[:, :, :1], looked_up[:, :, 1:]
        mlp = gelu_borrows.pick(gelu)[:, 0].times("i,ij->j", layer.down)
        rest = _add_to_first_head(-(a_y[None] + b_x), self._residual + mlp)
        x_plus_a, opened_rest, y_plus_b = party.exchange(
            party.open_rounded(borrows, Field(x, bits, a), Field(rest, bits)),
            party.open(y, bits, y_pad),
        )
        # (x + a)(y + b) less a y + b x is x y, under the mask a b.
        return (y_plus_b.masked.times_masked(x_plus_a.masked) + opened_rest.masked).sum(0)


def _add_to_first_head(versions: Shared, term: Shared) -> Shared:
    """Heads are opened apart and then summed, so a term that belongs to none rides on the first."""
    return Shared.join([versions[:, :1] + term[None, None], versions[:, 1:]], axis=1)


def _words(table: np.ndarray) -> np.ndarray:
    """Converted once, so that all scripts share the large tables."""
    return np.ascontiguousarray(table).astype(np.uint64)
