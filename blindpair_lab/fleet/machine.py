"""The nodes of one machine of a fleet, and the faults that it plays on them."""

import random
from collections.abc import Callable

from blindpair_lab.fleet.meter import count_serving
from blindpair_lab.fleet.script import Part, Script
from blindpair_lab.fleet.stand_ins import SketchCover, StandIn, Troupe
from blindpair_lab.local.helper import Helper
from blindpair_lab.local.layout import Layout
from blindpair_lab.local.network import Network, Node
from blindpair_lab.local.plan import Plan
from blindpair_lab.local.ports import Ports
from blindpair_lab.local.program import Program
from blindpair_lab.local.wiring import Wiring
from blindpair_lab.trial.faults import Faults
from blindpair_lab.workloads.workload import LONGEST_S, Fault


class Machine(Network):
    """A troupe of stand-ins goes by the name of its first member, and plays its own faults."""

    def __init__(
        self, layout: Layout, script: Script, address: str, start_unix_s: float, fork_server: Helper
    ) -> None:
        plan = Plan(4, timed=True)
        super().__init__(layout, plan, fork_server, Wiring([], Ports(), plan))
        self.script, self.address, self.start_unix_s = script, address, start_unix_s
        parts = [part for part in script.parts if part.machine == address]
        self._volunteers = [part for part in parts if part.role == "volunteer"]
        self._troupes = self._cast_troupes()
        if script.stand_ins:
            parts = [p for p in parts if p.role != "volunteer" or p.name in self._troupes]
        self.by_name = {part.name: Node(part.name, part.site(layout)) for part in parts}
        self.nodes = [self.by_name[part.name] for part in parts if not part.is_spare]
        named = {name for blow in script.blows for name in blow.victims}
        self.spares = [self.by_name[p.name] for p in parts if p.is_spare and p.name not in named]

    def among(self, names: list[str]) -> list[Node]:
        return [self.by_name[n] for n in names if n in self.by_name and n not in self._troupes]

    def serving(self) -> int:
        dead = {node.name for node in self.nodes if not node.alive}
        folders = (self.layout.nodes / p.name for p in self._volunteers if p.name not in dead)
        return count_serving(folders)

    async def own_leader(self) -> list[Node]:
        if not self.of_role("ledger"):
            return []
        return self.among([f"ledger-{await self.next_proposer()}"])

    def program_of(self, node: Node) -> Callable[[], None]:
        program = Program(self.layout.root, node.name, node.role, self.plan)
        if self.script.stand_ins and node.role == "cover":
            return SketchCover(program)
        return self._troupes.get(node.name, program)

    def _cast_troupes(self) -> dict[str, Troupe]:
        if not self.script.stand_ins:
            return {}
        parts = self._volunteers
        count = -(-sum(not part.is_spare for part in parts) // self.script.stand_ins)
        return {
            parts[first].name: Troupe(tuple(map(self._stand_in, parts[first::count])))
            for first in range(count)
        }

    def _stand_in(self, part: Part) -> StandIn:
        times = {blow.fault.do: blow.at for blow in self.script.blows if part.name in blow.victims}
        joins_at = times.get("join", LONGEST_S if part.is_spare else -LONGEST_S)
        unix_s = (self.start_unix_s + at for at in (joins_at, times.get("kill", LONGEST_S)))
        return StandIn(self.layout.nodes / part.name, *unix_s)


class LocalFaults(Faults):
    """An evicted cheater is followed by a neighbour on its machine, and by one of its spares."""

    def __init__(self, machine: Machine, now: Callable[[], float]) -> None:
        super().__init__(machine, now, random.Random(machine.address))
        self._machine = machine

    async def _newcomers(self, fault: Fault) -> list[Node]:
        spares = self._machine.spares
        return [spares.pop(0)] if spares else []

    async def _join(self, node: Node, fault: Fault) -> None:
        await super()._join(node, fault)
        self._machine.nodes.append(node)
