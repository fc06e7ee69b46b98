"""Committees behind real routers answer exactly by every route, and a forwarder is harmless."""

import asyncio
import contextlib
import dataclasses
import itertools
import socket
import ssl
import time
from collections.abc import AsyncIterator, Iterator
from pathlib import Path
from typing import Any

import pytest

from blindpair.base.errors import Unavailable
from blindpair.base.signing import Signer
from blindpair.net.holes import Hole
from blindpair.net.links import Link, Links, traffic
from blindpair.net.slots import SlotScheduler
from blindpair.protocol.committee_messages import Hello
from blindpair.protocol.dispatch import Outcome
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.notices import Ground
from blindpair.protocol.routes import Route
from blindpair.volunteer import forwarding
from blindpair.volunteer.calling import holes_for
from blindpair.volunteer.capacity import capacity_for, streams_for
from blindpair.volunteer.channels import Channel, Peer
from blindpair.volunteer.limits import _BYTES_PER_MBIT
from blindpair_lab.internet.conditions import Line, Router
from blindpair_lab.internet.world import Internet
from tests.support.asking import MODEL
from tests.support.homes import HomeCommittee, inside, needs_root, own_internet
from tests.support.waiting import eventually

pytestmark = needs_root

OPEN, PUNCHABLE, STRICT = Router.OPEN, Router.PUNCHABLE, Router.STRICT
FORWARDED = (STRICT, OPEN, STRICT, OPEN)  # on side A


@pytest.fixture
def world() -> Iterator[Internet]:
    with own_internet() as made:
        yield made


@pytest.fixture
async def live(world: Internet, tmp_path: Path) -> AsyncIterator[HomeCommittee]:
    async with (made := HomeCommittee(tmp_path, world, FORWARDED)).running():
        yield made


def note_untimely(monkeypatch: pytest.MonkeyPatch) -> set[str]:
    """The addresses towards which a volunteer does anything visible between two instants."""
    untimely, serve, instants = set[str](), SlotScheduler._serve, list[None]()

    def serving(*arguments: Any) -> None:
        instants.append(None)
        serve(*arguments)
        instants.pop()

    def noting(original: Any) -> Any:
        def call(connection: socket.socket, *arguments: Any) -> Any:
            is_dial = original.__name__ == "connect"
            with contextlib.suppress(OSError):
                far = arguments[0] if is_dial else connection.getpeername()
                is_gateways = connection.getsockname()[:1] == ("127.0.0.1",)
                untimely.update(() if instants or is_gateways else far[:1])
            return original(connection, *arguments)

        return call

    monkeypatch.setattr(SlotScheduler, "_serve", serving)
    for name in ("connect", "send", "recv", "shutdown", "close"):
        monkeypatch.setattr(socket.socket, name, noting(getattr(socket.socket, name)))
    for name in ("do_handshake", "read", "write"):
        monkeypatch.setattr(ssl.SSLSocket, name, noting(getattr(ssl.SSLSocket, name)))
    return untimely


@pytest.mark.parametrize(
    ("routers", "routes"),
    [
        ((PUNCHABLE,) * 4, {Route.PUNCH}),
        ((OPEN, STRICT, STRICT, OPEN), {Route.DIAL, Route.DIAL_BACK}),
        ((PUNCHABLE, PUNCHABLE, STRICT, OPEN), set(Route)),
    ],
)
async def test_two_pairs_answer_while_dealing_for_each_other(
    world: Internet, tmp_path: Path, routers: tuple[Router, ...], routes: set[Route]
) -> None:
    async with (live := HomeCommittee(tmp_path, world, routers)).running():
        askings = [live.ask(pair=number % 2, length=20) for number in range(4)]
        await eventually(lambda: all(asking.has_ended() for asking in askings))
        assert all(asking.is_answered() for asking in askings)
    a, b, c, d = live.committee().members
    couples = [(a, b), (c, d), (a, c), (c, a), (b, d), (d, b)]
    assert {live.roster.topology.route(*couple) for couple in couples} == routes
    assert (live.forwarder.forwarded_bytes > 10**6) == (Route.FORWARD in routes)
    assert not live.complaints


@pytest.mark.parametrize("dealers", [OPEN, PUNCHABLE, STRICT])
async def test_by_no_route_does_a_dealer_see_its_host_act_between_instants(
    world: Internet, tmp_path: Path, dealers: Router, monkeypatch: pytest.MonkeyPatch
) -> None:
    live = HomeCommittee(tmp_path, world, (PUNCHABLE, OPEN, dealers, OPEN))
    a, b, dealer, _, forwarder = (home.address for home in live.homes.values())
    async with live.running():
        for key in live.committee().dealers:  # They are partners too, who may time each other.
            live.nodes[key].core._standing = {Channel(Peer.GATEWAY, live.gateway.key)}
        boards = [live.nodes[key]._switchboard for key in live.committee().dealers]
        await eventually(lambda: all(len({*it._links, *it._dialling}) == 1 for it in boards))
        await eventually(lambda: not world.homes[3].machine.run("ss", "-Htn", "dst", dealer))
        untimely = note_untimely(monkeypatch)
        await eventually((asking := live.ask()).has_ended)
        assert asking.is_answered()
        assert untimely >= {a, b}
        assert untimely.isdisjoint({dealer, forwarder})


def test_the_four_channels_of_two_machines_never_share_both_ports() -> None:
    peers = (Peer.HOST_A, Peer.DEALER, Peer.FED_HOST, Peer.HOST_B)
    ours = [holes_for(Channel(peer, b"they"), b"we") for peer in peers]
    theirs = [holes_for(Channel(peer, b"we"), b"they") for peer in reversed(peers)]
    assert ours == [each[::-1] for each in theirs]
    assert len(set(ours)) == 4


@pytest.mark.parametrize("routers", [(PUNCHABLE, PUNCHABLE), (PUNCHABLE, OPEN), (OPEN, OPEN)])
async def test_two_holes_meet_again_and_again_whichever_is_first(
    world: Internet, routers: tuple[Router, Router]
) -> None:
    """An open router lets the earlier call in, as RFC 5382 allows any to."""
    homes = [world.add_home(kind, Line(round_trip_ms=10)) for kind in routers]
    links = [Links(Signer.generate()) for _ in homes]

    async def meet(us: int, late_s: float) -> bytes:
        await asyncio.sleep(late_s)
        place, key = (homes[1 - us].address, holes[1 - us].place[1]), links[1 - us].signer.public
        with inside(homes[us].machine), await links[us].meet(holes[us].meet(place), key) as link:
            link.post(bytes([us]))
            return await link.receive()

    with contextlib.ExitStack() as stack:
        holes = []
        for home in homes:
            with inside(home.machine):
                holes.append(stack.enter_context(contextlib.closing(Hole(""))))
        for one_s, other_s in itertools.product((0.1, 0.105, 0.2), repeat=2):
            assert [*await asyncio.gather(meet(0, one_s), meet(1, other_s))] == [b"\1", b"\0"]


@pytest.mark.parametrize("trick", ["garble", "drop", "hang up"])
async def test_whatever_a_forwarder_does_nobody_is_accused(
    live: HomeCommittee, trick: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    read = forwarding.when_readable  # type: ignore[attr-defined]

    async def misread(*arguments: Any) -> bytes:
        piece: bytes = await read(*arguments)
        if trick == "drop":
            await asyncio.Event().wait()
        return bytes(len(piece)) if trick == "garble" else b""

    await eventually((asking := live.ask(length=900)).text)
    monkeypatch.setattr(forwarding, "when_readable", misread)
    await eventually(lambda: {Seat.HOST_A, Seat.HOST_B} <= asking.ended.keys())
    assert asking.report(Seat.HOST_A) == (Outcome.SILENT, Seat.DEALER_A)
    assert not live.complaints
    for node in live.nodes.values():
        assert not [*node.core._complaints._stalls, *node.core._complaints.awaited]


async def test_nor_if_it_crosses_the_streams_of_two_that_deal_for_each_other(
    live: HomeCommittee, monkeypatch: pytest.MonkeyPatch
) -> None:
    """It joins host to host. Their keys match, and each would take the other for its dealer."""
    join, couples = forwarding.Forwarding._join, list[tuple[Link, Link]]()

    async def cross(forwarder: forwarding.Forwarding, host: Link, dealer: Link) -> None:
        role = len(couples)
        couples.append((host, dealer))
        await eventually(lambda: len(couples) >= 2)
        if role < 2:
            await join(forwarder, couples[0][role], couples[1][role])

    monkeypatch.setattr(forwarding.Forwarding, "_join", cross)
    askings = [live.ask(pair) for pair in range(2)]
    await eventually(lambda: all(Seat.HOST_A in asking.ended for asking in askings))
    assert len(couples) >= 2
    assert [asking.report(Seat.HOST_A)[0] for asking in askings] == [Outcome.SILENT] * 2
    assert not live.complaints


@pytest.mark.parametrize("dealers", [OPEN, PUNCHABLE, STRICT])
@pytest.mark.parametrize("left_out", [Seat.HOST_A, Seat.DEALER_A])
async def test_nor_if_a_gateway_withholds_an_envelope(
    world: Internet, tmp_path: Path, dealers: Router, left_out: Seat
) -> None:
    """A hidden host dials only once it has its envelope, so its dealer waits for it in vain."""
    async with (live := HomeCommittee(tmp_path, world, (PUNCHABLE, OPEN, dealers, OPEN))).running():
        asking = live.seal(0, 8)
        for seat in set(Seat) - {left_out}:
            live.tell(asking.committee.members[seat], asking.run(seat))
        await eventually(lambda: {Seat.HOST_A, Seat.DEALER_A} & asking.ended.keys())
        assert {it.outcome for it in asking.ended.values()} <= {Outcome.SILENT, Outcome.ABANDONED}
        assert not live.complaints
        for node in live.nodes.values():  # A partner's lapses, since their link is up.
            assert {it.ground for it in node.core._complaints._stalls} <= {Ground.SILENT_PARTNER}


async def call(live: HomeCommittee, links: Links, beyond: bytes, *, as_host: bool) -> socket.socket:
    machine = live.forwarder.member.enrolment.machine
    hello = Hello(is_partner=False, is_calling_back=as_host, beyond=beyond)
    return await forwarding.call_through(
        links, machine.address, machine.key, hello, SlotScheduler()
    )


async def test_a_forwarder_joins_only_those_whom_the_roster_gives_it(live: HomeCommittee) -> None:
    host, open_host, dealer, _ = (live.nodes[key].member.links for key in live.committee().members)
    stranger, judge = Links(Signer.generate()), next(iter(live.judges.values())).member.links
    calls = [
        call(live, one, other.signer.public, as_host=one is couple[0])
        for couple in ((host, stranger), (stranger, dealer), (host, judge), (open_host, dealer))
        for one, other in itertools.permutations(couple)
    ]
    for outcome in await asyncio.gather(*calls, return_exceptions=True):
        assert isinstance(outcome, Unavailable | OSError)
    assert live.forwarder.forwarded_bytes == 0


async def test_one_machine_cannot_be_both_ends(live: HomeCommittee) -> None:
    alone = live.nodes[live.committee().hosts[0]].member.links
    calls = (call(live, alone, alone.signer.public, as_host=each) for each in (False, True))
    for outcome in await asyncio.gather(*calls, return_exceptions=True):
        assert isinstance(outcome, Unavailable | OSError)


async def test_two_accomplices_get_half_of_a_forwarders_upload_and_it_counts(
    live: HomeCommittee, monkeypatch: pytest.MonkeyPatch
) -> None:
    size, loop = 10**6, asyncio.get_running_loop()
    monkeypatch.setattr(live.forwarder._switchboard._throttle, "upload_bytes_per_s", size)
    host, _, dealer, _ = (live.nodes[key].member.links for key in live.committee().members)
    sink, source = await asyncio.gather(
        call(live, host, dealer.signer.public, as_host=True),
        call(live, dealer, host.signer.public, as_host=False),
    )
    began_s, counted, arrived = time.monotonic(), traffic.total_bytes, 0
    with sink, source:
        sending = asyncio.create_task(loop.sock_sendall(source, bytes(size)))
        while arrived < size:
            piece = await loop.sock_recv(sink, size)
            assert piece
            arrived += len(piece)
        await sending
    assert time.monotonic() - began_s > 1.8
    assert traffic.total_bytes - counted > 2 * size
    await eventually(lambda: live.forwarder._switchboard.forwarding.is_idle)


async def test_no_more_is_offered_than_a_forwarder_can_carry(live: HomeCommittee) -> None:
    live.forwarder._switchboard._throttle.upload_bytes_per_s = 2 * _BYTES_PER_MBIT
    capacity = dataclasses.replace(capacity_for(1, 1500, 500, 2), streams=streams_for(2, 1))
    live.forwarder.core.limit_to(MODEL.digest, capacity)
    key = live.forwarder.member.signer.public
    await eventually(lambda: key in live.adverts and live.adverts[key].forwarding == 1)
    askings = [live.ask(length=100)]
    await eventually(lambda: any(Seat.HOST_A in asking.ended for asking in askings))
    first = next(asking for asking in askings if Seat.HOST_A in asking.ended)
    assert first.report(Seat.HOST_A)[0] is Outcome.FINISHED, "the host was starved"
