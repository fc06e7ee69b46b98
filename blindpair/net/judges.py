"""A link to a judge, who says every second that it is still there.

So a caller can tell a judge that is away from one that is busy, or is waiting for another party.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from blindpair.base.errors import Unavailable
from blindpair.net.links import Link
from blindpair.net.member import Member, background
from blindpair.protocol.evidence import ABSENT_S, KEEPALIVE, KEEPALIVE_EVERY_S

MAX_MESSAGE_BYTES = 2**16  # a seconder's conviction, with the most machines spared


@contextlib.asynccontextmanager
async def keeping_alive(link: Link) -> AsyncIterator[None]:
    async def repeat() -> None:
        with contextlib.suppress(Unavailable):  # a caller's leaving does not end a hearing
            while True:
                await asyncio.sleep(KEEPALIVE_EVERY_S)
                link.post(KEEPALIVE)

    link.post(KEEPALIVE)
    async with background(repeat()):
        yield


class JudgeCall:
    def __init__(self, member: Member, judge: bytes) -> None:
        self._member, self._judge = member, judge
        self.was_present = False

    @contextlib.asynccontextmanager
    async def dial(self) -> AsyncIterator[Link]:
        judge = await self._member.follower.identify(self._judge)
        with await self._member.links.dial(judge.address, judge.key, ABSENT_S) as link:
            yield link

    async def next_message(self, link: Link) -> bytes:
        """A judge can keep a caller waiting for ever, so the caller must set a limit."""
        while (frame := await link.receive(ABSENT_S, MAX_MESSAGE_BYTES)) == KEEPALIVE:
            self.was_present = True
            await asyncio.sleep(KEEPALIVE_EVERY_S / 100)  # or a flood of them would hold the loop
        return frame
