"""The rows, in SQLite, each with a checksum. Those that were replaced stay for some minutes.

That *past* lets a listing or a checkpoint read the rows as of one revision, a page at a time, while
blocks go on. It differs from seat to seat, so no block's effect may depend on it.
"""

import contextlib
import threading
import weakref
import zlib
from collections.abc import Generator, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from blindpair.base.codec import Decoder, Message, encode
from blindpair.ledger.books import checkpoint
from blindpair.ledger.books.checkpoint import Kept
from blindpair.ledger.calls import ATTEMPT_ID_BYTES, Denied, Head, Reason, payload
from blindpair.ledger.database import Damaged, open_database, verdicts

OWN = "\xfe"
"""It begins the keys of the books' own rows. No call can name one, since it is not ASCII."""

PAST_S = 300
_ROW_BYTES = 128  # that SQLite adds to each
_PAGE_KEYS, _PAGE_BYTES = 1000, 1 << 20  # of a checkpoint
_EXTRA_PRUNED = 64  # rows of the past with each block, beyond as many as it added

# A crash may lose the last blocks' effects, but never part of one. The seat's journal has them.
_SETTINGS = """
pragma synchronous = normal; pragma secure_delete = fast;
pragma cache_size = -65536; pragma journal_size_limit = 67108864;
"""
_SCHEMA = """
create table state (one integer primary key, sum, state);
create table rows (key blob primary key, version, at_s, sum, stored);
create table past (died, died_s, key blob, version, at_s, sum, stored);
create index by_key on past (key, died);
"""
_AS_OF = """
select key, version, at_s, stored, sum from rows
    where key >= :first and key < :end and version <= :at union all
select key, version, at_s, stored, sum from past
    where key >= :first and key < :end and version <= :at and died > :at order by key
"""
_NOW = "select key, version, at_s, stored, sum from rows where key >= ? and key < ? order by key"
_FURTHER = "select key from rows where key >= ? and key < ? order by key limit 1 offset ?"
_STALE = """
select max(rowid), max(died) from (select rowid, died, died_s from past order by rowid limit ?)
    where died <= ? and abs(died_s - ?) > ?
"""
_CHANGED = """
select 1 from rows where key >= :first and key < :end and version > :at union all
select 1 from past where key >= :first and key < :end and died > :at limit 1
"""


class State(Message):
    head: Head
    used_bytes: int  # by the rows
    oldest: int  # the first revision that can still be read


_decode_state: Decoder[State] = Decoder(State, Damaged)


class Table:
    """Any thread may use it, inside `held`. A disk that is full or fails raises `OSError`."""

    def __init__(self, path: Path | str) -> None:
        self._lock, self._snapshots = threading.RLock(), weakref.WeakSet["Snapshot"]()
        self._unpruned = 0  # rows that this block has added to the past
        self.saved: State | None = None  # None while it is empty
        self._db = open_database(path, _SCHEMA, _SETTINGS)
        with self.held():
            if found := self._db.execute("select sum, state from state").fetchone():
                if not isinstance(found[1], bytes) or zlib.crc32(found[1]) != found[0]:
                    raise Damaged("the books' head fails its checksum")
                self.saved = self.state = _decode_state(found[1])

    def close(self) -> None:
        with self.held():
            self._db.close()

    @contextlib.contextmanager
    def held(self) -> Iterator[None]:
        with self._lock, verdicts():
            yield

    @contextlib.contextmanager
    def changing(self) -> Iterator[None]:
        """All that is written inside takes effect together, with `state`, or else nothing does."""
        with self.held():
            self._db.execute("begin")
            try:
                yield
                state = encode(self.state)
                self._db.execute("replace into state values (1, ?, ?)", (zlib.crc32(state), state))
                self._db.execute("commit")
                self.saved = self.state
            finally:
                if self.saved:
                    self.state = self.saved
                self._db.rollback()

    def fill(self, head: Head, pages: Iterable[list[Kept]]) -> None:
        """In place of all that it holds. If that is cut short, it is empty."""
        with self.held():
            self.saved, used_bytes = None, 0
            self._snapshots.clear()
            self._db.executescript("delete from state; delete from rows; delete from past;")
            for page in pages:
                with self._db:
                    self._db.execute("begin")
                    self._db.executemany("replace into rows values (?,?,?,?,?)", map(_sealed, page))
                used_bytes += sum(map(_size, page))
            with self.changing():
                self.state = State(head, used_bytes, oldest=head.revision)

    def get(self, key: bytes) -> Kept | None:
        query = "select key, version, at_s, stored, sum from rows where key = ?"
        found = self._db.execute(query, (key,)).fetchone()
        return found and _checked(found)

    def page(self, first: bytes, end: bytes, at: int, most: int, most_bytes: int) -> list[Kept]:
        """The first rows as of revision `at`. There is one at least, unless the range has none."""
        if not self.state.oldest <= at <= self.state.head.revision:
            raise Denied(Reason.TOO_OLD)
        page = []
        with contextlib.closing(self._rows(first, end, at)) as found:
            for row in map(_checked, found):
                page.append(row)
                most_bytes -= len(row.stored)
                if len(page) >= most or most_bytes <= 0:
                    break
        return page

    def _rows(self, first: bytes, end: bytes, at: int) -> Generator[Any, None, None]:
        """A stretch at a time, or for each page SQLite would search all the rest of the past."""
        if at == self.state.head.revision:
            yield from self._db.execute(_NOW, (first, end))
            return
        while first < end:
            further = self._db.execute(_FURTHER, (first, end, _PAGE_KEYS)).fetchall()
            stop = further[0][0] if further else end
            if not isinstance(stop, bytes) or stop <= first:
                raise Damaged("the rows are out of order")
            yield from self._db.execute(_AS_OF, {"first": first, "end": stop, "at": at})
            first = stop

    def has_changed(self, first: bytes, end: bytes, after: int) -> bool:
        span = {"first": first, "end": end, "at": after}
        return after < self.state.oldest or bool(self._db.execute(_CHANGED, span).fetchall())

    def write(self, changes: Sequence[tuple[Kept | None, Kept | None]], now_s: int) -> None:
        """Each is a row before and after. Together they make the next revision."""
        state = self.state
        revision = state.head.revision + 1
        old, new = [it for it, _ in changes if it], [it for _, it in changes if it]
        deaths = ((revision, now_s, *_sealed(row)) for row in old)
        self._db.executemany("insert into past values (?,?,?,?,?,?,?)", deaths)
        deleted = ((row.key,) for row, after in changes if row and not after)
        self._db.executemany("delete from rows where key = ?", deleted)
        self._db.executemany("replace into rows values (?,?,?,?,?)", map(_sealed, new))
        used_bytes = state.used_bytes + sum(map(_size, new)) - sum(map(_size, old))
        self.state = State(replace(state.head, revision=revision), used_bytes, state.oldest)
        self._unpruned += len(old)

    def prune(self, now_s: int) -> None:
        """A little of the past with each block, but none that an unwritten checkpoint needs."""
        needed = min((each.head.revision for each in self._snapshots), default=2**62)
        most, self._unpruned = self._unpruned + _EXTRA_PRUNED, 0
        last, died = self._db.execute(_STALE, (most, needed, now_s, PAST_S)).fetchall()[0]
        if last is not None:
            self._db.execute("delete from past where rowid <= ?", (last,))
            self.state = replace(self.state, oldest=max(died, self.state.oldest))

    def snapshot(self) -> "Snapshot":
        with self.held():
            self._snapshots.add(snapshot := Snapshot(self))
            return snapshot

    def pages_of(self, snapshot: "Snapshot") -> Iterator[list[Kept]]:
        first, used_bytes = b"", 0
        while True:
            with self.held():
                if snapshot not in self._snapshots:
                    raise Denied(Reason.TOO_OLD)
                page = self.page(first, b"\xff", snapshot.head.revision, _PAGE_KEYS, _PAGE_BYTES)
                if not page:
                    self._snapshots.discard(snapshot)
                    break
            if page[-1].key < first:
                raise Damaged("the rows are out of order")
            first, used_bytes = page[-1].key + b"\0", used_bytes + sum(map(_size, page))
            yield page
        if used_bytes != snapshot.used_bytes:
            raise Damaged("rows are missing")


class Snapshot:
    """The books as they stood when it was taken. They keep that past until it is written."""

    def __init__(self, table: Table) -> None:
        self._table, self.head, self.used_bytes = table, table.state.head, table.state.used_bytes

    def write(self, path: Path) -> bytes:
        """Returns the checkpoint's name. In a thread of its own, it holds a block up for one page.

        Raises `Unavailable` if the books have been loaded afresh meanwhile.
        """
        return checkpoint.write(path, self.head, self._table.pages_of(self))


class Draft:
    """The table as one call or chore sees it. Nothing reaches the table before `save`."""

    def __init__(self, table: Table, now_s: int) -> None:
        self._table, self.now_s = table, now_s
        self.revision, self.used_bytes = table.state.head.revision, table.state.used_bytes
        self._loaded: dict[str, Kept | None] = {}
        self.written: dict[str, Kept | None] = {}
        self.loaded_bytes = 0

    def row(self, key: str) -> Kept | None:
        if key in self.written:
            return self.written[key]
        if key not in self._loaded:
            self._loaded[key] = row = self._table.get(key.encode("latin-1"))
            self.loaded_bytes += len(row.stored) if row and not key.startswith(OWN) else 0
        return self._loaded[key]

    def value(self, key: str) -> bytes | None:
        return payload(row.stored) if (row := self.row(key)) else None

    def keys(self, first: str, end: str, most: int) -> list[str]:
        """As they were before this draft."""
        span = first.encode("latin-1"), end.encode("latin-1")
        page = self._table.page(*span, self.revision, most, _PAGE_BYTES)
        self._loaded |= (found := {row.key.decode("latin-1"): row for row in page})
        return list(found)

    def store(self, key: str, stored: bytes | None) -> None:
        self.row(key)
        row = Kept(key.encode("latin-1"), self.revision + 1, self.now_s, stored or b"")
        self.written[key] = None if stored is None else row

    def put(self, values: Mapping[str, bytes | None]) -> None:
        """For what the books write themselves."""
        for key, value in values.items():
            self.store(key, None if value is None else bytes(ATTEMPT_ID_BYTES) + value)

    def save(self) -> None:
        if self.written:
            self._table.write(
                [(self._loaded[key], it) for key, it in self.written.items()], self.now_s
            )


def _sum(key: bytes, version: int, at_s: int, stored: bytes) -> int:
    return zlib.crc32(stored, zlib.crc32(b"%s %r %r" % (key, version, at_s)))


def _sealed(row: Kept) -> tuple[bytes, int, int, int, bytes]:
    return row.key, row.version, row.at_s, _sum(*row), row.stored


def _checked(found: Sequence[Any]) -> Kept:
    with contextlib.suppress(TypeError):  # Damage can change a field's type.
        if _sum(*found[:4]) == found[4]:
            return Kept(*found[:4])
    raise Damaged("a row fails its checksum")


def _size(row: Kept) -> int:
    return _ROW_BYTES + len(row.key) + len(row.stored)
