"""Twelve real volunteers in homes of 50 ms and 20 Mbit/s, a process each, with no servers.

    python journal/lost-packets/twelve_homes.py ANSWERS SECONDS LOSS LENT_MBIT_S [WITHOUT...]

Each pair keeps ANSWERS of 600 + 300 tokens going, with dealers drawn at random. It needs under two
cores, so several can run at once, and be compared on a machine that is not quiet.
"""

import asyncio
import os
import random
import signal
import sys
import tempfile
import time
from pathlib import Path
from statistics import fmean

import uvloop

sys.path.insert(0, ".")
from blindpair.net.datagrams import Detour
from blindpair.protocol.assignment import Committee
from blindpair.protocol.envelopes import SEALED_TOKEN_BYTES, Seat
from blindpair.volunteer import switchboard, uplink
from blindpair.volunteer.channels import Engine
from blindpair_lab.internet.conditions import Line, Router
from blindpair_lab.internet.world import internet
from blindpair_lab.local.processes import Process
from tests.support import asking as asking_module
from tests.support.committee import LiveCommittee
from tests.support.federation import operator_of

HOMES, FILLING_S = int(os.environ.get("HOMES", 12)), 15
answers, seconds, loss, lent = int(sys.argv[1]), *map(float, sys.argv[2:5])
without = sys.argv[5:]
asking_module.reference = type("Skipped", (), {"answer": staticmethod(lambda *_: "")})
if "datagrams" in without:
    Detour.look_for_loss = lambda _: None
if "pacer" in without:
    uplink.Uplink.note = lambda it, flow, *_: flow.pace(it._throttle.upload_bytes_per_s)
if "urgency" in without:
    switchboard._URGENT_CHUNKS = 0
if "turns" in without:
    switchboard._is_busy = lambda _: False
if "measure" in without:
    uplink.Uplink._measure = lambda *_: None
for each in without:
    if "=" in each:
        exec(each)
draw = random.Random(1)


class Homes(LiveCommittee):
    def __init__(self, folder, world):
        line = Line(50, loss, 20)
        self.homes = {operator_of(at): world.add_home(Router.OPEN, line) for at in range(HOMES)}
        self.deals = {}
        super().__init__(folder, volunteers=HOMES)

    def _fields(self, operator):
        if not (home := self.homes.get(operator)):
            return super()._fields(operator)
        own = {"listen": "0.0.0.0:7440", "address": f"{home.address}:7440", "upload_mbit_s": lent}
        return super()._fields(operator) | own

    def _engine(self, _):
        return Engine()

    async def _run(self, _):
        await asyncio.Future()

    def committee(self, pair=0):
        hosts = self.roster.pairs[pair]
        free = [key for key in self.nodes if key not in hosts]
        free.sort(key=lambda key: self.deals.get(key, 0) + 8 * draw.random())
        return Committee(hosts, tuple(free[:2]), super().committee().judges)


async def keep_asking(live, pair, wait_s, length, firsts, paces, began_s):
    await asyncio.sleep(wait_s)
    while True:
        asking = live.seal(pair, length, "x" * 600)
        for seat in Seat:
            live.tell(asking.committee.members[seat], asking.run(seat))
        for key in asking.committee.dealers:
            live.deals[key] = live.deals.get(key, 0) + 1
        asked_s, length, seen = time.monotonic(), 300, 0
        while not asking.ended:
            await asyncio.sleep(0.05)
            now_s = time.monotonic()
            if (count := sum(len(it.sealed) for it in asking.tokens[0]) // SEALED_TOKEN_BYTES) > seen:
                if now_s - began_s > FILLING_S:
                    (paces if seen else firsts).append((now_s - asked_s, count - seen))
                asked_s, seen = now_s, count
        for key in asking.committee.dealers:
            live.deals[key] -= 1
        if any(each.outcome.name != "FINISHED" for each in asking.ended.values()):
            print("ended:", [(seat.name, it.outcome.name) for seat, it in asking.ended.items()])
            await asyncio.sleep(1)


async def main(live, world, children):
    firsts, paces, tasks = [], [], []
    async with live.running():
        await asyncio.sleep(2)
        began_s, used_s = time.monotonic(), sum(each.core_s() for each in children)
        for pair in range(HOMES // 2):
            for at in range(answers):
                wait_s, length = 12 * (at + draw.random()) / answers, draw.randint(80, 260)
                job = keep_asking(live, pair, wait_s, length, firsts, paces, began_s)
                tasks.append(asyncio.create_task(job))
        await asyncio.sleep(seconds)
        first_s = sorted(each for each, _ in firsts) or [0]
        token_s = sum(s for s, _ in paces) / sum(n for _, n in paces)
        print(
            f"{' '.join(sys.argv[1:]):40} 300 tokens {300 * token_s:.1f} s; first token "
            f"{fmean(first_s):.2f} s (most {first_s[-1]:.2f}, of {len(first_s)}); "
            f"{(sum(each.core_s() for each in children) - used_s) / seconds:.2f} cores; "
            f"{world.bytes_between_homes() / HOMES / seconds / 125e3:.1f} Mbit/s; dealing seats "
            f"{fmean(advert.dealing for advert in live.adverts.values()):.1f}",
            flush=True,
        )
        for task in tasks:
            task.cancel()


with internet() as world, tempfile.TemporaryDirectory() as folder:
    world.backbone.move_in()
    live, children = Homes(Path(folder), world), []
    for node, home in zip(live.nodes.values(), live.homes.values()):
        if not (pid := os.fork()):
            home.machine.move_in()
            os.dup2(os.open(os.devnull, os.O_WRONLY), 2)
            signal.alarm(int(seconds) + 100)
            uvloop.run(node.run())
        children.append(Process.of(pid))
    try:
        uvloop.run(main(live, world, children))
    finally:
        for each in children:
            os.kill(each.pid, signal.SIGKILL)
