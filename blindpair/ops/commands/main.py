"""The table of commands, and the one place where errors become exit codes."""

import contextlib
import errno
import os
import sys
from importlib.metadata import entry_points, version
from pathlib import Path
from typing import Annotated, Any

import typer
from typer.core import TyperCommand

from blindpair.base.errors import BadInput, BlindpairError, Refused
from blindpair.net import traces
from blindpair.ops.commands import amend, ask, group, keyboard, machine, office
from blindpair.ops.commands.arguments import read_prompt

EXIT_FAILED = 1
EXIT_BAD_INPUT = 2
EXIT_REFUSED = 75
_OF_DISKS = (errno.EFBIG, errno.EIO, errno.EROFS, errno.ESTALE)


class _Private(TyperCommand):
    """A command that is given a secret, which must reach neither other users nor the shell."""

    def parse_args(self, ctx: Any, args: list[str]) -> list[str]:
        traces.hide_arguments(f"blindpair {self.name}")
        will_be_typed = "-" in args and "--help" not in args and sys.stdin.isatty()
        try:
            rest = super().parse_args(ctx, args)
        except Exception:
            if will_be_typed:  # The person may be typing already, and not looking.
                typer.echo("The command has a mistake. Press Ctrl-D to see it.", err=True)
                with contextlib.suppress(BadInput):
                    read_prompt("-", "nothing more")
            raise
        if will_be_typed:
            ctx.call_on_close(keyboard.discard_unread)
        return rest


# Pretty tracebacks print local variables, and one of those may be a prompt.
app = typer.Typer(no_args_is_help=True, pretty_exceptions_enable=False, add_completion=False)
app.command(cls=_Private)(ask.ask)
app.command()(ask.serve)
app.command(cls=_Private)(ask.sign_in)
app.command()(ask.stop)
app.command()(machine.join)
app.command()(machine.status)
app.command(cls=_Private)(ask.reference)
app.command()(ask.install_model)
app.command(rich_help_panel="A real federation")(machine.run)
app.add_typer(group.app, name="group", rich_help_panel="A real federation")
app.add_typer(amend.app, name="amendment", rich_help_panel="A real federation")
app.add_typer(office.app, name="office", rich_help_panel="A real federation")
for _role, _help in machine.ROLES.items():
    app.command(_role, help=_help, rich_help_panel="Roles")(machine.role_command(_role))
# Nothing here imports the lab, so that no real node runs its attackers. It adds its own commands.
for _kind in ("blindpair.network", "blindpair.commands"):
    for _extension in entry_points(group=_kind):
        _extension.load()(app)


def _print_version(is_wanted: bool) -> None:
    if is_wanted:
        from blindpair.mpc.job import ENGINE_VERSION
        from blindpair.protocol.config import PROTOCOLS

        release = version("blindpair")
        protocols = " and ".join(map(str, PROTOCOLS))
        typer.echo(f"blindpair {release} (protocol {protocols}, engine {ENGINE_VERSION})")
        raise typer.Exit


@app.callback()
def _about(
    _version: Annotated[
        bool,
        typer.Option("--version", callback=_print_version, help="Print the release and protocols."),
    ] = False,
) -> None:
    """A community inference network where nobody can link who asked to what was asked."""


def main() -> None:
    # Nothing here uses BLAS, and its idle threads spin for seconds on a large machine.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    traces.forbid_core_files()
    for name, mode in (("stdin", "r"), ("stdout", "w"), ("stderr", "w")):
        if getattr(sys, name) is None:  # A timer or a service may start us with it closed.
            setattr(sys, name, Path(os.devnull).open(mode))  # noqa: SIM115
    try:
        app(prog_name="blindpair")
    except BlindpairError as error:
        typer.echo(f"blindpair: {error}", err=True)
        sys.exit(_exit_code(error))
    except (FileNotFoundError, IsADirectoryError, NotADirectoryError, PermissionError) as error:
        typer.echo(f"blindpair: cannot use {error.filename}: {error.strerror}", err=True)
        sys.exit(EXIT_BAD_INPUT)
    except OSError as error:
        if error.errno in (errno.ENOSPC, errno.EDQUOT):
            sys.exit("blindpair: the disk is full; free some space, and run this again")
        if not (error.filename or error.errno in _OF_DISKS):
            raise
        sys.exit(f"blindpair: cannot use {error.filename or 'the disk'}: {error.strerror}")


def _exit_code(error: BlindpairError) -> int:
    if isinstance(error, Refused):
        return EXIT_REFUSED
    return EXIT_BAD_INPUT if isinstance(error, BadInput) else EXIT_FAILED
