"""Naming and ending processes, without ever signalling one that is not ours."""

import contextlib
import ctypes
import io
import os
import signal
from pathlib import Path

import msgspec

_PR_SET_PDEATHSIG = 1
_PR_SET_CHILD_SUBREAPER = 36
_TICKS_PER_S = os.sysconf("SC_CLK_TCK")
_STAT_BYTES_MAX = 4096
# Positions in /proc/PID/stat, counted from the field after the command's name.
_STATE, _PARENT, _USER_TICKS, _STARTED, _RESIDENT_PAGES = 0, 1, 11, 19, 21


class Process(msgspec.Struct, frozen=True):
    """A pid is reused. Together with its start time, it names one process for good."""

    pid: int
    started_ticks: int

    @classmethod
    def of(cls, pid: int) -> "Process":
        """`pid` must be this process or an unreaped child, so that it cannot have been reused."""
        return cls(pid, int(_stat(pid)[_STARTED]))

    @classmethod
    def this(cls) -> "Process":
        return cls.of(os.getpid())

    @property
    def state(self) -> str:
        fields = _stat(self.pid)
        if not fields or int(fields[_STARTED]) != self.started_ticks or fields[_STATE] in "ZX":
            return "stopped"
        return "paused" if fields[_STATE] == "T" else "running"

    @property
    def alive(self) -> bool:
        return self.state != "stopped"

    def send(self, number: signal.Signals) -> None:
        if self.alive:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, number)

    def descendants(self) -> list["Process"]:
        children: dict[int, list[Process]] = {}
        for entry in Path("/proc").iterdir():
            if entry.name.isdigit() and (fields := _stat(int(entry.name))):
                child = Process(int(entry.name), int(fields[_STARTED]))
                children.setdefault(int(fields[_PARENT]), []).append(child)
        family = [self] if self.alive else []
        for member in family:
            family.extend(children.get(member.pid, ()))
        return family[1:]

    def send_to_group(self, number: signal.Signals) -> None:
        """As if to a whole machine: a node leads a process group, which holds its workers."""
        if self.alive:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.pid, number)

    def core_s(self) -> float:
        """Processor time so far, with that of the children it has reaped."""
        ticks = _stat(self.pid)[_USER_TICKS : _USER_TICKS + 4]
        return sum(map(int, ticks)) / _TICKS_PER_S

    def resident_bytes(self) -> int:
        fields = _stat(self.pid)
        return int(fields[_RESIDENT_PAGES]) * os.sysconf("SC_PAGE_SIZE") if fields else 0


def _stat(pid: int) -> list[str]:
    """Unbuffered and without pathlib, since a look for descendants reads every process's."""
    try:
        with io.FileIO(f"/proc/{pid}/stat") as file:
            return file.read(_STAT_BYTES_MAX).rpartition(b")")[2].decode().split()
    except (FileNotFoundError, ProcessLookupError):
        return []


def die_with(parent_pid: int) -> None:
    """Have the kernel kill this process when its parent ends, however it ends."""
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent_pid:
        os._exit(1)


def adopt_orphans() -> None:
    """Become the parent of any descendant whose own parent dies."""
    ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1)
