"""Rows on disk, for a restore. A ledger may have many millions, and the office any computer."""

import contextlib
import sqlite3
import weakref
from collections.abc import Iterable, Iterator, Mapping
from itertools import islice

from blindpair.base.errors import Unavailable

Row = tuple[str, bytes]
_ROWS_AT_ONCE = 4000


def in_parts(rows: Iterable[Row], most: int = _ROWS_AT_ONCE) -> Iterator[dict[str, bytes]]:
    left = iter(rows)
    return iter(lambda: dict(islice(left, most)), {})


class Pile:
    """Its file has no name, so not even a kill leaves it behind."""

    def __init__(self, rows: Iterable[Row] = ()) -> None:
        self._database = sqlite3.connect("", check_same_thread=False)
        weakref.finalize(self, self._database.close)
        self._run("pragma journal_mode = off")
        self._run("create table rows (key text primary key, value blob not null)")
        with _room():
            self._database.executemany("replace into rows values (?, ?)", rows)

    def get(self, key: str) -> bytes | None:
        found = self._run("select value from rows where key = ?", key)
        return found[0][0] if found else None

    def put(self, key: str, value: bytes | None) -> None:
        if value is None:
            self._run("delete from rows where key = ?", key)
        else:
            self._run("replace into rows values (?, ?)", key, value)

    def under(self, *prefixes: str) -> Iterator[Row]:
        """In the order of their keys. The pile may be changed meanwhile."""
        query = "select key, value from rows where key >= ? and key < ? order by key limit ?"
        for prefix in prefixes:
            first = prefix
            while page := self._run(query, first, prefix + "\U0010ffff", _ROWS_AT_ONCE):
                yield from page
                first = page[-1][0] + "\0"

    def _run(self, query: str, *arguments: object) -> list[tuple]:  # type: ignore[type-arg]
        with _room():
            return self._database.execute(query, arguments).fetchall()


@contextlib.contextmanager
def _room() -> Iterator[None]:
    try:
        yield
    except sqlite3.OperationalError as error:
        raise Unavailable(
            f"cannot keep the ledger's rows in a temporary file: {error}. "
            "Set TMPDIR to a folder with room for three copies of the ledger"
        ) from None


class AsValues:
    """For the rules that are written for the books' rows."""

    def __init__(self, rows: Pile) -> None:
        self._rows = rows

    def value(self, key: str) -> bytes | None:
        return self._rows.get(key)

    def put(self, values: Mapping[str, bytes | None]) -> None:
        for key, value in values.items():
            self._rows.put(key, value)
