"""How late a client's polls leave while `dictionary` is replayed without a break, by where it runs.

taskset -c 0 python -m tests.client.poll_jitter
"""

import asyncio
import time
from contextvars import ContextVar
from pathlib import Path
from unittest import mock

import numpy as np
import psutil
import typer

from blindpair.client import replays
from blindpair.client.poller import Poller
from blindpair.client.query import Query
from blindpair.client.replay import Replay
from blindpair.client.session import Route
from blindpair.model import catalogue
from blindpair.net.member import background
from blindpair.protocol.config import Rules, model_card, with_model
from tests.support.front import serving

MODEL = catalogue.load("dictionary")
QUERY = Query(model_card(with_model(Rules("", bytes(32)), MODEL)), "a tenant " * 66, 1, 300)
POLLS, PERIOD_S = 300, 0.05


async def in_a_thread(model_file: bytes | Path, query: Query) -> Replay:
    return await asyncio.to_thread(replays._replay, model_file, query)


async def measure(name: str, replay_by: replays.ReplayBy | None) -> None:
    late_ms, replays_s = list[float](), list[float]()
    post, send, due_at_s = Poller._post, Poller._send, ContextVar[float]("due_at_s")

    async def noting_when_due(poller: Poller, route: Route, poll: None, at_s: float) -> object:
        due_at_s.set(at_s)
        return await post(poller, route, poll, at_s)

    async def noting_how_late(poller: Poller, route: Route, request: bytes) -> bytes:
        late_ms.append(1000 * (poller._now_s() - due_at_s.get()))
        return await send(poller, route, request)

    async def keep_replaying() -> None:
        while replay_by:
            began_at_s = time.monotonic()
            await replay_by(MODEL.file, QUERY)
            replays_s.append(time.monotonic() - began_at_s)
            await asyncio.sleep(0.01)

    async with serving() as front:
        front.set_rules(poll_period_s=PERIOD_S, deadline_s=600.0)
        client = await front.client(tokens=0)
        with mock.patch.multiple(Poller, _post=noting_when_due, _send=noting_how_late):
            async with background(keep_replaying()):
                client.idle()
                await asyncio.sleep(POLLS * PERIOD_S)
            client.hang_up()
    p50, p99, most = np.percentile(late_ms, [50, 99, 100])
    each = f", {np.median(replays_s):.2f} s a replay" if replays_s else ""
    typer.echo(f"{name}: {len(late_ms)} polls, late by {p50:.1f} / {p99:.1f} / {most:.1f} ms{each}")


async def main() -> None:
    typer.echo("median / 99th percentile / most")
    with replays.Worker() as worker:
        await measure("no replay", None)
        await measure("in another process", worker)
        [process] = psutil.Process().children()
        process.nice(10)
        await measure("the same, at a niceness of 10", worker)
    await measure("in a thread", in_a_thread)
    await measure("on the event loop", replays.here)


if __name__ == "__main__":
    asyncio.run(main())
