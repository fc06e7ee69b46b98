"""One registry's own view: who is here, who should be removed, and whether to draw anew."""

import math
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from msgspec.structs import replace

from blindpair.base.errors import PeerFault
from blindpair.protocol.assignment import FEWEST_JUDGES, JUDGES_TO_LEND, has_committee
from blindpair.protocol.config import Config, Role
from blindpair.protocol.directory import MAX_CLOCK_SKEW_S, MAX_EPOCHS, Directory
from blindpair.protocol.enrolment import (
    MAX_SERVICES_PER_GROUP,
    MAX_VOLUNTEERS_PER_GROUP,
    Enrolment,
    check_enrolment,
)
from blindpair.protocol.roster import Listing, Machine, Removal, Roster
from blindpair.registry.agenda import Changes, Removals
from blindpair.registry.votes import Vote, by_position

# Clients and volunteers find out for themselves that a service is down, and one that was removed
# off for a restart would be missed until the next epoch.
SERVICE_SILENCE_S = 60.0
JUDGE_SILENCE_S = 10.0  # clients cannot see it for themselves, and should name other judges
MAX_STEP_S = 1.0
VERDICT_DUE_S = 20.0  # time for a second judge, and still for the roster to change within 30 s
QUIET_S = 8.0  # twice the longest that a machine waits before it dials again
# While a federation starts up, every newcomer is worth a new epoch.
STARTUP_S = 60.0
_EPOCHS_LOOKED_BACK = 6  # so that redrawing ends, even where every draw repeats a separated pair
_OUSTED_REMEMBERED = 16
UPHEAVAL_SHARE = 0.25
# Every machine downloads each listing, so the larger it is, the longer it must stand.
LISTED_PER_SECOND = 250
# One group can bring epochs about, so after this many in quick succession they are spaced out.
_HASTY_EPOCHS = MAX_EPOCHS - 8
_SPACED_EPOCHS = 6
# A group gains by drawing until it likes the pairs. So its machines of one role end only so many
# epochs at once, within the length of one. Any further epoch stands for a deadline first.
_PROMPTINGS = 2

_Party = tuple[str, Role]  # a group's machines of one role


@dataclass
class Presence:
    enrolment: Enrolment
    heard_s: float
    reachable: bool | None  # None until the first probe has ended
    draining: bool = False
    linked: bool = True
    config_version: int = 1  # the latest that it is ready for
    ousted: tuple[bytes, ...] = ()  # the last few keys whose place it has taken


class Attendance:
    """Its clock stops while this registry does, so that its own pause makes nobody look silent."""

    def __init__(
        self, directory: Directory, now_s: float, clock: Callable[[], float] = float
    ) -> None:
        """`clock` dates what comes between two ticks."""
        self.directory = directory
        self._config, self._rules = directory.config, directory.config.rules
        self._presences: dict[bytes, Presence] = {}
        self._out_since_s: dict[bytes, float] = {}
        self._needed: set[bytes] = set()
        self._prompted: dict[int, tuple[float, set[_Party]]] = {}  # when, and who ended an epoch
        self.lying_mirrors: set[str] = set()  # their operators, by this registry's own watcher
        self._ticked_s, self._clock_s, self._last_arrival_s = now_s, 0.0, 0.0
        self.has_heard_all = False  # since our start, every living machine has had time to find us

    def is_ready_for(self, config: Config) -> bool:
        """Just after a restart, those that are not ready may not have found us yet."""
        directory = self.directory
        if not (self.has_heard_all or (directory.rosters and self.knows(directory.newest))):
            return False
        staying = (each for each in self._presences.values() if each.linked and not each.draining)
        return all(presence.config_version >= config.version for presence in staying)

    def adopt(self, config: Config) -> None:
        """Our votes are now for its epochs. The machines of a group that has left are forgotten."""
        self._config, self._rules = config, config.rules
        for key, presence in list(self._presences.items()):
            if not self._is_admitted(presence):
                del self._presences[key]

    def knows(self, roster: Roster) -> bool:
        return all(m.key in self._presences for role in Role for m in roster.serving(role))

    def tick(self, now_s: float) -> None:
        self._clock_s += min(now_s - self._ticked_s, MAX_STEP_S)
        self._ticked_s = now_s
        is_quiet = self._clock_s - self._last_arrival_s > QUIET_S
        self.has_heard_all |= is_quiet or self._clock_s > STARTUP_S
        enrolments = (presence.enrolment for presence in self._presences.values())
        self._needed = self._last_judges(self._judges_to_keep(enrolments))
        for key, presence in list(self._presences.items()):
            if not presence.linked and self._is_silent(presence.enrolment.machine):
                del self._presences[key]
        machines = (presence.enrolment.machine for presence in self._presences.values())
        out = {machine.key for machine in machines if self.directory.is_out(machine)}
        out.update(self.directory.standing.resting)
        self._out_since_s = {key: self._out_since_s.get(key, self._clock_s) for key in out}

    def is_staying(self, key: bytes) -> bool:
        """Whether we hear that machine, and it has not asked to leave."""
        presence = self._presences.get(key)
        return bool(
            presence and not (presence.draining or self._is_silent(presence.enrolment.machine))
        )

    def join(self, peer: bytes, enrolment: Enrolment) -> Presence:
        machine = enrolment.machine
        if machine.key != peer:
            raise PeerFault("the enrolment is another machine's")
        check_enrolment(self.directory.latest, enrolment)
        self._require_invited(machine)
        known = self.machine(peer)
        if known and known.role is Role.JUDGE and machine.role is not Role.JUDGE:
            raise PeerFault("the key is a judge's, whom committees may need")
        ousted = self._take_place(machine)
        self._make_room(enrolment)
        earlier = self._presences.get(peer)
        if earlier and earlier.enrolment == enrolment:
            reachable = earlier.reachable
        else:
            reachable = None if machine.role is Role.VOLUNTEER and machine.address else False
        self._last_arrival_s = self._clock_s
        self._presences[peer] = Presence(enrolment, self._clock_s, reachable, ousted=ousted)
        return self._presences[peer]

    def machine(self, key: bytes) -> Machine | None:
        presence = self._presences.get(key)
        return presence.enrolment.machine if presence else None

    def require_current(self, presence: Presence) -> None:
        """A link is served only while it counts against its invitation."""
        if self._presences.get(presence.enrolment.machine.key) is not presence:
            raise PeerFault("the machine must enrol again")

    def recall_judges(self, vote: Vote) -> None:
        """From any registry's vote, or after a restart we would forget a silent judge we need."""
        count = self._judges_to_keep(vote.enrolments)
        for enrolment in (each for each in vote.enrolments if each.machine.role is Role.JUDGE):
            last = self._last_judges(count)
            known = {self._presences[key].enrolment.machine.operator for key in last}
            is_needed = len(known) < count
            if is_needed and enrolment.machine.operator not in known:
                presence = Presence(enrolment, heard_s=0.0, reachable=False, linked=False)
                self._presences.setdefault(enrolment.machine.key, presence)

    def hear(self, presence: Presence, draining: bool, config_version: int = 1) -> None:
        self._require_invited(presence.enrolment.machine)
        presence.heard_s, presence.draining = self._clock_s, draining
        presence.config_version = config_version

    def vote(self) -> Vote:
        fit, directory = list(filter(self._is_admitted, self._fit())), self.directory
        return Vote(
            tuple(presence.enrolment for presence in fit),
            tuple(presence.enrolment.machine.key for presence in fit if presence.reachable),
            directory.newest.pairs if directory.rosters else (),
            (),
            (),
            tuple(sorted(directory.evicted_mirrors)),
            tuple(sorted(filter(self._is_overdue, directory.standing.resting))),
        )

    def changes(self, listing: Listing) -> Changes:
        standing = self.directory.standing
        couples = by_position(listing, standing.parted)
        slow = standing.benched
        gone = {at: Removal.GONE for at, each in enumerate(listing.machines) if each.key in slow}
        return Changes(gone | self.removals(listing.machines), couples)

    def removals(self, machines: tuple[Machine, ...]) -> Removals:
        removals = enumerate(map(self._removal, machines))
        return {position: removal for position, removal in removals if removal}

    def wants_new_epoch(self, roster: Roster | None, now_s: float) -> bool:
        """`now_s` is Unix time. An epoch is cut short only when it leaves out too much."""
        if roster is None or roster.config != self._config:
            return bool(self._fit())
        age_s, listed = now_s - roster.listing.starts_at_s, len(roster.listing.machines)
        if not -MAX_CLOCK_SKEW_S < age_s < self._rules.epoch_s:  # Wrong clocks may have dated it.
            return True
        if age_s < 1 + max(listed, len(self._presences)) / LISTED_PER_SECOND:
            return False
        if age_s < self._spacing_s(now_s):
            return False
        newcomers = [p.enrolment.machine for p in self._fit() if not _is_listed(roster, p)]
        if newcomers and self._clock_s < STARTUP_S:
            return True
        if _has_lost_judges(roster) or self._lacks_committee(roster, newcomers):
            return True
        unheeded = self._restless(roster.epoch, now_s) if age_s < self._rules.deadline_s else set()
        newcomers = [machine for machine in newcomers if _party(machine) not in unheeded]
        # A mirror serves without being listed, so it cannot have the draw repeated by coming back.
        missed = {role for role in Role if not roster.serving(role)} - {Role.MIRROR}
        parties = {_party(machine) for machine in newcomers if machine.role in missed}
        causes = [parties] if parties else self._upheaval(roster, newcomers, unheeded)
        if causes:
            counts = Counter(party for cause in causes for party in cause)
            foremost = {party for party, count in counts.items() if 2 * count > len(causes)}
            self._prompted[roster.epoch] = now_s, foremost
        return bool(causes)

    def _restless(self, epoch: int, now_s: float) -> set[_Party]:
        """Those who have ended their share of the epochs before that one."""
        kept = self._prompted.items()
        self._prompted = {at: it for at, it in kept if 0 <= now_s - it[0] < self._rules.epoch_s}
        earlier = (parties for at, (_, parties) in self._prompted.items() if at != epoch)
        counts = Counter(party for parties in earlier for party in parties)
        return {party for party, count in counts.items() if count >= _PROMPTINGS}

    def _is_overdue(self, key: bytes) -> bool:
        """A roster cannot take a removal back, so it gives the judges time to free the honest."""
        standing = self.directory.standing
        if (rest := standing.resting.get(key)) and not rest.may_be_judged:
            return True
        return self._clock_s - self._out_since_s.get(key, self._clock_s) >= VERDICT_DUE_S

    def _spacing_s(self, now_s: float) -> float:
        """Machines keep only so many rosters, and a dispute needs its own for two deadlines."""
        needed_s, rosters = 2 * self._rules.deadline_s, self.directory.rosters.values()
        recent = sum(now_s - each.listing.starts_at_s < needed_s for each in rosters)
        return needed_s / _SPACED_EPOCHS if recent >= _HASTY_EPOCHS else 0.0

    def _lacks_committee(self, roster: Roster, newcomers: list[Machine]) -> bool:
        """Where another draw might give one."""
        parted = roster.separated
        return bool(parted or _changed(roster, newcomers)) and not has_committee(roster)

    def _upheaval(
        self, roster: Roster, newcomers: list[Machine], unheeded: set[_Party]
    ) -> list[set[_Party]]:
        """If there is one, who is behind each of its changes.

        Pairs count as well as machines, since a lost or accused host idles its partner too. A group
        can make up any number of machines, so its own count for half an upheaval at most.
        """
        changed = {
            m.key: _party(m) for m in _changed(roster, newcomers) if _party(m) not in unheeded
        }
        parted = roster.separated
        idlers = []  # of each idle pair
        for pair in roster.pairs:
            parties = {_party(roster[key]) for key in pair}
            if gone := {changed[key] for key in pair if key in changed}:
                idlers.append(gone)
            elif frozenset(pair) in parted and parties.isdisjoint(unheeded):
                idlers.append(parties)
        if idlers and len(idlers) >= UPHEAVAL_SHARE * len(roster.pairs):
            return idlers
        counts = Counter(changed.values())
        enough = UPHEAVAL_SHARE * len(roster.listed(Role.VOLUNTEER))
        counted = sum(min(count, math.ceil(enough / 2)) for count in counts.values())
        return [{party} for party in changed.values()] if counted >= enough else []

    def _judges_to_keep(self, enrolments: Iterable[Enrolment]) -> int:
        """With fewer there would be no committee, or none with the judges' own volunteers."""
        judges = {group.name for group in self._config.groups if Role.JUDGE in group.roles}
        lenders = (each.machine.group for each in enrolments if each.machine.role is Role.VOLUNTEER)
        do_judges_lend = len(judges) >= JUDGES_TO_LEND and not judges.isdisjoint(lenders)
        return JUDGES_TO_LEND if do_judges_lend else FEWEST_JUDGES

    def _last_judges(self, count: int) -> set[bytes]:
        """Those heard last, which stay listed even when they are silent."""
        judges = (p for p in self._presences.values() if p.enrolment.machine.role is Role.JUDGE)
        latest: dict[str, bytes] = {}
        for judge in sorted(judges, key=lambda presence: -presence.heard_s):
            latest.setdefault(judge.enrolment.machine.operator, judge.enrolment.machine.key)
        return set(list(latest.values())[:count])

    def _fit(self) -> list[Presence]:
        watched = self._resting()  # or their machines would return under new keys
        version = self._config.version  # a volunteer without its model would only decline work
        fit = [
            presence
            for key, presence in self._presences.items()
            if presence.reachable is not None
            and not self._removal(machine := presence.enrolment.machine)
            and (machine.operator not in watched or self.directory.machine(key))
            and (machine.role is not Role.VOLUNTEER or presence.config_version >= version)
        ]
        surplus = self._surplus([presence.enrolment for presence in fit])
        return [presence for presence in fit if presence.enrolment.machine.key not in surplus]

    def _resting(self) -> Counter[str]:
        """By operator. A verdict has its own bar, which a pardon can lift."""
        rests, convicts = self.directory.standing.resting.items(), self.directory.verdicts
        return Counter(
            it.operator for key, it in rests if key not in convicts and self._is_overdue(key)
        )

    def _surplus(self, enrolments: list[Enrolment]) -> set[bytes]:
        """A machine that is out keeps its place in the invitation. Otherwise it could return under
        a key that it had listed earlier, and pass for its own sibling."""
        verdicts, pardons = self.directory.verdicts, self.directory.config.pardons
        taken = self._resting()
        taken.update(verdicts[key].conviction.operator for key in verdicts if key not in pardons)
        kin = (each for each in enrolments if each.machine.operator in taken)
        surplus = set()
        for each in sorted(kin, key=lambda each: each.machine.key):
            taken[each.machine.operator] += 1
            if taken[each.machine.operator] > each.invitation.terms.machine_limit:
                surplus.add(each.machine.key)
        return surplus

    def _is_admitted(self, presence: Presence) -> bool:
        """A machine may join under an amendment that is not yet in force."""
        try:
            check_enrolment(self._config, presence.enrolment)
        except PeerFault:
            return False
        return True

    def _removal(self, machine: Machine) -> Removal | None:
        if self.directory.verdict_on(machine):
            return Removal.EVICTED
        if machine.role is Role.MIRROR and machine.operator in self.lying_mirrors:
            return Removal.EVICTED
        if machine.role is Role.VOLUNTEER and self._is_overdue(machine.key):
            return Removal.SUSPENDED
        presence = self._presences.get(machine.key)
        if presence and presence.draining and machine.role is not Role.JUDGE:  # It may be needed.
            return Removal.DRAINING
        return Removal.GONE if self._is_silent(machine) else None

    def _is_silent(self, machine: Machine) -> bool:
        limit_s = self._rules.silence_s
        if machine.role is not Role.VOLUNTEER:
            limit_s = JUDGE_SILENCE_S if machine.role is Role.JUDGE else SERVICE_SILENCE_S
        if presence := self._presences.get(machine.key):
            return self._clock_s - presence.heard_s > limit_s and machine.key not in self._needed
        return self.has_heard_all and self._clock_s > limit_s

    def _require_invited(self, machine: Machine) -> None:
        """A machine that we refuse to hear is soon removed, as any silent one is."""
        if machine.operator in self.directory.revocations:
            raise PeerFault("its group has withdrawn the invitation")

    def _take_place(self, machine: Machine) -> tuple[bytes, ...]:
        """The newcomer wins. Two that both run would oust each other by turns, so the first stays
        out, and is told why, for as long as the second is linked."""
        ousted: tuple[bytes, ...] = ()
        for key, presence in list(self._presences.items()):
            if not _succeeds(machine, presence):
                continue
            if presence.linked and machine.key in presence.ousted:
                raise PeerFault("another of the operator's machines has enrolled the same address")
            ousted = (*presence.ousted, key)
            if key != machine.key:
                del self._presences[key]
        return tuple(key for key in ousted if key != machine.key)[-_OUSTED_REMEMBERED:]

    def _make_room(self, enrolment: Enrolment) -> None:
        terms = enrolment.invitation.terms
        group = enrolment.machine.group
        kin = {
            key: presence
            for key, presence in self._presences.items()
            if presence.enrolment.machine.group == group and key != enrolment.machine.key
        }
        others = {
            key: it for key, it in kin.items() if it.enrolment.machine.operator == terms.operator
        }
        if (role := enrolment.machine.role) is not Role.VOLUNTEER:
            alike = [key for key, each in others.items() if each.enrolment.machine.role is role]
            if len(alike) >= MAX_SERVICES_PER_GROUP:
                self._drop_one(alike, role, "the group has as many machines in that role as it may")
                return
        if len(others) >= terms.machine_limit:
            self._drop_one(
                others, role, "the operator has as many machines as its invitation allows"
            )
        elif role is Role.VOLUNTEER:  # Services have their own bound, and are never crowded out.
            lent = [key for key, each in kin.items() if each.enrolment.machine.role is role]
            if len(lent) >= MAX_VOLUNTEERS_PER_GROUP:
                self._drop_one(lent, role, "the group has as many volunteers as a registry hears")

    def _drop_one(self, keys: Iterable[bytes], role: Role, objection: str) -> None:
        """For a newcomer in that `role`. A judge may be needed, so it gives way only to a judge."""
        is_judge = role is Role.JUDGE
        spare = (
            key
            for key in keys
            if is_judge or self._presences[key].enrolment.machine.role is not Role.JUDGE
        )
        departed = next((key for key in spare if not self._presences[key].linked), None)
        if departed is None:
            raise PeerFault(objection)
        del self._presences[departed]


def _succeeds(machine: Machine, earlier: Presence) -> bool:
    """A machine that was wiped comes back in the same place, under a new key.

    A place holds one machine, or an evicted one could come back at the address of another.
    """
    old = earlier.enrolment.machine
    is_same_place = (old.role, old.address, old.url) == (machine.role, machine.address, machine.url)
    return (
        old.operator == machine.operator and is_same_place and bool(machine.address or machine.url)
    )


def _party(machine: Machine) -> _Party:
    return machine.group, machine.role


def _changed(roster: Roster, newcomers: list[Machine]) -> list[Machine]:
    """The volunteers that have come or gone."""
    gone = [each for each in roster.listed(Role.VOLUNTEER) if each.key in roster.removals]
    return gone + [each for each in newcomers if each.role is Role.VOLUNTEER]


def _has_lost_judges(roster: Roster) -> bool:
    """Committees can do without one group's. Nor may one group have the draw repeated at will."""
    lost = {judge.group for judge in roster.listed(Role.JUDGE) if judge.key in roster.removals}
    return len(lost) > 1


def _is_listed(roster: Roster, presence: Presence) -> bool:
    machine = presence.enrolment.machine
    if not roster.is_serving(machine.key):
        return False
    listed = roster[machine.key]
    return listed == machine or (not presence.reachable and listed == replace(machine, address=""))
