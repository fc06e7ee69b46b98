"""Faults for a ledger whose every port is behind the lab's forwarder.

`seat_trials.py` plays them at length.
"""

import asyncio
import contextlib
import os
import random
import re
import shutil
import signal
import sqlite3
import subprocess
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from pathlib import Path

from blindpair.base.errors import Unavailable
from blindpair.ledger.calls import WantCheckpoint
from blindpair.ledger.seat.disk import Disk, Part
from blindpair.ledger.seat.journal import Journal
from blindpair.ledger.store import Store
from blindpair.ledger.survey import serves
from blindpair.net.links import split_address
from blindpair_lab.bench.ledger_load import Findings, Load, loaded
from blindpair_lab.local.helper import Helper
from blindpair_lab.local.processes import Process
from blindpair_lab.local.wire import Forward, Partition
from tests.support.ledger import HONEST, PATIENCE_S, SEATS, LocalLedger
from tests.support.waiting import patiently

PERIOD_S = 0.05  # far below a real gateway's, so that a fault always finds a write under way


class Rig:
    one_way_s = 0.0

    def __init__(self, ledger: LocalLedger, wire: Helper) -> None:
        self.ledger, self._wire = ledger, wire
        self.cut_off: tuple[int, ...] = ()

    def restart(self, *indexes: int) -> None:
        self.ledger.kill(*indexes)
        self.ledger.start(*indexes)

    def wipe(self, index: int) -> None:
        """In one step, since it may be running."""
        root = self.disk(index).root
        shutil.rmtree(root.rename(root.with_name("wiped")))

    def back_up(self, index: int) -> None:
        root = self.disk(index).root
        shutil.rmtree(root.with_name("backup"), ignore_errors=True)
        self.ledger.send(signal.SIGSTOP, index)
        shutil.copytree(root, root.with_name("backup"), ignore=_LITTER)
        self.ledger.send(signal.SIGCONT, index)

    def rewind(self, index: int) -> None:
        root = self.disk(index).root
        self.wipe(index)
        root.with_name("backup").replace(root)

    @contextlib.contextmanager
    def _filled(self, *indexes: int) -> Iterator[None]:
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

    def disk(self, index: int) -> Disk:
        return Disk(self.ledger.folder(index))

    def file(self, index: int, part: Part) -> Path:
        """Of the books, or the journal."""
        if part is Part.BOOKS:
            return self.disk(index).books_file(self.ledger.succession.ledger)
        return self.disk(index).path(part) / "journal.db"

    def settle(self, index: int, part: Part) -> Path:
        """Moves a stopped seat's write-ahead log into the database."""
        with contextlib.closing(sqlite3.connect(file := self.file(index, part))) as db:
            db.execute("pragma wal_checkpoint(truncate)")
        return file

    def flip_log(self, index: int) -> None:
        """Any one bit of the journal's last records: in SQLite's log, or else in the database."""
        log = Path(f"{self.file(index, Part.JOURNAL)}-wal")
        image = log.read_bytes()
        if len(image) > 32 and random.random() < 0.5:
            file, end = log, min(len(image), image.rindex(image[16:24]) + 4096 + 16)  # by its salt
            place = random.randrange(max(0, end - 20_000), end)
        else:
            with contextlib.suppress(sqlite3.DatabaseError):
                self.settle(index, Part.JOURNAL)
            image = (file := self.file(index, Part.JOURNAL)).read_bytes()
            last = image.rindex(image.rstrip(b"\0")[-1:])
            place = random.randrange(max(0, last - 20_000), last + 1)
        flip(file, place, 1 << random.randrange(8))

    def misspell(self, index: int, text: bytes, part: Part = Part.BOOKS) -> int:
        count = 0
        for file in self.disk(index).path(part).iterdir():
            with contextlib.suppress(FileNotFoundError):
                for found in re.finditer(re.escape(text), file.read_bytes()):
                    flip(file, found.end() - 1)
                    count += 1
        return count

    @contextlib.contextmanager
    def full(self, *indexes: int):
        """Without `small_disks`, the seats' program must have `MAY_BE_FULL`."""
        with contextlib.ExitStack() as stack:
            for index in indexes:
                if self.ledger.folder(index).is_mount():
                    stack.enter_context(self._filled(index))
                else:
                    (mark := self.ledger.folder(index) / "full").touch()
                    stack.callback(mark.unlink)
            yield

    async def forward(self, index: int) -> None:
        seat = self.ledger.replicas[index]
        public, private = (split_address(each)[1] for each in (seat.address, seat.listen))
        await self._wire.call(Forward(str(index), public, private, self.one_way_s))

    async def commit_many(self, count: int, index: int = 0) -> None:
        """A hundred blocks are as good as more: a seat that lacks them needs a checkpoint."""
        async with Store(self.ledger.settings) as store:
            for _ in range(min(count, 100)):
                await patiently(lambda: store.put("filling", bytes(500)))
        if count:
            await self.whole(*filter(self.ledger.is_running, self.ledger.everyone))

    async def replace_seat(self, index: int) -> None:
        """Its old process must have been killed, or taken out of the ledger's hands."""
        amendment = self.ledger.amend_seat(index)
        await self.forward(index)
        self.ledger.start(index)
        async with self.ledger.line() as line:
            await patiently(lambda: line.call(amendment, 1.0))

    async def whole(self, *indexes: int) -> None:
        """Waits until all serve, and have written one later checkpoint from all of their books."""
        indexes, ledger = indexes or self.ledger.everyone, self.ledger
        async with asyncio.timeout(2 * PATIENCE_S), ledger.line() as line:
            await ledger.serving(*indexes)
            since = None
            while True:
                with contextlib.suppress(Unavailable):
                    await line.call(WantCheckpoint(), 1.0)
                found = await ledger.standings(line, *indexes)
                if not all(map(serves, found)):
                    since = None
                elif since is None:
                    since = max(each.height for each in found)
                elif all(each.checkpoints[0].height > since for each in found):
                    return
                await asyncio.sleep(0.3)

    def journal(self, index: int) -> Journal:
        """Of a seat that is stopped."""
        return Journal(self.disk(index).path(Part.JOURNAL), self.ledger.succession.first)

    def forks(self, *indexes: int) -> list[int]:
        """The heights at which the journals of these stopped seats have different blocks."""
        names: dict[int, set[bytes]] = {}
        for index in indexes:
            with contextlib.closing(self.journal(index)) as journal:
                for height in range(1, journal.height + 1):
                    for each in journal.since(height, 1):
                        names.setdefault(height, set()).add(each.certificate.name)
        return [height for height, each in names.items() if len(each) > 1]


def make_unreadable(*files: Path) -> None:
    """Whoever reads one gets the error that a bad sector gives."""
    for file in files:
        file.unlink()
        file.symlink_to("/proc/self/mem")


def flip(file: Path, place: int, bit: int = 1) -> None:
    with file.open("r+b", buffering=0) as opened:
        byte = os.pread(opened.fileno(), 1, place)
        if byte:
            os.pwrite(opened.fileno(), bytes([byte[0] ^ bit]), place)


@contextlib.asynccontextmanager
async def seated(
    folder: Path, program: str = HONEST, one_way_s: float = 0.0, **options
) -> AsyncIterator[Rig]:
    """At the end, no seat may have met a bug."""
    forwarder = await Helper.start("blindpair_lab.local.wire")
    try:
        with LocalLedger(folder, program, forwarded=True, **options) as ledger:
            rig = Rig(ledger, forwarder)
            rig.one_way_s = one_way_s
            for index in ledger.everyone:
                await rig.forward(index)
            ledger.start(*ledger.everyone)
            await ledger.serving(*ledger.everyone)
            yield rig
            for said in map(ledger.said, ledger.everyone):
                assert "Traceback" not in said and '"Bug"' not in said, said[-3000:]  # noqa: PT018
    finally:
        await forwarder.stop()


_LITTER = shutil.ignore_patterns("*.tmp", ".*")
Rigging = Callable[[Path], contextlib.AbstractAsyncContextManager[Rig]]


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
def small_disks(folder: Path, seats: int = SEATS) -> Iterator[None]:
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
    rigging: Rigging = seated,
) -> Findings:
    random.seed(seed := os.environ.get("FAULT_SEED") or os.urandom(4).hex())
    print(f"FAULT_SEED={seed} draws the same victims")  # noqa: T201
    async with (
        rigging(folder) as rig,
        loaded(rig.ledger.settings, rate, PERIOD_S) as load,
    ):
        for fault in faults:
            await progress(load)
            await fault(rig, load)
            await rig.ledger.serving(*rig.ledger.everyone)
        await progress(load)
        return await load.finish()
