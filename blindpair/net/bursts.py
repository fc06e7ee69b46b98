"""A busy server's rhythm of work and naps, which also shows how much time it has to spare."""

import asyncio
import gc
import time

BURST_EVERY_S = 0.01
_BUSY_SHARE = 0.15  # of a core; with less, a nap would gather too little to be worth its delay
_SPELL_S = 1.0
_TURNS = 12  # a request takes several
_OBJECTS_PER_COLLECTION = 20_000

_kept_waiting_s = 0.0  # for a processor, within all bursts so far


def busy_s() -> float:
    """A clock of this process's work. It also runs while a burst waits for a processor.

    By processor time alone, a server on a crowded machine would never think that it was full.
    """
    return time.thread_time() + _kept_waiting_s


async def work_in_bursts() -> None:
    """Makes a busy server nap between bursts of work, which takes a quarter less processor time.

    Woken for each request, it runs every step with cold caches. After a nap it parses a dozen
    requests, then opens a dozen, and so on (journal/a-gateway-of-many-cores.md). The naps stop the
    whole loop, by a rhythm that no one request can change.
    """
    is_busy = False
    while True:
        used_s = time.thread_time()
        await (_burst_for(_SPELL_S) if is_busy else asyncio.sleep(_SPELL_S))
        is_busy = time.thread_time() - used_s >= _BUSY_SHARE * _SPELL_S


async def _burst_for(time_s: float) -> None:
    global _kept_waiting_s
    until_s = time.monotonic() + time_s
    while (started_s := time.monotonic()) < until_s:
        used_s = time.thread_time()
        for _ in range(_TURNS):
            await asyncio.sleep(0)
        nap_s = max(0.0, started_s + BURST_EVERY_S - time.monotonic())
        time.sleep(nap_s)  # noqa: ASYNC251
        worked_s = time.thread_time() - used_s
        _kept_waiting_s += max(0.0, time.monotonic() - started_s - nap_s - worked_s)


def collect_seldom() -> None:
    """For a process with hundreds of requests open, once it has started.

    Each request outlives several collections at Python's own pace, and is walked by all of them,
    though reference counting will free it. That is a fifth of a relay's time.
    """
    gc.freeze()
    gc.set_threshold(_OBJECTS_PER_COLLECTION)
