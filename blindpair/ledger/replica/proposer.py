"""Takes each batch that the gate has checked to etcd's log, and counts it against its caller.

The database is bounded by `shares.py`. The log needs a bound of its own, since it holds every batch
whole, even one that only reads, or whose comparisons fail. etcd keeps its last 15,000 entries in
memory and on disk, whatever their size. So we follow large batches with empty ones, until their
mean is `ENTRY_BYTES`. That holds the log to about 250 MB, however many callers cheat. While etcd
sends its database to another replica, it drops no entry from memory, and only the shares bound it.
"""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence

from blindpair.base.errors import Unavailable
from blindpair.ledger.calls import Part
from blindpair.ledger.connection import CALL_TIMEOUT_S, empty_batch
from blindpair.ledger.shares import Shares

ENTRY_BYTES = 1 << 14
MOST_EXCESS_BYTES = 16 << 20  # Then large batches must wait. A store has a megabyte in flight.
_UNPADDED_BYTES = 2 << 20  # The caller's own small batches will most likely make up for these.
_PADS_AT_ONCE = 256  # for each caller
_PAUSE_S = 0.5
_WRITE_BYTES = 128  # that etcd's history adds to each write, with the outcome that the gate stores
_EMPTY = empty_batch().SerializeToString()

Propose = Callable[[bytes, float], Awaitable[bytes]]  # to our own etcd, with a timeout


class Proposer:
    """Callers go by the names of their certificates, and none waits for another's excess."""

    def __init__(self, propose: Propose, shares: Shares, clock: Callable[[], float]) -> None:
        self._propose, self._shares, self._clock = propose, shares, clock
        self._excess_bytes = Counter[str]()
        self._has_excess = asyncio.Event()
        self._unanswered: set[str] = set()  # those whose last batch got no reply from etcd

    async def submit(
        self, name: str, parts: Sequence[Part], batch: bytes, timeout_s: float
    ) -> bytes:
        """etcd's reply. Raises `PeerFault` if the caller's share is used up.

        A caller that has no share, such as a replica, comes without `parts`.
        """
        if name in self._unanswered:
            # A batch without a reply must count, and a store repeats it many times a second.
            await self._commit(name, _EMPTY, timeout_s)
            self._unanswered.discard(name)
        excess_bytes = max(0, len(batch) - ENTRY_BYTES)
        if excess_bytes and self._excess_bytes[name] > MOST_EXCESS_BYTES:
            raise Unavailable("this caller is too far ahead of its padding")
        if parts:
            writes = sum(1 + len(part.writes) for part in parts if part.versions or part.writes)
            self._shares.charge(name, len(batch) + writes * _WRITE_BYTES, self._clock())
        self._excess_bytes[name] += excess_bytes
        if self._excess_bytes[name] > _UNPADDED_BYTES:
            self._has_excess.set()
        try:
            return await self._commit(name, batch, timeout_s)
        except (Unavailable, asyncio.CancelledError):  # The caller may be the first to give up.
            if parts:
                self._unanswered.add(name)
            raise

    async def keep_padding(self) -> None:
        while True:
            await self._has_excess.wait()
            if pads := [self._pad(name) for name in self._pads_due()]:
                await asyncio.gather(*pads)
            else:
                self._has_excess.clear()

    def _pads_due(self) -> list[str]:
        counts = {
            name: min(_PADS_AT_ONCE, (excess_bytes - _UNPADDED_BYTES) // ENTRY_BYTES)
            for name, excess_bytes in self._excess_bytes.items()
        }
        return list(Counter(counts).elements())

    async def _pad(self, name: str) -> None:
        with contextlib.suppress(Unavailable):
            await self._commit(name, _EMPTY, CALL_TIMEOUT_S)
            return
        await asyncio.sleep(_PAUSE_S)

    async def _commit(self, name: str, batch: bytes, timeout_s: float) -> bytes:
        """Only a reply shows that the log has one more entry: etcd rejects some batches."""
        reply = await self._propose(batch, timeout_s)
        spare_bytes = max(0, ENTRY_BYTES - len(batch))
        self._excess_bytes[name] = max(0, self._excess_bytes[name] - spare_bytes)
        return reply
