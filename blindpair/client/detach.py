"""The process that polls for `blindpair ask` and for the library, and outlives them.

It fetches every answer to its end, and polls on until its session is over. So a caller that
returns, closes or reads only part of an answer changes nothing on the wire.

Its standard input is a socket, on which each message is a line of JSON. It says a `Result` once it
has connected. After that it answers each `Wish` with pieces of text and notes, and then a `Result`.
A null asks it to poll while a question is being typed. Each line begins with a number, which a
reply repeats, so that no piece can be taken for part of another answer.
"""

import asyncio
import contextlib
import fcntl
import os
import signal
import socket
import sys
from pathlib import Path

import msgspec

from blindpair.base.errors import BlindpairError, Refused
from blindpair.client import settings
from blindpair.client.client import Client, connect
from blindpair.client.events import Accepted, AnonymitySet, Attempting, Event, Reconnecting
from blindpair.client.library import Note, Result, Wish
from blindpair.net.logs import log_bug
from blindpair.net.member import background

_POLLING = "polling"  # a folder with a locked file for each such process, named by its pid


class _Server:
    _has_left = False  # whether the present question may have reached a gateway
    _number = 0  # of the message that is being answered

    async def serve(self, loaded: settings.Settings) -> None:
        reader, self._writer = await asyncio.open_connection(sock=socket.socket(fileno=os.dup(0)))
        try:
            # The sharing outlasts the polls, which must not show that a question went unanswered.
            async with contextlib.AsyncExitStack() as sharing:
                async with connect(loaded, self._tell_of_wait) as client:
                    await sharing.enter_async_context(client.wallet.offered.shared(keeps_mark=True))
                    self._say(Result())
                    await self._obey(client, reader)
                await client.wallet.offered.outlive()
        except BlindpairError as error:
            self._say(Result.of(error))

    async def _obey(self, client: Client, reader: asyncio.StreamReader) -> None:
        line = await _read_line(reader)
        while line:
            self._has_left = False
            self._number, wish = msgspec.json.decode(line, type=tuple[int, Wish | None])
            work = asyncio.create_task(self._answer(client, wish) if wish else _idle(client))
            line = await _read_line(reader)
            if not self._has_left:
                work.cancel()  # A question must not set off after its asker has gone.
            await asyncio.wait([work])

    async def _answer(self, client: Client, wish: Wish) -> None:
        options = msgspec.structs.asdict(wish)
        min_crowd, patience_s = options.pop("min_crowd"), options.pop("patience_s")
        try:
            if min_crowd:
                async with background(client.wallet.offered.announce(wish.prompt)):
                    await client.wait_for_anonymity_set(min_crowd, self._tell, patience_s)
            async for piece in client.ask(
                **options, on_progress=self._tell, on_seed=self._tell_seed
            ):
                self._has_left = True  # A second try may go on with no new attempt.
                self._say(piece.text)
            self._say(Result())
        except BlindpairError as error:
            self._say(Result.of(error))
        except OSError as error:
            self._say(Result(f"the client's folder cannot be used: {error}"))
        except Exception as bug:
            log_bug(bug)
            self._say(Result(f"internal error, logged in the client's folder under {_POLLING}"))

    def _tell(self, event: Event) -> None:
        self._has_left |= isinstance(event, Attempting)
        if words := _words_for(event):
            self._say(Note(words))

    def _tell_seed(self, seed: int) -> None:
        self._say(Note(f"The answer is that of --seed {seed}"))

    def _tell_of_wait(self, wait_s: float) -> None:
        self._say(Note(f"Drew new tokens. Waiting {wait_s:.0f} s, to keep that apart from asking."))

    def _say(self, said: str | Note | Result) -> None:
        """It never waits, so a caller that is slow, or has gone, cannot hold up a poll."""
        if not self._writer.is_closing():
            self._writer.write(msgspec.json.encode((self._number, said)) + b"\n")


async def _read_line(reader: asyncio.StreamReader) -> bytes:
    with contextlib.suppress(ConnectionError):
        return await reader.readline()
    return b""


async def _idle(client: Client) -> None:
    while True:
        with contextlib.suppress(Refused):  # The question will meet the same, and report it.
            client.idle()
        await asyncio.sleep(1)


def _words_for(event: Event) -> str:
    match event:
        case AnonymitySet(size=size, is_waiting=True):
            return f"The crowd is about {size}. Waiting for a larger one."
        case AnonymitySet(size=0):
            return "Few are asking. A question is hidden best if you type it after -."
        case AnonymitySet(size=size):
            return f"Your question sets off in a crowd of about {size}."
        case Accepted():
            return "Accepted. Waiting for the next batch to set off."
        case Attempting(number=number) if number > 1:
            return "\n[A volunteer dropped out. Carrying on with others.]"
        case Reconnecting():
            return "\n[The gateway is silent. Trying another.]"
    return ""


def stop_detached(folder: Path) -> None:
    """End every process that is still polling for the client in `folder`."""
    for path in (folder / _POLLING).glob("[0-9]*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError), path.open() as file:
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:  # so its process is alive, and the pid has not been reused
                os.kill(int(path.name), signal.SIGKILL)
                fcntl.flock(file, fcntl.LOCK_EX)
        path.unlink(missing_ok=True)


def _main(loaded: settings.Settings) -> None:
    """Its file stays only if a bug was logged there."""
    path = Path(loaded.dir, _POLLING, str(os.getpid()))
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    with path.open("w") as log, contextlib.redirect_stderr(log):
        fcntl.flock(log, fcntl.LOCK_EX)
        asyncio.run(_Server().serve(loaded))
        if not log.tell():
            path.unlink(missing_ok=True)


# The first process ends at once, so that the caller is left with no child to wait for.
if __name__ == "__main__" and not os.fork():
    _main(settings.load(Path(sys.argv[1], settings.SETTINGS_FILE)))
