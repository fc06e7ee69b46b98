"""A checkpoint is a file of all the rows after one block. It founds, refills and backs up a ledger.

It is a series of frames, each with its length in front: the `Head`, then pages of rows in the order
of their keys, and last an empty page. The same books always give the same bytes, whose SHA-256 is
the checkpoint's name.
"""

import contextlib
import hashlib
import itertools
import os
from collections.abc import Generator, Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from blindpair.base.codec import Count, Decoder, encode
from blindpair.ledger.calls import Head, Number
from blindpair.ledger.database import Damaged

_MOST_FRAME_BYTES = 16 << 20
_SYNC_EVERY_BYTES = 16 << 20  # One sync of gigabytes would hold up the journal's on the same disk.


class Kept(NamedTuple):
    """One row."""

    key: bytes
    version: Number
    at_s: Count  # the time of the block that wrote it
    stored: bytes


_decode_head: Decoder[Head] = Decoder(Head, Damaged)
_decode_page: Decoder[list[Kept]] = Decoder(list[Kept], Damaged)


def write(path: Path, head: object, pages: Iterable[object]) -> bytes:
    """Returns its name, once it is on the disk."""
    hashed, unsynced_bytes = hashlib.sha256(), 0
    with open(path, "wb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        for content in map(encode, itertools.chain([head], pages, [()])):
            hashed.update(frame := len(content).to_bytes(4) + content)
            unsynced_bytes += file.write(frame)
            if unsynced_bytes >= _SYNC_EVERY_BYTES:
                os.fsync(file.fileno())
                unsynced_bytes = 0
        file.flush()
        os.fsync(file.fileno())
    return hashed.digest()


def hash_of(path: Path) -> bytes:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").digest()


def head_of(path: Path) -> Head:
    """Believe it only if the file's hash is known to be right."""
    with contextlib.closing(_frames(path)) as frames:
        return _decode_head(next(frames, b""))


def read(path: Path, name: bytes) -> tuple[Head, Iterator[list[Kept]]]:
    """Believe neither until the last page has come: only then is the name checked."""
    frames = _frames(path, name)
    return _decode_head(next(frames, b"")), map(_decode_page, frames)


def _frames(path: Path, name: bytes = b"") -> Generator[bytes, None, None]:
    hashed = hashlib.sha256()
    with path.open("rb") as file:
        while length := file.read(4):
            content = file.read(min(int.from_bytes(length), _MOST_FRAME_BYTES))
            hashed.update(length + content)
            yield content
    if hashed.digest() != name:
        raise Damaged("a checkpoint does not match its hash")
