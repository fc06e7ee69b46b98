"""A submission that takes several polls, between the client's core and the real reassembly."""

import itertools
import os
from collections import defaultdict
from random import Random
from unittest import mock

import pytest
from msgspec.structs import replace

from blindpair.client.book import Book
from blindpair.client.query import Query
from blindpair.client.request import Request, Sent, State
from blindpair.client.shortlist import Shortlist
from blindpair.protocol.envelopes import Seat, open_as_dealer, open_as_host
from blindpair.protocol.polls import (
    Poll,
    Reason,
    Refusal,
    Reply,
    Rest,
    SignedPoll,
    Submit,
    pack_poll,
)
from blindpair_lab.cheating.trusting import Trusting
from tests.support import paper_gateway
from tests.support.fragments import Assembly
from tests.support.person import ANSWER
from tests.support.tokens import mint
from tests.web.world import World


@pytest.fixture(scope="module")
def world() -> World:
    return World(volunteers=40, operators=40)


class Talk:
    def __init__(self, world: World, prompt_bytes: int, tokens: int) -> None:
        self.world, self.key, self.now_s = world, world.gateways[0], 0
        query = Query(world.model, "x" * prompt_bytes, 1, tokens)
        self.gateway = paper_gateway.Gateway(world.sealing_secrets, ANSWER[: query.length])
        book, shortlist = Book(mint(world.issuer_key), bytes(8)), Shortlist(world.roster, bytes(32))
        self.request = Request(query, book, shortlist, os.urandom, Trusting())
        self.request.begin(0)
        self.assembly, self.said, self.submits = Assembly(), list[Poll](), list[Submit]()
        self.signed: list[SignedPoll] = []

    def poll(self, is_delivered: bool = True, is_answered: bool = True) -> None:
        self.now_s += 1
        assert not self.request.is_over, self.request.error
        if sent := self.request.poll(self.key, self.world.roster, self.now_s):
            pack_poll(self.world.config.rules, sent.poll)
            self.signed.append(sent.poll)
            self.said.append(sent.poll.open(self.key))
            if is_delivered and (reply := self.deliver(sent.poll)) and is_answered:
                self.request.hear(sent, reply, self.now_s)

    def deliver(self, poll: SignedPoll) -> Reply:
        return self.assembly.answer(poll, self.key, self._say)

    def _say(self, poll: Poll) -> Reply:
        self.submits += [poll.step] if isinstance(poll.step, Submit) else []
        return self.gateway.say(poll)

    def polls_until_accepted(self) -> int:
        before, began_s = len(self.gateway.accepted), self.now_s
        while len(self.gateway.accepted) == before:
            self.poll()
        return self.now_s - began_s

    def finish(self) -> None:
        while self.request.state is not State.DONE:
            self.poll()
        assert self.request.output == self.gateway.answer

    def check_secrets(self) -> None:
        """No pad covered two bytes, and no secret served two manifests."""
        seen = defaultdict[tuple[bytes, int], set[int]](set)
        for poll in self.said:
            pieces = [(it.name, it.offset, it.data) for it in [poll.fragment] if it]
            if isinstance(rest := poll.step, Rest):
                pieces.append((rest.name, rest.offset, rest.question.sealed_input))
            for name, offset, data in pieces:
                for at, byte in enumerate(data, offset):
                    seen[name, at].add(byte)
        assert set(map(len, seen.values())) == {1}
        secrets = []
        for question in {submit.question for submit in self.submits}:
            members = question.manifest.terms.committee.members
            host, _, dealer, _ = (self.world.sealing_secrets[each] for each in members)
            secrets.append(open_as_dealer(question.part(Seat.DEALER_A), dealer))
            secrets.append(open_as_host(question.part(Seat.HOST_A), host).input_key)
        assert len(set(secrets)) == len(secrets)


@pytest.mark.parametrize(
    ("prompt_bytes", "polls"), [(1, 2), (600, 2), (1024, 2), (2048, 3), (4096, 4), (6144, 5)]
)
@pytest.mark.parametrize("pace", [0, 14])
def test_a_retry_takes_two_polls_however_long_the_prompt(
    world: World, prompt_bytes: int, polls: int, pace: int
) -> None:
    talk = Talk(world, prompt_bytes, 300)
    talk.gateway.pace = pace
    assert talk.polls_until_accepted() == polls
    for _ in range(polls - 1):
        talk.poll()
    talk.gateway.lost |= set(talk.gateway.accepted)
    assert talk.polls_until_accepted() == 2
    talk.gateway.pace = 20
    talk.finish()
    talk.check_secrets()


@pytest.mark.parametrize("seed", range(10))
def test_lost_and_repeated_fragments_cost_no_ticket(world: World, seed: int) -> None:
    talk, dice = Talk(world, 1, 1000), Random(seed)
    talk.gateway.pace = 60
    while not talk.request.output:
        talk.poll(dice.random() < 0.7, dice.random() < 0.7)
        talk.deliver(dice.choice(talk.signed))
    talk.finish()
    assert [len(record.entries) for record in talk.gateway.records.values()] == [1]


@pytest.mark.parametrize("after_polls", [1, 2])
def test_fragments_that_the_gateway_forgot_are_sent_again(world: World, after_polls: int) -> None:
    talk = Talk(world, 1, 1000)
    for _ in range(after_polls):
        talk.poll()
    talk.assembly.at.clear()
    talk.finish()
    assert [len(record.entries) for record in talk.gateway.records.values()] == [1]


@pytest.mark.parametrize("seed", range(10))
def test_no_secret_is_used_twice_whatever_happens_to_attempts(world: World, seed: int) -> None:
    talk, dice = Talk(world, 300, 700), Random(seed)
    for _ in range(60):
        if talk.request.state is State.PAUSED:
            talk.request.begin(talk.now_s)
        talk.gateway.pace, talk.gateway.fits = dice.randrange(10), dice.choice([150, 400, 1023])
        if dice.random() < 0.2:
            talk.gateway.lost |= set(talk.gateway.accepted)
        if dice.random() < 0.1:
            talk.key = dice.choice(world.gateways)
        talk.poll(is_answered=dice.random() < 0.8)
    assert len({submit.question for submit in talk.submits}) > 1
    talk.check_secrets()


def test_late_output_ends_a_draft_whose_draws_have_left(world: World) -> None:
    """The output would take the draws' place under the same pads."""
    talk = Talk(world, 1, 700)
    talk.poll(is_delivered=False)
    draft = talk.request._draft
    assert draft
    for given, stop in itertools.product(("", "a"), (700, 350)):
        assert draft.may_serve(given, stop) == ((given, stop) == ("", 700))


@pytest.mark.parametrize("prompt_bytes", [1, 1500, 6144])
@pytest.mark.parametrize("seed", range(4))
def test_no_lie_or_late_reply_has_a_secret_used_twice_or_a_poll_outgrow_its_size(
    world: World, prompt_bytes: int, seed: int
) -> None:
    talk, dice, late = Talk(world, prompt_bytes, 700), Random(seed), list[tuple[Sent, Reply]]()
    hear = talk.request.hear

    def hear_lies(sent: Sent, reply: Reply, now_s: float) -> None:
        if dice.random() < 0.2:
            reply = replace(reply, held=dice.choice([0, dice.randrange(9000), 2**32 - 1]))
        if dice.random() < 0.1:
            reply = replace(reply, decision=Refusal(dice.choice(list(Reason)), 1, 350))
        late.append((sent, reply))
        while late and dice.random() < 0.8:
            hear(*late.pop(dice.randrange(len(late))), now_s)

    with mock.patch.object(talk.request, "hear", hear_lies):
        for _ in range(120):
            talk.request.check_time(talk.now_s + 1)
            if talk.request.state is State.PAUSED:
                talk.request.begin(talk.now_s)
            talk.gateway.pace = dice.randrange(5)
            if dice.random() < 0.1:
                talk.gateway.lost |= set(talk.gateway.accepted)
            talk.poll()
    assert len({submit.question for submit in talk.submits}) > 1
    talk.check_secrets()


def test_the_input_goes_again_only_after_a_poll_that_brought_no_stream(world: World) -> None:
    talk = Talk(world, 600, 300)
    talk.gateway.pace = 1
    talk.polls_until_accepted()
    for _ in range(3):
        talk.poll()
    assert (talk.said[-1].fragment, bool(talk.said[-1].fetch)) == (None, True)
    assert talk.request.poll(talk.key, world.roster, talk.now_s)  # which is lost
    talk.poll()
    assert talk.said[-1].fragment
