"""From every machine's testimony to the reports, by the checker of a trial on one machine."""

import dataclasses
import gc
from pathlib import Path

import msgspec

from blindpair.base.errors import BadInput
from blindpair_lab.fleet import idlers, stand_ins, steady, testimony, times
from blindpair_lab.fleet.meter import Metered, Window, role_of
from blindpair_lab.fleet.references import Reference, references
from blindpair_lab.fleet.script import Script, read_asks, read_script
from blindpair_lab.fleet.steady import Steady
from blindpair_lab.fleet.testimony import OfAskers, OfNodes
from blindpair_lab.linking.large import link
from blindpair_lab.local.layout import Layout
from blindpair_lab.local.plan import Plan
from blindpair_lab.local.timing import Timings
from blindpair_lab.trial import checker, report
from blindpair_lab.trial import references as real
from blindpair_lab.trial.history import Blow, Conduct, History
from blindpair_lab.trial.rests import Rests
from blindpair_lab.trial.run import write_results
from blindpair_lab.trial.violations import Kind, Violation
from blindpair_lab.trial.witness import first_eviction

STEADY_FILE = "steady.json"
_FILLS_IN_S = 60.0  # about as long as an answer takes


def reference_for(script: Script) -> Reference:
    return stand_ins.reference_answer if script.stand_ins else real.reference_answer


def judge(
    layout: Layout,
    gathered: Path,
    out: Path,
    lost: frozenset[str] = frozenset(),
    window: Window | None = None,
) -> tuple[report.Report, Steady]:
    """A machine that is `lost` need not testify, and counts as a crash."""
    gc.disable()  # It would go through millions of records again and again, and free nothing.
    script = read_script(layout)
    nodes = testimony.read(gathered, OfNodes, script.machines)
    askers = testimony.read(gathered, OfAskers, script.crowds)
    missing = (set(script.machines) - nodes.keys()) | (set(script.crowds) - askers.keys())
    if missing - lost:
        raise BadInput(f"{gathered} has no testimony from {', '.join(sorted(missing - lost))}")

    history = _history(layout, script, list(nodes.values()), askers)
    last_at = script.last_ask_at
    window = window or Window(min(_FILLS_IN_S, last_at / 2), max(1.0, last_at))
    spells = [spell for of in askers.values() for spell in of.idle]
    figures = _measure(window, history, nodes, spells, out)
    violations = [Violation(Kind.CRASH, machine, "was lost") for machine in sorted(missing)]
    violations += checker.check(history) + [
        each for of in nodes.values() for each in of.node_violations
    ]
    if not history.is_settled:
        violations.append(Violation(Kind.CRASH, "the ledger", "never came back"))
    summary = _summarise(script, history, violations, list(nodes.values()))
    passages = {name: each for of in nodes.values() for name, each in of.passages.items()}
    if linking := link(passages, history.records, script.batch_s):
        report.add_linking(summary, linking)
    write_results(out, summary, history.records)
    return summary, figures


def _measure(
    window: Window,
    history: History,
    nodes: dict[str, OfNodes],
    spells: list[idlers.Spell],
    out: Path,
) -> Steady:
    metered = {machine: Metered(of.cores, of.looks) for machine, of in nodes.items()}
    timings = Timings()
    for of in nodes.values():
        timings.gateways |= of.timings.gateways
        timings.hosts |= of.timings.hosts
        timings.refused |= of.timings.refused
    figures = steady.measure(window, history.records, metered, history.blows)
    out.mkdir(parents=True, exist_ok=True)
    (out / STEADY_FILE).write_bytes(msgspec.json.format(msgspec.json.encode(figures)) + b"\n")
    found = times.tables(window, history.records, timings, list(metered.values()))
    idle = idlers.table(window, spells, history.records, list(metered.values()))
    found["What idle askers cost"] = list(idle)
    (out / times.TIMES_FILE).write_text(times.render(window, found))
    return figures


def _summarise(
    script: Script, history: History, violations: list[Violation], nodes: list[OfNodes]
) -> report.Report:
    whole = Window(0, script.last_ask_at + checker.DEADLINE_S)
    looks = list(whole.weighed(look for of in nodes for look in of.looks))
    used = [
        (role_of(node), use.core_s * weight)
        for look, weight in looks
        for node, use in look.use.items()
    ]
    cost = report.Cost(
        sum(core_s for role, core_s in used if role not in steady.NO_NODES),
        round(sum(look.sent_bytes * weight for look, weight in looks)),
        sum(core_s for role, core_s in used if role == "judge"),
    )
    return msgspec.structs.replace(
        report.summarise(history, violations, Plan(4, seats=script.seats), cost),
        cores=sum(of.cores for of in nodes),
        volunteers=sum(part.role == "volunteer" and not part.is_spare for part in script.parts),
        cover_floor=script.cover_floor,
        round_trip_ms=None,
    )


def _history(
    layout: Layout, script: Script, nodes: list[OfNodes], askers: dict[str, OfAskers]
) -> History:
    asks = [ask for _, ask in read_asks(layout)]
    records = [packed.unpack() for of in askers.values() for packed in of.records]
    digests = {ask: digest for of in nodes for ask, digest in of.reference_digests.items()}
    blows = _blows(script, [blow for of in nodes for blow in of.blows])
    reader = askers.get(script.crowds[0])
    return History(
        asks=asks,
        references=references(reference_for(script), asks, records, digests),
        records=sorted(records, key=lambda record: record.ask),
        books=list(testimony.readings(reader.books if reader else ())),
        is_settled=bool(reader and reader.is_settled),
        volunteers=conduct(nodes, blows),
        ended_at=max(of.at for of in nodes),
        blows=blows,
        removals=[removal for of in nodes for removal in of.removals],
        tamperings=sum(of.tamperings for of in nodes),
        misreported=frozenset(each for of in nodes for each in of.misreported),
        waits=[wait for of in nodes for wait in of.waits],
        cover_tokens=frozenset(token for of in nodes for token in of.cover_tokens),
        cover_attempts=[attempt for of in nodes for attempt in of.cover_attempts],
    )


def conduct(nodes: list[OfNodes], blows: list[Blow]) -> list[Conduct]:
    """A volunteer's machine knows what it did, and only the registries' know what became of it."""
    evictions = [eviction for of in nodes for eviction in of.evictions]
    rests = Rests((line for of in nodes for line in of.registries_lines), blows)
    return [
        dataclasses.replace(
            volunteer,
            evicted_at=first_eviction(volunteer.keys, evictions),
            rests=rests.of(volunteer.keys),
            suspended_at=rests.suspended_at(volunteer.keys),
        )
        for of in nodes
        for volunteer in of.volunteers
    ]


def _blows(script: Script, played: list[Blow]) -> list[Blow]:
    """As played, or else as scripted: a machine that has rebooted does not remember."""
    seen = {(blow.fault.do, name) for blow in played for name in blow.victims}
    rest = [b for b in script.blows if any((b.fault.do, n) not in seen for n in b.victims)]
    return sorted(played + rest, key=lambda blow: blow.at)
