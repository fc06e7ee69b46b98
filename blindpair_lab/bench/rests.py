"""What steady cheating costs askers and honest machines, at the peak's load, on paper.

The draw, the rule and the gateway's choice of which attempts to end are the real code. Attempts
are not computed, and the delays below are assumed. Half of the cheaters never sign. As soon as one
is out, a machine in service takes up its trade. Whoever is out for good or for the hour is replaced
at the next draw, so that each machine keeps its load.
"""

import heapq
import itertools
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from random import Random
from typing import NamedTuple

import msgspec

from blindpair.base.errors import Unavailable
from blindpair.gateway.rests import Rests
from blindpair.net.follower import REPORT_PAUSE_S, REPORT_TRIES
from blindpair.protocol.directory import Directory
from blindpair.protocol.envelopes import Seat
from blindpair_lab.bench.paper import Paper
from blindpair_lab.trial.exclusion import EXCLUSION_S

_ANSWER_S, _PROMPT_S = 50.0, 4.0  # A retry reads the prompt again, and then gives the rest.
_NOTICE_S = (0.2, 1.2)  # from a lie, through its check, until the gateway has the complaint
_ROSTER_WAITS_S = 20.0  # for a verdict, before it removes those who rest for a signed lie
_LOTS = 1000


class Load(NamedTuple):
    seconds: float = 3600.0
    rate: float = 300.0
    machines: int = 2500
    groups: int = 54
    cheaters: float = 0.03
    one_in: int = 40
    verdict_s: tuple[float, float] = (2.0, 8.0)


class Cost(msgspec.Struct):
    answers: int
    retries_per_answer: float
    over_four_tickets: float  # the share of answers that had to wait for a fifth to open
    cheaters_caught: int
    late: int  # of those: they got new work over 30 s after their first lie
    latest_s: float
    honest_out: int  # at the end
    cheaters_at_rest: int  # likewise, without the convicts


@dataclass(eq=False, slots=True)
class _Attempt:
    members: tuple[bytes, ...]
    epoch: int
    ticket: int
    ends_at_s: float


class Peak:
    def __init__(
        self, load: Load, random: Random, policy: Callable[[Directory], Rests] = Rests
    ) -> None:
        self._load, self._random = load, random
        self._paper = Paper(load.groups, load.machines, random)
        self._rests = policy(self._paper.directory)
        self._now_s, self._numbers = 0.0, itertools.count()
        self._events: list[tuple[float, int, Callable[[], None]]] = []
        self._running = defaultdict[bytes, list[_Attempt]](list)  # by member
        self._retries: list[tuple[int, float]] = []  # each one's ticket, and the time that it needs
        self._tickets = Counter[int]()
        self._signs: dict[bytes, bool] = {}  # of every cheater so far
        self._gone: set[bytes] = set()  # for good, or for the hour
        self._lied_at_s: dict[bytes, float] = {}
        self._worked_at_s: dict[bytes, float] = {}

    def play(self) -> Cost:
        paper, rules, load = self._paper, self._paper.rules, self._load
        paper.draw()
        for number in range(round(load.cheaters * load.machines)):
            self._recruit(signs=number % 2 == 0)
        for batch in range(1, int(load.seconds / rules.batch_s)):
            while self._events and self._events[0][0] <= batch * rules.batch_s:
                self._now_s, _, happen = heapq.heappop(self._events)
                happen()
            self._now_s = batch * rules.batch_s
            if self._now_s >= paper.roster.epoch * rules.epoch_s:
                paper.draw()
                for attempts in self._running.values():
                    attempts[:] = [each for each in attempts if each.ends_at_s > self._now_s]
            self._start_batch()
            self._end_attempts()
        return self._cost()

    def _cost(self) -> Cost:
        tickets, paper = self._tickets, self._paper
        took_s = [max(0.0, self._worked_at_s[key] - at_s) for key, at_s in self._lied_at_s.items()]
        out = set(filter(paper.is_out, paper.volunteers)) - paper.directory.verdicts.keys()
        return Cost(
            answers=tickets[0],
            retries_per_answer=round(tickets.total() / tickets[0] - 1, 4),
            over_four_tickets=round(tickets[4] / tickets[0], 6),
            cheaters_caught=len(took_s),
            late=sum(each > EXCLUSION_S for each in took_s),
            latest_s=round(max(took_s, default=0.0), 1),
            honest_out=len(out - self._signs.keys()),
            cheaters_at_rest=len(out & self._signs.keys()),
        )

    # The gateway

    def _start_batch(self) -> None:
        paper = self._paper
        if any(map(paper.roster.is_serving, self._gone)):
            paper.remove(self._gone)
        self._rests.update(self._now_s)
        pairs = [pair for pair in paper.roster.working_pairs() if not self._rests.bar(pair)]
        newcomers = [(0, _ANSWER_S)] * round(self._load.rate * paper.rules.batch_s)
        asks, self._retries = self._retries + newcomers, []
        for ticket, needed_s in asks:
            members, ends_at_s = self._committee(pairs), self._now_s + needed_s
            self._start(_Attempt(members, paper.roster.epoch, ticket, ends_at_s))

    def _committee(self, pairs: list[tuple[bytes, bytes]]) -> tuple[bytes, ...]:
        random, roster = self._random, self._paper.roster
        for _ in range(_LOTS if pairs else 0):
            members = (*random.choice(pairs), *random.choices(roster.dealers, k=2))
            are_strangers = len({roster[key].group for key in members}) == len(Seat)
            if are_strangers and not self._rests.bar(members):
                return members
        raise Unavailable(f"after {self._now_s:.0f} s, the rests have left no committee")

    def _start(self, attempt: _Attempt) -> None:
        self._tickets[attempt.ticket] += 1
        for seat, key in enumerate(attempt.members):
            self._running[key].append(attempt)
            if key in self._signs:
                self._worked_at_s[key] = self._now_s
                if not self._random.randrange(self._load.one_in):
                    after_s = self._random.uniform(0, attempt.ends_at_s - self._now_s)
                    self._later(after_s, partial(self._lie, attempt, Seat(seat)))

    def _end_attempts(self) -> None:
        self._rests.update(self._now_s)
        for key in [key for key in self._running if self._rests.bar([key])]:
            live = [each for each in self._running.pop(key) if each.ends_at_s > self._now_s]
            for attempt in live:
                if self._rests.end(attempt.members, self._now_s):
                    self._end(attempt)
                else:
                    self._running[key].append(attempt)

    def _end(self, attempt: _Attempt) -> None:
        left_s, attempt.ends_at_s = attempt.ends_at_s - self._now_s, self._now_s
        self._retries.append((attempt.ticket + 1, min(_ANSWER_S, left_s + _PROMPT_S)))

    # The members, the judges and the registries

    def _lie(self, attempt: _Attempt, seat: Seat) -> None:
        if attempt.ends_at_s <= self._now_s:
            return
        self._end(attempt)
        self._lied_at_s.setdefault(liar := attempt.members[seat], self._now_s)
        self._later(self._random.uniform(*_NOTICE_S), partial(self._report, attempt, seat))
        if self._signs[liar] and not seat.is_host:  # The dealers' view opens without any rest.
            self._later(self._random.uniform(*self._load.verdict_s), partial(self._evict, liar))

    def _report(self, attempt: _Attempt, seat: Seat, tries: int = REPORT_TRIES) -> None:
        paper, liar, (a, b, *dealers) = self._paper, attempt.members[seat], attempt.members
        host, signs = (b, a, a, b)[seat], self._signs[liar]
        if signs and not seat.is_host:
            counts = paper.contradict(attempt.epoch, *(parties := dealers))
        else:
            counts = paper.complain(attempt.epoch, *(parties := [host, liar, *dealers * signs]))
        if counts:
            self._end_attempts()
            self._later(_ROSTER_WAITS_S * signs, partial(self._replace_the_out, *parties))
        if signs and seat.is_host and paper.directory.standing.quarrel_of(host):
            self._later(self._random.uniform(*self._load.verdict_s), partial(self._evict, liar))
        elif not counts and tries and liar not in self._gone:
            self._later(REPORT_PAUSE_S, partial(self._report, attempt, seat, tries - 1))

    def _evict(self, liar: bytes) -> None:
        self._paper.evict(liar)
        self._end_attempts()
        self._replace_the_out(liar)

    def _replace_the_out(self, *keys: bytes) -> None:
        paper = self._paper
        for key in [key for key in keys if key not in self._gone and paper.is_out(key)]:
            self._gone.add(key)
            group = self._random.randrange(self._load.groups)
            paper.join(f"g{group}/new{next(self._numbers)}")
            if key in self._signs:
                self._recruit(signs=self._signs[key])

    def _recruit(self, *, signs: bool) -> None:
        honest = [key for key in self._paper.seated() if key not in self._signs]
        self._signs[self._random.choice(honest)] = signs

    def _later(self, after_s: float, happen: Callable[[], None]) -> None:
        heapq.heappush(self._events, (self._now_s + after_s, next(self._numbers), happen))
