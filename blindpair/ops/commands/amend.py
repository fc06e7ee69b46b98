"""Commands with which the groups amend the configuration. See docs/guides/upgrading.md."""

import asyncio
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

if TYPE_CHECKING:
    from blindpair.ops.amendments import Amendment
    from blindpair.ops.group import GroupFolder

app = typer.Typer(no_args_is_help=True, help="Change the rules, the model, the page or the groups.")

Folder = Annotated[Path, typer.Option("--dir", help="The group's folder.")]
Changes = Annotated[
    list[str] | None,
    typer.Argument(
        help="RULE=VALUE, model=NAME_OR_FILE, page=release or page=FILE, "
        "pardon=MACHINE_KEY (lets an evicted machine's operator join again), "
        "join=APPLICATION (adds a group, or changes its roles, host or keys), "
        "leave=GROUP (removes it and its volunteers), "
        "or relays=GROUP=URL and mirrors=GROUP=URL (where clients call those groups)."
    ),
]
Files = Annotated[
    list[Path],
    typer.Argument(
        help="The amendment. Signatures that are saved beside it count by themselves; name any "
        "others, and any signed copies."
    ),
]
# It lets a script run this; there is no gain to measure. It is off so that a person reads the
# changes before the group signs. Turn it on only for a file that you have already read. No
# journal entry treats it.
Yes = Annotated[bool, typer.Option("--yes", help="Do not ask.")]


@app.command()
def propose(
    folder: Folder,
    out: Annotated[Path, typer.Option()],
    changes: Changes = None,
    # It saves one command. It is off because a group may sign only one amendment of each version,
    # and a first draft is often changed. See journal/decisions/a-groups-own-codes.md.
    signs: Annotated[bool, typer.Option("--sign", help="Sign it too.")] = False,
    yes: Yes = False,
) -> None:
    """Write an amendment, for the groups to sign. With no change, it only renews the expiry."""
    from blindpair.ops import amendments, group

    ours = group.GroupFolder(folder)
    chain = asyncio.run(ours.chain())
    amendment = amendments.propose(ours.config, chain, changes or [], folder / "registry")
    amendments.refuse_to_replace(out, amendment)
    signer = ours.application if signs else None
    typer.echo("\n".join(amendments.examine(ours.config, amendment, signer)))
    amendments.write(out, amendment)
    if signs:
        _sign(ours, out, amendment, yes)
    typer.echo(f"Send {out} to all the groups at once, for `blindpair amendment sign`.", err=True)


@app.command()
def sign(file: Path, folder: Folder, yes: Yes = False) -> None:
    """Show what an amendment changes, and sign it: in its file, and in a small one beside that."""
    from blindpair.ops import amendments, group

    amendment, ours = amendments.read(file), group.GroupFolder(folder)
    typer.echo("\n".join(amendments.examine(ours.config, amendment, ours.application)))
    path = _sign(ours, file, amendment, yes)
    typer.echo(f"Send {path}, or the line in it, to the proposer. It holds no secret.")


@app.command()
def show(files: Files, folder: Folder) -> None:
    """Show what an amendment changes, and which groups have signed it and which have not."""
    from blindpair.ops import amendments, group, signatures

    ours, amendment = group.GroupFolder(folder), signatures.gather(files)
    typer.echo("\n".join(amendments.describe(ours.config, amendment)))
    _tell_signers(ours, amendment)


@app.command()
def publish(files: Files, folder: Folder) -> None:
    """Give a signed amendment to this group's registry."""
    from blindpair.ops import group, signatures

    ours, amendment = group.GroupFolder(folder), signatures.gather(files)
    _tell_signers(ours, amendment)
    config = ours.publish([amendment])
    typer.echo(f"Version {config.version} takes effect once the machines are ready for it.")


def _sign(ours: "GroupFolder", file: Path, amendment: "Amendment", yes: bool) -> Path:
    from blindpair.ops import amendments, signatures

    ours.require_phrases(amendment.config)
    if not yes:
        typer.confirm("Sign it?", abort=True)
    amendments.write(file, signed := amendments.sign_once(amendment, ours.path))
    path = signatures.write(file, ours.application.name, ours.application.key, signed)
    _tell_signers(ours, signatures.gather([file]))
    return path


def _tell_signers(ours: "GroupFolder", amendment: "Amendment") -> None:
    from blindpair.ops import amendments, signatures

    present = amendments.amended(ours.config, amendment)
    typer.echo("\n".join(signatures.describe(present, amendment)))
