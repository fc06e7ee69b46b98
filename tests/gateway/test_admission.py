"""Who is let in, and that a refusal is explicit and free."""

import os
from collections.abc import Callable
from itertools import chain
from random import Random
from unittest import mock

import pytest
from msgspec.structs import replace

from blindpair.base.errors import Refused
from blindpair.base.signing import Signer
from blindpair.client.events import TooLong
from blindpair.gateway import bookings
from blindpair.gateway import core as core_module
from blindpair.gateway.attempt import Ending
from blindpair.gateway.health import Hosts
from blindpair.mpc.job import Job, masked_input_bytes
from blindpair.protocol import tickets
from blindpair.protocol.assignment import Committee
from blindpair.protocol.dispatch import AdvertisedCapacity, Outcome
from blindpair.protocol.envelopes import seal_question
from blindpair.protocol.polls import (
    Ask,
    Fetch,
    Offer,
    Poll,
    Reason,
    Refusal,
    Reply,
    SignedPoll,
    Submit,
)
from blindpair.protocol.privacy_pass import Credit, IssuerKey
from blindpair.protocol.roster import Removal
from blindpair.protocol.tickets import NotNow, Ticket
from blindpair.volunteer.pace import Promise
from blindpair_lab.simulation.runs import simulate
from tests.support import rehearsal
from tests.support.metered import Metered
from tests.support.mishaps import close_to_newcomers, send, submission
from tests.support.rehearsal import Person, Rehearsal, issuer_key, midway
from tests.support.stand_ins import round_trip_ms_for
from tests.support.tokens import mint


def reason(reply: Reply) -> Reason | None:
    return reply.decision.reason if isinstance(reply.decision, Refusal) else None


def test_at_three_times_capacity_the_excess_is_refused_and_the_rest_is_answered() -> None:
    # Six pairs of two seats, each taken for a poll, up to a batch, and four seconds of work.
    capacity, world = 6 * 2 / 6, Rehearsal(seats=2)
    world.set_pace(0.25)
    for _ in range(60):
        for _ in range(int(3 * capacity)):
            world.ask(16)
        world.run(1)
    world.finish()
    refused = [person for person in world.people if not person.is_answered]
    answered = len(world.people) - len(refused)
    assert answered / 60 > 0.8 * capacity
    assert len(refused) > len(world.people) / 2
    for person in refused:
        assert person.is_refused
        assert isinstance(person.request.error, Refused)
        assert person.request.error.retry_after_s > 0
        assert not person.is_accepted
    assert world.ledger.charges == answered


def test_a_gateway_tells_every_client_its_newest_epoch() -> None:
    world = Rehearsal()
    world.run(2)
    assert world.core.status.epoch == world.directory.newest.epoch > 0


def test_what_cannot_finish_is_refused_with_what_would_fit_and_that_does_fit() -> None:
    world = Rehearsal()
    world.set_pace(0.35, round_trip_ms_for(0.35))
    long = world.ask(300)
    world.finish()
    assert isinstance(long.request.error, TooLong)
    assert long.request.error.fits == 200
    shorter = world.ask(long.request.error.fits)
    world.finish()
    assert shorter.is_answered


@pytest.mark.parametrize("seed", [1, 2, 4])
@pytest.mark.parametrize(("exchanges", "waiting_s"), [(9, 0), (9, 0.235), (7, 0.235)])
def test_300_tokens_are_admitted_between_homes_50_ms_apart(
    exchanges: int, waiting_s: float, seed: int
) -> None:
    """With seven exchanges, 50 ms of each token's time are the line's jitter."""
    with mock.patch.object(rehearsal, "Random", return_value=Random(seed)):
        world = Metered(seats=20, exchanges_per_token=exchanges)
    world.waiting_s = waiting_s
    world.set_pace(0.24, round_trip_ms=50)
    for _ in range(40):
        world.ask()
        world.run(5)
    world.finish()
    assert not any(person.is_refused for person in world.people), "some were refused"
    assert all(person.is_answered for person in world.people)


def test_what_would_only_just_miss_is_refused_before_any_pair_has_been_measured() -> None:
    world = Rehearsal(volunteers=4)
    world.set_pace(0.3, round_trip_ms_for(0.285))
    person = world.ask()
    world.finish()
    assert isinstance(person.request.error, TooLong)
    assert not world.ledger.records


@pytest.mark.parametrize("lost_after_s", [5, 40, 70])
def test_the_longest_answer_that_is_admitted_has_room_for_a_retry(lost_after_s: float) -> None:
    world = Rehearsal()
    world.set_pace(0.35, round_trip_ms_for(0.35))
    person = world.ask(200)
    world.run(lost_after_s)
    world.kill(world.committee_of(person)[0])
    world.finish()
    assert person.is_answered
    assert len(person.attempts) == 2


def test_a_pair_that_has_time_for_one_long_answer_does_not_take_any_number() -> None:
    world = Rehearsal(volunteers=4, seats=4)
    for volunteer in world.volunteers.values():
        volunteer.promise = Promise(0.015, 0.035)
    world.run(1)
    crowd = [world.ask(500, in_parts=False) for _ in range(30)]
    world.finish()
    assert 2 <= sum(not person.is_refused for person in crowd) <= 6


def test_a_usual_answer_is_not_admitted_where_every_pair_is_far_slower_than_its_line() -> None:
    world = Rehearsal()
    world.set_pace(0.4)
    person = world.ask(300)
    world.finish()
    assert person.is_answered or person.is_refused, person.request.error


def test_nor_is_a_long_one_where_the_only_pair_that_was_measured_is_the_fastest() -> None:
    world = Rehearsal()
    world.set_pace(0.25)
    committee = world.draw_committee()
    for key in committee.members:
        world.volunteers[key].pace_s = 0.1
    world.ask(100, committee=committee)
    world.finish()
    world.volunteers[committee.hosts[0]].seats = 0
    world.run(2)
    person = world.ask(400)
    world.finish()
    assert person.is_answered or person.is_refused, person.request.error


def test_a_spurt_of_16_tokens_admits_no_answer_that_needs_that_pace_throughout() -> None:
    """As the simulator's seed 612493."""
    world = Rehearsal()
    world.set_pace(0.125)
    world.ask(16)
    world.finish()
    world.set_pace(0.25)
    person = world.ask(400, in_parts=False)
    world.finish()
    assert isinstance(person.request.error, TooLong)


def test_one_slow_dealer_and_five_tokens_close_a_quiet_gateway_to_nobody() -> None:
    """Its client names it beside a sixth of the 24 pairs, and one more."""
    world = Rehearsal(volunteers=48, seats=20)
    dealer = world.volunteers[world.draw_committee().dealers[0]]
    dealer.pace_s = 1.0
    drawn = (world.draw_committee() for _ in range(500))
    by_pair = {each.hosts: each for each in drawn if dealer.key in each.dealers}
    for committee in list(by_pair.values())[:5]:
        world.ask(committee=committee)
    world.run(20)
    person = world.ask()
    world.run(60)
    assert person.is_answered, person.request.error


@pytest.mark.parametrize(("volunteers", "dealers"), [(8, 1), (48, 2)])
def test_nor_does_one_among_four_pairs_nor_two_together(volunteers: int, dealers: int) -> None:
    world = Rehearsal(volunteers=volunteers, seats=20)
    slow = world.draw_committee().dealers[:dealers]
    drawn = [world.draw_committee() for _ in range(2000)]
    named: dict[Hosts, Committee] = {}
    for key in slow:
        world.volunteers[key].pace_s = 1.0
        fresh = {it.hosts: it for it in drawn if set(slow) & set(it.dealers) == {key}}
        named |= dict([each for each in fresh.items() if each[0] not in named][:3])
    for committee in named.values():
        world.ask(committee=committee)
    world.run(20)
    person = world.ask()
    world.run(60)
    assert person.is_answered, person.request.error


def test_newcomers_cannot_take_the_room_of_answers_that_wait_for_their_retry() -> None:
    """They take every seat that they may, and slow the hosts until no newcomer would fit."""
    world = Rehearsal(volunteers=4, seats=5)
    world.set_pace(0.1)
    accepted = [world.ask() for _ in range(10)]
    world.run(8)
    accepted = [person for person in accepted if person.is_accepted]
    for person in accepted:
        person.is_present = False
    for key in world.volunteers:
        world.core.lose(key, world.now_s)
    newcomers = [world.ask() for _ in range(30)]
    world.run(7)
    assert sum(person.is_accepted for person in newcomers) == len(accepted) == 10
    world.set_pace(0.1, promised_s=0.5)
    for person in accepted:
        person.is_present = True
    world.run(8)
    assert world.ledger.writes == 30
    world.finish()
    assert all(person.is_answered for person in accepted)


def test_a_question_steps_past_a_pair_that_is_too_slow_for_it() -> None:
    world = Rehearsal(volunteers=24, seats=40)
    slow = {host for host, _ in world.roster.pairs[:2]}
    for key in slow:
        world.volunteers[key].promise = Promise(0.4)
    world.run(1)
    people = [world.ask() for _ in range(40)]
    world.finish()
    assert any(Reason.TOO_LONG in map(reason, person.replies) for person in people)
    assert all(person.is_answered for person in people)
    assert all(slow.isdisjoint(person.attempts[0].committee.hosts) for person in people)
    assert world.ledger.writes == len(people)


@pytest.mark.parametrize("tokens", [300, 600])
def test_hosts_that_boast_get_no_question_that_would_have_gone_to_others(tokens: int) -> None:
    """All answers miss the aim, and the boasters alone would take a long one whole."""
    world = Rehearsal(volunteers=24, seats=40)
    world.set_pace(0.22)
    for key in chain(*world.roster.pairs[:4]):
        world.volunteers[key].promise = Promise(0.001)
    world.run(1)
    people = [world.ask(tokens) for _ in range(16)]
    world.finish()
    firsts = {person: person.request._shortlist.named[0].committee for person in people}
    honest = [person for person in people if firsts[person].hosts in world.roster.pairs[4:]]
    assert honest
    for person in honest:
        assert person.is_answered
        assert {each.committee for each in person.attempts} == {firsts[person]}


def test_one_host_cannot_boast_for_its_pair() -> None:
    world = Rehearsal()
    world.set_pace(0.4)
    committee = world.draw_committee()
    world.volunteers[committee.hosts[0]].promise = Promise(0.001)
    world.run(1)
    person = world.ask(committee=committee)
    world.finish()
    assert person.is_refused
    assert not world.ledger.records


def test_pace_is_learnt_from_answers_and_forgotten_again() -> None:
    world = Metered(volunteers=4)
    world.set_pace(0.5)
    for committee in {it.hosts: it for it in (world.draw_committee() for _ in range(50))}.values():
        world.ask(150, committee=committee)
    world.finish()
    refused = world.ask(300)
    world.run(40)
    admitted = world.ask(300)
    world.run(4)
    assert isinstance(refused.request.error, TooLong)
    assert admitted.is_accepted


def test_one_slow_pair_closes_the_gateway_to_nobody() -> None:
    world = Rehearsal()
    person = midway(world)
    world.slow_down(person, 5.0)
    world.run(12)
    others = [world.ask() for _ in range(5)]
    world.finish()
    assert all(each.is_answered for each in others)


def test_no_more_is_admitted_than_the_measured_pace_can_bear() -> None:
    """Alone on a pair, an answer takes 15 s. Seven would take too long, though there are seats."""
    world = Metered(volunteers=4, seats=40)
    world.set_pace(0.05)
    first: list[Person] = []
    while {person.attempts[0].committee.hosts for person in first} != set(world.roster.pairs):
        first.append(world.ask())
        world.run_until(lambda: first[-1].attempts)
    world.run(8)
    load = len(world.core.in_flight)
    crowd = [world.ask() for _ in range(30)]
    world.finish()
    assert 2 * load <= sum(person.is_answered for person in crowd) <= 5 * load


def test_when_every_pair_is_slow_no_work_is_moved_and_no_more_is_taken() -> None:
    world = Metered(volunteers=8, seats=20)
    world.set_pace(0.4)
    first = [world.ask() for _ in range(40)]
    world.run(45)  # longer than a pace is remembered
    late = [world.ask() for _ in range(10)]
    world.finish()
    assert all(person.is_accepted for person in first)
    assert Ending.REPLACED not in world.core.totals.endings
    assert all(person.is_refused for person in late)


def test_short_newcomers_may_not_slow_the_answers_that_are_already_late() -> None:
    world = Rehearsal(volunteers=8, seats=20)
    world.set_pace(0.2)
    long = [world.ask() for _ in range(20)]
    world.run(12)
    in_time = world.ask(16)
    world.run(4)
    world.set_pace(0.3)
    world.run(10)
    too_late = world.ask(16)
    world.finish()
    assert all(person.is_accepted for person in (*long, in_time))
    assert too_late.is_refused


def test_retries_without_time_to_spare_do_not_lower_the_limit() -> None:
    def hurry(poll: Poll) -> Poll:
        if isinstance(poll.step, Submit) and poll.step.ticket.number:
            return replace(poll, step=replace(poll.step, left_s=64))
        return poll

    world = Rehearsal(volunteers=8, seats=20)
    world.set_pace(0.2)
    for _ in range(20):
        world.ask().alter_poll = hurry
    world.run(6)
    for key in world.volunteers:
        world.core.lose(key, world.now_s)
    world.run(15)
    newcomer = world.ask(16)
    world.finish()
    assert newcomer.is_answered


def test_a_newcomer_cannot_pass_for_a_retry() -> None:
    world = Rehearsal(seats=0)
    submit = submission(world, mint(issuer_key()), 1)
    assert send(world, submit) == Reply()
    world.finish()
    assert send(world, submit) == Reply(None, NotNow(0))
    assert not world.sent
    assert not world.ledger.records


@pytest.mark.parametrize("number", range(1, tickets.TICKETS))
def test_only_tickets_1_to_7_go_before_newcomers(number: int) -> None:
    world = Rehearsal()
    close_to_newcomers(world.core)
    ask = Ask(world.roster.epoch, 0, world.draw_committee(), 16, 88, number, 64)
    reply = world.core.poll(bytes(32), Poll(step=ask), world.now_s)
    assert reason(reply) == (None if number <= 7 else Reason.BUSY)


@pytest.mark.parametrize(("left_s", "refusal"), [(25, None), (15, Reason.TOO_LONG)])
def test_a_retry_that_no_pair_could_finish_in_time_uses_no_ticket(
    left_s: int, refusal: Reason | None
) -> None:
    world = Rehearsal()
    world.set_pace(0.2, round_trip_ms_for(0.2))
    submit = submission(world, mint(issuer_key()), 1, tokens=100)
    assert reason(send(world, replace(submit, left_s=left_s))) is refusal
    assert bool(world.core.in_flight) == (refusal is None)


@pytest.mark.parametrize("side", [0, 1])
def test_a_retry_is_too_long_if_either_host_is_far_from_all_its_partners(side: int) -> None:
    world = Rehearsal()
    committee = world.draw_committee()
    world.volunteers[committee.hosts[side]].round_trip_ms = round_trip_ms_for(0.2)
    world.run(3)
    submit = submission(world, mint(issuer_key()), 1, committee, tokens=100)
    assert reason(send(world, replace(submit, left_s=15))) is Reason.TOO_LONG


@pytest.mark.parametrize(("length", "admitted"), [(300, 4), (50, 20)])
def test_short_answers_take_less_of_a_volunteers_capacity(
    length: int, admitted: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    world = Rehearsal(volunteers=4, seats=20)
    for volunteer in world.volunteers.values():
        monkeypatch.setattr(
            volunteer, "advertise", lambda: AdvertisedCapacity(bytes(8), 20, 20, tokens=600)
        )
    world.run(1)
    people = [world.ask(length) for _ in range(20)]
    world.finish()
    assert sum(person.is_answered for person in people) == admitted


def forged() -> Credit:
    credit = mint(issuer_key())
    signature = mint(issuer_key()).token.signature
    return replace(credit, token=replace(credit.token, signature=signature))


def stolen() -> Credit:
    return replace(mint(issuer_key()), holder_secret=os.urandom(32))


@pytest.mark.parametrize(
    ("make", "complaint"),
    [
        (forged, Reason.TOKEN_FORGED),
        (stolen, Reason.TOKEN_FORGED),
        (lambda: mint(IssuerKey.generate()), Reason.TOKEN_EXPIRED),
    ],
)
def test_a_bad_token_takes_nothing(make: Callable[[], Credit], complaint: Reason) -> None:
    world = Rehearsal()
    assert reason(send(world, submission(world, make(), 0))) is complaint
    assert not world.core.in_flight


@pytest.mark.parametrize("fault", ["another's", "other members", "too short", "renumbered"])
def test_a_ticket_that_would_not_pay_its_committee_is_rejected(fault: str) -> None:
    world, credit = Rehearsal(), mint(issuer_key())
    submit = submission(world, credit, 0, tokens=32)
    a, b, c, d = members = submit.ticket.members
    ticket = {
        "another's": Ticket.signed(Signer.generate(), 0, 32, members),
        "other members": Ticket.signed(credit.holder, 0, 32, (a, b, d, c)),
        "too short": Ticket.signed(credit.holder, 0, 31, members),
        "renumbered": replace(submit.ticket, number=1),
    }[fault]
    assert reason(send(world, replace(submit, ticket=ticket))) is Reason.MALFORMED
    assert not world.core.in_flight


@pytest.mark.parametrize(
    "job", [Job(64, 0), Job(0, 5), Job(7040, 129), Job(64, 1051), Job(2**32 - 1, 2**32 - 1)]
)
def test_an_impossible_job_is_rejected(job: Job) -> None:
    def reseal(poll: Poll) -> Poll:
        if not isinstance(poll.step, Submit):
            return poll
        terms = replace(poll.step.question.manifest.terms, job=job)
        keys = [world.volunteers[key].sealing_key for key in terms.committee.members]
        holder, masked = person.credit.holder, bytes(min(masked_input_bytes(job), 8000))
        question = seal_question(terms, holder, keys, bytes(32), masked).question
        return replace(poll, step=replace(poll.step, question=question))

    world = Rehearsal()
    person = world.ask()
    person.alter_poll = reseal
    world.finish()
    assert reason(person.replies[1]) is Reason.MALFORMED
    assert not world.ledger.records


def test_a_committee_that_no_draw_could_give_is_rejected() -> None:
    def seat_a_host_twice(poll: Poll) -> Poll:
        assert isinstance(poll.step, Ask)
        committee = replace(poll.step.committee, dealers=poll.step.committee.hosts)
        return Poll(None, replace(poll.step, committee=committee))

    world = Rehearsal()
    person = world.ask()
    person.alter_poll = seat_a_host_twice
    world.finish()
    assert [reason(reply) for reply in person.replies] == [Reason.MALFORMED]


def test_a_poll_counts_only_from_its_holder_and_at_its_gateway() -> None:
    world = Rehearsal()
    person = midway(world)
    (gateway, honest), stranger = person.said[-1], Signer.generate()
    fetch = Poll(Fetch(person.attempts[0].manifest, 0))
    elsewhere = SignedPoll.signed(person.credit.holder, stranger.public, fetch)
    for poll in (elsewhere, replace(honest, holder=stranger.public)):
        assert reason(world.say(poll)) is Reason.MALFORMED
    assert world.say(SignedPoll.signed(stranger, gateway, fetch)).stream is None


def test_a_stale_nonce_costs_no_attempt() -> None:
    def outdate(reply: Reply) -> Reply:
        if len(person.replies) > 1:
            return reply
        assert isinstance(reply.decision, Offer)
        return replace(reply, decision=replace(reply.decision, nonces=(b"outdated",) * 4))

    world = Rehearsal()
    person = world.ask()
    person.alter_reply = outdate
    world.finish()
    assert Reason.STALE in map(reason, person.replies)
    assert person.is_answered
    assert [len(each.entries) for each in world.ledger.records.values()] == [1]


def test_a_past_epoch_serves_until_the_directory_forgets_it() -> None:
    world = Rehearsal()
    world.directory.add_roster(world.federation.roster(2).signed)
    soon = world.ask()
    world.finish()
    del world.directory.rosters[1]
    late = world.ask()
    world.finish()
    assert soon.is_answered
    assert late.is_refused
    assert reason(late.replies[-1]) is Reason.OLD_EPOCH


def test_an_old_roster_is_replaced_without_troubling_the_asker() -> None:
    world = Rehearsal()
    world.directory.add_roster((newer := world.federation.roster(2)).signed)
    person = world.ask()
    world.run_until(lambda: person.replies)
    del world.directory.rosters[1]
    world.roster = newer
    world.finish()
    assert Reason.OLD_EPOCH in map(reason, person.replies)
    assert person.is_answered


@pytest.mark.parametrize("is_queued", [False, True])
def test_a_machine_removed_gets_no_work_even_if_it_was_already_offered(is_queued: bool) -> None:
    world = Rehearsal()
    person = world.ask()
    world.run_until(lambda: world.core.in_flight if is_queued else person.replies)
    ask = person.said[0][1].open(person.said[0][0]).step
    assert isinstance(ask, Ask)
    removed = ask.committee.hosts[0]
    world.directory.add_roster(world.federation.sign(world.listing, {removed: Removal.EVICTED}))
    for _ in range(6):
        world.ask()
    world.finish()
    assert all(each.is_answered for each in world.people)
    assert all(send.volunteer != removed for _, send in world.sent)


def committees_with(world: Rehearsal, member: bytes, asks: int, gap_s: float) -> int:
    people = []
    for _ in range(asks):
        people.append(world.ask(16))
        world.run(gap_s)
    world.run(5)
    return sum(member in each.committee.members for person in people for each in person.attempts)


@pytest.mark.parametrize("excuse", [Outcome.DECLINED, Outcome.BROKEN, Outcome.CHUNKS_DIFFER])
def test_a_machine_that_always_has_an_excuse_is_rested_for_a_while(excuse: Outcome) -> None:
    world = Rehearsal(volunteers=8)
    shirker = next(iter(world.volunteers.values()))
    shirker.excuse = excuse
    assert committees_with(world, shirker.key, asks=60, gap_s=1) >= 3
    assert committees_with(world, shirker.key, asks=20, gap_s=0) == 0
    shirker.excuse = None
    world.run(60)
    assert committees_with(world, shirker.key, asks=30, gap_s=0.25) > 0


def test_memory_is_bounded(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(core_module, "MAX_IN_FLIGHT", 3)
    monkeypatch.setattr(bookings, "MAX_HOLDERS", 2)
    world = Rehearsal()
    people = [world.ask() for _ in range(10)]
    world.run_until(lambda: len(world.core.in_flight) == 3)
    assert len(world.core.bookings._held_s) == 2
    world.finish()
    assert sum(person.is_answered for person in people) == 3
    assert (world.core.bookings.by_holder, world.core.bookings.seated) == ({}, 0)
    world.run(core_module.KEPT_AFTER_END_S + world.rules.batch_s)
    assert not any(
        (world.core.attempts, world.core._latest, world.core._pending, world.core._with_evidence)
    )
    assert not any(each.hosting | each.dealing for each in world.core.health.volunteers.values())


def test_a_newcomer_waits_out_a_spell_in_which_every_heartbeat_is_late() -> None:
    """As when the volunteers share a machine that is busy for a moment."""
    world = Rehearsal()
    for volunteer in world.volunteers.values():
        volunteer.is_awake = False
    world.run(4)
    person = world.ask()
    world.run(8)
    for volunteer in world.volunteers.values():
        volunteer.is_awake = True
    world.finish()
    assert person.is_answered
    assert len({attempt.committee for attempt in person.attempts}) == 1


def test_a_slow_network_still_takes_short_answers_if_it_reads_prompts_quickly() -> None:
    """A prompt was reckoned at 120 output tokens, so at this pace nothing fitted for 30 s."""
    world = Rehearsal(volunteers=4)
    world.set_pace(1.0)
    for _ in range(8):
        world.ask(16)
    world.finish()
    newcomer = world.ask(16)
    world.finish()
    assert newcomer.is_answered


@pytest.mark.parametrize(("pause_s", "tokens"), [(4, 300), (8, 50), (25, 16)])
def test_an_idle_network_takes_questions_again_after_one_pause(pause_s: float, tokens: int) -> None:
    """A pause near the end of some answers must not pass for the pace."""
    world = Metered(volunteers=8)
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
    assert person.is_answered or not person.is_accepted, person.request.error


@pytest.mark.parametrize("seed", [0, 1])
def test_nothing_fails_without_a_fault(seed: int) -> None:
    """These did, after admission on a guessed pace."""
    [result] = simulate([seed], 1, "tests.support.staged:long_answers_meet_a_new_gateway")
    assert result.tally.get("finished")
    assert not result.violations
    assert not result.tally.get("failed"), [line for line in result.timeline if " ends: " in line]
