"""The notices that never lapse, on disk: verdicts, withdrawals and mirrors' evictions."""

import asyncio
import contextlib
import time
from pathlib import Path

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import PeerFault
from blindpair.net.folder import Folder, write_atomically
from blindpair.protocol.directory import Directory
from blindpair.protocol.notices import Lasting, MirrorEviction, Verdict, check_past_verdict

decode_notice: Decoder[Lasting] = Decoder(Lasting)
_LOOK_EVERY_S = 1.0


class SavedNotices:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._names: set[bytes] = set()  # of those that we know to be on the disk

    def read(self) -> list[Lasting]:
        """Unchecked. A file that is damaged or unreadable must not hide the others."""
        found = []
        for path in sorted((*self._folder.glob("*.verdict"), *self._folder.glob("*.mirror"))):
            with contextlib.suppress(PeerFault, OSError):
                found.append(decode_notice(path.read_bytes()))
        return found

    def load_into(self, directory: Directory) -> None:
        for notice in self.read():
            with contextlib.suppress(PeerFault):
                if isinstance(notice, Verdict):  # We checked it while its judges were in office.
                    check_past_verdict(directory.latest, notice)
                    directory.uphold(notice)
                else:
                    directory.add_notice(notice, time.time())
                self._names.add(notice.name)

    async def save(self, notice: Lasting) -> bool:
        """Whether the disk has it now."""
        if notice.name not in self._names:
            with contextlib.suppress(OSError):
                await asyncio.to_thread(self._write, notice)
                self._names.add(notice.name)
        return notice.name in self._names

    async def follow(self, directory: Directory) -> None:
        """If the disk refuses, we try again until it has all."""
        while True:
            for notice in (each for each in directory.lasting if each.name not in self._names):
                if not await self.save(notice):
                    break
            await asyncio.sleep(_LOOK_EVERY_S)

    def _write(self, notice: Lasting) -> None:
        kind = "mirror" if isinstance(notice, MirrorEviction) else "verdict"
        write_atomically(Folder(self._folder).path / f"{notice.name.hex()}.{kind}", encode(notice))
