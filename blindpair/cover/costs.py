"""What cover costs each volunteer, and how much of it fits in what they lend. No I/O.

The rules say how much cover there should be. It is thinned only if it would use more than half of
the usual volunteer's data cap. Otherwise all would reach their caps within days of each other, and
then nobody could ask until the next month. The figures are from
journal/decisions/what-a-volunteer-gives.md.
"""

import math
from collections import Counter
from collections.abc import Iterable
from functools import lru_cache
from typing import NamedTuple, Self

from blindpair.cover.pacing import STANDBY_SHARE, useful_floor
from blindpair.model import catalogue
from blindpair.model.forms import AnyModel
from blindpair.protocol.assignment import open_count
from blindpair.protocol.config import Role, Rules
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.roster import UNLIMITED, Roster
from blindpair.volunteer.capacity import dearness

USUAL_CAP_GB = 300
COVER_SHARE = 0.5  # of the cap. The rest is for people's questions, and for idle links.
_ANSWER_GB = 2 * 0.0155  # on `tiny`. Each byte leaves one volunteer and reaches another.
MONTH_S = 31 * 86400


class Costs(NamedTuple):
    rules: Rules
    dearer: float  # the bytes of an answer, against one of `tiny`
    volunteers: int  # the busiest does as much as if so many shared the work evenly
    lent_gb: int = UNLIMITED  # a month, by the usual one
    open_gateways: int = 1
    standby_gateways: int = 0

    @classmethod
    def of(cls, roster: Roster, dearer: float) -> Self:
        gateways, opened = len(roster.serving(Role.GATEWAY)), open_count(roster)
        seated = Counter(roster[key].group for key in roster.seated if roster.is_serving(key))
        counts = min(opened, max(1, gateways)), max(0, gateways - opened)
        return cls(
            roster.config.rules, dearer, _sharing(seated.values()), roster.listing.lent_gb, *counts
        )

    @property
    def question_gb(self) -> float:
        """What one adds for the busiest volunteer."""
        return self.dearer * _ANSWER_GB / self.volunteers

    @property
    def wanted(self) -> float:
        """Cover's questions in each batch, at all gateways together, by the rules alone."""
        floor = useful_floor(self.rules.cover_floor, self.volunteers // 2)
        return floor * (self.open_gateways + STANDBY_SHARE * self.standby_gateways)

    @property
    def affordable(self) -> float:
        """Likewise, by what is lent."""
        if self.lent_gb >= UNLIMITED:
            return math.inf
        return COVER_SHARE * max(1, self.lent_gb) / self._monthly_gb(1)

    @property
    def sent(self) -> float:
        return min(self.wanted, self.affordable)

    @property
    def cover_gb(self) -> float:
        """In a month, for that volunteer."""
        return self._monthly_gb(self.sent)

    @property
    def default_cap_gb(self) -> int:
        """It never thins the cover, since that links more askers."""
        hundreds = math.ceil(self._monthly_gb(self.wanted) / COVER_SHARE / 100)
        return max(USUAL_CAP_GB, 100 * hundreds)

    def _monthly_gb(self, in_each_batch: float) -> float:
        return in_each_batch * MONTH_S / self.rules.batch_s * self.question_gb


def _sharing(group_sizes: Iterable[int]) -> int:
    """A group has at most one seat in a committee, so large ones leave more to the others."""
    sizes, seats = sorted(group_sizes, reverse=True), len(Seat)
    return max(seats, min(seats * sum(sizes[big:]) // (seats - big) for big in range(seats)))


@lru_cache(maxsize=1)
def dearness_of(model: AnyModel) -> float:
    """To count it takes up to a few seconds, which the usual model is spared."""
    return 1.0 if model.digest.hex() == catalogue.SHIPPED["tiny"] else dearness(model)
