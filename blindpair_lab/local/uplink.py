"""A home's line to the world: one queue, first in and first out, for all that a node sends."""

import asyncio
from collections import deque
from collections.abc import Callable

SEGMENT_BYTES = 1460
QUEUE_S = 0.05
"""How full a bulk sender keeps the router's buffer. By the usual rule, one round trip."""

_PAYLOAD_SHARE = 1448 / 1514  # of a full packet
_PIECE_BYTES = 4 * 1448


class Uplink:
    def __init__(self, mbit_s: float) -> None:
        self._bytes_per_s = mbit_s * 125_000 * _PAYLOAD_SHARE
        self._free_at_s = 0.0

    def queue(self, size_bytes: int, now_s: float) -> float:
        """How long until these bytes have left."""
        self._free_at_s = max(self._free_at_s, now_s) + size_bytes / self._bytes_per_s
        return self._free_at_s - now_s


class Flow:
    """One connection's use of an uplink. Like TCP, it holds back what would overfill the queue."""

    def __init__(self, uplink: Uplink, one_way_s: float, arrive: Callable[[bytes], None]) -> None:
        self._uplink, self._one_way_s, self._arrive = uplink, one_way_s, arrive
        self._unsent: deque[bytes] = deque()
        self._on_the_way: deque[bytes] = deque()

    def send(self, data: bytes) -> None:
        is_pumping = bool(self._unsent)
        starts = range(0, len(data) or 1, _PIECE_BYTES)
        self._unsent.extend(data[start : start + _PIECE_BYTES] for start in starts)
        if not is_pumping:
            self._pump()

    def _pump(self) -> None:
        loop, wait_s = asyncio.get_running_loop(), 0.0
        while self._unsent and wait_s <= QUEUE_S:
            self._on_the_way.append(piece := self._unsent.popleft())
            wait_s = self._uplink.queue(len(piece), loop.time())
            loop.call_later(wait_s + self._one_way_s, self._land)
        if self._unsent:
            loop.call_later(wait_s - QUEUE_S, self._pump)

    def _land(self) -> None:
        """Timers are rounded and may swap, so they carry no data."""
        self._arrive(self._on_the_way.popleft())
