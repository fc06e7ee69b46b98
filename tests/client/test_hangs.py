"""Errors that `serve` and `ask` sit on in silence, while they wait for their polls to end."""

import asyncio
import os
import socket
import subprocess
from pathlib import Path

import pytest

from blindpair.client.agent_socket import stop_in
from blindpair.client.settings import WALLET_FILE
from blindpair.client.wallet import Wallet
from tests.support.front import Front, signed_in
from tests.support.network import COMMAND, LocalNetwork
from tests.support.tokens import mint
from tests.support.waiting import eventually


def test_serve_says_that_its_port_is_in_use(network: LocalNetwork) -> None:
    """It prints nothing for an hour, while programs send their questions to whoever has the
    port.
    """
    with socket.create_server(("127.0.0.1", 0)) as taken:
        command = [*COMMAND, "serve", f"--dir={network.root}", f"--port={taken.getsockname()[1]}"]
        try:
            ended = subprocess.run(command, capture_output=True, text=True, timeout=150)
        except subprocess.TimeoutExpired as late:
            pytest.fail(f"after 150 s it still runs, and has said {late.stderr!r}")
    assert "in use" in ended.stderr


async def test_ask_says_that_its_wallet_cannot_be_written(front: Front, tmp_path: Path) -> None:
    """As on a full or read-only disk."""
    front.set_rules(poll_period_s=1.0, deadline_s=90.0, poll_boundary_s=15.0)
    signed_in(front, tmp_path)
    await Wallet("code", front.caller, tmp_path / WALLET_FILE).give_back(
        mint(front.world.issuer_key)
    )
    (lock := tmp_path / "wallet.edit.lock").unlink()
    lock.mkdir()  # Unlike permissions, this stops root too.
    keyboard, terminal = os.openpty()
    asker = await asyncio.create_subprocess_exec(
        *COMMAND, "ask", f"--dir={tmp_path}", "-", stdin=terminal
    )
    try:
        await eventually(lambda: len(front.seen) > 1)
        os.write(keyboard, b"why\n\x04")
        try:
            assert await asyncio.wait_for(asker.wait(), 100)
        except TimeoutError:
            asker.kill()
            pytest.fail("after 100 s there is neither an answer nor an error")
    finally:
        stop_in(tmp_path)
