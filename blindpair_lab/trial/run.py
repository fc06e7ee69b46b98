"""A trial from start to end: launch, play, settle, judge, and write it all down."""

import asyncio
import bisect
import contextlib
import dataclasses
import math
import random
import time
from collections.abc import Callable
from itertools import groupby
from operator import itemgetter
from pathlib import Path

import msgspec

from blindpair.ledger.store import Store
from blindpair.model.tokenizer import CONTEXT_TOKENS
from blindpair.net.member import background
from blindpair.protocol.receipts import quorum
from blindpair_lab import clock
from blindpair_lab.audit.inquiry import Inquiry
from blindpair_lab.audit.seizure import Seizures
from blindpair_lab.linking.live import STRONGEST, link
from blindpair_lab.local import disks
from blindpair_lab.local.helper import Helper
from blindpair_lab.local.network import Network, launch
from blindpair_lab.local.overdue import due_within
from blindpair_lab.local.plan import Plan, cores
from blindpair_lab.trial import checker, page, report
from blindpair_lab.trial.asker import DRAW_AHEAD_S
from blindpair_lab.trial.crowd import Gather, Play, WorkOutAnswers
from blindpair_lab.trial.exclusion import EXCLUSION_S
from blindpair_lab.trial.faults import Faults, require_playable
from blindpair_lab.trial.history import History, Record
from blindpair_lab.trial.people import Person, person_for
from blindpair_lab.trial.violations import Kind, Violation
from blindpair_lab.trial.witness import Witness
from blindpair_lab.workloads.workload import Workload

TIMINGS_FILE = "timings.json"
_RESULTS = ("history.jsonl", "report.json", "report.html", TIMINGS_FILE)
_ASKS_PER_CROWD = 150
_CORES_PER_CROWD = 4
_LINE_S = 100
_LENGTHS_SAMPLED = 1000
SETTLE_WITHIN_S = checker.DEADLINE_S + 30
_OVERDUE_S = 400.0  # after the last ask or fault
_S_PER_TOKEN = 0.6  # more for an ask, which may come in parts
_CHECKING_S = 1.0  # more for each ask, whose reference must be worked out
_LOOK_EVERY_S = 0.5

Say = Callable[[str], None]


async def run_trial(workload: Workload, folder: Path, plan: Plan, say: Say) -> report.Report:
    for _, fault in workload.faults:
        require_playable(fault)
    plan = dataclasses.replace(plan, cover_lengths=sample_lengths(workload))
    say(f"Starting {plan}.")
    async with contextlib.AsyncExitStack() as stack:
        network = await stack.enter_async_context(launch(folder, plan))
        for name in _RESULTS:  # Or a trial that broke off would seem to have an earlier one's.
            (network.layout.root / name).unlink(missing_ok=True)
        store = await stack.enter_async_context(network.office.store())
        crowds = await _gather_crowds(stack, network, len(workload.asks))
        people = [person_for(number, ask) for number, (_, ask) in enumerate(workload.asks)]
        network.enrol({person.code: person.group for person in people if person.group})
        _keep_old_copies(network, workload)
        seizures = Seizures(network) if plan.audited else None
        if seizures:
            await seizures.take_controls()
        return await _Trial(workload, people, network, store, crowds, seizures).run(say)


def most_lines(workload: Workload) -> int:
    """The most clients that poll at once. One that is refused polls on like any other."""
    times_s = [at_s for at_s, _ in workload.asks]
    lines = (bisect.bisect(times_s, at_s + _LINE_S) - first for first, at_s in enumerate(times_s))
    return max(lines, default=0)


def sample_lengths(workload: Workload) -> tuple[tuple[int, int], ...]:
    """A sample for cover to imitate, as a federation would take from its gateways."""
    lengths = ((len(a.prompt.encode(errors="replace")), a.max_tokens) for _, a in workload.asks)
    valid = [each for each in lengths if min(each) > 0 and sum(each) <= CONTEXT_TOKENS]
    return tuple(random.Random(0).sample(valid, min(len(valid), _LENGTHS_SAMPLED)))


async def _gather_crowds(
    stack: contextlib.AsyncExitStack, network: Network, asks: int
) -> list[Helper]:
    crowds = []
    for _ in range(max(1, min(math.ceil(asks / _ASKS_PER_CROWD), cores() // _CORES_PER_CROWD))):
        crowds.append(await Helper.start("blindpair_lab.trial.crowd"))
        stack.push_async_callback(crowds[-1].stop)
    layout, plan = network.layout, network.plan
    gather = Gather(layout.client_file, layout if plan.audited else None, plan.leaky)
    await asyncio.gather(*(crowd.call(gather) for crowd in crowds))
    return crowds


def _keep_old_copies(network: Network, workload: Workload) -> None:
    if any(fault.do == "rewind" for _, fault in workload.faults):
        for node in network.nodes:
            with node.frozen():
                disks.keep_old_copy(network.layout, node.name)


def write_results(folder: Path, summary: report.Report, records: list[Record]) -> None:
    (folder / "history.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(records))
    (folder / "report.json").write_text(report.as_json(summary))
    (folder / "report.html").write_text(page.render(summary, records), encoding="utf-8")


def node_violations(network: Network, faults: Faults, witness: Witness) -> list[Violation]:
    found = [Violation(Kind.CRASH, node.name, "stopped") for node in faults.crashed()]
    for node in network.nodes:
        found += [
            Violation(Kind.CRASH, node.name, f"logged {bug}") for bug in sorted(witness.bugs(node))
        ]
    return found


def _due_s(workload: Workload) -> float:
    ends_s = [
        at_s + _S_PER_TOKEN * min(ask.max_tokens, CONTEXT_TOKENS) for at_s, ask in workload.asks
    ]
    ends_s += [at_s + (fault.for_s or 0) for at_s, fault in workload.faults]
    return max(ends_s, default=0) + _OVERDUE_S + _CHECKING_S * len(workload.asks)


class _Trial:
    def __init__(
        self,
        workload: Workload,
        people: list[Person],
        network: Network,
        store: Store,
        crowds: list[Helper],
        seizures: Seizures | None,
    ) -> None:
        self._workload, self._network, self._crowds = workload, network, crowds
        self._asks, self._people = workload.asks, people
        self._origin_s = time.monotonic() + DRAW_AHEAD_S
        self._origin_unix_s, self._seizures = clock.BOOTED_AT_UNIX_S + self._origin_s, seizures
        self._witness = Witness(network, store, self._origin_unix_s)
        self._faults = Faults(network, self._now, random.Random(0), seizures)

    async def run(self, say: Say) -> report.Report:
        say(f"Playing {len(self._asks)} asks and {len(self._workload.faults)} faults.")
        async with due_within(_due_s(self._workload)):
            summary, records = await self._play_and_judge(say)
        if self._seizures:
            say("Searching all that each node could know.")
            summary.audit, leaks = await self._audit(self._seizures, records)
            summary.violations += map(str, leaks)
            summary.link_coalitions = link(self._network.layout, records)
            if linking := summary.link_coalitions.get(STRONGEST):
                report.add_linking(summary, linking)
        root = self._network.layout.root
        write_results(root, summary, records)
        if self._network.plan.timed:
            (root / TIMINGS_FILE).write_bytes(msgspec.json.encode(self._witness.timings()))
        return summary

    async def _play_and_judge(self, say: Say) -> tuple[report.Report, list[Record]]:
        before = await self._cost()
        witness = self._witness
        watching = [witness.keep_reading_books()]
        watching += [self._seizures.seize_in_midstream()] if self._seizures else []
        async with background(*watching, self._faults.keep_replacing_cheaters()):
            records, _ = await asyncio.gather(self._play_asks(), self._play_faults())
        await self._faults.dismiss(self._network.of_role("cover"))
        say("Waiting for the ledger to settle.")
        is_settled = await witness.settle(0 if self._ledger_is_lost() else SETTLE_WITHIN_S)
        await self._await_evictions()
        cost = await self._cost() - before
        await self._network.wiring.capture(None)
        say("Checking every answer against the reference.")
        return await self._judge(records, is_settled, cost), records

    async def _audit(
        self, seizures: Seizures, records: list[Record]
    ) -> tuple[report.Privacy, list[Violation]]:
        await seizures.seize_all()
        prompts = [ask.prompt for _, ask in self._asks]
        return await Inquiry(
            self._network, seizures.copies, self._origin_unix_s, records, prompts, self._people
        ).hold()

    async def _play_asks(self) -> list[Record]:
        numbered, count = list(enumerate(self._asks)), len(self._crowds)
        plays = [
            Play(dict(numbered[at::count]), self._people, self._origin_s) for at in range(count)
        ]
        shares = await asyncio.gather(*map(Helper.call, self._crowds, plays))
        return sorted((record for share in shares for record in share), key=lambda r: r.ask)

    async def _play_faults(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for at, timed in groupby(self._workload.faults, key=itemgetter(0)):
                await asyncio.sleep(at - self._now())
                tasks.create_task(self._faults.play(*(fault for _, fault in timed)))

    async def _await_evictions(self) -> None:
        def is_awaited() -> bool:
            volunteers = self._witness.conduct(self._faults.stopped_at)
            signers = (v for v in volunteers if v.corruptions and v.signs_its_lies)
            at_large = (v for v in signers if v.evicted_at is None)
            return any(self._now() <= v.corruptions[-1].at + EXCLUSION_S for v in at_large)

        while is_awaited():  # noqa: ASYNC110 (it is news from other processes)
            await asyncio.sleep(_LOOK_EVERY_S)
        await asyncio.sleep(_LOOK_EVERY_S)  # A registry frees a convict's victims at its next tick.

    async def _judge(
        self, records: list[Record], is_settled: bool, cost: report.Cost
    ) -> report.Report:
        history = History(
            asks=[ask for _, ask in self._asks],
            records=records,
            books=self._witness.books,
            is_settled=is_settled,
            volunteers=self._witness.conduct(self._faults.stopped_at, self._faults.blows),
            ended_at=self._now(),
            blows=self._faults.blows,
            removals=self._witness.removals(),
            tamperings=self._witness.tamperings(),
            cover_tokens=self._witness.cover_tokens(),
            cover_attempts=self._witness.cover_attempts(),
            waits=self._witness.waits(),
            misreported=self._witness.misreported(),
            always_whole=checker.always_whole(self._network.plan.model),
            references=await self._references(records),
        )
        violations = checker.check(history) + self._node_violations(is_settled)
        return report.summarise(history, violations, self._network.plan, cost)

    async def _references(self, records: list[Record]) -> list[str | None]:
        wanted = [(self._asks[record.ask][1], record.reach) for record in records]
        count, model = len(self._crowds), self._network.plan.model
        requests = [WorkOutAnswers(wanted[at::count], model) for at in range(count)]
        shares = await asyncio.gather(*map(Helper.call, self._crowds, requests))
        return [shares[number % count][number // count] for number in range(len(wanted))]

    def _node_violations(self, is_settled: bool) -> list[Violation]:
        found = node_violations(self._network, self._faults, self._witness)
        if not is_settled and not self._ledger_is_lost():
            found.append(Violation(Kind.CRASH, "the ledger", "never came back"))
        return found

    def _ledger_is_lost(self) -> bool:
        seats = self._network.of_role("ledger")
        return sum(node.name not in self._faults.stopped_at for node in seats) < quorum(len(seats))

    async def _cost(self) -> report.Cost:
        network = self._network
        judges_core_s = sum(judge.process.core_s() for judge in network.of_role("judge"))
        return report.Cost(network.core_s(), await network.wiring.carried_bytes(), judges_core_s)

    def _now(self) -> float:
        return round(time.monotonic() - self._origin_s, 3)
