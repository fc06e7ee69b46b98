"""The volunteers' links that end at one server. It checks what they sign, and passes all on."""

import asyncio
import contextlib
import itertools
from dataclasses import dataclass, field

from blindpair.base.errors import BlindpairError
from blindpair.gateway import messages
from blindpair.gateway.messages import verified
from blindpair.gateway.pulse import Pulse
from blindpair.net.links import Link, RateLimit
from blindpair.protocol.dispatch import MAX_TRANSCRIPT_BYTES, decode_from_volunteer

_VOLUNTEER_FRAME_BYTES = MAX_TRANSCRIPT_BYTES + 16_384
_VOLUNTEER_SILENCE_S = 30.0


@dataclass(repr=False)
class _Visit:
    link: Link
    is_admitted: bool = False
    is_decided: asyncio.Event = field(default_factory=asyncio.Event)


class Visits:
    def __init__(self, tell: messages.TellCore, pulse: Pulse) -> None:
        self._tell, self._pulse = tell, pulse
        self._numbers = itertools.count()
        self._visits: dict[int, _Visit] = {}

    async def serve(self, link: Link) -> None:
        number = next(self._numbers)
        visit = self._visits[number] = _Visit(link)
        try:
            self._tell(messages.Dialled(number, link.peer))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_VOLUNTEER_SILENCE_S):
                    await visit.is_decided.wait()
            if visit.is_admitted:
                link.welcome()
                await self._listen(number, link)
        finally:
            del self._visits[number]
            self._tell(messages.Unlinked(number))

    def obey(self, message: messages.Admit | messages.Post | messages.Dismiss) -> None:
        if visit := self._visits.get(message.link):
            _attend(visit, message)

    async def _listen(self, number: int, link: Link) -> None:
        """A link replaces its volunteer's last only once it speaks.

        If we have lost our key, volunteers keep calling the gateway that had our address, and hang
        up when we answer. That must not end their links to us.
        """
        rate_limit = RateLimit()
        for count in itertools.count():
            frame = await link.receive(_VOLUNTEER_SILENCE_S, _VOLUNTEER_FRAME_BYTES)
            if not count:
                self._tell(messages.Linked(number, link.peer))
            await rate_limit.pay_for(frame)
            await self._pulse.keeps_up.wait()  # meanwhile TCP holds the volunteer up
            said = decode_from_volunteer(frame)
            reports = [verified(link.peer, each) for each in said]
            self._tell(messages.Heard(number, reports))
            await rate_limit.pay(messages.cost_in_frames(said, reports))


def _attend(visit: _Visit, message: messages.Admit | messages.Post | messages.Dismiss) -> None:
    if isinstance(message, messages.Post):
        # A link that fails here also fails its reader, which tells the core.
        with contextlib.suppress(BlindpairError):
            visit.link.post(message.frame)
        return
    visit.is_admitted = isinstance(message, messages.Admit)
    visit.is_decided.set()
    if not visit.is_admitted:
        visit.link.close()
