"""How much one relay, gateway worker, issuer or mirror serves, below its capacity and far above it.

The server is part of a real local network, and has a core to itself. A relay is called by TLS, and
the others in plain HTTP. Each caller has an address of its own, but for a flood's, which share one
address and one group. Polls are idle ones, so a relay's figures are also those of an idle asker.
"""

import asyncio
import math
import multiprocessing
import os
import random
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import psutil

from blindpair.client.mirror import Mirror
from blindpair.issuer.members import new_code
from blindpair.net.calls import Caller
from blindpair.net.links import split_address
from blindpair.ops.sites import SETTINGS_FILE
from blindpair.protocol import ohttp, polls, privacy_pass
from blindpair.protocol.blind_rsa import MODULUS_BYTES
from blindpair.protocol.config import Role
from blindpair.protocol.roster import Roster
from blindpair_lab.bench.callers import Call, Callers, Stage, Tally, post
from blindpair_lab.bench.metered import Row
from blindpair_lab.bench.starving import set_apart
from blindpair_lab.local.network import Network, Node, launch
from blindpair_lab.local.plan import GROUP_NAMES, Plan, cores

ROLES = ("relay", "worker", "issuer", "mirror")

_MOST_GENERATORS, _MOST_WORKERS = 7, 4
_START_S, _COUNTED_S = 5, 10
CODES_COPIED_S = 3.0
_IN_FULL = 0.95  # of what is offered
_CERTIFY = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=x"

_Make = Callable[[], bytes]


class Load(NamedTuple):
    rates: Sequence[int]
    flood: int
    batch: int
    seconds: int  # of each rate
    stolen: float  # of the server's core


def blinded(header: bytes) -> bytes:
    return header + b"\0" + os.urandom(MODULUS_BYTES - 1)


def _draw(key_id: bytes, header: bytes, codes: list[str], count: int) -> bytes:
    body = b"".join(blinded(header) for _ in range(count))
    member = f"Authorization: Bearer {random.choice(codes)}\r\n"
    path = privacy_pass.BATCH_PREFIX + key_id.hex()
    return post(path, privacy_pass.BATCH_REQUEST_TYPE, body, member)


async def _requests(network: Network, roster: Roster, role: str, batch: int) -> Sequence[_Make]:
    """The usual callers', and a flood's."""
    if role == "mirror":
        return 2 * [partial(bytes, b"GET / HTTP/1.1\r\nHost: x\r\nAccept-Encoding: gzip\r\n\r\n")]
    if role == "issuer":
        network.enrol(codes := {new_code(): group for group in GROUP_NAMES})
        await asyncio.sleep(CODES_COPIED_S)
        key = privacy_pass.keyring(roster.listing.publication).current
        shares = list(codes)[1:], list(codes)[:1]
        return [partial(_draw, key.id, key.request_header(), each, batch) for each in shares]
    operator = network.of_role("gateway")[0].site.operator
    gateway = next(each for each in roster.listed(Role.GATEWAY) if each.operator == operator)
    config, idle = (
        ohttp.KeyConfig.decode(gateway.ohttp_config),
        polls.pack_poll(roster.config.rules, None),
    )
    body = b"".join(ohttp.seal_request(config, idle)[0] for _ in range(batch))
    if role == "worker":
        return 2 * [partial(bytes, post(polls.BATCH_PATH, polls.BATCH_TYPE, body))]
    return 2 * [partial(bytes, post(ohttp.relay_path(gateway.key), ohttp.REQUEST_TYPE, body))]


async def _give_certificate(network: Network, relay: Node) -> None:
    pem, settings = relay.site.folder / "relay.pem", relay.site.folder / SETTINGS_FILE
    command = [*_CERTIFY.split(), "-keyout", str(pem), "-out", str(pem)]
    await asyncio.to_thread(subprocess.run, command, check=True, capture_output=True)
    lines = [it for it in settings.read_text().splitlines() if not it.startswith("tls")]
    settings.write_text("\n".join([f'tls = "{pem}"', *lines]))
    await relay.power_off()
    await network.start(relay)


def _generate(callers: Callable[[], Callers], start_s: float, stages: list[Stage]) -> list[Tally]:
    return list(callers().run(start_s, stages))


def _call(port: int, has_tls: bool, make: _Make, _: int) -> Call:
    return Call(("127.0.0.1", port), has_tls, make())


def _addresses(generator: int, count: int) -> list[str]:
    return [f"127.{101 + generator}.{at // 250}.{1 + at % 250}" for at in range(count)]


async def measure(folder: Path, role: str, load: Load) -> list[Row]:
    """The rates follow each other without a break, so a low one after a high shows recovery."""
    workers = min(_MOST_WORKERS, cores() - 1) if role == "relay" else 1
    plan = Plan(4, workers=workers, cover_floor=0)
    load = load if role in ("worker", "issuer") else load._replace(batch=1)
    async with launch(folder, plan) as network, Caller() as caller:
        roster = await Mirror(network.office.config, caller).refresh()
        node = network.of_role("gateway" if role == "worker" else role)[0]
        makes = await _requests(network, roster, role, load.batch)
        if role == "relay":
            await _give_certificate(network, node)
        gateway = psutil.Process(network.of_role("gateway")[0].process.pid)
        server = gateway.children()[0] if role == "worker" else psutil.Process(node.process.pid)
        metered = {"": [server]}
        if role == "relay":
            metered["gateway_"] = [gateway, *gateway.children()]
        _, port = split_address(node.site.ports["http"].listen)
        with set_apart(server, load.stolen):
            return await _offer(metered, port, makes, role == "relay", load)


async def _offer(
    metered: dict[str, list[psutil.Process]],
    port: int,
    makes: Sequence[_Make],
    has_tls: bool,
    load: Load,
) -> list[Row]:
    context, loop = multiprocessing.get_context("spawn"), asyncio.get_running_loop()
    count, start_s = min(_MOST_GENERATORS, cores()), time.monotonic() + _START_S
    ends_s = [start_s + load.seconds * (at + 1) for at in range(len(load.rates))]
    sizes = [math.ceil(rate / load.batch / count) for rate in load.rates]
    crowds = [(_addresses(at, max(sizes)), makes[0], True, sizes) for at in range(count)]
    if flood := load.flood // load.batch:
        crowds.append((_addresses(count, 1) * flood, makes[1], False, [flood] * len(sizes)))
    with ProcessPoolExecutor(len(crowds), context) as pool:
        jobs = [
            loop.run_in_executor(
                pool,
                _generate,
                partial(Callers, addresses, partial(_call, port, has_tls, make), obey),
                start_s,
                [Stage(it, at_s - _COUNTED_S, at_s) for it, at_s in zip(its, ends_s, strict=True)],
            )
            for addresses, make, obey, its in crowds
        ]
        used = [await _cores_until(metered, end_s) for end_s in ends_s]
        by_stage = zip(*await asyncio.gather(*jobs), strict=True)
    return [
        _figures(count * size, tallies[:count], tallies[count:], its, load)
        for size, tallies, its in zip(sizes, by_stage, used, strict=True)
    ]


async def _cores_until(metered: dict[str, list[psutil.Process]], end_s: float) -> dict[str, float]:
    def used_s() -> dict[str, float]:
        return {name: sum(sum(it.cpu_times()[:2]) for it in its) for name, its in metered.items()}

    await asyncio.sleep(end_s - _COUNTED_S - time.monotonic())
    before_s = used_s()
    await asyncio.sleep(_COUNTED_S)
    return {name: (now_s - before_s[name]) / _COUNTED_S for name, now_s in used_s().items()}


def _figures(
    callers: int,
    tallies: Sequence[Tally],
    flood: Sequence[Tally],
    used: dict[str, float],
    load: Load,
) -> Row:
    waits_s = sorted(wait_s for tally in tallies for wait_s in tally.waits_s)
    each_second = sum((tally.served for tally in tallies), Counter[int]())
    in_two = [each_second[at] + each_second[at + 1] for at in range(load.seconds - 1)]
    short = [at for at, count in enumerate(in_two) if count < 2 * _IN_FULL * callers]
    per_s = load.batch / _COUNTED_S
    size = sum(tally.moved_bytes for tally in tallies) / max(1, len(waits_s))
    served, flooded = len(waits_s) * per_s, sum(len(it.waits_s) for it in flood) * per_s
    row: Row = {
        "offered_per_s": callers * load.batch,
        "served_per_s": round(served),
        "refused_per_s": round(sum(tally.refused for tally in tallies) * per_s),
        "flood_served_per_s": round(flooded),
        "dialled_per_s": round(sum(tally.dialled for tally in tallies) / _COUNTED_S),
        "callers_served_share": round(sum(len(it.reached) for it in tallies) / callers, 3),
        "in_full_after_s": max(short, default=-1) + 1,  # the stage's last second, if never
        "wait_p99_s": round(waits_s[len(waits_s) * 99 // 100], 3) if waits_s else 0,
        "caller_mb_an_hour": round(size * 3600 / 1e6, 1),
    }
    for name, share in used.items():
        row[f"{name}cores"] = round(share, 2)
        row[f"{name}us_each"] = round(1e6 * share / max(served + flooded, 1))
    return row
