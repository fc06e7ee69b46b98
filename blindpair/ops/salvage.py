"""All that a group's folder holds of a lost ledger, as one more copy for `office restore`."""

import contextlib
import hashlib
from collections.abc import Iterable, Iterator
from pathlib import Path

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, PeerFault
from blindpair.issuer.folder import read_members
from blindpair.ledger import codes, layout
from blindpair.ledger.etcd import replica
from blindpair.ledger.founding import former_ledgers, ledger_in
from blindpair.ledger.salvage import last_written_s, salvage
from blindpair.ledger.seat.disk import Disk, alone_in
from blindpair.ledger.store import slices
from blindpair.ledger.succession import Checkpoint, Succession
from blindpair.net.files import Files
from blindpair.net.keeper import Keeper
from blindpair.net.lasting import SavedNotices
from blindpair.ops import amendments
from blindpair.ops.accounts import enclosed, enclosed_changes
from blindpair.ops.backups import Draft
from blindpair.ops.founding import Enclosure
from blindpair.ops.group import WITHDRAWN_FOLDER, GroupFolder
from blindpair.protocol.progress import Proofs
from blindpair.registry.upholding import saved_words


def salvage_folder(group: GroupFolder, draft: Draft, scratch: Path) -> str:
    """Returns why the seat's disk is of no use, if so. The draft's time is 0 without accounts."""

    def copy(root: Path, aside: dict[str, bytes] | None = None) -> int:
        return salvage(root, _first_of(root), draft, scratch, aside=aside) or 0

    path, complaint, draft.taken_at_s = group.path, "", 0
    abandoned: dict[Path, dict[str, bytes]] = {}  # What the office did in each, the newest first.
    with _last_roots(group) as roots:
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
                draft.taken_at_s = copy(next(iter(abandoned)))
    draft.update(enclosed_changes(list(abandoned.values())))
    folders = (path / WITHDRAWN_FOLDER, path / "registry/verdicts", *path.glob("*/notices"))
    notices = (encode(notice) for folder in folders for notice in SavedNotices(folder).read())
    draft.update(_pages(layout.NOTICES, notices))
    draft.update(_pages(layout.UPHELD, saved_words(path / "registry")))
    with contextlib.suppress(BadInput):
        draft.update(codes.restored({}, read_members(path / "issuer")))
    draft.update(enclosed(_enclosure(group)))
    return complaint


@contextlib.contextmanager
def _last_roots(group: GroupFolder) -> Iterator[list[Path]]:
    """Those that were given up, the oldest first. A repeated `new-ledger` leaves empty ones."""
    given_up = former_ledgers(folder := group.path / "ledger")
    if given_up is not None or not folder.is_dir() or group.bundle().is_ledger_closed:
        yield sorted(given_up or (), key=last_written_s)
    else:
        replica.require_stopped(folder)
        with alone_in(folder):
            yield [Disk(folder).root if ledger_in(folder) else folder / replica.ROOT]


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
