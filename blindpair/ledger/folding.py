"""Bounded growth: the records of retired epochs are added into totals, and deleted."""

from functools import partial

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.ledger import meter, records
from blindpair.ledger.meter import decode_meter
from blindpair.ledger.records import Totals
from blindpair.ledger.store import Change, Entry, Store, Transaction

# Deleting many keys at once stalls every other write.
_SLICE_KEYS = 100
# etcd walks all of a range to return any of it, so an epoch is listed by its digests' first byte.
_BUCKETS = [f"{byte:02x}" for byte in range(256)]

Slice = dict[str, Entry]


async def fold_retired_epoch(store: Store) -> None:
    """Fold the oldest one, if any. It may be interrupted, or run in two places at once."""
    floor, totals = await Transaction(store).read(records.FLOOR, records.TOTALS)
    epoch = _totals(totals).folded_below
    if epoch >= records.number(floor):
        return
    for prefix in (records.TOKENS, records.DRAWS):
        for bucket in _BUCKETS:
            await _empty(store, epoch, f"{prefix}{epoch}/{bucket}")
    await store.transact(partial(_finish, epoch))


async def _empty(store: Store, epoch: int, prefix: str) -> None:
    while entries := list((await store.list(prefix)).items()):
        for start in range(0, len(entries), _SLICE_KEYS):
            transaction = Transaction(store)
            if not await _is_retired(epoch, transaction):
                return
            await store.commit(await _fold(transaction, dict(entries[start : start + _SLICE_KEYS])))


async def _is_retired(epoch: int, transaction: Transaction) -> bool:
    """Part of every write: a fold takes long, and must not outlive the floor that it began on."""
    return epoch < records.number(*await transaction.read(records.FLOOR))


async def _fold(transaction: Transaction, entries: Slice) -> Change:
    transaction.expect.update((key, entry.version) for key, entry in entries.items())
    transaction.write.update(dict.fromkeys(entries))
    meters = [
        decode_meter(it.value) for key, it in entries.items() if key.startswith(records.TOKENS)
    ]
    payouts = {records.payout_key(key): shares for key, shares in meter.payouts(meters).items()}
    stored_totals, *earlier = await transaction.read(records.TOTALS, *payouts)
    for (key, shares), stored in zip(payouts.items(), earlier, strict=True):
        transaction.write[key] = encode(records.number(stored) + shares)
    totals = _totals(stored_totals)
    totals = replace(
        totals,
        drawn=totals.drawn + _drawn(entries),
        charged=totals.charged + len(meters),
        debited=totals.debited + sum(each.debited for each in meters),
    )
    transaction.write[records.TOTALS] = encode(totals)
    return transaction.change()


async def _finish(epoch: int, transaction: Transaction) -> None:
    totals = _totals(*await transaction.read(records.TOTALS))
    if totals.folded_below == epoch and await _is_retired(epoch, transaction):
        transaction.write[records.TOTALS] = encode(replace(totals, folded_below=epoch + 1))


def _drawn(entries: Slice) -> int:
    draws = (entry for key, entry in entries.items() if key.startswith(records.DRAWS))
    return sum(records.decode_transfer(entry.value).count for entry in draws)


def _totals(stored: bytes | None) -> Totals:
    return records.decode_totals(stored) if stored else Totals()
