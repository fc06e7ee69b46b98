"""Serving HTTP to strangers: every size and wait is bounded, and nobody's address is kept.

A handler is given the path, the body and the credential. It cannot log or forward an address or
any other header, since it never has one.
"""

import asyncio
import gzip
import math
import resource
import socket
import ssl
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Mapping, Sequence
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from functools import lru_cache, partial
from http import HTTPStatus
from typing import Any, NamedTuple, cast

import httptools

from blindpair.base.errors import BadInput, PeerFault, Refused, Unavailable
from blindpair.net.bursts import busy_s
from blindpair.net.http_tls import TlsTransport
from blindpair.net.http_tls import server_tls as server_tls
from blindpair.net.links import BACKLOG, listen_on, source_of
from blindpair.net.logs import log_bug
from blindpair.net.queueing import LONGEST_PACE_S, FairQueue, Pace

# Open to every origin, because a page that a launcher runs has none. No cookie is ever honoured.
_HEADERS = {
    "Access-Control-Allow-Origin": "*",
    "Cache-Control": "no-store",
    "X-Content-Type-Options": "nosniff",
}
_PREFLIGHT_HEADERS = {
    "Access-Control-Allow-Headers": "Authorization, Content-Type",
    "Access-Control-Allow-Methods": "GET, POST",
    "Access-Control-Max-Age": "7200",
}
# The page's polls name no type, since a browser would ask our leave before each that did.
# A proxy, or Apple's HTTP library, may then fill in its default.
_NO_TYPE = (b"", b"application/octet-stream", b"application/x-www-form-urlencoded")
_HEADER_LINE_MAX_BYTES = 2048  # A browser brings the cookies of a group's other websites.
_HEADERS_MAX = 48
_HEAD_MAX_BYTES = 12 * 1024  # of all in a request but its body
_USUAL_HEAD_BYTES, _USUAL_MAX_BYTES = 1024, 4096  # The head of a larger request is not remembered.
_UNAVAILABLE_RETRY_S = 2.0
_LEEWAY_S = 1.5  # A caller counts its wait from sending a request, which we may have read late.
_PIECE_BYTES = 16 * 1024  # as much as a TLS record holds
_WRITING_BYTES = 128 * 1024  # what the transports keep of a reply that is written in pieces
_ADDRESSES_PER_TURN, _ADDRESSES_PER_PLACE = 64, 6
_ACCEPTS_PER_TURN = 1024  # More, so that one address cannot fill the kernel's queue by itself.
_TURNS_IN_LINE = 8
_ACCEPT_AGAIN_S = 0.1
# A server that is full opens its door at most this often, to the few callers whose addresses have
# the fewest connections.
_DOOR_EVERY_S = 0.05
_LET_IN_WHEN_BEHIND = 8
_FEWEST_NEWCOMERS = 5  # a second
_FILES_FOR_CALLERS = 0.9  # of those that the process may open; it needs the rest for its own calls
_LINGER_S = 1.0  # Closing on a caller that still sends would destroy the reply that says why.


@dataclass(slots=True, repr=False)
class Request:
    path: str
    body: bytes
    authorization: str
    accepts_gzip: bool = False
    crowd: int = 1  # how many requests for this path the caller's address has under way


@dataclass(slots=True, repr=False)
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
        return cls.error(HTTPStatus.SERVICE_UNAVAILABLE, reason, _hint(math.ceil(retry_after_s)))

    def paced(self, wait_s: int) -> "Reply":
        """Tells a caller that is served to make its next call no sooner than so long after this.

        Of two such waits the longer holds. Under two seconds is none, since polls take one.
        """
        if wait_s <= int(self.headers.get("Retry-After", 1)) or self.status != HTTPStatus.OK:
            return self
        return Reply(self.body, self.content_type, self.status, _hint(wait_s))

    def compressed_for(self, request: Request) -> "Reply":
        """Only for a public file that many fetch. A secret's compressed size could betray it."""
        if not request.accepts_gzip:
            return self
        headers = {**self.headers, "Content-Encoding": "gzip"}
        return Reply(_compress(self.body), self.content_type, self.status, headers)


def _hint(wait_s: int) -> dict[str, str]:
    return {"Retry-After": str(wait_s), "Access-Control-Expose-Headers": "Retry-After"}


@lru_cache(maxsize=4)
def _compress(body: bytes) -> bytes:
    return gzip.compress(body, compresslevel=6, mtime=0)


@dataclass(frozen=True, slots=True)
class Route:
    """A `path` that ends in `/*` takes any one further segment. A handler may raise: `BadInput`
    and `PeerFault` become 400, `Refused` and `Unavailable` 503 with a retry hint."""

    method: str
    path: str
    handler: Callable[[Request], Awaitable[Reply]]
    accepts: str | None = None
    max_bytes: int = 0
    is_paced: bool = False  # Its callers come every second, and can be told to slow down.


@dataclass(frozen=True, slots=True)
class Limits:
    """`step_s` is the time for each of: the handshake, the first request's headers, and a request's
    body and handler. `idle_s` is the time to read a reply and send the next request's headers."""

    connections: int = 32_768
    per_source: int = 4096  # So many, since a phone network puts thousands behind one address.
    held_bytes: int = 128 * 2**20  # of all requests and replies that are under way
    step_s: float = 15.0
    idle_s: float = 30.0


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


_NOTHING = memoryview(b"")
_MALFORMED = Reply.error(HTTPStatus.BAD_REQUEST, "the request is malformed")


async def _preflight(_: Request) -> Reply:
    return Reply(b"", "text/plain", HTTPStatus.NO_CONTENT, _PREFLIGHT_HEADERS)


_PREFLIGHT = Route("OPTIONS", "", _preflight)


@dataclass(eq=False, slots=True, repr=False)
class _Source:
    """What the callers at one address have of the server."""

    key: int  # a hash, the same for all of one caller's addresses
    connections: dict["_Connection", None] = field(default_factory=dict)  # the oldest first
    held_bytes: int = 0
    under_way: dict[str, int] = field(default_factory=dict)  # by path


def _count_connections(source: _Source) -> int:
    return len(source.connections)


class _BadRequest(Exception):
    def __init__(self, reply: Reply) -> None:
        self.reply = reply


class _Usual(NamedTuple):
    """What the parser made of a request, but for its body."""

    head: bytes
    size: int  # with the body
    route: Route
    path: str
    authorization: str
    accepts_gzip: bool


class _Connection(asyncio.Protocol):
    """It has one request in hand at a time. No browser, relay or proxy of ours sends more.

    A session's polls all have one head, so that is parsed once. Whatever else comes is parsed.
    The `on_` methods are called by llhttp, the parser.
    """

    def __init__(self, server: "_Server", source: _Source, caller: socket.socket) -> None:
        self._server, self.source, self.socket = server, source, caller
        self.deadline_s = time.monotonic() + server.limits.step_s
        self.held_bytes = 0
        self.is_open = True
        self.asked_at_s = 0.0
        self.wait_s, self.refused_until_s = 1, 0.0  # as it was told, after that request
        self.transport: asyncio.Transport | None = None  # until the handshake is done
        self._parser: httptools.HttpRequestParser | None = None  # while we listen to the caller
        self._has_request = self._is_blocked = self._is_last = False
        self._unwritten = _NOTHING  # of a long reply
        self._usual: _Usual | None = None
        # The request that is being read:
        self._start: bytes | None = b""  # all of it so far, unless it is too long to be usual
        self._is_parsing = False  # The parser has had its start.
        self._url, self._path, self._route = b"", "", _PREFLIGHT
        self._headers: dict[bytes, bytes] = {}
        self._body = bytearray()
        self._header_count = self._head_bytes = 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        if not self.is_open:
            self.transport.abort()
            return
        self.transport.set_write_buffer_limits(_PIECE_BYTES)
        self._parser = httptools.HttpRequestParser(self)
        self.deadline_s = time.monotonic() + self._server.limits.step_s

    def connection_lost(self, exc: Exception | None) -> None:
        self._parser = None
        self._server.forget(self)

    def cut_off(self) -> None:
        """Closing would wait for a slow reader to take what is buffered."""
        self._server.forget(self)
        if self.transport:
            self.transport.abort()
        else:
            with suppress(OSError):  # This ends the handshake, whose transport closes the socket.
                socket.socket.shutdown(self.socket, socket.SHUT_RDWR)

    def data_received(self, data: bytes) -> None:
        self._server.hold(self, len(data))
        if not (self._parser and self.is_open):
            return
        start = self._start
        if start is not None:
            start += data
        if start is not None and not self._is_parsing:
            if self._is_usual(start):
                return
            data = start
        self._start = start if start is not None and len(start) <= _USUAL_MAX_BYTES else None
        self._parse(data)

    def _is_usual(self, start: bytes) -> bool:
        """Takes a request that begins with the usual head, and ends where that says."""
        if not (usual := self._usual) or self._has_request:
            return False
        head, size, route, path, authorization, accepts_gzip = usual
        if len(start) > size or not start.startswith(head):
            return False
        if len(start) < size:
            self._start = start
        else:
            self._start = b""
            self._take(route, Request(path, start[len(head) :], authorization, accepts_gzip))
        return True

    def _parse(self, data: bytes) -> None:
        assert self._parser
        self._is_parsing = True
        self._head_bytes += len(data)
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            cause = error.__context__
            self._reject(cause.reply if isinstance(cause, _BadRequest) else _MALFORMED)
        else:
            if self._head_bytes > _HEAD_MAX_BYTES:
                self._reject(_MALFORMED)

    def on_message_begin(self) -> None:
        if not self._is_parsing:  # It came on the heels of another.
            self._start, self._is_parsing = None, True

    def on_url(self, part: bytes) -> None:
        self._url += part
        if len(self._url) > _HEADER_LINE_MAX_BYTES:
            raise _BadRequest(_MALFORMED)

    def on_header(self, name: bytes, value: bytes) -> None:
        self._header_count += 1
        if self._header_count > _HEADERS_MAX or len(name) + len(value) > _HEADER_LINE_MAX_BYTES:
            raise _BadRequest(_MALFORMED)
        self._headers[name.lower()] = value

    def on_headers_complete(self) -> None:
        assert self._parser
        if self._has_request:
            raise _BadRequest(_MALFORMED)
        self._path = self._url.partition(b"?")[0].decode("latin-1")
        self._route = route = self._server.route(self._parser.get_method(), self._path)
        kind = self._headers.get(b"content-type", b"").partition(b";")[0].strip().lower()
        if route.accepts and kind != route.accepts.encode() and kind not in _NO_TYPE:
            reason = f"expected {route.accepts}"
            raise _BadRequest(Reply.error(HTTPStatus.UNSUPPORTED_MEDIA_TYPE, reason))
        self._check_size(int(self._headers.get(b"content-length", 0)))

    def on_body(self, part: bytes) -> None:
        self._head_bytes -= len(part)
        self._check_size(len(self._body) + len(part))
        self._body += part

    def on_chunk_header(self) -> None:
        """It counts as a header, or a body in chunks of one byte would cost us a call for each."""
        self.on_header(b"", b"")

    def on_message_complete(self) -> None:
        assert self._parser
        authorization = self._headers.get(b"authorization", b"").decode(errors="replace").strip()
        accepts_gzip = b"gzip" in self._headers.get(b"accept-encoding", b"")
        request = Request(self._path, bytes(self._body), authorization, accepts_gzip)
        self._is_last = not self._parser.should_keep_alive()
        self._usual = self._as_usual(request)
        self._forget_request()
        self._take(self._route, request)

    def _as_usual(self, request: Request) -> _Usual | None:
        """Only if it came with nothing before or after it, and its head gave its length."""
        whole = self._start or b""
        head = whole[: whole.find(b"\r\n\r\n") + 4]
        is_plain = b"content-length" in self._headers and 0 < len(head) <= _USUAL_HEAD_BYTES
        if not (self._route.is_paced and is_plain and whole == head + request.body):
            return None
        said = request.path, request.authorization, request.accepts_gzip
        return _Usual(head, len(whole), self._route, *said)

    def _take(self, route: Route, request: Request) -> None:
        self._has_request, self.asked_at_s = True, time.monotonic()
        self.deadline_s = self.asked_at_s + self._server.limits.step_s
        self._server.enqueue(self, route, request)

    def _forget_request(self) -> None:
        self._start, self._is_parsing = b"", False
        self._url, self._header_count, self._head_bytes = b"", 0, 0
        self._headers.clear()
        self._body.clear()

    def _check_size(self, size: int) -> None:
        if size > self._route.max_bytes:
            reason = f"at most {self._route.max_bytes} bytes"
            raise _BadRequest(Reply.error(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, reason))

    def _reject(self, reply: Reply) -> None:
        assert self.transport
        self._parser = None
        self._forget_request()
        if self._has_request:
            self.cut_off()
        else:
            self.transport.write(_head_of(reply, is_last=True) + reply.body)
            self.deadline_s = time.monotonic() + _LINGER_S

    def send(self, reply: Reply, is_last: bool = False) -> None:
        if not self.transport or self.transport.is_closing():
            return
        self._is_last |= is_last
        self.deadline_s = time.monotonic() + self._server.limits.idle_s
        if len(body := reply.body) > _PIECE_BYTES:
            body, self._unwritten = body[:_PIECE_BYTES], memoryview(body)[_PIECE_BYTES:]
        self.transport.write(_head_of(reply, self._is_last) + body)
        self._write_on()
        if self._is_blocked:
            self._server.hold(self, _WRITING_BYTES)

    def pause_writing(self) -> None:
        self._is_blocked = True

    def resume_writing(self) -> None:
        self._is_blocked = False
        self._write_on()

    def _write_on(self) -> None:
        """A transport copies all that it cannot send, so a caller that never reads gets little."""
        assert self.transport
        while self._unwritten and not (self._is_blocked or self.transport.is_closing()):
            piece, self._unwritten = self._unwritten[:_PIECE_BYTES], self._unwritten[_PIECE_BYTES:]
            self.transport.write(piece)
        if self._is_blocked:
            return
        self._has_request, self._unwritten = False, _NOTHING
        if not self._url:  # or else the start of the next request is still with us
            self._server.hold(self, -self.held_bytes)
        if self._is_last:
            self._parser = None
            self.transport.close()


def _head_of(reply: Reply, is_last: bool) -> bytes:
    own = tuple(reply.headers.items())
    return _head(reply.status, reply.content_type, own, is_last, len(reply.body))


@lru_cache(maxsize=64)
def _head(status: int, kind: str, own: tuple[tuple[str, str], ...], last: bool, size: int) -> bytes:
    headers = {**_HEADERS, **dict(own), "Content-Type": kind}
    headers |= {"Connection": "close"} if last else {}
    lines = (f"{name}: {value}\r\n" for name, value in headers.items())
    start = f"HTTP/1.1 {status:d} {HTTPStatus(status).phrase}\r\n"
    return f"{start}{''.join(lines)}Content-Length: {size}\r\n\r\n".encode()


class _Server:
    """Each connection has one deadline, moved as it makes progress. That catches slow headers,
    slow bodies and slow readers alike, and costs a request no timer.

    It accepts connections itself, so that they count before their handshake. When it is full, a
    newcomer takes the place of the oldest connection of whoever has the most. The same goes for
    memory, so no address needs a limit on that, which those who share it would feel.
    `queueing.py` says what it does when it lacks processor time.
    """

    def __init__(self, routes: Sequence[Route], limits: Limits, tls: ssl.SSLContext | None) -> None:
        self.limits, self._tls, self._loop = limits, tls, asyncio.get_running_loop()
        self._routes = {(route.method.encode(), route.path): route for route in routes}
        files, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._most_open = min(limits.connections, int(_FILES_FOR_CALLERS * files))
        self._open: set[_Connection] = set()
        self._sources: dict[int, _Source] = {}
        self._greediest = _Source(0)  # It may have been overtaken since the last sweep.
        self._held_bytes = 0
        self._queue: FairQueue[tuple[_Connection, Route, Request]] = FairQueue()
        self._pace = Pace()
        self._tasks: set[asyncio.Future[Any]] = set()

    def listen(self, listener: socket.socket) -> None:
        if listener.fileno() >= 0:  # or it was closed during a pause
            self._loop.add_reader(listener, self._accept, listener)

    def _accept(self, listener: socket.socket) -> None:
        self._pace.weigh(now_s := time.monotonic(), busy_s())
        newcomers = max(_FEWEST_NEWCOMERS, self._pace.newcomers(now_s))
        if self._queue.is_behind:
            newcomers = min(newcomers, _LET_IN_WHEN_BEHIND / _DOOR_EVERY_S)
        is_narrow = newcomers < math.inf
        shut_s = max(_DOOR_EVERY_S, 1 / newcomers) if is_narrow else 0
        let_in = round(newcomers * shut_s) if is_narrow else _ACCEPTS_PER_TURN
        addresses = min(_ADDRESSES_PER_TURN, _ADDRESSES_PER_PLACE * let_in)
        callers: list[tuple[socket.socket, int]] = []
        keys = set[int]()
        try:
            while len(keys) < addresses and len(callers) < _ACCEPTS_PER_TURN:
                caller, (host, *_port) = listener.accept()
                keys.add(key := source_of(host))
                callers.append((caller, key))
        except (BlockingIOError, ConnectionAbortedError):
            pass
        except OSError:  # No descriptor is free. The caller still waits, so we would spin.
            shut_s = _ACCEPT_AGAIN_S
        # The kernel turns the rest away for nothing. In a longer line all would give up waiting.
        line = _TURNS_IN_LINE * max(len(callers), addresses) if is_narrow else BACKLOG
        listener.listen(min(line, BACKLOG))
        callers.sort(key=lambda each: self._connections_of(each[1]))
        if len(callers) > let_in or len(keys) == addresses:  # Then more are waiting.
            first_left_out = callers[min(let_in, len(callers) - 1)]
            self._pace.note_turned_away(self._connections_of(first_left_out[1]), now_s)
        for place, (caller, key) in enumerate(callers):
            if place < let_in and self._make_room(key):
                self._admit(caller, key)
            else:
                caller.close()
        if shut_s:
            self._loop.remove_reader(listener)
            self._loop.call_later(shut_s, self.listen, listener)

    def _connections_of(self, key: int) -> int:
        return len(self._sources[key].connections) if key in self._sources else 0

    def _make_room(self, key: int) -> bool:
        has = self._connections_of(key)
        if len(self._open) < self._most_open:
            return has < self.limits.per_source
        if has >= len(self._greediest.connections) - 1:
            return False
        next(iter(self._greediest.connections)).cut_off()
        return True

    def _admit(self, caller: socket.socket, key: int) -> None:
        source = self._sources.setdefault(key, _Source(key))
        connection = _Connection(self, source, caller)
        self._open.add(connection)
        source.connections[connection] = None
        self._greediest = max(self._greediest, source, key=_count_connections)
        self._spawn(self._shake_hands(caller, connection))

    async def _shake_hands(self, caller: socket.socket, connection: _Connection) -> None:
        try:
            if self._tls:
                transport = TlsTransport(caller, self._tls, connection)
                connection.socket = transport.socket
                await transport.start()
            else:
                await self._loop.connect_accepted_socket(lambda: connection, caller)
        except OSError:
            self.forget(connection)

    def _spawn(self, work: Coroutine[None, None, None]) -> None:
        task = self._loop.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    def forget(self, connection: _Connection) -> None:
        if connection.is_open:
            self._count(connection, -connection.held_bytes)
            connection.is_open = False
            self._open.remove(connection)
            del connection.source.connections[connection]
            if not connection.source.connections:
                del self._sources[connection.source.key]

    def hold(self, connection: _Connection, size: int) -> None:
        """Counts memory against a caller until its request has been answered."""
        if connection.is_open:
            self._count(connection, size)
        while self._held_bytes > self.limits.held_bytes:
            greediest = max(self._sources.values(), key=lambda source: source.held_bytes)
            next(each for each in greediest.connections if each.held_bytes).cut_off()

    def _count(self, connection: _Connection, size: int) -> None:
        connection.held_bytes += size
        connection.source.held_bytes += size
        self._held_bytes += size

    async def sweep(self) -> None:
        while True:
            await asyncio.sleep(self.limits.step_s / 8)
            now_s = time.monotonic()
            for connection in [each for each in self._open if each.deadline_s <= now_s]:
                connection.cut_off()
            self._greediest = max((_Source(0), *self._sources.values()), key=_count_connections)

    async def dismiss_all(self) -> None:
        for connection in list(self._open):
            connection.cut_off()
        await asyncio.sleep(0)  # A handshake that never began would leave its socket open.
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def route(self, method: bytes, path: str) -> Route:
        if method == b"OPTIONS":
            return _PREFLIGHT
        any_segment = (method, path.rpartition("/")[0] + "/*")
        if route := self._routes.get((method, path)) or self._routes.get(any_segment):
            return route
        raise _BadRequest(Reply.error(HTTPStatus.NOT_FOUND, "no such resource"))

    def enqueue(self, connection: _Connection, route: Route, request: Request) -> None:
        if not self._queue:
            self._loop.call_soon(self._take_turn)
        waiting, at_s = (connection, route, request), connection.asked_at_s
        self._queue.add(connection.source.key, waiting, len(request.body), at_s, connection.wait_s)

    def _take_turn(self) -> None:
        started, refused = self._queue.take_turn(now_s := time.monotonic())
        self._pace.weigh(now_s, busy_s())
        for connection, route, request in started:
            if connection.is_open:
                connection.wait_s = (
                    self._book(connection, request, is_served=True) or LONGEST_PACE_S
                )
                self._handle(connection, route, request)
        for connection, _, request in refused:
            self._refuse(connection, self._book(connection, request, is_served=False))
        if self._queue:
            self._loop.call_soon(self._take_turn)

    def _book(self, caller: _Connection, request: Request, *, is_served: bool) -> int | None:
        connections, size = len(caller.source.connections), len(request.body)
        return self._pace.book(connections, size, caller.asked_at_s, is_served=is_served)

    def _refuse(self, caller: _Connection, booked_s: int | None) -> None:
        is_last = not booked_s or caller.asked_at_s < caller.refused_until_s
        wait_s = booked_s or LONGEST_PACE_S
        caller.refused_until_s = caller.asked_at_s + wait_s - _LEEWAY_S
        caller.send(Reply.busy("the server is overloaded", wait_s), is_last)

    def _handle(self, connection: _Connection, route: Route, request: Request) -> None:
        """A handler that returns a future costs no task."""
        under_way, path = connection.source.under_way, request.path
        request.crowd = under_way[path] = under_way.get(path, 0) + 1
        try:
            outcome = route.handler(request)
        except Exception as error:
            outcome = self._loop.create_future()
            outcome.set_result(_reply_to(error))
        if not isinstance(outcome, asyncio.Future):
            self._tasks.add(outcome := asyncio.ensure_future(outcome))
        outcome.add_done_callback(partial(self._reply, connection, route, path))

    def _reply(
        self, connection: _Connection, route: Route, path: str, outcome: asyncio.Future[Reply]
    ) -> None:
        self._tasks.discard(outcome)
        under_way = connection.source.under_way
        if others := under_way.pop(path) - 1:
            under_way[path] = others
        try:
            reply = outcome.result()
        except asyncio.CancelledError:
            return
        except Exception as error:
            reply = _reply_to(error)
        is_slowed = route.is_paced and connection.wait_s > 1
        connection.send(reply.paced(connection.wait_s) if is_slowed else reply)


async def answer(route: Route, request: Request) -> Reply:
    try:
        return await route.handler(request)
    except Exception as error:
        return _reply_to(error)


def _reply_to(error: Exception) -> Reply:
    if isinstance(error, BadInput | PeerFault):
        return Reply.error(HTTPStatus.BAD_REQUEST, str(error))
    if isinstance(error, Refused):
        return Reply.busy(error.reason, error.retry_after_s)
    if isinstance(error, Unavailable):
        return Reply.busy(str(error), _UNAVAILABLE_RETRY_S)
    log_bug(error)
    return Reply.error(HTTPStatus.INTERNAL_SERVER_ERROR, "internal error")
