"""The time by which a volunteer judges others to be late."""

from collections.abc import Callable

TICK_S = 0.25
_LONGEST_TICK_S = 2 * TICK_S


class Clock:
    """Stands still while we ourselves are frozen or starved of processor time.

    A peer's messages may be waiting unread in our own buffers then, so that time must not count
    against it. On an overloaded machine, every limit stretches with the load.
    """

    def __init__(self, monotonic: Callable[[], float]) -> None:
        self._monotonic = monotonic
        self._ticked_at_s = monotonic()
        self._counted_s = 0.0

    def now_s(self) -> float:
        return self._counted_s + min(self._monotonic() - self._ticked_at_s, _LONGEST_TICK_S)

    def real_s(self) -> float:
        """For our own signs of life. Others judge us by clocks that have not stood still."""
        return self._monotonic()

    def tick(self) -> None:
        self._counted_s, self._ticked_at_s = self.now_s(), self._monotonic()
