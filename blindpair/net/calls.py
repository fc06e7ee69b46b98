"""Calling HTTP servers that we do not trust, saying as little as we can.

No cookie is kept, no redirect followed, no proxy taken from the environment, and no header sent
that would tell one caller from another. Every reply is bounded in time and in size.
"""

import asyncio
import contextlib
import functools
import re
import ssl
import zlib
from http import HTTPStatus
from typing import Self

import aiohttp
from aiohttp.client_proto import ResponseHandler

from blindpair.base.errors import BadInput, BlindpairError, Refused, Unavailable
from blindpair.net.queueing import LONGEST_PACE_S

# Below a server's idle limit, so that we never send on a connection that it is closing.
_KEEP_ALIVE_S = 20.0
_QUEUED_REPLIES_MAX = 4  # informational replies may come before the real one
_GZIP_FORMAT = 16 + zlib.MAX_WBITS
_REASON_MAX_BYTES = 200
_X509_EXPIRED = 10  # OpenSSL's number for it
_RETRY_AFTER_MAX_S = 3600
# A URL comes from another machine. It may hold no password, and nothing that needs escaping.
_PLAIN_URL = re.compile(r"https?://[-.:\[\]\w]+(/[!-~]*)?", re.ASCII)


class Rejected(BadInput):
    """The server says that the request itself is wrong. It may be lying."""

    def __init__(self, status: int, reason: str) -> None:
        super().__init__(f"{reason} (HTTP {status})")
        self.status = status


class CertificateExpired(Unavailable):
    """By our clock, which may be the one at fault."""


class Caller:
    """A pool of connections. Use it as `async with`.

    Calls raise `Rejected` for a 4xx status, `Refused` for a status with a retry hint, and
    `Unavailable` for anything else that is not a whole, timely 200.
    """

    def __init__(self, source_host: str | None = None, tls: ssl.SSLContext | None = None) -> None:
        self._source = (source_host, 0) if source_host else None
        self._tls = tls
        self._session: aiohttp.ClientSession | None = None
        self.paces_s: dict[str, int] = {}  # by URL: the wait that its last reply asked for, if any

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        if self._session:
            await self._session.close()
            self._session = None

    async def get(self, url: str, *, timeout_s: float, max_bytes: int, gzip: bool = False) -> bytes:
        """With `gzip` the server may compress. `max_bytes` then also bounds what that yields."""
        headers = {"Accept-Encoding": "gzip"} if gzip else {}
        return await self._call("GET", url, headers, None, timeout_s, max_bytes)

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
        if not _PLAIN_URL.fullmatch(url):
            raise Unavailable("the server's address is not an HTTP URL")
        self._session = self._session or self._open()
        if self._session.closed:
            raise Unavailable("we are closing our connections")
        call = self._session.request(method, url, headers=headers, data=body, allow_redirects=False)
        try:
            async with asyncio.timeout(timeout_s), call as response:
                content = await _read(response, max(max_bytes, _REASON_MAX_BYTES))
        except TimeoutError:
            raise Unavailable("the server did not answer in time") from None
        except aiohttp.ClientConnectorCertificateError as error:
            raise _bad_certificate(error) from None
        except (aiohttp.ClientError, aiohttp.http.HttpProcessingError, OSError, ValueError):
            raise Unavailable("the server could not be reached") from None
        finally:
            self.paces_s.pop(url, None)
        if (hint_s := _hint_s(response)) and method == "POST":
            self.paces_s[url] = min(hint_s, LONGEST_PACE_S)
        if response.status != HTTPStatus.OK:
            raise _failure(response, content)
        if "Accept-Encoding" in headers and response.headers.get("Content-Encoding") == "gzip":
            content = _inflate(content, max_bytes)
        if len(content) > max_bytes:
            raise Unavailable("the server's reply is too large")
        return content

    def _open(self) -> aiohttp.ClientSession:
        pool = aiohttp.TCPConnector(
            limit=0, local_addr=self._source, ssl=self._tls or True, keepalive_timeout=_KEEP_ALIVE_S
        )
        pool._factory = functools.partial(_BoundedReplies, pool._loop)  # type: ignore[assignment]
        return aiohttp.ClientSession(
            connector=pool,
            cookie_jar=aiohttp.DummyCookieJar(),
            skip_auto_headers=("Accept", "Accept-Encoding", "User-Agent"),
            auto_decompress=False,
            timeout=aiohttp.ClientTimeout(),
        )


class _BoundedReplies(ResponseHandler):
    """Drops a connection on which replies pile up that nobody asked for.

    aiohttp would queue them without limit, so that a gateway could fill a relay's memory. It has
    no setting for this. `test_calls.py` fails if an upgrade moves these private names.
    """

    def data_received(self, data: bytes) -> None:
        super().data_received(data)
        if len(self._buffer) > _QUEUED_REPLIES_MAX:
            self.abort()


async def _read(response: aiohttp.ClientResponse, max_bytes: int) -> bytes:
    """The body, or one byte more than `max_bytes` of it."""
    try:
        return await response.content.readexactly(max_bytes + 1)
    except asyncio.IncompleteReadError as ended:
        return ended.partial


def _inflate(compressed: bytes, max_bytes: int) -> bytes:
    """The whole, or one byte more than `max_bytes` of it."""
    inflater = zlib.decompressobj(_GZIP_FORMAT)
    with contextlib.suppress(zlib.error):
        content = inflater.decompress(compressed, max_bytes + 1)
        if inflater.eof or len(content) > max_bytes:
            return content
    raise Unavailable("the server's reply is malformed")


def _bad_certificate(error: aiohttp.ClientConnectorCertificateError) -> Unavailable:
    if getattr(error.certificate_error, "verify_code", None) == _X509_EXPIRED:
        return CertificateExpired(
            f"the certificate of {error.host} has expired, if this device has today's date. "
            "Please tell your group: whoever runs that server must renew it"
        )
    return Unavailable("the server could not be reached, since its certificate is not trusted")


def _hint_s(response: aiohttp.ClientResponse) -> int | None:
    hint = response.headers.get("Retry-After", "").strip()
    return int(hint) if hint and re.fullmatch(r"[0-9]{1,9}", hint) else None


def _failure(response: aiohttp.ClientResponse, content: bytes) -> BlindpairError:
    # The server's text may reach a terminal, so it is kept short and free of escapes.
    reason = content[:_REASON_MAX_BYTES].decode("ascii", "ignore")
    if not (response.content_type == "text/plain" and reason and reason.isprintable()):
        reason = "the server declined"
    if (hint_s := _hint_s(response)) is not None:
        return Refused(reason, min(hint_s, _RETRY_AFTER_MAX_S))
    if 400 <= response.status < 500:
        return Rejected(response.status, reason)
    return Unavailable(f"{reason} (HTTP {response.status})")
