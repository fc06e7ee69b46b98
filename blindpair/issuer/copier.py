"""Keeps an issuer's copy of the members' codes current, and knows when it is not."""

import asyncio
import contextlib
from collections.abc import Callable
from pathlib import Path

from blindpair.base.errors import Unavailable
from blindpair.issuer.folder import IssuerFolder
from blindpair.ledger.calls import CALL_TIMEOUT_S
from blindpair.ledger.codes import Codes
from blindpair.ledger.layout import CODES_CHANGED
from blindpair.ledger.lookout import Lookout
from blindpair.ledger.store import ABSENT

_LOOK_EVERY_S = 2.0
_LONGEST_TRY_S = 64.0
_CATCH_UP_S = 5.0  # A wallet waits for 8.


class CodeCopier:
    def __init__(self, codes: Codes, folder: Path) -> None:
        self._codes, self.copy = codes, IssuerFolder(folder)
        self._try_s = CALL_TIMEOUT_S
        self.version = ABSENT  # of the codes, as the folder has them
        self._known: dict[str, str] = {}  # as of that version
        self._is_behind = asyncio.Event()
        self._looks_begun = self._last_good_look = self._awaited_look = 0
        self._has_looked = asyncio.Condition()
        self.has_ledger = False

    async def run(self) -> None:
        """Copy them all: looking one up would tell the ledger who is drawing."""
        lookout = Lookout(self._codes.store, lambda: self._codes.version(), [CODES_CHANGED])
        while True:
            self._looks_begun += 1
            is_awaited = self._is_behind.is_set() or self._awaited_look > self._last_good_look
            self._is_behind.clear()
            with contextlib.suppress(Unavailable):
                version = await lookout.read(is_quiet=not is_awaited)
                if version != self.version or not await asyncio.to_thread(self._is_readable):
                    await self._copy_up_to(version)
                async with self._has_looked:
                    self.version, self._last_good_look = version, self._looks_begun
                    self._has_looked.notify_all()
            self.has_ledger = self._last_good_look == self._looks_begun
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_LOOK_EVERY_S):
                    await self._is_behind.wait()

    async def _copy_up_to(self, version: int) -> None:
        """Draws may wait for this, so it reads only what has changed.

        The ledger has just answered. So if this fails, our line may be too slow for its pages, and
        the next try gets longer.
        """
        try_s, self._try_s = self._try_s, min(4 * self._try_s, _LONGEST_TRY_S)
        if ABSENT < self.version < version:
            self._known |= await self._codes.changed_since(self.version, try_s)
            lists = await self._codes.lists_since(self.version, try_s)
        else:
            self._known = await self._codes.list(try_s)
            lists = await self._codes.lists_since(ABSENT, try_s)
            for group, signed in self.copy.lists.ahead_of(lists).items():  # A restore lost it.
                if await self._codes.offer_list(group, signed):
                    lists[group] = signed
        self._try_s = CALL_TIMEOUT_S
        for group, signed in lists.items():
            await asyncio.to_thread(self.copy.lists.take, group, signed)
        await asyncio.to_thread(self.copy.take_members, dict(self._known))

    def _is_readable(self) -> bool:
        with contextlib.suppress(Unavailable):
            self.copy.group_of("")
            return True
        return False

    async def catch_up(self) -> None:
        """Until the folder has every change so far. We may have missed a revocation."""
        version = await self._codes.version()
        if self.version < version:
            self._is_behind.set()
        await self._until(lambda: self.version >= version)

    async def await_next_look(self) -> None:
        """The same, but slower, and with no call of its own: for strangers, who could flood it."""
        self._awaited_look = look = self._looks_begun + 1
        await self._until(lambda: self._last_good_look >= look)

    async def _until(self, is_current: Callable[[], bool]) -> None:
        try:
            async with asyncio.timeout(_CATCH_UP_S), self._has_looked:
                await self._has_looked.wait_for(is_current)
        except TimeoutError:
            raise Unavailable("this issuer has not yet copied the latest codes") from None
