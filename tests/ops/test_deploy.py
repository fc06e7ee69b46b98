"""What deploy/ ships, and the wheel. test_apart.py checks the metrics' names on live nodes."""

import asyncio
import json
import os
import platform
import re
import subprocess
import sysconfig
import venv
import zipfile
from collections.abc import Callable
from importlib.metadata import version
from pathlib import Path

import pytest

from blindpair.gateway.attempt import Ending
from blindpair.model import catalogue, reference
from blindpair.ops.group import METRICS_PORTS
from blindpair.protocol.polls import Reason
from tests.support.front import ANSWER, Front, signed_in, stock
from tests.support.monitoring import MONITORING, ROOT, dashboard_queries


def promtool(*arguments: object) -> None:
    command = [ROOT / ".tools/promtool", *arguments]
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, cwd=MONITORING)
    assert done.returncode == 0, done.stdout + done.stderr


def test_every_alert_is_quiet_and_then_fires() -> None:
    promtool("check", "config", "prometheus.yml")
    promtool("test", "rules", "alerts.test.yml")
    alerts = set(re.findall(r"- alert: (\w+)", (MONITORING / "alerts.yml").read_text()))
    assert alerts == set(
        re.findall(r"- alertname: (\w+)", (MONITORING / "alerts.test.yml").read_text())
    )
    runbook = (ROOT / "docs/guides/runbook.md").read_text()
    assert [alert for alert in alerts if alert not in runbook] == []


def test_the_dashboards_queries_parse(tmp_path: Path) -> None:
    rules = [{"record": f"q{at}", "expr": query} for at, query in enumerate(dashboard_queries())]
    (tmp_path / "rules").write_text(json.dumps({"groups": [{"name": "all", "rules": rules}]}))
    promtool("check", "rules", tmp_path / "rules")


def test_the_ports_and_labels_are_those_of_the_code() -> None:
    ports = re.findall(r"127\.0\.0\.1:(\d+)", (MONITORING / "prometheus.yml").read_text())
    assert list(map(int, ports)) == list(METRICS_PORTS.values())
    alerts = (MONITORING / "alerts.yml").read_text()
    for label, kinds in (("gateway_attempts_total{ending", Ending), ("reason", Reason)):
        (named,) = re.findall(rf'{label}=~?"(.*?)"', alerts)
        assert set(named.upper().split("|")) <= kinds.__members__.keys()


def test_no_service_can_reach_round_its_mounts_through_another_process() -> None:
    units = [path.read_text() for path in (ROOT / "deploy/systemd").glob("*.service")]
    hiding = [unit for unit in units if "TemporaryFileSystem=" in unit]
    assert len(hiding) == 2
    assert all("\nPrivateUsers=true\n" in unit for unit in hiding)


def test_the_groups_service_hides_invitations_that_are_made_after_it_starts() -> None:
    """N-guides-2. systemd skips a path with a dash that is missing at the start."""
    unit = (ROOT / "deploy/systemd/blindpair.service").read_text()
    (hidden,) = (line.split() for line in re.findall(r"(?m)^InaccessiblePaths=(.+)", unit))
    made = re.findall(r"(?m)^ExecStartPre=/bin/mkdir -p (\S+)$", unit)
    surely_hidden = {Path(path).name for path in hidden if path[0] != "-" or path[1:] in made}
    assert surely_hidden == {"signing.key", "invitations"}


@pytest.mark.parametrize("name", ["blindpair.service", "blindpair-volunteer.service", "*.timer"])
def test_what_starts_at_boot_waits_for_the_clock_to_be_set(name: str) -> None:
    """By systemd.special(7), the target delays nothing unless some service holds it."""
    units = [path.read_text() for path in (ROOT / "deploy/systemd").glob(name)]
    assert units
    for unit in units:
        assert re.search(r"(?m)^Wants=.*\bsystemd-time-wait-sync\.service", unit)
        assert re.search(r"(?m)^After=.*\btime-sync\.target", unit)


@pytest.fixture(scope="module")
def dist(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("dist")
    subprocess.run(["make", "wheel", f"DIST={folder}"], cwd=ROOT, check=True, capture_output=True)
    return folder


def installed(file: Path, folder: Path) -> tuple[Callable[..., str], Path]:
    """Its dependencies are borrowed from our own environment, so that the test needs no network."""
    venv.create(fresh := folder / "fresh", symlinks=True)
    (packages,) = fresh.glob("lib/*/site-packages")
    borrowed = Path(sysconfig.get_path("purelib")).iterdir()
    for path in (each for each in borrowed if not re.search("blindpair|scipy|psutil", each.name)):
        (packages / path.name).symlink_to(path)

    def run(*command: object) -> str:
        words, bare = list(map(str, command)), {"PATH": str(fresh / "bin"), "HOME": os.devnull}
        return subprocess.check_output(
            words, cwd=folder, env=bare, text=True, stdin=subprocess.DEVNULL, stderr=subprocess.PIPE
        )

    run(
        "python",
        "-m",
        "pip",
        "install",
        "--no-index",
        "--no-build-isolation",
        "--no-cache-dir",
        file,
    )
    return run, packages


def test_the_wheel_installs_and_runs_with_no_compiler_and_no_clone(
    dist: Path, tmp_path: Path
) -> None:
    run, packages = installed(next(dist.glob("*.whl")), tmp_path)
    expected = reference.answer(catalogue.load("tiny"), "Hello?", 1, 8)
    assert run("blindpair", "reference", "--seed", 1, "--max-tokens", 8, "Hello?") == expected
    assert run("python", "-c", _USE_KERNEL).startswith(str(packages))
    assert "trial" not in run("blindpair", "--help")


def test_the_wheels_demo_reaches_an_exact_answer_with_no_other_program(
    dist: Path, tmp_path: Path
) -> None:
    run, _ = installed(next(dist.glob("*.whl")), tmp_path)
    assert "tokens equal the plaintext reference" in run("blindpair", "demo")


@pytest.mark.skipif(platform.machine() != "x86_64", reason="on ARM it is the usual wheel")
def test_a_wheel_for_arm_is_made_on_another_processor(tmp_path: Path) -> None:
    making = ["make", "wheel", "FOR=aarch64", f"DIST={tmp_path}"]
    subprocess.run(making, cwd=ROOT, check=True, capture_output=True)
    with zipfile.ZipFile(next(tmp_path.glob("*-linux_aarch64.whl"))) as wheel:
        assert wheel.read("blindpair/mpc/kernel/_kernel.abi3.so")[18] == 183  # ELF's EM_AARCH64


async def test_the_source_archive_installs_with_no_compiler_and_can_ask(
    dist: Path, front: Front, tmp_path: Path
) -> None:
    archive = dist / f"blindpair-{version('blindpair')}.tar.gz"
    run, packages = await asyncio.to_thread(installed, archive, tmp_path)
    assert not (packages / "blindpair/mpc/kernel/_kernel.abi3.so").exists()
    signed_in(front, home := tmp_path / "me")
    await stock(front, home, 1)
    ask = ("blindpair", "ask", "--dir", home, "--seed=1", "--max-tokens=100", "why")
    assert await asyncio.to_thread(run, *ask) == ANSWER
    with pytest.raises(subprocess.CalledProcessError) as failure:
        await asyncio.to_thread(run, "blindpair", "join", "--dir", tmp_path / "lend")
    assert "can only ask" in failure.value.stderr


_USE_KERNEL = """
import blindpair.ops.status, blindpair.ops.supervisor
from blindpair.model import catalogue
from blindpair.mpc.replay import warm_up

warm_up(catalogue.load("tiny"))
print(next(line.split()[-1] for line in open("/proc/self/maps") if "_kernel." in line))
"""
