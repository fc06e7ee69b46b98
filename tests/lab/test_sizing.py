"""The parts of the sizing benchmarks that are quick: the capped uplink, the samples, the sweep."""

import asyncio
import os
import re
import time
from pathlib import Path

import pytest
from typer.testing import CliRunner

from blindpair.base.errors import Unavailable
from blindpair.model import catalogue
from blindpair.mpc.dealer import deal
from blindpair.mpc.job import Job
from blindpair.ops.commands.main import app
from blindpair_lab.bench import days, growth, soak
from blindpair_lab.bench.metered import Sample, run_metered
from blindpair_lab.local.plan import Plan
from blindpair_lab.local.uplink import QUEUE_S, Flow, Uplink
from blindpair_lab.workloads.workload import Ask, Event, Workload


async def test_flows_share_an_uplink_and_a_small_one_waits_only_for_the_queue() -> None:
    uplink, bulk = Uplink(mbit_s=8), os.urandom(300_000)
    arrivals = asyncio.Queue[tuple[str, bytes]]()

    def send(name: str, *parts: bytes) -> None:
        flow = Flow(uplink, 0.01, lambda data: arrivals.put_nowait((name, data)))
        for part in parts:
            flow.send(part)

    started_s = time.monotonic()
    send("first", bulk, b"")
    send("second", bulk, b"")
    send("small", b"frame")
    seen: list[tuple[str, bytes]] = []
    while sum(not data for _, data in seen) < 2:
        seen.append(await arrivals.get())
    assert time.monotonic() - started_s > 0.6
    for flow in ("first", "second"):
        assert b"".join(data for name, data in seen if name == flow) == bulk
    ahead_bytes = sum(len(data) for _, data in seen[: seen.index(("small", b"frame"))])
    assert 0.9 * QUEUE_S * 1e6 < ahead_bytes < len(bulk) / 2


async def test_a_network_of_homes_is_held_to_its_uplinks_and_metered(tmp_path: Path) -> None:
    plan = Plan(volunteers=4, seats=2, uplink_mbit_s=3)  # with seats, they do not hold back
    workload = Workload([Event(0, ask=Ask("May my landlord change the locks?", 100, 1, 0))])
    run = await run_metered(workload, tmp_path, plan)
    assert run.report.finished == 1
    assert run.answers_per_s(0, 100) == pytest.approx(1 / 100)
    assert run.answers_per_s(100, 200) == 0
    assert run.report.finish_p50_s
    assert run.report.mb_per_answer
    dealt = deal(catalogue.load(plan.model), Job(64, 100), bytes(32), bytes(32))
    dealt_mb = sum(map(len, dealt)) / 1e6  # by the dealer that sends more
    assert run.report.mb_per_answer > dealt_mb
    assert run.report.finish_p50_s > 8 * dealt_mb / plan.uplink_mbit_s
    assert {each.node for each in run.samples if each.hosting} < {each.node for each in run.samples}
    assert all(20 < each.resident_mb < 1000 for each in run.samples)


def test_a_soak_reports_the_largest_node_of_each_role_and_minute() -> None:
    seen = [(5, "volunteer", 90, 2), (50, "volunteer", 300, 1), (55, "relay", 70, 0)]
    samples = [Sample(at, role, role, mb, hosting) for at, role, mb, hosting in seen]
    first, second = soak.by_minute("busy", [*samples, Sample(61, "v", "volunteer", 95, 0)])
    assert (first["volunteer_mb"], first["relay_mb"], first["hosting"]) == (300, 70, 2)
    assert (second["minute"], second["volunteer_mb"], second["relay_mb"]) == (1, 95, None)


def test_the_sweep_runs_the_lengths_that_it_names() -> None:
    cases = [(64, 4), (960, 4), (64, 40)]
    rows = list(growth.measure(tuple(growth.Case("", "tiny", *each, 1) for each in cases)))
    short, *longer = (float(str(row["all_mb"])) for row in rows)
    assert all(mb > short for mb in longer)
    assert rows[2]["exchanges_per_token"] == pytest.approx(6.3, abs=0.3)


def test_a_benchmark_plays_a_new_workload_and_says_how_to_repeat_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    played: list[Workload] = []

    async def note(workload: Workload, *_: object) -> None:
        played.append(workload)
        raise Unavailable("no network is started")

    def seed_said(*options: str) -> list[str]:
        result = CliRunner().invoke(app, ["bench", "days", f"--out={tmp_path}", *options])
        return re.findall(r"--seed (\d+)", result.stderr)

    monkeypatch.setattr(days, "run_metered", note)
    seed_said()
    seed_said("--seed", *seed_said())
    assert played[0].events != played[1].events == played[2].events
