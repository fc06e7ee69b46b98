"""A server with more requests than time. `blindpair bench front` measures the real ones."""

import asyncio
import contextlib
import math
import socket
from collections import Counter
from random import Random
from unittest import mock

import pytest

from blindpair.net import http, queueing
from blindpair.net.queueing import (
    LEAST_BYTES,
    LONGEST_PACE_S,
    LONGEST_WAIT_S,
    TURN_BYTES,
    FairQueue,
    Pace,
)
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


async def test_a_caller_that_waited_too_long_is_told_so_and_cut_off_if_it_will_not_wait() -> None:
    handler = mock.AsyncMock(return_value=http.Reply(b"", "a/b"))
    request = raw_post("/", "a/b", b"")
    async with http.serve("127.0.0.1", 0, [http.Route("POST", "/", handler)]) as port:
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        with (
            contextlib.closing(writer),
            mock.patch.object(queueing, "LONGEST_WAIT_S", -1),
            mock.patch.object(http, "time", mock.Mock()) as clock,
        ):
            for clock.monotonic.return_value in (0, 2, 4):
                writer.write(request)
                refusal = await asyncio.wait_for(reader.readuntil(b"overloaded"), PATIENCE_S)
                assert refusal.startswith(b"HTTP/1.1 503")
                assert b"Retry-After: 2\r\n" in refusal
                assert b"close" not in refusal
            writer.write(request)
            until_closed = await asyncio.wait_for(reader.read(), PATIENCE_S)
        assert until_closed.startswith(b"HTTP/1.1 503")
        assert b"Retry-After: 2\r\n" in until_closed
        assert not handler.called


CAPACITY, STEPS = 1024, 32  # polls, and steps, in a second


def play_crowd(sizes: list[int], flood: int = 0) -> list[Counter[int]]:
    """Who is served in each second, of so many that obey. A refusal costs half of a poll."""
    pace, random, busy_s = Pace(), Random(1), 0.0
    due = [random.randrange(STEPS) for _ in range(max(sizes))]
    served, waiting, room = [Counter[int]() for _ in sizes], dict[int, int](), CAPACITY / STEPS
    for step in range(len(sizes) * STEPS):
        pace.weigh(now_s := step / STEPS, busy_s)
        waiting |= {it: step for it in range(sizes[step // STEPS]) if due[it] == step}
        left = room
        for caller, came in list(waiting.items()):
            is_served = step - came <= LONGEST_WAIT_S * STEPS
            if is_served and left <= 0:
                break
            left -= 1 if is_served else 0.5
            served[step // STEPS][caller] += is_served
            wait_s = pace.book(1, 0, came / STEPS, is_served=is_served) or LONGEST_PACE_S
            due[caller] = waiting.pop(caller) + STEPS * wait_s
        for place in range(flood // STEPS):
            pace.book(flood, 0, now_s, is_served=place < left)
        busy_s += min(1, 1 if flood else 1 - left / room) / STEPS
    assert not flood or pace.book(flood, 0, now_s, is_served=True) != 1
    return served


@pytest.mark.parametrize("times", [2, 5])
def test_too_many_callers_all_slow_down_and_soon_speed_up_again(times: int) -> None:
    served = play_crowd([times * CAPACITY] * 60 + [CAPACITY // 2] * 11)
    steady = sum(served[30:60], Counter[int]())
    assert steady.total() >= 0.9 * 30 * CAPACITY
    assert len(steady) == times * CAPACITY
    assert served[-1].total() == CAPACITY // 2


def test_callers_that_a_server_has_time_for_are_never_slowed() -> None:
    assert {each.total() for each in play_crowd([CAPACITY // 2] * 20)} == {CAPACITY // 2}


def test_a_flood_from_one_address_slows_no_other() -> None:
    served = play_crowd([CAPACITY // 4] * 20, flood=CAPACITY)
    assert {each.total() for each in served} == {CAPACITY // 4}


def test_a_full_server_books_each_second_in_turn_and_lets_few_connect() -> None:
    pace = Pace()
    for step in range(1, 50):
        pace.weigh(step / 8, step / 8)
    assert pace.newcomers(6.0) == math.inf
    waits_s = [pace.book(1, 0, 6.0, is_served=True) for _ in range(500)]
    assert list(dict.fromkeys(waits_s)) == [*range(1, LONGEST_PACE_S + 1), None]
    assert 0 < pace.newcomers(6.0) < 20
    assert pace.newcomers(6.0 + LONGEST_PACE_S) == math.inf


def test_one_flood_does_not_narrow_the_door_for_everyone() -> None:
    pace = Pace()
    for step in range(1, 50):
        pace.weigh(step / 8, step / 8)
    assert None in [pace.book(1000, 0, 6.0, is_served=True) for _ in range(500)]
    assert pace.newcomers(6.0) == math.inf


def test_a_pause_slows_nobody() -> None:
    pace = Pace()
    pace.book(1, 0, 0.0, is_served=True)
    pace.weigh(10.0, 10.0)
    assert {pace.book(1, 0, 10.0, is_served=True) for _ in range(50)} == {1}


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


@pytest.mark.parametrize(("busy", "least", "most"), [(0.2, 1000, 1300), (0.6, 400, 600), (1, 0, 5)])
def test_while_a_crowd_waits_outside_the_door_follows_the_time_to_spare(
    busy: float, least: int, most: int
) -> None:
    pace = Pace()
    for step in range(1, 49):
        pace.weigh(step / 8, busy * step / 8)
    pace.note_turned_away(1000, 6.0)
    assert pace.newcomers(6.0) == math.inf, "one address's flood is no crowd"
    pace.note_turned_away(0, 6.0)
    assert least < pace.newcomers(7.0) < most
    assert pace.newcomers(8.0) == math.inf


@pytest.mark.parametrize("each_s", [0.0005, 0.002, 0.005])
def test_a_crowd_of_callers_who_come_only_once_keeps_a_server_at_work(each_s: float) -> None:
    pace, busy_s, shares = Pace(), 0.0, []
    for now_s in (step / 8 for step in range(1, 8 * 30)):
        pace.note_turned_away(0, now_s)
        shares.append(min(1, each_s * pace.newcomers(now_s)))
        pace.weigh(now_s, busy_s := busy_s + shares[-1] / 8)
    assert 0.85 < sum(shares[80:]) / len(shares[80:]) < 0.98
