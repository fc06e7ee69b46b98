"""What an hour of false quarrels gains, by the real draw and the real rule of suspensions.

The registries agree. Each attacker that is drawn beside an honest host causes a conflict that
nobody judges, with dealers of the largest groups. A scattered one adds a false complaint.
"""

from collections import Counter
from collections.abc import Iterator, Sequence
from random import Random
from statistics import mean
from typing import NamedTuple, cast

from blindpair.ops.odds import signed_roster
from blindpair.protocol.assignment import MEMBERS, draw_committee, has_committee
from blindpair.protocol.config import Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.enrolment import Enrolment
from blindpair.protocol.notices import Accusation, Attestation, Complaint
from blindpair.protocol.roster import Machine, Roster
from blindpair.registry.suspension import VERDICT_DUE_S, Suspensions

EPOCHS = 12
RUNS = 3
_DRAWS, _QUESTIONS = 4, 1000  # for each share


class Attack(NamedTuple):
    name: str
    groups: int = 0  # whole ones, which make up `made_up` machines each in every epoch
    allowance: float = 1.0  # the part of it that those spend
    share: float = 0.0  # of the other groups' machines, at random
    spending: float = 1.0  # the part of those that quarrel
    made_up: int = 200
    lenders: int = 60
    size: int = 40  # of a group, on average


class Harm(NamedTuple):
    honest_out: float
    read_before: float
    read_after: float


ATTACKS = (
    Attack("One group", groups=1),
    Attack("Two groups", groups=2),
    Attack("A tenth of the machines, spending half of them", share=0.1, spending=0.5),
    Attack("The same, spending all", share=0.1),
    Attack("Four groups, spending half of their allowance", groups=4, allowance=0.5),
    Attack("Four groups that spend nothing, and 3% who spend all", 4, 0, share=0.03),
    Attack("The same, with 40 machines a group", 4, 0, share=0.03, made_up=40),
)


class Hour:
    def __init__(self, attack: Attack, random: Random) -> None:
        self._attack, self._random = attack, random
        names = (f"g{number}" for number in range(attack.lenders - attack.groups))
        sizes = {name: max(2, round(attack.size * self._spread())) for name in names}
        self._usual = [self._machine(f"{g}/v{n // 3}") for g in sizes for n in range(sizes[g])]
        self._judges = [self._machine(f"court{number}", Role.JUDGE) for number in range(9)]
        ring = random.sample(self._usual, int(attack.share * len(self._usual)))
        self._ring, self._spenders = set(ring), set(ring[: int(attack.spending * len(ring))])
        self._volunteers = self._usual + self._made_up(0)
        self._directory = Directory(self._draw({}).config)
        self._suspensions = Suspensions(self._directory)

    def play(self) -> Harm:
        before = self._read()
        for epoch in range(EPOCHS):
            self._quarrel(self._draw(self._suspensions.spent, self._serving()))
            self._volunteers = self._usual + self._made_up(epoch + 1)
        honest = [each for each in self._usual if each not in self._ring]
        return Harm(mean(map(self._suspensions.holds, honest)), before, self._read())

    def _quarrel(self, roster: Roster) -> None:
        self._directory.rosters = {roster.epoch: roster}
        suspensions, sizes = self._suspensions, Counter(each.group for each in self._usual)
        dealers = [roster[key] for key in roster.dealers if not self._colludes(roster[key])]
        dealers.sort(key=lambda each: (-sizes[each.group], each.group))
        for pair in roster.pairs:
            honest, liar = sorted((roster[key] for key in pair), key=self._colludes)
            if self._colludes(honest) or not self._may_spend(liar) or suspensions.holds(liar):
                continue
            members = self._with_victims([liar, honest], dealers, MEMBERS)
            if len(members) == MEMBERS:
                suspensions.now_s = 0  # The whole hour passes at once, so that nothing lapses.
                suspensions.note_conflict(members, self._random.randbytes(32))
                suspensions.tick(VERDICT_DUE_S, self._volunteers)
            if liar in self._ring and len(couple := self._with_victims([liar], dealers, 2)) == 2:
                self._complain(roster.epoch, *couple)

    def _complain(self, epoch: int, liar: Machine, victim: Machine) -> None:
        """Unsigned, since the rule itself checks no signature."""
        word = Attestation(cast(Enrolment, None), self._random.randbytes(64))
        complaint = Complaint(Accusation(epoch, 0, liar.key, victim.key, False, True), word)
        self._directory.complaints = {(epoch, liar.key, victim.key, True): complaint}
        self._suspensions.tick(VERDICT_DUE_S, self._volunteers)

    def _with_victims(
        self, members: list[Machine], dealers: list[Machine], count: int
    ) -> list[Machine]:
        for each in dealers:
            is_stranger = all(each.group != member.group for member in members)
            if len(members) < count and is_stranger and not self._suspensions.holds(each):
                members.append(each)
        return members

    def _may_spend(self, machine: Machine) -> bool:
        if machine.group.startswith("x"):
            return self._suspensions.spent.get(machine.group, 0) < 100 * self._attack.allowance
        return machine in self._spenders

    def _colludes(self, machine: Machine) -> bool:
        return machine.group.startswith("x") or machine in self._ring

    def _read(self) -> float:
        """The share of first committees in which the attackers have a host and another member."""
        count = 0
        for _ in range(_DRAWS):
            roster = self._draw(self._suspensions.spent, self._serving())
            for number in range(_QUESTIONS if has_committee(roster) else 0):
                members = draw_committee(roster, number.to_bytes(4)).members
                seats = [self._colludes(roster[key]) for key in members]
                count += any(seats[:2]) and sum(seats) >= 2
        return count / (_DRAWS * _QUESTIONS)

    def _serving(self) -> list[Machine]:
        return [each for each in self._volunteers if not self._suspensions.holds(each)]

    def _draw(self, spent: dict[str, int], volunteers: Sequence[Machine] = ()) -> Roster:
        return signed_roster((*volunteers, *self._judges), self._random.randbytes(32), spent)

    def _made_up(self, epoch: int) -> list[Machine]:
        groups, numbers = range(self._attack.groups), range(self._attack.made_up)
        return [self._machine(f"x{group}/e{epoch}n{n}") for group in groups for n in numbers]

    def _machine(self, operator: str, role: Role = Role.VOLUNTEER) -> Machine:
        return Machine(self._random.randbytes(32), bytes(32), operator, role, "x:1", capacity=10)

    def _spread(self) -> float:
        return self._random.lognormvariate(-0.125, 0.5)  # whose mean is 1


def table() -> Iterator[str]:
    """In Markdown. Each figure is the mean of `RUNS`."""
    yield "| Attacker | Honest machines out | Questions read, before and after |"
    yield "|---|---|---|"
    for attack in ATTACKS:
        harms = [Hour(attack, Random(seed)).play() for seed in range(RUNS)]
        out, before, after = map(mean, zip(*harms, strict=True))
        yield f"| {attack.name} | {out:.0%} | {before:.1%}, {after:.1%} |"
