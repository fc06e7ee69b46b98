"""One caller at one address against real registries, on loopback."""

import asyncio
import contextlib
import hashlib
import os
import socket
from collections.abc import AsyncIterator
from pathlib import Path

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError, PeerFault
from blindpair.base.signing import Signer
from blindpair.net import links
from blindpair.net.files import Files
from blindpair.net.links import Link, Links, split_address
from blindpair.net.member import background
from blindpair.ops.roles import allow_many_files
from blindpair.protocol import heartbeat
from blindpair.protocol.config import Registry, Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.enrolment import enrol
from blindpair.protocol.roster import Machine
from blindpair.registry import archive, server
from blindpair.registry.attendance import Attendance
from tests.support.changed_calls import put, send
from tests.support.federation import Federation
from tests.support.ledger import LocalLedger, ledger
from tests.support.registries import Registries

__all__ = ["ledger"]


@pytest.fixture
async def registries(ledger: LocalLedger, tmp_path: Path) -> AsyncIterator[Registries]:
    allow_many_files()
    async with Registries(tmp_path, ledger.settings) as running:
        first = running.join(Role.GATEWAY, "gate")
        await running.until(lambda: first.follower.registries_linked == 3)
        yield running


def descriptors() -> int:
    return len(list(Path("/proc/self/fd").iterdir()))


async def is_let_in(registry: Registry) -> bool:
    with (
        contextlib.suppress(BlindpairError),
        await Links(Signer.generate()).dial(registry.address, registry.key),
    ):
        return True
    return False


async def test_a_stranger_that_asks_for_files_and_hangs_up_leaves_nothing_behind(
    registries: Registries, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Each request waits its turn, two a second, and keeps one of MAX_LINKS though its caller
    has gone.
    """
    monkeypatch.setattr(
        links, "MAX_LINKS", 1000
    )  # The real 8,192 take 84 s at the door's own pace.
    registry, stranger = registries.federation.config.registries[0], Links(Signer.generate())

    async def pester(pause_s: float) -> None:
        while True:
            with (
                contextlib.suppress(BlindpairError),
                await stranger.dial(registry.address, registry.key) as link,
            ):
                link.post(encode(heartbeat.Download(bytes(32))))
            await asyncio.sleep(pause_s)

    before = descriptors()
    async with background(*(pester(0.02) for _ in range(8))):
        for _ in range(6 * links.MAX_LINKS // links.HANDSHAKES_PER_S):
            if descriptors() - before < links.MAX_LINKS - 10:
                await asyncio.sleep(1)
        await asyncio.sleep(10)
    async with background(pester(0.05)):  # A trickle now keeps it full.
        let_in = sum([await asyncio.sleep(0.3) or await is_let_in(registry) for _ in range(20)])  # type: ignore[func-returns-value]
    await asyncio.sleep(30)
    held = descriptors() - before
    assert (let_in, held < 100) == (20, True), (
        f"{let_in} of 20 callers were let in, "
        f"and {held} sockets are held 30 s after the stranger left"
    )


async def test_an_invitation_for_one_machine_holds_one_link(registries: Registries) -> None:
    """A new key at the same address replaces the presence, but the old link is served for ever."""
    federation, held = registries.federation, list[Link]()
    registry, credential = federation.config.registries[0], federation.credential("gate/mallory", 1)

    def beat() -> None:
        for link in list(held):
            try:
                link.post(encode(heartbeat.Heartbeat(False)))
            except BlindpairError:
                held.remove(link)

    for at in range(500):
        signer = Signer.generate()
        machine = Machine(
            signer.public, os.urandom(32), "gate/mallory", Role.VOLUNTEER, "127.0.0.1:1"
        )
        with contextlib.suppress(BlindpairError):
            link = await Links(signer).dial(registry.address, registry.key)
            join = heartbeat.Join(enrol(credential, signer, machine))
            if await link.call(join, heartbeat.decode_reply, 5) == heartbeat.Ruling():
                held.append(link)
        if at % 50 == 0:
            beat()
    for _ in range(20):
        await asyncio.sleep(1)
        beat()
    count = len(held)
    for link in held:
        link.close()
    assert count <= 1


async def test_a_stranger_that_asks_without_end_delays_no_other_address(
    registries: Registries,
) -> None:
    registry, stranger = registries.federation.config.registries[0], Links(Signer.generate())
    with contextlib.ExitStack() as stack:
        for _ in range(60):
            link = stack.enter_context(await stranger.dial(registry.address, registry.key))
            link.post(encode(heartbeat.Download(bytes(32))))
        plain = socket.create_connection(split_address(registry.address), 5, ("127.0.0.2", 0))
        with await links._secure(plain, stranger._dialling, None) as other:
            other.post(encode(heartbeat.Download(bytes(32))))
            assert await other.receive(15) == b""  # Behind them all, it would take 30 s.


async def test_a_member_that_never_reads_its_files_keeps_nobody_from_theirs(
    registries: Registries, tmp_path: Path
) -> None:
    registry, content = registries.federation.config.registries[0], bytes(2**24)
    Files(tmp_path / "registry-0").add(content)
    request = encode(heartbeat.Download(hashlib.sha256(content).digest()))
    lazy, other = (registries.join(Role.VOLUNTEER, f"gate/{name}") for name in ("lazy", "other"))
    await registries.until(lambda: all(m.follower.registries_linked == 3 for m in (lazy, other)))
    with contextlib.ExitStack() as stack:
        for _ in range(2 * server.MAX_DOWNLOADS):
            stack.enter_context(await lazy.links.dial(registry.address, registry.key)).post(request)
        with await other.links.dial(registry.address, registry.key) as link:
            link.post(request)
            assert await link.receive(20, heartbeat.MAX_FILE_BYTES) == content


async def test_a_registry_that_never_reads_its_rosters_has_only_one_held_for_it(
    registries: Registries, monkeypatch: pytest.MonkeyPatch
) -> None:
    made: list[int] = []

    def fetched(_: server.Server, epoch: int) -> bytes:
        made.append(epoch)
        return bytes(2**24)  # more than the sockets hold

    monkeypatch.setattr(server.Server, "_fetched", fetched)
    federation, never = registries.federation, 10**6
    registry, liar = federation.config.registries[0], Links(federation.registries[2])
    with contextlib.ExitStack() as stack:
        links = []
        for _ in range(8):
            links.append(stack.enter_context(await liar.dial(registry.address, registry.key)))
            await links[-1].call(heartbeat.Follow(), heartbeat.decode_reply, 20)
        for link in 2 * links:
            link.post(encode(heartbeat.Fetch(never)))
        await registries.until(lambda: never in made)
        await asyncio.sleep(1)
        assert made.count(never) == 1


def test_two_machines_at_one_address_do_not_oust_each_other_by_turns() -> None:
    federation = Federation()
    attendance = Attendance(Directory(federation.config), 0.0)
    twins = [federation.add(Role.VOLUNTEER, "gate/twins", address="192.0.2.1:1") for _ in range(2)]
    first, second = (attendance.join(each.key, federation.enrolment(each)) for each in twins)
    with pytest.raises(PeerFault, match="enrol again"):
        attendance.require_current(first)
    with pytest.raises(PeerFault, match="same address"):
        attendance.join(twins[0].key, first.enrolment)
    attendance.require_current(second)
    second.linked = False
    attendance.require_current(attendance.join(twins[0].key, first.enrolment))


async def test_a_key_that_is_not_text_stops_no_registry(
    ledger: LocalLedger, registries: Registries
) -> None:
    """Such a key would still be there at each start."""
    await send(ledger.settings_of("registry").credentials, put(archive.PREFIX.encode() + b"\x80"))
    await asyncio.sleep(archive.REREAD_S + 5)
    dead = {
        at: registries._tasks.pop(at).exception() for at in range(3) if registries._tasks[at].done()
    }
    assert not dead
