"""What follows from complaints: couples are separated, and repeat offenders are suspended.

A complaint is one host's word, and proves nothing. Separation needs no proof, since any machine can
refuse to work with another anyway. Suspension does, so it takes the word of several groups.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Set
from typing import NamedTuple

from blindpair.protocol.directory import Directory
from blindpair.protocol.notices import Complaint

POINTS_TO_SUSPEND = 6
PARTNER_POINTS = 2
"""Three partners suspend a host, since only the registries' draw can make a machine a partner.

It takes six hosts to suspend a dealer, since a dishonest client can seat any dealer beside them.
"""

DEALERS_PER_ACCUSER = 2
"""A host's word counts against this many dealers, or six colluders could suspend one after another.
"""

INCIDENTS_TO_SUSPEND = 3
_INCIDENT_S = 5  # one frozen moment stalls a dealer with many hosts, and that is not yet a habit


def separated(directory: Directory, epoch: int | None = None) -> set[frozenset[bytes]]:
    """A stall may be bad luck, so it separates a couple only in its own `epoch`."""
    accusations = (complaint.accusation for complaint in directory.complaints.values())
    return {each.couple for each in accusations if each.is_deliberate or each.epoch == epoch}


def suspended(
    directory: Directory, is_present: Callable[[bytes], bool], already: Set[bytes] = frozenset()
) -> set[bytes]:
    """Who is to join those `already` suspended. Take the worst, forgive its quarrels, repeat.

    Forgiven from the start are a complaint against a convict, and a stall with one now gone.
    """
    complaints = [
        complaint
        for complaint in directory.complaints.values()
        if (accusation := complaint.accusation).accused not in directory.verdicts
        and (accusation.is_deliberate or all(map(is_present, accusation.couple)))
    ]
    # A host's word against dealers is rationed, so it goes to cheaters before stallers.
    complaints.sort(key=lambda each: (not each.accusation.is_deliberate, each.accusation.at_s))
    records: dict[bytes, list[_Mark]] = defaultdict(list)
    for key, mark in _marks(directory, complaints):
        if key not in already and mark.other not in already:
            records[key].append(mark)
    out: set[bytes] = set()
    while offenders := [key for key, marks in records.items() if _is_offender(marks)]:
        worst = max(offenders, key=lambda key: (_points(records[key]), key))
        out.add(worst)
        for other in {mark.other for mark in records.pop(worst)} & records.keys():
            records[other] = [mark for mark in records[other] if mark.other != worst]
    return out


class _Mark(NamedTuple):
    """One side of a complaint, as it counts against one machine."""

    other: bytes
    group: str  # of the other machine
    points: int
    at_s: int


def _marks(directory: Directory, complaints: list[Complaint]) -> Iterator[tuple[bytes, _Mark]]:
    """A complaint also counts against its maker, so that a habitual accuser suspends itself."""
    dealers_accused: Counter[bytes] = Counter()
    for complaint in complaints:
        accusation = complaint.accusation
        accuser, accused, at_s = accusation.accuser, accusation.accused, accusation.at_s
        # Keys and operators' names cost nothing, so only groups are counted.
        group, listed = complaint.accuser.enrolment.machine.group, directory.machine(accused)
        yield accuser, _Mark(accused, listed.group if listed else "", 1, at_s)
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
