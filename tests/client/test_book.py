"""An honest asker never loses its credit token, and never pays twice, whatever gateways say."""

import itertools
from random import Random

import pytest
from msgspec.structs import replace

from blindpair.base.errors import Refused
from blindpair.client.events import BadToken, Paused
from blindpair.client.query import Query
from blindpair.client.shortlist import FAILED_REST_S
from blindpair.protocol import tickets
from blindpair.protocol.polls import Poll, Reason, Refusal, Reply, Submit
from blindpair.protocol.privacy_pass import IssuerKey
from blindpair.protocol.roster import Publication, Roster
from blindpair.protocol.tickets import NotNow, Ticket
from blindpair_lab.cheating.fisher import OFFER, TRICKS, Fisher
from tests.support.person import Person
from tests.support.tokens import mint
from tests.web.world import World


@pytest.fixture(scope="module")
def world() -> World:
    return World(volunteers=120, operators=120)


@pytest.mark.parametrize(
    "trick", ["forces retries", "says a ticket is used", "says the book is empty"]
)
def test_a_lying_gateway_collects_only_tickets_that_have_opened(world: World, trick: str) -> None:
    person = Person(world)
    while person.now_s < 300:
        assert isinstance(person.ask(TRICKS[trick]), Paused)
    first_at_s = min(person.signed.values())
    for ticket, at_s in person.signed.items():
        assert at_s - first_at_s >= tickets.OPENS_AFTER_S[ticket.number]
    assert max(ticket.number for ticket in person.signed) == 8

    assert person.ask() is None  # at once, since the liar's numbers are not believed
    assert person.drawn == person.honest.charges == 1


@pytest.mark.parametrize("seed", range(40))
def test_after_any_trouble_the_answer_comes_on_one_charge(world: World, seed: int) -> None:
    """The liar writes whatever it is shown, or not, and then says anything. Replies get lost."""
    person, fisher, dice = Person(world), Fisher(seed), Random(seed)
    lying, trouble_s = dice.random(), dice.choice([10, 60, 200])

    def gateway(poll: Poll) -> Reply:
        if person.now_s > trouble_s:
            return person.honest.say(poll)
        if dice.random() < 0.1:
            person.gateway = dice.choice(world.gateways)
        if poll.fetch and dice.random() < 0.3:
            person.honest.lost.add(poll.fetch.manifest)
        truth = person.honest.say(poll) if dice.random() < 0.7 else Reply()
        return fisher.say(poll) if dice.random() < lying else truth

    while error := person.ask(gateway):
        assert isinstance(error, Paused | Refused)
        assert person.now_s < tickets.OPENS_AFTER_S[tickets.open_by(trouble_s)] + 60
    assert person.drawn == person.honest.charges == 1


def test_a_pause_says_when_the_next_ticket_opens(world: World) -> None:
    person = Person(world)

    def lose_all(poll: Poll) -> Reply:
        person.honest.lost |= person.honest.accepted.keys()
        return person.honest.say(poll)

    person.honest.pace = 1
    while len(person.honest.accepted) < 9:
        error = person.ask(lose_all)
    assert isinstance(error, Paused)
    signed_at_s = min(person.signed.values()) - 1  # a poll before it left
    assert person.now_s + error.retry_after_s == signed_at_s + 512
    person.now_s, person.honest.pace = person.now_s + int(error.retry_after_s), 20
    assert person.ask() is None
    assert person.honest.charges == 1


def test_a_committee_that_failed_is_rested_so_that_tickets_last(world: World) -> None:
    person, last_at_s = Person(world), dict[object, int]()

    def lose_all(poll: Poll) -> Reply:
        person.honest.lost |= person.honest.accepted.keys()
        return person.honest.say(poll)

    assert isinstance(person.ask(lose_all), Paused)
    [record] = person.honest.records.values()
    assert len(record.entries) == 7
    for ticket in (entry.ticket for entry in record.entries):
        assert person.signed[ticket] - last_at_s.get(ticket.members, -99) > FAILED_REST_S
        last_at_s[ticket.members] = person.signed[ticket]


@pytest.mark.parametrize("first", [Reply(), Reply(None, NotNow(0)), Reply(None, OFFER)])
def test_a_token_that_the_ledger_may_have_seen_pays_for_no_other_question(
    world: World, first: Reply
) -> None:
    person = Person(world)
    replies = iter([Reply(None, OFFER), first])
    busy = Reply(None, Refusal(Reason.BUSY, 5))
    assert isinstance(person.ask(lambda _: next(replies, busy)), Paused)
    assert not person.returned


def test_a_token_that_was_refused_and_charged_all_the_same_still_buys_its_answer(
    world: World,
) -> None:
    person = Person(world)

    def charge_and_refuse(poll: Poll) -> Reply:
        reply = person.honest.say(poll)
        return Reply(None, Refusal(Reason.BUSY)) if isinstance(poll.step, Submit) else reply

    assert isinstance(person.ask(charge_and_refuse), Paused)
    assert not person.returned
    assert person.ask() is None
    assert person.drawn == person.honest.charges == 1


def share_a_token(world: World, first: Person, second: Person) -> None:
    """As copies of a wallet do, or one to which 0.5.0 gave a token back that had signed."""
    first.returned, second.returned = [credit := mint(world.issuer_key)], [credit]


@pytest.mark.parametrize("trick", ["says a ticket is used", "forces retries", "stalls"])
def test_a_token_that_was_charged_behind_its_holders_back_serves_no_second_question(
    world: World, trick: str
) -> None:
    """The liar has the second question skip ticket 0, whose refusal would have given it away."""
    first, second = Person(world), Person(world)
    second.honest.records = first.honest.records
    share_a_token(world, first, second)

    def charge_and_refuse(poll: Poll) -> Reply:
        reply = first.honest.say(poll)
        return Reply(None, Refusal(Reason.BUSY)) if isinstance(poll.step, Submit) else reply

    def skip_ticket_0(poll: Poll) -> Reply:
        if not isinstance(poll.step, Submit) or poll.step.ticket.number:
            return second.honest.say(poll)
        is_first = second.signed[poll.step.ticket] == second.now_s
        return TRICKS[trick](poll) if is_first else Reply(None, Refusal(Reason.BUSY))

    assert isinstance(first.ask(charge_and_refuse), Paused)
    is_falsely_accepted = trick == "forces retries"  # It then keeps a token that is of no use.
    assert isinstance(second.ask(skip_ticket_0), BadToken if "is used" in trick else Paused)
    assert isinstance(second.ask(), Paused) == is_falsely_accepted
    assert {len(record.entries) for record in second.honest.records.values()} == {1}


def test_a_copys_unsaved_ticket_cannot_make_a_question_pay_twice(world: World) -> None:
    first, second = Person(world), Person(world)
    share_a_token(world, first, second)
    replies = iter([Reply(None, OFFER)])
    assert isinstance(first.ask(lambda _: next(replies, Reply(None, Refusal(Reason.BUSY)))), Paused)
    [kept] = first.signed

    def show_it(poll: Poll) -> Reply:
        return Reply(None, NotNow(1, 0, kept) if isinstance(poll.step, Submit) else OFFER)

    assert isinstance(second.ask(second.midway(show_it)), Paused)
    assert second.ask() is None
    assert (second.drawn, second.honest.charges) == (0, 1)


def test_a_copied_token_is_dropped_on_proof_and_never_joins_two_questions(world: World) -> None:
    credit = mint(world.issuer_key)
    first, second = Person(world), Person(world)
    first.returned, second.returned, second.honest.records = [credit], [credit], {}
    first.honest.records = second.honest.records
    assert first.ask() is None
    assert isinstance(second.ask(), BadToken)
    assert not second.returned
    assert second.ask() is None
    assert [len(record.entries) for record in second.honest.records.values()] == [1, 1]


def test_no_false_proof_makes_a_client_drop_its_token(world: World) -> None:
    person, stranger = Person(world), mint(world.issuer_key).holder

    def lie(poll: Poll) -> Reply:
        if not isinstance(poll.step, Submit):
            return Reply(None, OFFER)
        own = poll.step.ticket
        proofs = (Ticket.signed(stranger, 0, 300, own.members), replace(own, mark=bytes(8)))
        return Reply(None, NotNow(1, 0, (*proofs, own)[len(person.committees) % 3]))

    assert isinstance(person.ask(lie), Paused)
    assert person.ask() is None
    assert person.drawn == 1


@pytest.mark.parametrize("is_refused", [True, False])
@pytest.mark.parametrize("has_keys", [True, False])
def test_only_a_roster_that_has_retired_its_key_drops_a_token(
    world: World, has_keys: bool, is_refused: bool
) -> None:
    """And one that has paid is kept for as long as its gateway goes on with the answer."""
    person = Person(world)
    keys = (IssuerKey.generate().public.encoded,) if has_keys else ()
    listing = replace(world.listing, epoch=4, publication=Publication(keys))
    later = Roster(world.config, world.federation.sign(listing))
    person.roster_at = lambda now_s: later if now_s > 5 else world.roster
    error = person.ask(person.midway(TRICKS["says TOKEN_EXPIRED"])) if is_refused else person.ask()
    assert isinstance(error, BadToken) == (has_keys and is_refused)
    assert is_refused or error is None
    assert not person.returned


def test_a_new_model_is_the_next_ticket_for_the_whole_length(world: World) -> None:
    person, polls = Person(world), itertools.count()

    def starve(poll: Poll) -> Reply:
        is_starved = next(polls) > 6
        return Reply() if is_starved else person.honest.say(poll)

    assert isinstance(person.ask(starve), Paused)
    assert len(person.question.request.output) != 300
    person.query = Query(world.model, "why", 1, 300)
    person.question.change_model(person.query, person.shortlist, person.replay)
    assert person.ask() is None
    assert person.drawn == person.honest.charges == 1
    for record in person.honest.records.values():
        assert [entry.ticket.length for entry in record.entries] == [300, 300]
