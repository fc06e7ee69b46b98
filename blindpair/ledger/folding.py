"""Bounded growth: records are added into totals, and deleted.

Those of a retired epoch leave nothing, and so they wait until their tickets have had their time.
Before that they go only if the ledger is crowded, and each leaves a stub, so that no token is
voided and none can be spent again. A retired epoch's fold also returns its unspent credit.

A charge that bought no output counts as unspent, as when an outage saved it after its asker had
left. Until its key is folded it may yet buy some, so it leaves no stub. `cancels` is False only to
replay blocks from before that rule.

`fold_slice` and `leave_stubs` depend on nothing but their arguments and what they read.
`books/chores.py` finds the keys to give them.
"""

import contextlib
import dataclasses

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.ledger import records, returning, stubs, traces
from blindpair.ledger.audit import Audit, read_audit
from blindpair.ledger.records import TOTALS, Returns, Totals
from blindpair.ledger.returning import Values
from blindpair.protocol.tickets import MARK_BYTES, TICKETS, Stub, decode_record

CROWDED_SHARE = 0.5  # of the quota. The rest is for the writes that come while records are folded.
# An answer in parts ends within ten minutes. Until then its pay may still go to another committee.
SETTLED_AFTER_S = 1800
COUNTED_AFTER_S = 600

_SPENT = Stub(TICKETS, bytes(MARK_BYTES), 0)


def charged_at_s(key: str, value: bytes) -> int:
    with contextlib.suppress(PeerFault):
        if key.startswith(records.STUBS):
            return stubs.last_charged_at_s(value)
    return stub_of(value).charged_at_s


def is_settled(record: bytes, written_at_s: int, now_s: int) -> bool:
    """Whether it may leave a stub. A later ticket's final counts must still find its entry."""
    stub = stub_of(record)
    is_counted = stub.number == 1 or now_s - written_at_s >= COUNTED_AFTER_S
    return is_counted and now_s - stub.charged_at_s >= SETTLED_AFTER_S


def fold_slice(
    epoch: int, keys: list[str], rows: Values, *, following: int = 0, cancels: bool = True
) -> bool:
    """Give it the epoch's keys in the order of `records.BY_EPOCH`. When none is left, give it the
    number of the `following` epoch. False if that epoch is not the next to be folded."""
    totals, floor = records.totals(rows.value(TOTALS)), records.number(rows.value(records.FLOOR))
    closed = max(epoch + 1, following)
    if closed > floor or totals.folded_below != epoch or totals.lacks_pools:
        return False
    if (open_from := rows.value(records.OPEN_FROM)) and records.number(open_from) < closed:
        rows.put({records.OPEN_FROM: encode(closed)})
    taken = _taken([key for key in keys if not key.startswith(records.SHARES)], rows)
    traces.leave(epoch, taken, rows)
    part = read_audit(0, taken)
    part = dataclasses.replace(part, cut_short=part.cut_short + cancels * part.in_vain)
    totals = _added(totals, epoch, part, rows)
    shares = read_audit(0, _taken([key for key in keys if key.startswith(records.SHARES)], rows))
    returns = returning.shared(totals.returns or Returns(), epoch, shares.shares, rows)
    returns = returning.closed_below(returns, following)
    rows.put({TOTALS: encode(replace(totals, folded_below=following or epoch, returns=returns))})
    return True


def leave_stubs(epoch: int, keys: list[str], rows: Values, *, cancels: bool = True) -> None:
    """Not if the epoch has been folded, since a new sheet would stay for good."""
    totals, stubbed = records.totals(rows.value(TOTALS)), []
    if epoch < totals.folded_below or totals.lacks_pools:
        return
    for key in keys:
        place = stubs.sheet_key(token := records.TokenId.from_key(key))
        if (value := rows.value(key)) is not None and not (
            cancels and read_audit(0, {key: value}).in_vain
        ):
            sheet = stubs.added(rows.value(place), token, stub_of(value))
            if len(sheet) <= stubs.SHEET_BYTES:
                rows.put({place: sheet})
                stubbed.append(key)
    if stubbed:
        part = read_audit(0, _taken(stubbed, rows))
        rows.put({TOTALS: encode(_added(totals, epoch, part, rows))})


def stub_of(stored: bytes) -> Stub:
    try:
        return decode_record(stored).stub
    except PeerFault:
        return _SPENT


def _taken(keys: list[str], rows: Values) -> dict[str, bytes]:
    found = {key: value for key in keys if (value := rows.value(key)) is not None}
    rows.put(dict.fromkeys(found))
    return found


def _added(totals: Totals, epoch: int, part: Audit, rows: Values) -> Totals:
    _pay(part, rows)
    return Totals(
        folded_below=totals.folded_below,
        drawn=totals.drawn + sum(draw.count for draw in part.draws),
        charged=totals.charged + part.charged,
        paid=totals.paid + part.paid,
        returns=returning.pooled(totals.returns or Returns(), epoch, part, rows),
    )


def _pay(part: Audit, rows: Values) -> None:
    """Those whose payouts a roster has opened. All the others' shares go into one sum."""
    due, stored = part.payouts, rows.value(records.UNLISTED)
    held = {machine: rows.value(records.payout_key(machine)) for machine in due}
    if stored is not None and None in held.values():
        unlisted = records.decode_unlisted(stored)
        early = {name: it for name, it in part.tokens.items() if it.charged_at_s < unlisted.since_s}
        excused = dataclasses.replace(part, tokens=early).payouts
        made_up = [each for each in held if held[each] is None and each not in excused]
        shares = unlisted.shares + sum(map(due.pop, made_up))
        rows.put({records.UNLISTED: encode(replace(unlisted, shares=shares))})
    for machine, earned in due.items():
        rows.put({records.payout_key(machine): encode(records.number(held[machine]) + earned)})
