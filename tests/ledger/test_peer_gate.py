"""The way in to a replica's Raft, when its process ends."""

import asyncio
from pathlib import Path
from types import SimpleNamespace
from typing import cast

import pytest

from blindpair.ledger.membership import Membership
from blindpair.ledger.replica.comparison import Standing
from blindpair.ledger.replica.peer_gate import _pass_on


async def test_a_connection_that_is_open_at_the_end_logs_no_traceback(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)  # a socket's path must be short
    everyone = cast(Membership, SimpleNamespace(admits=lambda _: True))
    accepted = asyncio.Queue[asyncio.StreamWriter]()
    async with await asyncio.start_unix_server(lambda _, end: accepted.put_nowait(end), "raft"):
        reader, writer = await asyncio.open_unix_connection("raft")
        peer = await accepted.get()
        passing = asyncio.create_task(
            _pass_on(everyone, Standing(lambda: None), "raft", reader, writer)
        )
        etcd = await accepted.get()
        passing.cancel()
        await asyncio.wait([passing])
        peer.close()
        etcd.close()
    assert writer.is_closing()
    assert not passing.cancelled()


@pytest.mark.parametrize("starts", [False, True])
async def test_a_peer_cannot_dial_an_unused_port_without_pause(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, starts: bool
) -> None:
    """Each handshake is dear, and etcd dials again at once. What was held is never passed on."""
    monkeypatch.chdir(tmp_path)
    everyone = cast(Membership, SimpleNamespace(admits=lambda _: True))
    accepted = asyncio.Queue[asyncio.StreamWriter]()
    async with await asyncio.start_unix_server(lambda _, end: accepted.put_nowait(end), "gate"):
        reader, writer = await asyncio.open_unix_connection("gate")
        (peer := await accepted.get()).write(b"GET /raft/stream")
        passing = asyncio.create_task(
            _pass_on(everyone, Standing(lambda: None), "raft", reader, writer)
        )
        await asyncio.sleep(0.05)
        assert not writer.is_closing(), "it was closed at once"
        path = "raft" if starts else "elsewhere"
        async with await asyncio.start_unix_server(lambda _, end: accepted.put_nowait(end), path):
            await passing
        peer.close()
    assert writer.is_closing()
    assert accepted.empty()
