"""An SQLite file, and which of its errors mean damage. Any other raises `OSError`.

There is one connection, since before version 3.51.3 two can corrupt a database between them.
"""

import contextlib
import sqlite3
import threading
from collections.abc import Iterator
from pathlib import Path

from blindpair.ledger.books.checkpoint import Damaged

_VERDICTS = {sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_CONSTRAINT}
_UNREADABLE = {sqlite3.SQLITE_IOERR_READ, sqlite3.SQLITE_IOERR_CORRUPTFS}
_SETTINGS = """
pragma journal_mode = wal; pragma synchronous = normal; pragma secure_delete = fast;
pragma journal_size_limit = 67108864;
"""
_WRITE_VERSION = 18  # its place in the file. SQLite only reads a file in which that is above 2.


class Database:
    """Any thread may use it, inside `held`."""

    def __init__(self, path: Path | str, schema: str) -> None:
        self._lock = threading.RLock()
        with contextlib.suppress(FileNotFoundError), Path(path).open("rb") as file:
            if file.read(_WRITE_VERSION + 1)[_WRITE_VERSION:] > b"\2":
                raise Damaged("SQLite would only read the file")
        with self._judging(sqlite3.SQLITE_ERROR):  # No caller has a say in these statements.
            self._db = _opened(path, _SETTINGS + schema)
            with contextlib.closing(_opened(":memory:", schema)) as fresh:
                if _schema_of(self._db) != _schema_of(fresh):
                    raise Damaged("the tables are not those that were made")

    def close(self) -> None:
        with self.held():
            self._db.close()

    @contextlib.contextmanager
    def held(self) -> Iterator[sqlite3.Connection]:
        with self._lock, self._judging():
            yield self._db

    @contextlib.contextmanager
    def _judging(self, *also: int) -> Iterator[None]:
        try:
            yield
        except sqlite3.DatabaseError as error:
            code = getattr(error, "sqlite_errorcode", 0)
            is_damage = code & 0xFF in (*_VERDICTS, *also) or code in _UNREADABLE
            raise (Damaged if is_damage else OSError)(f"SQLite says: {error}") from None
        except UnicodeDecodeError:
            if not also:
                raise
            raise Damaged("SQLite's complaint quotes a damaged name") from None


def _opened(path: Path | str, script: str) -> sqlite3.Connection:
    db = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
    db.text_factory = bytes
    db.executescript(script)
    return db


def _schema_of(db: sqlite3.Connection) -> list[object]:
    return db.execute("select type, name, tbl_name, sql from sqlite_schema order by 2").fetchall()
