"""A share of a trial's askers, as a helper process. Arrivals wait for nothing but the clock."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from dataclasses import dataclass
from pathlib import Path

import uvloop

from blindpair.base.errors import Unavailable
from blindpair.client import replays
from blindpair.client import settings as client_settings
from blindpair.client.mirror import Mirror, follow
from blindpair.net.bursts import collect_seldom
from blindpair.net.calls import Caller
from blindpair.net.folder import read_file
from blindpair.ops.roles import allow_many_files
from blindpair.protocol.config import decode_config
from blindpair_lab.audit.plants import plant_leaks
from blindpair_lab.audit.wiretaps import ASK, CLIENTS, ClientTaps
from blindpair_lab.local import helper
from blindpair_lab.local.layout import Layout
from blindpair_lab.trial.asker import Asker
from blindpair_lab.trial.history import Record
from blindpair_lab.trial.metering import MeteredCaller
from blindpair_lab.trial.people import Person
from blindpair_lab.trial.references import reference_answer
from blindpair_lab.workloads.workload import Ask

_ROSTER_TRIES = 120


@dataclass(frozen=True)
class Gather:
    """Fetch the roster, and say so."""

    client_file: Path
    audited: Layout | None = None
    leaky: bool = False
    replay_by: replays.ReplayBy | None = (
        None  # if the volunteers run something other than the model
    )


@dataclass(frozen=True)
class Play:
    """Answered with the records, once every ask has ended."""

    asks: dict[int, tuple[float, Ask]]
    people: list[Person]  # by ask
    origin_s: float  # on the monotonic clock, which all processes share


@dataclass(frozen=True)
class WorkOutAnswers:
    """Stop polling. Answered with the reference's answer to each ask, to so many tokens."""

    asks: list[tuple[Ask, int]]
    model: str


@contextlib.asynccontextmanager
async def following(client_file: Path, caller: Caller) -> AsyncIterator[Mirror]:
    """On a fleet, the clock does not wait for the first roster."""
    config = decode_config(read_file(client_settings.load(client_file).config))
    async with contextlib.AsyncExitStack() as stack:
        for _ in range(_ROSTER_TRIES):
            with contextlib.suppress(Unavailable):
                mirror = await stack.enter_async_context(follow(config, caller))
                break
            await asyncio.sleep(1)
        else:
            raise Unavailable("the federation signed no roster")
        yield mirror


class _Crowd:
    def __init__(self, stack: contextlib.AsyncExitStack) -> None:
        self._stack = stack
        self._mirror: Mirror
        self._replay_by: replays.ReplayBy
        self._downloads = MeteredCaller()
        self._is_audited = False
        self._playing: list[asyncio.Task[None]] = []

    async def obey(self, request: Gather | Play | WorkOutAnswers) -> object:
        if isinstance(request, Gather):
            await self._gather(request)
            return None
        if isinstance(request, Play):
            return await self._play(request)
        await self._disperse()
        return [reference_answer(ask, tokens, request.model) for ask, tokens in request.asks]

    async def _gather(self, request: Gather) -> None:
        if request.audited:
            self._is_audited = True
            ClientTaps(request.audited, CLIENTS).put_on()
        if request.leaky:
            plant_leaks(CLIENTS)
        self._replay_by = request.replay_by or self._stack.enter_context(replays.Worker())
        caller = await self._stack.enter_async_context(self._downloads)
        self._mirror = await self._stack.enter_async_context(following(request.client_file, caller))
        await caller.note_arrival(self._mirror.config)

    async def _play(self, play: Play) -> list[Record]:
        askers = []
        for number, (at, ask) in play.asks.items():
            ASK.set(number)
            askers.append(asker := Asker(number, at, ask, play.people[number], play.origin_s))
            playing = asker.play(
                self._mirror, self._replay_by, self._downloads, loads_page=self._is_audited
            )
            self._playing.append(task := asyncio.create_task(playing))
            # One that dies before it has begun is a dropped ask, and must not hang the trial.
            task.add_done_callback(lambda _, done=asker.done: done.set())  # type: ignore[misc]
        for asker in askers:
            await asker.done.wait()
        return [asker.record for asker in askers]

    async def _disperse(self) -> None:
        for task in self._playing:
            task.cancel()
        for ending in await asyncio.gather(*self._playing, return_exceptions=True):
            if isinstance(ending, Exception):
                raise ending


async def _serve() -> None:
    async with contextlib.AsyncExitStack() as stack:
        await helper.serve(_Crowd(stack).obey)


def main() -> None:
    allow_many_files()
    collect_seldom()
    uvloop.run(_serve())
