"""The threat model's figures."""

from random import Random
from typing import Annotated

import msgspec
import typer


def odds(
    epochs: Annotated[int, typer.Option(min=1, help="Draws of pairs and dealers.")] = 20,
    # Turn it on for a script to read. Off, the output is for a person. There is no gain to measure.
    # No journal entry treats it.
    as_json: Annotated[bool, typer.Option("--json", help="Print shares of 1, as JSON.")] = False,
    # It shows the far worse odds of a small federation: two groups of four read 78% of questions.
    # It is off because it replaces the table for 2,500 machines. Turn it on before founding a small
    # one. No journal entry treats it; see docs/SECURITY.md.
    small: Annotated[bool, typer.Option("--small", help="Among 120, of 4 or 10 groups.")] = False,
    # It shows what false quarrels cost: from 9% to 55% of honest machines out. It is off because it
    # replaces the usual table. Turn it on after a change to suspensions. See
    # journal/bug-d9-quarrels.md.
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
