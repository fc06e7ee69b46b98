"""Plays faults on the real processes of a local network."""

import asyncio
import random
import signal
from collections.abc import Callable, Iterable
from itertools import starmap

from msgspec.structs import replace

from blindpair.base.errors import BadInput
from blindpair.net import sealing_keys
from blindpair.net.folder import Folder
from blindpair.net.member import State, read_status
from blindpair_lab.audit.seizure import Seizures
from blindpair_lab.cheating.colluders import Ring
from blindpair_lab.cheating.orders import SIGNED_TRICKS, UNSIGNED_TRICKS, Orders, Trick
from blindpair_lab.local import disks
from blindpair_lab.local.helper import Helper
from blindpair_lab.local.layout import Layout
from blindpair_lab.local.network import Network, Node
from blindpair_lab.local.notes import Notes
from blindpair_lab.local.plan import volunteer_operator
from blindpair_lab.local.processes import Process
from blindpair_lab.local.thief import Theft
from blindpair_lab.trial.history import Blow
from blindpair_lab.workloads.workload import Fault

MACHINES_PER_NEW_OPERATOR = 3
_ORDERS = ("cheat", "collude")  # A machine can take these while it suffers another fault.
_SOUGHT = ("host", "ledger-leader")
_SEARCH_S = 10.0  # for one of those, when there is none at that moment
_DRAIN_S = 100.0
_LOOK_EVERY_S = 0.05
_LOOK_FOR_EVICTIONS_S = 1.0
_OUT = (
    State.EVICTED,
    State.SUSPENDED,
    State.WAITING,
)  # a new epoch simply leaves out the suspended
_FIXED_BY_CONFIG = ("ledger", "registry")


def require_playable(fault: Fault) -> None:
    if not fault.is_playable:
        raise BadInput(f"`{fault.do}` cannot be played on a {fault.role}")


def collude(layout: Layout, volunteers: Iterable[str]) -> None:
    """These join the ring, any two of which forge past the MACs when they share a committee."""
    ring = Ring(layout.ring)
    keys = (key for name in volunteers for key in Notes(layout, name).known_keys())
    ring.recruit(None, ring.members().union(map(bytes.fromhex, keys)))


class Faults:
    """A machine suffers one fault at a time. Victims are drawn from those that are well."""

    def __init__(
        self,
        network: Network,
        now: Callable[[], float],
        rng: random.Random,
        seizures: Seizures | None = None,
    ) -> None:
        self._network, self._now, self._rng = network, now, rng
        self._seizures = seizures
        self._ailing: set[Node] = set()
        self._cut_off: dict[str, Process] = {}
        self._to_replace: dict[Node, Fault] = {}
        self._tricks: dict[Node, tuple[Trick, ...]] = {}  # of the cheaters not yet replaced
        self.blows: list[Blow] = []
        self.stopped_at: dict[str, float] = {}  # for good, by name

    async def play(self, *faults: Fault) -> None:
        """These strike different machines, while any are left.

        Returns once the victims are back, if they come back.
        """
        plans: list[tuple[Fault, list[Node]]] = []
        # A fault that has few machines to choose from chooses first.
        for fault in sorted(faults, key=lambda each: each.role not in _SOUGHT):
            if fault.do == "join":
                victims = await self._newcomers(fault)
            else:
                victims = await self._victims(fault, {node for _, its in plans for node in its})
            if fault.do not in _ORDERS:
                ailing = {node for each, its in plans if each.do not in _ORDERS for node in its}
                victims = [node for node in victims if node not in ailing]
            plans.append((fault, victims))
        await asyncio.gather(*starmap(self.strike, plans))

    async def strike(self, fault: Fault, victims: list[Node]) -> None:
        statuses = (read_status(node.site.folder) for node in victims)
        keys = frozenset(status.key for status in statuses if status)
        self.blows.append(Blow(self._now(), fault, [node.name for node in victims], keys))
        self._ailing.update(victims)
        if fault.do == "starve":
            await _starve(victims, fault)
        elif fault.do == "collude":
            collude(self._network.layout, (node.name for node in victims))
        else:
            act = getattr(self, f"_{fault.do}")
            await asyncio.gather(*(act(node, fault) for node in victims))
        self._ailing.difference_update(victims)

    async def keep_replacing_cheaters(self) -> None:
        """A newcomer waits for the next epoch, so the one who takes up cheating is at work now."""
        while True:
            await asyncio.sleep(_LOOK_FOR_EVICTIONS_S)
            for node in [node for node in self._to_replace if _state(node) in _OUT]:
                del self._tricks[node]
                await self.play(replace(self._to_replace.pop(node), count=1, fraction=None))
                await self.play(Fault("join", "volunteer"))

    async def dismiss(self, nodes: list[Node]) -> None:
        """Tell them to leave, and wait until they have finished their work and gone."""
        for node in (node for node in nodes if node.alive):
            await self._leave(node)
        until = self._now() + _DRAIN_S
        while any(node.alive for node in nodes) and self._now() < until:  # noqa: ASYNC110
            await asyncio.sleep(_LOOK_EVERY_S)

    def crashed(self) -> list[Node]:
        """Those that stopped, although no fault told them to."""
        nodes = self._network.nodes
        return [node for node in nodes if not node.alive and node.name not in self.stopped_at]

    async def _victims(self, fault: Fault, struck: set[Node]) -> list[Node]:
        until = self._now() + (_SEARCH_S if fault.role in _SOUGHT else 0)
        while not (units := await self._candidates(fault)):
            if self._now() >= until:
                return []
            await asyncio.sleep(_LOOK_EVERY_S)
        count = min(len(units), fault.victims(len(units)))
        if fault.role == "gateway":  # Clients use the first in service; the others may stand idle.
            units.sort(key=lambda unit: _state(unit[0]) is not State.SERVING)
        else:
            self._rng.shuffle(units)
        units.sort(key=lambda unit: not struck.isdisjoint(unit))
        return [node for unit in units[:count] for node in unit]

    async def _candidates(self, fault: Fault) -> list[list[Node]]:
        """Each is the machines that fail together."""
        leader = await self._network.ledger_leader() if fault.role == "ledger-leader" else None
        well = [node for node in self._well(fault.machine_role) if self._fits(node, fault, leader)]
        if fault.role != "operator":
            return [[node] for node in well]
        operators = dict.fromkeys(node.site.operator for node in well)
        return [[node for node in well if node.site.operator == each] for each in operators]

    def _fits(self, node: Node, fault: Fault, leader: Node | None) -> bool:
        notes = Notes(self._network.layout, node.name)
        if (fault.do == "cheat" or fault.honest) and notes.cheats_one_in:
            return False
        if fault.replaced and _state(node) is not State.SERVING:
            return False
        if fault.role == "host":
            return notes.hosting > 0
        return fault.role != "ledger-leader" or node is leader

    def _well(self, role: str) -> list[Node]:
        of_role = self._network.nodes if role == "node" else self._network.of_role(role)
        nodes = (node for node in of_role if node not in self._ailing)
        return [node for node in nodes if node.alive and node.name not in self.stopped_at]

    async def _newcomers(self, fault: Fault) -> list[Node]:
        role, nodes = fault.machine_role, self._network.of_role(fault.machine_role)
        count = fault.victims(len(self._well(role)))
        if role in _FIXED_BY_CONFIG:  # so a new machine can only take a dead one's seat
            return [node for node in nodes if node.name in self.stopped_at][:count]
        if role != "volunteer":
            return [await self._network.add(role, nodes[0].site.operator) for _ in range(count)]
        machines = MACHINES_PER_NEW_OPERATOR if fault.role == "operator" else 1
        return [node for _ in range(count) for node in await self._new_operator(machines)]

    async def _new_operator(self, machines: int) -> list[Node]:
        operator = volunteer_operator(next(self._network.operator_numbers))
        self._network.office.invite(operator, machines)
        return [await self._network.add("volunteer", operator) for _ in range(machines)]

    async def _join(self, node: Node, _: Fault) -> None:
        if self.stopped_at.pop(node.name, None) is not None:
            await self._power_off(node)
            disks.wipe(self._network.layout, node.name)
        await self._network.start(node)

    async def _kill(self, node: Node, _: Fault) -> None:
        self.stopped_at[node.name] = self._now()
        await self._power_off(node)

    async def _leave(self, node: Node, _: Fault | None = None) -> None:
        self.stopped_at[node.name] = self._now()
        if self._seizures:
            await self._seizures.seize(node)
        node.process.send(signal.SIGTERM)

    async def _restart(self, node: Node, fault: Fault, on_disk: disks.Change | None = None) -> None:
        await self._power_off(node)
        if fault.reboots and node.role in (role.value for role in sealing_keys.ROLES):
            sealing_keys.SealingKeys(Folder(node.site.folder)).erase_file()
        if on_disk:
            await asyncio.to_thread(on_disk, self._network.layout, node.name)
        await asyncio.sleep(fault.for_s or 0)
        await self._network.start(node)

    async def _power_off(self, node: Node) -> None:
        if self._seizures:
            await self._seizures.seize_dying(node)
        await node.power_off()

    async def _wipe(self, node: Node, fault: Fault) -> None:
        await self._restart(node, fault, disks.wipe)

    async def _rewind(self, node: Node, fault: Fault) -> None:
        await self._restart(node, fault, disks.rewind)

    async def _pause(self, node: Node, fault: Fault) -> None:
        with node.frozen():
            await asyncio.sleep(fault.for_s or 0)

    async def _cut(self, node: Node, fault: Fault) -> None:
        self._cut_off[node.name] = node.process
        await self._network.wiring.cut_off(self._cut_off)
        await asyncio.sleep(fault.for_s or 0)
        del self._cut_off[node.name]
        await self._network.wiring.cut_off(self._cut_off)

    async def _cheat(self, node: Node, fault: Fault) -> None:
        tricks = (fault.trick,) if fault.trick else self._usual_tricks()
        self._tricks[node] = tricks
        Notes(self._network.layout, node.name).orders = Orders(fault.one_in or 0, tricks)
        if fault.replaced:
            self._to_replace[node] = fault

    def _usual_tricks(self) -> tuple[Trick, ...]:
        """Half of the cheaters never sign, however much sooner the others are replaced."""
        return min((SIGNED_TRICKS, UNSIGNED_TRICKS), key=list(self._tricks.values()).count)


async def _starve(victims: list[Node], fault: Fault) -> None:
    thief = await Helper.start("blindpair_lab.local.thief")
    try:
        await thief.call(Theft([node.process for node in victims], fault.share, fault.for_s or 0))
    finally:
        await thief.stop()


def _state(node: Node) -> State | None:
    status = read_status(node.site.folder)
    return status.state if status else None
