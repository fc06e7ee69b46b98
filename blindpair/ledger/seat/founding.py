"""Gives a folder a ledger's first checkpoint: at a founding, an upgrade or a restore."""

import contextlib
import os
import shutil
from pathlib import Path

from blindpair.base.errors import BadInput
from blindpair.ledger.agreement.messages import Saved
from blindpair.ledger.seat.checkpoints import describe, shelve
from blindpair.ledger.seat.disk import Disk, Part, alone_in
from blindpair.ledger.seat.journal import Journal
from blindpair.ledger.succession import SEATS_FILE, Succession
from blindpair.net.folder import Folder, sync_folder


def seat_key(folder: Path) -> bytes:
    """For the configuration. The private key is made on first use, and never leaves the folder."""
    return Folder(folder).signer().public


def is_seated(folder: Path) -> bool:
    """As far as its own seat has heard. The seats change only some time after the configuration."""
    with contextlib.suppress(BadInput, OSError):
        keys = Succession.read(folder).keys
        return seat_key(folder) in keys
    return False


def succession_from(first: Path) -> Succession:
    """What a caller, or a seat that joins later, must `save` in its folder."""
    return Succession(describe(first)[0])


def found_seat(folder: Path, first: Path) -> None:
    """A founder's disk counts as whole without asking anybody, so this works once for each ledger.

    It can be repeated after a kill, since the seat cannot run before its last step. An earlier
    ledger's disk is kept beside the new one.
    """
    checkpoint, hashes = describe(first)
    with alone_in(folder):
        if (folder / SEATS_FILE).exists() and Succession.read(folder).ledger == checkpoint.hash:
            raise BadInput("this seat has been founded already; an empty disk refills by itself")
        disk = Disk(folder)
        (folder / SEATS_FILE).unlink(missing_ok=True)
        disk.give_up()
        disk.fork_file.unlink(missing_ok=True)
        sync_folder(folder)
        disk.prepare()
        with shutil.copyfile(first, disk.copy).open("rb") as copy:
            os.fsync(copy.fileno())
        shelve(disk.copy, checkpoint, hashes)
        with contextlib.closing(Journal(disk.path(Part.JOURNAL), checkpoint)) as journal:
            journal.save(Saved(is_whole=True))
        for file in disk.path(Part.JOURNAL).iterdir():
            with file.open("rb") as opened:
                os.fsync(opened.fileno())
        sync_folder(disk.path(Part.JOURNAL))
        Succession(checkpoint).save(folder)
