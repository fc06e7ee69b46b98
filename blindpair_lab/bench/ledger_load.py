"""Load on a ledger, and a check that it kept every acknowledgement. Faults come from outside.

Two gateways race for every token, and closed tokens are offered again all the while.
"""

import asyncio
import contextlib
import math
import os
import random
import time
from collections import Counter, deque
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass, field
from typing import TypeVar

import msgspec

from blindpair.base.errors import BlindpairError, Unavailable
from blindpair.ledger import meter
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import Audit, take_audit
from blindpair.ledger.meter import Attempt, Debit, Entry, Meter, Refusal, Settle, Write
from blindpair.ledger.metering import write_batch
from blindpair.ledger.records import Committee, TokenId
from blindpair.ledger.store import Store, StoreSettings
from blindpair.net.member import background

T = TypeVar("T")

LENGTH = 300

_MOST_TOKENS = LENGTH + meter.SPARE_TOKENS
_GRANT = 10**9
_DRAW = 16
_MACHINES = 200
_STOPPED_SHARE = 0.1  # of attempts, which fail after their first block and are tried again
_GREEDY_SHARE = 0.1  # of attempts, which ask for more than the token bought
_BATCHES_PER_ANSWER = 8
_RETRY_S = 0.1
_SETTLE_S = 90.0


class Findings(msgspec.Struct):
    charges: int
    writes_per_s: float  # that were saved; refusals are on top
    batch_s: list[float]  # how long a batch took: the median, the 99th percentile and the longest
    lost: int
    doubled: int
    respends_refused: int
    pauses_s: list[float]  # the batches that took over a second
    violations: list[str]


@dataclass
class History:
    """What the ledger told its callers."""

    drawn: Counter[str] = field(default_factory=Counter)
    offered: set[TokenId] = field(default_factory=set)
    yielded: Counter[TokenId] = field(default_factory=Counter)
    closed: dict[TokenId, Committee] = field(default_factory=dict)
    earned: Counter[bytes] = field(default_factory=Counter)  # by machine
    sold_twice: set[TokenId] = field(default_factory=set)
    surprises: set[str] = field(default_factory=set)
    respends_refused: int = 0
    writes: int = 0
    batches_s: list[float] = field(default_factory=list)
    seconds: float = 1.0


class _Gateway:
    """Gathers writes for the batch boundary, and repeats a batch until it is answered."""

    def __init__(self, store: Store, history: History) -> None:
        self._store, self._history = store, history
        self._waiting: dict[asyncio.Future[Meter | Refusal], Write] = {}

    def write(self, write: Write) -> asyncio.Future[Meter | Refusal]:
        reply: asyncio.Future[Meter | Refusal] = asyncio.Future()
        self._waiting[reply] = write
        return reply

    async def run(self, period_s: float) -> None:
        while True:
            await asyncio.sleep(-time.monotonic() % period_s)
            batch, self._waiting = self._waiting, {}
            began_s = time.monotonic()
            results = await _insist(write_batch, self._store, list(batch.values()))
            self._history.batches_s.append(time.monotonic() - began_s)
            self._history.writes += sum(isinstance(result, Meter) for result in results)
            for reply, result in zip(batch, results, strict=True):
                if not reply.done():
                    reply.set_result(result)


class Load:
    def __init__(self, stores: tuple[Store, Store], rate: float, period_s: float) -> None:
        self.history = History()
        self.gateways = [_Gateway(store, self.history) for store in stores]
        self.workers = math.ceil(rate * period_s * _BATCHES_PER_ANSWER)
        self._store, self._period_s = stores[0], period_s
        self._machines = [os.urandom(32) for _ in range(_MACHINES)]
        self._recent: deque[TokenId] = deque(maxlen=self.workers)
        self._began_s = time.monotonic()
        self._ending = False
        self._working: list[asyncio.Task[None]] = []

    def begin(self, tasks: asyncio.TaskGroup) -> None:
        self._working = [tasks.create_task(self._work()) for _ in range(self.workers)]

    async def finish(self) -> Findings:
        """Wait for the ledger to answer all that is outstanding, and check it."""
        self._ending = True
        async with asyncio.timeout(_SETTLE_S):
            await asyncio.wait(self._working)
            self.history.seconds = time.monotonic() - self._began_s
            return check(self.history, await _insist(take_audit, self._store))

    async def _work(self) -> None:
        try:
            await self._keep_spending()
        except BlindpairError as error:
            self.history.surprises.add(f"the ledger went back on its word: {error}")

    async def _keep_spending(self) -> None:
        await asyncio.sleep(random.uniform(0, _BATCHES_PER_ANSWER * self._period_s))
        accounts, group = Accounts(self._store), os.urandom(8).hex()
        await _insist(accounts.grant, group, _GRANT, b"")
        while not self._ending:
            await _insist(accounts.draw, group, _DRAW, os.urandom(32), 0)
            self.history.drawn[group] += _DRAW
            for _ in range(_DRAW):
                if not self._ending:
                    await asyncio.gather(self._spend(), self._respend())

    async def _spend(self) -> None:
        """The rival has the same number, as from a cheating client, or the next."""
        token = TokenId(0, os.urandom(32))
        self.history.offered.add(token)
        first, second = random.sample(self.gateways, 2)
        rival = self._answer(second, token, random.choice((1, 2)))
        await asyncio.gather(self._answer(first, token, 1), rival)

    async def _answer(self, gateway: _Gateway, token: TokenId, number: int) -> None:
        attempt, sent = self._attempt(number), 0
        wanted = 2 * LENGTH if random.random() < _GREEDY_SHARE else LENGTH
        is_stopped = random.random() < _STOPPED_SHARE
        is_refused = False
        while (up_to := meter.next_total(sent, sent, wanted)) > sent:
            result = await gateway.write(Debit(token, attempt, LENGTH, up_to))
            if isinstance(result, Refusal):
                is_refused = True
                break
            sent = result.entries[-1].debited
            if sent < up_to or is_stopped:
                break
        # As a gateway does, it settles after a refusal too: an earlier try may have been saved.
        most = sent // 2 if is_stopped else sent
        result = await gateway.write(Settle(token, attempt, most, not (is_stopped or is_refused)))
        if isinstance(result, Refusal):
            raise BlindpairError("a record that was debited has gone")
        own = next((each for each in result.entries if each.attempt == attempt), Entry(attempt))
        if not own.is_open or not result.is_closed:
            self._yield(token, attempt, most, paid=most)
        else:  # The rival closed the record first, so nothing went back, even of a debit in doubt.
            self._yield(
                token,
                attempt,
                sent,
                paid=max(sent, min(own.debited, up_to)) if is_refused else sent,
            )
        if is_refused:
            return
        if is_stopped:
            await self._answer(gateway, token, number + 2)
        elif result.is_closed and result.entries[-1].attempt == attempt:
            if token in self.history.closed:
                self.history.sold_twice.add(token)
            self.history.closed[token] = attempt.committee
            self._recent.append(token)

    def _yield(self, token: TokenId, attempt: Attempt, count: int, paid: int) -> None:
        if count:
            self.history.yielded[token] += count
        self.history.earned.update(dict.fromkeys(attempt.committee, paid))

    async def _respend(self) -> None:
        """The newest closings are the ones that a bad recovery would forget."""
        if self._recent:
            token, gateway = random.choice(self._recent), random.choice(self.gateways)
            if await gateway.write(Debit(token, self._attempt(1000), LENGTH, 1)) is Refusal.SPENT:
                self.history.respends_refused += 1
            else:
                self.history.sold_twice.add(token)

    def _attempt(self, number: int) -> Attempt:
        a, b, c, d = random.sample(self._machines, 4)
        return Attempt(number, os.urandom(meter.NONCE_BYTES), (a, b, c, d))


@contextlib.asynccontextmanager
async def loaded(settings: StoreSettings, rate: float, period_s: float) -> AsyncIterator[Load]:
    """Spend up to `rate` tokens a second for as long as the block lasts."""
    async with Store(settings) as first, Store(settings) as second, asyncio.TaskGroup() as tasks:
        load = Load((first, second), rate, period_s)
        load.begin(tasks)
        async with background(*(gateway.run(period_s) for gateway in load.gateways)):
            yield load


async def run_load(
    settings: StoreSettings, seconds: float, rate: float, period_s: float
) -> Findings:
    async with loaded(settings, rate, period_s) as load:
        await asyncio.sleep(seconds)
        return await load.finish()


def check(history: History, audit: Audit) -> Findings:
    meters = {token: each for token, each in audit.meters.items() if token in history.offered}
    closed = {
        token: it.entries[-1].attempt.committee for token, it in meters.items() if it.is_closed
    }
    lost = {token for token, paid in history.closed.items() if closed.get(token) != paid}
    for token, yielded in history.yielded.items():
        if token not in meters or meters[token].balance > _MOST_TOKENS - yielded:
            lost.add(token)
    paid = history.earned
    payouts = audit.payouts
    drawn = {name: group.drawn for name, group in audit.groups.items()}
    complaints = {
        "an acknowledged charge was lost": lost,
        "a token was sold twice": history.sold_twice,
        "a token yielded too much": max(history.yielded.values(), default=0) > _MOST_TOKENS,
        "a token was closed unasked": closed.keys() - history.closed.keys(),
        "a payout was lost or doubled": any(payouts[each] != paid[each] for each in paid),
        "a draw was lost or doubled": not history.drawn.items() <= drawn.items(),
        "nothing was charged": not history.closed,
        **dict.fromkeys(history.surprises, True),
    }
    times_s = sorted(history.batches_s) or [0.0]
    return Findings(
        charges=len(history.yielded),
        writes_per_s=round(history.writes / history.seconds),
        batch_s=[round(times_s[int(share * (len(times_s) - 1))], 3) for share in (0.5, 0.99, 1)],
        lost=len(lost),
        doubled=len(history.sold_twice),
        respends_refused=history.respends_refused,
        pauses_s=[round(time_s, 1) for time_s in history.batches_s if time_s > 1],
        violations=audit.violations() + [text for text, found in complaints.items() if found],
    )


async def _insist(call: Callable[..., Awaitable[T]], *arguments: object) -> T:
    while True:
        with contextlib.suppress(Unavailable):
            return await call(*arguments)
        await asyncio.sleep(_RETRY_S)
