"""A network of ordinary homes: which answers fit the deadline, and how many a home carries."""

import asyncio
from collections import Counter
from pathlib import Path

from blindpair.lab.bench.metered import Metered, Row, run_metered
from blindpair.lab.local.plan import Plan
from blindpair.lab.trial.report import percentile
from blindpair.lab.workloads.traffic import Traffic, generate

HOMES = Plan(volunteers=8, round_trip_ms=50, uplink_mbit_s=20)
_PROMPT_BYTES = 600
_LENGTHS = (100, 150, 200, 250, 300)
_ASKS_PER_S = 0.5  # more than they can carry, at any of those lengths


async def measure(folder: Path, seconds: float) -> list[Row]:
    """A network for each length, all at once: they wait for their lines, and hardly compute."""
    runs = (_offer(folder / str(tokens), tokens, seconds) for tokens in _LENGTHS)
    return await asyncio.gather(*runs)


async def _offer(folder: Path, tokens: int, seconds: float) -> Row:
    traffic = Traffic(_ASKS_PER_S, seconds, burst_share=0, lengths=(_PROMPT_BYTES, tokens))
    run = await run_metered(generate(traffic, seed=0), folder, HOMES)
    return {"tokens": tokens} | _figures(run)


def _figures(run: Metered) -> Row:
    report, outcomes = run.report, Counter(record.outcome for record in run.records)
    finish_s = [
        r.ended_at - r.sent_at for r in run.records if r.outcome == "finished" and r.ended_at
    ]
    return {
        **{outcome: outcomes[outcome] for outcome in ("finished", "failed", "refused")},
        "retries": report.retries,
        "first_token_p99_s": report.first_token_p99_s,
        "finish_least_s": min(finish_s, default=None),
        "finish_p50_s": percentile(finish_s, 50),
        "finish_most_s": max(finish_s, default=None),
        "mb_per_answer": report.mb_per_answer,
    }
