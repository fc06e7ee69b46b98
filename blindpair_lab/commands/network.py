"""Commands for a whole network on this machine."""

import contextlib
import dataclasses
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

if TYPE_CHECKING:
    from blindpair_lab.local.control import NetworkStatus
    from blindpair_lab.local.plan import Plan

Folder = Annotated[Path, typer.Option("--dir", help="Where the network keeps its state and logs.")]
Volunteers = Annotated[int | None, typer.Option(help="By default, to suit this machine.")]
# A delay makes the links more like real ones: 20 ms gave a median of 20.7. No reason is recorded
# for the default of none. Set it whenever times matter. See journal/decisions/local-network.md.
_ROUND_TRIP_HELP = "Delay on the links between volunteers."
RoundTrip = Annotated[float, typer.Option(help=_ROUND_TRIP_HELP)]
_UPLINK_HELP = "Each volunteer's; 0 for no limit."
_LOSS_HELP = "The share of volunteers' packets that is dropped, such as 0.005. Needs root."
_NAT_HELP = "The share of volunteers behind routers, of which 30% cannot be punched. Needs root."
Uplink = Annotated[float, typer.Option(help=_UPLINK_HELP)]
Loss = Annotated[float, typer.Option(help=_LOSS_HELP)]
BehindNat = Annotated[float, typer.Option(help=_NAT_HELP)]
CoverFloor = Annotated[
    float | None,
    typer.Option(help="Questions a batch at each gateway. By default, to suit this machine."),
]
Workers = Annotated[
    int | None,
    typer.Option(min=0, max=32, help="Each gateway's further processes. By default, to suit."),
]
# It hides a lone asker from whoever only watches the links, but hardly from a reader with the
# relays: on a simulated day, 7.8% of pages were linked, against 8.2%. It is off because a
# volunteer's month was reckoned at 1,250 GB, against 67. Turn it on to study linking. See
# journal/decisions/ordinary-days.md.
FullCover = Annotated[
    bool, typer.Option("--full-cover", help="Put a dozen cover questions in every batch.")
]


def make_plan(
    volunteers: int | None,
    round_trip_ms: float,
    cover_floor: float | None = None,
    full_cover: bool = False,
    workers: int | None = None,
    model: str = "tiny",
) -> "Plan":
    from blindpair_lab.local.plan import (
        FULL_COVER_FLOOR,
        Plan,
        is_imported,
        usual_cover_floor,
        usual_volunteers,
        usual_workers,
    )

    # An imported model keeps its hosts computing at any round trip, for a hundred times as long.
    waits_ms, cover_share = (0, 0.05) if is_imported(model) else (round_trip_ms, 1)
    count = usual_volunteers(waits_ms) if volunteers is None else volunteers
    if cover_floor is None:
        cover_floor = (
            FULL_COVER_FLOOR if full_cover else round(cover_share * usual_cover_floor(count), 4)
        )
    workers = usual_workers() if workers is None else workers
    return Plan(count, round_trip_ms, workers=workers, model=model, cover_floor=cover_floor)


def locate_model(name: str) -> str:
    """As nodes can find it from any folder. It is loaded, so that a bad file starts nothing."""
    from blindpair.model import catalogue

    catalogue.load_any(name)
    return name if name in catalogue.SHIPPED else str(Path(name).resolve())


def up(
    folder: Folder,
    volunteers: Volunteers = None,
    round_trip_ms: Annotated[float | None, typer.Option(help=_ROUND_TRIP_HELP)] = None,
    uplink_mbit_s: Annotated[float | None, typer.Option(help=_UPLINK_HELP)] = None,
    loss: Annotated[float | None, typer.Option(help=_LOSS_HELP)] = None,
    behind_nat: Annotated[float | None, typer.Option(help=_NAT_HELP)] = None,
    cover_floor: CoverFloor = None,
    full_cover: FullCover = False,
    workers: Workers = None,
    model: Annotated[
        str | None, typer.Option(help="tiny (the default), small, dictionary, or a file.")
    ] = None,
    # It gives the terminal back; there is no gain to measure. Off, the network ends with the
    # command, and leaves nothing running. Turn it on in a script, and end with `down`. Its time to
    # start is in journal/decisions/local-network.md.
    detach: Annotated[bool, typer.Option("--detach", help="Return once it is ready.")] = False,
) -> None:
    """Start a federation on this machine, with every node as its own process.

    A folder that already has one keeps its keys and accounts, and is upgraded if need be. It keeps
    its lines and routers too, unless you give those options again.
    """
    from blindpair.net.member import read_config
    from blindpair.ops.sites import CONFIG_FILE
    from blindpair_lab.local.layout import Layout

    if Layout(folder).is_founded:
        plan = _plan_again(folder, volunteers, cover_floor, full_cover, workers, model)
        if read_config(Layout(folder).office / CONFIG_FILE).awaits_upgrade:
            typer.echo("An earlier release made this network. Upgrading it, for good.", err=True)
    else:
        model = locate_model(model or "tiny")
        plan = make_plan(volunteers, round_trip_ms or 0, cover_floor, full_cover, workers, model)
        plan = dataclasses.replace(plan, signed_in=True)
    links = {
        "round_trip_ms": round_trip_ms,
        "uplink_mbit_s": uplink_mbit_s,
        "loss": loss,
        "behind_nat": behind_nat,
    }
    given: dict[str, Any] = {name: value for name, value in links.items() if value is not None}
    plan = dataclasses.replace(plan, **given)
    if detach:
        _up_in_background(folder, plan)
    else:
        _up_until_signalled(folder, plan)


def _plan_again(
    folder: Path,
    volunteers: int | None,
    cover_floor: float | None,
    full_cover: bool,
    workers: int | None,
    model: str | None,
) -> "Plan":
    """An option that was fixed at the founding may be repeated, but not changed."""
    from blindpair.base.errors import BadInput
    from blindpair.model import catalogue
    from blindpair_lab.local.layout import Layout
    from blindpair_lab.local.plan import FULL_COVER_FLOOR
    from blindpair_lab.local.saved import saved_plan

    plan = saved_plan(Layout(folder.resolve()))
    if cover_floor is None and full_cover:
        cover_floor = FULL_COVER_FLOOR
    if model and catalogue.load_any(model).digest == catalogue.load_any(plan.model).digest:
        model = plan.model
    given = {
        "volunteers": volunteers,
        "cover_floor": cover_floor,
        "workers": workers,
        "model": model,
    }
    for name, value in given.items():
        if value not in (None, saved := getattr(plan, name)):
            raise BadInput(
                f"the network in {folder} has --{name.replace('_', '-')} {saved}. Leave that "
                "option out to start it again, or choose another folder for a new network"
            )
    return plan


def _up_in_background(folder: Path, plan: "Plan") -> None:
    from blindpair_lab.local import control, layout

    size = [f"--volunteers={plan.volunteers}", f"--round-trip-ms={plan.round_trip_ms}"]
    size += [f"--cover-floor={plan.cover_floor}", f"--workers={plan.workers}"]
    size += [f"--model={plan.model}", f"--uplink-mbit-s={plan.uplink_mbit_s}"]
    size += [f"--loss={plan.loss}", f"--behind-nat={plan.behind_nat}"]
    control.detach(layout.Layout(folder), ["up", f"--dir={folder}", *size])
    _say_ready(folder, plan)


def _up_until_signalled(folder: Path, plan: "Plan") -> None:
    import asyncio

    from blindpair.ops.roles import until_signalled
    from blindpair_lab.local.layout import Layout
    from blindpair_lab.local.network import launch
    from blindpair_lab.local.restarting import relaunch

    async def serve() -> None:
        async with (relaunch if Layout(folder).is_founded else launch)(folder, plan):
            _say_ready(folder, plan)
            await asyncio.Event().wait()

    asyncio.run(until_signalled(serve()))


def _say_ready(folder: Path, plan: "Plan") -> None:
    from blindpair_lab.local import control, layout

    found = control.status(layout.Layout(folder.resolve()))
    # A launcher in the background may find that nobody listens any more.
    with contextlib.suppress(BrokenPipeError):
        typer.echo(
            f"Ready, with {plan}.\n"
            f"  Open {found.launcher} in a browser, and enter the code {found.member_code}\n"
            f"  blindpair ask --dir {folder} 'May my landlord change the locks?'\n"
            f"  blindpair down --dir {folder}",
            err=True,
        )


def demo() -> None:
    """Stream one answer through a new network, and show what each party saw."""
    import asyncio

    from blindpair_lab.demo import demonstrate

    asyncio.run(demonstrate())


def amend(
    folder: Folder,
    changes: Annotated[list[str], typer.Argument(help="As for `amendment propose`.")],
) -> None:
    """Have a local network's groups sign an amendment, and return when it is in force."""
    import asyncio

    from blindpair_lab.local import amending, layout

    config = asyncio.run(amending.amend(layout.Layout(folder), changes))
    typer.echo(f"Version {config.version} of the configuration is in force.", err=True)


def down(folder: Folder) -> None:
    """Stop every process of a local network."""
    from blindpair_lab.local import control, layout

    control.down(layout.Layout(folder))


def status(
    folder: Annotated[Path, typer.Option("--dir", help="A local network's, or any node's.")],
    # Turn it on for a script to read. Off, the output is for a person. There is no gain to measure.
    # No journal entry treats it; see docs/guides/runbook.md.
    as_json: Annotated[bool, typer.Option("--json", help="Print it for a script.")] = False,
    # It gives a status page to publish; there is no gain to measure. It is off because it needs a
    # file. Name one to publish the status. No journal entry treats it; see docs/guides/runbook.md.
    page: Annotated[Path | None, typer.Option(help="Also write a web page here.")] = None,
) -> None:
    """Say what is working, and exit with 0 only if everything is. List a local network's nodes."""
    import asyncio

    import msgspec

    from blindpair.base.errors import BadInput
    from blindpair.ops import group, office
    from blindpair.ops.commands import machine
    from blindpair.ops.status import Status
    from blindpair.ops.volunteering import QUOTA_FILE
    from blindpair_lab.local import control

    if any(
        (folder / name).exists() for name in (office.AUTHORITY_FILE, group.RECORD_FILE, QUOTA_FILE)
    ):
        machine.status(folder, as_json, page)
    network, only = control.network_of(folder.resolve())
    if not (network.is_founded or network.census_file.exists()):
        raise BadInput(f"{folder} is not the folder of an office, a group, a volunteer or `up`")
    found = control.status(network)
    found.nodes = [node for node in found.nodes if only in ("", node.name)]
    found.accounts = asyncio.run(control.accounts(network))
    found.problems = control.problems(found, is_whole=not only)
    if page:
        machine.write_page(page, Status("This local network", problems=found.problems))
    if as_json:
        sys.stdout.write(msgspec.json.format(msgspec.json.encode(found).decode()) + "\n")
    else:
        _print_table(found)
        sys.stdout.writelines(f"{each}\n" for each in found.problems.values())
    raise typer.Exit(1 if found.problems else 0)


def _print_table(found: "NetworkStatus") -> None:
    from rich.console import Console
    from rich.table import Table

    table = Table("node", "operator", "pid", "state", "hosting", box=None)
    if any(node.router for node in found.nodes):
        table.add_column("router")
    for node in found.nodes:
        hosting = "" if node.hosting is None else str(node.hosting)
        home = [node.router.value] if node.router else []
        table.add_row(node.name, node.operator, str(node.pid), node.state, hosting, *home)
    Console().print(table)
