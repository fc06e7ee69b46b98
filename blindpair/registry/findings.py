"""Carries who is here over a restart, so that no epoch waits for thousands to be heard anew."""

import asyncio
import contextlib
from pathlib import Path

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import PeerFault
from blindpair.net.folder import write_if_room
from blindpair.registry.attendance import Attendance, Finding

_FILE = "findings"
_SAVE_EVERY_S = 15.0

_decode: Decoder[dict[bytes, Finding]] = Decoder(dict[bytes, Finding])


def load_findings(folder: Path, attendance: Attendance) -> None:
    """If the file is lost or damaged, we only have to hear and probe them first."""
    with contextlib.suppress(OSError, PeerFault):
        attendance.recalled = _decode((folder / _FILE).read_bytes())


async def keep_findings(folder: Path, attendance: Attendance) -> None:
    saved = b""
    while True:
        await asyncio.sleep(_SAVE_EVERY_S)
        if (encoded := encode(attendance.findings())) != saved:
            saved = encoded
            await asyncio.to_thread(write_if_room, folder / _FILE, saved, durable=False)
