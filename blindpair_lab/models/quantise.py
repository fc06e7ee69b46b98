"""Turns real weights, and a choice of widths, into a model's integer tables.

Every wire is an integer that stands for a real number. Its *unit* is the integer that means 1.0.
"""

import math
from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from blindpair.model.model import (
    TERM_BITS,
    FirstLayer,
    Integers,
    LinearLayer,
    Model,
    TermLayer,
    Wire,
)
from blindpair.model.tokenizer import ASCII, MOST_PROMPT_BYTES
from blindpair_lab.models import weights as real
from blindpair_lab.models.variates import tree_for
from blindpair_lab.models.weights import Reals, Weights, gelu, whole


@dataclass(frozen=True)
class Span:
    """A signed wire that wraps beyond plus or minus `reach`, so choose that from activations."""

    wire: Wire
    reach: float

    @property
    def unit(self) -> float:
        return float(2 ** (self.wire.bits - 1) / self.reach)

    def middles(self) -> Reals:
        """The real number in the middle of each entry of a table that the top indexes."""
        step = 2**self.wire.low
        middles: Reals = (_signed(self.wire) * step + (step - 1) / 2) / self.unit
        return middles


@dataclass(frozen=True)
class Widths:
    stream: Span
    sums: Wire
    weight_unit: float
    weight_limit: int
    value_unit: float

    @property
    def total(self) -> int:
        return round(self.stream.unit / self.value_unit)

    def gains(self, slots: Integers) -> Integers:
        gains: Integers = (2**self.sums.bits - 1) // (self.weight_limit * slots)
        return gains

    def weights(self, exponentials: Reals) -> Integers:
        return whole(self.weight_unit * exponentials).clip(1, self.weight_limit)


@dataclass(frozen=True)
class FirstWidths(Widths):
    decay_unit: float


@dataclass(frozen=True)
class LaterWidths(Widths):
    query_unit: float
    score: Span
    hidden: Span


@dataclass(frozen=True)
class LinearWidths(LaterWidths):
    """Its residual is not rounded, so its stream has the unit of the stream before it."""

    source: Wire


@dataclass(frozen=True)
class Recipe:
    weights: Weights
    ring: int
    first: FirstWidths
    later: tuple[LaterWidths, ...]
    logit: Wire
    ceiling: int = 10  # the octave at which a token's weight stops growing
    octaves: int = 14  # a token's weight is 0, 1, 2, 4, ... 2^octaves
    margin: tuple[int, ...] = (3,) * 7
    longest_prompt: int | None = None


def quantise(recipe: Recipe) -> Model:
    weights = recipe.weights
    streams = [widths.stream for widths in (recipe.first, *recipe.later)]
    logit_unit = 2**recipe.logit.low / math.log(2)
    octave = _signed(recipe.logit) - recipe.ceiling + recipe.octaves
    exponential = np.where(octave < 0, 0, 2 ** octave.clip(0, recipe.octaves))
    no_bias = np.zeros(len(ASCII) - 1, np.int64)
    return Model(
        name=weights.name,
        alphabet=ASCII,
        ring=recipe.ring,
        width=weights.width,
        heads=weights.heads,
        first=_first(weights, recipe.first),
        later=tuple(
            _linear(weights, n, widths)
            if isinstance(widths, LinearWidths)
            else _of_terms(weights, n, widths, streams[n - 1])
            for n, widths in enumerate(recipe.later, 1)
        ),
        logit=recipe.logit,
        margin=recipe.margin,
        final=whole(logit_unit * weights.logit_scale * np.tanh(streams[-1].middles())),
        unembedding=weights.unembedding(),
        exponential=None if weights.has_tree else exponential,
        tree=tree_for(no_bias, recipe.logit.low) if weights.has_tree else None,
        pivot=None,
        longest_prompt=recipe.longest_prompt,
    )


def _first(weights: Weights, widths: FirstWidths) -> FirstLayer:
    """exp(score + bias) is a table of two tokens, times a table of the slot."""
    block = weights.blocks[0]
    key, value = _folded(weights, 0)
    stream = weights.embedding() * weights.embedding_scale
    normed = np.tanh(stream)
    mean_bias = block.bias().mean(1, keepdims=True)
    scores = np.einsum("uj,jhi,ti->htu", normed, key, normed, optimize=True) + mean_bias[..., None]
    # The real bias is inside the soft cap, which flattens it by this much on average.
    flattening = (np.cosh(scores / block.cap) ** -2).mean()
    decay = whole(widths.decay_unit * np.exp(flattening * (block.bias() - mean_bias)))
    return FirstLayer(
        stride=block.stride,
        window=block.window,
        stream=widths.stream.wire,
        sums=widths.sums,
        total=widths.total,
        gain=widths.gains(decay.cumsum(1).max(0)),
        weight=widths.weights(block.exp(scores)),
        decay=decay,
        value=whole(widths.value_unit * np.einsum("ui,ihj->uhj", normed, value)),
        base=whole(widths.stream.unit * _base(weights)),
        is_lagged=weights.is_lagged,
    )


def _base(weights: Weights) -> Reals:
    """(tokens, width): the first block's residual and MLP."""
    block, stream = weights.blocks[0], weights.embedding() * weights.embedding_scale
    mlp = gelu(np.tanh(stream) @ weights.up(0) * block.hidden) @ weights.down(0) * block.mlp
    return stream * block.residual + mlp


def _later(weights: Weights, n: int, widths: LaterWidths, source: Span) -> dict[str, Any]:
    """The fields that both kinds of layer make alike."""
    block = weights.blocks[n]
    return {
        "stride": block.stride,
        "window": block.window,
        "stream": widths.stream.wire,
        "sums": widths.sums,
        "total": widths.total,
        "gain": widths.gains(np.arange(1, block.window + 1)),
        "source": source.wire,
        "score": widths.score.wire,
        "hidden": widths.hidden.wire,
        "query": whole(widths.query_unit * np.tanh(source.middles())),
        "bias": whole(block.bias() * widths.score.unit),
        "weight": widths.weights(block.exp(widths.score.middles())),
        "gelu": whole(gelu(widths.hidden.middles()) * block.mlp * widths.stream.unit),
        "down": weights.down(n),
    }


def _linear(weights: Weights, n: int, widths: LinearWidths) -> LinearLayer:
    key, value = _folded(weights, n)
    source = Span(
        widths.source, widths.stream.reach / 2 ** (widths.stream.wire.bits - widths.source.bits)
    )

    def of_query(matrix: Reals) -> Integers:
        return whole(matrix.reshape(weights.width, -1) / widths.query_unit)

    is_apart = n == 1 and weights.is_apart
    return LinearLayer(
        **_later(weights, n, widths, source),
        key_matrix=of_query(key * widths.score.unit / widths.query_unit),
        value_matrix=of_query(value * widths.value_unit),
        up_matrix=of_query(weights.up(n) * weights.blocks[n].hidden * widths.hidden.unit),
        token_query=whole(widths.query_unit * np.tanh(_base(weights))) if is_apart else None,
    )


def _of_terms(weights: Weights, n: int, widths: LaterWidths, source: Span) -> TermLayer:
    block = weights.blocks[n]
    key, value = _folded(weights, n)
    key = key * widths.score.unit / widths.query_unit
    normed = np.tanh(source.middles())

    def in_halves(matrix: Reals) -> Integers:
        return whole(2 * matrix.reshape(weights.width, -1))

    return TermLayer(
        **_later(weights, n, widths, source),
        normed=whole(2**TERM_BITS * normed / 2),
        residual=whole(source.middles() * block.residual * widths.stream.unit),
        key_matrix=in_halves(key),
        value_matrix=in_halves(value * widths.value_unit),
        up_matrix=in_halves(weights.up(n) * block.hidden * widths.hidden.unit),
        own_key=whole(key / widths.query_unit),
    )


def _folded(weights: Weights, n: int) -> tuple[Reals, Reals]:
    """The key matrix times the query matrix, and the value matrix times the output matrix."""
    block = weights.blocks[n]
    key, value, query = weights.projection(n)
    return (
        np.einsum("ihd,jhd->jhi", query, key) * block.score,
        np.einsum("ihd,hdj->ihj", value, weights.output(n)) * block.attention,
    )


def _signed(wire: Wire) -> Integers:
    """What each index of a table stands for, in two's complement."""
    half = 2 ** (wire.top - 1)
    signed: Integers = (np.arange(2 * half) + half) % (2 * half) - half
    return signed


_TINY_STREAM = Wire((4, 3, 2, 2), 6)
TINY_0_4 = Recipe(
    real.TINY_0_4,
    ring=57,
    first=FirstWidths(
        stream=Span(_TINY_STREAM, 5.0),
        sums=Wire((5,), 6),
        weight_unit=2.6,
        weight_limit=14,
        value_unit=6,
        decay_unit=4.5,
    ),
    later=(
        LaterWidths(
            stream=Span(_TINY_STREAM, 8.3),
            sums=Wire((3,), 6),
            weight_unit=2.1,
            weight_limit=12,
            value_unit=10,
            query_unit=3.46,
            score=Span(Wire((3, 3), 4), 5.6),
            hidden=Span(Wire((3,), 4), 4.5),
        ),
    ),
    logit=Wire((4,), 5),
)
TINY_0_6 = replace(
    TINY_0_4,
    weights=real.TINY_0_6,
    # Smaller weights, so that seven times as many fit in the same wire, and cost no more bytes.
    first=replace(TINY_0_4.first, weight_unit=2, weight_limit=9, value_unit=4, decay_unit=1),
    longest_prompt=MOST_PROMPT_BYTES,
)
_TINY_SPAN = Span(_TINY_STREAM, 7)
TINY = replace(
    TINY_0_6,
    weights=real.TINY,
    first=replace(TINY_0_6.first, stream=_TINY_SPAN, value_unit=7),
    later=(
        LinearWidths(
            stream=_TINY_SPAN,
            sums=Wire((3,), 6),
            weight_unit=2.1,
            weight_limit=12,
            value_unit=20.8,
            query_unit=3.01,
            score=Span(Wire((3, 3), 4), 4.35),
            hidden=Span(Wire((3,), 4), 4.04),  # so that its matrix is whole, unrounded
            source=Wire((4, 3, 2, 2), 5),
        ),
    ),
    logit=Wire((4,), 6),
    margin=(3, 2, 2, 2),
)

_SMALL_STREAM = Span(Wire((4, 4, 4, 4), 8), 8)
_SMALL_LATER = LaterWidths(
    stream=_SMALL_STREAM,
    sums=Wire((4, 4), 8),
    weight_unit=3.7,
    weight_limit=60,
    value_unit=28,
    query_unit=15,
    score=Span(Wire((4, 4, 3), 6), 11),
    hidden=Span(Wire((3, 3), 6), 8),
)
SMALL = Recipe(
    real.SMALL,
    ring=64,
    first=FirstWidths(
        stream=_SMALL_STREAM,
        sums=Wire((4, 4, 3), 8),
        weight_unit=3.7,
        weight_limit=60,
        value_unit=12,
        decay_unit=4,
    ),
    later=(_SMALL_LATER,) * 3,
    logit=Wire((4, 4, 4), 5),
)

RECIPES = {"tiny": TINY, "small": SMALL, "tiny-0.6": TINY_0_6, "tiny-0.4": TINY_0_4}
