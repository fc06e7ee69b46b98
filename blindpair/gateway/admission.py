"""What the pace of the network allows: one concurrency limit, and one rule for slow pairs.

The limit is the load at which nearly all running answers would still end in time. Newcomers stop
there. If the machines slow down so much that the gateway stays above it, some attempts give way.
"""

import math
from bisect import bisect_left

from blindpair.gateway.attempt import Attempt, State
from blindpair.gateway.health import Hosts, Pair
from blindpair.gateway.pace import START_S, Estimate, Paces
from blindpair.protocol.config import Rules
from blindpair.protocol.lengths import USUAL_MAX_TOKENS
from blindpair.protocol.polls import Reason
from blindpair.protocol.tickets import BEFORE_NEWCOMERS

_FETCH_S = 1.5  # for the last token to reach its client
_RETRY_S = 0.02  # kept for one retry, for each output token: a retry reads all the output again
# A long answer is often hit twice. Usual ones cannot be given this much, or homes could serve none.
_FURTHER_RETRY_S = 0.04  # for each output token beyond those
# Round trips hold steady, but queueing differs from pair to pair, and from minute to minute.
_QUEUEING_MARGIN = 0.5
_LITTLE_QUEUEING = 0.2  # of a token's time, with the computing
_LATE_SHARE = 0.1  # of running answers, for which the limit does not fall
_STRAGGLING = 2.0  # times the usual pace
_BATCHES_TO_SET_ASIDE = 3  # over the limit, so that one pause costs nobody an attempt
_RISE_PER_BATCH = 1.05
_PART_SHARE = 0.85  # of the deadline. Parts that filled it would leave no room for more load.
_SHORTEST_PART = 150  # tokens; the longest answer then needs seven

_LEAST_SAVING = 0.15  # of the time left: a pace is only so exact, and each move repeats a prompt
_MOVES_PER_ATTEMPT = 0.1  # the retry budget: what each new attempt earns
_FIRST_BUDGET = 4.0
_MOST_BUDGET = 64.0
_TICKETS_FOR_FAULTS = 2  # that must still be open after a move


class Admission:
    def __init__(self, rules: Rules) -> None:
        self.rules = rules  # The core replaces them when an amendment does.
        self.paces = Paces(rules)
        self.load = 0  # the attempts in flight
        self._owed = 0  # accepted requests that have lost their attempt, and could still finish
        self.limit = math.inf
        # Once attempts have been set aside, only so many newcomers may come in a batch. Otherwise a
        # herd would enter on the pace of an empty network that has just proved short of time.
        self._rise = math.inf
        self._batches_over_limit = 0
        # So many attempts do not slow each other: one for each pair, and one that changes pairs.
        self._unhindered = 1
        self._budget = _FIRST_BUDGET
        self.slow: set[Attempt] = set()  # whose clients are offered another pair
        self._moved: set[Attempt] = set()  # that replace a slow one, or the successor of one

    # The limit

    def count_start(self, attempt: Attempt, earlier: Attempt | None) -> None:
        """`earlier` is the last attempt that its token ran here."""
        self.load += 1
        self._budget = min(_MOST_BUDGET, self._budget + _MOVES_PER_ATTEMPT)
        if earlier in self.slow or earlier in self._moved:
            self._moved.add(attempt)

    def forget(self, attempt: Attempt) -> None:
        self._moved.discard(attempt)

    def objection(self, tokens: int, left_s: float) -> tuple[Reason, int] | None:
        """Why a newcomer may not come in, and how many tokens would fit if it is too long.

        A long answer can come in parts. So it is told what fits under the present load, where a
        usual one is told to come back.
        """
        load = self.load + self._owed
        if load >= self.limit or (self.paces.is_belied and load >= self._unhindered):
            return Reason.BUSY, 0
        if tokens <= self.longest_answer(left_s, load):
            return None
        if tokens > USUAL_MAX_TOKENS:
            part = int(self.longest_answer(_PART_SHARE * left_s, load))
            if part >= _SHORTEST_PART:
                return Reason.TOO_LONG, part
        elif self._fits_whole(tokens, left_s, load):
            return None
        fits_alone = self.longest_answer(left_s)
        return (Reason.TOO_LONG, int(fits_alone)) if tokens > fits_alone else (Reason.BUSY, 0)

    def _fits_whole(self, tokens: int, left_s: float, load: int) -> bool:
        """A usual answer is never split, and between homes its round trips take most of its time.

        Those hold steady. So once that has been measured, it needs no margin for longer queues.
        """
        prompt_s, token_s = self.paces.expected(load)
        is_steady = self.paces.fastest_s > (1 - _LITTLE_QUEUEING) * token_s
        needed_s = START_S + prompt_s + tokens * (token_s + _RETRY_S / 2)
        return is_steady and not self.paces.is_guessed and needed_s <= left_s

    def objection_to_retry(
        self, hosts: Hosts, tokens: int, left_s: float
    ) -> tuple[Reason, int] | None:
        """It comes in unless it would only use a ticket, and slow the attempts that can finish."""
        if tokens * self.paces.fastest_s + _FETCH_S > left_s:
            return Reason.TOO_LONG, int(min(self.longest_answer(left_s), tokens - 1))
        prompt_s, token_s = self.paces.expected(self.load)
        needed_s = (prompt_s + tokens * token_s) / self.paces.lead_of(hosts)
        is_admitted = self.load < self._unhindered or needed_s + _FETCH_S <= left_s
        return None if is_admitted else (Reason.BUSY, 0)

    def longest_answer(self, left_s: float, load: int = 0) -> float:
        """Volunteers advertise the seats that they have time for with usual answers. For a longer
        one nothing vouches but a measurement, which the first answer of any length gives.
        """
        seen = self._longest_by(self.paces.seen, left_s, load) if self.paces.seen else 0.0
        return min(self._longest_by(self.paces.usual, left_s, load), max(seen, USUAL_MAX_TOKENS))

    def _longest_by(self, estimate: Estimate, left_s: float, load: int) -> float:
        """How many tokens a newcomer could get beside `load` attempts, with room for one retry."""
        prompt_s, token_s = self.paces.expected(load, _QUEUEING_MARGIN if load else 0.0, estimate)
        return _tokens_within(left_s - prompt_s, token_s)

    def keep_room_for(self, lost: list[Attempt], now_s: float) -> None:
        """These wait for their retries. No newcomer gets the time that one of them could use."""
        idle_s = self.paces.usual.at_load(min(self._unhindered, self.paces.usual.load))
        self._owed = sum(it.tokens_left * idle_s + START_S < it.deadline_s - now_s for it in lost)

    def update(self, attempts: list[Attempt], pairs: list[Pair], now_s: float) -> list[Attempt]:
        """Once a batch, with all that are in flight. Returns those that must be set aside."""
        running = [each for each in attempts if each.state is State.RUNNING]
        self.load = len(attempts)
        self._unhindered = len(pairs) + 1
        self.paces.follow(self.rules)
        self.paces.update(running, pairs, self.load, now_s)
        self._rise *= _RISE_PER_BATCH
        self.limit = min(self.bearable_load(running, now_s), self.load + self._rise)
        is_over_limit = len(running) > self.limit
        self.slow = {it for it in running if not is_over_limit and self._may_move(it, now_s)}
        # Silence may be a cut in our own link, which no attempt's giving way would mend.
        is_starved = is_over_limit and not self.paces.is_silent
        self._batches_over_limit = self._batches_over_limit + 1 if is_starved else 0
        is_overloaded = self._batches_over_limit >= _BATCHES_TO_SET_ASIDE
        return self._hopeless(running, now_s) if is_overloaded else []

    def bearable_load(self, running: list[Attempt], now_s: float) -> float:
        usual = self.paces.usual
        return usual.load_for(_needed_pace_s(running, usual.token_s, now_s))

    def _hopeless(self, running: list[Attempt], now_s: float) -> list[Attempt]:
        """The fewest attempts that must give way, for nearly all the others to finish in time.

        When machines slow down, their attempts share what is left equally, and would all be late
        together. Those that give way are not refused: they are retried if time allows.
        """
        ranked = sorted(running, key=lambda each: each.tokens_left / (each.deadline_s - now_s))
        counts = range(self._unhindered + 1, len(ranked) + 1)
        spared = bisect_left(counts, True, key=lambda n: self._are_late(ranked[:n], now_s))
        if hopeless := ranked[self._unhindered + spared :]:
            self._rise = max(0.5, self._unhindered / 8)
        return hopeless

    def _are_late(self, attempts: list[Attempt], now_s: float) -> bool:
        """Each that ends makes the others faster."""
        at_s, done, late = now_s + _FETCH_S, 0, 0
        for ended, attempt in enumerate(sorted(attempts, key=lambda each: each.tokens_left)):
            token_s = self.paces.usual.at_load(max(len(attempts) - ended, self._unhindered))
            at_s += (attempt.tokens_left - done) * token_s
            done = attempt.tokens_left
            late += at_s > attempt.deadline_s
        return late > _LATE_SHARE * len(attempts)

    # Slow pairs

    def is_too_slow(self, pace_s: float, tokens: int, left_s: float) -> bool:
        """Whether a newcomer should step past such a pair, rather than fail or be moved later."""
        would_move = self._gains(pace_s, self.paces.usual.token_s, tokens, left_s - START_S)
        return would_move or tokens > _tokens_within(left_s, pace_s)

    def is_better(self, pace_s: float, attempt: Attempt, now_s: float) -> bool:
        """Whether such a pair is worth the move for an attempt that is slow, or has stalled."""
        own_s = math.inf if self.has_stopped(attempt) else attempt.pace.sustained_s or 0.0
        other_s = max(self._usual_now_s(), pace_s)
        return self._gains(own_s, other_s, attempt.tokens_left, attempt.deadline_s - now_s)

    def has_stopped(self, attempt: Attempt) -> bool:
        """It may be reading its prompt, and a move would read that again: so wait for both."""
        prompt_s, _ = self.paces.expected(self.load)
        return attempt.is_stalled and attempt.idle_s > 2 * prompt_s

    def _may_move(self, attempt: Attempt, now_s: float) -> bool:
        pace_s, left_s = attempt.pace.sustained_s or 0.0, attempt.deadline_s - now_s
        is_doomed = attempt.tokens_left * pace_s + _FETCH_S > left_s
        # Only an answer that has nothing to lose moves on a guess. One move is then enough to find
        # out whether the other pairs are any faster.
        is_blind = self.paces.is_guessed and (attempt in self._moved or not is_doomed)
        if is_blind or not _can_spare_a_ticket(attempt, now_s):
            return False
        if not self._gains(pace_s, self._usual_now_s(), attempt.tokens_left, left_s):
            return False
        if attempt in self.slow or is_doomed:
            return True  # It has been paid for, or is free because it saves the answer.
        can_pay = self._budget >= 1
        self._budget -= can_pay
        return can_pay

    def _usual_now_s(self) -> float:
        """The median lags. After a surge, each pair would seem slower than it, and be left."""
        return max(self.paces.usual.token_s, self.paces.usual.at_load(self.load))

    def _gains(self, own_s: float, other_s: float, tokens: int, left_s: float) -> bool:
        """The rule: leave a pair that would miss the aim, if that saves time."""
        staying_s = tokens * own_s
        aim_before_s = max(0.0, self.rules.deadline_s - self.rules.aim_s)
        misses_aim = staying_s + _FETCH_S > left_s - aim_before_s
        return misses_aim and START_S + tokens * other_s < (1 - _LEAST_SAVING) * staying_s


def _can_spare_a_ticket(attempt: Attempt, now_s: float) -> bool:
    """A move that only saves time must not leave its client waiting for a ticket after a fault."""
    goes_first = attempt.number + 1 + _TICKETS_FOR_FAULTS in BEFORE_NEWCOMERS
    return goes_first and attempt.tickets_open(now_s) > _TICKETS_FOR_FAULTS


def _tokens_within(left_s: float, pace_s: float) -> float:
    token_s = pace_s + _RETRY_S
    tokens = max(0.0, left_s - START_S) / token_s
    if tokens <= USUAL_MAX_TOKENS:
        return tokens
    return USUAL_MAX_TOKENS + (tokens - USUAL_MAX_TOKENS) * token_s / (token_s + _FURTHER_RETRY_S)


def _needed_pace_s(running: list[Attempt], usual_s: float, now_s: float) -> float:
    """The pace at which nearly all running answers would end with room for one retry.

    Retries have no say. They were not admitted by this measure, so a few clients could send some
    with no time to spare, and shut everyone else out. Nor have stragglers: what holds them up is
    their pair, and not the load.
    """
    usual = (each for each in running if (each.pace.latest_s or 0.0) <= _STRAGGLING * usual_s)
    firsts = (each for each in usual if not each.is_retry)
    paces_s = sorted((it.deadline_s - now_s - START_S - _FETCH_S) / it.tokens_left for it in firsts)
    return paces_s[int(_LATE_SHARE * len(paces_s))] if paces_s else math.inf
