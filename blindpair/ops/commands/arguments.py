"""Arguments that several commands share."""

import contextlib
import os
import select
import stat
import sys
from typing import Annotated

import typer

from blindpair.base.errors import BadInput
from blindpair.model.tokenizer import MOST_PROMPT_BYTES
from blindpair.net.folder import decode_text
from blindpair.ops.commands import keyboard

Prompt = Annotated[str, typer.Argument(help="The question, or - for standard input.")]
Seed = Annotated[int, typer.Option(help="Picks the answer: a prompt and a seed always give one.")]
MaxTokens = Annotated[
    int | None,
    typer.Option(
        help="The answer's length in tokens, which with `tiny` are characters. "
        "By default 300, or 16 for an imported model."
    ),
]
ModelName = Annotated[str, typer.Option("--model", help="tiny, small, dictionary, or a file.")]

TWO_TEXTS = (
    "there is text on standard input as well as an argument: "
    "pipe all of it to -, or add </dev/null to use the argument alone"
)
_PIPE_PATIENCE_S = 1.0


def read_prompt(
    argument: str, what: str = "your question", most_bytes: int = MOST_PROMPT_BYTES
) -> str:
    """The whole of what was given, in whichever way. Raises `BadInput` rather than drop any."""
    if argument != "-":
        if _may_yet_be_piped(_PIPE_PATIENCE_S):  # as it is for ever under ssh, and many programs
            typer.echo("Standard input is open but silent, so only the argument counts.", err=True)
        if is_piped():
            raise BadInput(TWO_TEXTS)
        return argument
    if sys.stdin.isatty():
        if not (given := keyboard.read(what, most_bytes)).strip():
            raise BadInput(f"{what} is empty")
    else:
        with contextlib.suppress(OSError):  # Or a pause in the text would look like its end.
            os.set_blocking(sys.stdin.fileno(), True)
        if len(given := sys.stdin.buffer.read(most_bytes + 1)) > most_bytes:
            raise BadInput(f"{what} may not pass {most_bytes} bytes")
    return decode_text(given, what)


def is_piped() -> bool:
    """Whether text waits on standard input. It takes none, since that may be a loop's."""
    with contextlib.suppress(OSError):
        return not sys.stdin.isatty() and keyboard.unread_bytes(sys.stdin.fileno()) > 0
    return False


def _may_yet_be_piped(after_s: float) -> bool:
    with contextlib.suppress(OSError):
        kind = stat.S_IFMT(os.fstat(sys.stdin.fileno()).st_mode)
        is_pipe = kind in (stat.S_IFIFO, stat.S_IFSOCK)
        return is_pipe and not select.select([sys.stdin], [], [], after_s)[0]
    return False
