"""How many newcomers one registry takes in, below its capacity and far above it.

It is one of four real ones, and has a core to itself. Each newcomer has a key of its own, enrols,
answers the probe of its address, and leaves again. One that is turned away calls again later.
"""

import asyncio
import contextlib
import math
import multiprocessing
import socket
import threading
import time
from collections import Counter, deque
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import uvloop

from blindpair.base.errors import BlindpairError
from blindpair.base.signing import Signer
from blindpair.net.bursts import collect_seldom
from blindpair.net.links import HANDSHAKE_TIMEOUT_S, Links, listen_on
from blindpair.net.member import belong
from blindpair.ops.roles import allow_many_files
from blindpair.protocol import heartbeat
from blindpair.protocol.config import Registry
from blindpair.protocol.enrolment import Credential, Enrolment
from blindpair_lab.bench.metered import Row
from blindpair_lab.bench.registry_bench import Bench
from blindpair_lab.bench.standins import enrol_stand_in, hang_up
from blindpair_lab.bench.starving import set_apart
from blindpair_lab.local.plan import LENDING_GROUPS, cores
from blindpair_lab.local.ports import LOOPBACK
from blindpair_lab.trial.service import percentile

STAGE_S, _COUNTED_S = 15, 10
_MOST_GENERATORS = 7
_MOST_PER_S = 400  # that a whole core takes in. Keys are made beforehand, since that is slow.
_STAY_S = 2.0
_EPOCH_S = 300.0  # The door is held during a draw, which would spoil one stage and no other.
_IN_FULL = 0.95  # of what is offered


class _Newcomer(NamedTuple):
    links: Links
    listener: socket.socket
    enrolment: Enrolment


async def measure(folder: Path, rates: Sequence[int], stolen: float) -> list[Row]:
    """The rates follow each other without a break, so a low one after a high shows recovery."""
    context, count = multiprocessing.get_context("spawn"), min(_MOST_GENERATORS, cores() - 1)
    keys = STAGE_S * sum(min(rate, _MOST_PER_S * (1 - stolen)) for rate in rates)
    with contextlib.ExitStack() as stack:
        bench, loop = Bench(folder, stack, _EPOCH_S), asyncio.get_running_loop()
        invited = [bench.invite(f"{it}/{at}", 100) for it in LENDING_GROUPS for at in range(20)]
        async with belong(bench.watcher):
            await bench.seat_judges()
            stack.enter_context(set_apart(bench.registries[0], stolen))
            ready = stack.enter_context(context.Manager()).Barrier(count + 1)
            pool = stack.enter_context(ProcessPoolExecutor(count, context))
            own = bench.config.registries[0], invited, math.ceil(keys / count), ready
            shares = [rate / count for rate in rates]
            jobs = [loop.run_in_executor(pool, _generate, *own, shares) for _ in range(count)]
            await asyncio.to_thread(ready.wait)
            watched = [await _watch_stage(bench) for _ in rates]
            joined = sum(await asyncio.gather(*jobs), Counter[int]())
    return [
        _figures(rate, [joined[at * STAGE_S + it] for it in range(STAGE_S)]) | watched[at]
        for at, rate in enumerate(rates)
    ]


def _figures(rate: int, each_second: list[int]) -> Row:
    in_two = map(sum, pairwise(each_second))
    short = [at for at, count in enumerate(in_two) if count < 2 * _IN_FULL * rate]
    return {
        "offered_per_s": rate,
        "joined_per_s": round(sum(each_second[-_COUNTED_S:]) / _COUNTED_S),
        "in_full_after_s": max(short, default=-1) + 1,  # the stage's last second, if never
    }


async def _watch_stage(bench: Bench) -> Row:
    """Its processor time, and how long it keeps a machine waiting that it already hears."""
    session, waits_s = bench.watcher.follower._sessions[bench.config.registries[0]], []
    ends_s, before_s = time.monotonic() + STAGE_S, bench.core_s()[0]
    while (asked_s := time.monotonic()) < ends_s:
        await session.ask(heartbeat.Locate(0, ()))
        waits_s.append(time.monotonic() - asked_s)
        await asyncio.sleep(min(0.1, ends_s - time.monotonic()))
    used = round((bench.core_s()[0] - before_s) / STAGE_S, 2)
    return {"cores": used, "linked_wait_p99_s": percentile(waits_s, 99)}


def _generate(
    registry: Registry,
    invited: list[Credential],
    keys: int,
    ready: threading.Barrier,
    rates: list[float],
) -> Counter[int]:
    """How many joined in each second."""
    allow_many_files()
    waiting = deque(_newcomer(invited[at % len(invited)]) for at in range(keys))
    collect_seldom()
    ready.wait()
    return uvloop.run(_call(registry, waiting, rates))


def _newcomer(credential: Credential) -> _Newcomer:
    links, listener = Links(Signer.generate()), listen_on(LOOPBACK, 0)
    address, _ = f"{LOOPBACK}:{listener.getsockname()[1]}", links._answering
    return _Newcomer(links, listener, enrol_stand_in(credential, links.signer, address))


async def _call(registry: Registry, waiting: deque[_Newcomer], rates: list[float]) -> Counter[int]:
    joined, began_s, calls = Counter[int](), time.monotonic(), 0

    async def call(links: Links, listener: socket.socket, enrolment: Enrolment) -> bool:
        with contextlib.suppress(BlindpairError):
            with await links.dial(registry.address, registry.key) as link:
                join = heartbeat.Join(enrolment)
                ruling = await link.call(join, heartbeat.decode_reply, HANDSHAKE_TIMEOUT_S)
                joined[int(time.monotonic() - began_s)] += ruling == heartbeat.Ruling()
                async with links.serve(listener.dup(), hang_up):
                    await asyncio.sleep(_STAY_S)
            return True
        return False

    async def call_in_turn() -> None:
        newcomer = waiting.popleft()
        (waiting.append if await call(*newcomer) else waiting.appendleft)(newcomer)

    async with asyncio.TaskGroup() as tasks:
        while (now_s := time.monotonic() - began_s) < STAGE_S * len(rates):
            stage, within_s = divmod(now_s, STAGE_S)
            while calls < STAGE_S * sum(rates[: int(stage)]) + within_s * rates[int(stage)]:
                calls += 1
                tasks.create_task(call_in_turn())
            await asyncio.sleep(0.005)
    return joined
