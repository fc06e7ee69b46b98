"""An agent stays for an hour, so whichever a test has started is stopped with that test."""

import os
from collections.abc import Iterator
from pathlib import Path

import pytest

from blindpair.client.agent_socket import SOCKET_FILE, stop_in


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
