"""From a map of machines and a workload to a script: who runs what, and whom each fault strikes."""

import itertools
import random
from collections import Counter, defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Any

import msgspec

from blindpair.base.errors import BadInput
from blindpair.model import catalogue
from blindpair.net.folder import read_file
from blindpair.ops.sites import PORTS, Port, Site, url_of
from blindpair.protocol.config import Rules, with_model
from blindpair.protocol.enrolment import is_confidential
from blindpair_lab.local import disks
from blindpair_lab.local.layout import Layout
from blindpair_lab.local.network import MODEL
from blindpair_lab.local.office import found
from blindpair_lab.local.plan import GROUP_NAMES
from blindpair_lab.trial.history import Blow
from blindpair_lab.trial.run import sample_lengths
from blindpair_lab.workloads.workload import Ask, Fault, Workload

SCRIPT_FILE = "script.json"
ASKS_FILE = "asks.msgpack"
_COVER_LENGTHS = 100
# Each role has groups of its own, so that none is on both sides. Judges need substitutes too.
_SERVICES = ("ledger", "registry", "issuer", "relay", "gateway", "cover")
_GROUPS_OF = {role: GROUP_NAMES[8 * at : 8 * at + 8] for at, role in enumerate(_SERVICES)}
_GROUPS_OF["judge"] = GROUP_NAMES[8 * len(_SERVICES) :]
_LENDING_GROUPS = [*_GROUPS_OF["ledger"], *_GROUPS_OF["registry"], *_GROUPS_OF["gateway"]]
_MACHINES_FOR_ONE_GROUP_EACH = 8  # fewer would leave too little choice of committees


class Machines(msgspec.Struct, forbid_unknown_fields=True):
    """Each of `addresses` runs so many nodes of each role, and so many processes of askers.

    A machine with `crowds` may also have so many `idlers`: askers with nothing under way.
    """

    addresses: list[str]
    nodes: dict[str, int] = {}
    crowds: int = 0
    idlers: Annotated[int, msgspec.Meta(ge=0)] = 0


class Map(msgspec.Struct, forbid_unknown_fields=True):
    machines: list[Machines]
    operators: int  # of the volunteers
    seats: int
    rules: dict[str, Any] = {}  # those that differ from the configuration's defaults
    options: dict[str, dict[str, Any]] = {}  # further settings, by role
    # They keep up the number of volunteers; the gain was not measured. They are off because only a
    # workload in which machines join needs them. Set them for one with cheaters or churn. No
    # journal entry treats them; see docs/TESTING.md.
    spares: int = 0  # volunteers on each machine that has any, to follow its evicted cheaters
    # They load a federation without the engine, which at the target takes over a thousand cores.
    # They are off because they test no computing. Set them to find the federation's own limits. See
    # journal/runs/the-federation-at-full-size.md.
    stand_ins: int = 0  # if not 0, volunteers compute nothing, and so many share a process
    first_port: int = 10_000


class Part(msgspec.Struct):
    name: str
    role: str
    operator: str
    machine: str
    ports: dict[str, Port]
    options: dict[str, Any]
    is_spare: bool  # it starts only when a fault has it join

    def site(self, layout: Layout) -> Site:
        return Site(self.role, self.operator, layout.nodes / self.name, self.ports, self.options)


class Script(msgspec.Struct):
    parts: list[Part]
    blows: list[Blow]
    crowds: list[str]  # the machine of each; the first also reads the ledger
    last_ask_at: float
    seats: int
    cover_floor: float
    stand_ins: int
    batch_s: float
    idlers: dict[str, int]  # by machine

    @property
    def machines(self) -> list[str]:
        return sorted({*self.crowds, *(part.machine for part in self.parts)})


def read_map(path: Path) -> Map:
    try:
        return msgspec.toml.decode(read_file(path), type=Map)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise BadInput(f"{path}: {error}") from None


def read_script(layout: Layout) -> Script:
    return msgspec.json.decode(read_file(layout.root / SCRIPT_FILE), type=Script)


def read_asks(layout: Layout) -> list[tuple[float, Ask]]:
    return msgspec.msgpack.decode(read_file(layout.root / ASKS_FILE), type=list[tuple[float, Ask]])


def write_script(layout: Layout, fleet: Map, events: Workload) -> Script:
    """Founds the federation too. Every machine gets a copy of the whole folder."""
    casting, rules = _Casting(fleet, sample_lengths(events)[:_COVER_LENGTHS]), _rules(fleet)
    blows = [Blow(at, fault, casting.victims(at, fault)) for at, fault in events.faults]
    crowds = [at for each in fleet.machines for at in each.addresses for _ in range(each.crowds)]
    if not crowds or not events.asks:
        raise BadInput("a trial needs some asks, and a machine with crowds to ask them")
    idlers = Counter[str]()
    for each in fleet.machines:
        idlers += Counter(dict.fromkeys(each.addresses, each.idlers))
    if idlers.keys() - crowds:
        raise BadInput("a machine with idlers needs a crowd too")
    casting.add_spares()
    last_ask_at, floor = events.asks[-1][0], rules.cover_floor
    script = Script(
        casting.parts,
        blows,
        crowds,
        last_ask_at,
        fleet.seats,
        floor,
        fleet.stand_ins,
        rules.batch_s,
        dict(idlers),
    )

    sites = [part.site(layout) for part in script.parts]
    for url in (url_of(site) for site in sites if "http" in site.ports):
        if not is_confidential(rules, url):
            raise BadInput(f"nobody would call {url}: give that machine's IP address in the map")
    found(layout.office, "fleet", GROUP_NAMES, sites, rules)
    lose_disks = {n for blow in blows if blow.fault.do in ("wipe", "rewind") for n in blow.victims}
    for part in script.parts:
        (layout.notes / part.name).mkdir(parents=True)
        if part.role != "volunteer" or part.name in lose_disks:
            disks.keep_kit(layout, part.name)
    (layout.root / ASKS_FILE).write_bytes(msgspec.msgpack.encode(events.asks))
    (layout.root / SCRIPT_FILE).write_bytes(msgspec.json.encode(script))
    return script


def _rules(fleet: Map) -> Rules:
    model = catalogue.load(MODEL)
    try:
        return with_model(Rules("", bytes(32), plain_http=True, **fleet.rules), model)
    except TypeError as error:
        raise BadInput(f"the map's rules: {error}") from None


class _Casting:
    """Victims are drawn now, so that each machine can strike its own without asking the others."""

    def __init__(self, fleet: Map, lengths: Sequence[tuple[int, int]]) -> None:
        self._fleet, self._lengths, self._random = fleet, lengths, random.Random(0)
        self._ports = defaultdict[str, int](lambda: fleet.first_port)
        self._counts: Counter[str] = Counter()
        self._new_operators = itertools.count(fleet.operators)
        self._gone: set[str] = set()
        self._cheating: set[str] = set()
        self._struck_at = defaultdict[float, set[str]](set)
        self.parts: list[Part] = []
        places = [
            (role, address)
            for each in fleet.machines
            for role, count in each.nodes.items()
            for _ in range(count)
            for address in each.addresses
        ]
        self._cover_nodes = sum(role == "cover" for role, _ in places)
        lenders = list(dict.fromkeys(address for role, address in places if role == "volunteer"))
        self._groups = min(len(_LENDING_GROUPS), fleet.operators)
        if len(lenders) >= _MACHINES_FOR_ONE_GROUP_EACH:
            self._groups = min(self._groups, len(lenders))
        self._groups_on = {
            address: itertools.cycle(range(at % self._groups, self._groups, len(lenders)))
            for at, address in enumerate(lenders)
        }
        self._in_group: Counter[int] = Counter()
        for role, address in places:
            self._add(role, address, self._operator(role, address), is_spare=False)

    def add_spares(self) -> None:
        for machine in self._groups_on:
            for _ in range(self._fleet.spares):
                self._join("volunteer", machine)

    def victims(self, at: float, fault: Fault) -> list[str]:
        """None are named for the ledger's leader: each replica's machine looks, at the time."""
        self._require_scriptable(fault)
        if fault.role == "ledger-leader":
            return []
        well = [
            p for p in self.parts if fault.role in (p.role, "node") and p.name not in self._gone
        ]
        count = fault.victims(len(well))
        if fault.do == "join":
            return [self._join(fault.role, self._random.choice(well).machine) for _ in range(count)]
        spared = self._cheating if fault.do == "cheat" else set()
        names = [part.name for part in well if part.name not in spared]
        if fault.role != "gateway":  # Clients use the first ones; the others may stand idle.
            self._random.shuffle(names)
        victims = sorted(names, key=self._struck_at[at].__contains__)[:count]
        self._struck_at[at].update(victims)
        (self._gone if fault.do in ("kill", "leave") else spared).update(victims)
        return victims

    def _require_scriptable(self, fault: Fault) -> None:
        if fault.do == "collude":
            raise BadInput("a fleet cannot script `collude`, whose ring shares one folder")
        if fault.do == "cut" or fault.role in ("host", "operator"):
            raise BadInput(f"a fleet cannot script `{fault.do}` on `{fault.role}`: do it by hand")
        if self._fleet.stand_ins and fault.role == "volunteer" and fault.do not in ("kill", "join"):
            raise BadInput("stand-ins can only be killed, or join")

    def _join(self, role: str, machine: str) -> str:
        if role != "volunteer":
            raise BadInput("only volunteers can join a fleet")
        group = _LENDING_GROUPS[next(self._groups_on[machine])]
        operator = f"{group}/operator-{next(self._new_operators)}"
        return self._add(role, machine, operator, is_spare=True)

    def _operator(self, role: str, machine: str) -> str:
        if role not in PORTS:
            raise BadInput(f"a role is one of: {', '.join(PORTS)}")
        if role == "volunteer":
            return self._volunteer_operator(next(self._groups_on[machine]))
        return _GROUPS_OF[role][self._counts[role] % len(_GROUPS_OF[role])]

    def _volunteer_operator(self, group: int) -> str:
        """Given eight machines, each one's volunteers are of one group. A committee has four
        groups, so every link of it crosses the network, and has its delay.
        """
        numbers = range(group, self._fleet.operators, self._groups)
        self._in_group[group] += 1
        number = numbers[self._in_group[group] % len(numbers)]
        return f"{_LENDING_GROUPS[group]}/operator-{number}"

    def _add(self, role: str, machine: str, operator: str, *, is_spare: bool) -> str:
        name = f"{role}-{self._counts[role]}"
        self._counts[role] += 1
        numbers = {port: self._port(machine) for port in PORTS[role]}
        host = machine if machine.startswith("127.") else "0.0.0.0"
        ports = {port: Port(f"{host}:{n}", f"{machine}:{n}") for port, n in numbers.items()}
        options = self._options(role, machine) | self._fleet.options.get(role, {})
        self.parts.append(Part(name, role, operator, machine, ports, options, is_spare))
        return name

    def _options(self, role: str, machine: str) -> dict[str, Any]:
        match role:
            case "gateway":
                host = machine if machine.startswith("127.") else "127.0.0.1"
                return {"metrics_listen": f"{host}:{self._port(machine)}"}
            case "volunteer":
                return {"seats": self._fleet.seats}
            case "cover":
                return {"nodes": self._cover_nodes, "lengths": self._lengths}
        return {}

    def _port(self, machine: str) -> int:
        self._ports[machine] += 1
        return self._ports[machine] - 1
