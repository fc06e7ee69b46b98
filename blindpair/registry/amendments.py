"""Spreads the latest amendment among the registries.

A group publishes one by putting it in its own registry's folder. Each registry copies the latest
chain that it can find between its folder and its own key in the ledger, so losing either loses
nothing.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable
from pathlib import Path

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault, Unavailable
from blindpair.ledger import layout
from blindpair.ledger.store import ABSENT, Entry, Store
from blindpair.net.folder import write_if_room
from blindpair.protocol.amendments import decode_chain
from blindpair.protocol.directory import Directory
from blindpair.protocol.roster import SignedRoster, decode_signed_roster
from blindpair.registry.pages import READING_S

CHAIN_FILE = "chain"
_EVERY_S = 1.0


async def spread(
    folder: Path, store: Store, directory: Directory, announce: Callable[[], None]
) -> None:
    path = folder / CHAIN_FILE

    def is_behind(encoded: bytes) -> bool:
        """Takes in one copy, and says whether ours should replace it."""
        version, before = 0, directory.chain
        with contextlib.suppress(PeerFault):
            version = directory.add_chain(decode_chain(encoded)).version
        if directory.chain is not before:
            announce()
        return directory.chain is not None and version < directory.latest.version

    seen: dict[str, Entry] = {}
    handed_version = 1
    while True:
        if is_behind(path.read_bytes() if path.exists() else b""):
            await asyncio.to_thread(write_if_room, path, encode(directory.chain))
        with contextlib.suppress(Unavailable):
            entries = await store.list(layout.CHAINS, page_timeout_s=READING_S)
            for name, other in entries.items():
                if seen.get(name) != other:
                    is_behind(other.value)
            seen, entry = entries, entries.get(key := layout.CHAINS + store.name)
            if is_behind(entry.value if entry else b""):
                version = entry.version if entry else ABSENT
                await store.compare_and_set(key, version, encode(directory.chain))
            if handed_version < (latest := directory.latest.version):
                is_in_force = _is_in_force(directory)
                await hand_over(store, directory)
                handed_version = latest if is_in_force else handed_version
        await asyncio.sleep(_EVERY_S)


def _is_in_force(directory: Directory) -> bool:
    return bool(directory.rosters) and directory.config == directory.latest


async def hand_over(store: Store, directory: Directory) -> None:
    """The first epoch under an amendment carries on from the last before it: from its token keys,
    for instance. A registry that is new, or has just restarted, can get that only from the others.

    A roster under the amendment then shows a replica with an old disk that it is in force.
    """
    entries = await store.list(layout.HANDOVERS, page_timeout_s=READING_S)
    copies: dict[str, SignedRoster] = {}
    for key, entry in entries.items():
        with contextlib.suppress(PeerFault):
            copies[key] = decode_signed_roster(entry.value)
    for signed in sorted(copies.values(), key=_place, reverse=True):
        with contextlib.suppress(PeerFault):
            directory.add_roster(signed)
            directory.forget(time.time())  # It may be of any age, and must give nobody standing.
            break
    key = layout.HANDOVERS + store.name
    epoch = _place(copies[key])[0] if key in copies else 0
    if directory.rosters and epoch < directory.newest.epoch:
        version = entries[key].version if key in entries else ABSENT
        await store.compare_and_set(key, version, encode(directory.newest.signed))


def _place(signed: SignedRoster) -> tuple[int, int]:
    return signed.certificate.version.epoch, signed.certificate.version.number
