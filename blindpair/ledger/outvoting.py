"""A flipped bit in one copy of a ledger gives way to what more of the other copies hold.

The salvage of a replica of 0.6.0 or earlier checks only that the sums agree, which says nothing of
names, codes, stubs or dates.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence

from blindpair.base.codec import encode
from blindpair.ledger import layout, records
from blindpair.ledger.audit import COMMITTEE_SIZE, read_audit
from blindpair.ledger.pile import Row, in_parts

# Among copies of one ledger that have folded the same, no such name is ever taken away.
_LASTING_NAMES = (records.GROUPS, records.GRANTS, records.PAYOUTS)
# No such value changes, but for a code that is barred, which changes more than a bit.
_LASTING_VALUES = (records.GRANTS, layout.CODE_HASHES)


def mended(
    copy: Mapping[str, bytes], others: Sequence[Mapping[str, bytes]], loses_ties: bool
) -> dict[str, bytes]:
    """The `others` are of the same ledger, and have folded the same."""
    values = dict(copy)
    lacking = Counter(key for other in others for key in other.keys() - copy.keys())
    for name in sorted(key for key in lacking if key.startswith(_LASTING_NAMES)):
        for misspelt in values.keys() & _one_bit_from(name):
            if lacking[name] + loses_ties > 1 + sum(misspelt in other for other in others):
                values[name] = values.pop(misspelt)
    for key, ours in values.items():
        if key.startswith(_LASTING_VALUES):
            held = [other[key] for other in others if key in other]
            held.insert(len(held) * loses_ties, ours)
            if _differ_by_a_bit(ours, common := max(held, key=held.count)):
                values[key] = common
    return values


def remade(values: Mapping[str, bytes], many: Iterable[Row]) -> dict[str, bytes]:
    """An account or a payout that cannot be read, and at which the fold would stop. If it is the
    only one of its kind, all that it held follows from the sums."""
    audit, found = read_audit(0, values), dict[str, bytes]()
    groups, payouts = (
        [key for key in audit.spoilt if key.startswith(it)]
        for it in (records.GROUPS, records.PAYOUTS)
    )
    shares = COMMITTEE_SIZE * audit.folded.paid - audit.payouts.total() - audit.unlisted
    if len(payouts) == 1 and shares >= 0:
        found[payouts[0]] = encode(shares)
    if len(groups) == 1:
        name, pools = groups[0].removeprefix(records.GROUPS), audit.returns.pools.values()
        granted = sum(grant.count for grant in audit.grants if grant.group == name)
        parts = in_parts(row for row in many if row[0].startswith(records.DRAWS))
        unfolded = sum(draw.count for part in parts for draw in read_audit(0, part).draws)
        drawn = audit.folded.drawn + unfolded - audit.drawn
        settled = audit.folded.drawn - sum(pool.unspent for pool in pools) + audit.returns.unpaid
        returned = settled - audit.charged - audit.returned
        if min(drawn, returned) >= 0:
            found[groups[0]] = encode(records.Group(granted, drawn, returned))
    return found


def halves(key: str, prefix: str) -> tuple[str, ...]:
    """A name is a hash, so two that share a half are one, of which a disk has damaged a copy."""
    return (key[-64:-32], key[-32:]) if key.startswith(prefix) and len(key) > 64 else ()


def _one_bit_from(name: str) -> Iterator[str]:
    for at, letter in enumerate(name):
        yield from (name[:at] + chr(ord(letter) ^ 1 << bit) + name[at + 1 :] for bit in range(7))


def _differ_by_a_bit(one: bytes, other: bytes) -> bool:
    return len(one) == len(other) and (int.from_bytes(one) ^ int.from_bytes(other)).bit_count() == 1
