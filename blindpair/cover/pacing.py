"""How many cover questions go into each batch of one gateway, and when each must set out.

Nothing here hears of an arrival. The only news is the gateway's status, which everyone is told.
"""

import math
from collections import deque
from collections.abc import Collection
from random import Random
from statistics import fmean
from typing import NamedTuple

from blindpair.protocol.assignment import in_order, open_count
from blindpair.protocol.config import Rules
from blindpair.protocol.polls import BATCHES_COUNTED, GatewayStatus, next_multiple
from blindpair.protocol.roster import Roster

CANARY_SHARE = 0.25
"""Of the floor, however many ask: canaries must go on, and a large batch may be an attacker's
own."""

_QUESTIONS_PER_CANARY = 64  # so that a thin floor does not let colluders last longer at the peak
STANDBY_SHARE = 0.25  # of the floor, for a client that cannot reach an open gateway
_PAIRS_SHARE = 2 / 3
_LOOSE_SHARE = 0.25
_ONE_FOR_CERTAIN = 1 / (1 - _LOOSE_SHARE)  # the least mean of which a whole question is not loose
_HANDLING_S = 0.03  # from an ask until its first poll has reached the gateway
SEATS_SHARE = 0.4  # a little under the half at which gateways are busy
_FIRST_GUESS_S = 15.0
_START_S = 2.5  # a seat is taken from the offer on, and the first tokens come a poll late
_WEIGHT = 0.05


class Allowance:
    """How much cover a network can carry without a break.

    A gateway's `busy` alone would let cover fill half of a small network at once, and then send
    nothing until those answers ended. Whoever asked meanwhile would be alone.
    """

    def __init__(self) -> None:
        self._seat_s = _FIRST_GUESS_S  # how long one of our questions holds a seat

    def observe(self, tokens: int, time_s: float, length: int) -> None:
        """An answer of `length` has grown by `tokens` in the `time_s` since its first piece."""
        self._seat_s += _WEIGHT * (_START_S + length * time_s / tokens - self._seat_s)

    def questions_per_batch(self, roster: Roster) -> float:
        """At all gateways, from all cover nodes together."""
        rules, pairs = roster.config.rules, roster.working_pairs()
        if rules.imported:  # One answer takes a whole pair, for most of a deadline.
            return SEATS_SHARE * len(pairs) / rules.deadline_s * rules.batch_s
        return SEATS_SHARE * roster.seats_at(pairs) / self._seat_s * rules.batch_s


class Quota(NamedTuple):
    """Questions in a batch of one gateway, from all cover nodes together."""

    floor: float
    allowed: float = math.inf  # by the network's seats


def useful_floor(floor: float, pairs: int) -> float:
    """A small network leaves some of its pairs to those who ask."""
    return min(floor, _PAIRS_SHARE * pairs)


def quotas(roster: Roster, answering: Collection[bytes], allowed: float) -> dict[bytes, Quota]:
    """Clients pass over a silent gateway for the next in order, and so does cover."""
    gateways = [each.key for each in in_order(roster) if each.key in answering]
    count = open_count(roster)
    opened, standing_by = gateways[:count], gateways[count:]
    floor = useful_floor(roster.config.rules.cover_floor, len(roster.pairs))
    left = max(0.0, allowed - floor * len(opened))
    return {key: Quota(floor, allowed / len(opened)) for key in opened} | {
        key: Quota(STANDBY_SHARE * floor, left / len(standing_by)) for key in standing_by
    }


class Pacer:
    """`nodes` cover nodes share the work, without a word between them."""

    def __init__(self, nodes: int, random: Random) -> None:
        self._nodes, self._random = nodes, random
        # As long as two of a gateway's headcounts, since the one that we hear of is already past.
        self._recent: deque[float] = deque(maxlen=2 * BATCHES_COUNTED)

    def count(self, status: GatewayStatus, quota: Quota) -> int:
        """How many questions to ask for the next batch."""
        if status.is_busy:
            return 0
        others = max(0.0, status.size - fmean(self._recent or [quota.floor]))
        # A status says what most batches held, so it is no reason to leave the next one empty.
        least = max(CANARY_SHARE * quota.floor, min(quota.floor, _ONE_FOR_CERTAIN))
        wanted = max(least, quota.floor - others, status.size // _QUESTIONS_PER_CANARY)
        self._recent.append(min(quota.allowed, wanted))
        return self._draw(self._recent[-1])

    def _draw(self, mean: float) -> int:
        """All but one for certain. The last is geometric, so that a batch with a real question in
        it is at most twice as likely to look as it does as one without.

        Thin cover has less that is loose, or many of its batches would hold none at all.
        """
        loose = min(1.0, _LOOSE_SHARE * mean) / self._nodes
        count = math.floor(mean / self._nodes - loose + self._random.random())
        while self._random.random() < loose / (1 + loose):
            count += 1
        return count


def share_with_cover(mean: float) -> float:
    """Of the batches that one node fills with so many questions on average."""
    loose = min(1.0, _LOOSE_SHARE * mean)
    return 1 - max(0.0, 1 - (mean - loose)) / (1 + loose)


def next_window_s(rules: Rules, now_s: float) -> float:
    """The asks of the `batch_s` that follow this moment all leave on one batch."""
    lead_s = rules.poll_period_s + _HANDLING_S  # a question goes in an ask's second poll
    return next_multiple(now_s + lead_s, rules.batch_s) - lead_s
