"""An Oblivious HTTP relay. It passes on the ciphertext and nothing else, and records nothing.

It builds every response itself. A browser acts on statuses and headers, so a gateway that could
choose them could have the asker's browser call it directly.
"""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable
from dataclasses import replace
from functools import lru_cache, partial
from http import HTTPStatus
from typing import Generic, TypeVar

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


P = TypeVar("P")
R = TypeVar("R")


class PollBatcher(Generic[P, R]):
    """`post` gives a reply for each poll."""

    def __init__(self, post: Callable[[list[P]], Awaitable[list[R]]]) -> None:
        self._post, self._loop = post, asyncio.get_running_loop()
        self._open: dict[asyncio.Future[R], P] = {}
        self._under_way: set[asyncio.Task[None]] = set()

    def send(self, poll: P) -> asyncio.Future[R]:
        if not 0 < len(self._open) < polls.MAX_BATCHED:
            self._open = {}
            task = asyncio.create_task(self._dispatch(self._open))
            self._under_way.add(task)
            task.add_done_callback(self._under_way.discard)
        self._open[caller := self._loop.create_future()] = poll
        return caller

    async def _dispatch(self, batch: dict[asyncio.Future[R], P]) -> None:
        await asyncio.sleep(EVERY_S - self._loop.time() % EVERY_S)
        if self._open is batch:
            self._open = {}
        try:
            for caller, reply in zip(batch, await self._post(list(batch.values())), strict=True):
                if not caller.done():
                    caller.set_result(reply)
        finally:
            for caller in batch:
                caller.cancel()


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
_UNREAD = Reply.error(HTTPStatus.BAD_REQUEST, "the gateway could not read the request")
_NO_ANSWER = Reply.error(HTTPStatus.BAD_GATEWAY, "the gateway did not answer")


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
        self._in_flight: dict[bytes, int] = {}  # by key
        self._batcher: dict[tuple[bytes, str], PollBatcher[Request, Reply]] = {}  # while in use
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

    def _relay(self, request: Request) -> Awaitable[Reply]:
        gateway = _named_gateway(self._roster(), request.path)
        return self._forward(gateway, request) if gateway else _no_such_gateway()

    def _forward(self, gateway: Machine, request: Request) -> Awaitable[Reply]:
        """It is no coroutine, so that a poll in a batch needs no task."""
        url, in_flight = gateway.url, self._in_flight.get(gateway.key, 0)
        is_curbed = url in self._curbs and self._is_curbed(url, request.crowd)
        if is_curbed or in_flight >= self._in_flight_max:
            raise Refused("the gateway is not keeping up", _BUSY_RETRY_S)
        self._in_flight[gateway.key] = in_flight + 1
        is_poll = len(request.body) == self._roster().config.rules.poll_request_bytes
        if not is_poll or in_flight + 1 < BATCHES_FROM_IN_FLIGHT:
            return self._forward_alone(gateway, request)
        if (place := (gateway.key, url)) not in self._batcher:
            self._batcher[place] = PollBatcher(partial(self._forward_batch, gateway))
        return self._batcher[place].send(request)

    def _land(self, gateway: Machine, count: int) -> None:
        self._in_flight[gateway.key] -= count
        if not self._in_flight[gateway.key]:
            self._batcher.pop((gateway.key, gateway.url), None)

    def _overloaded(self, url: str, crowd: int) -> Reply:
        is_due = time.monotonic() - self._curbed_at_s.get(url, -math.inf) >= _HALVED_EVERY_S
        if is_due and crowd > CURBED_ABOVE:
            self._curbs[url], self._curbed_at_s[url] = crowd // 2, time.monotonic()
        return Reply.error(HTTPStatus.BAD_GATEWAY, "the gateway is overloaded")

    def _is_curbed(self, url: str, crowd: int) -> bool:
        doublings = (time.monotonic() - self._curbed_at_s[url]) / _DOUBLED_EVERY_S
        return crowd * math.exp2(-doublings) > self._curbs[url]

    async def _forward_batch(self, gateway: Machine, requests: list[Request]) -> list[Reply]:
        try:
            responses = await self._post_batch(gateway.url, [each.body for each in requests])
        finally:
            self._land(gateway, len(requests))
        if not responses:
            return [_NO_ANSWER] * len(requests)
        if not responses[0]:
            return [self._overloaded(gateway.url, each.crowd) for each in requests]
        unread = polls.unread(len(responses[0]))
        pace_s = self._caller.paces_s.get(gateway.url + polls.BATCH_PATH, 0)  # for all alike
        hint = Reply(b"", "").paced(pace_s).headers
        kind, status = ohttp.RESPONSE_TYPE, HTTPStatus.OK
        return [_UNREAD if it == unread else Reply(it, kind, status, hint) for it in responses]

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

    async def _forward_alone(self, gateway: Machine, request: Request) -> Reply:
        try:
            response = await self._caller.post(
                gateway.url + ohttp.GATEWAY_PATH,
                ohttp.REQUEST_TYPE,
                request.body,
                timeout_s=_GATEWAY_TIMEOUT_S,
                max_bytes=MESSAGE_MAX_BYTES,
            )
        except Rejected as error:
            is_too_large = error.status == HTTPStatus.REQUEST_ENTITY_TOO_LARGE
            return replace(_UNREAD, status=error.status) if is_too_large else _UNREAD
        except Refused:
            return self._overloaded(gateway.url, request.crowd)
        except Unavailable:
            return _NO_ANSWER
        finally:
            self._land(gateway, 1)
        return Reply(response, ohttp.RESPONSE_TYPE)


@lru_cache(maxsize=4)
def _encoded(message: Message) -> bytes:
    """One copy for all callers, however slowly they read it."""
    return encode(message)


async def _no_such_gateway() -> Reply:
    return Reply.error(HTTPStatus.NOT_FOUND, "the roster has no such gateway")


def _named_gateway(roster: Roster, path: str) -> Machine | None:
    """One that the registries have lost touch with may still be streaming answers, so it counts."""
    try:
        machine = roster.machine(bytes.fromhex(path.removeprefix(ohttp.RELAY_PREFIX)))
    except ValueError:
        return None
    if machine is None or machine.role is not Role.GATEWAY:
        return None
    return None if roster.removals.get(machine.key) is Removal.EVICTED else machine
