"""Volunteers that compute nothing, many to a process, to load the federation at its full size.

Each is the real node, with its own keys and links, around the sketch of the engine.
"""

import asyncio
import contextlib
import time
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

from msgspec.structs import replace

from blindpair.client.query import Query
from blindpair.client.replay import Replay
from blindpair.client.replays import Worker
from blindpair.model import tokenizer
from blindpair.mpc.dealer import SignedDigest
from blindpair.mpc.job import EXCHANGES_PER_TOKEN
from blindpair.mpc.kernel.script import ROUND_HASH_BYTES
from blindpair.mpc.transcript import Transcript
from blindpair.net import slots
from blindpair.net.member import STATUS_FILE
from blindpair.ops.roles import run_until_signalled
from blindpair.ops.sites import SETTINGS_FILE, read_settings
from blindpair.protocol import directory
from blindpair.protocol.config import Config
from blindpair.protocol.roster import Roster, SignedRoster
from blindpair.volunteer import node as volunteer
from blindpair.volunteer.pace import Promise
from blindpair_lab import clock
from blindpair_lab.local.program import Program
from blindpair_lab.simulation.sketch import Likeness, continuation, replay, sketch_engine
from blindpair_lab.trial.references import is_valid
from blindpair_lab.workloads.workload import Ask

USUAL_PACE = Promise(0.0733, 0.00155)
"""Of real pairs 20 ms apart, fitted to batches of 2 to 42 (journal/runs/where-the-time-goes.md)."""

_TOKENS_PER_EXCHANGE = 3
_EXCHANGE_S, _EACH_S = (_TOKENS_PER_EXCHANGE * each for each in USUAL_PACE)
_CATCH_UP_S = 0.24
_ROUND_HASHES = bytes(EXCHANGES_PER_TOKEN * 2 * ROUND_HASH_BYTES)
_TOKENS_PER_CHUNK = 9
_PATHS = ("dir", "config", "credential")  # of the settings, which start at the node's folder


@dataclass(frozen=True)
class StandIn:
    folder: Path
    joins_at_unix_s: float
    dies_at_unix_s: float


@dataclass(frozen=True)
class Troupe:
    """The program of one process. Its members read each listing once, between them."""

    members: tuple[StandIn, ...]

    def __call__(self) -> None:
        rosters: dict[int, Roster] = {}

        def shared(config: Config, signed: SignedRoster) -> Roster:
            if (epoch := signed.certificate.version.epoch) not in rosters:
                rosters[epoch] = Roster(config, signed)
            return rosters[epoch]

        with (
            patch.object(directory, "Roster", shared),
            # A volunteer sleeps up to each of its slots, and these share one thread.
            patch.object(
                slots, "time", SimpleNamespace(monotonic=time.monotonic, sleep=lambda _: None)
            ),
            patch.object(volunteer.Node, "_tend_heap", lambda _: asyncio.sleep(0)),
        ):
            run_until_signalled("volunteer", self._run())

    async def _run(self) -> None:
        await asyncio.gather(*map(_live, self.members))


def _transcript(manifest: bytes, index: int) -> Transcript:
    chunk, rest = divmod(index, _TOKENS_PER_CHUNK)
    return Transcript(
        (_ROUND_HASHES,), () if rest else (SignedDigest(manifest, chunk, bytes(32), bytes(64)),)
    )


async def _live(member: StandIn) -> None:
    await asyncio.sleep(member.joins_at_unix_s - clock.unix_s())
    settings = read_settings(member.folder / SETTINGS_FILE, volunteer.Settings)
    paths = {each: str(member.folder / getattr(settings, each)) for each in _PATHS}
    likeness = Likeness(_EXCHANGE_S, _CATCH_UP_S, _transcript, _EACH_S)
    engine = sketch_engine(_TOKENS_PER_EXCHANGE, likeness)
    node = volunteer.Node(replace(settings, **paths), engine)
    with patch.object(node, "_drain", lambda: asyncio.sleep(0)), contextlib.suppress(TimeoutError):
        async with asyncio.timeout(member.dies_at_unix_s - clock.unix_s()):
            await node.run()
    (member.folder / STATUS_FILE).unlink(missing_ok=True)


@dataclass(frozen=True)
class SketchCover:
    """A cover node that does all the work of a canary, and then expects the sketch's answer."""

    program: Program

    def __call__(self) -> None:
        real = Worker.__call__

        async def replay_both(worker: Worker, model_file: bytes | Path, query: Query) -> Replay:
            await real(worker, model_file, query)
            return await replay(model_file, query)

        with patch.object(Worker, "__call__", replay_both):
            self.program()


def reference_answer(ask: Ask, tokens: int) -> str | None:
    """What stand-ins should answer."""
    if not is_valid(ask):
        return None
    count = min(tokens, ask.max_tokens)
    return continuation(
        tokenizer.encode(ask.prompt, ask.max_tokens, tokenizer.MOST_PROMPT_BYTES), count
    ).decode()
