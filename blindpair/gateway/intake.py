"""Whether the gateway's own process has time for a newcomer.

An answer costs most of its time after it has been accepted. A process that took all who came would
soon answer no poll in time, and so finish nothing. So newcomers are paid for with time in which the
process had nothing to do. While any poll queues there is none, and accepted answers have it all.

Each offer uses up as much idle time as it took to make. That is about a fifth of an answer's cost,
so a sixth of the time stays free for the rush at each boundary
(journal/decisions/overload-at-the-front.md).

A session stays where it began, and mostly asks much later. So new ones are told that we are full
while there is still time for those that we have (journal/decisions/a-burst-at-the-gateways.md).
"""

from collections.abc import Callable

from blindpair.gateway.core import Core
from blindpair.gateway.pulse import Strain
from blindpair.protocol.polls import Offer, Poll, Reply

_MOST_SAVED_S = 0.5  # Spare time keeps for a while, so that a burst of about 500 gets in.
_FULL_SHARE, _BATCHES_WEIGHED = 0.7, 2
_FEW_ATTEMPTS = 100  # So few are never why a process is busy.


class Intake:
    """`busy_s` is a clock that runs while the process works, and `now_s` one that always runs."""

    def __init__(self, core: Core, now_s: Callable[[], float], busy_s: Callable[[], float]) -> None:
        self._core, self._now_s, self._busy_s = core, now_s, busy_s
        self._spent_until_s = -_MOST_SAVED_S  # by the clock of spare time
        self._strain = Strain(_BATCHES_WEIGHED)

    @property
    def _has_few(self) -> bool:
        return len(self._core.in_flight) + self._core.bookings.seated < _FEW_ATTEMPTS

    def tick(self) -> None:
        """Before the core's."""
        share = self._strain.weigh(self._now_s(), self._busy_s())
        self._core.is_strained = share > _FULL_SHARE and not self._has_few

    def answer(self, holder: bytes, poll: Poll, say: Callable[[], Reply]) -> Reply:
        """`say` does all the rest, which a refusal spares us."""
        core = self._core
        if poll.fetch or self._has_few:
            return say()
        if not core.is_newcomer(holder, poll):
            return say()
        began_s = self._now_s()
        spare_s = began_s - self._busy_s()
        if spare_s <= self._spent_until_s:
            return core.turn_away()
        reply = say()
        if isinstance(reply.decision, Offer):
            self._spent_until_s = max(self._spent_until_s, spare_s - _MOST_SAVED_S)
            self._spent_until_s += self._now_s() - began_s
        return reply
