"""What a credit token buys, whatever its client does and whatever becomes of the ledger."""

from random import Random

import pytest
from msgspec.structs import replace

from blindpair.client.events import Accepted, BadToken, Failed
from blindpair.client.session import Route
from blindpair.ledger.meter import MAX_ATTEMPTS, SPARE_TOKENS, payouts
from blindpair.mpc.job import Side
from blindpair.protocol.dispatch import Outcome, TagMismatch
from blindpair.protocol.envelopes import SEALED_TOKEN_BYTES
from blindpair.protocol.polls import Fetch, Poll, SignedPoll, Submit
from tests.support.rehearsal import STEP_S, Person, Rehearsal, issuer_key, midway
from tests.support.tokens import mint


def fetchable(world: Rehearsal, person: Person, seen: set[tuple[bytes, int]]) -> None:
    """Adds all the output of that person's attempts that any gateway would hand over now."""
    for attempt in person.attempts:
        for gateway in world.cores:
            for index in range(0, 1023, 64):
                poll = Poll(Fetch(attempt.manifest, index))
                reply = world.cores[gateway].poll(person.holder, poll, world.now_s)
                count = len(reply.stream.sealed[0]) // SEALED_TOKEN_BYTES if reply.stream else 0
                seen |= {(attempt.manifest, at) for at in range(index, index + count)}


def test_an_answer_is_charged_once_and_pays_its_committee() -> None:
    world = Rehearsal()
    person = world.ask()
    world.finish()
    [(token, meter)] = world.ledger.meters.items()
    assert person.is_answered
    assert token.digest == person.request.credit.token.id
    assert (meter.length, meter.balance, len(meter.entries)) == (300, SPARE_TOKENS, 1)
    assert world.close() == [person.attempts[0].committee.members]


def test_no_output_leaves_before_its_debit_is_saved() -> None:
    world, seen = Rehearsal(), set[tuple[bytes, int]]()
    person = midway(world)
    world.ledger.is_up = False
    world.run(15)
    fetchable(world, person, seen)
    [meter] = world.ledger.meters.values()
    assert len(seen) == meter.debited < 300
    assert not world.work[world.core]  # The committee has worked on, to the end.


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("gateways", [1, 3])
def test_a_token_yields_its_length_and_the_spare_however_often_it_is_used(
    gateways: int, seed: int
) -> None:
    """Many clients share it, with rising numbers, at any gateway, while replies are lost."""
    world, credit, dice = Rehearsal(gateways=gateways), mint(issuer_key()), Random(seed)
    numbers, seen = dict[bytes, int](), set[tuple[bytes, int]]()

    def outbid(poll: Poll) -> Poll:
        if not isinstance(poll.step, Submit):
            return poll
        number = numbers.setdefault(poll.step.question.manifest.id(), len(numbers))
        return replace(poll, step=replace(poll.step, number=number))

    for step in range(100):
        if step % 8 == 0:
            person = world.ask(dice.choice([16, 50, 100]) if step else 200, credit=credit)
            person.alter_poll = outbid
            person.session.route = replace_gateway(person, world, dice)
        world.ledger.loses_replies = dice.random() < 0.2
        world.run(STEP_S)
        for person in world.people:
            fetchable(world, person, seen)
    [meter] = world.ledger.meters.values()
    assert len(meter.entries) > 1
    assert 50 < len(seen) <= meter.length + SPARE_TOKENS
    assert len(seen) <= meter.debited


def replace_gateway(person: Person, world: Rehearsal, dice: Random) -> Route:
    return Route(person.session.route.relay, dice.choice(world.gateways))


def race(gateways: int) -> Rehearsal:
    world, credit = Rehearsal(gateways=gateways), mint(issuer_key())
    for _ in range(4):
        person = world.ask(credit=credit)
        person.session.route = replace_gateway(person, world, world.random)
    return world


@pytest.mark.parametrize("gateways", [1, 8])
def test_askers_that_keep_displacing_each_other_stop_at_the_limits_of_their_token(
    gateways: int,
) -> None:
    world = race(gateways)
    world.close()
    [meter] = world.ledger.meters.values()
    assert sum(person.is_answered for person in world.people) <= 1
    assert 0 < sum(len(person.text) for person in world.people) <= 300 + SPARE_TOKENS
    least_left = min(300 - len(person.text) for person in world.people)
    assert not least_left or meter.longest_retry < least_left or meter.attempts == MAX_ATTEMPTS


@pytest.mark.parametrize("gateways", [1, 8])
def test_one_token_used_many_times_at_once_buys_one_answer(gateways: int) -> None:
    """The others give up once two have had output. Whether one wins without that is chance."""
    world = race(gateways)
    world.run_until(lambda: sum(bool(person.text) for person in world.people) > 1)
    winner = max(world.people, key=lambda person: len(person.text))
    for person in world.people:
        person.is_present = person is winner
    world.close()
    again = world.ask(16, credit=winner.request.credit)
    world.finish()
    assert sum(person.is_answered for person in world.people) <= 1
    assert sum(len(person.text) for person in world.people) <= 300 + SPARE_TOKENS
    assert any(person.is_answered for person in world.people)
    assert isinstance(again.request.error, BadToken)
    assert len(world.ledger.meters) == len(world.close()) == 1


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
    assert world.close() == [person.attempts[-1].committee.members]


def test_a_mismatch_that_no_retry_follows_does_not_keep_a_committee_from_its_pay() -> None:
    world = Rehearsal()
    person = world.ask()
    world.run_until(lambda: person.is_answered)
    mismatch = TagMismatch(person.attempts[0].manifest, Side.A, 0, b"", bytes(64))
    world.core.poll(person.holder, Poll(objection=mismatch), world.now_s)
    world.close()
    paid = dict.fromkeys(person.attempts[0].committee.members, 300)
    assert payouts(world.ledger.meters.values()) == paid


def test_replayed_polls_change_nothing() -> None:
    world = Rehearsal()
    person = midway(world)
    world.kill(world.committee_of(person)[0])
    for _ in range(30):
        world.run(1)
        for _, poll in person.said:
            world.say(poll)
    assert person.is_answered
    [meter] = world.ledger.meters.values()
    assert len(person.attempts) == len(meter.entries) == 2


@pytest.mark.parametrize("restarts", [False, True])
def test_a_late_copy_of_a_refused_question_is_not_charged(restarts: bool) -> None:
    world = Rehearsal()
    person = world.ask()
    world.run_until(lambda: person.replies)
    for seats in (0, 4):
        for volunteer in world.volunteers.values():
            volunteer.seats = seats
            world.tell(world.core, volunteer, volunteer.advertise())
        world.finish()
    if restarts:
        world.cores[world.gateways[0].key] = world.new_core()
        world.run(1)
    late: list[SignedPoll] = [poll for _, poll in person.said]
    for poll in late:
        world.say(poll)
    world.finish()
    assert person.attempts
    assert person.is_refused
    assert not world.ledger.meters


def test_when_every_committee_quits_the_failure_is_explicit_and_the_balance_is_whole() -> None:
    world = Rehearsal()
    for volunteer in world.volunteers.values():
        volunteer.excuse = Outcome.BROKEN
    person = world.ask()
    world.finish()
    [meter] = world.ledger.meters.values()
    assert isinstance(person.request.error, Failed)
    assert person.took_s < world.rules.deadline_s
    assert len(meter.entries) <= MAX_ATTEMPTS
    assert (meter.balance, meter.is_closed) == (300 + SPARE_TOKENS, False)


def test_a_failed_answer_is_continued_on_the_same_token() -> None:
    world = Rehearsal()
    person = midway(world)
    for volunteer in world.volunteers.values():
        world.kill(volunteer)
    world.finish()
    assert isinstance(person.request.error, Failed)
    assert person.is_punctual(world.rules)
    assert not world.close()
    for volunteer in world.volunteers.values():
        volunteer.is_awake = True
    world.run(200)
    person.request.resume(person.request.credit, world.now_s)
    world.finish()
    assert person.is_answered
    assert len(world.ledger.meters) == len(world.close()) == 1


def test_lost_hosts_cost_none_of_the_balance() -> None:
    world = Rehearsal(volunteers=24)
    world.set_pace(0.05)
    person = world.ask()
    for have in range(20, 260, 50):
        world.run_until(lambda have=have: len(person.text) > have)  # type: ignore[misc]
        world.core.lose(world.committee_of(person)[0].key, world.now_s)
        world.run(4)
    world.finish()
    [meter] = world.ledger.meters.values()
    assert person.is_answered
    assert (len(meter.entries), meter.balance) == (6, SPARE_TOKENS)


def test_a_client_that_was_only_cut_off_still_gets_what_it_paid_for() -> None:
    world = Rehearsal(gateways=2)
    person = midway(world)
    person.is_cut_off = True
    world.run(60)
    assert [meter.debited for meter in world.ledger.meters.values()] == [300]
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
    assert not any(writes for _, writes in world.ledger.batches)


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
    assert len(world.close()) == 1


@pytest.mark.parametrize("for_s", [3, 100])
def test_a_question_whose_debit_went_unanswered_is_never_called_free(for_s: float) -> None:
    world = Rehearsal()
    person = world.ask()
    world.run_until(lambda: world.core.in_flight)
    world.ledger.loses_replies = True
    world.run(for_s)
    assert Accepted() not in person.events
    assert not world.sent
    world.ledger.loses_replies = False
    world.close()
    [meter] = world.ledger.meters.values()
    assert len(meter.entries) == 1
    assert not person.is_refused
    assert person.is_answered or meter.balance == 300 + SPARE_TOKENS


@pytest.mark.parametrize("excuse", [Outcome.DECLINED, Outcome.FULL])
def test_an_attempt_that_never_ran_is_not_one_of_the_eight(excuse: Outcome) -> None:
    world = Rehearsal(volunteers=40)
    world.set_pace(0.005)
    for volunteer in world.volunteers.values():
        volunteer.excuse = excuse
    person = world.ask()
    world.run_until(lambda: len(person.attempts) > MAX_ATTEMPTS or person.request.is_over)
    for volunteer in world.volunteers.values():
        volunteer.excuse = None
    world.finish()
    [meter] = world.ledger.meters.values()
    assert person.is_answered
    assert (len(meter.entries), meter.attempts) == (MAX_ATTEMPTS + 1, 1)


def test_a_member_that_declines_gets_no_more_of_that_epoch_for_a_while() -> None:
    world = Rehearsal()
    committee, epoch = world.draw_committee(), world.roster.epoch
    world.volunteers[committee.dealers[0]].excuse = Outcome.DECLINED
    person = world.ask(committee=committee)
    world.run(10)
    assert len(person.attempts) == 1
    assert not world.core.health.members(committee, world.now_s, epoch)
    assert world.core.health.members(committee, world.now_s, epoch + 1)
