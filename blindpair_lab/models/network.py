"""The integer transformer in PyTorch, so that it can be trained as it will be run.

The forward pass rounds and wraps wherever the reference does, and holds the same integers. The
backward pass goes straight through each rounding, and along the smooth curve behind each table.

Every wire is an integer that stands for a real number. Its *unit* is the integer that means 1.0.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn import functional

from blindpair.model.model import COOLING_STEPS, FirstLayer, Integers, LinearLayer, Model, Wire
from blindpair.model.tokenizer import INPUT_TOKENS, Alphabet
from blindpair_lab.models.variates import tree_for

# A stream has all 24 bits that a MAC protects in a ring of 64. A weighted mean shares them out
# among its values' two factors and the reciprocal, which is why those are the coarsest numbers.
STREAM, STREAM_UNIT = Wire((4, 4, 3, 3, 3), 7), 2**21
SCORE, SCORE_UNIT = Wire((4, 3, 3, 3), 6), 2**15
HIDDEN, HIDDEN_UNIT = Wire((3, 3, 2), 5), 2**10
LOGIT, LOGIT_UNIT = Wire((4, 4, 3), 9), 2**11 / math.log(2)
SUMS = Wire((2,), 9)
QUERY_UNIT, FINAL_UNIT, GELU_UNIT = 16, 16 * COOLING_STEPS, 16
FIRST_VALUE_UNIT, VALUE_UNIT = 2**5, 2**10
DOWN_UNIT = 128

FIRST_WINDOW, FIRST_WEIGHT_LIMIT = 8, 15
WINDOW, WEIGHT_LIMIT = 32, 63
MATRIX_LIMIT = 127
MARGIN = (3, 3, 3, 3, 3, 2, 2)

_LARGEST_LOGIT = 115 << LOGIT.low  # Nearly doubled by the cold, and with a variate, it cannot wrap.
_FIRST_RANK = 16
_SAFE_REACH = 0.8  # the part of a wire's range that is free of any penalty


@dataclass(frozen=True)
class Shape:
    width: int
    layers: int
    heads: int
    neurons: int


class _LookUp(torch.autograd.Function):
    @staticmethod
    def forward(ctx: Any, x: Tensor, wire: Wire, entries: Tensor, slopes: Tensor) -> Tensor:
        tops = ((x.int() >> wire.low) & (2**wire.top - 1)).flatten()
        ctx.save_for_backward(tops, slopes)
        return entries.index_select(0, tops).view(x.shape)

    @staticmethod
    def backward(ctx: Any, gradient: Tensor) -> tuple[Tensor, None, None, None]:
        tops, slopes = ctx.saved_tensors
        return gradient * slopes.index_select(0, tops).view(gradient.shape), None, None, None


class _Table:
    """A curve, rounded at the middle of each value that a wire's top can take."""

    def __init__(self, wire: Wire, curve: Callable[[Tensor], Tensor], signed: bool = True) -> None:
        tops = torch.arange(2**wire.top, dtype=torch.float64)
        if signed:
            tops[2 ** (wire.top - 1) :] -= 2**wire.top
        middles = (tops * 2**wire.low + (2**wire.low - 1) / 2).requires_grad_()
        heights = curve(middles)
        (self._slopes,) = torch.autograd.grad(heights.sum(), middles)
        self.entries = (heights.detach() + 0.5).floor()
        self._wire = wire

    def __call__(self, x: Tensor) -> Tensor:
        return _LookUp.apply(x, self._wire, self.entries.to(x), self._slopes.to(x))


def _reciprocal(value_unit: int) -> _Table:
    return _Table(SUMS, lambda total: STREAM_UNIT // value_unit / total, signed=False)


_QUERY = _Table(STREAM, lambda x: QUERY_UNIT * torch.tanh(x / STREAM_UNIT))
_FINAL = _Table(STREAM, lambda x: FINAL_UNIT // COOLING_STEPS * torch.tanh(x / STREAM_UNIT))
_WEIGHT = _Table(SCORE, lambda x: WEIGHT_LIMIT * torch.sigmoid(x / SCORE_UNIT - 2))
_GELU = _Table(HIDDEN, lambda x: GELU_UNIT * functional.gelu(x / HIDDEN_UNIT))
_GELU_STEP = STREAM_UNIT // (GELU_UNIT * DOWN_UNIT)
_FIRST_RECIPROCAL, _RECIPROCAL = _reciprocal(FIRST_VALUE_UNIT), _reciprocal(VALUE_UNIT)


def _whole(x: Tensor) -> Tensor:
    return x.detach().round() + (x - x.detach())


def _towards_zero(x: Tensor) -> Tensor:
    return x.detach().trunc() + (x - x.detach())


def _matrix(weights: Tensor, unit: float) -> Tensor:
    return _whole((weights * unit).clamp(-MATRIX_LIMIT, MATRIX_LIMIT))


def _overflow(x: Tensor, wire: Wire) -> Tensor:
    """A penalty for coming near to wrapping, summed over a position's words."""
    reach = 2 ** (wire.bits - 1)
    excess = functional.softshrink(x, _SAFE_REACH * reach).flatten()
    return excess @ excess / reach**2


def _by_slot(table: Tensor, positions: int) -> tuple[Tensor, Tensor]:
    """(heads, window) to (heads, position, position seen), and which of those are in the window."""
    distance = torch.arange(positions)[:, None] - torch.arange(positions)
    is_seen = (distance >= 0) & (distance < table.shape[1])
    return table[:, distance.clamp(0, table.shape[1] - 1)], is_seen.to(table)


def _average(weights: Tensor, values: Tensor, reciprocal: _Table) -> Tensor:
    """Of (text, heads, position, seen) and (text, heads, seen, width), summed over the heads."""
    return ((weights * reciprocal(weights.sum(-1, keepdim=True))) @ values).sum(1)


def _random(*size: int, deviation: float) -> nn.Parameter:
    return nn.Parameter(deviation * torch.randn(size))


def _integers(table: Tensor) -> Integers:
    integers: Integers = table.detach().long().numpy()
    return integers


class _First(nn.Module):
    def __init__(self, shape: Shape) -> None:
        super().__init__()
        self.is_lagged = shape.layers > 1
        self.base = _random(INPUT_TOKENS, shape.width, deviation=0.3)
        self.value = _random(INPUT_TOKENS, shape.heads, shape.width, deviation=0.1)
        self.query = _random(shape.heads, INPUT_TOKENS, _FIRST_RANK, deviation=0.2)
        self.key = _random(shape.heads, _FIRST_RANK, INPUT_TOKENS, deviation=0.2)
        # Each head starts by looking one token further back than the head before it.
        back = torch.arange(FIRST_WINDOW) + int(self.is_lagged)
        away = back - torch.arange(1, shape.heads + 1)[:, None]
        self.decay = nn.Parameter(2 - 4.0 * away.abs().clamp(max=1.3))

    def tables(self) -> dict[str, Tensor]:
        return {
            "weight": _whole(FIRST_WEIGHT_LIMIT * torch.sigmoid(self.query @ self.key)),
            "decay": _whole(FIRST_WEIGHT_LIMIT * torch.sigmoid(self.decay)),
            "value": _matrix(self.value, FIRST_VALUE_UNIT),
            "base": _matrix(self.base, FIRST_VALUE_UNIT) * (STREAM_UNIT // FIRST_VALUE_UNIT),
        }

    def forward(self, tokens: Tensor) -> tuple[Tensor, Tensor]:
        """The two terms of its stream: the token's, and attention's."""
        tables = self.tables()
        decay, is_seen = _by_slot(tables["decay"], tokens.shape[1])
        pairs = (INPUT_TOKENS * tokens[:, :, None] + tokens[:, None, :]).flatten()
        weights = tables["weight"].flatten(1).index_select(1, pairs)
        weights = weights.view(-1, *tokens.shape, tokens.shape[1]).transpose(0, 1)
        values = functional.embedding(tokens, tables["value"].flatten(1))
        values = values.unflatten(2, self.value.shape[1:]).transpose(1, 2)
        mean = _average(weights * (decay * is_seen), values, _FIRST_RECIPROCAL)
        if self.is_lagged:
            mean = functional.pad(mean[:, :-1], (0, 0, 1, 0))
        return functional.embedding(tokens, tables["base"]), mean

    def export(self) -> FirstLayer:
        tables = {name: _integers(table) for name, table in self.tables().items()}
        gain = _integers(torch.ones(FIRST_WINDOW))
        total = STREAM_UNIT // FIRST_VALUE_UNIT
        return FirstLayer(
            1, FIRST_WINDOW, STREAM, SUMS, total, gain, **tables, is_lagged=self.is_lagged
        )


class _Later(nn.Module):
    """The engine folds a head's query and output matrices away, so each head is of full rank."""

    def __init__(self, shape: Shape) -> None:
        super().__init__()
        width, heads = shape.width, shape.heads
        self.key = _random(width, heads * width, deviation=1 / width)
        self.value = _random(width, heads * width, deviation=0.3 / math.sqrt(heads * width))
        self.up = _random(width, shape.neurons, deviation=1 / math.sqrt(width))
        self.down = _random(shape.neurons, width, deviation=0.3 / math.sqrt(shape.neurons))
        slopes = 0.5 ** torch.arange(heads)[:, None]
        self.bias = nn.Parameter(1 - (slopes * torch.arange(WINDOW)).clamp(max=3))

    def tables(self) -> dict[str, Tensor]:
        return {
            "key_matrix": _matrix(self.key, SCORE_UNIT / QUERY_UNIT**2),
            "value_matrix": _matrix(self.value, VALUE_UNIT / QUERY_UNIT),
            "up_matrix": _matrix(self.up, HIDDEN_UNIT / QUERY_UNIT),
            "down": _matrix(self.down, DOWN_UNIT),
            "bias": _whole(self.bias * SCORE_UNIT),
        }

    def forward(self, stream: Tensor, query: Tensor) -> tuple[Tensor, Tensor]:
        """Both are (text, position, width)."""
        tables = self.tables()
        keys, values = (
            (query @ tables[name]).unflatten(2, (len(self.bias), -1)).transpose(1, 2)
            for name in ("key_matrix", "value_matrix")
        )
        bias, is_seen = _by_slot(tables["bias"], stream.shape[1])
        scores = (query[:, None] @ keys.transpose(2, 3) + bias) * is_seen
        attended = _average(_WEIGHT(scores) * is_seen, values, _RECIPROCAL)
        hidden = query @ tables["up_matrix"]
        mlp = _GELU(hidden) @ (tables["down"] * _GELU_STEP)
        overflow = _overflow(scores, SCORE) + _overflow(hidden, HIDDEN)
        return stream + attended + mlp, overflow

    def export(self) -> LinearLayer:
        tables = {name: _integers(table) for name, table in self.tables().items()}
        return LinearLayer(
            stride=1,
            window=WINDOW,
            stream=STREAM,
            sums=SUMS,
            total=STREAM_UNIT // VALUE_UNIT,
            gain=_integers(torch.ones(WINDOW)),
            source=STREAM,
            score=SCORE,
            hidden=HIDDEN,
            query=_integers(_QUERY.entries),
            weight=_integers(_WEIGHT.entries),
            gelu=_integers(_GELU.entries) * _GELU_STEP,
            **tables,
        )


class Network(nn.Module):
    def __init__(self, shape: Shape, alphabet: Alphabet) -> None:
        super().__init__()
        self.shape, self.alphabet = shape, alphabet
        self.first = _First(shape)
        self.later = nn.ModuleList(_Later(shape) for _ in range(shape.layers - 1))
        self.unembedding = _random(shape.width, len(alphabet) - 1, deviation=0.05)
        self.fork_bias = nn.Parameter(torch.zeros(len(alphabet) - 1))

    def forward(self, tokens: Tensor) -> tuple[Tensor, Tensor]:
        """(text, position) to the reference's logits, and the penalty for nearly wrapping."""
        base, attended = self.first(tokens)
        stream, overflow = base + attended, _overflow(attended, STREAM)
        for n, layer in enumerate(self.later):
            query = _QUERY(stream) if n else _QUERY(base) + _QUERY(attended)
            stream, inside = layer(stream, query)
            overflow = overflow + inside + _overflow(stream, STREAM)
        if not self.later:
            overflow = _overflow(stream, STREAM)
        unembedding, bias = self._forks()
        return COOLING_STEPS * (_FINAL(stream) @ unembedding + bias), overflow / tokens.numel()

    def export(self, name: str) -> Model:
        first, later = self.first.export(), [layer.export() for layer in self.later]
        token_query = _integers(_QUERY(self.first.tables()["base"]))
        later[:1] = [replace(second, token_query=token_query) for second in later[:1]]
        unembedding, bias = self._forks()
        return Model(
            name=name,
            alphabet=self.alphabet,
            ring=64,
            width=self.shape.width,
            heads=self.shape.heads,
            first=first,
            later=tuple(later),
            logit=LOGIT,
            margin=MARGIN,
            final=_integers(_FINAL.entries) * COOLING_STEPS,
            unembedding=_integers(unembedding),
            tree=tree_for(_integers(bias) * COOLING_STEPS, LOGIT.low),
            pivot=0,
        )

    def _forks(self) -> tuple[Tensor, Tensor]:
        """The unembedding, and an eighth of the bias. A fork that could wrap is scaled down."""
        unembedding = _matrix(self.unembedding, LOGIT_UNIT / FINAL_UNIT)
        bias = _whole(self.fork_bias * (LOGIT_UNIT / COOLING_STEPS))
        largest = (
            FINAL_UNIT * unembedding.detach().abs().sum(0) + COOLING_STEPS * bias.detach().abs()
        )
        scale = (_LARGEST_LOGIT / largest).clamp(max=1)
        return _towards_zero(unembedding * scale), _towards_zero(bias * scale)
