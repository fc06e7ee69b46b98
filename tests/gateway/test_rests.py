"""A gateway acts on a rest at once, and ends no more attempts than a voiceless host requires."""

import pytest

from blindpair.gateway.rests import VERDICT_WAIT_S
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.notices import Accusation, Ground, complain
from tests.support.rehearsal import Rehearsal, midway
from tests.support.stand_ins import Volunteer


def accuse(world: Rehearsal, host: bytes, accused: bytes, *dealers: bytes) -> None:
    claim = Accusation(1, host, accused, Ground.BREACH)
    if dealers:
        claim = Accusation(
            1, host, accused, Ground.FAILED_CHECK, bytes(32), (dealers[0], dealers[1])
        )
    assert world.directory.add_notice(complain(world.federation.signers[host], claim), world.now_s)


def fail_a_check_elsewhere(world: Rehearsal, committee: list[Volunteer]) -> Volunteer:
    """It rests one of that committee's dealers. Returns the liar."""
    members = {member.key for member in committee}
    a, b = next(pair for pair in world.roster.pairs if members.isdisjoint(pair))
    other = next(key for key in world.roster.dealers if key not in {a, b, *members})
    accuse(world, a, b, committee[Seat.DEALER_A].key, other)
    return world.volunteers[b]


@pytest.mark.parametrize("accused", [Seat.HOST_B, Seat.DEALER_A])
def test_a_rest_that_no_verdict_will_end_stops_the_attempt_at_once(accused: Seat) -> None:
    world = Rehearsal(volunteers=40)
    person = midway(world)
    committee = world.committee_of(person)
    accuse(world, committee[Seat.HOST_A].key, committee[accused].key)
    world.core.read_directory(world.now_s)
    assert not world.core.in_flight
    world.finish()
    assert person.is_answered
    assert (len(person.attempts), world.ledger.charges) == (2, 1)


def test_so_does_a_quarrel_whose_verdict_would_evict_one_of_its_hosts() -> None:
    world = Rehearsal(volunteers=40)
    accuse(world, *(member.key for member in world.committee_of(midway(world))))
    world.run(world.rules.batch_s)
    assert not world.core.in_flight


def test_a_verdict_that_frees_a_dealer_in_time_costs_its_askers_no_ticket() -> None:
    world = Rehearsal(volunteers=40)
    world.set_pace(0.15)
    person = midway(world)
    liar = fail_a_check_elsewhere(world, world.committee_of(person))
    world.run(VERDICT_WAIT_S - 1)
    assert world.core.in_flight
    world.evict(liar)
    world.finish()
    assert person.is_answered
    assert len(person.attempts) == 1


def test_without_a_verdict_the_attempt_ends_after_the_wait() -> None:
    world = Rehearsal(volunteers=40)
    world.set_pace(0.15)
    person = midway(world)
    fail_a_check_elsewhere(world, world.committee_of(person))
    world.run(VERDICT_WAIT_S + world.rules.batch_s)
    assert not world.core.in_flight
    world.finish()
    assert person.is_answered
    assert len(person.attempts) == 2


def test_no_new_work_goes_to_a_machine_while_its_verdict_is_awaited() -> None:
    world = Rehearsal(volunteers=12)
    fail_a_check_elsewhere(world, world.committee_of(midway(world)))
    earlier = set(world.core.attempts)
    for _ in range(20):
        world.ask()
    world.run(VERDICT_WAIT_S - 1)
    started = [it for name, it in world.core.attempts.items() if name not in earlier]
    assert started
    assert not any(world.directory.standing.resting.keys() & it.seats for it in started)
