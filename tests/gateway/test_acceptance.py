"""Between asking and being accepted: lost decisions, second opinions, and unfit gateways."""

import os
from unittest import mock

import pytest
from msgspec.structs import replace

from blindpair.base.errors import Refused
from blindpair.base.signing import Signer
from blindpair.client.attempt import Query
from blindpair.client.events import Accepted, Unconfirmed
from blindpair.client.question import Question
from blindpair.client.request import State
from blindpair.client.session import Session
from blindpair.client.shortlist import Shortlist
from blindpair.gateway.core import Core
from blindpair.gateway.strikes import MOST_STRIKES
from blindpair.protocol.directory import Directory
from blindpair.protocol.polls import Poll, Reason, Refusal, Submit, companion_pass
from blindpair.protocol.privacy_pass import IssuerKey
from blindpair.protocol.roster import Publication
from tests.gateway.test_new_model import begin
from tests.support.known_bugs import known_bug
from tests.support.rehearsal import Person, Rehearsal, issuer_key, midway
from tests.support.tokens import mint


def close_to_newcomers(core: Core) -> None:
    decide = core._refusal_for_any_committee
    core._refusal_for_any_committee = lambda ask, *more: (  # type: ignore[method-assign]
        decide(ask, *more) if ask.is_retry else Refusal(Reason.BUSY, 5)
    )


def reopen(core: Core) -> None:
    del core._refusal_for_any_committee


def lose_the_decision(world: Rehearsal, is_charged: bool) -> tuple[Person, Core]:
    """Returns the gateway that is left, which is busy."""
    person = world.ask()
    first = world.core_of(person)
    world.run_until(lambda: first.in_flight)
    person.is_cut_off = True
    world.run_until(lambda: world.ledger.meters or not is_charged)
    world.down.add(first)
    person.is_cut_off = False
    [other] = (core for core in world.cores.values() if core is not first)
    close_to_newcomers(other)
    return person, other


def test_an_ask_that_was_charged_without_hearing_so_has_the_precedence_of_a_retry() -> None:
    world = Rehearsal(gateways=2)
    person, _ = lose_the_decision(world, is_charged=True)
    world.finish()
    assert person.is_answered, person.request.error
    assert len(world.ledger.meters) == 1


def test_so_has_its_second_try() -> None:
    world = Rehearsal(gateways=2)
    person, other = lose_the_decision(world, is_charged=True)
    world.unreachable.add(other)
    world.finish()
    assert isinstance(person.request.error, Unconfirmed)
    assert person.is_punctual(world.rules)
    world.unreachable.clear()
    person.request.resume(person.request.credit, world.now_s)
    world.finish()
    assert person.is_answered, person.request.error


def test_one_that_was_not_charged_gains_nothing_and_keeps_its_token() -> None:
    world = Rehearsal(gateways=2)
    person, other = lose_the_decision(world, is_charged=False)
    world.finish()
    assert person.is_refused
    assert person.is_punctual(world.rules)
    assert not world.ledger.meters
    reopen(other)
    person.request.resume(person.request.credit, world.now_s)
    world.finish()
    assert person.is_answered, person.request.error


def test_it_is_accepted_if_room_comes_in_time() -> None:
    world = Rehearsal(gateways=2)
    person, other = lose_the_decision(world, is_charged=False)
    world.unreachable.add(other)
    world.run(30)
    world.unreachable.clear()
    reopen(other)
    world.finish()
    assert person.is_answered, person.request.error


def test_it_is_served_if_the_lost_gateway_comes_back_and_charges() -> None:
    """After its client has moved, and before the other has asked the ledger."""
    world = Rehearsal(gateways=2)
    person, other = lose_the_decision(world, is_charged=False)
    world.run_until(lambda: other.in_flight)
    world.down = {other}
    world.run(1.5)
    assert world.ledger.meters
    world.down.clear()
    world.finish()
    assert world.core_of(person) is other
    assert len(world.ledger.meters) == 1
    assert person.is_answered, person.request.error


def test_an_ask_whose_decision_was_lost_is_refused_for_free() -> None:
    world = Rehearsal(gateways=2)
    person, _ = lose_the_decision(world, is_charged=False)
    world.finish()
    assert person.is_refused, "it was not called free"


@pytest.mark.parametrize("is_restarted", [False, True])
def test_neither_a_gateway_that_wakes_nor_a_copy_of_a_poll_can_then_charge_it(
    is_restarted: bool,
) -> None:
    world = Rehearsal(gateways=2)
    person, other = lose_the_decision(world, is_charged=False)
    world.finish()
    reopen(other)
    world.down.clear()
    if is_restarted:
        world.cores = {key: world.new_core() for key in world.cores}
    world.run(5)
    for gateway, poll in person.said:
        world.say(poll, gateway)
        world.run(2)
    world.close()
    assert person.is_refused
    assert not world.ledger.meters


def test_its_token_pays_for_another_question_which_the_first_cannot_displace() -> None:
    world = Rehearsal(gateways=2)
    person = world.ask()
    lost = world.core_of(person)
    [other] = (core for core in world.cores.values() if core is not lost)
    person.alter_poll = lambda poll: (
        replace(poll, step=replace(poll.step, number=poll.step.number + 5))
        if isinstance(poll.step, Submit)
        else poll
    )
    world.run_until(lambda: lost.in_flight)
    world.down.add(lost)
    close_to_newcomers(other)
    world.finish()
    assert person.is_refused
    reopen(other)
    again = world.ask(credit=person.request.credit)
    world.run_until(lambda: again.text)
    world.down.clear()
    world.finish()
    assert again.is_answered, again.request.error
    [meter] = world.ledger.meters.values()
    assert len(meter.entries) == len(again.attempts) == 1


def replay_into_the_next_question(*, is_retry: bool, is_made: bool) -> None:
    """The ledger refuses the copy, but a gateway withdraws the attempt before it asks."""
    world, kept = Rehearsal(gateways=2), list[Poll]()
    person = world.ask()

    def keep(poll: Poll) -> Poll:
        if isinstance(poll.step, Submit) and not kept:
            kept.append(replace(poll, step=replace(poll.step, number=5, is_retry=is_retry)))
            world.unreachable.add(world.core_of(person))
            for core in world.cores.values():
                close_to_newcomers(core)
            return Poll()
        return poll

    person.alter_poll = keep
    world.finish()
    assert person.is_refused
    [first] = world.unreachable
    world.unreachable = set(world.cores.values()) - {first}
    reopen(first)
    again = world.ask(credit=person.request.credit)
    world.run_until(lambda: again.text)
    again.is_present = False
    world.run_until(lambda: not (is_made and first.in_flight))
    first.poll(again.holder, kept[0], world.now_s)
    again.is_present = True
    world.finish()
    assert again.is_answered, again.request.error
    [meter] = world.ledger.meters.values()
    assert len(meter.entries) == 1, "it was displaced"


@pytest.mark.parametrize("is_made", [False, True])
def test_nor_can_a_retry_of_the_first_that_a_relay_has_kept(is_made: bool) -> None:
    replay_into_the_next_question(is_retry=True, is_made=is_made)


@known_bug("N-admission-1", "it was displaced")
def test_nor_can_a_submission_that_was_no_retry() -> None:
    replay_into_the_next_question(is_retry=False, is_made=False)


@known_bug("N-admission-2", "a marked token pays for the next question")
def test_a_token_that_the_ledger_saw_at_a_forced_move_pays_for_no_other_question() -> None:
    """A relay drops one client's polls, and a replica sees which token is then tried elsewhere."""
    world = Rehearsal(gateways=2)
    shortlist = Shortlist(world.roster, bytes(32))
    question = Question(Query(world.model, "why", 1, 300), 1, shortlist, os.urandom)
    [person] = begin(world, question, 0)

    def drop(poll: Poll) -> Poll:
        if not isinstance(poll.step, Submit) or world.unreachable:
            return poll
        world.unreachable.add(world.core_of(person))
        for core in world.cores.values():
            close_to_newcomers(core)
        return Poll()

    person.alter_poll = drop
    world.finish()
    marked = {write.token for _, batch in world.ledger.batches for write in batch}
    assert (len(marked), world.ledger.meters) == (1, {})
    world.unreachable.clear()
    for core in world.cores.values():
        reopen(core)
    [credit] = question.stop() or [mint(issuer_key())]
    again = world.ask(credit=credit)
    world.finish()
    assert again.is_answered, again.request.error
    assert marked.isdisjoint(world.ledger.meters), "a marked token pays for the next question"


def test_only_the_ledger_calls_a_token_uncharged() -> None:
    """A gateway that has tired of a token repeats its last refusal, and writes nothing."""
    world = Rehearsal()
    credit = mint(issuer_key())
    for _ in range(MOST_STRIKES + 2):
        person = world.ask(credit=credit)
        person.alter_poll = lambda poll: replace(poll, step=replace(poll.step, is_retry=True))  # type: ignore[type-var]
        world.run_until(lambda: any(isinstance(it.decision, Refusal) for it in person.replies))  # noqa: B023
        person.is_present = False
    reasons = [each.replies[-1].decision.reason for each in world.people]  # type: ignore[union-attr]
    assert reasons == [Reason.UNCHARGED] * MOST_STRIKES + [Reason.STALE] * 2


@known_bug("O7", "neither accepted nor refused")
def test_an_ask_is_decided_though_no_gateway_is_left_to_ask() -> None:
    """Its client sees the same whether it was charged or not, so no fix exists."""
    for is_charged in (False, True):
        world = Rehearsal(gateways=2)
        person, other = lose_the_decision(world, is_charged)
        world.down.add(other)
        world.finish()
        assert person.is_refused != is_charged, "neither accepted nor refused"


def test_an_attempt_that_is_counted_after_its_client_has_left_uses_none_of_the_token() -> None:
    world = Rehearsal()
    person = world.ask()
    world.run_until(lambda: world.core.in_flight)
    world.ledger.is_up = False
    world.run(60)
    assert isinstance(person.request.error, Unconfirmed)
    world.ledger.is_up = True
    assert not world.close()
    person.request.resume(person.request.credit, world.now_s)
    world.finish()
    assert person.is_answered, person.request.error


def test_an_answer_that_is_accepted_late_is_remembered_and_polled_for_to_its_deadline() -> None:
    world = Rehearsal()
    world.set_pace(0.1)
    person = world.ask()
    world.run_until(lambda: world.core.in_flight)
    world.ledger.is_up = False
    world.run(40)
    world.ledger.is_up = True
    world.run_until(lambda: len(person.text) > 250)
    person.is_cut_off = True
    world.run(person.accepted_at_s + 82 - world.now_s)  # type: ignore[operator]
    assert not person.request.is_over
    person.is_cut_off = False
    world.finish()
    assert person.is_answered, person.request.error
    assert len(person.attempts) == 1
    idle = Session(world.roster, world.random, person.asked_at_s)
    assert person.asked_at_s + person.took_s < person.session.ends_at_s == idle.ends_at_s


def ask_twice(world: Rehearsal) -> tuple[Question, list[Person]]:
    shortlist = Shortlist(world.roster, bytes(32))
    question = Question(Query(world.model, "why", 1, 300), 2, shortlist, os.urandom)
    return question, begin(world, question, 0)


def test_the_first_opinion_brings_the_second_in_though_the_gateway_has_filled() -> None:
    world = Rehearsal(volunteers=40)
    _, (first, second) = ask_twice(world)
    second.alter_poll = lambda poll: Poll() if poll.fetch and not world.ledger.meters else poll
    world.run_until(lambda: world.core.in_flight)
    close_to_newcomers(world.core)
    world.run_until(lambda: world.ledger.meters)
    assert Accepted() not in first.events
    world.finish()
    assert (first.is_answered, second.is_answered) == (True, True)
    assert (first.events + second.events).count(Accepted()) == len(world.ledger.meters) == 2


def test_one_admission_brings_in_one_more_like_it_and_that_one_none() -> None:
    world = Rehearsal(volunteers=40)
    first = midway(world)
    close_to_newcomers(world.core)

    def follow(leader: Person, tokens: int = 300, left_s: int = 88) -> Person:
        beside = companion_pass(leader.request.credit.token)
        person, said = world.ask(tokens), {"beside": beside, "left_s": left_s}
        person.alter_poll = lambda poll: replace(poll, step=replace(poll.step, **said))  # type: ignore[type-var]
        world.run_until(lambda: person.request.is_over or person.text)
        return person

    assert follow(first, tokens=350).is_refused
    assert follow(first, left_s=60).is_refused
    second = follow(first)
    assert [each.is_refused for each in (second, follow(first), follow(second))] == [0, 1, 1]


def test_without_a_second_committee_the_first_is_never_asked() -> None:
    world = Rehearsal(volunteers=6)
    question, _ = ask_twice(world)
    world.finish()
    with pytest.raises(Refused):
        question.next_piece()
    assert not world.ledger.meters
    assert len(question.stop()) == 2


def test_an_answer_leaves_a_gateway_whose_links_are_cut_and_not_closed() -> None:
    world = Rehearsal(gateways=2)
    person = midway(world)
    cut_off, tell = world.core_of(person), world.tell
    world.tell = lambda core, *said: None if core is cut_off else tell(core, *said)  # type: ignore[method-assign]
    world.run(15)
    assert world.core_of(person) is not cut_off
    world.finish()
    assert person.is_answered, person.request.error


def test_nobody_moves_if_the_volunteers_are_lost_to_every_gateway() -> None:
    world = Rehearsal(gateways=2)
    person = midway(world)
    ours = world.core_of(person)
    for volunteer in world.volunteers.values():
        world.kill(volunteer)
    for _ in range(30):
        world.run(1)
        assert world.core_of(person) is ours
    assert ours.status.lacks_pairs


def test_a_relay_that_is_first_with_a_roster_moves_nobody_and_has_nobody_refused() -> None:
    world = Rehearsal(gateways=2)
    late = Directory(world.federation.config)
    late.add_roster(world.roster.signed)
    ours = world.cores[world.ask(16).session.route.gateway.key] = Core(late, world.random)
    world.finish()
    world.roster = world.federation.roster(2)
    world.directory.add_roster(world.roster.signed)
    person = world.ask()
    world.run(1.5)
    late.add_roster(world.roster.signed)
    world.finish()
    assert person.is_answered, person.request.error
    assert world.core_of(person) is ours


def test_a_member_of_the_first_committee_cannot_take_the_second_opinions_place() -> None:
    """It knows the first half's manifest and holder key, and has a credit token of its own."""
    world = Rehearsal(volunteers=40)
    _, (first, second) = ask_twice(world)
    second.alter_poll = lambda poll: Poll() if poll.fetch else poll
    world.run_until(lambda: world.sent)
    close_to_newcomers(world.core)
    for known in (first.attempts[-1].manifest, first.holder):
        thief = world.ask()
        thief.alter_poll = lambda poll: replace(poll, step=replace(poll.step, beside=known))  # type: ignore[type-var]  # noqa: B023
        world.run_until(lambda: thief.request.is_over or thief.text)  # noqa: B023
        assert thief.is_refused
    second.alter_poll = lambda poll: poll
    world.finish()
    assert second.is_answered, second.request.error


def test_the_second_opinion_keeps_its_place_if_it_loses_a_member_in_the_queue() -> None:
    world = Rehearsal(volunteers=40)
    _, (_, second) = ask_twice(world)
    second.alter_poll = lambda poll: Poll() if poll.fetch and not world.ledger.meters else poll
    world.run_until(lambda: world.core.in_flight)
    close_to_newcomers(world.core)
    world.run_until(lambda: len(world.core.in_flight) == 2)
    world.core.lose(world.committee_of(second)[0].key, world.now_s)
    world.finish()
    assert second.is_answered, second.request.error


def test_it_keeps_its_place_if_the_first_has_had_to_retry() -> None:
    world = Rehearsal(volunteers=40)
    _, (first, second) = ask_twice(world)
    second.alter_poll = lambda poll: Poll() if poll.fetch else poll
    world.run_until(lambda: world.sent)
    close_to_newcomers(world.core)
    world.core.lose(world.committee_of(first)[0].key, world.now_s)
    world.run_until(lambda: len(first.text) > 50)
    assert len(first.attempts) == 2
    second.alter_poll = lambda poll: poll
    world.finish()
    assert second.is_answered, second.request.error


def test_a_second_opinion_is_whole_though_its_gateway_dies_between_the_halves() -> None:
    world = Rehearsal(volunteers=40, gateways=2)
    _, (first, second) = ask_twice(world)
    lost, other = world.cores.values()
    close_to_newcomers(other)
    second.alter_poll = lambda poll: Poll() if poll.fetch and lost not in world.down else poll
    world.run_until(lambda: first.text)
    world.down.add(lost)
    world.finish()
    told = second.request.error
    assert second.is_answered, f"{len(world.ledger.meters)} charged, and told: {told}"


def test_retries_bring_in_only_a_few_second_opinions_in_one_deadline() -> None:
    world = Rehearsal(volunteers=80, gateways=2)
    leaders = [world.ask() for _ in range(10)]
    world.run_until(lambda: all(each.text for each in leaders))
    lost = world.core_of(leaders[0])
    [other] = (each for each in world.cores.values() if each is not lost)
    close_to_newcomers(other)
    world.down.add(lost)
    world.run_until(lambda: sum(bool(it.ordinal) for it in other.attempts.values()) == 10)
    guests = [world.ask() for _ in leaders]
    for guest, leader in zip(guests, leaders, strict=True):
        beside = companion_pass(leader.request.credit.token)
        guest.alter_poll = lambda poll, beside=beside: replace(  # type: ignore[misc]
            poll, step=poll.step and replace(poll.step, beside=beside)
        )
    world.finish()
    assert sum(each.is_answered for each in guests) == 8
    assert sum(each.is_refused for each in guests) == 2


def test_a_second_opinion_is_whole_though_its_gateway_dies_after_the_first_half() -> None:
    """The first half has nothing to retry, so the next gateway has only the first one's word."""
    world = Rehearsal(volunteers=40, gateways=2)
    _, (first, second) = ask_twice(world)
    lost, other = world.cores.values()
    close_to_newcomers(other)
    second.alter_poll = lambda poll: Poll() if poll.fetch and lost not in world.down else poll
    world.run_until(lambda: first.is_answered)
    world.down.add(lost)
    world.finish()
    told = second.request.error
    assert second.is_answered, f"{len(world.ledger.meters)} charged, and told: {told}"


def test_an_endorsement_brings_in_one_token_and_only_a_recent_gateways_does() -> None:
    world = Rehearsal(volunteers=40)
    leaders = [world.ask(16) for _ in range(2)]
    world.finish()
    good, late = (
        companion_pass(each.request.credit.token) + max(it.endorsement for it in each.replies)
        for each in leaders
    )
    world.cores = {key: world.new_core() for key in world.cores}
    world.run(2)
    close_to_newcomers(world.core)

    def gets_in(beside: bytes) -> bool:
        person = world.ask(16)
        person.alter_poll = lambda poll: replace(poll, step=replace(poll.step, beside=beside))  # type: ignore[type-var]
        world.finish()
        return person.is_answered

    stranger, epoch = Signer.generate(), good[32:40]
    signed = stranger.public + stranger.sign("endorsement", good[:32], epoch)
    for bad in (good[:32], good[:-1], good[:40] + signed, late[:32] + good[32:]):
        assert not gets_in(bad)
    assert [gets_in(good), gets_in(good)] == [True, False]
    world.directory.add_roster((newer := world.federation.roster(2)).signed)
    del world.directory.rosters[world.roster.epoch]
    world.roster = newer
    assert not gets_in(late)


@known_bug("O8", "1 charged, and told: ")
def test_a_second_opinion_is_whole_though_its_second_half_finds_no_committee() -> None:
    """Between its offer and its submission, all are lost who may serve it."""
    world = Rehearsal(volunteers=40)
    _, (first, second) = ask_twice(world)
    second.alter_poll = lambda poll: Poll() if poll.fetch else poll
    world.run_until(lambda: first.text)
    for volunteer in world.volunteers.values():
        if volunteer not in world.committee_of(first):
            world.kill(volunteer)
    second.alter_poll = lambda poll: poll
    world.finish()
    charged, told = len(world.ledger.meters), second.request.error
    assert charged != 1, f"{charged} charged, and told: {told}"


def test_a_token_that_was_refused_as_unknown_is_not_charged_once_its_key_is_known() -> None:
    """A relay keeps the submission until the gateway has caught up with the registries."""
    world, newer = Rehearsal(), IssuerKey.generate()
    person = world.ask(credit=mint(newer))
    world.finish()
    assert person.is_refused
    keys = (*world.federation.publication.token_keys, newer.public.encoded)
    world.federation.publication = Publication(keys)
    world.directory.add_roster(world.federation.roster(2).signed)
    world.run(2)
    for _, poll in person.said:
        world.say(poll)
    world.finish()
    assert not world.ledger.meters, "the client was told that it was refused, and is charged"
    again = world.ask(credit=person.request.credit)
    world.finish()
    assert again.is_answered, again.request.error


def test_a_new_token_key_puts_no_submission_in_doubt() -> None:
    world = Rehearsal()
    person = world.ask()
    world.run_until(lambda: person.attempts)
    keys = (*world.federation.publication.token_keys, IssuerKey.generate().public.encoded)
    world.federation.publication = Publication(keys)
    world.directory.add_roster(world.federation.roster(2).signed)
    close_to_newcomers(world.core)
    world.finish()
    assert person.is_refused, person.request.error


def retire_the_token_key(world: Rehearsal) -> None:
    keys = (IssuerKey.generate().public.encoded,)
    world.federation.publication = Publication(keys, token_key_floor=1)
    world.directory.add_roster(world.federation.roster(2).signed)


@pytest.mark.parametrize("lost", ["host", "gateway"])
def test_a_paid_answer_outlives_the_retirement_of_its_tokens_key(lost: str) -> None:
    world = Rehearsal()
    person = midway(world)
    retire_the_token_key(world)
    if lost == "host":
        world.kill(world.committee_of(person)[0])
    else:
        world.down.add(world.core)
        world.cores[world.gateways[0].key] = world.new_core()
    world.finish()
    assert person.is_answered, person.request.error


@pytest.mark.parametrize(
    "is_retired", [False, pytest.param(True, marks=known_bug("N-credit-7", "buys no more"))]
)
def test_so_does_a_second_try_once_the_earlier_rosters_are_forgotten(is_retired: bool) -> None:
    world = Rehearsal()
    person = midway(world)
    person.request.stop("it was interrupted")
    world.run(5)
    if is_retired:
        retire_the_token_key(world)
    world.directory.add_roster(world.federation.roster(2).signed)
    del world.directory.rosters[world.roster.epoch]
    world.cores[world.gateways[0].key] = world.new_core()
    person.request._shortlist = Shortlist(world.directory.newest, bytes(32))
    person.request.resume(person.request.credit, world.now_s)
    world.finish()
    assert person.is_answered, person.request.error


def test_a_retry_gets_nothing_once_the_ledgers_floor_has_passed_its_key() -> None:
    """As after a restore, although the gateway still has the roster with that key."""
    world = Rehearsal()
    person = midway(world)
    retire_the_token_key(world)
    world.ledger.floor = 1
    world.kill(world.committee_of(person)[0])
    world.finish()
    assert person.request.state is State.SPENT
    assert [len(each.entries) for each in world.ledger.meters.values()] == [1]


@pytest.mark.parametrize("state", [State.UNSPENT, State.CHARGED])
def test_a_retired_key_admits_no_question_though_it_is_called_a_retry(state: State) -> None:
    world = Rehearsal()
    retire_the_token_key(world)
    person = world.ask()
    person.request.state = state
    world.finish()
    assert not world.ledger.meters
    assert not person.text


def test_nor_is_one_that_was_refused_for_its_model_once_that_is_known() -> None:
    """A gateway that has just restarted may get the newest roster before the earlier ones."""
    world = Rehearsal()
    person = world.ask()
    with mock.patch.object(world.directory, "config_of_model", return_value=None):
        world.finish()
    assert person.is_refused
    for _, poll in person.said:
        world.say(poll)
    world.finish()
    assert not world.ledger.meters, "the client was told that it was refused, and is charged"
