"""The tree sampler on shares, by itself, at the ends of its logits, variates and masks."""

from dataclasses import replace

import numpy as np
import pytest

from blindpair.model import catalogue, reference, tree
from blindpair.model.model import KEY_BYTES, Integers, Model
from blindpair.model.tokenizer import INPUT_TOKENS
from blindpair.mpc.circuit import Circuit, Row
from blindpair.mpc.engines import engine_for
from blindpair.mpc.job import Job, Side
from blindpair.mpc.kernel.script import Region
from blindpair.mpc.wires import Masked, Party
from tests.support.gates import Trial

TINY = catalogue.load("tiny")
assert TINY.tree
LARGEST = 2 ** (TINY.logit.bits - 1) - 1 - sum(abs(it).max() for it in TINY.tree.tables)


def _with_logits(logits: Integers) -> Model:
    assert TINY.tree
    return replace(TINY, unembedding=0 * TINY.unembedding, tree=replace(TINY.tree, bias=logits))


def _assert_as_the_reference(model: Model, draws: np.ndarray, mask: int | None) -> set[int]:
    """`draws` are bytes, and so are their masks, as a client sends them. Returns the places."""
    circuit, rng = Circuit(model), np.random.default_rng(1)
    masks = rng.integers(256, size=draws.shape) if mask is None else np.full(draws.shape, mask)

    def as_words(octets: np.ndarray) -> np.ndarray:
        key = np.ascontiguousarray(octets[:, 3:], np.uint8).view("<u8")
        return np.hstack([(octets[:, :3] % 256).astype(np.uint64), key])

    def gate(party: Party, x: Masked) -> Masked:
        row = Row(party.recorder.cells(0), x[:1], x[:3], party.random(1), x[3:7])
        return circuit._sample(party, x[7:], row).masked

    stream = rng.integers(2**17, size=(2, len(draws), model.width), dtype=np.uint64)
    hidden = np.hstack([as_words(masks), stream[0]])
    values = np.hstack([as_words(draws + masks) - as_words(masks), stream[1]])
    due = [
        reference.sample(model, model.logit_bias, int.from_bytes(bytes(draw), "little"), total)
        for draw, total in zip(draws.tolist(), stream[1].sum(1).tolist(), strict=True)
    ]
    places = [model.alphabet.tokens.index(token) for token in due]
    assert np.array_equal(Trial(gate, values, hidden).result(), np.eye(INPUT_TOKENS)[places])
    return set(places)


def _draws(count: int) -> np.ndarray:
    return np.random.default_rng(2).integers(256, size=(count, 3 + KEY_BYTES))


def test_every_token_can_be_drawn() -> None:
    places = _assert_as_the_reference(_with_logits(np.zeros(95, int)), _draws(1200), None)
    assert len(places) == len(TINY.alphabet)


@pytest.mark.parametrize("mask", [0, 255, None])
@pytest.mark.parametrize("entry", [0, -1], ids=["the least variates", "the greatest"])
def test_no_sum_wraps_and_none_is_off_by_one(entry: int, mask: int | None) -> None:
    assert TINY.tree
    draws, variate = _draws(8), int(sum(table[entry] for table in TINY.tree.tables))
    draws[:, 3:] = entry % 256
    turns = tree.turns(len(TINY.alphabet))
    for place in (0, 41, 95):
        at_the_edge = np.where(turns[:, place] > 0, -variate, -variate - 1)
        for logits in (LARGEST * turns[:, place], at_the_edge):
            model = _with_logits(logits)
            assert model.tree
            unmixed = replace(model, tree=replace(model.tree, mixing=0 * model.tree.mixing))
            assert _assert_as_the_reference(unmixed, draws, mask) == {place}


def test_a_tree_opens_no_wide_word() -> None:
    engine = engine_for(TINY)
    for step in (step for chunk in engine.chunks(Job(128, 2)) for step in chunk):
        assert engine.host_script(Side.A, step.form).words[Region.TWO_KEY_LOG] == 0
