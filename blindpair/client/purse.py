"""Where a wallet keeps its tokens: in a private file that processes share, or in memory.

The file is touched only from other threads. The event loop also sends the polls, and one that a
slow disk made late would show a relay when a token was taken, and so when a question set off.
"""

import asyncio
import contextlib
import fcntl
import os
import tempfile
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Collection
from pathlib import Path
from typing import Self, TypeVar

from msgspec.structs import replace

from blindpair.base.codec import Count, Decoder, Message, encode
from blindpair.base.errors import BadInput, Unavailable
from blindpair.client.pocket import Pocket
from blindpair.client.remains import credits_in, draws_in
from blindpair.net.folder import remove_drafts, write_atomically
from blindpair.protocol.privacy_pass import Credit, Draw

T = TypeVar("T")

_LOCK_WAIT_S = 60.0
_LOCK_POLL_S = 0.01


class BadFolder(BadInput):
    """No question can be asked until the person mends the client's folder."""


class Contents(Message):
    credits: tuple[Credit, ...] = ()
    pending: Draw | None = None  # it may have been paid for, and we lack its tokens
    key_epoch: Count = 0  # the highest that was drawn under
    set_aside: tuple[Draw, ...] = ()
    # Ids among `credits`. A lying gateway may have charged one that was given back.
    given_back: frozenset[bytes] = frozenset()
    copied: frozenset[bytes] = frozenset()  # held when the file proved to be a copy
    # By the id of each key that a token or a draw is under, a number that the key's cannot pass.
    key_epochs: dict[bytes, Count] = {}  # noqa: RUF012 (msgspec copies it)
    most_held: Count = 0  # at once, since a token last expired unused

    def without(self, taken: Collection[Credit]) -> Self:
        """The file keeps no trace of them, since a token names a question."""
        ids = {each.token.id for each in taken}
        kept = tuple(it for it in self.credits if it not in taken)
        return replace(
            self, credits=kept, given_back=self.given_back - ids, copied=self.copied - ids
        )

    def with_returned(self, returned: Collection[Credit]) -> Self:
        held = (*returned, *(it for it in self.credits if it not in returned))
        given_back = self.given_back | {each.token.id for each in returned}
        return replace(self, credits=held, given_back=given_back)


_decode_contents: Decoder[Contents] = Decoder(Contents, BadInput)


def _contents_in(data: bytes) -> Contents:
    """If its structure is damaged, all that was paid for and is still whole."""
    try:
        return _decode_contents(data)
    except BadInput:
        left = Contents(credits_in(data), set_aside=tuple(draws_in(data)))
        if left == Contents():
            raise
        return left


class Purse:
    def __init__(self, path: Path | None) -> None:
        self._path = path
        self._contents = Contents()  # if there is no file
        self._locks = defaultdict[str, asyncio.Lock](asyncio.Lock)
        self.unsaved: tuple[Credit, ...] = ()

    def put_back(self, credit: Credit) -> None:
        """It cannot fail, as a write can. The token counts at once, and the next edit saves it."""
        self.unsaved = (credit, *(it for it in self.unsaved if it != credit))

    def read(self) -> Contents:
        """What is saved. It waits for the disk."""
        try:
            return _contents_in(self._path.read_bytes()) if self._path else self._contents
        except FileNotFoundError:
            return Contents()
        except BadInput:
            assert self._path
            damaged = self._path.absolute()
            raise BadFolder(f"the wallet {damaged} is damaged; move it aside") from None

    async def look(self) -> Contents:
        async with self._locks["edit"]:
            saved = await self._off_the_loop(lambda: self._with_pocket(self.read()))
            return saved.with_returned(self.unsaved)

    def _with_pocket(self, contents: Contents) -> Contents:
        return contents.with_returned(Pocket(self._path).read()) if self._path else contents

    async def save(self) -> None:
        """What was put back, even on a full disk."""
        try:
            await self.edit(lambda contents: contents)
        except OSError:
            assert self._path
            async with self.lock("edit"):
                returned, pocket = self.unsaved, Pocket(self._path)
                await self._off_the_loop(lambda: pocket.add(returned))
                self.unsaved = tuple(it for it in self.unsaved if it not in returned)

    async def edit(self, change: Callable[[Contents], Contents]) -> Contents:
        """All or nothing. Returns what it held before."""

        def rewrite() -> Contents:
            saved = self.read()
            after = change(before := self._with_pocket(saved).with_returned(returned))
            if not self._path:
                self._contents = after
                return before
            remove_drafts(self._path.parent)  # No token is spent before its copies are gone.
            if after != saved:
                write_atomically(self._path, encode(after))
            Pocket(self._path).empty()
            return before

        async with self.lock("edit"):
            returned = self.unsaved
            before = await self._off_the_loop(rewrite)
            self.unsaved = tuple(it for it in self.unsaved if it not in returned)
        return before

    async def require_usable(self) -> None:
        """Raises what the next edit would."""

        def try_room(path: Path) -> None:
            with tempfile.TemporaryFile(dir=path.parent) as file:
                file.write(bytes(len(encode(contents))))

        contents = await self.edit(lambda contents: contents)
        if path := self._path:
            await self._off_the_loop(lambda: try_room(path))

    @contextlib.asynccontextmanager
    async def lock(self, purpose: str) -> AsyncIterator[None]:
        """One holder for each purpose. The kernel frees a file's lock if its holder dies."""

        def open_beside(path: Path) -> int:
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            # Any user who can open it can hold it.
            lock = os.open(path.with_suffix(f".{purpose}.lock"), os.O_WRONLY | os.O_CREAT, 0o600)
            stack.callback(os.close, lock)
            return lock

        async with self._locks[purpose]:
            with contextlib.ExitStack() as stack:
                if path := self._path:
                    await _acquire(await self._off_the_loop(lambda: open_beside(path)))
                yield

    async def _off_the_loop(self, work: Callable[[], T]) -> T:
        """A thread cannot be cancelled. So a caller that is waits for it, and keeps its lock."""
        if not self._path:
            return work()
        job = asyncio.get_running_loop().run_in_executor(None, work)
        try:
            return await asyncio.shield(job)
        except asyncio.CancelledError:
            while not job.done():
                with contextlib.suppress(asyncio.CancelledError, Exception):
                    await asyncio.shield(job)
            raise


async def _acquire(descriptor: int) -> None:
    for _ in range(int(_LOCK_WAIT_S / _LOCK_POLL_S)):
        with contextlib.suppress(BlockingIOError):
            return fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        await asyncio.sleep(_LOCK_POLL_S)
    raise Unavailable("another process is keeping the wallet locked")
