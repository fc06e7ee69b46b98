"""Up to two disks of five lose no confirmed write, and need no operator. Three stop the ledger."""

import asyncio
import itertools
import mmap
import os
import shutil
from pathlib import Path

import pytest

from blindpair.ledger.credentials import Authority
from blindpair.ledger.founding import start_afresh
from blindpair.ledger.replica import wal
from blindpair.ledger.replica.etcd import find_etcd
from blindpair.ledger.replica.recovery import Flaw
from blindpair.ledger.store import Store
from tests.support.known_bugs import known_bug
from tests.support.ledger import PATIENCE_S, patched
from tests.support.ledger_faults import BEYOND_THE_LOG, EVERYONE, Rig, rigged
from tests.support.ledger_storm import MAY_DIE_JOINING, MORTAL, UNSEATED, die_joining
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
    has_stopped,
    logged,
    save,
    stop_with_the_leader_ahead,
)


def ruin(rig: Rig, index: int, damage: str, marker: bytes) -> None:
    """Its log, at the record that has `marker`."""
    disk = rig.disk(index)
    segment = max(disk.data.glob("member/wal/*.wal"))
    image = bytearray(segment.read_bytes())
    at = image.index(marker)
    record = max(start for start, _ in wal._frames(bytes(image)) if start < at)
    flips = {"a value": at, "a length": record - 6, "a kind": record + 1}
    if damage in flips:
        image[flips[damage]] ^= 1
    elif damage == "a blank sector":
        image[(at := at + -at % 512) : at + 512] = bytes(512)
    else:
        image = image[:at].ljust(len(image) if damage == "zeroed end" else 0, b"\0")
    segment.write_bytes(image)
    if damage == "no log":
        segment.unlink()
    elif damage == "wiped":
        rig.wipe(index)


@pytest.mark.parametrize(
    "damage",
    ["wiped", "no log", "a value", "a length", "a kind", "a blank sector", "zeroed end", "cut end"],
)
async def test_a_rewound_disk_beside_a_damaged_log_loses_no_write(
    tmp_path: Path, damage: str
) -> None:
    """Only A, B and C saved the write. A's backup reaches further than B's log can be read."""
    async with rigged(tmp_path) as rig, Store(rig.ledger.settings) as store:
        await store.put("earlier", marker := os.urandom(2048))
        await rig.commit_many(5, D)
        rig.ledger.kill(D, E)
        await rig.ledger.serving(A, B, C)
        rig.back_up(A)
        await store.put("key", VALUE)
        rig.ledger.kill(A, B, C)
        rig.rewind(A)
        ruin(rig, B, damage, marker)
        await assert_recovers_alone(rig)


@pytest.mark.parametrize("seats", [3, 5])
async def test_a_damaged_log_that_went_furthest_needs_no_operator(
    tmp_path: Path, seats: int
) -> None:
    async with rigged(tmp_path, seats=seats) as rig:
        await save(rig)
        ruin(rig, leader := await stop_with_the_leader_ahead(rig), "a value", VALUE)
        assert rig.disk(leader).read() is Flaw.DAMAGED_LOG
        await assert_recovers_alone(rig)


async def stop_while_c_has_no_vote(rig: Rig) -> None:
    """Its join has died between giving up its old seat and taking the new one."""
    assert await die_joining(rig, C, UNSEATED, PATIENCE_S)
    await save(rig)
    rig.ledger.kill(*set(rig.ledger.everyone) - {C})


@known_bug("N-ledger-6", "it waited for an operator")
async def test_two_full_disks_beside_a_dead_join_lose_nothing(tmp_path: Path) -> None:
    """Only two of etcd's four voters can run, so it waits until either has room."""
    async with rigged(tmp_path, patched(MAY_DIE_JOINING, MAY_BE_FULL)) as rig:
        await stop_while_c_has_no_vote(rig)
        for index in (A, B):
            rig.disk(index).root.with_name("full").touch()
        rig.ledger.start(*rig.ledger.everyone)
        await logged(rig, D, "Furthest")
        needs_operator = await has_stopped(rig)
        rig.disk(A).root.with_name("full").unlink()
        await assert_sound(rig, A, C, D, E)
    assert not needs_operator, "it waited for an operator"


@pytest.mark.parametrize("seats", [3, 5])
async def test_a_helper_whose_very_last_record_is_damaged_gives_way(
    tmp_path: Path, seats: int
) -> None:
    """With five, another is wiped too. Too few voters are left, so the bad ones stand in."""
    async with rigged(tmp_path, MORTAL, seats) as rig:
        await stop_while_c_has_no_vote(rig)
        segment = max(rig.disk(B).data.glob("member/wal/*.wal"))
        image = bytearray(segment.read_bytes())
        image[len(image.rstrip(b"\0")) - 1] ^= 0x80
        segment.write_bytes(image)
        if seats == 5:
            rig.wipe(D)
        await assert_recovers_alone(rig)


@pytest.mark.parametrize("seats", [3, 5])
async def test_a_helper_that_will_not_start_on_whole_files_gives_way(
    tmp_path: Path, seats: int
) -> None:
    (program := tmp_path / "etcd").write_text(
        '#!/bin/sh\nfor each; do [ -e "${each#--data-dir=}/broken" ] && exit 1; done\n'
        f'exec {find_etcd()} "$@"\n'
    )
    program.chmod(0o700)
    patch = f"etcd.find_etcd = lambda: '{program}'\nasyncio.run(node"
    async with rigged(tmp_path, MORTAL.replace("asyncio.run(node", patch), seats) as rig:
        await stop_while_c_has_no_vote(rig)
        rig.disk(B).data.joinpath("broken").touch()
        await assert_recovers_alone(rig)
        assert "damaged_database" in rig.ledger.said(B)


async def test_a_state_that_passes_for_an_entry_does_not_make_its_log_the_furthest(
    tmp_path: Path,
) -> None:
    """A leader has voted for itself, and that member's id would be read as a term."""
    async with rigged(tmp_path, seats=3) as rig:
        rig.ledger.kill(damaged := await rig.ledger.leader())
        await rig.ledger.serving(*(others := {A, B, C} - {damaged}))
        await save(rig)
        rig.ledger.kill(*others)
        segment = max(rig.disk(damaged).data.glob("member/wal/*.wal"))
        image = bytearray(segment.read_bytes())
        frames = itertools.pairwise(start for start, _ in wal._frames(bytes(image)))
        start, following = max(each for each in frames if image[each[0] + 1] == wal._STATE)
        image[start + 1] ^= 1
        segment.write_bytes(image[: following - 8].ljust(len(image), b"\0"))
        await assert_recovers_alone(rig)


@pytest.mark.parametrize("damage", ["zeroed", "cut short", "emptied", "outdated", "holed"])
async def test_a_power_cut_that_damages_one_database_is_survived(
    tmp_path: Path, damage: str
) -> None:
    """It is the database of the furthest log, which a plan starts first."""
    async with rigged(tmp_path, patched(OFTEN_SNAPSHOTS), seats=3) as rig:
        old = [rig.disk(index).database.read_bytes() for index in (A, B, C)]
        await save(rig)
        await rig.commit_many(150, A)
        database = rig.disk(leader := await stop_with_the_leader_ahead(rig)).database
        whole = database.read_bytes()
        images = {
            "zeroed": bytes(len(whole)),
            "cut short": whole[:8192],
            "emptied": b"",
            "outdated": old[leader],
            "holed": whole[: 2 * mmap.PAGESIZE].ljust(len(whole), b"\0"),
        }
        database.write_bytes(images[damage])
        await assert_recovers_alone(rig)


async def test_the_furthest_gives_way_if_it_fails_before_etcd_starts(tmp_path: Path) -> None:
    """With no snapshot yet, its log looks sound without a database."""
    async with rigged(tmp_path, seats=3) as rig:
        await save(rig)
        rig.disk(await stop_with_the_leader_ahead(rig)).database.unlink()
        await assert_recovers_alone(rig)


async def test_one_flipped_bit_in_one_database_loses_no_charge(tmp_path: Path) -> None:
    """The database has no checksum, and this one's log is the furthest."""
    async with rigged(tmp_path, seats=3) as rig:
        await save(rig)
        assert rig.misspell(await stop_with_the_leader_ahead(rig), VALUE)
        await assert_recovers_alone(rig)


async def test_one_damaged_snapshot_is_not_taken_for_two_lost_disks(tmp_path: Path) -> None:
    """A's log begins at a snapshot. Without it, later changes are not the whole membership."""
    async with rigged(tmp_path, patched(OFTEN_SNAPSHOTS), seats=3) as rig:
        await save(rig)
        await rig.commit_many(BEYOND_THE_LOG, B)
        rig.restart(A)
        await rig.ledger.serving(A, B, C)
        rig.ledger.kill(A, B, C)
        assert rig.log(A).copied_at
        for file in rig.disk(A).data.glob("member/snap/*.snap"):
            file.write_bytes(file.read_bytes()[:50])
        await assert_recovers_alone(rig)


async def test_three_bad_disks_stop_it_and_it_says_why(tmp_path: Path) -> None:
    """No replica gives up its data meanwhile, and all go on once one of the three has room."""
    async with rigged(tmp_path, patched(MAY_BE_FULL)) as rig:
        await save(rig)
        rig.ledger.kill(*EVERYONE)
        rig.wipe(A)
        ruin(rig, B, "a value", VALUE)
        (full := rig.disk(C).root.with_name("full")).touch()
        before = [rig.log(index) for index in (C, D, E)]
        rig.ledger.start(*EVERYONE)
        for index in EVERYONE:
            await logged(rig, index, "wait_for_operator")
            for seat, flaw in ((A, "empty"), (B, "damaged_log"), (C, "full")):
                assert f'"replica": {seat}, "flaw": "{flaw}"' in rig.ledger.said(index)
        await assert_nobody_answers(rig)
        assert [rig.log(index) for index in (C, D, E)] == before
        full.unlink()
        await assert_sound(rig)


async def test_a_ledger_that_takes_over_a_minute_to_load_returns_after_a_power_cut(
    tmp_path: Path,
) -> None:
    """etcd indexes every key as it starts, which took 100 s of processor time for 3 million tokens.
    A pause stands for that here."""
    (slow := tmp_path / "slow-etcd").write_text(
        f'#!/bin/sh\n[ -e {tmp_path}/large ] && /bin/sleep 70\nexec {find_etcd()} "$@"\n'
    )
    slow.chmod(0o700)
    async with rigged(tmp_path, patched(f"etcd.find_etcd = lambda: '{slow}'")) as rig:
        await save(rig)
        (tmp_path / "large").touch()
        rig.restart(*EVERYONE)
        async with asyncio.timeout(200):
            while rig.ledger.said(A).count("Serving") < 2:  # noqa: ASYNC110
                await asyncio.sleep(0.5)
        await assert_sound(rig)


async def test_a_disk_from_before_a_restore_does_not_displace_the_new_ledger(
    tmp_path: Path,
) -> None:
    """Every ledger at these addresses has the same cluster and member ids, and the old one's log
    reaches further."""
    async with rigged(tmp_path, seats=3) as rig:
        ledger = rig.ledger
        rig.restart(A, B, C)  # A second term, as any ledger soon has.
        await ledger.serving(A, B, C)
        rig.back_up(A)
        ledger.kill(A, B, C)

        Authority(tmp_path / "client").renew()  # office new-ledger, and then group accept
        for each in ledger.replicas:
            start_afresh(Path(each.folder))
        ledger.found()
        ledger.start(A, B, C)
        await ledger.serving(A, B, C)
        await save(rig)

        ledger.kill(A, B, C)
        rig.rewind(A)
        await assert_recovers_alone(rig)


async def test_data_under_the_name_that_0_4_0_gave_it_starts(tmp_path: Path) -> None:
    async with rigged(tmp_path, seats=3) as rig:
        await save(rig)
        rig.restart(B)  # to its other peer address
        await rig.ledger.serving(B)
        rig.ledger.kill(A, B, C)
        for disk in map(rig.disk, (A, B, C)):
            shutil.copytree(disk.data, disk.root / "previous")
            disk.drop_former_data()
            disk.data.rename(disk.root / "etcd")
        await assert_recovers_alone(rig)
        assert not any("BadDisk" in rig.ledger.said(each) for each in (A, B, C))
