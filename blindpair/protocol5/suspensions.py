"""A registry's file of suspensions, as release 0.4.0 wrote it. None lasts over an hour."""

from typing import Any

import msgspec

from blindpair.base.codec import Bytes32, Decoder

_OF_A_CONVICT = "verdict"  # That one only counted against its group. The verdict itself is kept.


# Each has further fields. A decoder skips what it is not told of.
class _Machine(msgspec.Struct, array_like=True):
    key: Bytes32


class _Suspension(msgspec.Struct, array_like=True):
    machine: _Machine
    cause: str
    until_s: float


class _OpenConflict(msgspec.Struct, array_like=True):
    case: Any
    members: Any
    due_s: float
    parties: list[_Machine] = []


class _Record(msgspec.Struct, array_like=True):
    suspensions: list[_Suspension]
    conflicts: list[_OpenConflict]


# With the Unix time at which the record's clock read zero.
_decode_file: Decoder[tuple[float, _Record]] = Decoder(tuple[float, _Record])


def suspended_until_s(stored: bytes, suspension_s: float) -> dict[bytes, float]:
    """In Unix time, by key. No verdict can settle an open conflict now. Raises `PeerFault`."""
    began_at_s, record = _decode_file(stored)
    ends = {it.machine.key: it.until_s for it in record.suspensions if it.cause != _OF_A_CONVICT}
    ends |= {each.key: it.due_s + suspension_s for it in record.conflicts for each in it.parties}
    return {key: began_at_s + until_s for key, until_s in ends.items()}
