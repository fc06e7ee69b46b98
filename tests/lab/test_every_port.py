"""Strangers misbehave at every port of a running network, while someone asks."""

import asyncio
import contextlib
import os
import re
import signal
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.base.signing import Signer
from blindpair.model import catalogue, reference
from blindpair.net import tls
from blindpair.net.folder import Folder
from blindpair.net.links import FRAMES_PER_S, split_address
from blindpair.net.member import Member, MemberSettings, make_member
from blindpair.protocol.config import Role
from blindpair.protocol.dispatch import AdvertisedCapacity
from blindpair.protocol.heartbeat import Heartbeat, Join
from blindpair_lab.local import control
from tests.support.network import LocalNetwork

POST = b"POST / HTTP/1.1\r\nHost: x\r\n"
NONSENSE = (
    b"",
    os.urandom(100),
    bytes(8 * 2**20),
    b"\xff\xff\xff\xff" + bytes(2**20),
    b"\x00\x00\x00\x03\x91\x91\x91",
    b"\x16\x03\x01\x3f\xff\x01",
    POST + b"Content-Length: 99999999999\r\n\r\n",
    POST + b"Transfer-Encoding: chunked\r\n\r\nzz\r\n",
    b"GET /roster HTTP/1.1\r\nHost: x\r\n\r\nGET /metrics HTTP/1.1\r\nHost: x\r\n\r\n" * 200,
)


def ports(node: control.NodeStatus) -> Iterator[str]:
    settings = tomllib.loads((Path(node.dir) / "settings.toml").read_text())
    listening = str([value for name, value in settings.items() if name.endswith("listen")])
    yield from re.findall(r"127[\d.]+:\d+", listening)


async def misbehave(address: str, stack: contextlib.ExitStack) -> None:
    """It never reads, and never hangs up: bare, and inside TLS under a key that nobody knows."""
    stranger = tls.make_context(Signer.generate(), server=False)
    for nonsense in NONSENSE:
        for context in (None, stranger):
            with contextlib.suppress(OSError):
                async with asyncio.timeout(5):
                    _, writer = await asyncio.open_connection(*split_address(address), ssl=context)
                stack.callback(writer.transport.abort)
                writer.write(nonsense)


async def test_nonsense_at_every_port_disturbs_nobody(network: LocalNetwork) -> None:
    nodes = control.status(network.layout).nodes
    addresses = [address for node in nodes for address in ports(node)]
    assert len(addresses) > len(nodes)
    with contextlib.ExitStack() as stack:
        await asyncio.gather(*(misbehave(address, stack) for address in addresses))
        async with network.client() as client:
            answer = [piece.text async for piece in client.ask("why", seed=1, max_tokens=16)]
            audit = await network.audit(lambda audit: audit.charged > 0)
    assert "".join(answer) == reference.answer(catalogue.load("tiny"), "why", 1, 16)
    assert (audit.charged, audit.violations()) == (1, [])
    assert {node.state for node in control.status(network.layout).nodes} == {"serving"}
    for node in nodes:
        assert not re.search("Bug|Traceback", (Path(node.dir) / "node.log").read_text())


@pytest.fixture
def turncoat(network: LocalNetwork) -> Iterator[Member]:
    """The keys of a volunteer, which is frozen so that it does not take its links back."""
    node = network.nodes("volunteer")[0]
    files = [str(Path(node.dir) / name) for name in ("", "config", "credential")]
    settings = MemberSettings(dir=files[0], config=files[1], credential=files[2])
    os.kill(node.pid, signal.SIGSTOP)
    yield make_member(settings, Role.VOLUNTEER)
    os.kill(node.pid, signal.SIGCONT)


@pytest.mark.parametrize("role", ["gateway", "registry"])
async def test_a_member_that_floods_its_link_is_read_at_a_set_rate(
    network: LocalNetwork, turncoat: Member, role: str
) -> None:
    """Read as fast as they come, one volunteer's messages leave no time for anyone else's."""
    folder = Path(network.nodes(role)[0].dir)
    address = tomllib.loads((folder / "settings.toml").read_text())["listen"]
    opening = AdvertisedCapacity(bytes(8), 0, 0) if role == "gateway" else Join(turncoat.enrolment)
    filler = opening if role == "gateway" else Heartbeat(draining=False)
    with await turncoat.links.dial(address, Folder(folder).signer().public) as link:
        started_at_s = time.monotonic()
        for message in (opening, *[filler] * (3 * FRAMES_PER_S), "the end"):
            link.post(encode(message))
        with contextlib.suppress(Unavailable):
            while await link.receive():
                pass
    assert time.monotonic() - started_at_s > 1.5
