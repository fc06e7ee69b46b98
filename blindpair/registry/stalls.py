"""What follows from a host's word that a member sent nothing. There is no I/O here.

A stall may be bad luck, so it is not taken for cheating, and nothing follows from it beyond its own
epoch. It parts the two. A machine that keeps stalling is taken for crashed, and sits the epoch out.
But luck does not keep choosing the one moment at which silence hides a lie.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Set
from typing import NamedTuple

from blindpair.protocol.directory import Directory
from blindpair.protocol.notices import Complaint

POINTS_TO_REST = 6
PARTNER_POINTS = 2
"""Three partners rest a host, since only the registries' draw can make a machine a partner.

It takes six hosts to rest a dealer, since a dishonest client can seat any dealer beside them.
"""

DEALERS_PER_ACCUSER = 2
"""A host's stalls count against this many dealers, and part it from as many in an epoch.

Otherwise six colluders could rest one after another, and one could choose who deals for it.
"""

INCIDENTS_TO_REST = 3
_INCIDENT_S = 5  # one frozen moment stalls a dealer with many hosts, and that is not yet a habit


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


def withholdings(directory: Directory) -> Iterator[Complaint]:
    """The stalls that count as deliberate: those with which withheld openings reach six points."""
    groups: dict[bytes, set[str]] = defaultdict(set)  # of the accusers, by the accused
    complaints = directory.complaints.values()
    withheld = (c for c in complaints if c.accusation.is_withheld and c.accusation.is_partner)
    for complaint in sorted(withheld, key=lambda each: (each.accusation.at_s, each.name)):
        accusers = groups[complaint.accusation.accused]
        accusers.add(complaint.accuser.enrolment.machine.group)
        if PARTNER_POINTS * len(accusers) >= POINTS_TO_REST:
            yield complaint


def resting(
    directory: Directory, epoch: int, is_present: Callable[[bytes], bool], already: Set[bytes]
) -> set[bytes]:
    """Those who make a habit of stalling, and have done so again in `epoch`."""
    accusations = (complaint.accusation for complaint in directory.complaints.values())
    accused = {each.accused for each in accusations if each.epoch == epoch}
    return accused and accused & stallers(directory, is_present, already)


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
    """None counts against its maker, or a starved host would rest itself."""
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
    return _points(marks) >= POINTS_TO_REST and _incidents(marks) >= INCIDENTS_TO_REST


def _points(marks: list[_Mark]) -> int:
    """Each group counts once, by its weightiest complaint."""
    return sum({mark.group: mark.points for mark in sorted(marks, key=lambda m: m.points)}.values())


def _incidents(marks: list[_Mark]) -> int:
    starts_s: list[int] = []
    for at_s in sorted(mark.at_s for mark in marks):
        if not starts_s or at_s - starts_s[-1] >= _INCIDENT_S:
            starts_s.append(at_s)
    return len(starts_s)
