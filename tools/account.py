"""Run a trial, and say where the processor's time went: by role, then by library and function.

    .venv/bin/python tools/account.py asks.jsonl /tmp/trial --round-trip-ms 20

What follows the folder goes to `blindpair trial`. Set PROFILE_AT_S to sample the volunteers with
`perf` for ten seconds, from so long after the network is ready.
"""

import contextlib
import json
import os
import subprocess
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path

_TICKS_PER_S = os.sysconf("SC_CLK_TCK")
_PARENT, _FAULTS, _USER, _SYSTEM = 1, 7, 11, 12  # in /proc/PID/stat, after the command's name
_FIGURES = (
    "volunteers seats finished refused failed wrong answers_per_s core_s_per_answer "
    "mb_per_answer finish_p50_s finish_p99_s first_token_p99_s violations"
)

Usage = Counter[str]


def main() -> None:
    workload, folder, *options = sys.argv[1:]
    out, program = Path(folder), Path(sys.executable).with_name("blindpair")
    command = [str(program), "trial", workload, "--out", folder, *options]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as trial:
        by_role, peak_mb = _watch(trial, out)
    report = json.loads((out / "report.json").read_text())
    if (out / "perf.data").exists():
        _print_profile(out / "perf.data")
    _print_account(by_role, report["finished"])
    _say(*(f"{name}={report[name]}" for name in _FIGURES.split()), f"largest_mb={peak_mb:.0f}")
    sys.exit(trial.returncode)


def _watch(trial: subprocess.Popen[bytes], out: Path) -> tuple[dict[str, Usage], float]:
    """Until the nodes stop, or the askers begin to work out the reference's answers."""
    while not (roles := _roles(out)) and trial.poll() is None:
        time.sleep(0.2)
    first = _read_all(roles)
    last = dict(first)
    # PROFILE_AT_S splits a volunteer's time by library and function; there is no gain to measure.
    # It is off because it needs `perf`. Set it to find where the time goes, as in
    # journal/runs/the-other-half.md.
    profile_at_s, peak_mb = time.monotonic() + float(os.environ.get("PROFILE_AT_S", "inf")), 0.0
    while trial.poll() is None:
        last |= _read_all(roles)
        peak_mb = max(peak_mb, *(usage["mb"] for _, usage in last.values()))
        if time.monotonic() > profile_at_s:
            profile_at_s = float("inf")
            _profile([pid for pid, role in roles.items() if role == "volunteer"], out)
        time.sleep(1)
    by_role: dict[str, Usage] = defaultdict(Counter)
    for pid, (role, usage) in last.items():
        by_role[role] += usage - first.get(pid, (role, Counter()))[1]
    return by_role, peak_mb


def _roles(out: Path) -> dict[int, str]:
    with contextlib.suppress(OSError, ValueError):
        if (census := json.loads((out / "network.json").read_text()))["is_ready"]:
            roles = {each["pid"]: "(wire)" for each in census["helpers"]}
            roles[census["launcher"]["pid"]] = "(askers)"
            return roles | {node["process"]["pid"]: node["role"] for node in census["nodes"]}
    return {}


def _read_all(roles: dict[int, str]) -> dict[int, tuple[str, Usage]]:
    """A process that has no role takes its parent's."""
    found = {}
    for entry in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, KeyError):
            fields = (entry / "stat").read_text().rpartition(")")[2].split()
            role = roles.get(int(entry.name)) or roles[int(fields[_PARENT])]
            status = dict(
                line.split(":", 1) for line in (entry / "status").read_text().splitlines()
            )
            found[int(entry.name)] = role, _usage(fields, status)
    return found


def _usage(fields: list[str], status: dict[str, str]) -> Usage:
    return Counter(
        user=int(fields[_USER]),
        system=int(fields[_SYSTEM]),
        faults=int(fields[_FAULTS]),
        sleeps=int(status["voluntary_ctxt_switches"]),
        preempted=int(status["nonvoluntary_ctxt_switches"]),
        mb=int(status["VmHWM"].split()[0]) // 1024,
    )


def _profile(pids: list[int], out: Path) -> None:
    record = ["perf", "record", "-q", "-F", "199", "-o", str(out / "perf.data")]
    subprocess.run([*record, "-p", ",".join(map(str, pids)), "sleep", "10"], check=False)


def _print_profile(data: Path) -> None:
    for order, count in (("symbol", 22), ("dso", 9)):
        command = ["perf", "report", "-i", str(data), "--stdio", "-q", "--sort", order]
        lines = subprocess.run(command, capture_output=True, text=True, check=False).stdout
        for line in lines.splitlines()[:count]:
            _say(" ".join(line.split()[:3])[:34])


def _print_account(by_role: dict[str, Usage], answers: int) -> None:
    _say("an answer: user_s system_s faults sleeps preempted")
    for role, usage in sorted(by_role.items(), key=lambda each: -each[1]["user"]):
        times_s = (f"{usage[kind] / _TICKS_PER_S / answers:.3f}" for kind in ("user", "system"))
        _say(
            role, *times_s, *(usage[kind] // answers for kind in ("faults", "sleeps", "preempted"))
        )


def _say(*words: object) -> None:
    sys.stdout.write(" ".join(map(str, words)) + "\n")


if __name__ == "__main__":
    main()
