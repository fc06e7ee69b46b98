"""Keeps one peer from taking all of a node's time with messages that are each in order."""

import asyncio

FRAMES_PER_S = 3000  # a host at full load sends its gateways about a quarter of this
_BYTES_PER_FRAME = 1024  # a larger one counts as several
_BURST_S = 1.0


class RateLimit:
    """One link's. What we do not read stays with the sender, which TCP then holds up."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._paid_until_s = self._loop.time() - _BURST_S

    async def pay_for(self, frame: bytes) -> None:
        now_s, frames = self._loop.time(), 1 + len(frame) / _BYTES_PER_FRAME
        self._paid_until_s = max(self._paid_until_s, now_s - _BURST_S) + frames / FRAMES_PER_S
        if self._paid_until_s > now_s:
            await asyncio.sleep(self._paid_until_s - now_s)
