"""The cover node's process. It is a client like any other, and is on no roster.

Each question gets a new connection, a new session and a token of its own, and polls on to the
boundary, unless it hangs up early as some people do. A gateway could otherwise tell them apart.
"""

import asyncio
import contextlib
import dataclasses
import math
import random
import time
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import Annotated, NamedTuple

import msgspec
from prometheus_client import Counter

from blindpair.base.errors import BadInput, BlindpairError, ModelFault, Refused, Unavailable
from blindpair.base.signing import Signer
from blindpair.client import settings as client
from blindpair.client.client import Client, Listener
from blindpair.client.events import Event as Progress
from blindpair.client.events import Stopped
from blindpair.client.mirror import Mirror
from blindpair.client.poller import Poller
from blindpair.client.query import Query
from blindpair.client.replay import Replay
from blindpair.client.replays import Worker
from blindpair.client.wallet import Wallet
from blindpair.cover.costs import Costs, dearness_of
from blindpair.cover.pacing import Allowance, Pacer, next_window_s, quotas
from blindpair.cover.questions import Composer, Lengths
from blindpair.model import tokenizer
from blindpair.model.catalogue import NotInstalled
from blindpair.net.calls import Caller
from blindpair.net.files import Files
from blindpair.net.folder import read_file
from blindpair.net.links import Links
from blindpair.net.logs import Event, log
from blindpair.net.member import Declined, background
from blindpair.net.metrics import serve_metrics
from blindpair.protocol.config import Role, Rules, decode_config, model_card
from blindpair.protocol.lengths import USUAL_MAX_TOKENS
from blindpair.protocol.polls import GatewayStatus

MAX_SESSIONS = 4096
_BATCH = 16
_STOCK_PER_SHARE = 4  # of questions whose answers are known, so that none waits for its own
_HESITATION_S = 10.0  # at most, before a person presses "Try again"
_CHORES_EVERY_S = 1.0
_LOOK_AHEAD_S = 0.01  # keeps a timer that fires early from filling one batch twice

_QUESTIONS = Counter("cover_questions", "Cover questions, by how they ended.", ["ending"])
_STOPPED = Counter(
    "cover_stopped_by_device", "Canaries' output that passed the MACs, and was forged."
)


class Settings(client.Settings, kw_only=True):
    """`code` is that of the federation's own account. The floor is in the configuration."""

    nodes: Annotated[int, msgspec.Meta(ge=1)] = 1  # how many cover nodes the federation runs
    # They make cover harder to tell from real questions; the gain was not measured. They are off
    # because only the federation knows them, and a gateway's word would let it mark cover. Set them
    # in any real federation. See journal/decisions/cover.md.
    lengths: tuple[Lengths, ...] = ()  # a sample of real questions' prompt bytes and answer tokens
    # `blindpair group phrases` sets it. The built-in phrases are public, and suit only a pilot.
    texts: str = ""  # a file of questions that people wrote for the purpose, one to a line
    # The shares of people who leave before their answer ends, and who ask again after a refusal or
    # a failure. The defaults are guesses.
    hang_up_share: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.02
    try_again_share: Annotated[float, msgspec.Meta(ge=0, lt=1)] = 0.5
    # It gives Prometheus this node's metrics; there is no gain to measure. It is off because it
    # needs a port. A group's setup turns it on. Do so by hand for a node that is set up otherwise.
    # No journal entry treats it; see deploy/README.md.
    metrics_listen: str = ""

    def __post_init__(self) -> None:
        most_bytes, most_tokens = tokenizer.MOST_PROMPT_BYTES, tokenizer.LONGEST_ANSWER
        for size_bytes, tokens in self.lengths:
            if not (0 < size_bytes <= most_bytes and 0 < tokens <= most_tokens):
                raise BadInput("`lengths` holds a question that no model could answer")


class Hindered(Event):
    """The node cannot get a roster or tokens, and so sends no cover. Empty once it can again."""

    error: str


class _Canary(NamedTuple):
    """It has its own replay, so that it exposes colluders even if no person's client could."""

    query: Query
    replay: Replay


class Node:
    """The lab watches through `make_wallet` and `on_progress`."""

    def __init__(
        self,
        settings: Settings,
        make_wallet: Callable[..., Wallet] = Wallet,
        on_progress: Listener = lambda _: None,
    ) -> None:
        self._settings, self._on_progress = settings, on_progress
        self._make_wallet = make_wallet
        self._is_draining = False
        config, self._random = decode_config(read_file(settings.config)), random.SystemRandom()
        written = read_file(settings.texts).decode("utf-8-sig", "replace") if settings.texts else ""
        self._texts = [line for line in written.splitlines() if line.strip()]
        self._caller = Caller()
        wallet_file = Path(settings.dir) / client.WALLET_FILE
        self._wallet = make_wallet(settings.code, self._caller, wallet_file, _BATCH)
        # As real clients' rosters are: fetched just now, or by a page that has been open a while.
        self._fresh = Mirror(config, self._caller, settings.config)
        self._aged = Mirror(config, self._caller)
        self._fresh.folder = self._aged.folder = Path(settings.dir)
        share = math.ceil(self._rules.cover_floor / settings.nodes)
        self._stock: asyncio.Queue[_Canary] = asyncio.Queue(1 + _STOCK_PER_SHARE * share)
        self._allowance, self._dearness, self._is_capped = Allowance(), 1.0, False
        self._hindrance = ""
        self._pacers: dict[bytes, Pacer] = {}
        self._lookouts: dict[bytes, Poller] = {}
        self._sessions: set[asyncio.Task[None]] = set()
        self._unanswered: set[asyncio.Event] = set()

    @property
    def _rules(self) -> Rules:
        return self._fresh.config.rules

    async def run(self) -> None:
        """Cancelled once, it lets the questions under way finish."""
        async with serve_metrics(self._settings.metrics_listen), self._caller:
            while not await self._do_chores(self._aged):  # noqa: ASYNC110 (the network is not up)
                await asyncio.sleep(_CHORES_EVERY_S)
            with Worker() as worker:
                jobs = (
                    self._aged.keep_fresh(),
                    self._keep_doing_chores(),
                    self._keep_stock(worker),
                )
                async with background(*jobs):
                    try:
                        await self._keep_filling()
                    finally:
                        await self._drain()

    async def _keep_stock(self, worker: Worker) -> None:
        """Replays run in another process, or cover's polls would be less punctual than people's."""
        folder = Path(self._settings.dir)
        files, links = Files(folder), Links(Signer.generate())
        said: Declined | None = None
        while True:
            config = self._fresh.config
            try:
                model = await files.model(config, links)
            except ModelFault as fault:
                if said != (declined := Declined(config.version, str(fault))):
                    log(said := declined)
                while self._fresh.config == config:
                    await asyncio.sleep(_CHORES_EVERY_S)
                    if isinstance(fault, NotInstalled):
                        break
                continue
            composer = Composer(model, self._settings.lengths, self._texts, self._random)
            file = folder if config.rules.imported else await files.model_file(config, links)
            while self._fresh.config == config:
                if self._is_capped:  # A large model is dear to count.
                    self._dearness = await asyncio.to_thread(dearness_of, model)
                query = dataclasses.replace(
                    composer.compose(), model=model_card(config.rules, folder)
                )
                try:
                    await self._stock.put(_Canary(query, await worker(file, query)))
                except Unavailable:  # Its process was killed, and the next call starts another.
                    await asyncio.sleep(_CHORES_EVERY_S)

    async def _keep_doing_chores(self) -> None:
        while True:
            await self._do_chores(self._fresh)
            await asyncio.sleep(_CHORES_EVERY_S)

    async def _do_chores(self, mirror: Mirror) -> bool:
        hindrance = ""
        try:
            with contextlib.suppress(OSError):  # Without a disk, each question draws for itself.
                await self._wallet.top_up(await mirror.refresh())
        except BlindpairError as error:
            hindrance = type(error).__name__
        if hindrance != self._hindrance:
            log(Hindered(hindrance))
        self._hindrance = hindrance
        return not hindrance

    async def _keep_filling(self) -> None:
        while True:
            now_s = time.time()
            await asyncio.sleep(next_window_s(self._rules, now_s + _LOOK_AHEAD_S) - now_s)
            for session in [session for session in self._sessions if session.done()]:
                self._sessions.remove(session)
                session.result()
            with contextlib.suppress(BlindpairError):
                self._fill_batches()

    def _fill_batches(self) -> None:
        """Each gateway has its own floor, since an observer sees which one a client uses."""
        roster = self._fresh.roster
        gateways = [machine.key for machine in roster.serving(Role.GATEWAY)]
        for gone in self._lookouts.keys() - gateways:
            self._lookouts.pop(gone).task.cancel()
            self._pacers.pop(gone, None)
        statuses = {gateway: status for gateway in gateways if (status := self._status_at(gateway))}
        lent = Costs.of(roster, self._dearness).affordable
        self._is_capped = lent < math.inf
        allowed = min(lent, self._allowance.questions_per_batch(roster))
        for gateway, quota in quotas(roster, statuses, allowed).items():
            if gateway not in self._pacers and not self._rules.imported:
                # It admits no long answer until it has measured a pace, and nobody else may ask.
                self._sessions.add(asyncio.create_task(self._visit(gateway, is_first=True)))
            pacer = Pacer(self._settings.nodes, self._random)
            count = self._pacers.setdefault(gateway, pacer).count(statuses[gateway], quota)
            for _ in range(min(count, MAX_SESSIONS - len(self._sessions))):
                self._sessions.add(asyncio.create_task(self._visit(gateway)))

    def _status_at(self, gateway: bytes) -> GatewayStatus | None:
        """From a session that only idles there. It wanders off if the gateway falls silent."""
        lookout = self._lookouts.get(gateway)
        if lookout is None or lookout.gateway != gateway or not lookout.is_free:
            if lookout:
                lookout.task.cancel()
            lookout = self._lookouts[gateway] = Poller(self._fresh, self._caller, gateway)
        lookout.prolong()
        return lookout.status

    async def _visit(self, gateway: bytes, *, is_first: bool = False) -> None:
        mirror = self._random.choice([self._fresh, self._aged])
        await asyncio.sleep(self._random.uniform(0, self._rules.batch_s))
        query, replay = await self._stock.get()
        if is_first and query.max_tokens > USUAL_MAX_TOKENS:  # Its answer begins the longer one.
            query = dataclasses.replace(query, max_tokens=USUAL_MAX_TOKENS)
        async with (
            Caller() as caller,
            self._own_wallet(mirror) as wallet,
            Client(mirror, wallet, caller, gateway) as visitor,
        ):
            self._unanswered.add(is_over := asyncio.Event())
            try:
                await self._persist(visitor, mirror, _Canary(query, replay))
                await asyncio.sleep(2 * self._rules.poll_period_s)  # the gateway hears of the end
            finally:
                self._unanswered.remove(is_over)
                is_over.set()

    @contextlib.asynccontextmanager
    async def _own_wallet(self, mirror: Mirror) -> AsyncIterator[Wallet]:
        """So that a refused token comes back with the same question, as a person's does."""
        wallet = self._make_wallet(self._settings.code, self._caller, None, 1)
        with contextlib.suppress(BlindpairError, OSError):
            await wallet.give_back(await self._wallet.take(mirror.roster))
        try:
            yield wallet
        finally:
            with contextlib.suppress(BlindpairError):
                for _ in range(await wallet.count()):
                    await self._wallet.give_back(await wallet.take(mirror.roster))

    async def _persist(self, visitor: Client, mirror: Mirror, canary: _Canary) -> None:
        digest = canary.query.model.digest
        # A canary that was made for another model would raise a false alarm.
        while not self._is_draining and digest == mirror.config.rules.model_digest:
            try:
                _QUESTIONS.labels(await self._ask(visitor, *canary)).inc()
                return
            except Refused as refusal:
                _QUESTIONS.labels("refused").inc()
                wait_s = refusal.retry_after_s
            except BlindpairError:
                _QUESTIONS.labels("failed").inc()
                wait_s = self._random.uniform(0, _HESITATION_S)
            if self._random.random() >= self._settings.try_again_share:
                return
            await asyncio.sleep(min(wait_s, 2 * _HESITATION_S))

    async def _ask(self, visitor: Client, query: Query, replay: Replay) -> str:
        pieces = visitor.ask(
            query.prompt,
            seed=query.seed,
            max_tokens=query.max_tokens,
            on_progress=self._hear,
            canary=replay,
            temperature=query.temperature,
        )
        hangs_up = self._random.random() < self._settings.hang_up_share
        leaves_at = self._random.randrange(query.max_tokens) if hangs_up else math.inf
        async with contextlib.aclosing(pieces):
            first = have = (await anext(pieces)).stop
            began_at_s = time.monotonic()
            while have <= leaves_at and (piece := await anext(pieces, None)):
                have = piece.stop
                grown = query.token_bytes * (have - first)
                self._allowance.observe(grown, time.monotonic() - began_at_s, query.length)
        if hangs_up:
            visitor.hang_up()
        return "hung_up" if hangs_up else "answered"

    def _hear(self, event: Progress) -> None:
        if isinstance(event, Stopped):
            _STOPPED.inc()
        self._on_progress(event)

    async def _drain(self) -> None:
        self._is_draining = True
        try:
            while self._unanswered:
                await next(iter(self._unanswered)).wait()
        finally:
            tasks = [*self._sessions, *(lookout.task for lookout in self._lookouts.values())]
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)


async def run(settings: Settings) -> None:
    await Node(settings).run()
