"""Bounded growth: records are added into totals, and deleted.

Those of a retired epoch leave nothing, and so they wait until their tickets have had their time.
Before that they go only if the ledger is crowded, and each leaves a stub, so that no token is
voided and none can be spent again. A retired epoch's fold also returns its unspent credit.

`fold_slice` and `leave_stubs` depend on nothing but their arguments and what they read.
`books/chores.py` finds the keys to give them.
"""

import contextlib
import dataclasses

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.ledger import records, returning, stubs
from blindpair.ledger.audit import Audit, read_audit
from blindpair.ledger.records import Returns, Totals
from blindpair.ledger.store import Transaction
from blindpair.protocol.tickets import MARK_BYTES, TICKETS, Stub, decode_record

CROWDED_SHARE = 0.5  # of the quota. The rest is for the writes that come while records are folded.
# An answer in parts ends within ten minutes. Until then its pay may still go to another committee.
SETTLED_AFTER_S = 1800
_COUNTED_AFTER_S = 600

_SPENT = Stub(TICKETS, bytes(MARK_BYTES), 0)


def charged_at_s(key: str, value: bytes) -> int:
    with contextlib.suppress(PeerFault):
        if key.startswith(records.STUBS):
            return stubs.last_charged_at_s(value)
    return _stub_of(value).charged_at_s


def is_settled(record: bytes, written_at_s: int, now_s: int) -> bool:
    """Whether it may leave a stub. A later ticket's final counts must still find its entry."""
    stub = _stub_of(record)
    is_counted = stub.number == 1 or now_s - written_at_s >= _COUNTED_AFTER_S
    return is_counted and now_s - stub.charged_at_s >= SETTLED_AFTER_S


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
    """Those whose payouts a roster has opened. All the others' shares go into one sum."""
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
