"""Calling HTTP servers that we do not trust, over pooled connections, saying as little as we can.

No cookie is kept, no redirect followed, no proxy taken from the environment, and no header sent
that would tell one caller from another.
"""

import asyncio
import functools
import re
import socket
import ssl
import time
from collections import defaultdict
from collections.abc import Mapping
from http import HTTPStatus
from typing import NamedTuple, Self
from urllib.parse import urlsplit

import aiohappyeyeballs

from blindpair.base.errors import BadInput, BlindpairError, Refused, Unavailable
from blindpair.net.connection import Connection, Response

# Below a server's idle limit, so that we never send on a connection that it is closing.
_KEEP_ALIVE_S = 20.0
_IDLE_MAX = 2048  # connections to one server
_NEXT_ADDRESS_S = 0.25  # RFC 8305
_REASON_MAX_BYTES = 200
_RETRY_AFTER_MAX_S = 3600
_PLAIN_URL = re.compile(r"https?://[-.:\[\]\w]+(/[!-~]*)?", re.ASCII)


class _Server(NamedTuple):
    host: str
    port: int
    is_secure: bool


class Rejected(BadInput):
    """The server says that the request itself is wrong. It may be lying."""

    def __init__(self, status: int, reason: str) -> None:
        super().__init__(f"{reason} (HTTP {status})")
        self.status = status


class Caller:
    """Use as `async with`. Calls raise `Rejected` for a 4xx status, `Refused` for a status with
    a retry hint, and `Unavailable` for anything else that is not a whole, timely 200.
    Each call under way has a connection to itself."""

    def __init__(self, source_host: str | None = None, tls: ssl.SSLContext | None = None) -> None:
        self._source_host, self._tls = source_host, tls
        self._idle_since_s: defaultdict[_Server, dict[Connection, float]] = defaultdict(dict)
        self._open: set[Connection] = set()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        for connection in list(self._open):
            connection.close()

    async def get(self, url: str, *, timeout_s: float, max_bytes: int) -> bytes:
        return await self._call("GET", url, {}, None, timeout_s, max_bytes)

    async def post(
        self,
        url: str,
        content_type: str,
        body: bytes,
        *,
        timeout_s: float,
        max_bytes: int,
        authorization: str | None = None,
    ) -> bytes:
        headers = {"Content-Type": content_type}
        if authorization:
            headers["Authorization"] = authorization
        return await self._call("POST", url, headers, body, timeout_s, max_bytes)

    async def _call(
        self,
        method: str,
        url: str,
        headers: dict[str, str],
        body: bytes | None,
        timeout_s: float,
        max_bytes: int,
    ) -> bytes:
        try:
            server, request = _request(method, url, headers, body)
            async with asyncio.timeout(timeout_s):
                response = await self._exchange(server, request, max_bytes)
        except TimeoutError:
            raise Unavailable("the server did not answer in time") from None
        except (OSError, ValueError):
            raise Unavailable("the server could not be reached") from None
        if response.status != HTTPStatus.OK:
            raise _failure(response)
        if len(response.body) > max_bytes:
            raise Unavailable("the server's reply is too large")
        return bytes(response.body)

    async def _exchange(self, server: _Server, request: bytes, max_bytes: int) -> Response:
        connection = self._reuse(server) or await self._connect(server)
        try:
            return await connection.send(request, max_bytes)
        finally:
            if connection.is_reusable and len(idle := self._idle_since_s[server]) < _IDLE_MAX:
                idle[connection] = time.monotonic()
            else:
                connection.close()

    def _reuse(self, server: _Server) -> Connection | None:
        """The one used last, so that a burst's surplus falls idle, and the server closes it."""
        idle = self._idle_since_s[server]
        while idle:
            connection, since_s = idle.popitem()
            if connection.is_reusable and time.monotonic() - since_s < _KEEP_ALIVE_S:
                return connection
            connection.close()
        return None

    async def _connect(self, server: _Server) -> Connection:
        def forget(lost: Connection) -> None:
            self._open.discard(lost)
            self._idle_since_s[server].pop(lost, None)

        _, connection = await asyncio.get_running_loop().create_connection(
            lambda: Connection(forget),
            sock=await _dial(server, self._source_host),
            ssl=(self._tls or _system_trust()) if server.is_secure else None,
            server_hostname=server.host if server.is_secure else None,
        )
        self._open.add(connection)
        return connection


async def _dial(server: _Server, source_host: str | None) -> socket.socket:
    look_up = functools.partial(asyncio.get_running_loop().getaddrinfo, type=socket.SOCK_STREAM)
    return await aiohappyeyeballs.start_connection(
        await look_up(server.host, server.port),
        local_addr_infos=await look_up(source_host, 0) if source_host else None,
        happy_eyeballs_delay=_NEXT_ADDRESS_S,
    )


@functools.cache
def _system_trust() -> ssl.SSLContext:
    return ssl.create_default_context()


def _request(
    method: str, url: str, headers: Mapping[str, str], body: bytes | None
) -> tuple[_Server, bytes]:
    server, head = _begin(method, url)
    for name, value in headers.items():
        if not value.isprintable():
            raise ValueError("a header would span lines")
        head += f"{name}: {value}\r\n"
    if body is not None:
        head += f"Content-Length: {len(body)}\r\n"
    return server, b"".join((head.encode(), b"\r\n", body or b""))


@functools.lru_cache(maxsize=256)
def _begin(method: str, url: str) -> tuple[_Server, str]:
    """A request's first two lines. The URL is some machine's own word."""
    parts = urlsplit(url)
    if not (_PLAIN_URL.fullmatch(url) and parts.hostname):
        raise Unavailable("the server's address is not an HTTP URL")
    is_secure = parts.scheme == "https"
    server = _Server(parts.hostname, parts.port or (443 if is_secure else 80), is_secure)
    target = (parts.path or "/") + (f"?{parts.query}" if parts.query else "")
    return server, f"{method} {target} HTTP/1.1\r\nHost: {parts.netloc}\r\n"


def _failure(response: Response) -> BlindpairError:
    reason, hint = _reason(response), response.headers.get(b"retry-after", b"").strip()
    if hint.isdigit() and len(hint) < 10:
        return Refused(reason, min(int(hint), _RETRY_AFTER_MAX_S))
    if 400 <= response.status < 500:
        return Rejected(response.status, reason)
    return Unavailable(f"{reason} (HTTP {response.status})")


def _reason(response: Response) -> str:
    """The server's words may reach a terminal, so they are kept short and free of escapes."""
    text = response.body[:_REASON_MAX_BYTES].decode("ascii", "ignore")
    is_text = response.headers.get(b"content-type", b"").startswith(b"text/plain")
    return text if is_text and text and text.isprintable() else "the server declined"
