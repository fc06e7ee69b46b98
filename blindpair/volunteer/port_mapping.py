"""Asks a home's router, by UPnP, to pass one port on to this machine, and takes that back.

It runs only if the owner has set `open_router`, and never asks for a port for good.
"""

import asyncio
import contextlib
import random
from collections.abc import Awaitable, Callable
from functools import partial
from ipaddress import IPv4Address

LEASE_S = 3600  # so that the mapping of a machine that has crashed lapses
RENEW_S = 1200.0
_PAUSE_S = 30.0  # between two requests, however often the registries say that they cannot call
_FAREWELL_S = 2.0
_OTHER_PORTS = 3  # to try, if a neighbour has ours


def is_behind_router(own: str, seen: str) -> bool:
    """Whether a registry sees our private address as one of the internet's.

    Nothing else leads to a search. So a federation on one machine, or inside one private network,
    never has its volunteers search the network around it.
    """
    try:
        inside, outside = IPv4Address(own), IPv4Address(seen)
    except ValueError:
        return False
    return inside.is_private and not inside.is_loopback and outside.is_global


class PortMapper:
    def __init__(self, port: int, on_mapped: Callable[[int], None]) -> None:
        """`port` is the one that we listen on, and `on_mapped` is told the router's."""
        self._port, self._on_mapped = port, on_mapped
        self._own = ""
        self._is_wanted = asyncio.Event()
        self._mapped_port = 0
        self._give_back: dict[str, Callable[[str], Awaitable[None]]] = {}

    def want(self, own: str) -> None:
        """The registries could not dial us, and our address `own` is behind a router."""
        self._own = own
        self._is_wanted.set()

    def renew(self) -> bool:
        """Early, if there is a mapping. Returns whether there is."""
        if self._mapped_port:
            self._is_wanted.set()
        return bool(self._mapped_port)

    async def run(self) -> None:
        await self._is_wanted.wait()
        try:
            while True:
                # Anything in the house may answer, with anything. Without a mapping we punch.
                with contextlib.suppress(Exception):
                    await self._map(self._own)
                await asyncio.sleep(_PAUSE_S)
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(RENEW_S):
                        await self._is_wanted.wait()
        finally:
            await self._unmap()

    async def _map(self, own: str) -> None:
        """It searches each time, since a laptop moves, and a router restarts on other ports."""
        from blindpair.net import upnp  # 12 MB, which only a machine behind a router need spend

        was_wanted = self._is_wanted.is_set()
        self._is_wanted.clear()
        router = await upnp.find_router(own)
        former = self._mapped_port
        for port in (former or self._port, *random.sample(range(2**14, 2**15), _OTHER_PORTS)):
            if await upnp.add(router, port, own, self._port, LEASE_S):
                self._mapped_port = port
                self._give_back["TCP"] = partial(upnp.delete, router, port)
                if was_wanted or port != former:
                    self._on_mapped(port)
                is_same = port == self._port  # A partner's datagrams come to our own number.
                if is_same and await upnp.add(router, port, own, port, LEASE_S, kind="UDP"):
                    self._give_back["UDP"] = partial(upnp.delete, router, port)
                return

    async def _unmap(self) -> None:
        with contextlib.suppress(Exception):
            async with asyncio.timeout(_FAREWELL_S):
                for kind, give_back in self._give_back.items():
                    await give_back(kind)
