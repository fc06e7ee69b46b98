"""What two colluders get away with on a local network, until a canary convicts them."""

import asyncio
import contextlib
import itertools
import os
import random
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable
from pathlib import Path

import msgspec

from blindpair.base.errors import BlindpairError
from blindpair.client import settings as client_settings
from blindpair.client.client import Client
from blindpair.client.events import Attempting, Event
from blindpair.client.mirror import Mirror, follow
from blindpair.client.wallet import Wallet
from blindpair.model import catalogue, reference
from blindpair.net.calls import Caller
from blindpair.net.folder import read_file
from blindpair.net.member import State, background, read_status
from blindpair.protocol.assignment import draw_committee
from blindpair.protocol.config import decode_config
from blindpair.protocol.roster import Roster
from blindpair_lab import clock
from blindpair_lab.cheating.colluders import Coalition, Ring
from blindpair_lab.local.network import MODEL, Network, launch
from blindpair_lab.local.notes import CoverManifests, Notes
from blindpair_lab.local.plan import Plan
from blindpair_lab.workloads.traffic import make_prompt

PROMPT_BYTES, ANSWER_TOKENS = 60, 16
_LONGEST_S = 240.0  # within one epoch, so the pairs stay as they are
_LOOK_EVERY_S = 0.1
_UNDER_WAY_S = 4.0  # from an ask to the end of so short an answer
_COMMITTEES_SAMPLED = 500


class Outcome(msgspec.Struct):
    """Of people's questions, unless it says canaries."""

    coalition: Coalition
    asked: int = 0
    forged: int = 0
    spoilt: int = 0  # showed a wrong token
    failed: int = 0  # or were refused
    canaries: int = 0
    canaries_forged: int = 0
    colluders_evicted: int = 0
    honest_evicted: int = 0
    conviction_s: float | None = None  # from the first forged canary


class Scene:
    def __init__(self, network: Network, mirror: Mirror, coalition: Coalition) -> None:
        self._network, self._mirror = network, mirror
        self._code = network.office.code_by_group[next(iter(network.office.code_by_group))]
        self._ring = _most_often_together(mirror.roster, coalition)
        self._manifests: set[str] = set()
        self._random = random.Random()
        self.outcome = Outcome(coalition)

    async def until_convicted(self, asks_per_s: float) -> None:
        """The ring sets to work once cover and people are both under way."""
        await _until(self._canaries)
        async with background(self._keep_asking(asks_per_s)):
            await asyncio.sleep(_UNDER_WAY_S)
            self._recruit()
            await _until(self._evicted)
            if self._evicted() and (canaries := self._forged_canaries()):
                self.outcome.conviction_s = round(clock.unix_s() - min(canaries), 1)
            await asyncio.sleep(_UNDER_WAY_S)
        self._count()

    async def until_forged(self, count: int, at_once: int) -> None:
        self._recruit()
        ends_at_s = time.monotonic() + _LONGEST_S
        while self.outcome.forged < count and time.monotonic() < ends_at_s:
            await asyncio.gather(*(self._ask() for _ in range(at_once)))
            self._count()

    def _recruit(self) -> None:
        Ring(self._network.layout.ring).recruit(self.outcome.coalition, self._ring)

    async def _keep_asking(self, asks_per_s: float) -> None:
        async with asyncio.TaskGroup() as tasks:
            while asks_per_s:
                await asyncio.sleep(self._random.expovariate(asks_per_s))
                tasks.create_task(self._ask())

    async def _ask(self) -> None:
        prompt, seed = make_prompt(self._random, PROMPT_BYTES), self._random.getrandbits(32)
        text = ""
        self.outcome.asked += 1
        try:
            async with self._client() as client:
                async for piece in client.ask(
                    prompt, seed=seed, max_tokens=ANSWER_TOKENS, on_progress=self._hear
                ):
                    text += piece.text
        except BlindpairError:
            self.outcome.failed += 1
        finally:
            due = reference.answer(catalogue.load(MODEL), prompt, seed, ANSWER_TOKENS)
            self.outcome.spoilt += not due.startswith(text)

    @contextlib.asynccontextmanager
    async def _client(self) -> AsyncIterator[Client]:
        async with Caller() as caller:
            wallet = Wallet(self._code, caller, batch=1)
            async with Client(self._mirror, wallet, caller) as client:
                try:
                    yield client
                finally:
                    client.hang_up()

    def _hear(self, event: Event) -> None:
        if isinstance(event, Attempting):
            self._manifests.add(event.manifest.hex())

    def _count(self) -> None:
        evicted, outcome = self._evicted(), self.outcome
        outcome.forged = len(self._manifests & self._forgeries().keys())
        outcome.canaries = self._canaries()
        outcome.canaries_forged = len(self._forged_canaries())
        outcome.colluders_evicted = len(evicted.intersection(self._ring))
        outcome.honest_evicted = len(evicted.difference(self._ring))

    def _canaries(self) -> int:
        covers = (Notes(self._network.layout, n.name) for n in self._network.of_role("cover"))
        return sum(len(notes.cover_attempts()) for notes in covers)

    def _evicted(self) -> set[bytes]:
        statuses = (read_status(node.site.folder) for node in self._network.of_role("volunteer"))
        return {bytes.fromhex(s.key) for s in statuses if s and s.state is State.EVICTED}

    def _forgeries(self) -> dict[str, float]:
        notes = (Notes(self._network.layout, n.name) for n in self._network.of_role("volunteer"))
        lies = itertools.chain.from_iterable(each.forgeries() for each in notes)
        return {manifest: at for at, manifest in lies}

    def _forged_canaries(self) -> list[float]:
        covers = CoverManifests(self._network.layout)
        return [at for name, at in self._forgeries().items() if bytes.fromhex(name) in covers]


async def _until(holds: Callable[[], object]) -> None:
    ends_at_s = time.monotonic() + _LONGEST_S
    while not holds() and time.monotonic() < ends_at_s:  # noqa: ASYNC110 (other processes' news)
        await asyncio.sleep(_LOOK_EVERY_S)


def _most_often_together(roster: Roster, coalition: Coalition) -> tuple[bytes, ...]:
    """The worst case, and the quickest to measure."""
    committees = (draw_committee(roster, os.urandom(32)) for _ in range(_COMMITTEES_SAMPLED))
    couples = Counter(
        tuple(sorted(two)) for committee in committees for two in coalition.couples(committee)
    )
    return couples.most_common(1)[0][0]


@contextlib.asynccontextmanager
async def stage(
    folder: Path, coalition: Coalition, volunteers: int, cover_floor: float
) -> AsyncIterator[Scene]:
    lengths = ((PROMPT_BYTES, ANSWER_TOKENS),)
    plan = Plan(volunteers, cover_floor=cover_floor, cover_lengths=lengths)
    async with launch(folder, plan) as network, Caller() as caller:
        settings = client_settings.load(network.layout.client_file)
        config = decode_config(read_file(settings.config))
        async with follow(config, caller) as mirror:
            yield Scene(network, mirror, coalition)
