"""Commands for whoever keeps a federation's office."""

import asyncio
import contextlib
import secrets
import shlex
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import typer

from blindpair.base.errors import BadInput, Unavailable
from blindpair.ops.commands.arguments import ModelName, read_prompt
from blindpair.ops.one_at_a_time import alone_with
from blindpair.ops.tables import table

if TYPE_CHECKING:
    from blindpair.ledger.records import Group
    from blindpair.ops.accounts import Treasurer
    from blindpair.ops.office import Office
    from blindpair.protocol.config import Config

T = TypeVar("T")

app = typer.Typer(no_args_is_help=True, help="For whoever keeps the federation's office.")

Folder = Annotated[Path, typer.Option("--dir", help="The office's folder.")]
_EACH = "federation/each"
GroupName = Annotated[str, typer.Argument(help="A group's name.")]
GroupOrEach = Annotated[str, typer.Argument(help=f"A group's name, or {_EACH} for them all.")]


@app.command()
def found(
    name: Annotated[str, typer.Argument(help="The federation's name.")],
    applications: Annotated[list[Path], typer.Argument(help="One file from each group.")],
    folder: Folder,
    model: ModelName = "tiny",
    rule: Annotated[
        list[str] | None, typer.Option(help="Change a rule, as in cover_floor=2. Repeatable.")
    ] = None,
    pilot: Annotated[
        bool,
        typer.Option(
            "--pilot",
            help="Allow fewer than ten lending groups. Askers are told it is not private.",
        ),
    ] = False,
) -> None:
    """Write the federation's bundle from the groups' applications."""
    from blindpair.model import catalogue
    from blindpair.ops import founding, office
    from blindpair.ops.rules import make_rules
    from blindpair.protocol.assignment import AMPLE_JUDGES

    groups = [founding.read_application(path) for path in applications]
    changes = dict(each.partition("=")[::2] for each in rule or ())
    if pilot:
        changes["is_pilot"] = "1"
    draft = founding.config_of(name, groups, make_rules(model, changes))
    rules = make_rules(model, {"min_groups": str(founding.usual_min_groups(draft)), **changes})
    files = [] if model in catalogue.SHIPPED else catalogue.enclosures(model)
    founded = office.found(folder, founding.config_of(name, groups, rules), groups, files)
    rows = [(each.name, ",".join(each.roles) or "-", each.fingerprint()) for each in groups]
    _table(("group", "runs", "its application's fingerprint"), rows)
    _tell_odds(founded.config)
    _ask_to_accept(founded, "every group")
    if covering := ", ".join(each.name for each in founding.running(groups, "cover")):
        typer.echo(
            f"Cover ({covering}) needs questions of its own, by `blindpair group phrases`. "
            "The office must never see them."
        )
        _tell_cover(founded.config, model)
    else:
        typer.echo("Nobody runs cover, so on a quiet day a question will set off alone.")
    if len(founding.running(groups, "judge")) < AMPLE_JUDGES:
        typer.echo(f"Fewer than {AMPLE_JUDGES} run a judge, so losing one can let a cheater stay.")


@app.command()
def admit(
    application: Annotated[Path, typer.Argument(help="From a new group, or one with new roles.")],
    folder: Folder,
) -> None:
    """Add an application to the bundle. The group serves once an amendment lets it."""
    from blindpair.ops.founding import read_application

    office, group = _office(folder), read_application(application)
    with alone_with(folder):
        office.admit(group)
    typer.echo(f"The application's fingerprint is {group.fingerprint()}")
    if "cover" in group.roles and not office.is_ledger_closed:
        try:  # Every command in the ledger enters the codes of cover nodes.
            _in_ledger(folder, lambda treasurer: treasurer.balances())
        except Unavailable as error:
            typer.echo(f"Its cover's code waits for the office's next command: {error}.", err=True)
    _ask_to_accept(office, group.name)


@app.command()
def add_group(group: GroupName, folder: Folder) -> None:
    """Add a group whose members ask. To run machines or invite volunteers, it must apply."""
    _in_ledger(folder, lambda treasurer: treasurer.add_group(group))
    typer.echo(f"Added {group}. Now grant it credit, and make codes for its members.")


@app.command()
def grant(
    group: GroupOrEach,
    count: Annotated[int, typer.Argument(metavar="CREDITS", help="One credit buys one answer.")],
    folder: Folder,
    # Your own reference makes a repeated grant count once, even after a kill; there is no gain to
    # measure. It is off because the command makes one, and prints it if the grant fails. A script
    # should give its own. See journal/bugs/bug-l13-a-doubled-grant.md.
    reference: Annotated[
        str, typer.Option(help="Such as 2027-03. A grant repeated under it counts once.")
    ] = "",
) -> None:
    """Give a group credit."""
    with _counting_once(reference, "The grant") as ours:
        if group == _EACH:
            groups = _in_ledger(folder, lambda treasurer: treasurer.grant_each(count, ours))
            typer.echo(f"Granted {count} credits to each of {groups} groups.")
            return
        balance = _in_ledger(folder, lambda treasurer: treasurer.grant(group, count, ours))
    typer.echo(f"{group} has {balance} credits.")


@app.command()
def take_back(
    group: GroupOrEach,
    most: Annotated[int, typer.Argument(metavar="CREDITS", help="Or all that is left, if less.")],
    folder: Folder,
    reference: Annotated[str, typer.Option(help="As for `grant`.")] = "",
) -> None:
    """Take back what is left of a mistaken grant. Tokens that were drawn stay good."""
    with _counting_once(reference, "It") as ours:
        if group == _EACH:
            taken, groups = _in_ledger(folder, lambda it: it.take_back_each(most, ours))
            typer.echo(f"Took back {taken} in all, from {groups} groups.")
            return
        taken, left = _in_ledger(folder, lambda treasurer: treasurer.take_back(group, most, ours))
    typer.echo(f"Took back {taken}. {group} has {left} credits.")


@contextlib.contextmanager
def _counting_once(reference: str, what: str) -> Iterator[str]:
    reference = reference or secrets.token_hex(8)
    again = f"repeat it with --reference {shlex.quote(reference)} and it will count once"
    try:
        yield reference
    except Unavailable as error:
        raise Unavailable(f"{error}. {what} may have been saved: {again}") from None
    except KeyboardInterrupt:
        typer.echo(f"{what} may have been saved: {again}.", err=True)
        raise


@app.command()
def codes(
    group: GroupName,
    folder: Folder,
    count: Annotated[int, typer.Option(min=1, max=10_000)] = 1,
) -> None:
    """Print new codes for a group's members. They are shown only this once."""
    typer.echo("\n".join(_in_ledger(folder, lambda treasurer: treasurer.make_codes(group, count))))


@app.command()
def revoke(
    code: Annotated[str, typer.Argument(help="The member's code, or - for standard input.")],
    folder: Folder,
) -> None:
    """Stop a code from drawing tokens. Those it has already drawn cannot be traced."""
    from blindpair.ledger.codes import REVOKED
    from blindpair.protocol.drawing import plain_code

    given = plain_code(read_prompt(code, "the code") if code == "-" else code)
    before = _in_ledger(folder, lambda treasurer: treasurer.revoke(given))
    if before is None:
        raise BadInput("that code is barred now, but the ledger never had it: check for a mistake")
    if before == REVOKED:  # perhaps by the same slip, a moment ago
        raise BadInput("that code was barred already: unless you expected so, check for a mistake")
    typer.echo("Revoked. The issuers refuse it from now on.")


@app.command()
def revoke_short_codes(group: GroupName, folder: Folder) -> None:
    """Stop all of a group's codes of 20 letters, once its members have those of 40."""
    count = _in_ledger(folder, lambda treasurer: treasurer.revoke_short_codes(group))
    typer.echo(f"Revoked {count}. {group} now pays only for draws that its members sign.")


@app.command()
def balances(folder: Folder) -> None:
    """List each group's credit."""
    _show_balances(_in_ledger(folder, lambda treasurer: treasurer.balances()))


def _show_balances(found: "Mapping[str, Group]") -> None:
    groups = sorted(found.items())
    has_returns = any(group.returned for group in found.values())
    columns = ("group", "granted", "drawn", "left", "returned")[: 4 + has_returns]
    rows = [(name, it.granted, it.drawn, it.balance, it.returned) for name, it in groups]
    _table(columns, [row[: len(columns)] for row in rows])
    for name, group in (each for each in groups if each[1].balance < 0):
        typer.echo(
            f"{name} owes {-group.balance}, and can draw nothing. A restore kept all that it "
            "drew in two ledgers, or lacked a return or a grant. Returns come again by "
            "themselves. Repeat any grant that is missing.",
            err=True,
        )
    if has_returns:
        typer.echo(
            "Tokens that expire unspent are returned, and their total is exact. Each group's part "
            "is an average, in proportion to its draws: tokens are blind, so nobody knows whose "
            "were left.",
            err=True,
        )


@app.command()
def payouts(folder: Folder) -> None:
    """List the shares that volunteers have earned: one for each output token they worked on."""
    sums = _in_ledger(folder, lambda treasurer: treasurer.sums())
    owners = dict(sums.owners)
    if unnamed := [key for key, name in owners.items() if not name]:  # paid before protocol 9
        with contextlib.suppress(Unavailable):
            present = filter(None, map(asyncio.run(_office(folder).roster()).machine, unnamed))
            owners |= {machine.key: machine.operator for machine in present}
    rows = [(owners[key] or "(away)", key.hex()[:8], count) for key, count in sums.payouts.items()]
    _table(("operator", "machine", "earned"), sorted(rows))
    if sums.minted:
        typer.echo(
            f"At least {sums.minted} tokens were spent that no group paid for. "
            "Either a restore lost their draws, or an issuer made them."
        )


@app.command()
def evictions(folder: Folder) -> None:
    """List the evicted machines, and who keeps the evidence."""
    from blindpair.ops.accounts import verdicts
    from blindpair.ops.evidence import judges_of

    found = _in_ledger(folder, lambda treasurer: verdicts(treasurer.store, treasurer.office.config))
    pardons, rows = _office(folder).config.pardons, []
    for verdict in found:
        key, operator = verdict.conviction.key, verdict.conviction.operator
        rows.append((key.hex(), operator, *judges_of(verdict), "yes" if key in pardons else ""))
    _table(("machine", "operator", "evidence kept by", "seconded by", "reinstated"), sorted(rows))


@app.command()
def backup(
    folder: Folder,
    file: Annotated[
        Path | None, typer.Argument(help="By default, today's among the office's `backups`.")
    ] = None,
) -> None:
    """Save all that the ledger holds, with the amendments and the token keys. Keep it private.

    With no file, it also checks that the backup restores, which needs room for
    three more copies. Of the earlier backups, it then keeps the last seven and
    the first of each of five weeks.
    """
    from blindpair.ops import daily_backups
    from blindpair.ops.backups import Backup, writing

    office = _office(folder)
    path = file or daily_backups.todays_file(folder)
    with writing(
        path, None if file else lambda it: daily_backups.check(it, office.config)
    ) as draft:
        _in_ledger(folder, lambda treasurer: treasurer.back_up(draft))
    daily_backups.note(folder, draft.taken_at_s, None if file else path)
    if not file:
        daily_backups.thin_out(Backup(path))
    typer.echo(f"Saved {path}.")
    if draft.former:
        typer.echo(f"What it held before is in {draft.former}.")


# `--yes` lets a script run this; there is no gain to measure. It is off so that a person
# confirms a step that gives up the ledger. Turn it on only in a script that has a backup. No
# journal entry treats it.
@app.command()
def new_ledger(
    folder: Folder, yes: Annotated[bool, typer.Option("--yes", help="Do not ask.")] = False
) -> None:
    """Give up the ledger, so that a backup can be restored."""
    from blindpair.protocol.receipts import quorum

    office = _office(folder)
    began = office.bundle()
    if not yes:
        typer.confirm("This cannot be undone. Have a backup?", abort=True)
    asyncio.run(office.catch_up())
    asyncio.run(office.gather())
    with alone_with(folder):
        now = office.bundle()
        is_same = (now.ledger_number, now.ledger_seats) == (began.ledger_number, began.ledger_seats)
        if not (is_same or now.is_ledger_closed):
            raise BadInput("a ledger was restored since this began, so nothing was changed")
        office.close_ledger()
    _ask_to_accept(office, "each group that runs a seat, with its service stopped")
    seats = len(office.config.replicas)
    typer.echo(f"At least {quorum(seats)} of the {seats} must, or the new ledger will not start.")
    typer.echo("Each then runs `group salvage`. With their files, use `office restore`.")
    if groups := ", ".join(office.uncertifiable(office.config)):
        typer.echo(f"First `office admit` the applications that are in force for: {groups}.")


@app.command()
def restore(
    files: Annotated[list[Path], typer.Argument(help="A backup, and any other copies.")],
    folder: Folder,
) -> None:
    """Make a new ledger of all that those copies hold between them. Tokens stay good."""
    from blindpair.ops import accounts
    from blindpair.ops.backups import Backup

    office, copies = _office(folder), [Backup(file) for file in files]
    if found := asyncio.run(accounts.restore(office, copies)):
        _show_balances(found.groups)
        taken_at = datetime.fromtimestamp(max(copy.taken_at_s for copy in copies), UTC)
        typer.echo(f"The accounts are as they were at {taken_at:%Y-%m-%d %H:%M} UTC.")
        for key in found.spoilt:
            typer.echo(f"No copy of {key} could be read, so its sums are an estimate.", err=True)
    else:
        typer.echo("Nothing was changed: the present ledger was made from those very files.")
    _ask_to_found(office)


@app.command()
def upgrade(
    files: Annotated[
        list[Path],
        typer.Argument(help="The signed upgrade, its groups' applications, and their exports."),
    ],
    folder: Folder,
) -> None:
    """Take in the signed upgrade. From 0.6.0 or earlier, make the ledger from the exports."""
    from blindpair.ledger.etcd.exports import SUFFIX
    from blindpair.ops import amendments, signatures
    from blindpair.ops.founding import read_application

    office = _office(folder)
    if not (signed := [it for it in files if it.suffix not in (SUFFIX, ".application")]):
        raise BadInput("name the file of the signed upgrade too")
    copies = [signatures.gather(signed)]
    with alone_with(folder):
        for group in (read_application(it) for it in files if it.suffix == ".application"):
            if group not in office.applications():
                office.admit(group)
        if not office.upgrade(copies, [file for file in files if file.suffix == SUFFIX]):
            typer.echo("The ledger was upgraded already, and stays as it is.")
    if office.is_ledger_closed:
        typer.echo("Now use `office restore`.")
    elif amendments.amended(office.config, copies[0]).is_on_etcd:
        _ask_to_found(office)
    else:
        _ask_to_accept(office, "every group")


def _ask_to_found(office: "Office") -> None:
    from blindpair.ops.new_ledger import FOLDER

    _ask_to_accept(office, "every group")
    typer.echo(
        f"Send {office.path / FOLDER} privately to each group that runs a seat, to save beside "
        "the bundle. It holds the accounts."
    )


def _office(folder: Path) -> "Office":
    from blindpair.ops.office import Office

    return Office(folder)


def _in_ledger(folder: Path, work: Callable[["Treasurer"], Awaitable[T]]) -> T:
    from blindpair.ops.accounts import Treasurer

    async def run(office: "Office") -> T:
        if office.is_ledger_closed:
            raise BadInput("nothing was done: the ledger is given up; use `office restore`")
        await office.catch_up()
        async with office.store() as store:
            try:
                await store.revision()
            except Unavailable:
                raise Unavailable("the ledger does not answer: most replicas must be up") from None
            treasurer = Treasurer(office, store)
            await treasurer.follow_cover()
            return await work(treasurer)

    return asyncio.run(run(_office(folder)))


def _tell_cover(config: "Config", model: str) -> None:
    from blindpair.model import catalogue
    from blindpair.ops import forecasts

    (heading, *rows), advice = forecasts.for_founders(config, catalogue.load_any(model))
    typer.echo("\nVolunteers pay for cover with their data, even if nobody asks:")
    _table(heading, rows)
    typer.echo(advice)


def _tell_odds(config: "Config") -> None:
    from blindpair.ops import founding, odds
    from blindpair.protocol.config import Role

    judges = [group.name for group in config.groups if Role.JUDGE in group.roles]
    rows = [
        (
            each.coalition,
            *(f"{odds.as_percent(share):g}%" for share in (each.reads, each.reads_with_gateway)),
        )
        for each in odds.of_groups(founding.lenders(config), judges, config.rules)
    ]
    typer.echo("\nOne group alone can read no question. Those who work together can:")
    _table(("colluders", "questions read", "with a gateway's help"), rows)
    if config.rules.is_pilot:
        typer.echo("This is a pilot, so every asker is told that it is not private.")
    typer.echo()


def _ask_to_accept(office: "Office", whom: str) -> None:
    from blindpair.ops.founding import BUNDLE_FILE

    typer.echo(f"Send {office.path / BUNDLE_FILE} to {whom}, for `blindpair group accept`.")
    typer.echo(f"It holds no secret. Its fingerprint is {office.bundle().fingerprint()}")


def _table(heads: tuple[str, ...], rows: Iterable[tuple[object, ...]]) -> None:
    typer.echo(table(heads, rows))
