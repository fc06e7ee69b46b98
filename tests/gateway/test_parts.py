"""Answers that could not finish within one deadline are admitted in parts."""

from random import Random
from unittest import mock

import pytest

from blindpair.client.events import InParts, PartEnded
from blindpair.protocol.dispatch import Run
from tests.support import rehearsal
from tests.support.mishaps import close_to_newcomers, record_of, wrong_tags
from tests.support.rehearsal import STEP_S, Person, Rehearsal

VOLUNTEERS, SEATS = 18, 12


def parts_of(person: Person) -> int:
    return sum(isinstance(event, PartEnded) for event in person.events)


def between_homes() -> Rehearsal:
    world = Rehearsal()
    world.set_pace(0.24, round_trip_ms=50)
    return world


@pytest.mark.parametrize(
    ("round_trip_ms", "idle_s", "pace_s"), [(20, 0.108, 0.14), (50, 0.243, 0.265)]
)
def test_at_half_of_the_capacity_under_1_percent_of_any_lengths_are_refused(
    round_trip_ms: int, idle_s: float, pace_s: float
) -> None:
    """A token takes `idle_s` in an empty network, and `pace_s` when half of the seats are taken."""
    with mock.patch.object(rehearsal, "Random", return_value=Random(round_trip_ms)):
        world = Rehearsal(VOLUNTEERS, SEATS, exchanges_per_token=9)
    world.set_pace(idle_s, round_trip_ms)
    dice, capacity = Random(1), VOLUNTEERS / 2 * SEATS / (533 * pace_s)  # The mean is padded.
    while len(world.people) < 150:
        if dice.random() < capacity / 2 * STEP_S:
            world.ask(dice.randint(16, 1000))
        taken = len(world.work[world.core]) / (VOLUNTEERS / 2 * SEATS)
        for volunteer in world.volunteers.values():
            volunteer.pace_s = idle_s + 2 * taken * (pace_s - idle_s)
        world.run(STEP_S)
    world.finish()
    assert sum(person.is_refused for person in world.people) < len(world.people) / 100
    assert all(person.is_answered or person.is_refused for person in world.people)
    assert all(person.is_punctual(world.rules) for person in world.people)
    assert {parts_of(it) for it in world.people if it.is_answered and len(it.text) <= 300} == {1}
    assert world.ledger.writes == sum(map(parts_of, world.people))


def test_each_part_takes_one_ticket_and_the_whole_is_paid_once() -> None:
    world = between_homes()
    person = world.ask(1000)
    world.count_up()
    assert person.is_answered
    assert person.events[0] == InParts(4, 250)
    assert [entry.ticket.length for entry in record_of(world).entries] == [1000, 750, 500, 250]
    assert world.ledger.pay == dict.fromkeys(person.attempts[0].committee.members, 1000)
    assert not world.core.totals.refusals.total()


def test_later_parts_go_before_newcomers() -> None:
    world = between_homes()
    person = world.ask(700)
    world.run_until(lambda: person.is_accepted)
    close_to_newcomers(world.core)
    world.finish()
    assert person.is_answered


def test_the_next_part_leaves_at_one_time_however_a_relay_delays_the_polls() -> None:
    def starts_s(every: int) -> list[float]:
        world = between_homes()
        person = world.ask(500)
        world.run_until(lambda: person.request.book.is_charged)
        while not person.request.is_over:
            person.is_cut_off = int(world.now_s) % every > 0
            world.run(STEP_S)
        assert person.is_answered
        assert world.core.queue.longest_wait_s <= world.rules.batch_s
        return sorted({at_s for at_s, send in world.sent if isinstance(send.message, Run)})

    assert len(starts_s(1)) == 2
    assert starts_s(1) == starts_s(2) == starts_s(4)


def test_a_retry_of_a_part_that_seemed_whole_is_not_held_like_the_next_part() -> None:
    """Its deadline is running."""
    world = between_homes()
    person = world.ask(500)
    world.run_until(lambda: len(person.text) > 240)
    person.is_cut_off = True
    wrong_tags(world, world.committee_of(person)[0])
    world.run_until(lambda: not world.core.in_flight)
    person.is_cut_off = False
    world.run(6)
    assert world.ledger.writes == 2
    world.finish()
    assert person.is_answered
