"""A trial with real volunteers, and what each role's processes cost once the load is steady.

The trial is another process, and is watched only from outside. So any release's program can be
measured in the same way, on the same workload.
"""

import asyncio
import contextlib
import json
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import msgspec

from blindpair.base.errors import BadInput, BlindpairError
from blindpair_lab.bench import outside
from blindpair_lab.bench.metered import Row
from blindpair_lab.fleet import times
from blindpair_lab.fleet.meter import Look, Meter, Metered, Window, count_serving, role_of
from blindpair_lab.local.layout import Layout
from blindpair_lab.local.plan import cores
from blindpair_lab.local.processes import Process
from blindpair_lab.local.timing import Timings
from blindpair_lab.trial.asker import DRAW_AHEAD_S
from blindpair_lab.trial.run import TIMINGS_FILE
from blindpair_lab.workloads.traffic import Traffic, generate

FILLING_S = 45.0
"""By then the first answers have ended, so that as many end as begin."""

_SAMPLE_EVERY_S = 5.0  # a killed node takes at most this much of its time with it
_LABS_OWN = ("wire", "crowd")  # the delayed links, and the askers' devices
_WITH_CHILDREN = ("ledger", "gateway", "relay", "issuer")  # looking for them is slow
_FIGURES = (
    *("cores", "volunteers", "asks", "finished", "failed", "refused", "wrong"),
    *("finish_p50_s", "finish_p99_s", "first_token_p99_s", "mb_per_answer", "core_s_per_answer"),
    *("corruptions", "cheaters_evicted", "honest_evicted", "violations"),
)


async def measure(
    folder: Path, traffic: Traffic, seed: int, program: Sequence[str], options: Sequence[str]
) -> Row:
    """`program` runs some release's `blindpair`, and `options` are for its `trial`."""
    if traffic.seconds <= FILLING_S:
        raise BadInput(f"the load is steady only after {FILLING_S:g} s, so it must last longer")
    layout, steady_s = outside.layout_in(folder), traffic.seconds - FILLING_S
    looks: list[Look] = []
    meters: list[asyncio.Task[dict[str, float]]] = []

    def meter(launcher: Process) -> None:
        meters.append(asyncio.create_task(_meter(launcher, layout, steady_s, looks)))

    await outside.play(folder, generate(traffic, seed), program, options, meter)
    core_s = meters[0].result() if meters and meters[0].done() else {}
    figures = summarise(layout.root, core_s, FILLING_S, traffic.seconds)
    if (layout.root / TIMINGS_FILE).exists():
        (folder / times.TIMES_FILE).write_text(_times(layout.root, looks, traffic.seconds))
    return figures


def _times(trial: Path, looks: list[Look], until_s: float) -> str:
    records = outside.records_of(trial)
    timings = msgspec.json.decode((trial / TIMINGS_FILE).read_bytes(), type=Timings)
    window = Window(FILLING_S, until_s)
    return times.render(window, times.tables(window, records, timings, [Metered(cores(), looks)]))


def summarise(trial: Path, core_s: dict[str, float], from_s: float, until_s: float) -> Row:
    """`core_s` is what each role used between those times of the trial."""
    report = outside.report_of(trial)
    records = map(json.loads, (trial / "history.jsonl").read_bytes().splitlines())
    answers = sum(_share_within(record, from_s, until_s) for record in records)
    if not answers:
        raise BlindpairError(f"nothing was answered in the steady window; see {trial}")
    nodes = {role: used / answers for role, used in core_s.items() if role not in _LABS_OWN}
    return {name: report[name] for name in _FIGURES} | {
        "steady_answers_per_s": round(answers / (until_s - from_s), 2),
        "steady_core_s_per_answer": round(sum(nodes.values()), 3),
        "by_role": {role: round(used, 3) for role, used in sorted(nodes.items())},
        "labs_own": {role: round(core_s.get(role, 0) / answers, 3) for role in _LABS_OWN},
    }


def _share_within(record: dict[str, Any], from_s: float, until_s: float) -> float:
    """Of a finished answer's text. Whole answers end in waves, so their count would be coarser."""
    if record["outcome"] != "finished":
        return 0.0
    within = sum(len(each["text"]) for each in record["pieces"] if from_s <= each["at"] < until_s)
    return within / sum(len(each["text"]) for each in record["pieces"])


async def _meter(
    launcher: Process, layout: Layout, steady_s: float, looks: list[Look]
) -> dict[str, float]:
    await asyncio.sleep(DRAW_AHEAD_S + FILLING_S)
    until_s, meter = time.monotonic() + steady_s, Meter("127.0.0.1")

    def look() -> dict[tuple[str, Process], float]:
        nodes = {node.name: node.process for node in layout.census().nodes} | _labs_own(launcher)
        living = (name for name, it in nodes.items() if role_of(name) == "volunteer" and it.alive)
        serving = count_serving(layout.nodes / name for name in living)
        meter.look(FILLING_S + steady_s + time.monotonic() - until_s, nodes, serving)
        return dict(_core_s(nodes))

    first = last = look()
    while (left_s := until_s - time.monotonic()) > 0:
        await asyncio.sleep(min(left_s, _SAMPLE_EVERY_S))
        last = last | look()
    looks += meter.looks[1:]  # The first has all that was used before the window.
    used: dict[str, float] = defaultdict(float)
    for (role, process), core_s in last.items():
        used[role] += core_s - first.get((role, process), 0)
    return used


def _labs_own(launcher: Process) -> dict[str, Process]:
    found = {}
    for process in launcher.descendants():
        with contextlib.suppress(OSError):
            command = Path(f"/proc/{process.pid}/cmdline").read_text()
            for role in _LABS_OWN:
                if f".{role} import main" in command:
                    found[f"{role}-{process.pid}"] = process
    return found


def _core_s(nodes: dict[str, Process]) -> Iterator[tuple[tuple[str, Process], float]]:
    """Of each living process so far, with its role."""
    for name, node in nodes.items():
        children = node.descendants() if role_of(name) in _WITH_CHILDREN else []
        for process in (node, *children):
            if (core_s := process.core_s()) and process.alive:
                yield (role_of(name), process), core_s
