"""`blindpair serve`: an OpenAI-compatible endpoint for programs on this machine.

It spends the member's credit, so no other user of the machine may call it, and no web page.
Loopback alone would not see to either. The questions go to the folder's agent.
"""

import asyncio
import contextlib
import logging
import math
import os
import socket
import time
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterator
from functools import partial
from http import HTTPStatus
from pathlib import Path

import msgspec
from aiohttp import web
from msgspec.structs import replace

from blindpair.base.errors import BadInput, BlindpairError, Refused, Unavailable
from blindpair.base.hashing import digest
from blindpair.client import agent_socket, keeping_alive, loopback, settings
from blindpair.client.agent import ASKS_AT_ONCE, BUSY
from blindpair.client.completions import ChatCompletion, Completion
from blindpair.client.events import Paused, TooLong
from blindpair.client.inquiry import Inquiry
from blindpair.client.keepsakes import name_of_sent
from blindpair.client.line import LOOKS, Line
from blindpair.client.messages import (
    CHECK,
    RECEIPT,
    STUCK,
    TAKEN,
    Hearing,
    Note,
    Order,
    OtherModel,
    Ready,
    as_line,
    hear_check,
)
from blindpair.client.parameters import BadParameter, Json, TooMuchText, UnknownModel
from blindpair.client.purse import BadFolder
from blindpair.client.refusals import is_paid_in, told_truly
from blindpair.client.responses import Response
from blindpair.client.wallet import OutOfCredit, UnknownCode
from blindpair.model.tokenizer import MOST_PROMPT_BYTES
from blindpair.net.links import BACKLOG, listen_on
from blindpair.net.logs import log_bug
from blindpair.net.member import background

SOCKET_FILE = "serve.socket"

_LOCK = "serve.lock"
_LOOPBACK = "127.0.0.1"
_BODY_MAX_BYTES = 2**20  # A program sends the whole of a long chat, and may have it trimmed.
_CROWDED = 256  # connections. A process may usually have only 1,024 files open.
_FIRST_LOOK_S, _LAST_LOOK_S = 0.01, 1.0
_MODELS, _HEALTH = "/v1/models", "/health"
_INQUIRIES: dict[str, type[Inquiry]] = {
    "/v1/completions": Completion,
    "/v1/chat/completions": ChatCompletion,
    "/v1/responses": Response,
}
_SILENCE = logging.Logger("aiohttp", logging.CRITICAL + 1)  # its messages quote the request
# An error gets the first entry that fits it. A `BadParameter` brings a code of its own.
_ERRORS: tuple[tuple[type[BlindpairError], HTTPStatus, str], ...] = (
    (UnknownModel, HTTPStatus.NOT_FOUND, "model_not_found"),
    (OtherModel, HTTPStatus.NOT_FOUND, "model_not_found"),
    (UnknownCode, HTTPStatus.UNAUTHORIZED, "unknown_code"),
    (BadFolder, HTTPStatus.SERVICE_UNAVAILABLE, "unavailable"),
    (BadInput, HTTPStatus.BAD_REQUEST, "invalid_request"),
    (TooLong, HTTPStatus.BAD_REQUEST, "max_tokens_too_large"),  # unless it `may_pass`
    (Refused, HTTPStatus.TOO_MANY_REQUESTS, "rate_limit_exceeded"),
    (OutOfCredit, HTTPStatus.PAYMENT_REQUIRED, "insufficient_quota"),
    (Unavailable, HTTPStatus.SERVICE_UNAVAILABLE, "unavailable"),
    (BlindpairError, HTTPStatus.BAD_GATEWAY, "failed"),
)
_ERROR_TYPES = {
    HTTPStatus.PAYMENT_REQUIRED: "insufficient_quota",
    HTTPStatus.TOO_MANY_REQUESTS: "rate_limit_error",
}


class Endpoint:
    """Its options hold for every request, since many programs cannot be made to ask so.

    `widens` has the agent keep several lanes, for questions that wait.
    """

    def __init__(
        self,
        folder: Path,
        *,
        now: bool | None = None,
        trims: bool = False,
        in_parts: bool = False,
        widens: bool = False,
    ) -> None:
        self._folder, self._now, self._trims = folder, now, trims
        self._in_parts, self._widens = in_parts, widens
        self._room = asyncio.Semaphore(ASKS_AT_ONCE)
        self._standing: Line | None = None  # While it is open, the agent stays online.

    @contextlib.asynccontextmanager
    async def listen(self, port: int) -> AsyncIterator[str]:
        """Yields the base URL."""
        with (
            listen_on(_LOOPBACK, port) as listener,
            loopback.held_for_ipv6(port := listener.getsockname()[1]),
        ):
            async with self._serving(listener):
                yield f"http://{_LOOPBACK}:{port}/v1"

    @contextlib.asynccontextmanager
    async def listen_in_folder(self) -> AsyncIterator[str]:
        """No proxy can be sent there, and no other user can listen there while we do not."""
        with self._own_socket() as listener:
            async with self._serving(listener):
                yield f"http://localhost/v1 on the socket {self._folder / SOCKET_FILE}"

    @contextlib.contextmanager
    def _own_socket(self) -> Iterator[socket.socket]:
        path = self._folder / SOCKET_FILE
        with settings.private(self._folder) as checked, settings.lock(checked / _LOCK) as is_ours:
            if not is_ours:
                raise BadInput(f"another `serve` listens on {path}; end it, or use --port")
            if os.path.lexists(path) and not path.is_socket():
                raise BadInput(f"{path} is in the way; move it aside")
            yield agent_socket.listen(checked, SOCKET_FILE)

    @contextlib.asynccontextmanager
    async def _serving(self, listener: socket.socket) -> AsyncIterator[None]:
        server = web.Server(
            self._handle, handler_cancellation=True, access_log=None, logger=_SILENCE
        )

        def welcome() -> asyncio.Protocol:
            transports = filter(None, (each.transport for each in server.connections))
            if len(held := [it for it in transports if not it.is_closing()]) >= _CROWDED:
                _cut_off_other_users(held)
            return server()

        listening = await asyncio.get_running_loop().create_server(welcome, sock=listener)
        listener.listen(BACKLOG)  # Given that, asyncio would also accept so many in one turn.
        try:
            yield
        finally:
            listening.close()
            server.pre_shutdown()
            await server.shutdown(timeout=0.1)
            if self._standing:
                self._standing.close()

    async def hold_agent(self) -> Ready:
        """Starts one if need be. It says the rules, in which an amendment may change the model."""
        line, ready = await self._open_line()
        if self._widens:
            ready = await asyncio.to_thread(agent_socket.widen, line)
        if self._standing:
            self._standing.close()
        self._standing = line
        return ready

    async def _open_line(self) -> tuple[Line, Ready]:
        try:
            return await asyncio.to_thread(agent_socket.open_line, self._folder)
        except BadInput as error:  # It is no fault of any request.
            raise BadFolder(str(error)) from None

    async def _handle(self, request: web.BaseRequest) -> web.StreamResponse:
        try:
            return await self._route(request)
        except BlindpairError as error:
            return _failure(error)
        except ConnectionError:  # The program has gone.
            return web.Response(status=HTTPStatus.BAD_REQUEST)
        except Exception as bug:
            log_bug(bug)
            return _reply(HTTPStatus.INTERNAL_SERVER_ERROR, "bug", "internal error")

    async def _route(self, request: web.BaseRequest) -> web.StreamResponse:
        if _is_from_a_page(request):
            return _reply(HTTPStatus.FORBIDDEN, "forbidden", "web pages may not use this endpoint")
        if not await _is_from_our_user(request):
            return _reply(HTTPStatus.FORBIDDEN, "forbidden", "this endpoint is another user's")
        path = request.path
        is_of_models = f"{path}/".startswith(f"{_MODELS}/")
        if not (is_of_models or path in (_HEALTH, *_INQUIRIES)):
            offer = f"this endpoint has only {', '.join([*_INQUIRIES, _MODELS])} and {_HEALTH}"
            return _reply(HTTPStatus.NOT_FOUND, "not_found", offer)
        if request.method not in (methods := ("POST",) if path in _INQUIRIES else ("GET", "HEAD")):
            refusal = _reply(HTTPStatus.METHOD_NOT_ALLOWED, "wrong_method", f"use {methods[0]}")
            refusal.headers["Allow"] = ", ".join(methods)
            return refusal
        if is_of_models:
            return await self._describe(path.removeprefix(_MODELS).removeprefix("/"))
        if path == _HEALTH:
            return await self._health()
        self._require_room()
        async with self._room:
            return await self._complete(request)

    def _require_room(self) -> None:
        if self._room.locked():
            raise BUSY.error()

    async def _describe(self, wanted: str) -> web.Response:
        name = (await self.hold_agent()).rules.model_name
        if wanted not in ("", name):
            raise UnknownModel(name)
        model = {"id": name, "object": "model", "created": 0, "owned_by": "blindpair"}
        return web.json_response(model if wanted else {"object": "list", "data": [model]})

    async def _health(self) -> web.Response:
        try:
            self._require_room()
            ready = await self.hold_agent()
            async with self._telling_agent(CHECK) as (_, reader):
                hear_check(await _read(reader))
        except BlindpairError as error:
            return _reply(HTTPStatus.SERVICE_UNAVAILABLE, "unavailable", str(error))
        return web.json_response({"status": "ok", "model": ready.rules.model_name})

    async def _complete(self, request: web.BaseRequest) -> web.StreamResponse:
        kind, body = _INQUIRIES[request.path], await _read_body(request)
        name = digest("a request to serve", request.path.encode(), body or b"")
        with told_truly(lambda: is_paid_in(self._folder, name, None)):
            ready = await self.hold_agent()
        if body is None:
            raise TooMuchText(kind.source, ready.rules, "the request is far longer")
        read = partial(
            kind, body, trims=self._trims, in_parts=self._in_parts, folder=Path(ready.folder)
        )
        # One that is paid for and is sent again must not be lost to a change of model.
        try:
            inquiry = read(rules := ready.kept.get(name, ready.rules), time.time())
        except BadInput:
            if name in ready.failed:
                inquiry = read(rules := ready.failed[name], time.time())
            elif name_of_sent(name) in ready.inherited:
                # The agent will refuse it too. But it must see the words, to know them once cut.
                rules = ready.rules
                widest = replace(rules, longest_prompt=MOST_PROMPT_BYTES, imported=None)
                inquiry = read(widest, time.time())
            else:
                raise
        order = Order(inquiry.wish(self._now), model=rules.model_digest, request=name)
        async with self._telling_agent(as_line(order)) as (line, reader):
            reply = _stream if inquiry.is_streamed else _whole
            async with contextlib.aclosing(_texts(reader, order, inquiry)) as texts:
                response, ending = await reply(request, inquiry, texts)
            if ending:
                await response.prepare(request)
                await response.write_eof(ending)
                # A program may drop what its library has read ahead. With a seed it could only
                # ever want this same answer, so the agent keeps that for its hour.
                word = RECEIPT if inquiry.seed is None else TAKEN
                await _once_read(request, lambda: line.send(word))
            return response

    @contextlib.asynccontextmanager
    async def _telling_agent(
        self, message: bytes
    ) -> AsyncIterator[tuple[Line, asyncio.StreamReader]]:
        line, _ = await self._open_line()
        reader, writer = await asyncio.open_unix_connection(sock=line.socket.dup())
        with line, contextlib.closing(writer):
            line.send(message)
            yield line, reader


async def serve(
    endpoint: Endpoint, port: int | None, say_ready: Callable[[str, Ready], None]
) -> None:
    if port is not None:
        loopback.require_no_proxy()
    async with endpoint.listen_in_folder() if port is None else endpoint.listen(port) as url:
        say_ready(url, await endpoint.hold_agent())
        await asyncio.Event().wait()


async def _texts(
    reader: asyncio.StreamReader, order: Order, inquiry: Inquiry
) -> AsyncGenerator[str, None]:
    """What follows a stop is waited for, or the next question would tell where the stop was.

    A failure there is reported like any other, since a retry that did not come would tell too.
    """
    hearing = Hearing(order)
    while said := hearing.hear(await _read(reader)):
        if isinstance(said, Note):
            inquiry.note(said)
        else:
            yield inquiry.read(said)


async def _read(reader: asyncio.StreamReader) -> bytes:
    line, silent_looks = b"\n", 0
    while line == b"\n":
        try:
            async with asyncio.timeout(agent_socket.PATIENCE_S / LOOKS):
                line, silent_looks = await reader.readline(), 0
        except TimeoutError:
            if (silent_looks := silent_looks + 1) == LOOKS:
                raise STUCK.error() from None
        except ConnectionError:
            return b""
    return line if line.endswith(b"\n") else b""


async def _once_read(request: web.BaseRequest, then: Callable[[], None]) -> None:
    """A reply can be written to a program that has timed out, and will never take it."""
    if not request.transport or request.transport.is_closing():
        return
    with request.get_extra_info("socket").dup() as ours:
        was_read, pause_s = None, _FIRST_LOOK_S
        try:
            while was_read is None:
                await asyncio.sleep(pause_s)
                was_read, pause_s = loopback.was_read(ours), min(2 * pause_s, _LAST_LOOK_S)
        except asyncio.CancelledError:  # It has hung up, and aiohttp has kept the socket's error.
            was_reset = getattr(request.content.exception(), "errno", None)
            was_read = not was_reset and loopback.was_read(ours)
            raise
        finally:
            if was_read:
                then()


def _cut_off_other_users(transports: list[asyncio.Transport]) -> None:
    """They would get their 403 only if they spoke."""
    table = loopback.Table()
    for transport in transports:
        theirs, ours = map(transport.get_extra_info, ("peername", "sockname"))
        if theirs and (end := table.end_at(theirs, ours)) and end.user != os.geteuid():
            transport.abort()


def _is_from_a_page(request: web.BaseRequest) -> bool:
    """No web page can hide these headers. If it points its own DNS name here, `Host` tells."""
    host = request.headers.get("Host", "").partition(":")[0]
    is_browser = "Origin" in request.headers or "Sec-Fetch-Site" in request.headers
    return is_browser or host not in (_LOOPBACK, "localhost")


async def _is_from_our_user(request: web.BaseRequest) -> bool:
    """By the socket's owner, and not by a key, so that the owner's programs work with any."""
    if (line := request.get_extra_info("socket")) and line.family == socket.AF_UNIX:
        return agent_socket.is_ours(line)
    theirs, ours = request.get_extra_info("peername"), request.get_extra_info("sockname")
    if not (theirs and ours):
        return False
    return await asyncio.to_thread(loopback.user_at, theirs, ours) == os.geteuid()


async def _read_body(request: web.BaseRequest) -> bytes | None:
    """None if it is too long."""
    if request.content_type != "application/json":  # which no form can send
        raise BadInput("the Content-Type must be application/json")
    try:
        if request.headers.get("Expect", "").lower() == "100-continue":
            await request.writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        return await request.clone(client_max_size=_BODY_MAX_BYTES).read()
    except web.HTTPRequestEntityTooLarge:
        return None
    except ConnectionError:
        raise BadInput("the request was cut short") from None


async def _whole(
    request: web.BaseRequest, inquiry: Inquiry, texts: AsyncIterator[str]
) -> tuple[web.StreamResponse, bytes]:
    """The response, and the ending that is left to write to it. Only a whole answer has one."""
    async with background(keeping_alive.send_interim_responses(request)):
        async for _ in texts:
            pass
    body = msgspec.json.encode(inquiry.whole())
    headers = {"Content-Type": "application/json; charset=utf-8", "Content-Length": str(len(body))}
    return web.StreamResponse(headers=headers), body


async def _stream(
    request: web.BaseRequest, inquiry: Inquiry, texts: AsyncIterator[str]
) -> tuple[web.StreamResponse, bytes]:
    """As `_whole`. The ending is one write, since programs stop reading at various parts of it."""
    headers = {"Content-Type": "text/event-stream; charset=utf-8", "Cache-Control": "no-store"}
    response = web.StreamResponse(headers=headers)
    try:
        async with background(keeping_alive.send_comments(request, response)):
            first = await anext(texts)  # before the status, so that a quick refusal can be a 429
            await response.prepare(request)
            await response.write(inquiry.opening(first))
            async for text in texts:
                await response.write(inquiry.piece(text))
    except BlindpairError as error:
        if not response.prepared:
            raise
        await response.write_eof(inquiry.failure(_explain(error)[1]))
        return response, b""
    return response, inquiry.ending()


def _failure(error: BlindpairError) -> web.Response:
    status, explanation = _explain(error)
    response = web.json_response({"error": explanation}, status=status)
    if "retry_after_s" in explanation:
        response.headers["Retry-After"] = str(explanation["retry_after_s"])
    if status is HTTPStatus.BAD_GATEWAY:
        response.headers["X-Should-Retry"] = "false"  # It may have been charged for.
    return response


def _explain(error: BlindpairError) -> tuple[HTTPStatus, Json]:
    status, code = next((s, code) for kind, s, code in _ERRORS if isinstance(error, kind))
    if isinstance(error, BadParameter):
        return status, _error(status, error.code, str(error), error.name)
    message = str(error)
    if isinstance(error, TooLong):
        remedy = '; for the whole, which takes longer, send "in_parts": true' if error.parts else ""
        message = error.reason + remedy
        if not error.may_pass:
            return status, _error(status, code, message)
        status = HTTPStatus.TOO_MANY_REQUESTS
    explanation = _error(status, code, message)
    if isinstance(error, Refused | Paused):  # A stream that has begun has no header for it.
        explanation["retry_after_s"] = max(1, math.ceil(error.retry_after_s))
    return status, explanation


def _reply(status: HTTPStatus, code: str, message: str) -> web.Response:
    return web.json_response({"error": _error(status, code, message)}, status=status)


def _error(status: HTTPStatus, code: str, message: str, parameter: str | None = None) -> Json:
    is_ours = status >= HTTPStatus.INTERNAL_SERVER_ERROR
    kind = _ERROR_TYPES.get(status, "server_error" if is_ours else "invalid_request_error")
    return {"message": message, "type": kind, "param": parameter, "code": code}
