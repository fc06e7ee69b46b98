"""The threads that deal, while the event loop's hosts. They touch no socket, nor the core.

Most of their time is in the kernel, which runs without the interpreter's lock. So one process can
use more than a core. It is the throttle that keeps it to what was lent.
"""

import asyncio
import math
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from blindpair.volunteer.limits import Throttle

T = TypeVar("T")

MOST_CORES = 2
"""Further threads only wait for the GIL (journal/decisions/dealing-on-other-threads.md)."""


class Threads:
    def __init__(self, cores: float, throttle: Throttle) -> None:
        self._throttle = throttle
        self._dealing_turns = asyncio.Semaphore(math.ceil(cores))
        self._queues = [asyncio.Semaphore(math.ceil(cores)) for _ in range(2)]
        self._dealers = ThreadPoolExecutor(math.ceil(cores), "dealing")

    def close(self) -> None:
        """Waits for the chunks that are being computed."""
        self._dealers.shutdown()

    async def deal(self, compute: Callable[[], T], *, is_urgent: bool = False) -> T:
        """Callers take turns, each once the processor and the line are out of debt.

        The urgent ones and the others queue apart, so neither kind waits for a crowd of the other.
        """
        async with self._queues[is_urgent], self._dealing_turns:
            if rest_s := self._throttle.rest_before_dealing():
                await asyncio.sleep(rest_s)
            return await asyncio.get_running_loop().run_in_executor(self._dealers, compute)
