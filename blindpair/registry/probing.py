"""How others can reach a volunteer, as one registry finds by trying.

Nothing rests on the machine's word: an address counts only once the holder of its key has answered
there. It is then kept as a number, so that no name can later be pointed at somebody else.
"""

import asyncio
import contextlib
import random

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault, Unavailable
from blindpair.net.holes import Hole
from blindpair.net.links import Link, Links, is_public
from blindpair.net.member import background
from blindpair.net.sockets import Place
from blindpair.protocol import heartbeat
from blindpair.protocol.config import Role
from blindpair.protocol.routes import HOLES, Reach, outside_address
from blindpair.registry.attendance import Presence

PROBE_TIMEOUT_S = 5.0
FIRST_REPROBE_S = 1.0
LAST_REPROBE_S = 1200.0
MAX_PROBES = 1024  # most of those at homes only wait out their time
REPEATS_PER_S = 60  # 10,000 volunteers need about 15, and more after a restart
_HEAD_START_S = 1.0  # a machine that can be dialled has answered by then, and is spared the punch
_LONGEST_DEAFNESS_S = 15.0  # after a probe, to the machine's wish for another


class Turnstile:
    """What all of a registry's probes share.

    A link's first probe is paced by the door that let it in. But probes time out when the registry
    is busy, and if all were repeated promptly, they would keep it busy.
    """

    def __init__(self) -> None:
        self.dials, self._turn = asyncio.Semaphore(MAX_PROBES), asyncio.Lock()

    async def wait_to_repeat(self) -> None:
        async with self._turn:
            await asyncio.sleep(1 / REPEATS_PER_S)


class Prober:
    """It fills in one `Presence`, for as long as that machine's link lasts."""

    def __init__(self, links: Links, turns: Turnstile, session: Link, presence: Presence) -> None:
        self._links, self._turns, self._session, self._presence = links, turns, session, presence
        self._machine = presence.enrolment.machine
        self._listening: heartbeat.Listening | None = None
        self._has_news = asyncio.Event()
        self._punched = ""  # its outside address, if the last punch succeeded
        self._awaited: asyncio.Future[Link] | None = None  # the call that we have asked for
        self._anchors: list[asyncio.Queue[Link]] = [asyncio.Queue() for _ in range(HOLES)]
        self._latest: dict[int, Link] = {}  # the punched links, by hole
        self._told: heartbeat.Found | None = None

    @property
    def is_volunteers(self) -> bool:
        return self._machine.role is Role.VOLUNTEER

    def hear(self, listening: heartbeat.Listening) -> None:
        self._listening = listening
        self._has_news.set()
        self._tell()

    async def take_call(self, link: Link) -> None:
        """One from a hole, which stays open until the punch is over."""
        if self._awaited is None or self._awaited.done():
            raise PeerFault("nobody asked for that call")
        self._awaited.set_result(link)
        await link.receive(PROBE_TIMEOUT_S, max_bytes=0)

    async def run(self) -> None:
        try:
            async with background(*map(_echo, self._anchors)):
                await self._keep_probing()
        finally:
            for link in self._latest.values():
                link.close()

    async def _keep_probing(self) -> None:
        presence, pause_s = self._presence, FIRST_REPROBE_S
        if self._is_settled:
            await self._rest(pause_s)
        elif presence.is_recalled:  # Behind a router, it may be elsewhere on each new link.
            await self._turns.wait_to_repeat()
        elif not self._machine.address:
            presence.reachable = None
        while True:
            await self._probe()
            pause_s = FIRST_REPROBE_S if presence.reachable else min(2 * pause_s, LAST_REPROBE_S)
            await self._rest(pause_s / 2)

    @property
    def _is_settled(self) -> bool:
        """Whether it can be dialled, and no router has a say in that."""
        return bool(self._presence.reachable and not self._presence.mapped)

    async def _rest(self, pause_s: float) -> None:
        await asyncio.sleep(deaf_s := min(pause_s, _LONGEST_DEAFNESS_S))
        if self._presence.reachable:
            pause_s = random.uniform(LAST_REPROBE_S / 2, LAST_REPROBE_S)
        if self._is_settled:
            await asyncio.sleep(pause_s)
        else:
            await self._wait_for_news(pause_s - deaf_s)
        await self._turns.wait_to_repeat()

    async def _wait_for_news(self, limit_s: float) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(limit_s):
                await self._has_news.wait()

    async def _probe(self) -> None:
        """A router drops our dial in silence, so the punch does not wait for that to fail."""
        dialling = asyncio.create_task(self._find_door())
        try:
            await asyncio.wait([dialling], timeout=_HEAD_START_S)
            if not (dialling.done() and dialling.result()):
                self._punched = self._punched or await self._punch_all()
                if self._punched and not self._presence.reachable:
                    self._record(door="")
            self._record(await dialling)
        finally:
            dialling.cancel()

    def _record(self, door: str) -> None:
        self._presence.reachable, self._presence.is_recalled = bool(door), False
        if door:
            self._presence.home = self._presence.source
        else:
            self._presence.holes = self._punched
        self._presence.mapped = "" if door == self._machine.address else door
        self._presence.outside = "" if door else self._punched
        self._tell()

    def _tell(self) -> None:
        presence = self._presence
        hidden = Reach.PUNCHABLE if presence.outside else Reach.CLOSED
        found = heartbeat.Found(Reach.OPEN if presence.reachable else hidden, self._seen_host())
        is_known = self._is_settled or not (presence.reachable is None or presence.is_recalled)
        if self._listening and is_known and found != self._told:
            self._told = found
            self._session.post(encode(found))

    def _seen_host(self) -> str:
        """Where its link comes from. Not every volunteer could dial an IPv6 address."""
        host, _ = self._session.far_end
        return "" if ":" in host else host

    async def _find_door(self) -> str:
        """Where it can be dialled: at the address that it enrolled, or else at its router's."""
        enrolled, host = self._machine.address, self._seen_host()
        if self._has_news.is_set():
            self._punched = ""
        self._has_news.clear()
        if enrolled and (door := await self._dial(enrolled)):
            return door
        if not self._listening:
            await self._wait_for_news(_HEAD_START_S)
            self._has_news.clear()
        port = self._listening.port if self._listening else 0
        is_new = host and port and f"{host}:{port}" != enrolled
        return await self._dial(f"{host}:{port}") if is_new else ""

    async def _dial(self, address: str) -> str:
        """To dial a private address for a machine on the internet would be to call a neighbour."""
        key, is_far = self._machine.key, is_public(self._session.far_end[0])
        with contextlib.suppress(Unavailable):
            async with self._turns.dials:
                dialling = self._links.dial(address, key, PROBE_TIMEOUT_S, only_public=is_far)
                with await dialling as link:
                    host, port = link.far_end
                    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
        return ""

    async def _punch_all(self) -> str:
        """If registries see different ports, their votes differ, and none is listed."""
        if not (self._listening and self._seen_host()):
            return ""
        try:
            places = [await self._punch(hole) for hole in range(HOLES)]
        except (Unavailable, OSError):
            return ""
        return outside_address(places)

    async def _punch(self, hole: int) -> Place:
        """As another volunteer would: from a port that its router has never heard of, and first."""
        self._awaited = asyncio.get_running_loop().create_future()
        self._session.post(encode(heartbeat.CallFrom(hole)))
        async with asyncio.timeout(PROBE_TIMEOUT_S):
            with await self._awaited as call, contextlib.closing(Hole(call.near_end[0])) as ours:
                meeting = self._links.meet(ours.meet(call.far_end), call.peer)
                async with background(_invite(call, ours)):
                    link = await meeting
                    if earlier := self._latest.get(hole):
                        earlier.close()
                    self._latest[hole] = link
                    self._anchors[hole].put_nowait(link)
                return call.far_end


async def _invite(call: Link, ours: Hole) -> None:
    await call.send(encode(heartbeat.PunchAt(ours.place[1])))


async def _echo(anchors: asyncio.Queue[Link]) -> None:
    """The machine keeps one registry's punched links alive, and so its router's ports."""
    while link := await anchors.get():
        with link, contextlib.suppress(Unavailable, PeerFault):
            while True:
                link.post(await link.receive(max_bytes=0))
                await asyncio.sleep(heartbeat.KEEPALIVE_S)
