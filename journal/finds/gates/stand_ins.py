"""Joins die at their last steps. Then all stop, and two disks are wiped: stand_ins.py SEED SECONDS

All five must serve within 45 s, which is less than a replica's patience, with every confirmed write.
"""

import asyncio
import contextlib
import itertools
import random
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).parent.parent / "ledger"))
from harness import BUG, FINE, main, say, until

from blindpair.base.errors import Unavailable


async def scenario(net):
    draw, ends_s, saved = random.Random(int(sys.argv[1])), time.monotonic() + int(sys.argv[2]), {}
    await net.start_ledger()

    async def write(store):
        for number in itertools.count():
            with contextlib.suppress(Unavailable):
                await store.put(key := f"test/{number}", value := b"%d" % number)
                saved[key] = value
            await asyncio.sleep(0.05)

    async def die_joining(seat, is_late):
        """As it is about to take its seat, or as its copy begins."""
        if net.alive(seat):
            net.kill(seat)
        before = net.data(seat)
        net.start(seat)
        await until(lambda: net.data(seat) != before if is_late else net.children(seat), 30, every_s=0.001)
        time.sleep(draw.choice((0, 0.005, 0.015, 0.03)))
        net.kill(seat)

    async def all_serve():
        return all(await asyncio.gather(*map(net.serves, net.seats)))

    async with net.store(node="alder/ledger") as store:
        writer = asyncio.create_task(write(store))
        while time.monotonic() < ends_s:
            joiner, *others = draw.sample(net.seats, 5)
            for is_late in (deaths := draw.choice(([True], [True, False], [True, True]))):
                await die_joining(joiner, is_late)
            net.kill(*others)
            for seat in others[:2]:
                net.wipe(seat)
            began = time.monotonic()
            net.start(*net.seats)
            is_back = await until(all_serve, 45)
            stood = sum(net.said(seat).count('"stand_in"') for seat in net.seats)
            say(f"{joiner} died {deaths}, wiped {others[:2]}: back {bool(is_back)} in {time.monotonic() - began:.0f} s, {stood} stand-ins and {len(saved)} writes so far")
            if not is_back:
                net.tell_logs(14)
                say(f"back later: {await until(all_serve, 100)}")
                return BUG
            expected, found = dict(saved), await store.list("test/")
            if any(key not in found or found[key].value != it for key, it in expected.items()):
                say("a confirmed write is missing")
                return BUG
            await asyncio.sleep(3)
        writer.cancel()
    return BUG if any('"Bug"' in net.said(it) or "Traceback" in net.said(it) for it in net.seats) else FINE


main(scenario)
