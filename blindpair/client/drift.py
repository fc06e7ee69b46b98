"""Polls that kept to one fraction of the second would tie all of a session's questions together.

A gateway sees that fraction in each poll that carries one. So all sessions draw a new pace at the
same moments, by which they gain or lose up to half a period before the next. After one whole
stretch in which a gateway has not seen a session, its polls could fall anywhere in the second.
"""

import math
import os
from random import Random

STRETCH_POLLS = 20


class Drift:
    """Nothing that the polls hold has any say in it."""

    def __init__(self) -> None:
        self._secret = os.urandom(32)

    def after_s(self, at_s: float, period_s: float) -> float:
        """What to add to the period that follows the poll at that Unix time."""
        stretch = math.floor(at_s / (STRETCH_POLLS * period_s))
        return Random(self._secret + b"%d" % stretch).uniform(-0.5, 0.5) * period_s / STRETCH_POLLS
