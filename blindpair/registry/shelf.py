"""Where a registry's votes lie in the ledger, each followed by its copies of the others' votes.

Only its owner can write a shelf. So a registry can take its own vote back, but not the copies.
Votes are nearly alike, so a copy mostly points into the vote before it, and is a fiftieth its size.
"""

import contextlib
from collections.abc import Collection, Mapping
from typing import NamedTuple

from msgspec import Raw

from blindpair.base.codec import Bytes32, Count, Decoder, Message, encode
from blindpair.base.errors import PeerFault, Unavailable
from blindpair.ledger import layout
from blindpair.ledger.store import ABSENT, Change, Entry, Store
from blindpair.protocol.config import MAX_REGISTRIES
from blindpair.registry.votes import MAX_VOTE_BYTES, Vote, vote_digest

_LENGTH_BYTES = 4
_PAGES_A_CALL = 4  # A larger block would keep the gateways' tickets waiting.


class Copy(Message):
    """Each field of a vote is a list. An item is encoded, or else a position in the shelf's own."""

    digest: Bytes32
    fields: tuple[tuple[Count | bytes, ...], ...]


_decode_copy: Decoder[Copy] = Decoder(Copy)
_decode_fields: Decoder[list[list[Raw]]] = Decoder(list[list[Raw]])


class _Slot(NamedTuple):
    key: str
    digest: bytes  # empty while a vote is being written
    version: int

    def page(self, number: int) -> str:
        return f"{self.key}/{number}"


class Shelf:
    """That of one registry's `operator`. A slot's key holds the digest of its vote.

    Every seat sends all that is read, so nothing is read that we have: neither our own vote, nor
    the pages that we are about to replace.
    """

    def __init__(self, store: Store, operator: str) -> None:
        self._store = store
        self._keys = [f"{layout.VOTES}{operator}:{slot}" for slot in range(layout.VOTE_SLOTS)]
        self._last = b"", b""  # the vote that we last put here, after its digest
        self._kept: tuple[bytes, set[bytes]] = b"", set()  # a vote of ours, and the copies after it

    async def get(self, digest: bytes, beside: bytes | None = None) -> bytes:
        """An encoded vote, or nothing. It is a copy if it lies `beside` another. Check it."""
        if digest == self._last[0]:
            return self._last[1]
        own, *copies = _records(await self._read(beside or digest))
        if beside in (None, digest):
            return own
        with contextlib.suppress(PeerFault):
            for copy in map(_decode_copy, copies):
                if copy.digest == digest:
                    return restored(copy, own)
        return b""

    async def put(self, vote: bytes, needed: Collection[bytes]) -> None:
        """In place of one whose digest is not `needed`."""
        digest, slots = vote_digest(vote), await self._slots()
        slot = min(slots, key=lambda it: (it.digest != digest, it.digest in needed))
        if slot.digest != digest or await self.get(digest) != vote:
            self._last, self._kept = (b"", b""), (b"", set())
            await self._write(slot._replace(digest=b""), digest, _record(vote))
        self._last = digest, vote

    async def keep(self, votes: Mapping[bytes, Vote], beside: bytes) -> None:
        """Add copies of these, by their digests, to those that follow our own among them."""
        kept = self._kept[1] if self._kept[0] == beside else {beside}
        if kept >= votes.keys():
            return
        slot = await self._slot_of(beside)
        if not (
            slot and beside in votes
        ):  # The ledger has been restored, and this epoch will fail.
            return
        own, others = encode(votes[beside]), (it for key, it in votes.items() if key != beside)
        copies = b"".join(_record(encode(copied(encode(each), own))) for each in others)
        await self._write(slot, beside, _record(own) + copies, len(own) // layout.PAGE_BYTES)
        self._kept = beside, {beside, *votes}

    async def _slots(self) -> list[_Slot]:
        return list(map(_slot_in, self._keys, await self._store.get_together(self._keys)))

    async def _slot_of(self, digest: bytes) -> _Slot | None:
        return next((each for each in await self._slots() if each.digest == digest), None)

    async def _read(self, digest: bytes) -> bytes:
        """A slot ends with its first page that is not full. Later ones are of an earlier vote."""
        pages = list[bytes]()
        if not (slot := await self._slot_of(digest)):
            return b""
        for first in range(0, layout.VOTE_PAGES, _PAGES_A_CALL):
            keys = [slot.page(at) for at in range(layout.VOTE_PAGES)[first:][:_PAGES_A_CALL]]
            for entry in await self._store.get_together(keys):
                pages.append(entry.value if entry else b"")
                if len(pages[-1]) < layout.PAGE_BYTES:
                    return b"".join(pages)
        return b"".join(pages)

    async def _write(self, slot: _Slot, digest: bytes, content: bytes, first_page: int = 0) -> None:
        """The last pages first, so that a reader finds either all that is added or none of it.

        Each call compares and rewrites the slot's key, so one that was held up cannot land on a
        later vote. The key gets the `digest` with the last.
        """
        size, version = layout.PAGE_BYTES, slot.version
        left = range(len(content) // size + 1)[first_page : layout.VOTE_PAGES]
        while left:
            left, now = left[:-_PAGES_A_CALL], left[-_PAGES_A_CALL:]
            pages = {slot.page(at): content[at * size : (at + 1) * size] for at in now}
            pages[slot.key] = slot.digest if left else digest
            if not await self._store.commit(Change({slot.key: version}, pages)):
                raise Unavailable("an earlier write to the shelf has just landed")
            if left:
                version = _slot_in(slot.key, await self._store.get(slot.key)).version


def _slot_in(key: str, entry: Entry | None) -> _Slot:
    return _Slot(key, entry.value, entry.version) if entry else _Slot(key, b"", ABSENT)


def copied(vote: bytes, own: bytes) -> Copy:
    fields = []
    for items, known in zip(_decode_fields(vote), _decode_fields(own), strict=True):
        positions = {bytes(item): at for at, item in enumerate(known)}
        fields.append(tuple(positions.get(item, item) for item in map(bytes, items)))
    return Copy(vote_digest(vote), tuple(fields))


def restored(copy: Copy, own: bytes) -> bytes:
    try:
        fields = [
            [known[item] if isinstance(item, int) else Raw(item) for item in items]
            for items, known in zip(copy.fields, _decode_fields(own), strict=True)
        ]
    except (IndexError, ValueError):
        raise PeerFault("the copy does not fit the vote that it follows") from None
    if sum(len(item) for items in fields for item in items) > MAX_VOTE_BYTES:
        raise PeerFault("the copy is larger than any vote")
    return encode(fields)


def _record(content: bytes) -> bytes:
    return len(content).to_bytes(_LENGTH_BYTES) + content


def _records(content: bytes) -> list[bytes]:
    """At least one, though it be empty."""
    records, end = list[bytes](), 0
    while end < len(content) and len(records) < MAX_REGISTRIES:
        start = end + _LENGTH_BYTES
        end = start + int.from_bytes(content[end:start])
        records.append(content[start:end])
    return records or [b""]
