"""A new epoch's listing, for whoever has the last one. Most of a listing is the same machines.

A patch is trusted with nothing: what it yields must be the listing that a majority have signed.
"""

from collections.abc import Iterator, Sequence
from functools import lru_cache
from typing import Annotated

from msgspec import Meta

from blindpair.base.codec import Count, Decoder, encode
from blindpair.base.errors import PeerFault
from blindpair.protocol.roster import (
    MAX_ROSTER_BYTES,
    Certificate,
    Roster,
    SignedRoster,
    listing_digest,
)

PATCH_PATH = "/patch"
"""On every relay. It names no listing, so all clients ask alike and get the same bytes."""

MAX_STEPS = 2**15  # Most machines take one or none. Each costs its reader time, even if empty.

# An entry begins with the machine's key, and then its sealing key, which changes every hour.
_KEY_END, _SEALING_KEY_END = 35, 69
# New bytes, and then the start and the length of what to copy from the old listing.
_Step = tuple[bytes, Count, Count]
_decode_patch: Decoder[list[_Step]] = Decoder(Annotated[list[_Step], Meta(max_length=MAX_STEPS)])


def last_step(rosters: Sequence[Roster]) -> tuple[Roster, Roster] | None:
    """The two listings that have a patch. With a choice, callers could have us make many."""
    match rosters:
        case [*_, old, new] if old.config == new.config:
            return old, new
    return None


@lru_cache(maxsize=1)  # Thousands ask at once.
def make_patch(old: Roster, new: Roster) -> bytes:
    known = {entry[:_KEY_END]: (at, entry) for at, entry in _entries(old)}
    whole, done = new.signed.listing, 0
    steps: list[_Step] = [(b"", 0, 0)]
    for start, entry in _entries(new):
        source, earlier = known.get(entry[:_KEY_END], (0, b""))
        for first, end in _shared(earlier, entry):
            fresh, last_source, last_length = steps[-1]
            if (start + first, source + first) == (done, last_source + last_length):
                steps[-1] = fresh, last_source, last_length + end - first
            elif len(steps) < MAX_STEPS - 1:
                steps.append((whole[done : start + first], source + first, end - first))
            else:
                continue
            done = start + end
    return encode([*steps, (whole[done:], 0, 0)])


def patched(old: SignedRoster, patch: bytes, certificate: Certificate) -> SignedRoster:
    """The roster of that certificate, whose signatures are still unchecked. Or `PeerFault`."""
    listing = bytearray()
    for fresh, start, length in _decode_patch(patch):
        listing += fresh + old.listing[start : start + length]
        if len(listing) > MAX_ROSTER_BYTES:
            break
    if listing_digest(whole := bytes(listing)) != certificate.version.listing_digest:
        raise PeerFault("the patch does not give that listing")
    return SignedRoster(whole, certificate, old.chain)


def _shared(earlier: bytes, entry: bytes) -> list[tuple[int, int]]:
    """The spans in which two entries of one machine agree."""
    if earlier == entry:
        return [(0, len(entry))]
    spans = (0, _KEY_END), (_KEY_END, _SEALING_KEY_END), (_SEALING_KEY_END, len(entry))
    return [(first, end) for first, end in spans if earlier[first:end] == entry[first:end]]


def _entries(roster: Roster) -> Iterator[tuple[int, bytes]]:
    """Each machine's entry, and where it starts in the listing."""
    start = 0
    for machine in roster.listing.machines:
        if (start := roster.signed.listing.find(entry := encode(machine), start)) < 0:
            return  # Its signers spelt it another way, so the rest is sent whole.
        yield start, entry
        start += len(entry)
