"""The launcher's side of the forwarders: which port leads where, and who is cut off."""

import asyncio
import itertools
import time
from collections.abc import Mapping

from blindpair.base.errors import Unavailable
from blindpair.net.links import split_address
from blindpair.ops.sites import Port
from blindpair_lab.internet.conditions import Router
from blindpair_lab.internet.namespace import Namespace
from blindpair_lab.local.helper import Helper
from blindpair_lab.local.layout import Layout
from blindpair_lab.local.plan import Plan
from blindpair_lab.local.ports import LOOPBACK, Ports
from blindpair_lab.local.processes import Process
from blindpair_lab.local.wire import CapUplinks, CountBytes, Forward, Partition, Request, Watch

_LINGER_S = 65.0  # Linux holds the port of any program's closed connection for a minute.
_LOOK_EVERY_S = 0.2


class Wiring:
    def __init__(self, wires: list[Helper], ports: Ports, plan: Plan) -> None:
        self.wires, self._ports, self._plan = wires, ports, plan
        # A volunteer's uplink is one queue, so one wire carries whatever a volunteer may dial. The
        # ledger, which it never does, has the others.
        self._capped = wires[0] if plan.uplink_mbit_s and not plan.has_homes else None
        self._in_turn = itertools.cycle((wires[1:] or wires) if self._capped else wires)

    async def prepare(self, layout: Layout) -> None:
        """Before any port is made."""
        if self._capped:
            await self._capped.call(CapUplinks(layout, self._plan.uplink_mbit_s))

    def unwired_port(self, node: str) -> str:
        """For the lab's own traffic, which is neither counted nor cut."""
        return f"{LOOPBACK}:{self._ports.reserve()}"

    async def port(self, node: str, role: str, name: str, kept: str = "") -> Port:
        """Its public side is new, or else one that has been `kept`."""
        port = Port(listen=self.unwired_port(node), address=kept or self.unwired_port(node))
        public, private = (split_address(each)[1] for each in (port.address, port.listen))
        # Only partners, dealers and the registries' probes dial a volunteer.
        one_way_s = self._plan.round_trip_ms / 2000 if role == "volunteer" else 0
        wire = self._capped if self._capped and role != "ledger" else next(self._in_turn)
        await wire.call(Forward(node, public, private, one_way_s, name))
        return port

    def namespace_of(self, node: str) -> Namespace | None:
        """None for this machine's own."""
        return None

    def router_of(self, node: str) -> Router | None:
        return None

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
        await self._tell_all(Partition(dict(nodes)))

    async def capture(self, layout: Layout | None) -> None:
        """Start a capture in that network's folder, or with None, end it."""
        await self._tell_all(Watch(layout))

    async def carried_bytes(self) -> int:
        return sum(await self._tell_all(CountBytes()))

    async def _tell_all(self, request: Request) -> list[int]:
        return list(await asyncio.gather(*(wire.call(request) for wire in self.wires)))
