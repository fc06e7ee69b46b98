"""Preparing a model beside the answers. Those that were under way have the first claim on the
processor, then comes preparing, and then whatever is taken on meanwhile.
"""

import time
from collections.abc import Callable

from blindpair.volunteer.capacity import PREPARING_SHARE
from blindpair.volunteer.limits import Budget

_MOST_CORES = 0.4  # since it shares the interpreter with the frames
_MOST_SHARE = 0.85  # of what is lent, with the answers: near all of it, the throttle stops frames
_LEAST_SHARE = 0.18  # which it takes even from earlier answers, or they could put it off for ever
_SLICE_S = 0.004  # the longest that it usually keeps the interpreter from the frames
_LOOK_EVERY_S = 0.5


class Unwanted(Exception):
    """Nobody waits for this preparation any more."""


class Pacer:
    """Make it, and call `rest`, in the thread that prepares."""

    def __init__(
        self,
        lent_cores: float,
        can_wait: Callable[[], bool],
        has_earlier_work: Callable[[], bool],
        is_unwanted: Callable[[], bool],
    ) -> None:
        self._lent_cores, self._can_wait = lent_cores, can_wait
        self._has_earlier_work, self._is_unwanted = has_earlier_work, is_unwanted
        self._budget = Budget(1, time.monotonic)  # so waiting for the interpreter counts as rest
        self._due_s = self._looked_at_s = time.monotonic()
        self._used_s = time.thread_time()
        self._served_s = time.process_time() - self._used_s
        self._serving_cores = lent_cores

    def rest(self) -> None:
        if time.monotonic() < self._due_s:
            return
        if self._is_unwanted():
            raise Unwanted
        before_s, self._used_s = self._used_s, time.thread_time()
        if self._can_wait():
            self._budget.spend((self._used_s - before_s) / self._spare_cores())
            time.sleep(min(self._budget.debt_s(), _LOOK_EVERY_S))
        self._due_s = time.monotonic() + _SLICE_S

    def _spare_cores(self) -> float:
        now_s = time.monotonic()
        if (over_s := now_s - self._looked_at_s) >= _LOOK_EVERY_S:
            before_s, self._served_s = self._served_s, time.process_time() - self._used_s
            self._serving_cores, self._looked_at_s = (self._served_s - before_s) / over_s, now_s
        left = _MOST_SHARE * self._lent_cores - self._serving_cores
        share = _LEAST_SHARE if self._has_earlier_work() else PREPARING_SHARE
        return min(_MOST_CORES, max(share * self._lent_cores, left))
