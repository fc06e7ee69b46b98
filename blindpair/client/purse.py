"""Where a wallet keeps its tokens: in memory, or in a private file that processes share."""

import asyncio
import fcntl
import os
from collections.abc import AsyncIterator
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from pathlib import Path
from typing import Protocol

from blindpair.base.codec import Count, Decoder, Message, encode
from blindpair.base.errors import BadInput, Unavailable
from blindpair.net.folder import write_atomically
from blindpair.protocol.privacy_pass import Credit, Draw

_LOCK_WAIT_S = 60.0
_LOCK_POLL_S = 0.01


class Contents(Message):
    credits: tuple[Credit, ...] = ()
    pending: Draw | None = None  # it may have been paid for, and we lack its tokens
    key_epoch: Count = 0  # the latest that was drawn under


_decode_contents: Decoder[Contents] = Decoder(Contents, BadInput)


class Purse(Protocol):
    def read(self) -> Contents: ...

    def write(self, contents: Contents) -> None:
        """All or nothing, and only under the "edit" lock."""

    def lock(self, purpose: str) -> AbstractAsyncContextManager[None]:
        """One holder at a time for each purpose."""


class MemoryPurse:
    def __init__(self) -> None:
        self._contents = Contents()
        self._locks: dict[str, asyncio.Lock] = {}

    def read(self) -> Contents:
        return self._contents

    def write(self, contents: Contents) -> None:
        self._contents = contents

    def lock(self, purpose: str) -> AbstractAsyncContextManager[None]:
        return self._locks.setdefault(purpose, asyncio.Lock())


class FilePurse:
    def __init__(self, path: Path) -> None:
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._path = path

    def read(self) -> Contents:
        try:
            return _decode_contents(self._path.read_bytes())
        except FileNotFoundError:
            return Contents()
        except BadInput:
            raise BadInput(f"the wallet {self._path} is damaged; move it aside") from None

    def write(self, contents: Contents) -> None:
        write_atomically(self._path, encode(contents))

    @asynccontextmanager
    async def lock(self, purpose: str) -> AsyncIterator[None]:
        """The kernel releases it if the holder dies, so no lock is ever left behind."""
        descriptor = os.open(f"{self._path}.{purpose}.lock", os.O_CREAT | os.O_RDWR, 0o600)
        try:
            await _acquire(descriptor)
            yield
        finally:
            os.close(descriptor)


async def _acquire(descriptor: int) -> None:
    for _ in range(int(_LOCK_WAIT_S / _LOCK_POLL_S)):
        try:
            return fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            await asyncio.sleep(_LOCK_POLL_S)
    raise Unavailable("another process is keeping the wallet locked")
