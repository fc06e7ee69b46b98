"""A registry that was wiped, rewound or cut off fetches the earlier rosters from the others.

A question keeps the epoch in which it began, so a dispute may need any roster that is still
honoured, and the ledger has only the newest. A majority has signed each, so one sender will do.
We choose the epoch, so that a liar cannot have a roster honoured again whose time is over.
"""

import asyncio
import contextlib
from collections.abc import Callable

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import BlindpairError
from blindpair.base.signing import Signer
from blindpair.net.links import Links
from blindpair.protocol import heartbeat
from blindpair.protocol.config import Registry
from blindpair.protocol.directory import MAX_EPOCHS, Directory

_ASKING_S = 3.0
_AGAIN_S = 1.0

_decode_fetched: Decoder[heartbeat.Fetched] = Decoder(heartbeat.Fetched)


def missed_epochs(directory: Directory) -> list[int]:
    """Those that `Directory.forget` would keep. An amendment skips an unknown number of epochs,
    so the last one before it cannot be named."""
    rosters = directory.rosters
    return [
        roster.epoch - 1
        for roster in reversed(rosters.values())
        if roster.epoch - 1 not in rosters
        and roster.epoch - 1 in roster.config.epochs
        and directory.newest.listing.starts_at_s - roster.listing.starts_at_s
        < 2 * roster.config.rules.deadline_s
        and len(rosters) < MAX_EPOCHS
    ]


class MissedRosters:
    def __init__(self, signer: Signer, directory: Directory, on_added: Callable[[], None]) -> None:
        self._key, self._directory, self._on_added = signer.public, directory, on_added
        self._links = Links(signer)  # Once only: it needs room on disk.
        # Until the ledger has shown the newest roster, ours may be a handover of any age.
        self.knows_newest = asyncio.Event()

    async def run(self) -> None:
        await self.knows_newest.wait()
        while True:
            registries = self._directory.config.registries
            others = [each for each in registries if each.key != self._key]
            await asyncio.gather(*map(self._fetch_from, others))
            await asyncio.sleep(_AGAIN_S)

    async def _fetch_from(self, registry: Registry) -> None:
        """Each roster can show that the one before it is missing too."""
        asked: set[int] = set()
        with contextlib.suppress(BlindpairError):
            while missed := set(missed_epochs(self._directory)) - asked:
                asked.add(epoch := max(missed))
                await self._fetch(registry, epoch)

    async def _fetch(self, registry: Registry, epoch: int) -> None:
        with await self._links.dial(registry.address, registry.key, _ASKING_S) as link:
            link.post(encode(heartbeat.Fetch(epoch)))
            reply = await link.receive(_ASKING_S)
        signed = _decode_fetched(reply).roster
        is_missed = epoch in missed_epochs(self._directory)  # Another may have answered first.
        if signed and signed.certificate.version.epoch == epoch and is_missed:
            self._directory.add_roster(signed)
            self._on_added()
