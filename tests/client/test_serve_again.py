"""A program sends `serve` the same request again. The endpoint and its client are real."""

import asyncio
import contextlib
import socket
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import msgspec
import pytest
import pytest_asyncio

from blindpair.client import endpoint
from blindpair.client.client import Client
from blindpair.client.settings import WALLET_FILE
from blindpair.client.wallet import Wallet
from blindpair.protocol.polls import Poll, Reply
from tests.client import test_client
from tests.support.front import ANSWER, Front
from tests.support.waiting import eventually

front = pytest_asyncio.fixture(test_client.front.__wrapped__)  # type: ignore[attr-defined]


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
    def __init__(self, client: Client, url: str, stack: contextlib.AsyncExitStack) -> None:
        self.client, self._address, self._stack = client, urlsplit(url), stack

    async def connect(self) -> Call:
        call = Call(*await asyncio.open_connection(self._address.hostname, self._address.port))
        self._stack.callback(call.hang_up)
        return call

    async def send(self, **fields: Any) -> Call:
        (call := await self.connect()).send(**fields)
        return call


@contextlib.asynccontextmanager
async def serving(front: Front, tokens: int) -> AsyncIterator[Served]:
    async with await front.client(tokens) as client, contextlib.AsyncExitStack() as stack:
        stack.callback(client.hang_up)
        listening = endpoint.Endpoint(client, lambda: client.mirror.config.rules).listen(0)
        yield Served(client, await stack.enter_async_context(listening), stack)


@pytest.fixture
async def served(front: Front) -> AsyncIterator[Served]:
    async with serving(front, tokens=4) as served:
        yield served


@pytest.fixture
async def processes(front: Front, tmp_path: Path) -> AsyncIterator[list[Served]]:
    """Three that share a folder."""
    front.set_rules(deadline_s=3.0)
    async with contextlib.AsyncExitStack() as stack:
        processes = []
        for _ in range(3):
            front.wallet = Wallet("code", front.caller, tmp_path / WALLET_FILE)
            await stack.enter_async_context(front.wallet.offered.shared())
            processes.append(await stack.enter_async_context(serving(front, tokens=2)))
        yield processes


def withhold(front: Front, *, from_index: int) -> list[Poll]:
    """Questions are accepted, and no output comes from that index on. Returns the polls put off."""
    put_off = list[Poll]()

    def say(poll: Poll) -> Reply:
        reply = front.honest.say(poll)
        if poll.fetch and poll.fetch.index >= from_index:
            put_off.append(poll)
            return Reply()
        return reply

    front.say = say
    return put_off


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
    assert await (await served.send(**fields)).text() == ANSWER
    assert (front.honest.charges, await front.wallet.count()) == (1, 3)


async def test_a_whole_answer_does_not_wait_for_a_stuck_process(
    served: Served, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A program that timed out meanwhile would lose the answer, and pay again."""
    is_told = asyncio.Event()

    async def call_others(call: Any, _: object) -> None:
        if call.is_answered:
            is_told.set()
            await asyncio.Future()

    monkeypatch.setattr(served.client.wallet.offered, "_call_others", call_others)
    text = asyncio.create_task((await served.send()).text())
    await is_told.wait()
    assert await asyncio.wait_for(text, 10) == ANSWER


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


async def test_a_question_that_was_hung_up_on_is_forgotten_in_time(
    front: Front, served: Served, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A person may have stopped it, which looks the same."""
    monkeypatch.setattr(endpoint, "MEMORY_S", 1)
    put_off, call = withhold(front, from_index=40), await served.send()
    await eventually(put_off.__len__)
    call.hang_up()
    await eventually(lambda: served.client._unanswered)
    await eventually(lambda: not served.client._unanswered)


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
    for length in (90, 100):
        assert await (await processes[again_at].send(max_tokens=length)).text() == ANSWER[:length]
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
    assert [await call.text() for call in calls] == [ANSWER, ANSWER]
    assert front.honest.charges == 2
