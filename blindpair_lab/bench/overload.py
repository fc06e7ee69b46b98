"""Real committees that are offered too much, or lose their processor or their gateway in mid-run.

Every volunteer has the seats of a whole core, though they all share this machine. So only the pace
that hosts promise keeps the gateway from taking far too much.
"""

from collections.abc import Iterable
from itertools import pairwise
from pathlib import Path

from msgspec.structs import replace

from blindpair_lab.bench.metered import Row, run_metered
from blindpair_lab.local.plan import Plan, usual_volunteers, workers_for
from blindpair_lab.trial import service
from blindpair_lab.trial.history import Record
from blindpair_lab.trial.run import most_lines
from blindpair_lab.workloads.traffic import Traffic, generate
from blindpair_lab.workloads.workload import Workload

_ROUND_TRIP_MS, _SEATS = 20, 48
_LENGTHS = (600, 300)
_FLOODING_GROUP = 0


async def measure(
    folder: Path, rate: float, flood: float, scenarios: tuple[str, ...], seconds: float, seed: int
) -> Row:
    """All groups together ask at `rate`, and one of them adds `flood`."""
    traffic = Traffic(rate, seconds, scenarios=scenarios, burst_share=0, lengths=_LENGTHS)
    events = [*generate(traffic, seed).events]
    if flood:
        more = generate(Traffic(flood, seconds, burst_share=0, lengths=_LENGTHS), seed + 1).events
        events += [replace(it, ask=replace(it.ask, group=_FLOODING_GROUP)) for it in more if it.ask]
    workload = Workload(sorted(events, key=lambda event: event.at))
    workers = workers_for(most_lines(workload))
    plan = Plan(usual_volunteers(_ROUND_TRIP_MS), _ROUND_TRIP_MS, _SEATS, workers=workers)
    run = await run_metered(workload, folder, plan)
    adapted_at = min((it.at + service.ADAPTED_AFTER_S for it in events if it.fault), default=0)
    groups = [ask.group for _, ask in workload.asks]
    later = service.losses(run.records, adapted_at)
    return run.figures("asks", "accepted", "failed", "refused", "retries", "goodput_per_s") | {
        "accepted_15_s_after_the_fault": later.accepted,
        "failed_of_those": later.failed,
        "refused_share_from_then": _refused(it for it in run.records if it.sent_at >= adapted_at),
        "refused_share_of_other_groups": _refused(
            each for each in run.records if groups[each.ask] != _FLOODING_GROUP
        ),
        "longest_pause_p99_s": service.percentile(map(_longest_pause_s, run.records), 99),
        **run.figures("first_token_p99_s", "finish_p50_s", "finish_p99_s", "core_s_per_answer"),
    }


def _refused(records: Iterable[Record]) -> float:
    refusals = [record.accepted_at is None for record in records]
    return sum(refusals) / max(1, len(refusals))


def _longest_pause_s(record: Record) -> float:
    return max((later.at - earlier.at for earlier, later in pairwise(record.pieces)), default=0.0)
