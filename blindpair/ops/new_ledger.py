"""The folder from which a restored or upgraded ledger starts. It travels beside the bundle.

It has either the restored rows, or the upgrade's amendment with the old replicas' exports. Each
seat makes the first checkpoint from it by itself, so the office can add nothing: no seat, no member
and no token key, and in an upgrade no row either.
"""

import contextlib
import os
import shutil
from collections.abc import Iterator, Sequence
from pathlib import Path

from blindpair.base.errors import BadInput, PeerFault
from blindpair.ledger.books import Terms, first_checkpoint
from blindpair.ledger.calls import ATTEMPT_ID_BYTES, MAX_KEY_BYTES
from blindpair.ledger.etcd import exports
from blindpair.ledger.etcd.exports import Export
from blindpair.ledger.founding import SCRATCH
from blindpair.net.folder import Folder, scratch_folder, sync_folder
from blindpair.ops import amendments, review
from blindpair.ops.amendments import Amendment
from blindpair.ops.backups import Backup
from blindpair.protocol.amendments import lineage, open_to_amend
from blindpair.protocol.config import Config

FOLDER = "new-ledger"
RESTORED_FILE = "restored"
_START = "last-restored"  # in the office's folder, and then the ledger's number, if any
_AMENDMENT_FILE = "amendment"


def emptied(office: Path) -> Path:
    shutil.rmtree(office / FOLDER, ignore_errors=True)
    return Folder(office / FOLDER).path


def keep_start(office: Path, ledger_number: int) -> None:
    """The rows that a restored ledger began with. A late salvage is merged by them."""
    with contextlib.suppress(FileNotFoundError):
        (office / FOLDER / RESTORED_FILE).replace(office / f"{_START}-{ledger_number}")


def starts(office: Path) -> Iterator[Backup]:
    """A merge that needs one which is damaged is refused."""
    for file in sorted(office.glob(f"{_START}*")):
        with contextlib.suppress(BadInput):
            yield Backup(file)


@contextlib.contextmanager
def restored(file: Path, scratch: Path, config: Config, terms: Terms) -> Iterator[Path]:
    """The first checkpoint of a ledger with the rows of that backup."""
    backup = Backup(file)
    held = (it for it in backup.items() if it[0].isascii() and len(it[0]) <= MAX_KEY_BYTES)
    rows = ((key, 1, bytes(ATTEMPT_ID_BYTES) + value) for key, value in held)
    with scratch_folder(scratch / SCRATCH) as folder:
        first_checkpoint(first := folder / "first", config, terms, rows, 1, backup.taken_at_s)
        yield first


def gather_upgrade(office: Path, amendment: Amendment, files: Sequence[Path]) -> Path:
    folder = emptied(office)
    amendments.write(folder / _AMENDMENT_FILE, amendment)
    for at, file in enumerate(files):
        shutil.copyfile(file, folder / f"{at}{exports.SUFFIX}")
    for file in folder.iterdir():
        with file.open("rb") as written:
            os.fsync(written.fileno())
    sync_folder(folder)
    return folder


def earlier_config(amendment: Amendment, known: Config) -> Config:
    """The last of the earlier release, which names the groups that may vouch."""
    with contextlib.suppress(PeerFault):
        earlier = open_to_amend(known, amendment.earlier)
        if earlier.awaits_upgrade:
            return earlier
    raise BadInput("that amendment does not upgrade this federation")


@contextlib.contextmanager
def upgraded(folder: Path, scratch: Path, config: Config, terms: Terms) -> Iterator[Path]:
    """The first checkpoint of the ledger that follows etcd. It keeps every version, and goes on
    from the last revision, since the log's places and the issuers' codes go by them."""
    earlier = earlier_config(amendments.read(folder / _AMENDMENT_FILE), config)
    if lineage(earlier) != config.previous:
        raise BadInput(f"{folder} is not of the upgrade that the groups signed")
    given = [Export(file, earlier) for file in sorted(folder.glob(f"*{exports.SUFFIX}"))]
    rows, revision = exports.first_rows(given, len(earlier.replicas))
    proposed_at_s = config.expires_at_s - review.LIFETIME_S
    with scratch_folder(scratch / SCRATCH) as draft:
        first = draft / "first"
        first_checkpoint(first, config, terms, rows, revision, max(0, proposed_at_s))
        yield first
