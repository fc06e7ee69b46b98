"""Whether memory grows: one network kept busy, beside one that works once and then idles."""

import asyncio
from collections.abc import Iterator
from pathlib import Path

from blindpair.lab.bench.metered import Metered, run_metered
from blindpair.lab.local.plan import CREW_SIZE, Plan
from blindpair.lab.workloads.traffic import CHEATS_ONE_IN, Traffic, generate
from blindpair.lab.workloads.workload import Event, Fault, Workload

_SEATS = 48  # the most that a volunteer takes by default
_ROUND_TRIP_MS = 20.0
_RUSH = Traffic(rate=10, seconds=12)  # more than the quiet network has seats for
_RUSH_OVER_S = 75.0


async def soak(folder: Path, seconds: float, rate: float, volunteers: int) -> dict[str, Metered]:
    busy = Plan(volunteers, _ROUND_TRIP_MS, _SEATS, cover_floor=0.05)
    quiet = Plan(CREW_SIZE, _ROUND_TRIP_MS, _SEATS)
    async with asyncio.TaskGroup() as tasks:
        resting = tasks.create_task(run_metered(_one_rush(seconds), folder / "quiet", quiet))
        await asyncio.sleep(_RUSH_OVER_S)
        worked = await run_metered(_steady(seconds, rate), folder / "busy", busy)
    return {"busy": worked, "quiet": resting.result()}


def _one_rush(seconds: float) -> Workload:
    """And one ask at the very end, which shows that the idle volunteers still serve."""
    rush = generate(_RUSH, seed=0).events
    return Workload([*rush, Event(_RUSH_OVER_S + seconds, ask=rush[0].ask)])


def _steady(seconds: float, rate: float) -> Workload:
    events = [*generate(Traffic(rate, seconds), seed=0).events, *_losses(seconds)]
    return Workload(sorted(events, key=lambda event: event.at))


def _losses(seconds: float) -> Iterator[Event]:
    """Few enough that some volunteers live through the whole soak."""
    kill = Fault("kill", "host", count=1)
    cheat = Fault("cheat", "host", count=1, one_in=CHEATS_ONE_IN)
    for quarter, fault in enumerate((cheat, kill, kill), start=1):
        yield Event(seconds * quarter / 4, fault=fault)
        yield Event(seconds * quarter / 4, fault=Fault("join", "volunteer", count=1))
