"""Where a judge's callers wait: charges for their turn, and witnesses for their charge."""

import asyncio
import contextlib
import math
from collections import Counter, deque
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, field

from blindpair.base.errors import Unavailable
from blindpair.net.links import Link
from blindpair.protocol.config import group_of
from blindpair.protocol.evidence import EVIDENCE_S, Witness

HEARINGS_AT_ONCE = 16  # most of their time goes in waiting for exhibits
HEARINGS_PER_GROUP = 3
WAITING_PER_OPERATOR = 4
SAFE_S = 10.0
"""After this long a hearing may have to give way, or a trickle of exhibits could hold its place."""
MEETING_S = 5.0
"""An accuser and its witness set out within moments of each other."""

_FAILURES_KEPT = 1024
_LOOK_EVERY_S = 1.0


@dataclass(eq=False)
class Turn:
    operator: str  # of whoever brings the case
    has_come: asyncio.Event = field(default_factory=asyncio.Event)
    was_upheld: bool = False
    limit: asyncio.Timeout | None = None  # of a hearing under way
    started_at_s: float = math.inf

    @property
    def group(self) -> str:
        """It can make up any number of operators."""
        return group_of(self.operator)


class DisputeQueue:
    """Judging costs far more than accusing, so it is rationed by group, and within it by operator.

    Nobody is ever barred, since a lying client or partner can make an honest host's charge fail.
    But those whose charges have lately come to nothing wait behind those whose charges have not.
    """

    def __init__(self) -> None:
        self._waiting: list[Turn] = []  # oldest first
        self._hearing: dict[str, Turn] = {}  # an operator has one hearing at a time
        self._failures: deque[str] = deque(maxlen=_FAILURES_KEPT)

    @contextlib.asynccontextmanager
    async def take_turn(self, operator: str) -> AsyncIterator[Turn]:
        """Set `was_upheld` before the block ends, or the hearing counts against the operator."""
        turn = self.join(operator)
        try:
            async with limited_to(EVIDENCE_S):
                while not turn.has_come.is_set():
                    self._make_room_for(turn)
                    with contextlib.suppress(Unavailable):
                        async with limited_to(_LOOK_EVERY_S):
                            await turn.has_come.wait()
            async with limited_to(None) as turn.limit:
                turn.started_at_s = asyncio.get_running_loop().time()
                yield turn
        finally:
            self.leave(turn)

    def join(self, operator: str) -> Turn:
        if sum(each.operator == operator for each in self._waiting) >= WAITING_PER_OPERATOR:
            raise Unavailable("this operator has enough cases waiting")
        self._waiting.append(turn := Turn(operator))
        self._call_next()
        return turn

    def leave(self, turn: Turn) -> None:
        if not turn.has_come.is_set():
            self._waiting.remove(turn)
            return
        del self._hearing[turn.operator]
        if not turn.was_upheld:
            self._failures.append(turn.operator)
        self._call_next()

    def _call_next(self) -> None:
        """One is enough, since one case has come or one hearing has ended."""
        busy = Counter(map(group_of, self._hearing))
        free = [
            turn
            for turn in self._waiting
            if turn.operator not in self._hearing and busy[turn.group] < HEARINGS_PER_GROUP
        ]
        if free and len(self._hearing) < HEARINGS_AT_ONCE:
            turn = min(free, key=self._ranking())
            self._waiting.remove(turn)
            self._hearing[turn.operator] = turn
            turn.has_come.set()

    def _make_room_for(self, turn: Turn) -> None:
        """Of the long hearings in its way, the worst placed ends, unless `turn` is placed worse."""
        if turn.operator in self._hearing:
            return
        now_s, rank = asyncio.get_running_loop().time(), self._ranking()
        busy, rivals = Counter(map(group_of, self._hearing)), list(self._hearing.values())
        if busy[turn.group] >= HEARINGS_PER_GROUP:
            rivals = [each for each in rivals if each.group == turn.group]
        long = [each for each in rivals if now_s - each.started_at_s > SAFE_S]
        worst = max(long, key=lambda each: (rank(each), busy[each.group]), default=None)
        if worst and worst.limit and rank(worst) >= rank(turn):
            worst.started_at_s = math.inf
            worst.limit.reschedule(now_s)

    def _ranking(self) -> Callable[[Turn], tuple[int, int]]:
        """Lower is better."""
        of_group, of_operator = Counter(map(group_of, self._failures)), Counter(self._failures)
        return lambda turn: (of_group[turn.group], of_operator[turn.operator])


@dataclass(repr=False)
class _Seat:
    link: Link
    is_called: asyncio.Event = field(default_factory=asyncio.Event)
    is_dismissed: asyncio.Event = field(default_factory=asyncio.Event)


class Witnesses:
    def __init__(self) -> None:
        self._seats: dict[tuple[Witness, bytes], _Seat] = {}
        self._arrival = asyncio.Condition()

    async def wait(self, witness: Witness, link: Link) -> None:
        """Keep the witness's link open until a hearing is done with it.

        A dealer may have any number waiting, or clients' false alarms could take all its places.
        """
        name = (witness, link.peer)
        if name in self._seats:
            raise Unavailable("this dealer is waiting already")
        seat = self._seats[name] = _Seat(link)
        try:
            async with self._arrival:
                self._arrival.notify_all()
            async with limited_to(MEETING_S):
                await seat.is_called.wait()
            await seat.is_dismissed.wait()
        finally:
            if not seat.is_called.is_set():
                del self._seats[name]

    @contextlib.asynccontextmanager
    async def call(self, witness: Witness, dealer: bytes) -> AsyncIterator[Link]:
        async with limited_to(MEETING_S), self._arrival:
            await self._arrival.wait_for(lambda: (witness, dealer) in self._seats)
            seat = self._seats.pop((witness, dealer))  # One link serves one hearing.
            seat.is_called.set()
        try:
            yield seat.link
        finally:
            seat.is_dismissed.set()


@contextlib.asynccontextmanager
async def limited_to(limit_s: float | None) -> AsyncIterator[asyncio.Timeout]:
    try:
        async with asyncio.timeout(limit_s) as limit:
            yield limit
    except TimeoutError:
        raise Unavailable("a party to the case took too long") from None
