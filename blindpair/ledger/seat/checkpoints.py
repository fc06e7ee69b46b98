"""Writes each checkpoint that is due, has a quorum sign it, and serves it in pieces.

Seats that write different bytes have different books. So this is also how rot that no read has met
is found.
"""

import asyncio
import contextlib
import os
import time
import weakref
from collections import defaultdict
from pathlib import Path

from blindpair.base.errors import Unavailable
from blindpair.base.hashing import digest
from blindpair.ledger.books import Damaged, Snapshot, hash_of, head_of
from blindpair.ledger.seat.disk import DiskFault, Part, Worker
from blindpair.ledger.seat.holdings import Holdings
from blindpair.ledger.seat.peers import Peers
from blindpair.ledger.succession import Checkpoint, Signed
from blindpair.net.folder import sync_folder, write_atomically
from blindpair.net.logs import Event, log

PIECE_BYTES = 1 << 20
_READER_WAITS_S = 30.0


class CheckpointCertified(Event):
    height: int


def piece_hash(piece: bytes) -> bytes:
    return digest("ledger piece", piece)


def describe(file: Path, name: bytes | None = None) -> tuple[Checkpoint, bytes]:
    """With piece 0, which is the hashes of the others."""
    with file.open("rb") as opened:
        hashes = b"".join(map(piece_hash, iter(lambda: opened.read(PIECE_BYTES), b"")))
    size_bytes = file.stat().st_size
    return Checkpoint(head_of(file), name or hash_of(file), size_bytes, piece_hash(hashes)), hashes


def shelve(draft: Path, checkpoint: Checkpoint, hashes: bytes) -> None:
    """`draft` is synced, and in the checkpoints' folder."""
    write_atomically(draft.with_name(f"{checkpoint.hash.hex()}.pieces"), hashes)
    draft.rename(draft.with_name(checkpoint.hash.hex()))
    sync_folder(draft.parent)


class Reader:
    """One guest's way into our checkpoint. It can finish one that we have meanwhile replaced."""

    def __init__(self, checkpoint: Checkpoint, file: Path) -> None:
        self.hash, self._hashes = checkpoint.hash, file.with_suffix(".pieces").read_bytes()
        if piece_hash(self._hashes) != checkpoint.pieces:
            raise Damaged("a checkpoint's hashes are not those that were signed")
        self._descriptor, self.used_at_s = os.open(file, os.O_RDONLY), 0.0
        weakref.finalize(self, os.close, self._descriptor)

    def piece(self, number: int) -> bytes | None:
        if not number:
            return self._hashes
        if not (expected := self._hashes[32 * (number - 1) : 32 * number]):
            return None
        piece = os.pread(self._descriptor, PIECE_BYTES, (number - 1) * PIECE_BYTES)
        if piece_hash(piece) != expected:
            raise Damaged("a piece of a checkpoint fails its checksum")
        return piece


class Checkpoints:
    def __init__(self, holdings: Holdings, peers: Peers) -> None:
        self._holdings, self._peers = holdings, peers
        self._folder = holdings.disk.path(Part.CHECKPOINTS)
        self.worker = Worker(holdings.end, Part.CHECKPOINTS)
        self._writer = Worker(holdings.end, Part.BOOKS)  # It reads them all.
        self.certified = holdings.journal.base
        file = self.file(self.certified.checkpoint)
        self.has_file = file.exists() and file.with_suffix(".pieces").exists()
        self.ours: Signed | None = None  # a later one, which only we may have signed yet
        self._due: Snapshot | None = None
        self._readers: dict[object, Reader] = {}
        self._shelf = asyncio.Lock()

    async def close(self) -> None:
        await asyncio.gather(self.worker.close(), self._writer.close())

    def file(self, checkpoint: Checkpoint) -> Path:
        return self._folder / checkpoint.hash.hex()

    def take(self, snapshot: Snapshot) -> None:
        """If we are still writing an earlier one, only the last that has come is written next."""
        self._due = snapshot

    async def keep_writing(self) -> None:
        def write(snapshot: Snapshot) -> tuple[Checkpoint, bytes]:
            return describe(draft, snapshot.write(draft))

        holdings, draft = self._holdings, self._holdings.disk.draft
        while True:
            await holdings.progress.until(lambda: self._due)
            snapshot, self._due = self._due, None
            if snapshot and snapshot.head.height > self.certified.height:
                with contextlib.suppress(Unavailable):  # The books have been loaded afresh.
                    checkpoint, hashes = await self._writer.begin(write, snapshot)
                    async with self._shelf:
                        await self.worker.begin(shelve, draft, checkpoint, hashes)
                        self.ours = holdings.succession.sign(holdings.signer, checkpoint)
                        await self._tidy()

    async def keep_certifying(self) -> None:
        while True:
            await self._peers.news.until(self._verdict)
            async with self._shelf:
                if self.ours and (verdict := self._verdict()):
                    if verdict.checkpoint != self.ours.checkpoint:
                        raise DiskFault("a quorum have other books", Part.BOOKS, Part.CHECKPOINTS)
                    await self._rely_on(verdict)

    async def take_copy(self, signed: Signed, hashes: bytes) -> None:
        """Of the others' checkpoint, which is whole and synced in the disk's `copy`."""
        async with self._shelf:
            await self.worker.begin(shelve, self._holdings.disk.copy, signed.checkpoint, hashes)
            await self._rely_on(max(signed, self.certified, key=lambda it: it.height))

    def piece(self, guest: object, name: bytes, number: int) -> bytes | None:
        """In the worker's thread. A file is closed when its last reader is dropped."""
        checkpoint, reader = self.certified.checkpoint, self._readers.get(guest)
        if not reader or reader.hash != name:
            if not (self.has_file and name == checkpoint.hash):
                return None
            reader = Reader(checkpoint, self.file(checkpoint))
        reader.used_at_s = time.monotonic()
        self._readers[guest] = reader
        return reader.piece(number)

    def _verdict(self) -> Signed | None:
        """What a quorum have written for the height of ours."""
        camps = defaultdict[Checkpoint, dict[bytes, bytes]](dict)
        for each in [self.ours, *self._peers.checkpoints()] if self.ours else []:
            if self.ours and each.height == self.ours.height:
                camps[each.checkpoint] |= each.signatures
        found = (Signed(*each) for each in camps.items())
        return next(filter(self._holdings.succession.is_certified, found), None)

    async def _rely_on(self, signed: Signed) -> None:
        await self._holdings.rebase(signed)
        self.certified, self.has_file = signed, True
        log(CheckpointCertified(signed.height))
        await self._tidy()

    async def _tidy(self) -> None:
        def delete_the_rest() -> None:
            since_s = time.monotonic() - _READER_WAITS_S
            self._readers = {key: it for key, it in self._readers.items() if it.used_at_s > since_s}
            for file in self._folder.iterdir():
                if file.stem not in kept:
                    file.unlink(missing_ok=True)

        if self.ours and self.ours.height <= self.certified.height:
            self.ours = None
        disk = self._holdings.disk
        kept = [it.checkpoint.hash.hex() for it in (self.certified, self.ours) if it]
        kept += disk.draft.name, disk.copy.name
        self._peers.news.beat()
        self._holdings.progress.beat()
        await self.worker.begin(delete_the_rest)
