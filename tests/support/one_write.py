"""One confirmed write, and ways to ask each replica about it or to spoil its copies."""

import asyncio
import contextlib
import os
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

import grpc
from aetcd import rpc

from blindpair.base.errors import Unavailable
from blindpair.ledger.store import Store, StoreSettings
from tests.support.ledger import PATIENCE_S
from tests.support.ledger_faults import Rig
from tests.support.waiting import eventually

T = TypeVar("T")

A, B, C, D, E = range(5)
VALUE = b"a confirmed charge"
# After a restart, a leader sends its database to any replica that lacks its last snapshot.
OFTEN_SNAPSHOTS = "etcd._FIXED_FLAGS['snapshot-count'] = 100"
# A file named `full` in a replica's folder stands for a full disk.
MAY_BE_FULL = "disk.Disk.has_room = lambda self: not self.root.with_name('full').exists()"


async def patiently(call: Callable[[], Awaitable[T]]) -> T:
    """A store gives up after 5 s, which a busy machine can take for an election."""
    deadline_s = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline_s:
        with contextlib.suppress(Unavailable):
            return await call()
    return await call()


async def write_more(rig: Rig) -> None:
    """Whoever misses this cannot check a copy by the database that it had."""
    async with Store(rig.ledger.settings) as store:
        await patiently(lambda: store.put("more", os.urandom(8)))


async def save(rig: Rig, *stalled: int) -> None:
    """Returns once it is in the database file of each replica that runs, and can be reached."""
    async with Store(rig.ledger.settings) as store:
        await patiently(lambda: store.put("key", VALUE))
    reached = set(filter(rig.ledger.is_running, rig.ledger.everyone)) - {*rig.cut_off, *stalled}
    await eventually(
        lambda: all(VALUE in rig.disk(each).database.read_bytes() for each in reached), PATIENCE_S
    )
    await rig.ledger.serving(*reached)  # etcd applies nothing more until those pages are synced.


def only(rig: Rig, index: int) -> Store:
    settings = rig.ledger.settings
    return Store(StoreSettings((settings.replicas[index],), settings.credentials))


async def read(rig: Rig, index: int) -> bytes | None:
    async with only(rig, index) as store:
        return entry.value if (entry := await store.get("key")) else None


async def logged(rig: Rig, index: int, word: str) -> None:
    await eventually(lambda: word in rig.ledger.said(index), PATIENCE_S)


async def assert_sound(rig: Rig, *indexes: int) -> None:
    """By default all of them."""
    await rig.ledger.serving(*(indexes := indexes or rig.ledger.everyone))
    assert [await read(rig, index) for index in indexes] == [VALUE] * len(indexes)


async def assert_recovers_alone(rig: Rig) -> None:
    rig.ledger.start(*rig.ledger.everyone)
    await rig.whole()
    await assert_sound(rig)
    assert not any("wait_for_operator" in rig.ledger.said(each) for each in rig.ledger.everyone)


async def replies(rig: Rig) -> set[object]:
    reads = (read(rig, index) for index in rig.ledger.everyone)
    found = await asyncio.gather(*reads, return_exceptions=True)
    return {each for each in found if not isinstance(each, Unavailable)}


async def assert_nobody_answers(rig: Rig) -> None:
    assert await replies(rig) == set()


async def has_stopped(rig: Rig) -> bool:
    """Whoever does answer must have the write."""
    found = await replies(rig)
    assert found <= {VALUE}, found
    return not found


async def spoil(rig: Rig, index: int) -> None:
    """Until etcd itself has the damaged value: it may hold the sound one in memory for a time."""
    with rig.disk(index).short_socket_path() as path:
        async with grpc.aio.insecure_channel(f"unix:{path}") as etcd, asyncio.timeout(PATIENCE_S):
            request = rpc.RangeRequest(key=b"key", serializable=True)
            while VALUE in (await rpc.KVStub(etcd).Range(request)).kvs[0].value:
                async with only(rig, index) as store:
                    with contextlib.suppress(Unavailable):
                        await store.put("other", b"")
                await asyncio.sleep(0.3)
                rig.misspell(index, VALUE)


async def stop_with_the_leader_ahead(rig: Rig) -> int:
    """It takes one more entry alone. If it has stepped down by then, we try again."""
    ledger = rig.ledger
    while True:
        leader = await ledger.leader()
        async with rig.gates() as gates:
            await gates[leader].probe()
            ledger.kill(*(others := set(ledger.everyone) - {leader}))
            with contextlib.suppress(Unavailable):
                await gates[leader].commit_nothing()
        ledger.kill(leader)
        if all(rig.log(each).reach < rig.log(leader).reach for each in others):
            return leader
        ledger.start(*ledger.everyone)
        await ledger.serving(*ledger.everyone)
