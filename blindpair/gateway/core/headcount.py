"""How large a crowd the gateway announces. Anyone may read it, so no one arrival may show in it."""

from blindpair.protocol.crowd import CROWD_TICKS, Crowd, coarse


class Headcount:
    def __init__(self) -> None:
        self.crowd = Crowd()
        self._counts: list[int] = []

    def tick(self, released: int, *, is_busy: bool) -> None:
        """The lower quartile, since a burst gives no company to whoever asks between bursts."""
        size = self.crowd.size
        self._counts.append(released)
        if len(self._counts) == CROWD_TICKS:
            size = coarse(sorted(self._counts)[CROWD_TICKS // 4])
            self._counts.clear()
        self.crowd = Crowd(size, is_busy)
