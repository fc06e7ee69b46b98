"""A seat repairs itself within its room, wherever its disk lies and whichever step fails."""

import asyncio
import contextlib
import errno
import os
import shutil
import subprocess
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from blindpair.ledger.agreement.messages import Saved
from blindpair.ledger.seat.disk import Disk, DiskFault, Part
from blindpair.ledger.seat.founding import found_seat
from blindpair.ledger.seat.journal import Journal
from blindpair.ledger.seat.status import read_status
from blindpair.ledger.succession import SEATS_FILE, Succession
from blindpair.ledger.wire import State
from tests.seats.test_disks import get, put, set_aside
from tests.seats.test_old_faults import leave_two_far_behind
from tests.seats.test_parts import FIRST, decision, signed
from tests.support.ledger import MAY_BE_FULL, PATIENCE_S, LocalLedger, patched
from tests.support.ledger_faults import flip, seated
from tests.support.one_write import VALUE, logged
from tests.support.waiting import eventually


def filled(disk: Disk, content: bytes) -> Disk:
    disk.prepare()
    for part in Part:
        (disk.path(part) / "file").write_bytes(content)
    return disk


def kept(disk: Disk) -> list[bytes]:
    return sorted(file.read_bytes() for file in disk.folder.glob("**/damaged-*/file"))


def test_repairs_that_keep_failing_keep_only_what_was_damaged_first(tmp_path):
    """V-books-2 and E-18. Each try is that of a new process."""
    for number in range(20):
        assert filled(Disk(tmp_path), b"%d" % number).set_aside(Part) == tuple(Part)
    (disk := Disk(tmp_path)).prepare()
    assert [it.read_bytes() for it in tmp_path.glob("**/file")] == [b"0"] * 3
    disk.end_repair()
    filled(disk, b"later").set_aside([Part.JOURNAL])
    disk.end_repair()
    assert kept(disk) == [b"0", b"0", b"later"]


def test_what_was_set_aside_gives_way_to_the_repair(tmp_path, monkeypatch):
    """S-6. Only the journal cannot be made again. An earlier release's leavings go too."""
    (tmp_path / "damaged-books-1").mkdir()
    (disk := filled(Disk(tmp_path), bytes(1 << 20))).set_aside(Part)
    disk.prepare()
    assert len(kept(disk)) == 3
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=17 << 20))
    disk.prepare()
    assert [it.name for it in tmp_path.glob("**/damaged-*")] == ["damaged-journal-new"]


def fail(*_):
    raise OSError(errno.EIO, "Input/output error")


def test_a_part_that_cannot_be_moved_is_emptied_unless_it_is_the_journal(tmp_path, monkeypatch):
    """E-19."""
    disk = filled(Disk(tmp_path), b"")
    monkeypatch.setattr(Path, "rename", fail)
    assert disk.set_aside(Part) == (Part.BOOKS, Part.CHECKPOINTS)
    assert [it.parent.name for it in tmp_path.glob("**/file")] == ["journal"]


def test_a_part_that_cannot_be_listed_is_damaged(tmp_path, monkeypatch):
    """E-19."""
    disk = filled(Disk(tmp_path), b"")
    monkeypatch.setattr(Path, "iterdir", fail)
    with pytest.raises(DiskFault) as raised:
        disk.prepare()
    assert raised.value.damaged == tuple(Part)


def test_no_vote_follows_a_hole_that_a_failed_sync_has_left_in_the_log(tmp_path):
    """S-9. The kernel shows those bytes to every read, and has dropped them on their way to the
    disk. The seat opens the journal again and votes. Then the power fails."""
    for name in ("failed", "cut"):
        (tmp_path / name).mkdir()
    with contextlib.closing(Journal(tmp_path, FIRST)) as journal:
        journal.save(Saved(True, 1))
        synced = (tmp_path / "journal.db-wal").stat().st_size
        journal.save(Saved(True, 2))
        for name in ("journal.db", "journal.db-wal"):  # as if it could not be closed either
            shutil.copy(tmp_path / name, tmp_path / "failed")
    unsynced = (tmp_path / "failed/journal.db-wal").read_bytes()[synced:]
    with contextlib.closing(Journal(tmp_path / "failed", FIRST)) as journal:
        journal.save(Saved(True, 3))
        shutil.copy(tmp_path / "failed/journal.db", tmp_path / "cut")
        log = (tmp_path / "failed/journal.db-wal").read_bytes()
    (tmp_path / "cut/journal.db-wal").write_bytes(log.replace(unsynced, bytes(len(unsynced))))
    with contextlib.closing(Journal(tmp_path / "cut", FIRST)) as journal:
        assert journal.saved == Saved(True, 3)


def test_no_vote_waits_for_a_search_of_the_whole_journal(tmp_path):
    """Counted in thousands of SQLite's steps. A quarter of the checkpoint's size stays."""
    steps, most = [], 0
    with contextlib.closing(Journal(tmp_path, FIRST)) as journal:
        for height in range(1, 4001):
            journal.append(decision(height, by=()))
        (size,) = journal._run("select length(content) from entries where height = 4000")
        base = signed(Succession(FIRST), 4000, 1, ())
        base = replace(base, checkpoint=replace(base.checkpoint, size_bytes=4 * 1000 * size))
        journal._db.set_progress_handler(lambda: steps.append(1), 1000)
        journal.rebase(base)
        for height in range(4001, 4400):
            journal.append(decision(height, by=()))
            most = max(most, len(steps))
            steps.clear()
        assert most <= 10
        assert (journal.since(3000), len(journal.since(3001, 1))) == ([], 1)


@pytest.fixture(params=["link", "mount"])
def volume(request, tmp_path):
    """Moves a seat's `disk` elsewhere."""
    with contextlib.ExitStack() as mounts:

        def move(disk: Disk) -> None:
            elsewhere = disk.root.rename(tmp_path / "elsewhere")
            if request.param == "link":
                disk.root.symlink_to(elsewhere)
                return
            disk.root.mkdir()
            if subprocess.run(["mount", "--bind", elsewhere, disk.root], check=False).returncode:
                pytest.skip("needs root")
            mounts.callback(subprocess.check_call, ["umount", "--lazy", disk.root])

        yield move


def test_a_disk_on_its_own_volume_is_repaired_and_given_up_there(tmp_path, volume):
    """V-ledger-4."""
    with LocalLedger(tmp_path) as ledger:
        volume(disk := Disk(ledger.folder(0)))
        first = Disk(ledger.folder(1)).path(Part.CHECKPOINTS) / ledger.succession.ledger.hex()
        assert filled(disk, b"old").set_aside([Part.BOOKS]) == (Part.BOOKS,)
        assert [*(tmp_path / "elsewhere").glob("damaged-books-*/file")]
        (disk.folder / SEATS_FILE).unlink()
        disk.give_up(), disk.give_up(), disk.clear()
        found_seat(disk.folder, first)
        (former,) = disk.folder.glob("former-disk-*")
        assert (former / "journal/file").read_bytes() == b"old"
        assert [it.name for it in (tmp_path / "elsewhere/journal").iterdir()] == ["journal.db"]


def test_a_damaged_list_of_seats_is_replaced_by_the_latest_of_its_ledger(tmp_path):
    """V-ledger-5."""
    lists = {
        "bundle": Succession(FIRST),
        "seat": Succession(FIRST),
        "gateway": Succession(FIRST, [decision(5, 2)]),
        "issuer": Succession(replace(FIRST, hash=b"1" * 32)),
    }
    for name, succession in lists.items():
        (tmp_path / name).mkdir()
        succession.save(tmp_path / name)
    handed = (tmp_path / "bundle" / SEATS_FILE).read_bytes()
    (tmp_path / "bundle" / SEATS_FILE).unlink()
    flip(tmp_path / "seat" / SEATS_FILE, 0)
    for name in lists:
        Succession.mend(tmp_path / name, handed)
    assert Succession.read(tmp_path / "seat").seats.version == 2
    assert Succession.read(tmp_path / "issuer").ledger == b"1" * 32
    assert not (tmp_path / "bundle" / SEATS_FILE).exists()


# A file named in `bad` cannot be opened for as long as it is the same file.
BAD_INODE = """
import errno, sqlite3
def refusing(opens, error):
    def refuse(path, *arguments, **options):
        bad = folder / "bad"
        if bad.exists() and os.path.exists(path) and os.path.samefile(path, bad):
            raise error
        return opens(path, *arguments, **options)
    return refuse
os.open = refusing(os.open, OSError(errno.EIO, "Input/output error"))
sqlite3.connect = refusing(sqlite3.connect, sqlite3.OperationalError("unable to open"))
"""


async def test_files_that_cannot_be_opened_and_books_with_a_hole_are_made_again(tmp_path):
    """V-books-3 and E-22."""
    async with seated(tmp_path, patched(BAD_INODE)) as rig:
        await put(rig)
        await rig.commit_many(100)
        rig.ledger.kill(0, 1, 2)
        for index, part in enumerate((Part.BOOKS, Part.JOURNAL)):
            os.link(rig.file(index, part), rig.ledger.folder(index) / "bad")
        image = (holed := rig.settle(2, Part.BOOKS)).read_bytes()
        page = image.index(VALUE) // 4096 * 4096
        holed.write_bytes(image[:page] + bytes(4096) + image[page + 4096 :])
        rig.ledger.start(0, 1, 2)
        await rig.whole()
        assert [set_aside(rig, index) for index in range(3)] == [{"books"}, {"journal"}, {"books"}]
        rig.ledger.kill(5, 6)
        assert await get(rig) == VALUE


async def test_two_seats_that_are_far_behind_return_beside_a_full_disk(tmp_path):
    """E-20."""
    async with seated(tmp_path, patched(MAY_BE_FULL)) as rig:
        await leave_two_far_behind(rig)
        rig.ledger.kill(0)
        with rig.full(0):
            rig.ledger.start(0, 5, 6)
            await logged(rig, 4, '["full", ')
            assert await get(rig, serving=range(1, 7)) == VALUE
            await put(rig, "later")
        await rig.whole()


WAITS_TO_FETCH = """
import asyncio
from blindpair.ledger.seat import fetching
async def fetch(self, seat, fetch=fetching.Fetcher._fetch):
    while (folder / "wait").exists():
        await asyncio.sleep(0.05)
    await fetch(self, seat)
fetching.Fetcher._fetch = fetch
"""


async def test_a_seat_is_replaced_while_another_refills_and_the_leaver_is_told(tmp_path):
    """E-21 and J-58. The leaver is away meanwhile."""
    async with seated(tmp_path, patched(WAITS_TO_FETCH)) as rig:
        await put(rig)
        ledger, leaver = rig.ledger, rig.ledger.replicas[0]
        ledger.kill(0, 1)
        rig.wipe(1)
        (wait := ledger.folder(1) / "wait").touch()
        ledger.start(1)
        await logged(rig, 1, State.REFILLING.value)
        await rig.replace_seat(0)
        await put(rig, "meanwhile")
        wait.unlink()
        await rig.whole()
        ledger.kill(5, 6)
        assert await asyncio.gather(get(rig), get(rig, "meanwhile")) == [VALUE] * 2
        ledger.replicas.append(leaver)
        ledger.start(7)
        await eventually(lambda: read_status(ledger.folder(7)).state == "unseated", PATIENCE_S)
