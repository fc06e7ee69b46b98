"""Seven real seats for tests, and the faults of `ledger_faults.py` on their files.

async with seated(tmp_path) as rig, Store(rig.ledger.settings) as store: ...
"""

import asyncio
import contextlib
import os
import random
import re
import sqlite3
import tempfile
import time
from collections.abc import AsyncIterator
from pathlib import Path

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.base.signing import Signer
from blindpair.ledger import wire
from blindpair.ledger.books import Terms, first_checkpoint
from blindpair.ledger.calls import Amend, Proof, WantCheckpoint
from blindpair.ledger.credentials import CONFIG_FILE, Authority, Credentials
from blindpair.ledger.founding import equip_replica
from blindpair.ledger.node import Settings
from blindpair.ledger.quorum import Quorum
from blindpair.ledger.seat import founding
from blindpair.ledger.seat.disk import Disk, Part
from blindpair.ledger.seat.journal import Journal
from blindpair.ledger.store import Store
from blindpair.ledger.wire import State
from blindpair.net.folder import write_atomically
from blindpair.net.links import split_address
from blindpair.protocol import amendments
from blindpair.protocol.config import Group
from blindpair.protocol.roster import Certificate, RosterVersion, sign_version
from blindpair_lab.local.helper import Helper
from blindpair_lab.local.wire import Forward
from tests.support.ledger import PATIENCE_S, LocalLedger
from tests.support.ledger_faults import Rig
from tests.support.one_write import patiently

SEATS = 7
EVERYONE = tuple(range(SEATS))
_PROLOGUE = """
import ctypes, json, os, pathlib, signal, sys, uvloop
from blindpair.ledger.seat import disk, node, voting
ctypes.CDLL(None).prctl(1, signal.SIGKILL)  # Die with the test.
given = json.load(open(sys.argv[1]))
settings, folder = node.Settings(given["folder"], given["listen"]["client"]), pathlib.Path(given["folder"])
Seat = node.Seat
"""  # noqa: E501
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


class LocalSeats(LocalLedger):
    """`terms` are fields of `Terms`. By default checkpoints are far more frequent than is usual."""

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
        super().__init__(folder, program, forwarded, seats)

    def found(self) -> None:
        office = Path(self.settings.credentials)
        for each in self.replicas:
            equip_replica(Authority(office), each, self.config, self.signers)
        terms = Terms(Credentials(self.replicas[0].folder).trusted_callers.read_bytes())
        terms, now_s = replace(terms, **self._terms), int(time.time())
        first_checkpoint(self._first, self.config, terms, self._rows, 1, now_s)
        self.succession = founding.succession_from(self._first)
        self._chain = amendments.extend(None, self.config, {})
        for each in self.replicas:
            founding.found_seat(Path(each.folder), self._first)
        self._first.unlink()
        self._act_as_replica(-1)

    def inform(self, folder: Path) -> None:
        """Only of the founders, so that every caller has to learn of later seats by itself."""
        write_atomically(folder / CONFIG_FILE, encode(self.config))
        self.succession.save(folder)

    def folder(self, index: int) -> Path:
        return Path(self.replicas[index].folder)

    def amend_seat(self, index: int) -> Amend:
        """Gives that place, or a new one, to another machine. Returns the groups' amendment."""
        public = self._addresses()
        listen = self._addresses() if self._forwarded else public
        earlier = self.replicas[0].replicas
        seats = (*earlier[:index], public, *earlier[index + 1 :])
        folder = tempfile.mkdtemp(prefix=f"successor-{index}-", dir=self._first.parent)
        self.replicas[index : index + 1] = [Settings(folder, index, listen, seats)]
        self.replicas = [replace(each, replicas=seats) for each in self.replicas]
        self.settings = replace(self.settings, replicas=tuple(each.client for each in seats))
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

    async def serving(self, *indexes: int) -> None:
        async with asyncio.timeout(PATIENCE_S), self.line() as line:
            while not all(map(_serves, await self.standings(line, *indexes))):  # noqa: ASYNC110
                await asyncio.sleep(0.05)

    async def leader(self) -> int:
        """There is none. This is the next to propose, of those that serve."""
        async with asyncio.timeout(PATIENCE_S), self.line() as line:
            while True:
                found = await self.standings(line, *self.everyone, patience_s=1)
                height = max((each.height for each in found if each), default=0)
                for turn in range(height + 1, height + 1 + len(found)):
                    if _serves(found[turn % len(found)]):
                        return turn % len(found)
                await asyncio.sleep(0.05)

    def _genesis(self):
        more = {f"keeper-{each.index}" for each in self.replicas} - self.signers.keys()
        self.signers |= {name: Signer.generate() for name in sorted(more)}
        config = super()._genesis()
        groups = (Group(name, self.signers[name].public) for name in sorted(more))
        return replace(config, groups=(*config.groups, *groups))

    def _seats(self):
        keys = (founding.seat_key(Path(each.folder)) for each in self.replicas)
        return tuple(replace(it, key=key) for it, key in zip(super()._seats(), keys, strict=True))


def _serves(standing: wire.Standing | None) -> bool:
    return bool(standing and standing.state is State.SERVING)


class SeatRig(Rig):
    ledger: LocalSeats
    one_way_s = 0.0

    def disk(self, index: int) -> Disk:  # type: ignore[override]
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
                    stack.enter_context(super().full(index))
                else:
                    (mark := self.ledger.folder(index) / "full").touch()
                    stack.callback(mark.unlink)
            yield

    async def forward(self, index: int) -> None:
        seat = self.ledger.replicas[index]
        public, private = (split_address(each.client)[1] for each in (seat.advertised, seat.listen))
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
                if not all(map(_serves, found)):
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


def flip(file: Path, place: int, bit: int = 1) -> None:
    with file.open("r+b", buffering=0) as opened:
        byte = os.pread(opened.fileno(), 1, place)
        if byte:
            os.pwrite(opened.fileno(), bytes([byte[0] ^ bit]), place)


@contextlib.asynccontextmanager
async def seated(
    folder: Path, program: str = HONEST, one_way_s: float = 0.0, **options
) -> AsyncIterator[SeatRig]:
    """At the end, no seat may have met a bug."""
    forwarder = await Helper.start("blindpair_lab.local.wire")
    try:
        with LocalSeats(folder, program, forwarded=True, **options) as ledger:
            rig = SeatRig(ledger, forwarder)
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
