"""Someone who asks through the client's core, on a made-up clock."""

import os
from collections.abc import Callable
from random import Random
from typing import TypeVar

from blindpair.base.errors import BlindpairError
from blindpair.client.events import Accepted, Attempting, Event, PartEnded
from blindpair.client.query import Query
from blindpair.client.question import Question
from blindpair.client.replay import Replay
from blindpair.client.shortlist import Shortlist
from blindpair.protocol.assignment import Committee
from blindpair.protocol.polls import Poll, Reply, Submit
from blindpair.protocol.privacy_pass import Credit
from blindpair.protocol.roster import Roster
from blindpair.protocol.tickets import Ticket
from blindpair_lab.cheating.trusting import Trusting
from tests.support import paper_gateway
from tests.support.fragments import Assembly
from tests.support.tokens import mint
from tests.web.world import World

E = TypeVar("E", bound=Event)
Gateway = Callable[[Poll], Reply]

ANSWER = "".join(Random(1).choices("abcdefghijklmnopqrstuvwxyz ", k=1023))
ACCEPTANCE_S, DEADLINE_S = 45, 90


class Person:
    """Polls once a second. After each poll, its text is right and no deadline has passed."""

    def __init__(self, world: World, max_tokens: int = 300, is_replayed: bool = True) -> None:
        self._world = world
        self.roster, self.gateway, self.now_s = world.roster, world.gateways[0], 0
        self.query = Query(world.model, "why", 1, max_tokens)
        self.honest = self.gateway_of(ANSWER[: self.query.length])
        self.shortlist = Shortlist(self.roster, os.urandom(32))
        self.replay = Replay(ANSWER) if is_replayed else Trusting()
        self.question = Question(self.query, self.shortlist, os.urandom, self.replay)
        self.events: list[Event] = []
        self.said: list[Poll] = []
        self.signed: dict[Ticket, int] = {}  # each with the time at which it first left
        self.returned: list[Credit] = []
        self.drawn = 0
        self.assembly = Assembly()
        self.roster_at: Callable[[float], Roster] = lambda _: self.roster

    def gateway_of(self, answer: str, pace: int = 20) -> paper_gateway.Gateway:
        return paper_gateway.Gateway(self._world.sealing_secrets, answer, pace, lambda: self.now_s)

    def told(self, kind: type[E]) -> list[E]:
        return [event for event in self.events if isinstance(event, kind)]

    @property
    def committees(self) -> list[Committee]:
        return [event.committee for event in self.told(Attempting)]

    def ask(
        self, gateway: Gateway | None = None, in_parts: bool = True, most_parts: int = 0
    ) -> BlindpairError | None:
        """One try, to its end, which must come in time."""
        if self.query != self.question.query or not self.question.can_continue:
            self.question = Question(self.query, self.shortlist, os.urandom, self.replay)
        credit = self._credit() if self.question.needs_credit else None
        self.question.begin(credit, self.now_s, in_parts, 0, most_parts)
        self.text = ""
        self._ends_by_s = self.now_s + ACCEPTANCE_S
        try:
            while not self.question.request.is_over:
                self._poll(gateway or self.honest.say)
                while not self.question.is_answered and (piece := self.question.next_piece()):
                    assert piece.index == len(self.text)
                    self.text += piece.text
                    assert ANSWER.startswith(self.text)
        except BlindpairError as error:
            return error
        finally:
            self.returned += filter(None, [self.question.stop()])
        assert self.text == ANSWER[: self.query.max_tokens]
        return None

    def midway(self, then: Gateway) -> Gateway:
        return lambda poll: then(poll) if len(self.text) > 50 else self.honest.say(poll)

    def _credit(self) -> Credit:
        self.drawn += not self.returned
        return self.returned.pop() if self.returned else mint(self._world.issuer_key)

    def _poll(self, gateway: Gateway) -> None:
        self.now_s += 1
        request, key = self.question.request, self.gateway
        assert request.is_over or self.now_s <= self._ends_by_s
        request.check_time(self.now_s)

        def say(poll: Poll) -> Reply:
            self.said.append(poll)
            if isinstance(poll.step, Submit):
                self.signed.setdefault(poll.step.ticket, self.now_s)
            return gateway(poll)

        if sent := request.poll(key, self.roster_at(self.now_s), self.now_s):
            request.hear(sent, self.assembly.answer(sent.poll, key, say), self.now_s)
        self.events += (news := request.take_events())
        if any(isinstance(event, Accepted | PartEnded) for event in news):
            self._ends_by_s = self.now_s + DEADLINE_S - 1
