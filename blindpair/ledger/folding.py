"""Bounded growth: the records of retired epochs are added into totals, and deleted."""

from functools import partial

from blindpair.base.codec import encode
from blindpair.ledger import records
from blindpair.ledger.audit import read_audit
from blindpair.ledger.store import SLICE_KEYS, Store, Transaction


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
            keys = list(await store.list(f"{prefix}{epoch}/{bucket}"))
            for start in range(0, len(keys), SLICE_KEYS):
                if not await store.transact(
                    partial(_fold, epoch, keys[start : start + SLICE_KEYS])
                ):
                    return
    await store.transact(partial(_fold, epoch, [], is_last=True))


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
