import asyncio
import contextlib
import functools
import time
from collections.abc import AsyncIterator
from pathlib import Path
from unittest.mock import Mock

import pytest

from blindpair.base.errors import Refused
from blindpair.model import catalogue
from blindpair.net.calls import Caller, Rejected
from blindpair.net.files import Files
from blindpair.net.http import Request, answer, serve
from blindpair.protocol import ohttp
from blindpair.protocol.config import MOST_REPLAYED_BYTES, Role
from blindpair.protocol.roster import (
    CERTIFICATE_PATH,
    MAX_ROSTER_BYTES,
    MIRROR_PATH,
    MODEL_PREFIX,
    Removal,
    Roster,
    decode_certificate,
    open_roster,
)
from blindpair.relay import node, service
from blindpair.relay.service import CURBED_ABOVE, Relay
from tests.support import relays
from tests.support.federation import Federation
from tests.support.web import PATIENCE_S, exchange, raw_post, raw_reply, recorder


def add_gateway(federation: Federation, port: int) -> bytes:
    return federation.add(Role.GATEWAY, "gate", url=f"http://127.0.0.1:{port}").key


@contextlib.asynccontextmanager
async def relay_for(roster: Roster, in_flight_max: int = 8) -> AsyncIterator[int]:
    async with Caller() as caller:
        routes = Relay(caller, lambda: roster, in_flight_max).routes()
        async with serve("127.0.0.1", 0, routes) as port:
            yield port


async def status_of_poll(port: int, gateway: bytes) -> int:
    return (await exchange(port, raw_post(ohttp.relay_path(gateway), ohttp.REQUEST_TYPE, b"x")))[0]


async def test_only_ciphertext_crosses_and_nothing_is_logged(
    capfd: pytest.CaptureFixture[str],
) -> None:
    federation = Federation()
    async with recorder(relays.MARKING_REPLY) as (gateway_port, seen):
        gateway = add_gateway(federation, gateway_port)
        async with relay_for(federation.roster()) as port:
            await relays.check_bad_requests_stop_here(port, gateway, seen)
            await relays.check_only_ciphertext_crosses(port, gateway, seen)
    assert tuple(capfd.readouterr()) == ("", "")


async def test_the_mirrored_roster_verifies() -> None:
    federation = Federation()
    roster = federation.roster()
    async with relay_for(roster) as port, Caller() as caller:
        get = functools.partial(caller.get, timeout_s=PATIENCE_S, max_bytes=MAX_ROSTER_BYTES)
        whole = await get(f"http://127.0.0.1:{port}{MIRROR_PATH}")
        certificate = await get(f"http://127.0.0.1:{port}{CERTIFICATE_PATH}")
    assert open_roster(federation.config, whole, time.time()).listing == roster.listing
    assert decode_certificate(certificate) == roster.signed.certificate


async def test_only_gateways_that_are_not_evicted_are_reached() -> None:
    federation = Federation()
    async with recorder(relays.MARKING_REPLY) as (gateway_port, seen):
        gone, evicted = (add_gateway(federation, gateway_port) for _ in range(2))
        issuer = federation.add(Role.ISSUER, "front", url=f"http://127.0.0.1:{gateway_port}").key
        signed = federation.sign(
            federation.listing(), {gone: Removal.GONE, evicted: Removal.EVICTED}
        )
        async with relay_for(Roster(federation.config, signed)) as port:
            assert [await status_of_poll(port, key) for key in (evicted, issuer)] == [404, 404]
            assert not seen
            assert await status_of_poll(port, gone) == 200


@pytest.mark.parametrize(
    ("reply", "expected"),
    [
        (raw_reply(400, b""), 400),
        (raw_reply(421, b""), 400),  # A browser would send the poll again, on a new connection.
        (raw_reply(500, b""), 502),
        (raw_reply(200, bytes(10**5)), 502),
    ],
    ids=["rejected", "misdirected", "broken", "huge"],
)
async def test_a_gateways_failure_is_told_apart(reply: bytes, expected: int) -> None:
    federation = Federation()
    async with recorder(reply) as (gateway_port, _):
        gateway = add_gateway(federation, gateway_port)
        async with relay_for(federation.roster()) as port:
            assert await status_of_poll(port, gateway) == expected


async def test_a_frozen_gateway_uses_up_only_its_own_share() -> None:
    federation = Federation()
    async with (
        recorder(None) as (frozen_port, stuck),
        recorder(relays.MARKING_REPLY) as (healthy_port, _),
    ):
        frozen, healthy = (add_gateway(federation, port) for port in (frozen_port, healthy_port))
        async with relay_for(federation.roster(), in_flight_max=2) as port:
            polls = [asyncio.create_task(status_of_poll(port, frozen)) for _ in range(3)]
            assert await next(asyncio.as_completed(polls, timeout=PATIENCE_S)) == 503
            assert await status_of_poll(port, healthy) == 200
            assert sorted(await asyncio.gather(*polls)) == [502, 502, 503]
    assert len(stuck) == 2


@pytest.fixture
def clock(monkeypatch: pytest.MonkeyPatch) -> Mock:
    """The relay's, which stands still."""
    monkeypatch.setattr(service, "time", Mock(monotonic=(now := Mock(return_value=0.0))))
    return now


@pytest.mark.usefixtures("clock")
async def test_an_overloaded_gateway_is_spared_the_address_that_floods_it() -> None:
    federation = Federation()
    async with recorder(raw_reply(503, b"", "Retry-After: 2")) as (port, seen), Caller() as caller:
        path = ohttp.relay_path(add_gateway(federation, port))
        roster = federation.roster()
        route, *_ = Relay(caller, lambda: roster).routes()
        statuses = [
            (await answer(route, Request(path, b"x", "", crowd=crowd))).status
            for crowd in (CURBED_ABOVE, 1000, 501, 500, 1)
        ]
    assert (statuses, len(seen)) == ([502, 502, 503, 502, 502], 4)


async def test_a_gateways_short_stall_costs_a_shared_address_half_of_its_polls_at_most(
    clock: Mock,
) -> None:
    """Refusals come at once, so ever fewer are under way. All who use nginx share one address."""
    federation = Federation()
    async with recorder(raw_reply(503, b"", "Retry-After: 2")) as (port, _), Caller() as caller:
        path = ohttp.relay_path(add_gateway(federation, port))
        roster = federation.roster()
        relay = Relay(caller, lambda: roster)
        for crowd in (1000, 400, CURBED_ABOVE + 1):
            await answer(relay.routes()[0], Request(path, b"x", "", crowd=crowd))
        most = min(relay._curbs.values(), default=1000)
        clock.return_value = 4.0
        later = await answer(relay.routes()[0], Request(path, b"x", "", crowd=1000))
    assert most >= 500, f"only {most} of 1,000 still pass"
    assert later.status == 502, "the relay still refuses it"


@pytest.mark.parametrize("is_replayed", [True, False])
async def test_it_serves_the_model_that_clients_replay_and_no_other_file(is_replayed: bool) -> None:
    model = catalogue.load("dictionary")
    roster = Federation(model_digest=model.digest, is_replayed=is_replayed).roster()
    member = Mock(
        files=Files(Path()), follower=Mock(directory=Mock(latest=roster.config, rosters={}))
    )
    async with Caller() as caller:
        relay = Relay(caller, lambda: roster)
        relay.models[bytes(32)] = b"of an earlier configuration"
        async with serve("127.0.0.1", 0, relay.routes()) as port:

            async def get(name: str) -> bytes:
                url = f"http://127.0.0.1:{port}{MODEL_PREFIX}{name}"
                return await caller.get(url, timeout_s=PATIENCE_S, max_bytes=MOST_REPLAYED_BYTES)

            with pytest.raises(Refused if is_replayed else Rejected):
                await get(model.digest.hex())
            await node._fetch_model(member, relay, roster.config)
            with contextlib.nullcontext() if is_replayed else pytest.raises(Rejected):
                assert await get(model.digest.hex()) == model.file
            for name in (bytes(32).hex(), "dictionary", "signing.key"):
                with pytest.raises(Rejected, match="404"):
                    await get(name)
