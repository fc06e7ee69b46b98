"""For how long a client remembers a question that has no answer, and for whom."""

import os
from dataclasses import replace

import pytest

from blindpair.client.events import Paused
from blindpair.client.question import Question
from blindpair.client.shortlist import MEMORY_S
from blindpair.client.unanswered import PAID_KEPT_S, Unanswered
from blindpair.protocol import tickets
from blindpair_lab.cheating.fisher import TRICKS
from tests.support.person import Person
from tests.web.world import World


@pytest.fixture(scope="module")
def world() -> World:
    return World(volunteers=40, operators=40)


def paused(world: World, trick: str = "stalls") -> Person:
    person = Person(world)
    assert isinstance(person.ask(person.midway(TRICKS[trick])), Paused)
    return person


def remembering(question: Question, ticket_wait_s: float = 0) -> Unanswered:
    (memory := Unanswered()).put_down(question, 0, ticket_wait_s)
    return memory


def test_a_paid_question_is_kept_for_an_hour_after_its_next_ticket_opens(world: World) -> None:
    memory = remembering(paused(world).question, ticket_wait_s=8000)
    memory.forget_old(8000 + PAID_KEPT_S - 1)
    assert memory.holds_credit
    memory.forget_old(8000 + PAID_KEPT_S)
    assert (memory.holds_credit, memory.shortlist("why")) == (False, None)


def test_no_gateways_word_keeps_it_for_longer_than_its_own_book_could(world: World) -> None:
    person = Person(world)
    assert isinstance(person.ask(TRICKS["says the book is empty"]), Paused)
    request = person.question.request
    assert 0 < request.book.wait_s(person.now_s) <= tickets.opens_after_s(6)


def test_a_refused_question_keeps_only_its_committees_and_only_while_they_count(
    world: World,
) -> None:
    person = Person(world)
    assert person.ask(TRICKS["says BUSY"])
    memory = remembering(person.question)
    memory.forget_old(MEMORY_S - 1)
    assert (memory.holds_credit, memory.shortlist("why")) == (False, person.shortlist)
    assert memory.shortlist("why not") is None
    memory.forget_old(MEMORY_S)
    assert memory.shortlist("why") is None


@pytest.mark.parametrize("prompt", ["why", "who"])
def test_a_run_that_waits_for_a_crowd_keeps_its_questions_credit(world: World, prompt: str) -> None:
    memory = remembering(paused(world).question)
    with memory.awaiting(prompt):
        memory.forget_old(10 * PAID_KEPT_S)
    assert memory.holds_credit == (prompt == "why")


def test_only_the_same_query_goes_on_with_it_and_only_one_at_a_time(world: World) -> None:
    question = paused(world).question
    memory, query = remembering(question), question.query
    for other in (
        replace(query, seed=2),
        replace(query, max_tokens=99),
        replace(query, prompt="x"),
    ):
        assert memory.take(other, any_seed=False) is None
    assert memory.take(replace(query, seed=2), any_seed=True) is question
    assert memory.take(query, any_seed=False) is None


@pytest.mark.parametrize("is_paid", [False, True])
def test_another_answer_to_its_words_does_not_end_a_failed_question(
    world: World, is_paid: bool
) -> None:
    """If that was only refused, nothing is left of the words."""
    failed, answered = paused(world) if is_paid else Person(world), Person(world, max_tokens=32)
    assert is_paid or failed.ask(TRICKS["says BUSY"])
    assert answered.ask() is None
    memory = remembering(failed.question)
    memory.put_down(answered.question, 1, 0)
    assert (memory.holds_credit, memory.shortlist("why") is not None) == (is_paid, is_paid)


def test_a_flood_of_refusals_pushes_out_no_paid_question(world: World) -> None:
    person = paused(world)
    memory = remembering(person.question)
    for number in range(1100):
        query = replace(person.query, prompt=str(number))
        memory.put_down(
            Question(query, person.shortlist, os.urandom, person.replay), number / 10, 0
        )
    assert memory.holds_credit
    assert memory.shortlist("0") is None
