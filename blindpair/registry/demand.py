"""How many pairs should work, as one registry sees it. There is no I/O here.

A host runs all its answers in one batch, so a full pair spends less on each than two that are half
full. So an epoch begins with only as many pairs as the last hour needed, and all of them work as
soon as those are crowded.

Only the hosts' own word counts, by the median, and the pairs work in the order of the draw. So
nobody can pick them, and their number is voted on before that order is known. Whoever dislikes the
pairs that it then sees can only fill them with real work, which brings in all the rest. All go on
working for an hour, so that choice does not come again with each draw.
"""

import math
from collections import deque
from collections.abc import Callable
from statistics import median_low

from blindpair.protocol.roster import UNLIMITED, Roster

# In percent of a host's seats. The last third is for the seconds until clients hear of more pairs.
CROWDED_FULLNESS = 66
USUAL_FULLNESS = 50
MEMORY_S = 3600.0
_PAIRS_ASKED = 250


class Demand:
    def __init__(self) -> None:
        self.crowded_epoch = 0  # the last whose pairs we have found crowded
        self._peaks: deque[tuple[float, int]] = deque()  # when, and how many pairs; they fall

    @property
    def pairs(self) -> int:
        """The most that were needed in the last hour."""
        return self._peaks[0][1] if self._peaks else 0

    def tick(self, roster: Roster, fullness_of: Callable[[bytes], int], now_s: float) -> None:
        working = roster.working_pairs()
        # Clients load the pairs evenly, so the first speak for all.
        each = [max(map(fullness_of, pair)) for pair in working[:_PAIRS_ASKED]]
        fullness = median_low(each or [0])
        if fullness >= CROWDED_FULLNESS and roster.working < _most_pairs(roster):
            self.crowded_epoch = roster.epoch
        needed = math.ceil(len(working) * fullness / USUAL_FULLNESS)
        if roster.changes.is_crowded:
            needed = UNLIMITED
        while self._peaks and self._peaks[-1][1] <= needed:
            self._peaks.pop()
        self._peaks.append((now_s, needed))
        while now_s - self._peaks[0][0] > MEMORY_S:
            self._peaks.popleft()


def _most_pairs(roster: Roster) -> int:
    return min(len(roster.pairs), roster.config.rules.max_pairs)
