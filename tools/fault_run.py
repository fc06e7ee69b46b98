"""Runs the outside check's schedule. From the repository's root: python -m tools.fault_run

On 20 machines:
1. `found` a federation for their addresses, and copy that folder to each. Colluders meet in its
   folder `ring`, so they must share that.
2. Start `play` on all at one moment. Setting clocks and filling disks needs --disposable, and root.
3. Cut the network and the power as `outages` lists. After a power cut, start `play` as before.
4. Gather every machine's OUT folder, and give all the .jsonl files to outside_check.py.

On one machine, rehearsal.py does steps 2 to 4.
"""

import json
import re
import subprocess
import sys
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
    "min_groups=4",
    "plain_http=1",
    f"epoch_s={plan.EPOCH_S}",
)
_RULES += (f"token_key_s={plan.TOKEN_KEY_S}",)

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
    """By the founding guide, as a pilot. The defaults need about 41 cores in all."""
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
        _blindpair(
            "office",
            "found",
            "outside",
            "--dir",
            folder / "office",
            "--pilot",
            *rules,
            *applications,
        )
        list(pool.map(accept, GROUPS))
        list(pool.map(invite, (v for each in plan.VOLUNTEERS for v in setup.volunteers_on(each))))
        events = plan.schedule_of(setup.acts).events
        list(pool.map(invite, (each.node for each in events if isinstance(each, plan.Home))))
    # One gateway has worker processes and the other has none, so that both kinds are tried.
    settings = folder / plan.GATEWAYS[0] / "settings.toml"
    settings.write_text("workers = 2\n" + re.sub(r"(?m)^workers = .*\n", "", settings.read_text()))
    setup.keys["larch/judge"] = Folder(folder / "larch/judge").signer().public.hex()
    (folder / "setup.json").write_bytes(msgspec.json.encode(setup))


def _blindpair(*arguments: object) -> None:
    subprocess.run([*BLINDPAIR, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


# `disposable` adds the faults of clocks and full disks; there is no gain to measure. It is off
# because it needs root, and sets the real clock. Turn it on only on a machine that can be
# thrown away. No journal entry treats it.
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


if __name__ == "__main__":
    app()
