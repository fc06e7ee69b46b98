"""Whether memory grows: one network kept busy, beside one that works once and then idles."""

import asyncio
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from blindpair_lab.bench.metered import Row, Sample, run_metered
from blindpair_lab.local.plan import COMMITTEE_SIZE, FEDERATION, Plan
from blindpair_lab.workloads.traffic import CHEATS_ONE_IN, Traffic, generate
from blindpair_lab.workloads.workload import Event, Fault, Workload

_ROLES = ("volunteer", *FEDERATION, "cover")
_SEATS = 48  # the most that a volunteer takes by default
_ROUND_TRIP_MS = 20.0
_VOLUNTEERS, _ASKS_PER_S = 6, 1.2  # which makes batches of about 25
_RUSH = Traffic(rate=10, seconds=12)  # more than the quiet network has seats for
_RUSH_OVER_S = 75.0

QUIET = Plan(COMMITTEE_SIZE, _ROUND_TRIP_MS, _SEATS)


async def measure(folder: Path, seconds: float, seed: int) -> list[Row]:
    busy = Plan(_VOLUNTEERS, _ROUND_TRIP_MS, _SEATS, cover_floor=0.05)
    async with asyncio.TaskGroup() as tasks:
        resting = tasks.create_task(run_metered(_one_rush(seconds), folder / "quiet", QUIET))
        await asyncio.sleep(_RUSH_OVER_S)
        worked = await run_metered(_steady(seconds, seed), folder / "busy", busy)
    return [*by_minute("busy", worked.samples), *by_minute("quiet", resting.result().samples)]


def by_minute(network: str, samples: list[Sample]) -> Iterator[Row]:
    """The most that any one node of each role held. Cover is not counted in `hosting`."""
    minutes: dict[int, list[Sample]] = defaultdict(list)
    for sample in samples:
        minutes[int(sample.at_s // 60)].append(sample)
    for minute, own in minutes.items():
        most_mb = {
            f"{role}_mb": max((each.resident_mb for each in own if each.role == role), default=None)
            for role in _ROLES
        }
        hosting = max(each.hosting for each in own)
        yield {"network": network, "minute": minute, "hosting": hosting, **most_mb}


def rush() -> list[Event]:
    return list(generate(_RUSH, seed=0).events)


def _one_rush(seconds: float) -> Workload:
    """And one ask at the very end, which shows that the idle volunteers still serve."""
    asks = rush()
    return Workload([*asks, Event(_RUSH_OVER_S + seconds, ask=asks[0].ask)])


def _steady(seconds: float, seed: int) -> Workload:
    events = [*generate(Traffic(_ASKS_PER_S, seconds), seed).events, *_losses(seconds)]
    return Workload(sorted(events, key=lambda event: event.at))


def _losses(seconds: float) -> Iterator[Event]:
    """Few enough that some volunteers live through the whole soak."""
    kill = Fault("kill", "host", count=1)
    cheat = Fault("cheat", "host", count=1, one_in=CHEATS_ONE_IN)
    for quarter, fault in enumerate((cheat, kill, kill), start=1):
        yield Event(seconds * quarter / 4, fault=fault)
        yield Event(seconds * quarter / 4, fault=Fault("join", "volunteer", count=1))
