"""Promises that the life of a request does not yet keep. docs/KNOWN-ISSUES.md has each."""

from msgspec.structs import fields

from blindpair.client.messages import Wish
from tests.support.known_bugs import known_bug
from tests.support.mishaps import (
    afresh,
    begin,
    change_the_model,
    question_of,
    send,
    submission,
)
from tests.support.rehearsal import Rehearsal, issuer_key
from tests.support.tokens import mint


def test_a_gateway_with_a_slow_clock_takes_a_ticket_that_has_opened():
    world, credit = Rehearsal(), mint(issuer_key())
    world.run(300)
    for number in range(4):
        send(world, submission(world, credit, number))
        world.run(10)
    tick = world.core.tick
    world.core.tick = lambda now_s, unix_s: tick(now_s, unix_s - 300)
    send(world, submission(world, credit, 4))
    world.run(10)
    assert world.ledger.writes >= 4
    assert world.ledger.writes == 5, "a ticket that has opened is refused"


def test_a_change_of_model_takes_no_pay_back():
    world = Rehearsal()
    person = begin(world, question := question_of(world, tokens=100), 0)
    world.run_until(lambda: len(person.text) > 50)
    person.is_cut_off = True
    world.finish()
    given = len(person.text)
    change_the_model(world)
    question.change_model(*afresh(world, 100))
    person = begin(world, question, 0)
    world.finish()
    assert person.is_answered
    assert world.ledger.pay.total() >= 4 * (given + 100), "earned pay was taken back"


def test_a_long_answer_ends_within_the_deadline_or_is_refused():
    """With what the library and `serve` choose unless they are told otherwise."""
    world = Rehearsal()
    world.set_pace(0.1, round_trip_ms=20)
    person = world.ask(
        1000, in_parts=next(it.default for it in fields(Wish) if it.name == "in_parts")
    )
    world.finish()
    took_s = person.ended_at_s - (person.accepted_at_s or person.ended_at_s)
    assert took_s <= 90, f"it ended {took_s} s after its acceptance"


@known_bug("K-19", "one token bought")
def test_one_token_buys_one_question():
    world, credit = Rehearsal(), mint(issuer_key())
    for number in range(4):
        send(world, submission(world, credit, number))
        world.run(10)
    assert world.ledger.writes == 1, f"one token bought {world.ledger.writes} answers"
