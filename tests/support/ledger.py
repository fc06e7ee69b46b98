"""A real ledger for tests: three supervisors, each with its etcd.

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

from blindpair.base.errors import Unavailable
from blindpair.ledger.credentials import Authority, Credentials
from blindpair.ledger.founding import found_ledger
from blindpair.ledger.node import Addresses, Settings
from blindpair.ledger.store import Store, StoreSettings
from blindpair_lab.local.ports import LOOPBACK, Ports
from blindpair_lab.local.processes import Process

PATIENCE_S = 60
_PROLOGUE = """
import asyncio, ctypes, msgspec, signal, sys
from blindpair.ledger import node
ctypes.CDLL(None).prctl(1, signal.SIGKILL)  # Die with the test.
settings = msgspec.json.decode(open(sys.argv[1]).read(), type=node.Settings)
"""
SUPERVISED = _PROLOGUE + "asyncio.run(node.run(settings))"
PLAIN_ETCD = f"""{_PROLOGUE}
from blindpair.ledger.replica import etcd, gate
etcd.Etcd(settings, etcd.Disk(settings.folder)).found()
async def serve():
    async with gate.guarding(settings):
        await asyncio.Future()
asyncio.run(serve())
"""


class LocalLedger:
    """With `forwarded`, replicas listen on other ports than they advertise: forward those."""

    def __init__(self, folder: Path, program: str = SUPERVISED, forwarded: bool = False) -> None:
        self._program = program
        self._ports = Ports()
        self._running: dict[int, subprocess.Popen[bytes]] = {}
        public = (self._addresses(), self._addresses(), self._addresses())
        private = [self._addresses() if forwarded else each for each in public]
        self.replicas = [
            Settings(str(folder / f"ledger-{index}"), index, listen, public)
            for index, listen in enumerate(private)
        ]
        self.settings = StoreSettings(tuple(each.client for each in public), str(folder / "client"))
        found_ledger(folder / "client", self.replicas)

    def settings_of(self, role: str) -> StoreSettings:
        """`settings` are the office's, which may do anything."""
        office = Path(self.settings.credentials)
        Authority(office).admit_client(office / role, role)
        return StoreSettings(self.settings.replicas, str(office / role))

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

    def replace(self, index: int) -> None:
        """As an amendment does: another address, key and folder, in the settings of all three."""
        addresses, old = self._addresses(), self.replicas[index]
        a, b, c = (addresses if at == index else each for at, each in enumerate(old.replicas))
        self.replicas[index] = Settings(f"{old.folder}-successor", index, addresses, (a, b, c))
        self.replicas = [msgspec.structs.replace(s, replicas=(a, b, c)) for s in self.replicas]
        self.settings = StoreSettings((a.client, b.client, c.client), self.settings.credentials)
        credentials = Credentials(Path(self.replicas[index].folder))
        authority = Authority(Path(self.settings.credentials))
        credentials.install(authority.certify_replica(credentials.public_key(), [LOOPBACK]))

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
        keys = await store.list("")
        await asyncio.gather(*(store.compare_and_set(k, e.version, None) for k, e in keys.items()))
        return store

    def _addresses(self) -> Addresses:
        client, supervisor, *peers = (f"{LOOPBACK}:{self._ports.reserve()}" for _ in range(4))
        return Addresses(client, supervisor, (peers[0], peers[1]))


@pytest.fixture(scope="module")
def ledger(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalLedger]:
    with LocalLedger(tmp_path_factory.mktemp("ledger")) as local:
        local.start(0, 1, 2)
        asyncio.run(local.leader())
        yield local
