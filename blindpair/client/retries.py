"""Which requests to `serve` repeat one that is still open. OpenAI's libraries number their tries.

Without a seed, two like requests are two samples. But a program may give up on a connection
without closing it, as behind a proxy, and its next try must not pay again.
"""

import contextlib
from collections.abc import Iterator

from aiohttp import web

from blindpair.net import clock

_HEADER = "X-Stainless-Retry-Count"
_FOLLOWS_WITHIN_S = 90.0  # Those libraries wait for a minute at most.


class Retries:
    """The next try at a request that has failed must not take the answer of another sample."""

    def __init__(self) -> None:
        self._expected: list[tuple[object, float]] = []  # such next tries, and until when

    @contextlib.contextmanager
    def of(self, request: web.BaseRequest) -> Iterator[int]:
        """Around its handling. Yields its `Order.retries`."""
        said = request.headers.get(_HEADER, "")
        if not (said.isascii() and said.isdigit() and len(said) < 10):
            yield 0
            return
        # A request may be refused before its body is read, so it is known only by its size.
        like, count = (request.path, request.content_length), int(said)
        self._expected = [it for it in self._expected if it[1] > clock.now_s()]
        if expected := next((it for it in self._expected if it[0] == (like, count)), None):
            self._expected.remove(expected)
        retries = 0 if expected else count
        try:
            yield retries
        except BaseException:
            if not retries:
                self._expected.append(((like, count + 1), clock.now_s() + _FOLLOWS_WITHIN_S))
            raise
