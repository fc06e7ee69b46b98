"""Who is kept out without a verdict. There is no I/O here.

"B sent garbage" and "A lies that B did" look alike to everyone else. So a *quarrel* suspends all
its parties, of whom at least one has cheated. It is either of these:

    a complaint of deliberate misconduct         its maker or the accused has cheated
    a conflict that no verdict accounts for      one of the hosts has, or both dealers

A machine that is out must not go on taking others with it. Nor may it shield whoever cheats it. So
each has a limited say: two quarrels, in different parts. A quarrel is void only if whoever cheated
may have had its say. A conflict is weighed as it comes, since it opens a view unless it is void.

A group makes up machines for nothing, so it has an allowance of quarrels and evictions. It loses
seats in the draw as it spends that, and all its machines once nothing is left.
"""

import enum
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence, Set
from statistics import median_low
from typing import Annotated

import msgspec
from msgspec.structs import replace

from blindpair.base.codec import Bytes32, Message
from blindpair.protocol.config import Role, group_of
from blindpair.protocol.directory import Directory
from blindpair.protocol.roster import Machine, Removal
from blindpair.registry.stalls import withholdings

VERDICT_DUE_S = 20.0  # time for a second judge, and still for the roster to change within 30 s
QUARRELS_PER_MACHINE = 2
LEAST_ALLOWANCE = 4
MOST_CASES = 64  # of one host, which verdicts can account for


class Cause(enum.Enum):
    QUARREL = "quarrel"
    OPERATOR = "operator"  # its operator has spent all but the last of the group's allowance
    GROUP = "group"  # its group has spent its allowance
    VERDICT = "verdict"  # no suspension, but it counts against its group for as long


class Part(enum.Enum):
    """What a machine was in a quarrel."""

    ACCUSER = "accuser"
    ACCUSED = "accused"
    HOST = "host"
    DEALER = "dealer"


_PARTS_IN_A_CONFLICT = (Part.HOST, Part.HOST, Part.DEALER, Part.DEALER)


class Case(Message):
    """A verdict accounts for a conflict if it is on one of its hosts, and for that very attempt."""

    manifest: Bytes32
    hosts: tuple[Bytes32, Bytes32]


class Suspension(Message):
    machine: Machine
    cause: Cause
    until_s: float
    parts: Annotated[tuple[Part, ...], msgspec.Meta(max_length=len(Part))] = ()
    # If verdicts in all of these would free it.
    cases: Annotated[tuple[Case, ...], msgspec.Meta(max_length=MOST_CASES)] = ()
    is_signed: bool = False  # by a majority, in a roster or in votes, so it is not our own mistake


class OpenConflict(Message):
    case: Case
    members: tuple[Machine, ...]  # hosts first
    due_s: float
    parties: tuple[Machine, ...] = ()  # who will answer for it; nobody while it may be void


class Record(Message):
    """What outlasts a restart."""

    suspensions: tuple[Suspension, ...]
    conflicts: tuple[OpenConflict, ...]
    taken: frozenset[bytes]
    allowance: int


class Suspensions:
    """Its times are the registry's own, since a complaint's date is its maker's word."""

    def __init__(self, directory: Directory, since_tick_s: Callable[[], float] = float) -> None:
        self.directory, self.now_s, self._since_tick_s = directory, 0.0, since_tick_s
        self.spent: dict[str, int] = {}  # of each group's allowance, in percent
        self._allowance = LEAST_ALLOWANCE
        self._has_heard_all = False
        self._held: dict[bytes, Suspension] = {}
        self._conflicts: dict[bytes, OpenConflict] = {}  # by manifest, oldest first
        self._taken: set[bytes] = set()  # complaints, so that one that was void stays so
        self._operators: set[str] = set()  # those that are out as a whole
        # What the open conflicts will use up, unless verdicts come.
        self._pledged: dict[bytes, set[Part]] = defaultdict(set)
        self._pledged_pairs: set[tuple[Machine, ...]] = set()

    def holds(self, machine: Machine) -> bool:
        return machine.key in self._held or self._fall_of(machine) is not None

    def keys(self) -> Set[bytes]:
        """Those that are held on their own account."""
        return self._held.keys()

    def signed(self) -> tuple[bytes, ...]:
        """Those of them whom a majority has suspended."""
        return tuple(sorted(key for key, each in self._held.items() if each.is_signed))

    def operators(self) -> Counter[str]:
        """How many each has suspended. A verdict has its own bar, which a pardon can lift."""
        held = self._held.values()
        return Counter(each.machine.operator for each in held if each.cause is not Cause.VERDICT)

    def note_conflict(self, members: Sequence[Machine], manifest: bytes) -> bool:
        """Whether both hosts will be out unless a verdict accounts for it.

        If not, that may change before it is due, as verdicts come for earlier ones.
        """
        if manifest not in self._conflicts:
            case = Case(manifest, (members[0].key, members[1].key))
            if self._is_decided(case):
                return False
            due_s = self.now_s + self._since_tick_s() + VERDICT_DUE_S
            self._weigh(OpenConflict(case, tuple(members), due_s))
        return bool(self._conflicts[manifest].parties)

    def takes_all(self, manifest: bytes) -> bool:
        """Whether a whole committee must answer for that conflict. Each host has one such say."""
        conflict = self._conflicts.get(manifest)
        return conflict is not None and conflict.parties == conflict.members

    def tick(
        self, now_s: float, volunteers: Sequence[Machine], *, has_heard_all: bool = True
    ) -> dict[bytes, Cause]:
        """`volunteers` are those that have joined. Returns those that are newly suspended."""
        self.now_s, self._has_heard_all = now_s, has_heard_all
        has_any = bool(self._held)
        were_out = {each.key for each in volunteers if has_any and self.holds(each)}
        self._release()
        were_out |= self._held.keys()
        self._count_verdicts()
        if self.directory.rosters or has_heard_all:  # Otherwise we know no group's size.
            self._weigh_groups(volunteers)
        if self.directory.rosters:  # Otherwise we have just started, and know nobody.
            self._settle_conflicts(volunteers)
            self._settle_complaints(volunteers)
            self._note_signed()
        causes = {m.key: fall for m in volunteers if self._held and (fall := self._fall_of(m))}
        causes |= {key: each.cause for key, each in self._held.items()}
        news = causes.keys() - were_out
        return {key: why for key, why in causes.items() if key in news and why is not Cause.VERDICT}

    def record(self) -> Record:
        held, conflicts = self._held.values(), self._conflicts.values()
        return Record(tuple(held), tuple(conflicts), frozenset(self._taken), self._allowance)

    def restore(self, record: Record, now_s: float) -> None:
        """`now_s` is the present by the record's clock. Ours starts again from zero."""
        longest_s = self.directory.config.rules.suspension_s  # the wall clock may have gone back
        for each in record.suspensions:
            left_s = min(each.until_s - now_s, longest_s)
            self._held[each.machine.key] = replace(each, until_s=left_s)
        for conflict in record.conflicts:
            self._open(replace(conflict, due_s=self.now_s + VERDICT_DUE_S))
        self._taken, self._allowance = set(record.taken), record.allowance

    def adopt(self, suspension: Suspension) -> None:
        """One that other registries hold. It never shortens ours."""
        ours = self._held.get(key := suspension.machine.key, suspension)
        if (until_s := max(ours.until_s, suspension.until_s)) > self.now_s:
            parts = tuple(dict.fromkeys((*ours.parts, *suspension.parts)))
            is_signed = ours.is_signed or suspension.is_signed
            self._held[key] = replace(ours, until_s=until_s, parts=parts, is_signed=is_signed)

    def note_majority(self, keys: Set[bytes]) -> None:
        """A majority has suspended them, so those that we hold are not our own mistake."""
        for key in self._held.keys() & keys:
            if not self._held[key].is_signed:
                self._held[key] = replace(self._held[key], is_signed=True)

    def _note_signed(self) -> None:
        """A roster makes us hold nobody: it tells neither until when, nor which verdict frees."""
        for roster in list(self.directory.rosters.values())[-2:]:
            shown = roster.removals.keys() & self._held.keys()
            self.note_majority({key for key in shown if roster.removals[key] is Removal.SUSPENDED})

    def _settle_complaints(self, volunteers: Sequence[Machine]) -> None:
        complaints = (c for c in self.directory.complaints.values() if c.accusation.is_deliberate)
        deliberate = {complaint.name: complaint.accusation for complaint in complaints}
        deliberate |= {each.name: each.accusation for each in withholdings(self.directory)}
        self._taken &= deliberate.keys()
        for name, accusation in deliberate.items():
            if name in self._taken:
                continue
            accuser, accused = map(self.directory.machine, (accusation.accuser, accusation.accused))
            if (
                accuser
                and accused
                and not self._stays_out(accused)
                and self._has_say(accuser, Part.ACCUSER)
            ):
                if not self._has_say(accuser, Part.ACCUSER, self._pledged[accuser.key]):
                    continue  # until the verdicts are in
                self._hold(accuser, Part.ACCUSER)
                self._hold(accused, Part.ACCUSED)
                self._weigh_groups(volunteers)
            self._taken.add(name)

    def _settle_conflicts(self, volunteers: Sequence[Machine]) -> None:
        unsettled = [each for each in self._conflicts.values() if not self._is_decided(each.case)]
        self._conflicts.clear()
        self._pledged.clear()
        self._pledged_pairs.clear()
        for conflict in (each for each in unsettled if each.parties):
            if conflict.due_s > self.now_s:
                self._open(conflict)
            else:
                self._suspend_for(conflict)
                self._weigh_groups(volunteers)
        for conflict in (each for each in unsettled if not each.parties):
            if conflict.due_s > self.now_s:
                self._weigh(conflict)

    def _weigh(self, conflict: OpenConflict) -> None:
        hosts, dealers = conflict.members[:2], conflict.members[2:]
        parties: tuple[Machine, ...] = ()
        if all(self._has_say(each, Part.HOST, self._pledged[each.key]) for each in hosts) and any(
            self._has_say(each, Part.DEALER, self._pledged[each.key]) for each in dealers
        ):
            parties = conflict.members
        elif hosts in self._pledged_pairs or all(map(self._is_out, hosts)):
            parties = hosts  # which takes nobody new
        self._open(replace(conflict, parties=parties))

    def _open(self, conflict: OpenConflict) -> None:
        self._conflicts[conflict.case.manifest] = conflict
        self._pledged_pairs.add(conflict.parties[:2])
        for party, parts in self._parts_in(conflict).items():
            self._pledged[party.key].update(parts)

    def _suspend_for(self, conflict: OpenConflict) -> None:
        for party, parts in self._parts_in(conflict).items():
            self._hold(party, *parts, case=conflict.case)

    def _parts_in(self, conflict: OpenConflict) -> dict[Machine, tuple[Part, ...]]:
        """A convict may have lied again, or its partner may have. Their dealers are spared. So the
        partner takes nobody with it, and keeps its say against the next machine that cheats it."""
        hosts = conflict.parties[:2]
        if any(map(self._is_convict, hosts)):
            return {host: (Part.HOST,) if self._is_convict(host) else () for host in hosts}
        parts = zip(conflict.parties, _PARTS_IN_A_CONFLICT, strict=False)
        return {party: (part,) for party, part in parts}

    def _is_convict(self, machine: Machine) -> bool:
        return machine.key in self.directory.verdicts

    def _is_decided(self, case: Case) -> bool:
        return self.directory.is_accounted_for(case.manifest, case.hosts)

    def _has_say(self, machine: Machine, part: Part, pledged: Set[Part] = frozenset()) -> bool:
        """Whether it may yet take others with it in that part."""
        held = self._held.get(machine.key)
        played = {*pledged, *(held.parts if held else ())}
        is_left = part not in played and len(played) < QUARRELS_PER_MACHINE
        return is_left and self._fall_of(machine) is None

    def _is_out(self, machine: Machine) -> bool:
        return self.holds(machine) or self.directory.verdict_on(machine) is not None

    def _stays_out(self, machine: Machine) -> bool:
        """To keep out one whom a verdict may yet free costs a say, like any other quarrel."""
        held = self._held.get(machine.key)
        return self._is_out(machine) and not (held and held.cases)

    def _fall_of(self, machine: Machine) -> Cause | None:
        if self.spent.get(machine.group, 0) >= 100:
            return Cause.GROUP
        return Cause.OPERATOR if machine.operator in self._operators else None

    def _hold(self, machine: Machine, *played: Part, case: Case | None = None) -> None:
        until_s = self.now_s + self.directory.config.rules.suspension_s
        new = Suspension(machine, Cause.QUARREL, until_s, cases=(case,) if case else ())
        held = self._held.get(machine.key, new)
        parts = tuple(dict.fromkeys((*held.parts, *played)))
        cases = tuple(dict.fromkeys((*held.cases, *new.cases)))
        may_be_freed = held.cases and new.cases and len(cases) <= MOST_CASES
        self._held[machine.key] = replace(held, parts=parts, cases=cases if may_be_freed else ())

    def _release(self) -> None:
        self._held = {
            key: each
            for key, each in self._held.items()
            if each.until_s > self.now_s
            and not (each.cases and all(map(self._is_decided, each.cases)))
        }

    def _count_verdicts(self) -> None:
        """A convict that is still on a roster was convicted lately."""
        until_s = self.now_s + self.directory.config.rules.suspension_s
        for key in self.directory.verdicts:
            held = self._held.get(key)
            is_counted = held and held.cause is Cause.VERDICT
            if not is_counted and (machine := self.directory.machine(key)):
                parts = held.parts if held else ()
                self._held[key] = Suspension(machine, Cause.VERDICT, until_s, parts)

    def _weigh_groups(self, volunteers: Sequence[Machine]) -> None:
        """One operator cannot spend the whole allowance, so its group outlasts its betrayal."""
        by_operator: Counter[str] = Counter()
        for each in self._held.values():
            by_operator[each.machine.operator] += max(1, len(each.parts))
        # Until all are back after our start, groups seem smaller than they are.
        least = LEAST_ALLOWANCE if self._has_heard_all else self._allowance
        allowance = max(least, self._middling_size(volunteers)) if by_operator else least
        self._allowance = allowance
        by_group: Counter[str] = Counter()
        for operator, count in by_operator.items():
            by_group[group_of(operator)] += min(count, allowance - 1)
        self._operators = {name for name, count in by_operator.items() if count >= allowance - 1}
        self.spent = {name: min(100, 100 * count // allowance) for name, count in by_group.items()}

    def _middling_size(self, volunteers: Sequence[Machine]) -> int:
        """How many machines the median group has, which no one group can alter."""
        listed = self.directory.newest.listed(Role.VOLUNTEER) if self.directory.rosters else ()
        held = (each.machine for each in self._held.values())
        sizes = Counter({m.key: m.group for m in (*listed, *volunteers, *held)}.values())
        return median_low(sizes.values())
