"""Any model that can be loaded runs exactly. These have random wires, and tables that wrap."""

import random
from collections.abc import Callable

import pytest

from blindpair.model import reference
from blindpair.model.model import Model
from blindpair_lab.bench.committee import Committee
from tests.support import models
from tests.support.engine import random_text
from tests.support.odd_models import accepted, lagged, linear, with_alphabet_and_pivot, with_tree
from tests.support.scale import AtScale


@pytest.mark.parametrize("draw", [accepted, lagged, linear])
@pytest.mark.parametrize("quarter", range(4))
def test_a_random_model_is_refused_or_exact(
    quarter: int, draw: Callable[[int], Model], at_scale: AtScale
) -> None:
    for seed in range(quarter, at_scale(12, 400), 4):
        model, rng = draw(seed), random.Random(seed)
        ask = random_text(rng, rng.randint(1, 128)), seed, 6
        committee = Committee(model, 1)
        request = committee.ask(*ask)
        committee.run()
        assert request.answer() == reference.answer(model, *ask), seed


@pytest.mark.parametrize("draw", [accepted, lagged, None], ids=["accepted", "lagged", "tree"])
@pytest.mark.parametrize("size", [2, 3, 77, 255, 256])
def test_any_alphabet_is_exact_at_any_temperature(
    size: int, draw: Callable[[int], Model] | None, at_scale: AtScale
) -> None:
    for seed in range(size, size + at_scale(1, 40)):
        rng = random.Random(seed)
        model = with_alphabet_and_pivot(draw(seed), size, rng) if draw else with_tree(seed, size)
        prompt, temperatures = random_text(rng, 20), [8 / (8 + cooling) for cooling in range(8)]
        committee = Committee(model, len(temperatures))
        requests = [committee.ask(prompt, seed, 6, temperature=each) for each in temperatures]
        committee.run()
        due = ["".join(reference.generate(model, prompt, seed, 6, each)) for each in temperatures]
        assert [request.answer() for request in requests] == due, seed


def test_one_pair_runs_two_models_side_by_side() -> None:
    """As it does for a while after an amendment has changed the model."""
    both = [models.model("one head, one slot"), models.model("three layers")]
    committee, requests = Committee(both[0], 4), []
    for model in both * 2:
        committee.model = model
        requests.append(committee.ask("help", 1, 3))
    committee.run()
    expected = [reference.answer(model, "help", 1, 3) for model in both * 2]
    assert [request.answer() for request in requests] == expected
