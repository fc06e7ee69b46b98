"""Agents in tests. One stays for an hour, so whichever a test starts is stopped with that test."""

import contextlib
import os
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import psutil
import pytest

from blindpair.client.agent import Agent
from blindpair.client.agent_socket import SOCKET_FILE, listen, stop_in
from blindpair.client.client import Client
from blindpair.client.endpoint import Endpoint
from blindpair.client.settings import SETTINGS_FILE, Settings
from blindpair.ops.sites import write_settings
from tests.support.oracle import Oracle


@contextlib.asynccontextmanager
async def agent_for(client: Client, folder: Path, *, is_local: bool = True) -> AsyncIterator[Agent]:
    """The real agent on its real socket, but in this process and around the test's own client."""
    write_settings(folder / SETTINGS_FILE, Settings(config="", code="code", dir=str(folder)))
    agent = Agent(client, is_local)
    with listen(folder) as listener:
        async with agent.listening(listener):
            yield agent


@pytest.fixture
async def oracle(tmp_path):
    """It is the client of an agent in `tmp_path`."""
    async with agent_for(oracle := Oracle(), tmp_path) as oracle.agent:
        yield oracle


@contextlib.asynccontextmanager
async def served(client: Client, folder: Path) -> AsyncIterator[str]:
    """The URL of `serve`, in front of that."""
    async with agent_for(client, folder), Endpoint(folder).listen(0) as url:
        yield url


def processes_of(home: Path) -> list[psutil.Process]:
    """Those that are the agent of the wallet in `home`."""
    psutil.process_iter.cache_clear()  # It would take a new process for an old one with its id.
    return [
        each
        for each in psutil.process_iter(["cmdline", "cwd"])
        if "blindpair.client.agent_process" in (each.info["cmdline"] or ())
        if each.info["cwd"] == str(home)
    ]


def process_of(home: Path) -> psutil.Process:
    [process] = processes_of(home)
    return process


def stop_agents(under: Path) -> None:
    for folder, _, files in os.walk(under):
        if SOCKET_FILE in files:
            stop_in(Path(folder))


@pytest.fixture(autouse=True)
def _no_agent_outlives_its_test(request: pytest.FixtureRequest) -> Iterator[None]:
    folder = request.getfixturevalue("tmp_path") if "tmp_path" in request.fixturenames else None
    yield
    if folder:
        stop_agents(folder)


@pytest.fixture(autouse=True, scope="session")
def _nor_the_run(tmp_path_factory: pytest.TempPathFactory) -> Iterator[None]:
    """For those in the folders of fixtures that many tests share."""
    yield
    stop_agents(tmp_path_factory.getbasetemp())
