"""A server with more requests than time. `blindpair bench front` measures the real ones."""

import asyncio
import contextlib
import socket
from collections import Counter
from unittest import mock

import pytest

from blindpair.net import http, queueing
from blindpair.net.queueing import LEAST_BYTES, LONGEST_WAIT_S, TURN_BYTES, FairQueue
from tests.support.web import PATIENCE_S, raw_post

PER_TURN, TURN_S = TURN_BYTES // LEAST_BYTES, 0.005


@pytest.mark.parametrize("times", [2, 5])
def test_a_flood_loses_only_its_own_requests_and_is_soon_forgotten(times: int) -> None:
    queue, refusals = FairQueue[tuple[int, int]](), Counter[int]()
    for turn in range(300):
        for source in [0] * times * PER_TURN * (turn < 200) + list(range(1, PER_TURN // 2)):
            queue.add(source, (source, turn), 0, turn * TURN_S)
        started, refused = queue.take_turn((turn + 1) * TURN_S)
        refusals.update(source for source, _ in refused)
        assert all(turn == since for source, since in started if source)
        assert all((turn - since) * TURN_S <= LONGEST_WAIT_S for _, since in started)
        if 20 < turn < 200:
            assert (len(started), queue.is_behind) == (PER_TURN, True)
    assert refusals.keys() == {0}
    assert not queue


def test_a_pause_costs_nobody_a_refusal() -> None:
    queue = FairQueue[int]()
    for number in range(3 * PER_TURN):
        queue.add(0, number, 0, 0.0)
    turns = [queue.take_turn(60.0 * turn) for turn in (1, 2, 3)]
    assert [number for started, _ in turns for number in started] == list(range(3 * PER_TURN))


def test_few_large_requests_start_in_one_turn() -> None:
    """Otherwise a gateway's replies would be due before its worker had heard from the core."""
    queue = FairQueue[int]()
    for number in range(10):
        queue.add(number, number, TURN_BYTES // 2, 0.0)
    assert queue.take_turn(0.0) == ([0, 1], [])


async def test_a_caller_that_waited_too_long_is_told_so_and_loses_its_connection() -> None:
    handler = mock.AsyncMock(return_value=http.Reply(b"", "a/b"))
    request = raw_post("/", "a/b", b"")
    async with http.serve("127.0.0.1", 0, [http.Route("POST", "/", handler)]) as port:
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        with contextlib.closing(writer), mock.patch.object(queueing, "LONGEST_WAIT_S", -1):
            writer.write(request)
            until_closed = await asyncio.wait_for(reader.read(), PATIENCE_S)
        assert until_closed.startswith(b"HTTP/1.1 503")
        assert b"Retry-After: 2\r\n" in until_closed
        assert not handler.called


async def test_a_server_that_is_behind_lets_few_in_and_a_new_address_first() -> None:
    request, loop = b"OPTIONS / HTTP/1.1\r\n\r\n", asyncio.get_running_loop()

    def call(source: str) -> socket.socket:
        caller = socket.create_connection(("127.0.0.1", port), source_address=(source, 0))
        stack.enter_context(caller).sendall(request)
        caller.setblocking(False)
        return caller

    async def is_served(caller: socket.socket) -> bool:
        with contextlib.suppress(ConnectionError):
            return b" 204 " in await asyncio.wait_for(loop.sock_recv(caller, 999), PATIENCE_S)
        return False

    async with http.serve("127.0.0.1", 0, []) as port:
        with contextlib.ExitStack() as stack:
            assert await is_served(call("127.0.0.1"))
            stack.enter_context(mock.patch.object(FairQueue, "is_behind", True))
            flood, newcomer = [call("127.0.0.1") for _ in range(100)], call("127.0.0.2")
            assert await is_served(newcomer)
            assert sum([await is_served(each) for each in flood]) < 20
