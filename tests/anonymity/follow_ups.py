"""Can a gateway tell which question follows another? `python -m tests.anonymity.follow_ups`.

It is told that an answer's asker has a further question, and knows how pauses are drawn. Of the
questions that begin in that span, it picks one by chance, or the one whose polls keep the beat.
The asker's polls have the client's own drift. Everyone else's questions come at random.
"""

from collections.abc import Callable

import numpy as np

from blindpair.client.departure import PAUSE_POLLS, pause_polls
from blindpair.client.drift import STRETCH_POLLS, Drift
from blindpair.protocol.config import Rules
from blindpair.protocol.polls import coarse_size

RULES = Rules("", bytes(32))
_POLLS_TIMED = 8
Span = Callable[[int], tuple[float, float]]  # of a pause, by the size of a batch

RULES_TRIED: dict[str, Span] = {
    "0.6.0, in a row": lambda _: (0, 1),
    "0.6.0, at once": lambda _: PAUSE_POLLS,
    "no least pause": lambda size: (0, pause_polls(RULES, size)[1] - PAUSE_POLLS[0]),
    "a least pause of 10 s": lambda size: (10, pause_polls(RULES, size)[1] - PAUSE_POLLS[0] + 10),
    "now": lambda size: pause_polls(RULES, size),
}


def tied(span: Span, rate: float, jitter_s: float, trials: int, seed: int = 0):
    """The shares that are guessed right by the time alone, and by the beat. `rate` is of questions
    at this gateway. `jitter_s` is the mean of the delay that it cannot account for."""
    random, polls = np.random.default_rng(seed), np.arange(_POLLS_TIMED)
    least_s, most_s = span(coarse_size(int(rate * RULES.batch_s)))
    by_time = by_beat = 0.0
    for _ in range(trials):
        drift, times_s = Drift(), [random.uniform(0, STRETCH_POLLS)]
        drift._secret = random.bytes(32)
        while len(times_s) < 1.1 * most_s + 3 * _POLLS_TIMED:
            times_s.append(times_s[-1] + 1 + drift.after_s(times_s[-1], 1))
        first, ended_s = np.array(times_s[:_POLLS_TIMED]), times_s[_POLLS_TIMED - 1]
        start = np.searchsorted(times_s, ended_s + random.uniform(least_s, most_s))
        # A question begins with the poll after its pause, so the span is a second longer.
        count = random.poisson(rate * (most_s - least_s + 1))
        starts_s = ended_s + random.uniform(least_s, most_s + 1, (count, 1))
        periods_s = 1 + random.uniform(-0.5, 0.5, (count, 1)) / STRETCH_POLLS
        seen = np.vstack([first, times_s[start:][:_POLLS_TIMED], starts_s + periods_s * polls])
        seen += random.exponential(jitter_s, seen.shape)
        by_time += 1 / (1 + count)
        by_beat += _nearest_beat(seen) == 0
    return by_time / trials, by_beat / trials


def _nearest_beat(seen) -> int:
    """Of the other rows, the one whose polls, carried back, best meet the first's, carried on."""
    periods_s, starts_s = np.polyfit(np.arange(_POLLS_TIMED), seen.T, 1)
    midway_s = (seen[0, -1] + seen[1:, 0]) / 2
    apart = (midway_s - starts_s[0]) / periods_s[0] - (midway_s - starts_s[1:]) / periods_s[1:]
    paces = (periods_s[1:] - periods_s[0]) * _POLLS_TIMED / 4
    return int(np.hypot(apart - apart.round(), paces).argmin())


def main() -> None:
    print("rule,questions a second,jitter ms,mean pause s,by time,by beat")  # noqa: T201
    for name, span in RULES_TRIED.items():
        for rate in (0.3, 10, 75):
            pause_s = np.mean(span(coarse_size(int(rate * RULES.batch_s))))
            for jitter_ms in (2, 20):
                shares = (f"{it:.3f}" for it in tied(span, rate, jitter_ms / 1000, trials=2000))
                print(f'"{name}"', rate, jitter_ms, f"{pause_s:.1f}", *shares, sep=",")  # noqa: T201


if __name__ == "__main__":
    main()
