"""The way to a folder's agent: a socket in the folder itself, which only its owner can open.

So it moves and goes with the folder, and a copy of the folder has no agent. Only a lock, which the
kernel frees, says that an agent is alive. A socket that a killed one has left is simply replaced.
"""

import contextlib
import os
import selectors
import signal
import socket
import struct
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from blindpair.base.errors import BadInput, Refused, Unavailable
from blindpair.client import settings, vault
from blindpair.client.line import Line, Stuck
from blindpair.client.messages import GONE, RELEASE, STUCK, WIDEN, Ready, as_line, decode_greeting

SOCKET_FILE = "agent.socket"
LOCK_FILE = "agent.lock"
LOG_FILE = "agent.log"  # It exists only if there was a bug, and says where in the code.

PATIENCE_S = 60.0  # for any word from an agent
_AGENT = "blindpair.client.agent_process"
_STARTS_MAX = 5
_RETRY_S = 10
_GRACE_S = 5.0  # for an agent to put unused credit tokens back
_FIRST_PAUSE_S = 0.02
_CREDENTIALS = struct.Struct("iII")


class _Peer(NamedTuple):
    pid: int
    uid: int
    gid: int


def is_ours(line: socket.socket) -> bool:
    return _peer(line).uid == os.geteuid()


def open_line(folder: Path) -> tuple[Line, Ready]:
    """To the agent of the client whose settings are in `folder`. It starts one if there is none."""
    try:
        with settings.open_home(folder) as (loaded, home):
            if reached := _reach(folder, home):
                return reached
    except (Stuck, BlockingIOError):  # or its backlog is full
        raise Refused(STUCK.complaint, _RETRY_S) from None
    except TimeoutError:  # the program's own alarm
        raise
    except OSError as error:
        raise Unavailable(f"the client's folder cannot be used: {error}") from None
    log = Path(loaded.dir, LOG_FILE)
    raise Unavailable(f"the client's agent does not start; see {log}, if there is one")


def widen(line: Line) -> Ready:
    line.send(WIDEN)
    said = decode_greeting(message) if (message := line.read()) else GONE
    if not isinstance(said, Ready):
        raise said.error()
    return said


def _reach(folder: Path, home: Path) -> tuple[Line, Ready] | None:
    """A round fails if another agent won the race to start, or if the one there was just ending."""
    mark = stop_mark(home)
    for round_number in range(_STARTS_MAX):
        with contextlib.ExitStack() as undo:
            line = undo.enter_context(Line(_dial(home) or _start(folder, mark), PATIENCE_S))
            ready = _greet(line)
            if stop_mark(home) != mark:
                raise GONE.error()
            if ready:
                undo.pop_all()
                return line, ready
        time.sleep(_FIRST_PAUSE_S * 4**round_number)
    return None


def stop_mark(home: Path) -> int:
    """Every `stop` changes it, so that whoever was on the way online can tell, and gives up.

    It is the lock's date, used as a count, which needs no room on the disk.
    """
    with os.fdopen(os.open(home / LOCK_FILE, os.O_CREAT, 0o600)) as lock:
        return os.fstat(lock.fileno()).st_mtime_ns


def stop(folder: str | os.PathLike[str]) -> bool:
    """End the folder's agent, which forgets every question. Returns whether there was one."""
    path = Path(folder, settings.SETTINGS_FILE).expanduser()
    # The folder itself comes first, so that damaged settings keep nobody online.
    return stop_in(path.parent) or (path.exists() and stop_in(Path(settings.load(path).dir)))


def stop_in(home: Path) -> bool:
    was_running = end_agent(home)
    vault.destroy(home)
    return was_running


def end_agent(home: Path) -> bool:
    """By a signal, so that it works on an agent that is stuck, or is of another release."""
    with contextlib.suppress(
        OSError
    ):  # An agent listens, and then looks. So we mark, and then dial.
        os.utime(lock := home / LOCK_FILE, (0, lock.stat().st_mtime + 1))
    if not (line := _dial(home)):
        return False
    with line:
        pid = _peer(line).pid
    if not pid:
        raise Unavailable("the agent runs in another container; stop it from there")
    with contextlib.suppress(ProcessLookupError), os.fdopen(os.pidfd_open(pid), "rb") as process:
        for number in (signal.SIGTERM, signal.SIGKILL):
            signal.pidfd_send_signal(process.fileno(), number)
            with selectors.DefaultSelector() as ending:
                ending.register(process, selectors.EVENT_READ)
                if ending.select(_GRACE_S):
                    break
    return True


def listen(home: Path, name: str = SOCKET_FILE) -> socket.socket:
    """In place of any other. Nobody can connect before `listen`, so the mode is set in time."""
    listener = socket.socket(socket.AF_UNIX)
    with _short_path(home, name) as path:
        if path.is_socket():
            path.unlink()
        listener.bind(str(path))
        path.chmod(0o600)
    listener.listen(1024)
    return listener


def _dial(home: Path) -> socket.socket | None:
    with contextlib.ExitStack() as undo:
        line = undo.enter_context(socket.socket(socket.AF_UNIX))
        line.settimeout(PATIENCE_S)
        try:
            with _short_path(home) as path:
                line.connect(str(path))
        except (FileNotFoundError, ConnectionRefusedError):
            return None
        if _peer(line).uid != home.stat().st_uid:
            raise BadInput(f"another user listens at {home / SOCKET_FILE}; keep the folder private")
        undo.pop_all()
    return line


def _start(folder: Path, mark: int) -> socket.socket:
    """We are its first caller, by its standard input. So it can tell us why it cannot go on."""
    ours, theirs = socket.socketpair()
    with theirs:
        # Not a fork, since the program may have threads. It gets none of our output, since whoever
        # reads that waits for its end, and it has its own session, which Ctrl-C does not reach.
        subprocess.run(
            [sys.executable, "-P", "-m", _AGENT, folder.absolute(), str(mark)],
            stdin=theirs.fileno(),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            start_new_session=True,
            env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
            check=False,
        )
    return ours


def _greet(line: Line) -> Ready | None:
    """None if the agent has gone. One that cannot start may have said why, and gone already."""
    line.send(as_line(RELEASE))
    if not (greeting := line.read()):
        return None
    if isinstance(said := decode_greeting(greeting), Ready):
        return said
    raise said.error()


@contextlib.contextmanager
def _short_path(home: Path, name: str = SOCKET_FILE) -> Iterator[Path]:
    """A socket's path may have only 107 bytes, and a folder's may have more."""
    with settings.pinned(home) as short:
        yield short / name


def _peer(line: socket.socket) -> _Peer:
    packed = line.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
    return _Peer(*_CREDENTIALS.unpack(packed))
