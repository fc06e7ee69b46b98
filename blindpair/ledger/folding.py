"""Bounded growth: the records of retired epochs are added into totals, and deleted."""

from functools import partial

from blindpair.base.codec import encode
from blindpair.ledger import records
from blindpair.ledger.audit import read_audit
from blindpair.ledger.spans import CROWDED_BUCKET, WALK_TIMEOUT_S, Span, short_spans
from blindpair.ledger.store import Store, Transaction, slices, span_of

# Of the keys of the machines that a slice pays. Each payout takes two of the 2,048 comparisons that
# etcd allows in one transaction.
_PAYEES_BYTES = 32 * 900
_SMALL_BUCKET = 256  # records
_SMALL_BUCKETS_AT_ONCE = 8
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
    for first, end in await _ranges(store, epoch):
        for span in await short_spans(store, first, end):
            entries = (await store.between(*span, await store.revision())).items()
            payees = {key: _payees(key, entry.value) for key, entry in entries}
            for keys in slices(payees, _PAYEES_BYTES):
                if not await store.transact(partial(_fold, epoch, keys)):
                    return
    following = await _next_epoch(store, epoch, records.number(floor))
    await store.transact(partial(_fold, epoch, [], following=following))


def _payees(key: str, value: bytes) -> bytes:
    return b"".join(read_audit(0, {key: value}).payouts)


async def _ranges(store: Store, epoch: int) -> list[Span]:
    """Together they cover the epoch's records. Each costs round trips, however few it holds."""
    ranges = []
    for whole in (f"{prefix}{epoch}/" for prefix in records.BY_EPOCH):
        buckets = [span_of(whole + bucket) for bucket in records.BUCKETS]
        in_a_bucket = await store.count(*buckets[0], WALK_TIMEOUT_S)
        step = _SMALL_BUCKETS_AT_ONCE if in_a_bucket < _SMALL_BUCKET else 1
        ends = zip(buckets[::step], buckets[step - 1 :: step], strict=True)
        joined = [(first, end) for (first, _), (_, end) in ends]
        ranges += joined if in_a_bucket >= CROWDED_BUCKET else [span_of(whole)]
    return ranges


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
