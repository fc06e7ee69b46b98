"""A flipped bit in one copy of a ledger gives way to what more of the other copies hold.

The salvage of a replica of 0.6.0 or earlier checks only that the sums agree, which says nothing of
names, codes, stubs or dates.
"""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence

from blindpair.ledger import layout, records

# Among copies of one ledger that have folded the same, no such name is ever taken away.
_LASTING_NAMES = (records.GROUPS, records.GRANTS, records.DRAWS, records.PAYOUTS)
# No such value changes, but for a code that is barred, which changes more than a bit.
_LASTING_VALUES = (records.GRANTS, records.DRAWS, layout.CODE_HASHES)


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


def _one_bit_from(name: str) -> Iterator[str]:
    for at, letter in enumerate(name):
        yield from (name[:at] + chr(ord(letter) ^ 1 << bit) + name[at + 1 :] for bit in range(7))


def _differ_by_a_bit(one: bytes, other: bytes) -> bool:
    return len(one) == len(other) and (int.from_bytes(one) ^ int.from_bytes(other)).bit_count() == 1
