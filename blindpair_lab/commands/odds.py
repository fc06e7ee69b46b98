"""The threat model's figures."""

from random import Random
from typing import Annotated

import msgspec
import typer


def odds(
    epochs: Annotated[int, typer.Option(min=1, help="Draws of pairs and dealers.")] = 20,
    as_json: Annotated[bool, typer.Option("--json", help="Print shares of 1, as JSON.")] = False,
    small: Annotated[bool, typer.Option("--small", help="Among 120, of 4 or 10 groups.")] = False,
    quarrels: Annotated[
        bool, typer.Option("--quarrels", help="Before and after an hour of false quarrels.")
    ] = False,
) -> None:
    """How often each coalition could read or alter an answer, among 2,500 machines."""
    from blindpair_lab.bench.odds import COALITIONS, SMALL_COALITIONS, as_table, measure

    if quarrels:
        from blindpair_lab.bench.quarrels import table

        for line in table():
            typer.echo(line)
        return
    coalitions = SMALL_COALITIONS if small else COALITIONS
    found = [measure(coalition, epochs, Random(0)) for coalition in coalitions]
    typer.echo(msgspec.json.encode(found).decode() if as_json else "\n".join(as_table(found)))
