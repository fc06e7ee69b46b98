"""Where a registry's votes lie in the ledger, each followed by its copies of the others' votes.

Only its owner can write a shelf. So a registry can take its own vote back, but not the copies.
Votes are nearly alike, so a copy mostly points into the vote before it, and is a fiftieth its size.
"""

import contextlib
from collections.abc import Collection, Mapping

from msgspec import Raw

from blindpair.base.codec import Bytes32, Count, Decoder, Message, encode
from blindpair.base.errors import PeerFault, Unavailable
from blindpair.ledger import layout
from blindpair.ledger.store import ABSENT, Store
from blindpair.protocol.config import MAX_REGISTRIES
from blindpair.registry.votes import MAX_VOTE_BYTES, Vote, vote_digest

_LENGTH_BYTES = 4


class Copy(Message):
    """Each field of a vote is a list. An item is encoded, or else a position in the shelf's own."""

    digest: Bytes32
    fields: tuple[tuple[Count | bytes, ...], ...]


_decode_copy: Decoder[Copy] = Decoder(Copy)
_decode_fields: Decoder[list[list[Raw]]] = Decoder(list[list[Raw]])


class Shelf:
    """That of one registry's `operator`. A slot's key holds the digest of its vote."""

    def __init__(self, store: Store, operator: str) -> None:
        self._store = store
        self._keys = [f"{layout.VOTES}{operator}:{slot}" for slot in range(layout.VOTE_SLOTS)]
        self._kept: tuple[bytes, set[bytes]] = b"", set()  # a vote of ours, and the copies after it

    async def get(self, digest: bytes, beside: bytes | None = None) -> bytes:
        """An encoded vote, or nothing. It is a copy if it lies `beside` another. Check it."""
        _, content = await self._read(beside or digest)
        own, *copies = _records(content)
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
        if digest in slots.values() and await self.get(digest) == vote:
            return
        slot = min(slots, key=lambda key: (slots[key] != digest, slots[key] in needed))
        self._kept = b"", set()
        await self._write(slot, _record(vote), 0)
        await self._set(slot, digest)

    async def keep(self, votes: Mapping[bytes, Vote], beside: bytes) -> None:
        """Add copies of these, by their digests, to those that follow a vote of our own."""
        kept = self._kept[1] if self._kept[0] == beside else {beside}
        if kept >= votes.keys():
            return
        slot, content = await self._read(beside)
        own, *_ = _records(content)
        if vote_digest(own) != beside:  # The ledger has been restored, and this epoch will fail.
            return
        others = (encode(vote) for digest, vote in votes.items() if digest != beside)
        copies = b"".join(_record(encode(copied(each, own))) for each in others)
        await self._write(slot, _record(own) + copies, len(own) // layout.PAGE_BYTES)
        self._kept = beside, {beside, *votes}

    async def _slots(self) -> dict[str, bytes]:
        entries = zip(self._keys, await self._store.get_together(self._keys), strict=True)
        return {key: entry.value if entry else b"" for key, entry in entries}

    async def _read(self, digest: bytes) -> tuple[str, bytes]:
        """A slot ends with its first page that is not full. Later ones are of an earlier vote."""
        slot = next((key for key, held in (await self._slots()).items() if held == digest), "")
        entries, pages = await self._store.list(slot + "/") if slot else {}, list[bytes]()
        for number in range(layout.VOTE_PAGES):
            pages.append(entry.value if (entry := entries.get(f"{slot}/{number}")) else b"")
            if len(pages[-1]) < layout.PAGE_BYTES:
                break
        return slot, b"".join(pages)

    async def _write(self, slot: str, content: bytes, first_page: int) -> None:
        """The last page first, so that a reader finds either all that is added or none of it."""
        size = layout.PAGE_BYTES
        for number in reversed(range(len(content) // size + 1)[first_page : layout.VOTE_PAGES]):
            await self._set(f"{slot}/{number}", content[number * size : (number + 1) * size])

    async def _set(self, key: str, value: bytes) -> None:
        """It compares, so that a write that was held up cannot land on a later vote."""
        [entry] = await self._store.get_together([key])
        if not await self._store.compare_and_set(key, entry.version if entry else ABSENT, value):
            raise Unavailable("an earlier write to the shelf has just landed")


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
