"""Spreads the latest amendment among the registries.

A group publishes one by putting it in its own registry's folder. Each registry copies the latest
chain that it can find between its folder and its own key in the ledger, so losing either loses
nothing.
"""

import asyncio
import contextlib
from functools import partial
from pathlib import Path

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault, Unavailable
from blindpair.ledger import layout
from blindpair.ledger.lookout import Lookout
from blindpair.ledger.store import ABSENT, Entry, Store
from blindpair.net.folder import write_if_room
from blindpair.protocol.amendments import decode_chain
from blindpair.protocol.directory import Directory
from blindpair.protocol.roster import Publication
from blindpair.registry.handover import Handover
from blindpair.registry.news import News
from blindpair.registry.pages import READING_S

CHAIN_FILE = "chain"
_EVERY_S = 1.0


async def spread(
    folder: Path,
    store: Store,
    directory: Directory,
    handover: Handover,
    news: News,
) -> None:
    path = folder / CHAIN_FILE

    def is_behind(encoded: bytes) -> bool:
        """Takes in one copy, and says whether ours should replace it."""
        version, before = 0, directory.chain
        with contextlib.suppress(PeerFault):
            version = directory.add_chain(decode_chain(encoded)).version
        if directory.chain is not before:
            news.announce()
        return directory.chain is not None and version < directory.latest.version

    seen: dict[str, Entry] = {}
    read = partial(store.list, layout.CHAINS, page_timeout_s=READING_S)
    chains = Lookout(store, read, prefixes=[layout.CHAINS])
    handed_version, handed_keys = 1, Publication()
    while True:
        if is_behind(path.read_bytes() if path.exists() else b""):
            await asyncio.to_thread(write_if_room, path, encode(directory.chain))
        with contextlib.suppress(Unavailable):
            entries = await chains.read(is_quiet=not news.wants_reading)
            news.note_reading()
            for name, other in entries.items():
                if seen.get(name) != other:
                    is_behind(other.value)
            seen, entry = entries, entries.get(key := layout.CHAINS + store.name)
            if is_behind(entry.value if entry else b""):
                handed_keys = Publication()  # The ledger may be new, and its books need the keys.
                version = entry.version if entry else ABSENT
                chains.close()
                await store.compare_and_set(key, version, encode(directory.chain))
            # An amendment may come while we are down, and must find the token keys that are in use.
            keys = directory.newest.listing.publication if directory.rosters else handed_keys
            if keys != handed_keys and await handover.leave():
                handed_keys = keys
            if handed_version < (latest := directory.latest.version):
                is_in_force = _is_in_force(directory)
                await handover.take()
                handed_version = latest if is_in_force else handed_version
        await asyncio.sleep(_EVERY_S)


def _is_in_force(directory: Directory) -> bool:
    return bool(directory.rosters) and directory.config == directory.latest
