"""Whether the volunteers as a whole have time for a newcomer.

A pair's promise covers its own load. But hosts may share processors, with each other and with
dealers, and then each answer slows pairs that never see it. So each host also advertises a window,
which shrinks when its pace falls behind an undisturbed machine's (`volunteer/pace.py`).

Newcomers get what the median host has free, times the number of pairs. A refusal does not depend on
the committee that was named, so it sends no question to a pair that boasts. And fewer than half of
the hosts can neither close the network nor hold it open (journal/decisions/a-window-for-all.md).
"""

import math
from collections.abc import Iterable, Sequence
from statistics import median_high

from blindpair.gateway.health import Pair
from blindpair.protocol.dispatch import weight_in_window

_BURST_BATCHES = 10  # In so many, sound hosts time a burst's first answers, and take twice as many.


class Congestion:
    def __init__(self) -> None:
        self._room = math.inf  # by weight, until the next boundary
        self._seated: set[bytes] = set()  # the holders that have taken some of it
        self._was_full, self._full_batches = False, 0  # for a newcomer: in this one, and in a row

    @property
    def has_room(self) -> bool:
        return self._room > 0

    def puts_off(self) -> bool:
        """Call it for each newcomer that finds no committee. Whether it should keep asking.

        An idle network's window is small only for want of a measure, so a burst should wait for it
        to grow. Under lasting overload, waiting would only take time from those who get in.
        """
        self._was_full |= not self.has_room
        return not self.has_room and self._full_batches < _BURST_BATCHES

    def weigh(self, pairs: Sequence[Pair], unsent: Iterable[int]) -> None:
        """On each boundary, with the lengths of the answers of which no host has heard yet.

        A silent host's last word counts, since overload may be what silenced it.
        """
        rooms = [host.heartbeat.room for pair in pairs for host in pair]
        usual = median_high([math.inf if it is None else it for it in rooms] or [math.inf])
        self._room = usual * max(1, len(pairs)) - sum(map(weight_in_window, unsent))
        self._seated.clear()
        self._was_full, self._full_batches = False, self._full_batches + 1 if self._was_full else 0

    def note_seats(self, holder: bytes, answer_length: int) -> None:
        """Once for a token, however often it asks. Retries count too, but are never refused."""
        if holder not in self._seated:
            self._seated.add(holder)
            self._room -= weight_in_window(answer_length)
