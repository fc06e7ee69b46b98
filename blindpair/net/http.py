"""Serving HTTP to strangers: every size and wait is bounded, and nobody's address is kept.

A handler is given the path, the body and the credential. It cannot log or forward an address or
any other header, since it never has one.
"""

import asyncio
import gc
import logging
import math
import socket
import ssl
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from http import HTTPStatus

from aiohttp import web
from aiohttp.http import HttpProcessingError

from blindpair.base.errors import BadInput, PeerFault, Refused, Unavailable
from blindpair.net.links import BACKLOG, listen_on
from blindpair.net.logs import log_bug

# Open to every origin, because a page that a launcher runs has none. No cookie is ever honoured.
_HEADERS = {
    "Access-Control-Allow-Origin": "*",
    "Access-Control-Expose-Headers": "Retry-After",
    "Cache-Control": "no-store",
    "Server": "blindpair",
    "X-Content-Type-Options": "nosniff",
}
_PREFLIGHT_HEADERS = {
    "Access-Control-Allow-Headers": "Authorization, Content-Type",
    "Access-Control-Allow-Methods": "GET, POST",
    "Access-Control-Max-Age": "7200",
}
_HEADER_LINE_MAX_BYTES = 2048
_HEADERS_MAX = 48
_UNAVAILABLE_RETRY_S = 2.0

BURST_EVERY_S = 0.01
_BUSY_SHARE = 0.15  # of a core; with less, a nap would gather too little to be worth its delay
_SPELL_S = 1.0
_TURNS = 12  # a request takes several, and the loop accepts only one connection in each
_OBJECTS_PER_COLLECTION = 20_000

# aiohttp's own messages quote the peer's address and the bytes that it sent.
_SILENCE = logging.Logger("aiohttp", logging.CRITICAL + 1)


@dataclass(frozen=True, slots=True, repr=False)
class Request:
    path: str
    body: bytes
    authorization: str
    accepts_gzip: bool = False


@dataclass(frozen=True, slots=True, repr=False)
class Reply:
    body: bytes
    content_type: str
    status: int = HTTPStatus.OK
    headers: Mapping[str, str] = field(default_factory=dict)

    @classmethod
    def error(cls, status: int, reason: str, headers: Mapping[str, str] | None = None) -> "Reply":
        return cls(reason.encode(), "text/plain", status, headers or {})

    @classmethod
    def busy(cls, reason: str, retry_after_s: float) -> "Reply":
        hint = {"Retry-After": str(math.ceil(retry_after_s))}
        return cls.error(HTTPStatus.SERVICE_UNAVAILABLE, reason, hint)


@dataclass(frozen=True, slots=True)
class Route:
    """A `path` that ends in `/*` takes any one further segment. A handler may raise: `BadInput`
    and `PeerFault` become 400, `Refused` and `Unavailable` 503 with a retry hint."""

    method: str
    path: str
    handler: Callable[[Request], Awaitable[Reply]]
    accepts: str | None = None
    max_bytes: int = 0


@dataclass(frozen=True, slots=True)
class Limits:
    """`step_s` is the time for each of: the first request's headers, and a request's body and
    handler. `idle_s` is the time to read a reply and send the next request's headers."""

    connections: int = 32_768
    step_s: float = 15.0
    idle_s: float = 30.0


def server_tls(pem_file: str) -> ssl.SSLContext | None:
    """From one file with a private key and its chain. With no file, serve plain HTTP."""
    if not pem_file:
        return None
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    # A resumed session would tell us that two connections are the same person.
    context.options |= ssl.OP_NO_TICKET
    context.num_tickets = 0
    try:
        context.load_cert_chain(pem_file)
    except OSError:
        raise BadInput(f"{pem_file} does not hold a private key and its certificate") from None
    return context


@asynccontextmanager
async def serve(
    host: str,
    port: int,
    routes: Sequence[Route],
    tls: ssl.SSLContext | None = None,
    limits: Limits | None = None,
) -> AsyncIterator[int]:
    """Serve for as long as the block runs. Yields the port, which is chosen if given as 0."""
    with listen_on(host, port) as listener:
        async with serve_on(listener, routes, tls, limits):
            yield listener.getsockname()[1]


@asynccontextmanager
async def serve_on(
    listener: socket.socket,
    routes: Sequence[Route],
    tls: ssl.SSLContext | None = None,
    limits: Limits | None = None,
) -> AsyncIterator[None]:
    server = _Server(routes, limits or Limits())
    handshake_s = server.limits.step_s if tls else None
    accepting = await asyncio.get_running_loop().create_server(
        server, sock=listener, ssl=tls, ssl_handshake_timeout=handshake_s, backlog=BACKLOG
    )
    sweeper = asyncio.create_task(server.sweep())
    try:
        yield
    finally:
        accepting.close()
        sweeper.cancel()
        server.cut_off(math.inf)
        await server.shutdown(timeout=0.1)


class _Server(web.Server):
    """Each connection has one deadline, moved as it makes progress. That catches slow headers,
    slow bodies and slow readers alike, and costs a request no timer."""

    def __init__(self, routes: Sequence[Route], limits: Limits) -> None:
        super().__init__(
            self._handle,
            access_log=None,
            logger=_SILENCE,
            auto_decompress=False,
            lingering_time=1.0,
            max_line_size=_HEADER_LINE_MAX_BYTES,
            max_field_size=_HEADER_LINE_MAX_BYTES,
            max_headers=_HEADERS_MAX,
        )
        self.limits = limits
        self._routes = {(route.method, route.path): route for route in routes}
        self._deadlines: dict[web.RequestHandler, float] = {}
        self._transports: dict[web.RequestHandler, asyncio.Transport] = {}

    def connection_made(self, handler: web.RequestHandler, transport: asyncio.Transport) -> None:
        super().connection_made(handler, transport)
        if len(self._deadlines) >= self.limits.connections:
            transport.abort()
            return
        self._transports[handler] = transport
        self._deadlines[handler] = self._loop.time() + self.limits.step_s

    def connection_lost(
        self, handler: web.RequestHandler, exc: BaseException | None = None
    ) -> None:
        super().connection_lost(handler, exc)
        self._deadlines.pop(handler, None)
        self._transports.pop(handler, None)

    async def sweep(self) -> None:
        while True:
            await asyncio.sleep(self.limits.step_s / 8)
            self.cut_off(self._loop.time())

    def cut_off(self, now: float) -> None:
        # Closing would wait for a slow reader to take what is buffered.
        for handler in [each for each, deadline in self._deadlines.items() if deadline <= now]:
            self._transports[handler].abort()

    def _allow(self, handler: web.RequestHandler, time_s: float) -> None:
        if handler in self._deadlines:
            self._deadlines[handler] = self._loop.time() + time_s

    async def _handle(self, request: web.BaseRequest) -> web.Response:
        self._allow(request.protocol, self.limits.step_s)
        reply = await self._reply(request)
        self._allow(request.protocol, self.limits.idle_s)
        headers = {**_HEADERS, **reply.headers, "Content-Type": reply.content_type}
        return web.Response(body=reply.body, status=reply.status, headers=headers)

    async def _reply(self, request: web.BaseRequest) -> Reply:
        if request.method == "OPTIONS":
            return Reply(b"", "text/plain", HTTPStatus.NO_CONTENT, _PREFLIGHT_HEADERS)
        path = request.rel_url.raw_path
        any_segment = (request.method, path.rpartition("/")[0] + "/*")
        route = self._routes.get((request.method, path)) or self._routes.get(any_segment)
        if route is None:
            return Reply.error(HTTPStatus.NOT_FOUND, "no such resource")
        if route.accepts and request.content_type != route.accepts:
            return Reply.error(HTTPStatus.UNSUPPORTED_MEDIA_TYPE, f"expected {route.accepts}")
        body = await _read_body(request, route.max_bytes)
        if isinstance(body, Reply):
            return body
        authorization = request.headers.get("Authorization", "")
        accepts_gzip = "gzip" in request.headers.get("Accept-Encoding", "")
        return await answer(route, Request(path, body, authorization, accepts_gzip))


async def _read_body(request: web.BaseRequest, max_bytes: int) -> bytes | Reply:
    """The body, or the reply that says what is wrong with it."""
    body = b""
    try:
        while max(len(body), request.content_length or 0) <= max_bytes:
            if request.content.at_eof():
                return body
            body += await request.content.readany()
    except (OSError, HttpProcessingError, web.RequestPayloadError):
        return Reply.error(HTTPStatus.BAD_REQUEST, "the body is malformed")
    return Reply.error(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, f"at most {max_bytes} bytes")


async def answer(route: Route, request: Request) -> Reply:
    try:
        return await route.handler(request)
    except (BadInput, PeerFault) as error:
        return Reply.error(HTTPStatus.BAD_REQUEST, str(error))
    except Refused as error:
        return Reply.busy(error.reason, error.retry_after_s)
    except Unavailable as error:
        return Reply.busy(str(error), _UNAVAILABLE_RETRY_S)
    except Exception as error:
        log_bug(error)
        return Reply.error(HTTPStatus.INTERNAL_SERVER_ERROR, "internal error")


async def work_in_bursts() -> None:
    """Makes a busy server nap between bursts of work, which takes a quarter less processor time.

    Woken for each request, it runs every step with cold caches. After a nap it parses a dozen
    requests, then opens a dozen, and so on (journal/a-gateway-of-many-cores.md). The naps stop the
    whole loop, by a rhythm that no one request can change.
    """
    is_busy = False
    while True:
        used_s = time.thread_time()
        await (_burst_for(_SPELL_S) if is_busy else asyncio.sleep(_SPELL_S))
        is_busy = time.thread_time() - used_s >= _BUSY_SHARE * _SPELL_S


async def _burst_for(time_s: float) -> None:
    until_s = time.monotonic() + time_s
    while (started_s := time.monotonic()) < until_s:
        for _ in range(_TURNS):
            await asyncio.sleep(0)
        time.sleep(max(0.0, started_s + BURST_EVERY_S - time.monotonic()))  # noqa: ASYNC251


def collect_seldom() -> None:
    """For a process with hundreds of requests open, once it has started.

    Each request outlives several collections at Python's own pace, and is walked by all of them,
    though reference counting will free it. That is a fifth of a relay's time.
    """
    gc.freeze()
    gc.set_threshold(_OBJECTS_PER_COLLECTION)
