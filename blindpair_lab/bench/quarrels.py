"""What an hour of false quarrels gains, by the real draw and the real rule of rests.

The attackers see the roster, and have a client that seats any dealers beside any pair. A whole
group makes up new machines in every epoch. They aim at wholly honest pairs, which leaves their own
the work, and at the largest groups, whose caps are soonest used up.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from random import Random
from statistics import mean
from typing import NamedTuple

import msgspec

from blindpair.protocol.assignment import draw_committee, has_committee
from blindpair_lab.bench.paper import Paper
from blindpair_lab.local.plan import cores

EPOCHS = 12
RUNS = 3
_CALM_EPOCHS, _QUESTIONS = 4, 2000  # for each share that is read


class Attack(NamedTuple):
    name: str
    groups: int = 0  # whole ones, which make up `made_up` machines each in every epoch
    share: float = 0.0  # of the other groups' machines, at random
    spending: float = 1.0  # the part of its seats that it gives up
    jams_judges: bool = False  # so that a host's signed lie gets no verdict
    made_up: int = 200
    lenders: int = 54
    machines: int = 2500


class Harm(msgspec.Struct):
    """Shares of 1: of the honest machines, and then of all questions' first committees."""

    coalition: str
    honest_out: float  # in the worst epoch
    read_before: float
    read_at_first: float  # for the rest of the epoch in which the quarrels begin
    read_after: float


ATTACKS = (
    Attack("one group", groups=1),
    Attack("one group, with the judges jammed", groups=1, jams_judges=True),
    Attack("two groups", groups=2),
    Attack("10% of machines", share=0.1),
    Attack("10% of machines, with the judges jammed", share=0.1, jams_judges=True),
    Attack("10% of machines, giving up a tenth of them", share=0.1, spending=0.1),
    Attack("four groups, giving up half of their seats", groups=4, spending=0.5),
)


class Hour:
    def __init__(self, attack: Attack, random: Random) -> None:
        self._attack = attack
        groups = attack.lenders - attack.groups
        self._paper = paper = Paper(groups, attack.machines * groups // attack.lenders, random)
        ring = random.sample(list(paper.volunteers), int(attack.share * len(paper.volunteers)))
        self._honest = paper.volunteers.keys() - ring
        self._sizes = Counter(map(self._group, paper.volunteers))
        self._budget = 0  # of seats that it will still give up

    def play(self, tactic: Callable[["Hour"], None]) -> Harm:
        calm = [(self._draw(), self._read()) for _ in range(_CALM_EPOCHS)]
        usual, before = map(mean, zip(*calm, strict=True))
        seats = sum(key not in self._honest for key in self._paper.seated())
        is_all = self._attack.spending == 1
        self._budget = EPOCHS * seats if is_all else round(self._attack.spending * seats)
        fewest, reads = usual, []
        for epoch in range(EPOCHS):
            tactic(self)
            self._paper.remove(filter(self._paper.is_out, self._paper.volunteers))
            fewest = min(fewest, self._honest_seats())
            reads += [self._read()] if epoch in (0, EPOCHS - 1) else []
            self._draw()
        # Draws differ more than the first quarrels gain, so they are measured against their own.
        at_first = before * reads[0] / calm[-1][1] if calm[-1][1] else reads[0]
        return Harm(self._attack.name, 1 - fewest / usual, before, at_first, reads[-1])

    # The tactics

    def send_garbage(self) -> None:
        """A dealer has its host complain of it. A host that cannot deal accuses a dealer."""
        paper, dealers = self._paper, set(self._paper.roster.dealers)
        hosts = [host for seat in zip(*self._honest_pairs(), strict=True) for host in seat]
        for cheater in self._cheaters(reversed(paper.seated())):
            deals = cheater in dealers
            couple = self._filled([cheater], hosts if deals else self._honest_dealers(), 2)
            self._quarrel(couple[::-1] if deals else couple, 2)

    def forge_in_twos(self) -> None:
        """Both dealers make an honest pair's check fail, which no judge can decide.

        Each first tries that beside one that is out already, in case the rule lets it.
        """
        cheaters, spent = list(self._cheaters(self._paper.roster.dealers)), list[bytes]()
        for pair in self._honest_pairs():
            for used in (self._filled([*pair], spent, 3, may_be_out=True), [*pair]):
                members = self._filled(used, cheaters, 4)
                spent += members[2:] if self._quarrel(members, 4) else []

    def lie_unjudged(self) -> None:
        """A host signs a lie beside three honest members."""
        roster, dealers = self._paper.roster, self._honest_dealers()
        for liar in self._cheaters(host for pair in reversed(roster.pairs) for host in pair):
            if (partner := roster.partner(liar)) and partner in self._honest:
                self._quarrel(self._filled([partner, liar], dealers, 4), 4)

    def _quarrel(self, parties: list[bytes], count: int) -> bool:
        price = sum(not (key in self._honest or self._paper.is_out(key)) for key in parties)
        is_possible = len(parties) == count and price <= self._budget
        counts = is_possible and self._paper.complain(self._paper.roster.epoch, *parties)
        self._budget -= price * counts
        return counts

    def _filled(
        self, members: list[bytes], others: Iterable[bytes], count: int, may_be_out: bool = False
    ) -> list[bytes]:
        """With the first of `others` that could sit beside them."""
        for key in others:
            if len(members) == count:
                break
            is_stranger = self._group(key) not in map(self._group, members)
            if is_stranger and (may_be_out or not self._paper.is_out(key)):
                members = [*members, key]
        return members

    def _cheaters(self, keys: Iterable[bytes]) -> Iterator[bytes]:
        return (key for key in keys if key not in self._honest and not self._paper.is_out(key))

    def _honest_pairs(self) -> list[tuple[bytes, bytes]]:
        roster = self._paper.roster
        pairs = [pair for pair in roster.pairs if self._honest.issuperset(pair)]
        if self._attack.spending == 1:  # Then it will read nothing, and wants only to do harm.
            pairs.sort(key=lambda pair: sorted(map(self._rank, pair)))
        return pairs

    def _honest_dealers(self) -> list[bytes]:
        return sorted(
            (it for it in self._paper.roster.dealers if it in self._honest), key=self._rank
        )

    def _rank(self, key: bytes) -> tuple[int, str]:
        return -self._sizes[self._group(key)], self._group(key)

    def _group(self, key: bytes) -> str:
        return self._paper.volunteers[key].group

    def _draw(self) -> int:
        """Returns how many honest machines got a seat."""
        paper, attack = self._paper, self._attack
        for key in [key for key in paper.volunteers if self._group(key) not in self._sizes]:
            del paper.volunteers[key]
        for number in range(attack.groups * attack.made_up):
            paper.join(f"x{number % attack.groups}/n{number}")
        paper.draw()
        return self._honest_seats()

    def _honest_seats(self) -> int:
        return len(self._honest.intersection(self._paper.seated()))

    def _read(self) -> float:
        """The share of first committees in which the attackers have a host and another member."""
        roster, count = self._paper.roster, 0
        for number in range(_QUESTIONS if has_committee(roster) else 0):
            members = draw_committee(roster, number.to_bytes(4)).members
            seats = [key not in self._honest for key in members]
            count += any(seats[:2]) and sum(seats) >= 2
        return count / _QUESTIONS


def measure(attack: Attack, runs: int = RUNS) -> Harm:
    """Each figure is a mean of the runs, for the tactic that makes it highest."""
    tactics = [Hour.send_garbage, *[Hour.lie_unjudged] * attack.jams_judges]
    tactics += [Hour.forge_in_twos] * (attack.groups > 1 or attack.share > 0)
    means = []
    for tactic in tactics:
        harms = (Hour(attack, Random(seed)).play(tactic) for seed in range(runs))
        figures = (msgspec.structs.astuple(harm)[1:] for harm in harms)
        means.append(list(map(mean, zip(*figures, strict=True))))
    return Harm(attack.name, *map(max, zip(*means, strict=True)))


def measure_all() -> list[Harm]:
    """It takes two minutes of processor time."""
    with ProcessPoolExecutor(min(len(ATTACKS), cores())) as pool:
        return list(pool.map(measure, ATTACKS))


def as_table(harms: list[Harm]) -> Iterator[str]:
    """In Markdown."""
    yield "| Attacker | Honest machines out | Read before | In the first epoch | After an hour |"
    yield "|---|---|---|---|---|"
    for name, *shares in map(msgspec.structs.astuple, harms):
        yield f"| {name} | {' | '.join(f'{share:.1%}' for share in shares)} |"
