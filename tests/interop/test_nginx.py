import asyncio
import contextlib
import random
import resource
import socket
import ssl
import tempfile
from pathlib import Path

import pytest

from blindpair.net.calls import Caller
from blindpair.net.http import Limits, Reply, Request, Route, serve
from blindpair.protocol import ohttp
from blindpair.protocol.patches import PATCH_PATH
from blindpair.protocol.roster import MAX_ROSTER_BYTES, MIRROR_PATH
from tests.support import relays
from tests.support.peers import nginx, nginx_before
from tests.support.web import PATIENCE_S, exchange, recorder

GATEWAY = bytes(range(32))


def files_in(folder: Path) -> set[str]:
    return {path.name for path in folder.rglob("*") if path.is_file()}


async def test_nginx_is_held_to_what_our_relay_is(tmp_path: Path) -> None:
    async with (
        recorder(relays.MARKING_REPLY) as (gateway_port, seen),
        nginx(tmp_path / "relay", GATEWAY, gateway_port) as (port, _),
    ):
        await relays.check_bad_requests_stop_here(port, GATEWAY, seen)
        await relays.check_only_ciphertext_crosses(port, GATEWAY, seen)
        assert files_in(tmp_path) == {"nginx.conf", "listen.conf", "tls.pem", "nginx.pid"}
    assert files_in(tmp_path) == {"nginx.conf", "listen.conf", "tls.pem"}


async def test_nginx_relays_over_tls(tmp_path: Path) -> None:
    async with (
        recorder(relays.MARKING_REPLY) as (gateway_port, _),
        nginx(tmp_path / "relay", GATEWAY, gateway_port) as (_, tls_port),
        Caller(tls=ssl.create_default_context(cafile=tmp_path / "relay/tls.pem")) as caller,
    ):
        url = f"https://127.0.0.1:{tls_port}{ohttp.relay_path(GATEWAY)}"
        reply = await caller.post(url, ohttp.REQUEST_TYPE, b"x", timeout_s=PATIENCE_S, max_bytes=99)
    assert reply == b"sealed response"


async def serve_roster(_: Request) -> Reply:
    return Reply(bytes(MAX_ROSTER_BYTES), "application/octet-stream")


@pytest.fixture(params=[0o700, 0o755], ids=["private", "open"])
def home(request):
    """Started by root, nginx has workers of another user."""
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        Path(folder).chmod(request.param)
        yield Path(folder)


async def test_a_slow_download_comes_whole_wherever_nginx_lives(home):
    roster = random.Random(1).randbytes(MAX_ROSTER_BYTES)

    async def reply(_):
        return Reply(roster, "application/octet-stream")

    async with (
        serve("127.0.0.1", 0, [Route("GET", MIRROR_PATH, reply)]) as relay_port,
        nginx_before(home / "relay", relay_port) as (port, _),
    ):
        with socket.socket() as reader:
            reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            reader.connect(("127.0.0.1", port))
            reader.setblocking(False)
            reader.send(b"GET /roster HTTP/1.0\r\n\r\n")
            await asyncio.sleep(1)  # Meanwhile nginx must put the rest somewhere.
            received = bytearray()
            while part := await asyncio.get_running_loop().sock_recv(reader, 1 << 16):
                received += part
    assert received.startswith(b"HTTP/1.1 200")
    assert hash(bytes(received.partition(b"\r\n\r\n")[2])) == hash(roster)


@pytest.mark.parametrize("is_tls", [False, True])
async def test_unfinished_requests_count_against_their_address(tmp_path, is_tls):
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    begun = b"\x16\x03\x01" if is_tls else b"GET /roster HTTP/1.1\r\n"

    async def until_dropped(reader):
        with contextlib.suppress(OSError):
            await reader.read()

    async with (
        serve("127.0.0.1", 0, [Route("GET", MIRROR_PATH, serve_roster)]) as relay_port,
        nginx_before(tmp_path / "relay", relay_port) as ports,
    ):
        with contextlib.ExitStack() as stack:
            held = set()
            for _ in range(1500):
                reader, writer = await asyncio.open_connection("127.0.0.1", ports[is_tls])
                stack.callback(writer.close)
                writer.write(begun)
                held.add(task := asyncio.create_task(until_dropped(reader)))
                stack.callback(task.cancel)
            async with asyncio.timeout(10):  # before nginx would tire of any
                while len(held) > 1024:
                    _, held = await asyncio.wait(held, return_when=asyncio.FIRST_COMPLETED)
            other = await exchange(ports[0], b"GET /roster HTTP/1.0\r\n\r\n", "127.9.8.7")
    assert other[0] == 200


@pytest.mark.parametrize("path", [MIRROR_PATH, PATCH_PATH])
async def test_slow_readers_behind_nginx_hold_none_of_the_relays_connections(home, path) -> None:
    """To the relay they are all one address. Its limit is lowered only to make the test quick, and
    each further worker would keep an idle connection of its own."""
    routes, limits = [Route("GET", path, serve_roster)], Limits(per_source=4)
    async with (
        serve("127.0.0.1", 0, routes, None, limits) as relay_port,
        nginx_before(home / "relay", relay_port, workers=1) as (port, _),
    ):
        with contextlib.ExitStack() as stack:
            for _ in range(2 * limits.per_source):
                reader = stack.enter_context(socket.socket())
                reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
                reader.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 536)
                reader.connect(("127.0.0.1", port))
                reader.setblocking(False)
                reader.send(f"GET {path} HTTP/1.1\r\nHost: x\r\n\r\n".encode())
                assert b" 200 " in await asyncio.get_running_loop().sock_recv(reader, 100)
                await asyncio.sleep(0.5)
