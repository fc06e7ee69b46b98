"""Copies of a ledger that are small enough to hold in memory."""

from blindpair.ledger import records
from blindpair.ledger.backup import copy_ledger
from blindpair.ledger.restoring import Restore
from blindpair.ledger.store import Store


async def copy_of(store: Store) -> dict[str, bytes]:
    await copy_ledger(store, values := dict[str, bytes]())
    return values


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
