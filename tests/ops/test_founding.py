"""Founding as an operator would: folders carried elsewhere, and each role's own command."""

import asyncio
import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from blindpair.base.errors import BadInput
from blindpair.client.agent_socket import stop_in
from blindpair.model import catalogue, reference
from blindpair.net.member import read_status
from blindpair.ops.sites import PORTS, SETTINGS_FILE, Port, Site
from blindpair.protocol.config import Rules, with_model
from blindpair_lab.local.office import found
from blindpair_lab.local.ports import LOOPBACK, Ports
from blindpair_lab.local.processes import die_with
from tests.support.network import COMMAND, blindpair
from tests.support.waiting import wait_until

MODEL = catalogue.load("tiny")
RULES = with_model(Rules("", bytes(32)), MODEL)
ROLES = [
    *["ledger", "judge", "judge"] * 3,
    *["ledger"] * 4,
    "registry",
    "gateway",
    "issuer",
    "relay",
    *["volunteer"] * 4,
]
GROUPS = [f"group-{number}" for number in range(len(ROLES))]


@pytest.fixture
def ports() -> Iterator[Ports]:
    with contextlib.closing(Ports()) as reserved:
        yield reserved


def make_sites(root: Path, ports: Ports, operators: list[str]) -> list[Site]:
    def port() -> Port:
        address = f"{LOOPBACK}:{ports.reserve()}"
        return Port(address, address)

    return [
        Site(role, operator, root / str(number), {name: port() for name in PORTS[role]})
        for number, (role, operator) in enumerate(zip(ROLES, operators, strict=True))
    ]


@contextlib.contextmanager
def running(role: str, folder: Path) -> Iterator[subprocess.Popen[bytes]]:
    tests_pid = os.getpid()
    command = [*COMMAND, role, str(folder / SETTINGS_FILE)]
    with subprocess.Popen(command, preexec_fn=lambda: die_with(tests_pid)) as node:
        try:
            yield node
        finally:
            node.kill()


def test_folders_that_were_moved_make_a_working_federation(tmp_path: Path, ports: Ports) -> None:
    sites = make_sites(tmp_path / "packed", ports, GROUPS)
    office = found(tmp_path / "office", "test", GROUPS, sites, RULES)
    office.equip_client(tmp_path / "client.toml", GROUPS[0], tmp_path / "client")
    folders = [site.folder.rename(tmp_path / site.folder.name) for site in sites]
    members = [folder for folder in folders if (folder / "credential").exists()]
    with contextlib.ExitStack() as stack:
        stack.callback(stop_in, tmp_path / "client")
        nodes = [stack.enter_context(running(*each)) for each in zip(ROLES, folders, strict=True)]
        wait_until(
            lambda: all((s := read_status(m)) and s.serving == len(members) for m in members)
        )
        asyncio.run(office.grant_opening_credit(100))
        wait_until(lambda: _is_answered(tmp_path))
        for node in nodes:
            node.terminate()
        assert [node.wait() for node in nodes] == [0] * len(nodes)


def _is_answered(folder: Path) -> bool:
    """False if refused, as it is until the volunteers have reached the gateway."""
    result = blindpair("ask", "--dir", folder, "--seed", 1, "--max-tokens", 8, "Hello?")
    if result.returncode == 75:
        return False
    assert result.stdout == reference.answer(MODEL, "Hello?", 1, 8), result.stderr
    return True


def test_one_group_may_not_run_both_sides(tmp_path: Path, ports: Ports) -> None:
    operators = list(GROUPS)
    operators[ROLES.index("relay")] = operators[ROLES.index("gateway")]
    with pytest.raises(BadInput, match="both sides"):
        found(tmp_path / "office", "test", GROUPS, make_sites(tmp_path, ports, operators), RULES)


def test_a_mistake_in_the_settings_is_named(tmp_path: Path) -> None:
    (tmp_path / SETTINGS_FILE).write_text('dir = "."\nchartre = "config"\n')
    result = blindpair("relay", tmp_path / SETTINGS_FILE)
    assert (result.returncode, "chartre" in result.stderr) == (2, True)
