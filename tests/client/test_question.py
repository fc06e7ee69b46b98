"""The client's core, on a made-up clock, against gateways that lie."""

import math
from collections.abc import Callable
from random import Random

import pytest
from msgspec.structs import replace

from blindpair.base.errors import BadInput, Refused
from blindpair.client.events import Accepted, Failed, Paused, Stopped
from blindpair.client.query import Query
from blindpair.client.request import Sent
from blindpair.client.shortlist import MEMORY_S, Shortlist
from blindpair.model import catalogue
from blindpair.protocol.config import Role
from blindpair.protocol.dispatch import TagMismatch
from blindpair.protocol.envelopes import Seat, open_as_dealer
from blindpair.protocol.polls import (
    Ask,
    PackedRemovals,
    Poll,
    Reason,
    Refusal,
    Reply,
    SignedPoll,
    Stream,
    Submit,
)
from blindpair.protocol.roster import Removal, Roster
from blindpair_lab.cheating.fisher import OFFER, TRICKS, Fisher
from tests.support.person import ANSWER, Gateway, Person
from tests.web.world import World

Sealed = tuple[bytes, bytes]


@pytest.fixture(scope="module")
def world() -> World:
    return World(volunteers=120, operators=120)


def on_streams(person: Person, alter: Callable[[Stream], Stream], times: int) -> Gateway:
    """Alters the first `times` replies that hold several tokens."""
    left = [None] * times

    def lie(poll: Poll) -> Reply:
        reply = person.honest.say(poll)
        if reply.stream and len(reply.stream.sealed[0]) > 12 and left:
            left.pop()
            return replace(reply, stream=alter(reply.stream))
        return reply

    return lie


def refusing(reason: Reason) -> Gateway:
    return TRICKS[f"says {reason.name}"]


def offers_then_says_forged(poll: Poll) -> Reply:
    return TRICKS["says TOKEN_FORGED" if isinstance(poll.step, Submit) else "offers"](poll)


def on_sealed(alter: Callable[[bytes, bytes], Sealed]) -> Callable[[Stream], Stream]:
    return lambda stream: replace(stream, sealed=alter(*stream.sealed))


def flip(sealed: bytes) -> bytes:
    return sealed[:6] + bytes([sealed[6] ^ 1]) + sealed[7:]


def swap(sealed: bytes) -> bytes:
    return sealed[6:12] + sealed[:6] + sealed[12:]


LIES: dict[str, Callable[[Stream], Stream]] = {
    "alters one host": on_sealed(lambda a, b: (a, flip(b))),
    "alters both alike": on_sealed(lambda a, b: (flip(a), flip(b))),
    "reorders": on_sealed(lambda a, b: (swap(a), swap(b))),
    "repeats a token": on_sealed(lambda a, b: (a[:6] + a, b[:6] + b)),
    "drops a token": on_sealed(lambda a, b: (a[6:], b[6:])),
    "passes one host off as both": on_sealed(lambda a, _: (a, a)),
    "leaves one host out": on_sealed(lambda a, _: (a, b"")),
    "cuts a token short": on_sealed(lambda a, b: (a[:-1], b)),
    "skips ahead": lambda stream: replace(stream, index=stream.index + 1),
    "names another attempt": lambda stream: replace(stream, manifest=bytes(32)),
}


@pytest.mark.parametrize("lie", LIES)
def test_a_passing_lie_costs_only_time(world: World, lie: str) -> None:
    person = Person(world)
    assert person.ask(on_streams(person, LIES[lie], times=2)) is None


@pytest.mark.parametrize("lie", sorted(LIES.keys() - {"cuts a token short"}))
def test_a_lasting_lie_ends_in_an_explicit_failure(world: World, lie: str) -> None:
    person = Person(world)
    assert isinstance(person.ask(on_streams(person, LIES[lie], times=1000)), Paused)
    assert not person.told(Stopped)


def test_a_mismatch_names_the_bad_tag_and_none_is_signed_for_good_ones(world: World) -> None:
    person = Person(world)
    person.ask(on_streams(person, LIES["alters one host"], times=1))
    [mismatch] = {poll.objection for poll in person.said if poll.objection}
    assert isinstance(mismatch, TagMismatch)
    assert (mismatch.side, mismatch.index) == (1, 1)

    person = Person(world, is_replayed=False)
    person.honest.answer = "\x1b" * 300
    assert isinstance(person.ask(), Failed)
    assert len(person.committees) > 1
    assert not any(poll.objection for poll in person.said)


def test_a_mismatch_is_sent_even_if_an_offer_came_with_the_bad_tag(world: World) -> None:
    person = Person(world)
    lie = on_streams(person, LIES["alters one host"], times=1)

    def lie_and_quit(poll: Poll) -> Reply:
        is_first = len(person.committees) == 1
        return replace(lie(poll), decision=OFFER) if is_first else person.honest.say(poll)

    assert person.ask(person.midway(lie_and_quit)) is None
    [objecting] = [poll for poll in person.said if poll.objection]
    assert isinstance(person.said[person.said.index(objecting) + 1].step, Submit)


@pytest.mark.parametrize(("with_offers", "most"), [(False, 1), (True, 3)])
def test_old_replies_repeat_no_token(world: World, with_offers: bool, most: int) -> None:
    """An old offer is as good as a new one, with which a gateway can always force a retry."""
    person, dice, seen = Person(world), Random(1), list[Reply]()

    def replay(poll: Poll) -> Reply:
        seen.append(person.honest.say(poll))
        old = dice.choice(seen) if dice.random() < 0.5 else seen[-1]
        return old if with_offers else replace(old, decision=seen[-1].decision)

    assert person.ask(replay) is None
    assert len(set(person.committees)) <= most
    assert person.honest.charges == 1


def test_a_decision_that_was_overtaken_is_ignored(world: World) -> None:
    person = Person(world)

    def late(poll: Poll) -> Reply:
        request = person.question.request
        signed = SignedPoll.signed(request.book.holder, person.gateway, Poll())
        for turn in range(request._turn):
            for decision in (OFFER, Refusal(Reason.BUSY)):
                request.hear(Sent(signed, turn, None), Reply(None, decision), person.now_s)
        return person.honest.say(poll)

    assert person.ask(late) is None
    assert len(person.committees) == 1


@pytest.mark.parametrize("trick", TRICKS)
def test_an_accepted_request_is_never_refused_or_called_done(world: World, trick: str) -> None:
    person = Person(world)
    assert isinstance(person.ask(person.midway(TRICKS[trick])), Paused)
    assert len(person.told(Accepted)) == 1
    assert not person.returned


def test_silence_before_any_question_is_a_free_refusal(world: World) -> None:
    person = Person(world)
    assert isinstance(person.ask(TRICKS["stalls"]), Refused)
    assert len(person.returned) == 1
    assert not any(isinstance(poll.step, Submit) for poll in person.said)


def without_volunteers(world: World, epoch: int) -> Roster:
    services = tuple(each for each in world.listing.machines if each.role is not Role.VOLUNTEER)
    listing = replace(world.listing, epoch=epoch, machines=services, pairs=(), dealers=())
    return Roster(world.config, world.federation.sign(listing))


@pytest.mark.parametrize("from_s", [0, 1, 2, 6])
@pytest.mark.parametrize("for_s", [20, math.inf])
def test_an_epoch_without_volunteers_costs_time_or_is_a_free_refusal(
    world: World, from_s: int, for_s: float
) -> None:
    person, empty = Person(world), without_volunteers(world, epoch=4)
    later = Roster(world.config, world.federation.sign(replace(world.listing, epoch=5)))

    def roster_at(now_s: float) -> Roster:
        return world.roster if now_s <= from_s else empty if now_s <= from_s + for_s else later

    person.roster_at = roster_at
    error = person.ask()
    if for_s == math.inf and not person.told(Accepted):
        assert isinstance(error, Refused)
        assert error.reason == "too few volunteers are online"
        assert len(person.returned) == 1
    else:
        assert error is None


@pytest.mark.parametrize("is_decided", [True, False])
def test_nothing_is_a_refusal_once_the_question_has_left(world: World, is_decided: bool) -> None:
    person = Person(world)

    def gateway(poll: Poll) -> Reply:
        if not person.committees:
            return Reply(None, OFFER)
        if is_decided or person.gateway == world.gateways[1]:
            return refusing(Reason.BUSY)(poll)
        person.gateway = world.gateways[1]
        return Reply()

    assert isinstance(person.ask(gateway), Failed)
    assert not person.returned


@pytest.mark.parametrize("reason", [Reason.BUSY, Reason.TOKEN_FORGED])
def test_a_gateway_that_has_restarted_cannot_say_that_a_question_was_never_taken(
    world: World, reason: Reason
) -> None:
    """It queued the first poll with the token, and refuses all that come after its restart."""
    person, replies = Person(world), iter([Reply(None, OFFER), Reply()])
    assert isinstance(person.ask(lambda _: next(replies, Reply(None, Refusal(reason)))), Failed)
    assert not person.returned


def test_a_lost_host_takes_one_poll_to_mend_and_each_attempt_has_new_seeds(world: World) -> None:
    person = Person(world)

    def lose_one(poll: Poll) -> Reply:
        person.honest.lost.add(next(iter(person.honest.accepted)))
        return person.honest.say(poll)

    assert person.ask(person.midway(lose_one)) is None
    assert person.now_s == 1 + 300 // person.honest.pace + 1
    assert len(set(person.committees)) == 2
    masters = {
        open_as_dealer(submit.question.part(Seat.DEALER_A), world.sealing_secrets[each.dealers[0]])
        for submit, each in zip(person.honest.accepted.values(), person.committees, strict=True)
    }
    assert len(masters) == 2


def test_a_lost_gateway_changes_neither_the_committee_nor_the_token(world: World) -> None:
    person = Person(world)

    def lose(poll: Poll) -> Reply:
        if person.gateway == world.gateways[1]:
            return person.honest.say(poll)
        person.gateway = world.gateways[1]
        person.honest.forgotten |= person.honest.accepted.keys()
        return Reply()

    assert person.ask(person.midway(lose)) is None
    first, second = person.honest.accepted.values()
    assert person.committees[0] == person.committees[1]
    assert (second.token, first.ticket.number, second.ticket.number) == (first.token, 0, 1)
    assert second.question.manifest.terms.job.answer_length < 250


@pytest.mark.parametrize(
    "trick",
    [
        TRICKS["stalls"],
        TRICKS["says TOKEN_FORGED"],
        TRICKS["says the book is empty"],
        offers_then_says_forged,
    ],
)
def test_another_try_continues_the_answer_on_the_same_token(world: World, trick: Gateway) -> None:
    person = Person(world)
    assert isinstance(person.ask(person.midway(trick)), Failed)
    person.honest.lost |= person.honest.accepted.keys()
    assert person.ask() is None
    assert person.drawn == person.honest.charges == 1
    *_, last = person.honest.accepted.values()
    assert last.question.manifest.terms.job.answer_length == 240


@pytest.mark.parametrize("seed", range(8))
def test_whatever_a_gateway_does_it_hears_of_three_committees(world: World, seed: int) -> None:
    """The asker tries again and again, with new tokens, seeds, gateways and epochs."""
    person, fisher, dice = Person(world), Fisher(seed), Random(seed)
    while person.now_s < MEMORY_S:
        assert person.ask(lambda poll: fisher.say(poll) if person.now_s <= MEMORY_S else Reply())
        person.gateway = dice.choice(world.gateways)
        if dice.random() < 0.3 or len(fisher.holders) <= 3:
            person.query = Query(world.model, "why", dice.getrandbits(32), 300)
        if dice.random() < 0.05 or person.roster is world.roster:
            epoch, randomness = person.roster.epoch + 1, dice.randbytes(32)
            listing = replace(world.listing, epoch=epoch, randomness=randomness)
            person.roster = Roster(world.config, world.federation.sign(listing))
    assert len(fisher.holders) > 3
    assert person.roster.epoch > world.roster.epoch
    assert len(fisher.offered) == len(fisher.shown) == 3


@pytest.mark.parametrize("trick", ["stalls", "says BUSY", "says TOKEN_FORGED", "says OLD_EPOCH"])
def test_a_refusal_that_no_committee_would_mend_moves_nothing(world: World, trick: str) -> None:
    person, fisher = Person(world), Fisher(tricks=(trick,))
    for _ in range(10):
        assert person.ask(fisher.say)
    assert len(fisher.offered) == 1


def test_only_signed_removals_buy_more_committees_and_they_mark_no_other_question(
    world: World,
) -> None:
    person, removals = Person(world), dict[bytes, Removal]()

    def remove_five(poll: Poll) -> Reply:
        if len(removals) == 5 or not isinstance(poll.step, Ask):
            return person.honest.say(poll)
        removals[poll.step.committee.hosts[0]] = Removal.GONE
        newer = Roster(world.config, world.federation.sign(world.listing, removals))
        return Reply(None, Refusal(Reason.UNAVAILABLE, removals=PackedRemovals.of(newer)))

    assert person.ask(remove_five) is None
    assert removals.keys().isdisjoint(person.committees[0].members)
    assert not world.roster.removals


def test_a_committee_that_was_replaced_stays_off_though_its_member_returns(world: World) -> None:
    shortlist = Shortlist(world.roster, bytes(32))
    first, *_ = (shortlist.choose(place, 0) for place in range(3))
    assert first
    gone = {first.committee.hosts[0]: Removal.GONE}
    for epoch, removals in ((4, gone), (5, {})):
        signed = world.federation.sign(replace(world.listing, epoch=epoch), removals)
        shortlist.follow(Roster(world.config, signed))
        chosen = [shortlist.choose(place, 0) for place in range(6)]
        assert {choice.place for choice in chosen if choice} == {1, 2, 3}


def test_a_pair_may_be_drawn_again_but_never_with_the_dealer_it_is_separated_from() -> None:
    """The separation takes the first committee off the shortlist, so its hosts count as new."""
    world, returns = World(volunteers=14, operators=14), 0
    for number in range(40):
        shortlist = Shortlist(world.roster, bytes([number]))
        first, second = (shortlist.choose(place, 0) for place in (0, 1))
        assert first
        assert second
        assert second.committee.hosts != first.committee.hosts
        couple = first.committee.hosts[0], first.committee.dealers[0]
        signed = world.federation.sign(world.listing, separated=[couple])
        shortlist.follow(Roster(world.config, signed))
        for place in (2, 3, 4):  # the last goes round
            later = shortlist.choose(place, 0)
            assert later
            assert not set(couple) <= set(later.committee.members)
            returns += later.committee.hosts == first.committee.hosts
    assert returns


def test_nothing_is_sealed_for_a_committee_that_the_client_knows_to_be_removed(
    world: World,
) -> None:
    person = Person(world)

    def evict(poll: Poll) -> Reply:
        removals = {person.committees[0].hosts[0]: Removal.EVICTED}
        person.roster = Roster(world.config, world.federation.sign(world.listing, removals))
        person.gateway = world.gateways[1]
        return TRICKS["forces retries"](poll)

    person.ask(person.midway(evict))
    assert len(person.committees) > 9
    assert all(person.committees[0].hosts[0] not in each.hosts for each in person.committees[1:])


@pytest.mark.parametrize(("prompt", "max_tokens"), [("", 5), ("x" * 6145, 25), ("x", 0)])
def test_a_bad_query_is_rejected_before_anything_is_sent(prompt: str, max_tokens: int) -> None:
    with pytest.raises(BadInput):
        Query(catalogue.load("tiny"), prompt, 1, max_tokens)


def test_the_network_sees_a_round_length_and_the_client_fetches_all_of_it(world: World) -> None:
    def looks(poll: Poll) -> object:
        if isinstance(poll.step, Submit):
            return poll.step.question.manifest.terms.job
        return poll.fetch and poll.fetch.index, isinstance(
            poll.step, Ask
        ) and poll.step.answer_length

    people = [Person(world, tokens) for tokens in (251, 277, 300)]
    assert all(person.ask() is None for person in people)
    assert len({tuple(map(looks, person.said)) for person in people}) == 1


@pytest.mark.parametrize("trouble", ["lost host", "lost gateway", "refusal", "silence", "lie"])
def test_trouble_in_the_padding_is_met_as_it_is_in_the_answer(world: World, trouble: str) -> None:
    """It comes after 280 of 300 tokens. The gateway sees the same, and so does the clock."""

    def seen(max_tokens: int) -> object:
        person = Person(world, max_tokens)
        person.shortlist = Shortlist(world.roster, bytes(32))
        liar = person.gateway_of(ANSWER[:280] + "!" * 20)

        def gateway(poll: Poll) -> Reply:
            if trouble == "lie":
                return liar.say(poll)
            if not poll.fetch or poll.fetch.index < 280:
                return person.honest.say(poll)
            if trouble == "lost gateway":
                person.honest.forgotten.add(poll.fetch.manifest)
                person.gateway = world.gateways[1]
            if trouble == "lost host":
                person.honest.lost.add(poll.fetch.manifest)
            if trouble == "refusal":
                return replace(person.honest.say(poll), decision=Refusal(Reason.STALE))
            return Reply() if trouble == "silence" else person.honest.say(poll)

        person.honest.pace = liar.pace = 10
        error = person.ask(gateway)
        assert (len(person.text) == max_tokens) == (error is None)
        polls = [(poll.fetch and poll.fetch.index, type(poll.step)) for poll in person.said]
        return polls, person.committees, person.now_s, type(error), person.honest.charges

    assert seen(251) == seen(280) == seen(300)


def test_a_second_try_that_is_cancelled_before_it_leaves_keeps_its_token(world: World) -> None:
    person = Person(world)
    assert isinstance(person.ask(person.midway(TRICKS["stalls"])), Failed)
    person.question.begin(None, person.now_s)
    person.question.stop()
    person.honest.lost |= person.honest.accepted.keys()
    assert person.ask() is None
    assert person.drawn == person.honest.charges == 1
