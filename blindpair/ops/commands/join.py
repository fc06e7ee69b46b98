"""The volunteer's command."""

from pathlib import Path
from typing import Annotated

import typer


def join(
    folder: Annotated[Path, typer.Option("--dir", help="For this machine's keys and settings.")],
    invitation: Annotated[
        Path | None, typer.Argument(help="From your group. Needed only the first time.")
    ] = None,
    cores: Annotated[float | None, typer.Option(min=0.05, help="At most 1, the default.")] = None,
    memory_mb: Annotated[int | None, typer.Option(help="By default 1300.")] = None,
    download_mbit_s: Annotated[float | None, typer.Option(help="By default 500.")] = None,
    upload_mbit_s: Annotated[float | None, typer.Option(help="By default 100.")] = None,
    address: Annotated[str, typer.Option(help="The public name or address, if behind NAT.")] = "",
    port: Annotated[int, typer.Option(min=0, max=65535, help="0 is the usual: 7440.")] = 0,
) -> None:
    """Lend this machine to a federation, and watch it work. Your choices are remembered."""
    from blindpair.ops import joining

    limits = {
        "cores": cores,
        "memory_mb": memory_mb,
        "download_mbit_s": download_mbit_s,
        "upload_mbit_s": upload_mbit_s,
    }
    given = {name: limit for name, limit in limits.items() if limit is not None}
    joining.set_up(folder, invitation, address, port, given)
    joining.volunteer(folder)
