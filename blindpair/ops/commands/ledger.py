"""Commands for those who run the ledger."""

from pathlib import Path
from typing import Annotated

import typer


def write_off(
    settings: Annotated[Path, typer.Argument(help="The settings of the replica that you run.")],
    gone: Annotated[int, typer.Argument(help="The index of the replica that is gone.")],
) -> None:
    """Let the ledger recover once without a replica. Run it on both of the others."""
    from blindpair.ledger import founding, node
    from blindpair.ops.roles import enter_settings

    founding.write_off(enter_settings(settings, node.Settings), gone)
    typer.echo("Noted. The ledger recovers once the other survivor's operator agrees.", err=True)
