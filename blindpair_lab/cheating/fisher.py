"""A gateway that fishes for committees, as a client's core meets it: a poll in, a reply out."""

from collections.abc import Callable
from random import Random

from blindpair.protocol.assignment import Committee
from blindpair.protocol.changes import Changes, Removal
from blindpair.protocol.envelopes import SEALED_TOKEN_BYTES
from blindpair.protocol.polls import (
    Ask,
    Offer,
    PackedRemovals,
    Poll,
    Reason,
    Refusal,
    Reply,
    Stream,
    Submit,
)
from blindpair.protocol.tickets import TICKETS, NotNow

OFFER = Offer((bytes([1] * 8), bytes(8), bytes(8), bytes(range(8))), bytes(8))


def _made_up_stream(poll: Poll, tokens: int) -> Stream | None:
    sealed = bytes(SEALED_TOKEN_BYTES * tokens)
    return Stream(poll.fetch.manifest, poll.fetch.index, (sealed, sealed)) if poll.fetch else None


def _saying(reason: Reason) -> Callable[[Poll], Reply]:
    return lambda _: Reply(None, Refusal(reason, 0, 50))


def _not_now(poll: Poll, ahead: int) -> Offer | NotNow:
    """It collects a ticket for each offer."""
    if not isinstance(poll.step, Submit):
        return OFFER
    return NotNow(poll.step.ticket.number + ahead, 0, poll.step.ticket)


_UNSIGNED_REMOVALS = PackedRemovals(
    99,
    Changes(dict.fromkeys(range(16), Removal.GONE), set()).packed(),
    ((0, bytes(64)), (1, bytes(64))),
)
TRICKS: dict[str, Callable[[Poll], Reply]] = {
    "stalls": lambda _: Reply(),
    "offers": lambda _: Reply(None, OFFER),
    "forces retries": lambda poll: Reply(_made_up_stream(poll, 0), OFFER),
    "forges output": lambda poll: Reply(_made_up_stream(poll, 3), OFFER),
    "forges removals": lambda _: Reply(None, Refusal(Reason.UNAVAILABLE, 0, 0, _UNSIGNED_REMOVALS)),
    "says a ticket is used": lambda poll: Reply(None, _not_now(poll, 1)),
    "says the book is empty": lambda poll: Reply(None, _not_now(poll, TICKETS)),
    **{f"says {reason.name}": _saying(reason) for reason in Reason},
}


class Fisher:
    """A gateway that wants a question to go to as many committees as possible.

    It is `offered` each one that a poll names, and a committee is `shown` what is sealed for it.
    """

    def __init__(self, seed: int = 0, tricks: tuple[str, ...] = (*TRICKS,)) -> None:
        self._random, self.tricks = Random(seed), tricks
        self.offered: set[Committee] = set()
        self.shown: set[Committee] = set()
        self.holders: set[bytes] = set()  # of the tokens that it was given

    def say(self, poll: Poll) -> Reply:
        if isinstance(poll.step, Ask):
            self.offered.add(poll.step.committee)
        elif isinstance(poll.step, Submit):
            manifest = poll.step.question.manifest
            self.offered.add(manifest.terms.committee)
            self.shown.add(manifest.terms.committee)
            self.holders.add(manifest.holder)
        return TRICKS[self._random.choice(self.tricks)](poll)
