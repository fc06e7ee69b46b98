"""A retry is sealed while its fellows wait for a silent member. It starts only if they give up."""

import pytest

from blindpair.protocol.committee_messages import SILENCE_S
from blindpair.protocol.dispatch import Cancel, Ended, Outcome, Run
from blindpair.protocol.envelopes import Seat
from tests.support.rehearsal import STEP_S, Person, Rehearsal, midway

PHASES_S = [step * STEP_S for step in range(12)]  # of both the adverts and the batches


def under_way(phase_s: float = 0) -> tuple[Rehearsal, Person]:
    world = Rehearsal(volunteers=24)
    world.set_pace(0.05)
    person = midway(world)
    world.run(phase_s)
    return world, person


def starts_s(world: Rehearsal) -> list[float]:
    return sorted({at_s for at_s, send in world.sent if isinstance(send.message, Run)})


def give_up(world: Rehearsal, person: Person, seat: Seat) -> None:
    first = person.attempts[0]
    fellow = first.committee.hosts[seat.side.other if seat.is_host else seat.side]
    world.tell(world.core, world.volunteers[fellow], Ended(first.manifest, Outcome.SILENT, seat))


@pytest.mark.parametrize("seat", [Seat.HOST_A, Seat.DEALER_B])
def test_the_retry_starts_soon_after_the_silence_is_reported(seat: Seat) -> None:
    """Sealed only after the report, it would start 5.25 to 6.5 s after the death."""
    waits_s = []
    for phase_s in PHASES_S:
        world, person = under_way(phase_s)
        world.committee_of(person)[seat].is_awake, died_at_s = False, world.now_s
        world.run(SILENCE_S)
        assert not world.core.health._circuits
        give_up(world, person, seat)
        world.finish()
        assert (person.is_answered, world.ledger.writes) == (True, 2)
        waits_s.append(starts_s(world)[1] - died_at_s)
    assert SILENCE_S < min(waits_s) <= max(waits_s) <= 5.25
    assert sum(waits_s) / len(waits_s) <= 4.25


@pytest.mark.parametrize("phase_s", PHASES_S[::3])
def test_a_late_report_finds_the_retry_still_waiting(phase_s: float) -> None:
    world, person = under_way(phase_s)
    world.committee_of(person)[0].is_awake = False
    world.run(SILENCE_S + 1.25)
    give_up(world, person, Seat.HOST_A)
    world.finish()
    assert (person.is_answered, len(person.attempts)) == (True, 2)


@pytest.mark.parametrize("phase_s", PHASES_S[::2])
def test_a_host_that_comes_back_costs_no_ticket_and_no_blame(phase_s: float) -> None:
    world, person = under_way(phase_s)
    host = world.committee_of(person)[0]
    for _ in range(3):
        host.is_awake = False
        world.run(SILENCE_S - STEP_S)
        host.is_awake = True
        world.run(2)
    world.finish()
    assert (person.is_answered, world.ledger.writes) == (True, 1)
    assert len(person.attempts) == 2  # One was sealed in vain, and no committee saw it.
    assert len(starts_s(world)) == 1
    assert not world.core.health._circuits
    assert not any(isinstance(send.message, Cancel) for _, send in world.sent)


@pytest.mark.parametrize("drops_after_s", [1.5, 1.75, 2, 2.25, 2.5, 2.75, 3, 3.5, 4, 4.5])
@pytest.mark.parametrize("comes_back", [False, True])
def test_a_host_cannot_time_a_clients_polls_by_falling_silent(
    drops_after_s: float, comes_back: bool
) -> None:
    def restart_s(poll_phase_s: float) -> float:
        world, person = under_way()
        world.run(-world.now_s % 3)
        person.session.next_at_s = world.now_s + STEP_S + poll_phase_s
        host = world.committee_of(person)[0]
        host.is_awake = False
        world.run(drops_after_s)
        if comes_back:
            host.is_awake = True
            world.tell(world.core, host, host.advertise())
        world.kill(host)
        world.run(8)
        return starts_s(world)[1]

    assert len(set(map(restart_s, (0, 0.25, 0.5, 0.75)))) == 1


def test_nobody_is_suspected_when_many_fall_silent_together() -> None:
    world, person = under_way()
    for volunteer in (some := [world.committee_of(person)[0], *[*world.volunteers.values()][:4]]):
        volunteer.is_awake = False
    world.run(SILENCE_S - STEP_S)
    for volunteer in some:
        volunteer.is_awake = True
    world.finish()
    assert (person.is_answered, len(person.attempts)) == (True, 1)
