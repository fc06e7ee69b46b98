"""A whole federation on this machine, every node its own process behind its own ports."""

import asyncio
import contextlib
import fcntl
import itertools
import math
import shutil
import signal
from collections.abc import (
    AsyncIterator,
    Awaitable,
    Callable,
    Iterable,
    Iterator,
    Mapping,
    Sequence,
)
from dataclasses import dataclass
from pathlib import Path

import msgspec

from blindpair.base.errors import BadInput, BlindpairError, Refused, Unavailable
from blindpair.client import settings as client_settings
from blindpair.client.agent_socket import stop_in
from blindpair.client.mirror import Mirror
from blindpair.client.settings import WALLET_FILE
from blindpair.client.wallet import Wallet
from blindpair.issuer.folder import add_members
from blindpair.ledger.calls import Seats
from blindpair.ledger.founding import ledger_in
from blindpair.ledger.survey import next_proposer, survey
from blindpair.model import catalogue
from blindpair.net.calls import Caller
from blindpair.net.files import Files
from blindpair.net.folder import write_atomically
from blindpair.net.member import STATUS_FILE, State, read_status
from blindpair.ops.roles import allow_many_files
from blindpair.ops.rules import choose_model
from blindpair.ops.sites import PORTS, Site, place_of
from blindpair.protocol.config import Rules, group_of
from blindpair.protocol.privacy_pass import BATCH_MAX
from blindpair_lab.internet.namespace import Namespace
from blindpair_lab.internet.world import internet
from blindpair_lab.local import disks
from blindpair_lab.local.control import seat_serves
from blindpair_lab.local.fork_server import Birth
from blindpair_lab.local.helper import Helper
from blindpair_lab.local.homes import HomeWiring
from blindpair_lab.local.layout import Census, Layout, NodeEntry
from blindpair_lab.local.notes import Notes
from blindpair_lab.local.office import LocalOffice, found
from blindpair_lab.local.plan import GROUP_NAMES, Plan, cores, is_imported
from blindpair_lab.local.ports import Ports
from blindpair_lab.local.processes import Process
from blindpair_lab.local.program import Program
from blindpair_lab.local.saved import edit_settings, saved_addresses
from blindpair_lab.local.scrape import scrape
from blindpair_lab.local.turns import turn_to_start
from blindpair_lab.local.wiring import Wiring

MODEL = "tiny"
OPENING_CREDIT = 1_000_000
OPENING_TOKENS = 256
NOT_STARTED = Process(pid=0, started_ticks=0)
_READY_WITHIN_S = 120.0
_LOOK_EVERY_S = 0.1
_SURVEY_S = 1.0
_CORES_PER_WIRE = 3
_IN_THE_CONFIG = ("ledger", "registry", "relay", "mirror")


@dataclass(eq=False)
class Node:
    name: str
    site: Site
    process: Process = NOT_STARTED
    namespace: Namespace | None = None  # unless it is in ours

    @property
    def role(self) -> str:
        return self.site.role

    @property
    def alive(self) -> bool:
        return self.process.alive

    async def power_off(self) -> None:
        self.process.send_to_group(signal.SIGKILL)
        while self.alive:  # noqa: ASYNC110 (it is the fork server's child, not ours)
            await asyncio.sleep(_LOOK_EVERY_S)

    def freeze(self) -> None:
        self.process.send_to_group(signal.SIGSTOP)

    @contextlib.contextmanager
    def frozen(self) -> Iterator[None]:
        self.freeze()
        try:
            yield
        finally:
            self.process.send_to_group(signal.SIGCONT)


class Network:
    """Make one with `launch`."""

    office: LocalOffice

    def __init__(self, layout: Layout, plan: Plan, fork_server: Helper, wiring: Wiring) -> None:
        self.layout, self.plan = layout, plan
        self.nodes: list[Node] = []
        self._fork_server, self.wiring = fork_server, wiring
        self.operator_numbers = itertools.count(plan.volunteers)  # for those who join later
        self._numbers = {role: itertools.count() for role in PORTS}
        self._is_ready = self._was_ready = False
        self._group_by_code: dict[str, str] = {}

    @property
    def fork_server(self) -> Process:
        return self._fork_server.process

    def of_role(self, role: str) -> list[Node]:
        return [node for node in self.nodes if node.role == role]

    async def found(self) -> None:
        self.write_census()
        if self.plan.audited:
            await self.wiring.capture(self.layout)
        for role, operator in self.plan.machines():
            await self.place(role, operator)
        # One person runs all of its groups, so it protects nobody, however many of them lend.
        rules = Rules("", bytes(32), cover_floor=self.plan.cover_floor, is_pilot=True)
        rules = choose_model(rules, catalogue.load_any(self.plan.model))
        sites = [node.site for node in self.nodes]
        self.office = found(self.layout.office, "local", GROUP_NAMES, sites, rules)
        self.office.equip_client(self.layout.client_file, GROUP_NAMES[-1], self.layout.wallet)
        disks.keep_model(self.layout, self.plan.model)
        for node in self.nodes:
            self._keep_kit(node)

    async def recall(self) -> None:
        """In place of `found`, for a network that was stopped.

        A node whose port has been taken gets another, unless the configuration names that port.
        """
        self._was_ready = True
        self.office = LocalOffice(self.layout.office)
        members = {group.name for group in self.office.config.groups}  # Some may have left.
        entries = [
            each for each in self.layout.census().nodes if group_of(each.operator) in members
        ]
        saved = {entry.name: saved_addresses(self.layout, entry) for entry in entries}
        signed = (saved[entry.name] for entry in entries if entry.role in _IN_THE_CONFIG)
        free = await self.wiring.keep(_addresses(saved.values()), _addresses(signed))
        for entry in entries:
            kept = {port: each for port, each in saved[entry.name].items() if each in free}
            site = (await self._wire(entry.name, entry.role, entry.operator, kept)).site
            if entry.role != "ledger" or ledger_in(site.folder):  # or the upgrade writes them
                edit_settings(site, **place_of(site))
            (site.folder / STATUS_FILE).unlink(missing_ok=True)  # It is stale.
        self._numbers = {role: itertools.count(len(self.of_role(role))) for role in PORTS}
        self.write_census()

    def _keep_kit(self, node: Node) -> None:
        if self.plan.model not in catalogue.SHIPPED:
            for file in catalogue.enclosures(self.plan.model):
                Files(node.site.folder).add(file)
        disks.keep_kit(self.layout, node.name)

    async def add(self, role: str, operator: str) -> Node:
        """A new machine of an operator who is already invited. It is not started."""
        node = await self.place(role, operator)
        self.office.equip(node.site)
        if role == "issuer":
            add_members(node.site.folder, self._group_by_code)
        self._keep_kit(node)
        return node

    def enrol(self, group_by_code: Mapping[str, str]) -> None:
        """New members, whom an issuer knows even if it is wiped or joins later."""
        self._group_by_code |= group_by_code
        for node in self.of_role("issuer"):
            for folder in (node.site.folder, disks.kit(self.layout, node.name)):
                add_members(folder, group_by_code)

    async def start(self, node: Node) -> None:
        disks.install_models(self.layout, node.name)
        # An imported model takes minutes to prepare, so that is done before any node starts.
        is_warmed = node.role == "volunteer" or is_imported(self.plan.model)
        model = self.plan.model if is_warmed else None
        birth = Birth(self.program_of(node), self.layout.log(node.name), model, node.namespace)
        node.process = await self._fork_server.call(birth)
        self.write_census()

    def program_of(self, node: Node) -> Callable[[], None]:
        return Program(self.layout.root, node.name, node.role, self.plan)

    def core_s(self) -> float:
        """Of all nodes so far. The fork server reaps the dead, and inherits their time."""
        return sum(
            process.core_s() for process in (self.fork_server, *self.fork_server.descendants())
        )

    async def ledger_leader(self) -> Node | None:
        """The seat that proposes the next block."""
        place = await self.next_proposer()
        return None if place is None else self.of_role("ledger")[place]

    async def next_proposer(self) -> int | None:
        seats = Seats.of(self.office.config).members
        return next_proposer(await survey(self.office.path, seats, _SURVEY_S))

    async def gauge(self, node: Node, metric: str) -> float | None:
        return await scrape(node.site.options["metrics_listen"], metric, node.namespace)

    async def become_ready(self) -> None:
        """Ready means that an ask would be accepted, at either gateway and by any committee."""
        await self.until(self._is_serving)
        async with self._patience():
            await self.grant_credit()
            if self.plan.signed_in:
                await self._fill_wallet()
        self.declare_ready()

    def declare_ready(self) -> None:
        self._is_ready = True
        self.write_census()

    async def until(self, holds: Callable[[], Awaitable[bool]]) -> None:
        """While the network starts. It fails at once if a node that was started has stopped."""
        async with self._patience():
            while not await holds():
                self._require_all_alive()
                await asyncio.sleep(_LOOK_EVERY_S)

    @contextlib.asynccontextmanager
    async def _patience(self) -> AsyncIterator[None]:
        try:
            async with asyncio.timeout(_READY_WITHIN_S):
                yield
        except TimeoutError:
            raise Unavailable(f"the network did not start: see {self.layout.nodes}") from None

    async def grant_credit(self) -> None:
        while True:
            with contextlib.suppress(Unavailable):
                return await self.office.grant_opening_credit(OPENING_CREDIT)
            await asyncio.sleep(_LOOK_EVERY_S)

    async def _fill_wallet(self) -> None:
        """As `sign-in` does, but amply, since a client that has to draw then waits."""
        settings = client_settings.load(self.layout.client_file)
        async with Caller() as caller:
            mirror = Mirror(self.office.config, caller)
            wallet = Wallet(settings.code, caller, self.layout.wallet / WALLET_FILE, BATCH_MAX)
            while await wallet.count() < OPENING_TOKENS:
                with contextlib.suppress(Refused, Unavailable):
                    await wallet.draw_up_to(await mirror.refresh(), OPENING_TOKENS)
                await asyncio.sleep(_LOOK_EVERY_S)

    async def _is_serving(self) -> bool:
        has_seats = all(seat_serves(node.site.folder) for node in self.of_role("ledger"))
        return has_seats and await self.is_served_by(self.of_role("volunteer"))

    async def is_served_by(self, volunteers: Sequence[Node]) -> bool:
        """Whether they and all the servers are on one roster, and known to the gateways."""
        unlisted = ("ledger", "registry", "cover", "volunteer")
        members = [*volunteers, *(node for node in self.nodes if node.role not in unlisted)]
        statuses = [read_status(node.site.folder) for node in members]
        if not all(s and s.state is State.SERVING and s.serving == len(members) for s in statuses):
            return False
        adverts = [await self.gauge(node, "gateway_volunteers") for node in self.of_role("gateway")]
        # One that is out keeps its links, for as long as any recent roster lists it.
        return all(count is not None and count >= len(volunteers) for count in adverts)

    def _require_all_alive(self) -> None:
        started = (node for node in self.nodes if node.process != NOT_STARTED)
        if dead := next((node for node in started if not node.alive), None):
            raise BlindpairError(f"{dead.name} stopped at once: see {self.layout.log(dead.name)}")

    async def place(self, role: str, operator: str) -> Node:
        """A new machine with its ports, whose folder is still to be filled."""
        name = f"{role}-{next(self._numbers[role])}"
        return await self._wire(name, role, operator, {}, **self._options(role))

    async def _wire(
        self, name: str, role: str, operator: str, kept: Mapping[str, str], **options: object
    ) -> Node:
        ports = {
            port: await self.wiring.port(name, role, port, kept.get(port, ""))
            for port in PORTS[role]
        }
        if self.plan.audited or role in ("gateway", "cover"):
            options["metrics_listen"] = self.wiring.unwired_port(name)
        site = Site(role, operator, self.layout.nodes / name, ports, options)
        (self.layout.notes / name).mkdir(parents=True, exist_ok=True)
        Notes(self.layout, name).router = self.wiring.router_of(name)
        self.nodes.append(Node(name, site, namespace=self.wiring.namespace_of(name)))
        return self.nodes[-1]

    def _options(self, role: str) -> dict[str, object]:
        if role == "cover":
            return {"nodes": self.plan.cover_nodes(), "lengths": self.plan.cover_lengths}
        if role == "volunteer":
            return self.plan.volunteer_limits()
        if role == "gateway":
            return {"workers": self.plan.workers}
        return {}

    def write_census(self) -> None:
        entries = [
            NodeEntry(node.name, node.role, node.site.operator, node.process)
            for node in self.nodes
            if node.process != NOT_STARTED or self._was_ready
        ]
        helpers = [helper.process for helper in (self._fork_server, *self.wiring.wires)]
        census = Census(
            Process.this(),
            helpers,
            entries,
            self._is_ready,
            self._was_ready,
            self.plan.round_trip_ms,
            self.plan.uplink_mbit_s,
            self.plan.loss,
            self.plan.behind_nat,
        )
        write_atomically(self.layout.census_file, msgspec.json.encode(census), durable=False)


@contextlib.asynccontextmanager
async def launch(folder: Path, plan: Plan) -> AsyncIterator[Network]:
    """A newly founded network that is ready. Nothing of it outlives the block, or this process."""
    async with empty_network(folder, plan) as network:
        _clear(network.layout)
        async with turn_to_start():
            await network.found()
            for node in network.nodes:
                await network.start(node)
            await network.become_ready()
        yield network


@contextlib.asynccontextmanager
async def empty_network(folder: Path, plan: Plan) -> AsyncIterator[Network]:
    """It holds the folder and has its helpers, but no node yet."""
    layout = Layout(await asyncio.to_thread(folder.resolve))
    allow_many_files()
    async with contextlib.AsyncExitStack() as stack:
        stack.enter_context(_claim(layout))
        stack.callback(stop_in, layout.wallet)
        wiring = await _start_wiring(stack, plan)
        # It is stopped first, so no node sees the wires go.
        fork_server = await _start_helper(stack, "blindpair_lab.local.fork_server")
        await wiring.prepare(layout)
        yield Network(layout, plan, fork_server, wiring)


def _addresses(nodes: Iterable[Mapping[str, str]]) -> set[str]:
    return {address for by_port in nodes for address in by_port.values()}


async def _start_wiring(stack: contextlib.AsyncExitStack, plan: Plan) -> Wiring:
    world = stack.enter_context(internet()) if plan.has_homes else None
    ports = stack.enter_context(contextlib.closing(Ports(world.backbone if world else None)))
    count = math.ceil(cores() / _CORES_PER_WIRE)
    wires = [await _start_helper(stack, "blindpair_lab.local.wire") for _ in range(count)]
    return HomeWiring(wires, ports, plan, world) if world else Wiring(wires, ports, plan)


async def _start_helper(stack: contextlib.AsyncExitStack, module: str) -> Helper:
    helper = await Helper.start(module)
    stack.push_async_callback(helper.stop)
    return helper


@contextlib.contextmanager
def _claim(layout: Layout) -> Iterator[None]:
    try:
        layout.root.mkdir(mode=0o755, parents=True, exist_ok=True)  # or `ask` may refuse it
        lock = (layout.root / "network.lock").open("w")
    except OSError as error:
        raise BadInput(f"cannot use {layout.root}: {error.strerror}") from None
    with lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise BadInput(f"a network is already running in {layout.root}") from None
        yield


def _clear(layout: Layout) -> None:
    """Remove what an earlier network left, and nothing that is somebody else's."""
    for folder in (layout.nodes, layout.office, layout.notes, layout.wallet):
        if folder.exists() and not layout.census_file.exists():
            raise BadInput(f"{folder} is in the way, and no local network made it")
        shutil.rmtree(folder, ignore_errors=True)
