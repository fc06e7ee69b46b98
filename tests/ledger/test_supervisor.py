"""Replicas that restart, are lost or are replaced, where plain etcd goes wrong or gets stuck."""

import asyncio
import os
import signal
import time
from pathlib import Path
from typing import Any

import grpc
import msgspec
import pytest
from aetcd import rpc

from blindpair.base.errors import BadInput, Unavailable
from blindpair.ledger import node, records
from blindpair.ledger.charging import write_batch
from blindpair.ledger.connection import call_once
from blindpair.ledger.founding import write_off
from blindpair.ledger.replica.etcd import find_etcd
from blindpair.ledger.replica.wal import read_log
from blindpair.ledger.store import Change, Store, StoreSettings
from blindpair.protocol.tickets import Record
from blindpair_lab.bench.books import Book
from blindpair_lab.local.processes import Process
from tests.support.ledger import PATIENCE_S, PLAIN_ETCD, LocalLedger, patched
from tests.support.ledger_faults import BEYOND_THE_LOG, EVERYONE, Rig, rigged
from tests.support.ledger_storm import (
    COPIED,
    COPYING,
    MAY_DIE_JOINING,
    MORTAL,
    UNSEATED,
    die_joining,
)
from tests.support.one_write import (
    MAY_BE_FULL,
    OFTEN_SNAPSHOTS,
    A,
    B,
    C,
    D,
    E,
    assert_nobody_answers,
    assert_recovers_alone,
    assert_sound,
    logged,
    only,
    save,
)
from tests.support.waiting import eventually

BOOK = Book.made_up()


class TokenSpent(Exception):
    pass


async def charge(rig: Rig) -> None:
    """For a new committee each time, so that a second success is a second charge."""
    a, b, c, d = (os.urandom(32) for _ in range(4))
    use = BOOK.use(0, 300, (a, b, c, d))
    async with Store(rig.ledger.settings) as store:
        found = (await write_batch(store, {BOOK.id: use}, int(time.time())))[BOOK.id]
    assert isinstance(found, Record)
    if found.entries[-1] != use.entry:
        raise TokenSpent


async def members(rig: Rig, asked: int) -> list[Any]:
    async with rig.gates() as gates:
        reply = await call_once(gates[asked].cluster.MemberList, rpc.MemberListRequest())
    return list(reply.members)


async def voters(rig: Rig, asked: int) -> set[int]:
    return {each.ID for each in await members(rig, asked) if not each.isLearner}


async def charge_on_a_majority_and_leave_out_a(rig: Rig) -> tuple[int, ...]:
    """The rest of that majority is rewound. Returns all but A, which are started."""
    everyone = rig.ledger.everyone
    rewound, behind = everyone[1 : len(everyone) // 2 + 1], everyone[len(everyone) // 2 + 1 :]
    for index in rewound:
        rig.back_up(index)
    rig.ledger.kill(*behind)
    await rig.ledger.serving(A, *rewound)
    await charge(rig)
    rig.ledger.kill(A, *rewound)
    for index in rewound:
        rig.rewind(index)
    rig.ledger.start(*everyone[1:])
    return everyone[1:]


async def test_plain_etcd_charges_a_token_twice(tmp_path: Path) -> None:
    async with rigged(tmp_path, PLAIN_ETCD) as rig:
        await rig.ledger.serving(*await charge_on_a_majority_and_leave_out_a(rig))
        await charge(rig)


async def assert_all_wait_for_a(rig: Rig) -> None:
    await charge_on_a_majority_and_leave_out_a(rig)
    with pytest.raises(Unavailable):
        await charge(rig)
    await logged(rig, B, '"Awaiting", "replicas": [0]')
    rig.ledger.start(A)
    await rig.ledger.serving(*rig.ledger.everyone)
    with pytest.raises(TokenSpent):
        await charge(rig)


@pytest.mark.parametrize("seats", [3, 5])
async def test_supervised_replicas_wait_for_the_one_that_remembers(
    tmp_path: Path, seats: int
) -> None:
    async with rigged(tmp_path, seats=seats) as rig:
        await assert_all_wait_for_a(rig)


async def test_the_rewound_cannot_elect_one_another_while_the_furthest_loads(
    tmp_path: Path,
) -> None:
    (slow := tmp_path / "slow-etcd").write_text(
        f'#!/bin/sh\n[ -e ../slow ] && /bin/sleep 10\nexec {find_etcd()} "$@"\n'
    )
    slow.chmod(0o700)
    async with rigged(tmp_path, patched(f"etcd.find_etcd = lambda: '{slow}'")) as rig:
        rig.disk(A).root.with_name("slow").touch()
        await assert_all_wait_for_a(rig)


async def test_a_write_off_that_was_not_needed_is_not_kept_for_a_later_recovery(
    tmp_path: Path,
) -> None:
    """Later the replica that was written off has the only copy of a write, and starts late."""
    async with rigged(tmp_path) as rig:
        for index in (B, C, D, E):
            write_off(rig.ledger.replicas[index], A)
        await eventually(lambda: not any(rig.disk(at).written_off for at in EVERYONE), PATIENCE_S)
        await assert_all_wait_for_a(rig)


async def test_operators_can_write_off_a_replica_that_is_gone(tmp_path: Path) -> None:
    """Every survivor's operator must agree. It is one bad disk, and B's is the other."""
    async with rigged(tmp_path) as rig:
        await charge(rig)
        rig.ledger.kill(A, B, C)
        rig.wipe(B)
        rig.ledger.start(B, C)
        for index in (B, C, D):
            write_off(rig.ledger.replicas[index], A)
        with pytest.raises(Unavailable):
            await charge(rig)
        write_off(rig.ledger.replicas[E], A)
        await rig.ledger.serving(B, C, D, E)
        with pytest.raises(TokenSpent):
            await charge(rig)
        rig.wipe(A)
        rig.ledger.start(A)
        await rig.ledger.serving(A)
        assert not any(rig.disk(each).written_off for each in EVERYONE)


@pytest.mark.parametrize("gone", [(), (A,), (5,), (-1,), (B, C, D)])
def test_a_write_off_names_one_or_two_of_the_others(tmp_path: Path, gone: tuple[int, ...]) -> None:
    with LocalLedger(tmp_path, seats=5) as ledger, pytest.raises(BadInput):
        write_off(ledger.replicas[A], *gone)


async def test_two_healthy_replicas_go_on_when_the_third_has_long_been_gone(tmp_path: Path) -> None:
    """With five seats: one is gone for good, and each of the others restarts in turn."""
    async with rigged(tmp_path) as rig:
        rig.ledger.kill(E)
        await rig.ledger.serving(A, B, C, D)
        await asyncio.sleep(40)
        await save(rig)
        for index in (A, B, C, D):
            rig.restart(index)
            await assert_sound(rig, A, B, C, D)


async def test_no_write_is_confirmed_by_two_of_five_after_two_joins_have_died(
    tmp_path: Path,
) -> None:
    """etcd is left with three voters, and commits on two."""
    async with rigged(tmp_path, MORTAL) as rig:
        for index in (D, E):
            assert await die_joining(rig, index, UNSEATED, PATIENCE_S)
        await save(rig)
        assert len(await voters(rig, A)) == 3
        rig.ledger.kill(C)
        async with rig.gates() as gates, asyncio.timeout(PATIENCE_S):
            while not await gates[A].probe():  # noqa: ASYNC110
                await asyncio.sleep(0.1)
        with pytest.raises(Unavailable):
            await charge(rig)
        rig.ledger.start(C, D, E)
        await assert_sound(rig)


async def test_nobody_stands_in_for_a_voter_that_the_furthest_only_lists_as_it_replays_its_log(
    tmp_path: Path,
) -> None:
    """E's first address was a voter's, and is now a learner's. The others stand in after it."""
    is_told_of_the_past = """
from blindpair.ledger.replica import peers
supervisor._START_PATIENCE_S = 600
fetch, past = peers.Peers._fetch, pathlib.Path(settings.folder, "past-members")
async def fetch_the_past(self, asked, address, request=b""):
    if request and past.exists():
        return b"\\r\\n\\r\\n" + past.read_bytes()
    await asyncio.sleep(3 if request else 0)
    return await fetch(self, asked, address, request)
peers.Peers._fetch = fetch_the_past
"""
    async with rigged(tmp_path, patched(MAY_DIE_JOINING, is_told_of_the_past)) as rig:
        await save(rig)
        past = [{"id": each.ID, "peerURLs": [*each.peerURLs]} for each in await members(rig, A)]
        rig.disk(E).root.with_name("past-members").write_bytes(msgspec.json.encode(past))
        assert await die_joining(rig, E, UNSEATED, PATIENCE_S)
        assert await die_joining(rig, E, COPYING, PATIENCE_S)
        rig.ledger.kill(A, B, C, D)
        rig.wipe(A)
        rig.wipe(B)
        await assert_recovers_alone(rig)
        assert "stand_in" in rig.ledger.said(E)


@pytest.mark.parametrize("step", [COPIED, UNSEATED])
@pytest.mark.parametrize("are_restarted", [False, True])
async def test_a_write_off_works_if_the_replica_was_lost_while_another_rejoined(
    tmp_path: Path, step: str, are_restarted: bool
) -> None:
    """On three seats. Once it is unseated, the voters are B and C alone, and only C's address can
    stand in for C. So the runbook has a new server take that."""
    async with rigged(tmp_path, MORTAL, seats=3) as rig:
        await save(rig)
        assert await die_joining(rig, A, step, PATIENCE_S)
        rig.ledger.kill(C)
        rig.ledger.start(A)
        write_off(rig.ledger.replicas[A], C)
        write_off(rig.ledger.replicas[B], C)
        if are_restarted:
            rig.restart(A, B)
        if step == UNSEATED:
            await logged(rig, A, "stand_in")
            rig.wipe(C)
            rig.ledger.start(C)
        await assert_sound(rig, A, B)


async def test_a_write_off_works_if_the_replica_was_lost_as_another_took_its_vote(
    tmp_path: Path,
) -> None:
    """Five seats do not even need one."""
    async with rigged(tmp_path, MORTAL) as rig:
        await save(rig)
        assert await die_joining(rig, A, UNSEATED, PATIENCE_S)
        rig.ledger.kill(C)
        rig.ledger.start(A)
        await assert_sound(rig, A, B, D, E)


async def test_a_write_off_works_if_the_replica_was_lost_while_a_newcomer_copied(
    tmp_path: Path,
) -> None:
    """The leaver and C are the two bad disks. Then all stop."""
    async with rigged(tmp_path, MORTAL) as rig:
        ledger = rig.ledger
        await save(rig)
        ledger.kill(A)
        ledger.replace(A)
        ledger.start(A)
        assert await die_joining(rig, A, COPIED, PATIENCE_S)
        ledger.kill(B, C, D, E)
        for index in (A, B, D, E):
            write_off(ledger.replicas[index], C)
        ledger.start(A, B, D, E)
        await assert_sound(rig, A, B, D, E)


async def test_an_amendment_may_replace_a_replica_while_another_rejoins(tmp_path: Path) -> None:
    """The successor has no seat to stand in for, and the joiner still has its old one."""
    async with rigged(tmp_path, MORTAL, seats=3) as rig:
        await save(rig)
        assert await die_joining(rig, A, COPIED, PATIENCE_S)
        rig.ledger.kill(C)
        rig.ledger.replace(C)
        rig.ledger.start(A, C)
        await assert_sound(rig)


async def replace_c(ledger: LocalLedger) -> None:
    ledger.kill(C)
    ledger.replace(C)
    ledger.start(C)
    await ledger.serving(C)


async def test_a_new_machine_takes_a_replicas_seat_and_has_all_that_was_saved(
    tmp_path: Path,
) -> None:
    async with rigged(tmp_path, seats=3) as rig:
        await charge(rig)
        await replace_c(rig.ledger)
        assert len(await voters(rig, C)) == 3
        for survivor in (A, B):
            rig.ledger.kill(survivor)
            with pytest.raises(TokenSpent):
                await charge(rig)
            rig.ledger.start(survivor)
            await rig.ledger.serving(survivor)


async def test_a_replaced_replica_can_no_longer_touch_the_accounts(tmp_path: Path) -> None:
    async with rigged(tmp_path, seats=3) as rig:
        former = rig.ledger.replicas[C].folder
        await replace_c(rig.ledger)
        async with Store(StoreSettings(rig.ledger.settings.replicas, former)) as store:
            with pytest.raises(Unavailable):
                await store.put(records.FLOOR, msgspec.msgpack.encode(2**32))  # voids every token


async def test_a_replaced_machine_that_boots_again_does_not_evict_its_successor(
    tmp_path: Path,
) -> None:
    """It means no harm: it only has its old settings."""
    async with rigged(tmp_path, seats=3) as rig:
        ledger, former = rig.ledger, rig.ledger.replicas[C]
        await replace_c(ledger)
        await ledger.serving(A)  # It has then applied the change.
        seated = await voters(rig, A)
        ledger.replicas.append(former)
        ledger.start(3)
        for _ in range(100):
            await asyncio.sleep(0.2)
            assert await voters(rig, A) == seated


async def test_no_replica_gives_up_its_data_for_want_of_room(tmp_path: Path) -> None:
    async with rigged(tmp_path, patched(MAY_BE_FULL), seats=3) as rig:
        await charge(rig)
        rig.ledger.kill(A, B, C)
        others = sorted({A, B, C} - {rig.furthest()})
        for index in others:
            rig.disk(index).root.with_name("full").touch()
        before = [rig.log(index) for index in others]
        rig.ledger.start(A, B, C)
        await logged(rig, A, "wait_for_operator")
        await assert_nobody_answers(rig)
        assert [rig.log(index) for index in others] == before
        for index in others:
            rig.disk(index).root.with_name("full").unlink()
        await rig.ledger.serving(A, B, C)
        with pytest.raises(TokenSpent):
            await charge(rig)


async def test_etcds_alarm_is_disarmed_and_free_pages_are_given_back(tmp_path: Path) -> None:
    """The alarm is what etcd's own quota would have left under 0.4.0."""
    program = patched(
        "checker._CHECK_EVERY_S, checker._MOST_UNUSED_BYTES = 2, 1 << 20",
        "etcd._FIXED_FLAGS['auto-compaction-retention'] = '1s'",
    )
    async with rigged(tmp_path, program, seats=3) as rig, only(rig, A) as store:
        await save(rig)
        keys = [f"large/{number}" for number in range(40)]
        for key in keys:
            await store.put(key, bytes(500_000))
        files = [rig.disk(index).database for index in (A, B, C)]
        await eventually(lambda: all(each.stat().st_size > 2e7 for each in files), PATIENCE_S)
        with rig.disk(A).short_socket_path() as path:
            async with grpc.aio.insecure_channel(f"unix:{path}") as etcd:
                alarm = rpc.MaintenanceStub(etcd).Alarm
                raised = await alarm(
                    rpc.AlarmRequest(action="ACTIVATE", memberID=1, alarm="NOSPACE")
                )
                assert raised.alarms
                async with asyncio.timeout(PATIENCE_S):
                    while (await alarm(rpc.AlarmRequest())).alarms:  # noqa: ASYNC110
                        await asyncio.sleep(0.1)
        await store.commit(Change({}, dict.fromkeys(keys)))
        async with asyncio.timeout(PATIENCE_S):
            while sum(each.stat().st_size > 5e6 for each in files) > 1:  # whichever leads by now
                await store.put("batch", b"")  # as every gateway does. Only a write frees pages.
                await asyncio.sleep(0.5)
        await assert_sound(rig)
        assert not any("BadDisk" in rig.ledger.said(index) for index in (A, B, C))


async def test_etcd_dies_with_its_supervisor_and_a_folder_has_one_owner(tmp_path: Path) -> None:
    async with rigged(tmp_path, seats=3) as rig:
        with pytest.raises(BadInput, match="another replica"):
            await node.run(rig.ledger.replicas[A])
        (etcd,) = Process.of(rig.ledger.pid(A)).descendants()
        assert os.getpgid(etcd.pid) == rig.ledger.pid(A)
        os.kill(rig.ledger.pid(A), signal.SIGKILL)
        await eventually(lambda: not etcd.alive, PATIENCE_S)


async def test_a_log_is_read_as_etcd_reads_it_up_to_a_torn_write(tmp_path: Path) -> None:
    async with rigged(tmp_path, seats=3) as rig, rig.gates() as gates:
        rig.restart(B)
        await rig.ledger.serving(A, B, C)
        before = await gates[A].status()
        async with only(rig, A) as store:
            await store.put("key", b"landmark")
        after, members = await gates[A].status(), await voters(rig, A)
        rig.ledger.kill(A, B, C)
    log = rig.log(A)
    assert (log.member, set(log.voters)) == (after.header.member_id, members)
    assert log.reach >= (after.raftTerm, after.raftIndex)
    (segment,) = rig.disk(A).data.glob("member/wal/*.wal")
    torn = read_log([segment.read_bytes().partition(b"landmark")[0]], [])
    assert torn
    assert before.raftIndex <= torn.index < after.raftIndex


async def test_a_replica_that_joined_by_snapshot_can_lead_a_recovery(tmp_path: Path) -> None:
    async with rigged(tmp_path, patched(OFTEN_SNAPSHOTS), seats=3) as rig:
        await charge(rig)
        await rig.commit_many(BEYOND_THE_LOG, A)
        for index in (B, C):
            rig.restart(index)
            await rig.ledger.serving(A, B, C)
        rig.ledger.kill(A, B, C)
        logs = [rig.log(index) for index in (A, B, C)]
        assert [log.voters for log in logs] == [frozenset(log.member for log in logs)] * 3
        assert all(log.copied_at for log in logs[1:])
        rig.wipe(A)
        rig.ledger.start(A, B, C)
        await rig.ledger.serving(A, B, C)
        with pytest.raises(TokenSpent):
            await charge(rig)
