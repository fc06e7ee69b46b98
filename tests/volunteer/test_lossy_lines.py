"""Real volunteers whose lines lose packets, behind real routers."""

import socket
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import pytest

from blindpair.net.bypass import Bypass
from blindpair.net.datagrams import Detour
from blindpair.net.links import Link
from blindpair.net.losses import LOSSY_FOR_S
from blindpair.net.tcp import Sending
from blindpair_lab.internet.conditions import Line, Router
from blindpair_lab.internet.world import Internet
from tests.support.homes import PORT, HomeCommittee, inside, needs_root, own_internet
from tests.support.waiting import eventually

pytestmark = needs_root

OPEN, PUNCHABLE, STRICT = Router.OPEN, Router.PUNCHABLE, Router.STRICT


@pytest.fixture
def world() -> Iterator[Internet]:
    with own_internet() as made:
        yield made


def detours(live: HomeCommittee) -> list[Detour]:
    return [it for node in live.nodes.values() for it in node._switchboard._detours.values()]


def proven(live: HomeCommittee) -> list[Bypass]:
    return [it._bypass for it in detours(live) if it._bypass and it._bypass._proven_port]


async def open_all(live: HomeCommittee) -> None:
    await eventually(lambda: len(detours(live)) == 4)
    for node, home in zip(live.nodes.values(), live.homes.values(), strict=True):
        with inside(home.machine):
            for detour in node._switchboard._detours.values():
                detour._bypass or detour.open()
    await eventually(lambda: len(proven(live)) == 4)


async def answer(live: HomeCommittee, pairs: tuple[int, ...] = (0, 1)) -> None:
    askings = [live.ask(pair=pair, length=20) for pair in pairs]
    await eventually(lambda: all(asking.has_ended() for asking in askings))
    assert all(asking.is_answered() for asking in askings)
    assert not live.complaints


async def test_loss_starts_datagrams_through_routers_of_every_kind(
    world: Internet, tmp_path: Path
) -> None:
    routers, line = (PUNCHABLE, PUNCHABLE, STRICT, OPEN), Line(round_trip_ms=4, loss=0.02)
    async with (live := HomeCommittee(tmp_path, world, routers, line)).running():
        for _ in range(20):
            await answer(live)
            if len(proven(live)) == 4:
                break
        assert len(proven(live)) == 4
        assert PORT in {it._proven_port for it in proven(live)}
        await answer(live)


async def test_a_clean_line_has_no_socket_for_datagrams(
    world: Internet, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    look = Link.look
    monkeypatch.setattr(Link, "look", lambda it: look(it)._replace(retransmitted=1, duplicated=0))
    async with (live := HomeCommittee(tmp_path, world, (OPEN,) * 4)).running():
        await answer(live)
        assert len(detours(live)) == 4
        assert not any(home.machine.run("ss", "-Hua") for home in world.homes)


async def test_a_pair_that_only_pauses_keeps_to_its_link(
    world: Internet, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    looks, look = Counter[Link](), Link.look

    def after_another_pause(link: Link) -> Sending:
        looks[link] += 1
        return look(link)._replace(retransmitted=looks[link], duplicated=looks[link] - 1)

    monkeypatch.setattr(Link, "look", after_another_pause)
    async with (live := HomeCommittee(tmp_path, world, (OPEN,) * 4)).running():
        await answer(live)
        await eventually(lambda: all(looks[it._link] > 5 for it in detours(live)))
        await answer(live)
        assert [it._bypass for it in detours(live)] == [None] * 4


async def test_frames_return_to_the_link_once_nothing_has_been_lost_for_a_while(
    world: Internet, tmp_path: Path
) -> None:
    async with (live := HomeCommittee(tmp_path, world, (OPEN,) * 4)).running():
        await open_all(live)
        await answer(live)
        for detour in detours(live):
            detour._losses.presume(time.monotonic() - LOSSY_FOR_S)
        await eventually(lambda: not any(it.is_needed for it in proven(live)))
        await answer(live)


async def test_junk_and_then_a_block_in_mid_answer_get_nobody_blamed(
    world: Internet, tmp_path: Path
) -> None:
    line = Line(round_trip_ms=4)
    async with (live := HomeCommittee(tmp_path, world, (OPEN,) * 4, line)).running():
        await open_all(live)
        host, partner, *_ = world.homes
        asking, taken = live.ask(length=60), sum(it._taken for it in proven(live))
        await eventually(lambda: sum(it._taken for it in proven(live)) > taken + 100)
        with inside(partner.machine), socket.socket(type=socket.SOCK_DGRAM) as stranger:
            for size in range(0, 1400, 7):
                stranger.sendto(bytes(size), (host.address, PORT))
        host.router.nft(
            "table ip block { chain passing { type filter hook forward priority 0; "
            "meta l4proto udp drop; }; }"
        )
        await eventually(asking.has_ended)
        assert asking.is_answered()
        assert not live.complaints
