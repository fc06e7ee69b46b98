"""Commands with which a group keeps its own members' codes."""

import asyncio
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import typer

from blindpair.base.errors import BadInput
from blindpair.ops.commands.arguments import read_prompt
from blindpair.ops.tables import table

if TYPE_CHECKING:
    from blindpair.ops.own_codes import OwnCodes

T = TypeVar("T")

app = typer.Typer(no_args_is_help=True, help="Make, label, cap, list and revoke members' codes.")

_MOST_CAP = 10**9
_NAMED = "Its label, its id in `list`, the code itself, or - to type that."

Folder = Annotated[Path, typer.Option("--dir", help="The group's folder.")]
Named = Annotated[str, typer.Argument(metavar="CODE", help=_NAMED)]


@app.command()
def make(
    folder: Folder,
    labels: Annotated[
        list[str] | None, typer.Argument(help="One for each code. They stay in this folder.")
    ] = None,
    count: Annotated[int, typer.Option(min=0, max=5000, help="So many more, with no label.")] = 0,
    cap: Annotated[
        int | None, typer.Option(min=0, max=_MOST_CAP, help="Credits a month, for each. See `cap`.")
    ] = None,
) -> None:
    """Print new codes. They are shown only this once."""
    wanted = [*(labels or ()), *[""] * count] or [""]
    made = _with_codes(folder, lambda codes: codes.make(wanted, cap))
    for code, label in zip(made, wanted, strict=True):
        typer.echo(f"{code}  {label}" if label and len(made) > 1 else code)


@app.command("list")
def list_codes(folder: Folder) -> None:
    """List the group's codes, with those that draw heavily first."""
    from blindpair.ops.own_codes import NO_COUNTS
    from blindpair.protocol.affairs import DRAWS_STEP

    codes = _with_codes(folder, lambda codes: asyncio.sleep(0, codes))
    rows = [
        (
            line.id,
            line.label or "-",
            "revoked" if line.is_revoked else "20 letters" if line.is_short else "good",
            "-" if line.cap is None else line.cap,
            f"{line.drawn} or more" if line.drawn else "-",
        )
        for line in codes.lines()
    ]
    typer.echo(table(("id", "label", "state", "cap a month", "drawn this month"), rows))
    typer.echo(
        "So that nobody can time a member's questions, each issuer tells only whole "
        f"{DRAWS_STEP}s, and up to an hour late (12 epochs)."
        if codes.has_counts
        else f"{NO_COUNTS}.",
        err=True,
    )
    if codes.takes_short_codes:
        typer.echo(
            "While codes of 20 letters work, an issuer can spend this group's credit. Give their "
            "members new ones, and run `blindpair group codes revoke-short`.",
            err=True,
        )


@app.command()
def label(
    code: Named, label: Annotated[str, typer.Argument(help="Or '' for none.")], folder: Folder
) -> None:
    """Label a code, even one that the office made. The label stays in this folder."""
    name = _typed(code)
    _with_codes(folder, lambda codes: asyncio.to_thread(codes.label, name, label))
    typer.echo("Labelled.")


@app.command()
def cap(
    code: Named,
    most: Annotated[str, typer.Argument(metavar="CREDITS", help="A number, or none.")],
    folder: Folder,
) -> None:
    """Limit what a code draws in each calendar month (UTC), this one included.

    Each issuer has an equal part of the cap, and stops once the count that it
    shows in `list` has reached that. So a code can draw up to about 100 more at
    each issuer, and any amount until the hour ends. Revoke a stolen one.
    A part is out of reach while its issuer is down, and starts afresh if that
    loses its disk.
    A group that takes a new key must set its caps again.
    """
    if (most := most.lower()) != "none" and not (
        most.isdecimal() and len(most) < len(str(_MOST_CAP))
    ):
        raise BadInput("a cap is a whole number of credits a month, or none")
    name, limit = _typed(code), None if most == "none" else int(most)
    _with_codes(folder, lambda codes: codes.cap(name, limit))
    stop = f"It stops after about {limit} credits a month, counted as coarsely as in `list`."
    typer.echo("It has no cap." if limit is None else stop)


@app.command()
def revoke(
    named: Annotated[list[str], typer.Argument(metavar="CODE...", help=_NAMED)], folder: Folder
) -> None:
    """Stop codes for good. Tokens that they have already drawn cannot be traced."""
    names = list(map(_typed, named))
    count = _with_codes(folder, lambda codes: codes.revoke(names))
    typer.echo(f"Revoked {count}, which the issuers now refuse." if count else "Already revoked.")


# `--yes` lets a script run this. It is off so that a person confirms a step that may lock members
# out. There is no gain to measure; see journal/decisions/a-groups-own-codes.md.
@app.command()
def revoke_short(
    folder: Folder, yes: Annotated[bool, typer.Option("--yes", help="Do not ask.")] = False
) -> None:
    """Stop all codes of 20 letters, so that no issuer can spend the group's credit."""
    if not yes:
        typer.confirm("This cannot be undone. Do all members have codes of 40 letters?", abort=True)
    count = _with_codes(folder, lambda codes: codes.end_short_codes())
    typer.echo(f"Revoked {count}. The group now pays only for draws that its members sign.")


def _typed(name: str) -> str:
    return read_prompt(name, "the code") if name == "-" else name


def _with_codes(folder: Path, work: Callable[["OwnCodes"], Awaitable[T]]) -> T:
    from blindpair.ops.group import GroupFolder
    from blindpair.ops.own_codes import own_codes

    async def run() -> T:
        async with own_codes(GroupFolder(folder)) as codes:
            result = await work(codes)
        if codes.unheard:
            typer.echo(f"No issuer answered at: {', '.join(codes.unheard)}.", err=True)
        return result

    return asyncio.run(run())
