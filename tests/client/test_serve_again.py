"""A program sends `serve` the same request again. The endpoint and its agent are real."""

import asyncio
import contextlib
import itertools
import socket
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any
from unittest.mock import Mock
from urllib.parse import urlsplit

import msgspec
import pytest

from blindpair.client import agent
from blindpair.client.agent import Agent
from blindpair.client.endpoint import Endpoint
from tests.support import agents
from tests.support.front import ANSWER, Front, expected, withhold
from tests.support.waiting import eventually


class Call:
    """One connection to the endpoint."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer

    def send(self, **fields: Any) -> None:
        body = msgspec.json.encode({"prompt": "why", "max_tokens": 100} | fields)
        head = b"POST /v1/completions HTTP/1.0\r\nHost: localhost\r\n"
        head += b"Content-Type: application/json\r\nContent-Length: %d\r\n\r\n" % len(body)
        self._writer.write(head + body)

    def hang_up(self) -> None:
        self._writer.close()

    async def text(self) -> str:
        body = (await self._reader.read()).partition(b"\r\n\r\n")[2]
        events = [each.removeprefix(b"data: ") for each in body.split(b"\n\n")]
        replies = [msgspec.json.decode(each) for each in events if each.startswith(b"{")]
        return "".join(each["text"] for reply in replies for each in reply.get("choices", ()))


class Served:
    def __init__(self, its_agent: Agent, url: str, stack: contextlib.AsyncExitStack) -> None:
        self.agent, self._address, self._stack = its_agent, urlsplit(url), stack

    async def connect(self) -> Call:
        call = Call(*await asyncio.open_connection(self._address.hostname, self._address.port))
        self._stack.callback(call.hang_up)
        return call

    async def send(self, **fields: Any) -> Call:
        (call := await self.connect()).send(**fields)
        return call


@contextlib.asynccontextmanager
async def serving(
    front: Front, folder: Path, count: int, now: bool | None = None
) -> AsyncIterator[list[Served]]:
    """They share a folder, and so an agent."""
    async with await front.client(tokens=4) as client, contextlib.AsyncExitStack() as stack:
        stack.callback(client.hang_up)
        shared = await stack.enter_async_context(agents.agent_for(client, folder))
        urls = [
            await stack.enter_async_context(Endpoint(folder, now=now).listen(0))
            for _ in range(count)
        ]
        yield [Served(shared, url, stack) for url in urls]


@pytest.fixture
async def served(front: Front, tmp_path: Path) -> AsyncIterator[Served]:
    async with serving(front, tmp_path, 1) as [served]:
        yield served


@pytest.fixture
async def processes(front: Front, tmp_path: Path) -> AsyncIterator[list[Served]]:
    front.set_rules(deadline_s=3.0)
    async with serving(front, tmp_path, 3) as processes:
        yield processes


@pytest.fixture(autouse=True)
def _seeds_are_drawn_from_one(monkeypatch: pytest.MonkeyPatch) -> None:
    """So a test knows the answer that the first question without a seed gets, and no later one."""
    seeds = itertools.count(1)
    monkeypatch.setattr("blindpair.client.client.secrets", Mock(randbits=lambda _: next(seeds)))


@pytest.mark.parametrize("fields", [{}, {"seed": 7}, {"stream": True}], ids=str)
async def test_a_program_that_times_out_and_retries_pays_once(
    front: Front, served: Served, fields: dict[str, Any]
) -> None:
    """It hangs up before it hears of the acceptance, and then, unless it streams, in mid-answer."""
    for from_index in (0, 0 if "stream" in fields else 40):
        put_off, call = withhold(front, from_index=from_index), await served.send(**fields)
        await eventually(put_off.__len__)
        call.hang_up()
        await asyncio.sleep(0.4)
    front.say = front.honest.say
    assert await (await served.send(**fields)).text() == expected(seed=fields.get("seed", 1))
    assert (front.honest.charges, await front.wallet.count()) == (1, 3)


@pytest.mark.parametrize("is_connected", [False, True])
async def test_a_retry_that_comes_with_the_hang_up_pays_nothing(
    front: Front, served: Served, is_connected: bool
) -> None:
    spare = await served.connect()
    put_off, call = withhold(front, from_index=40), await served.send()
    await eventually(put_off.__len__)
    front.say = front.honest.say
    # As if the endpoint had been busy, it finds both in one turn of its loop.
    call._writer.get_extra_info("socket").shutdown(socket.SHUT_RDWR)
    if is_connected:
        spare.send()
    assert await (spare if is_connected else await served.send()).text() == ANSWER
    assert front.honest.charges == 1


async def test_so_does_one_that_comes_before_the_hang_up(
    front: Front, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("blindpair.client.poller.HIDES_AFTER_S", (0, 0))
    front.set_rules(deadline_s=90.0)
    async with serving(front, tmp_path, 1, now=False) as [served]:
        put_off, first = withhold(front, from_index=40), await served.send()
        await eventually(put_off.__len__)
        again = await served.send()
        await eventually(lambda: len(served.agent._fetching) == 2)
        first.hang_up()
        await eventually(lambda: len(served.agent._callers) == 2)  # with the endpoint's own
        front.say = front.honest.say
        assert (await again.text(), front.honest.charges) == (ANSWER, 1)
        assert await front.wallet.count() == 3


async def test_a_question_that_was_hung_up_on_is_forgotten_in_time(
    front: Front, served: Served, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A person may have stopped it, which looks the same."""
    monkeypatch.setattr(agent, "PAID_KEPT_S", 1)
    put_off, call = withhold(front, from_index=40), await served.send()
    await eventually(put_off.__len__)
    call.hang_up()
    await eventually(lambda: served.agent._unread)
    front.say = front.honest.say
    await eventually(lambda: not served.agent._is_needed())
    assert await (await served.send()).text() == expected(seed=2)


async def fail(front: Front, *requests: tuple[Served, dict[str, Any]]) -> None:
    """Each is charged, and fails in its turn."""
    withhold(front, from_index=20)
    for process, fields in requests:
        assert not await (await process.send(**fields)).text()
    assert front.honest.charges == len(requests)
    front.say, front.honest.pace = front.honest.say, 100


@pytest.mark.parametrize("again_at", [0, 1])
async def test_a_request_without_a_seed_finds_the_failed_one_of_its_own_length(
    front: Front, processes: list[Served], again_at: int
) -> None:
    requests = [{"max_tokens": 100, "seed": 1}, {"max_tokens": 90, "seed": 2}]
    await fail(front, *((processes[0], fields) for fields in requests))
    for length, seed in ((90, 2), (100, 1)):
        call = await processes[again_at].send(max_tokens=length)
        assert await call.text() == expected("why", seed, length)
        assert front.honest.charges == 2


@pytest.mark.parametrize(
    ("failed_at", "again_at"), [((0, 0), (0, 0)), ((0, 0), (1, 2)), ((0, 1), (2, 2))], ids=str
)
async def test_equal_requests_that_are_sent_again_at_once_each_find_their_own(
    front: Front, processes: list[Served], failed_at: tuple[int, int], again_at: tuple[int, int]
) -> None:
    await fail(front, *((processes[failed_at[seed]], {"seed": seed}) for seed in range(2)))
    calls = [await processes[at].connect() for at in again_at]
    for call in calls:
        call.send()
    assert {await call.text() for call in calls} == {expected(seed=0), expected(seed=1)}
    assert front.honest.charges == 2
