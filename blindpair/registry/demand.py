"""How many gateways should be open, as one registry sees it. There is no I/O here.

Gateways open by the answers under way. Each further one makes every batch smaller, and so its
askers easier to link, so one closes again soon after the load that opened it has gone
(journal/decisions/every-pair-works.md).

No gateway's word counts. Only the hosts' does, and they count only what the ledger has charged for.
"""

import math
from collections import deque
from collections.abc import Callable
from statistics import median_low

from blindpair.protocol.assignment import open_count
from blindpair.protocol.config import Role
from blindpair.protocol.roster import Roster

USUAL_SHARE = 0.6  # of a gateway's seats. The rest are for bursts, and until the next one opens.
MEMORY_S = 90.0  # Bursts come every few answers' time, and must not open and close one in turn.


class Demand:
    """A load is counted in the seats that it would fill to `USUAL_SHARE`."""

    def __init__(self) -> None:
        self._peaks: deque[tuple[float, int]] = deque()  # when, and what load; they fall

    @property
    def load(self) -> int:
        """The highest of the last `MEMORY_S`."""
        return self._peaks[0][1] if self._peaks else 0

    def wants_other_gateways(self, roster: Roster) -> bool:
        """Whether a listing with our load would open one, or close one."""
        serving = len(roster.serving(Role.GATEWAY))
        return min(serving, open_count(roster)) != min(serving, open_count(roster, self.load))

    def tick(self, roster: Roster, hosted_by: Callable[[bytes], int], now_s: float) -> None:
        if self._peaks and now_s < self._peaks[-1][0] + 1:
            return
        # It takes both hosts to overstate a pair's answers, and no pair counts for very many.
        counts = [min(hosted_by(a), hosted_by(b)) for a, b in roster.working_pairs()]
        most = 2 * median_low(counts or [0]) + 3
        load = math.ceil(sum(min(each, most) for each in counts) / USUAL_SHARE)
        while self._peaks and self._peaks[-1][1] <= load:
            self._peaks.pop()
        self._peaks.append((now_s, load))
        while now_s - self._peaks[0][0] > MEMORY_S:
            self._peaks.popleft()
