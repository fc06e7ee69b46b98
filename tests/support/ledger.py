"""A real ledger for tests: seven seats, each a process.

from tests.support.ledger import ledger  # a fixture, one for each module

async def test_it(ledger: LocalLedger) -> None:
    async with await ledger.empty_store() as store: ...
"""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import AsyncIterator, Iterator
from pathlib import Path
from typing import Self

import msgspec
import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.signing import Signer
from blindpair.ledger import wire
from blindpair.ledger.books import Terms, first_checkpoint
from blindpair.ledger.calls import Amend, Proof
from blindpair.ledger.credentials import CONFIG_FILE, OFFICE, Authority, holder_in
from blindpair.ledger.founding import equip_seat
from blindpair.ledger.quorum import Quorum
from blindpair.ledger.seat import founding
from blindpair.ledger.store import Change, Store, StoreSettings, slices
from blindpair.ledger.survey import next_proposer, serves
from blindpair.net.folder import write_atomically
from blindpair.protocol import amendments
from blindpair.protocol.config import Config, Group, Registry, Replica, Role, Rules
from blindpair.protocol.roster import Certificate, RosterVersion, sign_version
from blindpair_lab.local.ports import LOOPBACK, Ports
from blindpair_lab.local.processes import Process

PATIENCE_S = 60
_ROLES = {"gateway": (Role.GATEWAY,), "issuer": (Role.ISSUER,), "registry": ()}
SEATS = 7
EVERYONE = tuple(range(SEATS))
_PROLOGUE = """
import ctypes, json, os, pathlib, signal, sys, uvloop
from blindpair.ledger.seat import disk, node, voting
ctypes.CDLL(None).prctl(1, signal.SIGKILL)  # Die with the test.
given = json.load(open(sys.argv[1]))
settings, folder = node.Settings(given["folder"], given["listen"]), pathlib.Path(given["folder"])
Seat = node.Seat
"""
# As in `ledger_storm.py`: it dies when it has fetched a block, or as it is about to count as whole.
_MAY_DIE_JOINING = """
def mortal(owner, name, mark):
    step = getattr(owner, name)
    def die_or_go_on(*arguments):
        if is_marked and (folder / mark).exists():
            (folder / mark).unlink()
            os.killpg(0, signal.SIGKILL)
        return step(*arguments)
    is_marked = (folder / mark).exists()
    setattr(owner, name, die_or_go_on)
mortal(voting.Voting, "learn", "take_seat"), mortal(voting.Voting, "_saved", "_promote")
"""
# A file named `full` in a seat's folder makes the kernel refuse its writes, without needing root.
MAY_BE_FULL = """
import resource, threading, time
def limit():
    size = 0 if (folder / "full").exists() else resource.RLIM_INFINITY
    resource.setrlimit(resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))
    threading.Timer(0.05, limit).start()
prepare = disk.Disk.prepare
def first_prepare(self):
    disk.Disk.prepare = prepare
    limit()
    prepare(self)
disk.Disk.prepare = first_prepare
"""
LYING = "from blindpair_lab.cheating.seats import LyingSeat as Seat"


def patched(*patches: str) -> str:
    """A seat's program that first runs these lines."""
    return "\n".join(
        (_PROLOGUE, _MAY_DIE_JOINING, *patches, "uvloop.run(node.run(settings, Seat))")
    )


HONEST = patched()


class Place(msgspec.Struct):
    folder: str
    index: int
    listen: str
    address: str  # as others dial it


class LocalLedger:
    """`terms` are fields of `Terms`. By default checkpoints are far more frequent than is usual.

    With `forwarded`, seats listen on other ports than they advertise: forward those.
    """

    def __init__(
        self,
        folder: Path,
        program: str = HONEST,
        forwarded: bool = False,
        seats: int = SEATS,
        rows=(),
        **terms,
    ) -> None:
        self._terms = {"is_for_tests": True, "checkpoint_bytes": 1 << 20} | terms
        self._first, self._rows, self._forwarded = folder / "first-checkpoint", rows, forwarded
        self._program, self._ports = program, Ports()
        self._running: dict[int, subprocess.Popen[bytes]] = {}
        self.replicas = [self._place(str(folder / f"ledger-{at}"), at) for at in range(seats)]
        self.settings = StoreSettings(str(folder / "client"))
        roles = _ROLES | {f"keeper-{at}": () for at in range(seats + 2)}  # two may get seats later
        self.signers = {name: Signer.generate() for name in roles}  # for amendments and rosters
        groups = tuple(Group(name, self.signers[name].public, roles[name]) for name in roles)
        registry = Registry(self.signers["registry"].public, f"{LOOPBACK}:1", "registry")
        self.config = Config("test", (registry,), groups, Rules("tiny", bytes(32)), self._seats())
        self.found()

    def found(self) -> None:
        authority = Authority(Path(self.settings.credentials))
        for index, seat in enumerate(self.config.replicas):
            group = self.signers[seat.operator]
            equip_seat(authority, self.folder(index), seat, self.config, group)
        terms, now_s = replace(Terms(authority.pem), **self._terms), int(time.time())
        first_checkpoint(self._first, self.config, terms, self._rows, 1, now_s)
        self.succession = founding.succession_from(self._first)
        self._chain = amendments.extend(None, self.config, {})
        for each in self.replicas:
            founding.found_seat(Path(each.folder), self._first)
        self._first.unlink()
        self._act_as_replica(-1)

    def _act_as_replica(self, index: int) -> None:
        folder, seat = Path(self.settings.credentials), self.config.replicas[index]
        holder = holder_in(self.config, "ledger", seat.operator, seat.client.encode())
        Authority(folder).admit_client(folder, holder, self.signers[seat.operator])
        self.inform(folder)

    def inform(self, folder: Path) -> None:
        """Only of the founders, so that every caller has to learn of later seats by itself."""
        write_atomically(folder / CONFIG_FILE, encode(self.config))
        self.succession.save(folder)

    def folder(self, index: int) -> Path:
        return Path(self.replicas[index].folder)

    def settings_of(self, role: str, machine: str = "") -> StoreSettings:
        """`settings` have a replica's rights, and may do anything. A role's group has its name."""
        office = Path(self.settings.credentials)
        place = self.signers[role].public if role == "registry" else b""
        holder = OFFICE if role == "office" else holder_in(self.config, role, role, place)
        Authority(office).admit_client(
            folder := office / f"{role}{machine}", holder, self.signers.get(role)
        )
        self.inform(folder)
        return StoreSettings(str(folder))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.kill(*self._running)
        self._ports.close()

    def start(self, *indexes: int) -> None:
        for index in indexes:
            folder = Path(self.replicas[index].folder)
            (folder / "settings.json").write_bytes(msgspec.json.encode(self.replicas[index]))
            with (folder / "log").open("ab") as log:
                command = [sys.executable, "-c", self._program, str(folder / "settings.json")]
                self._running[index] = subprocess.Popen(command, stderr=log, process_group=0)

    @property
    def everyone(self) -> tuple[int, ...]:
        return tuple(range(len(self.replicas)))

    def amend_seat(self, index: int) -> Amend:
        """Gives that place, or a new one, to another machine. Returns the groups' amendment."""
        folder = tempfile.mkdtemp(prefix=f"successor-{index}-", dir=self._first.parent)
        self.replicas[index : index + 1] = [self._place(folder, index)]
        previous = amendments.lineage(self.config)
        self.config = config = replace(self.config, replicas=self._seats(), previous=previous)
        self.inform(Path(folder))
        signatures: dict[str, str] = {}
        for group in self.signers.values():
            signatures |= amendments.sign(group, config)
        self._chain = amendments.extend(self._chain, config, signatures)
        version = RosterVersion(config.epochs[0], 0, bytes(32))
        signature = sign_version(config, self.signers["registry"], version)
        return Amend(Proof(self._chain, Certificate(version, ((0, signature),))))

    @contextlib.asynccontextmanager
    async def line(self, settings=None) -> AsyncIterator[Quorum]:
        line = Quorum((settings or self.settings).credentials)
        try:
            yield line
        finally:
            await line.close()

    async def standings(self, line: Quorum, *indexes: int, patience_s: float = PATIENCE_S):
        """By each seat's own word. None for one that takes no calls."""

        async def of(index):
            line.seats.follow([(each.client, each.key) for each in self.config.replicas])
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(patience_s):
                    seat = line.seats.by_key[self.config.replicas[index].key]
                    return await seat.ask(wire.AskStanding(), wire.decode_standing)
            return None

        return await asyncio.gather(*map(of, indexes))

    def said(self, index: int) -> str:
        return Path(self.replicas[index].folder, "log").read_text()

    def is_running(self, index: int) -> bool:
        return index in self._running and Process.of(self.pid(index)).alive

    def pid(self, index: int) -> int:
        return self._running[index].pid

    def send(self, number: signal.Signals, *indexes: int) -> None:
        for index in indexes:
            os.killpg(self.pid(index), number)

    def kill(self, *indexes: int) -> None:
        self.send(signal.SIGKILL, *indexes)
        for index in indexes:
            self._running.pop(index).wait()

    async def serving(self, *indexes: int) -> None:
        async with asyncio.timeout(PATIENCE_S), self.line() as line:
            while not all(map(serves, await self.standings(line, *indexes))):  # noqa: ASYNC110
                await asyncio.sleep(0.05)

    async def leader(self) -> int:
        """There is none. This is the next to propose, of those that serve."""
        async with asyncio.timeout(PATIENCE_S), self.line() as line:
            while True:
                found = await self.standings(line, *self.everyone, patience_s=1)
                if (index := next_proposer(found)) is not None:
                    return index
                await asyncio.sleep(0.05)

    async def empty_store(self) -> Store:
        store = Store(self.settings)
        for keys in slices(dict.fromkeys(await store.list(""), b""), 0):
            await store.commit(Change({}, dict.fromkeys(keys)))
        return store

    def _seats(self) -> tuple[Replica, ...]:
        return tuple(
            Replica(f"keeper-{it.index}", it.address, key=founding.seat_key(Path(it.folder)))
            for it in self.replicas
        )

    def _place(self, folder: str, index: int) -> Place:
        address = f"{LOOPBACK}:{self._ports.reserve()}"
        listen = f"{LOOPBACK}:{self._ports.reserve()}" if self._forwarded else address
        return Place(folder, index, listen, address)


async def held_bytes(store: Store) -> int:
    return sum(len(key) + len(entry.stored) for key, entry in (await store.list("")).items())


@pytest.fixture(scope="module")
def ledger(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalLedger]:
    with LocalLedger(tmp_path_factory.mktemp("ledger")) as local:
        local.start(*EVERYONE)
        asyncio.run(local.serving(*EVERYONE))
        yield local
