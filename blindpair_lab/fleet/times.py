"""Where the time goes: the tables of `times.md`, for a fleet or for one machine."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from statistics import fmean, median

from blindpair_lab.fleet import misses
from blindpair_lab.fleet.journeys import PHASES, Journey, journeys
from blindpair_lab.fleet.meter import Look, Metered, Use, Window, role_of
from blindpair_lab.local.timing import Timings
from blindpair_lab.trial import service
from blindpair_lab.trial.history import Record
from blindpair_lab.trial.service import percentile

TIMES_FILE = "times.md"
_STEP_S = 15
_PERCENTS = {"Typical": 50, "90%": 90, "Slowest 1%": 99, "Last": 100}
_STARVED = 0.1  # the share of a machine's time that its host takes
_CROWDED = 1.5  # times the typical batch

Row = dict[str, object]
Figure = Callable[[Journey], float]


def tables(
    window: Window, records: list[Record], timings: Timings, metered: Sequence[Metered]
) -> dict[str, list[Row]]:
    """Of the asks that were sent in the window, but for the last table."""
    sent = [record for record in records if window.holds(record.sent_at)]
    found = sorted(journeys(sent, timings), key=lambda each: each.total_s)
    hosted = [each for each in found if each.hosts and each.at_hosts("running_s")]
    trips_ms = [it.round_trip_ms for its in timings.hosts.values() for it in its]
    line_s = median([each for each in trips_ms if each] or [0]) / 2000
    figures = _at_hosts(line_s, _stolen_by_node(window, metered))
    return {
        "Seconds for a request": list(_phases(sent, found, hosted, line_s)),
        "At the hosts, on average, in the first attempt": list(_compare(hosted, figures)),
        "Why the slowest 1% were last": _causes(hosted, figures),
        "Why asks were refused": list(misses.refused_asks(sent)),
        "Polls that got no offer": list(misses.refused_polls(window, timings)),
        "Each gateway's starts": list(misses.starts(window, timings)),
        "Each process, in percent of one core": list(_processes(window, metered)),
        "Each machine, in percent of its cores": list(_machines(window, metered)),
        "Through the run": list(_timeline(records, timings, metered)),
    }


def render(window: Window, found: Mapping[str, list[Row]]) -> str:
    lines = [f"# Where the time went, from {window.from_s:.0f} s to {window.until_s:.0f} s"]
    for title, rows in found.items():
        if rows:
            cells = [list(rows[0]), ["---"] * len(rows[0]), *(row.values() for row in rows)]
            lines += ["", f"## {title}", "", *(f"| {' | '.join(map(_cell, c))} |" for c in cells)]
    return "\n".join(lines) + "\n"


def _cell(value: object) -> str:
    if isinstance(value, float):
        return f"{value:.2f}" if abs(value) < 10 else f"{value:.1f}"
    return "" if value is None else str(value)


def _spread(name: str, values: Sequence[float]) -> Row:
    ranks = {title: percentile(values, percent) for title, percent in _PERCENTS.items()}
    return {"": name, "Requests": len(values), **ranks}


def _phases(
    sent: list[Record], found: list[Journey], hosted: list[Journey], line_s: float
) -> Iterator[Row]:
    yield _spread("**Whole**", service.finish_s(sent))
    if hosted:
        name = f"**The limit:** its exchanges and one round trip, at {1000 * line_s:g} ms each way"
        yield _spread(name, [(it.at_hosts("needed_exchanges") + 2) * line_s for it in hosted])
    for phase in PHASES if found else ():
        yield _spread(phase, [each.phases_s[phase] for each in found])
    for name in dict.fromkeys(name for each in found for name in each.beside_s):
        yield _spread(f"*{name}*", [it.beside_s[name] for it in found if name in it.beside_s])


def _at_hosts(line_s: float, stolen: Mapping[str, float]) -> dict[str, Figure]:
    """Hosts move in lock step, so an exchange takes the line's delay and their mean time."""

    def lines_s(it: Journey) -> float:
        return it.at_hosts("exchanges") * line_s

    return {
        "whole": lambda it: it.total_s,
        "before": lambda it: sum(it.phases_s[phase] for phase in PHASES[:7]),
        "line": lines_s,
        "engine": lambda it: it.at_hosts("engine_s"),
        "partner": lambda it: it.at_hosts("running_s") - it.at_hosts("engine_s") - lines_s(it),
        "dealer": lambda it: it.at_hosts("left_out_s"),
        "exchanges": lambda it: it.at_hosts("exchanges"),
        "batch": lambda it: it.at_hosts("batch_s") / it.at_hosts("running_s"),
        "stolen": lambda it: 100 * max(stolen.get(node, 0.0) for node in it.hosts),
    }


_TITLES = {
    "whole": "The whole request, s",
    "before": "Before its first pass, s",
    "line": "Frames on the line, s",
    "engine": "In the engine, for the whole batch, s",
    "partner": "Otherwise waiting for the partner's frame: TLS, other work, a core; s",
    "dealer": "Left out of a pass, for want of a dealer's chunk, s",
    "exchanges": "Exchanges",
    "batch": "Requests in its batch",
    "stolen": "Time stolen from the worse host's machine, %",
}


def _slowest(ordered: list[Journey]) -> list[Journey]:
    return ordered[len(ordered) * 99 // 100 :]


def _compare(ordered: list[Journey], figures: Mapping[str, Figure]) -> Iterator[Row]:
    """Only of requests with one attempt, since an attempt that is cut short has less of each."""
    whole = [each for each in ordered if not each.setbacks]
    groups = {"Up to the 90%": whole[: math.ceil(0.9 * len(whole))], "Slowest 1%": _slowest(whole)}
    for name, figure in figures.items() if whole else ():
        yield {"": _TITLES[name]} | {it: fmean(map(figure, group)) for it, group in groups.items()}


def _causes(ordered: list[Journey], figures: Mapping[str, Figure]) -> list[Row]:
    """A retry, or else whatever part of its time is furthest over the typical."""
    usual = {name: median(list(map(figure, ordered)) or [0]) for name, figure in figures.items()}

    def cause(it: Journey) -> str:
        if it.setbacks:
            return f"A retry, after {it.setbacks[0].lower().replace('_', ' ')}"
        over = {name: figure(it) - usual[name] for name, figure in figures.items()}
        at_hosts_s = over["line"] + over["engine"] + over["partner"]
        if over["before"] > max(at_hosts_s, over["dealer"]):
            return f"Waiting to start: {max(PHASES[:7], key=it.phases_s.__getitem__).lower()}"
        if over["dealer"] > at_hosts_s:
            return "Waiting for a dealer"
        if figures["stolen"](it) > 100 * _STARVED:
            return "A slower machine: over a tenth of its time was stolen"
        if figures["batch"](it) > _CROWDED * usual["batch"]:
            return "More work: over one and a half times the typical batch"
        return "Slow exchanges, with neither stolen time nor a large batch"

    counts = Counter(map(cause, _slowest(ordered))).most_common()
    return [{"Cause": name, "Requests": count} for name, count in counts]


def _share(window: Window, machine: Metered, of: Callable[[Look], float]) -> float:
    return sum(of(look) * weight for look, weight in window.weighed(machine.looks)) / window.span_s


def _stolen_by_node(window: Window, metered: Iterable[Metered]) -> dict[str, float]:
    return {
        node: share
        for machine in metered
        for share in [_share(window, machine, lambda look: look.stolen_core_s) / machine.cores]
        for look in machine.looks
        for node in look.use
    }


def _of_process(use: Use, at: int) -> tuple[float, float, float]:
    return use.processes_core_s[at] - use.kernel_s[at], use.kernel_s[at], use.queued_s[at]


def _processes(window: Window, metered: Iterable[Metered]) -> Iterator[Row]:
    """A node's children are its workers, or its replays. Each counts while it lives."""
    seen = defaultdict[str, defaultdict[object, list[tuple[float, ...]]]](lambda: defaultdict(list))
    for look, weight in window.weighed(look for machine in metered for look in machine.looks):
        for node, use in look.use.items():
            for at in range(len(use.kernel_s)):
                sample = (weight * each for each in (look.span_s, *_of_process(use, at)))
                seen[role_of(node) + ("'s child" if at else "")][node, at].append(tuple(sample))
    for role, processes in sorted(seen.items()):
        totals = [[sum(each) for each in zip(*its, strict=True)] for its in processes.values()]
        lived_s, *spent_s = (sum(each) for each in zip(*totals, strict=True))
        own, kernel, queued = (100 * each / lived_s for each in spent_s)
        samples = (sample for its in processes.values() for sample in its)
        yield {
            "": role,
            "Processes": len(processes),
            "Computing": own,
            "In the kernel, mostly sending": kernel,
            "Waiting for a core": queued,
            "Waiting for others": max(0.0, 100 - own - kernel - queued),
            "The busiest": max(100 * (a + b) / span_s for span_s, a, b, _ in totals),
            "Its worst 5 s": max(100 * (a + b) / span_s for span_s, a, b, _ in samples),
        }


def _machines(window: Window, metered: Iterable[Metered]) -> Iterator[Row]:
    kinds = defaultdict[str, list[Metered]](list)
    for machine in metered:
        roles = {role_of(node) for look in machine.looks for node in look.use}
        kinds[", ".join(sorted(roles))].append(machine)
    for kind, machines in sorted(kinds.items()):
        yield {"": kind, "Machines": len(machines)} | _of_machines(window, machines)


def _of_machines(window: Window, machines: list[Metered]) -> Row:
    def percents(of: Callable[[Look], float]) -> list[float]:
        return [100 * _share(window, machine, of) / machine.cores for machine in machines]

    busy, stolen = percents(lambda it: it.busy_core_s), percents(lambda it: it.stolen_core_s)
    nodes = percents(lambda it: sum(use.core_s for use in it.use.values()))
    return {
        "Cores": sum(machine.cores for machine in machines),
        "In nodes": fmean(nodes),
        "Besides: packets, tunnels, the lab": fmean(busy) - fmean(nodes),
        "Stolen": fmean(stolen),
        "Idle": 100 - fmean(busy) - fmean(stolen),
        "The busiest": max(busy),
        "The most stolen": max(stolen),
        "Any wait for a disk, % of the time": fmean(
            100 * _share(window, machine, lambda it: it.disk_s) for machine in machines
        ),
        "Mbit/s sent": fmean(_share(window, m, lambda it: it.sent_bytes * 8e-6) for m in machines),
    }


def _timeline(records: list[Record], timings: Timings, metered: Iterable[Metered]) -> Iterator[Row]:
    steps = defaultdict[int, list[Record]](list)
    for record in records:
        steps[int(record.sent_at // _STEP_S)].append(record)
    saves = defaultdict[int, list[tuple[str, float]]](list)
    for gateway, its in timings.gateways.items():
        for it in its:
            if it.left_at is not None and it.saved_at is not None:
                saves[int(it.left_at // _STEP_S)].append((gateway, it.saved_at - it.left_at))
    for step, sent in sorted(steps.items()):
        outcomes, finish_s = Counter(each.outcome for each in sent), service.finish_s(sent)
        window = Window(step * _STEP_S, (step + 1) * _STEP_S)
        saving_s = [took_s for _, took_s in saves[step]]
        serving = [[look.serving for look, _ in window.weighed(it.looks)] for it in metered]
        yield {
            "From, s": step * _STEP_S,
            "Asks a second": round(len(sent) / _STEP_S),
            "Refused": outcomes["refused"],
            "Failed": outcomes["failed"] + outcomes["dropped"],
            "Finish, typical": percentile(finish_s, 50),
            "Slowest 1%": percentile(finish_s, 99),
            "First token, slowest 1%": percentile(service.first_token_s(sent), 99),
            "Ledger, typical": percentile(saving_s, 50),
            "Ledger, last": percentile(saving_s, 100),
            "Gateways in use": len({gateway for gateway, _ in saves[step]}),
            "Volunteers serving": sum(min(each) for each in serving) if all(serving) else None,
        }
