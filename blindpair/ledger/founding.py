"""What the founder of a federation, and later its operators, put in the ledger's folders."""

import contextlib
import time
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput
from blindpair.base.signing import Signer
from blindpair.ledger.books import Terms, first_checkpoint, hash_of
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
from blindpair.net.folder import Folder, read_file, scratch_folder, sync_folder, write_atomically
from blindpair.protocol.config import Config, Replica

SCRATCH = ".first-checkpoint"
_FORMER = "former-"  # then "disk-", or "replica-" for one of an earlier release
_BEFORE_UPGRADE = "replica-before-upgrade"
_SUPERSEDED_FILE, _FOUNDED_FILE = "superseded", "founded"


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
        disk, old, seats = Disk(folder), folder / replica.ROOT, folder / SEATS_FILE
        if disk.root.exists() and seats.exists():
            write_atomically(disk.root / SEATS_FILE, read_file(seats))
        disk.give_up()
        if old.exists():
            old.rename(folder / f"{_FORMER}{old.name}-{time.time_ns()}")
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
        Disk(folder).clear()
    write_atomically(Folder(folder).path / _FOUNDED_FILE, hash_of(first))
    found_seat(folder, first)


def has_books(folder: Path) -> bool:
    return any(Disk(folder).path(Part.CHECKPOINTS).glob("*.pieces"))


def supersede_former_ledgers(folder: Path, by_ledger: int) -> None:
    """Call it before a ledger is given up. If this seat founded it, and has lost its disk since,
    no earlier disk may pass for it: its restore may have left out a thief's work. Those disks are
    still salvaged, each by itself. A repeat changes nothing, even once the disk has been moved."""
    founded, names = folder / _FOUNDED_FILE, _superseded(folder)[1:]
    if founded.exists() and read_file(founded) == ledger_in(folder) and not has_books(folder):
        names = [each.name for each in former_ledgers(folder)]
    if folder.is_dir() and _superseded(folder)[:1] != [str(by_ledger)]:
        write_atomically(folder / _SUPERSEDED_FILE, " ".join([str(by_ledger), *names]).encode())


def former_ledgers(folder: Path) -> list[Path]:
    """The roots of all that this seat has given up."""
    return list(folder.glob(f"{_FORMER}*"))


def is_superseded(folder: Path, root: Path) -> bool:
    return root.name in _superseded(folder)


def _superseded(folder: Path) -> list[str]:
    with contextlib.suppress(FileNotFoundError):
        return (folder / _SUPERSEDED_FILE).read_text(errors="replace").split()
    return []
