"""Replicas are sent a database in turn, while the fifth, which could check it, is away."""

import asyncio
import contextlib
from pathlib import Path

from blindpair.ledger.founding import vouch
from tests.support.known_bugs import known_bug
from tests.support.ledger import PATIENCE_S, patched
from tests.support.ledger_faults import BEYOND_THE_LOG, EVERYONE, Rig, rigged
from tests.support.one_write import (
    OFTEN_SNAPSHOTS,
    A,
    B,
    C,
    D,
    E,
    assert_sound,
    has_stopped,
    logged,
    save,
)
from tests.support.waiting import eventually

# While a file named `slow` is in a replica's folder, it is as if a large ledger were being hashed.
MAY_BE_SLOW = """
import os
compare = checker.Checker._compare
async def compare_unless_slow(self):
    is_slow = os.path.exists(settings.folder + "/slow")
    return checker.Verdict.UNKNOWN if is_slow else await compare(self)
checker.Checker._compare = compare_unless_slow
supervisor._START_PATIENCE_S = 600
"""
KEEPS_ENTRIES_S = 30  # after it has sent a database, etcd drops none for so long


async def save_without_c_and_e(rig: Rig) -> None:
    rig.ledger.kill(E)
    await rig.cut(C)
    await rig.ledger.serving(A, B, D)
    await save(rig)


async def let_back(rig: Rig, lagging: int, *cut_instead: int) -> None:
    """Once it has missed so much that the leader sends it a database."""
    before = rig.disk(lagging).database_file()
    await rig.commit_many(BEYOND_THE_LOG, A)
    # The first entries may yet reach it, and a copy that equals its own database would count.
    await rig.write_unconfirmed(A)
    await rig.cut(*cut_instead)
    await eventually(lambda: rig.disk(lagging).database_file() != before, PATIENCE_S)


async def test_three_sound_replicas_serve_though_one_was_sent_a_database(tmp_path: Path) -> None:
    """C was cut off for longer than its patience, and must not restart now that it is needed."""
    hurried = "supervisor._START_PATIENCE_S, checker._ABSENCE_S = 25, 3"
    async with rigged(tmp_path, patched(OFTEN_SNAPSHOTS, hurried)) as rig:
        await save_without_c_and_e(rig)
        await asyncio.sleep(25)
        await let_back(rig, C, D)
        await assert_sound(rig, A, B, C)


@known_bug("N-ledger-6", "it waited for an operator")
async def test_two_wiped_disks_beside_two_unchecked_copies_lose_no_write(tmp_path: Path) -> None:
    """Only the copies still hold it, and E's log looks sound."""
    async with rigged(tmp_path, patched(OFTEN_SNAPSHOTS, MAY_BE_SLOW)) as rig:
        await save_without_c_and_e(rig)
        (slow := rig.disk(C).root.with_name("slow")).touch()
        (also_slow := rig.disk(D).root.with_name("slow")).touch()
        await let_back(rig, C, D)
        await rig.write_unconfirmed(A)
        await asyncio.sleep(KEEPS_ENTRIES_S + 1)
        await let_back(rig, D)
        rig.ledger.kill(A, B, C, D)
        slow.unlink()
        also_slow.unlink()
        rig.wipe(A)
        rig.wipe(B)
        rig.ledger.start(*EVERYONE)
        with contextlib.suppress(TimeoutError):
            await logged(rig, E, "wait_for_operator")
        if needs_operator := await has_stopped(rig):
            assert "wait_for_operator" in rig.ledger.said(E)
            rig.ledger.kill(C, D)  # as the runbook says
            for index in (C, D):
                vouch(rig.ledger.replicas[index])
            rig.ledger.start(C, D)
        await assert_sound(rig)
    assert not needs_operator, "it waited for an operator"
