"""The threat model's figures."""

from random import Random
from typing import Annotated

import msgspec
import typer


def odds(
    epochs: Annotated[int, typer.Option(min=1, help="Draws of pairs and dealers.")] = 20,
    as_json: Annotated[bool, typer.Option("--json", help="Print shares of 1, as JSON.")] = False,
) -> None:
    """How often each coalition could read or alter an answer, among 2,500 machines."""
    from blindpair_lab.bench.odds import COALITIONS, as_table, measure

    found = [measure(coalition, epochs, Random(0)) for coalition in COALITIONS]
    typer.echo(msgspec.json.encode(found).decode() if as_json else "\n".join(as_table(found)))
