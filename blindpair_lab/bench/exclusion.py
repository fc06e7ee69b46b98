"""A trial with two cheaters of every kind, which times each from its first lie to its last work."""

from pathlib import Path

import msgspec

from blindpair_lab.cheating.orders import DEALERS_TRICKS, SIGNED_TRICKS, UNSIGNED_TRICKS
from blindpair_lab.local.plan import Plan
from blindpair_lab.trial.run import run_trial
from blindpair_lab.workloads.traffic import Traffic, generate
from blindpair_lab.workloads.workload import Event, Fault, Workload

_SECONDS = 100.0
_LENGTHS = (200, 100)
_ROUND_TRIP_MS = 20
_SEATS = 12
# One cheater of each kind begins at each of these times. A lie falls anywhere in its attempt, so
# the second wave's first attempts start before a fault at 40 s, and lie after it.
_WAVES_S = (5.0, 32.0)

CONDITIONS: dict[str, list[Event]] = {
    "plain": [],
    "judge-down": [Event(0, fault=Fault("kill", "judge"))],
    "registry-lying": [Event(0, fault=Fault("cheat", "registry", one_in=1))],
    "registry-wiped": [Event(40, fault=Fault("wipe", "registry", for_s=5))],
    "ledger-down": [Event(40, fault=Fault("pause", "ledger", fraction=0.5, for_s=35))],
}


class Outcome(msgspec.Struct):
    condition: str
    finished: int
    failed: int
    refused: int
    liars: int
    work_after_lying_max_s: float
    cheaters_evicted: int
    cheaters_at_rest: int
    honest_at_rest: int
    honest_evicted: int
    violations: list[str]


async def measure(condition: str, out: Path, volunteers: int, rate: float, seed: int) -> Outcome:
    asks = generate(Traffic(rate, _SECONDS, lengths=_LENGTHS), seed).events
    cheats = [
        Event(
            at_s,
            fault=Fault(
                "cheat", "volunteer" if trick in DEALERS_TRICKS else "host", one_in=1, trick=trick
            ),
        )
        for at_s in _WAVES_S
        for trick in (*SIGNED_TRICKS, *UNSIGNED_TRICKS)
    ]
    events = sorted([*CONDITIONS[condition], *cheats, *asks], key=lambda event: event.at)
    plan = Plan(volunteers, _ROUND_TRIP_MS, _SEATS)
    report = await run_trial(Workload(events), out, plan, lambda _: None)
    return Outcome(
        condition,
        report.finished,
        report.failed,
        report.refused,
        len(report.work_after_lying_s),
        max(report.work_after_lying_s, default=0.0),
        report.cheaters_evicted,
        report.cheaters_suspended,
        report.honest_suspended,
        report.honest_evicted,
        report.violations,
    )
