"""A question can wait for minutes, and a program that hears nothing for so long gives up.

A stream gets its headers, and then comments. Its errors are events, which programs look for.
A whole reply cannot begin early: after a status of 200, OpenAI's client takes an error for an
answer. So it gets interim responses (RFC 9110, 15.2), which leave the status open.
"""

import asyncio
import contextlib
import re
import sys

from aiohttp import HttpVersion11, web

EVERY_S = 5.0  # A busy network refuses sooner, so a stream too can still get a 429.

# Every client should pass over any number of these. But Python's `http.client` passes over only
# 100, and Node's `fetch` fails on that. One that we have not tried gets none
# (journal/decisions/serve.md). Newer versions of `http.client` fail at the hundredth.
_ANY_NUMBER, _FEW = sys.maxsize, 90
_INTERIM = (
    (re.compile(r"(?i)OpenAI/Python|httpx|aiohttp|litellm|curl"), b"100 Continue", _ANY_NUMBER),
    (re.compile(r"(?i)python|^$"), b"100 Continue", _FEW),
    (re.compile(r"OpenAI/JS|^node|^undici"), b"102 Processing", _ANY_NUMBER),
)


async def send_comments(request: web.BaseRequest, stream: web.StreamResponse) -> None:
    with contextlib.suppress(ConnectionError):
        while True:
            await asyncio.sleep(EVERY_S)
            await stream.prepare(request)
            await stream.write(b": waiting\n\n")


async def send_interim_responses(request: web.BaseRequest) -> None:
    caller = request.headers.get("User-Agent", "")
    status, most = next((it[1:] for it in _INTERIM if it[0].search(caller)), (b"", 0))
    with contextlib.suppress(ConnectionError):
        for _ in range(most if request.version == HttpVersion11 else 0):
            await asyncio.sleep(EVERY_S)
            await request.writer.write(b"HTTP/1.1 %b\r\n\r\n" % status)
