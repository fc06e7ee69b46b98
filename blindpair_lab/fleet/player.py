"""One machine's part: its nodes, its faults and its askers, timed from an agreed moment."""

import asyncio
import contextlib
import math
import time
from pathlib import Path

from blindpair.base.errors import BadInput
from blindpair.net.member import background
from blindpair.ops.roles import allow_many_files
from blindpair_lab import clock
from blindpair_lab.fleet import idlers, testimony
from blindpair_lab.fleet.machine import LocalFaults, Machine
from blindpair_lab.fleet.meter import Meter
from blindpair_lab.fleet.references import digest_answers
from blindpair_lab.fleet.script import read_asks, read_script
from blindpair_lab.fleet.steady import CROWD
from blindpair_lab.fleet.verdict import reference_for
from blindpair_lab.local import disks
from blindpair_lab.local.helper import Helper
from blindpair_lab.local.layout import Layout
from blindpair_lab.local.office import LocalOffice
from blindpair_lab.local.plan import GROUP_NAMES, cores
from blindpair_lab.local.processes import Process
from blindpair_lab.simulation import sketch
from blindpair_lab.trial.crowd import Gather, Play
from blindpair_lab.trial.history import Blow, Record
from blindpair_lab.trial.people import Person
from blindpair_lab.trial.run import SETTLE_WITHIN_S, node_violations
from blindpair_lab.trial.witness import Witness

_LOOK_EVERY_S = 5.0
_LOOKS_PER_TESTIMONY = 4  # Each holds all so far, and can take a gateway's machine a second.
_GATHER_AHEAD_S = 8.0


async def play(layout: Layout, address: str, start_unix_s: float, out: Path) -> None:
    """Until cancelled. After a reboot, the same call takes the part up where the clock is."""
    script = read_script(layout)
    if address not in script.machines:
        raise BadInput(f"the map gives {address} nothing to do")
    allow_many_files()
    async with contextlib.AsyncExitStack() as stack:
        fork_server = await Helper.start("blindpair_lab.local.fork_server")
        stack.push_async_callback(fork_server.stop)
        machine = Machine(layout, script, address, start_unix_s, fork_server)
        machine.office = LocalOffice(layout.office)
        # A seat keeps only so many of the office's links, and those that it drops dial again.
        reads_books = address == script.crowds[0]
        store = await stack.enter_async_context(machine.office.store()) if reads_books else None
        await _Player(machine, Witness(machine, store, start_unix_s), out).run()


class _Player:
    def __init__(self, machine: Machine, witness: Witness, out: Path) -> None:
        self._machine, self._witness, self._out = machine, witness, out
        self._script, self._address, self._layout = machine.script, machine.address, machine.layout
        self._origin_s = machine.start_unix_s - clock.BOOTED_AT_UNIX_S
        self._faults, self._meter = LocalFaults(machine, self._now), Meter(machine.address)
        self._crowds: dict[str, Process] = {}
        self._digests: dict[int, bytes] = {}

    async def run(self) -> None:
        due = self._skip_the_past()
        self._keep_logs_apart()
        for node in self._machine.nodes:
            if node.name not in self._faults.stopped_at:
                await self._machine.start(node)
        jobs = [self._keep_testifying(), self._faults.keep_replacing_cheaters(), self._refer()]
        jobs += [self._dismiss_cover(), *map(self._strike, due)]
        jobs += [self._keep_old_copies()] if any(b.fault.do == "rewind" for b in due) else []
        jobs += [self._ask()] if self._address in self._script.crowds else []
        try:
            async with background(*jobs):
                await asyncio.Event().wait()
        finally:
            self._testify()

    def _keep_logs_apart(self) -> None:
        """Evictions and bugs are read from them, so they must outlast a cut in power."""
        for name in self._machine.by_name:
            if not (log := self._layout.log(name)).is_symlink():
                log.symlink_to(self._out.resolve() / f"{name}.log")

    def _skip_the_past(self) -> list[Blow]:
        now = self._now()
        for blow in (blow for blow in self._script.blows if blow.at < now):
            if blow.fault.do == "join":
                self._machine.nodes += self._machine.among(blow.victims)
            elif blow.fault.do in ("kill", "leave"):
                self._faults.stopped_at.update(dict.fromkeys(blow.victims, blow.at))
        return [blow for blow in self._script.blows if blow.at >= now]

    async def _strike(self, blow: Blow) -> None:
        await self._until(blow.at)
        at_leader = blow.fault.role == "ledger-leader"
        machine = self._machine
        if victims := await machine.own_leader() if at_leader else machine.among(blow.victims):
            await self._faults.strike(blow.fault, victims)

    async def _keep_old_copies(self) -> None:
        await self._until(0)
        for node in self._machine.nodes:
            with node.frozen():
                disks.keep_old_copy(self._layout, node.name)

    async def _dismiss_cover(self) -> None:
        await self._until(self._script.last_ask_at)
        await self._faults.dismiss(self._machine.of_role("cover"))

    async def _refer(self) -> None:
        sharers = sorted({p.machine for p in self._script.parts if p.role == "volunteer"})
        if self._address in sharers and self._now() < 0:
            asks = read_asks(self._layout)
            own = range(sharers.index(self._address), len(asks), len(sharers))
            share, asks = {number: asks[number][1] for number in own}, []
            self._digests = await digest_answers(reference_for(self._script), share)

    async def _keep_testifying(self) -> None:
        while True:
            await asyncio.sleep(_LOOK_EVERY_S - self._now() % _LOOK_EVERY_S + _LOOK_EVERY_S / 100)
            processes = {node.name: node.process for node in self._machine.nodes} | self._crowds
            self._meter.look(self._now(), processes, self._machine.serving())
            if len(self._meter.looks) % _LOOKS_PER_TESTIMONY == 1:
                self._testify()

    def _testify(self) -> None:
        witness, faults = self._witness, self._faults
        seen = testimony.OfNodes(
            self._address,
            self._now(),
            cores(),
            self._meter.looks,
            witness.conduct(faults.stopped_at, faults.blows),
            witness.evictions(),
            witness.registries_lines(),
            witness.removals(),
            faults.blows,
            node_violations(self._machine, faults, witness),
            witness.waits(),
            witness.tamperings(),
            witness.misreported(),
            witness.cover_tokens(),
            witness.cover_attempts(),
            self._digests,
            witness.passages(),
            witness.timings(),
        )
        testimony.write(self._out, seen)

    async def _ask(self) -> None:
        witness, reads_books = self._witness, self._address == self._script.crowds[0]
        if reads_books:
            await self._machine.grant_credit()
        layout = self._layout
        self._machine.office.equip_client(layout.client_file, GROUP_NAMES[-1], layout.wallet)
        numbers = [n for n, address in enumerate(self._script.crowds) if address == self._address]
        async with background(*([witness.keep_reading_books()] if reads_books else [])):
            asking = asyncio.gather(*map(self._crowd, numbers, self._plays(numbers)))
            shares, idle = await asyncio.gather(asking, self._idle())
        is_settled = reads_books and await self._settle()
        records = [testimony.Packed.of(record) for share in shares for record in share]
        books = list(testimony.revisions(witness.books))
        seen = testimony.OfAskers(self._address, records, books, is_settled, idle)
        testimony.write(self._out, seen)

    async def _idle(self) -> list[idlers.Spell]:
        async def play(number: int, count: int) -> list[idlers.Spell]:
            helper = await Helper.start(idlers.__name__)
            self._crowds[f"{idlers.IDLERS}-{self._address}/{number}"] = helper.process
            until_s = self._script.last_ask_at
            try:
                idle = idlers.Idle(self._layout.client_file, count, self._origin_s, until_s)
                await self._until(-_GATHER_AHEAD_S)
                return list(await helper.call(idle))
            finally:
                await helper.stop()

        count = self._script.idlers.get(self._address, 0)
        parts = math.ceil(count / idlers.MOST_IN_A_PROCESS)
        played = await asyncio.gather(*(play(at, (count + at) // parts) for at in range(parts)))
        return [spell for spells in played for spell in spells]

    def _plays(self, crowds: list[int]) -> list[Play]:
        numbered = list(enumerate(read_asks(self._layout)))
        codes, count = list(self._machine.office.code_by_group.values()), len(self._script.crowds)
        everyone = [Person("", code, group) for code, group in zip(codes, GROUP_NAMES, strict=True)]
        people = [everyone[ask.group % len(everyone)] for _, (_, ask) in numbered]
        return [Play(dict(numbered[at::count]), people, self._origin_s) for at in crowds]

    async def _crowd(self, number: int, share: Play) -> list[Record]:
        crowd = await Helper.start("blindpair_lab.trial.crowd")
        self._crowds[f"{CROWD}-{number}"] = crowd.process
        replay_by = sketch.replay if self._script.stand_ins else None
        try:
            await self._until(-_GATHER_AHEAD_S)
            await crowd.call(Gather(self._layout.client_file, replay_by=replay_by))
            records: list[Record] = await crowd.call(share)
            return records
        finally:
            await crowd.stop()

    async def _settle(self) -> bool:
        """Other machines' askers may still be at it, until their deadline."""
        await self._until(self._script.last_ask_at + 1)
        return await self._witness.settle(SETTLE_WITHIN_S)

    async def _until(self, at: float) -> None:
        await asyncio.sleep(max(0, at - self._now()))

    def _now(self) -> float:
        return round(time.monotonic() - self._origin_s, 3)
