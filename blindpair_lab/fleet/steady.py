"""The figures of a fleet's steady window, which leaves out filling up and draining."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping

import msgspec

from blindpair_lab.fleet.idlers import IDLERS
from blindpair_lab.fleet.meter import Look, Metered, Use, Window, role_of
from blindpair_lab.fleet.phases import Phase, phases
from blindpair_lab.trial import service
from blindpair_lab.trial.history import Blow, Record
from blindpair_lab.trial.service import percentile

CROWD = "crowd"  # a process of askers: it is metered like a node, but is not one
NO_NODES = (CROWD, IDLERS)

_IDLE_CORE_SHARE = 0.05


class OfRole(msgspec.Struct):
    nodes: int
    core_s_per_answer: float
    busiest_process: float  # the share of one core, over the whole window
    busiest_process_peak: float  # between any two looks
    memory_p50_mb: float | None
    memory_max_mb: float | None
    growth_p50_mb: float | None  # from a node's first look in the window to its last
    growth_max_mb: float | None


class OfMachines(msgspec.Struct):
    """Those that run the same roles. Bytes can be counted only for a whole machine."""

    machines: int
    mb_per_answer: float
    core_s_per_answer: float
    other_core_s_per_answer: float  # what was not in any node or crowd: tunnels, and the lab
    busiest: float  # the share of its cores, over the whole window
    busiest_peak: float
    most_stolen: float  # the share of its cores that a virtual machine was kept waiting for


class Steady(msgspec.Struct, kw_only=True):
    """Rates and costs are of the answers that ended in the window; times, of the asks it sent."""

    from_s: float
    until_s: float
    asks_per_s: float
    asks_in_busiest_s: int
    answers_per_s: float
    refused_share: float
    failed_share: float  # of those not refused
    retried_share: float
    finish_p50_s: float | None
    finish_p99_s: float | None
    first_token_p50_s: float | None
    first_token_p99_s: float | None
    core_s_per_answer: float  # over all nodes
    mb_per_answer: float  # over all machines, the askers' too
    serving_at_start: int
    serving_least: int
    idle_volunteer_p50_mb: float | None  # at the start
    roles: dict[str, OfRole]
    machines: dict[str, OfMachines]
    phases: list[Phase]


def measure(
    window: Window,
    records: list[Record],
    metered: Mapping[str, Metered],
    blows: Iterable[Blow] = (),
) -> Steady:
    sent = [record for record in records if window.holds(record.sent_at)]
    outcomes = Counter(record.outcome for record in sent)
    finish_s, first_s = service.finish_s(sent), service.first_token_s(sent)
    answers = sum(r.outcome == "finished" and window.holds(r.ended_at) for r in records)
    roles = _roles(window, metered.values(), max(1, answers))
    machines = _machines(window, metered.values(), max(1, answers))
    taken = max(1, len(sent) - outcomes["refused"])
    moments = range(int(window.from_s), int(window.until_s) + 1)
    return Steady(
        from_s=window.from_s,
        until_s=window.until_s,
        asks_per_s=round(len(sent) / window.span_s, 1),
        asks_in_busiest_s=max(Counter(int(r.sent_at) for r in sent).values(), default=0),
        answers_per_s=round(answers / window.span_s, 1),
        refused_share=round(outcomes["refused"] / max(1, len(sent)), 5),
        failed_share=round((outcomes["failed"] + outcomes["dropped"]) / taken, 5),
        retried_share=round(sum(len(record.attempts) > 1 for record in sent) / taken, 5),
        finish_p50_s=percentile(finish_s, 50),
        finish_p99_s=percentile(finish_s, 99),
        first_token_p50_s=percentile(first_s, 50),
        first_token_p99_s=percentile(first_s, 99),
        core_s_per_answer=round(
            sum(r.core_s_per_answer for n, r in roles.items() if n not in NO_NODES), 3
        ),
        mb_per_answer=round(sum(each.mb_per_answer for each in machines.values()), 2),
        serving_at_start=_serving(metered.values(), 0),
        serving_least=min(_serving(metered.values(), at) for at in moments),
        idle_volunteer_p50_mb=percentile(_idle_mb(metered.values()), 50),
        roles=roles,
        machines=machines,
        phases=phases(window, blows, metered),
    )


def _nearest(machine: Metered, at: float) -> list[Look]:
    return [min(machine.looks, key=lambda look: abs(look.at - at))] if machine.looks else []


def _serving(metered: Iterable[Metered], at: float) -> int:
    return sum(look.serving for machine in metered for look in _nearest(machine, at))


def _idle_mb(metered: Iterable[Metered]) -> Iterator[float]:
    for look in (look for machine in metered for look in _nearest(machine, 0)):
        for node, use in look.use.items():
            if role_of(node) == "volunteer" and use.core_s < _IDLE_CORE_SHARE * look.span_s:
                yield use.mb


Series = list[tuple[Use, Look, float]]


def _roles(window: Window, metered: Iterable[Metered], answers: int) -> dict[str, OfRole]:
    series: dict[str, dict[str, Series]] = defaultdict(lambda: defaultdict(list))
    for look, weight in window.weighed(look for machine in metered for look in machine.looks):
        for node, use in look.use.items():
            series[role_of(node)][node].append((use, look, weight))
    return {role: _role(window, list(series[role].values()), answers) for role in sorted(series)}


def _role(window: Window, nodes: list[Series], answers: int) -> OfRole:
    samples = [sample for node in nodes for sample in node]
    busiest_s = max(sum(use.busiest_core_s * weight for use, _, weight in node) for node in nodes)
    growths_mb = [node[-1][0].mb - node[0][0].mb for node in nodes]
    return OfRole(
        len(nodes),
        round(sum(use.core_s * weight for use, _, weight in samples) / answers, 4),
        round(busiest_s / window.span_s, 2),
        round(max(use.busiest_core_s / look.span_s for use, look, _ in samples), 2),
        *(percentile((use.mb for use, _, _ in samples), percent) for percent in (50, 100)),
        *(percentile(growths_mb, percent) for percent in (50, 100)),
    )


def _machines(window: Window, metered: Iterable[Metered], answers: int) -> dict[str, OfMachines]:
    kinds: dict[str, list[Metered]] = defaultdict(list)
    for machine in metered:
        roles = {role_of(node) for look in machine.looks for node in look.use}
        kinds["+".join(sorted(roles))].append(machine)
    return {kind: _alike(window, kinds[kind], answers) for kind in sorted(kinds)}


def _alike(window: Window, machines: list[Metered], answers: int) -> OfMachines:
    seen = [(machine.cores, list(window.weighed(machine.looks))) for machine in machines]
    looks = [weighed for _, own in seen for weighed in own]
    busy_s = sum(look.busy_core_s * weight for look, weight in looks)
    nodes_s = sum(use.core_s * weight for look, weight in looks for use in look.use.values())
    means = (sum(look.busy_core_s * weight for look, weight in own) / n for n, own in seen)
    stolen = (sum(look.stolen_core_s * weight for look, weight in own) / n for n, own in seen)
    peaks = (look.busy_core_s / look.span_s / n for n, own in seen for look, _ in own)
    return OfMachines(
        len(machines),
        round(sum(look.sent_bytes * weight for look, weight in looks) / 1e6 / answers, 3),
        round(busy_s / answers, 4),
        round((busy_s - nodes_s) / answers, 4),
        round(max(means) / window.span_s, 2),
        round(max(peaks, default=0), 2),
        round(max(stolen) / window.span_s, 2),
    )
