"""How many pairs should work, and gateways open, as one registry sees it. There is no I/O here.

A host runs all its answers in one batch, so a full pair spends less on each than two that are half
full. So an epoch begins with only as many pairs as the last hour needed, and all of them work as
soon as those are crowded.

Only the hosts' own word counts, by the median, and the pairs work in the order of the draw. So
nobody can pick them, and their number is voted on before that order is known. Whoever dislikes the
pairs that it then sees can only fill them with real work, which brings in all the rest. All go on
working for an hour, so that choice does not come again with each draw.

Gateways open by the load itself, and not by the pairs at work. Each further one makes every batch
smaller, and so its askers easier to link (journal/gateways-open-by-load.md).
"""

import math
from collections import deque
from collections.abc import Callable
from statistics import median_low

from blindpair.protocol.assignment import open_count
from blindpair.protocol.config import Role
from blindpair.protocol.roster import UNLIMITED, Roster

# In percent of a host's seats. The last third is for the seconds until clients hear of more pairs.
CROWDED_FULLNESS = 66
USUAL_FULLNESS = 50
MEMORY_S = 3600.0
_PAIRS_ASKED = 250


class Demand:
    """A load is counted in the pairs that it would fill to `USUAL_FULLNESS`."""

    def __init__(self) -> None:
        self.crowded_epoch = 0  # the last whose pairs we have found crowded
        self._load, self._all_work_until_s, self._now_s = 0, -math.inf, 0.0
        self._peaks: deque[tuple[float, int]] = deque()  # when, and what load; they fall

    @property
    def peak_load(self) -> int:
        """In the last hour."""
        return self._peaks[0][1] if self._peaks else 0

    @property
    def pairs(self) -> int:
        return UNLIMITED if self._now_s <= self._all_work_until_s else self.peak_load

    def wants_a_gateway(self, roster: Roster) -> bool:
        """Whether the present load would open one that stands by."""
        wanted = math.ceil(roster.seats_for(self._load) / roster.config.rules.seats_per_gateway)
        return open_count(roster) < min(wanted, len(roster.serving(Role.GATEWAY)))

    def tick(self, roster: Roster, fullness_of: Callable[[bytes], int], now_s: float) -> None:
        working = roster.working_pairs()
        # Clients load the pairs evenly, but the first are the fullest just after the rest come in.
        asked = working[:: math.ceil(len(working) / _PAIRS_ASKED) or 1]
        fullness = median_low([max(map(fullness_of, pair)) for pair in asked] or [0])
        if fullness >= CROWDED_FULLNESS and roster.working < _most_pairs(roster):
            self.crowded_epoch = roster.epoch
        if roster.changes.is_crowded:
            self._all_work_until_s = now_s + MEMORY_S
        self._load, self._now_s = math.ceil(len(working) * fullness / USUAL_FULLNESS), now_s
        while self._peaks and self._peaks[-1][1] <= self._load:
            self._peaks.pop()
        self._peaks.append((now_s, self._load))
        while now_s - self._peaks[0][0] > MEMORY_S:
            self._peaks.popleft()


def _most_pairs(roster: Roster) -> int:
    return min(len(roster.pairs), roster.config.rules.max_pairs)
