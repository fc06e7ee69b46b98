"""The machines of one simulated federation. Each runs its role's own `run`, unchanged."""

import asyncio
import functools
import shutil
from collections.abc import Coroutine
from dataclasses import dataclass, field
from pathlib import Path
from random import Random
from typing import Any

import gmpy2
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import rsa

from blindpair.base.codec import encode
from blindpair.base.signing import Signer
from blindpair.client.shortlist import Choice, Shortlist
from blindpair.gateway.core import Core
from blindpair.issuer import folder as issuer_folder
from blindpair.ledger.accounts import COVER_ACCOUNT, Accounts
from blindpair.ledger.store import Store, StoreSettings
from blindpair.model import catalogue
from blindpair.net.folder import Folder
from blindpair.ops import sites
from blindpair.ops.sites import PORTS, Port, Site, module_of
from blindpair.protocol.assignment import Committee
from blindpair.protocol.blind_rsa import EXPONENT, MODULUS_BYTES
from blindpair.protocol.config import Config, Group, Registry, Role, Rules, with_model
from blindpair.protocol.enrolment import invite
from blindpair.protocol.privacy_pass import IssuerKey
from blindpair.protocol.roster import Publication
from blindpair.volunteer import node as volunteer
from blindpair_lab.cheating.cheaters import Cheater
from blindpair_lab.cheating.colluders import Colluder, Ring
from blindpair_lab.cheating.orders import Orders
from blindpair_lab.local.taps import noting_deals, watch_receipts, watch_work
from blindpair_lab.local.waits import Times, watch_waits
from blindpair_lab.simulation import ledger, routers, seams
from blindpair_lab.simulation.loops import Process, Scheduler
from blindpair_lab.simulation.schedule import Schedule
from blindpair_lab.simulation.sketch import sketch_engine
from blindpair_lab.simulation.wires import Wires
from blindpair_lab.trial.history import Corruption, Wait

MODEL = "tiny"
MEMBER_CODE = "simulated"
_SERVICES = {"gateway": 2, "relay": 2, "issuer": 1, "judge": 9}
_CREDIT = 1000


@functools.cache
def token_key() -> IssuerKey:
    """The same in every run, since a token's candidate committees follow from it."""
    random, bits = Random("token key"), 4 * MODULUS_BYTES
    p, q = (int(gmpy2.next_prime(random.getrandbits(bits) | 3 << bits - 2)) for _ in range(2))
    d, public = pow(EXPONENT, -1, (p - 1) * (q - 1)), rsa.RSAPublicNumbers(EXPONENT, p * q)
    key = rsa.RSAPrivateNumbers(p, q, d, d % (p - 1), d % (q - 1), pow(q, -1, p), public)
    layout = (serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8)
    return IssuerKey(key.private_key().private_bytes(*layout, serialization.NoEncryption()))


@dataclass(eq=False)
class Machine:
    name: str
    role: str
    process: Process
    task: asyncio.Task[None] | None = None
    gateway: Core | None = None
    node: volunteer.Node | None = None
    orders: Orders = field(default_factory=Orders)
    keys: set[bytes] = field(default_factory=set)
    corruptions: list[Corruption] = field(default_factory=list)
    forgeries: list[Corruption] = field(default_factory=list)
    dealings: list[tuple[float, str]] = field(default_factory=list)
    failed_checks: set[str] = field(default_factory=set)
    receipts: list[tuple[float, str]] = field(default_factory=list)
    computed: dict[str, int] = field(default_factory=dict)
    stopped_at_s: float | None = None  # for good


class World:
    """Making one takes over this process's clock, chance and network."""

    def __init__(self, schedule: Schedule, folder: Path) -> None:
        self.schedule, self._folder = schedule, folder
        self.scheduler, self.random = Scheduler(), Random(f"world {schedule.seed}")
        self.wires = Wires(self.scheduler, self.random, schedule.delay_s)
        self.wires.hidden = {f"volunteer-{at}": reach for at, reach in enumerate(schedule.hidden)}
        self.ledger = ledger.Ledger(self.wires, self.random)
        self.machines: dict[str, Machine] = {}
        self.named: list[tuple[float, str, Choice]] = []  # when, and by which client
        self.waits: list[Wait] = []
        self.ring = Ring(folder / "ring")
        self._take_over()
        counts = {"registry": schedule.registries, **_SERVICES, "volunteer": schedule.volunteers}
        self._sites = {
            site.operator.partition("/")[0]: site
            for role, count in counts.items()
            for site in (self._site(role, f"{role}-{number}") for number in range(count))
        }
        self.config = self._found()
        self.ledger.found(self.config, folder)

    @property
    def now_s(self) -> float:
        return self.scheduler.now_s

    def living(self, role: str) -> list[Machine]:
        machines = self.machines.values()
        return [
            machine for machine in machines if machine.role == role and machine.process.is_alive
        ]

    def boot(self) -> None:
        self.launch(ledger.NAME, "ledger", _grant_credit())
        for name in self._sites:
            self.start(name)

    def start(self, name: str) -> None:
        site = self._sites[name]
        settings = sites.node_settings(site)
        if site.role == "volunteer":
            self.launch(name, site.role, self._volunteer(name, settings))
        else:
            self.launch(name, site.role, module_of(site.role).run(settings))

    def launch(self, name: str, role: str, program: Coroutine[Any, Any, None]) -> None:
        process = Process(self.scheduler, name)
        machine = self.machines.setdefault(name, Machine(name, role, process))
        machine.process, machine.gateway, machine.node = process, None, None
        machine.task = process.create_task(self._run(process, program))

    def key_of(self, name: str) -> bytes:
        return Folder(self._sites[name].folder).signer().public

    def wipe(self, name: str) -> None:
        shutil.rmtree(self._sites[name].folder)

    async def _run(self, process: Process, program: Coroutine[Any, Any, None]) -> None:
        try:
            await program
        except Exception as error:
            self.scheduler.errors.append((process.name, error))
        finally:
            process.kill()

    async def _volunteer(self, name: str, settings: volunteer.Settings) -> None:
        machine = self.machines[name]

        def note_lie(manifest: bytes, **kind: bool) -> None:
            machine.corruptions.append(Corruption(self.now_s, manifest.hex(), **kind))

        def note_forgery(manifest: bytes) -> None:
            machine.forgeries.append(Corruption(self.now_s, manifest.hex()))

        def note_dealing(manifest: bytes) -> None:
            machine.dealings.append((self.now_s, manifest.hex()))

        def committee_of(manifest: bytes) -> Committee:
            assert machine.node
            return machine.node.core._requests[manifest].manifest.terms.committee

        def is_forged(manifest: bytes) -> bool:
            return bool(self.ring.coalition_in(committee_of(manifest), manifest))

        if self.schedule.is_engine_real:
            note_output = functools.partial(note_lie, is_output=True)
            cheater = Cheater(lambda: machine.orders, note_lie, self.random, note_output)
            cheater.on_withholding = functools.partial(note_lie, is_withheld=True)
            cheater.on_desertion = functools.partial(note_lie, is_desertion=True)
            cheater.on_failed_check = lambda it: machine.failed_checks.add(it.hex())
            engine = Colluder(self.ring, committee_of, note_forgery, cheater).engine
        else:
            engine = sketch_engine(self.schedule.tokens_per_exchange, is_forged=is_forged)
        machine.node = volunteer.Node(settings, noting_deals(engine, note_dealing))
        machine.keys.add(machine.node.member.signer.public)
        await machine.node.run()

    def _take_over(self) -> None:
        def note_gateway(*parts: Any) -> Core:
            self.machines[self.scheduler.current.name].gateway = core = Core(*parts)
            return core

        def note_choice(shortlist: Shortlist, *terms: Any) -> Choice | None:
            known = len(shortlist.named)
            choice = choose(shortlist, *terms)
            # One that is drawn, and turns out to be of known forgers, takes a place too.
            for each in filter(None, [*shortlist.named[known:], choice]):
                self.named.append((self.now_s, self.scheduler.current.name, each))
            return choice

        def note_wait(times_s: Times, unread: str) -> None:
            self.waits.append(Wait(self.scheduler.current.name, *times_s, unread))

        def note_receipt(manifest: bytes) -> None:
            self.machines[self.scheduler.current.name].receipts.append((self.now_s, manifest.hex()))

        def note_work(manifest: bytes, tokens: int) -> None:
            self.machines[self.scheduler.current.name].computed[manifest.hex()] = tokens

        watch_waits(note_wait)
        watch_work(note_work)
        watch_receipts(note_receipt)
        choose = Shortlist.choose
        seams.substitute(Shortlist, choose=note_choice)
        seams.replace_chance(self.schedule.seed)
        seams.replace_clock(self.scheduler)
        seams.replace_network(self.wires, self.ledger)
        routers.replace_routers(self.wires)
        seams.substitute("blindpair.gateway.node", Core=note_gateway)
        seams.substitute("prometheus_client.REGISTRY", register=lambda _: None)
        seams.substitute(volunteer.Node, _tend_heap=lambda _: asyncio.sleep(0))
        seams.substitute(issuer_folder, IssuerKey=lambda _: token_key())
        seams.substitute(sites, url_of=lambda site: f"https://{site.ports['http'].address}")
        seams.substitute("os", fsync=lambda _: None)

    def _site(self, role: str, name: str) -> Site:
        """Each machine's operator is a group of its own, with the machine's name."""
        folder = self._folder / name
        options: dict[str, object] = {"dir": str(folder), "config": f"{self._folder}/config"}
        paper = sites.PUBLICATION_FILE if role == "registry" else sites.CREDENTIAL_FILE
        options[paper] = f"{folder}.{paper}"
        options |= {"seats": self.schedule.seats} if role == "volunteer" else {}
        ports = {port: Port(f"{name}:1", f"{name}:1") for port in PORTS[role]}
        return Site(role, f"{name}/v" if role == "volunteer" else name, folder, ports, options)

    def _found(self) -> Config:
        registries, groups = [], []
        for name, site in self._sites.items():
            if site.role == "registry":
                registries.append(self._found_registry(site))
            else:
                groups.append(self._found_group(name, site))
        model = catalogue.load(MODEL)
        rules = with_model(Rules("", bytes(32), epoch_s=self.schedule.epoch_s), model)
        config = Config("simulation", tuple(registries), tuple(groups), rules, ledger.SEATS)
        (self._folder / "config").write_bytes(encode(config))
        return config

    def _found_registry(self, site: Site) -> Registry:
        Path(site.options[sites.PUBLICATION_FILE]).write_bytes(encode(_publication()))
        key = Folder(site.folder).signer().public
        return Registry(key, site.ports["links"].address, site.operator)

    def _found_group(self, name: str, site: Site) -> Group:
        signer = Signer.generate()
        credential = invite(signer, site.operator, machine_limit=1)
        Path(site.options[sites.CREDENTIAL_FILE]).write_bytes(encode(credential))
        if site.role == "issuer":
            issuer_folder.add_key(site.folder, token_key())
            issuer_folder.add_members(site.folder, {MEMBER_CODE: name})
        roles = () if site.role == "volunteer" else (Role(site.role),)
        relay_url = sites.url_of(site) if site.role == "relay" else ""
        return Group(name, signer.public, roles, relay_url=relay_url)


def _publication() -> Publication:
    return Publication((token_key().public.encoded,), token_key_since_s=2**32 - 1)


async def _grant_credit() -> None:
    """The ledger's process lives on, so that faults can strike it."""
    async with Store(StoreSettings("")) as store:
        for group in ("issuer-0", COVER_ACCOUNT):
            await Accounts(store).grant(group, _CREDIT, b"opening credit")
    await asyncio.Event().wait()
