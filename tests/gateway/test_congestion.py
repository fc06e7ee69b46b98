"""Volunteers that share processors are given what they are seen to finish, whoever is named."""

import math
from statistics import median

import pytest

from blindpair.gateway.congestion import Congestion
from blindpair.gateway.health import Volunteer
from blindpair.protocol.dispatch import AdvertisedCapacity
from tests.gateway.test_what_a_job_needs import SLOW, lending
from tests.support.metered import Metered, SharedCores
from tests.support.rehearsal import Person, Rehearsal, midway
from tests.support.stand_ins import round_trip_ms_for


def offer(world: Rehearsal, rate: int, seconds: int) -> list[Person]:
    before = len(world.people)
    for _ in range(seconds):
        for _ in range(rate):
            world.ask()
        world.run(1)
    return world.people[before:]


def accepted(people: list[Person]) -> list[Person]:
    return [person for person in people if not person.is_refused]


@pytest.mark.parametrize("times", [2, 5])
def test_overload_fails_nobody_wastes_no_processor_and_ends_with_the_surge(times: int) -> None:
    """V-load-1. Each host's lost time is spent waiting, so none thinks that it is the cause."""
    world = SharedCores(volunteers=8, seats=52)
    surge = offer(world, times * world.ANSWERS_PER_S, 70)
    calm = offer(world, world.ANSWERS_PER_S // 2, 25)
    world.finish()
    assert all(person.is_answered for person in accepted(surge + calm) + calm[15:])
    assert median(person.took_s for person in accepted(surge)) < 55
    assert max(person.took_s for person in accepted(surge)) < 65
    assert world.busy_share(20, 70) > 0.9


def test_nor_does_the_loss_of_three_quarters_of_the_processor() -> None:
    world = SharedCores(volunteers=8, seats=52)
    offer(world, world.ANSWERS_PER_S, 30)
    assert accepted(world.people) == world.people
    world.tokens_per_s /= 4
    later = offer(world, world.ANSWERS_PER_S, 110)
    world.finish()
    assert all(person.is_answered for person in accepted(world.people))
    assert accepted(later[-40:])
    assert world.busy_share(30, 140) > 0.9


def test_a_pair_that_boasts_gets_none_of_the_questions_that_the_window_refuses() -> None:
    world = SharedCores(volunteers=16, seats=200)
    world.boasters = set(pair := world.roster.pairs[0])
    people = accepted(offer(world, 4 * world.ANSWERS_PER_S, 60))
    world.run(5)
    hosts = [person.attempts[0].committee.hosts for person in people if person.attempts]
    assert len(hosts) < len(world.people) / 2
    assert hosts.count(pair) < 1.3 * len(hosts) / len(world.roster.pairs)


@pytest.mark.parametrize(("line_s", "pace_s"), [(0.075, 0.075), (0.075, 0.125), (0.165, 0.19)])
def test_bursts_get_in_on_sound_machines_on_those_that_lose_time_and_in_homes(
    line_s: float, pace_s: float
) -> None:
    """Eight answers to a pair, of which a fifth come at once."""
    world = Metered(volunteers=16, seats=52)
    world.waiting_s = pace_s
    world.set_pace(pace_s, round_trip_ms_for(line_s))
    for second in range(60):
        for _ in range(15 if second % 20 == 19 else 1 + second % 2):
            world.ask()
        world.run(1)
    world.finish()
    assert all(person.is_answered for person in world.people)


def weighed(*rooms: int | None, unsent: tuple[int, ...] = ()) -> Congestion:
    hosts = [Volunteer(AdvertisedCapacity(bytes(8), 9, 9, room=it), 0) for it in rooms]
    congestion = Congestion()
    congestion.weigh(list(zip(hosts[::2], hosts[1::2], strict=True)), unsent)
    return congestion


def usual_answers_taken(congestion: Congestion) -> float:
    for number in range(100):
        if not congestion.has_room:
            return number
        congestion.note_seats(bytes([number]), 300)
    return math.inf


@pytest.mark.parametrize("lie", [0, 10**9, None])
def test_fewer_than_half_of_the_hosts_change_nothing(lie: int | None) -> None:
    assert usual_answers_taken(weighed(600, lie, 600, lie, 600, 600)) == 6


def test_answers_of_which_no_host_has_heard_yet_take_room_by_their_weight() -> None:
    assert usual_answers_taken(weighed(1500, 1500, unsent=(1000, 300, 150, 150))) == 2


def test_a_token_takes_room_once_however_often_it_asks() -> None:
    congestion = weighed(600, 600)
    for _ in range(9):
        congestion.note_seats(b"holder", 300)
    assert usual_answers_taken(congestion) == 1


def test_a_full_window_refuses_newcomers_and_no_retry() -> None:
    world = Rehearsal()
    world.set_pace(0.1)
    person = world.ask()
    world.run_until(lambda: person.text)
    for volunteer in world.volunteers.values():
        volunteer.room = 0
    world.run(3)
    newcomer = world.ask()
    world.kill(world.committee_of(person)[0])
    world.finish()
    assert (person.is_answered, len(person.attempts), newcomer.is_refused) == (True, 2, True)


@pytest.mark.parametrize(("room", "attempts"), [(300, 2), (0, 1)])
def test_no_answer_is_moved_to_a_host_whose_window_is_full(room: int, attempts: int) -> None:
    world = Rehearsal()
    world.set_pace(0.1)
    person = midway(world)
    for volunteer in world.volunteers.values():
        volunteer.room = room
    world.slow_down(person, 0.25)
    world.finish()
    assert (person.is_answered, len(person.attempts)) == (True, attempts)


@pytest.mark.parametrize(("owed_s", "attempts"), [(0, 2), (60, 1)])
def test_nor_to_lines_that_others_would_share_with_it(owed_s: int, attempts: int) -> None:
    """W-record-4."""
    world = lending(**SLOW)
    world.set_pace(0.15)
    person = midway(world)
    for volunteer in world.volunteers.values():
        volunteer.owed_s = owed_s, owed_s
    world.slow_down(person, 0.25)
    world.finish()
    assert (person.is_answered, len(person.attempts)) == (True, attempts)


def test_a_burst_on_idle_machines_waits_until_they_have_shown_their_pace() -> None:
    """X-speed-1. It is over twice the first window."""
    world = Metered(volunteers=4, seats=96)
    world.waiting_s = 0.075
    world.set_pace(0.075, round_trip_ms_for(0.075))
    world.run(5)
    people = offer(world, 50, 1)
    world.finish()
    assert [person for person in people if not person.is_answered] == []


def test_a_window_that_stays_full_keeps_no_later_newcomer_waiting() -> None:
    world = Rehearsal()
    for volunteer in world.volunteers.values():
        volunteer.room = 0
    world.run(3)
    offer(world, 1, 20)
    late = world.ask()
    world.run(5)
    assert late.is_refused
