"""No order, repetition or overlap of the runbook's commands hides a disk, or gives up a ledger."""

import asyncio
import os
import shutil

import pytest

from blindpair.base.errors import BadInput
from blindpair.ledger.founding import former_ledgers, has_books
from blindpair.ops.backups import Backup
from blindpair.ops.office import Office
from blindpair.ops.one_at_a_time import alone_with
from tests.ledger.test_office import KEEPERS, apart, begin_restoring, left, restore
from tests.support.apart import command
from tests.support.kills import despite_kills
from tests.support.operators import Model, Real, give_up

__all__ = ["apart"]


def grant_that_only_the_seats_know(apart, count):
    apart.office("grant", "alder", count)
    shutil.rmtree(apart.root / "office/grants")


@pytest.mark.parametrize("slip", ["a repeated new-ledger", "a skipped bundle"])
def test_a_slip_hides_no_disk(apart, slip):
    apart.office("backup")
    grant_that_only_the_seats_know(apart, 500)
    apart.stop(*apart.running)
    (folder := apart.root / "sent").mkdir()
    salvages = give_up(apart, slip, folder)
    assert len(salvages) == 3
    restore(apart, *apart.root.glob("office/backups/*"), *salvages)
    assert left(apart) == 1500


def leave_a_grant_behind(apart):
    apart.office("backup", file := apart.root / "backup")
    grant_that_only_the_seats_know(apart, 500)
    begin_restoring(apart)
    restore(apart, file)
    return file


def test_an_early_salvage_has_the_present_ledger_and_one_that_was_left_behind(apart):
    file = leave_a_grant_behind(apart)
    grant_that_only_the_seats_know(apart, 30)
    with pytest.raises(BadInput, match="stop it first"):
        apart.group("alder", "salvage", apart.root / "too-early")
    apart.stop(*apart.running)
    (folder := apart.root / "sent").mkdir()
    salvages = give_up(apart, "an early salvage", folder)
    for each in min(former_ledgers(apart.root / "alder/ledger")).glob("*/*"):
        os.utime(each, (2**32, 2**32))  # A copy of the folder may date the older disk later.
    apart.group("alder", "salvage", again := apart.root / "again")
    assert "between restores" in Backup(again).enclosed, "it lacks the last ledger's grant"
    assert "At least 5 of the 7" in apart.office("new-ledger", "--yes")
    restore(apart, file, *salvages)
    assert left(apart) == 1530


def test_a_superseded_disk_is_still_saved_by_itself(apart):
    file = leave_a_grant_behind(apart)
    apart.stop(*apart.running)
    for group in KEEPERS:
        shutil.rmtree(apart.root / group / "ledger/disk")
    (folder := apart.root / "sent").mkdir()
    restore(apart, file, *give_up(apart, "none", folder))
    assert left(apart) == 1500


def held_up(monkeypatch, meanwhile):
    """The next command that calls the registries is suspended there."""

    async def gather(_):
        monkeypatch.undo()
        await asyncio.to_thread(meanwhile)

    monkeypatch.setattr(Office, "gather", gather)


def test_a_command_that_wakes_after_the_restore_changes_nothing(apart, monkeypatch):
    apart.office("backup", file := apart.root / "backup")
    office, ledgers = Office(apart.root / "office"), []

    def finish():
        apart.office("restore", file)
        ledgers.append(office.bundle())

    begin_restoring(apart)
    held_up(monkeypatch, finish)
    apart.office("restore", file)
    assert office.bundle() == ledgers[-1]

    apart.office("new-ledger", "--yes")
    held_up(monkeypatch, finish)
    with pytest.raises(BadInput, match="restored since"):
        apart.office("new-ledger", "--yes")
    assert office.bundle() == ledgers[-1]

    apart.office("new-ledger", "--yes")
    with alone_with(office.path), pytest.raises(BadInput, match="another command"):
        apart.office("restore", file)
    with alone_with(apart.root / "alder"), pytest.raises(BadInput, match="another command"):
        apart.group("alder", "export")


def test_a_seat_keeps_its_ledger_against_a_second_from_the_same_restore(apart):
    apart.office("backup", file := apart.root / "backup")
    begin_restoring(apart)
    shutil.copytree(apart.root / "office", copy := apart.root / "copy")
    apart.office("restore", file)
    apart.accept("alder")
    command("office", "restore", file, "--dir", copy)
    with pytest.raises(BadInput, match="has not given up"):
        apart.group("alder", "accept", copy / "federation.bundle")
    assert has_books(apart.root / "alder/ledger")


def test_a_disk_on_a_volume_of_its_own_stays_in_place(apart):
    apart.office("backup", file := apart.root / "backup")
    grant_that_only_the_seats_know(apart, 500)
    apart.stop(*apart.running)
    disks = [apart.root / group / "ledger/disk" for group in KEEPERS[:3]]
    for at, disk in enumerate(disks):
        disk.symlink_to(disk.rename(apart.root / f"volume-{at}"))
    apart.office("new-ledger", "--yes")
    bundle = apart.root / "office/federation.bundle"
    assert despite_kills("group", "accept", bundle, "--dir", apart.root / KEEPERS[0])
    (folder := apart.root / "sent").mkdir()
    restore(apart, file, *give_up(apart, "none", folder))
    assert left(apart) == 1500
    for disk in disks:
        assert disk.is_symlink()
        assert {root.resolve().parent for root in former_ledgers(disk.parent)} == {disk.resolve()}


@pytest.mark.parametrize("seed", [1, 2])
def test_a_history_of_the_model_on_real_seats(apart, seed):
    asyncio.run(Model(Real(apart), seed).run(14))
