"""Bounded growth: the records of retired epochs are added into totals, and deleted."""

from collections.abc import Iterator, Mapping
from functools import partial

from blindpair.base.codec import encode
from blindpair.ledger import records
from blindpair.ledger.audit import read_audit
from blindpair.ledger.store import SLICE_KEYS, Entry, Store, Transaction

# A machine's key takes 32 bytes of a record, and its payout two of the 2,048 comparisons that etcd
# allows in one transaction.
_SLICE_BYTES = 32 * 900


async def fold_retired_epoch(store: Store) -> None:
    """Fold the oldest one, if any. It may be interrupted, or run in two places at once.

    One pass finds every record, since each write to one checks that its epoch is above the floor.
    """
    floor, totals = await Transaction(store).read(records.FLOOR, records.TOTALS)
    epoch = records.totals(totals).folded_below
    if epoch >= records.number(floor):
        return
    for prefix in (records.TOKENS, records.DRAWS):
        for bucket in records.BUCKETS:
            for keys in _slices(await store.list(f"{prefix}{epoch}/{bucket}")):
                if not await store.transact(partial(_fold, epoch, keys)):
                    return
    await store.transact(partial(_fold, epoch, [], is_last=True))


def _slices(entries: Mapping[str, Entry]) -> Iterator[list[str]]:
    keys: list[str] = []
    size_bytes = 0
    for key, entry in entries.items():
        size_bytes += len(entry.value)
        if keys and (len(keys) == SLICE_KEYS or size_bytes > _SLICE_BYTES):
            yield keys
            keys, size_bytes = [], len(entry.value)
        keys.append(key)
    if keys:
        yield keys


async def _fold(
    epoch: int, keys: list[str], transaction: Transaction, *, is_last: bool = False
) -> bool:
    """False if it is no longer due: a fold takes long, and must not outlive its floor."""
    floor, stored_totals, *values = await transaction.read(records.FLOOR, records.TOTALS, *keys)
    totals = records.totals(stored_totals)
    if epoch >= records.number(floor) or totals.folded_below != epoch:
        return False
    # A key that is gone was folded by another replica, or by an earlier run of this transaction.
    found = {key: value for key, value in zip(keys, values, strict=True) if value is not None}
    part = read_audit(0, found)
    payouts = {records.payout_key(machine): shares for machine, shares in part.payouts.items()}
    for key, earlier in zip(payouts, await transaction.read(*payouts), strict=True):
        transaction.write[key] = encode(records.number(earlier) + payouts[key])
    totals = records.Totals(
        folded_below=epoch + 1 if is_last else epoch,
        drawn=totals.drawn + sum(draw.count for draw in part.draws),
        charged=totals.charged + part.charged,
        debited=totals.debited + part.debited,
    )
    transaction.write |= {**dict.fromkeys(found), records.TOTALS: encode(totals)}
    return True
