"""Two colluders among real processes, who forge MACs and so pass the check."""

from pathlib import Path

import pytest

from blindpair_lab.bench.collusion import stage
from blindpair_lab.cheating.colluders import Coalition
from tests.support.trials import asks, assert_promises_held, fault, play

EXCLUSION_S = 30


@pytest.mark.parametrize("coalition", Coalition)
async def test_a_canary_convicts_colluders_and_nobody_else(
    tmp_path: Path, coalition: Coalition
) -> None:
    async with stage(tmp_path, coalition, volunteers=4, cover_floor=1) as scene:
        await scene.until_convicted(asks_per_s=0)
    assert scene.outcome.colluders_evicted > 0
    assert scene.outcome.honest_evicted == 0
    assert scene.outcome.conviction_s is not None
    assert scene.outcome.conviction_s < EXCLUSION_S


async def test_two_colluders_cannot_alter_an_answer(tmp_path: Path) -> None:
    async with stage(tmp_path, Coalition.HOSTS, volunteers=4, cover_floor=0) as scene:
        await scene.until_forged(count=3, at_once=4)
    outcome = scene.outcome
    assert outcome.forged >= 3
    assert outcome.spoilt == 0, f"{outcome.spoilt} of {outcome.asked} answers were wrong"


def test_with_every_volunteer_colluding_each_ask_fails_and_shows_nothing_wrong(
    tmp_path: Path,
) -> None:
    lines = [fault(0, "collude", "volunteer", fraction=1), *asks(6, gap_s=0.5, max_tokens=50)]
    trial = play(tmp_path, lines, "--volunteers=12", "--cover-floor=0")
    assert_promises_held(trial)
    assert (trial.report["failed"], trial.report["wrong"]) == (6, 0)
    assert (trial.report["stopped_by_device"], trial.report["committees_max"]) == (3 * 6, 3)
