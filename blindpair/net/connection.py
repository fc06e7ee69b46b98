"""One HTTP/1.1 connection to a server that we do not trust. llhttp reads what it says."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field
from http import HTTPStatus
from typing import cast

import httptools

from blindpair.base.errors import Unavailable

_FRAMING_BYTES = 2**14  # for headers, or an error's page, beyond twice the body in small chunks
_DELIMITERS = frozenset((b"content-length", b"transfer-encoding"))


@dataclass(slots=True, repr=False)
class Response:
    status: int = 0
    headers: dict[bytes, bytes] = field(default_factory=dict)  # by their names in lower case
    body: bytearray = field(default_factory=bytearray)


class Connection(asyncio.Protocol):
    """One request at a time. A byte that nobody asked for closes it."""

    def __init__(self, on_lost: Callable[["Connection"], object]) -> None:
        self._on_lost = on_lost
        self._parser = httptools.HttpResponseParser(self)
        self._response = Response()
        self._awaited: asyncio.Future[Response] | None = None
        self._allowed_bytes = 0
        self.is_reusable = False

    def send(self, request: bytes, max_bytes: int) -> asyncio.Future[Response]:
        self._awaited = asyncio.get_running_loop().create_future()
        self._allowed_bytes, self.is_reusable = 2 * max_bytes + _FRAMING_BYTES, False
        if self._transport.is_closing():
            self._fail("the server closed the connection")
        else:
            self._transport.write(request)
        return self._awaited

    def close(self) -> None:
        self.is_reusable = False
        self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        self._allowed_bytes -= len(data)
        if self._allowed_bytes < 0:
            self._fail("the server's reply is too large")
            return
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            self._fail("the server's reply is not HTTP")

    def connection_lost(self, error: Exception | None) -> None:
        if not error and self._response.status and _DELIMITERS.isdisjoint(self._response.headers):
            self.on_message_complete()  # Without a length, only the end delimits a reply.
        self._fail("the server closed the connection")
        self._on_lost(self)

    # These are called by the parser.

    def on_message_begin(self) -> None:
        if not self._awaited or self._awaited.done():
            self.close()

    def on_header(self, name: bytes, value: bytes) -> None:
        self._response.headers[name.lower()] = value

    def on_headers_complete(self) -> None:
        self._response.status = self._parser.get_status_code()

    def on_body(self, part: bytes) -> None:
        self._response.body += part

    def on_message_complete(self) -> None:
        response, self._response = self._response, Response()
        if response.status >= HTTPStatus.OK and self._awaited and not self._awaited.done():
            self._allowed_bytes, self.is_reusable = 0, self._parser.should_keep_alive()
            self._awaited.set_result(response)

    def _fail(self, reason: str) -> None:
        self.close()
        if self._awaited and not self._awaited.done():
            self._awaited.set_exception(Unavailable(reason))
