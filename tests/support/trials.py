"""Short trials through the real command."""

import json
import re
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from blindpair_lab.trial.violations import Kind
from tests.support.network import blindpair

_MOST_WAITED_S = 10  # The longest seen was 5.3 s, on a machine with ten times its load.

Line = dict[str, Any]


@dataclass(frozen=True)
class Trial:
    code: int
    report: dict[str, Any]
    history: list[Line]


def ask(at: float, number: int = 0, **fields: object) -> Line:
    usual = {
        "prompt": f"Question {number}?",
        "max_tokens": 40,
        "seed": number,
        "group": number % 60,
    }
    return {"at": at, "ask": usual | fields}


def asks(count: int, gap_s: float, **fields: object) -> list[Line]:
    return [ask(number * gap_s, number, **fields) for number in range(count)]


def fault(at: float, do: str, role: str, **fields: object) -> Line:
    return {"at": at, "fault": {"do": do, "role": role, **fields}}


def play(folder: Path, lines: Iterable[Line], *options: str) -> Trial:
    """The output is in `folder`/out."""
    workload, out = folder / "workload.jsonl", folder / "out"
    ordered = sorted(lines, key=lambda line: line["at"])
    workload.write_text("".join(json.dumps(line) + "\n" for line in ordered))
    result = blindpair("trial", workload, "--out", out, *options)
    assert (out / "report.json").exists(), result.stderr
    history = [json.loads(line) for line in (out / "history.jsonl").read_text().splitlines()]
    return Trial(result.returncode, json.loads((out / "report.json").read_text()), history)


def but_for_long_waits(violations: Iterable[str]) -> list[str]:
    """A starved gateway or ledger makes a start or a receipt late (G9), and the suite shares cores.

    The simulator and `tests/gateway/test_batching.py` hold the waits, on a clock of their own.
    """

    def is_g9(violation: str) -> bool:
        waits_s = map(float, re.findall(r"([\d.]+) s for the", violation))
        return violation.startswith(Kind.LONG_WAIT.value) and sum(waits_s) < _MOST_WAITED_S

    return [each for each in violations if not is_g9(each)]


def assert_promises_held(trial: Trial) -> None:
    assert but_for_long_waits(trial.report["violations"]) == [], trial.report["violations"]
    assert trial.code == bool(trial.report["violations"] or trial.report["known_bugs"])
    assert trial.report["ledger_checked"]
    assert all(blow["victims"] for blow in trial.report["faults"]), trial.report["faults"]
