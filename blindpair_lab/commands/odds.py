"""The threat model's figures."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import Annotated

import msgspec
import typer

from blindpair.base.errors import BadInput

_SPAWN = multiprocessing.get_context("spawn")


def odds(
    epochs: Annotated[int, typer.Option(min=1, help="Draws of pairs and dealers.")] = 20,
    as_json: Annotated[bool, typer.Option("--json", help="Print shares of 1, as JSON.")] = False,
    small: Annotated[bool, typer.Option("--small", help="Among 120, of 4 or 10 groups.")] = False,
    reachable: Annotated[
        float,
        typer.Option(
            metavar="SHARE",
            help="Of the honest machines, from 0 to 1, that can be dialled. Of the rest, 70% can "
            "be punched through. Every colluder can be dialled, and hides if that gains it more.",
        ),
    ] = 1.0,
    quarrels: Annotated[
        bool, typer.Option("--quarrels", help="Before and after an hour of false quarrels.")
    ] = False,
) -> None:
    """How often each coalition could read or alter an answer, among 2,500 machines."""
    from blindpair_lab.bench.odds import COALITIONS, SMALL_COALITIONS, as_table, measure_at
    from blindpair_lab.local.plan import cores

    if not 0 < reachable <= 1:
        raise BadInput("--reachable is a share of 1, above 0, such as 0.2")
    if quarrels and reachable < 1:
        raise BadInput("--quarrels takes every machine to be reachable")
    if quarrels:
        from blindpair_lab.bench import quarrels as bench

        harms = bench.measure_all()
        typer.echo(msgspec.json.encode(harms) if as_json else "\n".join(bench.as_table(harms)))
        return
    coalitions = SMALL_COALITIONS if small else COALITIONS
    with ProcessPoolExecutor(min(len(coalitions), cores()), _SPAWN) as pool:
        found = list(pool.map(partial(measure_at, reachable=reachable, epochs=epochs), coalitions))
    typer.echo(
        "Every machine can be dialled here. With under half, the odds are worse: see --reachable."
        if reachable == 1
        else "Each figure is for the colluders' best claim to be open, punchable or closed.",
        err=True,
    )
    typer.echo(msgspec.json.encode(found).decode() if as_json else "\n".join(as_table(found)))
