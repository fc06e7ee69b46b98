"""What `import blindpair` offers: a small blocking client.

The polls come from a process of their own, which fetches every answer to its end and outlives the
program. So closing, or reading only part of an answer, is quick and changes nothing on the wire.
"""

import asyncio
import contextlib
import os
import secrets
import socket
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Self

import msgspec

from blindpair.base.errors import BadInput, BlindpairError, Refused
from blindpair.client import settings, terminal
from blindpair.client.client import Client
from blindpair.client.completions import USUAL_MAX_TOKENS
from blindpair.client.detach import LOST, Release, Result, run_detached
from blindpair.model import tokenizer
from blindpair.model.reference import SEED_BITS, check_temperature

__all__ = ["BadInput", "BlindpairError", "Connection", "Refused", "connect"]


class _Wish(msgspec.Struct):
    prompt: str
    seed: int
    max_tokens: int
    second_opinion: bool
    temperature: float


def connect(folder: str | os.PathLike[str]) -> "Connection":
    """`folder` is one that `blindpair sign-in` made. Raises `BlindpairError` if it cannot."""
    ours, theirs = socket.socketpair()
    with ours, theirs:
        settings.load(Path(folder, settings.SETTINGS_FILE))
        # Not a fork, since the program may have threads.
        command = [sys.executable, "-P", "-m", __name__, os.fspath(folder)]
        subprocess.run(command, stdin=theirs.fileno(), check=True)
        return Connection(ours)


class Connection:
    """For one question at a time, from one thread. Make one with `connect`."""

    def __init__(self, line: socket.socket) -> None:
        self._line = line.makefile("rwb")
        self._is_answering = True  # The first reply says whether it has connected.
        self._asked = 0
        try:
            list(self._pieces(self._asked))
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

    def ask(
        self,
        prompt: str,
        *,
        seed: int | None = None,
        max_tokens: int = USUAL_MAX_TOKENS,
        second_opinion: bool = False,
        temperature: float = 1,
    ) -> str:
        """The whole answer. Without a seed, a new one is drawn. It takes the time of `max_tokens`
        tokens even if it ends sooner, so that the next question cannot tell where it ended.

        Raises `BadInput` if it could never be asked, and `Refused`, with `retry_after_s`, if the
        network is busy. Both are free. After any other `BlindpairError` a credit may be spent,
        and asking the same with the same seed continues on it.
        """
        pieces = self.stream(
            prompt,
            seed=seed,
            max_tokens=max_tokens,
            second_opinion=second_opinion,
            temperature=temperature,
        )
        return "".join(pieces)

    def stream(
        self,
        prompt: str,
        *,
        seed: int | None = None,
        max_tokens: int = USUAL_MAX_TOKENS,
        second_opinion: bool = False,
        temperature: float = 1,
    ) -> Iterator[str]:
        """As `ask`, in pieces as they come. What is left of an earlier answer is thrown away."""
        tokenizer.encode(prompt, max_tokens)
        check_temperature(temperature, is_on_offer=True)  # JSON cannot carry what is no number
        with contextlib.suppress(BlindpairError):
            list(self._pieces(self._asked))
        seed = secrets.randbits(SEED_BITS) if seed is None else seed
        wish = _Wish(prompt, seed, max_tokens, second_opinion, temperature)
        with contextlib.suppress(OSError):  # Reading will find that the other end has gone.
            self._line.write(msgspec.json.encode(wish) + b"\n")
            self._line.flush()
        self._is_answering = True
        self._asked += 1
        return self._pieces(self._asked)

    def _pieces(self, number: int) -> Iterator[str]:
        while number == self._asked:
            if not self._is_answering:
                return
            line = self._line.readline()
            said = _decode_said(line) if line else LOST
            if isinstance(said, Result):
                self._is_answering = False
                said.check()
            elif said:
                yield said
        raise BadInput("a later question has thrown the rest of this answer away")


_decode_said = msgspec.json.Decoder(str | Result).decode


async def _work(loaded: settings.Settings, release: Release) -> None:
    reader, writer = await asyncio.open_connection(sock=socket.socket(fileno=os.dup(0)))
    release(None)
    async with contextlib.AsyncExitStack() as stack:
        try:
            client = await terminal.connect(loaded, stack)
        except BlindpairError as error:
            _say(writer, Result.of(error))
            return
        _say(writer, Result.of(None))
        with contextlib.suppress(ConnectionError):
            async for line in reader:
                await _answer(client, msgspec.json.decode(line, type=_Wish), writer)


async def _answer(client: Client, wish: _Wish, writer: asyncio.StreamWriter) -> None:
    try:
        async for piece in client.ask(**msgspec.structs.asdict(wish)):
            _say(writer, piece.text)
    except BlindpairError as error:
        _say(writer, Result.of(error))
    else:
        _say(writer, Result.of(None))


def _say(writer: asyncio.StreamWriter, said: str | Result) -> None:
    """It never waits, so a program that is slow, or has gone, cannot hold up a poll."""
    if not writer.is_closing():
        writer.write(msgspec.json.encode(said) + b"\n")


if __name__ == "__main__":
    _loaded = settings.load(Path(sys.argv[1], settings.SETTINGS_FILE))
    run_detached(Path(_loaded.dir), lambda release: asyncio.run(_work(_loaded, release)))
