"""Whether a file can be etcd's database, read without starting etcd. No I/O.

etcd fails to start for many reasons, and only damage to its files lets a recovery pass over their
log. So this finds fault only with what no sound database has.
"""

import json
import mmap
import re
import struct
from collections.abc import Callable, Iterator

from aetcd import rpc
from google.protobuf.message import DecodeError
from google.protobuf.unknown_fields import UnknownFieldSet

Read = Callable[[int, int], bytes]  # so many bytes from an offset, or fewer at the file's end

# From bbolt's db.go, page.go and bucket.go.
_PAGE = struct.Struct("=QHHI")  # its number, kind, count of elements, and further pages
_META = struct.Struct("=16xIII4xQ24xQQ")  # magic, version, page size, root, transaction, checksum
_BRANCH_ELEMENT = struct.Struct("=IIQ")  # offset, size of the key, child
_LEAF_ELEMENT = struct.Struct("=IIII")  # flags, offset, sizes of the key and the value
_BUCKET = struct.Struct("=Q8x")  # its root, or 0 if its one page follows
_MAGIC, _VERSION = 0xED0CDAED, 2
_BRANCH, _LEAF = 1, 2
# From etcd's kvstore.go and revision.go.
_REVISION = re.compile(rb".{8}_.{8}t?", re.DOTALL)


def applied_index(read: Read, *, reads_all: bool) -> int | None:
    """The last entry of the log that it holds, or None if what was read of it is not whole."""
    try:
        tree = _Tree(read)
        chosen = ((name, value) for name, value in tree.top() if reads_all or name == b"meta")
        buckets = {name: _checked(name, tree.bucket(value)) for name, value in chosen}
        return int.from_bytes(buckets.get(b"meta", {}).get(b"consistent_index", b""), "big")
    except (ValueError, OverflowError, RecursionError, DecodeError, struct.error):
        return None


def _checked(bucket: bytes, pairs: Iterator[tuple[bytes, bytes]]) -> dict[bytes, bytes]:
    """Decodes what etcd decodes as it starts. The ledger's own keys are too many to keep."""
    kept, last = {}, b""
    for key, value in pairs:
        _require(key > last)
        last = key
        if bucket == b"key":
            _require(_REVISION.fullmatch(key) is not None)
            pair = rpc.KeyValue.FromString(value)
            _require(not UnknownFieldSet(pair) and not pair.lease)
            _require(pair.mod_revision in (0, int.from_bytes(key[:8], "big")))  # 0 for a deletion
        else:
            kept[key] = value
        if bucket == b"members":
            json.loads(value)
    return kept


class _Tree:
    def __init__(self, read: Read) -> None:
        self._read, self._seen = read, set[int]()
        heads = (read(_META.size, at) for at in (0, mmap.PAGESIZE))
        metas = map(_META.unpack, filter(_is_meta, heads))
        _, _, self._page_bytes, self._root, _, _ = max(metas, key=lambda meta: meta[4])

    def top(self) -> Iterator[tuple[bytes, bytes]]:
        return self._walk(self._root)

    def bucket(self, value: bytes) -> Iterator[tuple[bytes, bytes]]:
        (root,) = _BUCKET.unpack_from(value)
        return self._walk(root) if root else self._pairs(value[_BUCKET.size :])

    def _walk(self, number: int) -> Iterator[tuple[bytes, bytes]]:
        start = number * self._page_bytes
        _require(number not in self._seen)
        self._seen.add(number)
        own_number, _, _, further = _PAGE.unpack(self._read(_PAGE.size, start))
        size = (1 + further) * self._page_bytes
        _require(own_number == number and self._read(1, start + size - 1) != b"")
        return self._pairs(self._read(size, start))

    def _pairs(self, page: bytes) -> Iterator[tuple[bytes, bytes]]:
        _, kind, count, _ = _PAGE.unpack_from(page)
        _require(kind in (_BRANCH, _LEAF))
        for at in range(_PAGE.size, _PAGE.size + count * _LEAF_ELEMENT.size, _LEAF_ELEMENT.size):
            if kind == _BRANCH:
                yield from self._walk(_BRANCH_ELEMENT.unpack_from(page, at)[2])
                continue
            _, offset, key_bytes, value_bytes = _LEAF_ELEMENT.unpack_from(page, at)
            middle = at + offset + key_bytes
            _require(middle + value_bytes <= len(page))
            yield page[at + offset : middle], page[middle : middle + value_bytes]


def _is_meta(head: bytes) -> bool:
    magic, version, _, _, _, checksum = _META.unpack(head)
    found = 0xCBF29CE484222325  # FNV-1a
    for byte in head[_PAGE.size : -8]:
        found = (found ^ byte) * 0x100000001B3 % 2**64
    return bool((magic, version, checksum) == (_MAGIC, _VERSION, found))


def _require(holds: bool) -> None:
    if not holds:
        raise ValueError("the database is damaged")
