"""A gateway's or an issuer's own copy of the writes that it saw confirmed.

A backup lacks whatever came after it. So each row here is *owed* to every ledger but the one that
was last seen to hold it, and is sent again. That ledger checks it, so a stale or lying copy
can only leave something out. A row that fails its checksum is left out.

It is a spare: the seats hold all of it too. So a bad disk costs the copy, and never the work.
journal/decisions/a-copybook-at-each-writer.md has the designs that were turned down.
"""

import asyncio
import contextlib
import sqlite3
import threading
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator, Mapping
from itertools import islice
from pathlib import Path

from blindpair.base.errors import Unavailable
from blindpair.base.hashing import digest
from blindpair.ledger.calls import Denied, Reason
from blindpair.ledger.database import Damaged, open_database, verdicts
from blindpair.ledger.pile import in_parts
from blindpair.ledger.records import TokenId
from blindpair.net.logs import Event, log
from blindpair.protocol.roster import Roster

FILE = "confirmed.db"
MOST_ROWS = 4_000_000  # Then the oldest go. A charge takes about 2 KB.
_MOST_UNSAVED = 50_000
_DISK_PATIENCE_S = 1.0
_ROWS_AT_ONCE, _PAUSE_S = 256, 0.25  # so that new writes keep most of our share of the ledger
_AGAIN_S = (2.0, 60.0)  # at first, and at most
_ERASED_AT_ONCE = 10_000
_SUM_BYTES = 8

# Ledgers are numbered as we meet them. A row bears the number of the last that held it.
_SCHEMA = """
create table ledgers (number integer primary key, name blob not null);
create table kept (key text unique, value blob not null, epoch integer, ledger integer);
create index by_epoch on kept (epoch);
create index by_ledger on kept (ledger);
"""
_SETTINGS = "pragma synchronous = full; pragma secure_delete = on;"
_KEEP = """insert into kept values (?, ?, ?, ?)
on conflict (key) do update set value = excluded.value, ledger = excluded.ledger"""
_OWED = """select key, value, ledger, rowid from kept where (ledger, rowid) < (?, ?)
order by ledger desc, rowid desc limit ?"""

Rows = Mapping[str, bytes]
"""Tokens' records, or draws, under names that begin with their keys in the ledger."""

Resend = Callable[[Rows], Awaitable[Collection[str]]]
"""Returns the keys that the ledger now holds, or never can. It may raise `Unavailable`."""

_Place = tuple[int, int]  # a row's ledger, and its age


class NoCopybook(Event):
    """Until the disk is mended, a restore from a backup alone could lose our latest writes."""

    is_damaged: bool  # Then the file is begun anew.


class Resent(Event):
    """After one round of all that was owed to a new ledger."""

    settled: int
    still_owed: int


class Copybook:
    def __init__(self, folder: Path, ledger: bytes, resend: Resend) -> None:
        self._file, self._resend = _File(folder / FILE, ledger), resend
        self._unsaved: dict[str, bytes] = {}
        self._next_sync = asyncio.Event()
        self._saving: asyncio.Task[None] | None = None
        self.may_owe = True

    async def keep(self, rows: Rows) -> None:
        """They are synced when it returns, unless the disk fails or hangs. Callers share syncs."""
        if len(self._unsaved) < _MOST_UNSAVED:
            self._unsaved |= rows
        if self._unsaved and (not self._saving or self._saving.done()):
            self._saving = asyncio.create_task(self._save())
        if rows:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_DISK_PATIENCE_S):
                    await self._next_sync.wait()

    async def settle(self, keys: Collection[str]) -> None:
        """All whose keys begin with these, before anything else is written under them. It may
        raise `Unavailable`."""
        owed: Rows = {}
        with contextlib.suppress(OSError):  # or a timeout, which is one
            async with asyncio.timeout(_DISK_PATIENCE_S):
                if self.may_owe and keys:
                    owed = await asyncio.to_thread(self._file.owed_among, keys)
        for some in in_parts(owed.items(), _ROWS_AT_ONCE):
            await self._send(some)

    async def run(self, roster: Callable[[], Roster]) -> None:
        pause_s, longest_s = _AGAIN_S
        with contextlib.closing(self._file):
            while True:
                with contextlib.suppress(Unavailable, OSError):
                    if self.may_owe:
                        await self._send_all()
                    await asyncio.to_thread(self._file.erase_below, _first_needed(roster()))
                await self.keep({})
                await asyncio.sleep(pause_s if self.may_owe else longest_s)
                pause_s = min(2 * pause_s, longest_s)

    async def _send_all(self) -> None:
        """The newest first, since a backup has the oldest."""
        place, settled, seen = None, 0, 0
        while page := await asyncio.to_thread(self._file.owed_before, place):
            rows, place = page
            while (count := await self._try_to_send(rows)) is None:  # noqa: ASYNC110 (an outage)
                await asyncio.sleep(_AGAIN_S[0])
            settled, seen = settled + count, seen + len(rows)
            await asyncio.sleep(_PAUSE_S)
        if seen:
            log(Resent(settled, seen - settled))
        self.may_owe = settled < seen

    async def _try_to_send(self, rows: Rows) -> int | None:
        """None in an outage. But rows that are denied must not hold up the older ones."""
        try:
            return await self._send(rows)
        except Unavailable as error:
            return 0 if isinstance(error, Denied) and error.reason is Reason.NO_RIGHT else None

    async def _send(self, rows: Rows) -> int:
        settled = await self._resend(rows)
        with contextlib.suppress(OSError):  # After a restart they are only sent once more.
            await asyncio.to_thread(self._file.note_held, settled)
        return len(settled)

    async def _save(self) -> None:
        while self._unsaved:
            rows, self._unsaved = self._unsaved, {}
            synced, self._next_sync = self._next_sync, asyncio.Event()
            try:
                await asyncio.to_thread(self._file.put, rows)
            except OSError:
                self._unsaved = dict(islice((rows | self._unsaved).items(), _MOST_UNSAVED))
                self._next_sync.set()
                self._next_sync = asyncio.Event()
                return
            finally:
                synced.set()


def _first_needed(roster: Roster) -> int:
    """A record can take tickets and counts for a key's life after its retirement. And an amendment
    retires several keys at once, whose last rows no backup has yet. So a new key must age first."""
    publication = roster.listing.publication
    age_s = roster.listing.starts_at_s - publication.token_key_since_s
    has_aged = publication.token_keys and 2 * age_s >= roster.config.rules.token_key_s
    return publication.token_key_floor - 1 if has_aged else 0


def _sealed(key: str, value: bytes) -> bytes:
    return digest("copybook", key.encode(), value)[:_SUM_BYTES] + value


def _sound(found: Iterable[tuple[object, object]]) -> Rows:
    """SQLite has no checksums, and one bad bit can even change a column's type."""
    rows = {}
    for key, stored in found:
        if isinstance(key, bytes) and isinstance(stored, bytes):
            name, value = key.decode(errors="replace"), stored[_SUM_BYTES:]
            if stored == _sealed(name, value):
                rows[name] = value
    return rows


class _File:
    """Any thread may call it. Each method may raise `OSError`, and has then changed nothing."""

    def __init__(self, path: Path, ledger: bytes) -> None:
        self._path, self._ledger, self._number = path, ledger, 0
        self._database: sqlite3.Connection | None = None
        self._turn, self._is_failing = threading.Lock(), False

    def close(self) -> None:
        """Unless it is in use, as when the disk hangs."""
        if self._turn.acquire(blocking=False):
            self._close()
            self._turn.release()

    def put(self, rows: Rows) -> None:
        """In the order of their keys, so that the file does not tell who came first in a batch."""
        with self._transaction() as database:
            numbered = (
                (key, _sealed(key, rows[key]), TokenId.from_key(key).epoch) for key in sorted(rows)
            )
            database.executemany(_KEEP, ((*row, self._number) for row in numbered))
            oldest = "(select max(rowid) from kept) - ?"
            database.execute(f"delete from kept where rowid <= {oldest}", [MOST_ROWS])
        self._is_failing = False

    def owed_among(self, keys: Iterable[str]) -> Rows:
        with self._transaction() as database:
            query = (
                "select key, value from kept where key >= ?1 and key < ?1 || '~' and +ledger < ?2"
            )
            return _sound(row for it in keys for row in database.execute(query, (it, self._number)))

    def owed_before(self, place: _Place | None) -> tuple[Rows, _Place] | None:
        with self._transaction() as database:
            ledger, age = place or (self._number, 0)
            found = database.execute(_OWED, (ledger, age, _ROWS_AT_ONCE)).fetchall()
        return (_sound(row[:2] for row in found), found[-1][2:]) if found else None

    def note_held(self, keys: Iterable[str]) -> None:
        with self._transaction() as database:
            held = ((self._number, key) for key in keys)
            database.executemany("update kept set ledger = ? where key = ?", held)

    def erase_below(self, epoch: int) -> None:
        with self._transaction() as database:
            some = "select rowid from kept where epoch < ? limit ?"
            database.execute(f"delete from kept where rowid in ({some})", (epoch, _ERASED_AT_ONCE))

    @contextlib.contextmanager
    def _transaction(self) -> Iterator[sqlite3.Connection]:
        with self._turn:
            try:
                with verdicts():
                    database = self._database or self._open()
                    database.execute("begin")
                    yield database
                    database.execute("commit")
            except (Damaged, OSError) as error:
                self._close()
                if (is_damaged := isinstance(error, Damaged)) or not self._is_failing:
                    log(NoCopybook(is_damaged))
                self._is_failing = True
                for suffix in ("-wal", "-shm", "") if is_damaged else ():
                    self._path.with_name(FILE + suffix).unlink(missing_ok=True)
                raise OSError("the copybook cannot be used") from None

    def _open(self) -> sqlite3.Connection:
        self._path.touch(mode=0o600)
        self._database = database = open_database(self._path, _SCHEMA, _SETTINGS)
        query = "select number, name from ledgers order by number desc limit 1"
        self._number, name = database.execute(query).fetchone() or (0, None)
        if name != self._ledger:
            self._number += 1
            database.execute("insert into ledgers values (?, ?)", (self._number, self._ledger))
        return database

    def _close(self) -> None:
        if self._database:
            self._database.close()
            self._database = None
