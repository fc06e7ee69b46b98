"""Commands that a member group runs on its own machine."""

import asyncio
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from blindpair.ops.commands import codes
from blindpair.ops.one_at_a_time import alone_with

if TYPE_CHECKING:
    from blindpair.ops.founding import Application

app = typer.Typer(no_args_is_help=True, help="For a member group, on its own machine.")
app.add_typer(codes.app, name="codes")

Folder = Annotated[Path, typer.Option("--dir", help="The group's folder.")]


@app.command()
def apply(
    name: Annotated[str, typer.Argument(help="The group's name, such as tenants-north.")],
    folder: Folder,
    run: Annotated[
        str,
        typer.Option(
            help="With commas: ledger, registry, gateway, judge; or issuer, relay, cover, mirror."
        ),
    ] = "",
    host: Annotated[str, typer.Option(help="This machine's public name or address.")] = "",
    # TLS keeps members' codes off the open network, and browsers need it; there is no gain to
    # measure. It is off because it needs the host's own certificate. Give it whenever the group
    # runs an issuer, a relay, a mirror or a gateway, except in a rehearsal. No journal entry treats
    # it; see docs/guides/founding.md.
    tls: Annotated[
        Path | None, typer.Option(help="A PEM file with the host's private key and certificates.")
    ] = None,
    # It keeps the roles off the machine's other addresses; there is no gain to measure. No reason
    # is recorded for the default. Set it if they should listen on only one. No journal entry treats
    # it.
    listen: Annotated[str, typer.Option(help="The address to bind, if not all of them.")] = "",
    # It lets a group accept a founding that does not hold it; there is no gain to measure. It is
    # off because that check stops an office from making up a federation. Turn it on only after the
    # founding, and compare the fingerprint with a founder. See
    # journal/bugs/bug-f2-the-office-chose-the-registries.md.
    later: Annotated[
        bool,
        typer.Option(
            "--later",
            "--rejoin",
            help="After the founding: for a new group, or a founder that starts a new folder.",
        ),
    ] = False,
) -> None:
    """Make the group's keys, and an application to send to the office."""
    from blindpair.ops import founding, group

    roles = run.replace(",", " ").split()
    made = group.apply(folder, name, roles, host, listen, str(tls.absolute()) if tls else "", later)
    _hand_over(folder, made)
    if ports := [str(n) for (role, _), n in founding.PORT_NUMBERS.items() if role in roles]:
        typer.echo(f"Open these TCP ports: {', '.join(ports)}.")
    if "cover" in roles:
        typer.echo("Write questions for cover, and give them to `blindpair group phrases`.")
    if not tls and {"issuer", "relay", "mirror"} & set(roles):
        typer.echo(
            "Without --tls, members' codes travel in the clear and browsers refuse the page."
        )


@app.command()
def renew_registry(folder: Folder) -> None:
    """Replace the registry's key for the upgrade, so that no old launcher can be misled."""
    from blindpair.ops.group import GroupFolder

    _hand_over(folder, GroupFolder(folder).renew_registry())


@app.command()
def export(folder: Folder) -> None:
    """For the upgrade: sign what the earlier release's replica holds, and apply for a seat."""
    from blindpair.ops.group import GroupFolder

    ours = GroupFolder(folder)
    with alone_with(folder):
        _hand_over(folder, ours.apply_for_seat())
        file = ours.export()
    typer.echo(f"Send {file} to the office too, but privately: it holds the accounts.")


def _hand_over(folder: Path, made: "Application") -> None:
    from blindpair.net.folder import write_atomically

    path = folder / f"{made.name}.application"
    write_atomically(path, msgspec.json.format(msgspec.json.encode(made)))
    typer.echo(f"Send {path} to the office. It holds no secret.")
    typer.echo(f"Its fingerprint, to read out to them: {made.fingerprint()}")


@app.command()
def phrases(
    file: Annotated[Path, typer.Argument(help="Made-up questions in UTF-8, one to a line.")],
    folder: Folder,
) -> None:
    """Give this group's cover its own questions, which colluders cannot look up and spare."""
    from blindpair.ops.group import GroupFolder

    count = GroupFolder(folder).set_phrases(file)
    typer.echo(f"Cover now borrows from these {count} questions. Show them to no other group.")


@app.command()
def accept(
    bundle: Annotated[Path, typer.Argument(help="The file that the office sent.")],
    folder: Folder,
    # The launcher then shows members a number, even when no page comes; the gain was not measured.
    # It is off because each group has its own. Give it if yours has one. See
    # journal/decisions/stop-and-hide.md.
    helpline: Annotated[
        str | None, typer.Option(help="A telephone number to show your members. It is remembered.")
    ] = None,
) -> None:
    """Set up the group's roles from the office's bundle, or bring them up to date."""
    from blindpair.ledger.founding import has_books, ledger_in
    from blindpair.ops import handouts
    from blindpair.ops.group import GroupFolder, describe

    ours, seat = GroupFolder(folder), folder / "ledger"
    with alone_with(folder):
        before = ledger_in(seat)
        accepted = ours.accept(bundle, helpline)
    typer.echo("\n".join(describe(accepted)))
    typer.echo(f"Check by voice that each founder sees this fingerprint: {accepted.fingerprint()}")
    if accepted.is_ledger_closed:
        typer.echo("The office has GIVEN UP the ledger, and will make the next from a backup.")
    elif before and before != ledger_in(seat) and not has_books(seat):
        typer.echo(
            "This seat missed the bundle that gave up the last ledger, so it does NOT found the "
            "new one. It copies that from the others. If a third of the seats missed it, no ledger "
            "starts, and the office must begin the restore again. The old disk is kept."
        )
    if not ours.is_as_applied():
        typer.echo(
            "The configuration does NOT hold this group as it applied. That takes an amendment."
        )
    typer.echo(handouts.describe())
    if ours.application.roles:
        typer.echo(f"To run this group's roles: blindpair run --dir {folder}")
    else:
        typer.echo("This group has no role, so it has nothing to run.")


@app.command()
def invite(
    person: Annotated[str, typer.Argument(help="A nickname. One person gets only one.")],
    folder: Folder,
    machines: Annotated[int, typer.Option(min=1, max=256, help="How many they may run.")] = 3,
) -> None:
    """Invite someone you know to volunteer their machines."""
    from blindpair.net.folder import Folder, write_atomically
    from blindpair.ops.group import INVITATIONS_FOLDER, GroupFolder

    invitation = asyncio.run(GroupFolder(folder).invite(person, machines))
    path = Folder(folder / INVITATIONS_FOLDER).path / f"{person}.invitation"
    write_atomically(path, invitation)
    typer.echo(f"Give {path} to {person} privately: whoever has it can join in that name.")


@app.command()
def withdraw(
    person: Annotated[str, typer.Argument(help="As they were invited.")], folder: Folder
) -> None:
    """Withdraw a volunteer's invitation. Their machines leave, and the name is dead for good."""
    from blindpair.ops.group import INVITATIONS_FOLDER, GroupFolder

    if not (folder / INVITATIONS_FOLDER / f"{person}.invitation").exists():
        typer.confirm(
            f"This folder has no invitation for {person}. Withdraw it anyway?", abort=True
        )
    asyncio.run(GroupFolder(folder).withdraw(person))
    typer.echo(f"Withdrawn. To have {person} back, invite them under another name.")


@app.command()
def salvage(file: Annotated[Path, typer.Argument(help="Where to write.")], folder: Folder) -> None:
    """Save what this folder holds of a lost ledger, for the office to restore with its backup."""
    from blindpair.ops.group import GroupFolder
    from blindpair.ops.salvage import salvage_folder

    ours = GroupFolder(folder)
    with alone_with(folder):
        taken_at_s, complaint, further = salvage_folder(ours, file)
    if taken_at_s:
        taken_at = datetime.fromtimestamp(taken_at_s, UTC)
        typer.echo(f"The seat's accounts were last written at {taken_at:%Y-%m-%d %H:%M} UTC.")
    else:
        which = "the last ledger's" if further else "the"
        typer.echo(f"No seat here has {which} accounts{complaint and ': '}{complaint}.")
    typer.echo(f"Saved {file}, with any amendments, codes, withdrawals and verdicts.")
    for each in further:
        typer.echo(f"Saved {each} too: another ledger's disk has writes that the first file lacks.")
    which = "them all" if further else "it"
    typer.echo(f"Send {which} to the office privately, for `blindpair office restore`.")


@app.command()
def evidence(folder: Folder) -> None:
    """Read and check the evidence for each eviction that this group's judge decided."""
    from blindpair.ops.evidence import describe_evidence
    from blindpair.ops.group import GroupFolder

    cases = describe_evidence(GroupFolder(folder).config, folder / "judge")
    typer.echo("\n\n".join(cases) or "This group's judge has evicted nobody.")
