"""One machine's part in the outside check: it runs its nodes, and brings their faults on time.

It starts nodes by the commands in the guides, and follows the schedule without hearing from any
other machine. It keeps time by the monotonic clock, because the schedule sets the other one wrong.
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import msgspec

from blindpair.model.catalogue import SHIPPED
from blindpair.ops.page import PAGE_FILE, template
from tools import books
from tools import fault_schedule as plan
from tools.fault_schedule import (
    ASKERS,
    GROUPS,
    Amendment,
    Burst,
    Fault,
    Lie,
    MachineFault,
    Outage,
    Span,
)

BLINDPAIR = [sys.executable, "-m", "blindpair"]
RECORD = [sys.executable, "-m", "tools.record"]
LEDGER_PORT, RELAY_PORT, FIRST_VOLUNTEER_PORT = 7400, 7409, 7440

_STARVING_PERIOD_S = 0.2
_DRAIN_S = 100
_SIGNING_S = 120  # ahead, for the last amendment, or a slow machine would end before its folds
_LOOK_EVERY_S = 1.0
_READ_BYTES = 4 << 20


class Setup(msgspec.Struct):
    """It is kept in the founded folder, which every machine has a copy of."""

    hosts: list[str]
    acts: list[str]
    volunteers: int  # on each of their machines
    cores: float  # that each volunteer lends
    rate: float  # of asks, a second
    burst: float  # more of them, in the overload
    keys: dict[str, str] = {}  # of the groups' nodes, by name

    @classmethod
    def read(cls, founded: Path) -> "Setup":
        return msgspec.json.decode((founded / "setup.json").read_bytes(), type=cls)

    def volunteers_on(self, machine: int) -> list[str]:
        count = self.volunteers if machine in plan.VOLUNTEERS else 0
        return [plan.volunteer(machine, number) for number in range(count)]


class Player:
    """`out` must outlive a power cut, which `data` is meant to suffer."""

    def __init__(self, founded: Path, machine: int, data: Path, out: Path, start: float) -> None:
        self._founded, self._machine, self._data, self._out = founded, machine, data, out
        self._setup = Setup.read(founded)
        self._schedule = plan.schedule_of(self._setup.acts)
        self._end_s = self._schedule.length_s + plan.LAST_ANSWER_S + plan.ADDING_UP_S
        self._groups = [name for name, (at, roles) in GROUPS.items() if at == machine and roles]
        self._commands: dict[str, list[Any]] = {}
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self._held: set[str] = set()  # nodes that are down on purpose
        self._lock = threading.Lock()
        self._signed_in, self._has_a_ledger = threading.Event(), threading.Event()
        self._has_a_ledger.set()
        anchor = out / "start.json"
        self._is_back = anchor.exists()
        if not self._is_back:
            self._unpack()
            anchor.write_text(json.dumps([start, time.time() - time.monotonic()]))
        self._start, self._booted = json.loads(anchor.read_text())

    def play(self, is_disposable: bool) -> None:
        signal.signal(signal.SIGTERM, lambda *_: self._finish())
        self._start_nodes()
        if self._is_back:
            self._note_power_cut()
        for event in self._schedule.events:
            if event.at_s > self._now_s():
                self._arrange(event, is_disposable)
        if self._machine in ASKERS:
            self._begin(self._ask)
        while self._now_s() < self._end_s:
            time.sleep(2)
            self._revive()
        self._note("over")
        self._finish()

    def _start_nodes(self) -> None:
        self._commands = dict(self._nodes())
        asks = self._machine in ASKERS
        self._note("playing", is_back=self._is_back, nodes=list(self._commands), asks=asks)
        for node, command in self._commands.items():
            self._spawn(node, command)
            if node in plan.REPLICAS:
                self._begin(self._read_books, node)

    def _unpack(self) -> None:
        self._out.mkdir(parents=True, exist_ok=True)
        self._data.mkdir(parents=True, exist_ok=True)
        for name in self._groups + (["office"] if self._machine in ASKERS else []):
            shutil.copytree(self._founded / name, self._data / name)
        self._sync()

    def _nodes(self) -> Iterator[tuple[str, list[Any]]]:
        lies = {event.node: event for event in self._schedule.events if isinstance(event, Lie)}
        for node in (f"{group}/{role}" for group in self._groups for role in GROUPS[group][1]):
            role, settings = node.split("/")[1], self._data / node / "settings.toml"
            if lie := lies.get(node):
                yield node, [*RECORD, "lie", role, settings, *self._span_of(lie)]
            elif role == "cover":
                yield node, [*RECORD, "cover", settings]
            else:
                yield node, [*BLINDPAIR, role, settings]
        for number, node in enumerate(self._setup.volunteers_on(self._machine)):
            joining = [
                self._founded / plan.inviter(node) / "invitations" / f"{node}.invitation",
                *("--dir", self._data / node, "--address", self._setup.hosts[self._machine]),
                *("--port", FIRST_VOLUNTEER_PORT + number, "--cores", self._setup.cores),
            ]
            if (lie := lies.get(node)) and lie.manner == plan.COLLUDES:
                ring = self._founded / "ring"
                yield node, [*RECORD, "collude", *joining, ring, *self._span_of(lie)]
            elif lie:
                manner = self._setup.keys.get(lie.manner, lie.manner)
                yield node, [*RECORD, "cheat", *joining, *self._span_of(lie), "--manner", manner]
            else:
                yield node, [*BLINDPAIR, "join", *joining]

    def _span_of(self, lie: Lie) -> list[object]:
        return ["--after", self._start + lie.at_s, "--until", self._start + lie.at_s + lie.for_s]

    def _arrange(self, event: plan.Event, is_disposable: bool) -> None:
        is_first_asker = self._machine == ASKERS[0]
        match event:
            case Fault():
                self._begin(self._harm_node, event)
            case MachineFault() if event.machine == self._machine and is_disposable:
                self._begin(self._set_clock if event.do == "clock" else self._fill_disk, event)
            case Amendment() if plan.PUBLISHER in self._groups:
                self._begin(self._amend, event)
            case Span(kind="search"):
                self._begin(self._search, event.at_s)
            case Span(at_s, kind, for_s) if is_first_asker:
                self._note(kind, at_s=at_s, until=self._start + at_s + for_s, epoch_s=plan.EPOCH_S)
            case Lie(at_s, node, for_s) if node in self._commands:
                self._note("liar", at_s=at_s, node=node, until=self._start + at_s + for_s)

    # Processes

    def _spawn(self, name: str, command: list[Any]) -> None:
        """The recorder's output is part of the record. Everything else goes to a log."""
        self._keep_log(name)
        stem = self._out / name.replace("/", "-")
        output = stem.with_suffix(".jsonl" if command[: len(RECORD)] == RECORD else ".log")
        with output.open("ab") as stdout, stem.with_suffix(".log").open("ab") as stderr:
            self._processes[name] = subprocess.Popen(
                list(map(str, command)), stdout=stdout, stderr=stderr, process_group=0
            )

    def _keep_log(self, name: str) -> None:
        """A volunteer logs to its own folder, and starts that file anew each time."""
        with contextlib.suppress(OSError):
            text = (self._data / name / "node.log").read_bytes()
            with (self._out / f"{name}.log").open("ab") as log:
                log.write(text)

    def _signal(self, name: str, number: int) -> None:
        if self._processes[name].poll() is None:
            for pid in _family(self._processes[name].pid):
                with contextlib.suppress(OSError):
                    os.kill(pid, number)

    def _revive(self) -> None:
        """As a service manager would."""
        with self._lock:
            for node, command in self._commands.items():
                if node not in self._held and (code := self._processes[node].poll()) is not None:
                    self._note("died", node=node, code=code)
                    self._spawn(node, command)

    def _finish(self) -> None:
        for name in list(self._processes):
            self._signal(name, signal.SIGKILL)
            self._keep_log(name)
        os._exit(0)

    # Faults

    def _harm_node(self, fault: Fault) -> None:
        node = fault.node
        if node == plan.LEADER:
            node = next((each for each in self._commands if each.endswith("/ledger")), "")
        if node not in self._commands:
            return
        if fault.do == "rewind":
            self._wait_until(fault.at_s - fault.amount)
            with self._frozen(node):
                _copy(self._data / node, self._old_copy(node))
        if fault.node == plan.LEADER and not self._leads_at(fault.at_s):
            return
        self._wait_until(fault.at_s)
        self._note("fault", do=fault.do, node=node, for_s=fault.for_s)
        if fault.do == "pause":
            with self._frozen(node):
                time.sleep(fault.for_s)
        elif fault.do == "starve":
            while self._now_s() < fault.at_s + fault.for_s:
                with self._frozen(node):
                    time.sleep(_STARVING_PERIOD_S * fault.amount)
                time.sleep(_STARVING_PERIOD_S * (1 - fault.amount))
        else:
            self._stop_and_start(node, fault)

    def _stop_and_start(self, node: str, fault: Fault) -> None:
        with self._lock:
            self._held.add(node)
        if fault.do == "restart":
            self._processes[node].terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                self._processes[node].wait(_DRAIN_S)
        self._signal(node, signal.SIGKILL)
        time.sleep(fault.for_s)
        if fault.do in ("wipe", "rewind"):
            self._keep_log(node)
            shutil.rmtree(self._data / node)
            # A group restores a wiped role from the copy that it made at founding.
            source = self._old_copy(node) if fault.do == "rewind" else self._founded / node
            if source.exists():
                _copy(source, self._data / node)
            self._sync()
        self._has_a_ledger.wait()  # `blindpair run` starts no role in the middle of a restore.
        with self._lock:
            self._spawn(node, self._commands[node])
            self._held.remove(node)

    @contextlib.contextmanager
    def _frozen(self, node: str) -> Iterator[None]:
        self._signal(node, signal.SIGSTOP)
        yield
        self._signal(node, signal.SIGCONT)

    def _old_copy(self, node: str) -> Path:
        return self._out.with_name(self._out.name + "-copies") / node

    def _leads_at(self, at_s: float) -> bool:
        self._wait_until(at_s - 5)
        replica = f"{self._setup.hosts[self._machine]}:{LEDGER_PORT}"
        asking = ["leads", self._founded / "office", replica, "--at", self._start + at_s]
        return subprocess.run([*RECORD, *map(str, asking)], check=False).returncode == 0

    def _set_clock(self, fault: MachineFault) -> None:
        self._wait_until(fault.at_s)
        time.clock_settime(time.CLOCK_REALTIME, self._start + self._now_s() + fault.amount)
        self._note("fault", do="clock", node="", for_s=fault.for_s)
        time.sleep(fault.for_s)
        time.clock_settime(time.CLOCK_REALTIME, self._start + self._now_s())

    def _fill_disk(self, fault: MachineFault) -> None:
        """It goes on filling, since a node that deletes a file makes room."""
        self._wait_until(fault.at_s)
        filler = self._data / "filler"
        with filler.open("wb", buffering=0) as file:
            os.posix_fallocate(
                file.fileno(), 0, shutil.disk_usage(self._data).free - 2 * _READ_BYTES
            )
            file.seek(0, os.SEEK_END)
            self._note("fault", do="fill", node="", for_s=fault.for_s)
            while self._now_s() < fault.at_s + fault.for_s:
                with contextlib.suppress(OSError):
                    while file.write(bytes(4096)):
                        pass
                time.sleep(0.3)
        filler.unlink()

    def _note_power_cut(self) -> None:
        events = (event for event in self._schedule.events if isinstance(event, Outage))
        cuts = (each for each in events if each.do == "power" and self._machine in each.sides[0])
        at_s = max(cut.at_s for cut in cuts if cut.at_s < self._now_s())
        self._note("fault", at_s=at_s, do="power", node="", for_s=self._now_s() - at_s)

    def _amend(self, amendment: Amendment) -> None:
        """By the upgrading guide. The signers' folders are here only to save carrying the file."""
        is_last = amendment.changes == plan.RETIRING
        self._wait_until(amendment.at_s - _SIGNING_S * is_last)
        own, file, page = (self._data / name for name in (plan.PUBLISHER, "amendment", "page.html"))
        page.write_text(template(PAGE_FILE) + f"<!-- {amendment.at_s} -->")
        changes = [f"page={page}" if each == "page=" else each for each in amendment.changes]
        self._insist("amendment", "propose", "--dir", own, "--out", file, *changes)
        for group in list(GROUPS)[: (len(GROUPS) + 3) // 2]:
            if not (signer := self._data / "signers" / group).exists():
                _copy(self._founded / group, signer)
            self._insist("amendment", "sign", file, "--dir", signer, "--yes")
        self._wait_until(amendment.at_s)
        self._insist("amendment", "publish", file, "--dir", own)
        earlier = (each for each in self._schedule.events if isinstance(each, Amendment))
        version = 1 + sum(each.at_s <= amendment.at_s for each in earlier)
        model = "".join(digest for name, digest in SHIPPED.items() if f"model={name}" in changes)
        self._note("amended", version=version, model=model, epoch_s=plan.EPOCH_S)
        if is_last:
            self._note("retired")

    # Watching

    def _read_books(self, node: str) -> None:
        reader = books.Reader(self._data / node)
        while True:
            time.sleep(_LOOK_EVERY_S)
            for found in reader.look():
                self._note("books", None, node=node, **found)

    def _search(self, at_s: float) -> None:
        """For the mark that is in every prompt: in memory, on disk and in the logs."""
        self._wait_until(at_s)
        secrets = self._secrets()

        def has_secret(block: bytes) -> bool:
            return any(secret in block for secret in secrets)

        holders = {
            name
            for name, process in list(self._processes.items())
            if any(has_secret(block) for pid in _family(process.pid) for block in _memory(pid))
        }
        for path in (*self._data.rglob("*"), *self._out.glob("*.log")):
            with contextlib.suppress(OSError):
                if path.is_file() and has_secret(path.read_bytes()):
                    holders.add(path.name)
        self._note("searched", holders=sorted(holders))

    def _secrets(self) -> list[bytes]:
        return [f"{plan.MARK} ".encode()]

    def _ask(self) -> None:
        office, rate = self._data / "office", self._setup.rate
        is_first = self._machine == ASKERS[0]
        if is_first:
            hosts, lasting = self._setup.hosts, ("--seconds", self._end_s - self._now_s())
            relays = [f"http://{hosts[machine]}:{RELAY_PORT}" for machine in (5, 6)]
            self._spawn("ledger", [*RECORD, "ledger", office, *lasting])
            self._spawn("roster", [*RECORD, "roster", *relays, *lasting])
        group = "alder" if is_first else "birch"
        for account in [group] if is_first else [group, "federation/cover"]:
            self._insist("office", "grant", account, 100_000, "--reference", "a", "--dir", office)
        code = self._insist("office", "codes", group, "--dir", office).strip()
        card = self._founded / "alder" / "federation.card"
        self._insist("sign-in", card, "--dir", self._data / "member", "--code", code)
        self._insist("stop", "--dir", self._data / "member")  # The recorder has its own clients.
        self._signed_in.set()
        whole = Burst(plan.FIRST_ASK_S, self._schedule.length_s - plan.FIRST_ASK_S)
        if not is_first:
            self._start_asker(2, whole, 0.15 * rate)
            self._start_asker(3, whole, 0.1 * rate)
            return
        for seed in (0, 1):
            self._start_asker(seed, whole, 0.4 * rate)
        for burst in (event for event in self._schedule.events if isinstance(event, Burst)):
            for seed in (4, 5):
                self._start_asker(seed, burst, self._setup.burst / 2)

    def _start_asker(self, seed: int, span: Burst, rate: float, *options: str) -> None:
        self._wait_until(span.at_s)
        seconds = span.at_s + span.for_s - self._now_s()
        asking = ["--rate", rate, "--seconds", seconds, "--seed", seed, *options]
        self._spawn(f"asks-{seed}", [*RECORD, "asks", self._data / "member", *asking])

    def _insist(self, *arguments: object) -> str:
        """The federation may still be starting."""
        for _ in range(40):
            command = [*BLINDPAIR, *map(str, arguments)]
            done = subprocess.run(command, capture_output=True, text=True, check=False)
            if done.returncode == 0:
                return done.stdout
            time.sleep(1)
        raise RuntimeError(f"{arguments[:2]} keeps failing: {done.stderr}")

    # Time and notes

    def _begin(self, errand: Callable[..., None], *arguments: object) -> None:
        def pursue() -> None:
            try:
                errand(*arguments)
            except Exception as error:
                self._note("mishap", said=f"{errand.__name__}{arguments}: {error!r}")

        threading.Thread(target=pursue, daemon=True).start()

    def _now_s(self) -> float:
        return float(self._booted + time.monotonic() - self._start)

    def _wait_until(self, at_s: float) -> None:
        time.sleep(max(0, at_s - self._now_s()))

    def _note(self, kind: str, at_s: float | None = None, **fields: object) -> None:
        at_s = self._now_s() if at_s is None else at_s
        line = {"is": kind, "at": self._start + at_s, "machine": self._machine, **fields}
        with (self._out / "player.jsonl").open("a") as file:
            file.write(json.dumps(line) + "\n")

    def _sync(self) -> None:
        subprocess.run(["sync", "--file-system", self._data], check=True)


def _copy(source: Path, target: Path) -> None:
    """Unlike `shutil`, this copes with a replica's sockets."""
    target.parent.mkdir(parents=True, exist_ok=True)
    subprocess.run(["cp", "--archive", source, target], check=True)


def _family(pid: int) -> list[int]:
    children = []
    for task in Path(f"/proc/{pid}/task").glob("*"):
        with contextlib.suppress(OSError):
            children += (task / "children").read_text().split()
    return [pid, *(each for child in children for each in _family(int(child)))]


def _memory(pid: int) -> Iterator[bytes]:
    """All that the process can write to, in blocks that overlap by more than the mark's length."""
    with contextlib.suppress(OSError), Path(f"/proc/{pid}/mem").open("rb", 0) as memory:
        for span, rights, *_ in map(str.split, Path(f"/proc/{pid}/maps").read_text().splitlines()):
            first, end = (int(address, 16) for address in span.split("-"))
            if rights.startswith("rw") and end - first <= 1 << 30:
                for at in range(first, end, _READ_BYTES):
                    with contextlib.suppress(OSError):
                        yield os.pread(memory.fileno(), min(end - at, _READ_BYTES + 64), at)
                    time.sleep(0.003)
