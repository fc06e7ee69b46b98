"""The client's core, on a made-up clock, against gateways that lie."""

import asyncio
import contextlib
import itertools
import math
import os
import socket
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from random import Random

import pytest
from msgspec.structs import replace

from blindpair.base.errors import BadInput, BlindpairError, Refused
from blindpair.client.attempt import Query
from blindpair.client.events import Accepted, Attempting, Disagreed, Event, Failed
from blindpair.client.offered import Offered
from blindpair.client.question import Question
from blindpair.client.request import State
from blindpair.client.shortlist import MEMORY_S, Shortlist
from blindpair.model import catalogue
from blindpair.protocol import lengths
from blindpair.protocol.assignment import Committee
from blindpair.protocol.config import Config, Role
from blindpair.protocol.dispatch import TagMismatch
from blindpair.protocol.envelopes import Seat, open_as_dealer
from blindpair.protocol.polls import (
    Ask,
    PackedRemovals,
    Poll,
    Reason,
    Refusal,
    Reply,
    Stream,
    Submit,
)
from blindpair.protocol.privacy_pass import Credit
from blindpair.protocol.roster import Removal, Roster, SignedRoster
from blindpair_lab.cheating.fisher import OFFER, TRICKS, Fisher
from tests.support import stand_ins
from tests.support.tokens import mint
from tests.web.world import World

Sealed = tuple[bytes, bytes]
Gateway = Callable[[Poll], Reply]

ANSWER = "".join(Random(1).choices("abcdefghijklmnopqrstuvwxyz ", k=300))
ACCEPTANCE_S, DEADLINE_S = 45, 90


@pytest.fixture(scope="module")
def world() -> World:
    return World(volunteers=120, operators=120)


class Person:
    """Polls once a second, and checks after every poll that all it has read is right."""

    def __init__(self, world: World, max_tokens: int = 300, opinions: int = 1) -> None:
        self._world, self._opinions = world, opinions
        self.roster, self.gateway, self.now_s = world.roster, world.gateways[0], 0
        self.query = Query(world.model, "why", 1, max_tokens)
        self.honest = stand_ins.Gateway(
            world.sealing_secrets, ANSWER[: lengths.round_up(max_tokens)]
        )
        self.shortlist = Shortlist(self.roster, os.urandom(32))
        self.question = Question(self.query, opinions, self.shortlist, os.urandom)
        self.events: list[Event] = []
        self.said: list[Poll] = []
        self.returned: list[Credit] = []
        self.drawn = 0
        self.roster_at: Callable[[float], Roster] = lambda _: self.roster

    @property
    def committees(self) -> list[Committee]:
        return [event.committee for event in self.events if isinstance(event, Attempting)]

    def ask(self, gateway: Gateway | None = None) -> BlindpairError | None:
        """One try, to its end, which must come in time."""
        if self.query != self.question.query or not self.question.can_continue:
            self.question = Question(self.query, self._opinions, self.shortlist, os.urandom)
        taken = [self._credit() for _ in range(self.question.credits_needed)]
        self.question.begin(taken, began_at_s := self.now_s)
        self.text, acceptances = "", self.events.count(Accepted())
        is_continued = all(request.state is State.CHARGED for request in self.question.requests)
        self.accepted_at_s = began_at_s if is_continued else None
        try:
            while not all(request.is_over for request in self.question.requests):
                self._poll(gateway or self.honest.say)
                if self.accepted_at_s is None:
                    assert self.now_s - began_at_s <= ACCEPTANCE_S
                    if self.events.count(Accepted()) > acceptances:
                        self.accepted_at_s = self.now_s
                else:
                    assert self.now_s - self.accepted_at_s < DEADLINE_S
                while not self.question.is_answered and (piece := self.question.next_piece()):
                    assert piece.index == len(self.text)
                    self.text += piece.text
                    assert ANSWER.startswith(self.text)
        except BlindpairError as error:
            return error
        finally:
            self.returned += self.question.stop()
        assert self.text == ANSWER[: self.query.max_tokens]
        return None

    def _credit(self) -> Credit:
        self.drawn += not self.returned
        return self.returned.pop() if self.returned else mint(self._world.issuer_key)

    def _poll(self, gateway: Gateway) -> None:
        self.now_s += 1
        for request in self.question.requests:
            request.check_time(self.now_s)
        request, key = self.question.requests[self.now_s % self._opinions], self.gateway
        if signed := request.poll(key, self.roster_at(self.now_s), self.now_s):
            self.said.append(signed.open(key))
            request.hear(request.turn, gateway(self.said[-1]), self.now_s)
        self.events += request.take_events()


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


def midway(person: Person, then: Gateway) -> Gateway:
    return lambda poll: then(poll) if len(person.text) > 50 else person.honest.say(poll)


def refusing(reason: Reason) -> Gateway:
    return TRICKS[f"says {reason.name}"]


def offers_then_says_spent(poll: Poll) -> Reply:
    return TRICKS["says TOKEN_SPENT" if isinstance(poll.step, Submit) else "offers"](poll)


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
    assert isinstance(person.ask(on_streams(person, LIES[lie], times=1000)), Failed)


def test_a_mismatch_names_the_bad_tag_and_none_is_signed_for_good_ones(world: World) -> None:
    person = Person(world)
    person.ask(on_streams(person, LIES["alters one host"], times=1))
    [mismatch] = {poll.objection for poll in person.said if poll.objection}
    assert isinstance(mismatch, TagMismatch)
    assert (mismatch.side, mismatch.index) == (1, 1)

    person = Person(world)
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

    assert person.ask(midway(person, lie_and_quit)) is None
    [objecting] = [poll for poll in person.said if poll.objection]
    assert isinstance(objecting.step, Submit)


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
        [request] = person.question.requests
        for turn in range(request.turn):
            request.hear(turn, Reply(None, OFFER), person.now_s)
            request.hear(turn, Reply(None, Refusal(Reason.TOKEN_SPENT)), person.now_s)
        return person.honest.say(poll)

    assert person.ask(late) is None
    assert len(person.committees) == 1


@pytest.mark.parametrize("trick", TRICKS)
def test_an_accepted_request_is_never_refused_or_called_done(world: World, trick: str) -> None:
    person = Person(world)
    assert isinstance(person.ask(midway(person, TRICKS[trick])), Failed)
    assert person.events.count(Accepted()) == 1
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
    if for_s == math.inf and Accepted() not in person.events:
        assert isinstance(error, Refused)
        assert error.reason == "too few volunteers are online"
        assert len(person.returned) == 1
    else:
        assert error is None


@pytest.mark.parametrize("is_decided", [True, False])
def test_a_refusal_is_free_only_if_every_question_that_left_was_refused(
    world: World, is_decided: bool
) -> None:
    person = Person(world)

    def gateway(poll: Poll) -> Reply:
        if not person.committees:
            return Reply(None, OFFER)
        if is_decided or person.gateway == world.gateways[1]:
            return refusing(Reason.BUSY)(poll)
        person.gateway = world.gateways[1]
        return Reply()

    assert isinstance(person.ask(gateway), Refused if is_decided else Failed)
    assert len(person.returned) == is_decided


@pytest.mark.parametrize("reason", [Reason.BUSY, Reason.TOKEN_SPENT])
def test_a_gateway_that_has_restarted_cannot_say_that_a_question_was_never_taken(
    world: World, reason: Reason
) -> None:
    person = Person(world)
    no, offer = Reply(None, Refusal(reason), b"second"), Reply(None, OFFER, b"first")
    assert isinstance(person.ask(lambda _: no if person.committees else offer), Failed)
    assert not person.returned


def test_a_lost_host_takes_one_poll_to_mend_and_each_attempt_has_new_seeds(world: World) -> None:
    person = Person(world)

    def lose_one(poll: Poll) -> Reply:
        person.honest.lost.add(next(iter(person.honest.accepted)))
        return person.honest.say(poll)

    assert person.ask(midway(person, lose_one)) is None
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
        person.gateway = world.gateways[1]
        return person.honest.say(poll)

    assert person.ask(midway(person, lose)) is None
    first, second = person.honest.accepted.values()
    assert person.committees[0] == person.committees[1]
    assert (second.token, second.number, second.is_retry) == (first.token, first.number + 1, True)
    assert second.question.manifest.terms.job.answer_length < 250


@pytest.mark.parametrize(
    ("trick", "tokens"),
    [(TRICKS["stalls"], 1), (TRICKS["says TOKEN_SPENT"], 1), (offers_then_says_spent, 2)],
)
def test_another_try_continues_the_answer_and_on_the_same_token_if_it_can(
    world: World, trick: Gateway, tokens: int
) -> None:
    person = Person(world)
    assert isinstance(person.ask(midway(person, trick)), Failed)
    person.honest.lost |= person.honest.accepted.keys()
    assert person.ask() is None
    assert person.drawn == person.honest.charges == tokens
    *_, last = person.honest.accepted.values()
    assert last.question.manifest.terms.job.answer_length == 240


@pytest.mark.parametrize("opinions", [1, 2])
@pytest.mark.parametrize("seed", range(8))
def test_whatever_a_gateway_does_it_hears_of_three_committees(
    world: World, seed: int, opinions: int
) -> None:
    """The asker tries again and again, with new tokens, seeds, gateways and epochs."""
    person, fisher, dice = Person(world, opinions=opinions), Fisher(seed), Random(seed)
    while person.now_s < MEMORY_S - DEADLINE_S:
        assert person.ask(fisher.say)
        person.gateway = dice.choice(world.gateways)
        if dice.random() < 0.3:
            person.query = Query(world.model, "why", dice.getrandbits(32), 300)
        if dice.random() < 0.05:
            epoch, randomness = person.roster.epoch + 1, dice.randbytes(32)
            listing = replace(world.listing, epoch=epoch, randomness=randomness)
            person.roster = Roster(world.config, world.federation.sign(listing))
    assert len(fisher.holders) > 3
    assert person.roster.epoch > world.roster.epoch
    assert len(fisher.offered) == len(fisher.shown) == 3


@pytest.mark.parametrize("trick", ["stalls", "says BUSY", "says TOKEN_SPENT", "says OLD_EPOCH"])
def test_a_refusal_that_no_committee_would_mend_moves_nothing(world: World, trick: str) -> None:
    person, fisher = Person(world), Fisher(tricks=(trick,))
    for _ in range(10):
        assert person.ask(fisher.say)
    assert len(fisher.offered) == 1


async def test_a_new_process_that_asks_again_after_a_refusal_names_the_same_committees(
    world: World, tmp_path: Path
) -> None:
    fisher, wallet = Fisher(tricks=("says UNAVAILABLE", "says BUSY", "offers")), list[Credit]()
    async with contextlib.AsyncExitStack() as processes:
        for _ in range(20):
            person, offered = Person(world), Offered(tmp_path)
            await processes.enter_async_context(offered.shared())
            person.returned, person.now_s = wallet, int(time.monotonic())
            person.shortlist = await offered.shortlist(person.query, person.roster)
            assert isinstance(person.ask(fisher.say), Refused)
            offered.keep(person.query, person.shortlist)
    assert len(fisher.offered) == 3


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


def test_a_pair_may_be_drawn_again_but_never_with_the_dealer_it_is_separated_from() -> None:
    """The separation takes the first committee off the shortlist, so its hosts count as new."""
    world, returns = World(volunteers=14, operators=14), 0
    for number in range(40):
        shortlist = Shortlist(world.roster, bytes([number]))
        first, second = (shortlist.choose(place, set(), 0) for place in (0, 1))
        assert first
        assert second
        assert second.committee.hosts != first.committee.hosts
        couple = first.committee.hosts[0], first.committee.dealers[0]
        signed = world.federation.sign(world.listing, separated=[couple])
        shortlist.follow(Roster(world.config, signed))
        for place in (2, 3, 4):  # the last goes round
            later = shortlist.choose(place, set(), 0)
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

    person.ask(midway(person, evict))
    assert len(person.committees) > 9
    assert all(person.committees[0].hosts[0] not in each.hosts for each in person.committees[1:])


def test_the_committees_of_a_second_opinion_share_no_operator() -> None:
    world, dice = World(volunteers=24, operators=20), Random(1)
    for _ in range(10):
        person = Person(world, opinions=2)

        def lossy(poll: Poll, honest: stand_ins.Gateway = person.honest) -> Reply:
            if poll.fetch and dice.random() < 0.2:
                honest.lost.add(poll.fetch.manifest)
            return honest.say(poll)

        assert person.ask(lossy) is None
        operators: dict[bytes, set[str]] = {}
        for submit in person.honest.accepted.values():
            members = submit.question.manifest.terms.committee.members
            ours = operators.setdefault(submit.token.id, set())
            ours.update(world.roster[member].operator for member in members)
        first, second = operators.values()
        assert first.isdisjoint(second)


def test_eight_volunteers_are_nearly_always_enough_for_a_second_opinion() -> None:
    world = World(volunteers=8)
    assert sum(Person(world, 5, opinions=2).ask() is None for _ in range(20)) >= 17


def test_a_second_opinion_shows_only_what_both_committees_have_said(world: World) -> None:
    person = Person(world, opinions=2)
    liar = stand_ins.Gateway(world.sealing_secrets, ANSWER[:70] + ANSWER[70:].upper(), pace=90)
    error = person.ask(lambda poll: (liar if person.now_s % 2 else person.honest).say(poll))
    assert isinstance(error, Disagreed)
    assert person.text == ANSWER[:70]


@pytest.mark.parametrize(("prompt", "max_tokens"), [("", 5), ("x" * 1000, 25), ("x", 0)])
def test_a_bad_query_is_rejected_before_anything_is_sent(prompt: str, max_tokens: int) -> None:
    with pytest.raises(BadInput):
        Query(catalogue.load("tiny"), prompt, 1, max_tokens)


def test_the_network_sees_a_round_length_and_the_client_fetches_all_of_it(world: World) -> None:
    def looks(poll: Poll) -> object:
        if isinstance(poll.step, Submit):
            return poll.step.question.manifest.terms.job
        return poll.fetch and poll.fetch.index, poll.step and poll.step.answer_length

    people = [Person(world, tokens) for tokens in (251, 277, 300)]
    assert all(person.ask() is None for person in people)
    assert len({tuple(map(looks, person.said)) for person in people}) == 1


@pytest.mark.parametrize("opinions", [1, 2])
@pytest.mark.parametrize("trouble", ["lost host", "lost gateway", "refusal", "silence", "lie"])
def test_trouble_in_the_padding_is_met_as_it_is_in_the_answer(
    world: World, trouble: str, opinions: int
) -> None:
    """It comes after 280 of 300 tokens. The gateway sees the same, and so does the clock."""

    def seen(max_tokens: int) -> object:
        person = Person(world, max_tokens, opinions)
        person.shortlist = Shortlist(world.roster, bytes(32))
        liar = stand_ins.Gateway(world.sealing_secrets, ANSWER[:280] + "!" * 20)

        def gateway(poll: Poll) -> Reply:
            if trouble == "lie":
                return (liar if opinions == 2 and person.now_s % 2 else person.honest).say(poll)
            if not poll.fetch or poll.fetch.index < 280:
                return person.honest.say(poll)
            if trouble == "lost gateway":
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
    assert isinstance(person.ask(midway(person, TRICKS["stalls"])), Failed)
    person.question.begin([], person.now_s)
    person.question.stop()
    person.honest.lost |= person.honest.accepted.keys()
    assert person.ask() is None
    assert person.drawn == person.honest.charges == 1


async def test_what_was_offered_is_erased_once_it_is_answered_or_has_ceased_to_count(
    world: World, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    offered, query = Offered(tmp_path), Query(world.model, "why", 1, 300)
    async with offered.shared():
        shortlist = await offered.shortlist(query, world.roster)
        shortlist.choose(0, set(), time.monotonic())
        offered.keep(query, shortlist)
        assert (await Offered(tmp_path).shortlist(query, world.roster)).named
        await Offered(tmp_path).forget(query)
        assert not (await Offered(tmp_path).shortlist(query, world.roster)).named
        offered.keep(query, shortlist)
        outliving = asyncio.create_task(offered.outlive())
        assert not (await asyncio.wait([outliving], timeout=0.1))[0]
        woken_at_s = time.time() + MEMORY_S  # from a sleep, which stops the monotonic clock
        monkeypatch.setattr(time, "time", lambda: woken_at_s)
        assert not (await Offered(tmp_path).shortlist(query, world.roster)).named
        await outliving
    assert not [*tmp_path.iterdir()]  # noqa: ASYNC240


async def test_processes_that_ask_at_once_draw_the_same_committees(
    world: World, tmp_path: Path
) -> None:
    one, other, query = Offered(tmp_path), Offered(tmp_path), Query(world.model, "why", 1, 300)
    (tmp_path / "killed").symlink_to(tmp_path / "gone" / "socket")
    async with one.shared(), other.shared():
        both = await asyncio.gather(*(each.shortlist(query, world.roster) for each in (one, other)))
    for shortlist, place in itertools.product(both, range(5)):
        shortlist.choose(place, set(), time.monotonic())
    assert len({choice.committee for shortlist in both for choice in shortlist.named}) == 3
    assert not [*tmp_path.iterdir()]  # noqa: ASYNC240


async def test_taking_in_another_process_shortlist_holds_up_no_poll(
    world: World, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A large roster is slow to check, and a late poll would show a relay when someone asked."""
    threads = list[threading.Thread]()

    def check(config: Config, signed: SignedRoster) -> Roster:
        threads.append(threading.current_thread())
        return Roster(config, signed)

    monkeypatch.setattr("blindpair.client.offered.Roster", check)
    first, query = Offered(tmp_path), Query(world.model, "why", 1, 300)
    async with first.shared():
        theirs = await first.shortlist(query, world.roster)
        for place in range(3):
            theirs.choose(place, set(), time.monotonic())
        ours = await Offered(tmp_path).shortlist(query, world.roster)
    assert len(ours.named) == 3
    assert threads
    assert threading.main_thread() not in threads


async def test_a_stuck_process_holds_up_no_ask_and_another_users_socket_is_never_called(
    world: World, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("blindpair.client.offered._REPLY_TIMEOUT_S", 0.1)
    query, stranger = Query(world.model, "why", 1, 300), os.getuid() + 1
    with tempfile.TemporaryDirectory() as folder, socket.socket(socket.AF_UNIX) as stuck:
        stuck.bind(path := f"{folder}/socket")
        stuck.listen()
        stuck.setblocking(False)
        (tmp_path / "link").symlink_to(path)
        assert not (await Offered(tmp_path).shortlist(query, world.roster)).named
        stuck.accept()[0].close()
        monkeypatch.setattr(os, "getuid", lambda: stranger)
        await Offered(tmp_path).shortlist(query, world.roster)
        with pytest.raises(BlockingIOError):
            stuck.accept()
