"""Servers in processes of their own, for a gateway with more polls than one core can open.

The gateway's process starts each worker, and replaces one that dies or falls silent. It owns the
listening sockets, so a new worker finds those who called meanwhile. A worker's standard input is
its pipe to the core, and it ends when that does.
"""

import asyncio
import contextlib
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import AsyncIterator, Callable, Iterator
from typing import Generic, Protocol, Self, TypeVar

import msgspec
import uvloop
from msgspec.structs import replace

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import Unavailable
from blindpair.gateway import messages
from blindpair.gateway.pulse import PING_S
from blindpair.gateway.server import REPLAY_TABLE_BYTES, REPLY_AFTER_S, Replays, Server
from blindpair.net import http
from blindpair.net.bursts import BURST_EVERY_S, collect_seldom, work_in_bursts
from blindpair.net.folder import Folder, read_file
from blindpair.net.links import Links, shared_listeners, split_address
from blindpair.net.logs import Event, log, log_bug
from blindpair.net.member import background
from blindpair.protocol.config import decode_config
from blindpair.protocol.ohttp import GatewayKey

T = TypeVar("T")
_Streams = tuple[asyncio.StreamReader, asyncio.StreamWriter]

COMMAND = (sys.executable, "-P", "-c", f"from {__name__} import main; main()")
"""A fresh interpreter, since a fork would copy gRPC's threads and all that the core knows."""

GATHER_S = 0.02  # It divides a poll's period, so that a client's polls are all held up alike.
_STALE_S = REPLY_AFTER_S - GATHER_S - 2 * BURST_EVERY_S  # the rest is the worker's
_START_S = 60.0
_SILENCE_S = 5.0
_REPLACE_AFTER_S = 0.25

_LENGTH_BYTES = 4
_READ_AHEAD_BYTES = 2**20
_BACKLOG_BYTES = 2**28  # a last resort: each end stops sending long before, by the pings

Post = Callable[[messages.ToServer], None]
"""The way to one server, which also names it."""


class Scheduler(Protocol):
    def take(self, server: Post, batch: list[messages.ToCore]) -> None: ...
    def close(self, server: Post) -> None: ...


class WorkerLost(Event):
    status: int  # negative for a signal


class Setup(msgspec.Struct, frozen=True):
    """The paths in the gateway's settings, and the descriptors that a worker inherits."""

    dir: str
    config: str
    tls: str
    listeners: tuple[int, ...] = ()  # for polls, and for links
    replays: int = -1  # the table that all workers share, and that outlives each


class Pipe(Generic[T]):
    """Messages leave at multiples of `gather_s`, so all workers' cost the core one wake-up."""

    def __init__(self, streams: _Streams, kind: object, gather_s: float) -> None:
        self._reader, self._writer = streams
        self._decode: Decoder[tuple[float, list[T]]] = Decoder(tuple[float, list[kind]])  # type: ignore[valid-type]
        self._gather_s = gather_s
        self._batch: list[object] = []

    @classmethod
    async def over(cls, end: socket.socket, kind: object, gather_s: float) -> Self:
        """`kind` is the type of the messages that it receives."""
        streams = await asyncio.open_unix_connection(sock=end, limit=_READ_AHEAD_BYTES)
        return cls(streams, kind, gather_s)

    def post(self, message: object) -> None:
        if not self._batch:
            wait_s = self._gather_s and -time.monotonic() % self._gather_s
            asyncio.get_running_loop().call_later(wait_s, self._flush)
        self._batch.append(message)

    async def receive(self) -> tuple[float, list[T]]:
        """How long the batch was on its way, and its messages. `Unavailable` at the end."""
        try:
            size = int.from_bytes(await self._reader.readexactly(_LENGTH_BYTES))
            sent_at_s, batch = self._decode(await self._reader.readexactly(size))
        except (EOFError, OSError):
            raise Unavailable("the pipe has closed") from None
        return time.monotonic() - sent_at_s, batch

    def close(self) -> None:
        self._writer.transport.abort()

    def _flush(self) -> None:
        data, self._batch = encode((time.monotonic(), self._batch)), []
        if self._writer.transport.get_write_buffer_size() > _BACKLOG_BYTES:
            self.close()
        if not self._writer.is_closing():
            self._writer.writelines((len(data).to_bytes(_LENGTH_BYTES), data))


@contextlib.asynccontextmanager
async def running(
    scheduler: Scheduler, setup: Setup, addresses: tuple[str, str], count: int
) -> AsyncIterator[None]:
    """`addresses` are for polls and for links. It is entered once all workers have started."""
    http.server_tls(setup.tls)  # A bad file stops the gateway, and not each worker in turn.
    async with contextlib.AsyncExitStack() as stack:
        setup = replace(setup, replays=os.memfd_create("replays"))
        stack.callback(os.close, setup.replays)
        os.ftruncate(setup.replays, REPLAY_TABLE_BYTES)
        shared = [
            stack.enter_context(shared_listeners(*split_address(it), count)) for it in addresses
        ]
        listeners = [(polls.fileno(), links.fileno()) for polls, links in zip(*shared, strict=True)]
        supervisors = [Supervisor(scheduler, replace(setup, listeners=each)) for each in listeners]
        await stack.enter_async_context(background(*(each.run() for each in supervisors)))
        try:
            async with asyncio.timeout(_START_S):
                for each in supervisors:
                    await each.has_started.wait()
        except TimeoutError:
            raise Unavailable("the gateway's workers did not start") from None
        yield


class Supervisor:
    def __init__(self, scheduler: Scheduler, setup: Setup) -> None:
        self._scheduler = scheduler
        self._setup = setup
        self._patience_s = 0.0
        self.has_started = asyncio.Event()

    async def run(self) -> None:
        while True:
            ours, theirs = socket.socketpair()
            with ours, _process(self._setup, theirs) as process:
                await self.attend(await Pipe.over(ours.dup(), messages.ToCore, 0))
            log(WorkerLost(process.returncode))
            await asyncio.sleep(_REPLACE_AFTER_S)

    async def attend(self, pipe: Pipe[messages.ToCore]) -> None:
        self._patience_s = _START_S
        try:
            with contextlib.suppress(Unavailable):
                async with background(self._watch()):
                    while True:
                        self._take(pipe.post, *await pipe.receive())
                        await asyncio.sleep(0)  # or a backlog would keep the other workers waiting
        finally:
            pipe.close()
            self._scheduler.close(pipe.post)

    def _take(self, server: Post, waited_s: float, batch: list[messages.ToCore]) -> None:
        """A poll whose reply would be too late counts as lost. That is how the core catches up."""
        self._patience_s = _SILENCE_S
        self.has_started.set()
        if waited_s > _STALE_S:
            batch = [each for each in batch if not isinstance(each, messages.Polled)]
            server(messages.Behind())
        self._scheduler.take(server, batch)

    async def _watch(self) -> None:
        """Counted, not timed, so that a pause of our own is not held against the worker."""
        while self._patience_s > 0:
            await asyncio.sleep(PING_S)
            self._patience_s -= PING_S
        raise Unavailable("the worker has fallen silent")


@contextlib.contextmanager
def _process(setup: Setup, end: socket.socket) -> Iterator[subprocess.Popen[bytes]]:
    with end:
        process = subprocess.Popen(
            (*COMMAND, msgspec.json.encode(setup).decode()),
            stdin=end.fileno(),
            pass_fds=(*setup.listeners, setup.replays),
            env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
        )
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def main() -> None:
    """A worker's whole life."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C reaches us too, but is for the gateway.
    end = socket.socket(fileno=os.dup(sys.stdin.fileno()))  # the loop will close no standard stream
    collect_seldom()
    try:
        uvloop.run(_serve(msgspec.json.decode(sys.argv[-1], type=Setup), end))
    except* Unavailable:
        pass
    except* Exception as errors:
        log_bug(errors.exceptions[0])  # A traceback would print the message, and perhaps a secret.
        sys.exit(1)


async def _serve(setup: Setup, end: socket.socket) -> None:
    signer = Folder(setup.dir).signer()
    rules = decode_config(read_file(setup.config)).rules
    pipe = await Pipe[messages.ToServer].over(end, messages.ToServer, GATHER_S)
    pipe.post(messages.Ping())
    _, [pong] = await pipe.receive()
    assert isinstance(pong, messages.Pong), "the core only answers"
    key = GatewayKey(*pong.secrets)
    server = Server(rules, signer.public, key, pipe.post, Replays(setup.replays))
    del pong, key  # or our first keys would stay in memory for good
    for_polls, for_links = (socket.socket(fileno=each) for each in setup.listeners)
    async with (
        Links(signer).serve(for_links, server.visits.serve),
        http.serve_on(for_polls, server.routes(), http.server_tls(setup.tls)),
        background(server.pulse.keep_pinging(), work_in_bursts()),
    ):
        while True:
            _, batch = await pipe.receive()
            for message in batch:
                server.obey(message)
