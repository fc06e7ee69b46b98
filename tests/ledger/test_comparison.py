"""One damaged database under a sound log is never served after a restart, and never copied."""

import asyncio
import contextlib
import re
from pathlib import Path

import pytest

from blindpair.base.errors import Unavailable
from blindpair.ledger.connection import Replica
from blindpair.ledger.credentials import Credentials
from blindpair.ledger.founding import write_off
from blindpair.ledger.store import Change, Store, StoreSettings
from tests.support.ledger import PATIENCE_S, SUPERVISED
from tests.support.ledger_faults import EVERYONE, Rig, rigged

A, B, C = EVERYONE
VALUE = b"a confirmed charge"
OFTEN_SNAPSHOTS = SUPERVISED.replace(
    "asyncio.run(",
    "from blindpair.ledger.replica import etcd\n"
    "etcd._FIXED_FLAGS['snapshot-count'] = 100\nasyncio.run(",
)


async def save(rig: Rig) -> None:
    async with Store(rig.ledger.settings) as store:
        await store.put("key", VALUE)
    await asyncio.sleep(1)  # Each etcd then has it in its database.


def only(rig: Rig, index: int) -> Store:
    settings = rig.ledger.settings
    return Store(StoreSettings((settings.replicas[index],), settings.credentials))


async def read(rig: Rig, index: int) -> bytes | None:
    async with only(rig, index) as store:
        return entry.value if (entry := await store.get("key")) else None


def rot(rig: Rig, index: int) -> None:
    """Under a running etcd."""
    with (rig.disk(index).data / "member/snap/db").open("r+b") as database:
        for found in re.finditer(VALUE, database.read()):
            database.seek(found.start())
            database.write(b"A")


async def logged(rig: Rig, index: int, word: str) -> None:
    log = Path(rig.ledger.replicas[index].folder, "log")
    async with asyncio.timeout(PATIENCE_S):
        while word not in log.read_text():  # noqa: ASYNC110, ASYNC240
            await asyncio.sleep(0.1)


async def assert_all_sound(rig: Rig) -> None:
    await rig.ledger.serving(*EVERYONE)
    assert [await read(rig, index) for index in EVERYONE] == [VALUE] * 3


async def test_a_database_that_rots_while_it_leads_is_outvoted_and_not_copied(
    tmp_path: Path,
) -> None:
    async with rigged(tmp_path) as rig:
        await save(rig)
        leader = await rig.ledger.leader()
        rot(rig, leader)
        assert await read(rig, leader) != VALUE
        rig.ledger.kill(restarted := (leader + 1) % 3)
        rig.ledger.start(restarted)
        await logged(rig, leader, "atabase")
        await assert_all_sound(rig)


@pytest.mark.parametrize("third", ["wiped", "far behind"])
async def test_without_a_third_opinion_the_two_wait_for_an_operator(
    tmp_path: Path, third: str
) -> None:
    """One that is far behind is sent the leader's database, and must not then vouch for it."""
    async with rigged(tmp_path, OFTEN_SNAPSHOTS) as rig:
        ledger = rig.ledger
        await save(rig)
        ledger.kill(C)
        await ledger.serving(A, B)
        own = Replica(ledger.settings.replicas[A], Credentials(ledger.settings.credentials))
        for _ in range(3):
            await asyncio.gather(
                *(own.commit_nothing() for _ in range(100)), return_exceptions=True
            )
        await own.close()
        ledger.kill(A, B)
        rig.misspell(A, VALUE)
        if third == "wiped":
            rig.wipe(C)
        ledger.start(*EVERYONE)
        await logged(rig, C, "wait_for_operator")
        with pytest.raises(Unavailable):
            await read(rig, A)
        assert VALUE in (rig.disk(B).data / "member/snap/db").read_bytes()

        ledger.kill(A)  # as the runbook says
        write_off(ledger.replicas[B], A)
        write_off(ledger.replicas[C], A)
        await ledger.serving(B, C)
        rig.wipe(A)
        ledger.start(A)
        await assert_all_sound(rig)


async def leave_one_behind(rig: Rig) -> tuple[int, int, int]:
    """Returns the replica that is cut off, the leader, and the third."""
    ledger = rig.ledger
    leader = await ledger.leader()
    lagging = (leader + 1) % 3
    await rig.cut(lagging)
    own = Replica(ledger.settings.replicas[leader], Credentials(ledger.settings.credentials))
    until = (await own.status()).raftIndex + 6000  # etcd keeps 5,000 entries for stragglers.
    while (await own.status()).raftIndex < until:
        await asyncio.gather(*(own.commit_nothing() for _ in range(100)), return_exceptions=True)
    await own.close()
    leader = await ledger.leader()
    (third,) = set(EVERYONE) - {leader, lagging}
    return lagging, leader, third


async def test_a_running_replica_that_is_sent_a_damaged_database_does_not_vouch_for_it(
    tmp_path: Path,
) -> None:
    async with rigged(tmp_path, OFTEN_SNAPSHOTS) as rig:
        await save(rig)
        lagging, leader, sound = await leave_one_behind(rig)
        rot(rig, leader)
        await rig.cut()
        await logged(rig, lagging, "wait_for_operator")
        assert await read(rig, sound) == VALUE


@pytest.mark.parametrize("disk", ["kept", "wiped", "rewound"])
async def test_a_replica_returns_beside_a_sound_copy(tmp_path: Path, disk: str) -> None:
    """While it was away, one of the others was sent the leader's database."""
    async with rigged(tmp_path, OFTEN_SNAPSHOTS) as rig:
        await save(rig)
        for index in EVERYONE:
            rig.back_up(index)
        lagging, leader, third = await leave_one_behind(rig)
        rig.ledger.kill(third)
        await rig.cut()
        await rig.ledger.serving(lagging, leader)
        if disk != "kept":
            (rig.wipe if disk == "wiped" else rig.rewind)(third)
        rig.ledger.start(third)
        await assert_all_sound(rig)


async def test_a_database_that_rots_is_repaired_with_no_restart(tmp_path: Path) -> None:
    patch = "from blindpair.ledger.replica import supervisor\nsupervisor._CHECK_EVERY_S = 1\n"
    async with rigged(tmp_path, SUPERVISED.replace("asyncio.run(", patch + "asyncio.run(")) as rig:
        await save(rig)
        rot(rig, leader := await rig.ledger.leader())
        await logged(rig, leader, "DatabaseDamaged")
        await assert_all_sound(rig)


async def test_sound_databases_match_when_history_ends_at_a_compacted_delete(
    tmp_path: Path,
) -> None:
    """As on an idle ledger after a fold. etcd then hashes only the present revision."""
    patch = (
        "from blindpair.ledger.replica import etcd\n"
        "etcd._FIXED_FLAGS['auto-compaction-retention'] = '1s'\n"
    )
    async with rigged(tmp_path, SUPERVISED.replace("asyncio.run(", patch + "asyncio.run(")) as rig:
        await save(rig)
        for victims in ((A,), (A, B, C), (B,), (C,)):
            async with Store(rig.ledger.settings) as store:
                await store.put("folded", b"")
                await store.commit(Change({}, {"folded": None}))
            await asyncio.sleep(3)
            rig.ledger.kill(*victims)
            rig.ledger.start(*victims)
            await assert_all_sound(rig)
        logs = [Path(each.folder, "log") for each in rig.ledger.replicas]
        assert not any("Database" in log.read_text() for log in logs)


async def fall_out_of_step(rig: Rig, index: int) -> None:
    """A write compares the old value, so it applies everywhere but where that has rotted."""
    await save(rig)
    async with only(rig, index) as rotten, only(rig, (index + 1) % 3) as sound:
        entry = await sound.get("key")
        assert entry
        with contextlib.suppress(Unavailable):  # It may have noticed already.
            while await rotten.revision() == await sound.revision():
                await sound.put("other", b"")  # etcd may still have the sound value in memory.
                await asyncio.sleep(0.3)
                rot(rig, index)
                assert await sound.commit(Change({}, {"next": b""}, {"key": entry.stored}))


async def test_a_replica_that_makes_something_else_of_the_log_stops_at_once(tmp_path: Path) -> None:
    """Until it does, it confirms writes that the others do not apply."""
    async with rigged(tmp_path) as rig:
        await fall_out_of_step(rig, A)
        await logged(rig, A, "DatabaseDamaged")
        await assert_all_sound(rig)
        logs = [Path(rig.ledger.replicas[index].folder, "log") for index in (B, C)]
        assert not any("DatabaseDamaged" in log.read_text() for log in logs)
