"""etcd's database. It has a row for each write of the last minutes, and for each key's last before.

It has no checksums, so only another replica can show that it is sound.
"""

import mmap
import os
import struct
from collections.abc import Iterator

from blindpair.ledger.database import Damaged
from blindpair.ledger.etcd.wal import Fields

# The layout of bbolt's pages.
_PAGE = struct.Struct("=QHHI")  # its number, kind, count of elements, and further pages
_META = struct.Struct("=16xI4xI4xQ24xQ")  # magic, page size, root, transaction
_BRANCH_ELEMENT = struct.Struct("=8xQ")  # its child
_LEAF_ELEMENT = struct.Struct("=4xIII")  # offset, sizes of the key and the value
_BUCKET = struct.Struct("=Q8x")  # its root, or 0 if its one page follows
_MAGIC = 0xED0CDAED
_BRANCH, _LEAF = 1, 2
_REVISION_BYTES = 17  # That of a deletion has one more.

_Rows = Iterator[tuple[bytes, bytes]]


class Database:
    """Raises `Damaged`."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor, self._bytes = descriptor, os.fstat(descriptor).st_size
        metas = [_META.unpack(self._read(at, _META.size)) for at in (0, mmap.PAGESIZE)]
        magic, self._page_bytes, self._root, _ = max(metas, key=lambda meta: meta[-1])
        _require(magic == _MAGIC and self._page_bytes == mmap.PAGESIZE)
        notes = dict(self._bucket(b"meta"))
        self.applied = _number(notes.get(b"consistent_index", b""))  # the log's last entry in it
        self.compacted = _number(notes.get(b"scheduledCompactRev", b""))  # Earlier states are gone.

    def writes(self) -> Iterator[tuple[bytes, int, bytes | None]]:
        """In order, each with its key, its revision, and its value unless it deleted that."""
        for name, stored in self._bucket(b"key"):
            pair = Fields(stored)
            yield (
                pair.data(1),
                _number(name),
                pair.data(5) if len(name) == _REVISION_BYTES else None,
            )

    def _bucket(self, name: bytes) -> _Rows:
        try:
            bucket = dict(self._rows(self._page(self._root), set()))[name]
            (root,) = _BUCKET.unpack_from(bucket)
            yield from self._rows(self._page(root) if root else bucket[_BUCKET.size :], set())
        except (KeyError, RecursionError, struct.error):
            _require(holds=False)

    def _rows(self, page: bytes, visited: set[int]) -> _Rows:
        _, kind, count, _ = _PAGE.unpack_from(page)
        _require(kind in (_BRANCH, _LEAF))
        for at in (_PAGE.size + each * _LEAF_ELEMENT.size for each in range(count)):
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


def _number(stored: bytes) -> int:
    _require((number := int.from_bytes(stored[:8])) < 2**61)
    return number


def _require(holds: bool) -> None:
    if not holds:
        raise Damaged("its database is damaged")
