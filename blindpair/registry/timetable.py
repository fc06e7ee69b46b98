"""When one registry wishes for a new listing, and whether that is a new draw. There is no I/O here.

A draw lasts for `epoch_s`, or less if the last one wore away quickly. That is settled before anyone
can see its pairs. Whoever could end it sooner would go on until it liked them. So it ends
early only for a committee that nothing else can give, or for a cause that no one group can
bring about.

For a lesser cause there is a *renewal*: a listing with the same draw, which takes in the services
and the seated volunteers that have come back, and opens the gateways that the load now needs.
"""

import math
from collections import Counter
from collections.abc import Collection, Sequence
from typing import NamedTuple

from blindpair.protocol.assignment import MEMBERS, has_committee
from blindpair.protocol.config import Role
from blindpair.protocol.directory import MAX_CLOCK_SKEW_S, MAX_EPOCHS
from blindpair.protocol.draw import BROKEN_SHARE
from blindpair.protocol.roster import UNLIMITED, Removal, Roster, is_thin
from blindpair.protocol.routes import CLOSED, OPEN, Reach, Route, Spot, route
from blindpair.registry.attendance import Presence
from blindpair.registry.votes import Renewal

UPHEAVAL_SHARE = 0.25
WORN_SHARE = 0.04  # of the volunteers. A draw that loses fewer is not worth a new listing.
_STRAGGLERS_SHARE = 0.005  # Among thousands, a few newcomers are always waiting.
# The ledger carries each vote, so the larger a listing is, the longer it must stand.
LISTED_PER_SECOND = 500
# Machines keep only so many rosters, so after this many in quick succession they are spaced out.
_HASTY_EPOCHS = MAX_EPOCHS - 8
_SPACED_EPOCHS = 6
# Of one draw: for the volunteers, and for each role of each group, so that none can use up
# another's. Before any further one, the last listing stands for a deadline.
_PROMPT_RENEWALS = 2


class Haste(NamedTuple):
    """We wished to end that epoch at once, to list a service. It counts even if that then hid."""

    epoch: int
    service: tuple[str, Role]  # its group and role


class _Supposed(Roster):
    """As if just the `present` were in service. Nobody has signed it, so it is only to plan by."""

    def __init__(self, real: Roster, present: set[bytes], separated: set[frozenset[bytes]]) -> None:
        vars(self).update(vars(real))
        self.removals = dict.fromkeys(self._by_key.keys() - present, Removal.GONE)
        self.separated = separated
        self._leave_out_the_removed()


class Timetable:
    """At one moment. `rosters` are those kept, oldest first, and `fit` those whom we would list.

    `hastes` are those of the last timetable. The `benched` are too slow to work in this draw.
    """

    def __init__(
        self,
        rosters: Sequence[Roster],
        fit: Sequence[Presence],
        now_s: float,
        is_starting: bool,
        hastes: Collection[Haste] = (),
        benched: Collection[bytes] = (),
    ) -> None:
        self._rosters, self._newest, self._now_s = rosters, rosters[-1], now_s
        self._rules, self._fit, self._is_starting = self._newest.config.rules, fit, is_starting
        randomness, self._benched = self._newest.listing.randomness, benched
        self._of_draw = [each for each in rosters if each.listing.randomness == randomness]
        self._age_s = now_s - self._newest.listing.starts_at_s
        self._unlisted = [it for it in fit if not _is_listed(self._newest, it)]
        self._waiting = [it.enrolment.machine for it in self._unlisted]
        # A mirror serves without being listed.
        unhurried = Role.MIRROR, Role.VOLUNTEER
        self._services = {(it.group, it.role) for it in self._waiting if it.role not in unhurried}
        self.hastes = {each for each in hastes if each.epoch >= self._of_draw[0].epoch}
        had = Counter(each.service for each in self.hastes if each.epoch < self._newest.epoch)
        self._prompt = [each for each in self._services if had[each] < _PROMPT_RENEWALS]
        self.hastes.update(Haste(self._newest.epoch, each) for each in self._prompt)

    def is_listing_due(self, wants_other_gateways: bool = False) -> bool:
        if has_run_out(self._newest, self._now_s):
            return True
        listed = max(len(self._newest.listing.machines), len(self._fit))
        if self._age_s < max(1 + listed / LISTED_PER_SECOND, self._spacing_s()):
            return False
        is_due = wants_other_gateways or self._is_draw_due() or self._is_renewal_due()
        # Those that return while a listing is being agreed must wait for that, and for another.
        return is_due and not self._is_futile()

    def renewal(self) -> Renewal | None:
        """What the next listing keeps, unless it is to be a new draw."""
        if self._is_draw_due():
            return None
        drawn = self._of_draw[0]
        pairs = tuple(dict.fromkeys(pair for each in self._of_draw for pair in each.pairs))
        paired_again = {key for pair in pairs[len(drawn.pairs) :] for key in pair}
        seated = [each.key for each in drawn.listing.machines if drawn.is_seated(each.key)]
        dealers = [key for key in seated if not drawn.partner(key)]
        odd_one_out = next((key for key in dealers if drawn[key].address), None)
        barred = paired_again.union(key for key in dealers if key != odd_one_out)
        bound = (
            key
            for key in seated
            if key in barred or not all(each.machine(key) for each in self._of_draw)
        )
        listing = drawn.listing
        return Renewal(
            listing.randomness,
            listing.expires_at_s,
            listing.group_cap,
            pairs,
            drawn.dealers,
            tuple(bound),
        )

    def time_to_wear_s(self) -> int:
        """How long the next draw will take to lose `WORN_SHARE`, if it wears as this one has.

        The group that has lost most does not count, so that no one group can hurry the draws. A
        draw that has ended within a deadline met an accident, which says nothing of the next.
        """
        drawn, lost = self._of_draw[0], Counter(self._gone().values())
        worn = lost.total() - max(lost.values(), default=0)
        age_s = self._now_s - drawn.listing.starts_at_s
        if not worn or age_s < self._rules.deadline_s:
            return UNLIMITED
        return int(min(age_s * WORN_SHARE * len(drawn.seated) / worn, UNLIMITED))

    def _gone(self) -> dict[bytes, str]:
        """The groups of those that the draw seated, and that neither serve nor have come back."""
        drawn, newest, back = self._of_draw[0], self._newest, {it.key for it in self._waiting}
        lost = (key for key in drawn.seated if not (newest.is_serving(key) or key in back))
        return {key: drawn[key].group for key in lost}

    def _is_draw_due(self) -> bool:
        are_many_waiting = len(self._waiting) > _STRAGGLERS_SHARE * len(self._fit)
        if has_run_out(self._newest, self._now_s) or (self._is_starting and are_many_waiting):
            return True
        return self._needs_draw_for_committee() or self._has_lost_judges() or self._is_upheaval()

    def _needs_draw_for_committee(self) -> bool:
        """Not while a group that every committee needs is away, nor when it comes back."""
        drawn, newest = self._of_draw[0], self._newest
        waiting = [each for each in self._waiting if each.role is Role.VOLUNTEER]
        has_changed = waiting or newest.separated or any(map(newest.is_seated, newest.removals))
        if not (has_changed or len(self._of_draw) > 1):
            return False
        if has_committee(newest) or self._is_committee_back():
            return False
        return not (self._are_few() and all(drawn.is_seated(each.key) for each in waiting))

    def _is_futile(self) -> bool:
        """Whether a listing would have no committee, and concern no service and no newcomer.

        Removals never make a roster thin. So only a listing can stop the few that are left.
        """
        drawn = self._of_draw[0]
        are_seated = (it.role is Role.VOLUNTEER and drawn.is_seated(it.key) for it in self._waiting)
        if not (all(are_seated) and self._are_few()) or self._has_lost_judges():
            return False
        return not has_committee(self._newest)

    def _are_few(self) -> bool:
        """Whether no draw among the volunteers that we would list could have a committee."""
        fit = [each for each in self._fit if each.enrolment.machine.role is Role.VOLUNTEER]
        workers = [each.enrolment.machine for each in fit]
        hosts = [each.enrolment.machine for each in fit if each.reachable or each.outside]
        return len({it.group for it in workers}) < MEMBERS or is_thin(self._rules, hosts, workers)

    def _is_committee_back(self) -> bool:
        """Whether there is none, but the draw has one with the volunteers that have returned."""
        drawn, newest = self._of_draw[0], self._newest
        if not any(drawn.is_seated(each.key) for each in self._waiting) or has_committee(newest):
            return False
        by_key = {each.enrolment.machine.key: each for each in self._fit}
        present = {key for key, it in by_key.items() if _can_take_its_seat(drawn, it)}
        return has_committee(_Supposed(drawn, present.difference(self._benched), newest.separated))

    def _has_lost_judges(self) -> bool:
        """Committees can do without one group's. For one that is back, a renewal will do."""
        lost = self._newest.removals.keys() - {each.key for each in self._waiting}
        return len({each.group for each in self._newest.listed(Role.JUDGE) if each.key in lost}) > 1

    def _is_upheaval(self) -> bool:
        """Whether a quarter of the draw's volunteers or pairs have changed. A group can make up any
        number of machines, so its own count for half of that at most."""
        drawn, gone = self._of_draw[0], self._gone()
        new = (
            it
            for presence, it in zip(self._unlisted, self._waiting, strict=True)
            if it.role is Role.VOLUNTEER and not presence.is_as(drawn.machine(it.key))
        )
        changed = Counter([*gone.values(), *(machine.group for machine in new)])
        idle = Counter(gone.get(a) or gone[b] for a, b in drawn.pairs if a in gone or b in gone)
        # Among four machines, a single one is a quarter.
        has_one_group_left = len(changed) == 1 and changed.total() == len(gone)
        return (
            (_is_widespread(changed, len(drawn.seated)) and not has_one_group_left)
            or (len(idle) > 1 and _is_widespread(idle, len(drawn.pairs)))
            or self._are_many_parted()
        )

    def _are_many_parted(self) -> bool:
        """Either host of a pair can have it parted, so each counts against both their groups."""
        newest = self._newest
        parted = [pair for pair in newest.pairs if frozenset(pair) in newest.separated]
        groups = Counter(newest[key].group for pair in parted for key in pair)
        enough = UPHEAVAL_SHARE * len(newest.pairs)
        return bool(parted) and len(parted) >= max(enough, max(groups.values()) + enough / 2)

    def _is_renewal_due(self) -> bool:
        drawn, newest = self._of_draw[0], self._newest
        has_stood = self._age_s >= self._rules.deadline_s
        if self._prompt or (self._services and has_stood) or self._is_committee_back():
            return True
        ended = {it.epoch for it in self._of_draw[:-1]} - {it.epoch for it in self.hastes}
        if len(ended) >= _PROMPT_RENEWALS and not has_stood:
            return False
        idle = sum(a in newest.removals or b in newest.removals for a, b in newest.pairs)
        back = sum(bool(drawn.partner(each.key)) for each in self._waiting)
        return max(idle, back) >= max(1, BROKEN_SHARE * len(newest.pairs))

    def _spacing_s(self) -> float:
        """A dispute needs its own roster for two deadlines."""
        needed_s = 2 * self._rules.deadline_s
        recent = sum(self._now_s - each.listing.starts_at_s < needed_s for each in self._rosters)
        return needed_s / _SPACED_EPOCHS if recent >= _HASTY_EPOCHS else 0.0


def has_run_out(roster: Roster, now_s: float) -> bool:
    """A renewal expires with its draw. Wrong clocks may have dated that in the future."""
    rules = roster.config.rules
    ends_s = roster.listing.expires_at_s - rules.roster_grace_s
    return not ends_s - rules.epoch_s - MAX_CLOCK_SKEW_S < now_s < ends_s


def _is_widespread(changes_by_group: Counter[str], total: int) -> bool:
    enough = max(1.0, UPHEAVAL_SHARE * total)
    return sum(min(count, math.ceil(enough / 2)) for count in changes_by_group.values()) >= enough


def _can_take_its_seat(drawn: Roster, presence: Presence) -> bool:
    """A host that has become harder to reach may no longer link with its partner."""
    key = presence.enrolment.machine.key
    if not (partner := drawn.partner(key)):
        return True
    spot = OPEN if presence.reachable else Spot(Reach.PUNCHABLE) if presence.outside else CLOSED
    return route(spot, drawn.topology.spot(partner)) is not Route.FORWARD


def _is_listed(roster: Roster, presence: Presence) -> bool:
    key = presence.enrolment.machine.key
    if not roster.is_serving(key):
        return False
    return presence.is_as(roster[key]) and presence.can_open_as(roster[key])
