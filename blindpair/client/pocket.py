"""Room beside a wallet that is taken in advance, for tokens that come back when the disk is full.

The wallet's own file is replaced whole, which needs free room. This one is written in place.
"""

import contextlib
import os
from pathlib import Path

from blindpair.base.codec import encode
from blindpair.client.remains import credits_in
from blindpair.net.folder import write_atomically
from blindpair.protocol.privacy_pass import Credit

_BYTES = 2**16  # for two tokens of each question that an agent takes at once


class Pocket:
    """Change it only under the wallet's lock."""

    def __init__(self, wallet: Path) -> None:
        self.path = wallet.with_suffix(".pocket")

    def read(self) -> tuple[Credit, ...]:
        with contextlib.suppress(FileNotFoundError):
            return credits_in(self.path.read_bytes())
        return ()

    def add(self, returned: tuple[Credit, ...]) -> None:
        data = encode(tuple(dict.fromkeys((*returned, *self.read()))))
        with self.path.open("r+b") as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())

    def empty(self) -> None:
        """It keeps no trace of its tokens. If it has no room yet, it takes that if it can."""
        if not self.path.exists():
            with contextlib.suppress(OSError):
                write_atomically(self.path, bytes(_BYTES), durable=False)
        elif used := len(self.path.read_bytes().rstrip(b"\0")):
            with self.path.open("r+b") as file:
                file.write(bytes(used))
                file.flush()
                with contextlib.suppress(OSError):  # Every process sees it empty all the same.
                    os.fsync(file.fileno())
