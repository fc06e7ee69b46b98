"""Bounded growth: the records of retired epochs are added into totals, and deleted."""

from functools import partial

from blindpair.base.codec import encode
from blindpair.ledger import records
from blindpair.ledger.audit import read_audit
from blindpair.ledger.spans import CROWDED_BUCKET, WALK_TIMEOUT_S, short_spans
from blindpair.ledger.store import Store, Transaction, slices, span_of

# A machine's key takes 32 bytes of a record, and its payout two of the 2,048 comparisons that etcd
# allows in one transaction.
_SLICE_BYTES = 32 * 900
_FEW_EPOCHS = 4
_MOST_DIGITS = 20


async def fold_retired_epoch(store: Store) -> None:
    """Fold the oldest one, if any. It may be interrupted, or run in two places at once.

    One pass finds every record, since each write to one checks that its epoch is above the floor.
    """
    floor, totals = await Transaction(store).read(records.FLOOR, records.TOTALS)
    epoch = records.totals(totals).folded_below
    if epoch >= records.number(floor):
        return
    for prefix in await _prefixes(store, epoch):
        for span in await short_spans(store, *span_of(prefix)):
            entries = (await store.between(*span, await store.revision())).items()
            for keys in slices({key: entry.value for key, entry in entries}, _SLICE_BYTES):
                if not await store.transact(partial(_fold, epoch, keys)):
                    return
    following = await _next_epoch(store, epoch, records.number(floor))
    await store.transact(partial(_fold, epoch, [], following=following))


async def _prefixes(store: Store, epoch: int) -> list[str]:
    """Together they cover the epoch's records. A sparse epoch is not worth 256 ranges."""
    prefixes = []
    for whole in (f"{prefix}{epoch}/" for prefix in records.BY_EPOCH):
        buckets = [whole + bucket for bucket in records.BUCKETS]
        is_crowded = await store.count(*span_of(buckets[0]), WALK_TIMEOUT_S) >= CROWDED_BUCKET
        prefixes += buckets if is_crowded else [whole]
    return prefixes


async def _next_epoch(store: Store, epoch: int, floor: int) -> int:
    """An amendment can raise the floor by billions, so then we skip the epochs without a record.

    Only then, since asking which there are has etcd walk every key.
    """
    if floor - epoch <= _FEW_EPOCHS:
        return epoch + 1
    following = floor
    for prefix in records.BY_EPOCH:
        first, end = span_of(prefix)
        while key := await store.first_key(first, end, WALK_TIMEOUT_S):
            name, slash, _ = key.removeprefix(prefix.encode()).partition(b"/")
            if name.isdigit() and epoch < int(name[:_MOST_DIGITS]):
                following = min(following, int(name[:_MOST_DIGITS]))
            first = prefix.encode() + name + b"0" if slash else key + b"\0"  # "0" follows "/"
    return following


async def _fold(
    epoch: int, keys: list[str], transaction: Transaction, *, following: int = 0
) -> bool:
    """False if it is no longer due: a fold takes long, and must not outlive its floor."""
    floor, stored_totals, *values = await transaction.read(records.FLOOR, records.TOTALS, *keys)
    totals = records.totals(stored_totals)
    if max(epoch + 1, following) > records.number(floor) or totals.folded_below != epoch:
        return False
    # A key that is gone was folded by another replica, or by an earlier run of this transaction.
    found = {key: value for key, value in zip(keys, values, strict=True) if value is not None}
    part = read_audit(0, found)
    payouts = {records.payout_key(machine): shares for machine, shares in part.payouts.items()}
    for key, earlier in zip(payouts, await transaction.read(*payouts), strict=True):
        transaction.write[key] = encode(records.number(earlier) + payouts[key])
    totals = records.Totals(
        folded_below=following or epoch,
        drawn=totals.drawn + sum(draw.count for draw in part.draws),
        charged=totals.charged + part.charged,
        paid=totals.paid + part.paid,
    )
    transaction.write |= {**dict.fromkeys(found), records.TOTALS: encode(totals)}
    return True
