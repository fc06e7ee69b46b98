"""Made-up routers, for half of a schedule's volunteers.

Probing, the draw, the choice of routes and a forwarder's checks are the real ones. Only the holes
are replaced, and a forwarder copies whole frames. tests/volunteer/test_routes.py has real sockets.
"""

import asyncio
import dataclasses
import itertools
from collections.abc import Awaitable
from functools import partial
from random import Random
from typing import Any
from unittest import mock

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.net.links import HANDSHAKE_TIMEOUT_S, Links
from blindpair.net.member import background
from blindpair.net.sockets import Place
from blindpair.protocol.committee_messages import Hello
from blindpair.protocol.routes import Reach
from blindpair.volunteer.forwarding import Forwarding
from blindpair_lab.simulation.schedule import Schedule
from blindpair_lab.simulation.seams import substitute
from blindpair_lab.simulation.wires import Link, Wires

_VOLUNTEERS = 8


def behind_routers(schedule: Schedule) -> Schedule:
    random = Random(f"routers {schedule.seed}")
    hidden = tuple(random.choices((Reach.PUNCHABLE, Reach.CLOSED), k=_VOLUNTEERS // 2))
    return dataclasses.replace(schedule, volunteers=_VOLUNTEERS, hidden=hidden)


def replace_routers(wires: Wires) -> None:
    hole = partial(_Hole, wires, {}, itertools.count(2).__next__)
    for module in ("registry.probing", "volunteer.whereabouts"):
        substitute(f"blindpair.{module}", Hole=hole)

    async def call_over(self: Any, connecting: Awaitable[tuple[int, Place]], key: bytes) -> Link:
        own_port, (host, port) = await connecting
        return await wires.dial(self.key, f"{host}:{port}", key, HANDSHAKE_TIMEOUT_S, own_port)

    substitute(Links, call_over=call_over, meet=_shake_hands)
    substitute("blindpair.volunteer.calling", call_through=_call_through)
    substitute(Forwarding, _join=_join)


class _Hole:
    def __init__(
        self, wires: Wires, calls: dict[tuple[Place, Place], Any], next_port: Any, _host: str
    ) -> None:
        self._wires, self._calls = wires, calls
        self.place: Place = wires.host_of(wires.scheduler.current.name), next_port()

    def close(self) -> None:
        pass

    async def dial(self, place: Place) -> tuple[int, Place]:
        return self.place[1], place

    async def meet(self, place: Place, _slots: object = None) -> Link:
        """The earlier call is dropped. The later one gets through, unless a router is closed."""
        wires, process = self._wires, self._wires.scheduler.current
        near, joined = Link(wires, process, b""), process.create_future()
        target = next((it for it in wires.hidden if wires.host_of(it) == place[0]), place[0])
        can_pass = Reach.CLOSED not in map(wires.hidden.get, (process.name, target))

        def arrive() -> None:
            far, theirs = self._calls.get((place, self.place), (None, joined))
            if far and can_pass and not (joined.done() or theirs.done() or far.is_closed):
                near.other, far.other = far, near
                joined.set_result(None)
                theirs.set_result(None)

        self._calls[self.place, place] = near, joined
        wires.carry(process.name, target, arrive)
        return await _closing_on_failure(near, joined)


async def _closing_on_failure(link: Link, step: Awaitable[object]) -> Link:
    try:
        await step
    except BaseException:
        link.close()
        raise
    return link


async def _shake_hands(self: Any, connecting: Awaitable[Link], key: bytes, *_: object) -> Link:
    async def exchange_keys(link: Link) -> None:
        link.post(self.key)
        link.peer = await link.receive()
        if link.peer != key:
            raise Unavailable("another machine answers at the peer's address")

    try:
        async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
            return await _closing_on_failure(link := await connecting, exchange_keys(link))
    except TimeoutError:
        raise Unavailable("the peer cannot be reached") from None


async def _call_through(
    links: Any, address: str, forwarder: bytes, hello: Hello, _slots: object
) -> Link:
    link = await links.dial(address, forwarder)
    link.post(encode(hello))
    return await _closing_on_failure(link, link.receive())


async def _join(self: Forwarding, host: Link, dealer: Link) -> None:
    async def copy(source: Link, sink: Link) -> None:
        frame = b""  # our word that the other end has come
        while True:
            self.forwarded_bytes += len(frame)
            sink.post(frame)
            frame = await source.receive()

    # A real link has been unwrapped by now, so the end of its own handler does not close it.
    with dealer, mock.patch.object(dealer, "close"):
        async with background(copy(host, dealer)):
            await copy(dealer, host)
