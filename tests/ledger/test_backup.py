"""Backups count every token once, in short ranges, and a restore voids every earlier key."""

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
from blindpair.ledger.folding import fold_retired_epoch
from blindpair.ledger.meter import Attempt, Debit, Refusal
from blindpair.ledger.metering import write_batch
from blindpair.ledger.records import TokenId, Totals
from blindpair.ledger.store import Entry, Store
from tests.support.backup_at_size import COMMITTEE, LENGTH, fill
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
    assert (sums.charged, sums.debited) == (count, count * LENGTH)
    assert sums.payouts == dict.fromkeys(COMMITTEE, count * LENGTH)


async def test_a_restore_is_above_every_floor_but_one_that_no_key_can_have_had(
    store: Store,
) -> None:
    async def floor(noted: bytes, known: int) -> int:
        return await backup.restore(store, EMPTY | {records.FLOOR: noted}, [known])

    assert 1000 < await floor(encode(2**32 - 1), 0) < 10**6
    assert 1000 < await floor(b"junk", 0) < 10**6
    assert await floor(encode(10**7), 0) > 10**7 + 1000
    assert await floor(encode(0), 10**8) > 10**8 + 1000
    assert 2**32 - 2**16 + 1000 < await floor(encode(0), 2**32 - 2**16) < 2**32 - 1000


async def test_a_gateway_that_outlives_a_restore_brings_no_record_back(store: Store) -> None:
    """A renewal names no series, and a backup holds no bar, so only the floor can refuse it."""
    renewal = Debit(TokenId(0, os.urandom(32)), Attempt(1, os.urandom(8), COMMITTEE), 300, 64)
    retry = renewal._replace(is_retry=True, series=b"in doubt")
    await backup.restore(store, EMPTY, [0])
    assert await write_batch(store, [retry, renewal]) == [Refusal.EXPIRED] * 2
    assert not await store.list(records.TOKENS)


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
