"""A real-valued transformer with random weights: small integers, and a scale for each matrix."""

import math
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray
from scipy.special import erf

from blindpair.base.hashing import expand
from blindpair.model.model import Integers
from blindpair.model.tokenizer import INPUT_TOKENS, PRINTABLE

Reals = NDArray[np.float64]

_BIAS_SLOTS = 32


@dataclass(frozen=True)
class Block:
    """A layer's attention pattern, and what each of its products is multiplied by."""

    stride: int
    window: int
    slopes: tuple[float, ...]  # by head: the nats that a score loses for each slot of distance
    cap: float  # scores are soft-capped to this many nats, so that softmax needs no maximum
    score: float
    attention: float
    hidden: float
    mlp: float
    residual: float

    def bias(self) -> Reals:
        """(heads, window). It falls over the first slots, and is flat beyond them."""
        distance = np.minimum(np.arange(self.window), _BIAS_SLOTS) - _BIAS_SLOTS // 2
        return -np.outer(self.slopes, distance).astype(np.float64)

    def exp(self, scores: Reals) -> Reals:
        return np.exp(self.cap * np.tanh(scores / self.cap))


@dataclass(frozen=True)
class Weights:
    """The matrices are drawn from `name` and `seed`, the same on any machine."""

    name: str
    width: int
    neurons: int
    limit: int
    deviation: float
    embedding_limit: int
    embedding_scale: float
    logit_scale: float
    blocks: tuple[Block, ...]
    seed: int = 1
    is_lagged: bool = False  # the first block's attention joins the next position's stream
    is_apart: bool = False  # the second block has one DyT for that attention, and one for the rest
    has_tree: bool = False  # it has a logit for each fork, and not for each token

    @property
    def heads(self) -> int:
        return len(self.blocks[0].slopes)

    def embedding(self) -> Integers:
        limit = self.embedding_limit
        return self._draw("embedding", (INPUT_TOKENS, self.width), limit, limit / 2.5)

    def projection(self, n: int) -> Integers:
        """(3, width, heads, head): layer `n`'s keys, values and queries."""
        matrix = self._matrix(f"{n}.projection", self.width, 3 * self.width)
        return matrix.reshape(self.width, 3, self.heads, -1).swapaxes(0, 1)

    def output(self, n: int) -> Integers:
        """(heads, head, width)"""
        matrix = self._matrix(f"{n}.output", self.width, self.width)
        return matrix.reshape(self.heads, -1, self.width)

    def up(self, n: int) -> Integers:
        return self._matrix(f"{n}.up", self.width, self.neurons)

    def down(self, n: int) -> Integers:
        return self._matrix(f"{n}.down", self.neurons, self.width)

    def unembedding(self) -> Integers:
        return self._matrix("unembedding", self.width, len(PRINTABLE) - self.has_tree)

    def _matrix(self, name: str, rows: int, columns: int) -> Integers:
        return self._draw(name, (rows, columns), self.limit, self.deviation)

    def _draw(self, name: str, size: tuple[int, int], limit: int, deviation: float) -> Integers:
        """Nearly normal: twelve uniform bytes are summed for each entry."""
        label = f"{self.name} {self.seed} {name}".encode()
        uniform = np.frombuffer(expand("weights", label, size=12 * math.prod(size)), np.uint8)
        noise = (uniform.reshape(*size, 12).sum(-1, dtype=np.int64) - 6 * 255) / 256
        return whole(noise * deviation).clip(-limit, limit)


def whole(x: Reals) -> Integers:
    return np.rint(x).astype(np.int64)


def gelu(x: Reals) -> Reals:
    result: Reals = x * (1 + erf(x / math.sqrt(2))) / 2
    return result


_TINY_FIRST = Block(
    stride=32,
    window=32,
    slopes=(1 / 64, 1 / 128),
    cap=math.log(31) / 2,
    score=(15 / 11) ** 2 / 128,
    attention=15 / 11 / 32,
    hidden=15 / 64,
    mlp=3 / 64,
    residual=0.5,
)
_TINY_SECOND = replace(
    _TINY_FIRST,
    stride=1,
    slopes=(1 / 32, 1 / 128),
    score=15**2 / 2**14,
    attention=15 / 256,
    residual=0.75,
)
TINY_0_4 = Weights(
    name="tiny",
    width=32,
    neurons=64,
    limit=3,
    deviation=1.5,
    embedding_limit=63,
    embedding_scale=1 / 32,
    logit_scale=15 / 56,
    blocks=(_TINY_FIRST, _TINY_SECOND),
)
# Its first layer sees 7,168 positions: the longest prompt, and the longest answer after it. It has
# no slopes, since factors for the slots would take bits that the sum of so many weights needs.
TINY_0_6 = replace(
    TINY_0_4,
    blocks=(replace(_TINY_FIRST, window=224, slopes=(0, 0)), _TINY_SECOND),
    is_lagged=True,
)
# Its second layer reads the sum of two DyTs, so most products are scaled down.
TINY = replace(
    TINY_0_6,
    blocks=(
        replace(TINY_0_6.blocks[0], attention=0.8 * _TINY_FIRST.attention),
        replace(_TINY_SECOND, score=0.00755, attention=0.041, hidden=0.19, mlp=0.0375, residual=1),
    ),
    logit_scale=0.228,
    is_apart=True,
    has_tree=True,
)

_SMALL_LATER = Block(
    stride=1,
    window=1088,
    slopes=(1 / 16, 1 / 32, 1 / 64, 1 / 128),
    cap=math.log(255) / 2,
    score=(127 / 640) ** 2 / 2**12,
    attention=127 / 640 / 20_000,
    hidden=127 / 20_000,
    mlp=36 / 40_000,
    residual=1,
)
SMALL = Weights(
    name="small",
    width=64,
    neurons=256,
    limit=127,
    deviation=40,
    embedding_limit=127,
    embedding_scale=1 / 64,
    logit_scale=127 / 20_000,
    blocks=(replace(_SMALL_LATER, residual=0.64), _SMALL_LATER, _SMALL_LATER, _SMALL_LATER),
)
