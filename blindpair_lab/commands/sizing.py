"""The benchmarks that size a federation. Each prints its figures as CSV."""

import csv
import sys
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Annotated

import typer

from blindpair_lab.commands.seeds import WorkloadSeed, announce_seed

Out = Annotated[Path, typer.Option(help="For the networks' reports, samples and logs.")]
Seconds = Annotated[float, typer.Option(min=60, help="How long asks keep coming.")]


def bench_soak(out: Out, seconds: Seconds = 1800, seed: WorkloadSeed = None) -> None:
    """Follow every role's memory, on a busy network and on an idle one. Needs four cores."""
    import asyncio

    from blindpair_lab.bench import soak

    _print(asyncio.run(soak.measure(out, seconds, announce_seed(seed))))


def bench_idle(out: Out) -> None:
    """Weigh volunteers that have been full, once 2,500 machines have joined their roster."""
    import asyncio

    from blindpair_lab.bench import idle

    _print([asyncio.run(idle.measure(out))])


def bench_homes(
    out: Out,
    homes: Annotated[int, typer.Option(min=8, help="Two suit a core.")] = 24,
    rate: Annotated[float, typer.Option(help="Questions a second for each home.")] = 0.08,
    seconds: Seconds = 180,
    seed: WorkloadSeed = None,
    program: Annotated[
        Path | None, typer.Option(exists=True, dir_okay=False, help="Another commit's blindpair.")
    ] = None,
) -> None:
    """Load homes of 50 ms, 20 Mbit/s up and 0.5% loss, half behind NAT. Needs root. Prints JSON."""
    from blindpair_lab.bench.homes import measure, traffic_for
    from blindpair_lab.commands.bench import print_steady

    command = [str(program.absolute())] if program else [sys.executable, "-m", "blindpair"]
    out, traffic = out.resolve(), traffic_for(homes, rate, seconds)
    print_steady(out, measure(out, traffic, announce_seed(seed), command))


def bench_overload(
    out: Out,
    rate: Annotated[float, typer.Option(help="Questions a second, from all groups.")],
    flood: Annotated[float, typer.Option(min=0, help="Further ones, from a single group.")] = 0,
    scenario: Annotated[
        list[str] | None, typer.Option(help="Such as starve-half, starve-three-quarters, gateway.")
    ] = None,
    seconds: Seconds = 120,
    seed: WorkloadSeed = None,
) -> None:
    """Offer real committees too much, or strike them, and count who is refused and who fails."""
    import asyncio

    from blindpair_lab.bench.overload import measure

    scenarios = tuple(scenario or ())
    _print([asyncio.run(measure(out, rate, flood, scenarios, seconds, announce_seed(seed)))])


def bench_days(out: Out, seconds: Seconds = 120, seed: WorkloadSeed = None) -> None:
    """Ask 0.3 times a second, under the whole cover floor. Needs about 16 cores."""
    import asyncio

    from blindpair_lab.bench import days

    _print([asyncio.run(days.measure(out, seconds, announce_seed(seed)))])


def bench_cores(
    counts: Annotated[list[int], typer.Argument(help="The cores of each run.")],
    out: Out,
    seed: WorkloadSeed = None,
) -> None:
    """Overload a network on so many cores, with no delay, and count its answers a second."""
    from blindpair_lab.bench import cores

    _print(cores.measure(out, counts, announce_seed(seed)))


def bench_growth() -> None:
    """Count the engine's cost for prompts, answers, batches and models of many sizes."""
    from blindpair_lab.bench import growth

    _print(growth.measure())


def _print(rows: Iterable[Mapping[str, object]]) -> None:
    writer = csv.writer(sys.stdout, lineterminator="\n")
    for number, row in enumerate(rows):
        if number == 0:
            writer.writerow(row)
        writer.writerow(round(v, 4) if isinstance(v, float) else v for v in row.values())
        sys.stdout.flush()
