"""What the founder of a federation, and later its operators, put in the ledger's folders."""

import contextlib
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput
from blindpair.base.signing import Signer
from blindpair.ledger.books import Terms, first_checkpoint
from blindpair.ledger.credentials import OFFICE, Authority, Credentials, consent, holder_in
from blindpair.ledger.membership import CONFIG_FILE
from blindpair.ledger.replica.disk import Disk, alone_in
from blindpair.ledger.replica.migration import migrate
from blindpair.ledger.replica.settings import Settings, majority
from blindpair.ledger.replica.wal import Log
from blindpair.ledger.seat.founding import found_seat, succession_from
from blindpair.ledger.succession import Succession
from blindpair.net.folder import write_atomically
from blindpair.net.links import split_address
from blindpair.protocol.config import Config, Replica

_FORMER = "former-replica-"
_SUPERSEDED_FILE = "superseded"


@contextlib.contextmanager
def empty_ledger(scratch: Path, genesis: Config, terms: Terms) -> Iterator[Path]:
    """The file of its first checkpoint. That follows from the arguments alone, so each founder
    makes it for itself, and the office can put nothing in it."""
    with tempfile.TemporaryDirectory(dir=scratch) as folder:
        first_checkpoint(first := Path(folder, "first"), genesis, terms, revision=1)
        yield first


def ledger_in(folder: Path) -> bytes | None:
    """The name of the ledger that a seat's or a caller's folder is set up for, if any."""
    with contextlib.suppress(BadInput):
        return Succession.read(folder).ledger
    return None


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
    Credentials(folder).install(authority.certify_replica(key, holder, signature, []))
    write_atomically(folder / CONFIG_FILE, encode(config))


def found_ledger(
    founder: Path, replicas: Sequence[Settings], config: Config, groups: Mapping[str, Signer]
) -> None:
    """Prepare the replicas' folders, and give the founder the office's certificate.

    The authority's keys stay in `founder`, where `Authority` can admit more nodes later.
    """
    authority = Authority(founder)
    for replica in replicas:
        equip_replica(authority, replica, config, groups)
        Disk(replica.folder).note_founding(is_founding=True)
    authority.admit_client(founder, OFFICE)


def equip_replica(
    authority: Authority, replica: Settings, config: Config, groups: Mapping[str, Signer]
) -> None:
    entry, credentials = config.replicas[replica.index], Credentials(replica.folder)
    holder = holder_in(config, "ledger", entry.operator, entry.client.encode())
    hosts = [split_address(address)[0] for address in entry.peers]
    key = credentials.public_key()
    signature = consent(groups[entry.operator], "ledger", key)
    credentials.install(authority.certify_replica(key, holder, signature, hosts))
    write_atomically(Path(replica.folder, CONFIG_FILE), encode(config))


def start_afresh(folder: Path) -> None:
    """Make a stopped replica one of a new, empty ledger. What it held is kept beside it."""
    with alone_in(folder):
        root = Disk(folder).root
        if any(root.iterdir()):
            root.rename(tempfile.mkdtemp(prefix=_FORMER, dir=folder))
        Disk(folder).note_founding(is_founding=True)


def supersede_former_ledgers(folder: Path, by_ledger: int) -> None:
    """Call it before a ledger that was in use is given up. Its own restore took all that was wanted
    of the earlier ones, and may have left out a thief's work. A repeat changes nothing."""
    names = [each.name for each in folder.glob(f"{_FORMER}*")]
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


def vouch(replica: Settings) -> None:
    """Have a stopped replica's database count, although nothing has checked it.

    The word covers that one database, and none that the replica is sent later.
    """
    with alone_in(Path(replica.folder)):
        migrate(disk := Disk(replica.folder))
        if not isinstance(found := disk.read_log(), Log) or found.member not in found.voters:
            raise BadInput("this replica has no whole copy of the ledger to vouch for")
        disk.vouch(found.index)


def write_off(survivor: Settings, *gone: int) -> set[int]:
    """Consent to one recovery without the replicas `gone`. Every survivor's operator must give it.

    Each counts as one of the bad disks that the ledger survives. An earlier consent stands, unless
    both together are too many. Returns all that are now written off.
    """
    seats = len(survivor.replicas)
    if not gone or not set(gone) <= set(range(seats)) - {survivor.index}:
        raise BadInput("name one of the other replicas, by its index")
    if len(set(gone)) > (most := seats - majority(seats)):
        raise BadInput(f"a ledger of {seats} can do without {most} at most: restore a backup")
    disk = Disk(survivor.folder)
    both = {*disk.written_off, *gone}
    disk.written_off = now = both if len(both) <= most else set(gone)
    return now
