"""Whether two of etcd's databases hold the same, read without starting etcd.

etcd's own hash cannot tell, since it depends on how much history each has dropped.
"""

import contextlib
import hashlib
import mmap
import os
import struct
from collections.abc import Iterator
from pathlib import Path

from aetcd import rpc
from google.protobuf.message import DecodeError

# The layout of bbolt's pages, in which etcd keeps a row for each write, in the order of revisions.
_PAGE = struct.Struct("=QHHI")  # its number, kind, count of elements, and further pages
_META = struct.Struct("=16xI4xI4xQ24xQ")  # magic, page size, root, transaction
_BRANCH_ELEMENT = struct.Struct("=8xQ")  # its child
_LEAF_ELEMENT = struct.Struct("=4xIII")  # offset, sizes of the key and the value
_BUCKET = struct.Struct("=Q8x")  # its root, or 0 if its one page follows
_MAGIC = 0xED0CDAED
_BRANCH, _LEAF = 1, 2
_REVISION_BYTES = 17  # That of a deletion has one more.

_UNREADABLE = (OSError, ValueError, KeyError, RecursionError, DecodeError, struct.error)

_Rows = Iterator[tuple[bytes, bytes]]


def hold_the_same(original: Path, copy: Path) -> bool:
    """They end at the same write, and every key has the same value and version in both.

    A file that cannot be read equals no other. So one that etcd is writing may take a second try.
    """
    try:
        with original.open("rb") as first, copy.open("rb") as second:
            ours, theirs = _Database(first.fileno()), _Database(second.fileno())
            is_level = next(ours.writes(), None) == next(theirs.writes(), None)
            return is_level and _summary(ours.records()) == _summary(theirs.records())
    except _UNREADABLE:
        return False


def agreed_up_to(original: Path, later: Path) -> int | None:
    """The original's last revision, if it has every record that is so old in the later one."""
    with (
        contextlib.suppress(*_UNREADABLE),
        original.open("rb") as first,
        later.open("rb") as second,
    ):
        ours, theirs = _Database(first.fileno()), _Database(second.fileno())
        known, revision = ours.writes(), ours.revision()  # Both come newest first.
        if all(row in known for row in theirs.records() if _revision_of(row[0]) <= revision):
            return revision
    return None


def summary_up_to(database: Path, revision: int) -> bytes:
    """The digest of the records that are so old, their number, and the database's last revision."""
    with contextlib.suppress(*_UNREADABLE), database.open("rb") as file:
        found = _Database(file.fileno())
        old = (row for row in found.records() if _revision_of(row[0]) <= revision)
        return _summary(old) + found.revision().to_bytes(8)
    return b""


def _summary(rows: _Rows) -> bytes:
    count, found = 0, hashlib.sha256()
    for revision, pair in rows:
        found.update(revision + len(pair).to_bytes(4) + pair)
        count += 1
    return found.digest() + count.to_bytes(8)


def _revision_of(row_key: bytes) -> int:
    return int.from_bytes(row_key[:8])


class _Database:
    def __init__(self, descriptor: int) -> None:
        self._descriptor, self._bytes = descriptor, os.fstat(descriptor).st_size
        metas = [_META.unpack(self._read(at, _META.size)) for at in (0, mmap.PAGESIZE)]
        magic, self._page_bytes, self._root, _ = max(metas, key=lambda meta: meta[-1])
        _require(magic == _MAGIC)

    def writes(self) -> _Rows:
        """Newest first."""
        bucket = dict(self._rows(self._page(self._root), set()))[b"key"]
        (root,) = _BUCKET.unpack_from(bucket)
        return self._rows(self._page(root) if root else bucket[_BUCKET.size :], set())

    def revision(self) -> int:
        return _revision_of(next(self.writes(), (b"", b""))[0])

    def records(self) -> _Rows:
        """Each key's last write, unless that deleted it."""
        seen = set[bytes]()
        for revision, pair in self.writes():
            key = rpc.KeyValue.FromString(pair).key
            if key not in seen and len(revision) == _REVISION_BYTES:
                yield revision, pair
            seen.add(key)

    def _rows(self, page: bytes, visited: set[int]) -> _Rows:
        _, kind, count, _ = _PAGE.unpack_from(page)
        _require(kind in (_BRANCH, _LEAF))
        for at in (_PAGE.size + each * _LEAF_ELEMENT.size for each in reversed(range(count))):
            if kind == _BRANCH:
                (child,) = _BRANCH_ELEMENT.unpack_from(page, at)
                _require(child not in visited)
                visited.add(child)
                yield from self._rows(self._page(child), visited)
            else:
                offset, key_bytes, value_bytes = _LEAF_ELEMENT.unpack_from(page, at)
                middle = at + offset + key_bytes
                yield page[at + offset : middle], page[middle : middle + value_bytes]

    def _page(self, number: int) -> bytes:
        own_number, _, _, further = _PAGE.unpack(self._read(number * self._page_bytes, _PAGE.size))
        _require(own_number == number)
        return self._read(number * self._page_bytes, (1 + further) * self._page_bytes)

    def _read(self, start: int, size: int) -> bytes:
        _require(start + size <= self._bytes)
        return os.pread(self._descriptor, size, start)


def _require(holds: bool) -> None:
    if not holds:
        raise ValueError("the database is damaged")
