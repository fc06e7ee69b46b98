"""A damaged copy, a ledger that was given up, and a thief's codes do not outlast a restore."""

import contextlib
import shutil

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError
from blindpair.issuer.folder import amend_members, read_members
from blindpair.ledger import layout, records
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import read_audit, take_audit
from blindpair.ledger.codes import REVOKED, Codes
from blindpair.ledger.restoring import Restore
from blindpair_lab.bench.books import Book
from tests.ledger.test_backup import restored
from tests.ledger.test_office import KEEPERS, REPLICAS, apart, begin_restoring, left, restore
from tests.support.backups import copy_of, read, rows_of
from tests.support.charges import enter
from tests.support.folds import fold_settled_records
from tests.support.known_bugs import known_bug
from tests.support.paper_store import PaperStore

__all__ = ["apart"]


@pytest.mark.parametrize("is_furthest", [False, True])
@pytest.mark.parametrize("prefix", [records.GRANTS, records.DRAWS, records.FLOOR])
async def test_one_damaged_copy_changes_nothing(ledger, prefix, is_furthest):
    async with await ledger.empty_store() as store:
        await Accounts(store).grant("alder", 1000, b"")
        await Accounts(store).draw("alder", 2, b"", 0)
        copies = [await copy_of(store)]
        await Accounts(store).grant("birch", 1, b"")
        copies.append(await copy_of(store))
        damaged = copies[is_furthest]
        if prefix == records.FLOOR:
            damaged[prefix] = encode(2)
        else:
            (key,) = (each for each in copies[0] if each.startswith(prefix))
            damaged[flipped(key)] = damaged.pop(key)
        await restored(store, *copies)
        audit = await take_audit(store)
        assert (audit.granted, audit.drawn, audit.floor, audit.violations()) == (1001, 2, 0, [])


def flipped(name):
    return name[:-1] + chr(ord(name[-1]) ^ 1)


def misspelt(key, value):
    return flipped(key), value


def with_a_bad_bit(key, value):
    return key, value[:-1] + bytes([value[-1] ^ 1])


async def used(store):
    """With a code, a draw, a stub, payouts and a record."""
    await Codes(store).put({"member's": "alder"})
    await Accounts(store).grant("alder", 1000, b"")
    await Accounts(store).draw("alder", 3, b"", 0)
    await enter(store, Book.made_up())
    await fold_settled_records(store, 2**32)
    await enter(store, Book.made_up())
    return await copy_of(store)


NAMES = (records.GROUPS, records.GRANTS, records.DRAWS, records.PAYOUTS)
VALUES = (layout.CODE_HASHES, records.STUBS, records.TOKENS)


@pytest.mark.parametrize(
    ("prefix", "damage", "sound_copies"),
    [
        *((prefix, misspelt, 2) for prefix in NAMES),
        *((prefix, with_a_bad_bit, 2) for prefix in VALUES),
        pytest.param(records.DRAWS, misspelt, 1, marks=known_bug("U-office-1", "damage is kept")),
    ],
)
async def test_sound_copies_outvote_the_furthest(ledger, prefix, damage, sound_copies):
    async with await ledger.empty_store() as store:
        sound = await used(store)
        await enter(store, Book.made_up())
        furthest = await copy_of(store)
        hit = next(key for key in sound if key.startswith(prefix))
        damaged = dict(damage(*each) if each[0] == hit else each for each in furthest.items())
        await restored(store, *[sound] * sound_copies, damaged)
        expected = {key: value for key, value in furthest.items() if key.startswith(prefix)}
        assert await read(store, prefix) == expected, "the damage is kept"


@pytest.mark.parametrize("is_furthest", [False, True])
@pytest.mark.parametrize(
    ("prefix", "damage"),
    [*((prefix, misspelt) for prefix in NAMES), *((prefix, with_a_bad_bit) for prefix in VALUES)],
)
async def test_one_backup_outvotes_one_old_replicas_salvage(prefix, damage, is_furthest):
    older = await used(store := PaperStore())
    await enter(store, Book.made_up())
    furthest = await copy_of(store)
    sound, salvaged = (older, furthest) if is_furthest else (furthest, older)
    hit = next(key for key in older if key.startswith(prefix))
    damaged = dict(damage(*each) if each[0] == hit else each for each in salvaged.items())
    rows = rows_of(Restore([sound, damaged | {layout.UNCHECKED: b""}]))
    assert (rows[hit], layout.UNCHECKED in rows) == (furthest[hit], False)
    assert read_audit(0, rows).violations() == []


async def test_older_copies_do_not_outvote_a_change(ledger):
    async with await ledger.empty_store() as store:
        await Accounts(store).grant("flat-2", 1, b"")
        await used(store)
        await enter(store, book := Book.made_up())
        older = await copy_of(store)
        await enter(store, book, number=1)
        await Codes(store).put({"member's": REVOKED})
        await Accounts(store).grant("flat-3", 1, b"")
        expected = await read(store, *NAMES, *VALUES)
        await restored(store, older, older, await copy_of(store))
        assert await read(store, *NAMES, *VALUES) == expected


async def test_a_damaged_count_of_charges_does_not_make_a_copy_the_furthest(ledger):
    async with await ledger.empty_store() as store:
        damaged = await used(store)
        totals = records.totals(damaged[records.TOTALS])
        damaged[records.TOTALS] = encode(replace(totals, charged=totals.charged + 2**20))
        await Accounts(store).draw("alder", 3, b"later", 0)
        await enter(store, Book.made_up())
        await restored(store, damaged, await copy_of(store))
        audit = await take_audit(store)
        assert (audit.drawn, audit.charged, audit.violations()) == (6, 3, [])


async def test_an_empty_account_is_kept_whichever_copy_has_it(ledger):
    async with await ledger.empty_store() as store:
        with_it = await copy_of(store) | {records.GROUPS + "elms": encode(records.Group())}
        await Accounts(store).grant("alder", 1, b"")
        await restored(store, with_it, await copy_of(store))
        assert await Accounts(store).exists("elms")


def test_a_thiefs_work_stays_undone(apart):
    apart.accept("dunes")
    apart.office("backup", backup := apart.root / "backup")
    apart.office("grant", "alder", 10**6)
    shutil.rmtree(apart.root / "office/grants")  # The office knows nothing of it.
    amend_members(issuer := apart.root / "dunes/issuer", {"theirs": "alder", "leaked": REVOKED})
    begin_restoring(apart)
    restore(apart, backup)
    for group in (*KEEPERS, "dunes"):
        apart.accept(group)
    codes = read_members(issuer)

    apart.office("new-ledger", "--yes")
    apart.stop(*REPLICAS)
    shutil.rmtree(apart.root / "alder/ledger/disk")
    for group in KEEPERS:
        apart.accept(group)
    with contextlib.suppress(BlindpairError):
        apart.group("alder", "salvage", apart.root / "alder.salvage")
    restore(apart, backup, *apart.root.glob("*.salvage"))
    assert (left(apart), codes) == (1000, {"leaked": REVOKED})


def test_a_second_try_at_a_restore_salvages_the_ledger_that_was_lost(apart):
    """The office changes nothing after its first try, and makes a grant after its second."""
    apart.office("backup", backup := apart.root / "backup")
    apart.office("grant", "alder", 500)
    shutil.rmtree(apart.root / "office/grants")
    begin_restoring(apart)
    restore(apart, backup)
    begin_restoring(apart)
    restore(apart, backup)
    apart.office("grant", "alder", 30)
    shutil.rmtree(apart.root / "office/grants")
    begin_restoring(apart)
    apart.group("alder", "salvage", salvage := apart.root / "alder.salvage")
    restore(apart, backup, salvage)
    assert left(apart) == 1530
