"""A gateway aims at 60 s: it offers a move off a pair that would miss that, if it saves time."""

from dataclasses import replace
from typing import Any

import pytest

from blindpair.gateway.attempt import Ending, Progress
from blindpair.protocol.polls import Offer, Reply
from blindpair.volunteer.pace import Promise
from tests.support.known_bugs import known_bug
from tests.support.rehearsal import Rehearsal, midway
from tests.support.stand_ins import round_trip_ms_for

_USUAL_S, _SLOW_S = 0.15, 0.22  # a token; 300 take 48 s and 69 s in all


def busy_world(pace_s: float = _USUAL_S, people: int = 12, **rules: Any) -> Rehearsal:
    """Some of its 12 pairs are idle, and enough are at work for a median."""
    world = Rehearsal(24, 8, 1, **rules)
    world.set_pace(pace_s)
    for _ in range(people):
        world.ask()
    world.run(4)
    return world


def moves(world: Rehearsal) -> int:
    return sum(len(record.entries) - 1 for record in world.ledger.records.values())


@pytest.mark.parametrize(("after_s", "pace_s"), [(0, _SLOW_S), (18, 0.28)])
def test_an_answer_that_falls_behind_is_moved_in_time(after_s: float, pace_s: float) -> None:
    world = busy_world()
    world.run(after_s)
    world.slow_down(world.people[0], pace_s)
    world.finish()
    assert all(person.is_answered and person.took_s <= 60 for person in world.people)
    assert moves(world) == 1
    assert world.ledger.charges == len(world.people)


def test_an_answer_that_slows_too_late_for_the_aim_is_still_saved_time() -> None:
    world = busy_world(0.18)
    world.run(23)
    world.slow_down(world.people[0], 0.33)  # to end at 80 s
    world.finish()
    assert 60 < world.people[0].took_s < 68


def test_a_lone_answer_is_moved_off_a_slow_pair() -> None:
    world = Rehearsal()
    person = midway(world)
    world.slow_down(person, 1.0)
    world.finish()
    assert person.is_answered
    assert moves(world) == 1


@pytest.mark.parametrize(
    ("usual_s", "own_s", "rules"),
    [
        pytest.param(_USUAL_S, 0.175, {}, id="it is in time"),
        pytest.param(_USUAL_S, _SLOW_S, {"aim_s": 75.0}, id="the configuration aims lower"),
        pytest.param(0.24, 0.255, {}, id="a move would cost what it saves"),
    ],
)
def test_a_slow_answer_stays(usual_s: float, own_s: float, rules: dict[str, Any]) -> None:
    world = busy_world(usual_s, **rules)
    world.slow_down(world.people[0], own_s)
    world.finish()
    assert all(person.is_answered for person in world.people)
    assert not moves(world)


@pytest.mark.parametrize(("faults", "is_moved"), [(1, True), (3, False)])
def test_moves_leave_attempts_for_faults(faults: int, is_moved: bool) -> None:
    """A move is offered only while two more tickets would be open after it."""
    world = busy_world(0.1)
    person = world.people[0]
    for _ in range(faults):
        attempt = world.core.attempts[person.attempts[-1].manifest]
        world.core._fail(attempt, Ending.MEMBER_QUIT, world.now_s)
        world.run_until(lambda: world.core._latest[person.holder] is not attempt)  # noqa: B023
    world.slow_down(person, 0.3)
    world.run_until(lambda: world.now_s - person.asked_at_s > 33)
    assert moves(world) == faults + is_moved
    world.finish()
    assert person.is_answered


def test_a_move_takes_no_seat_that_is_kept_for_faults() -> None:
    world = busy_world()
    world.slow_down(world.people[0], _SLOW_S)
    for volunteer in world.volunteers.values():
        volunteer.seats = 0
    world.finish()
    assert all(person.is_answered for person in world.people)
    assert not moves(world)


def test_an_answer_is_not_moved_when_only_slow_pairs_would_take_it() -> None:
    world = busy_world()
    at_work = {host for person in world.people for host in person.attempts[0].committee.hosts}
    for key, volunteer in world.volunteers.items():
        volunteer.is_leaving = key in at_work
        volunteer.round_trip_ms = 0 if key in at_work else round_trip_ms_for(0.225)
        volunteer.promise = None if key in at_work else Promise(0.225)
    world.slow_down(world.people[0], _SLOW_S)
    world.finish()
    assert all(person.is_answered for person in world.people)
    assert not moves(world)


def test_a_fast_pair_draws_no_work_from_the_usual_ones() -> None:
    world = busy_world(_SLOW_S)
    work = world.work[world.core][world.people[0].attempts[0].manifest]
    work.committee = [replace(each, pace_s=0.1) for each in work.committee]
    world.finish()
    assert world.people[0].took_s < 40
    assert not moves(world)


def test_newcomers_step_past_a_pair_that_is_known_to_be_slow() -> None:
    world = busy_world()
    world.set_pace(_USUAL_S, round_trip_ms_for(_USUAL_S))  # so that there is room for many more
    slow = world.people[0].attempts[0].committee.hosts
    for person in world.people:
        if person.attempts[0].committee.hosts == slow:
            world.slow_down(person, 0.3)
    world.volunteers[slow[1]].promise = Promise(0.3)  # Its partner has timed it.
    world.run(15)
    later = [world.ask() for _ in range(24)]
    world.finish()
    assert all(person.is_answered for person in later)
    assert all(each.committee.hosts != slow for person in later for each in person.attempts)


@known_bug("U-eased-1", "questions were moved")
def test_moves_are_a_small_share_of_the_attempts() -> None:
    """Each move shows a question to another committee."""
    world = busy_world(people=40)
    world.run(2)
    pairs = world.roster.pairs[:5]
    slowed = [person for person in world.people if person.attempts[-1].committee.hosts in pairs]
    for person in slowed:
        world.slow_down(person, _SLOW_S)
    world.finish()
    assert all(person.is_answered for person in world.people)
    assert moves(world) > 0
    assert len(slowed) > 8
    assert moves(world) <= 8, f"{moves(world)} of 40 questions were moved"


def test_a_client_that_cannot_follow_a_move_keeps_its_committee() -> None:
    def without_offers(reply: Reply) -> Reply:
        return Reply(reply.stream) if isinstance(reply.decision, Offer) else reply

    world = busy_world()
    world.slow_down(person := world.people[0], _SLOW_S)
    person.alter_reply = without_offers
    world.finish()
    assert any(isinstance(reply.decision, Offer) for reply in person.replies[5:])
    assert person.is_answered
    assert not moves(world)


def test_where_all_hosts_lie_a_doomed_answer_tries_each_of_its_committees_once() -> None:
    world = Rehearsal()
    world.set_pace(0.4, promised_s=0.015)
    person = world.ask()
    world.finish()
    assert len(person.attempts) == len({each.committee for each in person.attempts}) == 3


def test_one_pause_is_no_slow_pace() -> None:
    pace, paces_s = Progress(), []
    for second in range(30):
        pace.note(7 * second, second + 3 * (second > 13))
        paces_s.append(pace.token_s)
    assert set(paces_s) == {0, 1 / 7}


def test_an_answer_that_would_be_in_time_is_not_moved_to_pairs_that_are_too_slow() -> None:
    """Its first pair needs 60 s. The others are slower, though their round trips are short."""
    world = Rehearsal(volunteers=8)
    world.set_pace(0.3, round_trip_ms_for(0.1), promised_s=0.1)
    person = world.ask()
    world.run_until(lambda: person.attempts)
    for member in world.committee_of(person):
        member.pace_s = 0.2
    world.finish()
    assert person.is_answered, person.request.error


def test_a_slow_spell_at_the_start_moves_no_answer_that_it_would_make_only_a_little_late() -> None:
    """At that pace it would take 62 s. Each needless move shows a question to four more."""
    world = busy_world(0.1)
    world.slow_down(person := world.people[0], 0.195)
    world.run(16)
    world.slow_down(person, 0.1)
    world.finish()
    assert person.took_s < 60
    assert not moves(world)


def test_two_slow_lots_at_the_start_are_no_slow_pace() -> None:
    """Between homes a lot of 18 tokens takes 3.1 s, and the first two often take over 4."""
    pace, paces_s = Progress(), []
    for lot, at_s in enumerate([0, 4.2, 8.4, 11.5, 14.6, 17.7, 20.8]):
        pace.note(1 + 18 * lot, at_s)
        paces_s.append(pace.token_s)
    assert max(paces_s) == pytest.approx(3.1 / 18)
