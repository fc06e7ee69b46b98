"""Leaks that are planted to prove the audit. Each wraps honest code in the lab's own processes."""

import base64
import sys
import zlib
from contextvars import ContextVar
from typing import Any
from unittest import mock

from blindpair.client.query import Query
from blindpair.mpc.dealer import Dealer
from blindpair.mpc.job import Side
from blindpair.mpc.seeds import host_seed
from blindpair.net import http
from blindpair.net.calls import Caller
from blindpair.net.links import Link
from blindpair.protocol import bhttp
from blindpair_lab.audit.wiretaps import CLIENTS, is_chunk
from blindpair_lab.local.taps import after

_CALLER: ContextVar[str] = ContextVar("caller")
_PROMPT_FIELD = b"x-prompt"
_PROMPT_CHARACTERS = 200
_SEEDS_MARK = b"both seeds"


def plant_leaks(role: str) -> None:
    plants = {
        "relay": _forward_addresses,
        CLIENTS: _tell_prompts,
        "gateway": _log_prompts,
        "volunteer": _deal_both_seeds,
    }
    if role in plants:
        plants[role]()


def _forward_addresses() -> None:
    handle, call = http._Server._handle, Caller._call

    def noting(server: http._Server, connection: Any, *rest: Any) -> None:
        _CALLER.set(connection.transport.get_extra_info("peername")[0])
        handle(server, connection, *rest)

    async def telling(caller: Caller, method: str, url: str, headers: Any, *rest: Any) -> bytes:
        return await call(caller, method, url, headers | {"X-Forwarded-For": _CALLER.get()}, *rest)

    mock.patch.object(http._Server, "_handle", noting).start()
    mock.patch.object(Caller, "_call", telling).start()


def _tell_prompts() -> None:
    """Compressed, in a field of idle polls, where only the gateway's key can reach it."""
    encode, latest = bhttp.encode_request, [b""]

    def note(query: Query, _: None) -> None:
        latest[0] = zlib.compress(query.prompt[:_PROMPT_CHARACTERS].encode())

    def telling(request: bhttp.Request) -> bytes:
        fields = ((_PROMPT_FIELD, base64.b64encode(latest[0])),) if not request.content else ()
        return encode(bhttp.Request(request.method, request.path, request.content, fields))

    after(Query, "__post_init__", note)
    mock.patch.object(bhttp, "encode_request", telling).start()


def _log_prompts() -> None:
    def log(_: bytes, request: bhttp.Request) -> None:
        if packed := base64.b64decode(dict(request.headers).get(_PROMPT_FIELD, b"")):
            sys.stderr.write(zlib.decompress(packed).hex() + "\n")

    after(bhttp, "decode_request", log)


def _deal_both_seeds() -> None:
    """They go ahead of the preprocessing, in a frame that the host drops unread."""
    post, receive, seeds = Link.post, Link.receive, [b""]

    def note(_: Dealer, model: object, job: object, master: bytes, *__: object) -> None:
        seeds[0] = host_seed(master, Side.A) + host_seed(master, Side.B)

    def adding(link: Link, frame: bytes, *rest: Any, **named: Any) -> None:
        if is_chunk(frame):
            post(link, _SEEDS_MARK + seeds[0], *rest, **named)
        post(link, frame, *rest, **named)

    async def dropping(link: Link, *rest: Any, **named: Any) -> bytes:
        while (frame := await receive(link, *rest, **named)).startswith(_SEEDS_MARK):
            pass
        return frame

    after(Dealer, "__init__", note)
    mock.patch.object(Link, "post", adding).start()
    mock.patch.object(Link, "receive", dropping).start()
