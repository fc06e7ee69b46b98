"""A damaged copy, a ledger that was given up, and a thief's codes do not outlast a restore."""

import contextlib
import shutil

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError
from blindpair.issuer.folder import amend_members, read_members
from blindpair.ledger import records
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import take_audit
from blindpair.ledger.codes import REVOKED
from tests.ledger.test_backup import restored
from tests.ledger.test_office import KEEPERS, REPLICAS, apart, begin_restoring, left, start_replicas
from tests.support.backups import copy_of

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
            damaged[key[:-1] + chr(ord(key[-1]) ^ 1)] = damaged.pop(key)
        await restored(store, *copies)
        audit = await take_audit(store)
        assert (audit.granted, audit.drawn, audit.floor, audit.violations()) == (1001, 2, 0, [])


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
    apart.office("restore", backup)
    for group in (*KEEPERS, "dunes"):
        apart.accept(group)
    codes = read_members(issuer)

    apart.office("new-ledger", "--yes")
    apart.stop(*REPLICAS)
    shutil.rmtree(apart.root / "alder/ledger/replica")
    start_replicas(apart)
    with contextlib.suppress(BlindpairError):
        apart.group("alder", "salvage", apart.root / "alder.salvage")
    apart.office("restore", backup, *apart.root.glob("*.salvage"))
    assert (left(apart), codes) == (1000, {"leaked": REVOKED})


def test_a_second_try_at_a_restore_salvages_the_ledger_that_was_lost(apart):
    apart.office("backup", backup := apart.root / "backup")
    apart.office("grant", "alder", 500)
    shutil.rmtree(apart.root / "office/grants")
    begin_restoring(apart)
    apart.office("restore", backup)
    begin_restoring(apart)
    apart.group("alder", "salvage", salvage := apart.root / "alder.salvage")
    apart.office("restore", backup, salvage)
    assert left(apart) == 1500
