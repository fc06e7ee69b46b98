"""A registry's part in rotation: it counts the issuers' votes, and proposes the next token keys."""

import asyncio
import contextlib

from blindpair.base.errors import Unavailable
from blindpair.ledger.store import Store
from blindpair.protocol import rotation
from blindpair.protocol.directory import Directory
from blindpair.protocol.roster import Publication

_COUNT_EVERY_S = 1.0


class Tally:
    def __init__(self, store: Store, directory: Directory) -> None:
        self._store, self._directory = store, directory
        self._successors: dict[Publication, Publication] = {}  # of the newest roster's alone

    def following(self, present: Publication) -> Publication:
        """What the next epoch should publish."""
        return self._successors.get(present, present)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(_COUNT_EVERY_S)
            with contextlib.suppress(Unavailable):
                self._successors = await self._count()

    async def _count(self) -> dict[Publication, Publication]:
        roster = self._directory.newest
        if rotation.due_key_epoch(roster) is None:
            return {}
        entries = (await self._store.list(rotation.BALLOTS)).values()
        ballots = rotation.open_ballots(roster, (entry.value for entry in entries))
        return {roster.listing.publication: rotation.rotated(roster, ballots)}
