"""What a caller must survive from a hostile server. `test_http.py` has it meet our server."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from blindpair.base.errors import Unavailable
from blindpair.net.calls import Caller
from tests.support.web import PATIENCE_S, raw_reply

OK = b"HTTP/1.1 200 OK\r\n"


@contextlib.asynccontextmanager
async def scripted(*scripts: list[bytes | None]) -> AsyncIterator[str]:
    """Each connection gives the next script's replies, and closes. `None` is never sent."""
    remaining = list(scripts)

    async def play(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(EOFError, OSError):
            for reply in remaining.pop(0):
                await reader.readuntil(b"\r\n\r\n")
                writer.write(reply or b"")

    async with await asyncio.start_server(play, "127.0.0.1", 0) as server:
        yield f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"


async def get(caller: Caller, url: str, timeout_s: float = PATIENCE_S) -> bytes:
    return await caller.get(url, timeout_s=timeout_s, max_bytes=10)


@pytest.mark.parametrize(
    "reply",
    [
        pytest.param(OK + b"Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n1\r\nb\r\n0\r\n\r\n"),
        pytest.param(OK + b"\r\nab", id="until the end"),
        pytest.param(b"HTTP/1.1 103 Early\r\nLink: x\r\n\r\n" + raw_reply(200, b"ab")),
    ],
)
async def test_every_standard_framing_is_read(reply: bytes) -> None:
    async with scripted([reply]) as url, Caller() as caller:
        assert await get(caller, url) == b"ab"


@pytest.mark.parametrize(
    "reply",
    [
        pytest.param(raw_reply(200, b"abc")[:-1], id="cut short"),
        pytest.param(OK + b"Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n", id="no last chunk"),
        pytest.param(raw_reply(200, b"", *["X: y"] * 9999), id="endless headers"),
        pytest.param(b"HTTP/1.1 101 X\r\nConnection: upgrade\r\nUpgrade: x\r\n\r\n", id="upgrade"),
    ],
)
async def test_a_reply_that_is_not_whole_and_small_is_no_reply(reply: bytes) -> None:
    async with scripted([reply]) as url, Caller() as caller:
        with pytest.raises(Unavailable):
            await get(caller, url)


async def test_a_connection_is_used_again() -> None:
    async with scripted([raw_reply(200, b"1"), raw_reply(200, b"2")]) as url, Caller() as caller:
        assert [await get(caller, url), await get(caller, url)] == [b"1", b"2"]


async def test_a_surplus_reply_is_not_taken_for_the_next_calls() -> None:
    doubled = raw_reply(200, b"1") + raw_reply(200, b"stale")
    async with scripted([doubled, None], [raw_reply(200, b"2")]) as url, Caller() as caller:
        assert [await get(caller, url), await get(caller, url)] == [b"1", b"2"]


async def test_a_late_reply_is_not_taken_for_the_next_calls() -> None:
    first = [raw_reply(200, b"1"), None, raw_reply(200, b"late")]
    async with scripted(first, [raw_reply(200, b"2")]) as url, Caller() as caller:
        assert await get(caller, url) == b"1"
        with pytest.raises(Unavailable, match="in time"):
            await get(caller, url, timeout_s=0.1)
        assert await get(caller, url) == b"2"


@pytest.mark.parametrize(("path", "code"), [("/ HTTP/1.1\r\nX: y", "code"), ("/", "a\r\nX: y")])
async def test_no_header_can_be_smuggled_in(path: str, code: str) -> None:
    async with scripted([raw_reply(200, b"")]) as url, Caller() as caller:
        with pytest.raises(Unavailable):
            await caller.post(url + path, "a/b", b"", timeout_s=60, max_bytes=1, authorization=code)


PIECES = [OK, b"\r\n", b"Content-Length: 1\r\n", b"Transfer-Encoding: chunked\r\n", b"0", b"1"]


@settings(deadline=None)
@given(st.lists(st.sampled_from(PIECES) | st.binary(min_size=1, max_size=8)))
async def test_any_bytes_end_in_a_reply_or_in_unavailable(pieces: list[bytes]) -> None:
    async with scripted([b"".join(pieces)], []) as url, Caller() as caller:
        with contextlib.suppress(Unavailable):
            assert len(await get(caller, url)) <= 10


async def test_a_server_that_pours_replies_into_an_idle_connection_loses_it() -> None:
    is_idle, was_dropped = asyncio.Event(), asyncio.Event()

    async def pour(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await reader.readuntil(b"\r\n\r\n")
        writer.write(raw_reply(200, b"1"))
        await is_idle.wait()
        with contextlib.closing(writer), contextlib.suppress(OSError):
            writer.write(raw_reply(200, b"2") * 100)
            await reader.read()
        was_dropped.set()

    async with await asyncio.start_server(pour, "127.0.0.1", 0) as server, Caller() as caller:
        assert await get(caller, f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}") == b"1"
        is_idle.set()
        await asyncio.wait_for(was_dropped.wait(), 15)  # sooner than an idle connection expires


async def test_a_call_that_begins_while_its_pool_closes_fails_like_any_other() -> None:
    """A relay's last batch of polls does so, when the relay is stopped."""
    async with scripted([raw_reply(200, b"ab"), None]) as url, Caller() as caller:
        await get(caller, url)
        closing = asyncio.create_task(caller.__aexit__())
        await asyncio.sleep(0)
        with pytest.raises(Unavailable):
            await get(caller, url)
        await closing
