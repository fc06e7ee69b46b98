"""How answers a second grow with the cores of one machine, which also runs the clients."""

import asyncio
import os
from collections.abc import Iterator
from pathlib import Path

from blindpair.base.errors import BadInput
from blindpair_lab.bench.metered import Row, run_metered
from blindpair_lab.local.plan import Plan, usual_volunteers
from blindpair_lab.workloads.traffic import Traffic, generate

_ASKS_PER_CORE_S = 1.2  # more than a core can answer, so that the processor is the limit
_LEAST_CORES = 2
_SECONDS, _FILLING_S = 80, 30


def measure(folder: Path, counts: list[int], seed: int) -> Iterator[Row]:
    allowed = sorted(os.sched_getaffinity(0))
    if not _LEAST_CORES <= min(counts) <= max(counts) <= len(allowed):
        raise BadInput(
            f"a run takes from {_LEAST_CORES} cores to the {len(allowed)} that there are"
        )
    for count in counts:
        os.sched_setaffinity(0, allowed[:count])
        yield asyncio.run(_overload(folder / str(count), count, seed))


async def _overload(folder: Path, count: int, seed: int) -> Row:
    traffic = Traffic(_ASKS_PER_CORE_S * count, _SECONDS, burst_share=0, lengths=(600, 300))
    run = await run_metered(generate(traffic, seed), folder, Plan(usual_volunteers(0)))
    figures = ("finished", "failed", "refused", "finish_p99_s", "core_s_per_answer")
    rate = run.answers_per_s(_FILLING_S, _SECONDS)
    return {"cores": count, "answers_per_s": rate} | run.figures(*figures)
