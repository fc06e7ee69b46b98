"""What one registry would do: whom it would list, and whom it would remove. There is no I/O here.

That follows from who is present (`attendance.py`) and who is out (the directory). It counts only
where enough other registries say the same.
"""

from collections import Counter
from collections.abc import Sequence
from statistics import median_high

from blindpair.protocol.changes import Changes, Couples, Removal, Removals
from blindpair.protocol.config import Role, group_of
from blindpair.protocol.roster import UNLIMITED, Listing, Machine, Roster
from blindpair.registry.attendance import Attendance, Presence
from blindpair.registry.demand import Demand
from blindpair.registry.timetable import Haste, Timetable, has_run_out
from blindpair.registry.votes import Vote

VERDICT_DUE_S = 20.0  # time for a second judge, and still for the roster to change within 30 s


class Outlook:
    def __init__(self, attendance: Attendance) -> None:
        self.attendance, self._directory = attendance, attendance.directory
        self.lying_mirrors: set[str] = set()  # their operators, by this registry's own watcher
        self._demand = Demand()
        self._hastes: set[Haste] = set()
        self._rested_s: dict[bytes, float] = {}  # since when we have known each to rest
        self._overdue: set[bytes] = set()  # those of them that the roster is to leave out
        self._spent: Counter[str] = Counter()  # their seats, by group

    def tick(self, now_s: float) -> None:
        """A roster cannot take a removal back, so it gives the judges time to free the honest."""
        self.attendance.tick(now_s)
        clock_s, resting = self.attendance.clock_s, self._directory.standing.resting
        self._rested_s = {key: self._rested_s.get(key, clock_s) for key in resting}
        self._overdue, self._spent = set(), Counter()
        for key, rest in resting.items():
            has_waited = clock_s - self._rested_s[key] >= VERDICT_DUE_S or self._is_left_out(key)
            if has_waited or not rest.may_be_judged:
                self._overdue.add(key)
                self._spent[group_of(rest.operator)] += rest.seats
        if newest := self._newest():
            self._demand.tick(newest, self.attendance.hosted, clock_s)

    def wants_new_epoch(self, now_s: float) -> bool:
        """`now_s` is Unix time."""
        if self.attendance.is_starting and self.attendance.is_crowded and self._newest():
            return has_run_out(
                self._directory.newest, now_s
            )  # A listing would only delay the rest.
        fit = self.fit()
        timetable = self._timetable(fit, now_s)
        if not timetable:
            return bool(fit)
        return timetable.is_listing_due(self._demand.wants_other_gateways(self._directory.newest))

    def vote(self, now_s: float) -> Vote:
        fit, newest = list(filter(self.attendance.is_admitted, self.fit())), self._newest()
        machines = [presence.enrolment.machine for presence in fit]
        volunteers = [each.key for each in machines if each.role is Role.VOLUNTEER]
        timetable = self._timetable(fit, now_s)
        renewal = timetable.renewal() if timetable else None
        # Only the seated count, since a group can make up machines, but not seats.
        lent = [it.lent_gb for it in fit if newest and newest.is_seated(it.enrolment.machine.key)]
        return Vote(
            enrolments=tuple(presence.enrolment for presence in fit),
            reachable=tuple(each.enrolment.machine.key for each in fit if each.reachable),
            former_pairs=newest.pairs if newest else (),
            evicted_mirrors=tuple(sorted(self._directory.evicted_mirrors)),
            resting=self._rests_to_vote(),
            departed=tuple((each.key, each.operator) for each in self._departed(set(volunteers))),
            newcomers=tuple(key for key in volunteers if newest and not newest.is_seated(key)),
            renewal=(renewal,) if renewal else (),
            mapped=tuple((it.enrolment.machine.key, it.mapped) for it in fit if it.mapped),
            outside=tuple((it.enrolment.machine.key, it.outside) for it in fit if it.outside),
            load=(self._demand.load,),
            lent_gb=(median_high(lent or [UNLIMITED]),),
            lasts_s=(timetable.time_to_wear_s() if timetable else UNLIMITED,),
        )

    def changes(self, listing: Listing) -> Changes:
        removals, benched = self.removals(listing.machines), self._directory.standing.benched
        newest = self._newest()
        if not newest or newest.listing.randomness != listing.randomness:  # Stalls lapse with it.
            return Changes(removals, set())
        couples, is_newest = self._separated(listing, newest), listing.epoch == newest.epoch
        lost = {
            at: Removal.GONE
            for at, each in enumerate(listing.machines)
            if each.key in benched or (is_newest and self.attendance.has_moved(newest, each.key))
        }
        return Changes(lost | removals, couples)

    def removals(self, machines: Sequence[Machine]) -> Removals:
        removals = enumerate(map(self._removal, machines))
        found = {position: removal for position, removal in removals if removal}
        if fallen := self._fallen():
            for position, machine in enumerate(machines):
                is_held = machine.role is Role.VOLUNTEER and machine.group in fallen
                if is_held and found.get(position) is not Removal.EVICTED:
                    found[position] = Removal.SUSPENDED
        return found

    def fit(self) -> list[Presence]:
        """Those whom we would list. A group with no seat left is among them, since the caps are
        reckoned as if nobody rested."""
        rests, convicts = self._directory.standing.resting.items(), self._directory.verdicts
        # From a rest's first moment, or their machines would return under new keys.
        watched = {rest.operator for key, rest in rests if key not in convicts}
        watched.update(self._directory.standing.shunned.values())
        version = self.attendance.config.version  # Without its model, one would only decline work.
        fit = [
            presence
            for presence in self.attendance.expected()
            if presence.reachable is not None
            and not self._removal(machine := presence.enrolment.machine)
            and (machine.operator not in watched or self._directory.machine(machine.key))
            and (presence.config_version >= version or machine.role is not Role.VOLUNTEER)
        ]
        surplus = self._surplus(fit)
        return [presence for presence in fit if presence.enrolment.machine.key not in surplus]

    def _newest(self) -> Roster | None:
        return self._directory.newest if self._directory.rosters else None

    def _is_left_out(self, key: bytes) -> bool:
        """Then its wait for a verdict is over. Our own count of that starts again when we do."""
        newest = self._newest()
        return not (newest and newest.machine(key)) or newest.removals.get(key) is Removal.SUSPENDED

    def _timetable(self, fit: list[Presence], now_s: float) -> Timetable | None:
        """None until this configuration has a roster."""
        newest, rosters = self._newest(), list(self._directory.rosters.values())
        if not newest or newest.config != self.attendance.config:
            return None
        if fallen := self._fallen():
            fit = [
                each
                for each in fit
                if (it := each.enrolment.machine).role is not Role.VOLUNTEER
                or it.group not in fallen
            ]
        is_starting, benched = self.attendance.is_starting, self._directory.standing.benched
        timetable = Timetable(rosters, fit, now_s, is_starting, self._hastes, benched)
        self._hastes = timetable.hastes
        return timetable

    def _rests_to_vote(self) -> tuple[tuple[bytes, str, int], ...]:
        """Of a quarrel that is in our log alone, only its maker's. A host can tell each registry
        another complaint, and a liar's vote would be the second for them all."""
        log, config = self._directory.log, self._directory.config
        return tuple(
            (key, rest.operator, rest.seats)
            for key, rest in log.standing.resting.items()
            if key in self._overdue
            and (key == rest.entry.notice.parties[0] or not log.is_disowned(rest.entry, config))
        )

    def _fallen(self) -> set[str]:
        """The groups with no seat left."""
        newest = self._newest()
        return {
            group for group, seats in self._spent.items() if newest and seats >= newest.group_cap
        }

    def _separated(self, listing: Listing, newest: Roster) -> Couples:
        """A machine that dies stalls with dozens. Its removal will say all that in one entry."""
        parted = self._directory.standing.parted
        living = {couple for couple in parted if all(map(self.attendance.is_punctual, couple))}
        if not (couples := living | newest.separated):
            return set()
        positions = {machine.key: at for at, machine in enumerate(listing.machines)}
        found = (sorted(positions[key] for key in couple if key in positions) for couple in couples)
        return {(each[0], each[1]) for each in found if len(each) == 2}

    def _departed(self, present: set[bytes]) -> list[Machine]:
        """Those that had a seat in the last listing, and are neither present nor resting."""
        if not (newest := self._newest()):
            return []
        absent = (each for each in newest.listed(Role.VOLUNTEER) if each.key not in present)
        return [it for it in absent if newest.is_seated(it.key) and it.key not in self._overdue]

    def _resting(self) -> Counter[str]:
        """By operator. A verdict has its own bar, which a pardon can lift."""
        rests, convicts = self._directory.standing.resting.items(), self._directory.verdicts
        return Counter(
            rest.operator for key, rest in rests if key in self._overdue and key not in convicts
        )

    def _surplus(self, fit: list[Presence]) -> set[bytes]:
        """A machine that is out keeps its place in the invitation. Otherwise it could return under
        a key that it had listed earlier, and pass for its own sibling.

        So does one that has just left, for one listing, since it can still start a quarrel.
        """
        verdicts, pardons = self._directory.verdicts, self._directory.config.pardons
        taken, enrolments = self._resting(), [presence.enrolment for presence in fit]
        taken.update(verdicts[key].conviction.operator for key in verdicts if key not in pardons)
        departed = self._departed({each.machine.key for each in enrolments})
        taken.update(machine.operator for machine in departed if machine.key not in verdicts)
        kin = (each for each in enrolments if each.machine.operator in taken)
        surplus, known = set(), self._directory.machine
        for each in sorted(kin, key=lambda each: (not known(each.machine.key), each.machine.key)):
            taken[each.machine.operator] += 1
            if taken[each.machine.operator] > each.invitation.terms.machine_limit:
                surplus.add(each.machine.key)
        return surplus

    def _removal(self, machine: Machine) -> Removal | None:
        if self._directory.verdict_on(machine):
            return Removal.EVICTED
        if machine.operator in self.lying_mirrors and machine.role is Role.MIRROR:
            return Removal.EVICTED
        if machine.key in self._overdue and machine.role is Role.VOLUNTEER:
            return Removal.SUSPENDED
        return self.attendance.absence(machine)
