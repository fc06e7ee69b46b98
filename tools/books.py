"""Reads a seat's books from its disk, with none of Blindpair's code for the ledger.

The books keep each replaced row for some minutes. So a look every second misses no write.
"""

import contextlib
import shutil
import sqlite3
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import msgspec

ACCOUNTS = "accounts/"
_UNJUDGED = ("accounts/batch", "accounts/grant/", "accounts/overdrawn")
_WRITES_ID_BYTES = 8
_LOG_HEADER_BYTES = 32  # SQLite changes these whenever it starts its log afresh.
_ROWS = """
select key, version, stored, null from rows where key >= :first and key < :end union all
select key, version, stored, died from past where key >= :first and key < :end
"""

Write = tuple[int, str]  # its revision and key


def is_judged(key: str) -> bool:
    return key.startswith(ACCOUNTS) and not key.startswith(_UNJUDGED)


def decoded(stored: bytes | None) -> object:
    """By docs/protocol/ledger.md alone. What cannot be read counts as having vanished."""
    try:
        return _in_hex(msgspec.msgpack.decode((stored or b"")[_WRITES_ID_BYTES:]))
    except (ValueError, msgspec.DecodeError):
        return None


def _in_hex(value: object) -> object:
    if isinstance(value, list):
        return [_in_hex(each) for each in value]
    if isinstance(value, dict):
        return {str(key): _in_hex(each) for key, each in value.items()}
    return value.hex() if isinstance(value, bytes) else value


class Reader:
    def __init__(self, seat_folder: Path) -> None:
        self._folder = seat_folder / "disk" / "books"
        self._told: dict[str, dict[Write, bytes | None]] = defaultdict(dict)  # by ledger

    def look(self) -> Iterator[dict[str, object]]:
        """The writes that are news. Books that are damaged, or being replaced, give none."""
        with contextlib.suppress(OSError, sqlite3.Error):
            for file in self._folder.glob("*.db"):
                revision, writes = _read(file)
                told = self._told[file.stem]
                news = [
                    [version, key.removeprefix(ACCOUNTS), decoded(stored)]
                    for (version, key), stored in sorted(writes.items())
                    if told.get((version, key), b"") != stored
                ]
                told |= writes
                yield {"ledger": file.stem, "revision": revision, "writes": news}


def _read(file: Path) -> tuple[int, dict[Write, bytes | None]]:
    """From a copy, since a second connection would hold the seat up, and leave files behind."""
    with tempfile.TemporaryDirectory() as folder:
        copy, header = Path(folder, "books.db"), _log_of(file, _LOG_HEADER_BYTES)
        shutil.copyfile(file, copy)
        # Whatever changed in the file meanwhile is in the log, unless that has begun afresh.
        Path(f"{copy}-wal").write_bytes(_log_of(file))
        if header != _log_of(file, _LOG_HEADER_BYTES):
            raise OSError("the copy may be torn")
        with contextlib.closing(sqlite3.connect(copy)) as books:
            state = books.execute("select state from state").fetchone()
            rows = books.execute(_ROWS, {"first": b"accounts/", "end": b"accounts0"}).fetchall()
    if not state:
        raise OSError("the books are being filled")
    (_height, _block, revision, *_), *_ = msgspec.msgpack.decode(state[0])
    judged = [(key.decode(), *rest) for key, *rest in rows if is_judged(key.decode())]
    deleted: dict[Write, bytes | None] = {(died, key): None for key, _, _, died in judged if died}
    return revision, deleted | {(version, key): stored for key, version, stored, _ in judged}


def _log_of(file: Path, most_bytes: int = -1) -> bytes:
    with contextlib.suppress(FileNotFoundError), Path(f"{file}-wal").open("rb") as log:
        return log.read(most_bytes)
    return b""
