"""Follows a few keys without asking for them again and again."""

import asyncio
import contextlib
from collections.abc import Sequence

from blindpair.base.errors import Unavailable
from blindpair.ledger.store import Entry, Store


class Lookout:
    """It watches only while its keys stand still. A watch takes three calls where a read takes one,
    and it ends after some seconds, so a ledger that has gone is soon missed."""

    def __init__(self, store: Store, keys: Sequence[str]) -> None:
        self._store, self._keys = store, keys
        self._entries: Sequence[Entry | None] = ()
        self._watch: asyncio.Task[None] | None = None

    async def read(self, *, is_quiet: bool) -> Sequence[Entry | None]:
        """If `is_quiet`, they may lack a change that the seats have yet to tell us of."""
        if is_quiet and self._watch and not self._watch.done():
            return self._entries
        self.close()
        revision = await self._store.revision() if is_quiet else None
        self._entries = await self._store.get_together(self._keys)
        if revision is not None:
            self._watch = asyncio.create_task(self._until_changed(revision))
        return self._entries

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
            await self._store.watch(revision, self._keys)
