"""Bounded growth: records are added into totals, and deleted.

Those of a retired epoch leave nothing, and so they wait until their tickets have had their time.
Before that they go only if the ledger is crowded, and each leaves a stub, so that no token is
voided and none can be spent again. A retired epoch's fold also returns its unspent credit.

`fold_slice` and `leave_stubs` depend on nothing but their arguments and what they read. The rest
finds the keys to give them.
"""

import contextlib
import dataclasses
import time
from collections.abc import AsyncIterator, Callable, Sequence
from functools import partial

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.ledger import layout, records, returning, stubs
from blindpair.ledger.audit import Audit, read_audit
from blindpair.ledger.backup import copy_ledger
from blindpair.ledger.records import Returns, Totals
from blindpair.ledger.spans import CROWDED_BUCKET, WALK_TIMEOUT_S, Span, short_spans
from blindpair.ledger.store import Store, Transaction, slices, span_of
from blindpair.protocol.tickets import MARK_BYTES, TICKETS, Stub, decode_record

CROWDED_SHARE = 0.5  # of the quota. The rest is for the writes that come while records are folded.
# An answer in parts ends within ten minutes. Until then its pay may still go to another committee.
SETTLED_AFTER_S = 1800

# Of the keys of the machines that a slice pays. Each payout or sheet takes two of the 2,048
# comparisons that etcd allows in one transaction.
_PAYEES_BYTES = 32 * 800
_SHARES_BYTES = 1 << 13
_SPENT = Stub(TICKETS, bytes(MARK_BYTES), 0)
_SMALL_BUCKET = 256  # records
_SMALL_BUCKETS_AT_ONCE = 8
_FEW_EPOCHS = 4
_MOST_DIGITS = 20


async def fold_retired_epoch(store: Store, life_s: float = 0, young: str = "") -> str:
    """Fold the oldest one, if any. It may be interrupted, or run in two places at once.

    A token keeps its tickets for `life_s` from its charge. While the epoch has a younger one, this
    folds nothing, and returns its key. Given as `young`, that saves the next call a search.

    One pass finds every record, since below the floor only a stub can give rise to a new one.
    """
    floor, totals = await _floor_and_totals(store)
    if (epoch := totals.folded_below) >= floor:
        return ""
    if life_s and (young := await _young_charge(store, epoch, life_s, young)):
        return young
    async for keys in _slices(store, epoch, records.BY_EPOCH, lambda _key, _value: True):
        if not await store.transact(partial(fold_slice, epoch, keys)):
            return ""
    following = await _next_epoch(store, epoch, floor)
    await store.transact(partial(fold_slice, epoch, [], following=following))
    return ""


async def _floor_and_totals(store: Store) -> tuple[int, Totals]:
    """If an earlier release wrote the totals, this first opens their pools."""
    floor, stored = await Transaction(store).read(records.FLOOR, records.TOTALS)

    async def write(part: dict[str, bytes], transaction: Transaction) -> None:
        if await transaction.read(records.TOTALS) == [stored]:
            transaction.write |= part

    totals = records.totals(stored)
    if totals.lacks_pools:
        is_restored = await store.get(records.EXCESS) is not None
        await copy_ledger(store, opening := returning.Opening())
        for keys in slices(writes := opening.writes(is_restored), _SHARES_BYTES):
            await store.transact(partial(write, {key: writes[key] for key in keys}))
    return records.number(floor), totals


async def _young_charge(store: Store, epoch: int, life_s: float, likely: str) -> str:
    def is_young(key: str, value: bytes) -> bool:
        """A date from a wrong clock must not hold the fold up for years."""
        return abs(time.time() - charged_at_s(key, value)) < life_s

    if (
        f"/{epoch}/" in likely
        and (entry := await store.get(likely))
        and is_young(likely, entry.value)
    ):
        return likely
    async for values in _parts(store, epoch, (records.TOKENS, records.STUBS)):
        if young := [key for key in values if is_young(key, values[key])]:
            return max(young, key=lambda key: charged_at_s(key, values[key]))
    return ""


def charged_at_s(key: str, value: bytes) -> int:
    with contextlib.suppress(PeerFault):
        if key.startswith(records.STUBS):
            return stubs.last_charged_at_s(value)
    return _stub_of(value).charged_at_s


async def fold_settled_records(store: Store, now_s: float) -> None:
    """Those of every epoch. It too may be interrupted, or run in two places at once."""

    def is_settled(key: str, value: bytes) -> bool:
        is_token = layout.kind_of(key) is not None
        return is_token and _stub_of(value).charged_at_s <= now_s - SETTLED_AFTER_S

    floor, totals = await _floor_and_totals(store)
    # Two keys live at once, and the floor lags.
    firsts = (totals.folded_below, floor)
    for epoch in sorted({first + step for first in firsts for step in range(_FEW_EPOCHS)}):
        async for keys in _slices(store, epoch, [records.TOKENS], is_settled):
            if not await store.transact(partial(leave_stubs, epoch, keys)):
                break


async def _slices(
    store: Store, epoch: int, prefixes: Sequence[str], is_due: Callable[[str, bytes], bool]
) -> AsyncIterator[list[str]]:
    """The keys of the epoch's records, as many at a time as one transaction can fold."""
    async for values in _parts(store, epoch, prefixes):
        payees = {key: _payees(key, value) for key, value in values.items() if is_due(key, value)}
        for keys in slices(payees, _PAYEES_BYTES):
            # A return changes a group's account, as its draws do. Among many, one is always busy.
            for some in [[it] for it in keys] if keys[0].startswith(records.SHARES) else [keys]:
                yield some


async def _parts(
    store: Store, epoch: int, prefixes: Sequence[str]
) -> AsyncIterator[dict[str, bytes]]:
    for first, end in await _ranges(store, epoch, prefixes):
        for span in await short_spans(store, first, end):
            entries = await store.between(*span, await store.revision())
            yield {key: entry.value for key, entry in entries.items()}


def _payees(key: str, value: bytes) -> bytes:
    return b"".join(read_audit(0, {key: value}).payouts)


async def _ranges(store: Store, epoch: int, prefixes: Sequence[str]) -> list[Span]:
    """Together they cover the epoch's records. Each costs round trips, however few it holds."""
    ranges = []
    for whole in (f"{prefix}{epoch}/" for prefix in prefixes):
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
    found = [each for prefix in records.BY_EPOCH async for each in _epochs(store, prefix)]
    return min(each for each in (floor, *found) if each > epoch)


async def _epochs(store: Store, prefix: str) -> AsyncIterator[int]:
    first, end = span_of(prefix)
    while key := await store.first_key(first, end, WALK_TIMEOUT_S):
        name, slash, _ = key.removeprefix(prefix.encode()).partition(b"/")
        if name.isdigit():
            yield int(name[:_MOST_DIGITS])
        first = prefix.encode() + name + b"0" if slash else key + b"\0"  # "0" follows "/"


async def fold_slice(
    epoch: int, keys: list[str], transaction: Transaction, *, following: int = 0
) -> bool:
    """Give it the epoch's keys in the order of `records.BY_EPOCH`. When none is left, give it the
    number of the `following` epoch.

    False if it is no longer due: a fold takes long, and must not outlive its floor.
    """
    floor, stored_totals, *_ = await transaction.read(records.FLOOR, records.TOTALS, *keys)
    totals = records.totals(stored_totals)
    is_due = max(epoch + 1, following) <= records.number(floor) and totals.folded_below == epoch
    if not is_due or totals.lacks_pools:
        return False

    async def take(some: list[str]) -> Audit:
        """A key that is gone was folded by another replica, or by an earlier run of this."""
        found = zip(some, await transaction.read(*some), strict=True)
        return _taken({key: value for key, value in found if value is not None}, transaction)

    part = await take([key for key in keys if not key.startswith(records.SHARES)])
    totals = await _added(totals, epoch, part, transaction)
    shares = (await take([key for key in keys if key.startswith(records.SHARES)])).shares
    returns = await returning.shared(totals.returns or Returns(), epoch, shares, transaction)
    returns = returning.closed_below(returns, following)
    totals = replace(totals, folded_below=following or epoch, returns=returns)
    transaction.write[records.TOTALS] = encode(totals)
    return True


async def leave_stubs(epoch: int, keys: list[str], transaction: Transaction) -> bool:
    """False if the epoch has been folded meanwhile, since a new sheet would stay for good."""
    tokens = {key: records.TokenId.from_key(key) for key in keys}
    sheets = sorted(set(map(stubs.sheet_key, tokens.values())))
    stored_totals, *_ = await transaction.read(records.TOTALS, *keys, *sheets)
    totals = records.totals(stored_totals)
    if epoch < totals.folded_below or totals.lacks_pools:
        return False
    found = {}
    for key, token in tokens.items():
        value, sheet = await transaction.read(key, stubs.sheet_key(token))
        if value is not None:
            sheet = stubs.added(sheet, token, _stub_of(value))
            if len(sheet) <= stubs.SHEET_BYTES:
                transaction.write[stubs.sheet_key(token)], found[key] = sheet, value
    if found:
        totals = await _added(totals, epoch, _taken(found, transaction), transaction)
        transaction.write[records.TOTALS] = encode(totals)
    return True


def _stub_of(stored: bytes) -> Stub:
    try:
        return decode_record(stored).stub
    except PeerFault:
        return _SPENT


def _taken(found: dict[str, bytes], transaction: Transaction) -> Audit:
    transaction.write |= dict.fromkeys(found)
    return read_audit(0, found)


async def _added(totals: Totals, epoch: int, part: Audit, transaction: Transaction) -> Totals:
    await _pay(part, transaction)
    return Totals(
        folded_below=totals.folded_below,
        drawn=totals.drawn + sum(draw.count for draw in part.draws),
        charged=totals.charged + part.charged,
        paid=totals.paid + part.paid,
        returns=await returning.pooled(totals.returns or Returns(), epoch, part, transaction),
    )


async def _pay(part: Audit, transaction: Transaction) -> None:
    """Those whose payouts `payroll.py` has opened. All the others' shares go into one sum."""
    due = part.payouts
    stored, *payouts = await transaction.read(records.UNLISTED, *map(records.payout_key, due))
    held = dict(zip(due, payouts, strict=True))
    if stored is not None and None in payouts:
        unlisted = records.decode_unlisted(stored)
        early = {name: it for name, it in part.tokens.items() if it.charged_at_s < unlisted.since_s}
        excused = dataclasses.replace(part, tokens=early).payouts
        made_up = [each for each in held if held[each] is None and each not in excused]
        shares = unlisted.shares + sum(map(due.pop, made_up))
        transaction.write[records.UNLISTED] = encode(replace(unlisted, shares=shares))
    for machine, earned in due.items():
        total = records.number(held[machine]) + earned
        transaction.write[records.payout_key(machine)] = encode(total)
