"""The made-up network: links and HTTP calls, as over TCP.

A cut delays what crosses it until it heals. So a request can arrive long after its sender gave up.
"""

import asyncio
import contextlib
import math
from collections import deque
from collections.abc import AsyncIterator, Callable, Sequence
from dataclasses import dataclass
from http import HTTPStatus
from random import Random
from typing import Any
from urllib.parse import urlsplit

from blindpair.base.errors import BlindpairError, PeerFault, Refused, Unavailable
from blindpair.base.hashing import Buffer
from blindpair.net import http, links
from blindpair.net.calls import Rejected
from blindpair.net.logs import log_bug
from blindpair.net.tcp import Sending
from blindpair.protocol.routes import Reach
from blindpair_lab.simulation.loops import Process, Scheduler

_JITTER = 0.5  # of the delay
_REPLAY_WITHIN_S = 20.0
_INDOORS = "192.168.1.2"


@dataclass(frozen=True)
class Condition:
    """On the way between `machine` and all whose names begin with `others`."""

    machine: str
    others: str
    until_s: float
    delay_s: float = math.inf  # a cut

    def covers(self, one: str, other: str) -> bool:
        return (one == self.machine and other.startswith(self.others)) or (
            other == self.machine and one.startswith(self.others)
        )


class Wires:
    def __init__(self, scheduler: Scheduler, random: Random, delay_s: float) -> None:
        self.scheduler, self._random, self._delay_s = scheduler, random, delay_s
        self._conditions: list[Condition] = []
        self._doors: dict[str, tuple[Process, bytes, links.Handler]] = {}
        self._sites: dict[str, tuple[Process, Sequence[http.Route]]] = {}
        self.hidden: dict[str, Reach] = {}  # by name. Their routers drop a call in silence.
        self.replayers: set[str] = set()  # these send some of their HTTP requests again, later
        self.fingerprint = 0  # of who sent something to whom, and when

    @contextlib.contextmanager
    def impose(self, condition: Condition) -> Any:
        self._conditions.append(condition)
        yield
        self._conditions.remove(condition)

    def arrival_s(self, source: str, target: str) -> float:
        at_s = self.scheduler.now_s
        delay_s = self._delay_s * (1 + _JITTER * self._random.random())
        for condition in self._conditions:
            if condition.covers(source, target) and condition.delay_s < math.inf:
                delay_s += condition.delay_s
            elif condition.covers(source, target):
                at_s = max(at_s, condition.until_s)
        self.fingerprint = hash((self.fingerprint, source, target, at_s))
        return at_s + delay_s

    def carry(self, source: str, target: str, deliver: Callable[..., None], *load: Any) -> None:
        self.scheduler.nature.call_at(self.arrival_s(source, target), deliver, *load)

    async def round_trip(
        self, target: str, serve: Callable[[Callable[[Any], None]], None], timeout_s: float
    ) -> Any:
        """`serve` runs when the request arrives, and may reply once: with a value or an error."""
        process = self.scheduler.current
        outcome = process.create_future()

        def settle(value: Any) -> None:
            if not outcome.done():
                outcome.set_result(value)

        self.carry(
            process.name, target, serve, lambda v: self.carry(target, process.name, settle, v)
        )
        timer = process.call_later(timeout_s, settle, Unavailable("no reply came in time"))
        try:
            value = await outcome
        finally:
            timer.cancel()
        if isinstance(value, BlindpairError):
            raise value
        return value

    # Links

    def host_of(self, name: str) -> str:
        """As others see it. A hidden machine's is its router's."""
        return f"198.18.0.{[*self.hidden].index(name)}" if name in self.hidden else name

    @contextlib.asynccontextmanager
    async def serve_links(self, key: bytes, handle: links.Handler) -> AsyncIterator[int]:
        process = self.scheduler.current
        self._doors[process.name] = (process, key, handle)
        try:
            yield 0
        finally:
            del self._doors[process.name]

    async def dial(
        self, own_key: bytes, address: str, key: bytes, timeout_s: float, own_port: int = 0
    ) -> "Link":
        near = Link(self, self.scheduler.current, key)
        target, _ = near.far_end = links.split_address(address)
        near.near_end = _INDOORS, own_port

        def shake_hands(reply: Callable[[Any], None]) -> None:
            if target in self.hidden:
                return
            process, listed, handle = self._doors.get(target, (None, b"", None))
            if process and handle and process.is_alive and listed == key:
                process.create_task(self._attend(near, own_key, handle, reply))
            else:
                reply(Unavailable("the peer cannot be reached"))

        try:
            await self.round_trip(target, shake_hands, timeout_s)
        except BaseException:
            near.close()
            raise
        return near

    async def _attend(
        self, near: "Link", key: bytes, handle: links.Handler, reply: Callable[[Any], None]
    ) -> None:
        if near.is_closed:
            return
        with Link(self, self.scheduler.current, key) as far:
            near.other, far.other = far, near
            if (caller := near._process.name) in self.hidden:
                far.far_end = self.host_of(caller), near.near_end[1]
            reply(None)
            try:
                await handle(far)
            except BlindpairError:
                pass
            except Exception as error:
                log_bug(error)

    # HTTP

    @contextlib.asynccontextmanager
    async def serve_http(self, routes: Sequence[http.Route]) -> AsyncIterator[int]:
        process = self.scheduler.current
        self._sites[process.name] = (process, routes)
        try:
            yield 0
        finally:
            del self._sites[process.name]

    async def fetch(
        self, method: str, url: str, authorization: str, body: bytes, timeout_s: float
    ) -> bytes:
        parts = urlsplit(url)
        target, request = parts.hostname or "", http.Request(parts.path, body, authorization)

        def serve(reply: Callable[[Any], None]) -> None:
            self._serve_request(target, method, request, reply)

        if self.scheduler.current.name in self.replayers:
            later_s = _REPLAY_WITHIN_S * self._random.random() ** 3
            self.scheduler.nature.call_later(later_s, serve, lambda _: None)
        return _body_of(await self.round_trip(target, serve, timeout_s))

    def _serve_request(
        self, target: str, method: str, request: http.Request, reply: Callable[[Any], None]
    ) -> None:
        process, routes = self._sites.get(target, (None, ()))
        if process is None or not process.is_alive:
            reply(Unavailable("the server could not be reached"))
            return
        paths = (request.path, request.path.rpartition("/")[0] + "/*")
        route = next(each for each in routes if each.method == method and each.path in paths)

        async def answer() -> None:
            reply(await http.answer(route, request))
            del process.on_death[reply]

        process.on_death[reply] = lambda: reply(Unavailable("the connection was reset"))
        process.create_task(answer())


def _body_of(reply: http.Reply) -> bytes:
    if reply.status == HTTPStatus.OK:
        return reply.body
    if hint := reply.headers.get("Retry-After"):
        raise Refused(reply.body.decode(), int(hint))
    if reply.status < HTTPStatus.INTERNAL_SERVER_ERROR:
        raise Rejected(reply.status, reply.body.decode())
    raise Unavailable(reply.body.decode())


class Link(links.Link):
    """One end. Its buffers never fill."""

    def __init__(self, wires: Wires, process: Process, peer: bytes) -> None:
        self._wires, self._process, self.peer = wires, process, peer
        self.read_bytes = 0  # frames arrive whole
        self.other: Link | None = None
        self.is_closed = False
        self._inbox: deque[bytes] = deque()
        self._arrival: asyncio.Future[None] | None = None
        self._last_arrival_s, self._patience_s = 0.0, math.inf
        self._hash = len(process.on_death)
        process.on_death[self] = self.close

    def __hash__(self) -> int:
        return self._hash

    def close(self) -> None:
        if not self.is_closed:
            self._transmit(None)
            self._take(None)

    def leave_slots(self) -> None:
        """Computing takes no time here, so there is nothing to hide."""

    def set_patient(self, is_patient: bool) -> None:
        """Nor are there any instants to wait for."""

    def pace(self, bytes_per_s: float) -> None:
        """These wires have no routers to queue in."""

    def catch_up(self) -> None:
        """Frames arrive whole."""

    def look(self) -> Sending:
        """They lose no packet, and take all at once."""
        return Sending()

    def break_if_unacknowledged(self, limit_s: float) -> None:
        self._patience_s = limit_s

    def post(self, frame: Buffer, backlog_bytes: int = 0, is_direct: bool = False) -> None:
        if self.is_closed:
            raise Unavailable("the link is closed")
        self._transmit(bytes(frame))

    async def send(self, frame: Buffer, timeout_s: float = 0) -> None:
        self.post(frame)

    async def receive(
        self, timeout_s: float = links.IDLE_TIMEOUT_S, max_bytes: int = links.MAX_FRAME_BYTES
    ) -> bytes:
        if not self._inbox and not self.is_closed:
            await self._wait(timeout_s)
        if not self._inbox:
            self.close()
            raise Unavailable("the peer fell silent or left")
        if len(self._inbox[0]) > max_bytes:
            self.close()
            raise PeerFault("the frame is too large")
        return self._inbox.popleft()

    async def hand_over(
        self, take: links.Taker, max_bytes: int, answer: links.Answerer | None = None
    ) -> float:
        """There is no socket, and so no reader to make the calls from."""

        def answer_or_take(frame: bytes) -> float:
            if answer is None or (reply := answer(frame)) is None:
                return take(frame)
            self.answered_bytes += len(frame)
            self.answers_bytes += len(reply)
            self.post(reply)
            return 0.0

        for _ in range(links._FRAMES_A_TURN):
            if pause_s := answer_or_take(await self.receive(links._QUIET_S, max_bytes)):
                break
        return pause_s

    async def _wait(self, timeout_s: float) -> None:
        self._arrival = self._process.create_future()
        timer = self._process.call_later(timeout_s, self._wake)
        try:
            await self._arrival
        finally:
            timer.cancel()

    def _transmit(self, frame: bytes | None) -> None:
        if other := self.other:
            nature = self._wires.scheduler.nature
            at_s = self._wires.arrival_s(self._process.name, other._process.name)
            self._last_arrival_s = max(at_s, self._last_arrival_s)
            if self._last_arrival_s > nature.time() + self._patience_s:
                nature.call_later(self._patience_s, self.close)
                frame = None
            nature.call_at(self._last_arrival_s, other._take, frame)

    def _take(self, frame: bytes | None) -> None:
        if frame is None:
            self.is_closed = True
        elif not self.is_closed:
            self._inbox.append(frame)
        self._wake()

    def _wake(self) -> None:
        if self._arrival and not self._arrival.done():
            self._arrival.set_result(None)
