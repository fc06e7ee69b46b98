"""Reads the ledger off a stopped seat's disk, which has all that came after the last backup.

Every row and block there has a checksum, so a salvage holds no damaged value. The replica of an
earlier release can be read too, though only its sums can be checked. The disk itself is only read.
"""

import contextlib
import errno
import shutil
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from itertools import product
from pathlib import Path

from blindpair.base.errors import BadInput, PeerFault
from blindpair.ledger import layout, records
from blindpair.ledger.audit import Running
from blindpair.ledger.backup import Rows, Sink, copy_rows, read_checkpoint
from blindpair.ledger.books import Books
from blindpair.ledger.calls import payload
from blindpair.ledger.database import Damaged
from blindpair.ledger.etcd import replica
from blindpair.ledger.seat.disk import Part
from blindpair.ledger.seat.journal import Journal
from blindpair.ledger.succession import Checkpoint
from blindpair.net.folder import scratch_folder

_OFFICES = (records.GROUPS, records.GRANTS, layout.CODES)
_SERVICES = (records.DRAWS, records.TOKENS)


def salvage(
    root: Path,
    first: Checkpoint | None,
    into: Sink,
    scratch: Path,
    *,
    aside: dict[str, bytes] | None = None,
) -> int | None:
    """Copies the furthest sound data under `root`, and returns its Unix time. `first` is the first
    checkpoint of a seat's ledger, and None for a replica of an earlier release.

    It makes the folder `scratch` for that data, and deletes it.
    None if that ledger was never used. Raises `BadInput` if all its data is damaged.

    With `aside`, a restored ledger that only the office has used counts as unused too, and the
    office's changes go there.
    """
    with scratch_folder(scratch), contextlib.ExitStack() as files:
        if first:
            sources, fault = _seats_sources(root, first, scratch, files)
        else:
            members, fault = replica.furthest_first(root)
            copies = (scratch / str(at) for at in range(len(members)))
            sources = [partial(_replayed, *it, files) for it in zip(members, copies, strict=True)]
        # If neither of a seat's two adds up, the ledger began so, and every disk has that flaw.
        for is_strict, source in product((True, False) if first else (True,), sources):
            try:
                rows = source()
                if aside is not None and (changes := _offices_changes(rows)) is not None:
                    aside |= changes
                    return None
                copy_rows(rows, checked := _Checked(into, is_strict))
                if checked.was_used():
                    into.update({} if first else {layout.UNCHECKED: b""})
                    return last_written_s(root)
            except Damaged as error:
                fault = str(error)
            into.clear()
    if fault:
        raise BadInput(fault)
    return None


def last_written_s(root: Path) -> int:
    files = (*root.glob("*/member/wal/*.wal"), *root.glob("*/*.db*"))
    return int(max((each.stat().st_mtime for each in files), default=0))


def _seats_sources(
    root: Path, first: Checkpoint, scratch: Path, files: contextlib.ExitStack
) -> tuple[list[Callable[[], Rows]], str]:
    """Its books, and its checkpoint, each with the blocks after it. The further comes first."""
    found, fault, journal = list[Books](), "", None

    def copy_of(part: Part) -> Path:
        """SQLite would write to the files."""
        (copy := scratch / part.value).mkdir()
        for file in (root / part.value).glob("*"):
            with contextlib.suppress(Damaged), _bad_sectors():  # A cut file is damaged too.
                shutil.copyfile(file, copy / file.name)
        return copy

    try:
        journal = Journal(copy_of(Part.JOURNAL), first)
        files.callback(journal.close)
    except Damaged as error:
        fault = str(error)
    base = journal.base.checkpoint if journal else first
    shelved = root / Part.CHECKPOINTS.value / base.hash.hex()
    for file in (*copy_of(Part.BOOKS).glob(f"{first.hash[:8].hex()}.db"), scratch / "loaded"):
        try:
            books = files.enter_context(contextlib.closing(Books(file, first.hash)))
            if not books.head and shelved.exists():
                with _bad_sectors():
                    books.load(shelved, base.hash)
            if books.head:
                _catch_up(books, journal)
                found.append(books)
        except Damaged as error:
            fault = str(error)
    found.sort(key=lambda books: books.head.height if books.head else 0, reverse=True)
    return [partial(_written, books, scratch / "rows") for books in found], fault


@contextlib.contextmanager
def _bad_sectors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno != errno.EIO:
            raise
        raise Damaged("its disk cannot be read") from None


def _catch_up(books: Books, journal: Journal | None) -> None:
    """As far as the journal is whole. A power cut may have taken its last block, but that one is
    also the block that it was locked on, if it voted for it."""
    while journal and books.head:
        try:
            following = [each.block for each in journal.since(books.head.height + 1, 1)]
        except Damaged:
            return
        if not following and journal.saved and journal.saved.locked:
            following = [journal.saved.locked.block]
        try:
            books.apply(following[0])
        except (IndexError, PeerFault):
            return


def _written(books: Books, path: Path) -> Rows:
    """That checks every row, and that none is missing."""
    return partial(read_checkpoint, path, books.snapshot().write(path))


def _replayed(member: Path, scratch: Path, files: contextlib.ExitStack) -> Rows:
    found = files.enter_context(contextlib.closing(replica.Replica(member, scratch)))
    return lambda: replica.rows_at(found.writes(), found.extent.last)


def _offices_changes(rows: Rows) -> dict[str, bytes] | None:
    """Since a restore's last write. None if there was none, or if a service has used the ledger."""
    marks = {key: at for key, at, _ in rows() if key in (records.EXCESS, layout.RESTORED_FROM)}
    if marks.keys() != {records.EXCESS, layout.RESTORED_FROM}:
        return None
    changes = {}
    for key, version, stored in rows():
        is_later = version > marks[records.EXCESS]
        if key.startswith(layout.STATEMENTS) or (is_later and key.startswith(_SERVICES)):
            return None
        if is_later and key.startswith(_OFFICES):
            changes[key] = payload(stored)
    return changes


class _Checked:
    """The disk may be one of those that stopped the ledger, so its accounts must add up."""

    def __init__(self, into: Sink, is_strict: bool) -> None:
        self._into, self._is_strict, self._accounts = into, is_strict, Running()

    def clear(self) -> None:
        self._into.clear()
        self._accounts = Running()

    def update(self, values: Mapping[str, bytes], /) -> None:
        self._into.update(values)
        part = self._accounts.update(values)
        is_misfiled = any(at.digest != each.token.id for at, each in part.tokens.items())
        if self._is_strict and (part.spoilt or is_misfiled):
            raise Damaged("one of its records is damaged")

    def was_used(self) -> bool:
        accounts = self._accounts.audit()
        if accounts.folded.folded_below > accounts.floor:  # A restore into etcd was never finished.
            return False
        if self._is_strict and accounts.contradictions():
            raise Damaged("its accounts do not add up")
        return bool(accounts.groups)
