"""Reruns the figures of journal/decisions/the-slowest-answers.md: `python -m
tests.gateway.tail_study`.

One real gateway core, of four, on a made-up clock. Its pairs keep the pace that real ones kept on
machines which lost as much time.
Nothing is signed or sealed, and a client polls only when it has to.
"""

import itertools
import json
import math
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path
from random import Random
from typing import Annotated
from unittest import mock

import numpy as np
import typer
from msgspec import structs

from blindpair.client.shortlist import Choice, Shortlist
from blindpair.gateway import moves, submissions
from blindpair.gateway.attempt import Ending
from blindpair.gateway.core import Core
from blindpair.gateway.messages import Delivery
from blindpair.ledger.records import TokenId
from blindpair.mpc.job import Job
from blindpair.protocol import tickets
from blindpair.protocol.assignment import MAX_COMMITTEES, Committee
from blindpair.protocol.dispatch import AdvertisedCapacity, Cancel, Ended, FromGateway, Outcome, Run
from blindpair.protocol.envelopes import SEALED_TOKEN_BYTES, Manifest, Question, Seat, Terms
from blindpair.protocol.polls import Ask, Fetch, Offer, Poll, Reason, Refusal, Reply, Submit
from blindpair.volunteer.pace import OVERHEAD_S
from tests.support.rehearsal import Rehearsal, issuer_key
from tests.support.tokens import mint

# For each machine of three runs, a letter for each 5 s: "a" lost nothing, "b" 2% of its time, ...
STOLEN: dict[str, list[str]] = json.loads(Path(__file__).with_name("stolen_time.json").read_text())
_PAIRS, _GATEWAYS, _SEATS = 1150, 4, 12
_WARM_UP_S, _NEW_EPOCH_S, _LAST_ASK_S = 60, 270, 355
_PREFILL_S, _REPLY_S, _DELIVERY_S = 0.9, 0.23, 2.0
_CLIENT_DEADLINE_S = 88


@dataclass(frozen=True)
class Scenario:
    """`fit` gives seconds a token from 1, the batch, the shares that the worse and the better
    host's machines lose, and the square of the first. It is by least squares, on `record`'s run."""

    rate: float = 165
    record: str = "165"
    fit: tuple[float, ...] = (0.1395, 0.00099, 0.0653, 0.1069, 0.1493)
    noise: float = 0.022  # among pairs, and again from one delivery to the next
    pauses_per_s: float = 0.001  # of 2 s
    harshness: float = 1.0  # machines lose so many times as much, in spells so many times shorter
    wire: float = 1.0  # the round trip, in units of 20 ms
    tokens: int = 300
    colluders: float = 0.0
    dawdling: float = (
        1.0  # a colluder slows a committee by so much, unless they can read its question
    )
    slow_share: float = 0.0  # the rule
    haste: float = 1.0  # a pair with a colluder in it is so much faster
    faults_per_s: float = 0.0002  # for each attempt


_PEAK = Scenario(300, "300", (0.1448, 0.00136, 0.1807, 0.1947, -0.0977), 0.05, 0.005)
# By eye, to the passes of journal/runs/where-the-time-goes.md: 25, 30, 38 and 49 s as more is lost.
_SIX = Scenario(120, fit=(0.077, 0.0012, 0.07, 0.03, 0.2), colluders=0.1)
SCENARIOS = {
    "165": Scenario(),
    "120": Scenario(120),
    "120-harsh": Scenario(120, harshness=2),
    "300": _PEAK,
    "six-exchanges": _SIX,
    "six-exchanges-passing": replace(_SIX, slow_share=0.1),
    "homes": Scenario(120, wire=2.5, tokens=200),
    "colluders": Scenario(120, colluders=0.1),
    "colluders-fast": Scenario(120, harshness=2, colluders=0.1, haste=1.3),
    "colluders-slow": Scenario(120, colluders=0.1, dawdling=1.45),
    "colluders-crawl": Scenario(120, colluders=0.1, dawdling=2.5),
}


@dataclass(eq=False)
class Asker:
    holder: bytes
    asked_at_s: float
    missing: int
    shortlist: Shortlist
    core: Core
    first: Committee | None = None
    place: int = 0
    refusals: int = 0  # in a row, with a hint
    polls: int = 0
    submit: Submit | None = None
    reading: Manifest | None = None
    committees: list[Committee] = field(default_factory=list)
    job: "_Job | None" = None
    took_s: float = math.inf


def _has_passed(asker: Asker) -> bool:
    return bool(asker.committees) and asker.committees[0] != asker.first


@dataclass(eq=False)
class _Job:
    manifest: Manifest
    name: bytes
    core: Core
    at_s: float
    done: float = 1.0
    sent: list[int] = field(default_factory=lambda: [0, 0])
    is_running: bool = True


class Model:
    counted_from_s = _WARM_UP_S

    def __init__(self, scenario: Scenario, seed: int, world: Rehearsal | None = None) -> None:
        self._scenario, self._random = scenario, Random(seed)
        world = world or Rehearsal(
            2 * _PAIRS, _SEATS, max_pairs=_PAIRS, batch_s=1.65, slow_share=scenario.slow_share
        )
        self._world, self._cores, world.deliver = world, list(world.cores.values()), self._take
        self._token = mint(issuer_key()).token
        self._machines = dict(zip(world.volunteers, itertools.cycle(STOLEN[scenario.record])))
        colluders = round(scenario.colluders * len(world.volunteers))
        self._colluders = set(self._random.sample(list(world.volunteers), colluders))
        self._loads: Counter[tuple[bytes, bytes]] = Counter()
        self._askers: dict[bytes, Asker] = {}
        self._jobs: dict[bytes, _Job] = {}

    @property
    def _now_s(self) -> float:
        return self._world.now_s

    def _plan(self) -> None:
        end_s = _LAST_ASK_S + self._world.rules.deadline_s
        periods: dict[Callable[[], object], float]
        periods = {self._advertise: 1.0, self._tick: 1.65}
        for act, period_s in periods.items():
            for at_s in np.arange(self._now_s, end_s, period_s):
                self._world.at(float(at_s), act)
        for _ in range(round(_LAST_ASK_S * self._scenario.rate / _GATEWAYS)):
            self._world.at(self._random.uniform(self._now_s + 1, _LAST_ASK_S), self._ask)
        self._world.at(_NEW_EPOCH_S, self._redraw)

    def run(self) -> dict[str, float]:
        self._plan()
        with (
            mock.patch.object(submissions, "verify", lambda _, holder, submit: TokenId(0, holder)),
            mock.patch.object(submissions, "verify_token", return_value=TokenId(0, b"")),
            mock.patch.object(tickets, "follows", return_value=True),
            mock.patch(
                "blindpair.gateway.core.check_committee", new=lambda _, committee: committee
            ),
        ):
            while self._world.play_next():
                pass
        return self._figures()

    def _figures(self) -> dict[str, float]:
        asked = [each for each in self._askers.values() if each.asked_at_s > self.counted_from_s]
        times_s = np.array([min(each.took_s, 90) for each in asked if each.committees])
        moves = sum(core.totals.endings[Ending.REPLACED] for core in self._cores)
        read = sum(any(map(self._is_read, each.committees)) for each in asked)
        drawn = sum(self._is_read(each.first) for each in asked if each.first)
        return {
            **{f"p{rank}": float(np.percentile(times_s, rank)) for rank in (50, 99, 99.9)},
            "over 60 s, %": 100 * float(np.mean(times_s > 60)),
            "moved, %": 100 * moves / len(self._askers),
            "passed over, %": 100 * sum(map(_has_passed, asked)) / len(asked),
            "refused, %": 100 * sum(not each.committees for each in asked) / len(asked),
            "unanswered, %": 100 * sum(each.took_s > 90 for each in asked) / len(asked),
            "read, times the first committees": read / max(1, drawn),
        }

    def _is_read(self, committee: Committee) -> bool:
        hosts = len(self._colluders.intersection(committee.hosts))
        return hosts > 0 and len(self._colluders.intersection(committee.members)) > 1

    # Clients

    def _ask(self) -> None:
        shortlist = Shortlist(self._world.directory.newest, self._random.randbytes(32))
        holder, tokens = self._random.randbytes(32), self._scenario.tokens
        asker = Asker(holder, self._now_s, tokens, shortlist, self._cores[0])
        self._askers[asker.holder] = asker
        self._poll(asker)

    def _poll(self, asker: Asker) -> None:
        left_s = int(asker.asked_at_s + _CLIENT_DEADLINE_S - self._now_s)
        is_refused = not asker.committees and asker.refusals >= MAX_COMMITTEES
        if left_s <= 0 or is_refused or not asker.missing:
            return
        self._world.at(self._now_s + 1, partial(self._poll, asker))
        job = asker.job
        asker.polls += 1
        is_well = job and job.is_running and not asker.submit and not self._is_behind(job)
        if is_well and asker.polls % 4:
            return
        manifest = asker.submit.question.manifest if asker.submit else asker.reading
        have = manifest.terms.job.answer_length - asker.missing if manifest else 0
        fetch = Fetch(manifest.id(), have) if manifest else None
        if is_well or (job and min(job.sent) == job.manifest.terms.job.answer_length):
            self._read(asker, self._say(asker, Poll(fetch)))
            return
        choice = asker.shortlist.choose(asker.place, self._now_s)
        assert choice
        asker.first = asker.first or choice.committee
        number = len(asker.committees)
        given = 640 + self._scenario.tokens - asker.missing
        ask = Ask(choice.roster.epoch, 0, choice.committee, asker.missing, left_s, number, given)
        ask = structs.replace(ask, token=self._token)
        self._hear(asker, choice, self._say(asker, Poll(fetch, asker.submit or ask)), left_s)

    def _say(self, asker: Asker, poll: Poll) -> Reply:
        return asker.core.poll(asker.holder, poll, self._now_s)

    def _is_behind(self, job: _Job) -> bool:
        attempt, slowest_s = job.core.attempts[job.name], job.core.stragglers.slowest_s
        return moves.is_behind(attempt, slowest_s, self._world.rules, self._now_s)

    def _read(self, asker: Asker, reply: Reply) -> None:
        if reply.stream:
            asker.missing -= len(reply.stream.sealed[0]) // SEALED_TOKEN_BYTES
        if not asker.missing:
            asker.took_s = self._now_s + _REPLY_S - asker.asked_at_s

    def _hear(self, asker: Asker, choice: Choice, reply: Reply, left_s: int) -> None:
        if reply.stream and asker.submit:
            asker.reading, asker.submit = asker.submit.question.manifest, None
            asker.committees.append(choice.committee)
            asker.place = choice.place + 1
        self._read(asker, reply)
        if isinstance(reply.decision, Offer):
            asker.submit = self._seal(asker, choice, reply.decision, left_s - 1)
        elif isinstance(reply.decision, tickets.NotNow):
            asker.submit = None
        elif isinstance(reply.decision, Refusal):
            asker.submit = None
            if reply.decision.reason is Reason.UNAVAILABLE:
                asker.place = choice.place + 1
                asker.refusals = asker.refusals + 1 if reply.decision.retry_after_s else 0
            elif not asker.committees:
                asker.refusals = MAX_COMMITTEES

    def _seal(self, asker: Asker, choice: Choice, offer: Offer, left_s: int) -> Submit:
        job = Job(640 + self._scenario.tokens - asker.missing, asker.missing)
        model, epoch = self._world.model.digest, choice.roster.epoch
        terms = Terms(model, epoch, job, choice.committee, offer.nonces)
        manifest = Manifest(terms, asker.holder, (bytes(32),) * 2, self._random.randbytes(32))
        question = Question(manifest, bytes(64), (b"", b"", b"", b""), b"")
        members = choice.committee.members
        ticket = tickets.Ticket(len(asker.committees), asker.missing, members, bytes(8), bytes(64))
        return Submit(self._token, ticket, question, left_s, offer.booking)

    # Committees

    def _start(self, core: Core, manifest: Manifest) -> None:
        job = _Job(manifest, manifest.id(), core, self._now_s + _PREFILL_S)
        self._jobs[job.name] = self._askers[manifest.holder].job = job
        self._loads[manifest.terms.committee.hosts] += 1
        for side in (0, 1):
            self._world.at(job.at_s, partial(self._deliver, job, side))

    def _stop(self, job: _Job) -> None:
        del self._jobs[job.name]
        job.is_running = False
        self._loads[job.manifest.terms.committee.hosts] -= 1

    def _deliver(self, job: _Job, side: int) -> None:
        if not job.is_running:
            return
        terms, pace_s = job.manifest.terms, self._pace_s(job.manifest.terms.committee)
        length, host, elapsed_s = terms.job.answer_length, terms.committee.hosts[side], 0.0
        if self._now_s > job.at_s:
            elapsed_s, job.at_s = self._now_s - job.at_s, self._now_s
        job.done += elapsed_s / pace_s
        if self._random.random() < self._scenario.pauses_per_s * elapsed_s:
            job.at_s += 2
        if self._random.random() < self._scenario.faults_per_s * elapsed_s:
            job.core.hear(host, Ended(job.name, Outcome.FULL), self._now_s)
            self._world.carry_out(job.core)
            return
        start, job.sent[side] = job.sent[side], min(length, int(job.done))
        if count := job.sent[side] - start:
            sealed, marks = bytes(count * SEALED_TOKEN_BYTES), bytes(count * 32)
            job.core.hear(host, Delivery(job.name, start, sealed, marks, b""), self._now_s)
        if min(job.sent) == length:
            self._stop(job)
        elif job.sent[side] < length:
            wait_s = _DELIVERY_S if start else self._random.uniform(0, _DELIVERY_S)
            wait_s = min(wait_s, max(0, length - job.done) * pace_s + 0.02)
            self._world.at(self._now_s + wait_s, partial(self._deliver, job, side))

    def _batch(self, hosts: tuple[bytes, bytes]) -> float:
        """With what the other gateways would have sent."""
        return self._loads[hosts] + self._scenario.rate * 50 / _PAIRS * (1 - 1 / _GATEWAYS)

    def _factors(self, hosts: tuple[bytes, bytes]) -> tuple[float, ...]:
        better, worse = sorted(map(self._stolen, hosts))
        return self._scenario.wire, self._batch(hosts), worse, better, worse**2

    def _pair_s(self, hosts: tuple[bytes, bytes]) -> float:
        scenario, factors = self._scenario, self._factors(hosts)
        pace_s = sum(a * b for a, b in zip(scenario.fit, factors, strict=True))
        own = (hosts[0][0] + hosts[1][0] - 255) / 104  # fixed, with a deviation of 1
        return pace_s * (1 + scenario.noise * (own + self._random.gauss(0, 2)))

    def _pace_s(self, committee: Committee) -> float:
        scenario, pace_s = self._scenario, self._pair_s(committee.hosts)
        pace_s /= 1 if self._colluders.isdisjoint(committee.hosts) else scenario.haste
        is_held_up = not self._colluders.isdisjoint(committee.members) and not self._is_read(
            committee
        )
        return pace_s * (scenario.dawdling if is_held_up else 1)

    def _stolen(self, host: bytes) -> float:
        letters, harshness = self._machines[host], self._scenario.harshness
        return harshness * (ord(letters[int(harshness * self._now_s / 5) % len(letters)]) - 97) / 50

    # The gateway's shell

    def _advertise(self) -> None:
        """Honest hosts own to their pair's pace. Colluders promise the impossible."""
        round_trip_ms = round(20 * self._scenario.wire)
        wire_s = self._world.rules.exchanges_per_token * round_trip_ms / 2000 + OVERHEAD_S
        advert = AdvertisedCapacity(bytes(8), _SEATS, _SEATS, round_trip_ms, spare=(24, 24))
        pairs = {host: pair for pair in self._world.directory.newest.pairs for host in pair}
        for key in self._machines:
            is_timed = key in pairs and key not in self._colluders
            token_s = wire_s + 1.5 * max(0, self._pair_s(pairs[key]) - wire_s) if is_timed else 0
            self._cores[0].hear(
                key, structs.replace(advert, token_us=(int(1e6 * token_s), 0)), self._now_s
            )

    def _tick(self) -> None:
        for core in self._cores:
            core.tick(self._now_s, int(self._now_s))
            self._world.carry_out(core)
        self._world.ledger.batches.clear()
        self._world.sent.clear()

    def _redraw(self) -> None:
        self._world.directory.add_roster(self._world.federation.roster(2).signed)

    def _take(self, core: Core, message: FromGateway) -> None:
        if isinstance(message, Run) and message.part.seat is Seat.HOST_A:
            self._start(core, message.part.manifest)
        elif isinstance(message, Cancel) and message.manifest in self._jobs:
            self._stop(self._jobs[message.manifest])


def play(name: str, seed: int) -> dict[str, float]:
    return Model(SCENARIOS[name], seed).run()


def main(
    names: Annotated[list[str], typer.Argument(help=", ".join(SCENARIOS))],
    runs: int = 3,
    cores: int = 2,
) -> None:
    with ProcessPoolExecutor(cores) as pool:
        for name in names:
            results = list(pool.map(partial(play, name), range(runs)))
            rows = (f"{key} {' '.join(f'{r[key]:.2f}' for r in results)}" for key in results[0])
            typer.echo(f"{name}: {'; '.join(rows)}")


if __name__ == "__main__":
    typer.run(main)
