"""A front, before a desk that is prompt, late or gone."""

import asyncio
from collections.abc import Callable

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.base.signing import Signer
from blindpair.gateway.front import slips
from blindpair.gateway.front.server import REPLY_AFTER_S, Front
from blindpair.net import http
from blindpair.net.member import background
from blindpair.protocol import beats, ohttp
from blindpair.protocol.beats import Beat, End, Ending, Progress, Word
from blindpair.protocol.charter import Rules
from blindpair.protocol.crowd import Crowd
from tests.support.waiting import eventually

RULES, NAME, KEY = Rules("tiny", bytes(32)), b"g" * 32, ohttp.GatewayKey(b"k" * 32)
SIGNED = Beat.signed(Signer.generate(), NAME, Word(bytes(16), 0, 8))
FOR_ANOTHER = Beat.signed(Signer.generate(), b"h" * 32, Word(bytes(16), 0, 8))


class Counter:
    def __init__(self) -> None:
        self.told: list[slips.ToDesk] = []
        self.front = Front(RULES, NAME, KEY, self.told.append)

    def answer_all(self) -> None:
        while self.told:
            if isinstance(slip := self.told.pop(), slips.Spoke):
                self.front.obey(slips.Answer(slip.beat, encode(Progress(accepted=True))))
            else:
                self.front.obey(slips.Echo(Crowd(48)))

    async def beat(self, beat: Beat | None, meanwhile: Callable[[], None] = lambda: None) -> bytes:
        body, exchange = ohttp.seal_request(KEY.config, beats.pack_beat(RULES, beat))
        loop = asyncio.get_running_loop()
        started_s = loop.time()
        loop.call_soon(meanwhile)
        reply = await self.front.routes()[0].handler(http.Request(ohttp.GATEWAY_PATH, body, ""))
        assert loop.time() - started_s > 0.99 * REPLY_AFTER_S
        assert len(reply.body) == RULES.beat_response_bytes
        return exchange.open_response(reply.body)


async def test_the_desk_hears_only_of_beats_that_are_signed_for_it() -> None:
    counter = Counter()
    assert beats.unpack_reply(await counter.beat(None)) is None
    assert beats.unpack_reply(await counter.beat(FOR_ANOTHER)) == End(Ending.MALFORMED)
    assert not counter.told
    assert beats.unpack_reply(await counter.beat(SIGNED, counter.answer_all)) == Progress(True)


async def test_a_reply_does_not_wait_for_a_late_desk() -> None:
    counter = Counter()
    assert await counter.beat(SIGNED) == await counter.beat(None)
    counter.answer_all()
    assert not counter.front._replies


async def test_without_a_desk_all_beats_fail_alike_until_it_is_back() -> None:
    counter = Counter()
    async with background(counter.front.keep_pulsing()):
        await eventually(lambda: len(counter.told) > 1 / slips.PULSE_S)
        for beat in (None, SIGNED, FOR_ANOTHER):
            with pytest.raises(Unavailable):
                await counter.beat(beat)
        assert all(isinstance(slip, slips.Pulse) for slip in counter.told)
        counter.answer_all()
        assert beats.unpack_crowd(await counter.beat(None)) == Crowd(48)
