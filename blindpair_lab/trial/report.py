"""A trial's figures, and its three files."""

from collections import Counter
from dataclasses import dataclass

import msgspec

from blindpair_lab.internet.conditions import Router
from blindpair_lab.linking.attacker import Linking
from blindpair_lab.local.plan import Plan, cores
from blindpair_lab.trial import service
from blindpair_lab.trial.exclusion import exclusion_s
from blindpair_lab.trial.history import Attempt, Blow, Conduct, History, Record
from blindpair_lab.trial.service import Condition, Losses, percentile
from blindpair_lab.trial.setbacks import added_s_by_fault
from blindpair_lab.trial.violations import Kind, Violation, worded


@dataclass(frozen=True)
class Cost:
    core_s: float
    sent_bytes: int
    judges_core_s: float = 0.0  # of those that run now

    def __sub__(self, other: "Cost") -> "Cost":
        judges_core_s = max(0.0, self.judges_core_s - other.judges_core_s)
        return Cost(self.core_s - other.core_s, self.sent_bytes - other.sent_bytes, judges_core_s)


class Setback(msgspec.Struct):
    """Of the answers that lost a host or a gateway in their middle to one kind of fault."""

    answers: int
    added_p50_s: float | None
    added_max_s: float | None


class Career(msgspec.Struct):
    """Of a cheater that never signs its lies. The time runs from its first lie to its last work."""

    corruptions: int
    worked_s: float
    was_suspended: bool


class OfRouter(msgspec.Struct):
    """The volunteers behind one kind, and their seats in the committees that finished answers."""

    volunteers: int
    hosted: int
    dealt: int


class Privacy(msgspec.Struct):
    """How far an audit looked, and what it found there. Its violations go with all the others."""

    machines: int
    operators: int
    searched_mb: dict[str, float]
    prompts_unsought: int  # so short or so common that finding them would mean nothing
    held: dict[str, list[str]]  # by role


class Report(msgspec.Struct, kw_only=True):
    """report.json. None means that there was no sample."""

    asks: int
    accepted: int
    finished: int
    failed: int
    refused: int
    invalid: int
    hung_up: int
    dropped: int
    wrong: int
    in_parts: int
    stopped_by_device: int
    retries: int
    retries_per_answer: float | None
    ledger_writes_per_answer: float | None
    committees_max: int
    answers_per_s: float
    goodput_per_s: float | None
    finish_p50_s: float | None
    finish_p99_s: float | None
    first_token_p99_s: float | None
    ending_max_s: float | None
    once_adapted: Losses | None
    batch_wait_max_s: float
    ledger_wait_p50_s: float | None
    ledger_wait_max_s: float
    core_s_per_answer: float | None
    mb_per_answer: float | None
    client_mb_per_answer: float | None  # from a client's arrival until its ask has ended
    forwarded_mb: float  # in all, by volunteers for others. `mb_per_answer` has both hops.
    answers_hosted_behind_routers: int  # finished by a pair with a host that cannot be dialled
    routers: dict[str, OfRouter]  # by kind, if the volunteers live in homes
    corruptions: int
    forgeries: int
    tamperings: int
    cheaters_evicted: int
    honest_evicted: int
    exclusion_max_s: float
    exclusion_p50_s: float | None
    cheaters_suspended: int
    honest_suspended: int
    never_signed: list[Career]
    work_after_lying_s: list[float]  # for each liar, from its first lie, with nothing excused
    judges_share: float | None
    setbacks: dict[str, Setback]
    double_charges: int
    lost_charges: int
    replay_answers_max: int  # that one token gave a changed client, beside its first
    ledger_checked: bool
    violations: list[str]
    conditions: dict[str, Condition]
    cores: int
    volunteers: int
    seats: int
    cover_floor: float
    cover_charged: int
    round_trip_ms: float | None  # None where the lab does not set it
    uplink_mbit_s: float  # likewise 0, as are the next two
    loss: float
    behind_nat: float
    faults: list[Blow]
    known_bugs: list[str] = []  # further violations, which docs/KNOWN-ISSUES.md explains
    link_rate: float | None = None
    link_chance: float | None = None
    link_interval: tuple[float, float] | None = None
    link_askers: int = 0
    link_batch_size: float | None = None
    link_pair_rate: float | None = None
    link_pair_chance: float | None = None
    link_coalitions: dict[str, Linking] = {}
    audit: Privacy | None = None

    @property
    def broken(self) -> list[str]:
        return self.violations + self.known_bugs

    @property
    def missed_conditions(self) -> list[str]:
        return [name for name, condition in self.conditions.items() if not condition.held]


def summarise(history: History, violations: list[Violation], plan: Plan, cost: Cost) -> Report:
    records, volunteers = history.records, history.volunteers
    outcomes = Counter(record.outcome for record in records)
    subjects = Counter(kind for kind, _ in {(each.kind, each.subject) for each in violations})
    charged = history.books[-1].charges if history.books else {}
    suspended = [each for each in volunteers if each.rests_from is not None]
    exclusions_s = [s for each in volunteers if (s := exclusion_s(history, each)) is not None]
    answers = outcomes["finished"]
    finish_s = service.finish_s(records)
    endings_s = (until_at - from_at for record in records for from_at, until_at in record.spans)
    retries = sum(map(retries_of, records))
    writes = sum(
        len(it.tickets) for name, it in charged.items() if name not in history.cover_tokens
    )
    ledger_waits_s = [wait.ledger_s for wait in history.waits if not wait.receipt_s]
    wrong, honest_evicted = subjects[Kind.WRONG_TOKEN], subjects[Kind.HONEST_EVICTED]
    finishers = [r.attempts[-1] for r in records if r.outcome == "finished" and r.attempts]
    hidden = {key for it in volunteers if it.router not in (None, Router.OPEN) for key in it.keys}
    return Report(
        asks=len(history.asks),
        accepted=service.losses(records).accepted,
        finished=answers,
        failed=outcomes["failed"],
        refused=outcomes["refused"],
        invalid=outcomes["invalid"],
        hung_up=outcomes["hung_up"],
        dropped=outcomes["dropped"],
        wrong=wrong,
        in_parts=sum(bool(record.parts) for record in records),
        stopped_by_device=sum(len(each.stops) for record in records for each in record.tries),
        retries=retries,
        retries_per_answer=_ratio(retries, answers),
        ledger_writes_per_answer=_ratio(writes, answers),
        committees_max=max(map(_committees, records), default=0),
        answers_per_s=_ratio(answers, _busy_s(records)) or 0.0,
        goodput_per_s=service.goodput_per_s(records),
        finish_p50_s=percentile(finish_s, 50),
        finish_p99_s=percentile(finish_s, 99),
        first_token_p99_s=percentile(service.first_token_s(records), 99),
        ending_max_s=percentile(endings_s, 100),
        once_adapted=service.losses_once_adapted(records, history.blows),
        batch_wait_max_s=percentile((wait.batch_s for wait in history.waits), 100) or 0.0,
        ledger_wait_p50_s=percentile(ledger_waits_s, 50),
        ledger_wait_max_s=percentile(ledger_waits_s, 100) or 0.0,
        core_s_per_answer=_ratio(cost.core_s, answers),
        mb_per_answer=_ratio(cost.sent_bytes / 1e6, answers),
        client_mb_per_answer=_ratio(sum(each.client_bytes for each in records) / 1e6, answers),
        forwarded_mb=round(sum(each.forwarded_bytes for each in volunteers) / 1e6, 3),
        answers_hosted_behind_routers=sum(not hidden.isdisjoint(it.hosts) for it in finishers),
        routers=_routers(volunteers, finishers),
        corruptions=sum(len(each.corruptions) for each in volunteers),
        forgeries=len({lie.manifest for each in volunteers for lie in each.forgeries}),
        tamperings=history.tamperings,
        cheaters_evicted=sum(each.evicted_at is not None for each in volunteers) - honest_evicted,
        honest_evicted=honest_evicted,
        exclusion_max_s=round(max(exclusions_s, default=0.0), 3),
        exclusion_p50_s=percentile(exclusions_s, 50),
        cheaters_suspended=sum(bool(each.corruptions) for each in suspended),
        honest_suspended=sum(not (each.corruptions or each.colludes) for each in suspended),
        never_signed=[
            _career(history, each)
            for each in volunteers
            if each.corruptions and not each.signs_its_lies
        ],
        work_after_lying_s=sorted(
            _career(history, it).worked_s for it in volunteers if it.corruptions
        ),
        judges_share=_ratio(cost.judges_core_s, cost.core_s) if cost.judges_core_s else None,
        setbacks={
            fault: Setback(len(added_s), percentile(added_s, 50), percentile(added_s, 100))
            for fault, added_s in added_s_by_fault(history).items()
        },
        double_charges=subjects[Kind.DOUBLE_CHARGE] + subjects[Kind.OVERSPEND],
        lost_charges=subjects[Kind.LOST_CHARGE],
        replay_answers_max=max(
            (sum(bool(it.pieces) for it in r.replays) for r in records), default=0
        ),
        ledger_checked=history.is_settled,
        violations=worded(violations, are_known=False),
        known_bugs=worded(violations, are_known=True),
        conditions=service.conditions(records, wrong, honest_evicted),
        cores=cores(),
        volunteers=plan.volunteers,
        seats=plan.volunteer_seats(),
        cover_floor=plan.cover_floor,
        cover_charged=len(history.cover_tokens.intersection(charged)),
        round_trip_ms=plan.round_trip_ms,
        uplink_mbit_s=plan.uplink_mbit_s,
        loss=plan.loss,
        behind_nat=plan.behind_nat,
        faults=history.blows,
    )


def add_linking(report: Report, linking: Linking) -> None:
    low, high = linking.request.interval
    report.link_rate, report.link_chance = round(linking.request.rate, 4), round(linking.chance, 4)
    report.link_interval = round(low, 4), round(high, 4)
    report.link_askers, report.link_batch_size = (
        linking.request.askers,
        round(linking.batch_size, 2),
    )
    report.link_pair_rate = round(linking.pair.rate, 4)
    report.link_pair_chance = round(linking.pair_chance, 4)


def _routers(volunteers: list[Conduct], finishers: list[Attempt]) -> dict[str, OfRouter]:
    kinds = {key: each.router for each in volunteers for key in each.keys}
    hosted = Counter(kinds.get(key) for attempt in finishers for key in attempt.hosts)
    seated = Counter(kinds.get(key) for attempt in finishers for key in attempt.committee)
    return {
        kind.value: OfRouter(count, hosted[kind], seated[kind] - hosted[kind])
        for kind, count in Counter(each.router for each in volunteers).items()
        if kind
    }


def _career(history: History, cheater: Conduct) -> Career:
    first_at = cheater.corruptions[0].at
    last_at = max([first_at, *(attempt.at for attempt in history.attempts_with(cheater))])
    is_out = cheater.rests_from is not None
    return Career(len(cheater.corruptions), round(last_at - first_at, 3), is_out)


def retries_of(record: Record) -> int:
    """The first attempt at each part is no retry."""
    return max(0, len(record.attempts) - max(1, len(record.spans)))


def _committees(record: Record) -> int:
    return len({frozenset(attempt.committee) for attempt in record.attempts})


def _busy_s(records: list[Record]) -> float:
    """From the first ask to the last answer."""
    ends = [record.ended_at or 0 for record in records if record.outcome == "finished"]
    return max(ends) - min(record.sent_at for record in records) if ends else 0


def _ratio(amount: float, per: float) -> float | None:
    return round(amount / per, 3) if per else None


def as_json(report: Report) -> str:
    return msgspec.json.format(msgspec.json.encode(report).decode()) + "\n"
