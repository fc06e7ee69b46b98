"""Faults for a ledger whose every port is behind the lab's forwarder.

`ledger_trials.py` plays them at length.
"""

import asyncio
import contextlib
import itertools
import os
import random
import re
import shutil
import signal
import subprocess
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from pathlib import Path

import grpc
from aetcd import rpc

from blindpair.base.errors import Unavailable
from blindpair.ledger.connection import REDIAL_OPTIONS, Replica, Services, call_once
from blindpair.ledger.credentials import Credentials
from blindpair.ledger.node import Addresses
from blindpair.ledger.replica import wal
from blindpair.ledger.replica.comparison import fingerprints
from blindpair.ledger.replica.disk import Disk
from blindpair.ledger.replica.settings import FULL_SEATS
from blindpair.ledger.replica.wal import Log
from blindpair.ledger.replica.witness import alert
from blindpair.net.links import split_address
from blindpair_lab.bench.ledger_load import Findings, Load, loaded
from blindpair_lab.local.helper import Helper
from blindpair_lab.local.processes import Process
from blindpair_lab.local.wire import Forward, Partition
from tests.support.ledger import PATIENCE_S, SUPERVISED, LocalLedger

EVERYONE = tuple(range(FULL_SEATS))
PERIOD_S = 0.05  # far below a real gateway's, so that a fault always finds a write under way
# A replica that misses so many entries is sent the leader's database. The leader keeps 5,000 before
# its last snapshot, and 512 more may still be on their way to it when a short cut heals.
BEYOND_THE_LOG = 6000


class Rig:
    def __init__(self, ledger: LocalLedger, wire: Helper) -> None:
        self.ledger, self._wire = ledger, wire
        self.cut_off: tuple[int, ...] = ()

    def disk(self, index: int) -> Disk:
        return Disk(self.ledger.replicas[index].folder)

    def log(self, index: int) -> Log:
        found = self.disk(index).read_log()
        assert isinstance(found, Log), found
        return found

    def last_snapshot(self, index: int) -> int:
        """After a restart, it sends its database to whoever lacks this entry."""
        segments = map(Path.read_bytes, sorted(self.disk(index).data.glob("member/wal/*.wal")))
        found = 0
        with contextlib.suppress(wal.Damaged):  # A record is being written.
            for kind, data in wal._records(segments):
                found = wal._Fields(data).number(1) if kind == wal._SNAPSHOT else found
        return found

    def furthest(self) -> int:
        return max(self.ledger.everyone, key=lambda index: self.log(index).reach)

    def restart(self, *indexes: int) -> None:
        self.ledger.kill(*indexes)
        self.ledger.start(*indexes)

    def wipe(self, index: int) -> None:
        """In one step, since it may be running."""
        root = self.disk(index).root
        shutil.rmtree(root.rename(root.with_name("wiped")))

    def make_log_unreadable(self, index: int) -> None:
        """Whoever reads that link gets the error that a bad sector gives."""
        segment = max(self.disk(index).data.glob("member/wal/*.wal"))
        segment.unlink()
        segment.symlink_to("/proc/self/mem")

    def holders_of(self, text: bytes) -> set[int]:
        """Those that have it in a database, under any name."""
        found = set()
        for index in self.ledger.everyone:
            for file in self.disk(index).root.rglob("*db"):
                with contextlib.suppress(FileNotFoundError):
                    found |= {index} if text in file.read_bytes() else set()
        return found

    def back_up(self, index: int) -> None:
        root = self.disk(index).root
        shutil.rmtree(root.with_name("backup"), ignore_errors=True)
        self.ledger.send(signal.SIGSTOP, index)
        shutil.copytree(root, root.with_name("backup"), ignore=shutil.ignore_patterns(*_LITTER))
        self.ledger.send(signal.SIGCONT, index)

    def rewind(self, index: int) -> None:
        root = self.disk(index).root
        self.wipe(index)
        root.with_name("backup").replace(root)

    def tear_log(self, index: int) -> None:
        """Its last records are cut off, or zeroed."""
        segment = max(self.disk(index).data.glob("member/wal/*.wal"))
        whole = segment.read_bytes()
        kept = whole.rstrip(b"\0")[: -random.randint(1, 20_000)]
        segment.write_bytes(kept.ljust(random.choice((0, len(whole))), b"\0"))

    def flip_log(self, index: int) -> None:
        """Any one bit of its last records."""
        segment = max(self.disk(index).data.glob("member/wal/*.wal"))
        image = bytearray(segment.read_bytes())
        end = len(image.rstrip(b"\0"))
        image[random.randrange(max(0, end - 20_000), end)] ^= 1 << random.randrange(8)
        segment.write_bytes(image)

    def misspell(self, index: int, text: bytes) -> int:
        """Flips one bit of `text` wherever its database has it, and says how often. That is in
        place, so also under a running etcd."""
        with self.disk(index).database.open("r+b", buffering=0) as database:
            places = [found.end() - 1 for found in re.finditer(re.escape(text), database.read())]
            for place in places:
                database.seek(place)
                database.write(bytes([text[-1] ^ 1]))
        return len(places)

    @contextlib.contextmanager
    def full(self, *indexes: int) -> Iterator[None]:
        ballasts = [Path(self.ledger.replicas[index].folder, "ballast") for index in indexes]
        for ballast in ballasts:
            assert ballast.parent.is_mount()
            with contextlib.suppress(OSError), ballast.open("wb", buffering=0) as file:
                while True:
                    file.write(bytes(1 << 20))
        try:
            yield
        finally:
            for ballast in ballasts:
                ballast.unlink()

    async def cut(self, *indexes: int) -> None:
        nodes = {str(index): Process.of(self.ledger.pid(index)) for index in indexes}
        await self._wire.call(Partition(nodes))
        self.cut_off = indexes

    @contextlib.asynccontextmanager
    async def gates(self) -> AsyncIterator[dict[int, Replica]]:
        settings = self.ledger.settings
        papers = Credentials(settings.credentials)
        gates = {at: Replica(address, papers) for at, address in enumerate(settings.replicas)}
        try:
            yield gates
        finally:
            for gate in gates.values():
                await gate.close()

    @contextlib.asynccontextmanager
    async def etcd(self, index: int) -> AsyncIterator[Services]:
        """Behind its gate."""
        with self.disk(index).short_socket_path() as path:
            async with grpc.aio.insecure_channel(f"unix:{path}", REDIAL_OPTIONS) as channel:
                yield Services(channel)

    async def commit_many(self, count: int, index: int) -> None:
        async with self.etcd(index) as etcd:
            while count > 0:
                probes = (etcd.probe() for _ in range(min(count, 100)))
                count -= sum(map(bool, await asyncio.gather(*probes)))

    async def write_unconfirmed(self, index: int) -> None:
        """As one that was under way when its witnesses went."""
        async with self.etcd(index) as etcd, asyncio.timeout(PATIENCE_S):
            while True:
                with contextlib.suppress(Unavailable):
                    await call_once(etcd.keys.Put, rpc.PutRequest(key=b"\xfd"))
                    return

    async def move_lead(self, index: int, to: int) -> None:
        turns = itertools.count()
        async with self.etcd(index) as etcd, asyncio.timeout(PATIENCE_S):
            while await self.ledger.leader() != to:
                with contextlib.suppress(Unavailable):
                    await etcd.pass_lead(next(turns))

    async def whole(self) -> None:
        """Waits until all serve, from equal databases. Rot that nobody has read shows only at the
        hourly comparison, so this brings that forward."""
        async with asyncio.timeout(2 * PATIENCE_S), self.gates() as gates:
            while True:
                await self.ledger.serving(*gates)
                found = await fingerprints(gates)
                if len(found) == len(gates) and len(set(found.values())) == 1:
                    return
                await asyncio.gather(*map(alert, gates.values()))
                await asyncio.sleep(1)


Rigging = Callable[[Path], contextlib.AbstractAsyncContextManager[Rig]]
_LITTER = ("last-matched-db", "kept", "*.tmp", ".*")


@contextlib.asynccontextmanager
async def rigged(
    folder: Path, program: str = SUPERVISED, seats: int = FULL_SEATS, serving: tuple[int, ...] = ()
) -> AsyncIterator[Rig]:
    wire = await Helper.start("blindpair_lab.local.wire")
    try:
        with LocalLedger(folder, program, forwarded=True, seats=seats) as ledger:
            for each in ledger.replicas:
                for ports in zip(_ports(each.advertised), _ports(each.listen), strict=True):
                    await wire.call(Forward(str(each.index), *ports))
            ledger.start(*ledger.everyone)
            await ledger.serving(*(serving or ledger.everyone))
            yield Rig(ledger, wire)
    finally:
        await wire.stop()


def _ports(addresses: Addresses) -> list[int]:
    every = (addresses.client, addresses.supervisor, *addresses.peers)
    return [split_address(address)[1] for address in every]


async def progress(load: Load) -> None:
    """Wait for more new charges than could have been in flight already."""
    target = len(load.history.closed) + 2 * load.workers
    async with asyncio.timeout(PATIENCE_S):
        while len(load.history.closed) < target:  # noqa: ASYNC110
            await asyncio.sleep(0.05)


async def leader_killed(rig: Rig, load: Load) -> None:
    rig.ledger.kill(leader := await rig.ledger.leader())
    await progress(load)
    rig.ledger.start(leader)


async def leader_paused(rig: Rig, load: Load) -> None:
    rig.ledger.send(signal.SIGSTOP, leader := await rig.ledger.leader())
    await progress(load)
    rig.ledger.send(signal.SIGCONT, leader)


async def leader_cut_off(rig: Rig, load: Load) -> None:
    await rig.cut(leader := await rig.ledger.leader())
    await progress(load)
    assert await rig.ledger.leader() != leader
    await rig.cut()


async def leader_wiped(rig: Rig, _: Load) -> None:
    rig.ledger.kill(leader := await rig.ledger.leader())
    rig.wipe(leader)
    rig.ledger.start(leader)


async def replica_rewound(rig: Rig, load: Load) -> None:
    rig.back_up(victim := random.choice(rig.ledger.everyone))
    await progress(load)
    rig.ledger.kill(victim)
    rig.rewind(victim)
    rig.ledger.start(victim)


async def all_killed(rig: Rig, _: Load) -> None:
    rig.ledger.kill(*rig.ledger.everyone)
    rig.ledger.start(*rig.ledger.everyone)


async def all_killed_and_leader_wiped(rig: Rig, _: Load) -> None:
    leader = await rig.ledger.leader()
    rig.ledger.kill(*rig.ledger.everyone)
    rig.wipe(leader)
    rig.ledger.start(*rig.ledger.everyone)


async def two_restarted(rig: Rig, _: Load) -> None:
    rig.ledger.kill(*(victims := random.sample(rig.ledger.everyone, 2)))
    rig.ledger.start(*victims)


async def restarts_during_recovery(rig: Rig, load: Load) -> None:
    await all_killed(rig, load)
    for _ in range(3):
        await asyncio.sleep(random.uniform(0.3, 3))
        rig.ledger.kill(victim := random.choice(rig.ledger.everyone))
        rig.ledger.start(victim)


Fault = Callable[[Rig, Load], Awaitable[None]]
FAULTS: list[Fault] = [
    leader_killed,
    leader_paused,
    leader_cut_off,
    leader_wiped,
    replica_rewound,
    all_killed,
    all_killed_and_leader_wiped,
    two_restarted,
    restarts_during_recovery,
]


@contextlib.contextmanager
def small_disks(folder: Path, seats: int = FULL_SEATS) -> Iterator[None]:
    """For `Rig.full`, a file system of its own for each replica. It needs root."""
    with contextlib.ExitStack() as mounts:
        for index in range(seats):
            (disk := folder / f"ledger-{index}").mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=900m", "tmpfs", disk], check=True)
            mounts.callback(subprocess.check_call, ["umount", "--lazy", str(disk)])
            mounts.callback(shutil.copy, disk / "log", folder / f"log-{index}")
        yield


async def endure(
    folder: Path,
    faults: list[Fault],
    rate: float,
    seats: int = FULL_SEATS,
    rigging: Rigging | None = None,
) -> Findings:
    random.seed(seed := os.environ.get("FAULT_SEED") or os.urandom(4).hex())
    print(f"FAULT_SEED={seed} draws the same victims")  # noqa: T201
    async with (
        rigging(folder) if rigging else rigged(folder, seats=seats) as rig,
        loaded(rig.ledger.settings, rate, PERIOD_S) as load,
    ):
        for fault in faults:
            await progress(load)
            await fault(rig, load)
            await rig.ledger.serving(*rig.ledger.everyone)
        await progress(load)
        return await load.finish()
