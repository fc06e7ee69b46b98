"""A program sends its request again while the first connection is still open."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import Any

import aiohttp
import pytest

from blindpair.base.errors import Refused
from blindpair.client.endpoint import Endpoint
from tests.support.front import expected
from tests.support.oracle import HELD, Oracle
from tests.support.waiting import eventually

Send = Callable[..., asyncio.Task[str]]


@contextlib.asynccontextmanager
async def sending(folder: Path, now: bool = False) -> AsyncIterator[Send]:
    async def post(count: int | None, fields: dict[str, Any]) -> str:
        headers = {} if count is None else {"x-stainless-retry-count": str(count)}
        body = {"prompt": HELD, "max_tokens": 100} | fields
        async with session.post(f"{url}/completions", json=body, headers=headers) as reply:
            return str((await reply.json())["choices"][0]["text"] if reply.ok else reply.status)

    async with Endpoint(folder, now=now).listen(0) as url, aiohttp.ClientSession() as session:
        yield lambda count=None, **fields: asyncio.create_task(post(count, fields))


async def readers(oracle: Any, count: int) -> None:
    await eventually(lambda: len(oracle.agent._readers) == count)


@pytest.mark.parametrize("hangs_up", [False, True])
async def test_a_retry_with_a_seed_shares_a_question_that_is_still_waiting(
    oracle: Oracle, tmp_path: Path, hangs_up: bool
) -> None:
    async with sending(tmp_path) as send:
        first = send(seed=1)
        await eventually(lambda: oracle.waiting)
        again = send(seed=1)
        await readers(oracle, 2)
        if hangs_up:
            first.cancel()
            await readers(oracle, 1)
        oracle.may_leave.set()
        assert await again == expected(HELD)
        assert hangs_up or await first == expected(HELD)
    assert (len(oracle.charged), oracle.taken_back) == (1, [])


async def test_it_is_taken_back_once_both_have_hung_up(oracle: Oracle, tmp_path: Path) -> None:
    async with sending(tmp_path) as send:
        calls = [send(seed=1), send(seed=1)]
        await readers(oracle, 2)
        for call in calls:
            call.cancel()
        await eventually(lambda: oracle.taken_back == [HELD])


async def test_a_seeded_question_that_would_wait_otherwise_stays_once_its_like_has_left(
    oracle: Oracle, tmp_path: Path
) -> None:
    async with sending(tmp_path) as send, sending(tmp_path, now=True) as hurry:
        patient = send(seed=1)
        await eventually(lambda: oracle.waiting)
        hold, oracle.may_leave = oracle.may_leave, asyncio.Event()
        oracle.may_leave.set()
        assert await hurry(seed=1) == expected(HELD)
        hold.set()
        assert await patient == expected(HELD)
    assert len(oracle.charged) == 1


@pytest.mark.parametrize("counts", [(0, 1), (0, 0), (0, 0, 1, 1), (None, None)], ids=str)
async def test_no_request_without_a_seed_is_given_an_open_ones_answer(
    oracle: Oracle, tmp_path: Path, counts: tuple[int, ...]
) -> None:
    """A numbered retry may be of a try that never reached `serve`."""
    seeds = range(1, len(counts) + 1)
    oracle.goes_on.clear()
    async with sending(tmp_path, now=True) as send:
        calls = []
        for count in counts:
            calls.append(send(count, prompt="why"))
            await readers(oracle, len(calls))
        oracle.goes_on.set()
        assert await asyncio.gather(*calls) == [expected(seed=seed) for seed in seeds]
    assert len(oracle.charged) == max(seeds)


async def test_the_retry_of_a_refused_sample_is_not_given_another_samples_answer(
    oracle: Oracle, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def refuse(*_: object, **__: object) -> None:
        raise Refused("the network is busy", 1)

    oracle.goes_on.clear()
    async with sending(tmp_path, now=True) as send:
        first = send(0, prompt="why")
        await eventually(lambda: oracle.charged)
        with monkeypatch.context() as patch:
            patch.setattr(oracle, "ask", refuse)
            assert await send(0, prompt="why") == "429"
        await readers(oracle, 1)
        second = send(1, prompt="why")
        await readers(oracle, 2)
        oracle.goes_on.set()
        assert [await first, await second] == [expected(seed=1), expected(seed=2)]
