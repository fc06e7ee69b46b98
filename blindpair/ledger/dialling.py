"""A standing link to one seat, on which requests are numbered and each gets one reply."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Callable, Collection, Iterator
from typing import TypeVar

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import BlindpairError, PeerFault, Unavailable
from blindpair.net.links import FRAMES_PER_S, Link, Links, RateLimit
from blindpair.net.logs import log_bug

T = TypeVar("T")

NUMBER_BYTES = 8
MOST_OPEN = 256  # requests on one link that have no reply yet
BACKLOG_BYTES = 24 << 20  # A peer that is so far behind loses the link.
QUIET_S = 3600.0
UNACKNOWLEDGED_S = 3.0

_REDIAL_S = 0.2
_TICK_S = 0.002  # The loop would end a shorter sleep at once.
_MOST_SLOWED = 8
_TIME_SHARE = 1 / 6
_FRAME_S, _BYTE_S = 60e-6, 2e-9  # what a frame costs in the loop and in TLS, uncounted


class Allowance:
    """One peer's share of our processor. A flood then holds up only the one who sends it."""

    def __init__(self) -> None:
        self._limit, self._owed_s = RateLimit(), 0.0

    @contextlib.contextmanager
    def counting(self) -> Iterator[None]:
        """For work in any thread that does not await.

        On a busy machine others wait for longer than it computes, so the clock counts. But a pause
        of our own must not, so that is capped.
        """
        began_s, used_s = time.monotonic(), time.thread_time()
        try:
            yield
        finally:
            used_s = time.thread_time() - used_s
            self.owe(min(time.monotonic() - began_s, _MOST_SLOWED * used_s))

    def owe(self, seconds: float) -> None:
        self._owed_s += seconds

    async def pay(self, frame_bytes: int = 0) -> None:
        """Returns when nothing is owed, also of what its other links have run up meanwhile.

        It always gives other tasks a turn, which a link with frames in hand never does.
        """
        self.owe(_FRAME_S + frame_bytes * _BYTE_S)
        pause_s = 0.0
        while True:
            await asyncio.sleep(pause_s)
            owed_s, self._owed_s = self._owed_s, 0.0
            if not (pause_s := self._limit.charge(owed_s / _TIME_SHARE * FRAMES_PER_S)):
                return
            pause_s = max(pause_s, _TICK_S)


class Dialler:
    """It dials again until it is closed. `on_open` may `tell` before anything else goes."""

    def __init__(
        self,
        links: Links,
        seat: tuple[str, bytes],
        on_open: Callable[["Dialler"], None],
        most_reply_bytes: int,
    ) -> None:
        self.address, self.key = seat
        self._links, self._on_open = links, on_open
        self._link: Link | None = None
        self._is_open = asyncio.Event()
        self._numbers = itertools.count(1)
        self._open: dict[int, asyncio.Future[bytes | None]] = {}
        self._allowance = Allowance()
        self._task = asyncio.create_task(self._run(most_reply_bytes))

    def close(self) -> None:
        self._task.cancel()

    async def _run(self, most_reply_bytes: int) -> None:
        while True:
            try:
                await self._use(await self._links.dial(self.address, self.key), most_reply_bytes)
            except BlindpairError:
                pass
            except Exception as error:
                log_bug(error)
            await asyncio.sleep(_REDIAL_S)

    def tell(self, message: object, number: int = 0) -> None:
        """Without a link it is dropped."""
        if self._link:
            with contextlib.suppress(Unavailable):
                self._link.post(number.to_bytes(NUMBER_BYTES) + encode(message), BACKLOG_BYTES)

    async def ask(self, request: object, decode: Decoder[T]) -> T | None:
        """None if the link breaks, or the seat has no answer or a malformed one. The caller must
        limit the wait."""
        await self._is_open.wait()
        if not self._link or len(self._open) >= MOST_OPEN:
            return None
        reply = self._open[number := next(self._numbers)] = asyncio.Future()
        self.tell(request, number)
        if encoded := await reply:
            with contextlib.suppress(PeerFault), self._allowance.counting():
                return decode(encoded)
        return None

    async def _use(self, link: Link, most_bytes: int) -> None:
        link.break_if_unacknowledged(UNACKNOWLEDGED_S)
        self._link = link
        try:
            self._on_open(self)
            self._is_open.set()
            while True:
                frame = await link.receive(QUIET_S, most_bytes)
                if (reply := self._open.pop(int.from_bytes(frame[:NUMBER_BYTES]), None)) is None:
                    raise PeerFault("a reply that nobody asked for")
                if not reply.done():
                    reply.set_result(frame[NUMBER_BYTES:])
                await self._allowance.pay(len(frame))
        finally:
            link.close()
            self._link = None
            self._is_open.clear()
            for reply in self._open.values():
                if not reply.done():
                    reply.set_result(None)
            self._open.clear()


class Diallers:
    """One for each of the present seats."""

    def __init__(
        self, links: Links, on_open: Callable[[Dialler], None], most_reply_bytes: int
    ) -> None:
        self.by_key: dict[bytes, Dialler] = {}
        self._links, self._on_open, self._most_bytes = links, on_open, most_reply_bytes

    def follow(self, seats: Collection[tuple[str, bytes]]) -> None:
        for each in [*self.by_key.values()]:
            if (each.address, each.key) not in seats:
                self.by_key.pop(each.key).close()
        for seat in seats:
            if seat[1] not in (*self.by_key, self._links.signer.public):
                self.by_key[seat[1]] = Dialler(self._links, seat, self._on_open, self._most_bytes)
