"""Backs up a large ledger under load, restarts it, and restores the copy into a new one.

    python -m tests.support.backup_at_size FOLDER TOKENS

Three million tokens take about 8 GB of disk in FOLDER.
"""

import asyncio
import contextlib
import os
import sys
import time
from pathlib import Path

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.ledger import records
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import read_audit, take_audit
from blindpair.ledger.records import TokenId
from blindpair.ledger.restoring import Restore
from blindpair.ledger.store import Change, Store, StoreSettings
from blindpair.net.member import background
from blindpair_lab.bench.books import LENGTH, MEMBERS, Book
from blindpair_lab.bench.ledger_load import History, loaded
from tests.support.backups import fetched_copy_of, first_rows
from tests.support.ledger import LocalLedger, held_bytes

_SLICE = 500
_TOKENS_A_SECOND = 100
_BATCH_S = 0.2


async def fill(store: Store, count: int, epoch: int = 0) -> None:
    """Pays `MEMBERS` for `count` more whole answers, much faster than a gateway would."""
    record = encode(Book.made_up().record())
    name = os.urandom(8)
    await Accounts(store).grant("filler", count, name)
    await Accounts(store).draw("filler", count, name, epoch)
    for start in range(0, count, _SLICE):
        tokens = (TokenId(epoch, os.urandom(32)) for _ in range(min(_SLICE, count - start)))
        change = Change({}, dict.fromkeys(map(records.token_key, tokens), record))
        is_saved = False
        while not is_saved:
            with contextlib.suppress(Unavailable):
                is_saved = await store.commit(change)


def _say(text: str) -> None:
    sys.stdout.write(f"{text}\n")
    sys.stdout.flush()


async def _spend(settings: StoreSettings, history: asyncio.Future[History]) -> None:
    """Until cancelled, since its own check would list every token in one range."""
    async with loaded(settings, _TOKENS_A_SECOND, _BATCH_S) as load:
        history.set_result(load.history)
        await asyncio.Future()


async def _copy_under_load(ledger: LocalLedger, count: int) -> dict[str, bytes]:
    begun = asyncio.Future[History]()
    async with Store(ledger.settings) as store:
        await fill(store, count)
        _say(f"{count} tokens take {await held_bytes(store) // 10**6} MB")
        async with background(_spend(ledger.settings, begun)):
            history = await begun
            await asyncio.sleep(5)
            before, began_s = len(history.closed), time.monotonic()
            values = await fetched_copy_of(store)
            charged = read_audit(0, values).charged
            _say(f"copied {charged} tokens in {time.monotonic() - began_s:.0f} s")
            _say(f"{len(history.closed) - before} more were spent meanwhile")
            _say(f"the slowest of their batches took {max(history.batches_s):.1f} s")
            assert count + before <= charged <= count + len(history.offered)
            assert not history.surprises | history.sold_twice
            await _restart(ledger, 0)
            _say(f"the slowest batch has now taken {max(history.batches_s):.1f} s")
            return values


async def _restart(ledger: LocalLedger, *indexes: int) -> None:
    ledger.kill(*indexes)
    ledger.start(*indexes)
    began_s = time.monotonic()
    while True:
        with contextlib.suppress(TimeoutError):
            await ledger.serving(*indexes)
            break
    _say(f"{len(indexes)} restarted, and served again after {time.monotonic() - began_s:.0f} s")


async def _main(folder: Path, count: int) -> None:
    with LocalLedger(folder / "old") as ledger:
        ledger.start(*ledger.everyone)
        await ledger.serving(*ledger.everyone)
        values = await _copy_under_load(ledger, count)
        await _restart(ledger, 0, 1, 2)
    with LocalLedger(folder / "new", rows=first_rows(Restore([values]))) as ledger:
        ledger.start(*ledger.everyone)
        await ledger.serving(*ledger.everyone)
        async with Store(ledger.settings) as store:
            audit = await take_audit(store)
    assert audit.violations() == []
    assert [audit.payouts[each] for each in MEMBERS] == [count * LENGTH] * len(MEMBERS)
    _say(f"restored {audit.charged} charges, and the accounts add up")


if __name__ == "__main__":
    asyncio.run(_main(Path(sys.argv[1]), int(sys.argv[2])))
