"""The launcher's side of the forwarders: which port leads where, and who is cut off."""

import asyncio
import itertools
import time
from collections.abc import Mapping

from blindpair.base.errors import Unavailable
from blindpair.net.links import split_address
from blindpair.ops.sites import Port
from blindpair_lab.local.helper import Helper
from blindpair_lab.local.layout import Layout
from blindpair_lab.local.ports import LOOPBACK, Ports
from blindpair_lab.local.processes import Process
from blindpair_lab.local.wire import CapUplinks, CountBytes, Forward, Partition, Watch

_LINGER_S = 65.0  # Linux holds the port of any program's closed connection for a minute.
_LOOK_EVERY_S = 0.2


class Wiring:
    def __init__(self, wires: list[Helper], ports: Ports) -> None:
        self._wires, self._ports = wires, ports
        self._in_turn = itertools.cycle(wires)

    def unwired_port(self) -> str:
        """For the lab's own traffic, which is neither counted nor cut."""
        return f"{LOOPBACK}:{self._ports.reserve()}"

    async def port(self, node: str, name: str, round_trip_ms: float, kept: str = "") -> Port:
        """Its public side is new, or else one that has been `kept`."""
        port = Port(listen=self.unwired_port(), address=kept or self.unwired_port())
        public, private = (split_address(each)[1] for each in (port.address, port.listen))
        await next(self._in_turn).call(Forward(node, public, private, round_trip_ms / 2000, name))
        return port

    async def keep(self, addresses: set[str], needed: set[str]) -> set[str]:
        """Takes back those that are still free, and returns them. It waits for those `needed`.

        They are from before the network was stopped. Call it before taking any new port.
        """
        taken, due_s = addresses, time.monotonic() + _LINGER_S
        while True:
            taken = {each for each in taken if not self._ports.claim(split_address(each)[1])}
            if taken.isdisjoint(needed):
                return addresses - taken
            if time.monotonic() > due_s:
                raise Unavailable(f"the network needs {min(taken & needed)}, which is in use")
            await asyncio.sleep(_LOOK_EVERY_S)

    async def cut_off(self, nodes: Mapping[str, Process]) -> None:
        """Exactly these: any others are healed."""
        await asyncio.gather(*(wire.call(Partition(dict(nodes))) for wire in self._wires))

    async def capture(self, layout: Layout | None) -> None:
        """Start a capture in that network's folder, or with None, end it."""
        await asyncio.gather(*(wire.call(Watch(layout)) for wire in self._wires))

    async def cap_uplinks(self, layout: Layout, mbit_s: float) -> None:
        (wire,) = self._wires
        await wire.call(CapUplinks(layout, mbit_s))

    async def carried_bytes(self) -> int:
        return sum(await asyncio.gather(*(wire.call(CountBytes()) for wire in self._wires)))
