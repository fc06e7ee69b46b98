"""Merges two ledgers that have each folded records of their own since they parted.

Totals do not say which records they hold, so those cannot be joined by name. But both ledgers
began with the same rows. What one has beyond that start is therefore missing from the other.
For example, if the start had 3 charges, one ledger has 7 and the other 53, together they have 57.
"""

from collections import Counter
from collections.abc import Iterable
from itertools import islice

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput
from blindpair.ledger import records, returning
from blindpair.ledger.audit import read_audit
from blindpair.ledger.records import Pool, Transfer

CANNOT_MERGE = (
    "those files are of two ledgers that have added up different records, so their "
    "draws and pay cannot be merged. Name the files of only one of them"
)

_ROWS_AT_ONCE = 8000
_CHARGED, _PAID, _UNLISTED = range(3)

Sums = Counter[str | bytes | int]  # draws by group, pay by machine, and those three


def sums(rows: Iterable[tuple[str, bytes]], below: int) -> tuple[Sums, Sums]:
    """Of all that a copy holds, and of the part that is under token keys from `below` on."""
    whole, later, left = Sums(), Sums(), iter(rows)
    while part := dict(islice(left, _ROWS_AT_ONCE)):
        recent = {key: it for key, it in part.items() if _is_from(key, below)}
        # A stub's charge is in the totals, where it cannot be told from those of earlier keys.
        _require(not any(key.startswith(records.STUBS) for key in recent))
        for found, audit in ((whole, read_audit(0, part)), (later, read_audit(0, recent))):
            found.update(audit.payouts)
            found.update({_CHARGED: audit.charged, _PAID: audit.paid, _UNLISTED: audit.unlisted})
            found.update({name: group.drawn for name, group in audit.groups.items()})
        for draw in audit.draws:
            later[draw.group] += draw.count
    return whole, later


def beyond_start(
    start: tuple[Sums, Sums], ours: tuple[Sums, Sums], theirs: tuple[Sums, Sums]
) -> Sums:
    """What we lack of their earlier keys. Raises `BadInput` unless both have all of the start."""
    # A fold takes the pay of machines that no roster seated into one sum.
    unpaid = [it for it in start[0] if isinstance(it, bytes) and not ours[0][it]]
    for name in unpaid if ours[0][_UNLISTED] else ():
        for each in (*start, *ours, *theirs):
            each[_UNLISTED] += each.pop(name, 0)
    rising = [it for it in start[0] if isinstance(it, str) or it == _CHARGED]  # Counts lower pay.
    _require(all(start[0][it] <= min(ours[0][it], theirs[0][it]) for it in rising))
    more = theirs[0] + start[1]
    more.subtract(start[0] + theirs[1])
    return more


def added(rows: dict[str, bytes], more: Sums) -> dict[str, bytes]:
    """As if it had been folded. Its unspent credit goes back with the next key's."""
    values = dict(rows)
    totals, drawn = records.totals(values.get(records.TOTALS)), Counter[str]()
    for name, count in more.items():
        if isinstance(name, str) and count:
            group = records.decode_group(values.get(records.GROUPS + name, encode(records.Group())))
            drawn[name] = min(count, max(0, group.balance))  # It may have drawn one credit in both.
            values[records.GROUPS + name] = encode(replace(group, drawn=group.drawn + drawn[name]))
        elif isinstance(name, bytes) and count:
            key = records.payout_key(name)
            values[key] = encode(_sum(records.number(values.get(key)), count))
    if count := more[_UNLISTED]:
        unlisted = records.decode_unlisted(values.get(records.UNLISTED, encode((0,))))
        values[records.UNLISTED] = encode(replace(unlisted, shares=_sum(unlisted.shares, count)))
    if returns := totals.returns:
        epoch = max(totals.folded_below, returns.pooled_until)
        for name, count in drawn.items():
            stored = values.get(key := returning.share_key(name, epoch))
            earlier = records.decode_transfer(stored).count if stored else 0
            values[key] = encode(Transfer(name, _sum(earlier, count)))
        pool = returns.pools.get(epoch, Pool())
        pool = replace(pool, drawn=_sum(pool.drawn, drawn.total()))
        pool = replace(pool, charged=_sum(pool.charged, more[_CHARGED]))
        totals = replace(totals, returns=returning.with_pool(returns, epoch, pool))
    totals = replace(totals, drawn=totals.drawn + drawn.total(), paid=totals.paid + more[_PAID])
    values[records.TOTALS] = encode(replace(totals, charged=totals.charged + more[_CHARGED]))
    # We may have returned the credit of tokens that only they know to be spent.
    excess = records.number(values[records.EXCESS]) + max(0, more[_CHARGED])
    return values | {records.EXCESS: encode(excess)}


def _is_from(key: str, epoch: int) -> bool:
    return key.startswith(records.BY_EPOCH) and (returning.epoch_of(key) or 0) >= epoch


def _sum(count: int, more: int) -> int:
    _require(count + more >= 0)
    return count + more


def _require(holds: bool) -> None:
    if not holds:
        raise BadInput(CANNOT_MERGE)
