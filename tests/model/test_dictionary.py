"""The trained model that ships: what it has learnt, and that shares compute it exactly."""

from collections import Counter
from pathlib import Path
from random import Random

import numpy as np
import pytest

from blindpair.base.errors import BadInput
from blindpair.client.replay import replay
from blindpair.cover.questions import Composer
from blindpair.model import catalogue, reference
from blindpair.model.model import Model
from blindpair_lab.bench.committee import Committee
from blindpair_lab.models import corpus, twin
from tests.support.models import DEFINITION, seed_that_ends

MODEL = catalogue.load("dictionary")
FLAT = catalogue.load("dictionary-0.6")
HELD_OUT = Path(__file__).with_name("held-out.txt")
"""The first paragraphs of WordNet that training left out. Its licence is beside the model."""


def test_it_predicts_text_that_it_never_saw() -> None:
    assert corpus.bits_per_character(MODEL, HELD_OUT.read_text().strip().split("\n\n")) <= 2.2


def test_it_has_lost_under_three_percent_to_the_model_of_0_6_0() -> None:
    paragraphs = HELD_OUT.read_text().strip().split("\n\n")
    new, old = (corpus.bits_per_character(it, paragraphs) for it in (MODEL, FLAT))
    assert new <= 1.03 * old


@pytest.mark.parametrize("model", [MODEL, FLAT], ids=["tree", "flat"])
@pytest.mark.parametrize("temperature", [1, 8 / 11, 8 / 15])
def test_its_tokens_are_drawn_from_the_ideal_at_the_temperature(
    model: Model, temperature: float
) -> None:
    tokens = model.alphabet.encode(DEFINITION, 1)
    logits = reference.Transformer(model, tokens).logits(len(tokens) - 1)
    draws = reference.draws(1, 20_000, temperature)
    counts = Counter(reference.sample(model, logits, draw) for draw in draws)
    shares = np.array([counts[token] for token in model.alphabet.tokens]) / len(draws)
    ideals = {t: np.exp(twin.ideal_logs(model, logits, t)) for t in 8 / np.arange(8, 16)}
    distances = {t: abs(shares - ideal).sum() / 2 for t, ideal in ideals.items()}
    assert min(distances, key=distances.__getitem__) == temperature
    assert distances[temperature] < 0.03


def test_a_temperature_that_is_not_on_offer_is_bad_input() -> None:
    for model, temperature in ((catalogue.load("tiny"), 0.7), (MODEL, -1), (MODEL, float("nan"))):
        with pytest.raises(BadInput, match="temperature"):
            reference.answer(model, "Why?", 1, 1, temperature)


def _on_shares(seed: int, temperature: float, given: int) -> tuple[str, list[int]]:
    """An answer of 12 tokens, and the size of every frame and chunk that it took."""
    due = "".join(reference.generate(MODEL, DEFINITION, seed, 12, temperature))
    committee, sizes = Committee(MODEL, 1), []

    def note(_: object, frame: bytes) -> bytes:
        sizes.append(len(frame))
        return frame

    committee.on_frame = note
    request = committee.ask(DEFINITION, seed, 12, due[:given], temperature=temperature)
    committee.run()
    assert request.answer() == due[given:]
    return due, [*sizes, *committee.preprocessing_bytes]


def test_shares_equal_the_reference_and_show_neither_the_end_nor_the_temperature() -> None:
    ended, traffic = _on_shares(seed_that_ends(MODEL, range(6), 1), 1, given=3)
    running, other_traffic = _on_shares(0, 0.6, given=3)
    assert corpus.END[0] in map(ord, ended)
    assert corpus.END[0] not in map(ord, running)
    assert traffic == other_traffic


def test_the_model_of_0_6_0_is_still_exact_at_a_temperature() -> None:
    committee = Committee(FLAT, 1)
    request = committee.ask(DEFINITION, 1, 4, temperature=0.6)
    committee.run()
    assert request.answer() == "".join(reference.generate(FLAT, DEFINITION, 1, 4, 0.6))


def test_cover_asks_at_every_temperature() -> None:
    composer = Composer(MODEL, [(60, 10)], [], Random(1))
    temperatures = [composer.compose().temperature for _ in range(1000)]
    assert len({reference.draws(0, 1, each)[0] for each in temperatures}) == 8


def test_a_canary_expects_every_token_even_after_the_end() -> None:
    composer = Composer(MODEL, [(60, 40)], [], Random(1))
    queries = (composer.compose() for _ in range(200))
    outputs = (
        (it, [*reference.generate(MODEL, it.prompt, it.seed, 40, it.temperature)]) for it in queries
    )
    query, tokens = next(each for each in outputs if corpus.END[0] in map(ord, each[1][:-1]))
    expecting = replay(MODEL, query)
    assert all(expecting.accepts(index, token) for index, token in enumerate(tokens))
    assert not expecting.accepts(39, chr(ord(tokens[39]) ^ 1))
