"""A lying dealer rests at once, since each judge must deal again up to the false chunk."""

import asyncio
import dataclasses
import re
from functools import partial
from typing import Any

import pytest

from blindpair.judge import node as judge
from blindpair_lab.cheating.orders import Trick
from blindpair_lab.simulation.runs import simulate
from blindpair_lab.simulation.schedule import Schedule
from blindpair_lab.simulation.seams import substitute
from blindpair_lab.trial.exclusion import EXCLUSION_S
from blindpair_lab.workloads.workload import Ask
from tests.support.staged import _with_a_liar


def _with_a_lying_dealer(schedule: Schedule, replay_s: float) -> Schedule:
    """Ten more asks come over 30 s after its lie, and before a slow judge can have finished."""
    honest = judge.Node._compute

    async def compute(node: judge.Node, *arguments: Any) -> Any:
        await asyncio.sleep(replay_s)
        return await honest(node, *arguments)

    substitute(judge.Node, _compute=compute)
    plain = _with_a_liar(schedule, (Trick.PREPROCESSING,))
    later = [(40.0 + number, Ask("later", 1, number, 0)) for number in range(10)]
    return dataclasses.replace(plain, asks=plain.asks + later)


quick = partial(_with_a_lying_dealer, replay_s=5)
slow = partial(_with_a_lying_dealer, replay_s=60)


@pytest.mark.parametrize("judges", ["quick", "slow"])
def test_a_dealer_gets_no_work_30_s_after_it_signed_a_false_chunk(judges: str) -> None:
    [result] = simulate([1], 1, f"{__name__}:{judges}")
    [(lied_at, liar, _)] = [line.split() for line in result.timeline if line.endswith(" lies")]
    work = [line for line in result.timeline if re.search(rf" seals .* for .*{liar}\b", line)]
    took_s = float(work[-1].split()[0]) - float(lied_at)
    assert took_s <= EXCLUSION_S, f"it was given work {took_s:.0f} s after its lie"
