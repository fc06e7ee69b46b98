"""The office's daily backups: where they go, which are kept, and how old the last good one is."""

import contextlib
import time
from collections.abc import Iterator
from datetime import UTC, date, datetime
from pathlib import Path

from blindpair.base.errors import BadInput, Unavailable
from blindpair.ledger.audit import contradictions_in
from blindpair.ledger.backup import read_checkpoint
from blindpair.ledger.books import Terms, hash_of
from blindpair.ledger.calls import payload
from blindpair.ledger.restoring import Restore
from blindpair.net.folder import Folder, read_file, scratch_folder, write_if_room
from blindpair.ops import new_ledger
from blindpair.ops.backups import Backup, previous_of, writing
from blindpair.protocol.config import Config

FOLDER = "backups"
MOST_AGE_S = 2 * 86400  # so that one run may fail
DAYS_KEPT, WEEKS_KEPT = 7, 5  # A theft may be noticed late, and needs a backup from before it.
_LAST_FILE, _UPGRADE_FILE = "last-backup", "upgraded-at"
_DAILY = "????-??-??.backup"


def todays_file(office: Path) -> Path:
    return Folder(office / FOLDER).path / f"{datetime.now(UTC).date()}.backup"


def check(file: Path, config: Config) -> Backup:
    """Reads it back from the disk, and restores it into books that are then thrown away."""
    backup, terms = Backup(file), Terms(b"")
    with scratch_folder(file.with_name(".check")) as folder:
        with writing(rows := folder / new_ledger.RESTORED_FILE) as draft:
            Restore([backup]).write(draft)
        with new_ledger.restored(rows, folder, config, terms) as first:
            made = ((key, payload(it)) for key, _, it in read_checkpoint(first, hash_of(first)))
            flaws = backup.flaws or contradictions_in(made)
    if flaws:
        raise Unavailable(f"the accounts are not sound: {'; '.join(flaws)}")
    return backup


def thin_out(newest: Backup) -> None:
    """Keeps the last few, and the first of each of the last few weeks. They are counted and not
    dated, so that a long stop or a wrong clock deletes no more than any other day does."""
    days = sorted(_days(folder := newest.path.parent))
    firsts = {day.isocalendar()[:2]: day for day in reversed(days)}
    kept = {*days[-DAYS_KEPT:], *sorted(firsts.values())[-WEEKS_KEPT:]}
    for own in (folder / f"{day}.backup" for day in set(days) - kept):
        for file in (previous_of(own), own):
            if file != newest.path and newest.makes_needless(file):
                file.unlink()


def note(office: Path, taken_at_s: int, daily: Path | None = None) -> None:
    """A backup under any other name may be carried off, so only a `daily` one is looked for."""
    found = f" {daily.name} {daily.stat().st_size}" if daily else ""
    write_if_room(office / _LAST_FILE, f"{taken_at_s}{found}".encode())


def last_at_s(office: Path) -> int | None:
    """If the last one is gone, or cut short, that of the latest that is left."""
    with contextlib.suppress(BadInput, ValueError, OSError):
        taken_at_s, *daily = read_file(office / _LAST_FILE).decode().split()
        files = {it.name: it.stat() for it in (office / FOLDER).glob(_DAILY) if it.is_file()}
        if not daily or ((last := files.pop(daily[0], None)) and last.st_size == int(daily[-1])):
            return int(taken_at_s)
        return int(max(each.st_mtime for each in files.values()))
    return None


def note_upgrade(office: Path) -> None:
    write_if_room(office / _UPGRADE_FILE, str(int(time.time())).encode())


def noted_since_s(office: Path, founded_at_s: int) -> int:
    """Releases up to 0.6.0 noted no backup. One that was noted and is lost is missed at once."""
    if (office / _LAST_FILE).exists():
        return 0
    with contextlib.suppress(BadInput, ValueError):
        return int(read_file(office / _UPGRADE_FILE))
    return founded_at_s


def _days(folder: Path) -> Iterator[date]:
    for file in folder.glob(_DAILY):
        with contextlib.suppress(ValueError):
            yield date.fromisoformat(file.stem)
