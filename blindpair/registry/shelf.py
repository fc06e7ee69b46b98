"""Keeps recent rosters on our disk: the ledger has only the newest, and none during a draw.

Without them, no question from such an epoch could go on after every registry had restarted.
"""

import asyncio
import contextlib
import time

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.net.folder import Folder, write_atomically
from blindpair.protocol.directory import Directory
from blindpair.protocol.roster import decode_signed_roster


class Shelf:
    def __init__(self, folder: Folder, directory: Directory) -> None:
        self._path, self._directory = Folder(folder.path / "rosters").path, directory
        self._epochs: list[int] = []

    def _restore(self) -> None:
        """Only once the newest is known, so that an old disk is never taken for the present."""
        for path in self._path.glob("*.roster"):
            with contextlib.suppress(PeerFault, OSError):
                signed = decode_signed_roster(path.read_bytes())
                if signed.certificate.version.epoch < self._directory.newest.epoch:
                    self._directory.add_roster(signed)
        self._directory.forget(time.time())

    async def keep(self) -> None:
        """Each is written as its epoch begins, and again with its removals when that has ended."""
        if self._directory.rosters and not self._epochs:
            self._restore()
        rosters = self._directory.rosters
        if list(rosters) != self._epochs:
            self._epochs = list(rosters)
            files = {f"{epoch}.roster": encode(each.signed) for epoch, each in rosters.items()}
            with contextlib.suppress(OSError):  # a full disk must not stop the registry
                await asyncio.to_thread(self._write, files)

    def _write(self, files: dict[str, bytes]) -> None:
        for path in list(self._path.iterdir()):
            if path.name not in files:
                path.unlink()
        for name, content in files.items():
            path = self._path / name
            if not path.exists() or path.read_bytes() != content:
                write_atomically(path, content)
