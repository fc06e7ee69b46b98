"""One command for each role: `blindpair ROLE SETTINGS.toml`."""

from collections.abc import Callable
from pathlib import Path
from typing import Annotated

import typer

ABOUT = {
    "volunteer": "Lend this machine, as a host and a dealer.",
    "issuer": "Sell blind tokens to members.",
    "relay": "Pass clients' polls to the gateways, without their addresses.",
    "mirror": "Serve the web page, with the proof that launchers check.",
    "gateway": "Admit questions, batch them, and settle for them.",
    "registry": "Track who is alive, sign the roster, and watch the page's mirrors.",
    "judge": "Replay disputed requests, and convict who signed a lie.",
    "cover": "Ask cover questions, so that no real one travels alone.",
    "ledger": "Keep one replica of the accounts.",
}
SettingsFile = Annotated[Path, typer.Argument(help="In TOML. Its paths are relative to it.")]


def command(role: str) -> Callable[[Path], None]:
    def run(settings: SettingsFile) -> None:
        from blindpair.ops.roles import run_node

        run_node(role, settings)

    return run
