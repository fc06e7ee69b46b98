"""Commands that run a machine, and that say how it is doing."""

import asyncio
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

if TYPE_CHECKING:
    from blindpair.ops.status import Status

ROLES = {
    "volunteer": "Lend this machine, as a host and a dealer.",
    "issuer": "Sell blind tokens to members.",
    "relay": "Pass clients' polls to the gateways, without their addresses.",
    "mirror": "Serve the web page, with the proof that launchers check.",
    "gateway": "Admit questions, batch them, and charge for them.",
    "registry": "Track who is alive, sign the roster, and watch the page's mirrors.",
    "judge": "Replay disputed requests, and convict who signed a lie.",
    "cover": "Ask cover questions, so that no real one travels alone.",
    "ledger": "Keep one replica of the accounts.",
}
SettingsFile = Annotated[Path, typer.Argument(help="In TOML. Its paths are relative to it.")]


def join(
    folder: Annotated[Path, typer.Option("--dir", help="For this machine's keys and settings.")],
    invitation: Annotated[
        Path | None, typer.Argument(help="From your group. Needed only the first time.")
    ] = None,
    cores: Annotated[
        float | None, typer.Option(min=0.05, help="By default 1. A second one is used for dealing.")
    ] = None,
    memory_mb: Annotated[int | None, typer.Option(help="By default 1500.")] = None,
    download_mbit_s: Annotated[float | None, typer.Option(help="By default 500.")] = None,
    upload_mbit_s: Annotated[float | None, typer.Option(help="By default 100.")] = None,
    monthly_gb: Annotated[
        float | None, typer.Option(help="A cap on data. 0 removes it. See --estimate.")
    ] = None,
    hours: Annotated[
        str | None,
        typer.Option(help="As in 22:30-07:00, or 'mon-fri 9-12,14-17; weekends'. By default 0-24."),
    ] = None,
    # With it, a machine can host beside any other, and forward. It is off because it opens a port
    # in someone's home. Turn it on if the router's owner agrees. See
    # journal/decisions/private-addresses.md.
    open_router: Annotated[
        bool | None,
        typer.Option(help="Ask your router (by UPnP) to let calls in while this runs."),
    ] = None,
    address: Annotated[
        str, typer.Option(help="Where others can call it, if not where its own calls come from.")
    ] = "",
    port: Annotated[int, typer.Option(min=0, max=65535, help="0 is the usual: 7440.")] = 0,
    estimate: Annotated[
        bool, typer.Option("--estimate", help="Only say how much data it would move.")
    ] = False,
) -> None:
    """Lend this machine to a federation, and watch it work.

    Your limits are remembered. To change one while it lends, run this again with only that limit.
    """
    from blindpair.mpc.kernel.native import supported_paths
    from blindpair.ops import forecasts, models, roles, shifts, volunteering
    from blindpair.ops.quota import read_usage

    limits = {"cores": cores, "memory_mb": memory_mb, "monthly_gb": monthly_gb, "hours": hours}
    limits |= {"download_mbit_s": download_mbit_s, "upload_mbit_s": upload_mbit_s}
    limits |= {"open_router": open_router}
    given = {name: limit for name, limit in limits.items() if limit is not None}
    if estimate:
        invited = volunteering.read_invitation(invitation) if invitation else None
        config = volunteering.config_of(folder, invited)
        quota = volunteering.changed_quota(folder, given)
        with models.expecting(folder):
            costs = asyncio.run(forecasts.costs_in(config, folder))
        quota = quota if read_usage(folder).month else quota.fitted_to(costs)
        typer.echo(forecasts.for_volunteer(costs, quota))
    elif roles.is_running(folder) and not invitation and (given or address or port):
        volunteering.set_up(folder, None, address, port, given)
        typer.echo(volunteering.describe(*volunteering.read_limits(folder)))
        typer.echo("The running machine takes that up now, and loses none of its work.")
    else:
        supported_paths()  # A copy that has no kernel must not use up an invitation.
        roles.require_free(folder)
        volunteering.set_up(folder, invitation, address, port, given)
        shifts.lend(folder)


def run(folder: Annotated[Path, typer.Option("--dir", help="The group's folder.")]) -> None:
    """Run all of a group's roles, and restart each as needed, until Ctrl-C."""
    from blindpair.ops import roles
    from blindpair.ops.supervisor import Supervisor

    supervisor = Supervisor(folder)
    roles.claim(folder)
    roles.run_until_signalled("supervisor", supervisor.run(), folder)


def status(
    folder: Annotated[Path, typer.Option("--dir", help="An office's, a group's or a volunteer's.")],
    # Turn it on for a script to read. Off, the output is for a person. There is no gain to measure.
    # No journal entry treats it; see docs/guides/runbook.md.
    as_json: Annotated[bool, typer.Option("--json", help="Print it for a script.")] = False,
    # It gives a status page to publish; there is no gain to measure. It is off because it needs a
    # file. Name one to publish the status. No journal entry treats it; see docs/guides/runbook.md.
    page: Annotated[Path | None, typer.Option(help="Also write a web page here.")] = None,
) -> None:
    """Say what is working. The exit code is 0 only if everything is."""
    from blindpair.ops.status import examine

    found = asyncio.run(examine(folder))
    typer.echo(msgspec.json.format(msgspec.json.encode(found)) if as_json else found.as_text())
    if page:
        write_page(page, found)
    raise typer.Exit(1 if found.problems else 0)


def write_page(path: Path, found: "Status") -> None:
    path.write_text(found.as_html(), encoding="utf-8")


def role_command(role: str) -> Callable[[Path], None]:
    def run_role(settings: SettingsFile) -> None:
        from blindpair.ops import roles

        roles.claim(settings.parent)
        roles.run_node(role, settings)

    return run_role
