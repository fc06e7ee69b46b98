"""What a gate counts against a caller, before an etcd that is made up."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from typing import Any

import pytest
from aetcd import rpc

from blindpair.base.errors import PeerFault, Unavailable
from blindpair.ledger import records, shapes
from blindpair.ledger.connection import through_log
from blindpair.ledger.replica.proposer import ENTRY_BYTES, MOST_EXCESS_BYTES, Proposer
from blindpair.ledger.shares import Shares
from blindpair.net.member import background
from tests.ledger.test_gate import OURS, THEIRS, put

MB = 1 << 20
SHARE_BYTES = 13_000
DRAW = through_log([put(f"{records.DRAWS}0/{0:064}", 900)])  # A share holds ten.


class Rig:
    def __init__(self) -> None:
        self.log: list[int] = []  # each entry's size
        self.takes_at_least_bytes = 0  # and fails any smaller batch
        self.now_s = 0.0
        shares = Shares(4 * SHARE_BYTES, 1)
        self.proposer = Proposer(self._propose, shares, lambda: self.now_s)

    async def _propose(self, batch: bytes, _timeout_s: float) -> bytes:
        await asyncio.sleep(0)
        if len(batch) < self.takes_at_least_bytes:
            raise Unavailable("etcd failed a call")
        self.log.append(len(batch))
        outcome = rpc.ResponseOp(response_txn=rpc.TxnResponse(succeeded=True))
        return bytes(rpc.TxnResponse(responses=[outcome]).SerializeToString())

    async def read(self, name: str, size_bytes: int) -> bool:
        with contextlib.suppress(Unavailable):
            return bool(await self.proposer.submit(name, (), bytes(size_bytes), 1))
        return False

    async def write(self, batch: Any) -> None:
        with contextlib.suppress(Unavailable):
            await self.proposer.submit(OURS, shapes.read_batch(batch), batch.SerializeToString(), 1)

    async def draws_left(self) -> int:
        """With etcd well again, and its history forgotten."""
        self.takes_at_least_bytes, count = 0, 0
        self.now_s += 3600
        with contextlib.suppress(PeerFault):
            while True:
                await self.write(DRAW)
                count += 1
        return count


@pytest.fixture
async def rig() -> AsyncIterator[Rig]:
    rig = Rig()
    async with background(rig.proposer.keep_padding()):
        yield rig


async def test_a_flood_keeps_to_the_mean_and_no_store_is_turned_away(rig: Rig) -> None:
    """A store sends its largest batches, one after another."""

    async def store() -> bool:
        return all([await rig.read(OURS, MB) for _ in range(200)])

    async def flood() -> None:
        for _ in range(200):
            await asyncio.gather(*(rig.read(THEIRS, 8 * MB) for _ in range(10)))

    is_served, _ = await asyncio.gather(store(), flood())
    assert is_served
    assert sum(rig.log) > 400 * MB
    excess_bytes = 0
    for size_bytes in rig.log:
        excess_bytes = max(0, excess_bytes + size_bytes - ENTRY_BYTES)
        assert excess_bytes <= 2 * MOST_EXCESS_BYTES + 9 * MB


async def test_batches_that_are_small_on_the_whole_need_no_padding(rig: Rig) -> None:
    for size_bytes in [MB, *[1000] * 70] * 100:
        assert await rig.read(OURS, size_bytes)
    assert len(rig.log) == 7100


async def test_a_batch_that_never_enters_the_log_makes_up_for_nothing(rig: Rig) -> None:
    rig.takes_at_least_bytes = MB
    for size_bytes in [MB, *[1000] * 70] * 100:
        await rig.read(THEIRS, size_bytes)
    assert sum(rig.log) <= MOST_EXCESS_BYTES + len(rig.log) * ENTRY_BYTES + MB


async def test_a_caller_that_is_ahead_of_its_padding_still_has_small_batches(rig: Rig) -> None:
    """A supervisor's probes are such."""
    rig.takes_at_least_bytes = 1000
    assert not all([await rig.read(OURS, MB) for _ in range(100)])
    assert await rig.read(OURS, ENTRY_BYTES)
    assert await rig.read(THEIRS, MB)


async def test_a_write_that_etcd_drops_takes_no_room(rig: Rig) -> None:
    """As when the leader dies with it, and its writer repeats it."""
    rig.takes_at_least_bytes = MB
    for _ in range(5):
        await rig.write(DRAW)
    assert await rig.draws_left() == 10


async def test_an_outage_does_not_use_up_a_share(rig: Rig) -> None:
    """A store repeats its batch many times a second."""
    rig.takes_at_least_bytes = MB
    for _ in range(100):
        await rig.write(DRAW)
    rig.takes_at_least_bytes = 0
    for _ in range(9):
        await rig.write(DRAW)
    assert rig.log.count(DRAW.ByteSize()) == 9
