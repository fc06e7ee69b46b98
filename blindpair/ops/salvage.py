"""All that a group's folder holds of a lost ledger, as one more copy for `office restore`."""

import contextlib
import hashlib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, PeerFault
from blindpair.issuer.folder import read_members
from blindpair.ledger import codes, layout
from blindpair.ledger.copies import Contents, covers
from blindpair.ledger.etcd import replica
from blindpair.ledger.founding import former_ledgers, is_superseded, ledger_in
from blindpair.ledger.salvage import salvage
from blindpair.ledger.seat.disk import Disk, alone_in
from blindpair.ledger.store import slices
from blindpair.ledger.succession import Checkpoint, Succession
from blindpair.net.files import Files
from blindpair.net.folder import scratch_folder, sync_folder
from blindpair.net.keeper import Keeper
from blindpair.net.lasting import SavedNotices
from blindpair.ops import amendments
from blindpair.ops.accounts import enclosed, enclosed_changes
from blindpair.ops.backups import Backup, Draft, writing
from blindpair.ops.founding import Enclosure
from blindpair.ops.group import WITHDRAWN_FOLDER, GroupFolder
from blindpair.protocol.progress import Proofs
from blindpair.registry.upholding import saved_words


class Salvaged(NamedTuple):
    taken_at_s: int  # 0 without accounts
    complaint: str  # why the seat's disk is of no use, if so
    further: list[Path]  # each of another ledger's disk, which has something that the first lacks


def salvage_folder(group: GroupFolder, file: Path) -> Salvaged:
    """Into that file, and others beside it. No sound disk is left out unless they hold it all."""
    scratch, seat = file.with_name(f".{file.name}.scratch"), group.path / "ledger"
    with _roots(seat) as roots:
        with writing(file) as draft:  # Its lock guards that folder too.
            latest = [root for root in roots if not is_superseded(seat, root)]
            taken, abandoned, complaint = _copy_last_used(latest, draft, scratch)
            _copy_the_rest(group, draft)
        saved, further = [Backup(file).contents], []
        for root in (each for each in reversed(roots) if each != taken):
            with contextlib.suppress(BadInput), scratch_folder(scratch):
                with writing(scratch / "next") as other:
                    other.taken_at_s = salvage(root, _first_of(root), other, scratch / "rows") or 0
                found = Backup(scratch / "next").contents
                if other.taken_at_s and not any(
                    _holds(it, found, root in abandoned) for it in saved
                ):
                    further.append((scratch / "next").replace(f"{file}.{root.name}"))
                    saved.append(found)
    sync_folder(file.parent)
    return Salvaged(draft.taken_at_s, complaint, further)


def _holds(ours: Contents, other: Contents, is_unused: bool) -> bool:
    has_its_start = bool(other.descent) and covers(ours.reach, other.descent)
    return ours.has_accounts and (ours.holds(other) or (is_unused and has_its_start))


def _copy_last_used(
    roots: list[Path], draft: Draft, scratch: Path
) -> tuple[Path | None, list[Path], str]:
    """Returns that root, the later ones that only the office has used, and any complaint."""

    def copy(root: Path, aside: dict[str, bytes] | None = None) -> int:
        return salvage(root, _first_of(root), draft, scratch, aside=aside) or 0

    root, complaint, draft.taken_at_s = None, "", 0
    abandoned: dict[Path, dict[str, bytes]] = {}  # What the office did in each, the newest first.
    try:
        while roots and not draft.taken_at_s:
            # A restore that was abandoned must not hide the ledger that it was to replace.
            root, aside = roots.pop(), dict[str, bytes]() if roots else None
            draft.taken_at_s = copy(root, aside)
            abandoned |= {root: aside} if aside else {}
    except BadInput as error:  # An earlier ledger may have been given up as a thief's work.
        complaint = str(error)
    if abandoned and not draft.taken_at_s:
        with contextlib.suppress(BadInput):
            draft.taken_at_s = copy(root := next(iter(abandoned)))
    draft.update(enclosed_changes(list(abandoned.values())))
    return root, list(abandoned), complaint


def _copy_the_rest(group: GroupFolder, draft: Draft) -> None:
    path = group.path
    folders = (path / WITHDRAWN_FOLDER, path / "registry/verdicts", *path.glob("*/notices"))
    notices = (encode(notice) for folder in folders for notice in SavedNotices(folder).read())
    draft.update(_pages(layout.NOTICES, notices))
    draft.update(_pages(layout.UPHELD, saved_words(path / "registry")))
    with contextlib.suppress(BadInput):
        draft.update(codes.restored({}, read_members(path / "issuer")))
    draft.update(enclosed(_enclosure(group)))


@contextlib.contextmanager
def _roots(seat: Path) -> Iterator[list[Path]]:
    """The oldest first, and last the present one, unless it has been given up."""
    # Each name ends in the time at which it was given up. A copy may lose the files' own dates.
    roots = sorted(former_ledgers(seat), key=lambda root: root.name.rpartition("-")[2].zfill(20))
    present = Disk(seat).root if ledger_in(seat) else seat / replica.ROOT
    if not present.exists():
        yield roots
    else:
        replica.require_stopped(seat)
        with alone_in(seat):
            yield [*roots, present]


def _first_of(root: Path) -> Checkpoint | None:
    """A disk that was given up has its own list of the seats. A replica of etcd has none."""
    if replica.ROOT in root.name:
        return None
    return Succession.read(root.parent if root == Disk(root.parent).root else root).first


def _pages(prefix: str, items: Iterable[bytes]) -> dict[str, bytes]:
    """As a registry would keep them, under names that no registry has."""
    named = {hashlib.sha256(item).hexdigest(): item for item in items}
    pages = (encode([named[it] for it in names]) for names in slices(named, layout.PAGE_BYTES // 2))
    return {f"{prefix}{hashlib.sha256(page).hexdigest()}/0": page for page in pages}


def _enclosure(group: GroupFolder) -> Enclosure:
    keeper, folders = group.keeper(), [group.path / role for role in group.application.roles]
    for folder in folders:
        keeper.progress.add(Keeper(folder, group.config).progress.proofs)
    with contextlib.suppress(PeerFault):
        keeper.progress.add(Proofs(amendments.stored_chain(group.path / "registry")))
    files = (Files(folder).get(digest) for digest in keeper.needed_files() for folder in folders)
    return Enclosure(keeper.progress.proofs, tuple(dict.fromkeys(filter(None, files))))
