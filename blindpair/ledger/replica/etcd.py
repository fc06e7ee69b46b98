"""This replica's etcd: the program, its files, and the process, which dies with its supervisor."""

import contextlib
import fcntl
import functools
import hashlib
import os
import re
import shutil
import struct
import subprocess
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path

from blindpair.base.errors import BadInput
from blindpair.ledger.connection import MAX_REQUEST_BYTES
from blindpair.ledger.credentials import Credentials
from blindpair.ledger.replica.database import applied_index
from blindpair.ledger.replica.recovery import Past
from blindpair.ledger.replica.settings import Settings
from blindpair.ledger.replica.wal import (
    Log,
    Reach,
    reach_past_damage,
    read_log,
    readable_end,
    written_reach,
)
from blindpair.net.folder import sync_folder, write_atomically

SOCKET = "clients:0"  # etcd takes only a name of the form host:port, in its working folder
PEER_SOCKETS = ("peers:0", "peers:1")  # behind each of our peer addresses

# These are inside etcd's folder, so that they go wherever its data goes.
_LEDGER_NOTE = "{data}/ledger"
_DATABASE_NOTE = "{data}/own-since"
_COMMIT_NOTE = "{data}/committed"
_COMMIT = struct.Struct(">QQ32s")  # an entry's term and index, and their checksum

_TOOLS = Path(__file__).parents[3] / ".tools"  # where `make install` puts one
# Earlier releases of 3.5 can corrupt data when killed, and 3.6 lays out its disk differently.
_LOWEST_PATCH = {(3, 4): 23, (3, 5): 7}
_LEAST_ROOM_BYTES = 16 << 20
_MOST_AHEAD = 1000  # entries by which a database may pass its log. Our probes soon fill such a gap.
_TETHER = Path(__file__).with_name("tether.py")
_ENVIRONMENT = {"GOMAXPROCS": "4"}  # And no ETCD_* or proxy variable that could override a flag.
_FIXED_FLAGS = {
    "pre-vote": "true",
    # It would refuse to add a learner until every link is five seconds old. The supervisor only
    # ever replaces its own member, after both others have committed without it.
    "strict-reconfig-check": "false",
    "auto-compaction-mode": "periodic",
    "auto-compaction-retention": "2m",
    "snapshot-count": 10_000,
    "max-snapshots": 2,
    "max-wals": 2,
    "quota-backend-bytes": 4 << 30,
    "max-txn-ops": 2048,  # A batch's length and that of its largest transaction count together.
    "max-request-bytes": MAX_REQUEST_BYTES,
    "enable-grpc-gateway": "false",
    "logger": "zap",
    "log-level": "error",  # Warnings quote the keys of slow requests.
}


def quota_bytes() -> int:
    return int(str(_FIXED_FLAGS["quota-backend-bytes"]))


@functools.cache
def find_etcd() -> Path:
    for found in filter(None, (shutil.which("etcd", path=_TOOLS), shutil.which("etcd"))):
        if is_suitable(subprocess.run([found, "--version"], capture_output=True, text=True).stdout):
            return Path(found).absolute()
    raise BadInput("install etcd 3.4 from 3.4.23 on, or 3.5 from 3.5.7 on (Debian: etcd-server)")


def is_suitable(version_text: str) -> bool:
    found = re.search(r"etcd Version: (\d+)\.(\d+)\.(\d+)", version_text)
    if found is None:
        return False
    major, minor, patch = map(int, found.groups())
    return patch >= _LOWEST_PATCH.get((major, minor), sys.maxsize)


@contextlib.contextmanager
def alone_in(folder: Path) -> Iterator[None]:
    with (folder / "ledger.lock").open("w") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise BadInput(f"another replica is running in {folder}; stop it first") from None
        yield


class Disk:
    """All that lasts is under `root`, so that losing it leaves the node's certificates alone."""

    def __init__(self, folder: str | Path, data: str = "etcd") -> None:
        self.root = Path(folder) / "replica"
        self.data = self.root / data
        self._database = self.data / "member/snap/db"
        self._authority = Credentials(folder).trusted_replicas
        self.sockets = Path(folder) / "sockets"  # Whoever can enter it has the whole ledger.
        for each in (self.root, self.sockets):
            each.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.sockets.chmod(0o700)

    @contextlib.contextmanager
    def short_socket_path(self, name: str = SOCKET) -> Iterator[str]:
        """A socket's path may have only 107 bytes, and the folder may be anywhere."""
        descriptor = os.open(self.sockets, os.O_PATH)
        try:
            yield f"/proc/self/fd/{descriptor}/{name}"
        finally:
            os.close(descriptor)

    def log(self) -> Log | None:
        if self._is_foreign():
            return None
        snapshots = self._snapshots()
        # etcd would make a new database, which looks whole and lacks all that came before.
        if snapshots and not (self._database.exists() and self._database.stat().st_size):
            return None
        return self._log_after(snapshots)

    def reach_back_to(self, other: Log) -> bool:
        """Drops our latest snapshots, if etcd can then start and send `other` all that it lacks."""
        snapshots = self._snapshots()
        for kept in range(len(snapshots), -1, -1):
            log = self._log_after(snapshots[:kept])
            if log and log.snapshot_at >= log.copied_at and log.reaches_back_to(other):
                for file in reversed(snapshots[kept:]):
                    file.unlink()
                return True
        return False

    def _snapshots(self) -> list[Path]:
        return sorted(self.data.glob("member/snap/*.snap"))

    def _log_after(self, snapshots: Sequence[Path]) -> Log | None:
        return read_log(map(Path.read_bytes, self._segments()), map(Path.read_bytes, snapshots))

    def _segments(self) -> list[Path]:
        return sorted(self.data.glob("member/wal/*.wal"))

    def written_reach(self) -> Reach | None:
        return written_reach(map(Path.read_bytes, self._segments()))

    def reach_past_damage(self) -> Reach | None:
        if self._is_foreign():
            return None
        applied = self._applied_index(reads_all=False) or 0
        return reach_past_damage(map(Path.read_bytes, self._segments()), applied)

    def cut_log(self) -> bool:
        """Drops what `log` cannot read, and says if there was any. etcd does that only for a torn
        write. `log` is the same after each step, so a crash in between does no harm."""
        segments = self._segments()
        if (end := readable_end(map(Path.read_bytes, segments))) is None:
            return False
        position, offset = end
        last, later = segments[position], segments[position + 1 :]
        if not later and not last.read_bytes()[offset:].strip(b"\0"):
            return False
        for segment in reversed(later):
            segment.unlink()
        sync_folder(last.parent)  # After a power cut, none may follow what etcd appends.
        os.truncate(last, offset)
        return True

    def has_room(self) -> bool:
        return shutil.disk_usage(self.root).free >= _LEAST_ROOM_BYTES

    def has_database_for(self, log: Log) -> bool:
        """One that is whole, and that the log follows on from. It reads every page."""
        if self._database.with_name(f"{log.snapshot_at:016x}.snap.db").exists():
            return True  # The leader has sent it, and etcd has yet to put it in place.
        index = self._applied_index(reads_all=True)
        return index is not None and log.snapshot_at <= index <= log.index + _MOST_AHEAD

    def is_ahead_of(self, log: Log) -> bool:
        """etcd starts from such a database, and then skips every entry as applied already."""
        return (self._applied_index(reads_all=False) or 0) > log.index + _MOST_AHEAD

    def _applied_index(self, *, reads_all: bool) -> int | None:
        with contextlib.suppress(OSError), self._database.open("rb") as file:
            return applied_index(functools.partial(os.pread, file.fileno()), reads_all=reads_all)
        return None

    def claim(self) -> None:
        """Note which ledger `data` belongs to. Its log cannot tell, since every ledger at these
        addresses has the same ids. But each has an authority of its own."""
        self.data.mkdir(mode=0o700, exist_ok=True)
        self._write_note(_LEDGER_NOTE, self._ledger())

    def _is_foreign(self) -> bool:
        noted = self._note(_LEDGER_NOTE)
        return bool(noted) and noted != self._ledger()

    def _ledger(self) -> str:
        return hashlib.sha256(self._authority.read_bytes()).hexdigest()

    def note_commit(self, entry: Reach) -> None:
        """In place, since that takes one sync and no room. A torn note fails its checksum."""
        note = _COMMIT.pack(*entry, _checksum(self._note(_LEDGER_NOTE), entry))
        descriptor = os.open(self._note_file(_COMMIT_NOTE), os.O_WRONLY | os.O_CREAT, 0o600)
        with os.fdopen(descriptor, "wb", buffering=0) as file:
            file.write(note)
            os.fdatasync(descriptor)

    def noted_commit(self) -> Reach | None:
        """A damaged note, or another ledger's, counts as none. So no bad disk invents a commit,
        as it could with the index in etcd's database, which has no checksum."""
        with contextlib.suppress(OSError, struct.error):
            with self._note_file(_COMMIT_NOTE).open("rb") as file:
                term, index, checksum = _COMMIT.unpack(file.read(_COMMIT.size))
            if checksum == _checksum(self._ledger(), (term, index)):
                return term, index
        return None

    def pin_database(self, index: int) -> None:
        """Until `unpin_database`, a database that we are sent after that entry is not our own."""
        self._write_note(_DATABASE_NOTE, str(index))

    def unpin_database(self) -> None:
        if self._note(_DATABASE_NOTE):
            self._write_note(_DATABASE_NOTE, "")

    def is_replaced(self, log: Log) -> bool:
        note = self._note(_DATABASE_NOTE)
        return note.isdecimal() and log.copied_at > int(note)

    def was_sent_database(self) -> bool:
        """Since it was pinned, if it is."""
        log = self.log() if self._note(_DATABASE_NOTE) else None
        return log is not None and self.is_replaced(log)

    def database_file(self) -> int | None:
        """It changes when the leader sends us its database."""
        with contextlib.suppress(FileNotFoundError):
            return self._database.stat().st_ino
        return None

    def set_aside(self) -> None:
        """The last data that we gave up stays, for `take_back` or for an operator to look at."""
        if self.data.exists():
            shutil.rmtree(self.previous.data, ignore_errors=True)
            self.data.replace(self.previous.data)

    @property
    def previous(self) -> "Disk":
        return Disk(self.root.parent, "previous")

    def take_back(self) -> None:
        shutil.rmtree(self.data, ignore_errors=True)
        self.previous.data.replace(self.data)

    @property
    def past(self) -> Past:
        with contextlib.suppress(ValueError):
            return Past.UNKNOWN if self._is_foreign() else Past(self._note("past"))
        return Past.UNKNOWN

    @past.setter
    def past(self, past: Past) -> None:
        self._write_note("past", past.value)

    @property
    def peer_port(self) -> int:
        """Which of our two peer addresses the member in `data` has."""
        return int(self._note("peer-port") == "1")

    @peer_port.setter
    def peer_port(self, which: int) -> None:
        self._write_note("peer-port", str(which))

    @property
    def written_off(self) -> int | None:
        note = self._note("written-off")
        return int(note) if note.isdecimal() else None

    @written_off.setter
    def written_off(self, index: int | None) -> None:
        self._write_note("written-off", "" if index is None else str(index))

    def _note(self, name: str) -> str:
        with contextlib.suppress(FileNotFoundError):
            return self._note_file(name).read_text(errors="replace")
        return ""

    def _write_note(self, name: str, text: str) -> None:
        if self._note(name) != text:
            write_atomically(self._note_file(name), text.encode())

    def _note_file(self, name: str) -> Path:
        return self.root / name.format(data=self.data.name)


def _checksum(ledger: str, entry: Reach) -> bytes:
    term, index = entry
    return hashlib.sha256(f"{ledger} {term} {index}".encode()).digest()


class Etcd:
    def __init__(self, settings: Settings, disk: Disk) -> None:
        self._settings, self._disk = settings, disk
        self._program = find_etcd()
        self._process: subprocess.Popen[bytes] | None = None

    @property
    def alive(self) -> bool:
        return self._process is not None and self._process.poll() is None

    def found(self) -> None:
        self._start([each.peer_urls()[0] for each in self._settings.replicas], "new")

    def resume(self) -> None:
        self._start([self._peer_url()], "existing")

    def enter(self, peer_urls: Sequence[str]) -> None:
        """Start empty, as the member that has our URL among the cluster's `peer_urls`."""
        self._start(peer_urls, "existing")

    def stop(self) -> None:
        """Always by SIGKILL: a polite stop can hang, and a crash must be survivable anyway."""
        if self._process is not None:
            self._process.kill()
            self._process.wait()

    def _start(self, peer_urls: Sequence[str], state: str) -> None:
        assert not self.alive
        self._disk.claim()
        for name in (SOCKET, *PEER_SOCKETS):  # A killed etcd leaves them behind.
            (self._disk.sockets / name).unlink(missing_ok=True)
        credentials = Credentials(Path(self._settings.folder).absolute())
        names = {url: f"replica-{index}" for index, url in enumerate(peer_urls)}
        flags = _FIXED_FLAGS | {
            "name": names[self._peer_url()],
            "data-dir": self._disk.data.absolute(),
            "listen-client-urls": f"unix://{SOCKET}",
            "advertise-client-urls": f"https://{self._settings.advertised.client}",
            "listen-peer-urls": f"unix://{PEER_SOCKETS[self._disk.peer_port]}",
            "initial-advertise-peer-urls": self._peer_url(),
            "initial-cluster": ",".join(f"{names[url]}={url}" for url in peer_urls),
            "initial-cluster-state": state,
            "peer-cert-file": credentials.certificate,
            "peer-key-file": credentials.key,
            "peer-trusted-ca-file": credentials.trusted_replicas,
        }
        tether = [sys.executable, "-I", "-S", str(_TETHER), str(os.getpid()), str(self._program)]
        command = tether + [f"--{flag}={value}" for flag, value in flags.items()]
        self._process = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, env=_ENVIRONMENT, cwd=self._disk.sockets
        )

    def _peer_url(self) -> str:
        return self._settings.advertised.peer_urls()[self._disk.peer_port]
