"""Reads thousands of links that mostly bring heartbeats, all together and by the clock.

On the event loop, some of them are ready at every turn. A call to the ledger takes a dozen turns,
and so waits for a dozen rounds of heartbeats, each longer than the last as the processor fills.
Between two sweeps the loop is free of them (journal/decisions/a-draw-before-a-crowd.md).
"""

import asyncio
import selectors
from collections.abc import Callable

SWEEP_EVERY_S = 0.05

Action = Callable[[], object]


class Sweeper:
    """Watches sockets as an event loop does, while `run` lasts. Writing is left to the loop."""

    def __init__(self) -> None:
        self._readers: dict[int, Action] = {}
        self._selector: selectors.BaseSelector | None = None  # while it has any
        self._has_readers = asyncio.Event()

    def add_reader(self, descriptor: int, action: Action) -> None:
        if descriptor not in self._readers:
            self._selector = self._selector or selectors.DefaultSelector()
            self._selector.register(descriptor, selectors.EVENT_READ)
            self._has_readers.set()
        self._readers[descriptor] = action

    def remove_reader(self, descriptor: int) -> None:
        if self._selector and self._readers.pop(descriptor, None):
            self._selector.unregister(descriptor)
            if not self._readers:
                self._selector.close()
                self._selector = None
                self._has_readers.clear()

    def add_writer(self, descriptor: int, action: Action) -> None:
        asyncio.get_running_loop().add_writer(descriptor, action)

    def remove_writer(self, descriptor: int) -> None:
        asyncio.get_running_loop().remove_writer(descriptor)

    async def run(self) -> None:
        while await self._has_readers.wait():
            await asyncio.sleep(SWEEP_EVERY_S)
            for key, _ in self._selector.select(0) if self._selector else ():
                if read := self._readers.get(key.fd):
                    read()
