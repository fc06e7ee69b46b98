"""Where links wait: charges for their turn, and witnesses for their charge."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import AsyncIterator
from dataclasses import dataclass, field

from blindpair.base.errors import Unavailable
from blindpair.judge.docket import Docket
from blindpair.net.links import Link
from blindpair.protocol.evidence import EVIDENCE_S

MEETING_S = 5.0
"""An accuser and its witness set out within moments of each other."""

_WITNESSES_PER_DEALER = 16


@dataclass(eq=False)
class Turn:
    has_come: asyncio.Event = field(default_factory=asyncio.Event)
    was_upheld: bool = False


class Turns:
    def __init__(self) -> None:
        self._docket: Docket[Turn] = Docket()

    @contextlib.asynccontextmanager
    async def take(self, operator: str) -> AsyncIterator[Turn]:
        turn = Turn()
        self._docket.file(turn, operator)
        try:
            self._call()
            await within(EVIDENCE_S, turn.has_come)
            yield turn
        finally:
            self._docket.close(turn, was_upheld=turn.was_upheld)
            self._call()

    def _call(self) -> None:
        while turn := self._docket.call():
            turn.has_come.set()


@dataclass(repr=False)
class _Seat:
    link: Link
    is_called: asyncio.Event = field(default_factory=asyncio.Event)
    is_dismissed: asyncio.Event = field(default_factory=asyncio.Event)


class Witnesses:
    def __init__(self) -> None:
        self._seats: dict[tuple[bytes, bytes], _Seat] = {}
        self._counts: Counter[bytes] = Counter()
        self._arrival = asyncio.Condition()

    async def wait(self, manifest: bytes, link: Link) -> None:
        """Keep the witness's link open until a hearing is done with it."""
        name = (manifest, link.peer)
        if name in self._seats or self._counts[link.peer] >= _WITNESSES_PER_DEALER:
            raise Unavailable("this dealer is waiting already")
        seat = self._seats[name] = _Seat(link)
        self._counts[link.peer] += 1
        try:
            async with self._arrival:
                self._arrival.notify_all()
            await within(MEETING_S, seat.is_called)
            await seat.is_dismissed.wait()
        finally:
            del self._seats[name]
            self._counts -= Counter([link.peer])

    @contextlib.asynccontextmanager
    async def call(self, manifest: bytes, dealer: bytes) -> AsyncIterator[Link]:
        async with limited_to(MEETING_S), self._arrival:
            await self._arrival.wait_for(lambda: (manifest, dealer) in self._seats)
            seat = self._seats[manifest, dealer]
        seat.is_called.set()
        try:
            yield seat.link
        finally:
            seat.is_dismissed.set()


@contextlib.asynccontextmanager
async def limited_to(limit_s: float) -> AsyncIterator[None]:
    try:
        async with asyncio.timeout(limit_s):
            yield
    except TimeoutError:
        raise Unavailable("a party to the case took too long") from None


async def within(limit_s: float, event: asyncio.Event) -> None:
    async with limited_to(limit_s):
        await event.wait()
