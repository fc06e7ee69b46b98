"""Real nodes behind real routers, all as tasks of the test's loop.

A task makes its sockets in its own namespace, which the tasks that it starts inherit.
"""

import contextlib
import os
import socket
from collections.abc import Iterator, Sequence
from contextvars import ContextVar
from ipaddress import IPv4Network
from pathlib import Path
from typing import Any
from unittest import mock

import pytest
from msgspec.structs import replace

from blindpair.net.holes import Hole
from blindpair.protocol.roster import Roster
from blindpair.protocol.routes import HOLES, outside_address
from blindpair_lab.internet.conditions import Line, Router
from blindpair_lab.internet.namespace import Namespace
from blindpair_lab.internet.world import ADDRESSES, Internet, internet
from tests.support.committee import LiveCommittee
from tests.support.federation import operator_of

PORT = 7440
_PERFECT = Line()

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")

_namespace: ContextVar[Namespace] = ContextVar("namespace")


@contextlib.contextmanager
def inside(namespace: Namespace) -> Iterator[None]:
    token = _namespace.set(namespace)
    try:
        yield
    finally:
        _namespace.reset(token)


@contextlib.contextmanager
def own_internet(addresses: IPv4Network = ADDRESSES) -> Iterator[Internet]:
    """No socket that Python makes in the block is on this machine's network."""
    create = socket.socket.__init__

    def create_inside(*arguments: Any, **named: Any) -> None:
        with _namespace.get(world.backbone).entered():
            create(*arguments, **named)

    with internet(addresses) as world, mock.patch.object(socket.socket, "__init__", create_inside):
        yield world


class HomeCommittee(LiveCommittee):
    """The first two routers are one pair's, and the next two the other's. A fifth home forwards."""

    def __init__(
        self, folder: Path, world: Internet, routers: Sequence[Router], line: Line = _PERFECT
    ) -> None:
        kinds = (*routers, Router.OPEN)
        self.homes = {operator_of(at): world.add_home(it, line) for at, it in enumerate(kinds)}
        super().__init__(folder, volunteers=len(kinds))
        *_, self.forwarder = self.nodes.values()

    async def _run(self, key: bytes) -> None:
        home = self.homes.get(self.roster[key].operator)
        with inside(home.machine) if home else contextlib.nullcontext():
            await super()._run(key)

    def _fields(self, operator: str) -> dict[str, Any]:
        if not (home := self.homes.get(operator)):
            return super()._fields(operator)
        address = f"{home.address}:{PORT}" if home.kind is Router.OPEN else ""
        return super()._fields(operator) | {"listen": f"0.0.0.0:{PORT}", "address": address}

    def _draw(self) -> Roster:
        outside, places = {}, range(1, 5)  # The gateway comes first, and the forwarder after these.
        for at, node, home in zip(places, self.nodes.values(), self.homes.values(), strict=False):
            if home.kind is Router.PUNCHABLE:
                with inside(home.machine):
                    holes = [Hole("") for _ in range(HOLES)]
                node.whereabouts.holes.update(enumerate(holes))
                outside[at] = outside_address([(home.address, hole.place[1]) for hole in holes])
        listing = replace(
            self.federation.listing(),
            pairs=((1, 2), (3, 4)),
            dealers=tuple(places),
            outside=tuple(outside.items()),
            forwarders=tuple((host, (5,)) for host in places),
        )
        return Roster(self.federation.config, self.federation.sign(listing))
