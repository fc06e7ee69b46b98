"""An agent's process. `agent_socket.py` starts it, with its first caller as its standard input."""

import asyncio
import contextlib
import io
import os
import signal
import socket
import sys
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

from blindpair.base.errors import BlindpairError, Refused, Unavailable
from blindpair.client import agent_socket, settings
from blindpair.client.agent import Agent
from blindpair.client.agent_socket import LOCK_FILE, LOG_FILE, SOCKET_FILE
from blindpair.client.client import Client
from blindpair.client.keepsakes import Keepsakes
from blindpair.client.messages import Result, as_line
from blindpair.client.mirror import Mirror, follow
from blindpair.client.pocket import Pocket
from blindpair.client.query import Query
from blindpair.client.replays import Worker
from blindpair.client.wallet import FIRST_BATCH, Wallet
from blindpair.net import traces
from blindpair.net.calls import Caller
from blindpair.net.logs import log_bug
from blindpair.net.member import background
from blindpair.protocol.config import decode_config, model_card

_BATCH = 32
_RETRY_S = 10
_LOOK_EVERY_S = 1.0


class _Log(io.TextIOBase):
    """Standard error. It keeps only `log_bug`'s lines, since any other might quote a question."""

    def write(self, text: str) -> int:
        if text.startswith('{"at": '):
            with Path(LOG_FILE).open("a") as file:
                file.write(text)
        return len(text)


class _Caller(Caller):
    """When a device wakes, a poll may be due before the agent has noticed that its hour is over."""

    agent: Agent | None = None

    async def _call(self, *call: Any) -> bytes:
        if self.agent and self.agent.has_outstayed():
            raise Unavailable("the client has gone offline")
        return await super()._call(*call)


@contextlib.asynccontextmanager
async def _online(loaded: settings.Settings, caller: Caller) -> AsyncIterator[Client]:
    with settings.private(Path(loaded.config), called=Path(loaded.dir, loaded.config)) as file:
        config = decode_config(file.read_bytes())
    async with caller, contextlib.AsyncExitStack() as stack:
        wallet = Wallet(
            loaded.code, caller, Path(settings.WALLET_FILE), _BATCH, FIRST_BATCH, _latest_code
        )
        worker = stack.enter_context(Worker())
        try:
            mirror = await stack.enter_async_context(follow(config, caller, loaded.config))
        except Unavailable as error:
            raise Refused(str(error), _RETRY_S) from None
        client = Client(
            mirror, wallet, caller, replay_by=worker, keepsakes=Keepsakes.of_folder(Path())
        )
        await client.keepsakes.refill(wallet)
        await stack.enter_async_context(client)
        stack.callback(client.hang_up)
        async with background(
            client.stay_online(), _keep_stocked(client), _warm_up(worker, mirror)
        ):
            yield client


def _latest_code() -> str:
    """Signing in with another does not end us, since we may hold a paid answer."""
    return settings.load(Path(settings.SETTINGS_FILE)).code


async def _warm_up(worker: Worker, mirror: Mirror) -> None:
    """A first replay loads the model, which would hold a question up on a slow device."""
    if (rules := mirror.config.rules).is_replayed:
        with contextlib.suppress(
            BlindpairError, OSError
        ):  # A question will meet the same, and say so.
            file = await mirror.model_file(rules.model_digest)
            await worker(file, Query(model_card(rules, mirror.folder), "?", 0, 1))


async def _keep_stocked(client: Client) -> None:
    """A question that needs the wallet meets the same errors, and reports them."""
    with contextlib.suppress(BlindpairError, OSError):
        await client.wallet.top_up(client.mirror.roster)
    while True:
        with contextlib.suppress(OSError):
            await client.wallet.restock(client.mirror)


async def _stop_with_the_folder(work: asyncio.Task[None], ours: os.stat_result) -> None:
    """Nobody could reach an agent whose socket has gone, not even to stop it."""
    with contextlib.suppress(OSError):
        while os.path.samestat(Path(SOCKET_FILE).stat(), ours):  # noqa: ASYNC110, ASYNC240
            await asyncio.sleep(_LOOK_EVERY_S)
    work.cancel()


async def _serve(loaded: settings.Settings, listener: socket.socket, first: socket.socket) -> None:
    async with _online(loaded, caller := _Caller()) as client:
        agent = caller.agent = Agent(client, loaded.is_local)
        async with agent.listening(listener):
            agent.welcome(*await asyncio.open_unix_connection(sock=first))
            await agent.stay()


async def _run(loaded: settings.Settings, mark: int, first: socket.socket) -> None:
    loop = asyncio.get_running_loop()
    loop.set_exception_handler(lambda _, it: log_bug(it.get("exception") or RuntimeError()))
    with agent_socket.listen(Path()) as listener:
        if (
            agent_socket.stop_mark(Path()) != mark
        ):  # It came before there was a socket to find us by.
            return
        ours = Path(SOCKET_FILE).stat()  # noqa: ASYNC240
        work = asyncio.create_task(_serve(loaded, listener, first))
        for number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
            loop.add_signal_handler(number, work.cancel)
        async with background(_stop_with_the_folder(work, ours)):
            await asyncio.wait([work])
        with contextlib.suppress(OSError):
            if os.path.samestat(Path(SOCKET_FILE).stat(), ours):  # noqa: ASYNC240
                Path(SOCKET_FILE).unlink()  # noqa: ASYNC240
        if not work.cancelled() and isinstance(error := work.exception(), BlindpairError | OSError):
            _tell_the_waiting(listener, error)
    if not work.cancelled():
        work.result()


def _tell_the_waiting(listener: socket.socket, error: BlindpairError | OSError) -> None:
    """Otherwise each would start an agent in its turn, to learn the same."""
    with contextlib.suppress(OSError):  # None is left.
        listener.setblocking(False)
        while True:
            with listener.accept()[0] as caller, contextlib.suppress(ConnectionError):
                caller.sendall(as_line(Result.of(error)))


def _enter(folder: Path) -> settings.Settings:
    """From here on it uses relative paths, so that it follows a folder that is moved."""
    with settings.open_home(folder) as (loaded, checked):
        home, config = Path(loaded.dir).absolute(), Path(loaded.config).absolute()
        os.chdir(checked)
    # The folder may once have been open to others, and planted tokens would mark the questions.
    wallet = Path(settings.WALLET_FILE)
    for path in filter(Path.exists, (wallet, Pocket(wallet).path)):
        with settings.private(path, called=home / path):
            pass
    loaded.config = config.name if config.parent == home else str(config)
    return loaded


def _main(folder: Path, mark: int, first: socket.socket) -> None:
    os.umask(0o077)
    traces.forbid_core_files()
    try:
        loaded = _enter(folder)
        with settings.lock(Path(LOCK_FILE)) as is_ours:
            if is_ours:  # Or else our caller will find the agent that has it.
                asyncio.run(_run(loaded, mark, first))
    except (BlindpairError, OSError) as error:
        first.sendall(as_line(Result.of(error)))


# The first process ends at once, so that the caller is left with no child to wait for.
if __name__ == "__main__" and not os.fork():
    _first = socket.socket(fileno=os.dup(0))
    os.dup2(sys.stdout.fileno(), 0)  # or the caller would not see its line close
    sys.stderr = _Log()
    sys.excepthook = lambda _, error, __: log_bug(error)
    _main(Path(sys.argv[1]), int(sys.argv[2]), _first)
    with contextlib.suppress(OSError):  # To close it is not enough: our caller's fork may hold it.
        _first.shutdown(socket.SHUT_RDWR)
