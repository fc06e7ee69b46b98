"""A backup's file. It may hold millions of records, so it is written and read in parts.

After `_MAGIC` come parts, each a length of four bytes and a map of keys to values. A length of zero
ends them. Then come the time at which it was taken, and the SHA-256 of all that went before.
"""

import contextlib
import fcntl
import hashlib
import itertools
import os
import time
from collections.abc import Callable, Iterator, Mapping
from functools import cached_property
from pathlib import Path
from typing import BinaryIO

from blindpair.base.codec import Bytes32, Count, Decoder, Message, encode
from blindpair.base.errors import BadInput, BlindpairError, Unavailable
from blindpair.base.hashing import digest
from blindpair.ledger import backup
from blindpair.ledger.audit import contradictions_in
from blindpair.ledger.copies import Contents
from blindpair.net.folder import sync_folder

_MAGIC = b"blindpair backup 2\n"
_LENGTH_BYTES, _TIME_BYTES = 4, 8
_MOST_PART_BYTES = 1 << 28
_KEYS_IN_A_PART = 32  # A roster may have 4 MiB.
_decode_part: Decoder[dict[str, bytes]] = Decoder(dict[str, bytes], BadInput)


class _Whole(Message):
    """What releases 0.4.0 and 0.5.0 wrote. It has totals in place of tokens and draws."""

    taken_at_s: Count  # Unix time
    values: dict[str, bytes]
    digest: Bytes32  # of the two fields before it


_decode_whole: Decoder[_Whole] = Decoder(_Whole, BadInput)


class Backup:
    """Making one reads the file through, and raises `BadInput` unless it is whole."""

    def __init__(self, path: Path) -> None:
        self.path, self.taken_at_s = path, 0
        self.enclosed: dict[str, bytes] = {}  # what a restore does not put in the ledger
        self._digests: list[bytes] = []  # after each part, since the file could be replaced
        for key, value in self._read():
            if not key.startswith(backup.RESTORED):
                self.enclosed[key] = value

    def items(self) -> Iterator[tuple[str, bytes]]:
        return (each for each in self._read() if each[0].startswith(backup.RESTORED))

    @cached_property
    def contents(self) -> Contents:
        return Contents(self)

    @cached_property
    def flaws(self) -> list[str]:
        return contradictions_in(self.items())

    def makes_needless(self, file: Path) -> bool:
        """Whether that is a backup, of whose accounts this one has all, and no less soundly."""
        with contextlib.suppress(BadInput):
            if not file.is_symlink() and self.contents.holds((other := Backup(file)).contents):
                return not self.flaws or set(self.flaws) <= set(other.flaws)
        return False

    def _read(self) -> Iterator[tuple[str, bytes]]:
        try:
            with self.path.open("rb") as file:
                for at, (part, hashed) in enumerate(self._parts(file)):
                    self._digests += [hashed] * (at == len(self._digests))
                    _require(self._digests[at] == hashed)
                    yield from part.items()
        except BadInput:
            raise BadInput(f"{self.path} is not a backup, or it is damaged") from None
        except OSError as error:
            raise BadInput(f"cannot read {self.path}: {error.strerror}") from None

    def _parts(self, file: BinaryIO) -> Iterator[tuple[dict[str, bytes], bytes]]:
        hashed = hashlib.sha256()

        def take(count: int) -> bytes:
            hashed.update(data := file.read(min(count, _MOST_PART_BYTES)))
            _require(len(data) == count)
            return data

        if (start := take(len(_MAGIC))) != _MAGIC:
            _require(start.startswith(b"\x93"))  # Any other file need not be read to its end.
            whole = _decode_whole(start + file.read())
            _require(whole.digest == digest("backup", encode((whole.taken_at_s, whole.values))))
            self.taken_at_s = whole.taken_at_s
            yield whole.values, whole.digest
            return
        while length := int.from_bytes(take(_LENGTH_BYTES)):
            yield _decode_part(take(length)), hashed.digest()
        self.taken_at_s = int.from_bytes(take(_TIME_BYTES))
        _require(file.read(hashed.digest_size + 1) == hashed.digest())
        yield {}, hashed.digest()


class Draft:
    """A backup that is being written. `writing` makes one."""

    def __init__(self, file: BinaryIO, scratch: Path) -> None:
        self._file, self.scratch = file, scratch  # a name for a folder beside it
        self.taken_at_s = int(time.time())
        self.former: Path | None = None  # where the file's former content went, once it is saved
        self.clear()

    def clear(self) -> None:
        self._file.seek(0)
        self._file.truncate()
        self._hashed = hashlib.sha256()
        self._write(_MAGIC)

    def update(self, values: Mapping[str, bytes], /) -> None:
        waiting = iter(values.items())
        while part := dict(itertools.islice(waiting, _KEYS_IN_A_PART)):
            self._write(len(data := encode(part)).to_bytes(_LENGTH_BYTES) + data)

    def finish(self) -> None:
        self._write(bytes(_LENGTH_BYTES) + self.taken_at_s.to_bytes(_TIME_BYTES))
        self._file.write(self._hashed.digest())
        self._file.flush()
        os.fsync(self._file.fileno())

    def _write(self, data: bytes) -> None:
        self._hashed.update(data)
        self._file.write(data)


@contextlib.contextmanager
def writing(named: Path, check: Callable[[Path], object] | None = None) -> Iterator[Draft]:
    """The file changes only once the block has ended well, and the backup has passed the `check`.
    One that fails it is kept under another name. A link is followed, and stays a link."""
    path = Path(os.path.realpath(named)) if named.is_symlink() else named
    if not path.parent.is_dir():
        raise BadInput(f"there is no folder {path.parent}")
    if os.path.lexists(path) and not path.is_file():
        raise BadInput(f"{named} is not a plain file")
    # Under one name, so that runs that are killed leave one such file between them.
    unfinished = path.with_name(f".{path.name}.unfinished")
    flags = os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW
    with os.fdopen(os.open(unfinished, flags, 0o600), "wb") as file:
        _lock(file, unfinished)
        try:
            yield (draft := Draft(file, unfinished.with_suffix(".scratch")))
            draft.finish()
            if check:
                _check(unfinished, path, check)
            if path.exists():
                draft.former = path.replace(_name_for_former(path, Backup(unfinished)))
        except BaseException:
            unfinished.unlink(missing_ok=True)
            raise
        unfinished.replace(path)
    sync_folder(path.parent)


def _check(new: Path, path: Path, check: Callable[[Path], object]) -> None:
    try:
        check(new)
    except (BlindpairError, OSError) as error:
        aside = new.replace(_dated_name(path.with_name(f"{path.name}.doubtful"), new))
        sync_folder(path.parent)
        raise Unavailable(
            f"the backup is saved as {aside}, but did not pass its check: {error}. No earlier "
            "backup was replaced or deleted. See docs/guides/runbook.md"
        ) from None


def _lock(file: BinaryIO, path: Path) -> None:
    with contextlib.suppress(BlockingIOError, FileNotFoundError):
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        if os.path.samestat(os.fstat(file.fileno()), path.stat()):  # or it has just been finished
            return
    raise BadInput("another command is writing that backup")


def _name_for_former(path: Path, new: Backup) -> Path:
    """Only a backup that the `new` one makes needless may ever be replaced. Any other file gets a
    name that no later backup takes."""
    previous = previous_of(path)
    if not new.makes_needless(path):
        return _dated_name(path, path)
    if os.path.lexists(previous) and not new.makes_needless(previous):
        previous.replace(_dated_name(path, previous))
    return previous


def previous_of(path: Path) -> Path:
    return path.with_name(f"{path.name}.previous")


def _dated_name(path: Path, file: Path) -> Path:
    date = time.strftime("%Y%m%d-%H%M%S", time.gmtime(file.lstat().st_mtime))
    names = (path.with_name(f"{path.name}.{date}{'+' * more}") for more in itertools.count())
    return next(each for each in names if not os.path.lexists(each))


def _require(holds: bool) -> None:
    if not holds:
        raise BadInput("the backup is damaged")
