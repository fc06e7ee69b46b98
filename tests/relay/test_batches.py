"""A busy relay before a real server."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from typing import NoReturn
from unittest.mock import patch

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError, PeerFault, Unavailable
from blindpair.base.signing import Signer
from blindpair.gateway import messages
from blindpair.gateway.server import REPLY_AFTER_S, Server
from blindpair.net import http
from blindpair.net.calls import Caller
from blindpair.protocol import ohttp, polls
from blindpair.protocol.config import Role, Rules
from blindpair.protocol.polls import Fetch, Poll, Reply, SignedPoll, Stream
from blindpair.relay.service import BATCHES_FROM_IN_FLIGHT, PollBatcher, Relay
from tests.support.federation import Federation
from tests.support.web import PATIENCE_S, raw_reply, recorder

RULES, NAME, KEY = Rules("tiny", bytes(32)), b"g" * 32, ohttp.GatewayKey(b"k" * 32)
ALONE = BATCHES_FROM_IN_FLIGHT - 1


def numbered(number: int) -> Reply:
    return Reply(Stream(bytes(32), number, (b"", b"")))


def numbering_server() -> Server:
    """Its core answers each poll with the index that it fetches."""

    def tell(message: messages.ToCore) -> None:
        assert isinstance(message, messages.Polled)
        assert message.poll.fetch
        server.obey(messages.Answer(message.number, encode(numbered(message.poll.fetch.index))))

    server = Server(RULES, NAME, KEY, tell)
    return server


def sealed(number: int | None) -> tuple[bytes, ohttp.Exchange]:
    fetch = Poll(Fetch(bytes(32), number or 0))
    poll = SignedPoll.signed(Signer.generate(), NAME, fetch) if number else None
    return ohttp.seal_request(KEY.config, polls.pack_poll(RULES, poll))


async def relay_all(port: int, bodies: list[bytes]) -> list[http.Reply]:
    federation = Federation()
    gateway = federation.add(Role.GATEWAY, "gate", url=f"http://127.0.0.1:{port}").key
    roster, path = federation.roster(), ohttp.relay_path(gateway)
    async with Caller() as caller:
        route, *_ = (relay := Relay(caller, lambda: roster)).routes()
        calls = (http.answer(route, http.Request(path, body, "")) for body in bodies)
        replies = await asyncio.gather(*calls)
    assert not relay._batcher
    return replies


@contextlib.asynccontextmanager
async def served() -> AsyncIterator[int]:
    async with http.serve("127.0.0.1", 0, numbering_server().routes()) as port:
        yield port


async def test_each_client_gets_its_own_reply_whatever_its_neighbours_send() -> None:
    numbers = [None if at % 3 == 0 else at for at in range(100)]
    bodies, exchanges = map(list, zip(*map(sealed, numbers), strict=True))
    bodies[40], bodies[41] = bytes(RULES.poll_request_bytes), bodies[41][:-1]
    async with served() as port:
        replies = await relay_all(port, bodies)
    for at, (number, exchange, reply) in enumerate(zip(numbers, exchanges, replies, strict=True)):
        assert reply.status == (400 if at in (40, 41) else 200)
        if reply.status == 200:
            expected = numbered(number) if number else None
            assert polls.unpack_reply(exchange.open_response(reply.body)) == expected


@pytest.mark.parametrize("replies", [0, 1, 4])
async def test_a_batch_is_only_ciphertext_and_needs_a_reply_for_each_poll(replies: int) -> None:
    bodies = [sealed(None)[0] for _ in range(ALONE + 3)]
    reply = raw_reply(200, b"r" * RULES.poll_response_bytes * replies)
    async with recorder(reply) as (port, seen):
        statuses = [each.status for each in await relay_all(port, bodies)]
    assert statuses == ALONE * [200] + 3 * [502]
    (batch,) = (each for each in seen if each.startswith(f"POST {polls.BATCH_PATH} ".encode()))
    head, _, body = batch.partition(b"\r\n\r\n")
    assert body == b"".join(bodies[ALONE:])
    names = [line.partition(b":")[0] for line in head.splitlines()[1:]]
    assert names == [b"Host", b"Content-Type", b"Content-Length"]


@pytest.mark.parametrize(("asked", "told"), [("1", None), ("3", "3"), ("999", "6"), ("mark", None)])
async def test_a_gateway_may_slow_a_whole_batch_down_and_tell_its_clients_nothing_else(
    asked: str, told: str | None
) -> None:
    reply = raw_reply(200, b"r" * RULES.poll_response_bytes * 3, f"Retry-After: {asked}")
    async with recorder(reply) as (port, _):
        replies = await relay_all(port, [sealed(None)[0] for _ in range(ALONE + 3)])
    assert [each.headers.get("Retry-After") for each in replies] == ALONE * [None] + 3 * [told]


@pytest.mark.parametrize("number", [None, 1])
async def test_a_batch_waits_as_a_poll_does_and_fails_unread_without_a_core(
    number: int | None,
) -> None:
    server, loop = numbering_server(), asyncio.get_running_loop()
    request, started_s = http.Request(polls.BATCH_PATH, 2 * sealed(number)[0], ""), loop.time()
    assert len((await server._serve_batch(request)).body) == 2 * RULES.poll_response_bytes
    assert loop.time() - started_s > 0.99 * REPLY_AFTER_S
    assert not server._replies
    server.pulse._count(100)
    with pytest.raises(Unavailable):
        await server._serve_batch(request)


@pytest.mark.parametrize("number", [None, 1])
async def test_copies_of_a_poll_are_not_read_so_their_cost_shows_a_relay_nothing(
    number: int | None,
) -> None:
    server, (body, exchange) = numbering_server(), sealed(number)
    with patch.object(polls, "unpack_poll", wraps=polls.unpack_poll) as read:
        await server._serve_batch(http.Request(polls.BATCH_PATH, polls.MAX_BATCHED * body, ""))
        reply = await server._serve_poll(http.Request(ohttp.GATEWAY_PATH, body, ""))
    assert read.call_count == 1
    assert polls.unpack_reply(exchange.open_response(reply.body)) is None


@pytest.mark.parametrize("count", [0, 1.5, polls.MAX_BATCHED + 1])
async def test_a_batch_of_another_size_is_refused(count: float) -> None:
    body = bytes(int(count * RULES.poll_request_bytes))
    with pytest.raises(PeerFault):
        polls.split_batch(body, RULES.poll_request_bytes)
    async with served() as port, Caller() as caller:
        url = f"http://127.0.0.1:{port}{polls.BATCH_PATH}"
        with pytest.raises(BlindpairError):
            await caller.post(url, polls.BATCH_TYPE, body, timeout_s=PATIENCE_S, max_bytes=2**20)


async def test_a_batch_under_way_takes_no_more_and_outlasts_a_client_that_left() -> None:
    posted, answers = asyncio.Queue[list[bytes]](), asyncio.Event()

    async def post(batch: list[bytes]) -> list[bytes]:
        posted.put_nowait(sent := list(batch))
        await answers.wait()
        return [poll.upper() for poll in sent]

    batcher = PollBatcher(post)
    async with asyncio.timeout(PATIENCE_S):
        leaves, stays = batcher.send(b"a"), batcher.send(b"b")
        assert await posted.get() == [b"a", b"b"]
        late = batcher.send(b"c")
        leaves.cancel()
        answers.set()
        assert (await stays, await late) == (b"B", b"C")


async def test_a_roster_that_expires_while_a_batch_gathers_fails_it_without_a_traceback() -> None:
    def expired() -> NoReturn:
        raise Unavailable("the roster has expired")

    async with Caller() as caller:
        assert await Relay(caller, expired)._post_batch("http://127.0.0.1:1", [b"poll"]) == []
