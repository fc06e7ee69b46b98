"""Who is kept out without a verdict. There is no I/O here.

"B sent garbage" and "A lies that B did" look alike to everyone else. So a *quarrel* suspends all
its parties, of whom at least one has cheated. It is either of these:

    a complaint of deliberate misconduct             its maker and the accused
    a conflict, if no host is convicted in time      the committee

A quarrel is void if whoever cheated may be out already, so a cheater takes others with it only
once. A conflict takes one host or both dealers, so one dealer that is out does not void it.
A group makes up machines for nothing, so one that has too many out loses all of them.

A stall may be bad luck, and is no quarrel. To suspend for stalls takes several groups' word.
"""

import enum
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence, Set
from statistics import median_low
from typing import Annotated, NamedTuple

import msgspec
from msgspec.structs import replace

from blindpair.base.codec import Message
from blindpair.protocol.config import Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.notices import Complaint
from blindpair.protocol.roster import Machine

VERDICT_DUE_S = 20.0  # time for a second judge, and still for the roster to change within 30 s
FEWEST_TO_SUSPEND_A_GROUP = 4

POINTS_TO_SUSPEND = 6
PARTNER_POINTS = 2
"""Three partners suspend a host, since only the registries' draw can make a machine a partner.

It takes six hosts to suspend a dealer, since a dishonest client can seat any dealer beside them.
"""

DEALERS_PER_ACCUSER = 2
"""A host's stalls count against this many dealers, and part it from as many in an epoch.

Otherwise six colluders could suspend one after another, and one could choose who deals for it.
"""

INCIDENTS_TO_SUSPEND = 3
_INCIDENT_S = 5  # one frozen moment stalls a dealer with many hosts, and that is not yet a habit


class Cause(enum.Enum):
    QUARREL = "quarrel"
    GROUP = "group"  # too many of its group's machines are out
    STALLS = "stalls"  # not held against its group
    VERDICT = "verdict"  # no suspension, but it counts against its group for as long


class Suspension(Message):
    machine: Machine
    cause: Cause
    until_s: float
    # Those of its conflict: a verdict on either frees it.
    hosts: Annotated[tuple[bytes, ...], msgspec.Meta(max_length=2)] = ()


class OpenConflict(Message):
    members: tuple[Machine, ...]  # hosts first
    due_s: float


class Record(Message):
    """What outlasts a restart."""

    suspensions: tuple[Suspension, ...]
    conflicts: tuple[OpenConflict, ...]
    taken: frozenset[bytes]


class Suspensions:
    """Its times are the registry's own, since a complaint's date is its maker's word."""

    def __init__(self, directory: Directory) -> None:
        self.directory, self.now_s = directory, 0.0
        self._held: dict[bytes, Suspension] = {}
        self._conflicts: dict[frozenset[bytes], OpenConflict] = {}  # by members, oldest first
        self._taken: set[bytes] = set()  # complaints, so that one that was void stays so
        self._groups: set[str] = set()  # those that are out as a whole

    def holds(self, machine: Machine) -> bool:
        return machine.key in self._held or machine.group in self._groups

    def operators(self) -> Counter[str]:
        """How many each has suspended. A verdict has its own bar, which a pardon can lift."""
        held = self._held.values()
        return Counter(each.machine.operator for each in held if each.cause is not Cause.VERDICT)

    def note_conflict(self, members: Sequence[Machine]) -> None:
        conflict = OpenConflict(tuple(members), self.now_s + VERDICT_DUE_S)
        self._conflicts.setdefault(frozenset(member.key for member in members), conflict)

    def tick(
        self, now_s: float, volunteers: Sequence[Machine], is_present: Callable[[bytes], bool]
    ) -> dict[bytes, Cause]:
        """`volunteers` are those that have joined. Returns those that are newly suspended."""
        self.now_s, groups = now_s, self._groups
        self._release()
        before = set(self._held)
        self._count_verdicts()
        self._weigh_groups(volunteers)
        for parties, hosts in self._new_quarrels():
            suspects = [parties[:1], parties[1:2], *([parties[2:]] if hosts else [])]
            if not any(all(map(self._is_out, culprits)) for culprits in suspects):
                for party in (each for each in parties if not self._is_out(each)):
                    self._hold(party, Cause.QUARREL, hosts)
                self._weigh_groups(volunteers)
        for key in sorted(stallers(self.directory, is_present, self._held.keys())):
            if machine := self.directory.machine(key):
                self._hold(machine, Cause.STALLS)
        fallen = self._groups - groups
        causes = {each.key: Cause.GROUP for each in volunteers if each.group in fallen}
        causes |= {key: each.cause for key, each in self._held.items() if key not in before}
        return {key: cause for key, cause in causes.items() if cause is not Cause.VERDICT}

    def record(self) -> Record:
        held, conflicts = self._held.values(), self._conflicts.values()
        return Record(tuple(held), tuple(conflicts), frozenset(self._taken))

    def restore(self, record: Record, now_s: float) -> None:
        """`now_s` is the present by the record's clock. Ours starts again from zero."""
        longest_s = self.directory.config.rules.suspension_s  # the wall clock may have gone back
        for each in record.suspensions:
            left_s = min(each.until_s - now_s, longest_s)
            self._held[each.machine.key] = replace(each, until_s=left_s)
        for conflict in record.conflicts:
            self.note_conflict(conflict.members)
        self._taken = set(record.taken)

    def adopt(self, suspension: Suspension) -> None:
        """One that other registries hold. It never shortens ours."""
        ours = self._held.get(key := suspension.machine.key)
        if suspension.until_s > (ours.until_s if ours else self.now_s):
            self._held[key] = replace(ours or suspension, until_s=suspension.until_s)

    def _is_out(self, machine: Machine) -> bool:
        return self.holds(machine) or self.directory.verdict_on(machine) is not None

    def _hold(self, machine: Machine, cause: Cause, hosts: tuple[bytes, ...] = ()) -> None:
        until_s = self.now_s + self.directory.config.rules.suspension_s
        self._held[machine.key] = Suspension(machine, cause, until_s, hosts)

    def _release(self) -> None:
        verdicts = self.directory.verdicts.keys()
        self._held = {
            key: each
            for key, each in self._held.items()
            if each.until_s > self.now_s and verdicts.isdisjoint(each.hosts)
        }

    def _count_verdicts(self) -> None:
        """A convict that is still on a roster was convicted lately."""
        for key in self.directory.verdicts:
            is_counted = key in self._held and self._held[key].cause is Cause.VERDICT
            if not is_counted and (machine := self.directory.machine(key)):
                self._hold(machine, Cause.VERDICT)

    def _weigh_groups(self, volunteers: Sequence[Machine]) -> None:
        """A group may have as many out as a middling group has machines, which it cannot alter."""
        held = [each.machine for each in self._held.values() if each.cause is not Cause.STALLS]
        out, self._groups = Counter(machine.group for machine in held), set()
        if max(out.values(), default=0) >= FEWEST_TO_SUSPEND_A_GROUP:
            # Just after our start few have joined, and every group would seem small.
            listed = self.directory.newest.listed(Role.VOLUNTEER) if self.directory.rosters else ()
            sizes = Counter({m.key: m.group for m in (*listed, *volunteers, *held)}.values())
            most = max(FEWEST_TO_SUSPEND_A_GROUP, median_low(sizes.values()))
            self._groups = {group for group, count in out.items() if count >= most}

    def _new_quarrels(self) -> Iterator[tuple[Sequence[Machine], tuple[bytes, ...]]]:
        """Each one's parties, and its hosts if it is a conflict."""
        if not self.directory.rosters:
            return  # We have just started, and know nobody.
        complaints = (c for c in self.directory.complaints.values() if c.accusation.is_deliberate)
        deliberate = {complaint.name: complaint.accusation for complaint in complaints}
        for name, accusation in deliberate.items():
            if name not in self._taken:
                found = map(self.directory.machine, (accusation.accuser, accusation.accused))
                if len(parties := [machine for machine in found if machine]) == 2:
                    yield parties, ()
        self._taken = set(deliberate)
        for keys, conflict in list(self._conflicts.items()):
            if conflict.due_s <= self.now_s:
                del self._conflicts[keys]
                yield conflict.members, tuple(host.key for host in conflict.members[:2])


def separated(directory: Directory, epoch: int | None = None) -> set[frozenset[bytes]]:
    """Couples that may not serve together. A stall parts them only in its own `epoch`."""
    couples, stalls = set(), Counter[bytes]()  # of dealers, by accuser
    for complaint in directory.complaints.values():
        accusation = complaint.accusation
        if accusation.is_deliberate or (accusation.epoch == epoch and accusation.is_partner):
            couples.add(accusation.couple)
        elif accusation.epoch == epoch and stalls[accusation.accuser] < DEALERS_PER_ACCUSER:
            stalls[accusation.accuser] += 1
            couples.add(accusation.couple)
    return couples


def stallers(
    directory: Directory, is_present: Callable[[bytes], bool], already: Set[bytes] = frozenset()
) -> set[bytes]:
    """Who is to join those `already` out. Take the worst, discount its own complaints, repeat.

    Forgiven from the start are a stall of a convict's, and one with a machine that is now gone.
    """
    complaints = [
        complaint
        for complaint in directory.complaints.values()
        if not (accusation := complaint.accusation).is_deliberate
        and accusation.accused not in directory.verdicts
        and all(map(is_present, accusation.couple))
    ]
    complaints.sort(key=lambda each: each.accusation.at_s)
    records: dict[bytes, list[_Mark]] = defaultdict(list)
    for key, mark in _marks(complaints):
        if key not in already and mark.accuser not in already:
            records[key].append(mark)
    out: set[bytes] = set()
    while offenders := [key for key, marks in records.items() if _is_offender(marks)]:
        worst = max(offenders, key=lambda key: (_points(records[key]), key))
        out.add(worst)
        del records[worst]
        for key, marks in records.items():
            records[key] = [mark for mark in marks if mark.accuser != worst]
    return out


class _Mark(NamedTuple):
    """A stall, as it counts against the accused."""

    accuser: bytes
    group: str  # the accuser's: keys and operators' names cost nothing, so only groups are counted
    points: int
    at_s: int


def _marks(complaints: list[Complaint]) -> Iterator[tuple[bytes, _Mark]]:
    """None counts against its maker, or a starved host would suspend itself."""
    dealers_accused: Counter[bytes] = Counter()
    for complaint in complaints:
        accusation, group = complaint.accusation, complaint.accuser.enrolment.machine.group
        accuser, accused, at_s = accusation.accuser, accusation.accused, accusation.at_s
        if accusation.is_partner:
            yield accused, _Mark(accuser, group, PARTNER_POINTS, at_s)
        elif dealers_accused[accuser] < DEALERS_PER_ACCUSER:
            dealers_accused[accuser] += 1
            yield accused, _Mark(accuser, group, 1, at_s)


def _is_offender(marks: list[_Mark]) -> bool:
    return _points(marks) >= POINTS_TO_SUSPEND and _incidents(marks) >= INCIDENTS_TO_SUSPEND


def _points(marks: list[_Mark]) -> int:
    """Each group counts once, by its weightiest complaint."""
    return sum({mark.group: mark.points for mark in sorted(marks, key=lambda m: m.points)}.values())


def _incidents(marks: list[_Mark]) -> int:
    starts_s: list[int] = []
    for at_s in sorted(mark.at_s for mark in marks):
        if not starts_s or at_s - starts_s[-1] >= _INCIDENT_S:
            starts_s.append(at_s)
    return len(starts_s)
