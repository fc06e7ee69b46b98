"""SQLite files that say when they are damaged.

Give each file one connection, since before version 3.51.3 two can corrupt it between them.
"""

import contextlib
import sqlite3
from collections.abc import Collection, Iterator
from pathlib import Path

from blindpair.base.errors import BlindpairError

_DAMAGE = {sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_CONSTRAINT}
_UNREADABLE = {sqlite3.SQLITE_IOERR_READ, sqlite3.SQLITE_IOERR_CORRUPTFS}  # The second is for EIO.
_BAD_HEADER = {sqlite3.SQLITE_ERROR, sqlite3.SQLITE_READONLY}  # Later, these would be our own bugs.


class Damaged(BlindpairError):
    """A checksum, a hash or SQLite itself says that a file is not as it was written."""


def open_database(path: Path | str, schema: str, settings: str = "") -> sqlite3.Connection:
    """In write-ahead mode, with no transaction open. Any one thread at a time may use it."""
    with verdicts(_BAD_HEADER), contextlib.ExitStack() as on_failure:
        database = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
        on_failure.callback(database.close)
        database.text_factory = bytes
        database.executescript(f"pragma journal_mode = wal; {settings}")
        if not _schema_of(database):
            database.executescript(f"begin; {schema} commit;")
        with contextlib.closing(sqlite3.connect(":memory:")) as model:
            model.text_factory = bytes
            model.executescript(schema)
            if _schema_of(database) != _schema_of(model):
                raise Damaged("a database does not have its tables")
        with contextlib.suppress(OSError), verdicts(_BAD_HEADER):  # A full disk is no damage.
            database.execute("pragma user_version = 0")  # Its header may forbid writing.
        on_failure.pop_all()
    return database


@contextlib.contextmanager
def verdicts(also: Collection[int] = ()) -> Iterator[None]:
    """SQLite's errors become `Damaged`, or else `OSError`, as for a disk that is full."""
    try:
        yield
    except UnicodeDecodeError:  # SQLite's complaint has quoted a damaged schema.
        raise Damaged("a database does not have its tables") from None
    except sqlite3.DatabaseError as error:
        code = getattr(error, "sqlite_errorcode", 0)
        is_damage = code in _UNREADABLE or code & 0xFF in {*_DAMAGE, *also}
        raise (Damaged if is_damage else OSError)(f"SQLite says: {error}") from None


def _schema_of(database: sqlite3.Connection) -> list[tuple[bytes, ...]]:
    return database.execute("select type, name, tbl_name, sql from sqlite_master").fetchall()
