"""What `import blindpair` offers, and `blindpair ask` uses: a small blocking client.

The polls come from a process of their own, which is `detach.py`. So closing, or reading only part
of an answer, is quick and changes nothing on the wire.
"""

import contextlib
import os
import socket
import subprocess
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, Self

import msgspec

from blindpair.base.codec import Message
from blindpair.base.errors import BadInput, BlindpairError, Refused
from blindpair.client import settings
from blindpair.model import tokenizer
from blindpair.model.reference import check_temperature
from blindpair.protocol.lengths import USUAL_MAX_TOKENS

__all__ = ["BadInput", "BlindpairError", "Connection", "Refused", "connect"]


class Wish(Message):
    """A question, and the options of `Connection.ask`."""

    prompt: str
    # A seed makes an answer repeatable; there is no gain to measure. It is off because a dealer can
    # rehearse a guessed prompt with a guessable seed. Give one for tests, and not for a real
    # question. No journal entry treats it; see docs/SECURITY.md.
    seed: int | None
    max_tokens: int = USUAL_MAX_TOKENS
    # A lower one makes the answer more predictable; the gain was not measured. No reason is
    # recorded for the default of 1. Lower it if the model has a temperature and its answers are too
    # random. See journal/an-end-that-nobody-sees.md.
    temperature: float = 1
    # With 3% of machines colluding, it lets 1 wrong answer in 40,000 through, not 1 in 200 (by
    # arithmetic). It is off because it costs two credits, and doubles the questions that colluders
    # read. Turn it on when a wrong answer is worse than a read question. See
    # journal/bug-x1-two-colluders.md.
    second_opinion: bool = False  # Two separate committees answer, for two credits.
    # It hides the question in a larger batch; the gain was not measured. Off, a question does not
    # wait for others, who may never come. Turn it on when hiding matters more than time. No journal
    # entry treats it; see docs/guides/asking.md.
    min_crowd: int = 0  # Ask only once so many questions set off together.
    patience_s: float = 300  # for them


class Note(Message, tag="note"):
    """Progress, in words for a person."""

    words: str


class Result(Message, tag="result"):
    """How some work ended, in a form that can pass between processes."""

    complaint: str = ""
    is_bad_input: bool = False
    retry_after_s: float | None = None

    @staticmethod
    def of(error: BlindpairError) -> "Result":
        if isinstance(error, Refused):
            return Result(error.reason, retry_after_s=error.retry_after_s)
        return Result(str(error), isinstance(error, BadInput))

    def check(self) -> None:
        if self.retry_after_s is not None:
            raise Refused(self.complaint, self.retry_after_s)
        if self.complaint:
            raise (BadInput if self.is_bad_input else BlindpairError)(self.complaint)


# Each comes with the number of the message that it answers. That of connecting is 0.
_decode_said = msgspec.json.Decoder(tuple[int, str | Note | Result]).decode


def connect(
    folder: str | os.PathLike[str], on_note: Callable[[str], object] = lambda _: None
) -> "Connection":
    """`folder` is one that `blindpair sign-in` made. Raises `BlindpairError` if it cannot.

    `on_note` is told of each question's progress, in words.
    """
    settings.load(Path(folder, settings.SETTINGS_FILE))
    ours, theirs = socket.socketpair()
    with ours, theirs:
        # Not a fork, since the program may have threads. It gets none of our output, since whoever
        # reads that waits for its end, and it has its own session, which Ctrl-C does not reach.
        command = [sys.executable, "-P", "-m", "blindpair.client.detach", os.fspath(folder)]
        quiet: Any = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        subprocess.run(command, stdin=theirs.fileno(), start_new_session=True, check=True, **quiet)
        return Connection(ours, on_note)


class Connection:
    """For one question at a time, from one thread. Make one with `connect`."""

    def __init__(self, line: socket.socket, on_note: Callable[[str], object]) -> None:
        self._line = line.makefile("rwb")
        self._on_note = on_note
        self._sent = 0
        try:
            list(self._pieces(self._sent))  # The first reply says whether it has connected.
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Returns at once. The polls go on in the background until their session ends."""
        with contextlib.suppress(OSError):
            self._line.close()

    def idle(self) -> None:
        """Poll until the next question, so that the first poll does not date it.

        What is left of an earlier answer is thrown away.
        """
        self._send(None)

    def ask(self, prompt: str, *, seed: int | None = None, **options: Any) -> str:
        """The whole answer. `options` are those of a `Wish`. Without a seed, a new one is drawn.

        Raises `BadInput` if it could never be asked, and `Refused`, with `retry_after_s`, if the
        network is busy. Both are free. After any other `BlindpairError` a credit may be spent,
        and asking the same again continues on it, with the same seed.
        """
        return "".join(self.stream(prompt, seed=seed, **options))

    def stream(self, prompt: str, *, seed: int | None = None, **options: Any) -> Iterator[str]:
        """As `ask`, in pieces as they come. What is left of an earlier answer is thrown away."""
        wish = Wish(prompt, seed, **options)
        tokenizer.encode(prompt, wish.max_tokens)
        check_temperature(wish.temperature, is_on_offer=True)  # JSON cannot carry what is no number
        try:  # The other end would die of what it cannot read, with any credit that it holds.
            msgspec.json.decode(msgspec.json.encode(wish), type=Wish)
        except (TypeError, msgspec.ValidationError) as error:
            raise BadInput(f"an option is of the wrong kind: {error}") from None
        self._send(wish)
        return self._pieces(self._sent)

    def _send(self, wish: Wish | None) -> None:
        self._sent += 1  # first, so that no interrupt can leave an earlier answer open
        with contextlib.suppress(OSError):  # Reading will find that the other end has gone.
            self._line.write(msgspec.json.encode((self._sent, wish)) + b"\n")
            self._line.flush()

    def _pieces(self, number: int) -> Iterator[str]:
        """It ends without an error only if it has itself read every piece, and the `Result`."""
        while number == self._sent:
            said = self._read()
            if isinstance(said, Result):
                said.check()
                return
            if isinstance(said, Note):
                self._on_note(said.words)
            elif said:
                yield said
        raise BadInput("a later question, or `idle`, has thrown the rest of this answer away")

    def _read(self) -> str | Note | Result:
        """Passes over earlier answers, and the end of a line whose reading was interrupted."""
        with contextlib.suppress(ConnectionError):
            while line := self._line.readline():
                with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
                    number, said = _decode_said(line)
                    if number == self._sent:
                        return said
        return Result("the client stopped unexpectedly")
