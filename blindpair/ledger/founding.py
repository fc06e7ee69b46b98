"""What the founder of a federation, and later its operators, put in the ledger's folders."""

import contextlib
import shutil
import time
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput
from blindpair.base.signing import Signer
from blindpair.ledger.books import Terms, first_checkpoint
from blindpair.ledger.credentials import (
    CONFIG_FILE,
    OFFICE,
    Authority,
    Credentials,
    consent,
    holder_in,
)
from blindpair.ledger.etcd import replica
from blindpair.ledger.seat.disk import Disk, Part, alone_in
from blindpair.ledger.seat.founding import found_seat, succession_from
from blindpair.ledger.succession import SEATS_FILE, Succession
from blindpair.net.folder import read_file, scratch_folder, sync_folder, write_atomically
from blindpair.protocol.config import Config, Replica

SCRATCH = ".first-checkpoint"
_FORMER = "former-"  # then "disk-", or "replica-" for one of an earlier release
_BEFORE_UPGRADE = "replica-before-upgrade"
_SUPERSEDED_FILE = "superseded"


@contextlib.contextmanager
def empty_ledger(scratch: Path, genesis: Config, terms: Terms) -> Iterator[Path]:
    """The file of its first checkpoint. That follows from the arguments alone, so each founder
    makes it for itself, and the office can put nothing in it."""
    with scratch_folder(scratch / SCRATCH) as folder:
        first_checkpoint(first := folder / "first", genesis, terms, revision=1)
        yield first


def ledger_in(folder: Path) -> bytes | None:
    """The name of the ledger that a seat's or a caller's folder is set up for, if any."""
    with contextlib.suppress(BadInput):
        return Succession.read(folder).ledger
    return None


def follow(folder: Path, succession: Succession) -> None:
    """Give a folder that list of the seats, unless it has one of this ledger that is as late."""
    with contextlib.suppress(BadInput):
        own = Succession.read(folder)
        if own.ledger == succession.ledger and own.seats.version >= succession.seats.version:
            return
    succession.save(folder)


def found_seats(
    office: Path,
    folders: Sequence[Path],
    genesis: Config,
    groups: Mapping[str, Signer],
    terms: Terms | None = None,
) -> None:
    """All in one place, as for a local network. `office` keeps the authority's keys."""
    authority = Authority(office)
    authority.admit_client(office, OFFICE)
    for folder, seat in zip(folders, genesis.replicas, strict=True):
        equip_seat(authority, folder, seat, genesis, groups[seat.operator])
    terms = replace(terms or Terms(b""), authorities=authority.pem)
    with empty_ledger(office, genesis, terms) as first:
        succession_from(first).save(office)
        for folder in folders:
            found_seat(folder, first)


def equip_seat(
    authority: Authority, folder: Path, seat: Replica, config: Config, group: Signer
) -> None:
    """Its certificate is for its group, which reads the ledger and the seats' standings with it."""
    holder = holder_in(config, "ledger", seat.operator, seat.client.encode())
    key = Credentials(folder).public_key()
    signature = consent(group, "ledger", key)
    Credentials(folder).install(authority.certify_replica(key, holder, signature))
    write_atomically(folder / CONFIG_FILE, encode(config))


def give_up_ledger(folder: Path) -> None:
    """A stopped seat's disk is kept beside the next, for a salvage. A repeat changes nothing."""
    replica.require_stopped(folder)
    with alone_in(folder):
        disk, old, seats = Disk(folder).root, folder / replica.ROOT, folder / SEATS_FILE
        if disk.exists() and seats.exists():
            write_atomically(disk / SEATS_FILE, read_file(seats))
        for root in filter(Path.exists, (disk, old)):
            root.rename(folder / f"{_FORMER}{root.name}-{time.time_ns()}")
        seats.unlink(missing_ok=True)
        sync_folder(folder)


def retire_replica(folder: Path) -> None:
    """At the upgrade. Its data stays, for its operator to delete once all is well."""
    replica.require_stopped(folder)
    if (folder / replica.ROOT).exists():
        (folder / replica.ROOT).rename(folder / _BEFORE_UPGRADE)
        sync_folder(folder)


def found_next(folder: Path, first: Path) -> None:
    """For a seat that has no ledger. Any disk of its own is then of a founding that was killed."""
    retire_replica(folder)
    if not (folder / SEATS_FILE).exists():
        shutil.rmtree(Disk(folder).root, ignore_errors=True)
    found_seat(folder, first)


def supersede_former_ledgers(folder: Path, by_ledger: int) -> None:
    """Call it before a ledger is given up. Its own restore took all that was wanted of the earlier
    ones, and may have left out a thief's work. So they count no more, unless its disk is there to
    show that it was never used. A repeat changes nothing, even once that disk has been moved."""
    has_disk = any(Disk(folder).path(Part.CHECKPOINTS).glob("*.pieces"))
    names = _superseded(folder)[1:] if has_disk else [it.name for it in folder.glob(f"{_FORMER}*")]
    if folder.is_dir() and _superseded(folder)[:1] != [str(by_ledger)]:
        write_atomically(folder / _SUPERSEDED_FILE, " ".join([str(by_ledger), *names]).encode())


def former_ledgers(folder: Path) -> list[Path] | None:
    """The roots that are worth salvaging, or None if this replica has never given one up."""
    roots, superseded = list(folder.glob(f"{_FORMER}*")), _superseded(folder)
    return [each for each in roots if each.name not in superseded] if roots else None


def _superseded(folder: Path) -> list[str]:
    with contextlib.suppress(FileNotFoundError):
        return (folder / _SUPERSEDED_FILE).read_text(errors="replace").split()
    return []
