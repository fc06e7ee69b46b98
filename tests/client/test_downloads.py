"""What following the roster costs a client."""

import asyncio
import gzip
import tracemalloc
from unittest import mock

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.client import mirror
from blindpair.net import http
from blindpair.net.calls import Caller
from blindpair.protocol.config import Role
from blindpair.protocol.patches import PATCH_PATH
from blindpair.protocol.roster import CERTIFICATE_PATH, MAX_ROSTER_BYTES, MIRROR_PATH
from blindpair.relay.service import Relay
from tests.support.federation import Federation
from tests.support.front import Front
from tests.support.web import PATIENCE_S, exchange, raw_reply, recorder


class TwoRelays:
    def __init__(self) -> None:
        self.front = Front(Caller())
        self.front.name_relays("https://a.test", "https://b.test")
        self.mirror = mirror.Mirror(self.front.federation.config, mock.Mock(get=self._get))
        self.downloads, self.confirms = 0, True

    async def _get(self, url: str, **_: object) -> bytes:
        await asyncio.sleep(0)
        signed = self.front.signed()
        if url.endswith(MIRROR_PATH):
            self.downloads += 1
            return encode(signed)
        other = replace(signed.certificate.version, listing_digest=bytes(32))
        return encode(
            signed.certificate if self.confirms else replace(signed.certificate, version=other)
        )


@pytest.fixture
def relays(monkeypatch: pytest.MonkeyPatch) -> TwoRelays:
    monkeypatch.setattr(mirror, "_LEAST_GAP_S", 0)
    monkeypatch.setattr(mirror, "_LEAST_PERIOD_S", 15)
    monkeypatch.setattr(mirror, "_HEAD_START_S", PATIENCE_S)
    return TwoRelays()


async def test_each_listing_comes_once_and_a_second_relay_confirms_it(relays: TwoRelays) -> None:
    for epoch in (1, 1, 2, 2, 3):
        relays.front.epoch = epoch
        assert (await relays.mirror.refresh(with_model=False)).epoch == relays.downloads
        assert relays.mirror.is_confirmed
    assert relays.downloads == 3


async def test_a_certificate_of_another_listing_confirms_nothing(relays: TwoRelays) -> None:
    relays.confirms = False
    await relays.mirror.refresh(with_model=False)
    assert not relays.mirror.is_confirmed


async def test_a_relay_that_is_behind_costs_no_download(relays: TwoRelays) -> None:
    for epoch in (2, 1):
        relays.front.epoch = epoch
        await relays.mirror.refresh(with_model=False)
    assert (relays.mirror.roster.epoch, relays.downloads) == (2, 1)


async def test_a_relay_compresses_the_roster_for_those_who_ask() -> None:
    roster = Federation().populate(100).roster()
    async with (
        Caller() as caller,
        http.serve("127.0.0.1", 0, Relay(caller, lambda: roster).routes()) as port,
    ):
        _, head = await exchange(port, b"GET /roster HTTP/1.1\r\nAccept-Encoding: gzip\r\n\r\n")
        assert "content-encoding: gzip" in head
        url = f"http://127.0.0.1:{port}{MIRROR_PATH}"
        for asks in (True, False):
            got = await caller.get(url, timeout_s=PATIENCE_S, max_bytes=MAX_ROSTER_BYTES, gzip=asks)
            assert got == encode(roster.signed)


@pytest.mark.parametrize(("epochs", "is_whole"), [(1, False), (2, True)])
async def test_the_next_roster_comes_as_a_patch_and_a_later_one_whole(
    epochs: int, is_whole: bool
) -> None:
    """Either way, no request names the listing that the client holds."""
    federation = Federation().populate(20)
    kept = [federation.roster(1)]
    async with Caller() as caller:
        relay = Relay(caller, lambda: kept[-1], kept=lambda: kept)
        async with http.serve("127.0.0.1", 0, relay.routes()) as port:
            follower, url = mirror.Mirror(federation.config, caller), f"http://127.0.0.1:{port}"
            assert await follower._fetch_from(url) == 1
            for epoch in range(2, 2 + epochs):
                federation.add(Role.VOLUNTEER, f"newcomers/v{epoch}")
                kept.append(federation.roster(epoch))
            with mock.patch.object(caller, "get", wraps=caller.get) as get:
                await follower._fetch_from(url)
    assert follower.roster.signed == kept[-1].signed
    paths = [call.args[0].removeprefix(url) for call in get.call_args_list]
    assert paths == [CERTIFICATE_PATH, PATCH_PATH, *[MIRROR_PATH] * is_whole]


@pytest.mark.parametrize("kind", ["a bomb", "cut short", "not gzip"])
async def test_a_bad_compressed_reply_is_refused_in_little_memory(kind: str) -> None:
    bomb = gzip.compress(bytes(2**26))
    body = {"a bomb": bomb, "cut short": bomb[:100], "not gzip": b"x" * 100}[kind]
    reply = raw_reply(200, body, "Content-Encoding: gzip")
    async with recorder(reply) as (port, _), Caller() as caller:
        url = f"http://127.0.0.1:{port}"
        tracemalloc.start()
        try:
            with pytest.raises(Unavailable, match=r"too large|malformed"):
                await caller.get(url, timeout_s=PATIENCE_S, max_bytes=2**20, gzip=True)
            assert tracemalloc.get_traced_memory()[1] < 2**23
        finally:
            tracemalloc.stop()
