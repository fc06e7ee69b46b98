"""Accepted answers that are lost to faults which may cost only time. Real cores, a made-up
clock.
"""

import pytest
from msgspec.structs import replace

from blindpair.base.errors import Refused
from blindpair.model import catalogue
from blindpair.protocol.dispatch import Outcome
from blindpair.protocol.roster import Roster
from tests.support.mishaps import amend, close_to
from tests.support.rehearsal import Person, Rehearsal, midway


@pytest.mark.parametrize("change", ["a rule", "the model"])
def test_an_answer_outlives_three_volunteers_that_leave_at_an_amendment(change: str) -> None:
    """After a change of model the shortlist hears of no removal, so it is never drawn again."""
    world = Rehearsal(volunteers=40, min_operators=4)
    person = midway(world)
    choices = [person.request._shortlist.choose(at, world.now_s) for at in range(3)]
    gone = {choice.committee.dealers[0] for choice in choices}  # type: ignore[union-attr]
    small = {"model_name": "small", "model_digest": catalogue.load("small").digest}
    amend(world, frozenset(gone), **(small if change == "the model" else {"min_operators": 5}))
    for key in gone:
        world.kill(world.volunteers[key])
    world.finish()
    assert person.is_answered, person.request.error


@pytest.mark.parametrize("named_hosts", ["come back", "stay away"])
def test_an_answer_outlives_a_last_roster_of_its_model_that_has_no_committee(
    named_hosts: str,
) -> None:
    """Most volunteers are restarting just as the model changes, and are back a moment later."""
    world = Rehearsal(volunteers=40, min_operators=4)
    person, federation = midway(world), world.federation
    shortlist = person.request._shortlist
    choices = [shortlist.choose(at, world.now_s) for at in range(3)]
    hosts = {choice.committee.hosts[0] for choice in choices}  # type: ignore[union-attr]
    others = tuple(each for each in federation.machines if each.key not in world.volunteers)
    last = replace(
        world.listing, epoch=world.listing.epoch + 1, machines=others, pairs=(), dealers=()
    )
    world.directory.add_roster(signed := federation.sign(last))
    shortlist.follow(Roster(federation.config, signed))
    gone = hosts if named_hosts == "stay away" else {choices[0].committee.hosts[0]}  # type: ignore[union-attr]
    amend(world, frozenset(gone), model_name="small", model_digest=catalogue.load("small").digest)
    for key in gone:
        world.kill(world.volunteers[key])
    world.finish()
    assert person.is_answered, person.request.error
    counted = [choice for choice in shortlist.named if gone.isdisjoint(choice.committee.members)]
    assert len(counted) <= 3


def _accepted_after_20_s(world: Rehearsal) -> Person:
    world.ledger.is_up = False
    world.run(5)
    person = world.ask()
    world.run(20)
    world.ledger.is_up = True
    world.run_until(lambda: person.accepted_at_s or person.request.is_over)
    return person


@pytest.mark.usefixtures("adopted_or_retried")
def test_a_request_that_waited_for_its_offer_gets_all_the_rest_of_its_90_seconds() -> None:
    world = Rehearsal()
    world.set_pace(0.05)
    person = _accepted_after_20_s(world)
    world.run_until(lambda: len(person.text) > 250)
    world.down.add(world.core)
    world.run(32)
    world.cores = {key: world.new_core(key) for key in world.cores}
    world.finish()
    assert person.is_answered, f"given up {person.took_s} s after it was asked"


def test_and_is_refused_as_busy_if_that_rest_would_not_do() -> None:
    world = Rehearsal()
    world.set_pace(0.25)
    late = _accepted_after_20_s(world)
    prompt = world.ask()
    world.finish()
    assert prompt.is_answered
    assert type(late.request.error) is Refused
    assert late.request.book.is_free


@pytest.mark.parametrize("away_s", [6, 9])
@pytest.mark.usefixtures("adopted_or_retried")
def test_an_answer_outlives_a_gateway_that_dies_while_its_client_is_cut_off(away_s: int) -> None:
    """The output that its client never fetched is lost with it."""
    world = Rehearsal(gateways=2)
    world.set_pace(0.05)
    person = midway(world)
    person.is_cut_off = True
    world.run(away_s)
    world.down.add(world.core_of(person))
    person.is_cut_off = False
    world.finish()
    assert person.is_answered, person.request.error


@pytest.mark.usefixtures("adopted_or_retried")
def test_an_answer_outlives_three_restarts_of_its_gateway() -> None:
    """The client misses no poll, and each death takes a ticket."""
    world = Rehearsal()
    world.set_pace(0.035)
    person = world.ask()
    world.run_until(lambda: world.ledger.records)
    for wait_s in (3.5, 5.5, 5.5):
        world.run(wait_s)
        world.cores = {key: world.new_core(key) for key in world.cores}
    world.finish()
    assert person.is_answered, person.request.error


def test_a_request_that_nobody_can_run_is_told_when_to_come_back() -> None:
    """Its gateway died before the charge. The next has no room even for retries."""
    world = Rehearsal(gateways=2)
    person = world.ask()
    world.run_until(lambda: world.core_of(person).in_flight)
    world.down.add(first := world.core_of(person))
    [other] = (core for core in world.cores.values() if core is not first)
    close_to(other, lambda _: True)
    world.finish()
    assert not world.ledger.records
    assert person.is_punctual(world.rules)
    error = person.request.error
    assert getattr(error, "retry_after_s", 0) > 0, (error, person.took_s)


def test_attempts_that_members_decline_do_not_use_up_the_credit_token() -> None:
    """As a volunteer does that lacks the roster of their epoch."""
    world = Rehearsal(volunteers=40)
    person = world.ask()
    choices = [person.request._shortlist.choose(at, world.now_s) for at in range(3)]
    decliners = [world.volunteers[choice.committee.dealers[0]] for choice in choices]  # type: ignore[union-attr]
    for each in decliners:
        each.excuse = Outcome.DECLINED
    world.run(45)
    for each in decliners:
        each.excuse = None
    world.finish()
    assert person.is_answered, (person.request.error, person.took_s)
