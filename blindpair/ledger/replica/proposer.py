"""Takes each batch that the gate has checked to etcd's log, and counts it against its caller.

The database is bounded by `shares.py`. The log needs a bound of its own, since it holds every batch
whole, even one that only reads, or whose comparisons fail. etcd keeps its last 15,000 entries in
memory and on disk, whatever their size. So we follow large batches with empty ones, until their
mean is `ENTRY_BYTES`. That holds the log to about 2 GB, however many callers cheat. While etcd
sends its database to another replica, it drops no entry from memory, which is then not bounded.
"""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence

from aetcd import rpc

from blindpair.base.errors import Unavailable
from blindpair.ledger.connection import CALL_TIMEOUT_S, empty_batch
from blindpair.ledger.shapes import Part
from blindpair.ledger.shares import Cost, Shares

ENTRY_BYTES = 1 << 17
MOST_EXCESS_BYTES = 16 << 20  # Then large batches must wait. A store has a megabyte in flight.
_UNPADDED_BYTES = 2 << 20  # The caller's own small batches will most likely make up for these.
_PADS_AT_ONCE = 32  # for each caller
_PAUSE_S = 0.5
_OUTCOME_TIMEOUT_S = 10.0  # etcd itself gives up on a proposal after seven
_EMPTY = empty_batch().SerializeToString()

Propose = Callable[[bytes, float], Awaitable[bytes]]  # to our own etcd, with a timeout


class Proposer:
    """Callers go by the names of their certificates, and none waits for another's excess."""

    def __init__(self, propose: Propose, shares: Shares, clock: Callable[[], float]) -> None:
        self._propose, self._shares, self._clock = propose, shares, clock
        self._excess_bytes = Counter[str]()
        self._has_excess = asyncio.Event()
        self._unanswered: set[str] = set()  # those whose last write got no reply from etcd
        self._writes: set[asyncio.Task[bytes | None]] = set()

    async def submit(
        self, name: str, parts: Sequence[Part], batch: bytes, timeout_s: float
    ) -> bytes:
        """etcd's reply. Raises `PeerFault` if the caller's share is used up."""
        if name in self._unanswered:
            # A write without a reply must count, and a store repeats it many times a second.
            await self._commit(name, _EMPTY, timeout_s)
            self._unanswered.discard(name)
        excess_bytes = max(0, len(batch) - ENTRY_BYTES)
        if excess_bytes and self._excess_bytes[name] > MOST_EXCESS_BYTES:
            raise Unavailable("this caller is too far ahead of its padding")
        costs = self._shares.charge(name, parts, self._clock())
        self._excess_bytes[name] += excess_bytes
        if self._excess_bytes[name] > _UNPADDED_BYTES:
            self._has_excess.set()
        if not costs:
            return await self._commit(name, batch, timeout_s)
        # The caller may hang up, and is still owed a refund.
        self._writes.add(write := asyncio.create_task(self._write(name, batch, costs)))
        write.add_done_callback(self._writes.discard)
        if (reply := await asyncio.shield(write)) is None:
            raise Unavailable("etcd did not say whether a write was saved")
        return reply

    async def keep_padding(self) -> None:
        try:
            while True:
                await self._has_excess.wait()
                if pads := [self._pad(name) for name in self._pads_due()]:
                    await asyncio.gather(*pads)
                else:
                    self._has_excess.clear()
        finally:
            for write in self._writes:
                write.cancel()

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

    async def _write(self, name: str, batch: bytes, costs: list[Cost]) -> bytes | None:
        try:
            reply = await self._commit(name, batch, _OUTCOME_TIMEOUT_S)
        except Unavailable:
            self._unanswered.add(name)
            return None
        for cost, each in zip(costs, rpc.TxnResponse.FromString(reply).responses, strict=True):
            if not each.response_txn.succeeded:
                self._shares.refund(name, cost)
        return reply

    async def _commit(self, name: str, batch: bytes, timeout_s: float) -> bytes:
        """Only a reply shows that the log has one more entry: etcd rejects some batches."""
        reply = await self._propose(batch, timeout_s)
        spare_bytes = max(0, ENTRY_BYTES - len(batch))
        self._excess_bytes[name] = max(0, self._excess_bytes[name] - spare_bytes)
        return reply
