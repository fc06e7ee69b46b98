"""Cures for pairs that wear away, in a model: `python -m blindpair.lab.bench.wear`.

Machines are numbers, of which the lowest collude. Operators, regions and caps are left out.
"""

import itertools
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from random import Random
from statistics import fmean

MACHINES, COLLUDERS = 2500, 75
LOSSES_PER_S = 0.64  # which takes 1,150 pairs to 987 in 300 s, as in the run at the target
STEP_S, LEAST_AGE_S, MEND_EVERY_S, RUN_S = 5, 15, 60, 150_000
_GOOD_DRAW = 1.5  # times the usual number of colluders' pairs

Pair = tuple[int, int]


@dataclass(frozen=True)
class Cure:
    name: str
    epoch_s: int = 300
    has_reserve: bool = False
    idle_share: float = 0.25  # that brings a new epoch
    mends: str = ""  # "all" idle pairs, or only those of the "evicted"


CURES = (
    Cure("None"),
    Cure("A new epoch at 4% idle", idle_share=0.04),
    Cure("Epochs of 100 s", epoch_s=100),
    Cure("Mend every idle pair", mends="all"),
    Cure("Mend after evictions only", mends="evicted"),
    Cure("A reserve", has_reserve=True),
    Cure("A reserve, and epochs of 240 s", epoch_s=240, has_reserve=True),
)


class Network:
    def __init__(self, cure: Cure, max_pairs: int, steers: bool) -> None:
        self.cure, self.max_pairs, self.steers, self.random = cure, max_pairs, steers, Random(0)
        self.listings = 0
        self._draw()

    def step(self) -> list[Pair]:
        self.age_s += STEP_S
        losses = sum(self.random.random() < LOSSES_PER_S for _ in range(STEP_S))
        self._evict(set(self.random.sample(range(COLLUDERS, MACHINES), losses)))
        is_worn = len(self.whole) <= (1 - self.cure.idle_share) * self.drawn
        if self.age_s >= self.cure.epoch_s or (is_worn and self.age_s >= LEAST_AGE_S):
            self._draw()
        elif self.cure.mends and self.age_s % MEND_EVERY_S == 0:
            self._mend()
        return self.whole[: self.max_pairs]

    def _draw(self) -> None:
        self.single, self.age_s = self.random.sample(range(MACHINES), MACHINES), 0
        self.whole = self._pair(self.max_pairs + self.cure.has_reserve * self.max_pairs // 3)
        self.drawn = len(self.whole)
        self.listings += 1
        usual = self.drawn * (COLLUDERS / MACHINES) ** 2
        can_force = len(self._mixed()) >= self.cure.idle_share * self.drawn
        is_poor = sum(max(pair) < COLLUDERS for pair in self.whole) < _GOOD_DRAW * usual
        if self.steers and is_poor and (can_force or self.cure.has_reserve):
            self._break(self._mixed())

    def _mend(self) -> None:
        if self.steers and self.cure.mends == "all":
            self.single += itertools.chain(*self._break(self._mixed()))
        self.random.shuffle(self.single)
        self.whole += self._pair(self.max_pairs - len(self.whole))
        self.listings += 1

    def _evict(self, lost: set[int]) -> None:
        broken = self._break([pair for pair in self.whole if not lost.isdisjoint(pair)])
        self.single = [each for each in itertools.chain(self.single, *broken) if each not in lost]

    def _pair(self, count: int) -> list[Pair]:
        hosts, self.single = self.single[: 2 * count], self.single[2 * count :]
        return list(zip(hosts[::2], hosts[1::2], strict=False))

    def _mixed(self) -> list[Pair]:
        return [pair for pair in self.whole if min(pair) < COLLUDERS <= max(pair)]

    def _break(self, pairs: list[Pair]) -> list[Pair]:
        for pair in pairs:
            self.whole.remove(pair)
        return pairs


def _row(cure: Cure, max_pairs: int) -> str:
    calm, steered = (Network(cure, max_pairs, steers) for steers in (False, True))
    counts = sorted(len(calm.step()) for _ in range(RUN_S // STEP_S))
    seen = (steered.step() for _ in range(RUN_S // STEP_S))
    shares = [
        [sum(f(p) < COLLUDERS for p in pairs) / len(pairs) for f in (min, max)] for pairs in seen
    ]
    any_host, both = map(fmean, zip(*shares, strict=True))
    reads = both + (any_host - both) * (1 - (1 - COLLUDERS / MACHINES) ** 2)
    listings = 300 * calm.listings / RUN_S
    figures = f"{fmean(counts):.0f} | {counts[len(counts) // 100]} | {listings:.1f}"
    return f"| {cure.name} | {max_pairs} | {figures} | {both:.3%} | {reads:.2%} |\n"


def table(sizes: list[int]) -> Iterator[str]:
    yield "| Cure | Wanted | At work | Worst 1% | Listings | Both hosts collude | Reads |\n"
    yield from (_row(cure, size) for size in sizes for cure in CURES)


if __name__ == "__main__":
    sys.stdout.writelines(table([int(each) for each in sys.argv[1:]]))
