"""An attempt's pace of late. Its pace since the start would show a slowdown too late to mend."""

_SPAN_S = 3.5


class RecentPace:
    def __init__(self) -> None:
        self._start: tuple[int, float] | None = None  # how many tokens there were, and when
        self._last_s: float | None = None  # seconds a token, in the last span
        self.token_s: float | None = None
        """Seconds a token, in the better of the last two spans, so that one pause says nothing."""

    def note(self, count: int, at_s: float) -> None:
        before, started_at_s = self._start = self._start or (count, at_s)
        if count > before and at_s - started_at_s >= _SPAN_S:
            span_s = (at_s - started_at_s) / (count - before)
            self.token_s = self._last_s and min(self._last_s, span_s)
            self._start, self._last_s = (count, at_s), span_s
