"""The transformer on shares. Written once; run by the dealers, the hosts and the judges.

It is written for one position, a *row*, of a model of any depth, width, stride and window. What it
does is recorded as a script. An output token takes four exchanges for each layer after the first,
and three to sample. The first layer's attention takes two more, unless it is lagged: then only the
next token needs it, so its openings ride on other exchanges.
If the second layer takes the token apart, its first exchange rides too. That leaves six for `tiny`.
`model/reference.py` is the same in the clear. `dearer.py` has the parts that `tiny` does without.
"""

from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from blindpair.model import tree
from blindpair.model.model import (
    COOLING_STEPS,
    LaterLayer,
    Layer,
    LinearLayer,
    Model,
    Tree,
)
from blindpair.model.tokenizer import INPUT_TOKENS
from blindpair.mpc import dearer, histories
from blindpair.mpc.histories import Ahead, Attended, History, Tokens, history_length
from blindpair.mpc.job import USUAL_POSITIONS, Job, most_positions
from blindpair.mpc.kernel.script import Region
from blindpair.mpc.recording import Cells, as_words
from blindpair.mpc.wires import Borrows, Field, Masked, Opened, Party, Pending, Shared

SLOT_MULTIPLE = 64
"""Dense attention grows by this many slots at a time, so that nearby positions share a form."""

_STRIP_WORDS = 32

OpenLogits = Callable[[Sequence[tuple[Shared, int]]], tuple[Masked, list[Opened]]]
"""One exchange, to the logits. It also opens these wires, each in so many bits."""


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
    is_opened: bool = True  # A token that is taken in only for later running sums is not.


class Row(NamedTuple):
    position: Cells
    token: Masked  # (1,): the client's, if the position is part of its input
    draw: Masked  # (3,): the client's, for the token that follows
    output_pad: Masked  # (1,): what the client will subtract from that token
    key: Masked  # (4,): the client's, for all its draws, with eight bytes to a word


def _slots(layer: Layer, position: int, positions: int) -> int:
    """At least as many as attention sees from `position`."""
    if layer.stride == 1:
        return min(layer.window, (position // SLOT_MULTIPLE + 1) * SLOT_MULTIPLE)
    return min(layer.window, -(-positions // layer.stride))


class Window:
    """The slots that a layer's attention sees from a position. All of this is public.

    Attention's output is the weighted sum y times the reciprocal x. To save an exchange, a later
    layer opens them together, as x + a and y + b. So lookups carry a and b as lanes, for a y + b x.
    """

    def __init__(self, layer: Layer, position: Cells, slots: int) -> None:
        distances = layer.stride * np.arange(slots)
        self.slots = slots
        self.is_present = position >= distances
        self.positions = (position - distances) * self.is_present
        self._layer = layer

    def reciprocals(
        self, party: Party, sums: Masked, lanes: Masked | None
    ) -> tuple[Borrows, Shared]:
        """(2 versions, heads, 1 + lanes): each head's reciprocal, and it times each lane's mask."""
        layer, entry = self._layer, self.is_present.sum(0) - 1
        gain, table = (
            party.recorder.cells(x).gather(entry) for x in (layer.gain, layer.reciprocal)
        )
        return party.round(sums * gain, layer.sums, table, lanes)

    def open_weights(self, party: Party, own: LaterLayer, scores: Opened) -> tuple[Masked, Pending]:
        """Each head's `a`. What opens is (heads * slots, 2): each weight, and it times `a`."""
        a = party.random(len(own.bias), 1)
        biased = scores.masked + party.constant(own.bias[:, : self.slots]).masked
        lanes = a.map(lambda planes: planes.broadcast(1, *biased.shape)).reshape(-1, 1)
        borrows, versions = party.round(biased.reshape(-1), own.score, own.weight, lanes)
        return a, party.open_rounded(borrows, Field(versions, own.stream.bits))

    def average(
        self, party: Party, opened: Opened, a: Masked, sums: Callable[[Opened], Shared], add: Shared
    ) -> Masked:
        """One exchange, to attention's output plus `add`. `sums` applies weights to the values."""
        weights = opened.reshape(-1, self.slots, 2) * self.is_present[:, None]
        both, bits = sums(weights), self._layer.stream.bits
        y, a_y, y_pad = both[0], both[1], party.random(*both.shape[1:])
        borrows, looked_up = self.reciprocals(party, weights.masked[:, :, 0].sum(1), y.mask(y_pad))
        x, rest = looked_up[:, :, :1], -(a_y[None] + looked_up[:, :, 1:])
        # Heads are opened apart and then summed, so a term that belongs to none rides on the first.
        rest = Shared.join([rest[:, :1] + add[None, None], rest[:, 1:]], axis=1)
        garbled = party.open_rounded(borrows, Field(x, bits, a), Field(rest, bits))
        x_plus_a, opened_rest, y_plus_b = party.exchange(garbled, party.open(y, bits, y_pad))
        # (x + a)(y + b) less a y + b x is x y, under the mask a b.
        return (y_plus_b.masked.times_masked(x_plus_a.masked) + opened_rest.masked).sum(0)


class Circuit:
    def __init__(self, model: Model) -> None:
        self.model, first = model, model.first
        # One-hot vectors list the alphabet first, so that a sampled token needs only their start.
        sampled = model.alphabet.tokens
        order = np.array([*sampled, *(t for t in range(INPUT_TOKENS) if t not in sampled)])
        self._token_order = order
        in_order = first.weight[:, order][:, :, order]
        # In strips of outputs, so that the kernel reads this large table from end to end.
        strips = in_order.swapaxes(0, 1).reshape(INPUT_TOKENS, -1, _STRIP_WORDS)
        self._first_weight = as_words(strips.swapaxes(0, 1))
        self._first_value, self._first_base = (
            as_words(x[order]) for x in (first.value, first.base)
        )
        self._blocks = [
            _Block(it) if isinstance(it, LinearLayer) else dearer.TermBlock(it)
            for it in model.later
        ]

    def intake(self, job: Job) -> Form:
        """The form that takes in the client's tokens. A job's other forms have the same memory."""
        return Form(positions=most_positions(self.model.longest_prompt)) if job.is_long else Form()

    def rows(self, job: Job) -> Iterator[tuple[Form, int]]:
        """A prompt's position climbs only as far as the last one's attention can see it."""
        intake, layers = self.intake(job), self.model.layers
        last = job.input_length - 1
        firsts = [last - sum(it.reach for it in layers[n + 1 :]) for n in range(len(layers))]
        first_opened = job.input_length - histories.opened_last(self.model, intake.positions)
        forms = intake._replace(is_opened=False), intake._replace(is_opened=True)
        yield from ((forms[at >= first_opened], at) for at in range(job.input_length))
        for position in range(max(firsts[0], 0), last + job.answer_length):
            depth = sum(position >= first for first in firsts)
            slots = tuple(_slots(layer, position, intake.positions) for layer in layers[:depth])
            yield Form(slots, position > last, intake.positions), position

    def run(self, party: Party, form: Form, row: Row) -> None:
        model, first, here = self.model, self.model.first, row.position
        tokens, ahead = histories.tokens_for(party, model, form.positions), Ahead(party, model)
        lengths = (history_length(model.later[n:], form.positions) for n in range(len(model.later)))
        caches = [it.histories(party, n) for it, n in zip(self._blocks, lengths, strict=True)]
        if not form.slots:
            self._take_in(party, tokens, row, form.is_opened)
            return

        windows = [Window(it, here, n) for it, n in zip(model.layers, form.slots, strict=False)]
        samples, coolings = len(windows) == len(model.layers), list[Opened]()
        if samples and model.has_temperature:
            # The client's temperature is the number that the top bits of its draw's bytes spell.
            worth = np.outer([1, 2, 4], np.arange(256) >> 7).reshape(-1, 1)
            cooling = party.one_hot(row.draw, 8).reshape(-1).times("x,xc->c", worth)
            party.ride(coolings.append, party.open(cooling, model.logit.bits))
        known = slice(len(model.alphabet) if form.is_sampled else INPUT_TOKENS)
        results = [ahead.read(here)] if first.is_lagged and form.is_sampled else []
        if not results:
            gets_any = here >= int(first.is_lagged)
            window = Window(first, (here - int(first.is_lagged)) * gets_any, form.slots[0])
            self._attend_first(party, tokens, window, known, gets_any, results.append)
        while not results:
            party.exchange()
        if first.is_lagged and samples:
            self._attend_first(party, tokens, windows[0], known, 1, partial(ahead.write, here + 1))

        # These terms are linear in what has been opened, so the sums need no opening of their own.
        token, (attended, query) = tokens.at(here)[known], results[0]
        stream = token.masked.times("t,tj->j", self._first_base[known]) + attended
        if query and model.apart and (table := model.apart.token_query) is not None:
            query += token.times("t,tj->j", table[self._token_order[known]])
        for block, cache, own in zip(self._blocks, caches, [*windows[1:], None], strict=False):
            if isinstance(block, _Block):
                stream, query = block.run(party, cache, here, own, stream, query), None
            else:
                stream = block.run(party, cache, here, own, stream, is_alone=samples)
        if samples:
            tokens.write(here + 1, self._sample(party, stream, row, *coolings))

    def _take_in(self, party: Party, tokens: Tokens, row: Row, is_opened: bool) -> None:
        """A step needs an exchange, so a row that has no use for one opens a word that is 1."""
        one_hot, bits = party.one_hot(row.token, 8)[0], self.model.first.stream.bits
        wire = tokens.take_in(row.position, one_hot)
        sent = wire.take(self._token_order) if is_opened else one_hot.sum(0)[None]
        (opened,) = party.exchange(party.open(sent, bits))
        if is_opened:
            tokens.opened.write(row.position, opened)

    def _attend_first(
        self,
        party: Party,
        tokens: Tokens,
        window: Window,
        known: slice,
        gets_any: Cells | int,
        then: Callable[[Attended], None],
    ) -> None:
        """Rides on the next exchanges, the last of which calls `then`.

        A weight is a table of two tokens times a table of the slot. So the slots are summed first,
        into how much of each token has been seen.
        """
        layer, bits, second = self.model.first, self.model.first.stream.bits, self.model.apart
        seen = tokens.seen(window.positions, window.is_present) * gets_any
        token = tokens.at(window.positions[0])[known]
        by_token = token.times("t,stc->sc", self._first_weight[:, known])
        weights = party.multiply("hu,hu->hu", by_token.reshape(-1, INPUT_TOKENS), seen)

        def average(sums: Opened, totals: Opened) -> None:
            """Where no token waits, one more exchange is cheaper than a lane for each sum."""
            lanes = None if layer.is_lagged else sums.masked
            borrows, x = window.reciprocals(party, totals.masked, lanes)
            x = x[:, :, :1].times_masked(lanes[None]) - x[:, :, 1:] if lanes else x
            onward = (lambda heads: norm(heads.sum(0))) if lanes else partial(multiply, sums)
            party.ride(onward, party.open_rounded(borrows, Field(x, bits)))

        def multiply(sums: Opened, reciprocals: Opened) -> None:
            mean = party.multiply("h,hj->j", reciprocals[:, 0], party.steady(sums.masked))
            party.ride(norm, party.open(mean, bits))

        def norm(mean: Opened) -> None:
            if second:
                pending = _open_query(party, second, mean.masked)
                party.ride(lambda query: then((mean.masked, query[:, 0])), pending)
            else:
                then((mean.masked, None))

        weighted = party.open(weights.times("hu,uhj->hj", self._first_value), bits)
        party.ride(average, weighted, party.open(weights.sum(1), layer.sums.bits))

    def _sample(
        self, party: Party, stream: Masked, row: Row, cooling: Opened | None = None
    ) -> Opened:
        """Three exchanges, to the next token's one-hot vector. The last opens, for each boundary
        between two tokens, whether the draw has passed it.
        """
        model, open_logits = self.model, partial(self._open_logits, party, stream, cooling)
        # The count of those is the client's result. Its pads add up to one that the client knows.
        free_pads = party.random(len(model.alphabet) - 2)
        pads = Masked.join([free_pads, row.output_pad - free_pads.sum(0)[None]])
        if model.tree:
            passed = self._descend(
                party, _variates(party, model.tree, row, stream), open_logits, pads
            )
        else:
            passed = dearer.sample_flat(party, model, row.draw, open_logits, pads)
        party.recorder.take(Region.OUTPUT, 1)[:] = passed.masked.sum(0).planes

        never = party.constant(np.zeros(INPUT_TOKENS - len(model.alphabet) + 1, int))
        reached = Opened.join([party.constant(np.ones(1, int)), passed, never])
        return reached[:-1] - reached[1:]

    def _open_logits(
        self, party: Party, x: Masked, cooling: Opened | None, others: Sequence[tuple[Shared, int]]
    ) -> tuple[Masked, list[Opened]]:
        """What it opens is the final DyT over the temperature. The cooling's mask is a lane, so
        that this product needs no exchange.
        """
        model, wire = self.model, self.model.layers[-1].stream
        bias = party.constant(model.logit_bias).masked
        if cooling is None:
            borrows, versions = party.round(x, wire, model.final)
        else:
            lanes = cooling.masked.map(lambda planes: planes.broadcast(1, model.width, 1))
            borrows, both = party.round(x, wire, model.final // COOLING_STEPS, lanes)
            step = both[:, :, :1]
            versions = step * COOLING_STEPS + step.times_masked(cooling.masked) - both[:, :, 1:]
            bias += cooling.masked * ((model.logit_bias - (model.pivot or 0)) // COOLING_STEPS)
        garbled = party.open_rounded(borrows, Field(versions, model.logit.bits))
        normed, *opened = party.exchange(garbled, *(party.open(*other) for other in others))
        return normed.masked[:, 0].times("j,jt->t", model.unembedding) + bias, opened

    def _descend(
        self, party: Party, drawn: Shared, open_logits: OpenLogits, pads: Masked
    ) -> Opened:
        """Every fork of the tree turns at once. Just one token has no wrong turn on its way."""
        model, size = self.model, len(self.model.alphabet)
        logits, (variates,) = open_logits([(drawn, model.logit.bits)])
        level, first, _, end = np.array(tree.forks(0, size)).T
        borrows, versions = party.compare(logits + variates.masked.take(level), 0, model.margin)
        bits = max((2 * tree.levels(size) - 1).bit_length(), party.recorder.root_bits)
        (rights,) = party.exchange(party.open_rounded(borrows, Field(versions, bits)))

        # Two siblings share a lookup, at twice the wrong turns above them plus the turn between.
        turns = tree.turns(size)[:, ::2]
        worth = -turns * np.where(end - first == 2, 1, 2)[:, None]
        if_all_left = party.constant(2 * (turns > 0).sum(0)).masked
        astray = if_all_left + rights.masked[:, 0].times("f,fp->p", worth)
        one_hot = party.one_hot(astray, bits)[:, :2].reshape(-1)[:size]
        passed = one_hot[:0:-1].map(Cells.running_sum)[::-1]
        return party.exchange(party.open(passed, model.first.stream.bits, pads))[0]


def _variates(party: Party, tables: Tree, row: Row, stream: Masked) -> Shared:
    """(levels,). The client's masks cover only bytes, and no lookup reads more. The variates get
    masks of the logits' full width when they are opened.
    """
    mixed = Masked.join([row.draw, stream.sum(0)[None]]).times("p,ltp->lt", tables.mixing)
    key = (row.key.planes[..., None] >> 8 * np.arange(8)).reshape(1, -1)[:, : mixed.planes.size]
    words, entries = Masked(key, 8).reshape(*mixed.shape) + mixed, []
    for n, (bits, table) in enumerate(zip(tables.word_bits, tables.tables, strict=True)):
        one_hot = party.one_hot(words[:, n], max(bits, party.recorder.root_bits))
        entries.append(one_hot.times("lx,x->l", np.resize(table, one_hot.shape[1]))[None])
    return Shared.join(entries).sum(0)


def _open_query(party: Party, layer: LinearLayer, stream: Masked) -> Pending:
    """Rounds the stream, and opens its DyT: (width, 1)."""
    borrows, versions = party.round(stream, layer.source, layer.query)
    return party.open_rounded(borrows, Field(versions, layer.query_bits))


class _Block:
    """A linear layer: attention and MLP, side by side.

    Keys, values and GELU's inputs are linear in the queries, so only those are opened and kept.
    Their masks are related. That is harmless: a product sends nothing, and each opening after it
    has a pad of its own.
    """

    def __init__(self, layer: LinearLayer) -> None:
        self._layer, width = layer, len(layer.key_matrix)
        self._key = as_words(layer.key_matrix.reshape(width, -1, width).transpose(2, 1, 0))
        self._value = as_words(layer.value_matrix.reshape(width, -1, width).swapaxes(0, 1))

    def histories(self, party: Party, length: int) -> list[History]:
        return [History(party, length, self._layer.query_bits, len(self._key))]

    def run(
        self,
        party: Party,
        kept: list[History],
        position: Cells,
        window: Window | None,
        stream: Masked,
        query: Opened | None,
    ) -> Masked:
        """One exchange, unless it is given the query. With a window, three more to the output."""
        layer, (queries,) = self._layer, kept
        query = query or party.exchange(_open_query(party, layer, stream))[0][:, 0]
        queries.write(position, query)
        if not window:
            return stream

        folded = query.times("i,ihj->hj", self._key)
        products = party.multiply("hj,sj->hs", folded, queries.read(window.positions))
        hidden = query.masked.times("j,jn->n", layer.up_matrix)
        borrows, gelu = party.round(hidden, layer.hidden, layer.gelu)
        (scores,) = party.exchange(
            party.open(products, layer.score.bits), party.open_rounded(borrows)
        )
        mlp = borrows.pick(gelu)[:, 0].times("i,ij->j", layer.down)

        def sums(weights: Opened) -> Shared:
            of_queries = party.multiply("hsl,sj->lhj", weights, queries.read(window.positions))
            return of_queries.times("lhj,hji->lhi", self._value)

        a, pending = window.open_weights(party, layer, scores)
        return stream + window.average(party, party.exchange(pending)[0], a, sums, mlp)
