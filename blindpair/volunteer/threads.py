"""The threads beside the event loop's. They compute, and touch neither a socket nor the core.

Most of their time is in the kernel, which runs without the interpreter's lock. So one process can
use several cores. It is the throttle that keeps it to those that were lent.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from blindpair.base.sharing import Call, sharing
from blindpair.volunteer.limits import Throttle

T = TypeVar("T")

MOST_CORES = 4
"""About a quarter of the work needs the interpreter's lock, so further cores would stand idle."""


class Threads:
    def __init__(self, cores: float, throttle: Throttle) -> None:
        self._count, self._throttle = math.ceil(cores), throttle
        self._dealing_turns = asyncio.Semaphore(self._count)
        self._dealers = ThreadPoolExecutor(self._count, "dealing")
        # Apart from the dealers, so that no exchange waits behind a chunk.
        self._hosts = ThreadPoolExecutor(self._count, "hosting")

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        """Within it, the host's larger calls to the kernel are shared among the cores."""
        with self._dealers, self._hosts, sharing(self._count, self._run_all):
            yield

    async def deal(self, compute: Callable[[], T]) -> T:
        """Callers take turns, each once the processor and the line are out of debt."""
        async with self._dealing_turns:
            if rest_s := self._throttle.rest_before_dealing():
                await asyncio.sleep(rest_s)
            return await asyncio.get_running_loop().run_in_executor(self._dealers, compute)

    def _run_all(self, calls: Sequence[Call]) -> None:
        others = [(self._hosts.submit(call), call) for call in calls[1:]]
        try:
            calls[0]()
        finally:  # the caller's arrays must outlive every thread that writes to them
            for future, call in reversed(others):
                if future.cancel():  # no core was free to begin it
                    call()
                else:
                    future.result()
