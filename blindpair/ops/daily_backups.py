"""The office's daily backups: where they go, which are kept, and how old the last good one is."""

import contextlib
from collections.abc import Iterator
from datetime import UTC, date, datetime
from itertools import islice
from pathlib import Path

from blindpair.base.errors import BadInput, Unavailable
from blindpair.ledger import records
from blindpair.ledger.audit import read_audit
from blindpair.ledger.backup import read_checkpoint
from blindpair.ledger.books import Terms, hash_of
from blindpair.ledger.calls import payload
from blindpair.ledger.restoring import Restore
from blindpair.net.folder import Folder, read_file, scratch_folder, write_if_room
from blindpair.ops import new_ledger
from blindpair.ops.backups import Backup, writing
from blindpair.protocol.config import Config

FOLDER = "backups"
MOST_AGE_S = 2 * 86400  # so that one run may fail
DAYS_KEPT, WEEKS_KEPT = 7, 5  # A theft may be noticed late, and needs a backup from before it.
_LAST_FILE = "last-backup"
_MANY = (records.TOKENS, records.STUBS)
_ROWS_AT_ONCE = 8000


def todays_file(office: Path) -> Path:
    return Folder(office / FOLDER).path / f"{datetime.now(UTC).date()}.backup"


def check(file: Path, config: Config) -> Backup:
    """Reads it back from the disk, and restores it into books that are then thrown away."""
    backup, terms = Backup(file), Terms(b"")
    with scratch_folder(file.with_name(".check")) as folder:
        with writing(rows := folder / new_ledger.RESTORED_FILE) as draft:
            Restore([backup]).write(draft)
        with new_ledger.restored(rows, folder, config, terms) as first:
            flaws = _flaws(read_checkpoint(first, hash_of(first)))
    if flaws:
        raise Unavailable(
            f"{file} is saved, but would not restore to sound accounts: {'; '.join(flaws)}. "
            "No earlier backup was deleted. See docs/guides/runbook.md"
        )
    return backup


def _flaws(rows: Iterator[tuple[str, int, bytes]]) -> list[str]:
    """Millions of tokens' records do not fit in memory, so each part is only read."""
    accounts, is_spoilt = dict[str, bytes](), False
    while part := {key: payload(stored) for key, _, stored in islice(rows, _ROWS_AT_ONCE)}:
        many = {key: it for key, it in part.items() if key.startswith(_MANY)}
        is_spoilt |= bool(read_audit(0, many).spoilt)
        accounts |= {key: it for key, it in part.items() if key not in many}
    return (
        read_audit(0, accounts).contradictions() + ["a token's record cannot be read"] * is_spoilt
    )


def thin_out(newest: Backup) -> None:
    """Keeps the last few, and the first of each of the last few weeks. They are counted and not
    dated, so that a long stop or a wrong clock deletes no more than any other day does."""
    days = sorted(_days(newest.path.parent))
    firsts = {day.isocalendar()[:2]: day for day in reversed(days)}
    kept = {*days[-DAYS_KEPT:], *sorted(firsts.values())[-WEEKS_KEPT:]}
    for day in set(days) - kept:
        for file in newest.path.parent.glob(f"{day}.backup*"):
            # One with a grant that the newest lacks is of another ledger, and may be its last copy.
            with contextlib.suppress(BadInput):
                if file != newest.path and Backup(file).grants <= newest.grants:
                    file.unlink()


def note(office: Path, taken_at_s: int) -> None:
    write_if_room(office / _LAST_FILE, str(taken_at_s).encode())


def last_at_s(office: Path) -> int | None:
    with contextlib.suppress(BadInput, ValueError):
        return int(read_file(office / _LAST_FILE))
    return None


def _days(folder: Path) -> Iterator[date]:
    for file in folder.glob("????-??-??.backup"):
        with contextlib.suppress(ValueError):
            yield date.fromisoformat(file.stem)
