"""Reruns the figures of journal/decisions/every-pair-works.md: `python -m
tests.gateway.peak_study`.

The target's whole load, with bursts, on a made-up clock. Six gateways' cores and intakes, the
askers' sessions and a registry's count of the load are real. What pairs and gateways have time for
is fitted to the second run of journal/runs/where-the-time-goes.md. The rest is as in
`tail_study.py`.
"""

import gc
import math
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from typing import Annotated

import numpy as np
import typer
from msgspec import structs

from blindpair.client.session import Session
from blindpair.client.shortlist import Shortlist
from blindpair.gateway.core import Core
from blindpair.gateway.intake import Intake
from blindpair.protocol.assignment import open_count, places_in_line
from blindpair.protocol.dispatch import AdvertisedCapacity
from blindpair.protocol.envelopes import Manifest
from blindpair.protocol.polls import Offer, Poll, Reply
from blindpair.protocol.roster import Roster
from blindpair.registry.demand import Demand
from blindpair.volunteer.pace import MARGIN
from blindpair_lab.fleet.stand_ins import USUAL_PACE
from blindpair_lab.workloads.traffic import Traffic, generate
from tests.gateway.tail_study import Asker, Model, Scenario
from tests.support.rehearsal import Rehearsal

_VOLUNTEERS, _SEATS, _GATEWAYS = 2500, 54, 6
_RISE_S, _PEAK_S, _RISE_RATE = 20, 300, 190
_LISTED_FOR_S, _NOTICED_WITHIN_S = 6, 15
# Of a gateway's main process: its share with no load, for each answer, and seconds for an offer.
_IDLE_SHARE, _ANSWER_SHARE, _OFFER_S = 0.22, 0.00016, 0.0009

_PEAK = Scenario(
    300,
    fit=(USUAL_PACE.fixed_s - 0.004, USUAL_PACE.each_s, 0.04, 0.01, 0.1),
    colluders=0.1,
    faults_per_s=0.0018,
)
SCENARIOS = {
    "peak": _PEAK,
    "passing": replace(_PEAK, passes=True),
    "unstarved": replace(_PEAK, fit=(*USUAL_PACE, 0, 0, 0)),
    "no-cheaters": replace(_PEAK, faults_per_s=0.0002),
    "half": replace(_PEAK, rate=150),
    "twice": replace(_PEAK, rate=600),
}


class _Process:
    """A gateway's main process. Work that it has no time for leaves it none to spare."""

    def __init__(self, core: Core) -> None:
        self.core, self._now_s, self._busy_s = core, 0.0, 0.0
        self._intake = Intake(core, lambda: self._now_s, lambda: self._busy_s)

    def answer(self, holder: bytes, poll: Poll, now_s: float) -> Reply:
        def say() -> Reply:
            reply = self.core.poll(holder, poll, now_s)
            if isinstance(reply.decision, Offer):
                self._now_s += _OFFER_S
                self._busy_s += _OFFER_S
            return reply

        if (passed_s := now_s - self._now_s) > 0:
            share = _IDLE_SHARE + _ANSWER_SHARE * len(self.core.in_flight)
            self._now_s, self._busy_s = now_s, self._busy_s + min(1, share) * passed_s
        return self._intake.answer(holder, poll, say)


class Peak(Model):
    counted_from_s = _RISE_S

    def __init__(self, scenario: Scenario, seed: int) -> None:
        super().__init__(scenario, seed, Rehearsal(_VOLUNTEERS, _SEATS, _GATEWAYS))
        self._seed, self._demand = seed, Demand()
        self._processes = {core: _Process(core) for core in self._cores}
        self._sessions: dict[bytes, Session] = {}
        self._rosters: list[tuple[float, Roster]] = []
        self._batches = Counter[tuple[Core, float]]()  # of first attempts
        self._hosted = {core: Counter[bytes]() for core in self._cores}
        self._most_open = 0
        self._list(-math.inf)

    def _plan(self) -> None:
        world, end_s = self._world, _RISE_S + _PEAK_S + self._world.rules.deadline_s
        for act, period_s in ((self._advertise, 1), (self._count, 1), (self._tick, 1.5)):
            for at_s in np.arange(1.5, end_s, period_s):
                world.at(float(at_s), act)
        rise = Traffic(min(_RISE_RATE, self._scenario.rate), _RISE_S - 2), 2
        for traffic, from_s in (rise, (Traffic(self._scenario.rate, _PEAK_S), _RISE_S)):
            for event in generate(replace(traffic, lengths=(16, 16)), self._seed).events:
                world.at(from_s + event.at, self._ask)

    def _figures(self) -> dict[str, float]:
        sizes = [size for (_, at_s), size in self._batches.items() if at_s > _RISE_S]
        return super()._figures() | {
            "linked by guessing, %": 100 * len(sizes) / sum(sizes),
            "most gateways open": self._most_open,
            "listings": len(self._rosters),
        }

    # The registries

    def _count(self) -> None:
        newest, hosted = self._world.directory.newest, sum(self._hosted.values(), Counter[bytes]())
        self._demand.tick(newest, hosted.__getitem__, self._now_s)
        is_due = self._now_s >= self._rosters[-1][0] + _LISTED_FOR_S
        if is_due and self._demand.wants_other_gateways(newest):
            self._list(self._now_s)

    def _list(self, at_s: float) -> None:
        world = self._world
        epoch = world.directory.newest.epoch + 1
        listing = structs.replace(world.listing, epoch=epoch, load=self._demand.load)
        world.directory.add_roster(world.federation.sign(listing))
        self._rosters.append((at_s, world.directory.newest))
        self._most_open = max(self._most_open, open_count(world.directory.newest))

    # Clients

    def _ask(self) -> None:
        since_s = self._now_s - self._random.uniform(0, _NOTICED_WITHIN_S)
        roster = next(roster for at_s, roster in reversed(self._rosters) if at_s <= since_s)
        holder, shortlist = (
            self._random.randbytes(32),
            Shortlist(roster, self._random.randbytes(32)),
        )
        session = self._sessions[holder] = Session(roster, self._random, self._now_s)
        core = self._world.cores[session.route.gateway.key]
        self._askers[holder] = Asker(holder, self._now_s, self._scenario.tokens, shortlist, core)
        self._poll(self._askers[holder])

    def _say(self, asker: Asker, poll: Poll) -> Reply:
        reply = self._processes[asker.core].answer(asker.holder, poll, self._now_s)
        session = self._sessions[asker.holder]
        session.place(asker.shortlist.roster, asker.core.status.size, reply.is_busy)
        former, asker.core = asker.core, self._world.cores[session.route.gateway.key]
        return reply if asker.core is former else Reply()

    # Committees

    def _start(self, core: Core, manifest: Manifest) -> None:
        if not self._askers[manifest.holder].committees:
            self._batches[core, self._now_s] += 1
        self._hosted[core].update(manifest.terms.committee.hosts)
        super()._start(core, manifest)

    def _stop(self, job) -> None:
        self._hosted[job.core].subtract(job.manifest.terms.committee.hosts)
        super()._stop(job)

    def _batch(self, hosts: tuple[bytes, bytes]) -> float:
        return self._loads[hosts]

    def _advertise(self) -> None:
        """As `Advertiser` shares a host's seats, and as `Pace` would promise. Colluders boast."""
        roster, each_s = self._world.directory.newest, self._scenario.fit[1]
        places, each_us = places_in_line(roster), int(1e6 * MARGIN * each_s)
        pairs = {host: pair for pair in roster.pairs for host in pair}
        for key in self._machines:
            load = self._loads[pairs[key]] if key in pairs else 0
            is_timed = key in pairs and key not in self._colluders
            fixed_s = self._pair_s(pairs[key]) - load * each_s if is_timed else 0
            for gateway, core in self._world.cores.items():
                ours, sharers = self._hosted[core][key], open_count(roster) + bool(places[gateway])
                seats = max(0, ours + math.ceil((_SEATS - load) / sharers))
                token_us = int(1e6 * fixed_s) + (load - ours) * each_us, each_us
                advert = AdvertisedCapacity(
                    bytes(8), seats, _SEATS, 20, spare=(8, 8), token_us=token_us
                )
                core.hear(key, advert, self._now_s)


def play(name: str, seed: int) -> dict[str, float]:
    gc.disable()  # It would walk a hundred thousand askers, over and over.
    return Peak(SCENARIOS[name], seed).run()


def main(
    names: Annotated[list[str], typer.Argument(help=", ".join(SCENARIOS))],
    runs: int = 3,
    cores: int = 3,
) -> None:
    with ProcessPoolExecutor(cores) as pool:
        playing = {name: pool.map(partial(play, name), range(runs)) for name in names}
        for name, played in playing.items():
            results = list(played)
            rows = (f"{key} {' '.join(f'{r[key]:.2f}' for r in results)}" for key in results[0])
            typer.echo(f"{name}: {'; '.join(rows)}")


if __name__ == "__main__":
    typer.run(main)
