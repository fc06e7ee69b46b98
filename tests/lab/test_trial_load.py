"""Trials without faults: a crowd, awkward clients, overload, and a verdict that can fail."""

import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from blindpair_lab.local.layout import Layout
from tests.support.trials import ask, asks, assert_promises_held, but_for_long_waits, play
from tests.support.waiting import wait_until

AWKWARD = [
    (ask(0, prompt=""), "invalid"),
    (ask(0, prompt="x" * 6145), "invalid"),
    (ask(0, max_tokens=0), "invalid"),
    (ask(0, group=60), "invalid"),
    (ask(0, hang_up_after=3), "hung_up"),
    (ask(0, read_delay_s=0.05), "finished"),
    (ask(0, 2, replay=True, max_tokens=100), "finished"),
    (ask(0, 3, replay=True, max_tokens=16), "finished"),
]


def test_fifty_askers_at_once_are_answered_whatever_others_do(tmp_path: Path) -> None:
    lines = [line for line, _ in AWKWARD] + asks(50, gap_s=0, max_tokens=16)
    lines.append(ask(0, replay=True, replay_early=True, max_tokens=100))
    trial = play(tmp_path, lines, "--volunteers=8", "--seats=48")
    assert_promises_held(trial)
    expected = [outcome for _, outcome in AWKWARD] + ["finished"] * 50
    *outcomes, of_racer = [record["outcome"] for record in trial.history]
    assert outcomes == expected
    assert of_racer in ("finished", "failed")
    assert all(record["replays"] for record in trial.history[6:8] + trial.history[-1:])
    # Seven tickets open in 90 s. The owner takes one, and more only if its answer stalls.
    left = 7 - len({attempt["number"] for attempt in trial.history[7]["attempts"]})
    assert trial.history[7]["replay_tokens"] in range(left * 16, 6 * 16 + 1, 16)
    assert left <= trial.report["replay_answers_max"] <= 6
    assert trial.report["stopped_by_device"] == 0
    assert trial.report["core_s_per_answer"] > 0
    assert trial.report["mb_per_answer"] > 1
    assert trial.report["batch_wait_max_s"] > 0
    assert trial.report["ledger_wait_max_s"] > 0
    assert "<svg" in (tmp_path / "out" / "report.html").read_text()
    assert (tmp_path / "out" / "nodes" / "gateway-0" / "settings.toml").exists()


def test_overload_is_refused_and_a_broken_promise_fails_the_trial(tmp_path: Path) -> None:
    layout = Layout(tmp_path / "out")
    with ThreadPoolExecutor() as threads:
        lines = asks(20, gap_s=0.05, max_tokens=16)
        playing = threads.submit(play, tmp_path, lines, "--volunteers=4", "--seats=2")
        wait_until(lambda: layout.census_file.exists() and layout.census().is_ready)
        (judge, *_) = (node for node in layout.census().nodes if node.role == "judge")
        judge.process.send(signal.SIGKILL)
    trial = playing.result()
    violations = but_for_long_waits(trial.report["violations"])
    assert (trial.code, violations) == (1, [f"crash: {judge.name} stopped"])
    assert trial.report["refused"] > 0
    assert not trial.report["conditions"]["refused_share"]["held"]
    assert trial.report["finished"] > 0
    assert trial.report["finished"] + trial.report["refused"] == 20
