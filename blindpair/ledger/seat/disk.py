"""What a seat keeps, and what can go wrong with it.

Each part has a folder under `disk/`, and is set aside alone when it is damaged. The books can be
rebuilt from the other two, so only a lost journal makes the seat's disk count as not whole.
"""

import asyncio
import contextlib
import errno
import fcntl
import os
import shutil
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from enum import Enum
from pathlib import Path
from typing import Any, TypeVar

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, PeerFault
from blindpair.ledger.agreement.messages import Certificate, decode_certificate
from blindpair.ledger.books import Damaged
from blindpair.net.folder import sync_folder, write_if_room

T = TypeVar("T")

_ROOM_BYTES = 16 << 20  # for a block in the journal and in the books


class Part(Enum):
    JOURNAL = "journal"
    BOOKS = "books"
    CHECKPOINTS = "checkpoints"


class DiskFault(Exception):
    """It ends this run of the seat. With no part damaged, the disk has only refused a write."""

    def __init__(self, reason: str, *damaged: Part) -> None:
        self.reason, self.damaged = reason, damaged


@contextlib.contextmanager
def alone_in(folder: Path) -> Iterator[None]:
    """Two copies of one seat would sign rival votes. It works on a disk that takes no writes."""
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise BadInput(f"another seat is running in {folder}; stop it first") from None
        yield
    finally:
        os.close(descriptor)


class Disk:
    def __init__(self, folder: Path) -> None:
        self.folder, self.root = folder, folder / "disk"
        # checkpoints in the making: our own, and another seat's
        self.draft, self.copy = (self.path(Part.CHECKPOINTS) / name for name in ("draft", "copy"))
        self.has_refused = False  # a write, which ended the last run
        self.fork_file = folder / "forked"
        self.is_forked, self.fork = self.fork_file.exists(), None
        with contextlib.suppress(OSError, PeerFault):
            self.fork = decode_certificate(self.fork_file.read_bytes())

    def path(self, part: Part) -> Path:
        return self.root / part.value

    def books_file(self, ledger: bytes) -> Path:
        """A disk from before a restore must not pass for this ledger's."""
        return self.path(Part.BOOKS) / f"{ledger[:8].hex()}.db"

    def prepare(self) -> None:
        """Raises `OSError` unless there is room."""
        probe = self.folder / "room"
        for unfinished in (self.draft, self.copy):
            unfinished.unlink(missing_ok=True)
        try:
            with probe.open("wb") as file:
                os.posix_fallocate(file.fileno(), 0, _ROOM_BYTES)
        finally:
            probe.unlink(missing_ok=True)
        for folder in (self.root, *map(self.path, Part)):
            if not folder.exists():
                folder.mkdir(mode=0o700)
                sync_folder(folder.parent)

    def set_aside(self, parts: Iterable[Part]) -> None:
        """If the disk refuses even this, the damage is met again."""
        for part in parts:
            with contextlib.suppress(OSError):
                self.path(part).rename(self.folder / f"damaged-{part.value}-{time.time_ns()}")
                sync_folder(self.root)
                sync_folder(self.folder)

    def drop_older_damage(self) -> None:
        """Once the seat is whole again. The last of each part stays, for its operator to see."""
        for part in Part:
            for folder in sorted(self.folder.glob(f"damaged-{part.value}-*"))[:-1]:
                shutil.rmtree(folder, ignore_errors=True)

    def note_fork(self, last: Certificate | None) -> None:
        self.is_forked, self.fork = True, last
        write_if_room(self.fork_file, encode(last))


class Worker:
    """A thread for the work on one part, in order. After a fault it does no more, and whoever
    waits for it waits until `end` has stopped the seat."""

    def __init__(self, end: Callable[[Exception], None], part: Part) -> None:
        self._end, self._part = end, part
        self._thread, self._is_over = ThreadPoolExecutor(1), False

    def begin(
        self, work: Callable[..., T], *arguments: Any, also: tuple[Part, ...] = ()
    ) -> asyncio.Future[T]:
        """It is done even if nobody waits any longer. `also` are further parts that it reads."""
        loop = asyncio.get_running_loop()
        done: asyncio.Future[T] = loop.create_future()

        def settle(how: Callable[[Any], None], outcome: object) -> None:
            if not done.cancelled():
                how(outcome)

        def run() -> None:
            try:
                if not self._is_over:
                    loop.call_soon_threadsafe(settle, done.set_result, work(*arguments))
            except (Damaged, OSError) as error:
                self._is_over = True
                is_damage = isinstance(error, Damaged) or error.errno == errno.EIO
                fault = DiskFault(str(error), *((self._part, *also) if is_damage else ()))
                loop.call_soon_threadsafe(self._end, fault)
            except Exception as error:
                loop.call_soon_threadsafe(settle, done.set_exception, error)

        if not self._is_over:  # A caller may still be saying hello to a seat that has closed.
            self._thread.submit(run)
        return done

    async def close(self) -> None:
        self._is_over = True
        await asyncio.to_thread(self._thread.shutdown)
