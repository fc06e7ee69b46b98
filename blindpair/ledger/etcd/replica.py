"""All that a stopped replica holds. Its own files are only read.

The last writes of its log count although it never heard that they were committed: the leader may
have confirmed them just before it stopped.
"""

import contextlib
import fcntl
import sqlite3
from collections.abc import Iterable, Iterator
from itertools import groupby
from operator import itemgetter
from pathlib import Path
from typing import NamedTuple

from blindpair.base.errors import BadInput
from blindpair.ledger.calls import MAX_KEY_BYTES, Number
from blindpair.ledger.database import Damaged, verdicts
from blindpair.ledger.etcd.bolt import Database
from blindpair.ledger.etcd.wal import Fields, Log, read_log

ROOT = "replica"  # in the role's folder

_FIRST_REVISION = 1
# Fields of a request. The first is etcd's own, about its members.
_OLD_STYLE, _PLAIN_PUT, _TRANSACTION = 2, 4, 6
_PUT, _DELETE, _NESTED = 2, 3, 4  # fields of one of its steps
_BY_VERSION, _BY_VALUE = 2, 3
_SCHEMA = """
pragma journal_mode = off; pragma synchronous = off;
create table writes (key blob, revision, stored, primary key (key, revision));
"""
_LAST = "select revision, stored from writes where key = ? order by revision desc limit 1"
_PUT_ROW = "replace into writes values (?, ?, ?)"


class Write(NamedTuple):
    key: str
    revision: Number
    stored: bytes | None  # None if it deleted the key


class Extent(NamedTuple):
    """The replica can show the ledger as it was at any revision from `first` to `last`."""

    first: Number
    committed: Number  # It knew that no leader could take back a write up to this one.
    last: Number
    term: Number  # of its log's last entry


def rows_at(writes: Iterable[Write], revision: int) -> Iterator[tuple[str, int, bytes]]:
    """Each key, with its version and stored value. `writes` are in order."""
    for key, some in groupby((it for it in writes if it.revision <= revision), itemgetter(0)):
        *_, last = some
        if last.stored is not None:
            yield key, last.revision, last.stored


def require_stopped(folder: Path) -> None:
    with contextlib.suppress(FileNotFoundError), (folder / "ledger.lock").open() as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise BadInput(f"a replica is running in {folder}; stop it first") from None


def furthest_first(root: Path) -> tuple[list[Path], str]:
    """The folders of data that can be read, and what is wrong with any other."""
    reaches, fault = {}, ""
    for member in sorted(root.glob("*/member")):
        try:
            with contextlib.suppress(FileNotFoundError):
                if (member.parent / "own-since").read_bytes() == b"outvoted":
                    raise Damaged("the other replicas found its database to be wrong")
            with _opened(member) as (_, log):
                reaches[member] = log.reach
        except (Damaged, OSError) as error:
            fault = str(error)
    return sorted(reaches, key=reaches.__getitem__, reverse=True), fault


def committed_in(folder: Path, scratch: Path) -> int:
    """The last revision that the stopped replica knew to be confirmed; 0 with no sound data."""
    require_stopped(folder)
    members, _ = furthest_first(folder / ROOT)
    if members:
        with contextlib.suppress(Damaged), contextlib.closing(Replica(members[0], scratch)) as it:
            return it.extent.committed
    return 0


class Replica:
    """Of one folder of data. `scratch` is a new file, as large. Raises `Damaged`."""

    def __init__(self, member: Path, scratch: Path) -> None:
        with verdicts(), _opened(member) as (database, log), contextlib.ExitStack() as on_failure:
            self._db = sqlite3.connect(scratch)
            on_failure.callback(self.close)
            self._db.executescript(_SCHEMA)
            self._db.executemany(_PUT_ROW, database.writes() if database else ())
            first = max(_FIRST_REVISION, database.compacted if database else 0)
            (written,) = self._db.execute("select max(revision) from writes").fetchone()
            committed = last = max(first, written or 0)
            for index, request in log.requests:
                last += self._carry_out(Fields(request), last + 1)
                committed = last if index <= log.committed else committed
            self.extent = Extent(first, committed, last, log.reach[0])
            on_failure.pop_all()

    def close(self) -> None:
        self._db.close()

    def writes(self) -> Iterator[Write]:
        """By key, and then by revision. Only a lying replica wrote a key that is left out."""
        with verdicts():
            for key, *rest in self._db.execute("select * from writes order by key, revision"):
                if key.isascii() and 0 < len(key) <= MAX_KEY_BYTES:
                    yield Write(key.decode(), *rest)

    def _carry_out(self, request: Fields, revision: int) -> bool:
        """Whether it changed anything. Every comparison is made before any write."""
        if request.all(_OLD_STYLE, bytes):
            return False
        has_changed = False
        puts = ((it.data(1), it.data(2)) for it in map(Fields, request.all(_PLAIN_PUT, bytes)))
        for key, stored in [*puts, *self._steps(Fields(request.data(_TRANSACTION)))]:
            if stored is not None or self._last(key)[1] is not None:
                self._db.execute(_PUT_ROW, (key, revision, stored))
                has_changed = True
        return has_changed

    def _steps(self, transaction: Fields) -> Iterator[tuple[bytes, bytes | None]]:
        holds = all(self._holds(Fields(each)) for each in transaction.all(1, bytes))
        for step in map(Fields, transaction.all(2 if holds else 3, bytes)):
            for put in map(Fields, step.all(_PUT, bytes)):
                yield put.data(1), put.data(2)
            for deletion in map(Fields, step.all(_DELETE, bytes)):
                _require_ours(not deletion.data(2))
                yield deletion.data(1), None
            for nested in step.all(_NESTED, bytes):
                yield from self._steps(Fields(nested))

    def _holds(self, comparison: Fields) -> bool:
        is_of_equality = not comparison.number(1) and not comparison.data(64)
        _require_ours(is_of_equality and comparison.number(2) in (_BY_VERSION, _BY_VALUE))
        revision, stored = self._last(comparison.data(3))
        if comparison.number(2) == _BY_VALUE:
            return stored == comparison.data(7)
        return comparison.number(6) == (0 if stored is None else revision)

    def _last(self, key: bytes) -> tuple[int, bytes | None]:
        return self._db.execute(_LAST, (key,)).fetchone() or (0, None)


@contextlib.contextmanager
def _opened(member: Path) -> Iterator[tuple[Database | None, Log]]:
    """A database that the leader had just sent may not have taken the old one's place yet."""
    with contextlib.ExitStack() as stack:
        files = (each for each in member.glob("snap/*db") if each.stat().st_size)
        found = (Database(stack.enter_context(each.open("rb")).fileno()) for each in files)
        database = max(found, key=lambda each: each.applied, default=None)
        segments = map(Path.read_bytes, sorted(member.glob("wal/*.wal")))
        yield database, read_log(segments, database.applied if database else 0)


def _require_ours(holds: bool) -> None:
    if not holds:
        raise Damaged("its log has a request that no release of Blindpair made")
