"""A spent token's record, as release 0.4.0 wrote it. All that is left to do with one is to pay its
committees, and to cancel its charge if the upgrade cut its answer short.

The last of them is folded away with its token key.
"""

from collections import Counter
from typing import Annotated

import msgspec

from blindpair.base.codec import Bytes32, Count, Decoder


# Each has further fields, which say nothing of either. A decoder skips what it is not told of.
class _Attempt(msgspec.Struct, array_like=True):
    number: Count
    nonce: bytes
    members: tuple[Bytes32, Bytes32, Bytes32, Bytes32]


class _Entry(msgspec.Struct, array_like=True):
    attempt: _Attempt
    output_tokens: Count  # that are paid for
    status: Count = 0
    sent: Count = 0  # Nothing, until the attempt has ended.


class _Record(msgspec.Struct, array_like=True):
    length: Count
    entries: Annotated[list[_Entry], msgspec.Meta(min_length=1)]
    is_closed: bool = False  # Its output was whole.


_decode_record: Decoder[_Record] = Decoder(_Record)


def pay(stored: bytes) -> Counter[bytes]:
    """The shares of each machine's key. Raises `PeerFault` if it is no such record."""
    shares = Counter[bytes]()
    for entry in _decode_record(stored).entries:
        for member in entry.attempt.members:
            shares[member] += entry.output_tokens
    return +shares


def is_cut_short(stored: bytes) -> bool:
    """Whether the record fails to show that the whole answer was sent. No later release can go on
    with it. Raises `PeerFault` if it is no such record."""
    record = _decode_record(stored)
    return not record.is_closed and sum(entry.sent for entry in record.entries) < record.length
