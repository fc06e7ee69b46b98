"""Judges the promise that a cheater gets no new work 30 s after it is detected.

Nodes do not say when they detect a lie, so the time runs from the lie itself, which is stricter.
The two conditions below are the promise's own, as docs/PROMISES.md states them.
"""

import math
from itertools import permutations

from blindpair_lab.trial.history import Attempt, Blow, Conduct, Corruption, History
from blindpair_lab.trial.violations import Findings, Kind

EXCLUSION_S = 30.0
CHECKED_WITHIN_S = 3.0  # of a lie, unless something ends its attempt first
_HARMLESS = ("cheat", "join", "leave", "starve")


def check_conduct(history: History, volunteer: Conduct) -> Findings:
    lies = [] if volunteer.only_drops else volunteer.corruptions
    first_at = min((lie.at for lie in lies), default=math.inf)
    if volunteer.evicted_at is not None and volunteer.evicted_at < first_at:
        yield Kind.HONEST_EVICTED, "had corrupted nothing"
    if (took_s := exclusion_s(history, volunteer)) is not None and took_s > EXCLUSION_S:
        yield Kind.LATE_EXCLUSION, f"could get work {took_s:.1f} s after it lied"


def exclusion_s(history: History, volunteer: Conduct) -> float | None:
    """A signed lie costs a machine all its work. One that it did not sign costs it that partner."""
    if volunteer.only_drops:
        return None
    lies = [lie for lie in volunteer.corruptions if _was_checked(history, volunteer, lie)]
    if volunteer.signs_its_lies:
        return _until_evicted_s(history, volunteer, lies)
    return max((_until_separated_s(history, volunteer, lie) for lie in lies), default=None)


def _until_evicted_s(history: History, volunteer: Conduct, lies: list[Corruption]) -> float | None:
    """Until it is both evicted (or gone), and given no more work."""
    # Even if each lie might have gone unchecked, an eviction shows that one did not.
    evicted_at = -math.inf if volunteer.evicted_at is None else volunteer.evicted_at
    convicting = [each for each in volunteer.corruptions if each.at <= evicted_at][-1:]
    heard = [lie for lie in lies if not _lacks_two_judges(history.blows, lie)] or convicting
    if not heard:
        return None
    ends = (volunteer.evicted_at, volunteer.stopped_at, history.ended_at)
    worked_at = (attempt.at for attempt in history.attempts_with(volunteer))
    out_at = max([min(at for at in ends if at is not None), *worked_at])
    return _counted_s(history, heard[0].at, out_at)


def _until_separated_s(history: History, liar: Conduct, lie: Corruption) -> float:
    """Until the liar and its victim were last in one committee, in any seats."""
    attempts = history.attempts_with(liar)
    last_at = lie.at
    for a, b, dealer_a, dealer_b in (e.committee for e in attempts if e.manifest == lie.manifest):
        couples = ({a, b}, {a, dealer_a}, {b, dealer_b})  # a dealer lies to the host that it feeds
        couple = next(each for each in couples if each & liar.keys)
        last_at = max(each.at for each in attempts if couple.issubset(each.committee))
    return _counted_s(history, lie.at, last_at)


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
