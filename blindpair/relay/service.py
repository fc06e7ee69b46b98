"""An Oblivious HTTP relay. It passes on the ciphertext and nothing else, and records nothing.

It builds every response itself. A browser acts on statuses and headers, so a gateway that could
choose them could have the asker's browser call it directly.
"""

import asyncio
import math
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from functools import lru_cache, partial
from http import HTTPStatus

from blindpair.base.codec import Message, encode
from blindpair.base.errors import BlindpairError, Refused, Unavailable
from blindpair.net.calls import Caller, Rejected
from blindpair.net.http import Reply, Request, Route
from blindpair.protocol import ohttp, polls
from blindpair.protocol.config import Role
from blindpair.protocol.patches import PATCH_PATH, last_step, make_patch
from blindpair.protocol.roster import (
    CERTIFICATE_PATH,
    MIRROR_PATH,
    MODEL_PREFIX,
    Machine,
    Removal,
    Roster,
)

# Gathers the polls for one gateway into batches. Only their times of arrival decide how.

EVERY_S = 0.05
"""Batches leave at multiples of this. It divides a poll's period, so that a client's polls are
all held up alike, and a gateway can still tell when the next will come."""


@dataclass(repr=False)
class _Batch:
    polls: list[bytes] = field(default_factory=list)
    callers: list[asyncio.Future[bytes | None]] = field(default_factory=list)


class PollBatcher:
    """`post` gives a reply for each poll, or none at all."""

    def __init__(self, post: Callable[[list[bytes]], Awaitable[list[bytes]]]) -> None:
        self._post = post
        self._open: _Batch | None = None
        self._under_way: set[asyncio.Task[None]] = set()

    def send(self, poll: bytes) -> asyncio.Future[bytes | None]:
        """Its reply, unless the gateway failed."""
        if self._open is None or len(self._open.polls) == polls.MAX_BATCHED:
            self._open = _Batch()
            task = asyncio.create_task(self._dispatch(self._open))
            self._under_way.add(task)
            task.add_done_callback(self._under_way.discard)
        self._open.polls.append(poll)
        self._open.callers.append(asyncio.get_running_loop().create_future())
        return self._open.callers[-1]

    async def _dispatch(self, batch: _Batch) -> None:
        await asyncio.sleep(EVERY_S - asyncio.get_running_loop().time() % EVERY_S)
        if self._open is batch:
            self._open = None
        replies: list[bytes] = []
        try:
            replies = await self._post(batch.polls)
        finally:
            for at, caller in enumerate(batch.callers):
                if not caller.done():
                    caller.set_result(replies[at] if replies else None)


MESSAGE_MAX_BYTES = 16 * 1024
# For each gateway, so that a frozen one cannot use up what the others need.
IN_FLIGHT_MAX = 8192
BATCHES_FROM_IN_FLIGHT = 16  # about 100 polls a second; with fewer, most batches would hold one
_GATEWAY_TIMEOUT_S = 5.0
_BUSY_RETRY_S = 1.0
# An overloaded gateway refuses whole batches, and cannot tell whose polls are the flood. We can. So
# an address with over this many polls under way there may then have only half as many.
CURBED_ABOVE = 128
# Refusals come at once, so each finds fewer polls under way. One stall must not halve many times.
_HALVED_EVERY_S = 0.5
_DOUBLED_EVERY_S = 4.0  # By degrees, so that a flood does not return all at once.
_BYTES = "application/octet-stream"
_UNREAD = "the gateway could not read the request"
_NO_ANSWER = Reply.error(HTTPStatus.BAD_GATEWAY, "the gateway did not answer")
_OVERLOADED = Reply.error(HTTPStatus.BAD_GATEWAY, "the gateway is overloaded")


class Relay:
    def __init__(
        self,
        caller: Caller,
        roster: Callable[[], Roster],
        in_flight_max: int = IN_FLIGHT_MAX,
        kept: Callable[[], list[Roster]] = list,
    ) -> None:
        """`kept` gives the last few rosters, oldest first."""
        self._caller = caller
        self._roster, self._kept = roster, kept
        self._in_flight_max = in_flight_max
        self._in_flight: Counter[bytes] = Counter()
        self._batcher: dict[str, PollBatcher] = {}  # by URL, while any poll is in flight there
        self._curbs: dict[str, int] = {}  # by URL: the polls that an address may have under way
        self._curbed_at_s: dict[str, float] = {}
        self.models: dict[bytes, bytes] = {}  # the files that clients replay, by SHA-256

    def routes(self) -> list[Route]:
        path = ohttp.RELAY_PREFIX + "*"
        return [
            Route("POST", path, self._relay, ohttp.REQUEST_TYPE, MESSAGE_MAX_BYTES, is_paced=True),
            Route("GET", MIRROR_PATH, self._mirror),
            Route("GET", PATCH_PATH, self._patch),
            Route("GET", CERTIFICATE_PATH, self._certificate),
            Route("GET", MODEL_PREFIX + "*", self._model),
        ]

    async def _mirror(self, request: Request) -> Reply:
        """A download shows that a client is online, which only a relay is meant to know."""
        return Reply(_encoded(self._roster().signed), _BYTES).compressed_for(request)

    async def _patch(self, request: Request) -> Reply:
        if not (step := last_step(self._kept())):
            return Reply.error(HTTPStatus.NOT_FOUND, "there is no patch to this listing")
        return Reply(make_patch(*step), _BYTES).compressed_for(request)

    async def _certificate(self, _: Request) -> Reply:
        return Reply(_encoded(self._roster().signed.certificate), _BYTES)

    async def _model(self, request: Request) -> Reply:
        name = request.path.removeprefix(MODEL_PREFIX)
        if file := next((it for digest, it in self.models.items() if digest.hex() == name), None):
            return Reply(file, _BYTES).compressed_for(request)
        rules = self._roster().config.rules
        if rules.is_fetched and name == rules.model_digest.hex():
            raise Unavailable("this relay has yet to fetch the model")
        return Reply.error(HTTPStatus.NOT_FOUND, "no client replays such a model")

    async def _relay(self, request: Request) -> Reply:
        gateway = _named_gateway(self._roster(), request.path)
        if gateway is None:
            return Reply.error(HTTPStatus.NOT_FOUND, "the roster has no such gateway")
        is_curbed = gateway.url in self._curbs and self._is_curbed(gateway.url, request.crowd)
        if is_curbed or self._in_flight[gateway.key] >= self._in_flight_max:
            raise Refused("the gateway is not keeping up", _BUSY_RETRY_S)
        self._in_flight[gateway.key] += 1
        try:
            reply = await self._forward(gateway, request.body)
        finally:
            self._in_flight[gateway.key] -= 1
            if not self._in_flight[gateway.key]:
                self._batcher.pop(gateway.url, None)
        if reply is _OVERLOADED and request.crowd > CURBED_ABOVE:
            self._curb(gateway.url, request.crowd // 2)
        return reply

    def _curb(self, url: str, most: int) -> None:
        if time.monotonic() - self._curbed_at_s.get(url, -math.inf) >= _HALVED_EVERY_S:
            self._curbs[url], self._curbed_at_s[url] = most, time.monotonic()

    def _is_curbed(self, url: str, crowd: int) -> bool:
        doublings = (time.monotonic() - self._curbed_at_s[url]) / _DOUBLED_EVERY_S
        return crowd * math.exp2(-doublings) > self._curbs[url]

    async def _forward(self, gateway: Machine, sealed: bytes) -> Reply:
        is_busy = self._in_flight[gateway.key] >= BATCHES_FROM_IN_FLIGHT
        if is_busy and len(sealed) == self._roster().config.rules.poll_request_bytes:
            return await self._forward_in_batch(gateway.url, sealed)
        return await self._forward_alone(gateway, sealed)

    async def _forward_in_batch(self, url: str, sealed: bytes) -> Reply:
        if url not in self._batcher:
            self._batcher[url] = PollBatcher(partial(self._post_batch, url))
        response = await self._batcher[url].send(sealed)
        if response is None:
            return _NO_ANSWER
        if not response:
            return _OVERLOADED
        if response == polls.unread(len(response)):
            return Reply.error(HTTPStatus.BAD_REQUEST, _UNREAD)
        pace_s = self._caller.paces_s.get(url + polls.BATCH_PATH, 0)  # for all of the batch alike
        return Reply(response, ohttp.RESPONSE_TYPE).paced(pace_s)

    async def _post_batch(self, url: str, sealed: list[bytes]) -> list[bytes]:
        """It runs in a task that nobody awaits, and the roster may have expired since they came.

        If the gateway refuses the batch, each poll's reply is empty.
        """
        try:
            size = self._roster().config.rules.poll_response_bytes
            batch = await self._caller.post(
                url + polls.BATCH_PATH,
                polls.BATCH_TYPE,
                b"".join(sealed),
                timeout_s=_GATEWAY_TIMEOUT_S,
                max_bytes=len(sealed) * size,
            )
            replies = polls.split_batch(batch, size)
        except Refused:
            return [b""] * len(sealed)
        except BlindpairError:
            return []
        return replies if len(replies) == len(sealed) else []

    async def _forward_alone(self, gateway: Machine, sealed: bytes) -> Reply:
        try:
            response = await self._caller.post(
                gateway.url + ohttp.GATEWAY_PATH,
                ohttp.REQUEST_TYPE,
                sealed,
                timeout_s=_GATEWAY_TIMEOUT_S,
                max_bytes=MESSAGE_MAX_BYTES,
            )
        except Rejected as error:
            is_too_large = error.status == HTTPStatus.REQUEST_ENTITY_TOO_LARGE
            return Reply.error(error.status if is_too_large else HTTPStatus.BAD_REQUEST, _UNREAD)
        except Refused:
            return _OVERLOADED
        except Unavailable:
            return _NO_ANSWER
        return Reply(response, ohttp.RESPONSE_TYPE)


@lru_cache(maxsize=4)
def _encoded(message: Message) -> bytes:
    """One copy for all callers, however slowly they read it."""
    return encode(message)


def _named_gateway(roster: Roster, path: str) -> Machine | None:
    """One that the registries have lost touch with may still be streaming answers, so it counts."""
    try:
        machine = roster.machine(bytes.fromhex(path.removeprefix(ohttp.RELAY_PREFIX)))
    except ValueError:
        return None
    if machine is None or machine.role is not Role.GATEWAY:
        return None
    return None if roster.removals.get(machine.key) is Removal.EVICTED else machine
