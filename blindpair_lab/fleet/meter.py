"""What one machine and its nodes use, from moment to moment."""

import contextlib
import math
import operator
import os
import socket
import time
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path

import msgspec
import psutil

from blindpair.net.member import State, read_status
from blindpair_lab.local.processes import Process


class Use(msgspec.Struct, array_like=True):
    """Of one node, with its children, since the last look."""

    processes_core_s: list[float]  # its own first
    mb: float  # resident now, with the pages that it shares
    kernel_s: list[float] = []  # of each of those times: mostly sending and receiving
    queued_s: list[float] = []  # for which its threads were ready, and waited for a core

    @property
    def core_s(self) -> float:
        return sum(self.processes_core_s)

    @property
    def busiest_core_s(self) -> float:
        return max(self.processes_core_s, default=0.0)


class Look(msgspec.Struct, array_like=True):
    at: float
    span_s: float  # since the last
    busy_core_s: float  # of the whole machine, with its kernel and any tunnel
    sent_bytes: int  # to other machines, with headers
    serving: int  # volunteers here whom the roster lists, and has not removed
    use: dict[str, Use]  # by node
    stolen_core_s: float  # for which a virtual machine was ready to run, and was not let
    network_core_s: float = 0.0  # of the busy time: the kernel's handling of packets
    disk_s: float = 0.0  # for which any process waited for a disk


@dataclass(frozen=True)
class Metered:
    cores: int
    looks: list[Look]


@dataclass(frozen=True)
class Window:
    from_s: float
    until_s: float

    @property
    def span_s(self) -> float:
        return self.until_s - self.from_s

    def holds(self, at: float | None) -> bool:
        return at is not None and self.from_s <= at <= self.until_s

    def weighed(self, looks: Iterable[Look]) -> Iterator[tuple[Look, float]]:
        """Each look that overlaps it, with the share of that look's time that is inside."""
        for look in looks:
            inside_s = min(look.at, self.until_s) - max(look.at - look.span_s, self.from_s)
            if inside_s > 0:
                yield look, inside_s / look.span_s


def role_of(node: str) -> str:
    return node.rpartition("-")[0]


def count_serving(folders: Iterable[Path]) -> int:
    """By each volunteer's own word, which is stale once it has died."""
    return sum(each.state is State.SERVING for each in map(read_status, folders) if each)


class Meter:
    """Of the cores that this process may use."""

    def __init__(self, machine: str) -> None:
        self._interfaces = _interfaces(machine)
        self._spent: dict[psutil.Process, tuple[float, float, float]] = {}
        self._totals = self._read_totals()
        self.looks: list[Look] = []

    def look(self, at: float, nodes: Mapping[str, Process], serving: int) -> None:
        before, self._totals = self._totals, self._read_totals()
        span_s, busy_s, sent, *rest = map(operator.sub, self._totals, before)
        use = {name: self._use(family) for name, family in _families(nodes).items()}
        self.looks.append(Look(at, span_s, busy_s, int(sent), serving, use, *rest))

    def _use(self, family: Iterable[psutil.Process]) -> Use:
        use = Use([], 0, [], [])
        for process in family:
            with contextlib.suppress(psutil.Error, OSError):
                times, mb = process.cpu_times(), process.memory_info().rss / 1e6
                spent = times.user + times.system, times.system, _queued_s(process.pid)
                before, self._spent[process] = self._spent.get(process, (0, 0, 0)), spent
                columns = use.processes_core_s, use.kernel_s, use.queued_s
                for column, now_s, before_s in zip(columns, spent, before, strict=True):
                    column.append(round(max(0.0, now_s - before_s), 2))  # A thread may have ended.
                use.mb += round(mb)
        return use

    def _read_totals(self) -> tuple[float, ...]:
        every, counters = psutil.cpu_times(percpu=True), psutil.net_io_counters(pernic=True)
        own = [every[core] for core in os.sched_getaffinity(0)]
        network_s = sum(times.irq + times.softirq for times in own)
        busy_s = network_s + sum(times.user + times.nice + times.system for times in own)
        sent_bytes = sum(counters[name].bytes_sent for name in self._interfaces)
        stolen_s = sum(times.steal for times in own)
        return time.monotonic(), busy_s, sent_bytes, stolen_s, network_s, _disk_s()


def _queued_s(pid: int) -> float:
    threads = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(each.read_text().split()[1]) for each in threads) / 1e9


def _disk_s() -> float:
    """Not a number, where the kernel does not count it."""
    try:
        return int(Path("/proc/pressure/io").read_text().split()[4].removeprefix("total=")) / 1e6
    except OSError:
        return math.nan


def _families(nodes: Mapping[str, Process]) -> dict[str, list[psutil.Process]]:
    """Each living node's process, and those below it."""
    children: dict[int, list[psutil.Process]] = {}
    by_pid = {process.pid: process for process in psutil.process_iter(["ppid"])}
    for process in by_pid.values():
        children.setdefault(process.info["ppid"], []).append(process)
    living = {name: node.pid for name, node in nodes.items() if node.alive and node.pid in by_pid}
    families = {name: [by_pid[pid]] for name, pid in living.items()}
    for family in families.values():
        for member in family:
            family.extend(children.get(member.pid, ()))
    return families


def _interfaces(machine: str) -> list[str]:
    """The one with the machine's address, and not whatever a tunnel runs over."""
    own = socket.gethostbyname(machine)
    return [
        name
        for name, addresses in psutil.net_if_addrs().items()
        for each in addresses
        if each.address == own
    ]
