"""Bounded growth: records are added into totals, and deleted.

Those of a retired epoch leave nothing, and so they wait until their tickets have had their time.
Before that they go only if the ledger is crowded, and each leaves a stub, so that no token is
voided and none can be spent again.
"""

import contextlib
import dataclasses
import time
from collections.abc import AsyncIterator, Callable, Sequence
from functools import partial

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.ledger import layout, records, stubs
from blindpair.ledger.audit import Audit, read_audit
from blindpair.ledger.spans import CROWDED_BUCKET, WALK_TIMEOUT_S, Span, short_spans
from blindpair.ledger.store import Store, Transaction, slices, span_of
from blindpair.protocol.tickets import MARK_BYTES, TICKETS, Stub, decode_record

CROWDED_SHARE = 0.5  # of the quota. The rest is for the writes that come while records are folded.
# An answer in parts ends within ten minutes. Until then its pay may still go to another committee.
SETTLED_AFTER_S = 1800

# Of the keys of the machines that a slice pays. Each payout or sheet takes two of the 2,048
# comparisons that etcd allows in one transaction.
_PAYEES_BYTES = 32 * 800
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
    floor, totals = await Transaction(store).read(records.FLOOR, records.TOTALS)
    epoch = records.totals(totals).folded_below
    if epoch >= records.number(floor):
        return ""
    if life_s and (young := await _young_charge(store, epoch, life_s, young)):
        return young
    async for keys in _slices(store, epoch, records.BY_EPOCH, lambda _key, _value: True):
        if not await store.transact(partial(_fold, epoch, keys)):
            return ""
    following = await _next_epoch(store, epoch, records.number(floor))
    await store.transact(partial(_fold, epoch, [], following=following))
    return ""


async def _young_charge(store: Store, epoch: int, life_s: float, likely: str) -> str:
    def is_young(key: str, value: bytes) -> bool:
        """A date from a wrong clock must not hold the fold up for years."""
        return abs(time.time() - _charged_at_s(key, value)) < life_s

    if (
        f"/{epoch}/" in likely
        and (entry := await store.get(likely))
        and is_young(likely, entry.value)
    ):
        return likely
    async for values in _parts(store, epoch, (records.TOKENS, records.STUBS)):
        if young := [key for key in values if is_young(key, values[key])]:
            return max(young, key=lambda key: _charged_at_s(key, values[key]))
    return ""


def _charged_at_s(key: str, value: bytes) -> int:
    with contextlib.suppress(PeerFault):
        if key.startswith(records.STUBS):
            return stubs.last_charged_at_s(value)
    return _stub_of(value).charged_at_s


async def fold_settled_records(store: Store, now_s: float) -> None:
    """Those of every epoch. It too may be interrupted, or run in two places at once."""

    def is_settled(key: str, value: bytes) -> bool:
        is_token = layout.kind_of(key) is not None
        return is_token and _stub_of(value).charged_at_s <= now_s - SETTLED_AFTER_S

    stored_floor, totals = await Transaction(store).read(records.FLOOR, records.TOTALS)
    # Two keys live at once, and the floor lags.
    firsts = (records.totals(totals).folded_below, records.number(stored_floor))
    for epoch in sorted({first + step for first in firsts for step in range(_FEW_EPOCHS)}):
        async for keys in _slices(store, epoch, [records.TOKENS], is_settled):
            if not await store.transact(partial(_leave_stubs, epoch, keys)):
                break


async def _slices(
    store: Store, epoch: int, prefixes: Sequence[str], is_due: Callable[[str, bytes], bool]
) -> AsyncIterator[list[str]]:
    """The keys of the epoch's records, as many at a time as one transaction can fold."""
    async for values in _parts(store, epoch, prefixes):
        payees = {key: _payees(key, value) for key, value in values.items() if is_due(key, value)}
        for keys in slices(payees, _PAYEES_BYTES):
            yield keys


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
    await _add_up(found, replace(totals, folded_below=following or epoch), transaction)
    return True


async def _leave_stubs(epoch: int, keys: list[str], transaction: Transaction) -> bool:
    """False if the epoch has been folded meanwhile, since a new sheet would stay for good."""
    tokens = {key: records.TokenId.from_key(key) for key in keys}
    sheets = sorted(set(map(stubs.sheet_key, tokens.values())))
    totals, *_ = await transaction.read(records.TOTALS, *keys, *sheets)
    if epoch < records.totals(totals).folded_below:
        return False
    found = {}
    for key, token in tokens.items():
        value, sheet = await transaction.read(key, stubs.sheet_key(token))
        if value is not None:
            sheet = stubs.added(sheet, token, _stub_of(value))
            if len(sheet) <= stubs.SHEET_BYTES:
                transaction.write[stubs.sheet_key(token)], found[key] = sheet, value
    if found:
        await _add_up(found, records.totals(totals), transaction)
    return True


def _stub_of(stored: bytes) -> Stub:
    try:
        return decode_record(stored).stub
    except PeerFault:
        return _SPENT


async def _add_up(
    found: dict[str, bytes], totals: records.Totals, transaction: Transaction
) -> None:
    part = read_audit(0, found)
    await _pay(part, transaction)
    totals = records.Totals(
        folded_below=totals.folded_below,
        drawn=totals.drawn + sum(draw.count for draw in part.draws),
        charged=totals.charged + part.charged,
        paid=totals.paid + part.paid,
    )
    transaction.write |= {**dict.fromkeys(found), records.TOTALS: encode(totals)}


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
