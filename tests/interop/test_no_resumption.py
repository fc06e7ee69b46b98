"""A resumed TLS session would tie two connections to one person."""

import asyncio
import contextlib
import socket
import ssl
from collections.abc import AsyncIterator
from pathlib import Path

import pytest

from blindpair.net.http import serve, server_tls
from tests.support.peers import nginx
from tests.support.web import self_signed


@pytest.fixture(params=["ours", "nginx"])
async def port(request: pytest.FixtureRequest, tmp_path: Path) -> AsyncIterator[int]:
    if request.param == "nginx":
        async with nginx(tmp_path / "relay", bytes(32), 1) as (_, port):
            yield port
    else:
        self_signed(pem := tmp_path / "tls.pem")
        async with serve("127.0.0.1", 0, [], server_tls(str(pem))) as port:
            yield port


def name_of_session(port: int, version: ssl.TLSVersion) -> bytes | None:
    """That the client would show on its next connection. None if there is no connection."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.maximum_version = version
    with (
        contextlib.suppress(ssl.SSLError, ConnectionError),
        socket.create_connection(("127.0.0.1", port)) as plain,
        context.wrap_socket(plain) as line,
    ):
        line.sendall(b"GET / HTTP/1.1\r\nHost: here\r\nConnection: close\r\n\r\n")
        assert line.recv(100).startswith(b"HTTP/1.1 ")
        assert line.session
        return line.session.id
    return None


async def test_no_client_is_given_a_session_to_resume(port: int) -> None:
    versions = (ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3)
    assert [await asyncio.to_thread(name_of_session, port, it) for it in versions] == [None, b""]
