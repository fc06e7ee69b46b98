"""An imported model's tokens have two bytes, and a gateway can stop between them."""

import os
import sys
from random import Random

import pytest

from blindpair.client.events import Attempting, InParts, TooLong, error_in_tokens, in_tokens
from blindpair.client.query import Query
from blindpair.client.question import Question
from blindpair.cover.questions import Composer
from blindpair.model.tokenizer import PRINTABLE, whole_tokens
from blindpair.ops.commands.ask import _Screen
from blindpair.protocol.config import Rules, with_model
from blindpair_lab.cheating.trusting import Trusting
from tests.support.checkpoints import checkpoint, imported
from tests.support.person import ACCEPTANCE_S, ANSWER, Person
from tests.web.world import World


def test_parts_and_retries_begin_at_whole_tokens() -> None:
    world = World(volunteers=40, operators=40, exchanges_per_token=280)
    person, model = Person(world), imported(checkpoint("llama"))
    person.honest = gateway = person.gateway_of(ANSWER[:32], pace=3)
    gateway.fits, gateway.token_bytes = 20, 2
    question = Question(Query(model, "w7", 1, 13), person.shortlist, os.urandom, Trusting())
    person.question, tokens = question, ""
    question.begin(person._credit(), 0)
    person._ends_by_s = ACCEPTANCE_S
    while not question.is_answered:
        person._poll(gateway.say)
        while not question.is_answered and (piece := question.next_piece()):
            assert piece.index == len(tokens)
            tokens += piece.tokens
        if tokens and not gateway.lost:
            gateway.lost |= gateway.accepted.keys()
    sent = "".join(map(chr, map(PRINTABLE.index, ANSWER.encode())))
    assert tokens == whole_tokens(sent, 2)[:13]
    assert [in_tokens(it, 2) for it in person.told(InParts)] == [InParts(2, 8)]
    assert [attempt.start for attempt in person.told(Attempting)] == [0, 2, 16]
    assert [ticket.length for ticket in person.signed] == [16, 15, 8]


def test_cover_makes_only_questions_that_a_gateway_takes() -> None:
    model = imported(checkpoint("llama"))
    rules = with_model(Rules("", bytes(32)), model)
    for lengths in ((), [(6000, 1000), (1, 1)]):
        composer = Composer(model, lengths, (), Random(1))
        for query in (composer.compose() for _ in range(100)):
            rules.check_job(query.asker("", query.length, bytes(32)).job)


@pytest.mark.parametrize("is_terminal", [True, False])
def test_an_answer_cannot_give_a_terminal_commands(
    is_terminal: bool, capsys: pytest.CaptureFixture[str], monkeypatch: pytest.MonkeyPatch
) -> None:
    """An imported model has a token for every byte. These would set the clipboard."""
    answer = "a\tb\x1b]52;c;aGk=\x07\x9b\r房\n"
    monkeypatch.setattr(sys.stdout, "isatty", lambda: is_terminal)
    _Screen(is_argument=False).show(answer)
    harmless = "a\tb\ufffd]52;c;aGk=\ufffd\ufffd\ufffd房\n"
    assert capsys.readouterr().out == (harmless if is_terminal else answer)


@pytest.mark.parametrize(
    ("fits", "prompt_fits", "words"),
    [
        (32, 0, "answer of up to 16 tokens"),
        (0, 64, "prompt of up to 32 tokens"),
        (0, 0, "no answer"),
    ],
)
def test_a_refusal_counts_whole_tokens(fits: int, prompt_fits: int, words: str) -> None:
    assert words in str(error_in_tokens(TooLong(fits, 1, 0, prompt_fits), 2))
