"""What a seat keeps, and what can go wrong with it.

Each part has a folder under `disk/`, and is set aside alone when it is damaged. The books can be
rebuilt from the other two, so only a lost journal makes the seat's disk count as not whole.

`disk/` may be a volume of its own, so nothing is ever moved into it or out of it.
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
_UNREADABLE = {errno.EIO, errno.EBADMSG, getattr(errno, "EUCLEAN", errno.EIO)}
_LEAVING, _FORMER = "leaving", "former-disk-"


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


def _opens(folder: Path) -> bool:
    """SQLite does not say why it could not open a file. No connection may be open."""
    try:
        for file in folder.iterdir():
            os.close(os.open(file, os.O_RDONLY))
    except OSError as error:
        return error.errno not in _UNREADABLE
    return True


def _size_bytes(folder: Path) -> int:
    with contextlib.suppress(OSError):
        return sum(file.stat().st_size for file in folder.iterdir())
    return 0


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
        """Raises `OSError` unless there is room, and `DiskFault` if a part cannot be opened."""
        if unreadable := [part for part in Part if not _opens(self.path(part))]:
            raise DiskFault("a file cannot be opened", *unreadable)
        for folder in (self.root, *map(self.path, Part)):
            if not folder.exists():
                folder.mkdir(mode=0o700)
                sync_folder(folder.parent)
        for unfinished in (self.draft, self.copy):
            unfinished.unlink(missing_ok=True)
        self._make_room()
        probe = self.root / "room"
        try:
            with probe.open("wb") as file:
                os.posix_fallocate(file.fileno(), 0, _ROOM_BYTES)
        finally:
            probe.unlink(missing_ok=True)

    def set_aside(self, parts: Iterable[Part]) -> tuple[Part, ...]:
        """Returns those that are now out of the way. The damage of any other is met again."""
        gone = []
        for part in parts:
            with contextlib.suppress(OSError):
                self._set_aside(part)
                gone.append(part)
        return tuple(gone)

    def end_repair(self) -> None:
        """Once the seat serves again. The last of each part stays, for its operator to see."""
        for part in Part:
            with contextlib.suppress(OSError):
                self._under_repair(part).rename(
                    self.root / f"damaged-{part.value}-{time.time_ns()}"
                )
            for folder in self._repaired(part)[:-1]:
                shutil.rmtree(folder, ignore_errors=True)

    def give_up(self) -> None:
        """Keeps all that it holds, as `former-disk-…`. It can be repeated after a kill."""
        former = f"{_FORMER}{time.time_ns()}"
        try:
            if self.root.is_symlink():
                self._give_up_in_place(former)
            elif self.root.exists():
                self.root.rename(self.folder / former)
        except OSError as error:
            if error.errno != errno.EBUSY:  # Only this tells every kind of mount.
                raise
            self._give_up_in_place(former)
        sync_folder(self.folder)

    def clear(self) -> None:
        """Of what a founding that was killed has left."""
        for each in self._contents():
            shutil.rmtree(each) if each.is_dir() else each.unlink()
        with contextlib.suppress(OSError):  # A volume stays.
            self.root.rmdir()

    def _give_up_in_place(self, former: str) -> None:
        """The data stays on its volume, and gets a link beside it."""
        leaving = self.root / _LEAVING
        for each in self._contents():
            leaving.mkdir(mode=0o700, exist_ok=True)
            each.rename(leaving / each.name)
        if leaving.exists():
            sync_folder(leaving.rename(self.root / former))
        sync_folder(self.root)
        for each in self.root.glob(f"{_FORMER}*"):
            with contextlib.suppress(FileExistsError):
                (self.folder / each.name).symlink_to(each.relative_to(self.folder))

    def _contents(self) -> list[Path]:
        others = _LEAVING, _FORMER, "lost+found"
        return [each for each in self.root.glob("*") if not each.name.startswith(others)]

    def _set_aside(self, part: Part) -> None:
        """A repair keeps what was damaged first. Its failed tries hold only the others' data."""
        folder, first = self.path(part), self._under_repair(part)
        target = self.root / f"tried-{time.time_ns()}" if first.exists() else first
        try:
            folder.rename(target)
        except FileNotFoundError:
            return
        except OSError:
            if part is Part.JOURNAL:  # Only its loss could cost a write.
                raise
            for file in sorted(folder.iterdir()):
                file.unlink()
        sync_folder(self.root)

    def _make_room(self) -> None:
        """What was set aside stays only while as much again is free, which a repair may need."""
        for tried in self.root.glob("tried-*"):
            shutil.rmtree(tried, ignore_errors=True)
        spare = [folder for part in Part for folder in self._repaired(part)]
        spare += map(self._under_repair, (Part.BOOKS, Part.CHECKPOINTS))
        if shutil.disk_usage(self.root).free < _ROOM_BYTES + sum(map(_size_bytes, spare)):
            for folder in spare:
                shutil.rmtree(folder, ignore_errors=True)

    def _under_repair(self, part: Part) -> Path:
        return self.root / f"damaged-{part.value}-new"

    def _repaired(self, part: Part) -> list[Path]:
        """The oldest first. An earlier release left its own beside `disk/`."""
        pattern = f"damaged-{part.value}-[0-9]*"
        return [it for place in (self.folder, self.root) for it in sorted(place.glob(pattern))]

    def note_fork(self, last: Certificate | None) -> None:
        self.is_forked, self.fork = True, last
        write_if_room(self.fork_file, encode(last))


class Worker:
    """A thread for the work on one part, in order. After a fault it does no more, and whoever
    waits for it waits until `end` has stopped the seat."""

    def __init__(self, end: Callable[[Exception], None], part: Part) -> None:
        self._end, self._part = end, part
        self._thread, self._is_over = ThreadPoolExecutor(1), False
        self._began_s: float | None = None

    @property
    def busy_s(self) -> float:
        """With its present job."""
        return time.monotonic() - began_s if (began_s := self._began_s) else 0.0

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
            self._began_s = time.monotonic()
            try:
                if not self._is_over:
                    loop.call_soon_threadsafe(settle, done.set_result, work(*arguments))
            except (Damaged, OSError) as error:
                self._is_over = True
                is_damage = isinstance(error, Damaged) or error.errno in _UNREADABLE
                fault = DiskFault(str(error), *((self._part, *also) if is_damage else ()))
                loop.call_soon_threadsafe(self._end, fault)
            except Exception as error:
                loop.call_soon_threadsafe(settle, done.set_exception, error)
            finally:
                self._began_s = None

        if not self._is_over:  # A caller may still be saying hello to a seat that has closed.
            self._thread.submit(run)
        return done

    async def close(self) -> None:
        self._is_over = True
        await asyncio.to_thread(self._thread.shutdown)
