"""Models with random wires, and tables that wrap."""

import dataclasses
import itertools
import random

import numpy as np

from blindpair.base.errors import ModelFault
from blindpair.model.model import (
    TERM_BITS,
    FirstLayer,
    Integers,
    LinearLayer,
    Model,
    TermLayer,
    Tree,
    Wire,
)
from blindpair.model.tokenizer import ASCII, INPUT_TOKENS, PRINTABLE, Alphabet
from blindpair.model.tree import levels


class _Sketch:
    """Draws a model without regard for what `Model` accepts."""

    def __init__(self, seed: str) -> None:
        self._rng = rng = random.Random(seed)
        self._tables = np.random.default_rng(rng.getrandbits(64))
        self._width, self._heads = rng.randint(1, 4), rng.randint(1, 3)

    def model(self) -> Model:
        rng, width, heads = self._rng, self._width, self._heads
        window = rng.randint(1, 4)
        first = FirstLayer(
            *self._attention(window),
            weight=self._weights(heads, INPUT_TOKENS, INPUT_TOKENS),
            decay=self._weights(heads, window),
            value=self._table(INPUT_TOKENS, heads, width),
            base=self._table(INPUT_TOKENS, width),
        )
        later: list[TermLayer] = []
        for _ in range(rng.randint(0, 3)):
            later.append(self._later_layer([first, *later][-1].stream))
        logit, margin = self._wire(), self._digits(2, 7)
        return Model(
            *(
                "random",
                ASCII,
                rng.randint(50, 64),
                width,
                heads,
                first,
                tuple(later),
                logit,
                margin,
            ),
            final=self._table(2 ** [first, *later][-1].stream.top),
            unembedding=self._table(width, len(PRINTABLE)),
            exponential=self._tables.integers(2 ** max(sum(margin) - 7, 1), size=2**logit.top),
            pivot=None,
        )

    def _later_layer(self, source: Wire) -> TermLayer:
        width, heads, tops = self._width, self._heads, 2**source.top
        window, neurons = self._rng.randint(1, 4), self._rng.randint(1, 3)
        score, hidden = self._wire(), self._wire()
        return TermLayer(
            *self._attention(window),
            *(source, score, hidden),
            query=self._table(tops),
            normed=self._table(tops) << TERM_BITS - 12,
            residual=self._table(tops),
            key_matrix=self._table(width, heads * width),
            value_matrix=self._table(width, heads * width),
            up_matrix=self._table(width, neurons),
            own_key=self._table(width, heads, width),
            bias=self._table(heads, window),
            weight=self._weights(2**score.top),
            gelu=self._table(2**hidden.top),
            down=self._table(neurons, width),
        )

    def _attention(self, window: int) -> tuple[int, int, Wire, Wire, int, Integers]:
        sums, stream = sorted([self._wire(), self._wire()], key=lambda wire: wire.bits)
        total = self._rng.randrange(1, 2**stream.bits)
        return self._rng.randint(1, 40), window, stream, sums, total, 1 + self._weights(window) // 2

    def _wire(self) -> Wire:
        return Wire(self._digits(1, 3), self._rng.choice([4, 4, 4, 4, 5, 5, 6, 7, 11, 12]))

    def _digits(self, least: int, most: int) -> tuple[int, ...]:
        return tuple(self._rng.randint(1, 5) for _ in range(self._rng.randint(least, most)))

    def _table(self, *shape: int) -> Integers:
        return self._tables.integers(-(2**12), 2**12, shape)

    def _weights(self, *shape: int) -> Integers:
        return self._tables.integers(3, size=shape)


def accepted(seed: int) -> Model:
    for attempt in range(1000):
        try:
            return _Sketch(f"{seed} {attempt}").model()
        except ModelFault:
            continue
    raise AssertionError("no model was accepted")


def lagged(seed: int) -> Model:
    deep = next(model for model in map(accepted, itertools.count(1000 * seed)) if model.later)
    return dataclasses.replace(deep, first=dataclasses.replace(deep.first, is_lagged=True))


def with_alphabet_and_pivot(model: Model, size: int, rng: random.Random) -> Model:
    spellings = (rng.randbytes(rng.randint(0, 2)) for _ in range(size))
    tables = np.random.default_rng(rng.getrandbits(64))
    return dataclasses.replace(
        model,
        alphabet=Alphabet(bytes(rng.sample(range(INPUT_TOKENS), size)), tuple(spellings)),
        unembedding=tables.integers(-(2**12), 2**12, (model.width, size)),
        exponential=np.asarray(model.exponential) // 2,
        final=model.final * 8,
        pivot=8 * rng.randint(-100, 100),
    )


def linear(seed: int) -> Model:
    """Each later layer is linear if its wires allow. The first may be tallied, or taken apart."""
    model, rng = (lagged if seed % 4 else accepted)(seed), random.Random(seed)
    first, later = model.first, list(model.later)
    if first.sums.bits >= 7 and rng.random() < 0.5:
        window = rng.choice([29, 40])  # With the stride, that covers any usual job.
        first = dataclasses.replace(
            first,
            stride=rng.randint(40, 70),
            window=window,
            decay=np.ones((model.heads, window), int),
            gain=np.ones(window, int),
        )
    for n, (before, layer) in enumerate(zip(model.layers, model.later, strict=False)):
        if layer.stream.bits <= before.stream.bits:
            names = {it.name for it in dataclasses.fields(LinearLayer)}
            kept = {name: part for name, part in vars(layer).items() if name in names}
            fits = max(layer.score.bits, layer.hidden.bits) <= first.stream.bits
            if n == 0 and first.is_lagged and fits and rng.random() < 0.7:
                kept["token_query"] = first.base[::-1]
            later[n] = LinearLayer(**kept)
    return dataclasses.replace(model, first=first, later=tuple(later))


def with_tree(seed: int, size: int) -> Model:
    """It has a temperature, and logits and variates that come near the ends of their wire."""
    rng, drawn = random.Random(seed), map(linear, itertools.count(seed, 1001))
    model = next(it for it in drawn if it.layers[-1].stream.bits >= 7)
    tables, word_bits = np.random.default_rng(rng.getrandbits(64)), (rng.randint(1, 7), 4)
    flat, low = with_alphabet_and_pivot(model, size, rng), rng.randint(1, 5)
    tree = Tree(
        bias=8 * tables.integers(-8, 9, size - 1),
        word_bits=word_bits,
        entries=tables.integers(-130, 131, sum(2**bits for bits in word_bits)),
        mixing=tables.integers(-(2**31), 2**31, (levels(size), len(word_bits), 4)),
    )
    unembedding = tables.integers(-1, 2, (model.width, size - 1))
    final = 8 * tables.integers(-2, 3, model.final.shape)
    return dataclasses.replace(
        flat,
        logit=Wire((low,), 10 - low),
        margin=rng.choice([(3, 3, 3), (5, 4), (1, 2, 1, 5)]),
        final=final,
        unembedding=unembedding,
        exponential=None,
        tree=tree,
        pivot=0,
    )
