"""Keeps a federation's progress on disk, and hands it back to registries that have lost it.

Every service and registry does so. A restore therefore needs only one of their disks to survive.
"""

import asyncio
import contextlib
import hashlib
from collections.abc import Iterable
from pathlib import Path

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError, PeerFault
from blindpair.model import catalogue
from blindpair.net.files import Files
from blindpair.net.folder import write_atomically
from blindpair.net.links import Link, Links
from blindpair.protocol import heartbeat
from blindpair.protocol.config import Config, Registry
from blindpair.protocol.directory import Directory
from blindpair.protocol.progress import Extent, Progress, Proofs, decode_proofs
from blindpair.protocol.roster import MAX_ROSTER_BYTES

PROGRESS_FILE = "progress"
_LOOK_EVERY_S = 1.0
_AGAIN_S = 5.0
_MOST_PROOF_BYTES = 3 * MAX_ROSTER_BYTES  # two rosters and a chain


class Keeper:
    def __init__(self, folder: Path, known: Config) -> None:
        self.progress, self.files = Progress(known), Files(folder)
        self._path = folder / PROGRESS_FILE
        self.progress.add(self._read())

    def save(self) -> None:
        """Raises `OSError`. Another process may have added to the file, so that is read first."""
        self.progress.add(saved := self._read())
        if (proofs := self.progress.proofs) != saved:
            write_atomically(self._path, encode(proofs))

    async def follow(self, directory: Directory) -> None:
        """If the disk refuses, we try again until it has all."""
        progress, saved = self.progress, Extent()
        while True:
            progress.follow(directory)
            if progress.extent != saved:
                progress.add(await asyncio.to_thread(self._read))
                extent, data = progress.extent, encode(progress.proofs)
                try:
                    await asyncio.to_thread(write_atomically, self._path, data)
                    saved = extent
                except OSError:
                    await asyncio.sleep(_AGAIN_S)
            await asyncio.sleep(_LOOK_EVERY_S)

    def needed_files(self) -> list[bytes]:
        """The hashes of those without which no registry can sit. Every bundle has the genesis's,
        and every release some models."""
        amended = (each for each in self.progress.configs if each.previous)
        named = (it for each in amended for it in each.files)
        shipped = catalogue.SHIPPED.values()
        return [each for each in dict.fromkeys(named) if each and each.hex() not in shipped]

    def held_files(self) -> dict[bytes, bytes]:
        """Those of them that we have, by their hashes."""
        found = ((digest, self.files.get(digest)) for digest in self.needed_files())
        return {digest: content for digest, content in found if content is not None}

    def take(self, proofs: Iterable[Proofs], files: Iterable[bytes] = ()) -> None:
        """Saves whatever of them is sound and news. Raises `OSError`."""
        for each in proofs:
            self.progress.add(each)
        lacking = set(self.needed_files()) - self.held_files().keys()
        for content in files:
            if hashlib.sha256(content).digest() in lacking:
                self.files.add(content)
        self.save()

    async def keep_offering(self, links: Links, registry: Registry) -> None:
        """Run it anew with each link to that registry, which may have lost its disk in between."""
        offered = Extent()
        while True:
            if (extent := self.progress.extent) != offered:
                try:
                    with await links.dial(registry.address, registry.key) as link:
                        await self._offer(link, extent)
                    offered = extent
                except BlindpairError:
                    await asyncio.sleep(_AGAIN_S)
            await asyncio.sleep(_LOOK_EVERY_S)

    async def take_offer(self, link: Link, offered: Extent) -> None:
        """The registry's side: it asks for whatever it lacks."""
        if offered.adds_to(self.progress.extent):
            link.post(encode(heartbeat.Newest()))
            self.progress.add(decode_proofs(await link.receive(max_bytes=_MOST_PROOF_BYTES)))
        for digest in self.needed_files():
            if await asyncio.to_thread(self.files.get, digest) is None:
                await self.download(link, digest)
        link.post(encode(heartbeat.Offer(self.progress.extent)))

    async def download(self, link: Link, digest: bytes) -> None:
        """Keeps that file, if the peer has it and our disk has room."""
        link.post(encode(heartbeat.Download(digest)))
        content = await link.receive(max_bytes=heartbeat.MAX_FILE_BYTES)
        if hashlib.sha256(content).digest() == digest:
            with contextlib.suppress(OSError):
                await asyncio.to_thread(self.files.add, content)

    async def _offer(self, link: Link, extent: Extent) -> None:
        """Each thing goes once, so that a registry cannot keep us sending."""
        link.post(encode(heartbeat.Offer(extent)))
        unasked = {heartbeat.Newest(), *map(heartbeat.Download, self.needed_files())}
        while True:
            frame = await link.receive(max_bytes=heartbeat.MAX_REQUEST_BYTES)
            match request := heartbeat.decode_request(frame):
                case heartbeat.Newest() if request in unasked:
                    await link.send(encode(self.progress.proofs))
                case heartbeat.Download(digest):
                    is_due = request in unasked
                    content = await asyncio.to_thread(self.files.get, digest) if is_due else None
                    await link.send(content or b"")
                    await asyncio.sleep(0 if is_due else _LOOK_EVERY_S)
                case _:
                    return
            unasked.discard(request)

    def _read(self) -> Proofs:
        """A damaged file counts as missing, since the registries have it all."""
        with contextlib.suppress(OSError, PeerFault):
            return decode_proofs(self._path.read_bytes())
        return Proofs()
