"""What a replica keeps: folders of etcd's data, each with a record of where it came from.

Checked data is deleted only once its successor has been checked. If the leader's database takes
the place of ours, ours is still there under a second name. If a whole folder gives way to a copy,
it moves to `kept`.
"""

import contextlib
import fcntl
import hashlib
import itertools
import os
import shutil
from collections.abc import Iterable, Iterator
from pathlib import Path

from blindpair.base.errors import BadInput
from blindpair.ledger.credentials import Credentials
from blindpair.ledger.replica.bolt import hold_the_same
from blindpair.ledger.replica.recovery import Database, Flaw
from blindpair.ledger.replica.state import Origin, Record, State, is_worth_keeping
from blindpair.ledger.replica.wal import Damaged, Log, read_log
from blindpair.net.folder import sync_folder, write_atomically
from blindpair.net.logs import Event, log

SOCKET = "clients:0"  # etcd takes only a name of the form host:port, in its working folder
PEER_SOCKETS = ("peers:0", "peers:1")  # behind each of our peer addresses

_LEAST_ROOM_BYTES = 128 << 20  # etcd sets aside two files of log
_LEDGER_NOTE = "ledger"  # which ledger the data belongs to
_RECORD = "own-since"
_DATABASE = "member/snap/db"
_CHECKED_DATABASE = "last-matched-db"
# What a killed etcd leaves: its next file of log, and half of a database that it was writing.
_LEFTOVERS = ("member/wal/*.tmp", "member/snap/tmp*", "member/snap/db.tmp*")


class DiskFailed(Event):
    error_number: int


@contextlib.contextmanager
def despite_disk_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        log(DiskFailed(error.errno or 0))


@contextlib.contextmanager
def alone_in(folder: Path) -> Iterator[None]:
    # Not for writing, so that it works on a disk that has become read-only.
    with os.fdopen(os.open(folder / "ledger.lock", os.O_RDONLY | os.O_CREAT, 0o600)) as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise BadInput(f"another replica is running in {folder}; stop it first") from None
        yield


class Disk:
    """All that lasts is under `root`, so that losing it leaves the node's certificates alone.

    There is a folder of data for each of our two peer addresses. A join fills the spare one, and
    one write then makes that the data that we rely on.
    """

    def __init__(self, folder: str | Path) -> None:
        self.root = Path(folder) / "replica"
        self.kept = self.root / "kept"
        self._authority = Credentials(folder).trusted_replicas
        self.sockets = Path(folder) / "sockets"  # Whoever can enter it has the whole ledger.
        with contextlib.suppress(OSError):  # No etcd starts until `state` has seen it succeed.
            self._make_folders()

    @contextlib.contextmanager
    def short_socket_path(self, name: str = SOCKET) -> Iterator[str]:
        """A socket's path may have only 107 bytes, and the folder may be anywhere."""
        descriptor = os.open(self.sockets, os.O_PATH)
        try:
            yield f"/proc/self/fd/{descriptor}/{name}"
        finally:
            os.close(descriptor)

    # Reading, which never fails: the others wait for our report.

    def state(self, crashes: int = 0) -> State:
        is_new, file = read_note(self.root / "past") == "founding", self.database_file()
        found, is_usable = self.read_log(), self._is_usable()
        return State(self.record, found, is_usable, is_new, self.written_off, crashes, file)

    def has_changed(self, state: State) -> bool:
        now = self._is_usable(is_tried=state.has_room), self.written_off, self.database_file()
        return now != (state.has_room, state.written_off, state.database_file)

    def read(self) -> Log | Flaw:
        """What we could start from."""
        return State(self.record, self.read_log()).data

    def read_log(self) -> Log | Flaw:
        try:
            if self._is_foreign(data := self.data):
                return Flaw.EMPTY
            segments = sorted(data.glob("member/wal/*.wal"))
            snapshots = sorted(data.glob("member/snap/*.snap"))
            # etcd would make a new database, which looks whole and lacks all that came before.
            if snapshots and not (self.database.exists() and self.database.stat().st_size):
                return Flaw.DAMAGED_DATABASE
            found = read_log(map(Path.read_bytes, segments), map(Path.read_bytes, snapshots))
        except (Damaged, OSError):
            return Flaw.DAMAGED_LOG
        return found or Flaw.EMPTY

    @property
    def port(self) -> int:
        """Which of our two peer addresses belongs to the data that we rely on."""
        present = [each for each in (0, 1) if _inode(self.data_at(each))]
        return present[0] if len(present) == 1 else int(read_note(self.root / "peer-port") == "1")

    @port.setter
    def port(self, which: int) -> None:
        _write_note(self.root / "peer-port", str(which))

    @property
    def record(self) -> Record:
        with contextlib.suppress(OSError):
            if not self._is_foreign(self.data):
                return record_in(self.data)
        return Record(Origin.UNKNOWN)

    @record.setter
    def record(self, record: Record) -> None:
        write_record(self.data, record)

    @property
    def data(self) -> Path:
        return self.data_at(self.port)

    @property
    def database(self) -> Path:
        return self.data / _DATABASE

    def data_at(self, port: int) -> Path:
        return self.root / f"etcd-{port}"

    def database_file(self) -> int | None:
        """It changes when the leader sends us its database."""
        return _inode(self.database)

    def log_folder(self) -> int | None:
        """It changes only if our data is deleted, or other data is put in its place."""
        return _inode(self.data / "member/wal")

    def has_room(self) -> bool:
        return self.has_room_for(0)

    def has_room_for(self, database_bytes: int) -> bool:
        return shutil.disk_usage(self.root).free >= _LEAST_ROOM_BYTES + database_bytes

    # From one database to the next

    def begin(self, port: int, origin: Origin) -> None:
        """Make an empty folder for that address. If our data is there, it moves to the other."""
        self.clear_spare()
        if (folder := self.data_at(port)).exists():
            folder.rename(self.data_at(1 - port))
        self.port = 1 - port
        folder.mkdir(mode=0o700)
        _write_note(folder / _LEDGER_NOTE, self._ledger())
        write_record(folder, Record(origin))
        sync_folder(self.root)

    def clear_spare(self) -> None:
        spare = self.data_at(1 - self.port)
        was_checked, has_kept = bool(_inode(spare / _CHECKED_DATABASE)), self.kept.exists()
        is_worth = is_worth_keeping(record_in(spare), was_checked=was_checked, has_kept=has_kept)
        if is_worth and _inode(spare / "member"):
            shutil.rmtree(self.kept, ignore_errors=True)
            spare.rename(self.kept)
            sync_folder(self.root)
        shutil.rmtree(spare, ignore_errors=True)

    def sweep(self) -> None:
        """While etcd is stopped. What it has left behind must not pass for a full disk."""
        self.clear_spare()
        for folder in (self.data, self.kept):
            for leftover in (each for pattern in _LEFTOVERS for each in folder.glob(pattern)):
                leftover.unlink()

    def keep_database(self, file: int | None) -> bool:
        """Give it a second name, which takes no room. False if it is no longer that `file`."""
        name, draft = self.data / _CHECKED_DATABASE, self.data / ".draft"
        if _inode(name) != file:
            draft.unlink(missing_ok=True)
            draft.hardlink_to(self.database)
            if _inode(draft) != file:
                draft.unlink()
                return False
            sync_folder(self.database.parent)  # etcd renames one that it is sent without that.
            draft.replace(name)
            sync_folder(self.data)
        return self.database_file() == file

    def note_check(self, file: int | None, index: int) -> bool:
        """That database, which we had by that entry, has been checked. False if it has gone."""
        if is_there := self.keep_database(file):
            self.record = Record(Origin.OWN, index)
        return is_there

    def is_copy_of_ours(self, found: Log) -> bool:
        """Whether an unchecked copy holds just what our last checked database does. It is then as
        good an opinion as that was."""
        state = State(self.record, found)
        is_unchecked = state.database is Database.COPY and not state.is_unknown
        is_in_place = not self.database.with_name(f"{found.copied_at:016x}.snap.db").exists()
        ours = self.last_checked_database() if is_unchecked and is_in_place else None
        return ours is not None and hold_the_same(ours, self.database)

    def last_checked_database(self) -> Path | None:
        """If a copy has taken its place, and it was not found to be damaged."""
        for folder in (self.data, self.data_at(1 - self.port), self.kept):
            if file := _inode(ours := folder / _CHECKED_DATABASE):
                was_sound = record_in(folder).origin in (Origin.OWN, Origin.COPY)
                is_another = file != self.database_file() and not self._is_foreign(folder)
                return ours if was_sound and is_another else None
        return None

    def drop_former_data(self) -> None:
        """Only once a majority has matched our database, and that has its second name."""
        for folder in (self.kept, self.data_at(1 - self.port)):
            shutil.rmtree(folder, ignore_errors=True)

    # What operators have said

    def vouch(self, index: int) -> None:
        """An operator's word is no check, so the last checked database is set aside for them."""
        marks = itertools.chain([""], (f"-{number}" for number in itertools.count(2)))
        names = (self.root / f"before-vouching{mark}-db" for mark in marks)
        for folder in (self.kept, self.data_at(1 - self.port), self.data):
            if (
                file := _inode(ours := folder / _CHECKED_DATABASE)
            ) and file != self.database_file():
                ours.replace(next(name for name in names if not name.exists()))
        self.record = Record(Origin.OWN, index)

    def note_founding(self, *, is_founding: bool) -> None:
        _write_note(self.root / "past", "founding" if is_founding else "")

    @property
    def written_off(self) -> frozenset[int]:
        words = read_note(self.root / "written-off").split()
        return frozenset(map(int, filter(str.isdecimal, words)))

    @written_off.setter
    def written_off(self, seats: Iterable[int]) -> None:
        _write_note(self.root / "written-off", " ".join(map(str, sorted(seats))))

    def _make_folders(self) -> None:
        for each in (self.sockets, self.root):
            each.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.sockets.chmod(0o700)

    def _is_usable(self, *, is_tried: bool = False) -> bool:
        """A disk that takes no write is as good as full."""
        with contextlib.suppress(OSError):
            if not is_tried:
                self._make_folders()
                write_atomically(self.root / ".trial", b"trial")
                (self.root / ".trial").unlink()
            return self.has_room()
        return False

    def _is_foreign(self, folder: Path) -> bool:
        return read_note(folder / _LEDGER_NOTE) not in ("", self._ledger())

    def _ledger(self) -> str:
        """Every ledger at these addresses has the same ids, but an authority of its own."""
        return hashlib.sha256(self._authority.read_bytes()).hexdigest()


def record_in(folder: Path) -> Record:
    return Record.parse(read_note(folder / _RECORD))


def write_record(folder: Path, record: Record) -> None:
    _write_note(folder / _RECORD, record.text)


def read_note(note: Path) -> str:
    """One that cannot be read says nothing, and no note gives any trust by its silence."""
    with contextlib.suppress(OSError):
        return note.read_text(errors="replace")
    return ""


def _write_note(note: Path, text: str) -> None:
    if read_note(note) == text:
        return
    if text:
        write_atomically(note, text.encode())
    else:  # That works on a full disk too.
        note.unlink()
        sync_folder(note.parent)


def _inode(path: Path) -> int | None:
    with contextlib.suppress(OSError):
        return path.stat().st_ino
    return None
