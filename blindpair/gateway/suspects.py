"""Volunteers that may have just died without closing their links. It counts against nobody.

A member's fellows give up on it only after 3 s of silence, and its client would then need two more
polls. So the client seals its retry meanwhile, and that starts only if they do give up.

Suspects are named at fixed moments, from which every client can reach the same batch. They stay
named until the next, whatever they do. Otherwise one could time its silence, and learn from its
retry's batch when its client polls.
"""

import math
from collections.abc import Mapping
from typing import NamedTuple

from blindpair.gateway.health import Volunteer
from blindpair.protocol.config import Rules

_MOST_SILENT = 1 / 8  # of the volunteers. If more are, the trouble is our own or everybody's.


class Alarm(NamedTuple):
    at_s: float
    suspects: frozenset[bytes] = frozenset()


class Suspects:
    def __init__(self, linked: Mapping[bytes, Volunteer]) -> None:
        self._linked = linked
        self._alarm, self._next_at_s, self._batch_s = Alarm(-math.inf), math.inf, 0.0

    def tick(self, now_s: float, rules: Rules) -> None:
        self.alarm(now_s)
        self._next_at_s, self._batch_s = now_s + -rules.poll_period_s % rules.batch_s, rules.batch_s

    def alarm(self, now_s: float) -> Alarm:
        """The latest. Call it before a link is forgotten too, so that no poll's time decides it."""
        if now_s >= (at_s := self._next_at_s):
            linked = self._linked.items()
            silent = frozenset(key for key, it in linked if it.fell_silent(at_s, self._batch_s))
            are_few = len(silent) <= max(1, _MOST_SILENT * len(linked))
            self._alarm, self._next_at_s = Alarm(at_s, silent if are_few else frozenset()), math.inf
        return self._alarm
