"""A local network whose volunteers live in homes, as it is used from outside."""

import itertools
import os
from collections import Counter
from pathlib import Path

import pytest

from blindpair_lab.internet.conditions import Router, routers
from tests.support.network import blindpair
from tests.support.trials import asks, assert_promises_held, fault, play


@pytest.mark.parametrize(
    ("share", "homes", "counts"),
    [(0.5, 8, (4, 3, 1)), (0.5, 1000, (500, 350, 150)), (1, 10, (0, 7, 3)), (0, 5, (5, 0, 0))],
)
def test_each_router_has_its_share(share: float, homes: int, counts: tuple[int, ...]) -> None:
    found = Counter(itertools.islice(routers(share), homes))
    assert tuple(found[kind] for kind in Router) == counts


@pytest.mark.parametrize(
    "option", ["--loss=1", "--loss=nan", "--behind-nat=50", "--uplink-mbit-s=-1"]
)
def test_an_option_out_of_range_starts_nothing(tmp_path: Path, option: str) -> None:
    refusal = blindpair("up", "--dir", tmp_path, option)
    assert (refusal.returncode, list(tmp_path.iterdir())) == (2, [])
    assert "Traceback" not in refusal.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
def test_homes_answer_through_loss_and_faults(tmp_path: Path) -> None:
    faults = [
        fault(2, "cut", "volunteer", for_s=2),
        fault(3, "join", "volunteer"),
        fault(4, "restart", "volunteer", for_s=1),
        fault(5, "cut", "registry", for_s=2),
    ]
    homes = ("--behind-nat=0.5", "--loss=0.005", "--round-trip-ms=10", "--uplink-mbit-s=50")
    lines = asks(12, gap_s=0.6, max_tokens=16) + faults
    trial = play(tmp_path, lines, "--volunteers=12", "--seats=16", "--cover-floor=0", *homes)
    assert_promises_held(trial)
    report, by_router = trial.report, trial.report["routers"]
    counts = {kind: each["volunteers"] for kind, each in by_router.items()}
    assert counts == {"open": 6, "punchable": 5, "strict": 2}
    assert sum(each["hosted"] for each in by_router.values()) == 2 * report["finished"] > 0
    assert report["answers_hosted_behind_routers"] > 0
    assert report["mb_per_answer"] > 1  # The preprocessing alone is more.
