"""What `import blindpair` offers, and `blindpair ask` uses: a small blocking client.

The polls come from the folder's agent, which is a process of its own. So closing, or reading only
part of an answer, is quick and changes nothing on the wire.
"""

import os
import secrets
import sys
import threading
from collections.abc import Callable, Generator, Iterator
from pathlib import Path
from typing import Any, Self

from blindpair.base.errors import BadInput, BlindpairError, Refused
from blindpair.client.agent_socket import open_line, stop
from blindpair.client.events import Paused, TooLong
from blindpair.client.line import Line
from blindpair.client.messages import ENOUGH, RECEIPT, Hearing, Note, Order, Wish, as_line
from blindpair.client.notes import PILOT
from blindpair.client.refusals import is_paid_in, told_truly

__all__ = [
    "BadInput",
    "BlindpairError",
    "Connection",
    "Paused",
    "Refused",
    "TooLong",
    "connect",
    "stop",
]


def connect(
    folder: str | os.PathLike[str], on_note: Callable[[str], object] | None = None
) -> "Connection":
    """`folder` is one that `blindpair sign-in` made. Raises `BlindpairError` if it cannot.

    `on_note` is told of each question's progress, in words. Without it, only what an asker must
    know goes to standard error, such as a wait, or text that the model cannot see.
    """
    return Connection(Path(folder).expanduser().absolute(), on_note)


class Connection:
    """Threads and forked children may share one: every question has its own line to the agent."""

    def __init__(self, folder: Path, on_note: Callable[[str], object] | None) -> None:
        self._folder, self._on_note = folder, on_note
        self._name = secrets.token_hex(16)
        self._under_way: dict[Line, bool] = {}  # and whether the program has had any of its text
        self._is_closed = self._knows_of_pilot = False
        self._standing, ready = open_line(folder)  # While it is open, the agent stays online.
        if ready.rules.is_pilot:
            self._tell(PILOT)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Returns at once. The agent stays online for an hour, unless `stop` ends it."""
        self._is_closed = True
        self._standing.hang_up()
        self.idle()

    def idle(self) -> None:
        """Throw away what is left of this process's answers, and take back what has not left."""
        for line in self._under_way.copy():
            self._decline(line)
            line.hang_up()

    def ask(self, prompt: str, *, seed: int | None = None, **options: Any) -> str:
        """The whole answer. Without a seed, a new one is drawn.

        The options are `max_tokens`, `temperature`, `min_crowd`, `patience_s`, `in_parts` and
        `now`, as in docs/guides/asking.md.

        Raises `BadInput` if it could never be asked, and `Refused`, with `retry_after_s`, if the
        network is busy. `TooLong` is a refusal that says how many tokens `fits`. All are free.
        After any other `BlindpairError` a credit may be spent. `Paused` says when to ask the same
        again, which continues on that credit, with the same seed.
        """
        pieces = list[str]()
        self.deliver(pieces.append, prompt, seed=seed, **options)
        return "".join(pieces)

    def stream(self, prompt: str, *, seed: int | None = None, **options: Any) -> Iterator[str]:
        """As `ask`, in pieces as they come. It raises unless they were the whole answer."""
        return _Stream(self._pieces(_wish(prompt, seed, options), is_streamed=True))

    def deliver(
        self,
        write: Callable[[str], object],
        prompt: str,
        *,
        seed: int | None,
        in_place_of: int = 0,
        **options: Any,
    ) -> None:
        """As `ask`, to `write`. If that fails, the same question gets this answer for free.

        `in_place_of` is the length that was `TooLong`, if this asks for the one that `fits`.
        """
        pieces = self._pieces(_wish(prompt, seed, options), False, in_place_of)
        try:
            for text in filter(None, pieces):
                write(text)
        finally:
            pieces.close()

    def _pieces(
        self, wish: Wish, is_streamed: bool, in_place_of: int = 0
    ) -> Generator[str, None, bool]:
        """The first is empty, and comes once the agent has been sent the question. Returns True."""
        caller = f"{self._name} {(pid := os.getpid())} {threading.get_native_id()}"
        order = Order(wish, caller, in_place_of=in_place_of)
        hearing = Hearing(order)
        with told_truly(lambda: is_paid_in(self._folder, order.sent, wish.seed)):
            line = self._new_line()
        with line:
            try:
                self._under_way[line] = False
                self._require_open()  # Another thread's `close` may have missed this line.
                line.send(as_line(order))
                yield ""
                while said := hearing.hear(_read(line, pid)):
                    if isinstance(said, Note):
                        self._tell(said)
                    elif said.text:
                        self._under_way[line] = is_streamed
                        yield said.text
                line.send(RECEIPT)
                return True
            except GeneratorExit:
                self._decline(line)
                raise
            finally:
                self._under_way.pop(line, None)

    def _new_line(self) -> Line:
        self._require_open()
        if self._standing.has_ended:  # The agent has, or we are a child of the one that connected.
            self._standing, _ = open_line(self._folder)
        return open_line(self._folder)[0]

    def _require_open(self) -> None:
        if self._is_closed:
            raise BadInput("the connection is closed")

    def _decline(self, line: Line) -> None:
        if self._under_way.get(line):
            line.send(ENOUGH)

    def _tell(self, note: Note) -> None:
        if note == PILOT and self._knows_of_pilot:
            return
        self._knows_of_pilot |= note == PILOT
        if self._on_note:
            self._on_note(note.words)
        elif note.is_warning:
            print(f"blindpair: {note.words.strip()}", file=sys.stderr)  # noqa: T201


class _Stream(Iterator[str]):
    """A bare generator that has raised ends quietly when it is read on, as if it were whole."""

    def __init__(self, pieces: Generator[str, None, bool]) -> None:
        self._pieces, self._is_whole, self.close = pieces, False, pieces.close
        next(pieces)  # The question is asked now, and dropping the stream takes it back.

    def __next__(self) -> str:
        try:
            return next(self._pieces)
        except StopIteration as end:
            self._is_whole |= bool(end.value)
            if self._is_whole:
                raise
        raise BlindpairError("this answer was cut short; ask the same again")


def _wish(prompt: str, seed: int | None, options: dict[str, Any]) -> Wish:
    if unknown := options.keys() - Wish.__struct_fields__:
        raise BadInput(f"there is no option `{min(unknown)}`")
    (wish := Wish(prompt, seed, **options)).check()
    return wish


def _read(line: Line, pid: int) -> bytes:
    if os.getpid() != pid:
        raise BadInput("this answer is another process's")
    message = line.read()
    if not line.is_up:
        raise BlindpairError("`close` or `idle` has thrown this answer away")  # perhaps paid for
    return message
