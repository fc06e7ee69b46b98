"""One schedule from start to end: boot, play, settle, judge."""

import asyncio
import contextlib
import io
import json
import math
import traceback
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from itertools import islice
from pathlib import Path
from typing import Any

from blindpair.base.errors import Unavailable
from blindpair.client import replays
from blindpair.client.mirror import follow
from blindpair.model import catalogue, reference, tokenizer
from blindpair.net.calls import Caller
from blindpair.net.member import background
from blindpair.protocol.roster import Removal, Roster
from blindpair_lab.simulation import sketch
from blindpair_lab.simulation.adoptions import Handovers
from blindpair_lab.simulation.chances import Chances
from blindpair_lab.simulation.faults import FaultPlayer
from blindpair_lab.simulation.leaks import leaks, memories, unfiled_counts
from blindpair_lab.simulation.result import Result
from blindpair_lab.simulation.schedule import Schedule, ScheduledFault
from blindpair_lab.simulation.seams import ORIGIN_UNIX_S
from blindpair_lab.simulation.world import MEMBER_CODE, MODEL, Machine, World
from blindpair_lab.trial import checker
from blindpair_lab.trial.asker import Asker
from blindpair_lab.trial.exclusion import EXCLUSION_S
from blindpair_lab.trial.history import Books, Conduct, History, Record
from blindpair_lab.trial.metering import MeteredCaller
from blindpair_lab.trial.people import Person, address_of
from blindpair_lab.trial.report import retries_of
from blindpair_lab.trial.rests import Rests
from blindpair_lab.trial.violations import Kind, Violation, worded
from blindpair_lab.trial.witness import add_reading, books_of, removal_in
from blindpair_lab.workloads.workload import Ask

_BOOT_S = 30.0
_LEAD_S = 1.0  # for the askers to draw their tokens
_LOOK_EVERY_S = 0.5
_LAST_POLLS_S = 2.0
_SETTLE_S = checker.DEADLINE_S + 20
_FORGOTTEN_S = checker.DEADLINE_S + 35
_ASKING_S = 1500.0  # for two tries at an answer in parts
_LAST_WRITES_S = 10.0
_ALL_RUN_ON_ONE_IN = 10


class _Log(io.StringIO):
    """Every node's standard error."""

    def __init__(self, world: World) -> None:
        super().__init__()
        self._world = world
        self.lines: list[tuple[float, str, dict[str, Any]]] = []

    def write(self, text: str) -> int:
        line = json.loads(text) if text.startswith("{") else {"event": "Text", "text": text}
        line.pop("at", None)
        self.lines.append((self._world.now_s, self._world.scheduler.current.name, line))
        return len(text)

    def of(self, event: str) -> Iterator[tuple[float, str, dict[str, Any]]]:
        return (entry for entry in self.lines if entry[2]["event"] == event)


class Scenario:
    def __init__(self, schedule: Schedule, folder: Path) -> None:
        self._schedule, self._world = schedule, World(schedule, folder)
        self._faults, self._log = FaultPlayer(self._world), _Log(self._world)
        self._handovers = Handovers()
        self._askers: list[Asker] = []
        self._books: list[Books] = []
        self._leaks: list[tuple[str, str]] = []
        self._ended_at_s, self._paused_at_s = 0.0, math.inf

    def play(self) -> Result:
        with contextlib.redirect_stderr(self._log):
            self._world.scheduler.run(self._unfold())
        history = self._history()
        world, played = self._world, self._faults.played
        chances = Chances(history, played, world.machines, world.named, world.wires.hidden)
        found = [
            *checker.check(history),
            *chances.needless_failures(),
            *self._handovers.violations(self._schedule, history, played),
            *self._node_violations(),
        ]
        return Result(
            seed=self._schedule.seed,
            violations=worded(found, are_known=False),
            known_bugs=worded(found, are_known=True),
            tally=dict(self._tally(history)),
            fingerprint=self._world.wires.fingerprint,
            timeline=[f"{at_s:8.3f} {text}" for at_s, text in sorted(self._timeline(history))],
        )

    # Playing

    async def _unfold(self) -> None:
        world = self._world
        world.boot()
        if not await _until(self._is_ready, _BOOT_S):
            raise Unavailable("the federation did not start")
        world.ledger.around_tickets = self._read_books
        await self._play(world.now_s + _LEAD_S)
        await _until(lambda: not any(map(self._is_awaited, world.living("volunteer"))), _SETTLE_S)
        await asyncio.sleep(_LOOK_EVERY_S)  # A registry frees a convict's victims at its next tick.
        await _until(lambda: not any(leaks(world)), _SETTLE_S)
        self._leaks = list(leaks(world))
        if self._schedule.seed % _ALL_RUN_ON_ONE_IN:
            # A gateway needs only the ledger to finish its writes. The others' idling is dear.
            self._paused_at_s = world.now_s
            for machine in world.machines.values():
                if machine.role != "gateway":
                    machine.process.pause()
        await _until(lambda: not any(memories(world)), _FORGOTTEN_S)
        self._leaks += memories(world)
        if not self._schedule.seed % _ALL_RUN_ON_ONE_IN and world.living("gateway"):
            await _until(lambda: not any(unfiled_counts(world)), _FORGOTTEN_S)
            self._leaks += unfiled_counts(world)
        await asyncio.sleep(_LAST_WRITES_S)
        self._ended_at_s = world.now_s
        self._read_books()

    def _read_books(self) -> None:
        """Around every ticket's write, so the checker sees every state and its exact span."""
        now_s = self._world.now_s
        add_reading(self._books, books_of(self._world.ledger.audit(), now_s, now_s, ORIGIN_UNIX_S))

    def _is_ready(self) -> bool:
        cores = [machine.gateway for machine in self._world.living("gateway")]
        nodes = [machine.node for machine in self._world.living("volunteer")]
        rosters = [node.member.follower.directory.rosters if node else {} for node in nodes]
        members = len(self._world.config.groups)
        is_listed = all(r and len(_listed_or_evicted(r)) == members for r in rosters)
        return is_listed and all(
            core and len(core.health.volunteers) == len(nodes) for core in cores
        )

    async def _play(self, origin_s: float) -> None:
        for number, (at_s, ask) in enumerate(self._schedule.asks):
            person = Person(address_of(number), MEMBER_CODE, None)
            self._askers.append(asker := Asker(number, origin_s + at_s, ask, person, 0.0))
            self._world.launch(f"client-{number}", "client", self._ask(asker))
        await asyncio.gather(*(self._strike(origin_s, each) for each in self._schedule.faults))
        await _until(lambda: not self._world.living("client"), _ASKING_S)

    async def _ask(self, asker: Asker) -> None:
        world, is_real = self._world, self._schedule.is_engine_real
        async with (
            Caller() as caller,
            follow(world.config, caller) as mirror,
            background(
                asker.play(mirror, replays.here if is_real else sketch.replay, MeteredCaller())
            ),
        ):
            await asker.done.wait()
            await asyncio.sleep(_LAST_POLLS_S)

    async def _strike(self, origin_s: float, fault: ScheduledFault) -> None:
        await asyncio.sleep(origin_s + fault.at_s - self._world.now_s)
        await self._faults.play(fault)

    def _is_awaited(self, volunteer: Machine) -> bool:
        is_liable = volunteer.corruptions and not volunteer.orders.only_drops
        if not is_liable or self._evicted_at_s(volunteer) is not None:
            return False
        # Its 30 s do not run while the roster cannot change, so we must not stop the nodes yet.
        back_at = (up_at for _, up_at in self._faults.roster_outages() if up_at < math.inf)
        from_s = max([volunteer.corruptions[-1].at, *back_at])
        return self._world.now_s <= from_s + EXCLUSION_S + 1

    # Judging

    def _history(self) -> History:
        asks, records = [ask for _, ask in self._schedule.asks], [a.record for a in self._askers]
        volunteers = (m for m in self._world.machines.values() if m.role == "volunteer")
        return History(
            asks=asks,
            references=list(map(self._reference, asks, records)),
            records=records,
            books=self._books,
            is_settled=True,
            volunteers=list(map(self._conduct, volunteers)),
            ended_at=self._ended_at_s,
            blows=self._faults.blows,
            removals=[
                each for at_s, _, line in self._log.lines if (each := removal_in(at_s, line))
            ],
            ledger_outages=[
                (at_s, at_s + each.for_s)
                for at_s, each, _ in self._faults.played
                if each.role == "ledger"
            ],
            roster_outages=list(self._faults.roster_outages()),
            misreported=frozenset(each.hex() for each in self._faults.misreported),
            waits=self._world.waits,
            ran_until=self._paused_at_s,
        )

    def _reference(self, ask: Ask, record: Record) -> str:
        if not self._schedule.is_engine_real:
            prompt = tokenizer.encode(ask.prompt, ask.max_tokens, tokenizer.MOST_PROMPT_BYTES)
            return sketch.continuation(prompt, record.reach).decode()
        answer = reference.generate(catalogue.load(MODEL), ask.prompt, ask.seed, ask.max_tokens)
        return "".join(islice(answer, record.reach))

    def _conduct(self, volunteer: Machine) -> Conduct:
        keys = frozenset(key.hex() for key in volunteer.keys)
        evicted_at_s, stopped_at_s = self._evicted_at_s(volunteer), volunteer.stopped_at_s
        rests = Rests(self._log.lines, self._faults.blows)
        return Conduct(
            volunteer.name,
            keys,
            volunteer.corruptions,
            evicted_at_s,
            stopped_at_s,
            rests.of(keys),
            suspended_at=rests.suspended_at(keys),
            operator=volunteer.name,
            signs_its_lies=volunteer.orders.signs_its_lies,
            only_drops=volunteer.orders.only_drops,
            forgeries=volunteer.forgeries,
            colludes=bool(volunteer.keys & self._world.ring.members()),
            dealings=volunteer.dealings,
            failed_checks=frozenset(volunteer.failed_checks),
            receipts=volunteer.receipts,
            computed=volunteer.computed,
        )

    def _evicted_at_s(self, volunteer: Machine) -> float | None:
        return next(self._logged_at_s("Evicted", volunteer), None)

    def _logged_at_s(self, event: str, volunteer: Machine) -> Iterator[float]:
        keys = [key.hex() for key in volunteer.keys]
        for at_s, _, line in self._log.of(event):
            if any(key.startswith(line["machine"]) for key in keys):
                yield at_s

    def _node_violations(self) -> Iterator[Violation]:
        for name, error in self._world.scheduler.errors:
            places = traceback.extract_tb(error.__traceback__)[-1:]  # none, if it was never raised
            where = "".join(f"{Path(place.filename).name}:{place.lineno}" for place in places)
            yield Violation(Kind.CRASH, name, f"raised {error!r} at {where}")
        for _, name, line in self._log.of("Bug"):
            yield Violation(Kind.CRASH, name, f"logged {line['kind']} at {line['frames'][-1:]}")
        for name, what in self._leaks:
            yield Violation(Kind.LEAK, name, f"still has {what}")
        tickets = sum(len(charge.tickets) for charge in self._books[-1].charges.values())
        if (writes := self._world.ledger.token_writes) != tickets:
            yield Violation(Kind.DOUBLE_CHARGE, "the ledger", f"took {writes} writes for {tickets}")

    # Reporting

    def _tally(self, history: History) -> Counter[str]:
        tally = Counter[str](record.outcome for record in history.records)
        tally.update(f"fault: {each.harm.value}" for _, each, _ in self._faults.played)
        tally["retries"] = sum(map(retries_of, history.records))
        tally.update(f"asked again: {it.tries[-1].outcome}" for it in history.records if it.sequel)
        tries = [each for record in history.records for each in record.tries]
        tally["in parts"] = sum(bool(each.parts) for each in tries)
        tally["stopped by the device"] = sum(len(each.stops) for each in tries)
        tally["adoptions"] = len(self._handovers.adopted)
        tally["swindles"] = len(history.misreported)
        tally["ledger writes"] = self._world.ledger.token_writes
        tally["attempts started"] = sum(map(len, history.starts.values()))
        tickets = (len(charge.tickets) for charge in history.books[-1].charges.values())
        tally["tokens with 7 tickets used"] = sum(count >= 7 for count in tickets)
        tally["replayed tokens"] = sum(record.replay_tokens for record in history.records)
        for each in history.volunteers:
            tally["corruptions" if each.signs_its_lies else "unsigned lies"] += len(
                each.corruptions
            )
        tally["evictions"] = sum(each.evicted_at is not None for each in history.volunteers)
        tally["suspensions"] = sum(each.rests_from is not None for each in history.volunteers)
        nodes = (machine.node for machine in self._world.machines.values())
        tally["forwarders"] = sum(bool(node and node.forwarded_bytes) for node in nodes)
        tally["on the real engine"] = int(self._schedule.is_engine_real)
        tally["simulated seconds"] = round(self._ended_at_s)
        return tally

    def _timeline(self, history: History) -> Iterator[tuple[float, str]]:
        names = {key: each.name for each in history.volunteers for key in each.keys}
        yield from ((at_s, f"{name} logs {line}") for at_s, name, line in self._log.lines)
        yield from ((at_s, f"{name} suffers {each}") for at_s, each, name in self._faults.played)
        for liar in history.volunteers:
            yield from ((lie.at, f"{liar.name} lies") for lie in liar.corruptions)
            yield from ((lie.at, f"{liar.name} forges") for lie in liar.forgeries)
        for record, ask in zip(history.records, history.asks, strict=True):
            name = f"client-{record.ask}"
            for attempt in record.every_attempt:
                committee = " ".join(map(names.__getitem__, attempt.committee))
                yield attempt.at, f"{name} seals ticket {attempt.number} for {committee}"
            for count in history.counts[record.ask]:
                yield count.until_at, f"{name} has a ticket saved"
            yield from ((each.sent_at, f"{name} replays") for each in record.replays)
            for each in record.tries:
                yield each.sent_at, f"{name} asks {ask}"
                yield from ((at_s, f"{name} is accepted") for at_s, _ in each.spans)
                yield from (
                    (p.at, f"{name} has {p.index + len(p.text)} tokens") for p in each.pieces
                )
                yield from ((it.at, f"{name} rejects token {it.index}") for it in each.stops)
                ending = f"{each.outcome} ({each.error})"
                yield each.ended_at or self._ended_at_s, f"{name} ends: {ending}"


def _listed_or_evicted(rosters: Mapping[int, Roster]) -> set[bytes]:
    """A machine that is evicted before the last has joined is never listed beside it."""
    removals = (each for roster in rosters.values() for each in roster.removals.items())
    evicted = {key for key, removal in removals if removal is Removal.EVICTED}
    return evicted.union(each.key for each in rosters[max(rosters)].listing.machines)


async def _until(holds: Callable[[], object], limit_s: float) -> bool:
    for _ in range(int(limit_s / _LOOK_EVERY_S)):
        if holds():
            return True
        await asyncio.sleep(_LOOK_EVERY_S)
    return False
