"""A flipped bit in one copy of a ledger gives way to what more of the other copies hold.

The salvage of a replica of 0.6.0 or earlier checks only that the sums agree, which says nothing of
names, codes, stubs or dates.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import accumulate

from blindpair.base.codec import encode
from blindpair.ledger import layout, records
from blindpair.ledger.audit import COMMITTEE_SIZE, Audit, read_audit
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
    """The accounts and payouts that cannot be read, and at which the fold would stop.

    The sums say what those of a kind held together, and so all about a single one. Several share
    whatever has no name on it: payouts equally, and accounts by their grants.
    """
    audit, found = read_audit(0, values), dict[str, bytes]()
    payouts, groups = (spoilt(audit, each) for each in (records.PAYOUTS, records.GROUPS))
    shares = COMMITTEE_SIZE * audit.folded.paid - audit.payouts.total() - audit.unlisted
    if shares >= 0:
        found |= {key: encode(it) for key, it in _shared(shares, dict.fromkeys(payouts, 1)).items()}
    if not groups:
        return found
    granted, unfolded = _by_account(audit.grants), unfolded_draws(many)
    named = unfolded + _by_account(audit.shares)
    drawn = (
        audit.folded.drawn + unfolded.total() - audit.drawn - sum(map(named.__getitem__, groups))
    )
    unspent = sum(pool.unspent for pool in audit.returns.pools.values())
    returned = audit.folded.drawn - unspent + audit.returns.unpaid - audit.charged - audit.returned
    if min(drawn, returned) >= 0:
        weights = {key: max(1, granted[key]) for key in groups}
        draws, returns = _shared(drawn, weights), _shared(returned, weights)
        for key in groups:
            found[key] = encode(records.Group(granted[key], named[key] + draws[key], returns[key]))
    return found


def spoilt(audit: Audit, prefix: str) -> list[str]:
    return sorted(key for key in audit.spoilt if key.startswith(prefix))


def unfolded_draws(many: Iterable[Row]) -> Counter[str]:
    """By the account's key."""
    parts = in_parts(row for row in many if row[0].startswith(records.DRAWS))
    return _by_account(draw for part in parts for draw in read_audit(0, part).draws)


def _by_account(transfers: Iterable[records.Transfer]) -> Counter[str]:
    sums = Counter[str]()
    for each in transfers:
        sums[records.GROUPS + each.group] += each.count
    return sums


def _shared(count: int, weights: Mapping[str, int]) -> dict[str, int]:
    """It rounds the running sum, so the parts add up."""
    ends = [count * each // sum(weights.values()) for each in accumulate(weights.values())]
    return {key: end - first for key, first, end in zip(weights, [0, *ends], ends, strict=False)}


def halves(key: str, prefix: str) -> tuple[str, ...]:
    """A name is a hash, so two that share a half are one, of which a disk has damaged a copy."""
    return (key[-64:-32], key[-32:]) if key.startswith(prefix) and len(key) > 64 else ()


def _one_bit_from(name: str) -> Iterator[str]:
    for at, letter in enumerate(name):
        yield from (name[:at] + chr(ord(letter) ^ 1 << bit) + name[at + 1 :] for bit in range(7))


def _differ_by_a_bit(one: bytes, other: bytes) -> bool:
    return len(one) == len(other) and (int.from_bytes(one) ^ int.from_bytes(other)).bit_count() == 1
