"""The outside check on one machine. As root, from the repository's root, on 14 cores and 23 GB:

    python -m tools.fault_run found FOUNDED 10.20.0.{1..20} --cores 0.25 --rate 4 --burst 20
    python -m tools.rehearsal run FOUNDED OUT
    python -m tools.outside_check OUT/*/*.jsonl

Each of the 20 machines is a network namespace, with a small tmpfs as its disk and a wall clock of
its own for its Python nodes. The round trip is 10 ms. A power cut is a kill, so writes that were
never synced survive it. A home has two more namespaces, and hangs off one of the machines.
"""

import contextlib
import json
import mmap
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterable, Iterator
from ipaddress import IPv4Network
from pathlib import Path
from typing import Any

import typer

from blindpair_lab import clock
from blindpair_lab.internet import world
from blindpair_lab.internet.conditions import Line, Router
from blindpair_lab.internet.namespace import own_namespace
from tools import fault_schedule as plan
from tools.fault_player import BLINDPAIR, FIRST_VOLUNTEER_PORT, RECORD, Player, Setup
from tools.fault_schedule import MACHINES, Attack, Fault, Home, MachineFault, Outage, Restore
from tools.outside_check import Ask, Record, read_lines

_TOOLS = Path(__file__).resolve().parent
_ROUND_TRIP_S = 0.01
_HOME_LINE = Line(round_trip_ms=50, loss=0.005, uplink_mbit_s=20)
_NOBODY = 255  # a machine that does not exist, to which a cut link's packets are sent
_PROMPT_PART, _ANSWER_PART = 16, 24  # characters
_ANSWERS_SOUGHT_IN_MEMORY = 3
_FLOOD = ("--hoard", 20, "--rate", 20, "--seed", 6)
_FLOOD_IN_TURN = ("--hoard", 20, "--rate", 20, "--seed", 7, "--in-turn")
_SIGNS_OF_A_BUG = ('"Bug"', "Traceback (most recent call last):", "never retrieved")

app = typer.Typer(help=__doc__)


@app.command()
def run(founded: Path, out: Path) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    out.mkdir(parents=True)
    rehearsal = _Rehearsal(founded.resolve(), out.resolve())
    try:
        rehearsal.run()
    finally:
        rehearsal.clear_up()
    sift(out)


@app.command(hidden=True)
def play(founded: Path, machine: int, data: Path, out: Path, start: float = 0) -> None:
    _Player(founded, machine, data, out, start).play(is_disposable=data.is_mount())


@app.command()
def sift(out: Path) -> None:
    """Adds to the record what the logs and disks hold: bugs, and parts of prompts and answers."""
    asks = Record(read_lines(out.glob("*/asks-*.jsonl"))).asks
    prompts = (ask.sent["prompt"] for ask in asks)
    parts = {each[at : at + _PROMPT_PART] for each in prompts for at in (0, len(plan.MARK) + 1)}
    parts = {part for part in parts if len(part) == _PROMPT_PART} | set(_answer_parts(asks))
    places = [*out.glob("*/*.log"), *out.glob("disks/*"), *out.glob("*/asks-0.jsonl")]
    grep = ["grep", "-rlF", "--devices=skip", "--file=-", *map(str, places)]
    found = subprocess.run(
        grep, input="\n".join(parts), text=True, capture_output=True, env={"LC_ALL": "C"}
    )
    holders = [Path(path) for path in found.stdout.splitlines()]
    names = [it.name if it.suffix == ".jsonl" else str(it.relative_to(out)) for it in holders]
    lines: list[dict[str, object]] = [{"is": "searched", "in": "files", "holders": names}]
    for log in out.glob("*/*.log"):
        texts = log.read_text(errors="replace").splitlines()
        if bugs := [text for text in texts if any(sign in text for sign in _SIGNS_OF_A_BUG)]:
            lines.append({"is": "bug", "node": log.stem, "count": len(bugs), "said": bugs[0][:300]})
    dated = (json.dumps(line | {"at": clock.unix_s()}) + "\n" for line in lines)
    (out / "0" / "sifted.jsonl").write_text("".join(dated))


def _answer_parts(asks: Iterable[Ask]) -> Iterator[str]:
    """Those that are too varied to be met by chance."""
    for ask in asks:
        part = "".join(piece["text"] for piece in ask.every("piece"))[-_ANSWER_PART:]
        if len(set(part)) > _ANSWER_PART // 2 and min(part) >= " ":
            yield part


class _Player(Player):
    def __init__(self, founded: Path, machine: int, data: Path, out: Path, start: float) -> None:
        super().__init__(founded, machine, data, out, start)
        self._booted = clock.BOOTED_AT_UNIX_S  # one time line for all, even if the clock steps
        if not (offset := out / "clock").exists():
            offset.write_bytes(bytes(8))
        with offset.open("r+b") as file:
            self._offset_s = memoryview(mmap.mmap(file.fileno(), 8)).cast("d")
        os.environ["CLOCK_OFFSET_FILE"] = str(offset)
        os.environ["PYTHONPATH"] = f"{_TOOLS / 'wrong_clock'}:{_TOOLS.parent}"
        self._homes: dict[str, world.Home] = {}
        self._asleep: set[str] = set()
        self._for_good = contextlib.ExitStack()

    def _start_nodes(self) -> None:
        super()._start_nodes()
        homes = (it for it in self._schedule.events if isinstance(it, Home))
        if own := [each for each in homes if each.machine == self._machine]:
            self._world = self._for_good.enter_context(world.internet(_homes_of(self._machine)))
            self._join_world()
            self._begin(self._switch_on, own)

    def _join_world(self) -> None:
        """This machine forwards its homes' packets, so whatever cuts it off cuts them off."""
        machine, backbone = own_namespace(), self._world.backbone
        end = "address 02:00:00:00:00:01 arp off"
        machine.set_ipv4({"ip_forward": 1})
        machine.ip(
            f"link add homes {end} type veth peer name world {end} netns {backbone.path}",
            "link set homes up",
            f"route replace {_homes_of(self._machine)} dev homes",
        )
        backbone.ip("link set world up", "route add default dev world")

    def _switch_on(self, homes: list[Home]) -> None:
        for at_s, node, _, router in homes:
            self._wait_until(max(at_s, plan.FIRST_ASK_S))
            home = self._homes[node] = self._world.add_home(Router(router), _HOME_LINE)
            home.machine.ip("address add 127.0.0.1/8 dev lo")
            joining = [
                self._founded / plan.inviter(node) / "invitations" / f"{node}.invitation",
                *("--dir", self._data / node, "--cores", self._setup.cores),
                *("--upload-mbit-s", _HOME_LINE.uplink_mbit_s, "--port", FIRST_VOLUNTEER_PORT),
            ]
            command = ["nsenter", f"--net={home.machine.path}", *BLINDPAIR, "join", *joining]
            with self._lock:
                self._spawn(node, command)
                self._commands[node] = command
            self._note("home", node=node, router=router)

    def _harm_home(self, fault: Fault) -> None:
        self._wait_until(fault.at_s)
        if (node := fault.node) not in self._homes:
            return
        self._note("fault", do=fault.do, node=node, for_s=fault.for_s)
        if fault.do == "move":
            self._homes[node] = self._world.move(self._homes[node])
            return
        with self._frozen(node):
            self._cut_off(self._asleep | {node})
            time.sleep(fault.for_s)
            self._cut_off(self._asleep - {node})

    def _cut_off(self, asleep: set[str]) -> None:
        self._asleep = asleep
        self._world.cut_off(self._homes[node] for node in asleep)

    def _nodes(self) -> Iterator[tuple[str, list[Any]]]:
        for node, command in super()._nodes():
            if node in plan.GATEWAYS and "lie" not in command:  # traced, and never lying
                command = [*RECORD, "lie", *command[-2:], "--until", 0]
            yield node, command

    def _spawn(self, name: str, command: list[Any]) -> None:
        if name in plan.GATEWAYS or name.startswith("asks-"):
            command = [*RECORD, "--trace", *command[len(RECORD) :]]
        super()._spawn(name, command)

    def _arrange(self, event: plan.Event, is_disposable: bool) -> None:
        if isinstance(event, Attack) and self._machine == plan.ASKERS[1]:
            self._begin(self._attack, event)
        elif isinstance(event, Restore):
            is_office = self._machine == plan.ASKERS[0]
            for errand in (self._back_up, self._restore) if is_office else (self._accept,):
                self._begin(errand, event)
        super()._arrange(event, is_disposable)

    def _attack(self, attack: Attack) -> None:
        self._wait_until(attack.at_s)
        self._note("attacker", name=attack.name)
        self._signed_in.wait()  # On a slow machine, the federation may still be starting.
        lasting = ("--seconds", min(attack.for_s, self._schedule.length_s - attack.at_s))
        member, launcher = self._data / "member", self._founded / "birch" / "launcher.html"
        if attack.name == "spent-tokens":
            self._spawn("asks-6", [*RECORD, "asks", member, *_FLOOD, *lasting])
        elif attack.name == "thieves-in-turn":
            self._spawn("asks-7", [*RECORD, "asks", member, *_FLOOD_IN_TURN, *lasting])
        elif attack.name == "browser":
            self._spawn("asks-browser", [*RECORD, "browse", member, launcher, *lasting])
        else:
            folders = self._founded, self._data / attack.name
            self._spawn(attack.name, [*RECORD, "attack", attack.name, *folders, *lasting])

    def _back_up(self, restore: Restore) -> None:
        """As a daily job would, but so often that it meets every step of the restore."""
        backing_up = ["backup", self._data / "accounts.backup", "--dir", self._data / "office"]
        self._wait_until(restore.at_s - 15)
        while self._now_s() < restore.at_s + plan.RESTORING_STEPS_S[2]:
            done = subprocess.run(
                [*BLINDPAIR, "office", *map(str, backing_up)], capture_output=True
            )
            self._note("attack", name="restore", tried=f"a backup: code {done.returncode}")
            time.sleep(1)

    def _restore(self, restore: Restore) -> None:
        office, copies = ("--dir", self._data / "office"), [self._data / "accounts.backup"]
        self._wait_until(restore.at_s + 1)
        self._insist("office", "new-ledger", "--yes", *office)
        self._step_done(0).touch()
        self._wait_until(restore.at_s + plan.RESTORING_STEPS_S[1])
        if restore.salvages:
            copies += (self._salvage_of(each.partition("/")[0]) for each in plan.REPLICAS)
        self._insist("office", "restore", *copies, *office)
        self._step_done(1).touch()
        kind = "salvaged" if restore.salvages else "restored"
        self._note(kind, at_s=restore.at_s, until=clock.unix_s())

    def _accept(self, restore: Restore) -> None:
        bundle = self._data.with_name(str(plan.ASKERS[0])) / "office" / "federation.bundle"
        first_s, _, last_s = plan.RESTORING_STEPS_S
        self._wait_until(restore.at_s)
        self._has_a_ledger.clear()
        for step, after_s in enumerate((first_s, last_s)):
            self._wait_until(restore.at_s + after_s)
            while not self._step_done(step).exists():  # On a slow machine, the office is late.
                time.sleep(0.2)
            for group in self._groups:
                own = "--dir", self._data / group
                self._insist("group", "accept", *own, bundle)
                if after_s == first_s and restore.salvages and f"{group}/ledger" in plan.REPLICAS:
                    self._insist("group", "salvage", self._salvage_of(group), *own)
        self._has_a_ledger.set()

    def _step_done(self, step: int) -> Path:
        return self._out.with_name(f"restoring-{step}")

    def _salvage_of(self, group: str) -> Path:
        return self._data.with_name(str(plan.GROUPS[group][0])) / f"{group}.salvage"

    def _set_clock(self, fault: MachineFault) -> None:
        self._wait_until(fault.at_s)
        self._offset_s[0] = fault.amount
        self._note("fault", do="clock", node="", for_s=fault.for_s)
        time.sleep(fault.for_s)
        self._offset_s[0] = 0

    def _harm_node(self, fault: Fault) -> None:
        if fault.node.startswith("asks-"):
            self._freeze_asker(fault)
            return
        if fault.do in ("move", "sleep"):
            self._harm_home(fault)
            return
        super()._harm_node(fault)
        if fault.do == "rewind":
            shutil.rmtree(self._old_copy(fault.node), ignore_errors=True)

    def _freeze_asker(self, fault: Fault) -> None:
        self._wait_until(fault.at_s)
        if fault.node in self._processes:
            self._note("fault", do=fault.do, node=fault.node, for_s=fault.for_s)
            with self._frozen(fault.node):
                time.sleep(fault.for_s)

    def _secrets(self) -> list[bytes]:
        """The ends of the latest answers too, since here every machine can read the record."""
        asks = Record(read_lines(self._out.parent.glob("*/asks-0.jsonl"))).asks
        latest = list(_answer_parts(asks))[-_ANSWERS_SOUGHT_IN_MEMORY:]
        return [*super()._secrets(), *(part.encode() for part in latest)]


class _Rehearsal:
    def __init__(self, founded: Path, out: Path) -> None:
        self._founded, self._out, self._setup = founded, out, Setup.read(founded)
        self._switch = f"blindpair-{os.getpid()}"
        self._spaces = [f"{self._switch}-{machine}" for machine in range(MACHINES)]
        self._players: dict[int, subprocess.Popen[bytes]] = {}
        self._start = 0.0

    def run(self) -> None:
        self._wire_up()
        self._start = clock.unix_s() + 20  # for a hundred interpreters to start on one machine
        for machine in range(MACHINES):
            self._power_on(machine)
        for event in plan.schedule_of(self._setup.acts).events:
            if isinstance(event, Outage):
                threading.Thread(target=self._bring, args=[event], daemon=True).start()
        self._players[plan.ASKERS[0]].wait()
        time.sleep(3)

    def clear_up(self) -> None:
        """The switch ends by itself, with this process."""
        for player in self._players.values():
            player.terminate()
            player.wait()
        for space in (self._switch, *self._spaces):
            subprocess.run(["ip", "netns", "delete", space], check=False)
        time.sleep(1)
        data = self._out / "data"
        subprocess.run(["cp", "-a", "--sparse=always", data, self._out / "disks"], check=False)
        for disk in data.iterdir():
            subprocess.run(["umount", "--lazy", disk], check=False)

    def _wire_up(self) -> None:
        for space in (self._switch, *self._spaces):
            _add_namespace(space)
        switch = [sys.executable, _TOOLS / "switch.py", MACHINES, _ROUND_TRIP_S / 2]
        command = ["ip", "netns", "exec", self._switch, "nice", "-n", "-15", *map(str, switch)]
        self._switching = subprocess.Popen(command, stdout=subprocess.PIPE)
        assert self._switching.stdout
        self._switching.stdout.readline()
        for machine, space in enumerate(self._spaces):
            _ip(self._switch, f"link set dev port{machine} netns {space}")
            wire = f"name wire mtu 9000 txqueuelen 10000 address {_hardware(machine)}"
            address = f"address add {self._setup.hosts[machine]}/24 dev wire"
            _ip(space, f"link set dev port{machine} {wire}", address)
            _ip(space, "link set dev wire up", "link set dev lo up")
            others = (each for each in plan.VOLUNTEERS if each != machine)
            _ip(space, *(f"route add {_homes_of(it)} via {self._setup.hosts[it]}" for it in others))
            (disk := self._out / "data" / str(machine)).mkdir(parents=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=768m", "disk", disk], check=True)
        self._route(tuple((machine,) for machine in range(MACHINES)), is_cut=False)

    def _power_on(self, machine: int) -> None:
        folders = self._out / "data" / str(machine), self._out / str(machine)
        playing = ["play", self._founded, machine, *folders, "--start", self._start]
        command = ["ip", "netns", "exec", self._spaces[machine], sys.executable]
        self._players[machine] = subprocess.Popen(
            [*command, "-m", "tools.rehearsal", *map(str, playing)]
        )

    def _bring(self, outage: Outage) -> None:
        time.sleep(self._start + outage.at_s - clock.unix_s())
        if outage.do == "power":
            for machine in outage.sides[0]:
                self._players[machine].terminate()
            time.sleep(outage.for_s)
            for machine in outage.sides[0]:
                self._power_on(machine)
        else:
            self._route(outage.sides, is_cut=True)
            cut = {"is": "cut", "at": clock.unix_s(), "sides": outage.sides}
            time.sleep(outage.for_s)
            with (self._out / "0" / "cuts.jsonl").open("a") as file:
                file.write(json.dumps(cut | {"until": clock.unix_s()}) + "\n")
            self._route(outage.sides, is_cut=False)

    def _route(self, sides: tuple[tuple[int, ...], ...], is_cut: bool) -> None:
        """Packets are lost in silence, as they would be between real machines."""
        for side in sides:
            others = [other for each in sides if each != side for other in each]
            lines = [
                f"neighbour replace {self._setup.hosts[other]} dev wire nud permanent "
                f"lladdr {_hardware(_NOBODY if is_cut else other)}"
                for other in others
            ]
            for machine in side:
                _ip(self._spaces[machine], *lines)


def _homes_of(machine: int) -> IPv4Network:
    return IPv4Network(f"198.18.{machine}.0/24")


def _hardware(machine: int) -> str:
    return f"02:00:00:00:00:{machine:02x}"


def _add_namespace(space: str) -> None:
    """Addresses and neighbours are about to change, so make sure that they are not this host's."""
    subprocess.run(["ip", "netns", "add", space], check=True)
    own = "/proc/self/ns/net"
    inside = subprocess.check_output(["ip", "netns", "exec", space, "readlink", own], text=True)
    if inside.strip() == str(Path(own).readlink()):
        raise RuntimeError(f"{space} is not a network namespace of its own")


def _ip(space: str, *lines: str) -> None:
    command = ["ip", "-netns", space, "-batch", "-"]
    subprocess.run(command, input="\n".join(lines), text=True, check=True)


if __name__ == "__main__":
    app()
