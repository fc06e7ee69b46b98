"""What was confirmed after the last backup is read off the one replica's disk that is left."""

import struct

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput
from blindpair.ledger import records
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import read_audit
from blindpair.ledger.replica import wal
from blindpair.ledger.replica.disk import Disk
from blindpair.ledger.salvage import salvage
from blindpair.ledger.store import Store
from blindpair_lab.bench.books import Book
from tests.support.backups import copy_of
from tests.support.charges import enter
from tests.support.folds import fold_retired_epoch
from tests.support.ledger import LocalLedger


@pytest.fixture
async def doomed(tmp_path):
    with LocalLedger(tmp_path) as ledger:
        ledger.start(*ledger.everyone)
        await ledger.serving(*ledger.everyone)
        yield ledger


def furthest_disk(ledger):
    ledger.kill(*ledger.everyone)
    disks = [Disk(ledger.replicas[at].folder) for at in range(3)]

    def reach(disk):
        found = (sorted(disk.data.glob(f"member/{it}/*.{it}")) for it in ("wal", "snap"))
        return wal.read_log(*([each.read_bytes() for each in files] for files in found)).reach

    return max(disks, key=reach)


async def test_all_is_read_though_the_log_never_heard_that_its_last_write_was_committed(doomed):
    async with Store(doomed.settings) as store:
        await Accounts(store).grant("alder", 5, b"")
        await Accounts(store).draw("alder", 2, b"", 0)
        await enter(store, Book.made_up())
        await Accounts(store).grant("the-last", 7, b"")
        expected = await copy_of(store)
    disk = furthest_disk(doomed)
    [segment] = disk.data.glob("member/wal/*.wal")
    log, grant = segment.read_bytes(), encode(records.Transfer("the-last", 7))
    end = next(start for start, _ in wal._frames(log) if start > log.index(grant))
    segment.write_bytes(log[: end - struct.calcsize("Q")].ljust(len(log), b"\0"))
    # As if the database had not yet been written at all.
    for each in (disk.database, *disk.data.glob("*-db")):
        each.unlink()

    assert await salvage(disk.root, found := {}, disk.root.with_name("scratch"))
    assert read_audit(0, found) == read_audit(0, expected)


async def test_a_sound_disk_is_read_though_more_tokens_were_spent_than_drawn(doomed, tmp_path):
    """As after a grant that a restore lost, or when an issuer has minted."""
    async with Store(doomed.settings) as store:
        await Accounts(store).grant("alder", 1, b"")
        await enter(store, Book.made_up(), Book.made_up())
        await Accounts(store).raise_floor(1)
        await fold_retired_epoch(store)
        expected = read_audit(0, await copy_of(store))
    assert expected.minted == 1
    assert await salvage(furthest_disk(doomed).root, found := {}, tmp_path / "scratch")
    assert read_audit(0, found) == expected


async def test_accounts_that_do_not_add_up_are_refused(doomed, tmp_path):
    async with Store(doomed.settings) as store:
        await Accounts(store).grant("alder", 5, b"")
        await store.put(records.GROUPS + "alder", encode(records.Group(5 + 2**20)))
    with pytest.raises(BadInput, match="do not add up"):
        await salvage(furthest_disk(doomed).root, {}, tmp_path / "scratch")
