"""Each gate, run by a dealer and two hosts, against plain arithmetic. Each passes its check."""

from dataclasses import replace
from functools import partial
from itertools import product

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from blindpair.model import catalogue, reference
from blindpair.model.model import PIECE_BITS, Integers, Model, Wire
from blindpair.model.tokenizer import INPUT_TOKENS, PRINTABLE
from blindpair.mpc.circuit import Circuit, Row
from blindpair.mpc.kernel.script import Words
from blindpair.mpc.wires import Field, Masked, Party
from tests.support.gates import Trial, reveal, shared, words
from tests.support.scale import AtScale

SEEDS = st.integers(0, 2**32)
BITS = 17


def _pairs(values: range) -> Integers:
    return np.array(list(product(values, repeat=2)))


def _residues(values: object, bits: int = BITS) -> Words:
    return words(values) % np.uint64(2**bits)


def _product(party: Party, pair: Masked) -> Masked:
    (opened,) = party.exchange(party.open(shared(party, pair), BITS))
    return reveal(party, party.multiply("i,i->i", opened[:1], opened[1:]), BITS)[0]


def test_products_are_exact_for_every_six_bit_pair() -> None:
    pairs = _pairs(range(-32, 32))
    assert np.array_equal(Trial(_product, pairs, 0).result(), _residues(pairs.prod(1)))


@given(st.integers(0, 2**64 - 1), st.integers(0, 2**64 - 1), SEEDS)
def test_products_wrap_with_their_wire(x: int, y: int, seed: int) -> None:
    pair = np.array([[x, y]], np.uint64)
    assert Trial(_product, pair, 0, seed=seed).result() == x * y % 2**BITS


@given(SEEDS)
def test_two_linear_maps_of_one_opening_can_be_multiplied(seed: int) -> None:
    """As the first layer does it. The factors' masks are related, and the drift still cancels."""
    rng = np.random.default_rng(seed)
    inputs, (left, right) = rng.integers(-99, 99, (3, 5)), rng.integers(-9, 9, (2, 5, 4))

    def gate(party: Party, x: Masked) -> Masked:
        (opened,) = party.exchange(party.open(shared(party, x) * 3 - shared(party, x), BITS))
        factors = opened.times("i,ij->j", left), opened.times("i,ij->j", right)
        return reveal(party, party.multiply("j,j->", *factors)[None], BITS)[0]

    expected = (2 * inputs @ left * (2 * inputs @ right)).sum(1)
    assert np.array_equal(Trial(gate, inputs, 0, seed=seed).result(), _residues(expected))


@given(SEEDS)
def test_a_product_can_be_a_factor_once_it_is_steady(seed: int) -> None:
    def gate(party: Party, x: Masked) -> Masked:
        (opened,) = party.exchange(party.open(shared(party, x), BITS))
        (square,) = party.exchange(party.open(party.multiply("i,i->i", opened, opened), BITS))
        return reveal(party, party.multiply("i,i->i", opened, party.steady(square.masked)), BITS)

    values = np.random.default_rng(seed).integers(-(2**16), 2**16, (3, 5))
    assert np.array_equal(Trial(gate, values, 0, seed=seed).result(), _residues(values**3))


@pytest.mark.parametrize(("bits", "keys"), [(5, 1), (7, 2), (8, 1)])
def test_every_value_has_its_one_hot_vector_under_every_mask(bits: int, keys: int) -> None:
    def gate(party: Party, x: Masked) -> Masked:
        return reveal(party, party.one_hot(x, bits, keys), 1 + 35 * (keys - 1))

    every = np.arange(2**bits)
    for masks in np.split(every, 2 ** (bits - 5)):
        one_hot = Trial(gate, np.tile(every, (len(masks), 1)), masks[:, None]).result()
        assert (one_hot == np.eye(2**bits)).all()


def _rounded(wire: Wire, table: Integers, party: Party, x: Masked) -> Masked:
    borrows, versions = party.round(x, wire, table)
    return party.exchange(party.open_rounded(borrows, Field(versions, BITS)))[0].masked[:, 0]


@pytest.mark.parametrize("digits", [(1,), (3,), (1, 1, 1), (2, 1), (1, 2)])
@pytest.mark.parametrize("flips", [0, 1, None])
def test_rounding_is_exact_for_every_value_and_mask(
    digits: tuple[int, ...], flips: int | None
) -> None:
    wire, table = Wire(digits, 4), np.random.default_rng(1).integers(-300, 300, 16)
    every = np.arange(2**wire.bits)
    values = np.tile(every, (len(every), 1))
    rounded = Trial(partial(_rounded, wire, table), values, every[:, None], flips=flips).result()
    assert np.array_equal(rounded, _residues(table[values >> wire.low]))


@given(st.lists(st.integers(1, 5), min_size=1, max_size=6), st.integers(4, 9), SEEDS)
def test_rounding_is_exact_for_any_digits(digits: list[int], top: int, seed: int) -> None:
    """Next to a step, a borrow runs through every digit."""
    rng, wire = np.random.default_rng(seed), Wire(tuple(digits), top)
    table = rng.integers(-300, 300, 2**top)
    on_a_step = rng.integers(-(2**20), 2**20, (4, 1)) * 2**wire.low + np.arange(-2, 2)
    values = np.hstack([on_a_step, rng.integers(-(2**62), 2**62, (4, 4))])
    rounded = Trial(partial(_rounded, wire, table), values, seed=seed).result()
    assert np.array_equal(rounded, _residues(table[(values >> wire.low) % 2**top]))


@pytest.mark.parametrize("wire", [Wire((2, 1), 4), Wire((1,), 6)])
def test_rounding_to_one_hot_is_exact_for_every_value_and_mask(wire: Wire) -> None:
    def gate(party: Party, x: Masked) -> Masked:
        borrows, versions = party.round_to_one_hot(x, wire)
        party.exchange(party.open_rounded(borrows))
        return reveal(party, borrows.pick(versions), BITS)

    every = np.arange(2**wire.bits)
    one_hot = Trial(gate, np.tile(every, (len(every), 1)), every[:, None]).result()
    assert (one_hot == np.eye(2**wire.top)[every >> wire.low]).all()


@pytest.mark.parametrize(("bits", "keys"), [(BITS, 1), (36, 2)])
def test_a_lookup_times_a_wire_is_exact_for_every_six_bit_pair(bits: int, keys: int) -> None:
    wire, table, pairs = Wire((2,), 4), np.arange(16) ** 3 - 99, _pairs(range(-32, 32))

    def gate(party: Party, pair: Masked) -> Masked:
        borrows, looked_up = party.round(pair[:1], wire, table, pair[None], keys)
        times = looked_up[:, :, :1].times_masked(pair) - looked_up[:, :, 1:]
        fields = Field(looked_up[:, :, :1], bits), Field(times, bits)
        opened = party.exchange(party.open_rounded(borrows, *fields))
        return Masked.join([each.masked[0] for each in opened])

    expected = table[pairs[:, :1] >> 2] * np.insert(pairs, 0, 1, axis=1)
    assert np.array_equal(Trial(gate, pairs).result(), _residues(expected, bits))


def test_a_product_can_be_opened_along_with_its_factors() -> None:
    """As attention does it. Each factor's lookup carries the other's pad."""
    wire, table, pairs = Wire((1,), 4), np.arange(16) ** 2, _pairs(range(32))

    def gate(party: Party, pair: Masked) -> Masked:
        pads = party.random(2, 1)
        borrows, looked_up = party.round(pair, wire, table, pads[::-1])
        fields = Field(looked_up[:, :, :1], BITS, pads), Field(-looked_up[:, :, 1:], BITS)
        factors, rest = (it.masked for it in party.exchange(party.open_rounded(borrows, *fields)))
        return (factors[0].times_masked(factors[1]) + rest.sum(0))[0]

    assert np.array_equal(Trial(gate, pairs).result(), table[pairs >> 1].prod(1))


def _compared(common: int, digits: tuple[int, ...], party: Party, x: Masked) -> Masked:
    borrows, versions = party.compare(x, common, digits)
    return party.exchange(party.open_rounded(borrows, Field(versions, BITS)))[0].masked[:, 0]


@pytest.mark.parametrize(
    ("common", "digits"), [(5, (1,)), (5, (1, 2)), (7, (1,)), (0, (1,)), (0, (3, 2))]
)
def test_comparison_is_exact_for_every_value_and_mask(common: int, digits: tuple[int, ...]) -> None:
    """A row has every pair of upper parts, and the rows have every pair of common parts."""
    upper, lower = _pairs(range(2 ** (sum(digits) + 1))), _pairs(range(2**common))
    values, masks = ((upper[:, n] << common) + lower[:, n, None] for n in (0, 1))
    is_positive = Trial(partial(_compared, common, digits), values, masks).result()
    assert np.array_equal(is_positive, values < 2 ** (common + sum(digits)))


@given(st.integers(5, 14), st.lists(st.integers(1, 5), min_size=1, max_size=7), SEEDS)
def test_comparison_is_exact_at_zero_and_at_the_ends(
    common: int, digits: list[int], seed: int
) -> None:
    rng, half = np.random.default_rng(seed), 2 ** sum(digits)
    upper = np.array([0, 1, -1, half - 1, -half, *rng.integers(-half, half, seed % 7)])
    values = (upper << common) + np.array([[0], [1], [2**common - 1], [seed % 2**common]])
    masks = (rng.integers(2**40, size=values.shape) << common) + rng.integers(2**14, size=(4, 1))
    gate = partial(_compared, common, tuple(digits))
    assert np.array_equal(Trial(gate, values, masks, seed=seed).result(), values >= 0)


def _sampled(model: Model, logits: Integers, draws: Integers) -> Integers:
    """Each draw's place in the alphabet, from the circuit's sampler. It must equal the reference.

    The stream is zero, and the model is changed so that it gives these logits.
    """
    unembedding = np.zeros_like(model.unembedding)
    unembedding[0] = logits
    final = np.ones(2**model.first.stream.top, int)
    first = replace(model.first, is_lagged=False)
    circuit = Circuit(replace(model, first=first, later=(), final=final, unembedding=unembedding))

    def gate(party: Party, x: Masked) -> Masked:
        row = Row(party.recorder.cells(0), x[:1], draw=x[:3], output_pad=party.random(1), key=x[:4])
        return circuit._sample(party, x[3:], row).masked

    pieces = draws[:, None] >> 8 * np.arange(3) & 255
    values = np.pad(pieces, ((0, 0), (0, model.width)))
    one_hot = Trial(gate, values, ring=model.ring).result()
    places = [PRINTABLE.index(reference.sample(model, logits, int(draw))) for draw in draws]
    assert np.array_equal(one_hot, np.eye(INPUT_TOKENS)[places])
    return np.array(places)


def _draws(fractions: object, dithers: object) -> Integers:
    high, low = np.divmod(np.asarray(fractions), 2**PIECE_BITS)
    draws: Integers = high + (low << 8) + (np.asarray(dithers) << 16)
    return draws


def _octaves(model: Model, peak: float, others: float, at: int = 40) -> Integers:
    """Logits, counted in octaves from the least that has the greatest weight."""
    assert model.exponential is not None
    octaves = np.where(np.arange(len(PRINTABLE)) == at, peak, others) + model.exponential.argmax()
    logits: Integers = np.round(octaves * 2**model.logit.low).astype(np.int64)
    return logits


@pytest.mark.parametrize("name", ["tiny-0.6", "small"])
@pytest.mark.parametrize(
    "shape", ["random", "all least", "all most", "99% first", "99% last", "one alone"]
)
def test_sampling_equals_the_reference(name: str, shape: str, at_scale: AtScale) -> None:
    """The draws that matter most are the extremes, and those on either side of a token's edge."""
    model, rng = catalogue.load(name), np.random.default_rng(1)
    logits = {
        "random": rng.integers(2**model.logit.bits, size=len(PRINTABLE)),
        "all least": _octaves(model, -14, -14),
        "all most": _octaves(model, 0, 0),
        "99% first": _octaves(model, -0.5, -13.7, at=0),
        "99% last": _octaves(model, -0.5, -13.7, at=95),
        "one alone": _octaves(model, -3.3, -20),
    }[shape]
    every = _draws(np.arange(2**14), rng.integers(2**PIECE_BITS))
    edges = np.flatnonzero(np.diff([reference.sample(model, logits, int(d)) for d in every]))
    extremes = _draws(*_pairs(range(2)).T * np.array([[2**14 - 1], [2**PIECE_BITS - 1]]))
    dithers = _draws(rng.integers(2**14, size=2**PIECE_BITS), np.arange(2**PIECE_BITS))
    draws = [extremes, dithers, every[edges], every[edges + 1], every[:: at_scale(2**14, 1)]]
    for some in np.array_split(np.concatenate(draws), at_scale(1, 32)):
        _sampled(model, logits, some)


@pytest.mark.parametrize("name", ["tiny-0.6", "small"])
def test_logits_outside_the_window_are_clipped_dropped_and_then_wrapped(name: str) -> None:
    """A model's author must keep its logits from going so low that they wrap."""
    model, draws = catalogue.load(name), _draws(np.arange(5, 2**14, 2**14 // 96), 0)
    evenly = _sampled(model, _octaves(model, 0, 0), draws)
    assert np.array_equal(_sampled(model, _octaves(model, 5, 0), draws), evenly)
    assert set(_sampled(model, _octaves(model, -15, -26), draws)) == {len(PRINTABLE) - 1}
    assert set(_sampled(model, _octaves(model, -27, -26), draws)) == {40}
