"""Plays a schedule's faults on the simulated machines."""

import asyncio
import contextlib
import math
from collections.abc import Iterator
from itertools import combinations
from typing import Any, cast

from blindpair_lab.cheating.cheaters import framing_client
from blindpair_lab.cheating.meddlers import Meddler
from blindpair_lab.cheating.orders import SIGNED_TRICKS, UNSIGNED_TRICKS, Orders, Trick
from blindpair_lab.cheating.swindler import Swindle, Swindler
from blindpair_lab.simulation.schedule import Harm, ScheduledFault
from blindpair_lab.simulation.wires import Condition
from blindpair_lab.simulation.world import Machine, World
from blindpair_lab.trial.history import Blow
from blindpair_lab.workloads.workload import Action, Fault, Target

_MEDDLES_ONE_IN = 4
_ABORTS_ONE_IN = 2
_SWINDLES_IN = 4  # submissions, all but one are lied about
# How the history checker is told of those that can cut an attempt or a hearing short.
_AS_FAULT: dict[Harm, Action] = {
    Harm.KILL: "kill",
    Harm.RESTART: "restart",
    Harm.POWER_CUT: "restart",
    Harm.WIPE: "wipe",
    Harm.PAUSE: "pause",
    Harm.CUT: "cut",
    Harm.SLOW: "cut",
}


class FaultPlayer:
    """A machine suffers one at a time."""

    def __init__(self, world: World) -> None:
        self._world = world
        self._ailing: set[str] = set()
        self._lasting = contextlib.ExitStack()
        self.blows: list[Blow] = []
        self.misreported: list[bytes] = []
        self.played: list[tuple[float, ScheduledFault, str]] = []  # when, and on which machine

    async def play(self, fault: ScheduledFault) -> None:
        """Returns once it is over, if it ends."""
        if not (candidates := self._candidates(fault)):
            return
        victim = self._world.random.choice(candidates)
        self._note(fault, victim)
        self._ailing.add(victim.name)
        await getattr(self, f"_{fault.harm.name.lower()}")(victim, fault)
        self._ailing.discard(victim.name)

    def roster_outages(self) -> Iterator[tuple[float, float]]:
        """The times for which a majority of the registries was down or cut off."""
        spans = [
            (at_s, math.inf if fault.harm is Harm.KILL else at_s + fault.for_s)
            for at_s, fault, _ in self.played
            if fault.role == "registry" and fault.harm is not Harm.SLOW
        ]
        spare = self._world.schedule.registries - self._world.config.majority
        for together in combinations(spans, spare + 1):
            starts_s, ends_s = zip(*together, strict=True)
            if max(starts_s) < min(ends_s):
                yield max(starts_s), min(ends_s)

    def _candidates(self, fault: ScheduledFault) -> list[Machine]:
        living = self._world.living("volunteer" if fault.role == "committee" else fault.role)
        well = [m for m in living if m.name not in self._ailing and m.stopped_at_s is None]
        if fault.harm is Harm.COLLUDE:
            return [machine for machine in well if not machine.keys & self._world.ring.members()]
        if fault.harm is Harm.CHEAT:
            return [machine for machine in well if not machine.orders.one_in]
        return [machine for machine in well if _has_work(machine)] or well

    def _note(self, fault: ScheduledFault, victim: Machine) -> None:
        now_s = self._world.now_s
        self.played.append((now_s, fault, victim.name))
        if (action := _AS_FAULT.get(fault.harm)) and victim.role != "client":
            played = Fault(action, cast(Target, victim.role), for_s=fault.for_s)
            keys = frozenset({self._world.key_of(victim.name).hex()})
            self.blows.append(Blow(now_s, played, [victim.name], keys))

    def _note_mismatch(self, *_: object) -> None:
        """A gateway or a client has ended an attempt, perhaps before a lie in it was checked."""
        self.blows.append(Blow(self._world.now_s, Fault("cut", "gateway", for_s=0), []))

    async def _kill(self, victim: Machine, _: ScheduledFault) -> None:
        victim.stopped_at_s = self._world.now_s
        victim.process.kill()

    async def _leave(self, victim: Machine, _: ScheduledFault) -> None:
        victim.stopped_at_s = self._world.now_s
        assert victim.task
        victim.task.cancel()

    async def _restart(self, victim: Machine, fault: ScheduledFault) -> None:
        victim.process.kill()
        await asyncio.sleep(fault.for_s)
        self._world.start(victim.name)

    async def _power_cut(self, victim: Machine, fault: ScheduledFault) -> None:
        with self._condition(victim, fault):
            await self._restart(victim, fault)

    async def _wipe(self, victim: Machine, fault: ScheduledFault) -> None:
        self._world.wipe(victim.name)
        await self._restart(victim, fault)

    async def _pause(self, victim: Machine, fault: ScheduledFault) -> None:
        victim.process.pause()
        await asyncio.sleep(fault.for_s)
        victim.process.resume()

    async def _cut(self, victim: Machine, fault: ScheduledFault) -> None:
        with self._condition(victim, fault):
            await asyncio.sleep(fault.for_s)

    _slow = _cut

    async def _no_majority(self, _: Machine, fault: ScheduledFault) -> None:
        self._world.ledger.down_until_s = self._world.now_s + fault.for_s
        await asyncio.sleep(fault.for_s)

    async def _lost_replies(self, _: Machine, fault: ScheduledFault) -> None:
        self._world.ledger.mute_until_s = self._world.now_s + fault.for_s
        await asyncio.sleep(fault.for_s)

    async def _replay(self, victim: Machine, _: ScheduledFault) -> None:
        self._world.wires.replayers.add(victim.name)

    async def _meddle(self, victim: Machine, _: ScheduledFault) -> None:
        """From now on, and at every machine of that role."""
        if victim.role == "relay":
            Meddler(_MEDDLES_ONE_IN, lambda _: None, self._world.random).corrupt_relay()
        else:
            Meddler(_MEDDLES_ONE_IN, self._note_mismatch, self._world.random).corrupt_gateway()

    async def _swindle(self, _: Machine, fault: ScheduledFault) -> None:
        """Every gateway lies about tickets, for so long. It may spend its hoard later."""
        random, until_s = self._world.random, self._world.now_s + fault.for_s

        def strikes() -> bool:
            return self._world.now_s < until_s and random.randrange(_SWINDLES_IN) > 0

        def note(_: Swindle, manifest: bytes) -> None:
            self.misreported.append(manifest)
            self._note_mismatch()

        swindles = (fault.swindle,) if fault.swindle else tuple(Swindle)
        Swindler(strikes, note, random, swindles).corrupt()
        await asyncio.sleep(fault.for_s)

    async def _abort(self, _: Machine, fault: ScheduledFault) -> None:
        """Every gateway ends attempts as soon as it likes, to be shown more committees."""
        meddler, is_on = Meddler(_ABORTS_ONE_IN, self._note_mismatch, self._world.random), True
        # The patch stays: of two that overlap, the later would put the earlier back for good.
        self._lasting.enter_context(meddler.abort_attempts(lambda: is_on))
        try:
            await asyncio.sleep(fault.for_s)
        finally:
            is_on = False

    async def _frame(self, *_: object) -> None:
        self._lasting.enter_context(framing_client(self._note_mismatch))

    async def _cheat(self, victim: Machine, fault: ScheduledFault) -> None:
        assert fault.trick
        as_dealer = [Trick.PREPROCESSING] if fault.trick in SIGNED_TRICKS else []
        as_dealer += [Trick.UNSIGNED_PREPROCESSING] if fault.trick in UNSIGNED_TRICKS else []
        victim.orders = Orders(1, (fault.trick, *as_dealer))

    async def _collude(self, victim: Machine, _: ScheduledFault) -> None:
        self._world.ring.recruit(None, self._world.ring.members() | victim.keys)

    def _condition(self, victim: Machine, fault: ScheduledFault) -> Any:
        until_s, delay_s = self._world.now_s + fault.for_s, fault.delay_s or float("inf")
        return self._world.wires.impose(Condition(victim.name, fault.others, until_s, delay_s))


def _has_work(machine: Machine) -> bool:
    """Harm to an idle volunteer, or to a gateway that stands by, would test little."""
    if machine.gateway:
        return bool(machine.gateway.in_flight)
    return bool(machine.node and machine.node.core.open_requests)
