"""A seat follows no roster. The registries show the books each amendment, and those check it."""

import asyncio
import contextlib

from blindpair.base.errors import BlindpairError
from blindpair.ledger.calls import Proof, Versions
from blindpair.ledger.store import Store
from blindpair.protocol.directory import Directory
from blindpair.protocol.roster import Roster

_LOOK_EVERY_S = 1.0


async def keep_informed(store: Store, directory: Directory, saved: Roster | None) -> None:
    """For a registry, which needs no place in the configuration yet.

    `saved` is the last roster on its disk. After a total stop there is no other at first. What the
    books know only grows, so they are asked only when we know more than they last did.
    """
    known = Versions(1, 1)
    while True:
        roster = directory.newest if directory.rosters else saved
        with contextlib.suppress(BlindpairError):
            known = await _inform(store, directory, roster, known)
        await asyncio.sleep(_LOOK_EVERY_S)


async def _inform(
    store: Store, directory: Directory, roster: Roster | None, known: Versions
) -> Versions:
    in_force = roster.config.version if roster else 1
    if directory.latest.version > known.latest or in_force > known.in_force:
        known = await store.amend(None)
    if directory.chain and directory.latest.version > known.latest:
        known = await store.amend(Proof(directory.chain, None))
    if roster and roster.signed.chain and in_force > known.in_force:
        known = await store.amend(Proof(roster.signed.chain, roster.signed.certificate))
    return known
