"""A whole local network for end-to-end tests: `from tests.support.network import network`.

Each test file that imports the fixture gets a network of its own, started by the real command.
"""

import asyncio
import contextlib
import os
import subprocess
import sys
from collections.abc import AsyncIterator, Callable, Iterator
from pathlib import Path

import pytest

from blindpair.client import settings as client_settings
from blindpair.client.client import Client
from blindpair.client.mirror import follow
from blindpair.client.wallet import Wallet
from blindpair.ledger.audit import Audit, take_audit
from blindpair.net.calls import Caller
from blindpair.ops.office import Office
from blindpair.protocol.config import Config, decode_config
from blindpair_lab.local import control
from blindpair_lab.local.layout import Layout
from blindpair_lab.local.processes import die_with
from tests.support.waiting import PATIENCE_S

COMMAND = (sys.executable, "-m", "blindpair")


def blindpair(*arguments: object) -> subprocess.CompletedProcess[str]:
    command = [*COMMAND, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=500)


class LocalNetwork:
    """Without cover, unless `options` ask for it, so that a test can count every charge."""

    def __init__(self, root: Path, *options: str) -> None:
        self.root, self.layout = root, Layout(root)
        tests_pid = os.getpid()
        self.launcher = subprocess.Popen(
            [*COMMAND, "up", f"--dir={root}", "--cover-floor=0", *options],
            stderr=subprocess.PIPE,
            text=True,
            preexec_fn=lambda: die_with(tests_pid),
        )
        assert self.launcher.stderr
        said = self.launcher.stderr.readline()
        assert said.startswith("Ready"), said + self.launcher.communicate()[1]

    def close(self) -> None:
        control.down(self.layout)
        self.launcher.communicate()

    def nodes(self, role: str) -> list[control.NodeStatus]:
        return [node for node in control.status(self.layout).nodes if node.role == role]

    def config(self) -> Config:
        config_file = client_settings.load(self.layout.client_file).config
        return decode_config(Path(config_file).read_bytes())

    @contextlib.asynccontextmanager
    async def client(self) -> AsyncIterator[Client]:
        """It has a wallet of its own, and hangs up when the block ends."""
        settings = client_settings.load(self.layout.client_file)
        async with (
            Caller() as caller,
            follow(self.config(), caller) as mirror,
            Client(mirror, Wallet(settings.code, caller, batch=1), caller) as client,
        ):
            try:
                yield client
            finally:
                client.hang_up()

    async def audit(self, until: Callable[[Audit], bool] = lambda _: True) -> Audit:
        async with asyncio.timeout(PATIENCE_S), Office(self.layout.office).store() as store:
            while not until(audit := await take_audit(store)):  # noqa: ASYNC110
                await asyncio.sleep(0.2)
        return audit


@pytest.fixture(scope="module")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalNetwork]:
    root = tmp_path_factory.mktemp("network")
    with contextlib.closing(LocalNetwork(root, "--volunteers=8")) as running:
        yield running
