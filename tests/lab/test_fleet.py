"""The fleet's three commands, with three loopback addresses as its machines."""

import asyncio
import json
import os
import subprocess
import sys
import time
from pathlib import Path

from blindpair.net.slots import SlotScheduler
from blindpair_lab import clock
from blindpair_lab.fleet import stand_ins, testimony
from blindpair_lab.fleet.journeys import PHASES
from tests.support.network import blindpair
from tests.support.trials import but_for_long_waits

START_IN_S = 25
PATIENCE_S = 240


def _map(machines: list[str]) -> str:
    return f"""
operators = 9
seats = 8
[[machines]]
addresses = {machines!r}
nodes = {{ ledger = 2, registry = 1, judge = 3, volunteer = 3 }}
[[machines]]
addresses = {machines[:2]!r}
nodes = {{ gateway = 1, relay = 1, issuer = 1 }}
crowds = 1
idlers = 10
[[machines]]
addresses = {machines[2:]!r}
nodes = {{ ledger = 1 }}
[rules]
cover_floor = 0.0
"""


def _workload() -> str:
    asks = [
        {"at": n, "ask": {"prompt": f"Question {n}", "max_tokens": 16, "seed": n, "group": n}}
        for n in range(6)
    ]
    faults = [{"at": 6, "fault": {"do": do, "role": "volunteer"}} for do in ("kill", "join")]
    return "\n".join(map(json.dumps, asks + faults))


def test_machines_play_their_parts_and_their_testimony_is_judged(tmp_path: Path) -> None:
    # Addresses that no other run uses, since a map's ports are fixed.
    machines = [f"127.{1 + os.getpid() // 256 % 98}.{os.getpid() % 256}.{n}" for n in (1, 2, 3)]
    (tmp_path / "map.toml").write_text(_map(machines))
    (tmp_path / "asks.jsonl").write_text(_workload())
    folder, gathered = tmp_path / "fleet", tmp_path / "gathered"
    inputs = (tmp_path / "map.toml", tmp_path / "asks.jsonl")
    assert blindpair("fleet", "script", *inputs, "--dir", folder).returncode == 0

    at = clock.unix_s() + START_IN_S
    play = [sys.executable, "-m", "blindpair", "fleet", "play", f"--at={at}", f"--out={gathered}"]
    for machine in machines:
        subprocess.run(["cp", "-a", folder, tmp_path / machine], check=True)
    players = [
        subprocess.Popen([*play, f"--dir={tmp_path / m}", f"--machine={m}"]) for m in machines
    ]
    try:
        while len(list(gathered.glob("*.xz"))) < 5:
            assert clock.unix_s() < at + PATIENCE_S
            assert all(player.poll() is None for player in players)
            time.sleep(0.5)
    finally:
        for player in players:
            player.terminate()
            player.wait()

    window = ("--window", "0", "10")
    judge = ("fleet", "judge", gathered, "--dir", folder, "--out", tmp_path / "out", *window)
    report = json.loads(blindpair(*judge).stdout)
    assert (report["asks"], but_for_long_waits(report["violations"])) == (6, [])
    assert report["link_askers"] >= report["finished"] > 0
    # So few, and no cover. Only if all drew one pair is a guess as good, and then both are 1.
    assert report["link_pair_rate"] > report["link_pair_chance"] or report["link_pair_rate"] == 1
    times = (tmp_path / "out" / "times.md").read_text()
    assert all(f"| {row}" in times for row in (*PHASES, "Frames on the line", "volunteer |"))
    for askers in testimony.read(gathered, testimony.OfAskers, machines[:2]).values():
        assert {spell.online for spell in askers.idle} == {10}
        assert sum(spell.downloads for spell in askers.idle) > 0
    next(gathered.glob("*.OfNodes.xz")).unlink()
    assert blindpair(*judge).returncode == 2


def test_stand_ins_answer_through_a_real_federation(tmp_path: Path) -> None:
    sizes = ("--volunteers", "30", "--rate", "1", "--seconds", "3", "--churn", "0")
    bench = [sys.executable, "-m", "blindpair", "bench", "federation", f"--out={tmp_path}", *sizes]
    bench.append("--seed=0")
    subprocess.run(bench, check=True, timeout=PATIENCE_S)
    assert json.loads((tmp_path / "report.json").read_text())["finished"] > 0


def test_no_stand_in_sleeps_on_the_thread_that_they_share(monkeypatch):
    slept, served = [], []

    async def live(member):
        slots, is_open = SlotScheduler(), asyncio.Event()
        slots.defer(is_open.set)
        await is_open.wait()
        served.append(member)

    monkeypatch.setattr(time, "sleep", slept.append)
    monkeypatch.setattr(stand_ins, "_live", live)
    monkeypatch.setattr(stand_ins, "run_until_signalled", lambda _, work: asyncio.run(work))
    stand_ins.Troupe(("first", "second"))()
    assert (sorted(served), slept) == (["first", "second"], [])
