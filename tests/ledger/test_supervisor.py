"""The cases that plain etcd gets wrong, or cannot get out of."""

import asyncio
import os
import signal
from pathlib import Path

import pytest
from aetcd import rpc

from blindpair.base.errors import BadInput, Unavailable
from blindpair.ledger import node
from blindpair.ledger.connection import Replica, call_once
from blindpair.ledger.credentials import Credentials
from blindpair.ledger.founding import write_off
from blindpair.ledger.meter import Attempt, Debit, Refusal, Settle
from blindpair.ledger.metering import write_batch
from blindpair.ledger.records import Committee, TokenId
from blindpair.ledger.replica.etcd import find_etcd
from blindpair.ledger.replica.wal import read_log
from blindpair.ledger.store import Change, Store
from blindpair_lab.local.processes import Process
from tests.ledger.test_comparison import OFTEN_SNAPSHOTS
from tests.support.ledger import PATIENCE_S, PLAIN_ETCD, SUPERVISED
from tests.support.ledger_faults import EVERYONE, Rig, rigged

A, B, C = EVERYONE
COMMITTEE: Committee = (b"a" * 32, b"b" * 32, b"c" * 32, b"d" * 32)
TOKEN = TokenId(0, bytes(32))


class TokenSpent(Exception):
    pass


async def charge(rig: Rig) -> None:
    """As a new gateway each time, so that a second success is a second charge."""
    async with Store(rig.ledger.settings) as store:
        attempt = Attempt(1, os.urandom(8), COMMITTEE)
        debit, close = Debit(TOKEN, attempt, 300, 300), Settle(TOKEN, attempt, 300, closes=True)
        debited, _ = await write_batch(store, (debit, close))
    if debited is Refusal.SPENT:
        raise TokenSpent
    assert not isinstance(debited, Refusal)


async def charge_on_a_and_b_then_rewind_b(rig: Rig) -> None:
    rig.back_up(B)
    rig.ledger.kill(C)
    await rig.ledger.serving(A, B)
    await charge(rig)
    rig.ledger.kill(A, B)
    rig.rewind(B)
    rig.ledger.start(B, C)


async def test_plain_etcd_charges_a_token_twice(tmp_path: Path) -> None:
    async with rigged(tmp_path, PLAIN_ETCD) as rig:
        await charge_on_a_and_b_then_rewind_b(rig)
        await rig.ledger.serving(B, C)
        await charge(rig)


async def test_a_new_machine_takes_a_replicas_seat_and_has_all_that_was_saved(
    tmp_path: Path,
) -> None:
    async with rigged(tmp_path) as rig:
        ledger = rig.ledger
        await charge(rig)
        ledger.kill(C)
        ledger.replace(C)
        ledger.start(C)
        await ledger.serving(C)
        for survivor in (A, B):  # Each restarts in turn, to learn the newcomer's address.
            ledger.kill(survivor)
            with pytest.raises(TokenSpent):
                await charge(rig)
            ledger.start(survivor)
            await ledger.serving(survivor)


async def test_supervised_replicas_wait_for_the_one_that_remembers(tmp_path: Path) -> None:
    async with rigged(tmp_path) as rig:
        await charge_on_a_and_b_then_rewind_b(rig)
        with pytest.raises(Unavailable):
            await charge(rig)
        rig.ledger.start(A)
        await rig.ledger.serving(*EVERYONE)
        with pytest.raises(TokenSpent):
            await charge(rig)


async def test_operators_can_write_off_a_replica_that_is_gone(tmp_path: Path) -> None:
    async with rigged(tmp_path) as rig:
        await charge(rig)
        await rig.ledger.serving(C)
        rig.ledger.kill(A, B)
        rig.wipe(B)
        rig.ledger.start(B)
        write_off(rig.ledger.replicas[B], A)
        with pytest.raises(Unavailable):
            await charge(rig)
        write_off(rig.ledger.replicas[C], A)
        await rig.ledger.serving(B, C)
        with pytest.raises(TokenSpent):
            await charge(rig)
        rig.wipe(A)
        rig.ledger.start(A)
        await rig.ledger.serving(A)
        assert rig.disk(B).written_off is rig.disk(C).written_off is None


async def test_a_write_off_that_was_not_needed_is_not_kept_for_a_later_recovery(
    tmp_path: Path,
) -> None:
    """Later the replica that was written off has the only copy of a write, and starts late."""
    async with rigged(tmp_path) as rig:
        await rig.ledger.serving(*EVERYONE)
        write_off(rig.ledger.replicas[B], A)
        write_off(rig.ledger.replicas[C], A)
        await asyncio.sleep(3)
        await charge_on_a_and_b_then_rewind_b(rig)
        with pytest.raises(Unavailable):
            await charge(rig)
        rig.ledger.start(A)
        await rig.ledger.serving(*EVERYONE)
        with pytest.raises(TokenSpent):
            await charge(rig)


async def test_no_replica_gives_up_its_data_for_want_of_room(tmp_path: Path) -> None:
    """A file named `full` in a replica's folder stands for a full disk."""
    (program := tmp_path / "etcd").write_text(
        f'#!/bin/sh\n[ -e ../full ] && exit 1\nexec {find_etcd()} "$@"\n'
    )
    program.chmod(0o700)
    patch = (
        f"from blindpair.ledger.replica import etcd\netcd.find_etcd = lambda: '{program}'\n"
        "etcd.Disk.has_room = lambda disk: not disk.root.with_name('full').exists()\n"
    )
    async with rigged(tmp_path, SUPERVISED.replace("asyncio.run(", patch + "asyncio.run(")) as rig:
        await charge(rig)
        rig.ledger.kill(*EVERYONE)
        _, *others = sorted(EVERYONE, key=lambda index: -_reach(rig, index))
        for index in others:
            rig.disk(index).root.with_name("full").touch()
        before = [rig.disk(index).log() for index in others]
        rig.ledger.start(*EVERYONE)
        await asyncio.sleep(15)  # time for three plans
        assert [rig.disk(index).log() for index in others] == before
        for index in others:
            rig.disk(index).root.with_name("full").unlink()
        await rig.ledger.serving(*EVERYONE)
        with pytest.raises(TokenSpent):
            await charge(rig)


def _reach(rig: Rig, index: int) -> int:
    log = rig.disk(index).log()
    assert log
    return log.index


async def test_etcd_dies_with_its_supervisor_and_a_folder_has_one_owner(tmp_path: Path) -> None:
    async with rigged(tmp_path) as rig, asyncio.timeout(PATIENCE_S):
        with pytest.raises(BadInput, match="another replica"):
            await node.run(rig.ledger.replicas[A])
        (etcd,) = Process.of(rig.ledger.pid(A)).descendants()
        assert os.getpgid(etcd.pid) == rig.ledger.pid(A)
        os.kill(rig.ledger.pid(A), signal.SIGKILL)
        while etcd.alive:  # noqa: ASYNC110
            await asyncio.sleep(0.05)


async def test_a_log_is_read_as_etcd_reads_it_up_to_any_damage(tmp_path: Path) -> None:
    async with rigged(tmp_path) as rig:
        rig.ledger.kill(B)
        rig.ledger.start(B)
        await rig.ledger.serving(*EVERYONE)
        own = Replica(rig.ledger.settings.replicas[A], Credentials(tmp_path / "client"))
        before = await own.status()
        async with Store(rig.ledger.settings) as store:
            await store.commit(Change({}, {"key": b"landmark"}))
        await rig.ledger.serving(A)
        after = await own.status()
        members = (await call_once(own.cluster.MemberList, rpc.MemberListRequest())).members
        await own.close()
        rig.ledger.kill(*EVERYONE)
    log = rig.disk(A).log()
    assert log
    assert (log.member, log.voters) == (after.header.member_id, frozenset(m.ID for m in members))
    assert log.reach >= (after.raftTerm, after.raftIndex)
    (segment,) = rig.disk(A).data.glob("member/wal/*.wal")
    torn = read_log([segment.read_bytes().replace(b"landmark", bytes(8))], [])
    assert torn
    assert before.raftIndex <= torn.index < after.raftIndex


async def test_no_sound_database_is_taken_for_a_damaged_one(tmp_path: Path) -> None:
    """That would let a recovery pass over its log, if etcd failed to start for another reason."""
    async with rigged(tmp_path, OFTEN_SNAPSHOTS) as rig:
        async with Store(rig.ledger.settings) as store:
            for number in range(150):  # deep trees, values of many pages, and deletions
                write = {f"{number}/{each}": os.urandom(each**4) for each in range(12)}
                await store.commit(Change({}, {**write, f"{number - 1}/3": None}))
        rig.ledger.kill(A)
        rig.ledger.start(A)
        await rig.ledger.serving(*EVERYONE)
    for disk in map(rig.disk, EVERYONE):
        log = disk.log()
        assert log
        assert log.snapshot_at
        assert disk.has_database_for(log)
        assert not disk.is_replaced(log)


async def test_a_replica_that_joined_by_snapshot_can_lead_a_recovery(tmp_path: Path) -> None:
    async with rigged(tmp_path) as rig:
        await charge(rig)
        own = Replica(rig.ledger.settings.replicas[A], Credentials(tmp_path / "client"))
        while not all(any(rig.disk(i).data.glob("member/snap/*.snap")) for i in EVERYONE):
            await asyncio.gather(
                *(own.commit_nothing() for _ in range(200)), return_exceptions=True
            )
        await own.close()
        for index in (B, C):
            rig.ledger.kill(index)
            rig.ledger.start(index)
            await rig.ledger.serving(*EVERYONE)
        rig.ledger.kill(*EVERYONE)
        logs = [log for index in EVERYONE if (log := rig.disk(index).log())]
        assert [log.voters for log in logs] == [frozenset(log.member for log in logs)] * 3
        rig.wipe(A)
        rig.ledger.start(*EVERYONE)
        await rig.ledger.serving(*EVERYONE)
        with pytest.raises(TokenSpent):
            await charge(rig)
