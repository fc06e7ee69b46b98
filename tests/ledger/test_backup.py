"""Backups count every token once, in short ranges, and a restore keeps the token keys."""

import os
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, Unavailable
from blindpair.ledger import backup, layout, records
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import take_audit
from blindpair.ledger.charging import Void
from blindpair.ledger.folding import fold_retired_epoch
from blindpair.ledger.records import Totals
from blindpair.ledger.store import Change, Entry, Store
from blindpair.protocol.tickets import Record
from blindpair_lab.bench.books import LENGTH, MEMBERS, Book
from tests.support.backup_at_size import fill
from tests.support.charges import enter
from tests.support.ledger import LocalLedger

CROWD = 12_000
EMPTY = {records.TOTALS: encode(Totals())}


@pytest.fixture
async def store(tmp_path: Path) -> AsyncIterator[Store]:
    with LocalLedger(tmp_path) as ledger:
        ledger.start(0, 1, 2)
        await ledger.serving(0, 1, 2)
        async with Store(ledger.settings) as store:
            yield store


async def test_every_token_counts_once_through_an_outage_and_a_fold(
    store: Store, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Epoch 77 is far from the floor, where nobody would look for it."""
    for epoch, count in ((0, CROWD), (1, 300), (77, 5)):
        await fill(store, count, epoch)
    between, sizes = store.between, list[int]()

    async def eventful(first: bytes, *rest: Any) -> dict[str, Entry]:
        if first.endswith(b"token/0/80") and not await store.get(records.FLOOR):
            await Accounts(store).raise_floor(1)
            await fold_retired_epoch(store)
            raise Unavailable("the ledger has no majority")
        entries = await between(first, *rest)
        sizes.append(len(entries))
        return entries

    monkeypatch.setattr(store, "between", eventful)
    sums, count = await backup.add_up(store), CROWD + 305
    assert max(sizes) < CROWD / 20
    assert (await take_audit(store)).folded.charged == CROWD
    assert (sums.charged, sums.paid) == (count, count * LENGTH)
    assert sums.payouts == dict.fromkeys(MEMBERS, count * LENGTH)


async def test_the_tally_counts_what_the_audit_does(store: Store) -> None:
    assert await backup.tally(store) == backup.Tally(0, 0, 0)
    for epoch, count in ((0, 7), (1, CROWD), (77, 5)):
        await fill(store, count, epoch)
    await Accounts(store).grant("alder", 100, b"")
    await Accounts(store).draw("alder", 10, b"", 1)
    await Accounts(store).raise_floor(1)
    await fold_retired_epoch(store)
    assert await backup.tally(store) == backup.Tally(CROWD + 112, CROWD + 22, CROWD + 12)


async def test_a_restore_keeps_the_highest_floor_but_one_that_no_key_can_have_had(
    store: Store,
) -> None:
    async def floor(noted: bytes, known: int) -> int:
        return await backup.restore(store, EMPTY | {records.FLOOR: noted}, [known])

    assert await floor(encode(2**32 - 1), 0) == 0
    assert await floor(b"junk", 0) == 0
    assert await floor(encode(10**7), 0) == 10**7
    assert await floor(encode(0), 0) == 10**7
    assert await floor(encode(0), 2**32 - 2**16) == 2**32 - 2**16


async def restored(store: Store, values: dict[str, bytes]) -> None:
    """As if this were a new ledger."""
    await store.commit(Change({}, dict.fromkeys(await store.list(records.ROOT))))
    await backup.restore(store, values, [0])


async def test_the_audit_allows_for_what_a_restore_repeats_and_no_more(store: Store) -> None:
    """Twice over, a group draws all its credit, and a liar spends every token that it has had."""
    accounts, books = Accounts(store), [Book.made_up(1) for _ in range(7)]
    await accounts.grant("alder", 12, b"")
    await accounts.draw("alder", 2, b"", 0)
    await enter(store, *(retired := [Book.made_up(0), Book.made_up(0)]))
    await accounts.raise_floor(1)
    await fold_retired_epoch(store)
    await accounts.draw("alder", 7, b"before", 1)
    await enter(store, *books[:4])
    for excess in (4 + 3, 4 + 3 + 13):
        values, left = await backup.copy_accounts(store), await accounts.balance("alder")
        for is_restored in (False, True):
            if left:
                await accounts.draw("alder", left, b"after", 1)
                books += [Book.made_up(1) for _ in range(left)]
            assert {type(each) for each in await enter(store, *books)} == {Record}
            if not is_restored:
                await restored(store, values)
        assert await enter(store, *retired) == [Void.EXPIRED] * 2
        audit = await take_audit(store)
        assert (audit.excess, audit.charged - audit.drawn) == (excess, excess)
        assert audit.violations() == []
    await enter(store, Book.made_up(1))
    assert (await take_audit(store)).violations() == ["more tokens are charged than were drawn"]


async def test_an_unfinished_answer_goes_on_from_its_first_ticket(store: Store) -> None:
    book = Book.made_up()
    await enter(store, book)
    await restored(store, await backup.copy_accounts(store))
    assert await enter(store, book, number=1) == [None]
    for number in (0, 1):
        [record] = await enter(store, book, number=number)
        assert isinstance(record, Record)
        assert len(record.entries) == number + 1


async def test_an_interrupted_restore_is_not_mixed_with_another_backup(store: Store) -> None:
    await Accounts(store).grant("alder", 5, os.urandom(8))
    with pytest.raises(BadInput, match="another backup"):
        await backup.restore(store, EMPTY, [0])


async def test_a_registrys_large_values_do_not_make_a_backup_useless(store: Store) -> None:
    """The gate allows each. Together they are more than one call may carry."""
    junk = {f"{layout.UPHELD}{number:064}/0": bytes(250_000) for number in range(40)}
    for _ in range(2):  # A repeat sends what it replaces too.
        await backup.restore(store, EMPTY | junk, [0])
    assert await backup.read(store, layout.UPHELD) == junk
