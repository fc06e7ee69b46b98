"""Between asking and being accepted: lost decisions and unfit gateways."""

from unittest import mock

import pytest

from blindpair.base.errors import Refused
from blindpair.client.events import Paused
from blindpair.client.session import Session
from blindpair.gateway.core import Core
from blindpair.ledger.charging import Void
from blindpair.protocol.directory import Directory
from blindpair.protocol.polls import Poll, Reason, Refusal, Submit
from blindpair.protocol.privacy_pass import IssuerKey
from blindpair.protocol.roster import Publication, Roster
from blindpair.protocol.rotation import merged
from tests.support.mishaps import (
    begin,
    close_to,
    close_to_newcomers,
    persist,
    question_of,
    record_of,
    reopen,
    restart,
    send,
    submission,
)
from tests.support.rehearsal import Person, Rehearsal, issuer_key, midway
from tests.support.tokens import mint


def lose_the_decision(world: Rehearsal, is_charged: bool) -> tuple[Person, Core]:
    """Returns the gateway that is left, which is busy."""
    person = world.ask()
    first = world.core_of(person)
    world.run_until(lambda: first.in_flight)
    person.is_cut_off = True
    world.run_until(lambda: world.ledger.records or not is_charged)
    world.down.add(first)
    person.is_cut_off = False
    [other] = (core for core in world.cores.values() if core is not first)
    close_to_newcomers(other)
    return person, other


@pytest.mark.usefixtures("adopted_or_retried")
def test_an_ask_that_was_charged_without_hearing_so_has_the_precedence_of_a_retry() -> None:
    world = Rehearsal(gateways=2)
    person, _ = lose_the_decision(world, is_charged=True)
    world.finish()
    assert person.is_answered, person.request.error
    assert world.ledger.charges == 1


def test_so_has_its_second_try() -> None:
    world = Rehearsal(gateways=2)
    person, other = lose_the_decision(world, is_charged=True)
    world.unreachable.add(other)
    world.finish()
    assert isinstance(person.request.error, Paused)
    assert person.is_punctual(world.rules)
    world.unreachable.clear()
    world.ask_again(person)
    world.finish()
    assert person.is_answered, person.request.error


def test_one_that_finds_not_even_a_spare_seat_keeps_its_token() -> None:
    """It cannot know that it was not charged, so its token stays with this question."""
    world = Rehearsal(gateways=2)
    person, other = lose_the_decision(world, is_charged=False)
    close_to(other, lambda _: True)
    world.finish()
    assert isinstance(person.request.error, Paused)
    assert person.is_punctual(world.rules)
    assert not world.ledger.records
    reopen(other)
    world.ask_again(person)
    world.finish()
    assert person.is_answered, person.request.error
    assert record_of(world).token == person.credit.token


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
    assert world.ledger.records
    world.down.clear()
    world.finish()
    assert world.core_of(person) is other
    assert world.ledger.charges == 1
    assert person.is_answered, person.request.error


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_gateway_that_wakes_or_a_copy_of_a_poll_costs_it_no_second_charge(
    is_restarted: bool,
) -> None:
    world = Rehearsal(gateways=2)
    person, other = lose_the_decision(world, is_charged=False)
    close_to(other, lambda _: True)
    world.finish()
    assert not person.is_refused, "it was called free"
    reopen(other)
    world.down.clear()
    if is_restarted:
        restart(world)
    world.run(5)
    for gateway, poll in person.said:
        world.say(poll, gateway)
        world.run(2)
    world.close()
    world.ask_again(person)
    world.finish()
    assert person.is_answered, person.request.error
    assert world.ledger.charges == 1


@pytest.mark.parametrize("is_heard", [False, True])
@pytest.mark.parametrize("is_made", [False, True])
def test_a_submission_that_a_relay_has_kept_cannot_displace_the_next_question(
    is_heard: bool, is_made: bool
) -> None:
    """The relay either keeps it from the gateway, or lets it be refused and keeps a copy."""
    world, kept = Rehearsal(gateways=2), list[Poll]()
    question = question_of(world)
    person = begin(world, question, 0)
    first = world.core_of(person)

    def keep(poll: Poll) -> Poll:
        if not isinstance(poll.step, Submit) or kept:
            return poll
        kept.append(poll)
        for core in world.cores.values():
            close_to(core, lambda _: True)
        if not is_heard:
            world.unreachable.add(first)
        return poll if is_heard else Poll()

    person.alter_poll = keep
    world.finish()
    world.unreachable = set(world.cores.values()) - {first}
    reopen(first)
    assert question.stop() is None
    again = world.ask()
    world.run_until(lambda: again.text)
    again.is_present = False
    world.run_until(lambda: not (is_made and first.in_flight))
    first.poll(person.holder, kept[0], world.now_s)
    again.is_present = True
    world.finish()
    assert again.is_answered, again.request.error
    [record] = (it for it in world.ledger.records.values() if it.token == again.credit.token)
    assert len(record.entries) == 1, "it was displaced"


@pytest.mark.parametrize("is_dropped", ["the poll", "its reply"])
def test_a_token_that_the_ledger_saw_at_a_forced_move_pays_for_no_other_question(
    is_dropped: str,
) -> None:
    """A relay drops one client's polls, and a replica sees which token is then tried elsewhere."""
    world = Rehearsal(gateways=2)
    question = question_of(world)
    person = begin(world, question, 0)

    def drop(poll: Poll) -> Poll:
        if not isinstance(poll.step, Submit) or world.unreachable:
            return poll
        world.unreachable.add(first := world.core_of(person))
        if is_dropped == "its reply":
            world.without_ledger.add(first)
            first.poll(person.holder, poll, world.now_s)
        for core in world.cores.values():
            close_to(core, lambda _: True)
        return Poll()

    person.alter_poll = drop
    world.finish()
    assert not world.ledger.records
    assert question.stop() is None, "a marked token pays for the next question"


@pytest.mark.parametrize("is_charged", [False, True])
def test_an_ask_that_no_gateway_is_left_to_decide_is_charged_exactly_once(is_charged: bool) -> None:
    """Its client sees the same whether it was charged or not, and need not know."""
    world = Rehearsal(gateways=2)
    person, other = lose_the_decision(world, is_charged)
    world.down.add(other)
    world.finish()
    assert isinstance(person.request.error, Paused)
    assert person.is_punctual(world.rules)
    restart(world)
    persist(world, person)
    assert person.is_answered, person.request.error
    assert record_of(world).token == person.credit.token


def test_an_outage_that_outlasts_its_client_costs_it_nothing() -> None:
    world = Rehearsal()
    person = world.ask()
    world.run_until(lambda: world.core.in_flight)
    world.ledger.is_up = False
    world.run_until(lambda: person.request.is_over)
    assert isinstance(person.request.error, Paused)
    world.ledger.is_up = True
    world.close()
    world.ask_again(person)
    world.finish()
    assert person.is_answered, person.request.error
    assert world.ledger.charges == 1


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


@pytest.mark.usefixtures("adopted_or_retried")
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
    key = world.ask(16).session.route.gateway.key
    ours = world.cores[key] = world.new_core(key, late)
    world.finish()
    world.roster = world.federation.roster(2)
    world.directory.add_roster(world.roster.signed)
    person = world.ask()
    world.run(1.5)
    late.add_roster(world.roster.signed)
    world.finish()
    assert person.is_answered, person.request.error
    assert world.core_of(person) is ours


def test_a_token_that_was_refused_as_unknown_is_not_charged_once_its_key_is_known() -> None:
    """A relay keeps the submission until the gateway has caught up with the registries."""
    world, newer = Rehearsal(), IssuerKey.generate()
    keys = (*world.federation.publication.token_keys, newer.public.encoded)
    world.federation.publication = Publication(keys)
    world.roster = Roster(
        world.federation.config, world.federation.sign(world.federation.listing())
    )
    person = world.ask(credit=mint(newer))
    world.finish()
    assert person.is_refused
    world.directory.add_roster(world.federation.roster(2).signed)
    world.run(2)
    for _, poll in person.said:
        world.say(poll)
    world.finish()
    assert not world.ledger.records, "the client was told that it was refused, and is charged"
    again = world.ask(credit=person.credit)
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
    assert person.is_answered, person.request.error


def retire_the_token_key(world: Rehearsal) -> None:
    keys = (IssuerKey.generate().public.encoded,)
    world.federation.publication = merged(world.federation.publication, Publication(keys, b"", 1))
    world.directory.add_roster(world.federation.roster(2).signed)


@pytest.mark.parametrize("client_hears", [False, True])
@pytest.mark.parametrize("lost", ["nothing", "host", "gateway"])
@pytest.mark.usefixtures("adopted_or_retried")
def test_a_paid_answer_outlives_the_retirement_of_its_tokens_key(
    lost: str, client_hears: bool
) -> None:
    world = Rehearsal()
    person = midway(world)
    retire_the_token_key(world)
    if client_hears:
        world.roster = world.directory.newest
    if lost == "host":
        world.kill(world.committee_of(person)[0])
    elif lost == "gateway":
        world.down.add(world.core)
        restart(world)
    world.finish()
    assert person.is_answered, person.request.error


@pytest.mark.parametrize("is_retired", [False, True])
@pytest.mark.usefixtures("adopted_or_retried")
def test_so_does_a_second_try_once_the_earlier_rosters_are_forgotten(is_retired: bool) -> None:
    """A wallet starts no question under a key in its last day, but a key can be retired early."""
    world = Rehearsal()
    person = midway(world)
    person.request.stop("it was interrupted")
    world.run(5)
    if is_retired:
        retire_the_token_key(world)
    else:
        world.directory.add_roster(world.federation.roster(2).signed)
    del world.directory.rosters[world.roster.epoch]
    restart(world)
    world.roster = world.directory.newest
    world.ask_again(person)
    world.finish()
    assert person.is_answered, person.request.error
    assert world.ledger.charges == 1


def test_a_retry_gets_nothing_once_its_record_has_been_folded() -> None:
    """Although the gateway still has the roster with that key."""
    world = Rehearsal()
    person = midway(world)
    retire_the_token_key(world)
    world.ledger.floor = 1
    world.ledger.records.clear()
    world.kill(world.committee_of(person)[0])
    world.finish()
    assert Refusal(Reason.TOKEN_EXPIRED) in [reply.decision for reply in person.replies]
    assert not world.ledger.records


@pytest.mark.parametrize("number", [0, 1])
def test_a_retired_key_admits_no_question_though_it_is_called_a_retry(number: int) -> None:
    world = Rehearsal()
    retire_the_token_key(world)
    send(world, submission(world, mint(issuer_key()), number))
    world.finish()
    assert not world.ledger.records
    assert not world.sent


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
    assert not world.ledger.records, "the client was told that it was refused, and is charged"


def test_a_full_ledger_has_newcomers_refused_and_finishes_what_is_paid():
    world = Rehearsal()
    paid = world.ask()
    core = world.core_of(paid)
    world.run_until(lambda: paid.request.output)
    saved, turned_away = core.saved, []

    def when_full(save, found, *rest):
        charges = [token for token, use in save.uses.items() if use.entry.ticket.number == 0]
        turned_away.extend(charges)
        saved(save, found | dict.fromkeys(charges, Void.NO_ROOM), *rest)

    with mock.patch.object(core, "saved", when_full):
        world.ask()
        world.run_until(lambda: turned_away)
        second = world.ask()
        world.run_until(lambda: second.request.is_over)
        assert isinstance(second.request.error, Refused)
        assert not second.request.book.has_signed
        world.finish()
    assert paid.is_answered


def test_an_asker_leaves_a_gateway_whose_ledger_takes_only_empty_batches():
    """As the gates do if its clock is fast."""
    world = Rehearsal(gateways=2)
    person = world.ask()
    sick, save = world.core_of(person), world._save
    late = []
    world._save = lambda core, it: late.append(it) if core is sick and it.uses else save(core, it)
    world.run_until(lambda: person.request.is_over)
    assert late
    assert person.is_answered
    assert world.ledger.charges == 1
