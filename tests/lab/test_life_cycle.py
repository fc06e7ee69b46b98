"""However a local network ends, it leaves no process behind, and touches none that is not its."""

import contextlib
import signal
import subprocess
from pathlib import Path

import msgspec
import pytest

from blindpair_lab.local import control
from blindpair_lab.local.layout import Census, Layout, NodeEntry
from blindpair_lab.local.processes import Process
from tests.support.agents import process_of
from tests.support.network import LocalNetwork, blindpair
from tests.support.waiting import wait_until


def family_of(root: Path) -> list[Process]:
    launcher = Layout(root).census().launcher
    family = [launcher, *launcher.descendants()]
    seats = [node.process for node in Layout(root).census().nodes if node.role == "ledger"]
    assert len({each.pid for each in seats} & {each.pid for each in family}) == 7
    return family


def test_up_returns_ready_and_down_stops_everything(tmp_path: Path) -> None:
    try:
        assert blindpair("up", "--dir", tmp_path, "--volunteers", 4, "--detach").returncode == 0
        family = family_of(tmp_path)
        assert blindpair("ask", "--dir", tmp_path, "--max-tokens", 2, "Hello?").returncode == 0
        family.append(Process.of(process_of(Layout(tmp_path).wallet).pid))
        Layout(tmp_path).census().nodes[0].process.send_to_group(signal.SIGSTOP)
    finally:
        assert blindpair("down", "--dir", tmp_path).returncode == 0
    assert not any(member.alive for member in family)
    assert {node.state for node in control.status(Layout(tmp_path)).nodes} == {"stopped"}


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
def test_nothing_outlives_the_launcher(tmp_path: Path, ending: signal.Signals) -> None:
    with contextlib.closing(LocalNetwork(tmp_path, "--volunteers=4")) as network:
        family = family_of(tmp_path)
        network.launcher.send_signal(ending)
        network.launcher.wait()
        if ending is signal.SIGKILL:
            wait_until(lambda: not any(member.alive for member in family))
        assert not any(member.alive for member in family)


def test_down_spares_a_stranger_who_has_one_of_our_old_pids(tmp_path: Path) -> None:
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as stranger:
        ours = Process(stranger.pid, Process.of(stranger.pid).started_ticks - 1)
        census = Census(ours, [ours], [NodeEntry("relay-0", "relay", "group", ours)], True)
        Layout(tmp_path).census_file.write_bytes(msgspec.json.encode(census))
        control.down(Layout(tmp_path))
    assert stranger.returncode == 0


def test_up_deletes_no_folder_that_it_did_not_make(tmp_path: Path) -> None:
    (tmp_path / "client").mkdir()
    result = blindpair("up", "--dir", tmp_path)
    assert (result.returncode, "in the way" in result.stderr) == (2, True)
    assert (tmp_path / "client").exists()
