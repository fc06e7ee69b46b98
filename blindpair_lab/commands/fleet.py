"""A trial on many machines: docs/TESTING.md has the steps."""

from pathlib import Path
from typing import Annotated

import typer

from blindpair.base.errors import BadInput
from blindpair_lab.commands.trial import conclude

app = typer.Typer(no_args_is_help=True, help="A trial on many machines.")

Folder = Annotated[Path, typer.Option("--dir", help="The fleet's folder.")]


@app.command()
def script(
    machines: Annotated[Path, typer.Argument(help="The map of machines, in TOML.")],
    workload: Annotated[Path, typer.Argument(help="A workload, in JSON Lines.")],
    folder: Folder,
) -> None:
    """Found a federation on the map's machines, and give each its part of the workload."""
    from blindpair_lab.fleet.script import read_map, write_script
    from blindpair_lab.local.layout import Layout
    from blindpair_lab.workloads.workload import load

    written = write_script(Layout(folder.resolve()), read_map(machines), load(workload))
    typer.echo(f"{len(written.parts)} nodes. Copy {folder} to every machine.", err=True)


@app.command()
def play(
    folder: Folder,
    machine: Annotated[str, typer.Option(help="This machine's address in the map.")],
    at: Annotated[float, typer.Option(help="The Unix time at which the workload starts.")],
    out: Annotated[Path, typer.Option(help="Where this machine leaves its testimony.")],
) -> None:
    """Run this machine's nodes now, and its asks and faults on time. Stop it when all are done."""
    import asyncio

    from blindpair.ops.roles import until_signalled
    from blindpair_lab.fleet import player
    from blindpair_lab.local.layout import Layout

    out.mkdir(parents=True, exist_ok=True)
    asyncio.run(until_signalled(player.play(Layout(folder.resolve()), machine, at, out)))


@app.command()
def judge(
    gathered: Annotated[Path, typer.Argument(help="A folder with every machine's testimony.")],
    folder: Folder,
    out: Annotated[Path, typer.Option(help="For the history and the reports.")],
    # It lets a run be judged without a machine's record; there is no gain to measure. It is off so
    # that a missing record is an error. Name a machine that is gone, which then counts as a crash.
    # No journal entry treats it.
    lost: Annotated[list[str] | None, typer.Option(help="A machine that cannot testify.")] = None,
    window: Annotated[
        tuple[float, float] | None,
        typer.Option(help="The steady part, in seconds; usually all after the first minute."),
    ] = None,
) -> None:
    """Check every promise against what the machines saw."""
    from blindpair_lab.fleet import times, verdict
    from blindpair_lab.fleet.meter import Window
    from blindpair_lab.local.layout import Layout
    from blindpair_lab.workloads.workload import LONGEST_S

    if window and not 0 <= window[0] < window[1] <= LONGEST_S:
        raise BadInput("a window is two times of the workload, the earlier first")
    layout, steady = Layout(folder.resolve()), Window(*window) if window else None
    report, _ = verdict.judge(layout, gathered, out, frozenset(lost or ()), steady)
    typer.echo((out / times.TIMES_FILE).read_text(), err=True)
    typer.echo(f"The steady window's figures are in {out / verdict.STEADY_FILE}", err=True)
    conclude(report, out)
