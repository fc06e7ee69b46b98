"""Load on a ledger, and a check that it kept every acknowledgement. Faults come from outside.

Two gateways race for every ticket, and used tickets are offered again all the while.
"""

import asyncio
import contextlib
import math
import os
import random
import time
from collections import Counter, defaultdict, deque
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass, field
from typing import TypeVar

import msgspec

from blindpair.base.errors import BlindpairError, Unavailable
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import Audit, take_audit
from blindpair.ledger.charging import Found, Void, write_batch
from blindpair.ledger.records import TokenId
from blindpair.ledger.store import Store, StoreSettings
from blindpair.net.member import background
from blindpair.protocol.tickets import Entry, Members, Stub, Use
from blindpair_lab.bench.books import LENGTH, Book

T = TypeVar("T")

_GRANT = 10**9
_DRAW = 16
_MACHINES = 200
_STOPPED_SHARE = 0.2  # of attempts, which fail half way and are tried again
_MOST_ATTEMPTS = 4  # So many tickets are open at once.
_BATCHES_PER_ANSWER = 1 / (1 - _STOPPED_SHARE)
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
    confirmed: dict[TokenId, list[Entry]] = field(default_factory=lambda: defaultdict(list))
    closed: dict[TokenId, Members] = field(default_factory=dict)  # the last committee of each
    earned: Counter[bytes] = field(default_factory=Counter)  # by machine
    sold_twice: set[TokenId] = field(default_factory=set)
    surprises: set[str] = field(default_factory=set)
    respends_refused: int = 0
    writes: int = 0
    batches_s: list[float] = field(default_factory=list)
    seconds: float = 1.0


class _Gateway:
    """Gathers uses for the batch boundary, and repeats a batch until it is answered."""

    def __init__(self, store: Store, history: History) -> None:
        self._store, self._history = store, history
        self._waiting: dict[TokenId, tuple[Use, asyncio.Future[Found]]] = {}

    async def enter(self, token: TokenId, use: Use) -> bool:
        """Whether the ledger took it, so that a gateway would start the committee."""
        while True:
            reply = asyncio.Future[Found]()
            self._waiting[token] = use, reply
            found = await reply
            if isinstance(found, Void):
                raise BlindpairError(f"a token is {found.name.lower()}")
            if isinstance(found, Stub):
                raise BlindpairError("a record was folded while its answer ran")
            count, number = len(found.entries) if found else 0, use.entry.ticket.number
            if count < number:
                raise BlindpairError("a ticket that was entered has gone")
            if found and count > number:
                return found.entries[-1] == use.entry

    async def run(self, period_s: float) -> None:
        while True:
            await asyncio.sleep(-time.monotonic() % period_s)
            batch, self._waiting = self._waiting, {}
            uses = {token: use for token, (use, _) in batch.items()}
            began_s = time.monotonic()
            results = await _insist(write_batch, self._store, uses, int(time.time()))
            self._history.batches_s.append(time.monotonic() - began_s)
            for token, (_, reply) in batch.items():
                if not reply.done():
                    reply.set_result(results[token])


class Load:
    def __init__(self, stores: tuple[Store, Store], rate: float, period_s: float) -> None:
        self.history = History()
        self.gateways = [_Gateway(store, self.history) for store in stores]
        self.workers = math.ceil(rate * period_s * _BATCHES_PER_ANSWER)
        self._store, self._period_s = stores[0], period_s
        self._machines = [os.urandom(32) for _ in range(_MACHINES)]
        self._recent: deque[Book] = deque(maxlen=self.workers)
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
        book, length = Book.made_up(), LENGTH
        self.history.offered.add(book.id)
        for number in range(_MOST_ATTEMPTS):
            members = await self._race(book, number, length)
            is_stopped = number + 1 < _MOST_ATTEMPTS and random.random() < _STOPPED_SHARE
            given = length // 2 if is_stopped else length
            self.history.earned.update(dict.fromkeys(members, length))  # Nobody files a count.
            if not (length := length - given):
                break
        self.history.closed[book.id] = members
        self._recent.append(book)

    async def _race(self, book: Book, number: int, length: int) -> Members:
        """A cheating client gives one number to both gateways. Returns the winner's committee."""
        uses = [book.use(number, length, self._committee()) for _ in self.gateways]
        taken = await asyncio.gather(
            *(each.enter(book.id, use) for each, use in zip(self.gateways, uses, strict=True))
        )
        winners = [use.entry for use, is_taken in zip(uses, taken, strict=True) if is_taken]
        if not winners:
            raise BlindpairError("a ticket was entered that nobody was told of")
        if len(winners) > 1:
            self.history.sold_twice.add(book.id)
        self.history.confirmed[book.id].append(winners[0])
        self.history.writes += 1
        return winners[0].ticket.members

    async def _respend(self) -> None:
        """The newest tickets are the ones that a bad recovery would forget."""
        if self._recent:
            book = self._recent.pop()
            number = random.randrange(len(self.history.confirmed[book.id]))
            if await random.choice(self.gateways).enter(book.id, book.use(number)):
                self.history.sold_twice.add(book.id)
            else:
                self.history.respends_refused += 1

    def _committee(self) -> Members:
        a, b, c, d = random.sample(self._machines, 4)
        return a, b, c, d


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
    saved = {token: list(record.entries) for token, record in audit.tokens.items()}
    told = history.confirmed
    lost = {it for it in told if saved.get(it, [])[: len(told[it])] != told[it]}
    unasked = {it for it in history.offered if len(saved.get(it, [])) > len(told.get(it, []))}
    paid = history.earned
    payouts = audit.payouts
    drawn = {name: group.drawn for name, group in audit.groups.items()}
    complaints = {
        "an acknowledged charge was lost": lost,
        "a token was sold twice": history.sold_twice,
        "a ticket was entered unasked": unasked,
        "a payout was lost or doubled": any(payouts[each] != paid[each] for each in paid),
        "a draw was lost or doubled": not history.drawn.items() <= drawn.items(),
        "nothing was charged": not history.closed,
        **dict.fromkeys(history.surprises, True),
    }
    times_s = sorted(history.batches_s) or [0.0]
    return Findings(
        charges=len(history.confirmed),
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
