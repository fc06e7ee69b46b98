"""Turns real weights, and a choice of widths, into a model's integer tables.

Every wire is an integer that stands for a real number. Its *unit* is the integer that means 1.0.
"""

import math
from dataclasses import dataclass, replace

import numpy as np

from blindpair.model.model import TERM_BITS, FirstLayer, Integers, LaterLayer, Model, Wire
from blindpair.model.tokenizer import ASCII, MOST_PROMPT_BYTES
from blindpair_lab.models import weights as real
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
    return Model(
        name=weights.name,
        alphabet=ASCII,
        ring=recipe.ring,
        width=weights.width,
        heads=weights.heads,
        first=_first(weights, recipe.first),
        later=tuple(
            _later(weights, n, widths, streams[n - 1]) for n, widths in enumerate(recipe.later, 1)
        ),
        logit=recipe.logit,
        margin=recipe.margin,
        final=whole(logit_unit * weights.logit_scale * np.tanh(streams[-1].middles())),
        unembedding=weights.unembedding(),
        exponential=np.where(octave < 0, 0, 2 ** octave.clip(0, recipe.octaves)),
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
    mlp = gelu(normed @ weights.up(0) * block.hidden) @ weights.down(0) * block.mlp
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
        base=whole(widths.stream.unit * (stream * block.residual + mlp)),
        is_lagged=weights.is_lagged,
    )


def _later(weights: Weights, n: int, widths: LaterWidths, source: Span) -> LaterLayer:
    block = weights.blocks[n]
    key, value = _folded(weights, n)
    key = key * widths.score.unit / widths.query_unit
    normed = np.tanh(source.middles())

    def in_halves(matrix: Reals) -> Integers:
        return whole(2 * matrix.reshape(weights.width, -1))

    return LaterLayer(
        stride=block.stride,
        window=block.window,
        stream=widths.stream.wire,
        sums=widths.sums,
        total=widths.total,
        gain=widths.gains(np.arange(1, block.window + 1)),
        source=source.wire,
        score=widths.score.wire,
        hidden=widths.hidden.wire,
        query=whole(widths.query_unit * normed),
        normed=whole(2**TERM_BITS * normed / 2),
        residual=whole(source.middles() * block.residual * widths.stream.unit),
        key_matrix=in_halves(key),
        value_matrix=in_halves(value * widths.value_unit),
        up_matrix=in_halves(weights.up(n) * block.hidden * widths.hidden.unit),
        own_key=whole(key / widths.query_unit),
        bias=whole(block.bias() * widths.score.unit),
        weight=widths.weights(block.exp(widths.score.middles())),
        gelu=whole(gelu(widths.hidden.middles()) * block.mlp * widths.stream.unit),
        down=weights.down(n),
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
TINY = replace(
    TINY_0_4,
    weights=real.TINY,
    # Smaller weights, so that seven times as many fit in the same wire, and cost no more bytes.
    first=replace(TINY_0_4.first, weight_unit=2, weight_limit=9, value_unit=4, decay_unit=1),
    longest_prompt=MOST_PROMPT_BYTES,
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

RECIPES = {"tiny": TINY, "small": SMALL, "tiny-0.4": TINY_0_4}
