"""The follower, against registries that lie or break."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator
from functools import partial

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import Outdated, Unavailable
from blindpair.net import follower as following
from blindpair.net.follower import REQUEST_TIMEOUT_S, Follower
from blindpair.net.links import FRAMES_PER_S, Handler, Link, Links
from blindpair.net.member import background
from blindpair.protocol import heartbeat
from blindpair.protocol.config import Role
from blindpair.protocol.notices import (
    Accusation,
    Complaint,
    Ground,
    Notice,
    Verdict,
    attest,
    complain,
    convict,
    revoke,
)
from blindpair.protocol.roster import Machine, SignedRoster
from blindpair_lab.local.ports import LOOPBACK, Ports
from tests.support.amending import amended, roster_under
from tests.support.federation import Federation
from tests.support.waiting import eventually

PATIENCE_S = 60


@pytest.fixture
async def federation() -> AsyncIterator[Federation]:
    with contextlib.closing(Ports()) as ports:
        yield Federation([f"{LOOPBACK}:{ports.reserve()}" for _ in range(3)]).populate(8)


def follower_of(federation: Federation) -> Follower:
    machine = federation.machines[-1]
    links = Links(federation.signers[machine.key])
    return Follower(federation.config, links, federation.enrolment(machine))


def registry(
    federation: Federation, index: int, handle: Handler
) -> contextlib.AbstractAsyncContextManager[int]:
    address = federation.config.registries[index].address
    return Links(federation.registries[index]).serve(address, handle)


def offering(roster: SignedRoster, asked: asyncio.Event, delivers: bool = True) -> Handler:
    async def handle(link: Link) -> None:
        await link.receive()
        link.post(encode(heartbeat.Ruling()))
        link.post(encode(heartbeat.Update((roster.certificate,))))
        while True:
            if isinstance(heartbeat.decode_request(await link.receive()), heartbeat.Fetch):
                asked.set()
                if delivers:
                    link.post(encode(heartbeat.Fetched(roster)))

    return handle


async def test_a_registry_that_shows_a_large_listing_waits_for_the_one_that_was_asked_first(
    federation: Federation,
) -> None:
    """The machine has no earlier listing by which to judge its size."""
    roster, follower, asked = federation.roster().signed, follower_of(federation), list[int]()
    all_linked = asyncio.Event()

    async def handle(index: int, link: Link) -> None:
        await link.receive()
        link.post(encode(heartbeat.Ruling()))
        await all_linked.wait()
        link.post(encode(heartbeat.Update((roster.certificate,))))
        link.post(encode(heartbeat.Weight(2**21)))
        while True:
            if isinstance(heartbeat.decode_request(await link.receive()), heartbeat.Fetch):
                asked.append(index)

    async with contextlib.AsyncExitStack() as stack:
        for index in range(3):
            await stack.enter_async_context(registry(federation, index, partial(handle, index)))
        await stack.enter_async_context(background(follower.run()))
        await eventually(lambda: follower.registries_linked == 3, PATIENCE_S)
        all_linked.set()
        await eventually(lambda: asked, PATIENCE_S)
        await asyncio.sleep(3 * following.TURN_S)
        assert len(asked) == 1


def telling(update: heartbeat.Update) -> Handler:
    async def handle(link: Link) -> None:
        await link.call(heartbeat.Ruling(), heartbeat.decode_request, PATIENCE_S)
        link.post(encode(update))
        await asyncio.Event().wait()

    return handle


def taking(told: asyncio.Queue[Notice]) -> Handler:
    async def handle(link: Link) -> None:
        await link.receive()
        link.post(encode(heartbeat.Ruling()))
        while True:
            if isinstance(
                request := heartbeat.decode_request(await link.receive()), heartbeat.Report
            ):
                told.put_nowait(request.notice)
                link.post(encode(heartbeat.Ruling()))

    return handle


async def test_one_honest_registry_is_enough_beside_a_forger_and_a_staller(
    federation: Federation,
) -> None:
    honest = federation.sign(federation.listing(epoch=1))
    forged = federation.sign(federation.listing(epoch=2), registries=[0])
    follower, forger, staller = follower_of(federation), asyncio.Event(), asyncio.Event()
    async with (
        asyncio.timeout(PATIENCE_S),
        registry(federation, 0, offering(forged, forger)),
        registry(federation, 1, offering(honest, staller, delivers=False)),
    ):
        running = asyncio.create_task(follower.run())
        await asyncio.gather(forger.wait(), staller.wait())
        async with registry(federation, 2, offering(honest, asyncio.Event())):
            await follower.until(lambda: follower.directory.rosters)
        assert list(follower.directory.rosters) == [1]
        with pytest.raises(Unavailable):
            await follower.identify(bytes(32))
        running.cancel()
        await asyncio.wait([running])


@pytest.mark.parametrize("turns", range(12))
async def test_it_stops_when_told_even_as_a_link_breaks(federation: Federation, turns: int) -> None:
    async def break_then_cancel(link: Link) -> None:
        await link.receive()
        await link.call(heartbeat.Ruling(), heartbeat.decode_request, PATIENCE_S)
        link.post(b"junk")
        for _ in range(turns):
            await asyncio.sleep(0)
        if not running.cancelling():
            running.cancel()

    async with registry(federation, 0, break_then_cancel):
        running = asyncio.create_task(follower_of(federation).run())
        await asyncio.wait([running], timeout=PATIENCE_S)
        assert running.cancelled()


async def test_a_registry_that_floods_us_is_read_at_a_set_rate(federation: Federation) -> None:
    roster, asked = federation.sign(federation.listing()), asyncio.Event()

    async def flood(link: Link) -> None:
        link.post(encode(heartbeat.Ruling()))
        for _ in range(2 * FRAMES_PER_S):
            link.post(encode(heartbeat.Update()))
        await offering(roster, asked)(link)

    async with asyncio.timeout(PATIENCE_S), registry(federation, 0, flood):
        started_at_s, running = time.monotonic(), asyncio.create_task(follower_of(federation).run())
        await asked.wait()
        assert time.monotonic() - started_at_s > 0.9
        running.cancel()
        await asyncio.wait([running])


async def test_a_node_that_is_too_old_stops_and_says_what_to_install(
    federation: Federation,
) -> None:
    rules = replace(federation.config.rules, protocol_version=99)
    _, chain = amended(federation.config, federation.groups.values(), rules=rules, release="9.0.0")

    async def announce(link: Link) -> None:
        await link.call(heartbeat.Ruling(), heartbeat.decode_request, PATIENCE_S)
        link.post(encode(heartbeat.Update(chain=chain)))
        await asyncio.Event().wait()

    async with asyncio.timeout(PATIENCE_S), registry(federation, 0, announce):
        with pytest.raises(Outdated, match=r"protocol 99.* install blindpair 9\.0\.0"):
            async with background(follower_of(federation).run()):
                await asyncio.Event().wait()


async def test_a_registry_cannot_fill_us_with_made_up_accusers(federation: Federation) -> None:
    follower, roster = follower_of(federation), federation.roster()
    follower.directory.add_roster(roster.signed)
    listed, made_up = roster[roster.pairs[0][0]], federation.add(Role.VOLUNTEER, "gate/nobody")

    def complaint(by: Machine) -> Complaint:
        accusation = Accusation(1, by.key, roster.pairs[0][1], Ground.BREACH)
        return complain(federation.signers[by.key], accusation)

    update = heartbeat.Update(notices=(complaint(made_up), complaint(listed)))
    async with (
        asyncio.timeout(PATIENCE_S),
        registry(federation, 0, telling(update)),
        background(follower.run()),
    ):
        await follower.until(lambda: follower.directory.mail)
    kept = (mail for box in follower.directory.mail.values() for mail in box.values())
    assert [mail.sender for mail in kept] == [listed.key]


async def test_a_verdict_is_told_again_to_a_registry_that_comes_back(
    federation: Federation,
) -> None:
    follower, told = follower_of(federation), asyncio.Queue[Notice]()
    conviction = convict(federation.roster(), federation.machines[-2].key, bytes(32))
    first, second = (
        attest(federation.signers[judge.key], federation.enrolment(judge), conviction)
        for judge in federation.machines[:2]
    )
    verdict = Verdict(conviction, (first, second))
    async with (
        asyncio.timeout(PATIENCE_S),
        registry(federation, 0, taking(asyncio.Queue())),
        background(follower.run()),
    ):
        async with registry(federation, 1, taking(asyncio.Queue())):
            await follower.insist(verdict)
        async with registry(federation, 1, taking(told)):
            assert await told.get() == verdict


async def test_a_verdict_that_we_heard_is_passed_on_only_while_a_registry_might_take_it(
    federation: Federation, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A registry can replay former judges' verdicts to a machine that has yet to hear of that."""
    follower, config, judges = follower_of(federation), federation.config, federation.machines[:2]
    conviction = convict(federation.roster(), federation.machines[-2].key, bytes(32))
    first, second = (
        attest(federation.signers[judge.key], federation.enrolment(judge), conviction)
        for judge in judges
    )
    groups = tuple(group for group in config.groups if group.name != judges[0].group)
    later, chain = amended(config, federation.groups.values(), groups=groups)
    tries: list[Notice] = []

    async def refuse(notice: Notice) -> None:
        tries.append(notice)
        if len(tries) == 3:
            listing = federation.listing()
            follower.directory.add_roster(
                roster_under(later, chain, listing, federation.registries)
            )
        raise Unavailable("too few registries took the report")

    monkeypatch.setattr(following, "REPORT_PAUSE_S", 0)
    monkeypatch.setattr(follower, "tell", refuse)
    update = heartbeat.Update(notices=(Verdict(conviction, (first, second)),))
    async with registry(federation, 0, telling(update)), background(follower.run()):
        await eventually(lambda: len(tries) >= 3)
        for _ in range(20):
            await asyncio.sleep(0)
    assert len(tries) == 3


async def test_a_registry_that_never_replies_holds_no_report_up(federation: Federation) -> None:
    follower = follower_of(federation)
    async with (
        asyncio.timeout(REQUEST_TIMEOUT_S / 3),
        registry(federation, 0, telling(heartbeat.Update())),
        registry(federation, 1, taking(asyncio.Queue())),
        registry(federation, 2, taking(asyncio.Queue())),
        background(follower.run()),
    ):
        await eventually(lambda: follower.registries_linked == 3)
        await follower.tell(revoke(federation.groups["gate"], "gate/v0"))
