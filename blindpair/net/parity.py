"""Cuts a frame into pieces, of which any one may be lost. No I/O.

The last piece is the exclusive or of the others. So a frame of one piece is simply sent twice.
"""

from collections.abc import Iterable, Mapping

PIECE_BYTES = 1150  # With its wrapping, a datagram stays under 1,200 bytes.


def count_needed(frame_bytes: int) -> int:
    return -(-frame_bytes // PIECE_BYTES)


def piece_bytes(frame_bytes: int) -> int:
    """All are of one size, so that the parity is as small as it can be."""
    return -(-frame_bytes // count_needed(frame_bytes))


def cut(frame: bytes) -> list[bytes]:
    size = piece_bytes(len(frame))
    pieces = [frame[at : at + size].ljust(size, b"\0") for at in range(0, len(frame), size)]
    return [*pieces, _parity(pieces, size)]


def join(pieces: Mapping[int, bytes], frame_bytes: int) -> bytes:
    """From just `count_needed` of them, by their places."""
    size, places = piece_bytes(frame_bytes), range(count_needed(frame_bytes))
    return b"".join([pieces.get(at) or _parity(pieces.values(), size) for at in places])[
        :frame_bytes
    ]


def _parity(pieces: Iterable[bytes], size: int) -> bytes:
    total = 0
    for piece in pieces:
        total ^= int.from_bytes(piece)
    return total.to_bytes(size)
