"""Runs the outside check's schedule. From the repository's root: python -m tools.fault_run

On 16 machines:
1. `found` a federation for their addresses, and copy that folder to each.
2. Start `play` on all at one moment. Setting clocks and filling disks needs --disposable, and root.
3. Cut the network and the power as `outages` lists. After a power cut, start `play` as before.
4. Gather every machine's OUT folder, and give all the .jsonl files to outside_check.py.

`rehearse` does steps 2 and 3 in network namespaces, with a kill in place of a power cut.
"""

import json
import os
import re
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import typer

from blindpair.net.folder import Folder
from tools import fault_schedule as plan
from tools.fault_player import BLINDPAIR, Player, Setup
from tools.fault_schedule import GROUPS, MACHINES, Outage

_RULES: tuple[str, ...] = (
    "cover_floor=0.5",
    "min_operators=4",
    "plain_http=1",
    f"epoch_s={plan.EPOCH_S}",
)
_RULES += (f"token_key_s={plan.TOKEN_KEY_S}",)
_NOBODY = 255  # a machine that does not exist, to which a cut link's packets are sent

app = typer.Typer(help=__doc__)


@app.command()
def found(
    folder: Path,
    hosts: list[str],
    acts: str = ",".join(plan.ACTS),
    volunteers: int = 7,
    cores: float = 0.4,
    rate: float = 8.0,
    burst: float = 40.0,
) -> None:
    """By the founding guide. The defaults need about 41 cores in all."""
    if len(hosts) != MACHINES:
        raise typer.BadParameter(f"give {MACHINES} hosts")
    setup = Setup(hosts, acts.split(","), volunteers, cores, rate, burst)
    folder.mkdir(parents=True)

    def apply(group: str) -> None:
        machine, roles = GROUPS[group]
        running = ("--run", ",".join(roles), "--host", hosts[machine]) if roles else ()
        _blindpair("group", "apply", group, "--dir", folder / group, *running)

    def accept(group: str) -> None:
        bundle = folder / "office" / "federation.bundle"
        _blindpair("group", "accept", "--dir", folder / group, bundle)

    def invite(volunteer: str) -> None:
        _blindpair("group", "invite", volunteer, "--dir", folder / plan.inviter(volunteer))

    rules = [word for rule in _RULES for word in ("--rule", rule)]
    applications = [folder / group / f"{group}.application" for group in GROUPS]
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(apply, GROUPS))
        _blindpair("office", "found", "outside", "--dir", folder / "office", *rules, *applications)
        list(pool.map(accept, GROUPS))
        list(pool.map(invite, (v for each in plan.VOLUNTEERS for v in setup.volunteers_on(each))))
    # One gateway has worker processes and the other has none, so that both kinds are tried.
    settings = folder / plan.GATEWAYS[0] / "settings.toml"
    settings.write_text("workers = 2\n" + re.sub(r"(?m)^workers = .*\n", "", settings.read_text()))
    for node in (*plan.GATEWAYS, "larch/judge"):
        setup.keys[node] = Folder(folder / node).signer().public.hex()
    (folder / "setup.json").write_bytes(msgspec.json.encode(setup))


def _blindpair(*arguments: object) -> None:
    subprocess.run([*BLINDPAIR, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


@app.command()
def play(
    founded: Path, machine: int, data: Path, out: Path, start: float = 0, disposable: bool = False
) -> None:
    """MACHINE counts the hosts from 0. --start is the schedule's start in Unix time, or is now."""
    paths = founded.resolve(), data.resolve(), out.resolve()
    Player(paths[0], machine, *paths[1:], start or time.time()).play(disposable)


@app.command()
def outages(founded: Path) -> None:
    for outage in _outages(Setup.read(founded)):
        sys.stdout.write(json.dumps(outage._asdict()) + "\n")


def _outages(setup: Setup) -> list[Outage]:
    return [event for event in plan.schedule_of(setup.acts).events if isinstance(event, Outage)]


@app.command()
def rehearse(founded: Path, out: Path) -> None:
    """It needs root, and hosts that are addresses in one /24."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    out.mkdir(parents=True)
    rehearsal = _Rehearsal(founded, out)
    try:
        rehearsal.run()
    finally:
        rehearsal.clear_up()


class _Rehearsal:
    def __init__(self, founded: Path, out: Path) -> None:
        self._founded, self._out, self._setup = founded, out, Setup.read(founded)
        self._switch = f"blindpair-{os.getpid()}"
        self._spaces = [f"{self._switch}-{machine}" for machine in range(MACHINES)]
        self._players: dict[int, subprocess.Popen[bytes]] = {}
        self._start = 0.0

    def run(self) -> None:
        self._wire_up()
        self._start = time.time() + 20  # for a hundred interpreters to start on one machine
        for machine in range(MACHINES):
            self._power_on(machine)
        for outage in _outages(self._setup):
            threading.Thread(target=self._bring, args=[outage], daemon=True).start()
        self._players[plan.ASKERS[0]].wait()
        time.sleep(3)

    def clear_up(self) -> None:
        for player in self._players.values():
            player.terminate()
            player.wait()
        for space in (self._switch, *self._spaces):
            subprocess.run(["ip", "netns", "delete", space], check=False)

    def _wire_up(self) -> None:
        _ip("", *(f"netns add {space}" for space in (self._switch, *self._spaces)))
        _ip(self._switch, "link add name switch mtu 9000 type bridge", "link set dev switch up")
        for machine, space in enumerate(self._spaces):
            peer = f"name wire mtu 9000 address {_hardware(machine)} netns {space}"
            _ip(
                self._switch,
                f"link add name port{machine} mtu 9000 type veth peer {peer}",
                f"link set dev port{machine} master switch up",
            )
            address = f"address add {self._setup.hosts[machine]}/24 dev wire"
            _ip(space, address, "link set dev wire up", "link set dev lo up")

    def _power_on(self, machine: int) -> None:
        folders = self._out / "data" / str(machine), self._out / str(machine)
        playing = ["play", self._founded, machine, *folders, "--start", self._start]
        command = ["ip", "netns", "exec", self._spaces[machine], sys.executable]
        self._players[machine] = subprocess.Popen(
            [*command, "-m", "tools.fault_run", *map(str, playing)]
        )

    def _bring(self, outage: Outage) -> None:
        time.sleep(self._start + outage.at_s - time.time())
        if outage.do == "power":
            for machine in outage.sides[0]:
                self._players[machine].terminate()
            time.sleep(outage.for_s)
            for machine in outage.sides[0]:
                self._power_on(machine)
        else:
            self._route(outage.sides, is_cut=True)
            time.sleep(outage.for_s)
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


def _hardware(machine: int) -> str:
    return f"02:00:00:00:00:{machine:02x}"


def _ip(space: str, *lines: str) -> None:
    command = ["ip", *(("-netns", space) if space else ()), "-batch", "-"]
    subprocess.run(command, input="\n".join(lines), text=True, check=True)


if __name__ == "__main__":
    app()
