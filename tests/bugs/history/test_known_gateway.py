"""Faults of the gateway and the meter that the documents admit, or that an eased check excuses."""

import pytest

from blindpair.client.events import Accepted
from blindpair.ledger.meter import payouts
from blindpair_lab.simulation.runs import simulate
from tests.support.known_bugs import known_bug
from tests.support.rehearsal import Rehearsal, midway
from tests.support.stand_ins import round_trip_ms_for


@pytest.mark.parametrize("away_s", [15, 25])
def test_an_answer_outlives_a_gateway_that_dies_while_its_client_is_away(away_s: float) -> None:
    """The gateway debits on while nobody fetches, and then cannot give that back."""
    world = Rehearsal(gateways=2)
    world.set_pace(0.1, round_trip_ms_for(0.1))
    person = midway(world)
    first = world.core_of(person)
    person.is_cut_off = True
    world.run(away_s)
    world.down.add(first)
    person.is_cut_off = False
    world.finish()
    assert person.is_answered, person.request.error


def test_an_answer_outlives_a_gateway_that_restarts_three_times() -> None:
    """Its client never misses a poll. Each restart forfeits the output that was debited ahead."""
    world = Rehearsal()
    world.set_pace(0.1, round_trip_ms_for(0.1))
    person, key = world.ask(), world.gateways[0].key
    for _ in range(3):
        had = len(person.text)
        world.run_until(lambda: len(person.text) > had)  # noqa: B023
        world.run_until(lambda: any(it.allowed - it.sent > 45 for it in world.core.in_flight))
        world.cores[key] = world.new_core()
        world.run(2)
    world.finish()
    assert person.is_answered, (person.request.error, person.took_s)


@known_bug("H2", "assert 2 == 1")
def test_one_credit_token_buys_one_short_answer() -> None:
    """The spare output tokens must not buy another question's answer."""
    world = Rehearsal()
    first = world.ask(16)
    world.finish()
    for _ in range(7):
        again = world.ask(16, first.request.credit)
        again.request._attempts = len(world.people)  # a client numbers its own submissions
        world.run_until(lambda: again.request.is_over)  # noqa: B023
    assert len({person.expected for person in world.people}) == 8
    assert sum(person.is_answered for person in world.people) == 1


@known_bug("H2", "made 600 output tokens, and were paid for 600")
def test_a_client_that_reads_from_its_own_host_gets_no_more_than_it_paid_for() -> None:
    """It fetches nothing, just like a client that was cut off."""
    world = Rehearsal()
    credit, made = None, 0
    for number in range(8):
        person = world.ask(300, credit)
        credit, person.request._attempts = person.request.credit, number
        world.run_until(lambda: world.core.in_flight)
        [attempt] = world.core.in_flight
        person.is_present = False
        world.run_until(lambda: not world.core.in_flight)
        made += attempt.output.count
    paid = payouts(world.ledger.meters.values()).total() // 4
    assert made <= 300 + 128, f"committees made {made} output tokens, and were paid for {paid}"


@pytest.mark.parametrize(("pause_s", "tokens"), [(4, 300), (8, 50), (25, 16)])
def test_an_idle_network_takes_questions_again_after_one_pause(pause_s: float, tokens: int) -> None:
    """A pause near the end of some answers must not pass for the pace."""
    world = Rehearsal(volunteers=8)
    world.set_pace(0.1, round_trip_ms_for(0.1))
    people = [world.ask(16) for _ in range(8)]
    world.run_until(lambda: any(each.output.count for each in world.core.in_flight))
    for volunteer in world.volunteers.values():
        volunteer.is_awake = False
    world.run(pause_s)
    for volunteer in world.volunteers.values():
        volunteer.is_awake = True
    world.run_until(lambda: all(person.is_answered for person in people))
    world.run(15)
    later = world.ask(tokens)
    world.finish()
    assert later.is_answered, later.request.error


@pytest.mark.parametrize("tokens", [350, 500])
def test_what_is_accepted_without_any_fault_is_answered(tokens: int) -> None:
    """An idle gateway admits by a guess from the round trips, and the token is then charged."""
    world = Rehearsal()
    world.set_pace(0.25, round_trip_ms_for(0.06))
    person = world.ask(tokens)
    world.finish()
    assert person.is_answered or Accepted() not in person.events, person.request.error


def test_a_schedule_without_faults_fails_no_accepted_answer() -> None:
    """The simulator used to excuse these two, which had been charged for."""
    [result] = simulate([402209], 1)
    assert not result.tally.get("failed")
