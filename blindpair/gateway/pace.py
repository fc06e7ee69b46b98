"""How fast the pairs are, and how fast they would be under another load.

Admission goes by the median pair, never the fastest. So a few machines can neither close a gateway
by being slow, nor draw other pairs' work by being fast.
"""

import math
from collections import defaultdict, deque
from collections.abc import Sequence
from heapq import nlargest
from statistics import fmean, median_high, median_low
from typing import NamedTuple

from blindpair.gateway.attempt import Attempt
from blindpair.gateway.health import Hosts, Pair, Volunteer
from blindpair.protocol.assignment import MEMBERS
from blindpair.protocol.config import Rules

START_S = 4.0
"""What an attempt takes besides its output, with room to spare: polls, a batch and the prompt."""

_COMPUTING_S = 0.015  # a token's time besides its round trips, likewise
# A prompt takes few round trips, but the work of some output tokens: how many is measured.
_MOST_PROMPT_TOKENS = 120.0

_LAG_BATCHES = 4  # A pace is that of the load of so many batches.
_QUORUM = 3  # of pairs, and at least a third of them; until then the median is partly a guess
_RECENT_S = 30.0  # or a slow spell would bar the very work that could show it to be over
_KEPT_S = 120.0  # but a pair that falls behind the others tends to stay so for minutes
_ENDED_KEPT = 9  # attempts, whose paces speak for a gateway that has few running
_PAIRS_PER_SLOW_ONE = 10  # No more are called slow, since a slow dealer can make any pair look so.


class _Measurement(NamedTuple):
    token_s: float
    load: float  # how many attempts the gateway had meanwhile
    at_s: float
    sustained_s: float = 0.0  # the better of two spans, if there have been two
    members: frozenset[bytes] = frozenset()  # any one of whom may be why it was no faster


class Estimate(NamedTuple):
    """A pair takes `token_s` for a token, while the gateway has `load` attempts.

    Its round trips and its overhead explain part of that. The rest is `work_s`, which is taken to
    grow in proportion to the load.
    """

    token_s: float = 0.0
    load: float = 1.0
    work_s: float = 0.0

    def at_load(self, load: float) -> float:
        return self.token_s + (load / self.load - 1) * self.work_s

    def load_for(self, pace_s: float) -> float:
        growth = (pace_s - self.token_s) / self.work_s if self.work_s else math.inf
        return self.load * (1 + growth)


class Paces:
    """Two estimates of the median pair.

    `usual` is a guess from the round trips until a third of the pairs say otherwise. `seen` is no
    guess, and goes by whatever has been measured, however little or long ago.
    """

    def __init__(self, rules: Rules) -> None:
        self._rules = rules
        self.usual = Estimate()
        self.seen: Estimate | None = None
        self.is_guessed = True
        self.is_silent = False  # Most pairs have stopped, so `usual` is only for how long.
        self.is_belied = False  # `usual` is a guess, yet most pairs stalled before any measurement.
        self._guessed_s = 0.0
        self._prompt_tokens = _MOST_PROMPT_TOKENS
        self._measurements: dict[Hosts, _Measurement] = {}
        self._ended: deque[_Measurement] = deque(maxlen=_ENDED_KEPT)
        self._slowest: set[Hosts] = set()
        self._flowing: set[Hosts] = set()  # the pairs that are giving output now
        self._loads: deque[int] = deque([0], maxlen=_LAG_BATCHES)

    def follow(self, rules: Rules) -> None:
        if rules.model_digest != self._rules.model_digest:
            self._ended.clear()
        self._rules = rules

    def note_end(self, attempt: Attempt) -> None:
        self.is_belied &= attempt.tokens_left > 0
        token_s = attempt.pace.seen_s(None if attempt.tokens_left else attempt.left_at_s) or 0.0
        if token_s > 0 and attempt.model == self._rules.model_digest:
            self._ended.append(_Measurement(token_s, fmean(self._loads), 0))

    def expected(
        self, load: int, margin: float = 0.0, by: Estimate | None = None
    ) -> tuple[float, float]:
        """One more attempt's seconds for its prompt, and for each token.

        That less load has made the pairs faster is believed only once it has been measured.
        `margin` is the share by which the queueing may turn out longer than that.
        """
        by = by or self.usual
        token_s = max(by.token_s, by.at_load(load + 1))
        queueing_s = max(0.0, token_s - self._guessed_s)
        return self._prompt_tokens * queueing_s, token_s + margin * queueing_s

    @property
    def fastest_s(self) -> float:
        """What the median pair's round trips alone take for a token. No lower load shortens it."""
        return min(self.usual.token_s, max(0.0, self._guessed_s - _COMPUTING_S))

    def lead_of(self, hosts: Hosts) -> float:
        """How many times faster than the median a pair is proving itself now, and at least 1."""
        measured = self._measurements.get(hosts) if hosts in self._flowing else None
        return max(1.0, self.usual.token_s / measured.token_s) if measured else 1.0

    def of_pair(self, hosts: Hosts, members: Sequence[Volunteer]) -> float:
        """As measured, if it is among the slowest. Otherwise, what its round trip suggests."""
        is_known = hosts in self._slowest
        return self._measurements[hosts].token_s if is_known else self._guess_s(members)

    def update(self, running: list[Attempt], pairs: list[Pair], load: int, now_s: float) -> None:
        by_pair: defaultdict[Hosts, list[Attempt]] = defaultdict(list)
        for attempt in running:
            by_pair[attempt.committee.hosts].append(attempt)
        self._loads.append(load)
        self._measure(by_pair, now_s)
        self._flowing = {each.committee.hosts for each in running if each.pace.latest_s}
        avoided = math.ceil(len(pairs) / _PAIRS_PER_SLOW_ONE)
        self._slowest = set(nlargest(avoided, self._measurements, self._measurements.__getitem__))

        # Idle pairs count only to make the quorum. The slow ones are avoided, and would pile up.
        quorum = max(min(_QUORUM, len(pairs)), len(pairs) // 3, 1)
        recent = [each for each in self._measurements.values() if now_s - each.at_s < _RECENT_S]
        latest = nlargest(max(quorum, len(by_pair)), recent, key=lambda each: each.at_s)
        guess = _Measurement(median_low(list(map(self._guess_s, pairs)) or [0.0]), 0, 0)
        voices = latest + [guess] * (quorum - len(latest))
        # Among so few pairs, any one machine is in half of the committees.
        usual = median_low(voices) if len(pairs) <= MEMBERS else _seconded_median(voices, guess)

        # Pairs that have all but stopped complete no measurement, and would seem as fast as ever.
        silences_s = [median_low(each.silence_s for each in some) for some in by_pair.values()]
        if silence_s := median_low(silences_s + [0.0] * max(1, len(pairs) - len(by_pair))):
            usual = _Measurement(silence_s, load, now_s)

        def estimate(measured: _Measurement) -> Estimate:
            # While some pairs are idle, more attempts need not slow the others.
            load = max(measured.load, len(pairs), 1)
            # A lone attempt's computing is mostly overhead. A crowd's is not, and grows with it.
            fixed_s = guess.token_s - _COMPUTING_S * (1 - len(pairs) / load)
            return Estimate(measured.token_s, load, max(0.0, measured.token_s - fixed_s))

        self.is_guessed = usual is guess
        self.is_silent = silence_s > 0
        stuck = (some for hosts, some in by_pair.items() if hosts not in self._flowing)
        stalls = sum(any(each.is_stalled for each in some) for some in stuck)
        self.is_belied = self.is_guessed and (self.is_belied or 2 * stalls > len(pairs))
        self._guessed_s = guess.token_s
        self.usual = Estimate(guess.token_s) if self.is_guessed else estimate(usual)
        alike = (each.pace.latest_s for each in running if each.model == self._rules.model_digest)
        seen = [*self._ended, *(_Measurement(it, fmean(self._loads), now_s) for it in alike if it)]
        self.seen = estimate(median_high(seen)) if seen else None
        if prompts := [each.pace.prompt_tokens for each in running if each.pace.prompt_tokens]:
            self._prompt_tokens = min(median_low(prompts), _MOST_PROMPT_TOKENS)

    def _measure(self, by_pair: dict[Hosts, list[Attempt]], now_s: float) -> None:
        known = {pair: it for pair, it in self._measurements.items() if now_s - it.at_s < _KEPT_S}
        # One span may hold a pause. The next would correct it, but an idle pair has no next.
        for hosts in known.keys() - by_pair.keys():
            last = known.pop(hosts)
            if last.sustained_s:
                known[hosts] = last._replace(token_s=last.sustained_s)
        load = fmean(self._loads)
        for hosts, attempts in by_pair.items():
            if paces_s := [each.pace.latest_s for each in attempts if each.pace.latest_s]:
                sustained = [each.pace.sustained_s for each in attempts if each.pace.sustained_s]
                sustained_s = median_low(sustained) if sustained else 0.0
                token_s = median_low(paces_s)
                slower = (each for each in attempts if (each.pace.latest_s or 0.0) >= token_s)
                members = frozenset.intersection(
                    *(frozenset(it.committee.members) for it in slower)
                )
                known[hosts] = _Measurement(token_s, load, now_s, sustained_s, members)
            elif attempts[0].idle_s > START_S and hosts in known:
                # It is slow to read their prompts, which is no reason to guess that it is fast.
                known[hosts] = known[hosts]._replace(at_s=now_s)
        self._measurements = known

    def _guess_s(self, members: Sequence[Volunteer]) -> float:
        """By the hosts' lower claim, so that one cannot have questions turned away as too long."""
        round_trip_s = min(host.heartbeat.round_trip_ms for host in members[:2]) / 1000
        return self._rules.exchanges_per_token * round_trip_s / 2 + _COMPUTING_S


def _seconded_median(voices: list[_Measurement], guess: _Measurement) -> _Measurement:
    """The median, unless one machine took part in it and in all that are slower.

    A client may name a slow dealer beside any pair. So we then go on to the first without it.
    """
    slowest_first = sorted(voices, reverse=True)
    shared = slowest_first[0].members
    for rank, each in enumerate(slowest_first):
        shared &= each.members
        if rank >= len(voices) // 2 and not shared:
            return each
    return min(guess, slowest_first[-1])
