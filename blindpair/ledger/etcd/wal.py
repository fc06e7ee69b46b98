"""etcd's log. No I/O: the files' contents are passed in.

Damage that passes for a torn write makes a log seem shorter, like any rewound disk.
"""

import struct
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import TypeVar

import google_crc32c
from google.protobuf.empty_pb2 import Empty
from google.protobuf.message import DecodeError
from google.protobuf.unknown_fields import UnknownFieldSet

from blindpair.ledger.database import Damaged

T = TypeVar("T")

# From etcd's wal.go and raft.proto.
_METADATA, _ENTRY, _STATE, _CHECKSUM, _SNAPSHOT = range(1, 6)
_MEMBERSHIP_ENTRY = 1
_SECTOR_BYTES = 512
_DAMAGED = "its log is damaged"


class Fields:
    """A protocol buffer by field number, since etcd ships no Python schema for its disk."""

    def __init__(self, message: bytes) -> None:
        try:
            found = UnknownFieldSet(Empty.FromString(message))
        except DecodeError:
            raise Damaged("one of its records is damaged") from None
        self._fields = [(each.field_number, each.data) for each in found]

    def all(self, tag: int, kind: type[T]) -> list[T]:
        return [data for number, data in self._fields if number == tag and isinstance(data, kind)]

    def number(self, tag: int) -> int:
        return [0, *self.all(tag, int)][-1]

    def data(self, tag: int) -> bytes:
        return [b"", *self.all(tag, bytes)][-1]


@dataclass
class Log:
    reach: tuple[int, int] = (0, 0)  # the last term and index. Raft orders logs by this.
    committed: int = 0  # as far as this replica had heard
    requests: list[tuple[int, bytes]] = field(default_factory=list)  # each with its index


def read_log(segments: Iterable[bytes], applied: int) -> Log:
    """With the requests after entry `applied`, but for a torn last write. Raises `Damaged`."""
    log = Log()
    for kind, data in _records(segments):
        record = Fields(data)
        if kind == _ENTRY and record.number(1) <= _MEMBERSHIP_ENTRY:  # No checksum covers `kind`.
            index = record.number(3)
            log.reach = record.number(2), index
            while log.requests and log.requests[-1][0] >= index:  # A new leader overwrote these.
                log.requests.pop()
            if index > applied:
                is_request = record.number(1) != _MEMBERSHIP_ENTRY
                log.requests.append((index, record.data(4) if is_request else b""))
        elif kind == _STATE:
            log.committed = record.number(3)
        elif kind == _SNAPSHOT:  # The leader may have sent it, with a whole database.
            log.reach = max(log.reach, (record.number(2), record.number(1)))
        elif kind != _METADATA:
            raise Damaged(_DAMAGED)
    if len(log.requests) < log.reach[1] - applied:
        raise Damaged("its database is older than its log reaches back")
    return log


def _records(segments: Iterable[bytes]) -> Iterator[tuple[int, bytes]]:
    """Each one's kind and data. Its checksum goes on from that of the one before."""
    checksum, is_torn = 0, False
    for segment in segments:
        if is_torn:  # Only the last write can be.
            raise Damaged(_DAMAGED)
        for start, size in _frames(segment):
            if not (record := _checked(segment[start : start + size], checksum)):
                if not (is_torn := _is_torn(segment, start, start + size)):
                    raise Damaged(_DAMAGED)
                break
            kind, checksum, data = record
            if kind != _CHECKSUM:
                yield kind, data


def _checked(frame: bytes, checksum: int) -> tuple[int, int, bytes] | None:
    try:
        record = Fields(frame)
    except Damaged:
        return None
    kind, stored, data = record.number(1), record.number(2), record.data(3)
    is_first = kind == _CHECKSUM and not checksum  # Earlier segments may have been deleted.
    is_whole = is_first or stored == google_crc32c.extend(checksum, data)
    return (kind, stored & 0xFFFFFFFF, data) if is_whole else None


def _frames(segment: bytes) -> Iterator[tuple[int, int]]:
    offset = 0
    while offset + 8 <= len(segment) and (header := struct.unpack_from("<Q", segment, offset)[0]):
        size, padding = header & (2**56 - 1), (header >> 56) & 7
        yield offset + 8, size
        offset += 8 + size + padding


def _is_torn(segment: bytes, start: int, end: int) -> bool:
    """What a power cut leaves of a write, by etcd's own test."""
    if end > len(segment):
        return True
    sectors = range(start - start % _SECTOR_BYTES, end, _SECTOR_BYTES)
    return not all(any(segment[max(at, start) : min(at + _SECTOR_BYTES, end)]) for at in sectors)
