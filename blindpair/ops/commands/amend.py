"""Commands with which the groups amend the configuration. See docs/guides/upgrading.md."""

import asyncio
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from blindpair.base.errors import BadInput

if TYPE_CHECKING:
    from blindpair.protocol.amendments import Chain

app = typer.Typer(no_args_is_help=True, help="Change the rules, the model, the page or the groups.")

Folder = Annotated[Path, typer.Option("--dir", help="The group's folder.")]
Changes = Annotated[
    list[str] | None,
    typer.Argument(
        help="RULE=VALUE, model=NAME_OR_FILE, page=release or page=FILE, pardon=MACHINE_KEY, "
        "join=APPLICATION (also for a group whose roles change) or leave=GROUP."
    ),
]


@app.command()
def propose(folder: Folder, out: Annotated[Path, typer.Option()], changes: Changes = None) -> None:
    """Write an amendment, for the groups to sign. With no change, it only renews the expiry."""
    from blindpair.base.codec import encode
    from blindpair.net.member import read_config
    from blindpair.ops import amendments

    known = read_config(folder / "config")
    amendment = amendments.propose(known, asyncio.run(_latest_chain(folder)), changes or [])
    out.write_bytes(encode(amendment))
    typer.echo("\n".join(amendments.describe(known, amendment)))


@app.command()
def sign(
    file: Path,
    folder: Folder,
    yes: Annotated[bool, typer.Option("--yes", help="Do not ask.")] = False,
) -> None:
    """Show what an amendment changes, and add this group's signature to the file."""
    from blindpair.base.codec import encode
    from blindpair.net.folder import read_file
    from blindpair.net.member import read_config
    from blindpair.ops import amendments

    amendment = amendments.decode_amendment(read_file(file))
    # A group that is joining knows no configuration yet, and goes by what it is shown.
    known = read_config(folder / "config") if (folder / "config").exists() else amendment.config
    typer.echo("\n".join(amendments.describe(known, amendment)))
    if yes or typer.confirm("Sign it?", abort=True):
        file.write_bytes(encode(amendments.sign_once(amendment, folder)))


@app.command()
def publish(files: list[Path], folder: Folder) -> None:
    """Give a signed amendment to this group's registry. Name every copy that groups signed."""
    from blindpair.net.folder import read_file
    from blindpair.ops import amendments

    copies = [amendments.decode_amendment(read_file(file)) for file in files]
    config = amendments.publish(copies, folder / "registry")
    typer.echo(f"Version {config.version} takes effect once the machines are ready for it.")


async def _latest_chain(folder: Path) -> "Chain":
    """A registry's own copy needs no roster, so even a stalled federation can be amended."""
    from blindpair.client.mirror import Mirror
    from blindpair.net.calls import Caller
    from blindpair.net.member import read_config
    from blindpair.protocol.amendments import decode_chain
    from blindpair.registry.amendments import CHAIN_FILE

    if (path := folder / "registry" / CHAIN_FILE).exists():
        return decode_chain(path.read_bytes())
    async with Caller() as caller:
        roster = await Mirror(read_config(folder / "config"), (), caller).refresh()
    if not roster.signed.chain:
        raise BadInput("the relay left the chain of amendments out of the roster; try again")
    return roster.signed.chain
