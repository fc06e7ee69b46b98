"""Sets of signed messages in the ledger. Each registry has a few pages there, which no other can
write. So a liar can erase nothing, and all that it can make the others read is those pages.
"""

import asyncio
import contextlib
import itertools
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from typing import Annotated

import msgspec

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import PeerFault
from blindpair.base.hashing import digest
from blindpair.ledger import layout
from blindpair.ledger.store import ABSENT, Store

READING_S = 20.0  # for one reply, which a liar can make as large as a roster
_MOST_ITEMS = 256  # on a page, since each costs its readers a signature check
_FRAMING_BYTES = 5  # of an item
# Each new item rewrites a page. A flood of them must leave a registry's share to its rosters.
_BYTES_PER_S = 1 << 20
_UNPACED_BYTES = 1 << 12

_decode_page: Decoder[tuple[bytes, ...]] = Decoder(
    Annotated[tuple[bytes, ...], msgspec.Meta(max_length=_MOST_ITEMS)]
)


class Pages:
    """An item stays while `is_kept`, even if we have lost our disk and no longer know it."""

    def __init__(self, store: Store, prefix: str, is_kept: Callable[[bytes], bool]) -> None:
        self._store, self._prefix, self._is_kept = store, prefix, is_kept
        self._own: dict[str, tuple[bytes, ...]] = {}  # as we last saw them

    async def read(self) -> list[bytes]:
        """Those of every registry that there has been, each once, and unchecked."""
        entries = await self._store.list(self._prefix, page_timeout_s=READING_S)
        pages = {key: items_of(entry.value) for key, entry in entries.items()}
        ours = self._prefix + self._store.name
        self._own = {key: items for key, items in pages.items() if key.startswith(ours)}
        return list(dict.fromkeys(item for items in pages.values() for item in items))

    async def add(self, items: Iterable[bytes]) -> None:
        """If all the pages are full, those that come first have the room."""
        wanted: defaultdict[str, list[bytes]] = defaultdict(list)
        for number, item in _placed(items):
            wanted[f"{self._prefix}{self._store.name}/{number}"].append(item)
        for key in sorted({*wanted, *self._own}):
            while (page := self._merged(key, wanted[key])) != self._own.get(key, ()):
                entry = await self._store.get(key)
                self._own[key] = items_of(entry.value) if entry else ()
                page, version = self._merged(key, wanted[key]), entry.version if entry else ABSENT
                if await self._store.compare_and_set(key, version, encoded := encode(page)):
                    self._own[key] = page
                if len(encoded) > _UNPACED_BYTES:
                    await asyncio.sleep(len(encoded) / _BYTES_PER_S)

    def _merged(self, key: str, wanted: list[bytes]) -> tuple[bytes, ...]:
        kept = filter(self._is_kept, self._own.get(key, ()))
        return tuple(sorted(_fitting(dict.fromkeys((*wanted, *kept)))))


async def read_all(store: Store, prefix: str) -> list[bytes]:
    """For one who has no pages of its own."""
    return await Pages(store, prefix, is_kept=bool).read()


def items_of(page: bytes) -> tuple[bytes, ...]:
    with contextlib.suppress(PeerFault):
        return _decode_page(page)
    return ()


def _placed(items: Iterable[bytes]) -> Iterator[tuple[int, bytes]]:
    """Each on the first page with room, from one that its hash names. A signer can aim for that."""
    rooms = [(layout.PAGE_BYTES, _MOST_ITEMS)] * layout.PAGES
    for item in items:
        size, first = len(item) + _FRAMING_BYTES, digest("ledger page", item)[0] % layout.PAGES
        for number in itertools.chain(range(first, layout.PAGES), range(first)):
            room_bytes, places = rooms[number]
            if places and size <= room_bytes:
                rooms[number] = room_bytes - size, places - 1
                yield number, item
                break


def _fitting(items: Iterable[bytes]) -> Iterator[bytes]:
    room_bytes, count = layout.PAGE_BYTES, 0
    for item in items:
        if count < _MOST_ITEMS and len(item) + _FRAMING_BYTES <= room_bytes:
            room_bytes, count = room_bytes - len(item) - _FRAMING_BYTES, count + 1
            yield item
