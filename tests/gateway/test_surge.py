"""When many retries at once would overload the volunteers, and each overload cause more retries."""

import copy
from random import Random
from unittest import mock

import pytest
from msgspec.structs import replace

from blindpair.gateway.attempt import Ending, State
from blindpair.gateway.batch import Queue
from blindpair.gateway.core import Core
from blindpair.mpc.job import Side
from blindpair.protocol.dispatch import FromGateway, Run, TagMismatch
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.polls import Ask, Poll, Refusal
from blindpair.volunteer.pace import Promise
from blindpair_lab.trial.service import ADAPTED_AFTER_S
from tests.support import rehearsal
from tests.support.known_bugs import known_bug
from tests.support.metered import Metered, SharedProcessor
from tests.support.mishaps import restart
from tests.support.rehearsal import STEP_S, Person, Rehearsal
from tests.support.stand_ins import round_trip_ms_for

_START_S = 0.06  # of the processor. So 400 starts stall it for 24 s, and 64 for 4 s


class OneProcessor(Metered):
    """All volunteers share it. While it starts attempts, they neither work nor say anything."""

    start_s = owed_s = 0.0

    def _deliver(self, core: Core, message: FromGateway) -> None:
        super()._deliver(core, message)
        if isinstance(message, Run) and message.part.seat is Seat.HOST_A:
            self.owed_s += self.start_s

    def _step(self) -> None:
        for volunteer in self.volunteers.values():
            volunteer.is_awake = self.owed_s <= 0
        self.owed_s = max(0.0, self.owed_s - STEP_S)
        super()._step()


def crowd(world: Rehearsal, count: int, tokens: int, pace_s: float) -> list[Person]:
    world.set_pace(pace_s)
    people = [world.ask(tokens) for _ in range(count)]
    world.run_until(lambda: all(person.text for person in people))
    return people


def test_a_dead_gateways_answers_finish_on_volunteers_that_cannot_start_them_all_at_once() -> None:
    world = OneProcessor(volunteers=24, seats=60, gateways=2)
    people = crowd(world, count=400, tokens=16, pace_s=0.5)
    dead = world.core_of(people[0])
    [survivor] = set(world.cores.values()) - {dead}
    world.start_s = _START_S
    world.down.add(dead)
    world.lose_work()
    world.run_until(lambda: world.owed_s)
    late = world.ask(16)
    world.finish()
    assert all(person.is_answered for person in people)
    attempts = {token.digest: len(record.entries) for token, record in world.ledger.records.items()}
    assert {attempts[person.credit.token.id] for person in people} == {2}
    assert set(survivor.totals.endings) == {Ending.FINISHED}
    assert survivor.queue.longest_wait_s <= 2
    assert late.is_refused or late.is_answered
    later = world.ask(16)
    world.finish()
    assert later.is_answered


def test_a_retry_that_comes_while_others_wait_for_a_place_is_not_refused() -> None:
    world = Rehearsal(volunteers=8, seats=100, gateways=2)
    straggler, *_ = crowd(world, count=160, tokens=32, pace_s=0.5)
    world.set_pace(10)  # so that each keeps its place for that long
    straggler.is_present = False
    world.down.add(dead := world.core_of(straggler))
    world.lose_work()
    [survivor] = set(world.cores.values()) - {dead}
    world.run_until(lambda: survivor.queue._held_back)
    straggler.is_present, before = True, len(straggler.replies)
    world.run_until(lambda: len(straggler.attempts) == 2)
    world.run(2)
    assert survivor.queue._held_back
    assert straggler.attempts[-1].manifest in [each.manifest for each in survivor.in_flight]
    assert not any(isinstance(each.decision, Refusal) for each in straggler.replies[before:])


def test_of_the_restarts_that_wait_for_a_place_the_nearest_deadline_goes_first() -> None:
    world = Rehearsal()
    queue, committee = Queue(Random(1), world.rules), world.draw_committee()
    waiting = {"state": State.QUEUED, "due_at_s": 0, "committee": committee}
    for deadline_s in [*range(20, 90), *range(10, 20)]:
        queue.add(mock.Mock(**waiting, deadline_s=deadline_s), is_restart=True)
    queue.gather(1.5)
    leaving = [each.deadline_s for each in queue.release(volunteers=512 // 15)]
    assert sorted(leaving[:10]) == [*range(10, 20)] != leaving[:10]
    assert {each // 10 for each in leaving[10:]} == {2}


@pytest.mark.parametrize(("stall_s", "attempts"), [(6, 1), (7.5, 2), (12, 1), (25, 1)])
def test_volunteers_that_stall_together_keep_their_work(stall_s: float, attempts: int) -> None:
    world = OneProcessor()
    people = crowd(world, count=6, tokens=16, pace_s=1)
    world.owed_s = stall_s
    world.finish()
    assert all(person.is_answered and len(person.attempts) <= attempts for person in people)
    committees = [person.attempts[0].committee for person in people]
    assert all(
        world.core.health.members(each, world.now_s, world.roster.epoch) for each in committees
    )
    world.run(30)  # for their pace to be forgotten
    later = crowd(world, count=12, tokens=16, pace_s=0.02)
    world.finish()
    assert all(person.is_answered for person in later)


def test_accepted_asks_finish_though_every_first_token_takes_20_s() -> None:
    world = Rehearsal(volunteers=8)
    for volunteer in world.volunteers.values():
        volunteer.first_token_s = 20
    people = [world.ask(50) for _ in range(8)]
    world.finish()
    assert all(person.is_answered for person in people)


def test_when_most_pairs_are_too_slow_their_work_is_not_all_moved_to_the_rest() -> None:
    world = Rehearsal(volunteers=24, seats=20)
    people = crowd(world, count=60, tokens=300, pace_s=0.15)
    world.run(4)
    for person in people:
        if person.attempts[0].committee.hosts in world.roster.pairs[2:]:
            world.slow_down(person, 0.6)
    world.run(25)
    fast = world.roster.pairs[:2]
    moved = [p for p in people if any(each.committee.hosts in fast for each in p.attempts[1:])]
    assert 0 < len(moved) < 20
    assert sum(len(record.entries) - 1 for record in world.ledger.records.values()) < len(people)


def starve(left: float, rate: int = 4, for_s: int = 999) -> list[Person]:
    """At `rate` a second for 150 s, of which 3.3 can be served. After 40 s only `left` of that."""
    world = SharedProcessor(volunteers=8, seats=30)
    for second in range(150):
        if second == 40:
            world.tokens_per_s *= left
        elif second == 40 + for_s:
            world.tokens_per_s /= left
        for _ in range(rate):
            world.ask()
        world.run(1)
    world.finish()
    assert all(person.is_punctual(world.rules) for person in world.people)
    return [person for person in world.people if not person.is_refused]


def test_when_three_quarters_of_the_processor_are_taken_all_who_were_accepted_finish() -> None:
    assert all(person.is_answered for person in starve(0.25))


@pytest.fixture(scope="module")
def on_a_tenth() -> list[Person]:
    return starve(0.1)


def test_when_nine_tenths_are_taken_at_most_55_fail(on_a_tenth: list[Person]) -> None:
    assert sum(not person.is_answered for person in on_a_tenth) <= 55


@known_bug("K-31", "accepted asks failed")
def test_when_nine_tenths_are_taken_all_who_were_accepted_finish(on_a_tenth: list[Person]) -> None:
    assert all(person.is_answered for person in on_a_tenth), "accepted asks failed"


def test_when_nine_tenths_are_taken_nobody_fails_who_asked_over_5_s_later(
    on_a_tenth: list[Person],
) -> None:
    later = [person for person in on_a_tenth if person.asked_at_s >= 46]
    assert later
    assert all(person.is_answered for person in later)


def test_nor_anybody_at_all_if_they_are_given_back_after_30_s() -> None:
    """A gateway used to stop the answers that were furthest behind, and refuse their retries."""
    accepted = starve(0.1, for_s=30)
    assert all(person.is_answered for person in accepted)


def test_when_most_pairs_fall_silent_their_work_does_not_all_start_again_on_the_rest() -> None:
    """On starved machines that took the output of a whole network to nothing for 20 s."""
    world = Metered(volunteers=8, seats=100)
    people = crowd(world, count=80, tokens=300, pace_s=0.1)
    world.run(5)
    held_up = [p for p in people if p.attempts[0].committee.hosts != world.roster.pairs[0]]
    for work in world.work[world.core].values():
        work.committee[2:] = map(copy.copy, work.committee[2:])  # They deal as fast as ever.
    for person in held_up:
        world.committee_of(person)[0].pace_s = 1000
    world.run(7)
    newcomer = world.ask(committee=held_up[0].attempts[0].committee)
    world.run(12)
    assert newcomer.is_refused
    assert (
        sum(len(record.entries) - 1 for record in world.ledger.records.values()) < len(held_up) / 4
    )


def one_a_second(world: Rehearsal, count: int) -> list[Person]:
    for _ in range(count):
        world.ask(16)
        world.run(1)
    return world.people[-count:]


@pytest.mark.parametrize("mismatches", [False, True])
def test_clients_cannot_shut_newcomers_out_by_leaving_their_committees(mismatches: bool) -> None:
    def hostile() -> Person:
        def leave(poll: Poll) -> Poll:
            if not (poll.fetch and isinstance(poll.step, Ask)):
                return poll
            mismatch = TagMismatch(poll.fetch.manifest, Side.A, 0, b"", bytes(64))
            return replace(poll, fetch=None, objection=mismatch if mismatches else None)

        person = world.ask(32)
        person.alter_poll = leave
        return person

    world = Rehearsal(volunteers=24, seats=200)
    world.set_pace(0.5)
    leavers = [hostile() for _ in range(320)]
    world.run_until(lambda: all(len(person.attempts) > 1 for person in leavers))
    newcomers = one_a_second(world, 6)
    for person in leavers:
        person.is_present = False
    world.finish()
    assert all(person.is_answered for person in newcomers)


def test_nor_by_steering_their_retries_to_a_friend_that_sits_on_them() -> None:
    """It drops its link just before it would be blamed, and then takes them all again."""
    world = Rehearsal(volunteers=8, seats=400)
    committee = world.draw_committee()
    friend = world.volunteers[committee.hosts[0]]
    for _ in range(200):
        world.ask(32, committee=committee)
    friend.first_token_s = 1000
    world.run(10)
    world.core.lose(friend.key, world.now_s)
    world.run_until(lambda: len(world.work[world.core]) == 0)
    world.run_until(lambda: len(world.work[world.core]) >= 64)
    world.run(2)
    newcomers = one_a_second(world, 6)
    world.run(2)
    assert all(person.is_accepted for person in newcomers)


def test_friends_that_are_late_on_purpose_cannot_let_a_slow_host_keep_its_work() -> None:
    """They stay on the roster. One that sat in the answer's next committee could just refuse it."""
    world = Rehearsal(volunteers=48)
    [person] = crowd(world, count=1, tokens=300, pace_s=0.05)
    world.run(1)
    host = world.committee_of(person)[0]
    named = {key for each in person.request._shortlist.named for key in each.committee.members}
    for friend in [each for each in world.volunteers.values() if each.key not in named][:5]:
        friend.is_awake = False
    world.run(1)
    host.is_awake, host.pace_s = False, 2
    world.run(5)
    host.is_awake = True
    world.finish()
    assert person.is_answered
    assert world.ledger.writes == len({each.committee for each in person.attempts}) == 2


@pytest.mark.parametrize("silent_s", [10, 14])
@pytest.mark.usefixtures("adopted_or_retried")
def test_answers_outlive_a_gateway_that_is_cut_off_and_then_loses_the_ledger(silent_s: int) -> None:
    """On 16 machines, the cut was taken for overload, and the retries were let in six at a time."""
    world = Rehearsal(volunteers=48, seats=20)
    world.set_pace(0.1, round_trip_ms_for(0.1))
    people = crowd(world, count=300, tokens=300, pace_s=0.1)
    world.run(10)
    for volunteer in world.volunteers.values():
        volunteer.is_awake = False
    world.run(silent_s)
    for volunteer in world.volunteers.values():
        world.core.lose(volunteer.key, world.now_s)
        volunteer.is_awake = True
    world.run(3)
    world.without_ledger.add(world.core)
    world.run(15)
    world.without_ledger.clear()
    world.finish()
    assert sum(not person.is_answered for person in people) == 0


def test_a_network_that_is_slower_than_it_says_does_not_use_up_the_tickets() -> None:
    world = Rehearsal(volunteers=6, seats=4)
    world.set_pace(0.25, promised_s=0.02)
    people = [world.ask(tokens) for tokens in (350, 350, 400, 500)]
    world.finish()
    assert all(person.is_accepted for person in people)
    assert max(len(record.entries) for record in world.ledger.records.values()) <= 3


def test_a_gateway_blames_no_pair_for_its_own_cut() -> None:
    """Every circuit opened, so that no retry could start for 10 s after the cut had healed."""
    world = Rehearsal(volunteers=24, seats=20)
    people = crowd(world, count=60, tokens=300, pace_s=0.1)
    for volunteer in world.volunteers.values():
        volunteer.is_awake = False
    world.run(9)
    for volunteer in world.volunteers.values():
        volunteer.is_awake = True
    world.run(2)
    committees = [person.attempts[0].committee for person in people]
    assert all(
        world.core.health.members(each, world.now_s, world.roster.epoch) for each in committees
    )


def test_no_newcomer_starts_ahead_of_restarts_that_wait_for_a_place() -> None:
    """On 16 machines, a restarted gateway took 218 newcomers while it held 430 restarts back."""
    world = Rehearsal(volunteers=8, seats=200, gateways=2)
    first, *_ = people = crowd(world, count=160, tokens=32, pace_s=0.5)
    for volunteer in world.volunteers.values():
        volunteer.first_token_s = 8
    world.down.add(dead := world.core_of(first))
    world.lose_work()
    [survivor] = set(world.cores.values()) - {dead}
    world.run_until(lambda: survivor.queue._held_back)
    newcomer = world.ask(16)
    world.finish()
    assert newcomer.is_refused
    assert all(person.is_answered for person in people)


def test_nor_for_a_slow_prompt_when_the_load_makes_all_prompts_slow() -> None:
    """Every circuit opened. Newcomers gathered for 25 s, and then came in as a herd."""
    world = SharedProcessor(volunteers=8, seats=30)
    world.tokens_per_s = 700
    for _ in range(50):
        for _ in range(4):
            world.ask()
        world.run(1)
        committees = [person.attempts[0].committee for person in world.people if person.attempts]
        health, epoch = world.core.health, world.roster.epoch
        assert all(health.members(each, world.now_s, epoch) for each in committees)


@pytest.mark.usefixtures("adopted_or_retried")
def test_no_newcomer_takes_the_seat_of_a_retry_that_waited_for_its_gateway_to_return() -> None:
    world = Rehearsal(volunteers=4, seats=1)
    [first] = crowd(world, count=1, tokens=300, pace_s=0.1)
    world.without_ledger.add(world.core)
    world.run(6)
    for key in world.volunteers:
        world.core.lose(key, world.now_s)
    newcomers = [world.ask() for _ in range(4)]
    world.run(6)
    world.without_ledger.clear()
    world.run_until(lambda: len(first.attempts) == 2)
    world.run(1)
    assert not any(person.attempts for person in newcomers)
    world.finish()
    assert first.is_answered
    assert any(person.is_answered for person in newcomers)


def test_a_network_that_is_starved_from_its_start_stops_taking_questions() -> None:
    """No prompt was ever read, so nothing was measured, and it took 111 that all failed."""
    world = SharedProcessor(volunteers=8, seats=30)
    world.tokens_per_s = 30
    for _ in range(110):
        world.ask()
        world.ask()
        world.run(1)
    later = [each for each in world.people if each.asked_at_s > 22 and each.is_accepted]
    assert len(later) <= len(world.roster.pairs) + 1
    world.tokens_per_s = 1400
    world.finish()
    world.run(30)
    crowd = [world.ask() for _ in range(20)]
    world.finish()
    assert all(person.is_answered for person in crowd)


def test_nobody_keeps_newcomers_waiting_by_asking_for_retries_where_some_pair_can_serve() -> None:
    """It takes no token. Most pairs are away, and the roster has yet to say so."""
    world = Rehearsal(volunteers=24)
    committee = world.draw_committee()
    for key in world.volunteers.keys() - committee.members:
        world.kill(world.volunteers[key])
    pose = Poll(None, Ask(world.roster.epoch, 0, committee, 16, 88, 1, 64))
    world.run(3)
    newcomer = world.ask(16, committee=committee)
    for _ in range(30):
        world.core.poll(bytes(32), pose, world.now_s)
        world.run(1)
    assert newcomer.is_answered


def test_with_half_of_the_processor_taken_under_2_percent_of_later_asks_fail() -> None:
    """Seeds 16, 23 and 38 of the first 42 showed it."""
    with mock.patch.object(rehearsal, "Random", return_value=Random(16)):
        accepted = starve(0.5)
    later = [each for each in accepted if each.asked_at_s >= 41 + ADAPTED_AFTER_S]
    assert len(later) > 100
    failed = sum(not person.is_answered for person in later)
    assert failed < 0.02 * len(later), f"{failed} of {len(later)} later asks failed"


def test_the_standby_carries_all_of_a_full_gateways_answers_within_8_s_of_its_death() -> None:
    world = Rehearsal(volunteers=24, seats=8, gateways=2)
    world.set_pace(0.2)
    asked = [world.ask(100) for _ in range(120)]
    world.run(9)
    people = [person for person in asked if person.is_accepted]
    assert 60 < len(people) < len(asked)
    world.down.add(dead := world.core_of(people[0]))
    [standby] = set(world.cores.values()) - {dead}
    assert not standby.in_flight
    had = {person: len(person.text) for person in people}
    world.run(8)
    assert all(len(person.text) > had[person] for person in people)
    world.finish()
    assert all(person.is_answered for person in people)
    assert world.ledger.writes == len(people)


class OwnProcessors(Rehearsal):
    """Each host slows with its own load, just as it promises."""

    each_s = 0.01

    def _step(self) -> None:
        work = [it for each in self.work.values() for it in each.values()]
        for host in self.volunteers.values():
            hosted = sum(host in it.committee[:2] for it in work)
            host.pace_s, host.promise = self.each_s * max(1, hosted), Promise(0, self.each_s)
        super()._step()


@pytest.mark.parametrize(("line_s", "within_s"), [(0, 60), (0.2, 90)])
def test_load_may_delay_answers_until_the_aim_and_only_a_slow_line_beyond_it(
    line_s: float, within_s: float
) -> None:
    world = Rehearsal(volunteers=4, seats=99)
    for host in world.volunteers.values():
        host.promise = Promise(line_s, 0.01)
    world.run(1)
    people = [world.ask() for _ in range(50)]
    world.run(4)
    batches = [len(each.hosting) for each in world.core.health.volunteers.values()]
    takes_s = [300 * (line_s + 0.01 * batch) for batch in batches]
    assert any(person.is_refused for person in people)
    assert within_s - 25 < min(takes_s) <= max(takes_s) < within_s - 7


def test_a_sound_pair_fills_its_seats_though_it_then_promises_to_miss_the_aim() -> None:
    world = Rehearsal(volunteers=4, seats=20)
    for host in world.volunteers.values():
        host.promise = Promise(0.075, 0.006)
    world.run(1)
    for _ in range(80):
        world.ask()
    world.run(4)
    assert max(len(each.hosting) for each in world.core.health.volunteers.values()) == 20


@pytest.mark.usefixtures("adopted_or_retried")
def test_newcomers_do_not_take_the_time_that_an_outage_has_left_to_accepted_answers() -> None:
    world = OwnProcessors(volunteers=4, seats=32)
    accepted = [world.ask() for _ in range(8)]
    world.run(4)
    world.down.add(world.core)
    world.run(48)
    restart(world)
    world.run(4)
    while not all(person.request.is_over for person in accepted):
        world.ask(100)
        world.run(STEP_S)
    assert [person.request.error for person in accepted if not person.is_answered] == []
    later = world.ask(100)
    world.finish()
    assert later.is_answered


@pytest.mark.usefixtures("adopted_or_retried")
def test_nor_do_those_that_reach_a_restarted_gateway_before_the_retries() -> None:
    world = OwnProcessors(volunteers=4, seats=32)
    accepted = [world.ask() for _ in range(8)]
    world.run(4)
    for person in accepted:
        person.is_cut_off = True
    world.down.add(world.core)
    world.run(48)
    restart(world)
    for _ in range(30):
        world.ask(200)
    world.run(3)
    for person in accepted:
        person.is_cut_off = False
    world.run_until(lambda: all(person.request.is_over for person in accepted))
    assert all(person.is_answered for person in accepted), "newcomers took their time"


@pytest.mark.parametrize("without_ledger_s", [0, 12])
@pytest.mark.usefixtures("adopted_or_retried")
def test_nor_while_the_retries_come_from_a_gateway_that_is_still_dead(
    without_ledger_s: int,
) -> None:
    """Until they move, it gets only their idle probes."""
    world = Rehearsal(volunteers=4, seats=32, gateways=2)
    accepted = crowd(world, count=8, tokens=300, pace_s=0.1)
    world.down.update(world.cores.values())
    dead = world.core_of(accepted[0])
    [key] = (key for key, core in world.cores.items() if core is not dead)
    world.run(5)
    standby = world.cores[key] = world.new_core(key)
    world.without_ledger.add(standby)
    for person in accepted:
        person.is_cut_off = True
    world.run(without_ledger_s)
    world.without_ledger.clear()
    newcomers = [world.ask(100) for _ in range(30)]
    world.run(6)
    assert sum(person.is_accepted for person in newcomers) == 4
    for person in accepted:
        person.is_cut_off = False
    world.finish()
    assert all(person.is_answered for person in world.people)


@pytest.mark.parametrize(("is_restart", "count"), [(True, 4), (False, 30)])
def test_a_few_need_not_wait_for_retries_nor_anybody_at_a_new_gateway(
    is_restart: bool, count: int
) -> None:
    world = Rehearsal(volunteers=4, seats=32)
    if is_restart:
        restart(world)
    people = [world.ask(100) for _ in range(count)]
    world.run(3)
    assert all(person.is_accepted for person in people)


@pytest.mark.parametrize(
    "loses_work",
    [False, pytest.param(True, marks=known_bug("N-pace-8", "newcomers took their time"))],
)
def test_nor_do_those_that_reach_a_standby_before_the_retries(loses_work: bool) -> None:
    world = OwnProcessors(volunteers=4, seats=32, gateways=2)
    accepted = [world.ask() for _ in range(8)]
    world.run(4)
    for person in accepted:
        person.is_cut_off = True
    world.down.add(world.core_of(accepted[0]))
    if loses_work:
        world.lose_work()
    world.run(45)
    for _ in range(30):
        world.ask(200)
    world.run(3)
    for person in accepted:
        person.is_cut_off = False
    world.run_until(lambda: all(person.request.is_over for person in accepted))
    assert all(person.is_answered for person in accepted), "newcomers took their time"


def test_a_restarted_gateway_stops_waiting_though_its_ledger_comes_and_goes() -> None:
    world = Rehearsal(volunteers=4, seats=32)
    restart(world)
    for _ in range(5):
        world.run(5)
        world.without_ledger.add(world.core)
        world.run(5)
        world.without_ledger.clear()
    people = [world.ask(100) for _ in range(8)]
    world.run(6)
    assert all(person.is_accepted for person in people), "it still waits"
