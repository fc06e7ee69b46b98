"""How long five questions take, on a made-up clock: `python -m journal.one-pause.five`.

It also runs in a checkout of ee594123, which has one lane, and whose pause follows no crowd.
"""

import asyncio
from random import Random
from statistics import median
from unittest import mock

from tests.client import test_leaving
from tests.support.paper import now_s

try:
    from tests.client.test_lanes import PEAK, line_with

    CASES = [(size, lanes) for size in (0, PEAK) for lanes in (1, 3)]
except ImportError:
    CASES, line_with = [(0, 1)], lambda _: test_leaving.Line(tokens=6, pace=11)


def five_s(size, lanes, at_once, seed):
    async def scene(client):
        if lanes > 1:
            client.widen()
        asks = [test_leaving.ask_at(client, 200, f"why {n}") for n in range(5)]
        for some in [asks] if at_once else ([ask] for ask in asks):
            await asyncio.gather(*some)
        ended_at_s.append(now_s())

    ended_at_s = []
    with mock.patch.object(test_leaving, "Random", lambda _: Random(seed)):
        line_with((size,) * 4).play(scene)
    return round(ended_at_s[0] - 200)


print("batch,lanes,at once,least s,median s,most s")
for size, lanes in CASES:
    for at_once in (True, False):
        times_s = [five_s(size, lanes, at_once, seed) for seed in range(15)]
        print(size, lanes, at_once, min(times_s), median(times_s), max(times_s), sep=",", flush=True)
