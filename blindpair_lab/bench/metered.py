"""A trial, with every node's memory read from outside as it runs."""

import asyncio
import contextlib
import time
from dataclasses import dataclass
from pathlib import Path

import msgspec

from blindpair.base.errors import BadInput, BlindpairError
from blindpair.net.member import background
from blindpair_lab.local.layout import Layout, NodeEntry
from blindpair_lab.local.notes import Notes
from blindpair_lab.local.plan import Plan
from blindpair_lab.trial.history import Record
from blindpair_lab.trial.report import Report
from blindpair_lab.trial.run import run_trial
from blindpair_lab.workloads.workload import Workload

_SAMPLE_EVERY_S = 5.0

Row = dict[str, object]


class Sample(msgspec.Struct):
    """One node with its children, such as a gateway's workers."""

    at_s: float  # since the network was ready
    node: str
    role: str
    resident_mb: float
    hosting: int


@dataclass(frozen=True)
class Metered:
    report: Report
    records: list[Record]
    samples: list[Sample]

    def figures(self, *names: str) -> Row:
        return {name: getattr(self.report, name) for name in names}

    def answers_per_s(self, from_s: float, until_s: float) -> float:
        """By the tokens of finished answers, since whole answers end in waves."""
        finished = (record for record in self.records if record.outcome == "finished")
        answers = sum(
            sum(len(piece.text) for piece in each.pieces if from_s <= piece.at < until_s)
            / each.reach
            for each in finished
        )
        return answers / (until_s - from_s)


async def run_metered(workload: Workload, folder: Path, plan: Plan) -> Metered:
    """Gives no figures for a run that broke a promise."""
    samples: list[Sample] = []
    async with background(_keep_sampling(Layout(folder), samples)):
        report = await run_trial(workload, folder, plan, lambda _: None)
    if report.violations:
        raise BlindpairError(f"promises were broken; see {folder}: {report.violations[0]}")
    history = await asyncio.to_thread((folder / "history.jsonl").read_bytes)
    return Metered(report, msgspec.json.Decoder(Record).decode_lines(history), samples)


async def _keep_sampling(layout: Layout, samples: list[Sample]) -> None:
    while not _is_ready(layout):  # noqa: ASYNC110 (it is told by a file)
        await asyncio.sleep(0.1)
    began_s = time.monotonic()
    with (layout.root / "samples.jsonl").open("wb", buffering=0) as file:
        while True:
            taken = await asyncio.to_thread(_sample_all, layout, time.monotonic() - began_s)
            file.write(msgspec.json.Encoder().encode_lines(taken))
            samples += taken
            await asyncio.sleep(_SAMPLE_EVERY_S)


def _is_ready(layout: Layout) -> bool:
    with contextlib.suppress(BadInput):
        census = layout.census()
        return census.is_ready and any(helper.alive for helper in census.helpers)
    return False


def _sample_all(layout: Layout, at_s: float) -> list[Sample]:
    """A process that is exiting gives up its memory before it counts as stopped."""
    samples = (_sample(layout, node, at_s) for node in layout.census().nodes if node.process.alive)
    return [sample for sample in samples if sample.resident_mb]


def _sample(layout: Layout, node: NodeEntry, at_s: float) -> Sample:
    has_children = node.role in ("ledger", "gateway")
    family = [node.process, *(node.process.descendants() if has_children else ())]
    return Sample(
        round(at_s, 1),
        node.name,
        node.role,
        round(sum(each.resident_bytes() for each in family) / 1e6, 1),
        Notes(layout, node.name).hosting,
    )
