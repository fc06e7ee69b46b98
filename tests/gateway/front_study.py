"""Reruns the figures of journal/decisions/a-burst-at-the-gateways.md: `python -m
tests.gateway.front_study`.

Where the peak's questions go, on a made-up clock. Sessions, intakes and a registry's count of the
load are real. A gateway is only its time, which is fitted to the full-size runs, and an answer only
its length. `peak_study.py` has real cores, and takes twenty times as long.
"""

import heapq
import itertools
import math
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from random import Random
from typing import Annotated

import numpy as np
import typer
from msgspec import structs

from blindpair.client.session import BUSY_DAY_BATCH, Session
from blindpair.gateway.core import Core
from blindpair.gateway.intake import Intake
from blindpair.protocol.assignment import draw_committee, in_order, open_count
from blindpair.protocol.polls import Ask, GatewayStatus, Offer, Poll, Refusal, Reply
from blindpair.protocol.roster import Roster
from blindpair.registry.demand import Demand
from blindpair_lab.workloads.traffic import Traffic, generate
from tests.support.rehearsal import Rehearsal

_RISE_S, _PEAK_S, _RISE_RATE, _RATE = 20, 300, 190, 300
_LISTED_FOR_S, _NOTICED_WITHIN_S, _PATIENCE_S = 6, 15, 24
# Of a main process: its share with no load, for each answer, and seconds for an offer.
_IDLE_SHARE, _ANSWER_SHARE, _OFFER_S = 0.22, 0.00016, 0.0009
_LATE_FROM, _ALL_LATE_AT = 0.8, 1.3  # shares of a core. These two are guesses.
_OFFERED = Reply(None, Offer((bytes(8),) * 4, bytes(8)))


@dataclass(frozen=True)
class Scenario:
    speeds: tuple[float, ...]  # of the gateways in their order, and the last of any further ones
    answer_s: float  # the median
    online_s: float = 0  # Each session begins up to so long before its question.
    counted_from_s: float = _RISE_S
    seats_per_gateway: int = 5000
    waits: bool = True  # out a "busy"
    looks_on: bool = True  # after an empty reply
    warns: bool = True  # that it is full, before it refuses


MACHINES = {
    "starved": Scenario((1.0, 1.0, 0.55, 0.9), 32),  # as in the third run
    "sound": Scenario((1.3,), 25),
    "all-starved": Scenario((0.7,), 32),
    "starved, placed earlier": Scenario((1.0, 1.0, 0.55, 0.9), 32, 90),
    "sound, placed earlier": Scenario((1.3,), 25, 90),
    "starved, placed earlier, after the rise": Scenario((1.0, 1.0, 0.55, 0.9), 32, 90, 160),
    "sound, placed earlier, after the rise": Scenario((1.3,), 25, 90, 160),
}
RULES: dict[str, Callable[[Scenario], Scenario]] = {
    "0.8.0": partial(replace, waits=False, looks_on=False, warns=False),
    "waits": partial(replace, looks_on=False, warns=False),
    "looks-on": partial(replace, waits=False, warns=False),
    "warns": partial(replace, waits=False, looks_on=False),
    **{str(it): partial(replace, seats_per_gateway=it) for it in (5000, 5500, 6000, 7000, 9000)},
}


class _Gateway:
    def __init__(self, core: Core, speed: float, warns: bool) -> None:
        self._warns = warns
        self.core, self._speed, self.answers, self.started = core, speed, 0, 0
        self._now_s = self._busy_s = 0.0
        self._intake = Intake(core, lambda: self._now_s, lambda: self._busy_s)
        self.status = GatewayStatus()

    @property
    def share(self) -> float:
        return (_IDLE_SHARE + _ANSWER_SHARE * self.answers) / self._speed

    def answer(self, poll: Poll, now_s: float) -> Reply:
        def say() -> Reply:
            self._now_s += _OFFER_S / self._speed
            self._busy_s += _OFFER_S / self._speed
            return _OFFERED

        self._work_until(now_s)
        return self._intake.answer(b"", poll, say)

    def _work_until(self, now_s: float) -> None:
        if (passed_s := now_s - self._now_s) > 0:
            self._now_s, self._busy_s = now_s, self._busy_s + min(1, self.share) * passed_s
        self.core.bookings.seated = self.answers

    def tick(self, now_s: float) -> None:
        self._work_until(now_s)
        if self._warns:
            self._intake.tick()
        self.core.tick(now_s, int(now_s))
        self.core.take_effects()
        self.status = GatewayStatus(self.started, is_full=self.core.status.is_full)
        self.started = 0


class _Day:
    def __init__(self, scenario: Scenario, seed: int) -> None:
        self._scenario, self._seed, self._random = scenario, seed, Random(seed)
        world = self._world = Rehearsal(gateways=8, seats_per_gateway=scenario.seats_per_gateway)
        speeds = itertools.chain(scenario.speeds, itertools.repeat(scenario.speeds[-1]))
        self._gateways = {
            it.key: _Gateway(world.cores[it.key], speed, scenario.warns)
            for it, speed in zip(in_order(world.roster), speeds, strict=False)
        }
        committee = draw_committee(world.roster, bytes(32))
        self._poll = Poll(step=Ask(world.roster.epoch, 0, committee, 300, 88, 0, 608))
        self._demand, self._now_s = Demand(), 0.0
        self._rosters: list[tuple[float, Roster]] = [(-math.inf, world.roster)]
        self._due: list[tuple[float, int, Callable[[], None]]] = []
        self._order = itertools.count()
        self._batches = Counter[tuple[bytes, int]]()
        self._waits_s: list[float] = []
        self._opened: list[int] = []
        self._refused = 0

    def run(self) -> dict[str, float]:
        for act, period_s in ((self._count, 1), (self._tick, 1.5)):
            for at_s in np.arange(0, _RISE_S + _PEAK_S + _PATIENCE_S, period_s):
                self._at(float(at_s), act)
        rise, peak = Traffic(_RISE_RATE, _RISE_S), Traffic(_RATE, _PEAK_S)
        for traffic, from_s in ((rise, 0), (peak, _RISE_S)):
            for event in generate(replace(traffic, lengths=(16, 16)), self._seed).events:
                early_s = self._random.uniform(0, self._scenario.online_s)
                self._at(from_s + event.at - early_s, partial(self._arrive, early_s))
        while self._due:
            self._now_s, _, act = heapq.heappop(self._due)
            act()
        return {
            "refused, %": 100 * self._refused / (self._refused + len(self._waits_s)),
            "linked by guessing, %": 100 * len(self._batches) / self._batches.total(),
            "wait for an offer, p99": float(np.percentile(self._waits_s, 99)),
            "open": float(np.mean(self._opened)),
        }

    def _at(self, at_s: float, act: Callable[[], None]) -> None:
        heapq.heappush(self._due, (at_s, next(self._order), act))

    def _tick(self) -> None:
        for each in self._gateways.values():
            each.tick(self._now_s)

    def _count(self) -> None:
        listed_at_s, newest = self._rosters[-1]
        each = sum(it.answers for it in self._gateways.values()) // len(newest.working_pairs())
        self._demand.tick(newest, lambda _: each, self._now_s)
        self._opened.append(open_count(newest))
        if self._now_s >= listed_at_s + _LISTED_FOR_S and self._demand.wants_other_gateways(newest):
            world, load = self._world, self._demand.load
            listing = structs.replace(world.listing, epoch=newest.epoch + 1, load=load)
            self._rosters.append(
                (self._now_s, Roster(newest.config, world.federation.sign(listing)))
            )

    def _arrive(self, early_s: float) -> None:
        since_s = self._now_s - self._random.uniform(0, _NOTICED_WITHIN_S)
        roster = next(roster for at_s, roster in reversed(self._rosters) if at_s <= since_s)
        session, at_s = Session(roster, self._random, self._now_s), self._now_s + early_s
        for _ in self._gateways if early_s else ():
            status = self._gateways[session.route.gateway.key].status
            session.place(roster, BUSY_DAY_BATCH, status.is_full)
        self._at(at_s, partial(self._ask, session, roster, at_s))

    def _ask(self, session: Session, roster: Roster, began_s: float) -> None:
        key, scenario = session.route.gateway.key, self._scenario
        gateway = self._gateways[key]
        is_late = self._random.uniform(_LATE_FROM, _ALL_LATE_AT) < gateway.share
        reply = None if is_late else gateway.answer(self._poll, self._now_s)
        session.place_question(roster, gateway.status, reply)
        if not (reply or scenario.looks_on or gateway.status.is_full):
            session.place(roster, gateway.status.size)
        decision = reply.decision if reply and session.route.gateway.key == key else None
        refusal = decision if isinstance(decision, Refusal) else None
        next_s = self._now_s + (refusal.retry_after_s if refusal else 1)
        goes_on = not refusal or (scenario.waits and refusal.may_pass)
        if isinstance(decision, Offer):
            self._start(key, began_s)
        elif goes_on and next_s < began_s + _PATIENCE_S:
            self._at(next_s, partial(self._ask, session, roster, began_s))
        else:
            self._refused += began_s > self._scenario.counted_from_s

    def _start(self, key: bytes, began_s: float) -> None:
        def end() -> None:
            gateway.answers -= 1

        gateway = self._gateways[key]
        gateway.answers += 1
        gateway.started += 1
        self._at(self._now_s + self._scenario.answer_s * self._random.lognormvariate(0, 0.2), end)
        if began_s > self._scenario.counted_from_s:
            self._batches[key, int(self._now_s / 1.5)] += 1
            self._waits_s.append(self._now_s - began_s)


def play(scenario: Scenario, seed: int) -> dict[str, float]:
    return _Day(scenario, seed).run()


def main(
    names: Annotated[list[str], typer.Argument(help=", ".join(RULES))],
    kind: Annotated[list[str] | None, typer.Option(help="; ".join(MACHINES))] = None,
    runs: int = 3,
    cores: int = 3,
) -> None:
    with ProcessPoolExecutor(cores) as pool:
        for its, name in itertools.product(kind or MACHINES, names):
            results = list(pool.map(partial(play, RULES[name](MACHINES[its])), range(runs)))
            rows = (f"{key} {' '.join(f'{r[key]:.2f}' for r in results)}" for key in results[0])
            typer.echo(f"{its}, {name}: {'; '.join(rows)}")


if __name__ == "__main__":
    typer.run(main)
