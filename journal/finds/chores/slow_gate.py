"""U-chores-2: a gateway stays with the gate of a slow disk, though that replica does not lead.

Each sync of one follower's etcd takes 0.15 s longer (it needs strace), or with --leader the leader's.
Two gateways' certificates write a batch on each boundary, by the gateway's own function. A store
draws its first gate at random: one is opened until it has drawn the slow one, and the other until it
has not. The last 30 s of 70 are judged. Over 0.5 s breaks the promised 2 s. With --control no disk
is slow.
"""

import asyncio
import contextlib
import os
import statistics
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "ledger"))
from harness import BUG, CONTROL, FINE, HarnessFailed, main, say

DELAY_S = float(os.environ.get("DELAY_S", 0.15))


async def batches(net, node, is_wanted):
    from blindpair.base.errors import Unavailable
    from blindpair.ledger.charging import write_batch

    took_s = []
    while not took_s:
        async with net.store(node=node) as store:
            while (took_s or is_wanted(store._rotation._current)) and len(took_s) < 46:
                now_s = time.monotonic()
                with contextlib.suppress(Unavailable):
                    await write_batch(store, {}, int(time.time()))
                took_s.append(round(time.monotonic() - now_s, 2))
                await asyncio.sleep(1.5 - time.time() % 1.5)
    say(f"{node} ends at gate {store._rotation._current}. Seconds for each batch: {took_s}")
    return statistics.median(took_s[-20:])


async def scenario(net):
    await net.start_ledger()
    leader, tracer = await net.leader(), None
    slow = leader if "--leader" in sys.argv else (leader + 1) % len(net.seats)
    if not CONTROL:
        slowly = f"inject=fsync,fdatasync:delay_enter={round(DELAY_S * 10**6)}"
        command = ["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync"]
        tracer = subprocess.Popen([*command, "-e", slowly, f"--attach={net.children(slow)[0]}"])
    medians = await asyncio.gather(
        batches(net, "alder/gateway", lambda gate: gate == slow),
        batches(net, "birch/gateway", lambda gate: gate != slow),
    )
    say(f"replica {slow} is slow; {leader} led at first, and {await net.leader()} does now")
    if tracer and tracer.poll() is not None:
        raise HarnessFailed("the disk did not stay slow")
    return BUG if max(medians) > 0.5 else FINE


main(scenario)
