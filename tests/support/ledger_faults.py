"""Faults for a ledger whose every port is behind the lab's forwarder.

Run this module for a longer trial of each fault than the tests have time for:

    python -m tests.support.ledger_faults ROUNDS TOKENS_A_SECOND [FAULT...]

That adds `HARSHER`. It needs root, since it gives each replica a small file system of its own.
"""

import asyncio
import contextlib
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator
from pathlib import Path

from blindpair.ledger.founding import write_off
from blindpair.ledger.node import Addresses
from blindpair.ledger.records import TokenId
from blindpair.ledger.replica.etcd import Disk
from blindpair.ledger.replica.recovery import Past
from blindpair.net.links import split_address
from blindpair_lab.bench.ledger_load import Findings, Load, loaded
from blindpair_lab.local.helper import Helper
from blindpair_lab.local.processes import Process
from blindpair_lab.local.wire import Forward, Partition
from tests.support.ledger import PATIENCE_S, SUPERVISED, LocalLedger

EVERYONE = (0, 1, 2)
PERIOD_S = 0.05  # far below a real gateway's, so that a fault always finds a write under way


class Rig:
    def __init__(self, ledger: LocalLedger, wire: Helper) -> None:
        self.ledger, self._wire = ledger, wire

    def disk(self, index: int) -> Disk:
        return Disk(self.ledger.replicas[index].folder)

    def wipe(self, index: int) -> None:
        shutil.rmtree(self.disk(index).root)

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

    def misspell(self, index: int, text: bytes) -> None:
        """Flips one bit of `text`, wherever its database has it."""
        database = self.disk(index).data / "member/snap/db"
        database.write_bytes(database.read_bytes().replace(text, text[:-1] + bytes([text[-1] ^ 1])))

    def rot(self, index: int, tokens: Iterable[TokenId]) -> None:
        """Flips a bit in or near each token's record, in place, so also under a running etcd."""
        with (self.disk(index).data / "member/snap/db").open("r+b", buffering=0) as database:
            image = database.read()
            for token in tokens:
                for found in re.finditer(token.digest.hex().encode(), image):
                    database.seek(at := found.end() + random.randrange(60))
                    database.write(bytes([image[at] ^ 1]))

    @contextlib.contextmanager
    def full(self, *indexes: int) -> Iterator[None]:
        ballasts = [Path(self.ledger.replicas[index].folder, "ballast") for index in indexes]
        for ballast in ballasts:
            assert ballast.parent.is_mount()
            with contextlib.suppress(OSError), ballast.open("wb", buffering=0) as file:
                while True:
                    file.write(bytes(1 << 20))
        yield
        for ballast in ballasts:
            ballast.unlink()

    async def cut(self, *indexes: int) -> None:
        nodes = {str(index): Process.of(self.ledger.pid(index)) for index in indexes}
        await self._wire.call(Partition(nodes))


_LITTER = ("previous", "*.tmp", ".*")


@contextlib.asynccontextmanager
async def rigged(
    folder: Path, program: str = SUPERVISED, serving: Iterable[int] = EVERYONE
) -> AsyncIterator[Rig]:
    wire = await Helper.start("blindpair_lab.local.wire")
    try:
        with LocalLedger(folder, program, forwarded=True) as ledger:
            for each in ledger.replicas:
                for ports in zip(_ports(each.advertised), _ports(each.listen), strict=True):
                    await wire.call(Forward(str(each.index), *ports))
            ledger.start(*EVERYONE)
            await ledger.serving(*serving)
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
    rig.back_up(victim := random.choice(EVERYONE))
    await progress(load)
    rig.ledger.kill(victim)
    rig.rewind(victim)
    rig.ledger.start(victim)


async def all_killed(rig: Rig, _: Load) -> None:
    rig.ledger.kill(*EVERYONE)
    rig.ledger.start(*EVERYONE)


async def all_killed_and_leader_wiped(rig: Rig, _: Load) -> None:
    leader = await rig.ledger.leader()
    rig.ledger.kill(*EVERYONE)
    rig.wipe(leader)
    rig.ledger.start(*EVERYONE)


async def two_restarted(rig: Rig, _: Load) -> None:
    rig.ledger.kill(*(victims := random.sample(EVERYONE, 2)))
    rig.ledger.start(*victims)


async def restarts_during_recovery(rig: Rig, load: Load) -> None:
    await all_killed(rig, load)
    for _ in range(3):
        await asyncio.sleep(random.uniform(0.3, 3))
        rig.ledger.kill(victim := random.choice(EVERYONE))
        rig.ledger.start(victim)


async def some_killed_and_one_disk_spoilt(rig: Rig, load: Load) -> None:
    """A replica may lag, and the recovery may be interrupted."""
    spoilt, *others = random.sample(EVERYONE, 3)
    rig.back_up(spoilt)
    await progress(load)
    token = random.choice(list(load.history.closed))
    if random.random() < 0.3:
        await rig.cut(random.choice(EVERYONE))
        await progress(load)
    rig.ledger.kill(*(victims := [spoilt, *others[: random.choice((0, 1, 2, 2))]]))
    await rig.cut()
    damages: list[Callable[[int], object]] = [
        rig.wipe,
        rig.rewind,
        rig.tear_log,
        lambda index: rig.misspell(index, token.digest.hex().encode()),
        lambda index: (rig.disk(index).data / "member/snap/db").write_bytes(bytes(1 << 16)),
    ]
    random.choice(damages)(spoilt)
    rig.ledger.start(*victims)
    for _ in range(random.choice((0, 0, 1, 2))):
        await asyncio.sleep(random.uniform(0.3, 3))
        rig.ledger.kill(victim := random.choice(EVERYONE))
        rig.ledger.start(victim)


async def log_damaged_during_a_join(rig: Rig, load: Load) -> None:
    """A bit flips among one replica's last records, while another has given up its data."""
    joiner, damaged, third = random.sample(EVERYONE, 3)
    rig.ledger.kill(joiner)
    await progress(load)
    rig.disk(joiner).past = Past.HANDED_OVER
    rig.disk(joiner).set_aside()
    rig.ledger.kill(damaged, third)
    segment = max(rig.disk(damaged).data.glob("member/wal/*.wal"))
    image = bytearray(segment.read_bytes())
    image[len(image.rstrip(b"\0")) - random.randint(1, 20_000)] ^= 1
    segment.write_bytes(image)
    written, sound = rig.disk(damaged).written_reach(), rig.disk(third).log()
    rig.ledger.start(*EVERYONE)
    for _ in range(random.choice((0, 1, 2))):
        await asyncio.sleep(random.uniform(0.3, 8))
        rig.ledger.kill(victim := random.choice(EVERYONE))
        rig.ledger.start(victim)
    if written and sound and written <= sound.reach:
        return
    try:
        await rig.ledger.serving(third)
    except TimeoutError:  # Such a log is not cut (L11), so follow the runbook.
        rig.ledger.kill(damaged)
        for index in (joiner, third):
            write_off(rig.ledger.replicas[index], damaged)
        await rig.ledger.serving(joiner, third)
        rig.wipe(damaged)
        rig.ledger.start(damaged)


async def running_database_rots(rig: Rig, load: Load) -> None:
    """Another replica may be away. The damaged one restarts at the end, which repairs it."""
    rotten, other, _ = random.sample(EVERYONE, 3)
    if random.random() < 0.5:
        await rig.cut(other)
    for _ in range(8):
        await asyncio.sleep(0.5)
        history = load.history
        in_use = [*(history.offered - history.closed.keys()), *list(history.closed)[-20:]]
        with contextlib.suppress(FileNotFoundError):  # It has been outvoted, and is copying.
            rig.rot(rotten, in_use)
    await rig.cut()
    await progress(load)
    rig.ledger.kill(rotten)
    rig.ledger.start(rotten)


async def disks_full(rig: Rig, _: Load) -> None:
    """Some replicas restart while there is no room. None needs help once there is."""
    with rig.full(*random.sample(EVERYONE, random.choice((1, 1, 2, 3)))):
        await asyncio.sleep(random.uniform(1, 5))
        rig.ledger.kill(*(victims := random.sample(EVERYONE, random.randint(0, 3))))
        rig.ledger.start(*victims)
        await asyncio.sleep(random.uniform(3, 10))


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
HARSHER: list[Fault] = [
    some_killed_and_one_disk_spoilt,
    log_damaged_during_a_join,
    running_database_rots,
    disks_full,
]


@contextlib.contextmanager
def _small_disks(folder: Path) -> Iterator[None]:
    with contextlib.ExitStack() as mounts:
        for index in EVERYONE:
            (disk := folder / f"ledger-{index}").mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", disk], check=True)
            mounts.callback(subprocess.check_call, ["umount", "--lazy", str(disk)])
            mounts.callback(shutil.copy, disk / "log", folder / f"log-{index}")
        yield


async def endure(folder: Path, faults: list[Fault], rate: float) -> Findings:
    async with rigged(folder) as rig, loaded(rig.ledger.settings, rate, PERIOD_S) as load:
        for fault in faults:
            await progress(load)
            await fault(rig, load)
            await rig.ledger.serving(*EVERYONE)
        await progress(load)
        return await load.finish()


def _main(rounds: str, rate: str, *names: str) -> None:
    for fault in (each for each in FAULTS + HARSHER if not names or each.__name__ in names):
        folder = Path(tempfile.mkdtemp(prefix="ledger-"))  # It stays if the trial raises.
        with _small_disks(folder) if fault in HARSHER else contextlib.nullcontext():
            findings = asyncio.run(endure(folder, [fault] * int(rounds), float(rate)))
        sys.stdout.write(f"{fault.__name__} {findings}\n")
        sys.stdout.flush()
        shutil.rmtree(folder)


if __name__ == "__main__":
    _main(*sys.argv[1:])
