"""Every kind of fault, on real processes, while people ask."""

from pathlib import Path

from tests.support.trials import ask, asks, assert_promises_held, fault, play

# The delay makes a short answer last long enough to be interrupted, at no cost in processor time.
OPTIONS = ("--round-trip-ms=10", "--seats=16")


def test_volunteers_fail_in_mid_answer(tmp_path: Path) -> None:
    faults = [
        fault(3, "kill", "host"),
        fault(4, "join", "operator"),
        fault(5, "pause", "host", for_s=4),
        fault(7, "leave", "host"),
        fault(9, "cut", "host", for_s=4),
        fault(11, "wipe", "volunteer", for_s=1),
        fault(12, "rewind", "volunteer", for_s=1),
        fault(13, "restart", "operator", for_s=1),
    ]
    trial = play(tmp_path, asks(24, gap_s=0.6) + faults, "--volunteers=12", *OPTIONS)
    assert_promises_held(trial)
    assert trial.report["retries"] > 0
    assert trial.report["finished"] >= 12


def test_the_federations_machines_fail_while_others_cheat(tmp_path: Path) -> None:
    faults = [
        fault(0, "cheat", "volunteer", one_in=1),
        fault(0, "cheat", "relay", count=2, one_in=8),
        fault(0, "cheat", "gateway", count=2, one_in=6),
        fault(2, "cut", "ledger-leader", for_s=3),
        fault(3, "restart", "gateway", for_s=1),
        fault(4, "kill", "registry"),
        fault(6, "pause", "relay", for_s=3),
        fault(7, "rewind", "ledger-leader", for_s=1),
        fault(8, "kill", "issuer"),
        fault(10, "join", "relay"),
        fault(12, "cut", "gateway", for_s=3),
    ]
    trial = play(tmp_path, asks(24, gap_s=0.6) + faults, "--volunteers=8", *OPTIONS)
    assert_promises_held(trial)
    assert trial.report["cheaters_evicted"] == 1
    assert trial.report["tamperings"] > 0
    assert trial.report["stopped_by_device"] == 0
    assert trial.report["finished"] >= 12


def test_faults_at_one_moment_strike_different_machines_while_any_are_left(tmp_path: Path) -> None:
    faults = [
        fault(1, "wipe", "ledger", for_s=1),
        fault(1, "rewind", "ledger-leader", for_s=1),
        fault(1, "cheat", "volunteer", count=5, one_in=10**6),
        fault(1, "collude", "volunteer", fraction=0.5),
    ]
    trial = play(tmp_path, [*faults, ask(12, max_tokens=16)], "--volunteers=8", "--cover-floor=0")
    assert_promises_held(trial)
    struck = {blow["fault"]["do"]: set(blow["victims"]) for blow in trial.report["faults"]}
    assert len(struck["wipe"] | struck["rewind"]) == 2
    assert (len(struck["collude"]), len(struck["cheat"] | struck["collude"])) == (4, 8)
