"""Carries the last roster over an amendment, for the sake of its token keys above all.

The first epoch under an amendment goes on from the last before it. A registry that is new, or has
just restarted, can get that roster only from the others, so each leaves its newest in the ledger.
Without it they would begin again from the founding's keys, which would void every wallet.
"""

import asyncio
import contextlib
import math
import time
from pathlib import Path

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, PeerFault, Unavailable
from blindpair.ledger import layout
from blindpair.ledger.calls import CALL_TIMEOUT_S
from blindpair.ledger.store import ABSENT, Entry, Store
from blindpair.net.folder import Folder, read_file, write_atomically
from blindpair.net.logs import Event, log
from blindpair.protocol import rotation
from blindpair.protocol.directory import Directory
from blindpair.protocol.roster import (
    Publication,
    Roster,
    SignedRoster,
    decode_publication,
    decode_signed_roster,
)
from blindpair.protocol5.rosters import TokenKeys, token_keys_in
from blindpair.registry.archive import ROSTERS_FOLDER
from blindpair.registry.pages import READING_S


class HandoverUnreadable(Event):
    """Its writer is faulty, or runs a release whose rosters this one cannot read."""

    entry: str
    reason: str


class Handover:
    """`first_keys` is the file that says where the token keys begin, if no roster does."""

    def __init__(
        self, folder: Folder, store: Store, directory: Directory, first_keys: Path
    ) -> None:
        self._folder, self._store, self._directory = folder, store, directory
        self._first_keys = first_keys
        self._logged: dict[str, Entry] = {}
        self._enrolled_listing, self._enrolled = b"", set[bytes]()

    async def take(self) -> None:
        """Adopt the newest roster that any registry has left, and leave our own.

        Raises `Unavailable` rather than let the federation lose its token keys.
        """
        directory = self._directory
        if not directory.latest.previous:  # Until there is an amendment, nobody needs an old one.
            return
        entries = await self._store.list(layout.HANDOVERS, page_timeout_s=READING_S)
        old_keys: list[TokenKeys] = []
        for name, entry in sorted(entries.items(), key=lambda each: _place(each[1]), reverse=True):
            try:
                directory.add_roster(decode_signed_roster(entry.value))
            except PeerFault as fault:
                if keys := self._of_earlier_protocol(entry.value):
                    old_keys.append(keys)
                else:
                    self._log_once(name, entry, fault)
            else:
                directory.forget(time.time())  # It may be of any age, and gives nobody standing.
                break
        if directory.rosters:
            await self.leave()
        elif old_keys := old_keys + self._saved_before_upgrade():
            await self._begin_from(max(old_keys, key=lambda keys: keys.epoch).publication)
        elif len(entries) > len(directory.latest.registries) - directory.latest.majority:
            # More have left one than could be lying. Fewer must not be able to hold us up.
            raise Unavailable("no handover can be read")

    async def enrol(self, signed: SignedRoster) -> None:
        """Before we give a roster out. Replicas pay only machines that they have seen seated."""
        if (listing := signed.certificate.version.listing_digest) == self._enrolled_listing:
            return
        roster = Roster(self._directory.latest, signed)
        if not roster.seated <= self._enrolled:
            if not await self.leave(roster):
                raise Unavailable("our handover has just been replaced")
            self._enrolled = roster.seated
        self._enrolled_listing = listing

    async def leave(self, roster: Roster | None = None) -> bool:
        """Whether ours is now of that epoch, by default our newest, or of a later one.

        A roster under an amendment also shows a replica with an old disk that it is in force.
        """
        key, newest = layout.HANDOVERS + self._store.name, roster or self._directory.newest
        pages = 1 + len(newest.signed.listing) // layout.PAGE_BYTES
        with self._store.lane(pages * CALL_TIMEOUT_S) as store:
            entry = await store.get(key)
            if entry and newest.epoch <= _place(entry)[0] < math.inf:
                return True
            version = entry.version if entry else ABSENT
            return await store.compare_and_set(key, version, encode(newest.signed))

    def _of_earlier_protocol(self, data: bytes) -> TokenKeys | None:
        with contextlib.suppress(PeerFault):
            return token_keys_in(self._directory.latest, data)
        return None

    def _saved_before_upgrade(self) -> list[TokenKeys]:
        """The ledger may have lost its copies."""
        paths = (self._folder.path / ROSTERS_FOLDER).glob("*.roster")
        return list(filter(None, (self._of_earlier_protocol(path.read_bytes()) for path in paths)))

    async def _begin_from(self, publication: Publication) -> None:
        ours = Publication()
        with contextlib.suppress(BadInput):
            ours = decode_publication(read_file(self._first_keys))
        # A higher floor in the file is that of a restored ledger, which honours no key below it.
        if (publication := rotation.merged(publication, ours)) != ours:
            await asyncio.to_thread(write_atomically, self._first_keys, encode(publication))

    def _log_once(self, name: str, entry: Entry, fault: PeerFault) -> None:
        if self._logged.get(name) != entry:
            self._logged[name] = entry
            log(HandoverUnreadable(name, str(fault)))


def _place(entry: Entry) -> tuple[float, int]:
    """Its epoch and version. One that cannot be decoded might be the newest, so it counts so."""
    with contextlib.suppress(PeerFault):
        version = decode_signed_roster(entry.value).certificate.version
        return version.epoch, version.number
    return math.inf, 0
