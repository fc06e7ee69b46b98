"""Follows a few keys without asking for them again and again."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence
from typing import Generic, TypeVar

from blindpair.base.errors import Unavailable
from blindpair.ledger.calls import ABSENT, NO_KEY
from blindpair.ledger.store import Store

T = TypeVar("T")


class Lookout(Generic[T]):
    """`read` must depend only on those `keys`, and those under the `prefixes`.

    A watch ends after some seconds, so a ledger that has gone is soon missed.
    """

    _found: T

    def __init__(
        self,
        store: Store,
        read: Callable[[], Awaitable[T]],
        keys: Sequence[str] = (),
        prefixes: Sequence[str] = (),
    ) -> None:
        self._store, self._read, self._watched = store, read, (keys, prefixes)
        self._watch: asyncio.Task[None] | None = None

    async def read(self, *, is_quiet: bool = True) -> T:
        """If `is_quiet`, it may lack a change that the seats have yet to tell us of. Otherwise it
        reads afresh and does not watch, which would take two more calls."""
        if is_quiet and self._watch and not self._watch.done():
            return self._found
        self.close()
        now = (await self._store.glance([NO_KEY]))[NO_KEY] if is_quiet else None
        self._found = await self._read()
        if is_quiet:
            self._watch = asyncio.create_task(self._until_changed(now.version if now else ABSENT))
        return self._found

    async def pause(self, most_s: float) -> None:
        """It ends early if a watch does."""
        if self._watch and not self._watch.done():
            await asyncio.wait([self._watch], timeout=most_s)
        else:
            await asyncio.sleep(most_s)

    def close(self) -> None:
        if self._watch:
            self._watch.cancel()
        self._watch = None

    async def _until_changed(self, revision: int) -> None:
        with contextlib.suppress(Unavailable):
            await self._store.watch(revision, *self._watched)
