"""`blindpair serve`: an OpenAI-compatible endpoint for programs on this machine.

It spends the member's credit, so no web page may call it. Loopback alone would not see to that,
since the browser is on this machine too.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from http import HTTPStatus

import msgspec
from aiohttp import web

from blindpair.base.errors import BadInput, BlindpairError, Refused, Unavailable
from blindpair.client.client import Client, connect
from blindpair.client.completions import BadParameter, Completion, Json, UnknownModel
from blindpair.client.events import TooLong, Unconfirmed
from blindpair.client.settings import Settings
from blindpair.client.shortlist import MEMORY_S
from blindpair.client.wallet import OutOfCredit
from blindpair.net.links import listen_on
from blindpair.net.logs import log_bug
from blindpair.net.member import background
from blindpair.protocol.config import Rules
from blindpair.protocol.privacy_pass import BATCH_MAX

ASKS_AT_ONCE = 64

_LOOPBACK = "127.0.0.1"
_BODY_MAX_BYTES = 2**20  # A program sends the whole of a long chat, which is then shortened.
_BUSY_RETRY_S = 5.0
_PATHS = {"/v1/completions": False, "/v1/chat/completions": True}  # whether it is chat
_SILENCE = logging.Logger("aiohttp", logging.CRITICAL + 1)  # its messages quote the request
# An error gets the first entry that fits it.
_ERRORS: tuple[tuple[type[BlindpairError], HTTPStatus, str], ...] = (
    (UnknownModel, HTTPStatus.NOT_FOUND, "model_not_found"),
    (BadParameter, HTTPStatus.BAD_REQUEST, "unsupported_parameter"),
    (BadInput, HTTPStatus.BAD_REQUEST, "invalid_request"),
    (TooLong, HTTPStatus.BAD_REQUEST, "max_tokens_too_large"),  # even on an idle network
    (Refused, HTTPStatus.TOO_MANY_REQUESTS, "rate_limit_exceeded"),
    (OutOfCredit, HTTPStatus.PAYMENT_REQUIRED, "insufficient_quota"),
    (Unavailable, HTTPStatus.SERVICE_UNAVAILABLE, "unavailable"),
    (BlindpairError, HTTPStatus.BAD_GATEWAY, "failed"),
)


class Endpoint:
    def __init__(self, client: Client, rules: Callable[[], Rules]) -> None:
        """`rules` gives those in force, since an amendment may change the model."""
        self._client, self._rules = client, rules
        self._room = asyncio.Semaphore(ASKS_AT_ONCE)
        self._under_way: set[asyncio.Task[web.StreamResponse]] = set()

    @contextlib.asynccontextmanager
    async def listen(self, port: int) -> AsyncIterator[str]:
        """Yields the base URL."""
        server = web.Server(
            self._handle, handler_cancellation=True, access_log=None, logger=_SILENCE
        )
        runner = web.ServerRunner(server, shutdown_timeout=0.1)
        await runner.setup()
        try:
            await web.SockSite(runner, listen_on(_LOOPBACK, port)).start()
            yield f"http://{_LOOPBACK}:{runner.addresses[0][1]}/v1"
        finally:
            await runner.cleanup()
            for work in self._under_way:
                work.cancel()
            await asyncio.gather(*self._under_way, return_exceptions=True)

    async def _handle(self, request: web.BaseRequest) -> web.StreamResponse:
        """A program may hang up at something that it has read. The rest is fetched all the same."""
        shown = asyncio.Event()
        work = asyncio.create_task(self._respond(request, shown))
        self._under_way.add(work)
        work.add_done_callback(self._under_way.discard)
        try:
            return await asyncio.shield(work)
        finally:
            if not shown.is_set():
                work.cancel()

    async def _respond(self, request: web.BaseRequest, shown: asyncio.Event) -> web.StreamResponse:
        try:
            return await self._route(request, shown)
        except BlindpairError as error:
            return _failure(error)
        except Exception as bug:
            log_bug(bug)
            return _reply(HTTPStatus.INTERNAL_SERVER_ERROR, "bug", "internal error")

    async def _route(self, request: web.BaseRequest, shown: asyncio.Event) -> web.StreamResponse:
        name = self._rules().model_name
        model = {"id": name, "object": "model", "created": 0, "owned_by": "blindpair"}
        pages = {"/v1/models": {"object": "list", "data": [model]}, f"/v1/models/{name}": model}
        if _is_from_a_page(request):
            return _reply(HTTPStatus.FORBIDDEN, "forbidden", "web pages may not use this endpoint")
        if request.method == "GET" and request.path in pages:
            return web.json_response(pages[request.path])
        if request.method != "POST" or request.path not in _PATHS:
            return _reply(HTTPStatus.NOT_FOUND, "not_found", "there is no such resource")
        if self._room.locked():
            raise Refused("too many questions are under way", _BUSY_RETRY_S)
        async with self._room:
            body = await _read_body(request)
            completion = Completion(body, self._rules(), time.time(), is_chat=_PATHS[request.path])
            async with contextlib.aclosing(self._ask(completion)) as texts:
                if completion.is_streamed:
                    return await _stream(request, completion, texts, shown)
                return web.json_response(completion.whole("".join([it async for it in texts])))

    async def _ask(self, it: Completion) -> AsyncGenerator[str, None]:
        """What follows a stop is fetched all the same, or the gateway would learn where it was.

        A failure there is reported like any other, since a retry that did not come would tell too.
        """
        pieces = self._client.ask(
            it.prompt,
            seed=it.seed,
            max_tokens=it.max_tokens,
            temperature=it.temperature,
            resumable_s=MEMORY_S,  # A program that times out hangs up, and sends the same again.
        )
        async with contextlib.aclosing(pieces):
            async for piece in pieces:
                it.has_ended = piece.has_ended
                yield it.take(piece.text)


async def serve(settings: Settings, port: int, say_ready: Callable[[str], None]) -> None:
    async with connect(settings, batch=BATCH_MAX) as client, client.wallet.offered.shared():
        await client.wallet.top_up(client.mirror.roster)
        endpoint = Endpoint(client, lambda: client.mirror.config.rules)
        try:
            async with endpoint.listen(port) as url, background(client.stay_online()):
                say_ready(url)
                while True:
                    await client.wallet.restock(client.mirror)
        finally:
            client.hang_up()  # or an error would wait an hour for the standing session to end


def _is_from_a_page(request: web.BaseRequest) -> bool:
    """No web page can hide these headers. If it points its own DNS name here, `Host` tells."""
    host = request.headers.get("Host", "").partition(":")[0]
    is_browser = "Origin" in request.headers or "Sec-Fetch-Site" in request.headers
    return is_browser or host not in (_LOOPBACK, "localhost")


async def _read_body(request: web.BaseRequest) -> bytes:
    if request.content_type != "application/json":  # which no form can send
        raise BadInput("the Content-Type must be application/json")
    try:
        return await request.clone(client_max_size=_BODY_MAX_BYTES).read()
    except web.HTTPRequestEntityTooLarge:
        raise BadInput("the request is far too long for this model") from None
    except ConnectionError:
        raise BadInput("the request was cut short") from None


async def _stream(
    request: web.BaseRequest,
    completion: Completion,
    texts: AsyncIterator[str],
    shown: asyncio.Event,
) -> web.StreamResponse:
    first = await anext(texts)  # before the status goes out, so that a refusal can be a 429
    shown.set()
    response = web.StreamResponse(headers={"Content-Type": "text/event-stream"})

    async def send(*events: Json) -> None:
        for event in events:
            await response.write(b"data: " + msgspec.json.encode(event) + b"\n\n")

    with contextlib.suppress(ConnectionError):
        await response.prepare(request)
        await send(completion.piece(first, is_first=True))
        try:
            async for text in texts:
                await send(completion.piece(text, is_first=False))
            await send(*completion.endings())
            await response.write(b"data: [DONE]\n\n")
        except BlindpairError as error:
            await send(_error(HTTPStatus.BAD_GATEWAY, "failed", str(error)))
    with contextlib.suppress(BlindpairError):
        async for _ in texts:  # if the program has hung up
            pass
    return response


def _failure(error: BlindpairError) -> web.Response:
    status, code = next((s, code) for kind, s, code in _ERRORS if isinstance(error, kind))
    name = error.name if isinstance(error, BadParameter) else None
    message = error.reason if isinstance(error, TooLong) else str(error)
    response = web.json_response(_error(status, code, message, name), status=status)
    if isinstance(error, Refused | Unconfirmed) and not isinstance(error, TooLong):
        response.headers["Retry-After"] = str(max(1, math.ceil(error.retry_after_s)))
    if status is HTTPStatus.BAD_GATEWAY:
        response.headers["X-Should-Retry"] = "false"  # It may have been charged for.
    return response


def _reply(status: HTTPStatus, code: str, message: str) -> web.Response:
    return web.json_response(_error(status, code, message), status=status)


def _error(status: HTTPStatus, code: str, message: str, parameter: str | None = None) -> Json:
    kind = "server_error" if status >= HTTPStatus.INTERNAL_SERVER_ERROR else "invalid_request_error"
    return {"error": {"message": message, "type": kind, "param": parameter, "code": code}}
