"""A busy server's rhythm of work and naps, which also shows how much time it has to spare."""

import asyncio
import contextlib
import gc
import time
from collections.abc import Iterator

BURST_EVERY_S = 0.01
_BUSY_SHARE = 0.15  # of a core; with less, a nap would gather too little to be worth its delay
_SPELL_S = 1.0
_TURNS = 12  # a request takes several
_OBJECTS_PER_COLLECTION = 20_000


class _WorkClock:
    """It runs with the processor's time, but within a burst with the time of day."""

    def __init__(self) -> None:
        self._is_in_burst, self._offset_s = False, 0.0

    def read_s(self) -> float:
        return self._offset_s + (time.monotonic() if self._is_in_burst else time.thread_time())

    @contextlib.contextmanager
    def in_bursts(self) -> Iterator[None]:
        self._offset_s, self._is_in_burst = self.read_s() - time.monotonic(), True
        try:
            yield
        finally:
            self._offset_s, self._is_in_burst = self.read_s() - time.thread_time(), False

    def nap_until(self, at_s: float) -> None:
        if (now_s := time.monotonic()) < at_s:
            time.sleep(at_s - now_s)
            self._offset_s -= time.monotonic() - now_s


_CLOCK = _WorkClock()

busy_s = _CLOCK.read_s
"""For how long this process has worked, or has had work and waited for a processor.

By processor time alone, a server on a crowded machine would never think that it was full.
"""


async def work_in_bursts() -> None:
    """Makes a busy server nap between bursts of work, which takes a quarter less processor time.

    Woken for each request, it runs every step with cold caches. After a nap it parses a dozen
    requests, then opens a dozen, and so on (journal/decisions/a-gateway-of-many-cores.md). The naps
    stop the whole loop, by a rhythm that no one request can change.
    """
    is_busy = False
    while True:
        used_s = time.thread_time()
        await (_burst_for(_SPELL_S) if is_busy else asyncio.sleep(_SPELL_S))
        is_busy = time.thread_time() - used_s >= _BUSY_SHARE * _SPELL_S


async def _burst_for(time_s: float) -> None:
    until_s = time.monotonic() + time_s
    with _CLOCK.in_bursts():
        while (started_s := time.monotonic()) < until_s:
            for _ in range(_TURNS):
                await asyncio.sleep(0)
            _CLOCK.nap_until(started_s + BURST_EVERY_S)


def collect_seldom() -> None:
    """For a process with hundreds of requests open, once it has started.

    Each request outlives several collections at Python's own pace, and is walked by all of them,
    though reference counting will free it. That is a fifth of a relay's time.
    """
    gc.freeze()
    gc.set_threshold(_OBJECTS_PER_COLLECTION)
