"""When a link's line counts as one that loses packets."""

from blindpair.net.losses import LOSSY_FOR_S, Losses
from blindpair.net.tcp import Sending

FRAME_BYTES, TICK_S = 5000, 0.25


class Line:
    def __init__(self) -> None:
        self.now_s, self.losses = 0.0, Losses(0.0)
        self.again = self.twice = self.sent_bytes = self.acknowledged_bytes = 0

    def tick(self, *, again: int = 0, twice: int = 0, is_paused: bool = False) -> bool:
        """Returns whether it counts as lossy."""
        self.now_s, self.again = self.now_s + TICK_S, self.again + again
        self.twice += twice
        if not is_paused:
            self.sent_bytes += 3 * FRAME_BYTES
            self.acknowledged_bytes = 1 + self.sent_bytes - FRAME_BYTES
        seen = Sending(
            self.again,
            duplicated=self.twice,
            sent_bytes=self.sent_bytes,
            acknowledged_bytes=self.acknowledged_bytes,
        )
        self.losses.read(seen, self.now_s)
        return self.now_s < self.losses.lossy_until_s


def test_no_pause_counts_however_late_its_duplicates_are_reported() -> None:
    line = Line()
    for ticks in range(8):
        assert not line.tick(again=2)
        assert not any(line.tick(again=1, is_paused=True) for _ in range(ticks))
        assert not line.tick(twice=2 + ticks)


def test_two_losses_count_even_among_pauses_and_only_for_a_while() -> None:
    line = Line()
    assert not any(line.tick(again=again, twice=1) for again in (2, 1, 1, 1, 2))
    ticks = [line.tick(again=1, twice=1) for _ in range(2)]
    ticks += [line.tick() for _ in range(round(2 * LOSSY_FOR_S / TICK_S))]
    assert any(ticks[:3])
    assert LOSSY_FOR_S <= sum(ticks) * TICK_S < LOSSY_FOR_S + 1


def test_losses_that_are_far_apart_do_not_count() -> None:
    line = Line()
    assert not any(line.tick(again=tick % 60 == 0) for tick in range(1000))


def test_repairs_keep_it_lossy() -> None:
    line = Line()
    line.losses.presume(line.now_s)
    for tick in range(1000):
        line.losses.count(tick % 8 == 0, line.now_s)
        assert line.tick()
