"""What a failure costs the askers, on real processes under load. Each has a trial of its own."""

from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from itertools import pairwise
from pathlib import Path

import msgspec

from blindpair_lab.bench import outside
from blindpair_lab.bench.metered import Row
from blindpair_lab.trial import service
from blindpair_lab.trial.history import Blow, Record
from blindpair_lab.trial.service import percentile
from blindpair_lab.workloads.traffic import Traffic, generate
from blindpair_lab.workloads.workload import Event, Fault, Target, Workload

FIRST_AT_S = 35.0
"""By then the first answers have ended, so a failure meets answers of every age."""

_OUTAGE_S = 10.0
_EVERY_ROLE: tuple[Target, ...] = (
    *("ledger", "registry", "gateway", "issuer", "relay", "judge", "volunteer"),
)

Schedule = Callable[[float], Iterator[Event]]
"""From the seconds for which asks keep coming, to the faults."""


def _once(*faults: Fault) -> Schedule:
    return lambda _: (Event(FIRST_AT_S, fault=fault) for fault in faults)


def _every(period_s: int, *faults: Fault) -> Schedule:
    return lambda seconds: (
        Event(at_s, fault=fault)
        for at_s in range(int(FIRST_AT_S), int(seconds), period_s)
        for fault in faults
    )


def _all_restart(*, reboots: bool) -> Schedule:
    fault = partial(Fault, "restart", fraction=1, for_s=_OUTAGE_S, reboots=reboots)
    return _once(*map(fault, _EVERY_ROLE))


FAILURES: dict[str, Schedule] = {
    "gateway": _once(Fault("kill", "gateway")),
    # Several, since one host has few answers. Those that one death hit have ended by the next.
    "host": _every(30, Fault("kill", "host"), Fault("join", "volunteer")),
    # A frozen host closes no link, like one whose lid is shut.
    "silent": _every(30, Fault("pause", "host", for_s=25), Fault("join", "volunteer")),
    "frozen-gateway": _once(Fault("pause", "gateway", for_s=30)),
    "tenth": _every(20, *(Fault(do, "volunteer", fraction=0.1) for do in ("kill", "join"))),
    "everything": _all_restart(reboots=False),
    "power-cut": _all_restart(reboots=True),  # Releases before 0.7.0 cannot play this one.
}


async def measure(
    name: str,
    folder: Path,
    traffic: Traffic,
    seed: int,
    program: Sequence[str],
    options: Sequence[str],
) -> Row:
    events = [*generate(traffic, seed).events, *FAILURES[name](traffic.seconds)]
    await outside.play(folder, Workload(sorted(events, key=lambda it: it.at)), program, options)
    trial = outside.layout_in(folder).root
    report = outside.report_of(trial)
    blows = msgspec.convert(report["faults"], list[Blow])
    checked = {name: report[name] for name in ("wrong", "honest_evicted", "violations")}
    return {"failure": name, **summarise(outside.records_of(trial), blows), **checked}


def summarise(records: list[Record], blows: list[Blow]) -> Row:
    """An answer is hit if its gateway, or a member of its committee, died while it ran."""
    struck = [(it, at) for it in records if (at := _first_hit_at(it, blows)) is not None]
    hit = {record.ask for record, _ in struck}
    spared = [it for it in records if it.ask not in hit and it.outcome == "finished"]
    usual_s = percentile(service.finish_s(spared), 50)
    finishes_s = service.finish_s([record for record, _ in struck])
    added_s = [] if usual_s is None else [each - usual_s for each in finishes_s]
    pauses_s = [_longest_pause_s(record, at) for record, at in struck]
    losses = service.losses(records)
    return {
        "asks": len(records),
        "refused": len(records) - losses.accepted,
        "failed": losses.failed,
        "hit": len(struck),
        "restarted": sum(_was_restarted(record, at) for record, at in struck),
        "further_tickets": sum(_took_a_ticket(record, at) for record, at in struck),
        "pause_p50_s": percentile(pauses_s, 50),
        "pause_max_s": percentile(pauses_s, 100),
        "added_p50_s": percentile(added_s, 50),
        "added_max_s": percentile(added_s, 100),
        "spared_pause_p50_s": percentile((_longest_pause_s(it, 0) for it in spared), 50),
        "spared_finish_p50_s": usual_s,
        "finish_p99_s": percentile(service.finish_s(records), 99),
        **_return_of_service(records, blows),
        "errors": dict(Counter(f"{it.outcome}: {it.error}" for it in records if it.error)),
    }


def _first_hit_at(record: Record, blows: list[Blow]) -> float | None:
    for blow in blows:
        begun = [attempt for attempt in record.attempts if attempt.at <= blow.at]
        is_running = any(from_at <= blow.at < until_at for from_at, until_at in record.spans)
        if is_running and begun and blow.keys & {*begun[-1].committee, begun[-1].gateway}:
            return blow.at
    return None


def _was_restarted(record: Record, hit_at: float) -> bool:
    """An attempt that only goes on at another gateway keeps its manifest."""
    earlier = {attempt.manifest for attempt in record.attempts if attempt.at <= hit_at}
    return any(attempt.manifest not in earlier for attempt in record.attempts)


def _took_a_ticket(record: Record, hit_at: float) -> bool:
    """One that its client had not seen start is sealed again, but for the same ticket."""
    last = max(attempt.number for attempt in record.attempts if attempt.at <= hit_at)
    return any(attempt.number > last for attempt in record.attempts)


def _longest_pause_s(record: Record, after: float) -> float:
    """Before its first output, an answer counts as paused only from `after` on."""
    marks = [piece.at for piece in record.pieces]
    if record.outcome != "finished":
        marks.append(record.ended_at or after)
    if after and marks[0] > after:
        marks.insert(0, after)
    return max((late - early for early, late in pairwise(marks) if late > after), default=0.0)


def _return_of_service(records: list[Record], blows: list[Blow]) -> Row:
    """Counted from when the machines were started again, if they were."""
    started_at = max((it.at + it.fault.for_s for it in blows if it.fault.for_s), default=None)
    if started_at is None:
        return {}

    def first_s(times: Iterator[float]) -> float | None:
        return min((round(at - started_at, 3) for at in times if at > started_at), default=None)

    return {
        "first_output_after_s": first_s(piece.at for it in records for piece in it.pieces),
        "first_accepted_after_s": first_s(it.accepted_at or 0 for it in records),
    }
