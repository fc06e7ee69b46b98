"""Judges the promise that a cheater gets no new work 30 s after it is detected.

Nodes do not say when they detect a lie, so the time runs from the lie itself, which is stricter.
The two conditions below are the promise's own, as docs/PROMISES.md states them. The last part holds
the registries to "one for one": a machine may rest only beside one that has cheated it, and only
for as long as that one does.
"""

import math
from collections import Counter
from collections.abc import Collection, Container, Iterable, Iterator
from itertools import pairwise, permutations

from blindpair_lab.trial.history import Attempt, Blow, Conduct, Corruption, History, Rest
from blindpair_lab.trial.violations import Findings, Kind

EXCLUSION_S = 30.0
CHECKED_WITHIN_S = 3.0  # of a lie, unless something ends its attempt first
DEMANDED_WITHIN_S = 19.0  # more, for an opening that is withheld
RUNS_ON_S = 15.0  # at most, a resting machine's attempts: the wait for a verdict, and a batch
HOST_PRICE = 3  # in seats, of a host in a failed check
GROUP_SHARE = 0.05  # of the seats, or twice an even share
_LOGGED_WITHIN_S = 2.0  # of one another, the lines that one registry logs for one change
_HARMLESS = ("cheat", "collude", "join", "leave", "starve")
_VOID_COMPLAINT, _NO_VERDICT = _KNOWN_BUGS = ("D9", "K-33")

Span = tuple[float, float]


def check_conduct(history: History, volunteer: Conduct) -> Findings:
    lies = [] if volunteer.only_drops else volunteer.corruptions
    first_at = min((lie.at for lie in [*lies, *volunteer.forgeries]), default=math.inf)
    if volunteer.evicted_at is not None and volunteer.evicted_at < first_at:
        yield Kind.HONEST_EVICTED, "had corrupted nothing"
    if objection := next(_objections_to_rests(history, volunteer), None):
        yield Kind.HONEST_SUSPENDED, objection
    else:
        yield from _check_suspension(history, volunteer)
    if (took_s := exclusion_s(history, volunteer) or 0) > EXCLUSION_S:
        yield Kind.LATE_EXCLUSION, f"could get work {took_s:.1f} s after it lied"
    elif (took_s := exclusion_s(history, volunteer, [_NO_VERDICT]) or 0) > EXCLUSION_S:
        yield Kind.KNOWN_BUG, f"stayed in for {took_s:.1f} s after it lied ({_VOID_COMPLAINT})"
    elif (took_s := exclusion_s(history, volunteer, []) or 0) > EXCLUSION_S:
        yield Kind.KNOWN_BUG, f"was not evicted {took_s:.1f} s after a signed lie ({_NO_VERDICT})"


def exclusion_s(
    history: History, volunteer: Conduct, but_for: Container[str] = _KNOWN_BUGS
) -> float | None:
    """A lie costs a machine all its work. A signed one also evicts it, and any other parts it from
    its victim. The time that the known bugs in `but_for` explain is left out."""
    if volunteer.only_drops:
        return None
    lies = [lie for lie in volunteer.corruptions if _was_checked(history, volunteer, lie)]
    times_s = [_until_out_s(history, volunteer, lie, but_for) for lie in lies]
    if volunteer.signs_its_lies:
        times_s += _until_evicted_s(history, volunteer, lies, but_for)
    else:
        times_s += [_until_separated_s(history, volunteer, lie) for lie in lies]
    return max(times_s, default=None)


def _until_out_s(
    history: History, liar: Conduct, lie: Corruption, but_for: Container[str]
) -> float:
    """Until it is both out and given no more work. That needs neither judges nor the ledger."""
    ends = (liar.rests_from, liar.evicted_at, liar.stopped_at, history.ended_at)
    worked_at = (attempt.at for attempt in history.attempts_with(liar))
    out_at = max([min(at for at in ends if at is not None), *worked_at])
    return _counted_s(history, lie.at, out_at, _void_spans(history, liar, lie, but_for))


def _until_evicted_s(
    history: History, liar: Conduct, lies: list[Corruption], but_for: Container[str]
) -> Iterator[float]:
    ends = (liar.evicted_at, liar.stopped_at, history.ended_at)
    out_at = min(at for at in ends if at is not None)
    for lie in lies:
        is_left_out = _NO_VERDICT in but_for and _is_beyond_the_judges(history, liar, lie)
        if not (_lacks_two_judges(history.blows, lie) or is_left_out):
            # The dealers' view opens without any rest.
            is_host = liar.keys.intersection(_committee(history, liar, lie)[:2])
            void_spans = _void_spans(history, liar, lie, but_for) if is_host else []
            yield _counted_s(history, lie.at, out_at, void_spans)
    # Even if each lie might have gone unchecked, an eviction shows that one did not.
    if liar.evicted_at is not None:
        worked_at = max([out_at, *(attempt.at for attempt in history.attempts_with(liar))])
        for lie in [each for each in liar.corruptions if each.at <= liar.evicted_at][-1:]:
            yield _counted_s(history, lie.at, worked_at, _void_spans(history, liar, lie, but_for))


def _is_beyond_the_judges(history: History, liar: Conduct, lie: Corruption) -> bool:
    """They hear only a host's first conflict, and none against a convict's partner."""
    if _had_forging_dealers(history, liar, lie) or _was_outrun(history, liar, lie):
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


def _was_outrun(history: History, liar: Conduct, lie: Corruption) -> bool:
    """Its partner ended their link first, by an unsigned lie in another attempt, and both rest.

    No honest machine has then seen the signed lie.
    """
    hosts = _committee(history, liar, lie)[:2]
    if liar.keys.isdisjoint(hosts):
        return False
    is_resting = any(it.until_at == math.inf and _is_between(it, hosts) for it in liar.rests)
    return is_resting and any(
        abs(other.at - lie.at) <= CHECKED_WITHIN_S and _couple(history, each, other) == set(hosts)
        for each in history.volunteers
        if not (each is liar or each.signs_its_lies or each.only_drops)
        for other in each.corruptions
    )


def _had_forging_dealers(history: History, liar: Conduct, lie: Corruption) -> bool:
    """Judges then give no verdict, so it ends in a rest, like a lie that was not signed."""
    keys = _committee(history, liar, lie)[2:]
    dealers = (each for each in history.volunteers if each.keys.intersection(keys))
    return sum(any(it.manifest == lie.manifest for it in each.forgeries) for each in dealers) == 2


def _void_spans(
    history: History, liar: Conduct, lie: Corruption, but_for: Container[str]
) -> list[Span]:
    """While a party to its quarrel was out for another's lie, which is the known bug D9.

    That one must have gone out just then. Had it been earlier, the attempt should have ended.
    """
    if _VOID_COMPLAINT not in but_for:
        return []
    others, spans = _parties(history, liar, lie) - liar.keys, list[Span]()
    for party in (each for each in history.volunteers if each.keys & others):
        rests = (it for it in party.rests if not any(map(liar.has_key, it.parties[:2])))
        spans += [(rest.at, rest.until_at) for rest in rests]
        if party.evicted_at is not None and not _may_stand_in(history, party, liar, lie):
            spans.append((party.evicted_at, math.inf))
        spans += _without_seats(history, party)
    void, due_at = list[Span](), lie.at + _detection_s(lie)
    # A verdict on the liar's partner frees the liar, and leaves nobody to complain of it.
    spans += [(rest.at, rest.until_at) for rest in liar.rests if _was_freed(liar, rest)]
    for from_at, until_at in sorted(spans):
        if lie.at - RUNS_ON_S <= from_at <= due_at:
            void.append((from_at, until_at))
            due_at = max(due_at, until_at + CHECKED_WITHIN_S)
    return void


def _may_stand_in(history: History, convict: Conduct, liar: Conduct, lie: Corruption) -> bool:
    """A convict stands for one dealer in one failed check, which is then not void."""
    dealers = _committee(history, liar, lie)[2:]
    failed_beside_it = {
        each.manifest
        for host in history.volunteers
        for each in (*host.corruptions, *host.forgeries)
        if host.keys.intersection((committee := _committee(history, host, each))[:2])
        and convict.keys.intersection(committee[2:])
    }
    out = [it for it in history.volunteers if it.keys.intersection(dealers) and it.evicted_at]
    return out == [convict] and failed_beside_it == {lie.manifest}


def _was_freed(volunteer: Conduct, rest: Rest) -> bool:
    return rest.until_at < (math.inf if volunteer.evicted_at is None else volunteer.evicted_at)


def _parties(history: History, liar: Conduct, lie: Corruption) -> set[str]:
    """Of the quarrel that the lie should lead to."""
    committee = _committee(history, liar, lie)
    if not liar.signs_its_lies or lie.is_output:
        return _couple(history, liar, lie)
    return set(committee if liar.keys.intersection(committee[:2]) else committee[2:])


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


# The first condition: the lie is detected, and those who detected it last long enough to say so.


def _detection_s(lie: Corruption) -> float:
    return CHECKED_WITHIN_S + DEMANDED_WITHIN_S * lie.is_withheld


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
        or (lie.is_withheld and _counted_s(history, lie.at, lie.at + EXCLUSION_S) < EXCLUSION_S - 1)
        or any(_silences_gateway(blow, attempt, lie) for blow in near)
        or any(_forestalls(history, member, lie) for member in members if member is not liar)
        or _was_overtaken(history, attempt, members, lie)
    )


def _was_overtaken(
    history: History, attempt: Attempt, members: list[Conduct], lie: Corruption
) -> bool:
    """No host saw anything amiss in its attempt, which another lie had just brought to a stop."""
    seen = (each.failed_checks for each in members)
    if lie.is_output or lie.is_withheld or any(it is None or lie.manifest in it for it in seen):
        return False
    out_at = (at for each in members for at in _outs_for_other_lies(history, each, lie))
    mute_at = (at for each in members for at in _silences(history, each, attempt.hosts))
    return any(abs(at - lie.at) <= CHECKED_WITHIN_S for at in out_at) or any(
        -CHECKED_WITHIN_S <= lie.at - at <= DEMANDED_WITHIN_S for at in mute_at
    )


def _outs_for_other_lies(history: History, member: Conduct, lie: Corruption) -> Iterator[float]:
    """A rest or eviction that only this lie explains shows that somebody has seen it."""
    outs = [] if member.evicted_at is None else [(member.evicted_at, [member])]
    for rest in member.rests:
        parties = [it for it in history.volunteers if any(map(it.has_key, rest.parties))]
        outs.append((rest.at, parties))
    for at, parties in outs:
        told = (it for each in parties for it in (*each.corruptions, *each.forgeries))
        yield from [at] * any(it is not lie and it.at <= at for it in told)


def _silences(history: History, member: Conduct, hosts: list[str]) -> Iterator[float]:
    """A host that withholds an opening falls silent only to that partner."""
    for each in (it for it in member.corruptions if it.is_withheld):
        its_pair = _committee(history, member, each)[:2] or hosts
        yield from [each.at] * (set(its_pair) == set(hosts) and not member.keys.isdisjoint(hosts))


def _is_between(rest: Rest, keys: Collection[str]) -> bool:
    is_among = (any(key.startswith(each) for key in keys) for each in rest.parties)
    return len(rest.parties) == len(keys) and all(is_among)


def _was_displaced(history: History, lie: Corruption) -> bool:
    """A rival that is only sealed ends nothing. The ledger must have put it in this one's place."""
    rival = history.displacements.get(lie.manifest)
    return rival is not None and (
        rival.from_at - CHECKED_WITHIN_S <= lie.at <= rival.until_at + CHECKED_WITHIN_S
    )


def _is_near(blow: Blow, lie: Corruption) -> bool:
    lasts_s = (blow.fault.for_s or 0) + CHECKED_WITHIN_S
    return blow.fault.do not in _HARMLESS and -_detection_s(lie) <= lie.at - blow.at <= lasts_s


def _silences_gateway(blow: Blow, attempt: Attempt, lie: Corruption) -> bool:
    """A committee that loses its gateway may stop. If that is only frozen, it works on unread."""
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


def _counted_s(
    history: History, from_at: float, until_at: float, excused: Iterable[Span] = ()
) -> float:
    """The time between these, less that in which too few registries were up."""
    counted_s = 0.0
    for down_at, up_at in sorted([*history.roster_outages, *excused]):
        counted_s += max(0.0, min(down_at, until_at) - from_at)
        from_at = max(from_at, up_at)
    return counted_s + max(0.0, until_at - from_at)


# One for one. Nothing else rests a machine: not slowness, nor a fault of any node.


def _objections_to_rests(history: History, volunteer: Conduct) -> Iterator[str]:
    for rest in volunteer.rests:
        parties = [each for key in rest.parties for each in history.volunteers if each.has_key(key)]
        cheaters = list(_cheaters_among(history, parties, rest)) if volunteer in parties else []
        if not cheaters:
            yield f"rested at {rest.at:.1f} s, with nobody who had cheated it"
        elif not any(_outlasts(its, rest, history) for each in cheaters for its in each.rests):
            yield f"rested from {rest.at:.1f} s, and for longer than its cheater"
        elif _lacks_its_denial(history, parties, cheaters, rest) and volunteer in parties[2:]:
            yield f"rested from {rest.at:.1f} s as a dealer, though no check had failed"


def _check_suspension(history: History, volunteer: Conduct) -> Findings:
    if (at := volunteer.suspended_at) is None:
        return

    def is_within(spans: Iterable[Span]) -> bool:
        """A roster may lag behind the log, but a rest that has long ended is no ground for it."""
        return any(
            from_at <= at
            and _counted_s(history, until_at, at, history.ledger_outages) <= EXCLUSION_S
            for from_at, until_at in spans
        )

    if is_within((it.at, it.until_at) for it in volunteer.rests):
        return
    said = f"was suspended at {at:.1f} s, in no quarrel"
    if is_within(_without_seats(history, volunteer)):
        yield Kind.KNOWN_BUG, f"{said}, since its group had no seat left (K-20)"
    else:
        yield Kind.HONEST_SUSPENDED, f"{said}, and its group had seats left"


def _cheaters_among(history: History, parties: list[Conduct], rest: Rest) -> Iterator[Conduct]:
    """Those who had by then done something that leads to just this quarrel."""

    def are_all_of(keys: Iterable[str]) -> bool:
        keys = set(keys)
        return len(keys) == len(parties) and all(each.keys & keys for each in parties)

    for liar in parties[:2]:
        for lie in (each for each in liar.corruptions if each.at <= rest.at):
            if not _committee(history, liar, lie):  # It was told in one of its attempts so far.
                begun = (each for each in history.attempts_with(liar) if each.at <= lie.at)
                placed = (Corruption(lie.at, each.manifest) for each in begun)
                yield from [liar] * any(are_all_of(_couple(history, liar, it)) for it in placed)
            elif not liar.only_drops:
                yield from [liar] * are_all_of(_parties(history, liar, lie))
            elif liar is parties[0]:  # a false accuser
                yield from [liar] * are_all_of(_committee(history, liar, lie))
    # A forgery fails its check if the forgers fall out of step.
    forged = (it for each in parties for it in each.forgeries if it.at <= rest.at)
    for forgery in forged:
        ring = [each for each in parties if each.colludes or forgery in each.forgeries]
        could_cause_it = len(ring) > 1 or ring[0] in parties[:2]
        if could_cause_it and all(_committee(history, each, forgery) for each in parties):
            yield from ring


def _outlasts(cheaters: Rest, other: Rest, history: History) -> bool:
    """A registry gives a machine one rest at a time, so no cheater can pay for two quarrels."""
    return (
        (cheaters.registry, cheaters.parties) == (other.registry, other.parties)
        and cheaters.at <= other.at + _LOGGED_WITHIN_S
        and min(other.until_at, history.ended_at) <= cheaters.until_at + _LOGGED_WITHIN_S
    )


def _lacks_its_denial(
    history: History, parties: list[Conduct], cheaters: list[Conduct], rest: Rest
) -> bool:
    """A false accuser may hold the dealers only until its partner has answered, if that one can."""
    accusations = {
        lie.manifest
        for liar in cheaters
        for lie in liar.corruptions
        if all(each.keys.intersection(_committee(history, liar, lie)) for each in parties)
    }
    # One that has said the same of this committee's attempt has nothing to deny.
    said = (it for it in parties[1].corruptions if it.at <= rest.at and not it.is_desertion)
    agrees = any(it.manifest in accusations for it in said)
    is_false = all(it.only_drops for it in cheaters) and parties[1] not in cheaters and not agrees
    blows = (each for each in history.blows if each.fault.do not in _HARMLESS)
    could_answer = parties[1].stopped_at is None and all(
        parties[1].name not in blow.victims for blow in blows
    )
    held_s = _counted_s(history, rest.at, min(rest.until_at, history.ended_at))
    return is_false and could_answer and held_s > EXCLUSION_S


def _without_seats(history: History, volunteer: Conduct) -> list[Span]:
    """When its kin may have used up their cap."""
    cap = _least_cap(history)
    kin = [
        _seats_spent(each)
        for each in history.volunteers
        if each.operator and each.group == volunteer.group and each is not volunteer
    ]

    def spent_at(at: float) -> int:
        return sum(max((n for (a, b), n in its if a <= at < b), default=0) for its in kin)

    moments = sorted({at for its in kin for span, _ in its for at in span})
    return [span for span in pairwise(moments) if spent_at(span[0]) >= cap]


def _least_cap(history: History) -> int:
    """A group's share of the seats that its cap leaves, among those that every listing has had."""
    named = [each for each in history.volunteers if each.operator]
    blows = (blow for blow in history.blows if blow.fault.do not in ("cheat", "collude"))
    struck = {name for blow in blows for name in blow.victims}
    steady = (each for each in named if each.stopped_at is None and each.name not in struck)
    sizes = Counter(each.group for each in steady).values()
    share = max(GROUP_SHARE, 2 / max(4, len({each.group for each in named})))
    fits = (n for n in range(sum(sizes)) if n <= share * sum(min(size, n) for size in sizes))
    return max([2, *fits])


def _seats_spent(volunteer: Conduct) -> list[tuple[Span, int]]:
    spent = [] if volunteer.evicted_at is None else [((volunteer.evicted_at, math.inf), 1)]
    for rest in volunteer.rests:
        has_failed_a_check = rest.parties[2:] and any(map(volunteer.has_key, rest.parties[:2]))
        spent.append(((rest.at, rest.until_at), HOST_PRICE if has_failed_a_check else 1))
    return spent
