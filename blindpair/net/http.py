"""Serving HTTP to strangers: every size and wait is bounded, and nobody's address is kept.

A handler is given the path, the body and the credential. It cannot log or forward an address or
any other header, since it never has one.
"""

import asyncio
import asyncio.sslproto
import gc
import logging
import math
import socket
import ssl
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from http import HTTPStatus
from typing import Any, cast

from aiohttp import EMPTY_PAYLOAD, StreamReader, web
from aiohttp.http import HttpProcessingError

from blindpair.base.errors import BadInput, PeerFault, Refused, Unavailable
from blindpair.net.links import listen_on, source_of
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
_HEADER_LINE_MAX_BYTES = 2048  # A browser brings the cookies of a group's other websites.
_HEADERS_MAX = 48
_HEAD_MAX_BYTES = 12 * 1024  # of a request's headers, with those of the request before it
_UNAVAILABLE_RETRY_S = 2.0
_PIECE_BYTES = 16 * 1024  # as much as a TLS record holds
_WRITING_BYTES = 128 * 1024  # what the transports keep of a reply that is written in pieces
_ACCEPTS_PER_TURN = 100
_ACCEPT_AGAIN_S = 0.1

BURST_EVERY_S = 0.01
_BUSY_SHARE = 0.15  # of a core; with less, a nap would gather too little to be worth its delay
_SPELL_S = 1.0
_TURNS = 12  # a request takes several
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
    """`step_s` is the time for each of: the handshake, the first request's headers, and a request's
    body and handler. `idle_s` is the time to read a reply and send the next request's headers."""

    connections: int = 32_768
    per_source: int = 4096  # So many, since a phone network puts thousands behind one address.
    held_bytes: int = 128 * 2**20  # of all requests and replies that are under way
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
    # Otherwise asyncio sets 256 kB aside for each caller, before that has said anything.
    asyncio.sslproto.SSLProtocol.max_size = _PIECE_BYTES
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
    server, loop = _Server(routes, limits or Limits(), tls), asyncio.get_running_loop()
    listener.setblocking(False)
    server.listen(listener)
    sweeper = asyncio.create_task(server.sweep())
    try:
        yield
    finally:
        loop.remove_reader(listener)
        listener.close()
        sweeper.cancel()
        await server.dismiss_all()


@dataclass(eq=False, slots=True, repr=False)
class _Connection:
    source: int  # a hash, the same for all of one caller's addresses
    deadline_s: float
    abort: Callable[[], None]


class _Holdings:
    """The memory that exchanges under way take, by their callers' addresses."""

    def __init__(self) -> None:
        self.total_bytes = 0
        self._bytes: Counter[int] = Counter()
        self._by_source: dict[int, Counter[web.RequestHandler]] = {}  # each one's oldest first

    def add(self, source: int, handler: web.RequestHandler, size: int) -> None:
        self._by_source.setdefault(source, Counter())[handler] += size
        self._bytes[source] += size
        self.total_bytes += size

    def release(self, source: int, handler: web.RequestHandler) -> None:
        if held := self._by_source.get(source):
            size = held.pop(handler, 0)
            self._bytes[source] -= size
            self.total_bytes -= size
            if not held:
                del self._by_source[source], self._bytes[source]

    def oldest_of_the_greediest(self) -> web.RequestHandler:
        ((source, _),) = self._bytes.most_common(1)
        return next(iter(self._by_source[source]))


class _OneAtATime(web.RequestHandler):
    """Drops a caller whose requests pile up unanswered. No browser, relay or proxy of ours does so.

    aiohttp would queue 32, which can hold megabytes. It has no setting for this, nor for the size
    of all headers together. `test_http.py` fails if an upgrade moves these private names.
    """

    __slots__ = ("_body", "_head_bytes")

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self._body: StreamReader = EMPTY_PAYLOAD  # of the latest request
        self._head_bytes = 0

    @property
    def requests_waiting(self) -> int:
        return len(self._messages)

    def data_received(self, data: bytes) -> None:
        count, body_bytes = self._request_count, self._body.total_bytes
        super().data_received(data)
        size = len(data) - (self._body.total_bytes - body_bytes)
        if has_begun := self._request_count > count:
            self._body = self._messages[-1][1]
            size -= self._body.total_bytes
        is_too_long = self._head_bytes + size > _HEAD_MAX_BYTES
        # We cannot tell how much of this belongs to the next request.
        self._head_bytes = size if has_begun else self._head_bytes + size
        if (self.requests_waiting > 1 or is_too_long) and self.transport:
            self.transport.abort()
        elif isinstance(self._manager, _Server):
            self._manager.hold(self, len(data))


class _Server(web.Server):
    """Each connection has one deadline, moved as it makes progress. That catches slow headers,
    slow bodies and slow readers alike, and costs a request no timer.

    It accepts connections itself, so that they count before their handshake. When it is full, a
    newcomer takes the place of the oldest connection of whoever has the most. The same goes for
    memory, so no address needs a limit on that, which those who share it would feel.
    """

    def __init__(self, routes: Sequence[Route], limits: Limits, tls: ssl.SSLContext | None) -> None:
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
        self._tls = tls
        self._open: dict[web.RequestHandler, _Connection] = {}
        self._by_source: dict[int, dict[web.RequestHandler, None]] = {}  # each one's oldest first
        self._greediest = 0  # It may have been overtaken since the last sweep.
        self._holdings = _Holdings()
        self._handshakes: set[asyncio.Task[None]] = set()

    def listen(self, listener: socket.socket) -> None:
        if listener.fileno() >= 0:  # or it was closed during a pause
            self._loop.add_reader(listener, self._accept, listener)

    def _accept(self, listener: socket.socket) -> None:
        try:
            for _ in range(_ACCEPTS_PER_TURN):
                caller, (host, *_port) = listener.accept()
                self._admit(caller, source_of(host))
        except (BlockingIOError, ConnectionAbortedError):
            return
        except OSError:  # No descriptor is free. The caller still waits, so we would spin.
            self._loop.remove_reader(listener)
            self._loop.call_later(_ACCEPT_AGAIN_S, self.listen, listener)

    def connection_made(self, handler: web.RequestHandler, transport: asyncio.Transport) -> None:
        super().connection_made(handler, transport)
        transport.set_write_buffer_limits(_PIECE_BYTES)
        if connection := self._open.get(handler):
            connection.abort = transport.abort
            self._allow(handler, self.limits.step_s)
        else:
            transport.abort()

    def connection_lost(
        self, handler: web.RequestHandler, exc: BaseException | None = None
    ) -> None:
        super().connection_lost(handler, exc)
        self._forget(handler)

    def hold(self, handler: web.RequestHandler, size: int) -> None:
        """Counts memory against a caller until its request has been answered."""
        if connection := self._open.get(handler):
            self._holdings.add(connection.source, handler, size)
        while self._holdings.total_bytes > self.limits.held_bytes:
            self._cut_off(self._holdings.oldest_of_the_greediest())

    async def sweep(self) -> None:
        while True:
            await asyncio.sleep(self.limits.step_s / 8)
            now_s = self._loop.time()
            for handler in [each for each, it in self._open.items() if it.deadline_s <= now_s]:
                self._cut_off(handler)
            self._greediest = max(self._by_source, key=self._held_by, default=0)

    async def dismiss_all(self) -> None:
        for handler in list(self._open):
            self._cut_off(handler)
        await asyncio.gather(*self._handshakes)
        await self.shutdown(timeout=0.1)

    def _admit(self, caller: socket.socket, source: int) -> None:
        is_full = len(self._open) >= self.limits.connections
        share = self._held_by(self._greediest) - 1 if is_full else self.limits.per_source
        if self._held_by(source) >= share:
            caller.close()
            return
        if is_full:
            self._cut_off(next(iter(self._by_source[self._greediest])))
        handler = _OneAtATime(self, loop=self._loop, **self._kwargs)
        deadline_s = self._loop.time() + self.limits.step_s
        self._open[handler] = _Connection(source, deadline_s, partial(_shut, caller))
        self._by_source.setdefault(source, {})[handler] = None
        self._greediest = max(self._greediest, source, key=self._held_by)
        task = self._loop.create_task(self._shake_hands(caller, handler))
        self._handshakes.add(task)
        task.add_done_callback(self._handshakes.discard)

    async def _shake_hands(self, caller: socket.socket, handler: web.RequestHandler) -> None:
        try:
            await self._loop.connect_accepted_socket(lambda: handler, caller, ssl=self._tls)
        except OSError:
            self._forget(handler)

    def _held_by(self, source: int) -> int:
        return len(self._by_source.get(source, ()))

    def _cut_off(self, handler: web.RequestHandler) -> None:
        # Closing would wait for a slow reader to take what is buffered.
        self._open[handler].abort()
        self._forget(handler)

    def _forget(self, handler: web.RequestHandler) -> None:
        if connection := self._open.pop(handler, None):
            self._holdings.release(connection.source, handler)
            del self._by_source[connection.source][handler]
            if not self._by_source[connection.source]:
                del self._by_source[connection.source]

    def _allow(self, handler: web.RequestHandler, time_s: float) -> None:
        if connection := self._open.get(handler):
            connection.deadline_s = self._loop.time() + time_s

    async def _handle(self, request: web.BaseRequest) -> web.StreamResponse:
        handler = cast(_OneAtATime, request.protocol)
        self._allow(handler, self.limits.step_s)
        reply = await self._reply(request)
        self._allow(handler, self.limits.idle_s)
        headers = {**_HEADERS, **reply.headers, "Content-Type": reply.content_type}
        if len(reply.body) <= _PIECE_BYTES:
            response: web.StreamResponse
            response = web.Response(body=reply.body, status=reply.status, headers=headers)
        else:
            self.hold(handler, _WRITING_BYTES)
            response = web.StreamResponse(status=reply.status, headers=headers)
            await _write_in_pieces(request, response, reply.body)
        # What a caller has sent beyond the request that we read is still with us.
        is_settled = request.content.at_eof() and not handler.requests_waiting
        if (connection := self._open.get(handler)) and is_settled:
            self._holdings.release(connection.source, handler)
        return response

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


def _shut(caller: socket.socket) -> None:
    """Ends a handshake, whose transport then closes the socket."""
    with suppress(OSError):
        caller.shutdown(socket.SHUT_RDWR)


async def _write_in_pieces(
    request: web.BaseRequest, response: web.StreamResponse, body: bytes
) -> None:
    """A transport copies all that it cannot send, so a caller that never reads gets little."""
    response.content_length = len(body)
    with suppress(ConnectionError):
        await response.prepare(request)
        for start in range(0, len(body), _PIECE_BYTES):
            await response.write(body[start : start + _PIECE_BYTES])
            await request.writer.drain()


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
