"""How far an etcd's log reaches, and who its members are, read without starting it.

Starting it to ask would let it vote. No I/O: the files' contents are passed in.
"""

import contextlib
import re
import struct
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import Annotated, TypeVar

import google_crc32c
from google.protobuf.empty_pb2 import Empty
from google.protobuf.message import DecodeError
from google.protobuf.unknown_fields import UnknownFieldSet
from msgspec import Meta

from blindpair.base.codec import Message

T = TypeVar("T")

# From etcd's wal.go and raft.proto.
_METADATA, _ENTRY, _STATE, _CHECKSUM, _SNAPSHOT = range(1, 6)
_MEMBERSHIP_ENTRY = 1
_ADD_VOTER, _REMOVE, _UPDATE, _ADD_LEARNER = range(4)
_SECTOR_BYTES = 512
_MOST_INDEX = 2**63  # We count on from one that may be false, and a report has only 64 bits for it.
_VARINT = rb"([\x80-\xff]{0,4}[\x00-\x7f])"
# How a record begins: its kind, its checksum, and the length of its data, if it has any.
_RECORD = re.compile(rb"\x08([\x01-\x05])\x10%b(?:\x1a%b)?" % (_VARINT, _VARINT))

Place = tuple[int, int]  # a segment's position among the segments, and an offset in it
Reach = tuple[int, int]  # an entry's term and index
_Members = Annotated[frozenset[int], Meta(max_length=64)]


class Log(Message):
    member: int
    term: int
    index: int
    # As of the last entry that this member knows to be committed.
    voters: _Members
    learners: _Members
    snapshot_at: int = 0  # etcd needs a database that holds the entries up to this one
    copied_at: int = 0  # the last index as of which a leader sent it a whole database
    snapshot_term: int = 0

    @property
    def reach(self) -> Reach:
        """Raft's order: a log that reaches further holds every committed entry of the other."""
        return self.term, self.index

    def reaches_back_to(self, other: "Log") -> bool:
        """If not, an etcd that starts from this log and leads sends the other its database."""
        return other.reach >= (self.snapshot_term, self.snapshot_at)


def read_log(segments: Iterable[bytes], snapshots: Iterable[bytes]) -> Log | None:
    """The log up to its first damaged record, as after a power cut. None if it is unusable."""
    replay = _Replay()
    with contextlib.suppress(DecodeError):
        for kind, data, _ in _records(segments):
            replay.take(kind, _Fields(data))
    usable = [each for each in map(_snapshot, snapshots) if each and replay.vouches_for(each)]
    return replay.finish(max(usable, key=lambda each: each.index, default=_NO_SNAPSHOT))


def readable_end(segments: Iterable[bytes]) -> Place | None:
    """Where the log ends that `read_log` reads. That is never within a segment's own heading."""
    end = None
    with contextlib.suppress(DecodeError):
        for kind, _, place in _records(segments):
            if kind != _METADATA:
                end = place
    return end


def written_reach(segments: Iterable[bytes]) -> Reach | None:
    """How far the log reached before it was damaged. None unless it ends in an entry that is whole,
    with no damage after it. A record's checksum goes on from that of the one before."""
    checksum, reach = 0, None
    for segment in segments:
        frames = list(_frames(segment))
        for frame, _ in frames:
            try:
                record = _Fields(frame)
                expected = google_crc32c.extend(checksum, record.data(3))
                checksum = record.number(2) & 0xFFFFFFFF
                kind, fields = record.number(1), _Fields(record.data(3))
            except DecodeError:
                reach = None
                continue
            if checksum != expected:
                reach = None
            elif kind == _ENTRY:
                reach = fields.number(2), fields.number(3)
            elif kind == _SNAPSHOT and reach:
                reach = max(reach, (fields.number(2), fields.number(1)))
        if segment[frames[-1][1] if frames else 0 :].strip(b"\0"):
            reach = None
    return reach


def reach_past_damage(segments: Iterable[bytes], applied: int = 0) -> Reach | None:
    """The furthest entry that can be found from the first damage on. None if there is none, or if
    the damage may be a torn write: that was never synced, so never acknowledged. The database has
    `applied` the entries up to that index."""
    is_torn: bool | None = None  # until the first damage
    checksum, last_entry, reach = 0, b"", None
    snapshot_at = 0  # Like `last_entry`, it is the last before the damage.
    has_gap = False  # What is found after one may be part of a writer's value.
    kinds: list[int] = []  # from the first entry that is not readable, up to a gap
    for segment in segments:
        offset = 0
        for start, end, kind, stored, data in _search_records(segment):
            is_first = kind == _CHECKSUM and not checksum  # Earlier segments may have been deleted.
            is_whole = is_first or google_crc32c.extend(checksum, data) == stored
            follows = start == offset
            has_gap |= not follows
            if is_torn is None and not (follows and is_whole):
                is_torn = _has_blank_sector(segment, offset, end if follows else start)
            if kind == _ENTRY and is_torn is None:
                last_entry = data
            elif kind == _SNAPSHOT and is_torn is None:
                with contextlib.suppress(DecodeError):
                    snapshot_at = max(snapshot_at, _Fields(data).number(1))
            elif kind == _ENTRY:
                term, index = reach or _reach_of(last_entry)
                # After a gap nothing can check it, and to believe it costs a wait at worst.
                own = _reach_of(data) if is_whole or not follows else (term, index + 1)
                reach = max(own, (term, index))
            if reach and not has_gap:
                kinds.append(kind)
            checksum, offset = stored, end
    # etcd writes entries, then its state, and syncs before it applies them or writes any more.
    was_synced = _STATE in kinds[:-1] or applied > max(snapshot_at, _reach_of(last_entry)[1])
    return reach if was_synced or not is_torn else None


def _search_records(segment: bytes) -> Iterator[tuple[int, int, int, int, bytes]]:
    """Each one's start, end, kind, checksum and data. It finds its way past a damaged length, since
    a record gives its length twice."""
    offset = 0
    while found := _RECORD.search(segment, offset + 8):
        start, data_end = found.start() - 8, found.end() + _varint(found[3] or b"")
        size = data_end - found.start()
        padding = -size % 8
        header = size | ((128 | padding) << 56 if padding else 0)
        if struct.unpack_from("<Q", segment, start)[0] == header:
            offset = data_end + padding
            yield start, offset, found[1][0], _varint(found[2]), segment[found.end() : data_end]
        else:
            offset = start + 1


def _varint(encoded: bytes) -> int:
    return sum((byte & 127) << 7 * place for place, byte in enumerate(encoded))


def _reach_of(entry: bytes) -> Reach:
    try:
        fields = _Fields(entry)
    except DecodeError:
        return 0, 0
    return fields.number(2), min(fields.number(3), _MOST_INDEX)


def _has_blank_sector(segment: bytes, start: int, end: int) -> bool:
    """What a power cut leaves of a write. The first sector may hold earlier records."""
    sectors = range(start - start % _SECTOR_BYTES, end, _SECTOR_BYTES)
    return any(not segment[max(at, start) : at + _SECTOR_BYTES].strip(b"\0") for at in sectors)


_NO_SNAPSHOT = Log(0, 0, 0, frozenset(), frozenset())


@dataclass
class _Replay:
    member: int = 0
    last: tuple[int, int] = (0, 0)
    first_index: int = 1  # of the entries that follow one another up to the last
    committed: int = 0
    copied_at: int = 0
    false_entry_at: int | None = None
    snapshots: set[tuple[int, int]] = field(default_factory=set)
    changes: list[tuple[int, int, int]] = field(default_factory=list)  # index, kind, member

    def take(self, kind: int, record: "_Fields") -> None:
        if kind == _ENTRY:
            self._take_entry(record)
        elif kind == _STATE:
            self.committed = record.number(3)
        elif kind == _SNAPSHOT:
            self.snapshots.add((record.number(2), record.number(1)))
            if record.number(1) > self.committed:  # Its own are of what it has applied.
                self.copied_at = record.number(1)
        elif kind == _METADATA:
            self.member = record.number(1)

    def _take_entry(self, entry: "_Fields") -> None:
        index = entry.number(3)
        # No checksum covers a record's kind. A state that passes for an entry has its term where an
        # entry has its type, and its vote where an entry has its term.
        if entry.number(1) > _MEMBERSHIP_ENTRY:
            self.false_entry_at = index
        if index > self.last[1] + 1:
            self.first_index = index
        self.last = (entry.number(2), index)
        while self.changes and self.changes[-1][0] >= index:  # A new leader overwrote these.
            self.changes.pop()
        if entry.number(1) == _MEMBERSHIP_ENTRY:
            change = _Fields(entry.data(4))
            self.changes.append((index, change.number(2), change.number(3)))

    def vouches_for(self, snapshot: Log) -> bool:
        return snapshot.reach in self.snapshots and snapshot.index <= self.committed

    def finish(self, snapshot: Log) -> Log | None:
        if self.first_index > snapshot.index + 1:  # What came before is in a damaged snapshot.
            return None
        if self.false_entry_at is not None and self.false_entry_at >= snapshot.index:
            return None  # etcd would put it in place of the true one.
        roles = dict.fromkeys(snapshot.voters, _ADD_VOTER)
        roles |= dict.fromkeys(snapshot.learners, _ADD_LEARNER)
        for index, kind, member in self.changes:
            applies = snapshot.index < index <= self.committed and kind != _UPDATE
            if applies and roles.get(member) != _REMOVE:
                roles[member] = kind
        voters = frozenset(member for member, role in roles.items() if role == _ADD_VOTER)
        learners = frozenset(member for member, role in roles.items() if role == _ADD_LEARNER)
        reach = max(self.last, snapshot.reach)
        found = Log(
            self.member, *reach, voters, learners, snapshot.index, self.copied_at, snapshot.term
        )
        return found if self.member and voters else None


def _records(segments: Iterable[bytes]) -> Iterator[tuple[int, bytes, Place]]:
    """Each one's kind, its data, and where it ends."""
    checksum = 0
    for position, segment in enumerate(segments):
        for frame, end in _frames(segment):
            record = _Fields(frame)
            if record.number(1) == _CHECKSUM:
                checksum = record.number(2) & 0xFFFFFFFF
                continue
            checksum = google_crc32c.extend(checksum, record.data(3))
            if checksum != record.number(2):
                return
            yield record.number(1), record.data(3), (position, end)


def _frames(segment: bytes) -> Iterator[tuple[bytes, int]]:
    offset = 0
    while offset + 8 <= len(segment) and (header := struct.unpack_from("<Q", segment, offset)[0]):
        size, padding = header & (2**56 - 1), (header >> 56) & 7
        start, offset = offset + 8, offset + 8 + size + padding
        yield segment[start : start + size], offset


def _snapshot(file: bytes) -> Log | None:
    try:
        wrapper = _Fields(file)
        metadata = _Fields(_Fields(wrapper.data(2)).data(2))
        members = _Fields(metadata.data(1))
    except DecodeError:
        return None
    if google_crc32c.value(wrapper.data(2)) != wrapper.number(1):
        return None
    voters, learners = (frozenset(members.all(tag, int)) for tag in (1, 2))
    return Log(0, metadata.number(3), metadata.number(2), voters, learners)


class _Fields:
    """A protocol buffer by field number, since etcd ships no Python schema for its disk."""

    def __init__(self, message: bytes) -> None:
        self._fields = list(UnknownFieldSet(Empty.FromString(message)))

    def all(self, tag: int, kind: type[T]) -> list[T]:
        return [f.data for f in self._fields if f.field_number == tag and isinstance(f.data, kind)]

    def number(self, tag: int) -> int:
        return [0, *self.all(tag, int)][-1]

    def data(self, tag: int) -> bytes:
        return [b"", *self.all(tag, bytes)][-1]
