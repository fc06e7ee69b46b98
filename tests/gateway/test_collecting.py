"""A collection of garbage holds up no start."""

import asyncio
import gc
from unittest import mock

from blindpair.gateway import collecting
from blindpair.gateway.batch import READING_S
from blindpair.net import metrics
from blindpair.net.member import background
from tests.support.paper import now_s, on_paper


def test_it_comes_after_each_batch_has_started_and_is_seldom_a_full_one() -> None:
    seen = list[tuple[float, int, bool]]()

    def collect(generation: int) -> None:
        seen.append((now_s() % 1.5, generation, gc.isenabled()))

    async def play() -> None:
        async with background(collecting.keep_collecting(lambda: 1.5)):
            await asyncio.sleep(1.5 * (2 * collecting.BATCHES_PER_FULL_COLLECTION + 2))

    with mock.patch.object(gc, "collect", collect):
        on_paper(play(), metrics)
    assert all(READING_S < at_s < 0.5 and not is_enabled for at_s, _, is_enabled in seen)
    assert [generation for _, generation, _ in seen if generation] == [2, 2]
    assert gc.isenabled()
