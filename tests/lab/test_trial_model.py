"""A trial of a model whose tokens are pieces of words, and whose answers end."""

from pathlib import Path

from blindpair.model import catalogue
from blindpair.model.tokenizer import Alphabet
from blindpair_lab.trial.references import spell
from tests.support import models
from tests.support.trials import ask, assert_promises_held, play


def test_every_token_is_checked_against_that_models_reference(tmp_path: Path) -> None:
    seed = models.seed_that_ends(catalogue.load("dictionary"), range(2, 12), 1)
    ending = ask(0, prompt=models.DEFINITION, seed=seed, max_tokens=16)
    leaving = ask(0, 1, max_tokens=16, hang_up_after=5)
    trial = play(tmp_path, [ending, leaving], "--volunteers=8", "--model=dictionary")
    assert_promises_held(trial)
    assert [sum(len(p["text"]) for p in each["pieces"]) for each in trial.history] == [16, 5]


def test_the_spelling_that_is_due_stops_at_an_end_and_waits_for_whole_characters() -> None:
    alphabet = Alphabet(b"abc", (b"the ", b"\xc3", b""))
    assert spell(alphabet, "aca", is_whole=True) == "the "
    assert spell(alphabet, "ab", is_whole=False) == "the "
    assert spell(alphabet, "ab", is_whole=True) == spell(alphabet, "abc", False) == "the \ufffd"
