"""One damaged database under a sound log is never served, and never copied."""

import asyncio
import contextlib
import itertools
import os
import re
import shutil
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path

import grpc
import pytest
from aetcd import rpc

from blindpair.base.errors import Unavailable
from blindpair.ledger.connection import Replica
from blindpair.ledger.credentials import Authority, Credentials
from blindpair.ledger.founding import start_afresh, write_off
from blindpair.ledger.replica import wal
from blindpair.ledger.replica.recovery import Past
from blindpair.ledger.store import ABSENT, Change, Store, StoreSettings
from tests.support.known_bugs import known_bug
from tests.support.ledger import PATIENCE_S, SUPERVISED
from tests.support.ledger_faults import EVERYONE, Rig, rigged
from tests.support.waiting import eventually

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
    await pass_entries(rig, leader, 6000)  # etcd keeps 5,000 entries for stragglers.
    leader = await ledger.leader()
    (third,) = set(EVERYONE) - {leader, lagging}
    return lagging, leader, third


async def heal_until_sent_a_database(rig: Rig, index: int) -> None:
    before = rig.disk(index).database_file()
    await rig.cut()
    async with asyncio.timeout(PATIENCE_S):
        while rig.disk(index).database_file() == before:  # noqa: ASYNC110
            await asyncio.sleep(0.01)


async def test_a_running_replica_that_is_sent_a_damaged_database_does_not_vouch_for_it(
    tmp_path: Path,
) -> None:
    async with rigged(tmp_path, OFTEN_SNAPSHOTS) as rig:
        await save(rig)
        lagging, leader, sound = await leave_one_behind(rig)
        rot(rig, leader)
        await rig.cut()
        await logged(rig, lagging, "wait_for_operator")
        found = await asyncio.gather(*(read(rig, i) for i in EVERYONE), return_exceptions=True)
        assert all(isinstance(each, Unavailable) for each in found)
        rig.ledger.kill(leader)  # as the runbook says
        write_off(rig.ledger.replicas[sound], leader)
        write_off(rig.ledger.replicas[lagging], leader)
        await rig.ledger.serving(sound, lagging)
        assert await read(rig, sound) == await read(rig, lagging) == VALUE


@pytest.mark.parametrize("disk", ["kept", "wiped", "rewound"])
async def test_a_replica_returns_beside_a_sound_copy(tmp_path: Path, disk: str) -> None:
    """While it was away, one of the others was sent the leader's database."""
    async with rigged(tmp_path, OFTEN_SNAPSHOTS) as rig:
        await save(rig)
        for index in EVERYONE:
            rig.back_up(index)
        lagging, _, third = await leave_one_behind(rig)
        rig.ledger.kill(third)
        await rig.cut()
        await logged(rig, lagging, "DatabaseReplaced")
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


def assert_only_one_gave_way(rig: Rig, index: int) -> None:
    logs = [Path(each.folder, "log").read_text() for each in rig.ledger.replicas]
    assert ["DatabaseDamaged" in log for log in logs] == [each == index for each in EVERYONE]


async def fall_out_of_step(rig: Rig, index: int, away: int | None = None) -> None:
    """A write compares the old value, so it applies everywhere but where that has rotted.

    With one replica away, no vote can stop the damaged one.
    """
    await save(rig)
    (sound,) = sorted(set(EVERYONE) - {index, away})[:1]
    async with only(rig, sound) as store:
        entry = await store.get("key")
        assert entry
        if away is not None:
            await rig.cut(away)
            await rig.ledger.serving(index, sound)
        await spoil(rig, index)
        with contextlib.suppress(Unavailable):
            await store.commit(Change({}, {"next": b""}, {"key": entry.stored}))


async def spoil(rig: Rig, index: int) -> None:
    """Until etcd itself has the damaged value: it may hold the sound one in memory for a time."""
    with rig.disk(index).short_socket_path() as path:
        async with grpc.aio.insecure_channel(f"unix:{path}") as etcd, asyncio.timeout(PATIENCE_S):
            request = rpc.RangeRequest(key=b"key", serializable=True)
            while VALUE in (await rpc.KVStub(etcd).Range(request)).kvs[0].value:
                async with only(rig, index) as store:
                    await store.put("other", b"")
                await asyncio.sleep(0.3)
                rot(rig, index)


async def test_a_replica_that_makes_something_else_of_the_log_stops_at_once(tmp_path: Path) -> None:
    """No client uses it. It learns of its damage as a witness."""
    async with rigged(tmp_path) as rig:
        await fall_out_of_step(rig, A)
        await logged(rig, A, "DatabaseDamaged")
        await assert_all_sound(rig)
        assert_only_one_gave_way(rig, A)


async def test_no_kind_of_reply_rests_on_a_damaged_database(tmp_path: Path) -> None:
    """Only the sound replicas have `next`, and the third is away, so nobody can be outvoted."""

    async def attempt(call: Callable[[Store], Awaitable[object]], index: int) -> object:
        async with only(rig, index) as store:
            with contextlib.suppress(Unavailable):
                return await call(store)
        return "unavailable"

    calls: list[Callable[[Store], Awaitable[object]]] = [
        lambda store: store.get("key"),
        lambda store: store.get("next"),
        lambda store: store.list("ke"),
        lambda store: store.list("ne"),
        lambda store: store.commit(Change({"next": ABSENT}, {"if absent": b""})),
        lambda store: store.commit(Change({"next": ABSENT}, {"other": None})),
        lambda store: store.commit(Change({"next": ABSENT}, {})),
    ]
    async with rigged(tmp_path) as rig:
        await fall_out_of_step(rig, A, away=C)
        found = await asyncio.gather(*(attempt(call, i) for call in calls for i in (A, B)))
        assert set(map(str, found)) == {"unavailable"}
        assert await attempt(lambda store: store.put("unharmed", b""), A) is None
        await rig.cut()
        await rig.ledger.serving(C)
        assert await read(rig, B) == VALUE
        await logged(rig, A, "DatabaseDamaged")
        await assert_all_sound(rig)
        assert_only_one_gave_way(rig, A)
        assert await attempt(calls[1], A)
        assert await attempt(lambda store: store.get("if absent"), A) is None


async def test_a_witness_has_as_long_for_a_listing_as_its_caller_waits(tmp_path: Path) -> None:
    """A pause stands for its walk of a crowded range."""
    patch = """
from blindpair.ledger.replica import witness
testify = witness.Witnesses.testify
async def slowly(self, question):
    await asyncio.sleep(2 if b"crowded" in question.reads else 0)
    return await testify(self, question)
witness.Witnesses.testify = slowly
"""
    program = SUPERVISED.replace("asyncio.run(", patch + "asyncio.run(")
    async with rigged(tmp_path, program) as rig, only(rig, A) as store:
        await store.put("key", VALUE)
        assert await store.first_key(b"crowded", b"z", timeout_s=10) == b"key"


async def test_a_copy_is_no_witness_for_its_original(tmp_path: Path) -> None:
    """The supervisor of the copy is kept from noticing, so the gate alone must refuse."""
    patch = "from blindpair.ledger.replica import supervisor\nsupervisor._PROBE_EVERY_S = 600\n"
    program = OFTEN_SNAPSHOTS.replace("asyncio.run(", patch + "asyncio.run(")
    async with rigged(tmp_path, program) as rig:
        await save(rig)
        lagging, leader, sound = await leave_one_behind(rig)
        await spoil(rig, leader)
        rig.ledger.kill(sound)
        await heal_until_sent_a_database(rig, lagging)
        found = await asyncio.gather(read(rig, lagging), read(rig, leader), return_exceptions=True)
        assert all(isinstance(each, Unavailable) for each in found)
        rig.ledger.kill(lagging, leader)
        log = rig.disk(lagging).log()
        assert log
        assert rig.disk(lagging).is_replaced(log)
        assert not rig.disk(leader).is_replaced(rig.disk(leader).log())  # type: ignore[arg-type]


JOINS_WHEN_TOLD = """
from blindpair.ledger.replica import supervisor
join = supervisor.Supervisor._join
async def join_when_told(self):
    print("compared", file=sys.stderr, flush=True)
    while not self._disk.root.with_name("go").exists():
        await asyncio.sleep(0.1)
    await join(self)
supervisor.Supervisor._join = join_when_told
"""


async def test_a_database_that_rots_after_it_was_compared_is_not_copied(tmp_path: Path) -> None:
    program = OFTEN_SNAPSHOTS.replace("asyncio.run(", JOINS_WHEN_TOLD + "asyncio.run(")
    async with rigged(tmp_path, program) as rig:
        await save(rig)
        joiner, leader, _ = await leave_one_behind(rig)
        rig.ledger.kill(joiner)
        await rig.cut()
        rig.ledger.start(joiner)
        await logged(rig, joiner, "compared")
        await spoil(rig, leader)
        rig.disk(joiner).root.with_name("go").touch()
        await logged(rig, joiner, "wait_for_operator")
        said = rig.disk(joiner).root.with_name("log").read_text()
        assert "Serving" not in said.partition("compared")[2]


async def pass_entries(rig: Rig, index: int, count: int) -> None:
    own = Replica(rig.ledger.settings.replicas[index], Credentials(rig.ledger.settings.credentials))
    async with asyncio.timeout(2 * PATIENCE_S):
        while count > 0:
            calls = (own.commit_nothing() for _ in range(min(count, 50)))
            replies = await asyncio.gather(*calls, return_exceptions=True)
            count -= sum(not isinstance(each, Unavailable) for each in replies)
    await own.close()


def patched(patch: str) -> str:
    return OFTEN_SNAPSHOTS.replace("asyncio.run(", patch + "asyncio.run(")


async def assert_damage_wins_no_vote(rig: Rig, sound: int, third: int) -> None:
    """Only `sound` has the true value, and `third` is too far behind to have an opinion."""
    log = Path(rig.ledger.replicas[third].folder, "log")
    async with asyncio.timeout(PATIENCE_S):
        while "wait_for_operator" not in log.read_text():  # noqa: ASYNC240
            await assert_no_damage_is_served(rig)
    assert VALUE in (rig.disk(sound).data / "member/snap/db").read_bytes()


async def assert_no_damage_is_served(rig: Rig) -> None:
    found = await asyncio.gather(*(read(rig, i) for i in EVERYONE), return_exceptions=True)
    assert all(each == VALUE or isinstance(each, Unavailable) for each in found), found


async def test_a_full_disk_does_not_let_a_damaged_database_be_copied(tmp_path: Path) -> None:
    """The sound replica has no room, and the third would be sent the damaged one's database."""
    patch = "etcd.Disk.has_room = lambda self: not self.root.with_name('full').exists()\n"
    async with rigged(tmp_path, patched(patch)) as rig:
        await save(rig)
        rig.ledger.kill(C)
        await rig.ledger.serving(A, B)
        await pass_entries(rig, A, 300)
        rig.ledger.kill(A, B)
        damaged, sound = sorted((A, B), key=lambda i: rig.disk(i).log().reach, reverse=True)  # type: ignore[union-attr]
        rig.misspell(damaged, VALUE)
        rig.disk(sound).root.with_name("full").touch()
        rig.ledger.start(*EVERYONE)
        await assert_damage_wins_no_vote(rig, sound, C)


async def test_a_founder_that_is_sent_a_damaged_database_does_not_vouch_for_it(
    tmp_path: Path,
) -> None:
    """It agreed to found the ledger, and then stalled before its first commit."""
    patch = """
from blindpair.ledger.replica import supervisor
found = supervisor.Supervisor._found
async def found_when_told(self):
    while settings.index == 2 and not self._disk.root.with_name("go").exists():
        await asyncio.sleep(0.1)
    await found(self)
supervisor.Supervisor._found = found_when_told
"""
    async with rigged(tmp_path, patched(patch), serving=(A, B)) as rig:
        await save(rig)
        await pass_entries(rig, A, 6000)  # etcd keeps 5,000 for stragglers.
        await spoil(rig, leader := await rig.ledger.leader())
        rig.disk(C).root.with_name("go").touch()
        await assert_damage_wins_no_vote(rig, A + B - leader, C)


@pytest.mark.parametrize("reaches_back", [True, False])
async def test_entries_that_a_copy_helped_to_commit_cost_no_sound_database(
    tmp_path: Path, reaches_back: bool
) -> None:
    """A copy acknowledges entries until its supervisor looks, and the leader takes a snapshot among
    them. After a restart, it would send its damaged database to the only sound replica."""
    patch = """
from blindpair.ledger.replica import supervisor
commits = supervisor._commits
async def when_told(replica):
    while etcd.Disk(settings.folder).root.with_name("stall").exists():
        await asyncio.sleep(0.1)
    return await commits(replica)
supervisor._commits = when_told
"""
    if not reaches_back:  # as if etcd had deleted the older part of its log
        patch += "etcd.Disk.reach_back_to = lambda self, log: self.log().reaches_back_to(log)\n"
    async with rigged(tmp_path, patched(patch)) as rig:
        await save(rig)
        (stall := rig.disk((await rig.ledger.leader() + 1) % 3).root.with_name("stall")).touch()
        lagging, leader, sound = await leave_one_behind(rig)
        await spoil(rig, leader)
        rig.ledger.kill(sound)
        await heal_until_sent_a_database(rig, lagging)
        await pass_entries(rig, leader, 110)
        await asyncio.sleep(1)
        rig.ledger.kill(lagging, leader)
        stall.unlink()
        rig.ledger.start(*EVERYONE)
        await assert_damage_wins_no_vote(rig, sound, lagging if reaches_back else leader)


async def test_a_database_that_claims_to_be_far_ahead_of_its_log_is_survived(
    tmp_path: Path,
) -> None:
    """After one flipped bit etcd starts and votes, and never applies another entry."""
    patch = "from blindpair.ledger.replica import supervisor\nsupervisor._PLAN_PATIENCE_S = 15\n"
    async with rigged(tmp_path, patched(patch)) as rig:
        await save(rig)
        rig.ledger.kill(*EVERYONE)
        furthest = max(EVERYONE, key=lambda index: rig.disk(index).log().reach)  # type: ignore[union-attr]
        rig.misspell(furthest, b"consistent_index\0\0\0")
        rig.ledger.start(*EVERYONE)
        await assert_all_sound(rig)


async def assert_recovers_alone(rig: Rig, index: int) -> None:
    """Until one replica serves, or `index` has asked for operators or has had to resume thrice."""
    log = Path(rig.ledger.replicas[index].folder, "log")
    earlier = log.read_text()  # noqa: ASYNC240
    rig.ledger.start(*EVERYONE)
    async with asyncio.timeout(3 * PATIENCE_S):
        while "Serving" not in (said := log.read_text().removeprefix(earlier)):  # noqa: ASYNC240
            assert "wait_for_operator" not in said, "one bad disk needs operators"
            assert said.count("resume") < 3, "one bad disk needs operators"
            await asyncio.sleep(0.1)
    await assert_all_sound(rig)


async def test_one_rotten_database_is_survived_while_the_third_joins(tmp_path: Path) -> None:
    async with rigged(tmp_path) as rig:
        await save(rig)
        rig.ledger.kill(C)
        await rig.ledger.serving(A, B)
        rig.ledger.kill(A, B)
        rig.disk(C).past = Past.HANDED_OVER  # as every replica that restarts does, to join
        rig.disk(C).set_aside()
        rig.misspell(A, VALUE)
        await assert_recovers_alone(rig, C)


async def test_a_database_that_rots_during_a_join_is_outvoted_by_the_joiners_old_self(
    tmp_path: Path,
) -> None:
    async with rigged(
        tmp_path, SUPERVISED.replace("asyncio.run(", JOINS_WHEN_TOLD + "asyncio.run(")
    ) as rig:
        await save(rig)
        rig.ledger.kill(C)
        await rig.ledger.serving(A, B)
        rig.ledger.start(C)
        await logged(rig, C, "compared")
        await spoil(rig, leader := await rig.ledger.leader())
        for index in EVERYONE:
            rig.disk(index).root.with_name("go").touch()
        await logged(rig, leader, "DatabaseDamaged")
        await assert_all_sound(rig)
        assert_only_one_gave_way(rig, leader)


async def test_a_copy_that_was_set_aside_does_not_come_back_as_an_arbiter(tmp_path: Path) -> None:
    async with rigged(tmp_path, OFTEN_SNAPSHOTS) as rig:
        await save(rig)
        lagging, leader, sound = await leave_one_behind(rig)
        await spoil(rig, leader)
        await heal_until_sent_a_database(rig, lagging)
        rig.ledger.kill(lagging)
        rig.disk(lagging).past = Past.HANDED_OVER
        rig.disk(lagging).set_aside()
        rig.disk(lagging).root.with_name("log").write_text("")
        rig.ledger.start(lagging)
        await assert_damage_wins_no_vote(rig, sound, lagging)
        assert not rig.disk(lagging).previous.data.exists(), "it was not taken back"


@known_bug("N-ledger-6", "one bad disk needs operators")
async def test_one_rotten_database_is_survived_while_the_third_is_far_behind(
    tmp_path: Path,
) -> None:
    async with rigged(tmp_path, OFTEN_SNAPSHOTS) as rig:
        await save(rig)
        rig.ledger.kill(C)
        await rig.ledger.serving(A, B)
        await pass_entries(rig, A, 300)
        rig.ledger.kill(A, B)
        rig.misspell(A, VALUE)
        await assert_recovers_alone(rig, C)


async def test_a_helper_whose_etcd_will_not_start_gives_way_to_one_that_lags(
    tmp_path: Path,
) -> None:
    """One of its log's last records is damaged, which etcd takes for more than a torn write."""
    patch = "from blindpair.ledger.replica import supervisor\nsupervisor._PLAN_PATIENCE_S = 15\n"
    async with rigged(tmp_path, patched(patch)) as rig:
        await save(rig)
        rig.ledger.kill(C)
        await rig.ledger.serving(A, B)
        await pass_entries(rig, A, 110)
        for _ in range(10):  # Its last snapshot must come well before the damage.
            async with Store(rig.ledger.settings) as store:
                await store.put("last", marker := os.urandom(32))
            await asyncio.sleep(0.5)
            log = rig.disk(A).log()
            if log and 20 < log.index - log.snapshot_at < 70:
                break
            await pass_entries(rig, A, 25)
        await assert_recovers_alone(rig, await damage_the_shorter_log(rig, marker))


async def damage_the_shorter_log(rig: Rig, marker: bytes) -> int:
    """Stops A and B, and returns the one in whose log a saved write's record is then spoilt."""
    await pass_entries(rig, A, 5)
    rig.ledger.kill(A, B)
    index = min((B, A), key=lambda each: rig.disk(each).log().reach)  # type: ignore[union-attr]
    damage_log(rig, index, marker)
    return index


def damage_log(rig: Rig, index: int, marker: bytes) -> Path:
    segment = max(rig.disk(index).data.glob("member/wal/*.wal"))
    segment.write_bytes(segment.read_bytes().replace(marker, marker[::-1]))
    return segment


async def damage_the_last_write(rig: Rig) -> int:
    async with Store(rig.ledger.settings) as store:
        await store.put("last", marker := os.urandom(32))
    return await damage_the_shorter_log(rig, marker)


async def test_a_write_that_is_cut_from_a_damaged_log_is_kept(tmp_path: Path) -> None:
    async with rigged(tmp_path) as rig:
        await save(rig)
        rig.ledger.kill(C)
        await rig.ledger.serving(A, B)
        rig.disk(C).past = Past.HANDED_OVER
        rig.disk(C).set_aside()
        damaged = await damage_the_last_write(rig)
        rig.ledger.start(*EVERYONE)
        await logged(rig, damaged, "LogCut")
        await assert_all_sound(rig)
        for index in EVERYONE:
            async with only(rig, index) as store:
                assert await store.get("last")


# So that the older rules are still tested alone.
NOTES_NO_COMMIT = SUPERVISED.replace(
    "asyncio.run(",
    "from blindpair.ledger.replica import etcd\n"
    "etcd.Disk.noted_commit = lambda self: None\nasyncio.run(",
)
# No plan starts beside such a log. These replicas do not report it, so the cut alone must refuse.
HIDES_DAMAGE = NOTES_NO_COMMIT.replace(
    "asyncio.run(",
    "from blindpair.ledger.replica import etcd, supervisor\nsupervisor._PLAN_PATIENCE_S = 5\n"
    "etcd.Disk.reach_past_damage = lambda self: None\nasyncio.run(",
)


async def test_a_damaged_log_is_not_cut_if_it_may_be_the_last_copy(tmp_path: Path) -> None:
    """Only A and B saved the write, and the other one's disk is lost."""
    async with rigged(tmp_path, HIDES_DAMAGE) as rig:
        rig.ledger.kill(C)
        await rig.ledger.serving(A, B)
        await save(rig)
        disk = rig.disk(damaged := await damage_the_last_write(rig))
        rig.wipe(A + B - damaged)
        before, log = disk.log(), disk.root.with_name("log")
        rig.ledger.start(*EVERYONE)
        await eventually(lambda: log.read_text().count('"resume"') >= 3, PATIENCE_S)
        assert "LogCut" not in log.read_text()
        assert disk.log() == before


@pytest.mark.parametrize("rewound_to", ["before the damage", "after the damage"])
async def test_a_damaged_log_is_not_cut_beside_an_old_disk(tmp_path: Path, rewound_to: str) -> None:
    """Only A and B saved the write, and nobody can see that A has come back from a backup."""
    async with rigged(tmp_path, HIDES_DAMAGE) as rig, Store(rig.ledger.settings) as store:
        rig.ledger.kill(C)
        await rig.ledger.serving(A, B)
        rig.back_up(A)
        await pass_entries(rig, A, 5)  # So no plan can do without B's log, even up to its damage.
        await store.put("earlier", marker := os.urandom(32))
        await pass_entries(rig, A, 5)
        if rewound_to == "after the damage":
            rig.back_up(A)
        await store.put("key", VALUE)
        rig.ledger.kill(A, B)
        rig.rewind(A)
        segment = damage_log(rig, B, marker)
        if rewound_to == "after the damage":
            rig.disk(C).past = Past.HANDED_OVER
            rig.disk(C).set_aside()
        log = rig.disk(B).root.with_name("log")
        rig.ledger.start(*EVERYONE)
        async with asyncio.timeout(3 * PATIENCE_S):
            while log.read_text().count('"resume"') < 3:
                await assert_no_damage_is_served(rig)
        assert VALUE in segment.read_bytes()


async def assert_all_wait_for_operators(rig: Rig) -> None:
    logs = [Path(each.folder, "log") for each in rig.ledger.replicas]
    for log in logs:
        log.write_text("")
    rig.ledger.start(*EVERYONE)
    async with asyncio.timeout(PATIENCE_S):
        while not all("wait_for_operator" in log.read_text() for log in logs):
            await assert_no_damage_is_served(rig)
    await assert_no_damage_is_served(rig)
    assert not any("resume" in log.read_text() for log in logs)


@pytest.mark.parametrize("damage", ["a value", "a length", "a blank sector"])
async def test_a_rewound_disk_beside_a_damaged_log_loses_no_write(
    tmp_path: Path, damage: str
) -> None:
    """Only A and B saved the write. A's backup reaches further than B's log can be read."""
    async with rigged(tmp_path, NOTES_NO_COMMIT) as rig, Store(rig.ledger.settings) as store:
        await store.put("earlier", marker := os.urandom(2048))
        await pass_entries(rig, C, 5)  # So C too has more than B can read, and is the helper.
        rig.ledger.kill(C)
        await rig.ledger.serving(A, B)
        await pass_entries(rig, B, 5)
        rig.back_up(A)
        await store.put("key", VALUE)
        rig.ledger.kill(A, B)
        rig.disk(A).root.rename(latest := tmp_path / "latest")
        rig.rewind(A)
        segment = max(rig.disk(B).data.glob("member/wal/*.wal"))
        image = bytearray(segment.read_bytes())
        at = image.index(marker)
        if damage == "a value":
            image[at] ^= 1
        elif damage == "a length":
            image[max(end for _, end in wal._frames(bytes(image)) if end < at) + 2] ^= 1
        else:
            image[(at := at + -at % 512) : at + 512] = bytes(512)
        segment.write_bytes(image)
        await assert_all_wait_for_operators(rig)
        assert segment.read_bytes() == image

        rig.ledger.kill(A, B)  # A's operator finds the later disk, so B may follow the runbook.
        rig.wipe(A)
        latest.rename(rig.ledger.replicas[A].folder + "/replica")
        rig.wipe(B)
        rig.ledger.start(A, B)
        await assert_all_sound(rig)


async def until_noted(rig: Rig, index: int) -> None:
    """Until its supervisor has noted a commit after every one so far."""
    own = Replica(rig.ledger.settings.replicas[index], Credentials(rig.ledger.settings.credentials))
    applied = (await own.status()).raftAppliedIndex
    await own.close()
    await eventually(lambda: (rig.disk(index).noted_commit() or (0, 0))[1] > applied, PATIENCE_S)


def ruin(rig: Rig, index: int, damage: str, marker: bytes) -> None:
    """Nothing that `reach_past_damage` can find is left after `marker`."""
    data = rig.disk(index).data
    segment = max(data.glob("member/wal/*.wal"))
    image = bytearray(segment.read_bytes())
    at = image.index(marker)
    if damage == "zeroed end":
        segment.write_bytes(image[:at].ljust(len(image), b"\0"))
    elif damage == "cut end":
        segment.write_bytes(image[:at])
    elif damage == "a kind":
        image[max(end for _, end in wal._frames(bytes(image)) if end < at) + 9] ^= 1
        segment.write_bytes(image)
    elif damage == "no log":
        segment.unlink()
    else:
        shutil.rmtree(data / "member")


async def lose_a_write_on_two_disks(rig: Rig, damage: str) -> Path:
    """Only A and B saved it. Returns A's disk as it was before it was rewound."""
    async with Store(rig.ledger.settings) as store:
        await store.put("earlier", marker := os.urandom(32))
        await pass_entries(rig, C, 5)
        rig.ledger.kill(C)
        await rig.ledger.serving(A, B)
        rig.back_up(A)
        await store.put("key", VALUE)
    await until_noted(rig, B)
    rig.ledger.kill(A, B)
    root = rig.disk(A).root
    root.rename(latest := root.with_name("latest"))
    rig.rewind(A)
    ruin(rig, B, damage, marker)
    return latest


@pytest.mark.parametrize("damage", ["zeroed end", "cut end", "a kind", "no log", "nor a database"])
async def test_a_rewound_disk_beside_a_log_whose_end_is_gone_loses_no_write(
    tmp_path: Path, damage: str
) -> None:
    async with rigged(tmp_path) as rig:
        latest = await lose_a_write_on_two_disks(rig, damage)
        await assert_all_wait_for_operators(rig)
        for index in EVERYONE:
            await logged(rig, index, "CommitMissing")

        rig.ledger.kill(A)  # As the runbook says, its operator puts the later disk back.
        rig.wipe(A)
        latest.rename(latest.with_name("replica"))
        rig.ledger.start(A)
        await assert_all_sound(rig)


async def test_a_new_ledger_gets_past_a_missing_commit(tmp_path: Path) -> None:
    """The runbook's other way out. Nor does the old note stop the new ledger, if it comes back."""
    async with rigged(tmp_path) as rig:
        ledger = rig.ledger
        await lose_a_write_on_two_disks(rig, "no log")
        await assert_all_wait_for_operators(rig)
        rig.back_up(B)
        ledger.kill(*EVERYONE)
        Authority(tmp_path / "client").renew()  # office new-ledger, and then group accept
        for each in ledger.replicas:
            start_afresh(Path(each.folder))
        ledger.found()
        ledger.start(*EVERYONE)
        await ledger.serving(*EVERYONE)
        await save(rig)
        ledger.kill(*EVERYONE)
        rig.rewind(B)
        assert rig.disk(B).noted_commit() is None
        await assert_recovers_alone(rig, B)


@pytest.mark.parametrize("damage", ["zeroed end", "no log"])
async def test_a_noted_commit_does_not_make_one_bad_disk_need_operators(
    tmp_path: Path, damage: str
) -> None:
    async with rigged(tmp_path) as rig, Store(rig.ledger.settings) as store:
        await store.put("earlier", marker := os.urandom(32))
        rig.ledger.kill(C)
        await rig.ledger.serving(A, B)
        await save(rig)
        await until_noted(rig, B)
        rig.ledger.kill(A, B)
        ruin(rig, B, damage, marker)
        await assert_recovers_alone(rig, B)


async def test_a_state_that_passes_for_an_entry_does_not_make_its_log_the_furthest(
    tmp_path: Path,
) -> None:
    """A leader has voted for itself, and that member's id would be read as a term."""
    async with rigged(tmp_path) as rig:
        rig.ledger.kill(damaged := await rig.ledger.leader())
        await rig.ledger.serving(*(others := set(EVERYONE) - {damaged}))
        await save(rig)
        rig.ledger.kill(*others)
        segment = max(rig.disk(damaged).data.glob("member/wal/*.wal"))
        image = bytearray(segment.read_bytes())
        frames = itertools.pairwise(end for _, end in wal._frames(bytes(image)))
        start, end = max(each for each in frames if image[each[0] + 9] == wal._STATE)
        image[start + 9] ^= 1
        segment.write_bytes(image[:end].ljust(len(image), b"\0"))
        await assert_recovers_alone(rig, damaged)


async def stop_with_the_leader_ahead(rig: Rig, marker: bytes) -> int:
    """It takes one more entry alone. If it has stepped down by then, we try again."""
    settings = rig.ledger.settings
    while True:
        async with Store(settings) as store:
            await store.put("earlier", marker)
        leader = await rig.ledger.leader()
        own = Replica(settings.replicas[leader], Credentials(settings.credentials))
        rig.ledger.kill(*(others := set(EVERYONE) - {leader}))
        with contextlib.suppress(Unavailable):
            await own.commit_nothing()
        await own.close()
        rig.ledger.kill(leader)
        reaches = [log.reach if (log := rig.disk(each).log()) else (0, 0) for each in EVERYONE]
        if all(reaches[each] < reaches[leader] for each in others):
            return leader
        rig.ledger.start(*EVERYONE)
        await rig.ledger.serving(*EVERYONE)


async def test_the_runbook_gets_past_a_damaged_log_that_went_furthest(tmp_path: Path) -> None:
    """Its last entry was never saved, but only the other two's operators can know that."""
    async with rigged(tmp_path) as rig:
        await save(rig)
        leader = await stop_with_the_leader_ahead(rig, marker := os.urandom(32))
        damage_log(rig, leader, marker)
        await assert_all_wait_for_operators(rig)
        await logged(rig, leader, "LogDamaged")
        rig.ledger.kill(leader)
        rig.wipe(leader)
        rig.ledger.start(leader)
        await assert_all_sound(rig)


@known_bug("L11", "one bad disk needs operators")
async def test_a_helper_whose_very_last_record_is_damaged_gives_way(tmp_path: Path) -> None:
    """All is as if that record were a saved write, and the other disk had been rewound."""
    async with rigged(tmp_path) as rig:
        rig.ledger.kill(C)
        await rig.ledger.serving(A, B)
        await save(rig)
        rig.ledger.kill(A, B)
        rig.disk(C).past = Past.HANDED_OVER
        rig.disk(C).set_aside()
        segment = max(rig.disk(B).data.glob("member/wal/*.wal"))
        image = bytearray(segment.read_bytes())
        image[len(image.rstrip(b"\0")) - 1] ^= 0x80
        segment.write_bytes(image)
        await assert_recovers_alone(rig, B)


@contextlib.asynccontextmanager
async def beside_a_broken_etcd(tmp_path: Path) -> AsyncIterator[Rig]:
    """All are stopped, and C is joining. B's etcd exits at once, though its files read as whole."""
    patch = """
from blindpair.ledger.replica import etcd
resume = etcd.Etcd.resume
def resume_or_die(self):
    resume(self)
    if etcd.Disk(settings.folder).data.joinpath("broken").exists():
        self.stop()
etcd.Etcd.resume = resume_or_die
"""
    async with rigged(tmp_path, SUPERVISED.replace("asyncio.run(", patch + "asyncio.run(")) as rig:
        rig.ledger.kill(C)
        await rig.ledger.serving(A, B)
        await save(rig)
        rig.ledger.kill(A, B)
        rig.disk(C).past = Past.HANDED_OVER
        rig.disk(C).set_aside()
        rig.disk(B).data.joinpath("broken").touch()
        yield rig


@known_bug("L11", "one bad disk needs operators")
async def test_a_helper_that_will_not_start_on_whole_files_gives_way(tmp_path: Path) -> None:
    async with beside_a_broken_etcd(tmp_path) as rig:
        await assert_recovers_alone(rig, B)


async def test_the_runbook_gets_past_a_helper_that_will_not_start(tmp_path: Path) -> None:
    async with beside_a_broken_etcd(tmp_path) as rig:
        rig.ledger.start(*EVERYONE)
        await logged(rig, B, "resume")
        rig.ledger.kill(B)
        write_off(rig.ledger.replicas[A], B)
        write_off(rig.ledger.replicas[C], B)
        await rig.ledger.serving(A, C)
        rig.wipe(B)
        rig.ledger.start(B)
        await assert_all_sound(rig)


async def test_a_torn_write_and_a_kill_do_not_let_a_damaged_database_be_copied(
    tmp_path: Path,
) -> None:
    """A power cut tears the sound replica's last write, and its etcd dies before mending that."""
    patch = """
resume = etcd.Etcd.resume
def resume_and_die_once(self):
    resume(self)
    if (doomed := etcd.Disk(settings.folder).root.with_name("doomed")).exists():
        doomed.unlink()
        self.stop()
etcd.Etcd.resume = resume_and_die_once
"""
    async with rigged(tmp_path, patched(patch)) as rig:
        await save(rig)
        rig.ledger.kill(C)
        await rig.ledger.serving(A, B)
        await pass_entries(rig, A, 300)
        rig.ledger.kill(A, B)
        damaged, sound = sorted((A, B), key=lambda i: rig.disk(i).log().reach, reverse=True)  # type: ignore[union-attr]
        rig.misspell(damaged, VALUE)
        tear_a_further_write(rig, sound)
        rig.disk(sound).root.with_name("doomed").touch()
        rig.ledger.start(*EVERYONE)
        await assert_damage_wins_no_vote(rig, sound, C)


def tear_a_further_write(rig: Rig, index: int) -> None:
    """Only the start of a new record reached the disk. Nothing that was synced is touched."""
    segment = max(rig.disk(index).data.glob("member/wal/*.wal"))
    image, end = segment.read_bytes(), 0
    while header := int.from_bytes(image[end : end + 8], "little"):
        end += 8 + (header & (2**56 - 1)) + (header >> 56 & 7)
    with segment.open("r+b") as file:
        file.seek(end)
        file.write((4096).to_bytes(8, "little") + b"\x08\x02\x10\x01\x1a\xf9\x1f")
