"""What was confirmed after the last backup is read off the one seat's disk that is left."""

import contextlib
import random
import shutil
import sqlite3

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput
from blindpair.ledger import records
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import read_audit
from blindpair.ledger.codes import Codes
from blindpair.ledger.salvage import salvage
from blindpair.ledger.store import Store
from blindpair_lab.bench.books import Book
from tests.support.backups import copy_of
from tests.support.charges import enter
from tests.support.folds import fold_retired_epoch, fold_settled_records, raise_floor
from tests.support.ledger import LocalLedger
from tests.support.ledger_faults import make_unreadable


@pytest.fixture
async def doomed(tmp_path):
    with LocalLedger(tmp_path) as ledger:
        ledger.start(*ledger.everyone)
        await ledger.serving(*ledger.everyone)
        yield ledger


@contextlib.contextmanager
def journal_of(disk):
    with contextlib.closing(sqlite3.connect(disk / "journal/journal.db")) as database, database:
        yield database


def furthest_disks(ledger):
    ledger.kill(*ledger.everyone)
    heights = {}
    for disk in (ledger.folder(at) / "disk" for at in ledger.everyone):
        with journal_of(disk) as journal:
            heights[disk] = journal.execute("select max(height) from entries").fetchone()
    return [disk for disk in heights if heights[disk] == max(heights.values())]


def salvaged(ledger, disk):
    found = {}
    assert salvage(disk, ledger.succession.first, found, disk.with_name("scratch"))
    return found


async def used(ledger):
    async with Store(ledger.settings) as store:
        await Codes(store).put({"member's": "alder"})
        await Accounts(store).grant("alder", 5, b"")
        await Accounts(store).draw("alder", 2, b"", 0)
        await enter(store, Book.made_up())
        await fold_settled_records(store, 2**32)
        await enter(store, Book.made_up())
        await Accounts(store).grant("the-last", 7, b"")
        return await copy_of(store)


async def test_all_is_read_though_a_power_cut_took_the_books_and_the_last_blocks(doomed):
    """Blocks are not synced, but a seat syncs the one that it votes for."""
    expected, found = await used(doomed), []
    for disk in furthest_disks(doomed):
        shutil.rmtree(disk / "books")
        with journal_of(disk) as journal:
            journal.execute("delete from entries where height = (select max(height) from entries)")
        found.append(salvaged(doomed, disk))
    assert expected in found


async def test_all_is_read_from_the_books_alone(doomed):
    expected, found = await used(doomed), []
    for disk in furthest_disks(doomed):
        shutil.rmtree(disk / "checkpoints")
        (disk / "journal/journal.db").write_bytes(b"rot" * 4096)
        found.append(salvaged(doomed, disk))
    assert expected in found


async def test_no_flipped_bit_reaches_a_salvage(doomed):
    """In any name or value of the books, which the checkpoint and the blocks then stand in for."""
    expected, disk, draws = await used(doomed), furthest_disks(doomed)[0], random.Random(1)
    (file,) = disk.glob("books/*.db")
    sqlite3.connect(file).execute("pragma wal_checkpoint(truncate)").connection.close()
    sound, flips = file.read_bytes(), 0
    for text in (it for key, value in expected.items() for it in (key.encode(), value)):
        if len(text) > 4 and text in sound:
            damaged = bytearray(sound)
            at, bit = draws.randrange(len(text)), 1 << draws.randrange(8)
            for start in (it for it in range(len(sound)) if sound.startswith(text, it)):
                damaged[start + at] ^= bit
            file.write_bytes(damaged)
            assert salvaged(doomed, disk) == expected
            flips += 1
    assert flips > 15
    shutil.rmtree(disk / "checkpoints")
    file.write_bytes(sound.replace(b"member's", b"member'r"))
    with pytest.raises(BadInput, match="checksum"):
        salvaged(doomed, disk)


async def test_a_sound_disk_is_read_though_more_tokens_were_spent_than_drawn(doomed):
    """As after a grant that a restore lost, or when an issuer has minted."""
    async with Store(doomed.settings) as store:
        await Accounts(store).grant("alder", 1, b"")
        await enter(store, Book.made_up(), Book.made_up())
        await raise_floor(store, 1)
        await fold_retired_epoch(store)
        expected = read_audit(0, await copy_of(store))
    assert expected.minted == 1
    assert read_audit(0, salvaged(doomed, furthest_disks(doomed)[0])) == expected


@pytest.mark.parametrize("part", ["journal", "books", "checkpoints"])
async def test_all_is_read_though_one_part_has_a_bad_sector(doomed, part):
    expected, found = await used(doomed), []
    for disk in furthest_disks(doomed):
        make_unreadable(*(disk / part).iterdir())
        found.append(salvaged(doomed, disk))
    assert expected in found


async def test_a_flaw_that_the_ledger_began_with_spoils_no_salvage(doomed):
    """An upgrade or a restore can bring one, and all seven disks then have it."""
    async with Store(doomed.settings) as store:
        await store.put(records.token_key(Book.made_up().id), b"junk")
        await store.put(records.GROUPS + "elms", encode(records.Group(1)))
    expected = await used(doomed)
    assert expected in [salvaged(doomed, disk) for disk in furthest_disks(doomed)]
