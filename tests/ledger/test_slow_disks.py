"""A slow disk may cost time, but one alone must not stop the ledger."""

import asyncio
import contextlib
from pathlib import Path

import pytest

from blindpair.base.errors import Unavailable
from blindpair.ledger.replica.pace import is_outpaced
from blindpair.ledger.store import Store
from tests.support.known_bugs import known_bug
from tests.support.ledger import PATIENCE_S
from tests.support.ledger_faults import EVERYONE, rigged
from tests.support.slow_disks import can_slow_disks, slow_disks

pytestmark = pytest.mark.skipif(not can_slow_disks(), reason="needs strace")


def test_the_lead_moves_only_if_a_majority_is_far_quicker() -> None:
    assert is_outpaced(0.25, 0.01, 0.01, 0.01, None)
    assert not is_outpaced(0.25, 0.01, 0.01, 0.2, None)
    assert not is_outpaced(0.05, 0.001, 0.001, 0.001, 0.001)


@pytest.mark.parametrize(("delay_s", "writing"), [(0.8, 4), (0.25, 0)])
async def test_a_leader_with_a_slow_disk_lets_another_lead(
    tmp_path: Path, delay_s: float, writing: int
) -> None:
    """Its heartbeats come often enough to prevent an election. At 0.25 s no probe fails either."""

    async def write(store: Store, key: str) -> None:
        while True:
            with contextlib.suppress(Unavailable):
                await store.put(key, b"")

    async with rigged(tmp_path) as rig, Store(rig.ledger.settings) as store:
        slow = await rig.ledger.leader()
        with slow_disks(rig.ledger, delay_s, slow):
            async with asyncio.timeout(PATIENCE_S), asyncio.TaskGroup() as tasks:
                writers = [
                    tasks.create_task(write(store, f"key-{each}")) for each in range(writing)
                ]
                while await store.leader() in (None, slow):  # noqa: ASYNC110
                    await asyncio.sleep(0.1)
                for writer in writers:
                    writer.cancel()
            await rig.ledger.serving(*set(EVERYONE) - {slow})


@known_bug("N-ledger-8", "the ledger has no majority")
async def test_a_ledger_whose_disks_are_all_slow_still_saves(tmp_path: Path) -> None:
    """A first write may be in time. The last needs an election too, which is two more syncs."""
    async with rigged(tmp_path) as rig, Store(rig.ledger.settings) as store:
        with slow_disks(rig.ledger, 1.5, *EVERYONE):
            for _ in range(10):
                await store.put("key", b"")
            rig.ledger.kill(await rig.ledger.leader())
            await store.put("key", b"")
