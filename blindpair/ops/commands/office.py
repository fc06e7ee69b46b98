"""Commands for whoever keeps a federation's office."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import typer

from blindpair.base.errors import BadInput
from blindpair.ops.commands.arguments import ModelName, read_prompt

if TYPE_CHECKING:
    from blindpair.ops.books import Books
    from blindpair.ops.office import Office

T = TypeVar("T")

app = typer.Typer(no_args_is_help=True, help="For whoever keeps the federation's office.")

Folder = Annotated[Path, typer.Option("--dir", help="The office's folder.")]
GroupName = Annotated[str, typer.Argument(help="A group's name.")]


@app.command()
def found(
    name: Annotated[str, typer.Argument(help="The federation's name.")],
    applications: Annotated[list[Path], typer.Argument(help="One file from each group.")],
    folder: Folder,
    model: ModelName = "tiny",
    rule: Annotated[
        list[str] | None, typer.Option(help="Change a rule, as in cover_floor=2. Repeatable.")
    ] = None,
) -> None:
    """Write the configuration from the groups' applications, and a welcome for each."""
    from blindpair.net.folder import read_file
    from blindpair.ops import papers, welcomes
    from blindpair.ops.rules import make_rules
    from blindpair.protocol.assignment import AMPLE_JUDGES

    groups = [papers.read_application(read_file(path)) for path in applications]
    rules = make_rules(model, dict(each.partition("=")[::2] for each in rule or ()))
    written = welcomes.found_apart(folder, name, groups, rules)
    rows = [(g.name, ",".join(p.role for p in g.posts) or "-", g.fingerprint()) for g in groups]
    _table(("group", "runs", "its application's fingerprint"), rows)
    typer.echo(f"Founded. The federation's fingerprint is {written.fingerprint()}")
    typer.echo(f"Send each group its file from {written.folder}. Only that group can read it.")
    if not written.running("cover"):
        typer.echo("Nobody runs cover, so on a quiet day a question will set off alone.")
    if len(written.running("judge")) < AMPLE_JUDGES:
        typer.echo(f"Fewer than {AMPLE_JUDGES} run a judge, so losing one can let a cheater stay.")


@app.command()
def add_group(group: GroupName, folder: Folder) -> None:
    """Add a group whose members ask. Only founding groups run machines or invite volunteers."""
    _in_books(folder, lambda books: books.add_group(group))
    typer.echo(f"Added {group}. Now grant it credit, and make codes for its members.")


@app.command()
def grant(
    group: GroupName,
    count: Annotated[int, typer.Argument(metavar="CREDITS", help="One credit buys one answer.")],
    folder: Folder,
    reference: Annotated[
        str, typer.Option(help="Such as 2027-03. A grant repeated under it counts once.")
    ] = "",
) -> None:
    """Give a group credit."""
    balance = _in_books(folder, lambda books: books.grant(group, count, reference))
    typer.echo(f"{group} has {balance} credits.")


@app.command()
def codes(
    group: GroupName,
    folder: Folder,
    count: Annotated[int, typer.Option(min=1, max=10_000)] = 1,
) -> None:
    """Print new codes for a group's members. They are shown only this once."""
    typer.echo("\n".join(_in_books(folder, lambda books: books.make_codes(group, count))))


@app.command()
def revoke(
    code: Annotated[str, typer.Argument(help="The member's code, or - for standard input.")],
    folder: Folder,
) -> None:
    """Stop a code from drawing tokens. Those it has already drawn cannot be traced."""
    given = read_prompt(code).strip()
    if not _in_books(folder, lambda books: books.revoke(given)):
        raise BadInput("that code is barred now, but the ledger never had it: check for a mistake")
    typer.echo("Revoked. The issuers will refuse it within a few seconds.")


@app.command()
def balances(folder: Folder) -> None:
    """List each group's credit."""
    groups = sorted(_in_books(folder, lambda books: books.balances()).items())
    rows = [(name, group.granted, group.drawn, group.balance) for name, group in groups]
    _table(("group", "granted", "drawn", "left"), rows)


@app.command()
def payouts(folder: Folder) -> None:
    """List the credits that volunteers have earned: one for each answer they worked on."""
    from blindpair.ledger.audit import take_audit
    from blindpair.ops.renewal import fetch_roster

    audit = _in_books(folder, lambda books: take_audit(books.store))
    roster = asyncio.run(fetch_roster(_office(folder)))
    rows = [
        (machine.operator if (machine := roster.machine(key)) else "(away)", key.hex()[:8], shares)
        for key, shares in audit.payouts.items()
    ]
    _table(("operator", "machine", "earned"), sorted(rows))


@app.command()
def status(
    folder: Folder,
    page: Annotated[Path | None, typer.Option(help="Write a web page here, instead.")] = None,
) -> None:
    """Show capacity, refusals, latency, evictions and the ledger's health."""
    from blindpair.ops import health, status_page

    found = asyncio.run(health.examine(_office(folder)))
    if page:
        page.write_text(status_page.as_html(found), encoding="utf-8")
    else:
        typer.echo(status_page.as_text(found))


@app.command()
def evictions(folder: Folder) -> None:
    """List the evicted machines, and who keeps the evidence."""
    from blindpair.ops.cases import judges_of

    pardons, rows = _office(folder).publication.pardons, []
    for verdict in _in_books(folder, lambda books: books.verdicts()):
        key, operator = verdict.conviction.key, verdict.conviction.operator
        rows.append((key.hex()[:8], operator, *judges_of(verdict), "yes" * (key in pardons)))
    _table(("machine", "operator", "evidence kept by", "seconded by", "reinstated"), rows)


@app.command()
def reinstate(
    machine: Annotated[str, typer.Argument(help="As `office evictions` lists it.")], folder: Folder
) -> None:
    """Let an evicted machine's operator join again, if most registries' groups accept."""
    from blindpair.ops import renewal

    verdict = asyncio.run(renewal.reinstate(_office(folder), machine))
    typer.echo(f"{verdict.conviction.operator} may join again, in a new folder, after this:")
    _ask_to_accept(folder, "registry")


@app.command()
def rotate(
    folder: Folder,
    now: Annotated[bool, typer.Option("--now", help="Void every token at once.")] = False,
) -> None:
    """Make a new token key. Tokens drawn before the last rotation expire."""
    from blindpair.ops import renewal

    asyncio.run(renewal.rotate(_office(folder), is_urgent=now))
    typer.echo("Nobody can ask until these are done:" if now else "Next, in this order:")
    _ask_to_accept(folder, "issuer")
    _ask_to_accept(folder, "registry")


@app.command()
def new_page(folder: Folder) -> None:
    """Publish this release's web page, and withdraw the old one. Launchers need no change."""
    from blindpair.ops import renewal

    renewal.publish_page(_office(folder))
    typer.echo("Each of these groups installs this release. Then, in this order:")
    _ask_to_accept(folder, "mirror")
    _ask_to_accept(folder, "registry")


@app.command()
def backup(file: Annotated[Path, typer.Argument(help="Where to write.")], folder: Folder) -> None:
    """Save the balances, payouts, codes' hashes and verdicts."""
    from blindpair.net.folder import write_atomically

    if not file.parent.is_dir():
        raise BadInput(f"there is no folder {file.parent}")
    write_atomically(file, _in_books(folder, lambda books: books.back_up()))
    typer.echo(f"Saved {file}.")


@app.command()
def new_ledger(
    folder: Folder, yes: Annotated[bool, typer.Option("--yes", help="Do not ask.")] = False
) -> None:
    """Give up the ledger for an empty one, to restore a backup into."""
    from blindpair.ops import renewal

    office = _office(folder)
    if not yes:
        typer.confirm("This cannot be undone, and voids every token. Have a backup?", abort=True)
    renewal.begin_restoring(office)
    typer.echo("Have the three replicas stopped. Then:")
    _ask_to_accept(folder, "ledger")
    typer.echo("Once all three run again, use `office restore`.")


@app.command()
def restore(file: Annotated[Path, typer.Argument(help="A backup.")], folder: Folder) -> None:
    """Fill a new ledger from a backup. Every earlier token is void, so none is spent twice."""
    from blindpair.net.folder import read_file
    from blindpair.ops import books, renewal

    copy = books.read_backup(read_file(file))
    asyncio.run(renewal.finish_restoring(_office(folder), copy))
    taken_at = datetime.fromtimestamp(copy.taken_at_s, UTC)
    typer.echo(f"The accounts are as they were at {taken_at:%Y-%m-%d %H:%M} UTC. Next:")
    _ask_to_accept(folder, "issuer", "gateway", "registry")
    typer.echo("Each then restarts its issuer, gateway and registry.")


def _office(folder: Path) -> "Office":
    from blindpair.ops.office import Office

    return Office(folder)


def _in_books(folder: Path, work: Callable[["Books"], Awaitable[T]]) -> T:
    from blindpair.ops.books import open_books

    async def run() -> T:
        async with open_books(_office(folder)) as books:
            return await work(books)

    return asyncio.run(run())


def _ask_to_accept(folder: Path, *roles: str) -> None:
    from blindpair.ops.welcomes import Welcomes

    welcomes = Welcomes(_office(folder))
    names = ", ".join(welcomes.running(*roles))
    typer.echo(f"  Send {names} the new files in {welcomes.folder}, for `blindpair group accept`.")


def _table(heads: tuple[str, ...], rows: Iterable[tuple[object, ...]]) -> None:
    lines = [[str(cell) for cell in row] for row in (heads, *rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    for line in lines:
        typer.echo("  ".join(map(str.ljust, line, widths)).rstrip())
