"""A trial dates its readings of the ledger by the wall clock, and its answers by the steady one."""

import json
import time
from pathlib import Path
from types import SimpleNamespace

import pytest

from blindpair_lab.local.plan import Plan
from blindpair_lab.trial import witness
from blindpair_lab.trial.run import run_trial
from blindpair_lab.workloads.workload import parse
from tests.support.known_bugs import known_bug
from tests.support.trials import asks


@known_bug("H6", "")
async def test_a_step_of_the_wall_clock_breaks_no_promise_in_a_trial(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Only the witness sees the step. The checker then finds output that seems not yet debited."""
    stepped = SimpleNamespace(time=lambda: time.time() + 15, monotonic=time.monotonic)
    monkeypatch.setattr(witness, "time", stepped)
    workload = parse(map(json.dumps, asks(2, gap_s=1, max_tokens=100)))
    report = await run_trial(workload, tmp_path, Plan(volunteers=4), lambda _: None)
    assert report.finished == 2
    assert report.violations == []
