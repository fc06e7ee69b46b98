"""Commands with which the groups amend the configuration. See docs/guides/upgrading.md."""

import asyncio
from pathlib import Path
from typing import Annotated

import typer

app = typer.Typer(no_args_is_help=True, help="Change the rules, the model, the page or the groups.")

Folder = Annotated[Path, typer.Option("--dir", help="The group's folder.")]
Changes = Annotated[
    list[str] | None,
    typer.Argument(
        help="RULE=VALUE, model=NAME_OR_FILE, page=release or page=FILE, pardon=MACHINE_KEY, "
        "join=APPLICATION (also for new roles, such as a seat of the ledger), leave=GROUP, "
        "or relays=GROUP=URL and mirrors=GROUP=URL (where clients call those groups)."
    ),
]


@app.command()
def propose(folder: Folder, out: Annotated[Path, typer.Option()], changes: Changes = None) -> None:
    """Write an amendment, for the groups to sign. With no change, it only renews the expiry."""
    from blindpair.ops import amendments, group

    ours = group.GroupFolder(folder)
    chain = asyncio.run(ours.chain())
    amendment = amendments.propose(ours.config, chain, changes or [], folder / "registry")
    amendments.refuse_to_replace(out, amendment)
    typer.echo("\n".join(amendments.examine(ours.config, amendment)))
    amendments.write(out, amendment)


@app.command()
def sign(
    file: Path,
    folder: Folder,
    # It lets a script run this; there is no gain to measure. It is off so that a person reads the
    # changes before the group signs. Turn it on only for a file that you have already read. No
    # journal entry treats it.
    yes: Annotated[bool, typer.Option("--yes", help="Do not ask.")] = False,
) -> None:
    """Show what an amendment changes, and add this group's signature to the file."""
    from blindpair.ops import amendments, group

    amendment, ours = amendments.read(file), group.GroupFolder(folder)
    typer.echo("\n".join(amendments.examine(ours.config, amendment, ours.application)))
    ours.require_phrases(amendment.config)
    if yes or typer.confirm("Sign it?", abort=True):
        amendments.write(file, amendments.sign_once(amendment, folder))


@app.command()
def publish(files: list[Path], folder: Folder) -> None:
    """Give a signed amendment to this group's registry. Name every copy that groups signed."""
    from blindpair.ops import amendments, group

    config = group.GroupFolder(folder).publish([amendments.read(file) for file in files])
    typer.echo(f"Version {config.version} takes effect once the machines are ready for it.")
