import asyncio
import contextlib
import gzip
import logging
import os
import random
import resource
import socket
import time
from collections.abc import AsyncIterator
from pathlib import Path
from unittest import mock

import psutil
import pytest

from blindpair.base.errors import Refused, Unavailable
from blindpair.net import http
from blindpair.net.calls import Caller, Rejected
from blindpair.net.http import Limits, Reply, Request, Route, serve, server_tls
from blindpair.net.links import source_of
from tests.support.web import PATIENCE_S, exchange, raw_post, raw_reply, recorder, self_signed

TYPE = "test/bytes"
SHORT = Limits(step_s=1.0, idle_s=1.0)
CHUNKED = b"POST /echo HTTP/1.1\r\nHost: x\r\nContent-Type: test/bytes\r\n"
CHUNKED += b"Transfer-Encoding: chunked\r\n\r\n"


async def echo(request: Request) -> Reply:
    return Reply(request.body, TYPE)


async def large(_: Request) -> Reply:
    return Reply(bytes(32 * 2**20), TYPE)


async def refuse(_: Request) -> Reply:
    raise Refused("full", 6.5)


async def crash(request: Request) -> Reply:
    raise KeyError(request.body)


ROUTES = [
    Route("POST", "/echo", echo, TYPE, 100),
    Route("POST", "/refuse", refuse, TYPE, 100),
    Route("POST", "/crash", crash, TYPE, 100),
    Route("GET", "/large", large),
]


@pytest.fixture
async def port() -> AsyncIterator[int]:
    async with serve("127.0.0.1", 0, ROUTES) as port:
        yield port


async def post(port: int, path: str = "/echo", body: bytes = b"hello") -> bytes:
    async with Caller() as caller:
        url = f"http://127.0.0.1:{port}{path}"
        return await caller.post(url, TYPE, body, timeout_s=PATIENCE_S, max_bytes=100)


@pytest.mark.parametrize(
    ("request_bytes", "expected"),
    [
        pytest.param(raw_post("/echo", TYPE, bytes(100)), 200, id="the largest body"),
        pytest.param(raw_post("/echo", TYPE, bytes(101)), 413, id="one byte more"),
        pytest.param(raw_post("/echo", TYPE, bytes(10**6))[:200], 413, id="huge, not yet sent"),
        pytest.param(CHUNKED + (b"40\r\n" + bytes(64) + b"\r\n") * 2, 413, id="endless chunks"),
        pytest.param(CHUNKED + b"zz\r\n", 400, id="a malformed chunk"),
        pytest.param(raw_post("/echo", "text/plain", b""), 415, id="the wrong type"),
        pytest.param(raw_post("/other", TYPE, b""), 404, id="no such path"),
        pytest.param(raw_post("/echo", TYPE, b"", "X: " + "y" * 3000), 400, id="a long header"),
        pytest.param(raw_post("/echo", TYPE, b"", *["X: y"] * 100), 400, id="many headers"),
        pytest.param(b"\x00\xffnonsense\r\n\r\n", 400, id="not HTTP"),
    ],
)
async def test_bad_requests_get_a_clear_status_and_leave_no_trace(
    port: int,
    request_bytes: bytes,
    expected: int,
    caplog: pytest.LogCaptureFixture,
    capfd: pytest.CaptureFixture[str],
) -> None:
    caplog.set_level(logging.DEBUG)
    assert (await exchange(port, request_bytes))[0] == expected
    assert await post(port) == b"hello"
    assert (caplog.text, *capfd.readouterr()) == ("", "", "")


async def test_mangled_requests_leave_no_trace(
    port: int, caplog: pytest.LogCaptureFixture, capfd: pytest.CaptureFixture[str]
) -> None:
    dice = random.Random(1)
    for _ in range(500):
        data = bytearray(dice.choice([raw_post("/echo", TYPE, b"x"), CHUNKED + b"0\r\n\r\n"]))
        for _ in range(dice.randrange(1, 4)):
            data[dice.randrange(len(data))] = dice.choice(b"\0\r\n :/*%[\xff0")
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        writer.write(data)
        writer.write_eof()
        assert not (await reader.read()).startswith((b"HTTP/1.1 5", b"HTTP/1.0 5"))
        writer.close()
    assert await post(port) == b"hello"
    assert (caplog.text, *capfd.readouterr()) == ("", "", "")


async def test_a_compressed_body_is_not_inflated(port: int) -> None:
    bomb = gzip.compress(bytes(50_000))
    _, head = await exchange(port, raw_post("/echo", TYPE, bomb, "Content-Encoding: gzip"))
    assert f"content-length: {len(bomb)}\r\n" in head


async def test_a_bug_is_logged_without_the_request(
    port: int, capfd: pytest.CaptureFixture[str]
) -> None:
    with pytest.raises(Unavailable, match="500"):
        await post(port, "/crash", b"a secret")
    logged = capfd.readouterr().err
    assert "KeyError" in logged
    assert "secret" not in logged
    assert "127.0.0.1" not in logged


async def test_errors_arrive_typed(port: int) -> None:
    with pytest.raises(Refused) as refusal:
        await post(port, "/refuse")
    assert (refusal.value.reason, refusal.value.retry_after_s) == ("full", 7)
    with pytest.raises(Rejected, match="at most 100 bytes"):
        await post(port, body=bytes(101))


async def test_a_browser_may_bring_the_cookies_of_a_groups_own_website(port: int) -> None:
    """It sends them unasked when it opens a mirror's page. Proxies add headers of their own."""
    headers = ("Cookie: " + "c" * 1500, *(f"X-{at}: {'y' * 100}" for at in range(36)))
    request = raw_post("/echo", TYPE, b"x", *headers)
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    with contextlib.closing(writer):
        for _ in range(10):
            writer.write(request)
            assert b" 200 " in await reader.readuntil(b"\r\n\r\n")
            await reader.readexactly(1)


async def test_browsers_may_call_and_may_not_cache(port: int) -> None:
    status, head = await exchange(port, b"OPTIONS /echo HTTP/1.1\r\nHost: x\r\n\r\n")
    assert status == 204
    assert "access-control-allow-headers: authorization, content-type" in head
    _, head = await exchange(port, raw_post("/echo", TYPE, b""))
    assert "access-control-allow-origin: *" in head
    assert "cache-control: no-store" in head


@pytest.mark.parametrize(
    "start",
    [
        pytest.param(b"POST /echo HTTP/1.1\r\nX: ", id="slow headers"),
        pytest.param(CHUNKED + b"1;", id="a slow body"),
        pytest.param(raw_post("/echo", TYPE, b"") + b"POST /", id="a slow second request"),
        pytest.param(
            b"GET /large HTTP/1.1\r\nHost: x\r\n\r\nGET /", id="a reader that never reads"
        ),
    ],
)
async def test_a_slow_peer_is_cut_off_however_it_trickles(start: bytes) -> None:
    loop = asyncio.get_running_loop()

    async def trickle(peer: socket.socket) -> None:
        for _ in range(int(PATIENCE_S / 0.1)):
            await loop.sock_sendall(peer, b"x")
            await asyncio.sleep(0.1)

    async with serve("127.0.0.1", 0, ROUTES, limits=SHORT) as port:
        with socket.create_connection(("127.0.0.1", port)) as peer:
            peer.sendall(start)
            peer.setblocking(False)
            with pytest.raises(ConnectionError):
                await trickle(peer)


async def test_connections_beyond_the_limit_are_dropped() -> None:
    async with serve("127.0.0.1", 0, ROUTES, limits=Limits(connections=1)) as port:
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        with contextlib.closing(writer):
            writer.write(raw_post("/echo", TYPE, b""))
            await reader.readuntil(b"\r\n\r\n")
            with pytest.raises(Unavailable):
                await post(port)


async def test_one_address_has_a_limit_of_its_own() -> None:
    request = raw_post("/echo", TYPE, b"")
    async with serve("127.0.0.1", 0, ROUTES, limits=Limits(per_source=1)) as port:
        with socket.create_connection(("127.0.0.1", port)):
            with pytest.raises(Unavailable):
                await post(port)
            assert (await exchange(port, request, source="127.0.0.2"))[0] == 200


async def test_a_caller_whose_requests_pile_up_is_dropped(port: int) -> None:
    """Each may hold 12 kB of headers, which we would keep for a caller that never reads."""
    request = b"GET /large HTTP/1.1\r\nHost: x\r\n\r\n"
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    with contextlib.closing(writer):
        writer.write(request)
        await reader.readexactly(1)
        writer.write(2 * request)
        with pytest.raises((ConnectionError, asyncio.IncompleteReadError)):
            await reader.readexactly(32 * 2**20)


async def test_a_server_without_descriptors_waits_for_one_and_does_not_spin(port: int) -> None:
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    with socket.create_connection(("127.0.0.1", port)) as caller:
        caller.sendall(b"GET /none HTTP/1.1\r\nHost: x\r\n\r\n")
        caller.setblocking(False)
        used_s = time.thread_time()
        resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
        try:
            await asyncio.sleep(0.5)
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)
        assert time.thread_time() - used_s < 0.05
        async with asyncio.timeout(PATIENCE_S):
            assert b" 404 " in await asyncio.get_running_loop().sock_recv(caller, 100)


def test_the_ipv6_addresses_of_one_subscriber_count_as_one() -> None:
    assert source_of("2001:db8:1:2::3") == source_of("2001:db8:1:ff::9")
    others = ("2001:db8:1::", "2001:db8:2::", "::ffff:192.0.2.1", "::ffff:192.0.2.2", "fe80::1%lo")
    assert len(set(map(source_of, others))) == len(others)


async def test_tls_is_served_and_verified(tmp_path: Path) -> None:
    trusting = self_signed(tmp_path / "tls.pem")
    async with serve("127.0.0.1", 0, ROUTES, server_tls(str(tmp_path / "tls.pem"))) as port:
        url = f"https://127.0.0.1:{port}/echo"
        async with Caller(tls=trusting) as caller:
            assert await caller.post(url, TYPE, b"a", timeout_s=PATIENCE_S, max_bytes=1) == b"a"
        async with Caller() as caller:
            with pytest.raises(Unavailable):
                await caller.post(url, TYPE, b"a", timeout_s=PATIENCE_S, max_bytes=1)


@pytest.mark.parametrize(
    "reply",
    [
        pytest.param(raw_reply(200, bytes(101)), id="too large"),
        pytest.param(raw_reply(307, b"", "Location: /elsewhere"), id="a redirect"),
        pytest.param(raw_reply(500, b"\x1b[2J", "Content-Type: text/plain"), id="an escape"),
        pytest.param(raw_reply(503, b"", "Retry-After: \u00b2"), id="a strange hint"),
        pytest.param(b"nonsense\r\n\r\n", id="not HTTP"),
    ],
)
async def test_a_hostile_server_is_merely_unavailable(reply: bytes) -> None:
    async with recorder(reply) as (port, requests):
        with pytest.raises(Unavailable) as failure:
            await post(port)
    assert str(failure.value).isprintable()
    assert len(requests) == 1


async def test_a_silent_server_is_given_up_on() -> None:
    async with recorder(None) as (port, _), Caller() as caller:
        with pytest.raises(Unavailable, match="in time"):
            await caller.get(f"http://127.0.0.1:{port}", timeout_s=0.2, max_bytes=1)


async def test_a_server_cannot_mark_a_caller() -> None:
    async with recorder(raw_reply(200, b"", "Set-Cookie: a=b")) as (port, seen), Caller() as caller:
        for _ in range(2):
            await caller.get(f"http://localhost:{port}/", timeout_s=PATIENCE_S, max_bytes=1)
    assert seen == [f"GET / HTTP/1.1\r\nHost: localhost:{port}\r\n\r\n".encode()] * 2


@pytest.mark.parametrize(
    "url", ["http://..", "http://a:b@localhost:1", "//localhost", "tcp://localhost", "http://["]
)
async def test_a_url_that_a_machine_made_up_is_only_unreachable(url: str) -> None:
    async with Caller() as caller:
        with pytest.raises(Unavailable):
            await caller.post(url, "a/b", b"", timeout_s=60, max_bytes=1, authorization="code")


POLLED = [
    Route(
        "POST",
        "/poll/*",
        lambda it: echo(Request("", it.path.encode() + it.body, "")),
        TYPE,
        100,
        True,
    )
]


@pytest.mark.parametrize("has_tls", [False, True])
async def test_a_repeated_head_is_parsed_once_however_the_requests_are_cut_up(
    tmp_path: Path, has_tls: bool
) -> None:
    dice, trusting = random.Random(1), self_signed(tmp_path / "tls.pem")
    tls = server_tls(str(tmp_path / "tls.pem")) if has_tls else None
    async with serve("127.0.0.1", 0, POLLED, tls) as port:
        reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=tls and trusting)

        async def call(path: str, body: bytes, cut: int, before: bytes = b"") -> None:
            request = before + raw_post(path, TYPE, body)
            writer.write(request[:cut])
            await asyncio.sleep(0.001)
            writer.write(request[cut:])
            head = await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), PATIENCE_S)
            assert head.endswith(b"Content-Length: %d\r\n\r\n" % len(path.encode() + body))
            assert await reader.readexactly(len(path) + len(body)) == path.encode() + body

        with contextlib.closing(writer):
            for _ in range(300):
                body = bytes(dice.choices(b"\r\nP", k=dice.choice([8, 8, 8, 8, 9, 0])))
                path, before = (
                    dice.choice(["/poll/a"] * 5 + ["/poll/b"]),
                    dice.choice([b"\r\n"] + [b""] * 9),
                )
                await call(path, body, dice.randrange(100), before)
            await call("/poll/c", bytes(8), 0)
            with mock.patch.object(http._Connection, "_parse", side_effect=AssertionError):
                await call("/poll/c", b"a body!!", 0)
                await call("/poll/c", b"\r\n\r\nPOST", -3)


async def test_what_follows_a_usual_request_is_no_part_of_it() -> None:
    request = raw_post("/poll/a", TYPE, b"x")
    async with serve("127.0.0.1", 0, POLLED) as port:
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            writer.write(request)
            await reader.readuntil(b"/poll/ax")
            writer.write(2 * request)
            assert await asyncio.wait_for(reader.read(), PATIENCE_S) == b""


async def test_the_end_of_a_head_is_not_remembered_as_a_whole_one() -> None:
    start, end = b"POST /poll/a HTTP/1.1\r\nX: ", raw_post("/poll/b", TYPE, b"x")
    async with serve("127.0.0.1", 0, POLLED) as port:
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        with contextlib.closing(writer):
            for sent, echoed in ((end + start, b"b"), (end, b"a"), (end, b"b")):
                writer.write(sent)
                await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), PATIENCE_S)
                assert await reader.readexactly(8) == b"/poll/%sx" % echoed


@pytest.mark.parametrize("is_last", [False, True])
async def test_a_long_reply_reaches_a_slow_reader_by_tls(tmp_path: Path, is_last: bool) -> None:
    trusting, body = self_signed(tmp_path / "tls.pem"), random.Random(1).randbytes(2**24 + 1)
    routes = [Route("GET", "/", mock.AsyncMock(return_value=Reply(body, TYPE)))]
    async with serve("127.0.0.1", 0, routes, server_tls(str(tmp_path / "tls.pem"))) as port:
        reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=trusting)
        with contextlib.closing(writer):
            for _ in range(2 - is_last):
                writer.write(b"GET / HTTP/1.1\r\n%s\r\n" % (b"Connection: close\r\n" * is_last))
                await reader.readuntil(b"\r\n\r\n")
                await asyncio.sleep(0.1)
                assert await reader.readexactly(len(body)) == body
            assert not is_last or await asyncio.wait_for(reader.read(), PATIENCE_S) == b""


async def test_callers_that_spoil_their_tls_leave_no_descriptor_and_no_trace(
    tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    trusting = self_signed(tmp_path / "tls.pem")
    async with serve("127.0.0.1", 0, ROUTES, server_tls(str(tmp_path / "tls.pem"))) as port:
        before = psutil.Process().num_fds()
        for said in (b"", b"\x16\x03", b"not TLS at all"):
            with socket.create_connection(("127.0.0.1", port)) as caller:
                caller.sendall(said)
        for said in (b"", b"\x17\x03\x03\x00\x20" + bytes(32)):
            _, writer = await asyncio.open_connection("127.0.0.1", port, ssl=trusting)
            writer.write(b"GET /large HTTP/1.1\r\n\r\n")
            os.write(writer.get_extra_info("socket").fileno(), said)
            writer.transport.abort()
        async with asyncio.timeout(PATIENCE_S):
            while psutil.Process().num_fds() > before:  # noqa: ASYNC110
                await asyncio.sleep(0.01)
    assert not caplog.text
