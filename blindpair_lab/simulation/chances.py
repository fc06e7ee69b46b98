"""Whether an ask could have been answered, given the faults that were played.

An ask needs a way from its client through a relay to a gateway that has the ledger and a committee.
It may fail only if no such way existed for long enough. What that still lets pass is listed in
journal/bugs/bug-n-pace-3-any-fault-excused-every-failure.md.
"""

import copy
import math
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Set
from dataclasses import dataclass
from itertools import pairwise
from statistics import median

from blindpair.client.shortlist import Choice
from blindpair.protocol import lengths
from blindpair.protocol.assignment import MAX_COMMITTEES, MEMBERS
from blindpair.protocol.routes import Reach
from blindpair_lab.simulation.schedule import Harm, ScheduledFault
from blindpair_lab.trial.checker import DEADLINE_S
from blindpair_lab.trial.history import Conduct, History, Record
from blindpair_lab.trial.violations import Kind, Violation
from blindpair_lab.workloads.workload import Ask

RECOVERY_S = 15.0
"""To notice a loss, find another way, and read the prompt again. A silence alone takes 8 s."""

_START_S = 6.0  # a batch, the prompt, and the polls at either end
_ACCEPTED_WITHIN_S = 45.0  # for a second try
_STEP_S = 0.25
_BLIP_S = 0.1
_FOR_GOOD = (Harm.KILL, Harm.LEAVE, Harm.MEDDLE, Harm.FRAME, Harm.CHEAT)
_OF_THE_WHOLE_ROLE = (Harm.MEDDLE, Harm.SWINDLE, Harm.ABORT, Harm.FRAME)
_RESTARTS = (Harm.RESTART, Harm.POWER_CUT, Harm.WIPE)

Played = tuple[float, ScheduledFault, str]  # when, and on which machine
Named = tuple[float, str, Choice]  # when, and by which client


@dataclass(frozen=True)
class _Outage:
    """`machine`, or all of a role, cannot work with those whose names begin with `others`."""

    machine: str
    others: str
    from_s: float
    until_s: float

    def parts(self, one: str, other: str) -> bool:
        return any(
            self.machine in (near, near.partition("-")[0]) and far.startswith(self.others)
            for near, far in ((one, other), (other, one))
        )


class Chances:
    def __init__(
        self,
        history: History,
        played: list[Played],
        machines: Iterable[str],
        named: list[Named],
        hidden: Mapping[str, Reach] = {},
    ) -> None:
        self._hidden = hidden
        self._history, self._machines, self._named = history, list(machines), named
        self._names = {key: each.name for each in history.volunteers for key in each.keys}
        self._colluders = {each.name for each in history.volunteers if each.colludes}
        self._faults = list(_outages(played))
        self._outages = [*self._faults, *_exclusions(history.volunteers)]
        self._restarts = [(at_s, name) for at_s, each, name in played if each.harm in _RESTARTS]

    def needless_failures(self) -> Iterator[Violation]:
        """Whoever spends a token twice at once has only themselves to blame."""
        for first, ask in zip(self._history.records, self._history.asks, strict=True):
            if first.outcome == "failed" and first.accepted_at is None:
                yield Violation(Kind.NEEDLESS_FAILURE, f"ask {first.ask}", "was never decided")
            if first.outcome == "refused" and self._met_an_idle_network(first, ask):
                yield Violation(Kind.NEEDLESS_FAILURE, f"ask {first.ask}", "was refused needlessly")
            for record in first.tries:
                if record.outcome == "failed" and not ask.replay_early:
                    yield from self._needless_failure(first, record, ask)

    def _met_an_idle_network(self, record: Record, ask: Ask) -> bool:
        """With a usual length, before any fault, and while nobody else had asked."""
        until_s = record.ended_at or math.inf
        others = (each for each in self._history.records if each is not record)
        is_first = all(each.sent_at > until_s for each in others)
        is_unharmed = all(each.from_s > until_s for each in self._outages)
        is_usual = ask.max_tokens <= lengths.USUAL_MAX_TOKENS and not ask.replay_early
        return is_first and is_unharmed and is_usual and self._has_way(record, until_s, set())

    def _needless_failure(self, first: Record, record: Record, ask: Ask) -> Iterator[Violation]:
        subject = f"ask {record.ask}"
        forgers = self._places_of_forgers(first, record.ended_at or math.inf)
        if len(forgers) >= MAX_COMMITTEES:
            yield Violation(Kind.KNOWN_BUG, subject, "failed, as all its committees forged (K-30)")
            return
        needed_s = _START_S
        if record.accepted_at is not None:
            needed_s += lengths.round_up(ask.max_tokens) * self._pace_s()
        had_s = self._served_s(record)
        # Admission must not take what would not finish even if nothing were to go wrong.
        if had_s < min(needed_s, DEADLINE_S):
            if self._had_no_honest_one_rested()._served_s(record) >= min(needed_s, DEADLINE_S):
                yield Violation(Kind.KNOWN_BUG, subject, "failed, as honest machines rested (K-20)")
            return
        needed = self._in_all_its_committees(record, forgers)
        if self._served_s(record, needed) < min(needed_s, had_s):
            yield Violation(Kind.KNOWN_BUG, subject, "was stranded by one machine (N-pace-4)")
        else:
            said = f"{record.error}; it needed {needed_s:.0f} s, and had a way for {had_s:.0f}"
            yield Violation(Kind.NEEDLESS_FAILURE, subject, said)

    def _places_of_forgers(self, record: Record, by_s: float) -> set[int]:
        forgers = [it.committee for each in record.tries for it in each.stops if it.at <= by_s]
        return {
            choice.place
            for _, client, choice in self._named
            if client == f"client-{record.ask}"
            and [key.hex() for key in choice.committee.members] in forgers
        }

    def _pace_s(self) -> float:
        steps = (step for record in self._history.records for step in pairwise(record.pieces))
        return median([(new.at - old.at) / len(new.text) for old, new in steps] or [0.0])

    def _in_all_its_committees(self, record: Record, forgers: Set[int]) -> set[str]:
        """If it ended by going round as many as a question may be shown to, less the forgers."""
        until_s = record.ended_at or math.inf
        last = {
            choice.place: {self._names[key.hex()] for key in choice.committee.members}
            for at_s, client, choice in self._named
            if client == f"client-{record.ask}" and until_s - RECOVERY_S <= at_s <= until_s
            if choice.place not in forgers
        }
        has_no_other = len(last) + len(forgers) >= MAX_COMMITTEES
        return set.intersection(*last.values()) if has_no_other else set()

    def _served_s(self, record: Record, needed: Set[str] = frozenset()) -> float:
        return _STEP_S * len(list(self._served_at(record, needed)))

    def _served_at(self, record: Record, needed: Set[str] = frozenset()) -> Iterator[float]:
        """The steps of its time in which it had a way, less `RECOVERY_S` after each loss of one."""
        resumes_at_s = since_s = record.spans[-1][0] if record.spans else record.sent_at
        allowed_s = _ACCEPTED_WITHIN_S if record.accepted_at is None else DEADLINE_S
        for step in range(round(allowed_s / _STEP_S)):
            at_s = since_s + step * _STEP_S
            if self._is_struck(record, at_s) or not self._has_way(record, at_s, needed):
                resumes_at_s = at_s + RECOVERY_S
            if at_s >= resumes_at_s:
                yield at_s

    def _is_struck(self, record: Record, at_s: float) -> bool:
        """Whether a machine that it may be using has just failed, or it has just met one."""
        if any(at_s - _STEP_S < stop.at <= at_s for stop in record.stops):
            return True
        in_use = dict.fromkeys((*self._of("gateway"), *self._of("relay")), -math.inf)  # since when
        for attempt in [each for each in record.attempts if each.at <= at_s][-1:]:
            in_use |= {self._names[key]: attempt.at for key in attempt.committee}
        return any(
            at_s - _STEP_S < max(each.from_s, in_use[each.machine]) <= min(at_s, each.until_s)
            for each in self._outages
            if each.machine in in_use
        )

    def _has_way(self, record: Record, at_s: float, needed: Set[str]) -> bool:
        outages = [each for each in self._outages if each.from_s <= at_s < each.until_s]

        def meet(one: str, other: str) -> bool:
            return not any(outage.parts(one, other) for outage in outages)

        def has_committee(gateway: str) -> bool:
            well = {
                it for it in self._of("volunteer") if meet(it, gateway) and meet(it, "volunteer")
            }
            # Only registries can break a question's committees up, or tell a new process of any.
            for from_s, until_s in self._history.roster_outages:
                if from_s <= at_s < until_s:
                    lost = {name for at, name in self._restarts if from_s - RECOVERY_S < at <= at_s}
                    known = ({self._names[key] for key in it.committee} for it in record.attempts)
                    return gateway not in lost and any(each <= well - lost for each in known)
            can_seat = len(well) >= MEMBERS and len(well - self._colluders) >= MEMBERS - 1
            return can_seat and needed <= well and self._can_link(well)

        return any(
            meet(f"client-{record.ask}", relay) and meet(relay, gateway)
            for gateway in self._of("gateway")
            if meet(gateway, "ledger") and has_committee(gateway)
            for relay in self._of("relay")
        )

    def _can_link(self, well: Set[str]) -> bool:
        """Whether any four can. A closed machine links only to an open one, or through it."""
        reaches = Counter(self._hidden.get(each, Reach.OPEN) for each in well)
        # One open host can have one closed dealer. Its partner and the other dealer then punch.
        usable = len(well) - reaches[Reach.CLOSED] + min(reaches[Reach.CLOSED], reaches[Reach.OPEN])
        return reaches[Reach.OPEN] >= 2 or usable >= MEMBERS

    def _had_no_honest_one_rested(self) -> "Chances":
        chances, volunteers = copy.copy(self), self._history.volunteers
        cheaters = (each for each in volunteers if each.corruptions or each.colludes)
        chances._outages = [*self._faults, *_exclusions(cheaters)]
        return chances

    def _of(self, role: str) -> list[str]:
        return [name for name in self._machines if name.startswith(role)]


def _exclusions(volunteers: Iterable[Conduct]) -> Iterator[_Outage]:
    for each in volunteers:
        yield from (_Outage(each.name, "", rest.at, rest.until_at) for rest in each.rests)
        if each.suspended_at is not None:
            yield _Outage(each.name, "", each.suspended_at, math.inf)


def _outages(played: list[Played]) -> Iterator[_Outage]:
    """A machine that is slow, or lies, is no way either. One that only repeats itself is.

    So is a relay or a client that is a little slow, since no step of a committee waits for those.
    """
    for at_s, fault, name in played:
        is_blip = fault.harm is Harm.SLOW and fault.delay_s <= _BLIP_S
        is_harmless = is_blip and fault.role in ("relay", "client")
        if fault.harm not in (Harm.REPLAY, Harm.COLLUDE) and not is_harmless:
            machine = fault.role if fault.harm in _OF_THE_WHOLE_ROLE else name
            until_s = math.inf if fault.harm in _FOR_GOOD else at_s + fault.for_s
            yield _Outage(machine, fault.others, at_s, until_s)
