"""Accepted answers that had a way, and failed. Real cores, a made-up clock."""

import os

from msgspec.structs import replace

from blindpair.protocol.dispatch import Ended, Outcome
from blindpair.protocol.polls import Reply
from tests.bugs.outside.test_failures_without_a_hint import restored_roster
from tests.gateway.test_receipts import restart
from tests.support.known_bugs import known_bug
from tests.support.rehearsal import Rehearsal, midway


def spoil(reply: Reply) -> Reply:
    if not reply.stream:
        return reply
    a, b = reply.stream.sealed
    return replace(reply, stream=replace(reply.stream, sealed=(os.urandom(len(a)), b)))


def test_a_second_opinion_outlives_one_mishap_in_each_half() -> None:
    """A member turns one half down. Then one piece of the other's output arrives spoilt."""
    world = Rehearsal(volunteers=40)
    one, other = world.ask(), world.ask()
    one.request.other, other.request.other = other.request, one.request
    other.request._shortlist = one.request._shortlist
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


@known_bug("N-check-11", "did not finish within")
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


@known_bug("N-check-12", "buys no more")
def test_a_paid_answer_outlives_a_restore_of_the_ledger() -> None:
    world = Rehearsal()
    person = midway(world)
    world.directory.add_roster(restored_roster(world).signed)
    world.ledger.floor = 1
    restart(world)
    world.finish()
    assert person.is_answered, person.request.error
