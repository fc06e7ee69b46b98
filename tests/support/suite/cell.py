"""A cell is a forked process that does one job, and a keeper that ends whatever the job started.

With root, a cell is walled in: it has its own loopback, process ids and mounts, and its temporary
files are in memory, so that no other cell's writes hold up its syncs. Without root, cells share
those, as any two programs do.
"""

import contextlib
import ctypes
import fcntl
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

import msgspec
import psutil

from blindpair_lab import clock
from blindpair_lab.local.processes import adopt_orphans

END, ABORT = signal.SIGTERM, signal.SIGALRM  # to a keeper. An aborted job shows its stack.
_NEW_MOUNTS, _NEW_PIDS, _NEW_NETWORK = 0x20000, 0x20000000, 0x40000000
_ALL_PRIVATE = 0x44000
_SIOCSIFFLAGS, _IFF_UP = 0x8914, 1
_PR_SET_PDEATHSIG = 1
# Programs put files of fixed names there: each Xvfb takes display 0, and `ip netns` its names.
_SHARED_FOLDERS = ("/dev/shm", "/run/netns", "/tmp/.X11-unix")
_LOOK_EVERY_S = 2.0
# Not 19: where another program keeps the cores busy, that leaves 3% of one, and tests time out.
_LOW_PRIORITY = 10
_libc = ctypes.CDLL(None, use_errno=True)

_LEDGER = re.compile(r"^ledger$|blindpair\.ledger\.seat|/etcd$")  # in a word of its command


class Outcome(msgspec.Struct):
    status: int | None = None  # of the job, negative for a signal
    memory_mb: int = 0
    ran_a_ledger: bool = False


def can_wall_in() -> bool:
    """Root in a container often may not."""
    if not (pid := os.fork()):
        flags = _NEW_MOUNTS | _NEW_PIDS | _NEW_NETWORK
        os._exit(bool(_libc.unshare(flags) or _libc.mount(b"", b"/", None, _ALL_PRIVATE, None)))
    return not os.waitpid(pid, 0)[1]


class Cell:
    """`folder` is the job's TMPDIR. It is removed afterwards, unless the job dies or keeps it."""

    def __init__(self, folder: Path, *, is_walled: bool, is_patient: bool) -> None:
        self.folder, self._is_walled, self._is_patient = folder, is_walled, is_patient
        self._outcome_file, self._kept_file = folder.with_suffix(".json"), folder / "kept"

    def start(self, job: Callable[[], None], close_inherited: Callable[[], None]) -> None:
        self.folder.mkdir()
        sys.stdout.flush()
        sys.stderr.flush()
        # A keeper hears its signals by waiting for them, and must miss none that comes early.
        heard = {END, ABORT, signal.SIGCHLD}
        before = signal.pthread_sigmask(signal.SIG_BLOCK, {*heard, signal.SIGINT})
        self.pid = _fork_into_new_pids() if self._is_walled else os.fork()
        if not self.pid:
            _exit_after(lambda: self._keep(job, close_inherited, heard))
        signal.pthread_sigmask(signal.SIG_SETMASK, before)

    def keep_files(self) -> None:
        """For the job to call."""
        self._kept_file.touch()

    def wait(self) -> tuple[Outcome, float]:
        """Also the core-seconds of all that ran in it."""
        *_, used = os.wait4(self.pid, 0)
        outcome = Outcome()
        with contextlib.suppress(FileNotFoundError):  # The keeper itself was killed.
            outcome = msgspec.json.decode(self._outcome_file.read_bytes(), type=Outcome)
            self._outcome_file.unlink()
        with contextlib.suppress(OSError):
            self.folder.rmdir()
        return outcome, used.ru_utime + used.ru_stime

    def _keep(
        self,
        job: Callable[[], None],
        close_inherited: Callable[[], None],
        heard: set[signal.Signals],
    ) -> None:
        _libc.prctl(_PR_SET_PDEATHSIG, END)
        adopt_orphans()
        close_inherited()
        on_disk = os.open(self.folder, os.O_RDONLY)
        if self._is_walled:
            _wall_in(self.folder)
        # Ctrl-C is for the runner alone. And Linux may share the processor among sessions first:
        # cells that had one between them would get no more than one network, which has its own.
        os.setsid()
        if self._is_patient:
            _give_way()
        if not (worker := os.fork()):
            os.close(on_disk)
            _exit_after(lambda: self._work(job))
        outcome = self._watch(worker, heard)
        _end_descendants()
        if not (outcome.status or self._kept_file.exists()):
            shutil.rmtree(self.folder, ignore_errors=True)
        elif self._is_walled:
            copy = ["cp", "-ax", "--sparse=always", ".", f"/proc/self/fd/{on_disk}/"]
            subprocess.run(copy, cwd=self.folder, pass_fds=[on_disk], check=False)
        self._outcome_file.write_bytes(msgspec.json.encode(outcome))

    def _work(self, job: Callable[[], None]) -> None:
        """With the signals of a program that was started from a terminal, however we were."""
        os.setpgid(0, 0)
        signal.signal(signal.SIGINT, signal.default_int_handler)
        for number in (signal.SIGTERM, signal.SIGHUP, signal.SIGQUIT):
            signal.signal(number, signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_SETMASK, [])
        os.environ["TMPDIR"] = tempfile.tempdir = str(self.folder)
        clock.set_by_the_wall_clock()  # so that a step of it spoils only the cells that it strikes
        job()

    def _watch(self, worker: int, heard: set[signal.Signals]) -> Outcome:
        outcome = Outcome()
        while outcome.status is None:
            if not (signalled := signal.sigtimedwait(heard, _LOOK_EVERY_S)):
                self._measure(outcome)
            elif signalled.si_signo == END:
                break
            elif signalled.si_signo == ABORT:
                os.kill(worker, signal.SIGABRT)
                os.kill(worker, signal.SIGCONT)
            while outcome.status is None and (ended := os.waitpid(-1, os.WNOHANG))[0]:
                if ended[0] == worker:
                    outcome.status = os.waitstatus_to_exitcode(ended[1])
        return outcome

    def _measure(self, outcome: Outcome) -> None:
        """Pages that forks share count once for each, which errs on the safe side."""
        used = shutil.disk_usage(self.folder).used if self._is_walled else 0
        for process in psutil.Process().children(recursive=True):
            with contextlib.suppress(psutil.Error):
                memory = process.memory_info()
                used += memory.rss - memory.shared
                outcome.ran_a_ledger |= any(map(_LEDGER.search, process.cmdline()))
        outcome.memory_mb = max(outcome.memory_mb, used >> 20)


def _exit_after(run: Callable[[], None]) -> NoReturn:
    """A forked process must never return into its parent's code."""
    try:
        run()
        os._exit(0)
    except BaseException:
        os.write(2, traceback.format_exc().encode())
    finally:
        os._exit(1)


def _fork_into_new_pids() -> int:
    """The child is process 1 there, so the kernel ends all the others with it."""
    with Path("/proc/self/ns/pid").open() as ours:
        _check(_libc.unshare(_NEW_PIDS))
        if pid := os.fork():
            _check(_libc.setns(ours.fileno(), _NEW_PIDS))
    return pid


def _wall_in(folder: Path) -> None:
    _check(_libc.unshare(_NEW_MOUNTS | _NEW_NETWORK))
    _check(_libc.mount(b"", b"/", None, _ALL_PRIVATE, None))
    _check(_libc.mount(b"proc", b"/proc", b"proc", 0, None))
    # Those that hold the run's own files must stay in view.
    for path in (*(Path(it) for it in _SHARED_FOLDERS if not folder.is_relative_to(it)), folder):
        with contextlib.suppress(FileExistsError):
            path.mkdir()
            path.chmod(path.parent.stat().st_mode)
        _check(_libc.mount(b"tmpfs", bytes(path), b"tmpfs", 0, None))
    with socket.socket() as any_socket:
        fcntl.ioctl(any_socket, _SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", _IFF_UP))


def _check(result: int) -> None:
    if result:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def _give_way() -> None:
    os.nice(_LOW_PRIORITY)
    with contextlib.suppress(OSError):
        Path("/proc/self/autogroup").write_text(str(_LOW_PRIORITY))


def _end_descendants() -> None:
    """Each one's children become ours as it dies. An unreaped child's id cannot be reused."""
    while children := psutil.Process().children():
        for child in children:
            os.kill(child.pid, signal.SIGKILL)
        os.wait()
