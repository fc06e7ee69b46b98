"""How the parts of a registry tell its links that there is something to send."""

import asyncio
from collections.abc import Callable, Iterable


class News:
    """A new epoch is a change too, and hurries the round of the volunteers (`rounds.py`)."""

    def __init__(self) -> None:
        self.changed, self.new_epoch = asyncio.Event(), asyncio.Event()
        # Until the ledger has shown the newest, our only roster may be a handover of any age.
        self.gives_rosters = False
        self.awaits_ledger = True  # Meanwhile only the roster on our disk can prove an amendment.
        self.wants_reading = False
        self._has_read_ledger = asyncio.Event()  # It is cleared again at once.
        self.senders: dict[bytes, Callable[[], object]] = {}  # each posts one machine its update

    def announce(self, is_new_epoch: bool = False) -> None:
        self.changed.set()
        self.changed = asyncio.Event()
        if is_new_epoch:
            self.new_epoch.set()
            self.new_epoch = asyncio.Event()

    async def next_reading(self) -> None:
        """Of the ledger. However many wait, there is at most one a second."""
        self.wants_reading = True
        await self._has_read_ledger.wait()

    def note_reading(self) -> None:
        self.wants_reading = False
        self._has_read_ledger.set()
        self._has_read_ledger.clear()

    def hurry(self, keys: Iterable[bytes]) -> None:
        """Among thousands, a volunteer waits seconds for its turn. A dispute cannot."""
        for key in keys:
            if send := self.senders.get(key):
                send()
