"""What a credit token buys, whatever its client does and whatever becomes of the ledger."""

from random import Random
from unittest import mock

import pytest

from blindpair.client.events import BadToken
from blindpair.client.session import Route
from blindpair.gateway.attempt import Ending
from blindpair.gateway.batch import Save
from blindpair.mpc.job import Side
from blindpair.protocol import tickets
from blindpair.protocol.dispatch import Outcome, Run, TagMismatch
from blindpair.protocol.polls import Poll, Reply, SignedPoll
from blindpair.protocol.tickets import Entry, Use
from tests.support.mishaps import persist, record_of, restart, send, submission
from tests.support.rehearsal import Rehearsal, issuer_key, midway
from tests.support.tokens import mint


def test_an_answer_is_charged_once_and_pays_its_committee() -> None:
    world = Rehearsal()
    person = world.ask()
    world.close()
    assert person.is_answered
    assert record_of(world).token == person.credit.token
    assert len(world.ledger.view()) == 1
    assert world.ledger.pay == dict.fromkeys(person.attempts[0].committee.members, 300)


def test_an_accepted_answer_needs_the_ledger_no_more() -> None:
    """Nor can anything that another gateway writes there end it."""
    world = Rehearsal()
    person = midway(world)
    world.ledger.is_up = False
    world.finish()
    assert person.is_answered
    assert len(person.attempts) == 1


def test_what_another_gateway_writes_of_a_token_ends_no_answer() -> None:
    """It has been shown the token, and adds the only ticket that it could have: the next."""
    world = Rehearsal()
    person = midway(world)
    [token], submit = world.ledger.records, submission(world, person.credit, 1)
    use = Use(submit.token, person.holder, Entry(submit.ticket, bytes(8), ()))
    world.ledger.save(Save({token: use}, int(world.now_s)), world.now_s)
    world.finish()
    assert (world.ledger.writes, person.is_answered, len(person.attempts)) == (2, True, 1)


def started(world: Rehearsal) -> int:
    runs = (it.message for _, it in world.sent if isinstance(it.message, Run))
    return len({run.part.manifest.id() for run in runs})


@pytest.mark.parametrize("gateways", [1, 3])
@pytest.mark.parametrize("trouble", ["none", "lost replies", "restarts"])
def test_a_liar_gets_7_attempts_from_a_token_in_90_s_and_16_in_all(
    gateways: int, trouble: str
) -> None:
    """It sends new questions to every gateway at once, on its next ticket or on any other."""
    world, credit, dice = Rehearsal(gateways=gateways, seats=20), mint(issuer_key()), Random(1)

    def try_for(time_s: int) -> int:
        for _ in range(time_s):
            for core in world.cores.values():
                any_other = dice.randrange(tickets.TICKETS)
                number = dice.choice([min(world.ledger.writes, tickets.TICKETS - 1), any_other])
                send(world, submission(world, credit, number), core)
            world.ledger.loses_replies = trouble == "lost replies" and dice.random() < 0.2
            world.run(1)
            if trouble == "restarts" and dice.random() < 0.1:
                restart(world)
        assert started(world) <= world.ledger.writes
        return world.ledger.writes

    assert try_for(90) == 7
    world.now_s += 3600 - 150
    assert try_for(60) == 11
    world.now_s += 100 * 86400
    assert try_for(90) == 16
    assert started(world) == 16 or trouble == "restarts"
    assert world.ledger.pay.total() == 4 * 16 * 16


@pytest.mark.parametrize("gateways", [2, 8])
def test_one_ticket_at_many_gateways_at_once_starts_one_committee(gateways: int) -> None:
    world, credit = Rehearsal(gateways=gateways), mint(issuer_key())
    cores = list(world.cores.values())
    submit = submission(world, credit, 0)
    for core in cores:
        assert send(world, submit, core) == Reply()
    world.finish()
    assert sum(isinstance(it.message, Run) for _, it in world.sent) == 4
    assert world.ledger.writes == 1


@pytest.mark.parametrize("gateways", [1, 8])
def test_one_token_used_many_times_at_once_buys_one_answer(gateways: int) -> None:
    """Honest clients with copies of one wallet: the others are told so, and take other tokens."""
    world, credit = Rehearsal(volunteers=40, gateways=gateways), mint(issuer_key())
    for _ in range(4):
        person = world.ask(credit=credit)
        person.session.route = Route(
            person.session.route.relay, world.random.choice(world.gateways)
        )
    world.finish()
    assert sum(person.is_answered for person in world.people) == world.ledger.writes == 1
    assert sum(isinstance(person.request.error, BadToken) for person in world.people) == 3


def test_a_ticket_that_another_gateway_kept_from_being_written_is_written_again() -> None:
    world = Rehearsal()
    with mock.patch.object(world.ledger, "_enter", return_value=None):
        person = world.ask()
        world.run(8)
    assert not world.sent
    world.finish()
    assert (person.is_answered, len(person.attempts), world.ledger.writes) == (True, 1, 1)


def test_a_later_ticket_that_is_saved_here_ends_the_earlier_attempt() -> None:
    world = Rehearsal()
    person = midway(world)
    [attempt] = world.core.in_flight
    send(world, submission(world, person.credit, 2))
    world.run(1.5)
    assert attempt.ending is None
    send(world, submission(world, person.credit, 1))
    world.run(1.5)
    assert world.core.totals.endings[Ending.REPLACED] == 1


@pytest.mark.parametrize("tokens", [16, 300])
def test_a_client_that_never_heard_of_its_finished_attempt_can_submit_another(tokens: int) -> None:
    """It had left for another gateway, and has come back."""
    world = Rehearsal(gateways=2)
    person = world.ask(tokens)
    world.run_until(lambda: world.core_of(person).in_flight)
    home, route = world.core_of(person), person.session.route
    person.is_cut_off = True
    person.session.route = Route(route.relay, next(g for g in world.gateways if g != route.gateway))
    world.run_until(lambda: home.totals.endings)
    person.is_cut_off, person.session.route = False, route
    world.finish()
    assert person.is_answered
    assert world.ledger.charges == 1


def test_a_mismatch_that_no_retry_follows_does_not_keep_a_committee_from_its_pay() -> None:
    world = Rehearsal()
    person = world.ask()
    world.run_until(lambda: person.is_answered)
    mismatch = TagMismatch(person.attempts[0].manifest, Side.A, 0, b"", bytes(64))
    world.core.poll(person.holder, Poll(objection=mismatch), world.now_s)
    world.close()
    paid = dict.fromkeys(person.attempts[0].committee.members, 300)
    assert world.ledger.pay == paid


def test_replayed_polls_change_nothing() -> None:
    world = Rehearsal()
    person = midway(world)
    world.kill(world.committee_of(person)[0])
    for _ in range(30):
        world.run(1)
        for _, poll in person.said:
            world.say(poll)
    assert person.is_answered
    [record] = world.ledger.records.values()
    assert len(person.attempts) == len(record.entries) == 2


@pytest.mark.parametrize("restarts", [False, True])
def test_a_late_copy_of_a_refused_question_is_not_charged(restarts: bool) -> None:
    world = Rehearsal()
    person = world.ask()
    for seats in (0, 4):
        for volunteer in world.volunteers.values():
            volunteer.seats = seats
            world.tell(world.core, volunteer, volunteer.advertise())
        world.finish()
    if restarts:
        restart(world)
        world.run(1)
    late: list[SignedPoll] = [poll for _, poll in person.said]
    for poll in late:
        world.say(poll)
    world.finish()
    assert not person.attempts
    assert person.is_refused
    assert not world.ledger.records


@pytest.mark.parametrize("excuse", [Outcome.BROKEN, Outcome.DECLINED, Outcome.FULL])
def test_when_every_committee_quits_the_failure_is_explicit_and_the_credit_is_kept(
    excuse: Outcome,
) -> None:
    world = Rehearsal()
    for volunteer in world.volunteers.values():
        volunteer.excuse = excuse
    person = world.ask()
    world.finish()
    assert person.is_paused
    assert person.is_punctual(world.rules)
    for volunteer in world.volunteers.values():
        volunteer.excuse = None
    persist(world, person)
    assert person.is_answered, person.request.error
    assert world.ledger.charges == 1


def test_a_failed_answer_is_continued_on_the_same_token() -> None:
    world = Rehearsal()
    person = midway(world)
    for volunteer in world.volunteers.values():
        world.kill(volunteer)
    world.finish()
    assert person.is_paused
    assert person.is_punctual(world.rules)
    for volunteer in world.volunteers.values():
        volunteer.is_awake = True
    world.run(200)
    world.ask_again(person)
    world.finish()
    assert person.is_answered
    assert world.ledger.charges == 1


def test_each_lost_host_costs_one_write_and_no_more_pay() -> None:
    world = Rehearsal(volunteers=24)
    world.set_pace(0.05)
    person = world.ask()
    for have in range(20, 260, 50):
        world.run_until(lambda have=have: len(person.text) > have)  # type: ignore[misc]
        world.core.lose(world.committee_of(person)[0].key, world.now_s)
        world.run(4)
    world.count_up()
    assert person.is_answered
    given = sum(world.given(each.manifest) for each in person.attempts)
    assert (world.ledger.writes, world.ledger.pay.total()) == (6, 4 * given)
    assert given == 300


def test_a_client_that_was_only_cut_off_still_gets_what_it_paid_for() -> None:
    world = Rehearsal(gateways=2)
    person = midway(world)
    person.is_cut_off = True
    world.run(60)
    person.is_cut_off = False
    world.finish()
    assert person.is_answered
    assert len(person.attempts) == 1


def test_without_a_ledger_newcomers_are_refused_for_free() -> None:
    world = Rehearsal()
    world.ledger.is_up = False
    world.run(5)
    person = world.ask()
    world.finish()
    assert world.core.status.lacks_ledger
    assert person.is_refused
    assert not world.ledger.view()


@pytest.mark.parametrize("after_s", [0.5, 1.25, 2, 3, 20, 40])
@pytest.mark.parametrize("loses_a_host", [False, True])
def test_a_ledger_without_a_majority_for_15_s_fails_nothing_that_had_20_s_to_spare(
    after_s: float, loses_a_host: bool
) -> None:
    world = Rehearsal(gateways=2)
    world.set_pace(0.21)  # to end at 66 s, with 22 s to spare
    person = world.ask()
    world.run(after_s)
    world.ledger.is_up = False
    if loses_a_host and person.attempts:
        world.kill(world.committee_of(person)[0])
    world.run(15)
    world.ledger.is_up = True
    world.finish()
    assert person.is_answered
    assert world.ledger.charges == 1


@pytest.mark.parametrize("for_s", [3, 100])
def test_a_question_whose_write_went_unanswered_is_never_called_free(for_s: float) -> None:
    world = Rehearsal()
    person = world.ask()
    world.run_until(lambda: world.core.in_flight)
    world.ledger.loses_replies = True
    world.run(for_s)
    assert not person.request.book.is_charged
    assert not world.sent
    world.ledger.loses_replies = False
    world.close()
    [record] = world.ledger.records.values()
    assert len(record.entries) == 1
    assert not person.is_refused
    persist(world, person)
    assert person.is_answered, person.request.error


def test_a_member_that_declines_gets_no_more_of_that_epoch_for_a_while() -> None:
    world = Rehearsal()
    committee, epoch = world.draw_committee(), world.roster.epoch
    world.volunteers[committee.dealers[0]].excuse = Outcome.DECLINED
    person = world.ask(committee=committee)
    world.run(10)
    assert len(person.attempts) == 1
    assert not world.core.health.members(committee, world.now_s, epoch)
    assert world.core.health.members(committee, world.now_s, epoch + 1)
