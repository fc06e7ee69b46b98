"""All that the versions of one epoch's roster differ in. It only ever grows.

Two sets of changes can always be joined, in either order, with the same result. So registries need
not agree on an order, and a client can be sent only the part that it lacks.
"""

from collections.abc import Collection, Iterator
from enum import Enum
from itertools import pairwise
from typing import NamedTuple

from blindpair.base.codec import Count, Message
from blindpair.base.errors import PeerFault

_MOST_LOW_BITS = 16


class Removal(Enum):
    """In order of gravity."""

    GONE = "gone"
    DRAINING = "draining"
    SUSPENDED = "suspended"
    EVICTED = "evicted"


GRAVITY = {removal: rank for rank, removal in enumerate(Removal, 1)}

Removals = dict[int, Removal]  # by position in the listing
Couples = set[tuple[int, int]]


class Changes(NamedTuple):
    """A `separated` couple may not serve together."""

    removals: Removals
    separated: Couples

    def joined(self, other: "Changes") -> "Changes":
        return Changes(
            self.removals | other.beyond(self).removals,
            self.separated | other.separated,
        )

    def beyond(self, other: "Changes") -> "Changes":
        """The part that `other` lacks. A graver removal is a new one."""
        known = other.removals
        graver = {
            position: removal
            for position, removal in self.removals.items()
            if position not in known
            or (removal is not known[position] and GRAVITY[removal] > GRAVITY[known[position]])
        }
        return Changes(graver, self.separated - other.separated)

    def includes(self, other: "Changes") -> bool:
        return not any(other.beyond(self))

    def in_order(self) -> tuple[tuple[tuple[int, Removal], ...], tuple[tuple[int, int], ...]]:
        """As they are signed."""
        return tuple(sorted(self.removals.items())), tuple(sorted(self.separated))

    def packed(self) -> "PackedChanges":
        gone, draining, suspended, evicted = (
            _pack([position for position, removal in self.removals.items() if removal is kind])
            for kind in Removal
        )
        couples = tuple(sorted(self.separated))
        return PackedChanges((gone, draining, suspended, evicted), couples)


class PackedChanges(Message):
    """For a reply or an opinion. `removals` has the positions for each kind of `Removal`."""

    removals: tuple[bytes, bytes, bytes, bytes]
    separated: tuple[tuple[Count, Count], ...]

    def unpacked(self, machines: int) -> Changes:
        """For a listing of so many machines."""
        if any(position >= machines for couple in self.separated for position in couple):
            raise PeerFault("the roster separates a machine that it does not list")
        kinds = zip(Removal, self.removals, strict=True)
        removals = {at: kind for kind, packed in kinds for at in _unpack(packed, machines)}
        return Changes(removals, set(self.separated))


def _pack(positions: Collection[int]) -> bytes:
    """A Rice code of the gaps between them: six bits each, if one machine in twenty is removed.

    The first byte is a count of low bits. Each gap is then its high part as so many ones, a zero,
    and its low bits. Ones fill the last byte.
    """
    if not positions:
        return b""
    gaps = [later - earlier - 1 for earlier, later in pairwise([-1, *sorted(positions)])]
    low_bits = max(1, (sum(gaps) // len(gaps)).bit_length() - 1)
    parts = (divmod(gap, 1 << low_bits) for gap in gaps)
    bits = "".join(f"{'1' * high}0{low:0{low_bits}b}" for high, low in parts)
    bits += "1" * (-len(bits) % 8)
    return bytes([low_bits]) + int(bits, 2).to_bytes(len(bits) // 8)


def _unpack(packed: bytes, machines: int) -> Iterator[int]:
    if not packed:
        return
    low_bits, bits = packed[0], "".join(f"{byte:08b}" for byte in packed[1:])
    at, position = 0, -1
    while (zero := bits.find("0", at)) >= 0:
        high, at = zero - at, zero + 1 + low_bits
        if at > len(bits) or low_bits > _MOST_LOW_BITS:
            raise PeerFault("the roster's removals are malformed")
        position += 1 + (high << low_bits) + int(bits[zero:at], 2)
        if position >= machines:
            raise PeerFault("the roster removes a machine that it does not list")
        yield position
