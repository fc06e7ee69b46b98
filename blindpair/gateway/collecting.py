"""When a busy gateway's main process collects garbage.

Python collects when many objects have just been made, which here is on a boundary, with a batch
about to start. With thousands of attempts the older generations then take up to a second, and hold
next to no garbage (journal/decisions/a-burst-at-the-gateways.md).
"""

import asyncio
import gc
import itertools
from collections.abc import Callable

from blindpair.gateway.batch import READING_S
from blindpair.net.metrics import until_next

BATCHES_PER_FULL_COLLECTION = 400
_AFTER_STARTS_S = READING_S + 0.1


async def keep_collecting(batch_s: Callable[[], float]) -> None:
    """Only once each batch has started, and seldom more than what is new since the last."""
    gc.disable()
    try:
        for count in itertools.count(1):
            await asyncio.sleep(until_next(batch_s()) + min(_AFTER_STARTS_S, 0.6 * batch_s()))
            gc.collect(0 if count % BATCHES_PER_FULL_COLLECTION else 2)
    finally:
        gc.enable()
