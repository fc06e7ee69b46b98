"""Tells thousands of volunteers their news, in turn. A task for each would cost more than that."""

import asyncio
import contextlib
from collections.abc import Callable

from blindpair.protocol.heartbeat import KEEPALIVE_S
from blindpair.registry.news import News

# Volunteers need a new epoch at once, but removals can wait: they only show them their own state.
VISITS_PER_S = 500  # or more, since a round may not outlast `KEEPALIVE_S`
_HURRIED_VISITS_PER_S = 10_000
_LEEWAY_S = 0.02

Visit = Callable[[bool], bool]
"""Posts one volunteer its news. It is told whether to post even if there is none, and says whether
more may be waiting."""


class Rounds:
    def __init__(self, news: News) -> None:
        self._news = news
        self.visits: dict[object, Visit] = {}

    async def run(self) -> None:
        clock, due_s, new_epoch = asyncio.get_running_loop(), 0.0, self._news.new_epoch
        while True:
            per_s = _HURRIED_VISITS_PER_S if new_epoch.is_set() else VISITS_PER_S
            changed, new_epoch = self._news.changed, self._news.new_epoch
            round_s = min(len(self.visits) / per_s, KEEPALIVE_S)
            if must_post := clock.time() + round_s >= due_s:  # or the next round would be too late
                due_s = clock.time() + KEEPALIVE_S
            if not await self._go_round(round_s, must_post, new_epoch):
                await briefly(changed, due_s - clock.time())

    async def _go_round(self, round_s: float, must_post: bool, new_epoch: asyncio.Event) -> bool:
        """It keeps to the clock however slowly the loop turns, since a quiet link is given up.

        A new epoch cuts it short, since that is news for everyone.
        """
        clock, visits = asyncio.get_running_loop(), list(self.visits.values())
        began_s, has_more = clock.time(), False
        for count, visit in enumerate(visits):
            if (early_s := began_s + round_s * count / len(visits) - clock.time()) > _LEEWAY_S:
                await asyncio.sleep(early_s)
                if new_epoch.is_set():
                    return True
            has_more |= visit(must_post)
        await asyncio.sleep(0)
        return has_more


async def briefly(event: asyncio.Event, limit_s: float) -> None:
    if limit_s > 0:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(limit_s):
                await event.wait()
