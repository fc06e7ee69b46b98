"""Every order of events in a small model of a request
(journal/decisions/the-offer-is-the-acceptance.md).

It has the rules of docs/protocol/polls.md and none of the code. A relay keeps every poll, and may
deliver it at any time, any number of times. Any reply may be lost. Gateways die, fill up and lose
the ledger's replies, offers lapse, and the asker moves or leaves at any moment. Gateway 0 may lie.
"""

import enum
from collections.abc import Callable, Iterator
from typing import NamedTuple

import pytest

GATEWAYS = (0, 1)


class Fault(enum.Enum):
    """Each leaves one rule out, and its value is what the search must then find."""

    BELIEVES_A_LATE_REFUSAL = "a refused ask has signed"
    BOOKS_NOTHING = "a booked ticket found no seat"
    IGNORES_OTHERS_OFFERS = "an accepted ask is stranded"
    TAKES_AN_UNSIGNED_OFFER = "an accepted ask is stranded "
    TAKES_ANY_SUBMISSION = "charged after its asker had left"
    WRITES_FOR_EVER = "charged after its asker had left "
    SIGNS_FOR_A_RETRY = "a newcomer went first"
    HOLDS_FOR_EVER = "a token holds seats for nothing"


class Desk(NamedTuple):
    """What one gateway knows of one token."""

    booked: frozenset[int] = frozenset()  # the tickets that its booking was offered for
    has_seats: bool = False
    queued: int | None = None
    kept: frozenset[tuple[int, bool]] = frozenset()  # submissions, and if each names that booking
    holds: int = 0


class Token(NamedTuple):
    """One token: with its client, at the gateways, and in the ledger."""

    offer: tuple[bool, bool] | None = None  # whether it is signed, and its booking lasts
    is_submitting: bool = False
    has_signed: bool = False
    has_proof: bool = False
    number: int = 0
    desks: tuple[Desk, ...] = (Desk(), Desk())
    saved: int = 0
    was_admitted: bool = False  # as a newcomer, anywhere


class World(NamedTuple):
    token: Token
    at: int = 0
    end: str = ""  # "refused", "left", and then "gone" once the gateways' patience is over


class BrokenError(Exception):
    pass


def require(holds: object, complaint: str) -> None:
    if not holds:
        raise BrokenError(complaint)


def with_desk(token: Token, at: int, desk: Desk) -> Token:
    return token._replace(desks=(*token.desks[:at], desk, *token.desks[at + 1 :]))


Said = tuple[str, int]  # "offer" and whether it is signed, "next" and a number, "no", or nothing
NOTHING, NO = ("", 0), ("no", 0)


class Model(NamedTuple):
    tickets: int = 2
    holds: int = 1  # that a token gets for nothing, at each gateway
    has_liar: bool = False
    is_changed: bool = False  # The client asks for any ticket, and signs any.
    fault: Fault | None = None

    # An honest gateway

    def ask(self, token: Token, at: int, number: int, room: str) -> tuple[Token, Said]:
        desk = token.desks[at]
        if desk.queued is not None:
            return token, NOTHING
        goes_first = number or (token.has_proof and self.fault is not Fault.IGNORES_OTHERS_OFFERS)
        if room != "free" and not (goes_first and room == "spare"):
            return token, NO
        if not desk.has_seats and (desk.holds < self.holds or self.fault is Fault.HOLDS_FOR_EVER):
            # An honest client's are not counted, since its seats may lapse at any time anyway.
            desk = desk._replace(has_seats=True, holds=desk.holds + self.is_changed)
        require(desk.holds <= self.holds, "a token holds seats for nothing")
        token = with_desk(token, at, desk._replace(booked=desk.booked | {number}))
        token = token._replace(
            was_admitted=token.was_admitted or (self.is_changed and not goes_first)
        )
        return token, ("offer", number == 0 or self.fault is Fault.SIGNS_FOR_A_RETRY)

    def submit(
        self, token: Token, at: int, sent: tuple[int, bool], room: str
    ) -> tuple[Token, Said]:
        (number, is_named), desk = sent, token.desks[at]
        if desk.queued is not None:
            return token, NOTHING
        if number != token.saved:
            return token, ("next", token.saved)
        if not (is_named and number in desk.booked) and self.fault != Fault.TAKES_ANY_SUBMISSION:
            return token, NO
        if room == "none" and (not desk.has_seats or self.fault is Fault.BOOKS_NOTHING):
            require(not desk.has_seats, "a booked ticket found no seat")
            return token, NO
        require(number or token.was_admitted or not self.is_changed, "a newcomer went first")
        return with_desk(token, at, desk._replace(queued=number, has_seats=False)), NOTHING

    def forget(self, world: World, token: Token, at: int, *, dies: bool) -> Token:
        """Its booking ends. The next has another name."""
        desk = token.desks[at]
        queued = desk.queued if self.fault is Fault.WRITES_FOR_EVER and not dies else None
        kept = frozenset((number, False) for number, _ in desk.kept)
        if token.offer and world.at == at:
            token = token._replace(offer=(token.offer[0], False))
        return with_desk(token, at, Desk(queued=queued, kept=kept, holds=desk.holds))

    # An honest client

    def poll(self, world: World, room: str) -> tuple[World, Said]:
        token = world.token
        if token.is_submitting and token.offer:
            token, said = self.submit(token, world.at, (token.number, token.offer[1]), room)
        else:
            token, said = self.ask(token, world.at, token.number, room)
        return world._replace(token=token), said

    def hear(self, world: World, said: Said) -> World:
        token, (kind, detail) = world.token, said
        is_free = not token.has_signed
        asking = token._replace(offer=None, is_submitting=False)
        if kind == "no" and (is_free or self.fault is Fault.BELIEVES_A_LATE_REFUSAL):
            return world._replace(end="refused")
        if kind == "no":
            return world._replace(token=asking)
        if kind == "next" and token.is_submitting:
            return world._replace(token=asking._replace(number=detail))
        is_sound = detail or token.has_signed or self.fault is Fault.TAKES_AN_UNSIGNED_OFFER
        if kind != "offer" or token.is_submitting or not is_sound:
            return world
        return world._replace(token=self.sign(token._replace(offer=(bool(detail), True)), world.at))

    def sign(self, token: Token, at: int) -> Token:
        if not token.offer or token.is_submitting:
            return token
        (is_signed, lasts), desk = token.offer, token.desks[at]
        token = with_desk(token, at, desk._replace(kept=desk.kept | {(token.number, lasts)}))
        has_proof = token.has_proof or is_signed
        return token._replace(is_submitting=True, has_signed=True, has_proof=has_proof)

    def move(self, world: World, to: int, end: str = "") -> World:
        return World(world.token._replace(offer=None, is_submitting=False), to, end)

    # All that can happen next

    def steps(self, world: World) -> Iterator[World]:
        token = world.token
        for at in GATEWAYS:
            for changed in self.behind_its_back(world, token, at):
                yield world._replace(token=changed)
        if not world.end and not self.is_changed:
            if token.number < self.tickets:
                yield from self.exchanges(world)
            yield self.move(world, 1 - world.at)
            yield self.move(world, 0, "left")
        if world.end == "left":
            for at in GATEWAYS:
                token = self.forget(world, token, at, dies=False)
            yield World(token, 0, "gone")

    def exchanges(self, world: World) -> Iterator[World]:
        if self.has_liar and world.at == 0:
            for lie in (NO, ("offer", 0), ("offer", 1), ("next", 0), ("next", 1)):
                yield self.hear(world, lie)
            return
        for room in ("free", "spare", "none"):
            unheard, said = self.poll(world, room)
            yield unheard
            yield self.hear(unheard, said)

    def behind_its_back(self, world: World, token: Token, at: int) -> Iterator[Token]:
        desk = token.desks[at]
        if self.has_liar and at == 0:
            if any(number == token.saved for number, _ in desk.kept):
                yield token._replace(saved=token.saved + 1)
            return
        yield self.forget(world, token, at, dies=True)
        yield with_desk(token, at, desk._replace(has_seats=False))
        if desk.queued is not None:
            require(world.end != "gone" or token.saved, "charged after its asker had left")
            yield self.write(token, at)
        numbers = range(self.tickets if self.is_changed else 1)
        made_up = {(number, True) for number in numbers if self.is_changed}
        for room in ("free", "spare"):
            yield from (self.submit(token, at, sent, room)[0] for sent in desk.kept | made_up)
            for number in numbers:
                asked, said = self.ask(token, at, number, room)
                is_kept = self.is_changed and said == ("offer", 1)
                yield asked._replace(has_proof=asked.has_proof or is_kept)

    def write(self, token: Token, at: int) -> Token:
        desk = token.desks[at]
        token = token._replace(saved=token.saved + (desk.queued == token.saved))
        return with_desk(token, at, desk._replace(queued=None, booked=frozenset()))

    # What must hold

    def check(self, world: World) -> None:
        token = world.token
        require(world.end != "refused" or not token.has_signed, "a refused ask has signed")
        require(token.has_signed or self.is_changed or not token.saved, "charged unaccepted")
        if token.has_signed and not world.end:
            require(self.is_served(world), "an accepted ask is stranded")

    def is_served(self, world: World) -> bool:
        """Once the faults stop, at an honest gateway that has no room for newcomers."""
        world = self.move(world, 1)
        world = world._replace(token=self.write(world.token, 1))
        for _ in range(4):
            world, said = self.poll(world, "spare")
            world = self.hear(world, said)
        token = world.token
        return token.desks[1].queued == token.saved

    def search(self) -> int:
        """Returns how many states there are."""
        frontier = [World(Token())]
        seen = set(frontier)
        for world in frontier:
            self.check(world)
            for following in self.steps(world):
                if following not in seen:
                    seen.add(following)
                    frontier.append(following)
        return len(seen)


MODELS = {
    "honest gateways": Model(tickets=1),
    "a lying gateway": Model(has_liar=True),
    "a changed client": Model(is_changed=True),
}
SHOWN_BY = {
    Fault.TAKES_AN_UNSIGNED_OFFER: "a lying gateway",
    Fault.SIGNS_FOR_A_RETRY: "a changed client",
    Fault.HOLDS_FOR_EVER: "a changed client",
}


@pytest.mark.parametrize("name", MODELS)
def test_no_order_of_events_breaks_a_promise(
    name: str, at_scale: Callable[[int, int], int]
) -> None:
    model = MODELS[name]
    larger = model._replace(tickets=2, holds=1)
    assert (model, larger)[at_scale(0, 1)].search() >= 300


@pytest.mark.parametrize("fault", Fault)
def test_each_rule_is_needed(fault: Fault) -> None:
    with pytest.raises(BrokenError, match=fault.value.strip()):
        MODELS[SHOWN_BY.get(fault, "honest gateways")]._replace(fault=fault).search()
