"""Which requests a server starts, and which it refuses, when it cannot keep up with all.

Reading a request in order to refuse it costs a third of what serving it does, so a server that did
only that would have no time left at four times its capacity. Instead, a refusal ends the caller's
connection, and a server that is behind lets few new ones in. Those inside are served in full.

Nothing here looks into a request, so a real poll fares just as an idle one does.
"""

from collections import OrderedDict, deque
from typing import Generic, TypeVar

T = TypeVar("T")

BEHIND_AFTER_S = 0.05
LONGEST_WAIT_S = 0.25  # With this at a relay and at a gateway, a reply still beats the next poll.
TURN_BYTES = 128 * 1024  # of requests that start in one turn of the loop: a few milliseconds' work
LEAST_BYTES = 2048  # what any request counts as
_LONGEST_TURN_S = 0.04  # No turn counts for more, so that a pause is not mistaken for a crowd.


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

    def add(self, source: int, request: T, size: int, now_s: float) -> None:
        if not self._lines:
            self._turned_at_s, self._standing_s = now_s, 0.0
        if source not in self._lines:
            self._lines[source] = deque()
        self._lines[source].append((self._standing_s, max(size, LEAST_BYTES), request))

    def take_turn(self, now_s: float) -> tuple[list[T], list[T]]:
        """The requests to start now, and those that have waited too long."""
        self._standing_s += min(now_s - self._turned_at_s, _LONGEST_TURN_S)
        self._turned_at_s = now_s
        started: list[T] = []
        refused: list[T] = []
        room = TURN_BYTES
        while self._lines and room > 0:
            source, line = self._lines.popitem(last=False)
            while line and self._standing_s - line[0][0] > LONGEST_WAIT_S:
                refused.append(line.popleft()[2])
            if line:
                _, size, request = line.popleft()
                started.append(request)
                room -= size
            if line:
                self._lines[source] = line
        return started, refused
