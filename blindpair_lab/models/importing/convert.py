"""From a float model and some text to a checkpoint in integers. Only scales are chosen.

A *unit* is the real value of an integer's 1, and a *step* is the unit of a wire's top.
Each wire is made wide enough for what the calibration texts put on it, with some room to spare.
"""

from collections.abc import Sequence
from dataclasses import replace
from itertools import combinations

import numpy as np

from blindpair.base.errors import ModelFault
from blindpair.model.checkpoint.checks import check
from blindpair.model.checkpoint.tables import (
    ANCHOR_WEIGHT_BITS,
    OWN,
    PREVIOUS,
    ROPE_BITS,
    SINK,
    TOTAL,
    Attention,
    Block,
    Checkpoint,
    Feedforward,
    Head,
    Linear,
    Norm,
    Projection,
    Rounding,
    Template,
    Weights,
    Wire,
)
from blindpair.model.model import Integers
from blindpair_lab.models.importing.floats import Affine, FloatBlock, FloatModel, Floats, Seen

_TOP = 9  # With 8 bits a lookup hashes half as much, but perplexity rises by 6%.
_HALF = 1 << (_TOP - 1)
_SQUARES_TOP = 14
_LEAST_LOGIT_TOP = 8
_LEAST_EXTRA_BITS = 4  # the smallest lookup
_OUTLIERS = 16
_ROOM = 1.5  # a wire's range, over the largest value seen
_TYPICAL_WEIGHT = 32  # the size of a matrix's usual integer
_TYPICAL_OUTPUT_WEIGHT = 512  # in attention's output matrix, where precision costs no lookup
_TYPICAL_ROOT = 256
_MOST_WEIGHT = 32_000
_MOST_NATS_OVER_SINK = 9  # A layer whose scores go further needs other anchors.
_SPARE_NATS = 4
_MOST_SLOT_WEIGHT = 2 ** (TOTAL.bits - 4)


def convert(
    source: FloatModel,
    name: str,
    template: Template,
    texts: Sequence[Sequence[int]],
    temperature: float,
) -> Checkpoint:
    """Raises `ModelFault` if the model needs wider words than the engine has."""
    seen = [Seen() for _ in source.blocks]
    try:
        with np.errstate(all="raise", under="ignore"):
            last = [source.stream(template.prefix, tokens, seen) for tokens in texts]
            model = _Converter(source, seen, last).checkpoint(name, template, temperature)
    except FloatingPointError:
        raise ModelFault("a channel is constant or overflows, so it has no scale") from None
    check(model)
    return model


class _Converter:
    """The integer stream has one basis and one unit, from the embedding to the last norm."""

    def __init__(self, source: FloatModel, seen: list[Seen], last: list[Floats]) -> None:
        self._source, self._last = source, last
        self._blocks = list(zip(source.blocks, seen, strict=True))
        streams = [x for it in seen for x in (it.before_attention, it.before_feedforward)]
        self._basis = _basis([*streams, last])
        self._unit = min(self._unit_for(*each) for each in self._blocks)

    def checkpoint(self, name: str, template: Template, temperature: float) -> Checkpoint:
        source, places, rope = self._source, None, None
        embedding = source.embedding @ self._basis / self._unit
        shift = _bits_for(np.abs(embedding).max() / _MOST_WEIGHT)
        if source.places is not None:
            places = _integers(source.places @ self._basis / self._unit)
        if source.angles is not None:
            rope = _weights(2**ROPE_BITS * np.stack([np.cos(source.angles), np.sin(source.angles)]))
        blocks = [Block(self._attention(*it), self._feedforward(*it)) for it in self._blocks]
        return Checkpoint(
            name,
            template,
            float(temperature),
            source.positions,
            source.head_size,
            _weights(embedding / 2**shift),
            shift,
            places,
            rope,
            tuple(blocks),
            *self._unembedding(temperature),
        )

    def _rotated(self, streams: list[Floats]) -> Floats:
        rotated: Floats = np.concatenate(streams) @ self._basis
        return rotated

    def _reader(self, affine: Affine) -> Affine:
        return Affine(self._basis.T @ affine.matrix, affine.bias)

    def _writer(self, affine: Affine) -> Affine:
        return Affine(affine.matrix @ self._basis, affine.bias @ self._basis)

    def _unit_for(self, block: FloatBlock, seen: Seen) -> float:
        """The stream's unit at which this block's `up` and `down` have typical weights."""
        x = self._source.normed(self._rotated(seen.before_feedforward))
        units = _neuron_steps(self._reader(block.gate)(x)) / 2
        units *= _rms(block.down.matrix, 1) / _TYPICAL_WEIGHT
        if block.up:
            units *= _channel_step(x) * _rms(block.up.matrix, 0) / _TYPICAL_WEIGHT
        return float(np.median(units))

    def _norm(self, streams: list[Floats], is_rounded: bool) -> tuple[Norm, Floats, float]:
        """The norm, its float outputs, and the unit of its integer ones."""
        x = self._rotated(streams)
        normed, sizes, width = self._source.normed(x), _rms(x, 1), x.shape[1]
        low = max(_bits_for(_channel_step(x) / self._unit), 1)
        step = self._unit * 2**low
        most = width * (_ROOM * sizes.max() / step) ** 2
        squares = Wire(max(_bits_for(most) - _SQUARES_TOP, 1), _SQUARES_TOP)
        unit = output_unit = float(step / np.median(sizes) / _TYPICAL_ROOT)
        output = None
        if is_rounded:
            output_unit = _channel_step(normed)
            output_low = max(round(np.log2(output_unit / unit)), 1)
            unit = output_unit / 2**output_low
            output = _rounding(normed, output_unit, output_low)
        means = _middles(squares.top) * 2**squares.low * step**2 / width
        inverse_root = _integers(step / unit / np.sqrt(means + self._source.epsilon))
        return Norm(_rounding(x, step, low), squares, inverse_root, output), normed, output_unit

    def _attention(self, block: FloatBlock, seen: Seen) -> Attention:
        source, has_rope = self._source, self._source.angles is not None
        norm, x, unit = self._norm(seen.before_attention, is_rounded=False)
        query, key, value = map(self._reader, (block.query, block.key, block.value))
        queries, keys, values = (
            source.by_head((x - x.mean(0)) @ it.matrix) for it in (query, key, value)
        )
        query_steps, key_steps, score_units = _matched_steps(
            _extents(queries, has_rope), _extents(keys, has_rope)
        )
        value_steps = _ROOM * _extents(values, is_turned=False) / _HALF

        output = self._writer(block.output)
        mean_steps = value_steps.repeat(len(queries) // len(values), 0).ravel()
        exact = output.matrix * mean_steps[:, None] / self._unit
        excess = max(_rms(exact) / _TYPICAL_OUTPUT_WEIGHT, np.abs(exact).max() / _MOST_WEIGHT)
        usual_mean = np.concatenate(seen.means).mean(0)
        return Attention(
            norm,
            _projection(query, x.mean(0), unit, query_steps, has_rope),
            _projection(key, x.mean(0), unit, key_steps, has_rope),
            _projection(value, x.mean(0), unit, value_steps, is_turned=False),
            _weights(seen.prefix[0] / key_steps[:, None]),
            _weights(seen.prefix[1] / value_steps[:, None]),
            _heads(seen, score_units / source.head_size**0.5),
            _linear(output, usual_mean, mean_steps, self._unit, _bits_for(excess)),
        )

    def _feedforward(self, block: FloatBlock, seen: Seen) -> Feedforward:
        norm, x, unit = self._norm(seen.before_feedforward, is_rounded=True)
        gate, down = self._reader(block.gate), self._writer(block.down)
        inputs = gate(x)
        steps = _neuron_steps(inputs)
        order = np.argsort(steps, kind="stable")  # so that neighbours share a table
        gate, down = _outputs(gate, order), Affine(down.matrix[order], down.bias)
        steps, hidden = steps[order], self._source.activation(inputs)[:, order]

        scales, scale = np.unique(steps, return_inverse=True)
        grid = (_middles(_TOP) - _HALF) * scales[:, None]
        activation = _integers(self._source.activation(grid) / (scales[:, None] / 2))
        hidden_units, up = steps / 2, None
        if block.up:
            # No lookup comes between `up` and `down`, so they share the stream's precision equally.
            reader = _outputs(self._reader(block.up), order)
            balance = _rms(reader.matrix, 0) / _rms(down.matrix, 1)
            up_units = np.sqrt(balance * unit * self._unit / hidden_units)
            up = _linear(reader, x.mean(0), unit, up_units)
            hidden, hidden_units = hidden * reader(x), hidden_units * up_units
        largest = np.abs(down.matrix * hidden_units[:, None]).max() / self._unit
        shift, low = _bits_for(largest / _MOST_WEIGHT), _low_bits(gate, unit, steps)
        gate = replace(gate, bias=gate.bias + _HALF * steps)  # zero is in the table's middle
        return Feedforward(
            norm,
            _linear(gate, x.mean(0), unit, steps / 2**low),
            Wire(low, _TOP),
            activation,
            scale,
            up,
            _linear(down, hidden.mean(0), hidden_units, self._unit, shift),
        )

    def _unembedding(self, temperature: float) -> tuple[Norm, Linear, Wire]:
        """Softmax ignores what all logits have in common, so their mean takes up no range."""
        norm, x, unit = self._norm(self._last, is_rounded=True)
        head, octave = self._reader(self._source.unembedding), temperature * float(np.log(2))
        head = Affine(
            head.matrix - head.matrix.mean(1, keepdims=True), head.bias - head.bias.mean()
        )
        logits = map(head, np.array_split(x, len(self._last)))  # All at once would take gigabytes.
        extremes = np.array([(each.min(), each.max()) for each in logits])
        least, most = extremes.min(), extremes.max()
        top = max(_bits_for(_ROOM * (most - least) / octave), _LEAST_LOGIT_TOP)
        head = replace(head, bias=head.bias + (2**top * octave - least - most) / 2)
        low = _low_bits(head, unit, octave)
        return norm, _linear(head, x.mean(0), unit, octave / 2**low), Wire(low, top)


def _basis(streams: list[list[Floats]]) -> Floats:
    """The stream's outlying directions, then a random rotation, which evens out all the rest."""
    width = streams[0][0].shape[1]
    covariance = np.zeros((width, width))
    for texts in streams:
        x = np.concatenate(texts)
        x -= x.mean(0)
        sizes = _rms(x, 1)[:, None]
        x *= sizes / np.median(sizes) ** 2  # so that rare, huge rows count for more
        covariance += x.T @ x
    directions = np.linalg.eigh(covariance)[1][:, ::-1]
    rest = width - _OUTLIERS
    rotation = np.linalg.qr(np.random.default_rng(0).normal(size=(rest, rest)))[0]
    basis = np.hstack([directions[:, :_OUTLIERS], directions[:, _OUTLIERS:] @ rotation])
    return basis.astype(np.float32)


def _channel_step(x: Floats) -> float:
    """The finest at which a top holds every channel but the outliers."""
    return float(_ROOM * np.abs(x - x.mean(0))[:, _OUTLIERS:].max() / _HALF)


def _rounding(x: Floats, step: float, low: int) -> Rounding:
    largest = np.abs(x - x.mean(0))[:, :_OUTLIERS].max()
    extra_bits = max(_bits_for(_ROOM * largest / step / _HALF), _LEAST_EXTRA_BITS)
    return Rounding(Wire(low, _TOP), _OUTLIERS, extra_bits, _integers(x.mean(0) / step))


def _extents(x: Floats, is_turned: bool) -> Floats:
    """(heads, head_size): how far from zero each channel of (heads, rows, head_size) can be."""
    if is_turned:
        return np.tile(np.hypot(*np.split(x, 2, -1)).max(1), 2)
    # A few thousand tokens understate that for some channels.
    extents: Floats = np.maximum(np.abs(x).max(1), 6 * x.std(1))
    return extents


def _matched_steps(of_queries: Floats, of_keys: Floats) -> tuple[Floats, Floats, Floats]:
    """From their extents, the steps of queries and of keys, and the unit of each head's product.

    A score sums over channels, so a query's step times its key's must be the same in all of them.
    Within that rule, a channel's query and key give up equal shares of their range.
    """
    sharing = len(of_queries) // len(of_keys)
    relative = of_queries / of_queries.max(1, keepdims=True)
    balance = np.sqrt(of_keys / relative.reshape(len(of_keys), sharing, -1).max(1))
    key_steps = _ROOM / _HALF * balance * (of_keys / balance).max(1, keepdims=True)
    by_head = key_steps.repeat(sharing, 0)
    units = _ROOM / _HALF * (of_queries * by_head).max(1)
    return units[:, None] / by_head, key_steps, units


def _projection(
    affine: Affine, usual: Floats, unit: float, steps: Floats, is_turned: bool
) -> Projection:
    low = _low_bits(affine, unit, steps.ravel())
    linear = _linear(affine, usual, unit, steps.ravel() / 2**low)
    centre = _integers(affine(usual).reshape(steps.shape) / steps)
    return Projection(linear, Wire(low + ROPE_BITS * is_turned, _TOP), centre)


def _heads(seen: Seen, units: Floats) -> tuple[Head, ...]:
    """Two anchors cost a layer one more exchange, so either all its heads have them, or none."""
    candidates = np.concatenate(seen.anchors).T  # (heads, 3, rows)
    extremes = np.concatenate(seen.extremes).T  # (heads, 2, rows)

    def shortfall(head: int, slots: tuple[int, ...]) -> float:
        """How far the largest score can be above the best of those slots', but for rare rows."""
        return float(np.quantile(extremes[head, 1] - candidates[head, list(slots)].max(0), 0.999))

    has_anchors = any(shortfall(n, (SINK,)) > _MOST_NATS_OVER_SINK for n in range(len(units)))
    heads = []
    for n, unit in enumerate(units):
        _, best = min((shortfall(n, it), it) for it in combinations((SINK, OWN, PREVIOUS), 2))
        anchor = candidates[n, list(best) if has_anchors else [SINK]].max(0)
        heads.append(_head(extremes[n] - anchor, float(unit), best if has_anchors else None))
    return tuple(heads)


def _head(nats: Floats, unit: float, anchors: tuple[int, int] | None) -> Head:
    lowest, highest = _ROOM * nats.min() - _SPARE_NATS, _ROOM * nats.max() + _SPARE_NATS
    low = max(_bits_for((highest - lowest) / unit / 2**_TOP), 1)
    step = unit * 2**low
    least = round((highest + lowest) / 2 / step) - _HALF
    octaves = ANCHOR_WEIGHT_BITS + (least + _middles(_TOP)) * step / np.log(2)
    weight = _integers(2 ** np.minimum(octaves, np.log2(_MOST_SLOT_WEIGHT)))
    return Head(Wire(low, _TOP), least, anchors, weight)


def _neuron_steps(inputs: Floats) -> Floats:
    """They are half an octave apart, so that a few tables serve all neurons."""
    extents = np.maximum(np.abs(inputs).max(0), 8 * inputs.std(0)).astype(float)
    steps: Floats = 2 ** (np.ceil(2 * np.log2(_ROOM * extents / _HALF)) / 2)
    return steps


def _low_bits(affine: Affine, unit: float, steps: Floats | float) -> int:
    """How many bits to round away, for three in four of the outputs to have typical weights."""
    sizes = _rms(affine.matrix, 0) * unit / steps
    return max(round(float(np.log2(_TYPICAL_WEIGHT / np.quantile(sizes, 0.25)))), 1)


def _linear(
    affine: Affine,
    usual: Floats,
    input_units: Floats | float,
    output_units: Floats | float,
    shift: int = 0,
) -> Linear:
    """The bias makes good what rounding the matrix loses at the `usual` input."""
    exact = affine.matrix.astype(float) * np.reshape(input_units, (-1, 1)) / output_units
    matrix = _weights(exact / 2**shift)
    lost = usual / input_units @ (exact - matrix * 2.0**shift)
    return Linear(matrix, _integers(affine.bias.astype(float) / output_units + lost), shift)


def _outputs(affine: Affine, order: Integers) -> Affine:
    return Affine(affine.matrix[:, order], affine.bias[order])


def _weights(x: Floats) -> Weights:
    if not np.abs(x).max() <= np.iinfo(np.int16).max:
        raise ModelFault("a matrix's weights differ too much in size to fit 16 bits")
    weights: Weights = np.rint(x).astype(np.int16, order="C")
    return weights


def _integers(x: Floats) -> Integers:
    integers: Integers = np.rint(x).astype(np.int64)
    return integers


def _middles(top: int) -> Floats:
    """A lookup rounds down, so each entry stands for the middle of its step."""
    return np.arange(1 << top) + 0.5


def _bits_for(x: Floats | float) -> int:
    return max(int(np.ceil(np.log2(x))), 0)


def _rms(x: Floats, axis: int | None = None) -> Floats:
    rms: Floats = np.sqrt(np.mean(x * x, axis))
    return rms
