"""One bad disk, or one lost machine, that the supervisors do not get the ledger through."""

import asyncio
import contextlib
import mmap
import signal
import time
from pathlib import Path

import msgspec
import pytest
from aetcd import rpc

from blindpair.base.errors import Unavailable
from blindpair.ledger import records
from blindpair.ledger.connection import Replica, call_once
from blindpair.ledger.credentials import Authority, Credentials
from blindpair.ledger.founding import start_afresh, write_off
from blindpair.ledger.replica.etcd import find_etcd
from blindpair.ledger.replica.recovery import Step
from blindpair.ledger.store import ABSENT, Change, Store, StoreSettings
from tests.ledger import test_comparison
from tests.ledger.test_recovery import disk, steps
from tests.support.known_bugs import known_bug
from tests.support.ledger import PATIENCE_S, SUPERVISED, LocalLedger
from tests.support.ledger_faults import EVERYONE, rigged

A, B, C = EVERYONE


async def read_within(ledger: LocalLedger, key: str, seconds: float) -> bytes | str | None:
    deadline = time.monotonic() + seconds
    async with Store(ledger.settings) as store:
        while time.monotonic() < deadline:
            with contextlib.suppress(Unavailable):
                return entry.value if (entry := await store.get(key)) else None
    return "the ledger is still down"


async def save(ledger: LocalLedger, key: str) -> None:
    async with Store(ledger.settings) as store:
        await store.put(key, b"saved")


async def members(ledger: LocalLedger, asked: int) -> list[tuple[str, bool]]:
    replica = Replica(ledger.settings.replicas[asked], Credentials(ledger.settings.credentials))
    try:
        reply = await call_once(replica.cluster.MemberList, rpc.MemberListRequest())
    finally:
        await replica.close()
    return [(each.peerURLs[0], each.isLearner) for each in reply.members]


@pytest.mark.parametrize("damage", ["zeroed", "cut short"])
async def test_a_power_cut_that_damages_one_database_is_survived(
    tmp_path: Path, damage: str
) -> None:
    """It is the database of the furthest log, which a plan would start first."""
    async with rigged(tmp_path) as rig:
        await save(rig.ledger, "charge")
        await asyncio.sleep(1)
        rig.ledger.kill(*EVERYONE)
        furthest = max(EVERYONE, key=lambda index: rig.disk(index).log().reach)  # type: ignore[union-attr]
        database = rig.disk(furthest).data / "member/snap/db"
        size = database.stat().st_size
        database.write_bytes(bytes(size) if damage == "zeroed" else database.read_bytes()[:8192])
        rig.ledger.start(*EVERYONE)
        assert await read_within(rig.ledger, "charge", 90) == b"saved"


async def test_one_damaged_snapshot_is_not_taken_for_two_lost_disks(tmp_path: Path) -> None:
    """A's log begins at a snapshot. Without it, later changes are not the whole membership."""
    often = (
        "from blindpair.ledger.replica import etcd\netcd._FIXED_FLAGS['snapshot-count'] = 5000\n"
    )
    async with rigged(tmp_path, SUPERVISED.replace("asyncio.run(", often + "asyncio.run(")) as rig:
        ledger = rig.ledger
        await save(ledger, "charge")
        own = Replica(ledger.settings.replicas[B], Credentials(ledger.settings.credentials))
        for _ in range(2):  # Only after the second is the log's beginning dropped.
            before = set(rig.disk(B).data.glob("member/snap/*.snap"))
            while set(rig.disk(B).data.glob("member/snap/*.snap")) <= before:
                calls = (own.commit_nothing() for _ in range(200))
                await asyncio.gather(*calls, return_exceptions=True)
        await own.close()
        ledger.kill(A)
        ledger.start(A)
        await ledger.serving(*EVERYONE)
        await asyncio.sleep(2)
        ledger.kill(*EVERYONE)
        for file in rig.disk(A).data.glob("member/snap/*.snap"):
            file.write_bytes(file.read_bytes()[:50])
        ledger.start(*EVERYONE)
        assert await read_within(ledger, "charge", 60) == b"saved"


async def test_a_ledger_that_takes_over_a_minute_to_load_returns_after_a_power_cut(
    tmp_path: Path,
) -> None:
    """etcd indexes every key as it starts, which took 100 s of processor time for 3 million tokens.
    A pause stands for that here."""
    slow = tmp_path / "slow-etcd"
    slow.write_text(
        f'#!/bin/sh\n[ -e {tmp_path}/large ] && /bin/sleep 70\nexec {find_etcd()} "$@"\n'
    )
    slow.chmod(0o700)
    patch = f"from blindpair.ledger.replica import etcd\netcd.find_etcd = lambda: '{slow}'\n"
    async with rigged(tmp_path, SUPERVISED.replace("asyncio.run(", patch + "asyncio.run(")) as rig:
        await save(rig.ledger, "charge")
        rig.ledger.kill(*EVERYONE)
        (tmp_path / "large").touch()
        rig.ledger.start(*EVERYONE)
        assert await read_within(rig.ledger, "charge", 200) == b"saved"


async def test_one_flipped_bit_in_one_database_loses_no_charge(tmp_path: Path) -> None:
    """The database has no checksum, and this one's log is the furthest."""
    async with rigged(tmp_path) as rig:
        await save(rig.ledger, "charge")
        await asyncio.sleep(1)
        rig.ledger.kill(*EVERYONE)
        furthest = max(EVERYONE, key=lambda index: rig.disk(index).log().reach)  # type: ignore[union-attr]
        database = rig.disk(furthest).data / "member/snap/db"
        database.write_bytes(database.read_bytes().replace(b"charge", b"chargd"))
        rig.ledger.start(*EVERYONE)
        await rig.ledger.serving(*EVERYONE)
        for address in rig.ledger.settings.replicas:
            async with Store(StoreSettings((address,), rig.ledger.settings.credentials)) as store:
                assert await store.get("charge")


async def test_a_database_that_rots_while_it_runs_is_not_answered_from(tmp_path: Path) -> None:
    async with rigged(tmp_path) as rig:
        await test_comparison.save(rig)
        await test_comparison.spoil(rig, A)
        with contextlib.suppress(Unavailable):
            value = await test_comparison.read(rig, A)
            assert value == test_comparison.VALUE, "a damaged value was served"


async def test_a_database_that_rots_while_it_runs_confirms_no_write_alone(tmp_path: Path) -> None:
    """Its keys are no longer the others'. With the third replica away, nothing stops it."""
    async with rigged(tmp_path) as rig:
        await test_comparison.fall_out_of_step(rig, A, away=C)
        is_confirmed = False
        async with test_comparison.only(rig, A) as store:
            with contextlib.suppress(Unavailable):
                is_confirmed = await store.commit(Change({"next": ABSENT}, {"key": b"confirmed"}))
        await rig.cut()
        await rig.ledger.serving(C)
        assert await test_comparison.read(rig, B) == test_comparison.VALUE
        assert not is_confirmed, "a confirmed write is on one replica"


@pytest.mark.parametrize("restarted", ["the third", "all"])
async def test_a_damaged_database_that_is_sent_while_the_third_is_away_is_not_copied_again(
    tmp_path: Path, restarted: str
) -> None:
    async with rigged(tmp_path, test_comparison.OFTEN_SNAPSHOTS) as rig:
        await test_comparison.save(rig)
        lagging, leader, sound = await test_comparison.leave_one_behind(rig)
        test_comparison.rot(rig, leader)
        rig.ledger.send(signal.SIGSTOP, sound)
        await test_comparison.heal_until_sent_a_database(rig, lagging)
        rig.ledger.kill(*(victims := EVERYONE if restarted == "all" else (sound,)))
        rig.ledger.start(*victims)
        logs = [Path(each.folder, "log") for each in rig.ledger.replicas]
        async with asyncio.timeout(PATIENCE_S):
            while "wait_for_operator" not in logs[lagging].read_text():
                assert not (rig.disk(sound).root / "previous").exists(), (
                    "the sound database was given up"
                )
                await asyncio.sleep(0.1)
        assert test_comparison.VALUE in (rig.disk(sound).data / "member/snap/db").read_bytes()


@pytest.mark.parametrize("damage", ["emptied", "outdated", "holed"])
async def test_a_database_that_is_behind_the_furthest_logs_snapshot_is_survived(
    tmp_path: Path, damage: str
) -> None:
    """etcd will not start on it, though it looks whole. So would one that etcd made anew."""
    async with rigged(tmp_path, test_comparison.OFTEN_SNAPSHOTS) as rig:
        ledger = rig.ledger
        databases = [rig.disk(index).data / "member/snap/db" for index in EVERYONE]
        old = [each.read_bytes() if damage == "outdated" else b"" for each in databases]
        for _ in range(150):
            await save(ledger, "charge")
        leader = await ledger.leader()
        own = Replica(ledger.settings.replicas[leader], Credentials(ledger.settings.credentials))
        ledger.kill(*set(EVERYONE) - {leader})
        with contextlib.suppress(Unavailable):
            await own.commit_nothing()  # So its log is the furthest, as a leader's usually is.
        await own.close()
        ledger.kill(leader)
        if damage == "holed":  # Only its first pages are as they should be.
            whole = databases[leader].read_bytes()
            old[leader] = whole[: 2 * mmap.PAGESIZE].ljust(len(whole), b"\0")
        databases[leader].write_bytes(old[leader])
        ledger.start(*EVERYONE)
        assert await read_within(ledger, "charge", 40) == b"saved"


async def test_a_disk_from_before_a_restore_does_not_displace_the_new_ledger(
    tmp_path: Path,
) -> None:
    """Every ledger at these addresses has the same cluster and member ids, and the old one's log
    reaches further."""
    async with rigged(tmp_path) as rig:
        ledger = rig.ledger
        ledger.kill(*EVERYONE)  # A second term, as any ledger soon has.
        ledger.start(*EVERYONE)
        await ledger.serving(*EVERYONE)
        await save(ledger, "old")
        rig.back_up(A)
        ledger.kill(*EVERYONE)

        Authority(tmp_path / "client").renew()  # office new-ledger, and then group accept
        for each in ledger.replicas:
            start_afresh(Path(each.folder))
        ledger.found()
        ledger.start(*EVERYONE)
        await ledger.serving(*EVERYONE)
        await save(ledger, "charge")

        ledger.kill(*EVERYONE)
        rig.rewind(A)
        ledger.start(*EVERYONE)
        assert await read_within(ledger, "charge", 60) == b"saved"


@known_bug("L8", "the ledger is still down")
async def test_two_healthy_replicas_go_on_when_the_third_has_long_been_gone(
    tmp_path: Path,
) -> None:
    """Both have every entry, since each commit after the loss needed them both."""
    async with rigged(tmp_path) as rig:
        rig.ledger.kill(C)
        await rig.ledger.serving(A, B)
        await asyncio.sleep(40)
        await save(rig.ledger, "charge")
        rig.ledger.kill(B)
        rig.ledger.start(B)
        assert await read_within(rig.ledger, "charge", 45) == b"saved"


@pytest.mark.parametrize("are_restarted", [False, True])
async def test_a_write_off_works_if_the_replica_was_lost_while_another_rejoined(
    tmp_path: Path, are_restarted: bool
) -> None:
    """A has given up its data, and is only a learner. Then C is lost for good."""
    async with rigged(tmp_path) as rig:
        ledger = rig.ledger
        await save(ledger, "charge")
        ledger.kill(A)
        await ledger.serving(B, C)
        ledger.start(A)
        while not (rig.disk(A).root / "previous").exists():  # noqa: ASYNC110
            await asyncio.sleep(0.005)
        ledger.kill(C)
        write_off(ledger.replicas[A], C)
        write_off(ledger.replicas[B], C)
        if are_restarted:
            ledger.kill(A, B)
            ledger.start(A, B)
        assert await read_within(ledger, "charge", 90) == b"saved"


@known_bug("L8", "the ledger is still down")
async def test_a_write_off_works_if_the_replica_was_lost_as_another_took_its_vote(
    tmp_path: Path,
) -> None:
    """Between two entries, the voters are B and C alone. The patch makes that moment last."""
    patch = """
from blindpair.ledger.replica import supervisor
async def stall(*_):
    print("unseated", file=sys.stderr, flush=True)
supervisor.Peers.promote = stall
"""
    async with rigged(tmp_path, SUPERVISED.replace("asyncio.run(", patch + "asyncio.run(")) as rig:
        ledger = rig.ledger
        await save(ledger, "charge")
        ledger.kill(A)
        ledger.start(A)
        await test_comparison.logged(rig, A, "unseated")
        ledger.kill(C)
        write_off(ledger.replicas[A], C)
        write_off(ledger.replicas[B], C)
        assert await read_within(ledger, "charge", 30) == b"saved"


async def test_a_new_server_does_for_a_replica_that_was_lost_as_another_took_its_vote(
    tmp_path: Path,
) -> None:
    """The runbook's way out of the case above, once the write-off has been tried."""
    patch = """
from blindpair.ledger.replica import etcd, supervisor
promote = supervisor.Peers.promote
async def stall(*arguments):
    if etcd.Disk(settings.folder).root.with_name("go").exists():
        return await promote(*arguments)
    print("unseated", file=sys.stderr, flush=True)
supervisor.Peers.promote = stall
"""
    async with rigged(tmp_path, SUPERVISED.replace("asyncio.run(", patch + "asyncio.run(")) as rig:
        ledger = rig.ledger
        ledger.kill(A)
        ledger.start(A)
        await test_comparison.logged(rig, A, "unseated")
        await test_comparison.save(rig)
        ledger.kill(C)
        write_off(ledger.replicas[A], C)
        write_off(ledger.replicas[B], C)
        await test_comparison.logged(rig, A, "stand_in")
        rig.disk(A).root.with_name("go").touch()
        rig.wipe(C)
        ledger.start(C)
        await test_comparison.assert_all_sound(rig)


async def test_a_write_off_works_if_the_replica_was_lost_while_a_newcomer_copied(
    tmp_path: Path,
) -> None:
    """The voters are B, C and the leaver, for whom the newcomer must stand in."""
    patch = """
from blindpair.ledger.replica import supervisor
async def stall(*_):
    print("copied", file=sys.stderr, flush=True)
supervisor.Peers.take_seat = stall
"""
    async with rigged(tmp_path, SUPERVISED.replace("asyncio.run(", patch + "asyncio.run(")) as rig:
        ledger = rig.ledger
        await save(ledger, "charge")
        ledger.kill(A)
        ledger.replace(A)
        ledger.start(A)
        await test_comparison.logged(rig, A, "copied")
        ledger.kill(C)
        write_off(ledger.replicas[A], C)
        write_off(ledger.replicas[B], C)
        assert await read_within(ledger, "charge", 30) == b"saved"


async def test_an_amendment_may_replace_a_replica_while_another_rejoins(tmp_path: Path) -> None:
    """The successor has no seat to stand in for, and the joiner still has its old one."""
    patch = """
from blindpair.ledger.replica import supervisor
supervisor._PLAN_PATIENCE_S = 10
take_seat = supervisor.Peers.take_seat
async def stall(*arguments):
    if settings.index:
        return await take_seat(*arguments)
    print("copied", file=sys.stderr, flush=True)
supervisor.Peers.take_seat = stall
"""
    async with rigged(tmp_path, SUPERVISED.replace("asyncio.run(", patch + "asyncio.run(")) as rig:
        ledger = rig.ledger
        await save(ledger, "charge")
        ledger.kill(A)
        ledger.start(A)
        await test_comparison.logged(rig, A, "copied")
        ledger.kill(C)
        ledger.replace(C)
        ledger.start(C)
        assert await read_within(ledger, "charge", 90) == b"saved"
        await ledger.serving(*EVERYONE)


@known_bug("L12", r"assert \[<Step\.RESUME")
def test_a_replica_with_an_old_log_is_not_started_as_a_voter() -> None:
    """The letter of the rule. No saved entry was lost by it: only the furthest log can be
    elected.
    """
    plan = steps(disk(1, 2, 900), disk(2, 2, 30), disk(3, 2, 20))
    assert plan[1:] == [Step.WAIT, Step.WAIT]


async def replace_c(ledger: LocalLedger) -> None:
    ledger.kill(C)
    ledger.replace(C)
    ledger.start(C)
    await ledger.serving(C)
    for survivor in (A, B):  # Each restarts in turn, to learn the newcomer's address.
        ledger.kill(survivor)
        ledger.start(survivor)
        await ledger.serving(survivor)


async def test_a_replaced_replica_can_no_longer_touch_the_accounts(tmp_path: Path) -> None:
    async with rigged(tmp_path) as rig:
        former = rig.ledger.replicas[C].folder
        await replace_c(rig.ledger)
        async with Store(StoreSettings(rig.ledger.settings.replicas, former)) as store:
            with pytest.raises(Unavailable):
                await store.put(records.FLOOR, msgspec.msgpack.encode(2**32))  # voids every token


async def test_a_replaced_machine_that_boots_again_does_not_evict_its_successor(
    tmp_path: Path,
) -> None:
    """It means no harm: it only has its old settings."""
    async with rigged(tmp_path) as rig:
        ledger, former = rig.ledger, rig.ledger.replicas[C]
        await replace_c(ledger)
        seated = sorted(await members(ledger, A))
        ledger.replicas.append(former)
        ledger.start(3)
        seen = set()
        for _ in range(100):
            await asyncio.sleep(0.2)
            seen.add(tuple(sorted(await members(ledger, A))))
        assert seen == {tuple(seated)}
