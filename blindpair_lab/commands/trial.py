"""Making workloads, and playing them on a local network."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from blindpair.base.errors import BadInput, BlindpairError
from blindpair.ops.commands.arguments import ModelName
from blindpair_lab.commands.network import (
    BehindNat,
    CoverFloor,
    FullCover,
    Loss,
    RoundTrip,
    Uplink,
    Volunteers,
    Workers,
    locate_model,
    make_plan,
)

if TYPE_CHECKING:
    from blindpair_lab.trial.report import Report

_VIOLATIONS_SHOWN = 10


def workload(
    rate: Annotated[float, typer.Option(help="Asks a second, on average.")],
    seconds: Annotated[float, typer.Option(help="How long asks keep coming.")],
    seed: Annotated[int, typer.Option(help="The same seed gives the same workload.")] = 0,
    # `churn`, `cheaters` and `scenario` add faults for a trial to survive; there is no gain to
    # measure. Off, the workload has no faults. Turn them on to test recovery and eviction. No
    # journal entry treats them; see docs/TESTING.md.
    churn: Annotated[float, typer.Option(help="Share of volunteers replaced an hour.")] = 0.0,
    cheaters: Annotated[float, typer.Option(help="Share who corrupt 1 request in 40.")] = 0.0,
    scenario: Annotated[list[str] | None, typer.Option(help="Ready-made faults, by name.")] = None,
    volunteers: Annotated[int | None, typer.Option(min=1, help="For those shares.")] = None,
    burst_share: Annotated[float, typer.Option(help="Share of asks that come in bursts.")] = 0.2,
    # `lengths` makes runs comparable, and `any_lengths` tries the extremes; there is no gain to
    # measure. Off, lengths vary in the usual way. Give the first for a benchmark, and the second to
    # test admission. No journal entry treats them; docs/TESTING.md shows the first.
    lengths: Annotated[
        tuple[int, int] | None, typer.Option(help="Every prompt's bytes and answer's tokens.")
    ] = None,
    any_lengths: Annotated[
        bool, typer.Option("--any-lengths", help="Answers of 8 to 1,000 tokens.")
    ] = False,
) -> None:
    """Print a workload with uneven groups and bursts."""
    from blindpair_lab.workloads.traffic import Traffic, generate
    from blindpair_lab.workloads.workload import render

    machines, scenarios = volunteers or make_plan(None, 0).volunteers, tuple(scenario or ())
    traffic = Traffic(
        rate, seconds, churn, cheaters, machines, scenarios, burst_share, lengths, any_lengths
    )
    sys.stdout.buffer.writelines(render(event) for event in generate(traffic, seed).events)


def trial(
    file: Annotated[Path, typer.Argument(help="A workload, in JSON Lines.")],
    out: Annotated[Path, typer.Option(help="For the history, the reports and the nodes.")],
    volunteers: Volunteers = None,
    round_trip_ms: RoundTrip = 0.0,
    seats: Annotated[int | None, typer.Option(min=1, help="Each volunteer's capacity.")] = None,
    uplink_mbit_s: Uplink = 0.0,
    loss: Loss = 0.0,
    behind_nat: BehindNat = 0.0,
    cover_floor: CoverFloor = None,
    full_cover: FullCover = False,
    workers: Workers = None,
    model: ModelName = "tiny",
    # It searches all that each node could know for secrets. It is off because that takes several
    # gigabytes (docs/TESTING.md): 16 asks on 28 machines gave 1,914 MB of memory to search. Turn it
    # on after a change to what nodes see or keep. See journal/decisions/auditing.md.
    audit: Annotated[
        bool, typer.Option("--audit", help="Check privacy too, with a cover floor of 12.")
    ] = False,
    # It is off because it costs hosts a little in each exchange. `bench federation --real` turns it
    # on, for the tables of journal/runs/where-the-time-goes.md.
    timed: Annotated[
        bool, typer.Option("--timed", help="Note when each attempt reached each stage.")
    ] = False,
) -> None:
    """Start a network, play a workload on it, and check every promise."""
    import asyncio
    import dataclasses

    from blindpair_lab.local.plan import workers_for
    from blindpair_lab.trial.run import most_lines, run_trial
    from blindpair_lab.workloads.workload import load

    if audit and model != "tiny":
        raise BadInput("the audit knows only the forms that tiny's secrets take")
    events, model = load(file), locate_model(model)
    workers = workers_for(most_lines(events)) if workers is None else workers
    plan = make_plan(volunteers, round_trip_ms, cover_floor, full_cover or audit, workers)
    plan = dataclasses.replace(
        plan, model=model, seats=seats, uplink_mbit_s=uplink_mbit_s, audited=audit, curious=audit
    )
    plan = dataclasses.replace(plan, loss=loss, behind_nat=behind_nat, timed=timed)
    report = asyncio.run(run_trial(events, out, plan, lambda news: typer.echo(news, err=True)))
    conclude(report, out)


def conclude(report: "Report", out: Path) -> None:
    from blindpair_lab.trial.report import as_json

    sys.stdout.write(as_json(report))
    for name, condition in report.conditions.items():
        verdict = "held" if condition.held else "MISSED"
        typer.echo(
            f"{verdict:6}  {name} is {condition.figure}; the limit is {condition.limit:g}", err=True
        )
    if report.broken:
        shown = "\n  ".join(report.broken[:_VIOLATIONS_SHOWN])
        raise BlindpairError(f"promises were broken; see {out / 'report.html'}\n  {shown}")
    typer.echo(f"Every promise held: see {out / 'report.html'}", err=True)
