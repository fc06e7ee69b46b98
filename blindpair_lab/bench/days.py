"""An ordinary day: few ask, and a real federation's cover runs beside them."""

from pathlib import Path

from blindpair_lab.bench.metered import Metered, Row, run_metered
from blindpair_lab.local.plan import USUAL_COVER_FLOOR, Plan
from blindpair_lab.trial.service import percentile
from blindpair_lab.workloads.traffic import Traffic, generate
from blindpair_lab.workloads.workload import Event, Workload

_PLAN = Plan(volunteers=40, round_trip_ms=20, seats=50, cover_floor=USUAL_COVER_FLOOR)
_ASKS_PER_S = 0.3
_FILLING_S = 45.0  # so that the first asker meets as much cover as the last


async def measure(folder: Path, seconds: float, seed: int) -> Row:
    traffic = Traffic(_ASKS_PER_S, seconds, burst_share=0, lengths=(600, 300))
    asks = generate(traffic, seed).asks
    late = Workload([Event(_FILLING_S + at_s, ask=ask) for at_s, ask in asks])
    run = await run_metered(late, folder, _PLAN)
    return _times(run) | _costs(run)


def _times(run: Metered) -> Row:
    first_s = (record.pieces[0].at - record.sent_at for record in run.records if record.pieces)
    counts = ("asks", "finished", "failed", "refused", "cover_charged")
    return run.figures(*counts) | {
        "first_token_p50_s": percentile(first_s, 50),
        "first_token_p99_s": run.report.first_token_p99_s,
        "finish_p50_s": run.report.finish_p50_s,
        "finish_p99_s": run.report.finish_p99_s,
    }


def _costs(run: Metered) -> Row:
    """Cover runs for longer than people ask, so a real answer's cost goes by the two rates."""
    report, ended_s = run.report, max(record.ended_at or 0 for record in run.records)
    real_share = report.finished / (report.finished + report.cover_charged)
    cover_per_s = report.cover_charged / ended_s
    core_s, mb = (real_share * (c or 0) for c in (report.core_s_per_answer, report.mb_per_answer))
    questions_per_answer = 1 + cover_per_s / _ASKS_PER_S
    return {
        "cover_per_s": cover_per_s,
        "core_s_per_question": core_s,
        "mb_per_question": mb,
        "core_s_per_real_answer": core_s * questions_per_answer,
        "mb_per_real_answer": mb * questions_per_answer,
    }
