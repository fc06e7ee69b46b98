"""How long an output token takes with this host, which it promises in its adverts. No I/O.

A gateway sees only how fast a whole committee is, and cannot tell whose doing that is. A host can.
It times its exchanges with its partner, and those never wait for a dealer. So a slow dealer, or a
client that names one, cannot make an honest pair look slow to anyone else.

In its promise, only the time that it spends at work grows with its load. The rest is waiting: for a
lost packet, an uneven line, or its turn on a busy machine. One more request of its own adds nothing
to that. But one more at every host may, so it also advertises a window, as in congestion control.
"""

import math
import time
from collections.abc import Sequence
from functools import cache
from typing import NamedTuple

from blindpair.model.forms import AnyModel
from blindpair.mpc.engines import engine_for
from blindpair.mpc.job import masked_input_bytes
from blindpair.mpc.replay import rerun
from blindpair.protocol.dispatch import weight_in_window
from blindpair.protocol.lengths import USUAL_MAX_TOKENS

OVERHEAD_S = 0.015
"""So much of a token's time, besides its round trips, is the same for any number of requests."""

# Round trips hold steady, but computing differs from minute to minute.
MARGIN = 1.5
ENGINES_SHARE = 0.5  # of our work. For each request that we host we also deal one, and serve links.
_MEMORY_S = 1.5  # after which an exchange counts for a third
_MEMORY_TOKENS = 18  # at most, or a fast past would outweigh a slow present for seconds
_IDLE_TOKENS_PER_S = 3.0  # Time without an exchange counts as so many undisturbed tokens.
# A slowdown is believed at once, and a recovery only by degrees: a machine that was starved may
# seem well just because it has little to do.
_LONG_MEMORY_S = 15.0
_WORST_REMEMBERED_S = 0.3  # or one long pause would close a pair for minutes

_EASY_TOKEN_S = 0.1  # No faster pace is a sign of overload, however short the round trips.
_PROBING_ANSWERS = 12  # that a host may take before it has seen what they do to its pace


class Promise(NamedTuple):
    """With `n` requests hosted, a token takes at most `fixed_s + n * each_s`."""

    fixed_s: float
    each_s: float = 0.0


class Window(NamedTuple):
    """How many answers a host can hold, by the work that it has just seen done.

    On a sound machine that is always more than it has. On a full one, further answers only slow the
    others, so `proven` stays the same, and `probing` shrinks until the two meet its load.
    """

    proven: float  # So many would give its present output, at an undisturbed pace.
    probing: float

    def room(self, lengths: Sequence[int]) -> float:
        """The weight that it can take beside answers of these lengths."""
        held = sum(map(weight_in_window, lengths))
        most = self.proven * held / max(1, len(lengths)) + self.probing * USUAL_MAX_TOKENS
        return max(0.0, most - held, USUAL_MAX_TOKENS - held)  # An empty pair would learn nothing.


class Pace:
    """The exchanges with one partner. A slow partner says nothing about the next."""

    def __init__(self, now_s: float) -> None:
        self._counted_at_s = now_s
        self._is_waiting = False
        self.answered = 0  # Exchanges on the short path are only counted, since a call costs much.
        self.worked_s = 0.0  # in the engine, by the clock, so with any time that others took
        # These sums fade with time.
        self._exchanges = self._took_s = self._request_s = self._work_s = 0.0
        self._idle_s = _MEMORY_S
        self._usual: Promise | None = None
        self._promised_at_s = now_s
        self._least_fixed_s = math.inf  # Overload lengthens even the shortest round trips of late.

    def note_sent(self, hosted: int, now_s: float) -> None:
        self._count_until(now_s, hosted)
        self._is_waiting = True

    def note_exchanged(self, hosted: int, now_s: float) -> None:
        """We have computed all that the partner's frame allowed."""
        self._count_until(now_s, hosted)
        self._is_waiting = False
        self._exchanges += 1

    def promise(self, undisturbed: Promise, per_token: int, hosted: int, now_s: float) -> Promise:
        """`per_token` is how many exchanges a token takes."""
        tokens, load, unseen = self._look_back(per_token, hosted, now_s)
        late_s = max(0.0, self._took_s - tokens * undisturbed.fixed_s)
        explained_s = max(self._work_s / ENGINES_SHARE, tokens * load * undisturbed.each_s)
        work_s = min(late_s, explained_s)
        each_s = (work_s / load + unseen * undisturbed.each_s) / (tokens + unseen)
        seen = Promise((late_s - work_s) / (tokens + unseen), each_s)
        usual = self._remember(self._usual or Promise(0.0, undisturbed.each_s), seen, now_s)
        waiting_s, each_s = map(max, seen, usual)
        # No line that is merely uneven doubles a token's time. Beyond that, somebody is overloaded.
        waiting_s += (MARGIN - 1) * max(0.0, waiting_s - undisturbed.fixed_s)
        return Promise(undisturbed.fixed_s + waiting_s, MARGIN * each_s)

    def window(self, undisturbed: Promise, per_token: int, hosted: int, now_s: float) -> Window:
        tokens, load, unseen = self._look_back(per_token, hosted, now_s)
        if undisturbed.fixed_s > OVERHEAD_S:  # or no round trip has been timed yet
            self._least_fixed_s = min(self._least_fixed_s, undisturbed.fixed_s)
        fixed_s = min(self._least_fixed_s, undisturbed.fixed_s)
        easy_s = max(_EASY_TOKEN_S, fixed_s + load * undisturbed.each_s)
        speed = (tokens + unseen) * easy_s / (self._took_s + unseen * easy_s)
        return Window(speed * min(load, hosted), _PROBING_ANSWERS * min(1.0, speed) ** 2)

    def _look_back(self, per_token: int, hosted: int, now_s: float) -> tuple[float, float, float]:
        """The tokens of late, the requests in a pass, and the tokens that idling stands for."""
        self._count_until(now_s, hosted)
        self._fade(_MEMORY_TOKENS / max(_MEMORY_TOKENS, self._exchanges / per_token))
        load = max(1.0, self._request_s / self._took_s) if self._took_s else 1.0
        return self._exchanges / per_token, load, _IDLE_TOKENS_PER_S * self._idle_s + 1 / per_token

    def _remember(self, usual: Promise, seen: Promise, now_s: float) -> Promise:
        kept = math.exp((self._promised_at_s - now_s) / _LONG_MEMORY_S)
        pairs = zip(usual, seen, strict=True)
        faded = (kept * old + (1 - kept) * min(new, _WORST_REMEMBERED_S) for old, new in pairs)
        self._usual, self._promised_at_s = Promise(*faded), now_s
        return self._usual

    def _count_until(self, now_s: float, hosted: int) -> None:
        kept = math.exp((self._counted_at_s - now_s) / _MEMORY_S)
        waited_s = (1 - kept) * _MEMORY_S if self._is_waiting else 0.0
        self._counted_at_s = now_s
        self._fade(kept)
        self._idle_s = self._idle_s * kept + (1 - kept) * _MEMORY_S - waited_s
        self._took_s += waited_s
        self._request_s += waited_s * hosted
        self._exchanges += self.answered
        self._work_s += self.worked_s
        self.answered, self.worked_s = 0, 0.0

    def _fade(self, kept: float) -> None:
        self._exchanges *= kept
        self._took_s *= kept
        self._request_s *= kept
        self._work_s *= kept


@cache
def time_a_token(model: AnyModel) -> float:
    """Processor seconds to host one request's token, and to deal another's: half a committee's."""
    job, blank = engine_for(model).timed_job, bytes(32)

    def once() -> float:
        started_at_s = time.thread_time()
        list(rerun(model, job, blank, blank, bytes(masked_input_bytes(job)), blank))
        return time.thread_time() - started_at_s

    return min(once(), once()) / job.answer_length / 2  # The first may have scripts to record.
