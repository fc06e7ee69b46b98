"""Copies of a ledger that are small enough to hold in memory."""

import tempfile
from pathlib import Path

from blindpair.ledger import backup, records
from blindpair.ledger.calls import ATTEMPT_ID_BYTES
from blindpair.ledger.restoring import Restore
from blindpair.ledger.store import Store


async def listed_rows(store: Store) -> backup.Rows:
    """What `backup.fetch_rows` gives, without its wait for a checkpoint, and also on paper."""
    entries = await store.list("", page_timeout_s=20)
    rows = [(key, it.version, bytes(ATTEMPT_ID_BYTES) + it.value) for key, it in entries.items()]
    return lambda: rows


async def copy_of(store: Store) -> dict[str, bytes]:
    backup.copy_rows(await listed_rows(store), values := dict[str, bytes]())
    return values


async def fetched_copy_of(store: Store) -> dict[str, bytes]:
    """As the office takes it."""
    with tempfile.TemporaryDirectory() as folder:
        rows = await backup.fetch_rows(store, Path(folder, "rows"))
        backup.copy_rows(rows, values := dict[str, bytes]())
    return values


async def add_up(store: Store) -> backup.Sums:
    return backup.add_up(await listed_rows(store))


async def read(store: Store, *prefixes: str) -> dict[str, bytes]:
    parts = [await store.list(prefix, page_timeout_s=20) for prefix in prefixes]
    return {key: entry.value for part in parts for key, entry in part.items()}


def rows_of(restore: Restore, known_floor: int = 0) -> dict[str, bytes]:
    restore.write(rows := dict[str, bytes](), known_floor)
    return rows


def first_rows(restore: Restore) -> list[tuple[str, int, bytes]]:
    """For a `LocalLedger` that starts from it."""
    return [(key, 1, bytes(8) + value) for key, value in rows_of(restore).items()]


async def put_back(store: Store, restore: Restore, known_floor: int = 0) -> None:
    """Into an empty store that may write anything. It saves founding seven seats for each restore.

    The books fold by themselves, so the floor comes last.
    """
    rows = rows_of(restore, known_floor)
    floor = rows.pop(records.FLOOR)
    await store.overwrite(rows | {records.FLOOR: floor})
