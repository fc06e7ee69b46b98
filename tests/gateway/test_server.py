"""A server, before a core that is prompt, late or gone."""

import asyncio
from collections.abc import Callable
from unittest import mock

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.base.signing import Signer
from blindpair.gateway import messages
from blindpair.gateway.pulse import FEW_NEWCOMERS, PING_S
from blindpair.gateway.server import REPLY_AFTER_S, Server
from blindpair.net import http
from blindpair.net.member import background
from blindpair.protocol import ohttp, polls
from blindpair.protocol.assignment import draw_committee
from blindpair.protocol.config import Rules
from blindpair.protocol.dispatch import AdvertisedCapacity
from blindpair.protocol.polls import (
    Acceptance,
    Ask,
    Fetch,
    GatewayStatus,
    Offer,
    Poll,
    Reason,
    Refusal,
    Reply,
    SignedPoll,
)
from tests.support.rehearsal import Rehearsal
from tests.support.waiting import eventually

RULES, NAME, KEY = Rules("tiny", bytes(32)), b"g" * 32, ohttp.GatewayKey(b"k" * 32)
SIGNED = SignedPoll.signed(Signer.generate(), NAME, Poll(Fetch(bytes(32), 0)))
FOR_ANOTHER = SignedPoll.signed(Signer.generate(), b"h" * 32, Poll(Fetch(bytes(32), 0)))
REPLY = Reply(None, Offer((bytes(8),) * 4, bytes(8)))


class Counter:
    def __init__(self) -> None:
        self.told: list[messages.ToCore] = []
        self.server = Server(RULES, NAME, KEY, self.told.append)

    def answer_all(self) -> None:
        while self.told:
            if isinstance(message := self.told.pop(), messages.Polled):
                self.server.obey(messages.Answer(message.number, encode(REPLY)))
            else:
                self.server.obey(messages.Pong(GatewayStatus(48)))

    async def poll(
        self, poll: SignedPoll | None, meanwhile: Callable[[], None] = lambda: None
    ) -> bytes:
        body, exchange = ohttp.seal_request(KEY.config, polls.pack_poll(RULES, poll))
        loop = asyncio.get_running_loop()
        started_s = loop.time()
        loop.call_soon(meanwhile)
        reply = await self.server.routes()[0].handler(http.Request(ohttp.GATEWAY_PATH, body, ""))
        assert loop.time() - started_s > 0.99 * REPLY_AFTER_S
        assert len(reply.body) == RULES.poll_response_bytes
        return exchange.open_response(reply.body)


async def test_the_core_hears_only_of_polls_that_are_signed_for_it() -> None:
    counter = Counter()
    assert polls.unpack_reply(await counter.poll(None)) is None
    assert polls.unpack_reply(await counter.poll(FOR_ANOTHER)) == Reply(
        None, Refusal(Reason.MALFORMED)
    )
    assert not counter.told
    assert polls.unpack_reply(await counter.poll(SIGNED, counter.answer_all)) == REPLY


async def test_a_reply_does_not_wait_for_a_late_core() -> None:
    counter = Counter()
    assert await counter.poll(SIGNED) == await counter.poll(None)
    counter.answer_all()
    assert not counter.server._replies


async def test_without_a_core_all_polls_fail_alike_until_it_is_back() -> None:
    counter = Counter()
    async with background(counter.server.pulse.keep_pinging()):
        await eventually(lambda: len(counter.told) > 1 / PING_S)
        for poll in (None, SIGNED, FOR_ANOTHER):
            with pytest.raises(Unavailable):
                await counter.poll(poll)
        assert all(isinstance(message, messages.Ping) for message in counter.told)
        counter.answer_all()
        assert polls.unpack_status(await counter.poll(None)) == GatewayStatus(48)


async def test_a_core_that_works_off_a_rush_keeps_its_clients_for_a_while_but_is_full() -> None:
    """R-5."""
    counter = Counter()

    async def fall_behind(pings: int) -> None:
        async def hear_of_it(_: float) -> None:
            counter.server.obey(messages.Behind())
            if len(counter.told) >= pings:
                raise TimeoutError

        with mock.patch("asyncio.sleep", hear_of_it), pytest.raises(TimeoutError):
            await counter.server.pulse.keep_pinging()

    for pings, is_full in ((1, False), (12, True)):
        await fall_behind(pings)
        assert polls.unpack_status(await counter.poll(None)).is_full == is_full
    await fall_behind(24)
    with pytest.raises(Unavailable):
        await counter.poll(None)


@pytest.mark.parametrize(("share", "is_full"), [(0.8, False), (0.95, True)])
async def test_a_server_with_no_time_of_its_own_is_full(share: float, is_full: bool) -> None:
    counter, clock = Counter(), mock.Mock()
    clock.monotonic.side_effect = range(20)
    with (
        mock.patch("blindpair.gateway.pulse.time", clock),
        mock.patch("blindpair.gateway.pulse.busy_s", side_effect=[share * at for at in range(20)]),
        mock.patch("asyncio.sleep", side_effect=[*[None] * 19, TimeoutError]),
        pytest.raises(TimeoutError),
    ):
        await counter.server.pulse.keep_pinging()
    counter.answer_all()
    assert polls.unpack_status(await counter.poll(None)).is_full == is_full


@pytest.mark.parametrize(("late", "is_refused"), [("yy", False), ("yyy", True), ("yyyn", False)])
async def test_a_core_that_stays_late_is_spared_a_crowd_of_newcomers_and_nobody_else(
    late: str, is_refused: bool
) -> None:
    """J-30."""
    counter, holder = Counter(), Signer.generate()
    for each in late:
        counter.server.pulse._count(+1)
        for message in [messages.Behind()] * (each == "y") + [messages.Pong(GatewayStatus())]:
            counter.server.obey(message)
    ask = Ask(1, 0, draw_committee(Rehearsal().roster, bytes(32)), 300, 88, 0, 608)
    accepted = replace(ask, acceptance=Acceptance.signed(holder, holder.public))
    others = [
        Poll(step=replace(ask, number=1)),
        Poll(step=accepted),
        Poll(Fetch(bytes(32), 0), ask),
    ]
    others = [*[Poll(step=ask)] * FEW_NEWCOMERS, *others]
    signed = (SignedPoll.signed(holder, NAME, it) for it in (*others, Poll(step=ask)))
    *_, last = await asyncio.gather(*map(counter.poll, signed))
    assert [it.poll for it in counter.told if isinstance(it, messages.Polled)] == [
        *others,
        *[Poll(step=ask)] * (not is_refused),
    ]
    reply = polls.unpack_reply(last)
    assert bool(reply and reply.is_busy) == polls.unpack_status(last).is_full == is_refused


@pytest.mark.parametrize("frames", [0, 2])
async def test_a_volunteer_that_hangs_up_at_once_does_not_replace_its_own_link(frames: int) -> None:
    """It meant to call the gateway that had this address before a disk was lost."""
    counter, advert = Counter(), encode(AdvertisedCapacity(bytes(8), 1, 1))
    receive = mock.AsyncMock(side_effect=[*[advert] * frames, Unavailable("it has hung up")])
    link = mock.Mock(peer=b"v" * 32, receive=receive)
    asyncio.get_running_loop().call_soon(counter.server.obey, messages.Admit(0))
    with pytest.raises(Unavailable):
        await counter.server.visits.serve(link)
    assert counter.told.count(messages.Linked(0, link.peer)) == min(frames, 1)
