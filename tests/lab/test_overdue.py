"""X6: runs once hung, and left nothing to go by. The next must show where, and fail."""

import asyncio
import contextlib
import os
import time
from collections.abc import AsyncIterator
from pathlib import Path
from unittest import mock

import pytest
import uvloop

from blindpair_lab.bench.upgrade import Load, Upgrade
from blindpair_lab.local.fork_server import Birth
from blindpair_lab.local.helper import Helper
from blindpair_lab.local.overdue import Overdue, due_within
from blindpair_lab.trial import run as trial
from blindpair_lab.workloads.workload import parse
from tests.support.waiting import eventually


async def wait_for_ever(*_: object) -> None:
    await asyncio.Event().wait()


def a_node_that_waits() -> None:
    async def start() -> None:
        os.write(1, b"started\n")
        await wait_for_ever()

    uvloop.run(start())


def a_node_that_is_stuck() -> None:
    os.write(1, b"started\n")
    time.sleep(600)


async def test_an_overdue_run_shows_the_stacks_of_all_its_processes(
    tmp_path: Path, capfd: pytest.CaptureFixture[str], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    waits, stuck = tmp_path / "waits", tmp_path / "stuck"
    server = await Helper.start("blindpair_lab.local.fork_server")
    try:
        nodes = [
            await server.call(Birth(a_node_that_waits, waits)),
            await server.call(Birth(a_node_that_is_stuck, stuck)),
        ]
        await eventually(lambda: all(log.exists() and log.read_text() for log in (waits, stuck)))
        with pytest.raises(Overdue):
            async with due_within(0.1):
                await wait_for_ever()
        await eventually(lambda: "start:" in waits.read_text())
        await eventually(lambda: "in a_node_that_is_stuck" in stuck.read_text())
        assert "> wait_for_ever:" in waits.read_text()
        assert all(node.alive for node in nodes)
    finally:
        await server.stop()
    shown = capfd.readouterr().err
    assert "> wait_for_ever:" in shown
    assert "in receive" in shown  # the fork server's


async def test_a_run_that_swallows_its_cancellation_fails_too() -> None:
    async def run() -> None:
        async with due_within(0):
            with contextlib.suppress(asyncio.CancelledError):
                await wait_for_ever()
            await wait_for_ever()

    with pytest.raises(Overdue):
        await run()


async def test_an_overdue_trial_fails(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(trial, "_OVERDUE_S", 0)
    monkeypatch.setattr(trial._Trial, "_cost", wait_for_ever)
    stuck = trial._Trial(parse([]), [], mock.MagicMock(), mock.Mock(), [], None)
    with pytest.raises(Overdue):
        await stuck.run(lambda _: None)


async def test_an_overdue_upgrade_fails(monkeypatch: pytest.MonkeyPatch) -> None:
    @contextlib.asynccontextmanager
    async def asks_that_never_end(_: Upgrade) -> AsyncIterator[None]:
        await wait_for_ever()
        yield

    monkeypatch.setattr(Upgrade, "_asking", asks_that_never_end)
    with pytest.raises(Overdue):
        await Upgrade(mock.Mock(), "tiny", Load(1), epoch_s=5).run(within_s=0)
