"""What one seat, or one group's machines in one role, may take of this seat.

However many links it opens, it has one allowance of time, so a flood starves only its sender.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, TypeVar, cast

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError
from blindpair.ledger.agreement.messages import MAX_PACKET_BYTES
from blindpair.ledger.dialling import NUMBER_BYTES, QUIET_S, UNACKNOWLEDGED_S, Allowance
from blindpair.ledger.seat.disk import Worker
from blindpair.ledger.wire import Word
from blindpair.net.links import Link
from blindpair.net.logs import log_bug

T = TypeVar("T")

MOST_FRAME_BYTES = MAX_PACKET_BYTES + 1024
_MOST_OPEN_BYTES = 16 << 20  # of requests, and again of replies, before more are turned away
_SMALL_BYTES = 32 << 10
_SEND_S = 20.0
_HANDSHAKE_S = 0.001


class Guest:
    def __init__(self, most_links: int, most_open: int) -> None:
        self.allowance = Allowance()
        self._most_links, self._most_open = most_links, most_open
        self._links: dict[Link, asyncio.Task[Any]] = {}  # with the task that serves each
        self._open = self._open_bytes = 0  # requests
        self._sending_bytes = 0
        self._turn = asyncio.Lock()

    def dismiss(self) -> None:
        while self._links:
            self._links.popitem()[1].cancel()

    async def work(self, worker: Worker, work: Callable[..., T], *arguments: Any) -> T:
        """One job at a time, so that a block waits for no more than one of each guest's."""

        def counted() -> T:
            with self.allowance.counting():
                return work(*arguments)

        await self._turn.acquire()
        try:
            await self.allowance.pay()
        except asyncio.CancelledError:
            self._turn.release()
            raise
        # The turn lasts as long as the job, or a guest could queue one with each link it drops.
        (job := worker.begin(counted)).add_done_callback(lambda _: self._turn.release())
        return await asyncio.shield(job)

    async def serve(
        self,
        link: Link,
        decode: Callable[[memoryview], T],
        hear: Callable[[T], None],
        answer: Callable[[T], Coroutine[Any, Any, object]],
        make_room: Callable[[], Awaitable[None]] | None = None,
    ) -> None:
        """A message without a number is heard, and any other answered, if only with nothing."""
        link.break_if_unacknowledged(UNACKNOWLEDGED_S)
        self._links[link] = cast("asyncio.Task[Any]", asyncio.current_task())
        # The oldest is the likeliest to be dead. Merely closed, it could keep a frame for long.
        if len(self._links) > self._most_links:
            self._links.pop(next(iter(self._links))).cancel()
        replies: set[asyncio.Task[None]] = set()
        try:
            for count in itertools.count():
                frame = await link.receive(QUIET_S, MOST_FRAME_BYTES)
                number, size = frame[:NUMBER_BYTES], len(frame)
                await self.allowance.pay(size)
                if not count:  # Its handshake moves from the strangers' share to its own.
                    self.allowance.owe(_HANDSHAKE_S)
                    link.welcome()
                with self.allowance.counting():
                    message = decode(memoryview(frame)[NUMBER_BYTES:])
                    if not any(number):
                        hear(message)
                    elif self._open >= self._most_open or self._open_bytes > _MOST_OPEN_BYTES:
                        link.post(number)
                    else:
                        self._hold(replies, size, self._reply(link, number, answer, message))
                if make_room:
                    await make_room()
        finally:
            self._links.pop(link, None)
            for each in replies:
                each.cancel()

    def _hold(
        self, replies: set[asyncio.Task[None]], size: int, reply: Coroutine[Any, Any, None]
    ) -> None:
        def release(task: asyncio.Task[None]) -> None:
            replies.discard(task)
            self._open, self._open_bytes = self._open - 1, self._open_bytes - size
            if not task.cancelled() and (error := task.exception()):
                log_bug(error)

        self._open, self._open_bytes = self._open + 1, self._open_bytes + size
        replies.add(task := asyncio.create_task(reply))
        task.add_done_callback(release)

    async def _reply(
        self, link: Link, number: bytes, answer: Callable[[T], Awaitable[object]], request: T
    ) -> None:
        reply = None
        with contextlib.suppress(BlindpairError, TimeoutError):
            reply = await answer(request)
        is_small = not isinstance(reply, Word) or len(reply.reply) <= _SMALL_BYTES
        if reply is None or (self._sending_bytes > _MOST_OPEN_BYTES and not is_small):
            frame = number  # It will ask again.
        else:
            frame = number + encode(reply)
        del reply
        self._sending_bytes += len(frame)
        try:
            with contextlib.suppress(BlindpairError):
                await self.allowance.pay(len(frame))
                await link.send(frame, _SEND_S)
        finally:
            self._sending_bytes -= len(frame)
