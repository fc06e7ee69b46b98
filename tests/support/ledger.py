"""A real ledger for tests: three supervisors or more, each with its etcd.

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
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Self

import msgspec
import pytest
from msgspec.structs import astuple, replace

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.base.signing import Signer
from blindpair.ledger.credentials import OFFICE, Authority, holder_in
from blindpair.ledger.founding import equip_replica, found_ledger
from blindpair.ledger.membership import CONFIG_FILE
from blindpair.ledger.node import Addresses, Settings
from blindpair.ledger.store import Change, Store, StoreSettings, slices
from blindpair.net.folder import write_atomically
from blindpair.protocol.amendments import lineage
from blindpair.protocol.config import Config, Group, Registry, Replica, Role, Rules
from blindpair_lab.local.ports import LOOPBACK, Ports
from blindpair_lab.local.processes import Process

PATIENCE_S = 60
_GROUPS = {
    "gateway": (Role.GATEWAY,),
    "issuer": (Role.ISSUER,),
    **dict.fromkeys(("registry", *(f"keeper-{index}" for index in range(5))), ()),
}
_PROLOGUE = """
import asyncio, ctypes, msgspec, signal, sys
from blindpair.ledger import node
ctypes.CDLL(None).prctl(1, signal.SIGKILL)  # Die with the test.
settings = msgspec.json.decode(open(sys.argv[1]).read(), type=node.Settings)
"""
SUPERVISED = _PROLOGUE + "asyncio.run(node.run(settings))"


def patched(*patches: str) -> str:
    """A replica's program that first runs these lines."""
    imports = (
        "from blindpair.ledger.replica import checker, disk, etcd, seating, supervisor, witness"
    )
    return "\n".join((_PROLOGUE, imports, *patches, "asyncio.run(node.run(settings))"))


# It starts from whatever its disk has, and asks nobody.
PLAIN_ETCD = patched("""
async def start(self, state):
    if isinstance(state.data, disk.Log):
        self._etcd.resume()
    else:
        self._etcd.found([each.peer_urls()[0] for each in settings.replicas])
    await self._watch()
supervisor.Supervisor._use_ticket = start
""")


class LocalLedger:
    """With `forwarded`, replicas listen on other ports than they advertise: forward those."""

    def __init__(
        self, folder: Path, program: str = SUPERVISED, forwarded: bool = False, seats: int = 3
    ) -> None:
        self._program = program
        self._ports = Ports()
        self._running: dict[int, subprocess.Popen[bytes]] = {}
        public = tuple(self._addresses() for _ in range(seats))
        private = [self._addresses() if forwarded else each for each in public]
        self.replicas = [
            Settings(str(folder / f"ledger-{index}"), index, listen, public)
            for index, listen in enumerate(private)
        ]
        self.settings = StoreSettings(tuple(each.client for each in public), str(folder / "client"))
        self.signers = {name: Signer.generate() for name in _GROUPS}  # for amendments and rosters
        self.config = self._genesis()
        self.found()

    def found(self) -> None:
        found_ledger(Path(self.settings.credentials), self.replicas, self.config, self.signers)
        self._act_as_replica(0)

    def _act_as_replica(self, index: int) -> None:
        folder, seat = Path(self.settings.credentials), self.config.replicas[index]
        holder = holder_in(self.config, "ledger", seat.operator, seat.client.encode())
        Authority(folder).admit_client(folder, holder, self.signers[seat.operator])
        self.inform(folder)

    def inform(self, folder: Path) -> None:
        """A caller believes only the replicas that the configuration in its folder names."""
        write_atomically(folder / CONFIG_FILE, encode(self.config))

    def settings_of(self, role: str, machine: str = "") -> StoreSettings:
        """`settings` have a replica's rights, and may do anything. A role's group has its name."""
        office = Path(self.settings.credentials)
        place = self.signers[role].public if role == "registry" else b""
        holder = OFFICE if role == "office" else holder_in(self.config, role, role, place)
        Authority(office).admit_client(
            folder := office / f"{role}{machine}", holder, self.signers.get(role)
        )
        self.inform(folder)
        return StoreSettings(self.settings.replicas, str(folder))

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
        return tuple(range(len(self.settings.replicas)))

    def replace(self, index: int) -> None:
        """As an amendment does: another address, key and folder, in everyone's settings."""
        self._seat(index, f"{self.replicas[index].folder}-successor")
        self._act_as_replica((index + 1) % len(self.everyone))

    def grow(self) -> int:
        """As an amendment does. Returns the new seat."""
        index = len(self.everyone)
        self._seat(index, str(Path(self.replicas[0].folder).with_name(f"ledger-{index}")))
        return index

    def _seat(self, index: int, folder: str) -> None:
        addresses, earlier = self._addresses(), self.replicas[0].replicas
        seats = (*earlier[:index], addresses, *earlier[index + 1 :])
        self.replicas[index : index + 1] = [Settings(folder, index, addresses, seats)]
        self.replicas = [replace(each, replicas=seats) for each in self.replicas]
        clients = tuple(each.client for each in seats)
        self.settings = StoreSettings(clients, self.settings.credentials)
        self.config = replace(self.config, replicas=self._seats(), previous=lineage(self.config))
        authority = Authority(Path(self.settings.credentials))
        equip_replica(authority, self.replicas[index], self.config, self.signers)
        callers = (each.parent for each in Path(self.settings.credentials).rglob(CONFIG_FILE))
        for each in (*callers, *(Path(each.folder) for each in self.replicas)):
            self.inform(each)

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
        children = [child for each in indexes for child in Process.of(self.pid(each)).descendants()]
        self.send(signal.SIGKILL, *indexes)
        for index in indexes:
            self._running.pop(index).wait()
        while any(child.alive for child in children):
            time.sleep(0.01)

    async def serving(self, *indexes: int) -> None:
        """Wait until each of these replicas commits, which a learner cannot."""
        for index in indexes:
            one = StoreSettings((self.settings.replicas[index],), self.settings.credentials)
            async with asyncio.timeout(PATIENCE_S), Store(one) as store:
                while True:
                    with contextlib.suppress(Unavailable):
                        await store.revision()
                        break

    async def leader(self) -> int:
        async with asyncio.timeout(PATIENCE_S), Store(self.settings) as store:
            while (index := await store.leader()) is None:  # noqa: ASYNC110
                await asyncio.sleep(0.1)
        return index

    async def empty_store(self) -> Store:
        await self.leader()
        store = Store(self.settings)
        for keys in slices(dict.fromkeys(await store.list(""), b""), 0):
            await store.commit(Change({}, dict.fromkeys(keys)))
        return store

    def _genesis(self) -> Config:
        groups = (Group(name, self.signers[name].public, roles) for name, roles in _GROUPS.items())
        registry = Registry(self.signers["registry"].public, f"{LOOPBACK}:1", "registry")
        return Config("test", (registry,), tuple(groups), Rules("tiny", bytes(32)), self._seats())

    def _seats(self) -> tuple[Replica, ...]:
        return tuple(
            Replica(f"keeper-{each.index}", *astuple(each.advertised))
            for each in self.replicas[: len(self.settings.replicas)]
        )

    def _addresses(self) -> Addresses:
        client, supervisor, *peers = (f"{LOOPBACK}:{self._ports.reserve()}" for _ in range(4))
        return Addresses(client, supervisor, (peers[0], peers[1]))


@pytest.fixture(scope="module")
def ledger(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalLedger]:
    with LocalLedger(tmp_path_factory.mktemp("ledger")) as local:
        local.start(0, 1, 2)
        asyncio.run(local.serving(0, 1, 2))
        yield local
