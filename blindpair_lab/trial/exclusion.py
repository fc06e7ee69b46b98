"""Judges the promise that a cheater gets no new work 30 s after it is detected.

Nodes do not say when they detect a lie, so the time runs from the lie itself, which is stricter.
The two conditions below are the promise's own, as docs/PROMISES.md states them. In what is left
of the known bug D9, only separation is required. The last part says which suspensions a machine may
suffer that has not cheated.
"""

import math
from collections import Counter
from collections.abc import Iterator
from itertools import permutations
from statistics import median_low
from typing import NamedTuple

from blindpair_lab.trial.history import Attempt, Blow, Conduct, Corruption, History
from blindpair_lab.trial.violations import Findings, Kind

EXCLUSION_S = 30.0
CHECKED_WITHIN_S = 3.0  # of a lie, unless something ends its attempt first
VERDICT_DUE_S = 20.0
QUARRELS_PER_MACHINE = 2
LEAST_ALLOWANCE = 4
_HEARING_S = 15.0  # a run that ends sooner after a verdict may have cut the next one short
_HARMLESS = ("cheat", "collude", "join", "leave", "starve")


def check_conduct(history: History, volunteer: Conduct) -> Findings:
    lies = [] if volunteer.only_drops else volunteer.corruptions
    first_at = min((lie.at for lie in [*lies, *volunteer.forgeries]), default=math.inf)
    if volunteer.evicted_at is not None and volunteer.evicted_at < first_at:
        yield Kind.HONEST_EVICTED, "had corrupted nothing"
    if not _may_be_suspended(history, volunteer):
        yield Kind.HONEST_SUSPENDED, f"had no part in any {volunteer.suspended_for}"
    if (took_s := exclusion_s(history, volunteer)) is not None and took_s > EXCLUSION_S:
        yield Kind.LATE_EXCLUSION, f"could get work {took_s:.1f} s after it lied"


def exclusion_s(history: History, volunteer: Conduct) -> float | None:
    """A lie costs a machine all its work. An unsigned one also parts it from its victim."""
    if volunteer.only_drops:
        return None
    lies = [lie for lie in volunteer.corruptions if _was_checked(history, volunteer, lie)]
    if volunteer.signs_its_lies:
        return _until_evicted_s(history, volunteer, lies)
    parted_s = [_until_separated_s(history, volunteer, lie) for lie in lies]
    return max(_until_suspended_s(history, volunteer, lies), *parted_s) if lies else None


def _until_evicted_s(history: History, volunteer: Conduct, lies: list[Corruption]) -> float | None:
    """Until it is both evicted (or gone), and given no more work."""
    # Even if each lie might have gone unchecked, an eviction shows that one did not.
    evicted_at = -math.inf if volunteer.evicted_at is None else volunteer.evicted_at
    convicting = [each for each in volunteer.corruptions if each.at <= evicted_at][-1:]
    heard = [lie for lie in lies if not _lacks_two_judges(history.blows, lie)] or convicting
    if not heard:
        return None
    ends = [volunteer.evicted_at, volunteer.stopped_at, history.ended_at]
    if _is_beyond_the_judges(history, volunteer, heard[0]):
        ends.append(volunteer.suspended_at)
    worked_at = (attempt.at for attempt in history.attempts_with(volunteer))
    out_at = max([min(at for at in ends if at is not None), *worked_at])
    return _counted_s(history, heard[0].at, out_at)


def _is_beyond_the_judges(history: History, liar: Conduct, lie: Corruption) -> bool:
    """They hear only a host's first conflict, and none against a convict's partner."""
    if _had_forging_dealers(history, liar, lie):
        return True
    hosts = set(_committee(history, liar, lie)[:2])
    partners = (each for each in history.volunteers if each.keys & (hosts - liar.keys))
    theirs = (other for each in partners if each.signs_its_lies for other in each.corruptions)
    # An older lie caused no conflict, or its teller would be out by now.
    recent = (each for each in liar.corruptions if 0 < lie.at - each.at <= EXCLUSION_S)
    earlier = (_committee(history, liar, each) for each in recent)
    return bool(hosts & liar.keys) and (
        any(each.at <= lie.at + CHECKED_WITHIN_S for each in theirs)
        or any(liar.keys.intersection(committee[:2]) for committee in earlier)
    )


def _had_forging_dealers(history: History, liar: Conduct, lie: Corruption) -> bool:
    """Judges then give no verdict, so it ends in suspensions, like a lie that was not signed."""
    keys = _committee(history, liar, lie)[2:]
    dealers = (each for each in history.volunteers if each.keys.intersection(keys))
    return sum(any(it.manifest == lie.manifest for it in each.forgeries) for each in dealers) == 2


def _until_suspended_s(history: History, liar: Conduct, lies: list[Corruption]) -> float:
    """Until it is both out and given no more work."""
    heard = [lie for lie in lies if not _had_victim_no_say(history, liar, lie)]
    if not heard:
        return 0.0
    ends = (liar.suspended_at, liar.evicted_at, liar.stopped_at, history.ended_at)
    worked_at = (attempt.at for attempt in history.attempts_with(liar))
    out_at = max([min(at for at in ends if at is not None), *worked_at])
    return _counted_s(history, heard[0].at, out_at)


def _until_separated_s(history: History, liar: Conduct, lie: Corruption) -> float:
    """Until the liar and its victim were last in one committee, in any seats."""
    couple, attempts = _couple(history, liar, lie), history.attempts_with(liar)
    together_at = (each.at for each in attempts if couple and couple.issubset(each.committee))
    return _counted_s(history, lie.at, max(together_at, default=lie.at))


def _couple(history: History, liar: Conduct, lie: Corruption) -> set[str]:
    """The liar and its victim. A dealer lies to the host that it feeds."""
    if not (committee := _committee(history, liar, lie)):
        return set()
    a, b, dealer_a, dealer_b = committee
    return next(each for each in ({a, b}, {a, dealer_a}, {b, dealer_b}) if each & liar.keys)


def _committee(history: History, liar: Conduct, lie: Corruption) -> list[str]:
    lied_in = (each for each in history.attempts_with(liar) if each.manifest == lie.manifest)
    return next((each.committee for each in lied_in), [])


def _had_victim_no_say(history: History, liar: Conduct, lie: Corruption) -> bool:
    """It had used that up against others. Or it was evicted, which ends its attempts."""
    others, until_at = _couple(history, liar, lie) - liar.keys, lie.at + CHECKED_WITHIN_S
    for victim in (each for each in history.volunteers if each.keys & others):
        if victim.evicted_at is not None and victim.evicted_at <= until_at:
            return True
        if victim.suspended_at is not None and victim.suspended_for != "quarrel":
            return victim.suspended_at <= until_at
        if victim.suspended_at is not None:
            quarrels = (each for each in _quarrels(history, victim) if each.at <= until_at)
            parts = {each.part for each in quarrels if each.liar != liar.name}
            return "accuser" in parts or len(parts) >= QUARRELS_PER_MACHINE
    return False


# The first condition: the lie is detected, and those who detected it last long enough to say so.


def _was_checked(history: History, liar: Conduct, lie: Corruption) -> bool:
    lied_in = (each for each in history.attempts_with(liar) if each.manifest == lie.manifest)
    return not any(_was_cut_short(history, attempt, liar, lie) for attempt in lied_in)


def _was_cut_short(history: History, attempt: Attempt, liar: Conduct, lie: Corruption) -> bool:
    """By a fault of a member or of its gateway, another member's lie, or its asker's race."""
    members = [each for each in history.volunteers if each.keys.intersection(attempt.committee)]
    names = {member.name for member in members}
    near = [blow for blow in history.blows if _is_near(blow, lie)]
    return (
        any(names.intersection(blow.victims) for blow in near)
        or _was_displaced(history, lie)
        or any(_silences_gateway(blow, attempt, lie) for blow in near)
        or any(_forestalls(history, member, lie) for member in members if member is not liar)
    )


def _was_displaced(history: History, lie: Corruption) -> bool:
    """A rival that is only sealed ends nothing. The ledger must have put it in this one's place."""
    rival = history.displacements.get(lie.manifest)
    return rival is not None and (
        rival.from_at - CHECKED_WITHIN_S <= lie.at <= rival.until_at + CHECKED_WITHIN_S
    )


def _is_near(blow: Blow, lie: Corruption) -> bool:
    lasts_s = (blow.fault.for_s or 0) + CHECKED_WITHIN_S
    return blow.fault.do not in _HARMLESS and -CHECKED_WITHIN_S <= lie.at - blow.at <= lasts_s


def _silences_gateway(blow: Blow, attempt: Attempt, lie: Corruption) -> bool:
    """A committee stops when it loses its gateway. If that is only frozen, it works on unread."""
    is_its_own = not (attempt.gateway and blow.keys) or attempt.gateway in blow.keys
    return (
        blow.fault.role == "gateway" and is_its_own and (lie.is_output or blow.fault.do != "pause")
    )


def _forestalls(history: History, other: Conduct, lie: Corruption) -> bool:
    """Only a lie that was itself detected, and so cost its teller, can have ended the attempt."""
    in_time = (each for each in other.corruptions if each.at <= lie.at + CHECKED_WITHIN_S)
    rivals = [each for each in in_time if each.manifest == lie.manifest]
    if other.signs_its_lies:
        return bool(rivals) and other.evicted_at is not None
    return any(_until_separated_s(history, other, each) <= EXCLUSION_S for each in rivals)


# The second condition: judges can give a verdict, and registries can sign it into the roster.


def _lacks_two_judges(blows: list[Blow], lie: Corruption) -> bool:
    """One has just gone, or is still away, while another is down too."""
    absences = [
        (blow, name) for blow in blows if blow.fault.role == "judge" for name in blow.victims
    ]
    return any(
        one != other and _is_near(first, lie) and _is_down(second, lie)
        for (first, one), (second, other) in permutations(absences, 2)
    )


def _is_down(blow: Blow, lie: Corruption) -> bool:
    return _is_near(blow, lie) or (blow.fault.do == "kill" and blow.at < lie.at)


def _counted_s(history: History, from_at: float, until_at: float) -> float:
    """The time between these, less that in which the roster could not change."""
    counted_s = 0.0
    for down_at, up_at in sorted(history.roster_outages):
        counted_s += max(0.0, min(down_at, until_at) - from_at)
        from_at = max(from_at, up_at)
    return counted_s + max(0.0, until_at - from_at)


# Suspensions. Each must have the cause that the registries gave for it.


class _Quarrel(NamedTuple):
    """As it concerns one of its parties."""

    at: float  # the earliest that it can have suspended anyone
    liar: str
    part: str
    places: int  # how many machines that liar can take with it in that part


def _may_be_suspended(history: History, volunteer: Conduct) -> bool:
    """Nothing else suspends: not slowness, nor a fault of any node."""
    if (at := volunteer.suspended_at) is None:
        return True
    if volunteer.suspended_for == "quarrel":
        return bool(_grounds(history, volunteer)) and not _is_one_too_many(history, volunteer)
    present = (each for each in history.volunteers if (each.stopped_at or math.inf) > at)
    sizes = Counter(each.group for each in present).values()
    allowance, spent = max(LEAST_ALLOWANCE, median_low(sizes or [0])), Counter[str]()
    for each in history.volunteers:
        spent[each.operator] += _spent_by(history, each, at) if each.group == volunteer.group else 0
    if volunteer.suspended_for == "operator":
        return spent[volunteer.operator] >= allowance - 1
    by_group = sum(min(count, allowance - 1) for count in spent.values())
    return volunteer.suspended_for == "group" and by_group >= allowance


def _spent_by(history: History, volunteer: Conduct, until_at: float) -> int:
    """Of its group's allowance: one for each part that it had in a quarrel, or for its eviction."""
    until_at += CHECKED_WITHIN_S  # registries log the one and the other in any order
    is_evicted = volunteer.evicted_at is not None and volunteer.evicted_at <= until_at
    is_held = volunteer.suspended_for == "quarrel" and (volunteer.suspended_at or 0) <= until_at
    quarrels = [each for each in _quarrels(history, volunteer) if each.at <= until_at]
    count = min(len({each.part for each in quarrels}), len({each.at for each in quarrels}))
    return max(1, count) if is_evicted or is_held else 0


def _grounds(history: History, party: Conduct) -> list[_Quarrel]:
    """The quarrels that can have brought about its suspension."""
    if party.suspended_at is None or party.suspended_for != "quarrel":
        return []
    return [each for each in _quarrels(history, party) if each.at <= party.suspended_at]


def _is_one_too_many(history: History, party: Conduct) -> bool:
    """Whether the liars' places are too few for all who were suspended, with it among those.

    Each registry gives a liar so many, so no more can have a majority. One that restarts may have
    forgotten whom it took.
    """
    if any(blow.fault.role == "registry" for blow in history.blows):
        return False
    wishes = {
        each.name: [(it.liar, it.part, place) for it in grounds for place in range(it.places)]
        for each in history.volunteers
        if (grounds := _grounds(history, each)) and all(it.liar != each.name for it in grounds)
    }
    holders: dict[object, str] = {}

    def seat(name: str, tried: set[object]) -> bool:
        for place in (each for each in wishes[name] if each not in tried):
            tried.add(place)
            if place not in holders or seat(holders[place], tried):
                holders[place] = name
                return True
        return False

    for name in wishes.keys() - {party.name}:
        seat(name, set())
    return party.name in wishes and not seat(party.name, set())


def _quarrels(history: History, party: Conduct) -> Iterator[_Quarrel]:
    for liar in (each for each in history.volunteers if not each.only_drops):
        for lie in liar.corruptions:
            committee, keys = _committee(history, liar, lie), len(liar.keys)
            if not liar.signs_its_lies and party.keys & _couple(history, liar, lie):
                yield _Quarrel(lie.at, liar.name, "accused" if party is liar else "accuser", keys)
                if liar.keys.intersection(committee[:2]):  # Its own check fails, so it accuses too.
                    part = "accuser" if party is liar else "accused"
                    yield _Quarrel(lie.at, liar.name, part, keys)
            if not (party.keys.intersection(committee) and liar.keys.intersection(committee[:2])):
                continue
            due_at = lie.at + VERDICT_DUE_S
            hosts = (each for each in history.volunteers if each.keys.intersection(committee[:2]))
            convicts = [each for each in hosts if (each.evicted_at or math.inf) <= due_at]
            if not party.keys.intersection(committee[:2]):
                if not convicts:
                    yield _Quarrel(due_at, liar.name, "dealer", 2 * keys)
            elif liar not in convicts or _may_lack_its_verdict(history, liar, lie):
                yield _Quarrel(due_at, liar.name, "host", keys)


def _may_lack_its_verdict(history: History, convict: Conduct, lie: Corruption) -> bool:
    """A convict's lies are judged one by one. That may be late, or lose its accuser or witness."""
    if _had_forging_dealers(history, convict, lie):
        return True
    due_at = lie.at + VERDICT_DUE_S
    if sum(each.at <= due_at for each in convict.corruptions) < 2:
        return False
    last_at = convict.convicted_again_at or convict.evicted_at or 0.0
    if last_at > min(due_at, history.ended_at - _HEARING_S):
        return True
    committee = _committee(history, convict, lie)
    names = {each.name for each in history.volunteers if each.keys.intersection(committee)}
    blows = (each for each in history.blows if (names - {convict.name}).intersection(each.victims))
    return _lacks_two_judges(history.blows, lie) or any(
        _is_near(blow, lie) or (blow.fault.do not in _HARMLESS and lie.at <= blow.at <= due_at)
        for blow in blows
    )
