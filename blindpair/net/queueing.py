"""Which requests a server starts, and which it refuses, when it cannot keep up with all.

Reading a request in order to refuse it costs half of what serving it does, and a new connection
costs ten times as much. So a server tells its callers how long to wait, in its replies as in its
refusals, and keeps their connections. A caller loses its own only if it does not wait, or if even
the longest wait leaves no room. A server that is behind lets few new ones in
(journal/decisions/overload-at-the-front.md).

Nothing here looks into a request, so a real poll fares just as an idle one does.
"""

import math
from collections import OrderedDict, defaultdict, deque
from typing import Generic, TypeVar

T = TypeVar("T")

BEHIND_AFTER_S = 0.05
LONGEST_WAIT_S = 0.25  # With this at a relay and at a gateway, a reply still beats the next poll.
TURN_BYTES = 128 * 1024  # of requests that start in one turn of the loop: a few milliseconds' work
LEAST_BYTES = 2048  # what any request counts as
_LONGEST_TURN_S = 0.04  # No turn counts for more, so that a pause is not mistaken for a crowd.
LONGEST_PACE_S = 6  # A booking outlasts that, and an answer's output can still be fetched in time.
_FULL_SHARE = 0.95  # of a server's time
_SLOT_S = 0.125  # Its callers may all come at its start, so it is half of the longest wait.
_WEIGHED_EVERY_S, _MEMORY_S = 0.1, 1.0
_LONGEST_SPAN_S = 0.3  # No span counts for more. A client leaves a relay that slows it for a pause.
_LEAST_RATE = 250 * LEAST_BYTES  # a second. A server that serves less is not busy with polls.
_NEWCOMERS_A_POLL = 1 / 300  # while there is no time to spare; their handshakes take 4% of it
_NEWCOMERS_A_CORE = 1500  # a second more, for a whole core to spare
_FULL_WHEN_PACING = 0.9  # The rest is then for those who have been slowed down.
_RANKS = 4


class FairQueue(Generic[T]):
    """Addresses take turns, so a flood makes only its own requests wait."""

    def __init__(self) -> None:
        self._lines: OrderedDict[int, deque[tuple[float, int, T]]] = OrderedDict()
        self._turned_at_s = 0.0
        self._standing_s = 0.0  # since the queue was last empty

    def __bool__(self) -> bool:
        return bool(self._lines)

    @property
    def is_behind(self) -> bool:
        return bool(self._lines) and self._standing_s > BEHIND_AFTER_S

    def add(self, source: int, request: T, size: int, now_s: float, pace_s: int = 1) -> None:
        """A caller that polls only every `pace_s` can wait so many times as long.

        That evens out a starved core's fits and starts, for which it would otherwise be refused.
        """
        if not self._lines:
            self._turned_at_s, self._standing_s = now_s, 0.0
        if source not in self._lines:
            self._lines[source] = deque()
        until_s = self._standing_s + pace_s * LONGEST_WAIT_S
        self._lines[source].append((until_s, max(size, LEAST_BYTES), request))

    def take_turn(self, now_s: float) -> tuple[list[T], list[T]]:
        """The requests to start now, and those that have waited too long."""
        self._standing_s += min(now_s - self._turned_at_s, _LONGEST_TURN_S)
        self._turned_at_s = now_s
        started: list[T] = []
        refused: list[T] = []
        room = TURN_BYTES
        while self._lines and room > 0:
            source, line = self._lines.popitem(last=False)
            while line and self._standing_s > line[0][0]:
                refused.append(line.popleft()[2])
            if line:
                _, size, request = line.popleft()
                started.append(request)
                room -= size
            if line:
                self._lines[source] = line
        return started, refused


class Pace:
    """How long a caller is told to wait before its next poll, so that all slow down together.

    Each caller is booked into the first of the coming seconds that has room. So its wait is as many
    seconds as the server has times too many callers, and below its capacity all come in the next.

    An address counts only the bookings of those that have as few connections, or fewer. So here too
    a flood makes only its own callers wait.
    """

    def __init__(self) -> None:
        self._booked = defaultdict[int, list[int]](lambda: [0] * _RANKS)  # bytes, by slot
        self._room = math.inf  # of a slot
        self._newcomers, self._widened = float(_NEWCOMERS_A_CORE), 0.0  # both a second
        self._crowded_until_s = 0.0  # while even an address with few connections must wait
        self._weighed_at_s = self._busy_s = self._paced_until_s = 0.0
        self._served = self._recent_busy_s = 0.0  # Both fade with time.

    def book(self, connections: int, size: int, at_s: float, *, is_served: bool) -> int | None:
        """Whole seconds from `at_s`, when the request came, unless no second has room.

        One is no wait, so a caller that was refused gets at least two.
        """
        size, rank = max(size, LEAST_BYTES), _rank(connections)
        self._served += size * is_served
        for wait_s in range(1 if is_served else 2, LONGEST_PACE_S + 1):
            booked = self._booked[int((at_s + wait_s) / _SLOT_S)]
            if has_room := sum(booked[: rank + 1]) < self._room:
                break
        booked[rank] += size
        if wait_s > 1:
            self._paced_until_s = max(self._paced_until_s, at_s + wait_s)
        if wait_s > 1 and not rank:
            self._crowded_until_s = max(self._crowded_until_s, at_s + wait_s)
        return wait_s if has_room else None

    def newcomers(self, now_s: float) -> float:
        """How many a second may connect. Unchecked, their handshakes would take all of the time."""
        return self._newcomers if now_s < self._crowded_until_s else math.inf

    def note_turned_away(self, connections: int, now_s: float) -> None:
        """While a crowd waits outside, a lull must not open the door wide."""
        if not _rank(connections):
            self._crowded_until_s = max(self._crowded_until_s, now_s + 2 * _MEMORY_S)

    def weigh(self, now_s: float, busy_s: float) -> None:
        """`busy_s` is a clock that runs while the server works."""
        if (passed_s := now_s - self._weighed_at_s) < _WEIGHED_EVERY_S:
            return
        passed_s = min(passed_s, _LONGEST_SPAN_S)
        worked_s = self._recent_busy_s + min(passed_s, busy_s - self._busy_s)
        rate = max(self._served / max(worked_s, _SLOT_S), _LEAST_RATE)
        # Polls come unevenly. The more time there is to spare, the fuller a slot may be.
        fullness = min(1.0, max(worked_s, _SLOT_S) / _MEMORY_S / _FULL_SHARE)
        is_pacing = fullness == 1 or now_s < self._paced_until_s
        self._room = _FULL_SHARE * _SLOT_S * rate / fullness**2 if is_pacing else math.inf
        self._set_door(rate / LEAST_BYTES, fullness, now_s, passed_s)
        kept = math.exp(-passed_s / _MEMORY_S)
        self._served, self._recent_busy_s = kept * self._served, kept * worked_s
        self._weighed_at_s, self._busy_s = now_s, busy_s
        for slot in [each for each in self._booked if each * _SLOT_S < now_s]:
            del self._booked[slot]

    def _set_door(self, polls_per_s: float, fullness: float, now_s: float, passed_s: float) -> None:
        """It goes on widening while there is time to spare, since some callers come only once.

        But not while any is slowed, or handshakes would take the place of their polls.
        """
        is_pacing = now_s < self._paced_until_s
        roomy = _NEWCOMERS_A_CORE * max(0, (_FULL_WHEN_PACING if is_pacing else 1) - fullness)
        if roomy and not is_pacing and now_s < self._crowded_until_s:
            self._widened += roomy * passed_s / _MEMORY_S
        else:
            self._widened *= math.exp(-passed_s / _MEMORY_S)
        self._newcomers = polls_per_s * _NEWCOMERS_A_POLL + roomy + self._widened


def _rank(connections: int) -> int:
    """Under 8, under 128, under 2,048, and more."""
    return min(connections.bit_length() // 4, _RANKS - 1)
