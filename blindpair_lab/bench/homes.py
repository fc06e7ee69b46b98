"""A network of ordinary homes: which answers fit the deadline, and how many a home carries."""

import asyncio
from pathlib import Path

from blindpair_lab.bench.metered import Row, run_metered
from blindpair_lab.local.plan import Plan
from blindpair_lab.workloads.traffic import Traffic, generate

_HOMES = Plan(volunteers=8, round_trip_ms=50, uplink_mbit_s=20)
_PROMPT_BYTES = 600
_LENGTHS = (100, 150, 200, 250, 300)
_ASKS_PER_S = 0.5  # more than they can carry, at any of those lengths
_FILLING_S = 30.0
_FIGURES = (
    *("finished", "failed", "refused", "retries"),
    *("first_token_p99_s", "finish_p50_s", "finish_p99_s", "mb_per_answer"),
)


async def measure(folder: Path, seconds: float, seed: int) -> list[Row]:
    """A network for each length, all at once: they wait for their lines, and hardly compute."""
    runs = (_offer(folder / str(tokens), tokens, seconds, seed) for tokens in _LENGTHS)
    return await asyncio.gather(*runs)


async def _offer(folder: Path, tokens: int, seconds: float, seed: int) -> Row:
    traffic = Traffic(_ASKS_PER_S, seconds, burst_share=0, lengths=(_PROMPT_BYTES, tokens))
    run = await run_metered(generate(traffic, seed), folder, _HOMES)
    rate = run.answers_per_s(_FILLING_S, seconds) / _HOMES.volunteers
    return {"tokens": tokens, "answers_per_s_and_home": rate} | run.figures(*_FIGURES)
