"""The tree sampler in the clear: its shape, and how near it is to its ideal distribution."""

from collections import Counter

import numpy as np
import pytest
from scipy import stats

from blindpair.model import catalogue, reference, tree
from blindpair.model.model import Integers, Model
from blindpair_lab.models import twin

TINY = catalogue.load("tiny")
CASES = [("tiny", 0), *(("dictionary", cooling) for cooling in (0, 3, 7))]


def test_every_tree_is_as_shallow_as_can_be_and_pairs_its_leaves() -> None:
    for size in range(2, 257):
        forks, turns = tree.forks(0, size), tree.turns(size)
        assert len(forks) == size - 1
        assert abs(turns).sum(0).max() == tree.levels(size) == 1 + max(it.level for it in forks)
        assert len({tuple(way) for way in turns.T}) == size
        assert [it.first for it in forks if it.end - it.first == 2] == [*range(0, size - 1, 2)]


def _largest(model: Model) -> int:
    """Of the logits that any stream could give."""
    return int(
        (abs(model.final).max() * abs(model.unembedding).sum(0) + abs(model.logit_bias)).max()
    )


@pytest.mark.parametrize(("name", "cooling"), CASES)
def test_no_logits_are_sampled_further_than_a_fifth_of_a_percent_from_the_ideal(
    name: str, cooling: int
) -> None:
    """Two samplers can agree until a fork, so their distance is at most the forks' on one way."""
    model = catalogue.load(name)
    step, largest = 8 if model.has_temperature else 1, _largest(model)
    logits = np.arange(-largest, largest + 1, step)
    cooled = logits * (8 + cooling) // 8
    ideal = 1 / (1 + np.exp2(-cooled / 2**model.logit.low))
    worst = abs(twin.right_turns(model, cooled) - ideal).max()
    assert worst * tree.levels(len(model.alphabet)) < 0.002


def _peaked(model: Model, place: int, octaves: float) -> Integers:
    turns = tree.turns(len(model.alphabet))[:, place]
    logits: Integers = turns * min(int(octaves * 2**model.logit.low) // 8 * 8, _largest(model))
    return logits


@pytest.mark.parametrize(("name", "cooling"), CASES)
@pytest.mark.parametrize("octaves", [0, 1, 4, 7, 10, 12.5, 1000])
def test_nor_are_peaked_ones(name: str, cooling: int, octaves: float) -> None:
    model = catalogue.load(name)
    for place in (0, 40, len(model.alphabet) - 1):
        assert twin.distance_from_ideal(model, _peaked(model, place, octaves), cooling) < 0.002


def test_a_sum_that_wrapped_would_show() -> None:
    too_large = 2 ** (TINY.logit.bits - 1) - 50
    assert twin.right_turns(TINY, np.array([too_large]))[0] < 0.95


@pytest.mark.parametrize("seeds", [1, 20_000], ids=["one key", "many keys"])
def test_the_closed_form_is_what_the_sampler_does(seeds: int) -> None:
    logits = reference.Transformer(TINY, b"my landlord").logits(10)
    draws = [it for seed in range(seeds) for it in reference.draws(seed, 20_000 // seeds)]
    counts = Counter(reference.sample(TINY, logits, it, n) for n, it in enumerate(draws))
    due = twin.chances(TINY, logits) * len(draws)
    found = np.array([counts[token] for token in TINY.alphabet.tokens])
    assert stats.chisquare(found, due).pvalue > 1e-3


def test_an_answers_tokens_are_independent_though_they_share_a_key() -> None:
    """With no logits, each of the first three turns is a coin. No stream's sum helps here."""
    tokens = [reference.sample(TINY, 0 * TINY.logit_bias, it) for it in reference.draws(1, 20_000)]
    eighths = np.array([TINY.alphabet.tokens.index(token) // 12 for token in tokens])
    assert stats.chisquare(np.bincount(8 * eighths[::2] + eighths[1::2])).pvalue > 1e-3
