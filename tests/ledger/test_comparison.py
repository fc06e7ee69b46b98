"""A damaged database under a sound log is never served, and no copy of it is a second opinion.

Most of these have three seats, where a single copy would make a majority.
"""

import asyncio
import contextlib
import re
from collections.abc import Awaitable, Callable
from pathlib import Path

import pytest

from blindpair.base.errors import Unavailable
from blindpair.ledger.replica.comparison import Verdict, judge, matches_for_copy
from blindpair.ledger.replica.etcd import find_etcd
from blindpair.ledger.replica.recovery import Database
from blindpair.ledger.replica.state import Origin, Record
from blindpair.ledger.store import ABSENT, Change, Store
from tests.support.known_bugs import known_bug
from tests.support.ledger import PATIENCE_S, patched
from tests.support.ledger_faults import BEYOND_THE_LOG, Rig, rigged
from tests.support.ledger_storm import COPYING, MORTAL, UNSEATED, die_joining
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
    read,
    save,
    spoil,
    write_more,
)
from tests.support.waiting import eventually

DAMAGED = "damaged_database"


@pytest.mark.parametrize(
    ("theirs", "seats", "for_copy", "verdict"),
    [
        ("aa", 5, None, Verdict.SOUND),
        ("aabb", 5, None, Verdict.SOUND),
        ("a", 5, None, Verdict.UNKNOWN),
        ("abb", 5, None, Verdict.UNKNOWN),  # Both of those may be the bad ones.
        ("abbb", 5, None, Verdict.DAMAGED),
        ("bbc", 5, None, Verdict.DAMAGED),
        ("abcd", 5, None, Verdict.SPLIT),
        ("aaa", 5, 3, Verdict.SOUND),
        ("aa", 5, 3, Verdict.UNKNOWN),
        ("abb", 5, 3, Verdict.DAMAGED),
        ("a", 4, None, Verdict.UNKNOWN),
        ("ab", 3, None, Verdict.SOUND),
        ("b", 3, None, Verdict.UNKNOWN),
        ("bb", 3, None, Verdict.DAMAGED),
        ("bc", 3, None, Verdict.SPLIT),
        ("ab", 3, 2, Verdict.UNKNOWN),
        ("b", 3, 1, Verdict.DAMAGED),
    ],
)
def test_verdict_on_a_database_that_holds_a(
    theirs: str, seats: int, for_copy: int | None, verdict: Verdict
) -> None:
    assert judge((1, ord("a")), [(1, ord(each)) for each in theirs], seats, for_copy) is verdict


@pytest.mark.parametrize(
    ("kinds", "needed"),
    [
        ("ooooc", 3),
        ("oooll", 2),
        ("ooocl", 2),
        ("ooocc", 3),
        ("ool", 2),
        ("ooccc", 2),
        ("occcl", 2),
        ("occll", 1),
        ("occ", 2),
        ("ocl", 1),
        ("oooc-", 3),  # The last is absent.
        ("oocc-", 2),
        ("ooc--", 2),
        ("ocll-", 2),
    ],
)
def test_a_copy_rests_on_one_original_only_if_the_bad_disks_are_known(
    kinds: str, needed: int
) -> None:
    by_letter = {each.value[0]: each for each in Database}
    present = [by_letter[each] for each in kinds.rstrip("-")]
    assert matches_for_copy(len(kinds), present) == needed


def assert_only_these_gave_way(rig: Rig, *indexes: int) -> None:
    assert {each for each in rig.ledger.everyone if DAMAGED in rig.ledger.said(each)} == {*indexes}


@pytest.mark.parametrize("seats", [3, 5])
async def test_a_database_that_rots_while_it_leads_is_outvoted_and_not_copied(
    tmp_path: Path, seats: int
) -> None:
    """With five, another has rotted alike. So the one that restarts must break a tie."""
    async with rigged(tmp_path, seats=seats) as rig:
        await save(rig)
        leader = await rig.ledger.leader()
        rotten = [(leader + step) % seats for step in range(seats // 2)]
        for index in rotten:
            await spoil(rig, index)
        rig.restart((leader - 1) % seats)
        for index in rotten:
            await logged(rig, index, DAMAGED)
        await assert_sound(rig)
        assert_only_these_gave_way(rig, *rotten)


async def stop_with_some_far_behind(rig: Rig, *lagging: int) -> None:
    rig.ledger.kill(*filter(rig.ledger.is_running, lagging))
    await rig.ledger.serving(*(others := set(rig.ledger.everyone) - {*lagging}))
    await write_more(rig)
    await rig.commit_many(300, min(others))
    # etcd saves a snapshot in the background. Each of the others must have one, and must not be
    # far behind itself.
    missed = max(rig.log(index).index for index in lagging) + 1
    async with asyncio.timeout(PATIENCE_S):
        while any(rig.last_snapshot(index) < missed for index in others):
            await rig.commit_many(10, min(others))
    await rig.ledger.serving(*others)
    rig.ledger.kill(*others)


async def assert_damage_wins_no_vote(rig: Rig, sound: int) -> None:
    """Only `sound` has the true value, and the third is too far behind to have an opinion."""
    await logged(rig, sound, "DatabasesDiffer")
    await asyncio.sleep(3)
    await assert_nobody_answers(rig)
    assert VALUE in rig.disk(sound).database.read_bytes()


@pytest.mark.parametrize("third", ["wiped", "far behind"])
async def test_without_a_third_opinion_the_two_wait_for_an_operator(
    tmp_path: Path, third: str
) -> None:
    """One that is far behind is sent the leader's database, and must not then vouch for it."""
    async with rigged(tmp_path, patched(OFTEN_SNAPSHOTS), seats=3) as rig:
        await save(rig)
        await stop_with_some_far_behind(rig, C)
        rig.misspell(A, VALUE)
        if third == "wiped":
            rig.wipe(C)
        rig.ledger.start(A, B, C)
        await assert_damage_wins_no_vote(rig, B)

        rig.ledger.kill(A)  # as the runbook says
        rig.wipe(A)
        rig.ledger.start(A)
        await assert_sound(rig)


async def test_one_rotten_database_is_survived_while_the_third_is_far_behind(
    tmp_path: Path,
) -> None:
    async with rigged(tmp_path, patched(OFTEN_SNAPSHOTS)) as rig:
        await save(rig)
        await stop_with_some_far_behind(rig, C)
        rig.misspell(rig.furthest(), VALUE)
        await assert_recovers_alone(rig)


async def test_one_rotten_database_is_survived_while_two_are_far_behind(tmp_path: Path) -> None:
    """Their old databases have the record too."""
    async with rigged(tmp_path, patched(OFTEN_SNAPSHOTS)) as rig:
        await save(rig)
        await stop_with_some_far_behind(rig, D, E)
        rig.misspell(A, VALUE)
        await assert_recovers_alone(rig)
        assert_only_these_gave_way(rig, A)


@pytest.mark.parametrize("is_old", [True, False])
async def test_two_that_rot_alike_do_not_outvote_the_third_by_two_copies(
    tmp_path: Path, is_old: bool
) -> None:
    async with rigged(tmp_path, patched(OFTEN_SNAPSHOTS)) as rig:
        rig.ledger.kill(*(() if is_old else (D, E)))
        await save(rig)
        await stop_with_some_far_behind(rig, D, E)
        assert rig.misspell(B, VALUE)
        assert rig.misspell(C, VALUE)
        rig.ledger.start(A, B, C, D, E)
        await logged(rig, D, f'"DatabasesDiffer", "replicas": [{A}]')
        await assert_damage_wins_no_vote(rig, A)


@pytest.mark.parametrize(
    "has_operator", [True, pytest.param(False, marks=known_bug("N-ledger-6", "no majority"))]
)
async def test_a_record_that_two_have_missed_rots_in_a_third(
    tmp_path: Path, has_operator: bool
) -> None:
    """The two that agree might be the bad ones, and no third can say."""
    async with rigged(tmp_path, patched(OFTEN_SNAPSHOTS)) as rig:
        rig.ledger.kill(D, E)
        await save(rig)
        await stop_with_some_far_behind(rig, D, E)
        rig.misspell(A, VALUE)
        rig.ledger.start(A, B, C, D, E)
        await logged(rig, A, "DatabasesDiffer")
        if has_operator:
            await assert_nobody_answers(rig)
            rig.ledger.kill(A)  # as the runbook says
            rig.wipe(A)
            rig.ledger.start(A)
            await assert_sound(rig)
        assert await read(rig, B) == VALUE


async def test_two_rotten_databases_are_survived_beside_a_join_that_has_died(
    tmp_path: Path,
) -> None:
    """Only two sound databases are left that count. Random faults found this."""
    async with rigged(tmp_path, MORTAL) as rig:
        await save(rig)
        assert await die_joining(rig, E, UNSEATED, PATIENCE_S)
        rig.ledger.kill(A, B, C, D)
        assert rig.misspell(A, VALUE)
        assert rig.misspell(B, VALUE[:-1])
        await assert_recovers_alone(rig)


async def test_two_lost_disks_are_survived_while_two_more_are_far_behind(tmp_path: Path) -> None:
    async with rigged(tmp_path, patched(OFTEN_SNAPSHOTS)) as rig:
        await save(rig)
        await stop_with_some_far_behind(rig, D, E)
        rig.wipe(A)
        rig.wipe(B)
        await assert_recovers_alone(rig)


async def test_one_that_is_far_behind_follows_whoever_leads_by_then(tmp_path: Path) -> None:
    """The plan has it admit only the furthest replica, which dies before it sends a database."""
    late = """
supervisor._START_PATIENCE_S = 600
follow = supervisor.Supervisor._follow_plan
async def follow_unless_held(self, *arguments):
    while self._disk.root.with_name("held").exists():
        await asyncio.sleep(0.1)
    await follow(self, *arguments)
supervisor.Supervisor._follow_plan = follow_unless_held
"""
    async with rigged(tmp_path, patched(OFTEN_SNAPSHOTS, late)) as rig:
        await save(rig)
        await stop_with_some_far_behind(rig, E)
        (held := rig.disk(E).root.with_name("held")).touch()
        rig.ledger.start(A, B, C, D, E)
        await rig.ledger.serving(A, B, C, D)
        (furthest,) = re.findall(r'"Furthest", "replica": (\d)', rig.ledger.said(A))
        rig.ledger.kill(int(furthest))
        held.unlink()
        await assert_sound(rig, E)


async def test_one_that_stands_in_follows_whoever_leads_by_then(tmp_path: Path) -> None:
    """Its etcd answers nobody until it has a database, and B, which it admits, no longer leads."""
    (program := tmp_path / "late-etcd").write_text(
        f'#!/bin/sh\nwhile [ -e ../held ]; do /bin/sleep 0.1; done\nexec {find_etcd()} "$@"\n'
    )
    program.chmod(0o700)
    late = f"etcd.find_etcd, supervisor._START_PATIENCE_S = lambda: '{program}', 600"
    async with rigged(tmp_path, patched(OFTEN_SNAPSHOTS, late), seats=3) as rig:
        await save(rig)
        await stop_with_some_far_behind(rig, A)
        rig.wipe(A)
        rig.disk(C).record = Record(Origin.COPY)  # With only B's log left, both others stand in.
        (held := rig.disk(A).root.with_name("held")).touch()
        rig.ledger.start(A, B, C)
        await rig.ledger.serving(B, C)
        await rig.move_lead(B, C)
        held.unlink()
        await assert_sound(rig)


async def test_a_full_disk_is_survived_while_two_more_are_far_behind(tmp_path: Path) -> None:
    """The two copies must not wait for a match with its database. Random faults found this."""
    async with rigged(tmp_path, patched(OFTEN_SNAPSHOTS, MAY_BE_FULL)) as rig:
        await save(rig)
        await stop_with_some_far_behind(rig, D, E)
        rig.disk(A).root.with_name("full").touch()
        rig.ledger.start(A, B, C, D, E)
        await assert_sound(rig, B, C, D, E)


async def leave_one_behind(rig: Rig) -> tuple[int, int, int]:
    """Returns the replica that is cut off, the leader, and the third."""
    leader = await rig.ledger.leader()
    await rig.cut(lagging := (leader + 1) % 3)
    await write_more(rig)
    await rig.commit_many(BEYOND_THE_LOG, leader)
    await write_more(rig)  # Should the first reach it after all, it could check its own copy.
    leader = await rig.ledger.leader()
    (third,) = {A, B, C} - {leader, lagging}
    return lagging, leader, third


async def heal_until_sent_a_database(rig: Rig, index: int) -> None:
    before = rig.disk(index).database_file()
    await rig.cut()
    await eventually(lambda: rig.disk(index).database_file() != before, PATIENCE_S)


@pytest.mark.parametrize("restarted", ["nobody", "the copy", "the third", "all"])
async def test_a_running_replica_that_is_sent_a_damaged_database_does_not_vouch_for_it(
    tmp_path: Path, restarted: str
) -> None:
    async with rigged(tmp_path, patched(OFTEN_SNAPSHOTS), seats=3) as rig:
        await save(rig)
        lagging, leader, sound = await leave_one_behind(rig)
        await spoil(rig, leader)
        await heal_until_sent_a_database(rig, lagging)
        victims = {"the copy": [lagging], "the third": [sound], "all": [A, B, C]}
        rig.restart(*victims.get(restarted, []))
        await assert_damage_wins_no_vote(rig, sound)

        rig.ledger.kill(leader)  # as the runbook says
        rig.wipe(leader)
        rig.ledger.start(leader)
        await assert_sound(rig)


@pytest.mark.parametrize("disk", ["kept", "wiped", "rewound"])
async def test_a_replica_returns_beside_a_sound_copy(tmp_path: Path, disk: str) -> None:
    """While it was away, one of the others was sent the leader's database."""
    async with rigged(tmp_path, patched(OFTEN_SNAPSHOTS), seats=3) as rig:
        await save(rig)
        for index in (A, B, C):
            rig.back_up(index)
        lagging, _, third = await leave_one_behind(rig)
        rig.ledger.kill(third)
        await heal_until_sent_a_database(rig, lagging)
        if disk != "kept":
            (rig.wipe if disk == "wiped" else rig.rewind)(third)
        rig.ledger.start(third)
        await assert_sound(rig)


async def test_a_database_that_rots_is_repaired_with_no_restart(tmp_path: Path) -> None:
    async with rigged(tmp_path, patched("checker._CHECK_EVERY_S = 1"), seats=3) as rig:
        await save(rig)
        rig.misspell(leader := await rig.ledger.leader(), VALUE)
        await logged(rig, leader, DAMAGED)
        await assert_sound(rig)


async def test_sound_databases_match_when_history_ends_at_a_compacted_delete(
    tmp_path: Path,
) -> None:
    """As on an idle ledger after a fold. etcd then hashes only the present revision."""
    program = patched("etcd._FIXED_FLAGS['auto-compaction-retention'] = '1s'")
    async with rigged(tmp_path, program, seats=3) as rig:
        await save(rig)
        for victims in ((A,), (A, B, C), (B,), (C,)):
            async with Store(rig.ledger.settings) as store:
                await store.put("folded", b"")
                await store.commit(Change({}, {"folded": None}))
            await asyncio.sleep(3)
            rig.restart(*victims)
            await assert_sound(rig)
        assert not any("atabase" in rig.ledger.said(each) for each in (A, B, C))


async def fall_out_of_step(rig: Rig, index: int, away: int | None = None) -> None:
    """A write compares the old value, so it applies everywhere but where that has rotted.

    With one replica away, no vote can stop the damaged one.
    """
    await save(rig)
    sound = min({A, B, C} - {index, away})
    async with only(rig, sound) as store:
        entry = await store.get("key")
        assert entry
        if away is not None:
            await rig.cut(away)
            await rig.ledger.serving(index, sound)
        await spoil(rig, index)
        with contextlib.suppress(Unavailable):
            await store.commit(Change({}, {"next": b""}, {"key": entry.stored}))


async def test_a_replica_that_makes_something_else_of_the_log_stops_at_once(tmp_path: Path) -> None:
    """No client uses it. It learns of its damage as a witness."""
    async with rigged(tmp_path) as rig:
        await fall_out_of_step(rig, A)
        await logged(rig, A, DAMAGED)
        await assert_sound(rig)
        assert_only_these_gave_way(rig, A)


async def test_a_database_that_rots_while_it_runs_is_not_answered_from(tmp_path: Path) -> None:
    """Nor if another has rotted alike, and would be its witness."""
    async with rigged(tmp_path) as rig:
        await save(rig)
        await spoil(rig, A)
        await spoil(rig, B)
        with contextlib.suppress(Unavailable):
            assert await read(rig, A) == VALUE, "a damaged value was served"


async def test_a_database_that_rots_while_it_runs_confirms_no_write_alone(tmp_path: Path) -> None:
    """Its keys are no longer the others'. With the third replica away, nothing stops it."""
    async with rigged(tmp_path, seats=3) as rig:
        await fall_out_of_step(rig, A, away=C)
        async with only(rig, A) as store:
            with pytest.raises(Unavailable):
                await store.commit(Change({"next": ABSENT}, {"key": b"confirmed"}))
        await rig.cut()
        await assert_sound(rig, C, B)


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
    async with rigged(tmp_path, seats=3) as rig:
        await fall_out_of_step(rig, A, away=C)
        found = await asyncio.gather(*(attempt(call, i) for call in calls for i in (A, B)))
        assert set(map(str, found)) == {"unavailable"}
        assert await attempt(lambda store: store.put("unharmed", b""), A) is None
        await rig.cut()
        await rig.ledger.serving(C)
        assert await read(rig, B) == VALUE
        await logged(rig, A, DAMAGED)
        await assert_sound(rig)
        assert_only_these_gave_way(rig, A)
        assert await attempt(calls[1], A)
        assert await attempt(lambda store: store.get("if absent"), A) is None


async def test_a_witness_has_as_long_for_a_listing_as_its_caller_waits(tmp_path: Path) -> None:
    """A pause stands for its walk of a crowded range."""
    patch = """
testify = witness.Witnesses.testify
async def slowly(self, question):
    await asyncio.sleep(2 if b"crowded" in question.reads else 0)
    return await testify(self, question)
witness.Witnesses.testify = slowly
"""
    async with rigged(tmp_path, patched(patch), seats=3) as rig, only(rig, A) as store:
        await store.put("key", VALUE)
        assert await store.first_key(b"crowded", b"z", timeout_s=10) == b"key"


async def test_a_copy_is_no_witness_for_its_original(tmp_path: Path) -> None:
    """The supervisor of the copy is kept from noticing, so the gate alone must refuse."""
    program = patched(OFTEN_SNAPSHOTS, """
async def rest(self, seconds):
    await asyncio.sleep(600 if self.standing.is_open else 0.2)
supervisor.Supervisor._rest = rest
""")  # fmt: skip
    async with rigged(tmp_path, program, seats=3) as rig:
        await save(rig)
        lagging, leader, sound = await leave_one_behind(rig)
        await spoil(rig, leader)
        rig.ledger.kill(sound)
        await heal_until_sent_a_database(rig, lagging)
        await assert_nobody_answers(rig)
        rig.ledger.kill(lagging, leader)
        assert not rig.disk(lagging).record.covers(rig.log(lagging))
        assert rig.disk(leader).record.covers(rig.log(leader))


JOINS_WHEN_TOLD = """
join = supervisor.Supervisor._join
async def join_when_told(self, *arguments):
    print("compared", file=sys.stderr, flush=True)
    while not self._disk.root.with_name("go").exists():
        await asyncio.sleep(0.1)
    await join(self, *arguments)
supervisor.Supervisor._join = join_when_told
"""


async def rot_the_leaders_during_a_join(rig: Rig, joiner: int) -> int:
    rig.ledger.start(joiner)
    await logged(rig, joiner, "compared")
    await spoil(rig, leader := await rig.ledger.leader())
    for index in rig.ledger.everyone:
        rig.disk(index).root.with_name("go").touch()
    return leader


async def test_a_database_that_rots_after_it_was_compared_is_not_copied(tmp_path: Path) -> None:
    async with rigged(tmp_path, patched(OFTEN_SNAPSHOTS, JOINS_WHEN_TOLD), seats=3) as rig:
        await save(rig)
        joiner, _, _ = await leave_one_behind(rig)
        rig.ledger.kill(joiner)
        await rig.cut()
        leader = await rot_the_leaders_during_a_join(rig, joiner)
        await logged(rig, joiner, "DatabasesDiffer")
        await assert_damage_wins_no_vote(rig, A + B + C - joiner - leader)
        assert "Serving" not in rig.ledger.said(joiner).partition("compared")[2]


async def test_a_database_that_rots_during_a_join_is_outvoted(tmp_path: Path) -> None:
    """So is the copy that the joiner has made of it."""
    async with rigged(tmp_path, patched(OFTEN_SNAPSHOTS, JOINS_WHEN_TOLD)) as rig:
        await save(rig)
        rig.ledger.kill(C)
        await rig.commit_many(BEYOND_THE_LOG, A)
        leader = await rot_the_leaders_during_a_join(rig, C)
        await logged(rig, leader, DAMAGED)
        await logged(rig, C, "unchecked_copy")
        await assert_sound(rig)
        assert_only_these_gave_way(rig, leader)


async def test_a_rotten_leader_does_not_keep_two_joiners_out(tmp_path: Path) -> None:
    """The two sound databases cannot outvote it, and each joiner is sent the leader's."""
    async with rigged(tmp_path, patched(OFTEN_SNAPSHOTS)) as rig:
        await save(rig)
        rig.ledger.kill(D, E)
        rig.wipe(D)
        await rig.ledger.serving(A, B, C)
        await rig.commit_many(BEYOND_THE_LOG, A)
        await spoil(rig, leader := await rig.ledger.leader())
        rig.ledger.start(D, E)
        await logged(rig, leader, DAMAGED)
        await assert_sound(rig)
        assert_only_these_gave_way(rig, leader)


async def test_one_rotten_database_is_survived_while_the_third_joins(tmp_path: Path) -> None:
    """A joiner keeps its own data until it has copied the others'."""
    async with rigged(tmp_path, MORTAL, seats=3) as rig:
        await save(rig)
        assert await die_joining(rig, C, COPYING, PATIENCE_S)
        rig.ledger.kill(A, B)
        rig.misspell(A, VALUE)
        await assert_recovers_alone(rig)


async def test_a_full_disk_does_not_let_a_damaged_database_be_copied(tmp_path: Path) -> None:
    """The sound replica has no room, and the third is sent the damaged one's database."""
    async with rigged(tmp_path, patched(OFTEN_SNAPSHOTS, MAY_BE_FULL), seats=3) as rig:
        await save(rig)
        await stop_with_some_far_behind(rig, C)
        rig.misspell(A, VALUE)
        rig.disk(B).root.with_name("full").touch()
        before = rig.disk(C).database_file()
        rig.ledger.start(A, B, C)
        await eventually(lambda: rig.disk(C).database_file() != before, PATIENCE_S)
        await asyncio.sleep(3)
        await assert_nobody_answers(rig)
        rig.disk(B).root.with_name("full").unlink()
        await assert_damage_wins_no_vote(rig, B)


async def test_a_founder_that_is_sent_a_damaged_database_does_not_vouch_for_it(
    tmp_path: Path,
) -> None:
    """It agreed to found the ledger, and then stalled before its first commit."""
    stall = """
follow = supervisor.Supervisor._follow_plan
async def follow_when_told(self, *arguments):
    while settings.index == 2 and not self._disk.root.with_name("go").exists():
        await asyncio.sleep(0.1)
    await follow(self, *arguments)
supervisor.Supervisor._follow_plan = follow_when_told
"""
    async with rigged(tmp_path, patched(OFTEN_SNAPSHOTS, stall), seats=3, serving=(A, B)) as rig:
        await save(rig, C)
        await rig.commit_many(BEYOND_THE_LOG, A)
        await spoil(rig, leader := await rig.ledger.leader())
        rig.disk(C).root.with_name("go").touch()
        await assert_damage_wins_no_vote(rig, A + B - leader)


async def test_entries_that_a_copy_helped_to_commit_cost_no_sound_database(tmp_path: Path) -> None:
    """The damaged leader and its copy go on without the only sound replica. After a restart, that
    one is far behind in its turn."""
    async with rigged(tmp_path, patched(OFTEN_SNAPSHOTS), seats=3) as rig:
        await save(rig)
        lagging, leader, sound = await leave_one_behind(rig)
        await spoil(rig, leader)
        rig.ledger.kill(sound)
        await heal_until_sent_a_database(rig, lagging)
        await rig.commit_many(110, leader)
        rig.restart(lagging, leader)
        rig.ledger.start(sound)
        await logged(rig, lagging, "unchecked_copy")
        await asyncio.sleep(5)
        await assert_nobody_answers(rig)
        kept = rig.disk(sound).root.glob("**/*db")
        assert any(VALUE in each.read_bytes() for each in kept)


async def test_a_database_that_claims_to_be_far_ahead_of_its_log_is_survived(
    tmp_path: Path,
) -> None:
    """After one flipped bit etcd starts and votes, and never applies another entry."""
    async with rigged(tmp_path, patched("supervisor._START_PATIENCE_S = 15")) as rig:
        await save(rig)
        rig.ledger.kill(*rig.ledger.everyone)
        assert rig.misspell(rig.furthest(), b"consistent_index\0\0\0")
        await assert_recovers_alone(rig)
