"""Release 0.4.0's accounts open whole.

That release wrote `stored_by_0.4.0.json`: every value in a ledger, its backup, and what its own
audit found. The tokens have an attempt of each status, and one more token has only a bar.
"""

import contextlib
import json
from collections import Counter
from collections.abc import AsyncIterator
from pathlib import Path

import pytest

from blindpair.ledger import records
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import take_audit
from blindpair.ledger.charging import Void
from blindpair.ledger.codes import Codes
from blindpair.ledger.restoring import Restore
from blindpair.ledger.store import Change, Store
from blindpair.ops.backups import Backup
from blindpair.protocol.tickets import Record
from blindpair_lab.bench.books import LENGTH, MEMBERS
from tests.support.backups import add_up, first_rows
from tests.support.charges import enter, issued, publish_keys
from tests.support.folds import fold_retired_epoch, raise_floor
from tests.support.ledger import LocalLedger

STORED = json.loads(Path(__file__).with_name("stored_by_0.4.0.json").read_bytes())
VALUES = {key: bytes.fromhex(value) for key, value in STORED["values"].items()}
FOUND = STORED["audit"]
PAYOUTS = Counter({bytes.fromhex(key): shares for key, shares in FOUND["payouts"].items()})
METERS = [value for key, value in VALUES.items() if key.startswith(records.TOKENS)]
CUT_SHORT = 4  # of those answers
[BAR] = [value for key, value in VALUES.items() if key.startswith(records.BARS)]


@pytest.fixture
async def new(tmp_path: Path) -> AsyncIterator[LocalLedger]:
    with LocalLedger(tmp_path) as ledger:
        ledger.start(*ledger.everyone)
        await ledger.serving(*ledger.everyone)
        yield ledger


@pytest.fixture
async def store(new: LocalLedger) -> AsyncIterator[Store]:
    async with Store(new.settings) as store:
        await store.commit(Change({}, VALUES))
        await publish_keys(new)
        yield store


async def assert_whole(store: Store, returned: int = 0, cancelled: int = 0) -> None:
    audit = await take_audit(store)
    assert audit.violations() == []
    assert (audit.drawn, audit.charged) == (FOUND["drawn"], FOUND["charged"] - cancelled)
    assert (audit.paid, audit.payouts) == (FOUND["paid"], PAYOUTS)
    assert await Accounts(store).balance("alder") == 80 + returned
    assert await Codes(store).list() == {"ab": "alder"}


async def test_old_records_are_paid_before_and_after_they_are_folded(store: Store) -> None:
    await assert_whole(store)
    assert (await add_up(store)).payouts == PAYOUTS
    await raise_floor(store, 2)
    await fold_retired_epoch(store)
    await assert_whole(store, FOUND["drawn"] - FOUND["charged"] + CUT_SHORT, CUT_SHORT)
    assert [await store.list(prefix) for prefix in records.BY_EPOCH] == [{}] * 5


async def test_an_old_grant_or_draw_that_is_repeated_counts_once(store: Store) -> None:
    await Accounts(store).grant("alder", 100, b"june")
    await Accounts(store).draw("alder", 16, b"2", 1)
    await assert_whole(store)


async def test_an_old_record_is_spent_and_an_old_bar_is_ignored(
    new: LocalLedger, store: Store
) -> None:
    spent, barred = [issued(1) for _ in METERS], issued(1)
    keys = [records.token_key(book.id) for book in spent]
    await store.overwrite(dict(zip(keys, METERS, strict=True)))
    await store.put(records.BARS + barred.id.path(), BAR)
    before = (await take_audit(store)).payouts
    async with Store(new.settings_of("gateway")) as gateway:
        for number in (0, 1):
            *old, found = await enter(gateway, *spent, barred, number=number)
            assert (old, type(found)) == ([Void.SPENT] * len(spent), Record)
    assert (await take_audit(store)).payouts == before + Counter(MEMBERS * 2 * LENGTH)


@contextlib.asynccontextmanager
async def restored_from(folder: Path, backup: str) -> AsyncIterator[Store]:
    (file := folder / "backup").write_bytes(bytes.fromhex(backup))
    with LocalLedger(folder, rows=first_rows(Restore([Backup(file)]))) as ledger:
        ledger.start(*ledger.everyone)
        await ledger.serving(*ledger.everyone)
        async with Store(ledger.settings_of("office")) as office:
            yield office


async def test_an_old_backup_is_restored(tmp_path: Path) -> None:
    async with restored_from(tmp_path, STORED["backup"]) as office:
        await assert_whole(office)
        audit = await take_audit(office)
    assert (audit.floor, audit.excess) == (1, FOUND["charged"] + 80)


async def test_a_backup_that_0_5_0_wrote_is_restored(tmp_path: Path) -> None:
    """The file also has what that release's own audit found in it."""
    stored = json.loads(Path(__file__).with_name("backup_by_0.5.0.json").read_bytes())
    async with restored_from(tmp_path, stored["backup"]) as office:
        audit, expected = await take_audit(office), stored["audit"]
        assert len(await Codes(office).list()) == 2
    assert {key.hex(): shares for key, shares in audit.payouts.items()} == expected.pop("payouts")
    assert {name: getattr(audit, name) for name in expected} == expected
    assert audit.violations() == []
