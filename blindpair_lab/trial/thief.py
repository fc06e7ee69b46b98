"""A client that has been changed to get all the answers that it can from one credit token."""

import asyncio
import contextlib
import os
from collections.abc import Callable

from blindpair.base.errors import Refused
from blindpair.client import events
from blindpair.client.book import Book
from blindpair.client.mirror import Mirror
from blindpair.client.poller import Poller
from blindpair.client.query import Query
from blindpair.client.request import Request
from blindpair.client.shortlist import Shortlist
from blindpair.net import clock
from blindpair.net.calls import Caller
from blindpair.protocol.config import Role, model_card
from blindpair.protocol.privacy_pass import Credit
from blindpair.protocol.tickets import MARK_BYTES, TICKETS, NotNow
from blindpair_lab.cheating.trusting import Trusting
from blindpair_lab.trial.history import Attempt, Piece, Replay
from blindpair_lab.workloads.workload import Ask

_OTHER_PROMPT = "?"  # short, so that any length fits beside it


class _GreedyBook(Book):
    """It begins with the charge again, and then signs whichever ticket is next, open or not."""

    @property
    def is_free(self) -> bool:
        return False  # so that no refusal makes it give up

    def number(self, now_s: float) -> int:
        return min(self._next, TICKETS - 1)

    def note_not_now(self, not_now: NotNow) -> None:
        self._next = not_now.number
        self._mark = not_now.first.mark if not_now.first else self._mark


class Thief:
    """It asks one question after another, each at the next gateway, noting them in `replays`."""

    def __init__(
        self, mirror: Mirror, caller: Caller, replays: list[Replay], now: Callable[[], float]
    ) -> None:
        self._mirror, self._caller, self._replays, self._now = mirror, caller, replays, now

    async def steal(self, credit: Credit, ask: Ask, until_at: float) -> None:
        book, model = (
            _GreedyBook(credit, os.urandom(MARK_BYTES)),
            model_card(self._mirror.config.rules),
        )
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(until_at - self._now()):
                while self._now() < until_at:
                    seed = ask.seed + len(self._replays)
                    try:
                        await self._ask(Query(model, _OTHER_PROMPT, seed, ask.max_tokens), book)
                    except Refused:  # The roster has no way to a gateway.
                        await asyncio.sleep(1)

    async def _ask(self, query: Query, book: Book) -> None:
        roster, changed = self._mirror.roster, asyncio.Event()
        gateways = roster.serving(Role.GATEWAY)
        gateway = gateways[query.seed % len(gateways)].key if gateways else b""
        request = Request(query, book, Shortlist(roster, os.urandom(32)), os.urandom, Trusting())
        self._replays.append(replay := Replay(self._now()))

        def note_change() -> None:
            for event in request.take_events():
                if isinstance(event, events.Attempting):
                    replay.attempts.append(attempt_in(event, self._now()))
            had = sum(len(piece.text) for piece in replay.pieces)
            if text := request.text[had:]:
                replay.pieces.append(Piece(self._now(), had, text))
            changed.set()

        request.begin(clock.now_s())
        poller = Poller(self._mirror, self._caller, gateway)
        poller.carry(request, note_change)
        try:
            while not request.is_over:
                changed.clear()
                await changed.wait()
        finally:
            poller.task.cancel()


def attempt_in(event: events.Attempting, at: float) -> Attempt:
    committee = [key.hex() for key in event.committee.members]
    manifest, gateway = event.manifest.hex(), event.gateway.hex()
    return Attempt(at, manifest, committee, gateway, event.start, event.ticket)
