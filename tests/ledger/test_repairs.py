"""A replica's repairs of itself erase no checked database, and keep no ledger down."""

import asyncio
import contextlib
import shutil
import signal

import pytest
from aetcd import rpc

from blindpair.base.errors import Unavailable
from blindpair.ledger.replica.disk import Disk
from blindpair.ledger.store import Store
from tests.ledger.test_comparison import (
    assert_damage_wins_no_vote,
    heal_until_sent_a_database,
    leave_one_behind,
    stop_with_some_far_behind,
)
from tests.ledger.test_unchecked_copies import MAY_BE_SLOW
from tests.support.known_bugs import known_bug
from tests.support.ledger import PATIENCE_S, LocalLedger, patched
from tests.support.ledger_faults import rigged
from tests.support.ledger_storm import COPIED, COPYING, MAY_DIE_JOINING, die_joining
from tests.support.one_write import (
    MAY_BE_FULL,
    OFTEN_SNAPSHOTS,
    VALUE,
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
    patiently,
    read,
    save,
    spoil,
)
from tests.support.waiting import eventually


async def test_a_disk_that_gets_room_in_the_middle_of_a_decision_keeps_its_database(tmp_path):
    freed_meanwhile = """
import pathlib
sponsor = supervisor.Peers.sponsor
async def sponsor_and_free(self):
    if (found := await sponsor(self)) and pathlib.Path(settings.folder, "free").exists():
        pathlib.Path(settings.folder, "full").unlink(missing_ok=True)
    return found
supervisor.Peers.sponsor = sponsor_and_free
"""
    program = patched(OFTEN_SNAPSHOTS, MAY_BE_FULL, freed_meanwhile)
    async with rigged(tmp_path, program, seats=3) as rig:
        await save(rig)
        await stop_with_some_far_behind(rig, C)
        rig.misspell(A, VALUE)
        rig.disk(B).root.with_name("full").touch()
        before = rig.disk(C).database_file()
        rig.ledger.start(A, B, C)
        await eventually(lambda: rig.disk(C).database_file() != before, PATIENCE_S)
        since = len(rig.ledger.said(B))
        rig.disk(B).root.with_name("free").touch()
        await eventually(lambda: "Decided" in rig.ledger.said(B)[since:], PATIENCE_S)
        assert '"join"' not in rig.ledger.said(B)[since:]
        await assert_damage_wins_no_vote(rig, B)


@pytest.mark.parametrize("note", ["deleted", "emptied"])
async def test_without_its_record_a_replica_vouches_for_no_later_copy(tmp_path, note):
    async with rigged(tmp_path, patched(OFTEN_SNAPSHOTS), seats=3) as rig:
        await save(rig)
        await stop_with_some_far_behind(rig, C)
        record = rig.disk(C).data / "own-since"
        record.unlink() if note == "deleted" else record.write_text("")
        rig.misspell(A, VALUE)
        rig.ledger.start(A, B, C)
        await assert_damage_wins_no_vote(rig, B)


async def leave_a_leader_and_its_copy(rig, *, is_rotten=False):
    """Returns the copy, the leader, and the third, which is stopped."""
    await save(rig)
    copy, leader, third = await leave_one_behind(rig)
    if is_rotten:
        await spoil(rig, leader)
    rig.ledger.kill(third)
    await heal_until_sent_a_database(rig, copy)
    return copy, leader, third


async def overwrite_the_third(rig, copy, leader, third):
    before, missed = rig.disk(third).database_file(), rig.log(third).index + 1
    async with asyncio.timeout(PATIENCE_S):
        while rig.last_snapshot(leader) < missed:
            await rig.commit_many(50, leader)
        await rig.commit_many(5, leader)
    rig.restart(copy, leader)
    rig.ledger.start(third)
    await eventually(lambda: rig.disk(third).database_file() != before, PATIENCE_S)


async def test_a_ledger_serves_again_after_all_but_the_leader_were_sent_its_database(tmp_path):
    async with rigged(tmp_path, patched(OFTEN_SNAPSHOTS), seats=3) as rig:
        await overwrite_the_third(rig, *await leave_a_leader_and_its_copy(rig))
        await assert_sound(rig)


@known_bug("T-ledger-3", "no majority")
async def test_it_serves_again_too_if_a_write_was_under_way(tmp_path):
    """Only the leader's database has that write, so nothing can check it."""
    async with rigged(tmp_path, patched(OFTEN_SNAPSHOTS), seats=3) as rig:
        copy, leader, third = await leave_a_leader_and_its_copy(rig)
        await rig.write_unconfirmed(leader)
        await overwrite_the_third(rig, copy, leader, third)
        for _ in range(3):
            with contextlib.suppress(Unavailable):
                await read(rig, leader)
        assert await read(rig, leader) == VALUE


async def test_the_last_sound_database_outlasts_any_number_of_copies(tmp_path):
    async with rigged(tmp_path, patched(OFTEN_SNAPSHOTS), seats=3) as rig:
        copy, leader, third = await leave_a_leader_and_its_copy(rig, is_rotten=True)
        await overwrite_the_third(rig, copy, leader, third)
        for _ in range(3):
            with rig.disk(third).database.open("rb"):  # so that its number is not used again
                before = rig.disk(third).database_file()
                rig.restart(third)
                async with asyncio.timeout(2 * PATIENCE_S):
                    while rig.disk(third).database_file() in (None, before):  # noqa: ASYNC110
                        await asyncio.sleep(0.1)
        await assert_nobody_answers(rig)
        assert rig.holders_of(VALUE) >= {third}


async def test_callers_do_not_move_the_log_on_while_nothing_can_be_confirmed(tmp_path):
    async with rigged(tmp_path, patched(OFTEN_SNAPSHOTS), seats=3) as rig:
        _, leader, _ = await leave_a_leader_and_its_copy(rig)
        await rig.commit_many(1, leader)
        async with only(rig, leader) as store, rig.etcd(leader) as etcd:
            before = await patiently(etcd.commit_nothing)
            with contextlib.suppress(Unavailable):
                await store.put("unconfirmed", b"")
            assert await patiently(etcd.commit_nothing) <= before + 5  # a try for each second
        if await is_written(rig, leader, b"unconfirmed"):
            async with Store(rig.ledger.settings_of("office")) as office:
                assert not await office.replicas[leader].probe()


async def is_written(rig, index, key):
    async with rig.etcd(index) as etcd:
        return bool((await etcd.keys.Range(rpc.RangeRequest(key=key, serializable=True))).kvs)


async def test_a_copy_that_cannot_be_checked_commits_nothing_until_it_can(tmp_path):
    async with rigged(
        tmp_path, patched(OFTEN_SNAPSHOTS, "checker._HOPE_S = checker._ABSENCE_S = 1"), seats=3
    ) as rig:
        copy, leader, third = await leave_a_leader_and_its_copy(rig)
        await logged(rig, copy, "CannotBeChecked")
        await logged(rig, copy, f'"Awaiting", "replicas": [{third}]')
        async with rig.etcd(leader) as etcd:
            assert not await etcd.probe()
        rig.ledger.start(third)
        await assert_sound(rig)


async def test_a_log_that_cannot_be_read_is_one_bad_disk(tmp_path):
    async with rigged(tmp_path, seats=3) as rig:
        await save(rig)
        rig.ledger.kill(A, B, C)
        rig.make_log_unreadable(C)
        await assert_recovers_alone(rig)


async def test_replicas_that_are_wiped_while_they_run_come_back(tmp_path):
    async with rigged(tmp_path) as rig:
        await save(rig)
        rig.wipe(D)
        rig.wipe(E)
        await assert_sound(rig)


async def test_a_replica_that_is_emptied_before_the_first_founding_joins(tmp_path):
    with LocalLedger(tmp_path) as ledger:
        shutil.rmtree(Disk(ledger.replicas[C].folder).root)
        ledger.start(*ledger.everyone)
        await ledger.serving(*ledger.everyone)


async def test_the_third_of_three_does_not_stop_itself_for_being_late(tmp_path):
    """After a pause it does not serve, and the others commit only by its vote."""
    impatient = """
turn = supervisor.Supervisor._rest
async def rest(self, seconds):
    if os.path.exists(settings.folder + "/slow"):
        self.standing.is_matched, self._patience_s = False, 1
        print("late", file=sys.stderr, flush=True)
    await turn(self, 1)
supervisor.Supervisor._rest = rest
"""
    async with rigged(tmp_path, patched(MAY_BE_SLOW, impatient)) as rig:
        rig.ledger.kill(D, E)
        await save(rig)
        (slow := rig.disk(C).root.with_name("slow")).touch()
        rig.ledger.send(signal.SIGSTOP, C)
        await asyncio.sleep(2)
        rig.ledger.send(signal.SIGCONT, C)
        await eventually(lambda: rig.ledger.said(C).count("late\n") > 8, PATIENCE_S)
        slow.unlink()
        await assert_sound(rig, A, B, C)


@pytest.mark.parametrize("step", [COPYING, COPIED])
async def test_a_join_that_dies_does_not_fill_the_disk_with_its_own_files(tmp_path, step):
    """The disk has 300 MB, of which a running etcd sets aside 128."""
    small = """
import contextlib, types
def usage(root):
    used = 0
    for folder, _, names in os.walk(root):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                used += os.stat(f"{folder}/{name}").st_size
    return types.SimpleNamespace(free=300e6 - used)
disk.shutil.disk_usage = usage
"""
    async with rigged(tmp_path, patched(MAY_DIE_JOINING, small), seats=3) as rig:
        await save(rig)
        assert await die_joining(rig, C, step, PATIENCE_S)
        rig.ledger.start(C)
        await assert_sound(rig)
