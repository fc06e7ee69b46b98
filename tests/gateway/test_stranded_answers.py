"""Accepted answers that had a way, and failed. Real cores, a made-up clock."""

import os

from msgspec.structs import replace

from blindpair.protocol.dispatch import Ended, Outcome
from blindpair.protocol.polls import Reply
from tests.support.mishaps import begin, question_of, restart
from tests.support.rehearsal import Rehearsal, midway


def spoil(reply: Reply) -> Reply:
    if not reply.stream:
        return reply
    a, b = reply.stream.sealed
    return replace(reply, stream=replace(reply.stream, sealed=(os.urandom(len(a)), b)))


def test_a_second_opinion_outlives_one_mishap_in_each_half() -> None:
    """A member turns one half down. Then one piece of the other's output arrives spoilt."""
    world = Rehearsal(volunteers=40)
    one, other = begin(world, question_of(world, opinions=2), gateway=0)
    world.run_until(lambda: one.text and other.text)
    full = Ended(one.attempts[-1].manifest, Outcome.FULL)
    world.tell(world.core, world.committee_of(one)[2], full)
    world.run_until(lambda: len(one.attempts) > 1)
    other.alter_reply = spoil
    world.run(1)
    other.alter_reply = lambda reply: reply
    world.finish()
    assert one.is_answered
    assert other.is_answered, other.request.error


def test_a_long_answer_under_load_outlives_its_gateways_death_and_then_a_power_cut() -> None:
    """The answer takes 53 s, and no gateway serves for 28 s. Its 90 s would hold both."""
    world = Rehearsal()
    world.set_pace(0.175)
    person = world.ask()
    for had, down_s in ((120, 8), (160, 20)):
        world.run_until(lambda had=had: len(person.text) > had)  # type: ignore[misc]
        world.down.add(world.core)
        world.run(down_s)
        restart(world)
    world.finish()
    assert person.is_answered, person.request.error


def test_a_paid_answer_outlives_a_restore_of_the_ledger() -> None:
    """A restore keeps the token keys, and loses every record."""
    world = Rehearsal()
    person = midway(world)
    credit = person.credit
    world.ledger.records.clear()
    restart(world)
    world.finish()
    assert (person.credit, world.ledger.charges) == (credit, 1)
    assert person.is_answered, person.request.error
