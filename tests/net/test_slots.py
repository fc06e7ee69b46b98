"""A peer of a link under a slot scheduler can see nothing happen but at its instants."""

import asyncio
import contextlib
import os
import random
import ssl
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest import mock

import pytest

from blindpair.base.errors import Unavailable
from blindpair.base.signing import Signer
from blindpair.net.links import MAX_FRAME_BYTES, Link, Links, split_address
from blindpair.net.slots import MARGIN_S, PERIOD_S, SlotScheduler
from blindpair.net.sockets import at_instant
from blindpair.volunteer import switchboard
from blindpair.volunteer.channels import Peer
from tests.support.committee import LiveCommittee
from tests.support.waiting import eventually

SERVER, CLIENT = Signer.generate(), Signer.generate()
VISIBLE = {"do_handshake", "read", "write", "shutdown", "close"}


class Spy:
    """Notes which calls on one side's sockets came within an instant, and which did not."""

    def __init__(self, monkeypatch: pytest.MonkeyPatch, *, server_side: bool) -> None:
        self.within: set[str] = set()
        self.outside: set[str] = set()
        self.served_outside: set[ssl.SSLSocket] = set()  # of either side
        self._now, self._server_side = self.outside, server_side
        serve = SlotScheduler._serve

        def serving(*arguments: Any) -> None:
            self._now = self.within
            serve(*arguments)
            self._now = self.outside

        monkeypatch.setattr(SlotScheduler, "_serve", serving)
        for name in VISIBLE:
            monkeypatch.setattr(ssl.SSLSocket, name, self._noting(name))

    def _noting(self, name: str) -> Callable[..., Any]:
        original = getattr(ssl.SSLSocket, name)

        def call(connection: ssl.SSLSocket, *arguments: Any) -> Any:
            if connection.server_side == self._server_side:
                self._now.add(name)
            if self._now is self.outside:
                self.served_outside.add(connection)
            return original(connection, *arguments)

        return call


async def _echo(link: Link) -> None:
    while frame := await link.receive():
        await link.send(frame)


@pytest.mark.parametrize("server_side", [True, False])
async def test_handshakes_reads_writes_and_the_end_all_wait_for_an_instant(
    server_side: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    spy = Spy(monkeypatch, server_side=server_side)
    serving, dialling = (SlotScheduler(), None) if server_side else (None, SlotScheduler())
    async with Links(SERVER).serve("127.0.0.1:0", _echo, serving) as port:
        address = f"127.0.0.1:{port}"
        with await Links(CLIENT).dial(address, SERVER.public, slots=dialling) as link:
            for size in (1, 2**14, MAX_FRAME_BYTES, 5):
                await link.send(frame := os.urandom(size))
                assert await link.receive() == frame
            if server_side:
                link.post(b"")
                with pytest.raises(Unavailable):
                    await link.receive()

        reader, writer = await asyncio.open_connection(*split_address(address))
        writer.write(b"this is no handshake")
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            await reader.read()
        await eventually(lambda: spy.within == VISIBLE)
    assert spy.outside == set()


async def test_a_caller_who_is_let_off_it_is_served_at_once(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def greet(link: Link) -> None:
        await link.receive()
        link.leave_slots()
        await _echo(link)

    spy = Spy(monkeypatch, server_side=True)
    async with Links(SERVER).serve("127.0.0.1:0", greet, SlotScheduler()) as port:
        with await Links(CLIENT).dial(f"127.0.0.1:{port}", SERVER.public) as link:
            link.post(b"hello")
            for frame in (b"first", b"second"):
                link.post(frame)
                assert await link.receive() == frame
            assert (spy.within, spy.outside) == ({"do_handshake", "read"}, {"read", "write"})


@contextlib.asynccontextmanager
async def _patient_link(taken):
    """Yields a caller's link, and the far end of it, which puts its frames in `taken`."""
    slots, accepted = SlotScheduler(), asyncio.get_running_loop().create_future()

    async def listen(link):
        link.set_patient(True)
        accepted.set_result(link)
        with contextlib.suppress(Unavailable):
            while True:
                await link.hand_over(lambda frame: taken.append(frame) or 0.0, MAX_FRAME_BYTES)
        taken.append(b"the end")

    async with Links(SERVER).serve("127.0.0.1:0", listen, slots) as port:
        with await Links(CLIENT).dial(f"127.0.0.1:{port}", SERVER.public) as link:
            yield link, await accepted, slots
    assert not slots._patient  # or the next socket of that number would never be read


@pytest.mark.parametrize("is_hurried", [False, True])
async def test_a_patient_link_is_read_only_with_the_others_or_once_it_is_hurried(
    is_hurried, monkeypatch
):
    spy, taken = Spy(monkeypatch, server_side=True), []
    async with _patient_link(taken) as (link, far_end, slots):
        link.post(b"first")
        for _ in range(3):
            await at_instant(slots, list)
        assert taken == []
        far_end.set_patient(False) if is_hurried else slots.read_patient()
        await eventually(lambda: taken == [b"first"])
    assert spy.outside == set()


async def test_a_patient_link_loses_no_frame_before_its_end():
    taken, frames = [], [bytes([n]) for n in range(20)]
    async with _patient_link(taken) as (link, _, slots):
        for frame in frames:
            link.post(frame)
        link.close()
        await eventually(lambda: slots.read_patient() or taken == [*frames, b"the end"])


async def test_a_frame_that_has_begun_to_come_is_read_to_its_end():
    taken = []
    async with _patient_link(taken) as (link, far_end, slots):
        link._connection.write((10).to_bytes(4) + b"begun")
        await eventually(lambda: slots.read_patient() or far_end.read_bytes)
        far_end.set_patient(True)
        await at_instant(slots, list)
        link._connection.write(b", end")
        await eventually(lambda: taken == [b"begun, end"])


@pytest.mark.parametrize("defended", [True, False])
async def test_only_a_volunteers_partner_and_gateway_are_served_between_instants(
    defended: bool, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    if not defended:
        monkeypatch.setattr(switchboard, "SlotScheduler", lambda: None)
    spy = Spy(monkeypatch, server_side=True)
    async with LiveCommittee(tmp_path).running() as live:
        asking = live.ask(length=100)
        await eventually(asking.text)
        peers = {
            link._connection: channel.peer
            for node in live.nodes.values()
            for channel, link in node._switchboard._links.items()
        }
        await eventually(asking.has_ended)
        assert asking.is_answered()
    assert set(peers.values()) == set(Peer)
    prompt = {peer for connection, peer in peers.items() if connection in spy.served_outside}
    assert set(Peer) - prompt == ({Peer.DEALER, Peer.FED_HOST} if defended else set())


async def test_schedulers_differ_in_their_instants_and_each_keeps_to_its_own(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    def phase(slots: SlotScheduler, now_s: float) -> int:
        slots._is_due = False
        with monkeypatch.context() as patch:
            patch.setattr(time, "monotonic", lambda: now_s)
            patch.setattr(asyncio, "get_running_loop", lambda: loop)
            slots.defer(list)
        wait_s, instant_s = map(float, loop.call_later.call_args.args[::2])
        assert 0 <= wait_s < PERIOD_S
        assert instant_s == pytest.approx(now_s + wait_s + MARGIN_S)
        assert instant_s / MARGIN_S == pytest.approx(round(instant_s / MARGIN_S), abs=1e-6)
        return round(instant_s / MARGIN_S) % round(PERIOD_S / MARGIN_S)

    loop = mock.Mock()
    monkeypatch.setattr("blindpair.net.slots.random", random.Random(0))
    schedulers = [SlotScheduler() for _ in range(26)]
    phases = [{phase(it, 100 + 0.0107 * n) for n in range(9)} for it in schedulers]
    assert set(map(len, phases)) == {1}
    assert len(set.union(*phases)) > 8


@pytest.mark.parametrize("busy_margins", [0, 0.3, 0.9, 1.2, 1.7, 40.5])
async def test_work_moves_an_instant_only_by_whole_margins(
    busy_margins: float, monkeypatch: pytest.MonkeyPatch
) -> None:
    instant_s = 1000 * PERIOD_S
    rung_at_s = instant_s + (busy_margins - 1) * MARGIN_S
    slept: list[float] = []
    with monkeypatch.context() as patch:
        patch.setattr(time, "monotonic", lambda: rung_at_s)
        patch.setattr(time, "sleep", slept.append)
        SlotScheduler()._open_slot(instant_s)
    late_margins = (rung_at_s + sum(slept) - instant_s) / MARGIN_S
    assert late_margins == pytest.approx(int(busy_margins), abs=1e-6)
