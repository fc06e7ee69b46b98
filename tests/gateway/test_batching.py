"""Nothing that a volunteer or the ledger sees may tell which client's link it came from."""

from itertools import pairwise
from random import Random

import pytest

from blindpair.gateway.batch import Save
from blindpair.gateway.core import Send
from blindpair.protocol.dispatch import Cancel, Dispute, Run
from blindpair.protocol.envelopes import Seat
from tests.support.known_bugs import known_bug
from tests.support.rehearsal import RECEIPTS, STEP_S, Rehearsal, midway


def test_writes_and_questions_leave_only_on_the_boundary_and_in_no_telling_order() -> None:
    world = Rehearsal(seats=20)
    for _ in range(12):
        for _ in range(4):
            world.ask(20)
        world.run(STEP_S)
    world.finish()
    runs = [send.message for _, send in world.sent if isinstance(send.message, Run)]
    arrived = [person.attempts[0].manifest for person in world.people]
    by_token = {p.credit.token.id: p.attempts[0].manifest for p in world.people}
    written = [by_token[token.digest] for _, batch in world.ledger.batches for token in batch.uses]
    for order in (
        [run.part.manifest.id() for run in runs if run.part.seat is Seat.HOST_A],
        written,
    ):
        assert sorted(order) == sorted(arrived)
        places = [arrived.index(manifest) for manifest in order]
        descents = sum(a > b for a, b in pairwise(places))
        assert len(places) / 3 < descents < 2 * len(places) / 3
    times_s = [at_s for at_s, _ in (*world.sent, *world.ledger.batches)]
    assert all(at_s % world.rules.batch_s == 0 for at_s in times_s)
    assert 1 < world.core.queue.longest_wait_s <= world.rules.batch_s


def test_cancellations_come_in_no_telling_order_either() -> None:
    world = Rehearsal(volunteers=4, seats=100)
    people = [world.ask() for _ in range(40)]
    world.run(3)
    lost, *_, dealer = world.volunteers.values()
    world.kill(lost)
    world.run(STEP_S)
    told = [send.message for _, send in world.sent if send.volunteer == dealer.key]
    cancelled = [each.manifest for each in told if isinstance(each, Cancel)]
    arrived = [person.attempts[0].manifest for person in people]
    assert sorted(cancelled) == sorted(arrived)
    assert cancelled != arrived


def test_a_batch_leaves_on_every_boundary_even_if_nobody_asks() -> None:
    world = Rehearsal()
    world.run(5)
    batches = [(at_s, batch.uses) for at_s, batch in world.ledger.batches]
    assert batches == [(at_s, {}) for at_s in (1.5, 3.0, 4.5, 6.0)]


@pytest.mark.parametrize("pace_s", [0.005, 0.1])
@pytest.mark.parametrize("loses_a_host", [False, True])
def test_writes_follow_the_committee_however_a_relay_delays_the_polls(
    pace_s: float, loses_a_host: bool
) -> None:
    """Up to a retry, which only a poll can bring."""

    def writes(share_lost: float) -> list[tuple[float, int, int, int]]:
        world, dice = Rehearsal(), Random(1)
        world.set_pace(pace_s)
        person = world.ask()
        world.run_until(lambda: world.core.in_flight)
        for step in range(500):  # until the attempt has been forgotten
            if loses_a_host and step == 12:
                for volunteer in world.volunteers.values():
                    world.kill(volunteer)
            person.is_cut_off = dice.random() < share_lost
            world.run(STEP_S)
        return world.ledger.view()

    assert len(writes(0)) == 1
    assert writes(0) == writes(0.6) == writes(1)


def test_nothing_goes_to_a_volunteer_before_the_ledger_has_counted_the_attempt() -> None:
    world = Rehearsal()
    world.ask()
    world.run_until(lambda: world.core.in_flight)
    core, batch_s = world.core, world.rules.batch_s
    core.tick(world.now_s + batch_s, 3)
    [save] = core.take_effects()
    assert isinstance(save, Save)
    core.tick(world.now_s + 2 * batch_s, 4)
    [following] = core.take_effects()
    assert isinstance(following, Save)
    assert not following.uses
    core.saved(save, world.ledger.save(save, world.now_s), RECEIPTS, world.now_s + 2 * batch_s)
    assert [type(effect) for effect in core.take_effects()] == [Send] * len(Seat)


def test_a_charge_has_its_boundarys_time_whenever_its_client_polled() -> None:
    world = Rehearsal(seats=20)
    world.run(0.25)
    for _ in range(3):
        world.ask(16)
        world.run(STEP_S)
    world.finish()
    assert [record.charged_at_s for record in world.ledger.records.values()] == [3] * 3


def test_a_committee_never_learns_that_its_client_hung_up() -> None:
    world = Rehearsal()
    midway(world).is_present = False
    world.finish()
    assert world.ledger.charges == 1
    assert all(isinstance(send.message, Run) for _, send in world.sent)


@pytest.mark.parametrize("phase_s", [0, 0.25, 0.5, 0.75])
@pytest.mark.parametrize(("trouble", "news"), [("garbles", Dispute), ("freezes", Cancel)])
def test_a_committee_that_makes_trouble_hears_of_it_on_the_boundary_and_not_on_its_askers_poll(
    phase_s: float, trouble: str, news: type
) -> None:
    world = Rehearsal()
    world.run(phase_s)
    person = world.ask()
    world.run_until(lambda: person.attempts)
    host = world.committee_of(person)[0]
    host.garbles = trouble == "garbles"
    world.run_until(lambda: person.text)
    host.is_awake = trouble != "freezes"
    world.finish()
    assert person.is_answered
    assert any(isinstance(send.message, news) for _, send in world.sent)
    assert all(at_s % world.rules.batch_s == 0 for at_s, _ in world.sent)


def test_hosts_that_differ_hear_of_it_at_once_whenever_their_asker_polls() -> None:
    """Their own message sets the moment. All that the asker sets off waits for the boundary."""

    def told_between_boundaries(phase_s: float) -> frozenset[tuple[float, type]]:
        world = Rehearsal()
        person = world.ask()
        world.run_until(lambda: person.attempts)
        world.committee_of(person)[0].alters_a_token = True
        world.run_until(lambda: person.text)
        person.session.next_at_s += phase_s
        world.finish()
        assert person.is_answered
        return frozenset((s, type(it.message)) for s, it in world.sent if s % world.rules.batch_s)

    [told] = {told_between_boundaries(phase_s) for phase_s in (0, 0.25, 0.5, 0.75)}
    assert {news for _, news in told} == {Dispute, Cancel}
    assert len({at_s for at_s, _ in told}) == 1


@pytest.mark.parametrize("after_s", [step * STEP_S for step in range(6)])
def test_those_who_lose_a_pair_together_start_again_together(after_s: float) -> None:
    """Or the batch that a retry caught would show at what fraction of a second its client polls."""
    world = Rehearsal(seats=100)
    for _ in range(4):  # at every phase of the poll, and on every pair
        for _ in range(12):
            world.ask(300)
        world.run(STEP_S)
    world.run(3 + after_s)
    lost_at_s = world.now_s
    # Its link alone, so that each fallback can take the retry: a step down the list takes a poll.
    host = world.committee_of(world.people[0])[0]
    world.core.lose(host.key, world.now_s)
    world.tell(world.core, host, host.advertise())
    world.run(5)
    runs_at_s = [at_s for at_s, send in world.sent if isinstance(send.message, Run)]
    again_at_s = [at_s for at_s in runs_at_s if at_s > lost_at_s]
    assert len(again_at_s) > 4 * len(Seat)
    assert len(set(again_at_s)) == 1


def with_a_slow_ledger(write_s: float, is_read_at_once: bool = False) -> Rehearsal:
    world, slow = Rehearsal(seats=20), list[tuple[float, Save]]()
    save = world._save

    def begin(core, batch):
        slow.append((world.now_s + write_s, batch))
        if is_read_at_once:
            world.read(core, batch)

    world._save = begin  # type: ignore[method-assign]
    for step in range(200):
        if step % 5 == 0 and step < 150:
            world.ask(16)
        world.run(STEP_S)
        while slow and slow[0][0] <= world.now_s:
            save(world.core, slow.pop(0)[1])
            world.carry_out(world.core)
    assert all(person.is_answered for person in world.people)
    return world


def longest_wait_for_a_start_s(world: Rehearsal) -> float:
    runs = [(at_s, it.message) for at_s, it in world.sent if isinstance(it.message, Run)]
    return max(at_s - world.core.attempts[run.part.manifest.id()].queued_at_s for at_s, run in runs)


@pytest.mark.parametrize(("reading_s", "waited_s"), [(0.5, 0.25), (1.5, 0.25), (2.75, 2.75)])
def test_a_start_waits_for_its_reading_only_if_the_batch_before_has_had_none(
    reading_s: float, waited_s: float
) -> None:
    """The two waits are reported apart, and add up to the whole."""
    world = with_a_slow_ledger(reading_s)
    core = world.core
    assert longest_wait_for_a_start_s(world) == 1.5 + waited_s
    assert (core.queue.longest_wait_s, core.totals.longest_ledger_wait_s) == (1.5, waited_s)
    assert world.ledger.writes == len(world.people)


@pytest.mark.parametrize("write_s", [0.75, 1.75, 2.75])
def test_no_write_holds_a_start_up(write_s: float) -> None:
    world = with_a_slow_ledger(write_s, is_read_at_once=True)
    assert longest_wait_for_a_start_s(world) == 1.5
    assert world.core.totals.longest_ledger_wait_s == 0
    assert world.ledger.writes == len(world.people)


def test_a_committee_starts_within_2_s_though_a_reading_takes_longer_than_half_a_second() -> None:
    assert longest_wait_for_a_start_s(with_a_slow_ledger(0.75)) <= 2


@known_bug("G9", r"assert 4\.25 <= 2")
def test_a_committee_starts_within_2_s_though_each_reading_outlasts_a_batch() -> None:
    assert longest_wait_for_a_start_s(with_a_slow_ledger(2.75)) <= 2


@pytest.mark.parametrize("steps", range(6))
def test_whoever_asks_once_the_ledger_is_missed_is_refused(steps: int) -> None:
    world = Rehearsal()
    world.run(3 + steps * STEP_S)
    unanswered = list[Save]()
    world._save = lambda _, batch: unanswered.append(batch)  # type: ignore[assignment, method-assign]
    world.run(3.5)
    person = world.ask(16)
    world.run(30)
    assert person.is_refused
    assert [save.uses for save in unanswered] == [{}, {}]


@pytest.mark.parametrize("steps", range(6))
def test_whoever_asks_just_as_the_ledger_falls_silent_is_answered_on_one_charge(steps: int) -> None:
    world = Rehearsal()
    world.run(3 + steps * STEP_S)
    world.ledger.loses_replies = True
    world.run(1)
    person = world.ask(16)
    world.run(20)
    world.ledger.loses_replies = False
    world.finish()
    assert person.is_answered, person.request.error
    assert world.ledger.writes == 1
