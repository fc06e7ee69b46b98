"""The seed of a benchmark's workload: new each time, and printed so that it can be repeated."""

import secrets
from typing import Annotated

import typer

# A seed repeats a workload; there is no gain to measure. It is off so that each run meets a new
# one. Give the seed that a run printed to repeat it. No journal entry treats it.
WorkloadSeed = Annotated[
    int | None, typer.Option(help="Repeats a workload. By default, a new one.")
]


def announce_seed(seed: int | None) -> int:
    seed = secrets.randbits(32) if seed is None else seed
    typer.echo(f"The workload is that of --seed {seed}", err=True)
    return seed
