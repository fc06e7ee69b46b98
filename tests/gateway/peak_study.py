"""Reruns the figures of journal/decisions/slow-pairs-against-the-others.md: `python -m
tests.gateway.peak_study third rare --slow-share 0.02 --slow-share 0.1`.

The target's whole load, with bursts, on a made-up clock. Six gateways' cores and intakes, the
askers' sessions and a registry's count of the load are real. What pairs and gateways have time for
is fitted to the runs of journal/runs/where-the-time-goes.md. The rest is as in `tail_study.py`.
"""

import gc
import math
from bisect import bisect
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from itertools import chain
from statistics import NormalDist, fmean, median
from typing import Annotated

import numpy as np
import typer
from msgspec import structs
from numpy.typing import NDArray

from blindpair.client.session import Session
from blindpair.client.shortlist import Shortlist
from blindpair.gateway.core import Core
from blindpair.gateway.intake import Intake
from blindpair.protocol.assignment import open_count, places_in_line
from blindpair.protocol.config import Rules
from blindpair.protocol.dispatch import AdvertisedCapacity
from blindpair.protocol.envelopes import Manifest
from blindpair.protocol.polls import Offer, Poll, Reply
from blindpair.protocol.roster import Roster
from blindpair.registry.demand import Demand
from blindpair.volunteer.pace import MARGIN
from blindpair_lab.workloads.traffic import Traffic, generate
from tests.gateway.tail_study import STOLEN, Asker, Model, Scenario
from tests.support.rehearsal import Rehearsal

_VOLUNTEERS, _SEATS, _GATEWAYS = 2500, 54, 6
_RISE_S, _PEAK_S, _RISE_RATE = 20, 300, 190
_LISTED_FOR_S, _NOTICED_WITHIN_S = 6, 15
# Of a gateway's main process: its share with no load, for each answer, and seconds for an offer.
_IDLE_SHARE, _ANSWER_SHARE, _OFFER_S = 0.22, 0.00016, 0.0009

_MACHINES, _LOOKS, _LOOK_S, _MOST_STOLEN = 97, 100, 5, 0.6
_SWING_KEPT = 0.8  # from one look to the next, as measured
_NEW_PAIRS_AT_S, _PROMISE_MEMORY_S = 200, 15
_STOLEN_BINS = (0.02, 0.05, 0.1, 0.2, 0.3, 0.4)


@dataclass(frozen=True)
class Fleet(Scenario):
    """`fit` has a last term, for the batch times the worse host's loss."""

    rate: float = 300
    fit: tuple[float, ...] = (0.063, 0.0008, 0.07, 0.04, 0.19, 0.008)
    colluders: float = 0.3  # so many, to make `_read_by_a_few` exact enough
    faults_per_s: float = 0.002
    stolen: float = 0.085  # of the median machine's time
    spread: float = 0.75  # among machines, in logarithms
    swing: float = 0.45  # likewise, of one machine through the run
    scale: float = 1.0  # of the volunteers and the rate


_THIRD = Fleet()
_RARE = "300-rare"  # Its machines lost 3% of their time, but two or three over 40%.
SCENARIOS = {
    "third": _THIRD,
    "kind": replace(_THIRD, stolen=0.018, spread=0.9, swing=0.65),
    "rare": replace(_THIRD, fit=(0.063, 0.0008, 0.1, 0.04, 0.04, 0), record=_RARE),
    "alike": replace(_THIRD, stolen=0.018, spread=0, swing=0),
    "dawdling": replace(_THIRD, colluders=0.1, dawdling=2),
    "no-cheaters": replace(_THIRD, faults_per_s=0.0002),
    "half": replace(_THIRD, rate=150),
    "twice": replace(_THIRD, rate=600),
}


def _stolen_time(fleet: Fleet, seed: int) -> NDArray[np.float64]:
    """By machine, the kindest first, and by look."""
    if fleet.record == _RARE:
        lost = np.array([[ord(it) - ord("a") for it in each] for each in STOLEN[_RARE]]) / 50
        return np.pad(lost, ((0, 0), (0, _LOOKS - lost.shape[1])), "edge")
    ranks = [NormalDist().inv_cdf((at + 1) / (_MACHINES + 1)) for at in range(_MACHINES)]
    swings = np.random.default_rng(seed).normal(size=(_MACHINES, _LOOKS))
    for at in range(1, _LOOKS):
        fresh = math.sqrt(1 - _SWING_KEPT**2) * swings[:, at]
        swings[:, at] = _SWING_KEPT * swings[:, at - 1] + fresh
    logs = fleet.spread * np.array(ranks)[:, None] + fleet.swing * swings
    return np.asarray(np.minimum(_MOST_STOLEN, fleet.stolen * np.exp(logs)))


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

    def __init__(self, fleet: Fleet, seed: int) -> None:
        count, gateways = round(fleet.scale * _VOLUNTEERS), math.ceil(fleet.scale * _GATEWAYS)
        world = Rehearsal(count, _SEATS, gateways, slow_share=fleet.slow_share)
        super().__init__(fleet, seed, world)
        keys, stolen = self._random.sample(list(world.volunteers), count), _stolen_time(fleet, seed)
        self._losses = {
            key: stolen[at * _MACHINES // count].tolist() for at, key in enumerate(keys)
        }
        self._colluders = set(keys[: len(self._colluders)])  # They have the best machines.
        self._usual_s: dict[tuple[bytes, bytes], float] = {}  # as each pair remembers its pace
        self._scale = fleet.scale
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
            traffic = replace(traffic, rate=self._scale * traffic.rate, lengths=(16, 16))
            for event in generate(traffic, self._seed).events:
                world.at(from_s + event.at, self._ask)
        world.at(_NEW_PAIRS_AT_S, self._redraw)

    def _figures(self) -> dict[str, float]:
        sizes = [size for (_, at_s), size in self._batches.items() if at_s > _RISE_S]
        return super()._figures() | {
            "linked by guessing, %": 100 * len(sizes) / sum(sizes),
            "most gateways open": self._most_open,
            "read by a few, times the tables": self._read_by_a_few(),
            **self._by_stolen_time(),
        }

    def _read_by_a_few(self) -> float:
        """Counting every committee that saw a question, where the tables count the first drawn.

        A small coalition reads one part in five as both hosts, and the rest as a host and a dealer.
        Nothing here favours any dealer, so hosts' seats tell all, with far less noise.
        """
        asked = [it for it in self._askers.values() if it.asked_at_s > _RISE_S and it.committees]
        drawn, shown = (
            [len(self._colluders.intersection(it.hosts)) for it in committees if it]
            for committees in ((it.first for it in asked), chain(*(it.committees for it in asked)))
        )
        return (shown.count(2) / drawn.count(2) + 4 * sum(shown) / sum(drawn)) / 5

    def _by_stolen_time(self) -> dict[str, float]:
        """To check the fit: answers with one attempt, by what their worse host lost meanwhile."""
        times_s: list[list[float]] = [[] for _ in range(len(_STOLEN_BINS) + 1)]
        for it in self._askers.values():
            if len(it.committees) == 1 and it.took_s < math.inf:
                first, last = (int(s / _LOOK_S) for s in (it.asked_at_s, it.asked_at_s + it.took_s))
                hosts = it.committees[0].hosts
                worse = max(fmean(self._losses[host][first : last + 1]) for host in hosts)
                times_s[bisect(_STOLEN_BINS, worse)].append(it.took_s)
        bins = zip((0, *_STOLEN_BINS), times_s, strict=True)
        return {f"p50 from {least:.0%}": median(each or [math.nan]) for least, each in bins}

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

    def _redraw(self) -> None:
        self._world.listing = self._world.federation.listing(2)
        self._list(self._now_s)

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
        session.place_question(asker.shortlist.roster, asker.core.status, reply)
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

    def _factors(self, hosts: tuple[bytes, bytes]) -> tuple[float, ...]:
        factors = super()._factors(hosts)
        return *factors, factors[1] * factors[2]

    def _batch(self, hosts: tuple[bytes, bytes]) -> float:
        return self._loads[hosts]

    def _stolen(self, host: bytes) -> float:
        return float(self._losses[host][int(self._now_s / _LOOK_S)])

    def _promised_s(self, hosts: tuple[bytes, bytes]) -> float:
        """As `Pace` would, besides the batch. An idle pair seems sound, though not at once."""
        sound_s, each_s = self._scenario.fit[:2]
        load = self._loads[hosts]
        seen_s = self._pair_s(hosts) - load * each_s if load else sound_s
        usual_s = self._usual_s.get(hosts, sound_s)
        usual_s = self._usual_s[hosts] = usual_s + (seen_s - usual_s) / _PROMISE_MEMORY_S
        return max(seen_s, usual_s)

    def _advertise(self) -> None:
        """As `Advertiser` shares a host's seats. Colluders boast."""
        roster, each_s = self._world.directory.newest, self._scenario.fit[1]
        places, each_us = places_in_line(roster), int(1e6 * MARGIN * each_s)
        pairs = {host: pair for pair in roster.pairs for host in pair}
        promises_s = {pair: self._promised_s(pair) for pair in roster.pairs}
        for key in self._machines:
            load = self._loads[pairs[key]] if key in pairs else 0
            fixed_s = promises_s[pairs[key]] if key in pairs and key not in self._colluders else 0
            for gateway, core in self._world.cores.items():
                ours, sharers = self._hosted[core][key], open_count(roster) + bool(places[gateway])
                seats = max(0, ours + math.ceil((_SEATS - load) / sharers))
                token_us = int(1e6 * fixed_s) + (load - ours) * each_us, each_us
                advert = AdvertisedCapacity(
                    bytes(8), seats, _SEATS, 20, spare=(8, 8), token_us=token_us
                )
                core.hear(key, advert, self._now_s)


def play(fleet: Fleet, seed: int) -> dict[str, float]:
    gc.disable()  # It would walk a hundred thousand askers, over and over.
    return Peak(fleet, seed).run()


def main(
    names: Annotated[list[str], typer.Argument(help=", ".join(SCENARIOS))],
    slow_share: Annotated[list[float] | None, typer.Option(help="The rule. Repeat it.")] = None,
    scale: Annotated[float, typer.Option(help="Of the volunteers and the rate.")] = 1.0,
    runs: int = 3,
    cores: int = 3,
) -> None:
    fleets = {
        f"{name}, {share}": replace(SCENARIOS[name], slow_share=share, scale=scale)
        for name in names
        for share in slow_share or [Rules("", bytes(32)).slow_share]
    }
    with ProcessPoolExecutor(cores, max_tasks_per_child=1) as pool:
        playing = {name: pool.map(partial(play, it), range(runs)) for name, it in fleets.items()}
        for name, played in playing.items():
            results = list(played)
            rows = (f"{key} {' '.join(f'{r[key]:.3f}' for r in results)}" for key in results[0])
            typer.echo(f"{name}: {'; '.join(rows)}")


if __name__ == "__main__":
    typer.run(main)
