"""Parcels: many clients' sealed beats in one call from a busy relay, and their replies in one.

A call costs both ends more than a beat's cryptography does. Beats and replies each have one size,
so a parcel is just those, end to end.
"""

from blindpair.base.errors import PeerFault

PATH = "/parcel"
TYPE = "application/octet-stream"
MAX_BEATS = 32


def split(parcel: bytes, size: int) -> list[bytes]:
    if len(parcel) % size or not 0 < len(parcel) <= MAX_BEATS * size:
        raise PeerFault(f"a parcel has 1 to {MAX_BEATS} parts of {size} bytes")
    return [parcel[start : start + size] for start in range(0, len(parcel), size)]


def unread(size: int) -> bytes:
    """In place of the reply to a beat that did not open. It spoils no other."""
    return bytes(size)
