"""One question from a terminal: the answer on standard output, progress on standard error."""

import asyncio
import contextlib
import os
import sys
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

from blindpair.base.errors import BlindpairError
from blindpair.client.client import Client
from blindpair.client.detach import Release, run_detached
from blindpair.client.events import Accepted, AnonymitySet, Attempting, Event, Failed, Reconnecting
from blindpair.client.mirror import Mirror, follow
from blindpair.client.settings import Settings
from blindpair.client.wallet import MemberWallet
from blindpair.model import tokenizer
from blindpair.net.calls import Caller
from blindpair.net.folder import read_file
from blindpair.protocol.config import decode_config


@dataclass(frozen=True, repr=False)
class Wish:
    prompt: str
    seed: int
    max_tokens: int
    second_opinion: bool
    min_crowd: int
    patience_s: float
    temperature: float = 1


def ask(settings: Settings, wish: Wish) -> None:
    tokenizer.encode(wish.prompt, wish.max_tokens)  # bad input needs no network
    run_detached(Path(settings.dir), lambda release: asyncio.run(_ask(settings, wish, release)))


def ask_as_typed(settings: Settings, wish: Wish, read_prompt: Callable[[], str]) -> None:
    """Poll while the prompt is typed, so that the first poll does not date the question.

    The process that polls has left the terminal, so this one reads the prompt, and passes it on.
    """
    reading, writing = os.pipe()

    def work(release: Release) -> None:
        os.close(writing)
        asyncio.run(_ask(settings, wish, release, reading))

    def pass_on() -> None:
        tokenizer.encode(prompt := read_prompt(), wish.max_tokens)
        os.write(writing, prompt.encode())  # at once, since a prompt is shorter than PIPE_BUF

    run_detached(Path(settings.dir), work, pass_on)


async def _ask(settings: Settings, wish: Wish, release: Release, pipe: int | None = None) -> None:
    async with contextlib.AsyncExitStack() as stack:
        try:
            client = await connect(settings, stack)
            if pipe is not None:
                wish = replace(wish, prompt=await _idle_until_typed(client, pipe))
            await _stream(client, wish)
        except BlindpairError as error:
            release(error)
        except BrokenPipeError:
            release(Failed("the reader went away"))
        else:
            release(None)


async def connect(settings: Settings, stack: contextlib.AsyncExitStack) -> Client:
    config = decode_config(read_file(settings.config))
    caller = await stack.enter_async_context(Caller())
    mirror = await stack.enter_async_context(
        follow(config, settings.mirrors, caller, settings.config)
    )
    wallet = MemberWallet(settings, caller, _tell_of_wait)
    stack.push_async_callback(_restock, wallet, mirror)
    return await stack.enter_async_context(Client(mirror, wallet, caller))


async def _idle_until_typed(client: Client, pipe: int) -> str:
    typed = asyncio.create_task(asyncio.to_thread(os.read, pipe, tokenizer.CONTEXT_TOKENS))
    while not typed.done():
        client.idle()
        await asyncio.wait([typed], timeout=1)
    return typed.result().decode()


async def _restock(wallet: MemberWallet, mirror: Mirror) -> None:
    if await wallet.is_low():
        await wallet.restock(mirror)


async def _stream(client: Client, wish: Wish) -> None:
    if wish.min_crowd:
        await client.wait_for_anonymity_set(wish.min_crowd, _tell, wish.patience_s)
    pieces = client.ask(
        wish.prompt,
        seed=wish.seed,
        max_tokens=wish.max_tokens,
        on_progress=_tell,
        second_opinion=wish.second_opinion,
        temperature=wish.temperature,
    )
    async with contextlib.aclosing(pieces):
        # A whole answer fits in any pipe's buffer, so a slow reader cannot hold up a poll.
        async for piece in pieces:
            sys.stdout.write(piece.text)
            sys.stdout.flush()


def _tell_of_wait(wait_s: float) -> None:
    sys.stderr.write(f"Drew new tokens. Waiting {wait_s:.0f} s, to keep that apart from asking.\n")


def _tell(event: Event) -> None:
    match event:
        case AnonymitySet(size=size, is_waiting=True):
            sys.stderr.write(f"The crowd is about {size}. Waiting for a larger one.\n")
        case AnonymitySet(size=0):
            sys.stderr.write("Few are asking. A question is hidden best if you type it after -.\n")
        case AnonymitySet(size=size):
            sys.stderr.write(f"Your question sets off in a crowd of about {size}.\n")
        case Accepted():
            sys.stderr.write("Accepted. Waiting for the next batch to set off.\n")
        case Attempting(number=number) if number > 1:
            sys.stderr.write("\n[A volunteer dropped out. Carrying on with others.]\n")
        case Reconnecting():
            sys.stderr.write("\n[The gateway is silent. Trying another.]\n")
