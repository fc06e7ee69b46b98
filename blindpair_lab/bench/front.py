"""How much one relay, gateway worker, issuer or mirror serves, below its capacity and far above it.

The server is part of a real local network, and is called in plain HTTP. Each caller has an address
of its own, but for a flood's, which share one address and one group.
"""

import asyncio
import math
import multiprocessing
import os
import random
import time
from collections.abc import AsyncIterator, Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from threading import Barrier

import psutil

from blindpair.base.signing import Signer
from blindpair.client.mirror import Mirror
from blindpair.issuer.members import new_code
from blindpair.net.calls import Caller
from blindpair.net.links import split_address
from blindpair.protocol import ohttp, polls, privacy_pass
from blindpair.protocol.blind_rsa import MODULUS_BYTES
from blindpair.protocol.config import Role, Rules
from blindpair.protocol.roster import Machine
from blindpair_lab.bench.callers import Callers, Tally
from blindpair_lab.local.network import launch
from blindpair_lab.local.plan import GROUP_NAMES, Plan

ROLES = ("relay", "worker", "issuer", "mirror")

_GENERATORS = 7
_WARM_S, _COUNTED_S = 5.0, 5.0
_WORKERS_BEHIND_RELAY = 4  # so that the relay is what gives way
_SIGNED_SHARE = 0.3  # of polls, as in a session with one question
_FRESH_POLLS = 200_000  # more than a worker opens at one rate; a repeated poll would cost it less
_CODES_COPIED_S = 3.0

_Make = Callable[[], bytes]


def _post(path: str, kind: str, body: bytes, more: str = "") -> bytes:
    head = f"POST {path} HTTP/1.1\r\nHost: x\r\nContent-Type: {kind}\r\n{more}"
    return f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body


def _polls(rules: Rules, gateway: Machine, path: str, kind: str, count: int) -> bytes:
    config, body = ohttp.KeyConfig.decode(gateway.ohttp_config), b""
    for _ in range(count):
        poll = None
        if random.random() < _SIGNED_SHARE:
            fetch = polls.Poll(polls.Fetch(os.urandom(32), 0))
            poll = polls.SignedPoll.signed(Signer.generate(), gateway.key, fetch)
        body += ohttp.seal_request(config, polls.pack_poll(rules, poll))[0]
    return _post(path, kind, body)


def _draw(key_id: bytes, header: bytes, codes: list[str], count: int) -> bytes:
    body = b"".join(header + b"\0" + os.urandom(MODULUS_BYTES - 1) for _ in range(count))
    member = f"Authorization: Bearer {random.choice(codes)}\r\n"
    path = privacy_pass.BATCH_PREFIX + key_id.hex()
    return _post(path, privacy_pass.BATCH_REQUEST_TYPE, body, member)


def _page() -> bytes:
    return b"GET / HTTP/1.1\r\nHost: x\r\nAccept-Encoding: gzip\r\n\r\n"


def _generate(port: int, addresses: list[str], make: _Make, fresh: int, ready: Barrier) -> Tally:
    fresh = min(fresh, math.ceil(_WARM_S + _COUNTED_S) * len(addresses))
    callers = Callers(port, addresses, [make() for _ in range(len(addresses) + fresh)])
    ready.wait()
    now_s = time.monotonic()
    return callers.run(now_s, now_s + _WARM_S, now_s + _WARM_S + _COUNTED_S)


def _addresses(generator: int, count: int) -> list[str]:
    return [f"127.{101 + generator}.{at // 250}.{1 + at % 250}" for at in range(count)]


def _figures(tallies: Sequence[Tally], batch: int) -> dict[str, float]:
    waits_s = sorted(wait_s for tally in tallies for wait_s in tally.waits_s)
    return {
        "offered_per_s": round(sum(tally.due for tally in tallies) * batch / _COUNTED_S),
        "served_per_s": round(len(waits_s) * batch / _COUNTED_S),
        "refused_per_s": round(sum(tally.refused for tally in tallies) * batch / _COUNTED_S),
        "wait_p99_s": round(waits_s[len(waits_s) * 99 // 100], 3) if waits_s else 0,
    }


async def measure(
    folder: Path, role: str, rates: Sequence[int], flood: int, batch: int
) -> AsyncIterator[dict[str, float]]:
    """The last half of each rate's time counts, so a low rate after a high one shows recovery."""
    plan = Plan(8, workers=_WORKERS_BEHIND_RELAY if role == "relay" else 1)
    async with launch(folder, plan) as network, Caller() as caller:
        roster = await Mirror(network.office.config, caller).refresh()
        node = network.of_role("gateway" if role == "worker" else role)[0]
        assert node.process
        process = psutil.Process(node.process.pid)
        _, port = split_address(node.site.ports["http"].listen)
        operator = network.of_role("gateway")[0].site.operator
        gateway = next(each for each in roster.listed(Role.GATEWAY) if each.operator == operator)
        sealed = partial(_polls, roster.config.rules, gateway)
        make: _Make = _page
        flooding: _Make | None = None
        if role == "relay":
            make = partial(sealed, ohttp.relay_path(gateway.key), ohttp.REQUEST_TYPE, 1)
        elif role == "worker":
            (process,) = process.children()
            make = partial(sealed, polls.BATCH_PATH, polls.BATCH_TYPE, batch)
        elif role == "issuer":
            network.enrol(codes := {new_code(): group for group in GROUP_NAMES})
            await asyncio.sleep(_CODES_COPIED_S)
            key = privacy_pass.keyring(roster.listing.publication).current
            make = partial(_draw, key.id, key.request_header(), list(codes)[1:], batch)
            flooding = partial(_draw, key.id, key.request_header(), list(codes)[:1], batch)
        batch = batch if role in ("worker", "issuer") else 1
        for rate in rates:
            count = math.ceil(rate / batch / _GENERATORS)
            crowds = [(_addresses(at, count), make) for at in range(_GENERATORS)]
            crowds.append((_addresses(_GENERATORS, 1) * (flood // batch), flooding or make))
            (*tallies, flooded), cores = await _offer(process, port, crowds, batch, role)
            figures = _figures(tallies, batch)
            figures["flood_served_per_s"] = _figures([flooded], batch)["served_per_s"]
            served = figures["served_per_s"] + figures["flood_served_per_s"]
            yield figures | {
                "cores": round(cores, 2),
                "us_each": round(1e6 * cores / max(served, 1)),
            }


async def _offer(
    server: psutil.Process, port: int, crowds: list[tuple[list[str], _Make]], batch: int, role: str
) -> tuple[list[Tally], float]:
    """What each crowd got, and the cores that the server used meanwhile."""
    context, loop = multiprocessing.get_context("spawn"), asyncio.get_running_loop()
    fresh = _FRESH_POLLS // batch // _GENERATORS if role in ("worker", "issuer") else 0
    with context.Manager() as manager, ProcessPoolExecutor(len(crowds), context) as pool:
        ready = manager.Barrier(len(crowds) + 1)
        jobs = [loop.run_in_executor(pool, _generate, port, *it, fresh, ready) for it in crowds]
        await asyncio.to_thread(ready.wait)
        await asyncio.sleep(_WARM_S)
        before_s = sum(server.cpu_times()[:2])
        await asyncio.sleep(_COUNTED_S)
        cores = (sum(server.cpu_times()[:2]) - before_s) / _COUNTED_S
        return await asyncio.gather(*jobs), cores
