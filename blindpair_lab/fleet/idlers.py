"""Askers who are online with nothing under way, as a helper process that plays thousands.

Each polls every second on a connection of its own, at an open gateway, and obeys a relay that slows
it. They also download what sessions do: certificates, each epoch's patch, and a roster for each
session that begins. Sealed polls are sent again and again, which saves us the sealing and a gateway
nothing but a look at their zeros.
"""

import asyncio
import math
import random
import time
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import chain
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

import msgspec
import uvloop

from blindpair.client.mirror import Mirror
from blindpair.net.calls import Caller
from blindpair.net.member import background
from blindpair.protocol import ohttp, polls
from blindpair.protocol.assignment import places_in_line
from blindpair.protocol.config import Role
from blindpair.protocol.patches import PATCH_PATH
from blindpair.protocol.roster import CERTIFICATE_PATH, MIRROR_PATH, Roster
from blindpair_lab.bench.callers import Call, Callers, Stage, Tally, post
from blindpair_lab.fleet.meter import Metered, Window, role_of
from blindpair_lab.local import helper
from blindpair_lab.trial.crowd import following
from blindpair_lab.trial.history import Record
from blindpair_lab.trial.service import percentile

IDLERS = "idlers"  # a process of them: it is metered like a node, but is not one
MOST_IN_A_PROCESS = 4000

_SPELL_S = 5
_SESSION_S = 150  # the shortest
_RELAYS_A_ROUND, _KEPT_ALIVE_S = 2, 20


@dataclass(frozen=True)
class Idle:
    """Answered with the spells, once they are over. Times are the workload's."""

    client_file: Path
    count: int
    origin_s: float  # on the monotonic clock
    until_s: float


class Spell(msgspec.Struct, array_like=True):
    at: float  # its end
    online: int
    answered: int  # polls
    wait_p99_s: float
    poll_bytes: int  # both ways, with HTTP's headers
    downloads: int
    download_bytes: int


class _Routes(NamedTuple):
    relays: list[tuple[tuple[str, int], bool]]  # each with whether it has TLS
    polls: list[bytes]  # one for each open gateway
    epoch: int
    news_until_s: float


class _Idlers:
    """The callers run in threads, and read `_routes` as it is replaced."""

    def __init__(self, mirror: Mirror) -> None:
        self._mirror, self._random, self._first = mirror, random.Random(), random.getrandbits(30)
        self._routes = _Routes([], [], mirror.roster.epoch, 0)
        self._follow(mirror.roster)

    async def play(self, idle: Idle) -> list[Spell]:
        while not (self._routes.relays and self._routes.polls):  # The first roster may list none.
            await asyncio.sleep(1)
            self._follow(self._mirror.roster)
        first = math.ceil((time.monotonic() - idle.origin_s) / _SPELL_S)
        last = max(first + 2, math.ceil(idle.until_s / _SPELL_S))
        starts_s = [idle.origin_s + _SPELL_S * number for number in range(first, last)]

        def run(callers: Callers, count: int) -> list[tuple[int, float, int]]:
            stages = [Stage(count, at_s, at_s + _SPELL_S) for at_s in starts_s]
            return list(map(_summary, callers.run(starts_s[0], stages)))

        rate = _RELAYS_A_ROUND / self._mirror._period_s + 1 / _SESSION_S
        counts = (self._poll, idle.count), (self._download, round(idle.count * rate))
        jobs = (asyncio.to_thread(run, Callers([""] * n, it, obey=True), n) for it, n in counts)
        async with background(self._keep_following()):
            polled, fetched = await asyncio.gather(*jobs)
        return [
            Spell(round(at_s + _SPELL_S - idle.origin_s), idle.count, *of_polls, downloads, size)
            for at_s, of_polls, (downloads, _, size) in zip(starts_s, polled, fetched, strict=True)
        ]

    async def _keep_following(self) -> None:
        while True:
            await asyncio.sleep(1)
            self._follow(self._mirror.roster)

    def _follow(self, roster: Roster) -> None:
        urls = [urlsplit(each.url) for each in roster.serving(Role.RELAY)]
        relays = [((it.hostname or "", it.port or 443), it.scheme == "https") for it in urls]
        idle, sealed = polls.pack_poll(roster.config.rules, None), []
        for key in (key for key, place in places_in_line(roster).items() if not place):
            body, _ = ohttp.seal_request(ohttp.KeyConfig.decode(roster[key].ohttp_config), idle)
            sealed.append(post(ohttp.relay_path(key), ohttp.REQUEST_TYPE, body))
        before, until_s = self._routes, time.monotonic() + self._mirror._period_s
        until_s = until_s if roster.epoch > before.epoch else before.news_until_s
        self._routes = _Routes(
            relays or before.relays, sealed or before.polls, roster.epoch, until_s
        )

    def _poll(self, number: int) -> Call:
        routes = self._routes
        at, relay = divmod(self._first + number, len(routes.relays))
        is_last = self._random.random() < 1 / _SESSION_S
        return Call(*routes.relays[relay], routes.polls[at % len(routes.polls)], is_last)

    def _download(self, number: int) -> Call:
        """A client picks its relays anew for each round, so it may have no connection there."""
        routes, rounds = self._routes, _SESSION_S / self._mirror._period_s
        patches = rounds * (time.monotonic() < routes.news_until_s)
        weights = 1, patches, _RELAYS_A_ROUND * rounds - patches
        (path,) = self._random.choices((MIRROR_PATH, PATCH_PATH, CERTIFICATE_PATH), weights)
        request = f"GET {path} HTTP/1.1\r\nHost: x\r\nAccept-Encoding: gzip\r\n\r\n".encode()
        missed = max(0, 1 - _RELAYS_A_ROUND / len(routes.relays))
        is_last = self._random.random() < missed ** (_KEPT_ALIVE_S // self._mirror._period_s)
        return Call(*routes.relays[(self._first + number) % len(routes.relays)], request, is_last)


def _summary(tally: Tally) -> tuple[int, float, int]:
    return len(tally.waits_s), percentile(tally.waits_s, 99) or 0.0, tally.moved_bytes


async def _obey(idle: Idle) -> list[Spell]:
    async with Caller() as caller, following(idle.client_file, caller) as mirror:
        return await _Idlers(mirror).play(idle)


def main() -> None:
    uvloop.run(helper.serve(_obey))


def table(
    window: Window, spells: list[Spell], records: list[Record], metered: list[Metered]
) -> Iterator[dict[str, object]]:
    """A relay cannot tell polls apart, so idle ones have their share of its time. So they have of a
    gateway's workers', at most, since those also check signatures and hear the volunteers."""
    inside = [it for it in spells if window.holds(it.at - _SPELL_S / 2)]
    if not inside:
        return
    hours = sum(it.online for it in inside) * _SPELL_S / 3600
    span_s = _SPELL_S * len({it.at for it in inside})
    online, answered = 3600 * hours / span_s, sum(it.answered for it in inside) / span_s
    ends = (
        (max(it.sent_at, window.from_s), min(it.ended_at or 0, window.until_s)) for it in records
    )
    asking = sum(max(0, end - start) for start, end in ends) / window.span_s
    cores = {"relay": 0.0, "gateway": 0.0}
    for look, weight in window.weighed(chain.from_iterable(it.looks for it in metered)):
        for node, use in look.use.items():
            if (role := role_of(node)) in cores:
                serving = use.processes_core_s[role == "gateway" :] or use.processes_core_s
                cores[role] += sum(serving) * weight / window.span_s
    share = answered / max(1, answered + asking)
    poll_mb = sum(it.poll_bytes for it in inside) / 1e6
    download_mb = sum(it.download_bytes for it in inside) / 1e6
    figures = {
        "Online, beside those who ask": round(online),
        "Their polls that were answered, in percent": 100 * answered / online,
        "Seconds for a reply: the slowest 1% of the worst 5 s": max(it.wait_p99_s for it in inside),
        "Downloads a second": sum(it.downloads for it in inside) / span_s,
        "MB an hour each, in polls": poll_mb / hours,
        "MB an hour each, in downloads": download_mb / hours,
        "Mbit/s in all, between them and the relays": 8 * (poll_mb + download_mb) / span_s,
        "Relays' cores": share * cores["relay"],
        "Gateways' cores, at most": share * cores["gateway"],
    }
    yield from ({"": name, "Idle askers": value} for name, value in figures.items())
