"""Makes a busy server do its work in bursts, which takes a quarter less processor time.

Woken for each request, it runs every step with cold caches. After a nap it parses a dozen requests,
then opens a dozen, and so on (journal/a-gateway-of-many-cores.md).
"""

import asyncio
import time

BURST_EVERY_S = 0.01
BUSY_SHARE = 0.15  # of a core; with less, a nap would gather too little to be worth its delay

_SPELL_S = 1.0
_TURNS = 12  # a request takes several, and the loop accepts only one connection in each


async def work_in_bursts() -> None:
    """The naps stop the whole loop, by a rhythm that no one request can change."""
    is_busy = False
    while True:
        used_s = time.thread_time()
        await (_burst_for(_SPELL_S) if is_busy else asyncio.sleep(_SPELL_S))
        is_busy = time.thread_time() - used_s >= BUSY_SHARE * _SPELL_S


async def _burst_for(time_s: float) -> None:
    until_s = time.monotonic() + time_s
    while (started_s := time.monotonic()) < until_s:
        for _ in range(_TURNS):
            await asyncio.sleep(0)
        time.sleep(max(0.0, started_s + BURST_EVERY_S - time.monotonic()))  # noqa: ASYNC251
