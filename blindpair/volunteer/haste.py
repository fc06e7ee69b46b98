"""Whether a request's preprocessing is in a hurry. No I/O.

A host holds seconds of it in hand. So it usually asks for more at its next tick, and both ends read
that link only then, together with all their others. That saves most of a volunteer's wake-ups
(journal/decisions/a-quarter-less.md). Only a request that begins, falls behind or runs fast is
served sooner.
"""

_FAST_S = 1.0  # for two chunks. Asking by ticks takes up to three quarters of that.


class Haste:
    """A host and its dealer each keep one."""

    def __init__(self, now_s: float) -> None:
        self._wanted_at_s = now_s, now_s  # the last two times

    def note_want(self, now_s: float) -> None:
        self._wanted_at_s = self._wanted_at_s[1], now_s

    def is_hurried(self, asked: int, dealt: int, now_s: float) -> bool:
        """Those count the chunks so far."""
        return not dealt or asked > dealt + 1 or now_s - self._wanted_at_s[0] < _FAST_S
