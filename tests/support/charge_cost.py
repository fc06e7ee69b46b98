"""Times real charges through the gate of five replicas, under a gateway's certificate.

python -m tests.support.charge_cost FOLDER TOKENS
"""

import asyncio
import sys
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from blindpair.base.codec import encode
from blindpair.ledger import records, rights, shapes, stubs
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.charging import write_batch
from blindpair.ledger.connection import through_log
from blindpair.ledger.credentials import Holder
from blindpair.ledger.folding import fold_retired_epoch
from blindpair.ledger.shapes import TokenKeys, vet
from blindpair.ledger.store import ABSENT, Change, Store, span_of
from blindpair.protocol.tickets import Record
from blindpair_lab.bench.books import Book
from tests.support.charges import issued, publication, publish_keys
from tests.support.etcd_calls import transaction as _transaction
from tests.support.ledger import PATIENCE_S, LocalLedger, patched

SEATS = 5
BATCH = 450  # 300 a second
FORGETFUL = patched("etcd._FIXED_FLAGS['auto-compaction-retention'] = '5s'")


async def _time_the_check(ledger: LocalLedger, books: list[Book]) -> str:
    async def no_rosters(_request: Any) -> Sequence[Any]:
        return []

    keys, changes = TokenKeys(no_rosters, lambda: ledger.config), []
    keys.add(publication(0))
    for book in books:
        key = records.token_key(book.id)
        expect = dict.fromkeys([key, stubs.sheet_key(book.id), records.FLOOR], ABSENT)
        changes.append(Change(expect, {key: encode(book.record())}))
    batch = through_log([_transaction(each, bytes(8)) for each in changes])
    began_s = time.process_time()
    parts = shapes.check_batch(rights.Caller(Holder("gateway", ""), ""), batch)
    checked_s = time.process_time()
    assert await vet(batch, parts, keys, 0) == []
    rights_us = (checked_s - began_s) / len(books) * 1e6
    vetting_us = (time.process_time() - checked_s) / len(books) * 1e6
    return f"a charge takes {rights_us:.0f} us of rights and {vetting_us:.0f} us of vetting"


async def _time_the_ledger(ledger: LocalLedger, books: list[Book]) -> str:
    uses, times_s = [(book.id, book.use()) for book in books], []
    async with Store(ledger.settings_of("gateway")) as gateway, Store(ledger.settings) as keeper:
        await write_batch(gateway, {}, 0)
        for start in range(0, len(uses), BATCH):
            began_s = time.monotonic()
            found = await write_batch(gateway, dict(uses[start : start + BATCH]), int(time.time()))
            times_s.append(time.monotonic() - began_s)
            assert all(isinstance(each, Record) for each in found.values())
        for _ in range(15):  # Until etcd has forgotten its history, and noted the size.
            await asyncio.sleep(1)
            await write_batch(gateway, {}, 0)
        size_bytes, began_s = await keeper.size_bytes(), time.monotonic()
        await Accounts(keeper).raise_floor(1)
        await fold_retired_epoch(keeper)
        while await keeper.count(*span_of(records.TOKENS), PATIENCE_S):  # noqa: ASYNC110
            await asyncio.sleep(0.5)
        folded_per_s = len(books) / (time.monotonic() - began_s)
    return (
        f"{len(books) / sum(times_s):.0f} charges a second, in batches of {BATCH} that took "
        f"{sorted(times_s)[len(times_s) // 2]:.2f} s at the median and {max(times_s):.2f} s at "
        f"most; {size_bytes // len(books)} bytes each; {folded_per_s:.0f} folded a second"
    )


async def _main(folder: Path, count: int) -> None:
    books = [issued() for _ in range(count)]
    with LocalLedger(folder, FORGETFUL, seats=SEATS) as ledger:
        sys.stdout.write(await _time_the_check(ledger, books[:BATCH]) + "\n")
        ledger.start(*range(SEATS))
        await ledger.serving(*range(SEATS))
        await publish_keys(ledger)
        sys.stdout.write(await _time_the_ledger(ledger, books) + "\n")


if __name__ == "__main__":
    asyncio.run(_main(Path(sys.argv[1]), int(sys.argv[2])))
