"""Spreads the latest amendment among the registries.

A group publishes one by putting it in its own registry's folder. Each registry copies the latest
chain that it can find between its folder and the ledger, so losing either loses nothing.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable
from pathlib import Path

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault, Unavailable
from blindpair.ledger.store import ABSENT, Store
from blindpair.net.folder import write_if_room
from blindpair.protocol.amendments import decode_chain
from blindpair.protocol.directory import Directory
from blindpair.protocol.roster import decode_signed_roster

CHAIN_FILE = "chain"
_LEDGER_KEY = "registry/chain"
_HANDOVER_KEY = "registry/handover"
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

    while True:
        if is_behind(path.read_bytes() if path.exists() else b""):
            await asyncio.to_thread(write_if_room, path, encode(directory.chain))
        with contextlib.suppress(Unavailable):
            entry = await store.get(_LEDGER_KEY)
            if is_behind(entry.value if entry else b""):
                version = entry.version if entry else ABSENT
                await store.compare_and_set(_LEDGER_KEY, version, encode(directory.chain))
            if directory.latest.previous and not _is_in_force(directory):
                await hand_over(store, directory)
        await asyncio.sleep(_EVERY_S)


def _is_in_force(directory: Directory) -> bool:
    return bool(directory.rosters) and directory.config == directory.latest


async def hand_over(store: Store, directory: Directory) -> None:
    """The first epoch under an amendment carries on from the last before it: from its token keys,
    for instance. A registry that is new, or has just restarted, can get that only from the others.
    """
    entry, epoch = await store.get(_HANDOVER_KEY), 0
    with contextlib.suppress(PeerFault):
        signed = decode_signed_roster(entry.value if entry else b"")
        directory.add_roster(signed)
        directory.forget(time.time())  # It may be of any age, and must give nobody standing.
        epoch = signed.certificate.version.epoch
    if directory.rosters and epoch < directory.newest.epoch:
        version = entry.version if entry else ABSENT
        await store.compare_and_set(_HANDOVER_KEY, version, encode(directory.newest.signed))
