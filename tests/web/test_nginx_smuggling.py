"""No gateway may learn the address of whoever holds a token, through the relay of deploy/.

The gateway answers a poll with status 103, and puts a whole second response in the body. A proxy
would pass both on, and the browser would take the second for the real one. Its `Link` header would
make the launched page call the gateway's own server, naming the token.
"""

import asyncio
import base64
import contextlib
import hashlib
import re
import socket
from pathlib import Path
from typing import Any

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from msgspec.structs import replace
from playwright.async_api import async_playwright

from blindpair.protocol import ohttp, polls
from blindpair.protocol.assignment import in_order
from blindpair.protocol.config import Role
from blindpair.protocol.roster import Roster
from tests.support.browser import CHROMIUM
from tests.support.drivers import DRIVERS, Driver
from tests.support.fragments import with_signed_offer
from tests.support.peers import nginx
from tests.support.web import raw_post, raw_reply, recorder
from tests.web.stage import Stage

pytestmark = pytest.mark.asyncio(loop_scope="module")


def smuggled(body: bytes, *headers: str) -> bytes:
    inner = raw_reply(200, body, "Access-Control-Allow-Origin: *", *headers)
    return raw_reply(103, inner)


async def answer(stage: Stage, gateway: bytes, reader: asyncio.StreamReader) -> Any:
    """The next poll, and the honest response to it."""
    size = re.search(rb"(?i)content-length: (\d+)", await reader.readuntil(b"\r\n\r\n"))
    plaintext, exchange = stage.key.open_request(await reader.readexactly(int(size[1])))  # type: ignore[index]
    signed = polls.unpack_poll(plaintext)
    poll, held = stage.assembly.take(signed, gateway) if signed else (None, None)
    said = replace(stage.say(poll), held=held) if poll else None
    said = with_signed_offer(said, gateway, signed.holder) if said and signed else None
    reply = polls.pack_reply(stage.federation.config.rules, said, stage.status)
    return poll, exchange.seal_response(reply)


def move_relay(stage: Stage, url: str) -> None:
    listing = stage.listings[stage.epoch]
    machines = tuple(replace(m, url=url) if m.role is Role.RELAY else m for m in listing.machines)
    stage.listings[stage.epoch] = replace(listing, machines=machines)


async def ask(driver: Driver, stage: Stage) -> str:
    await driver.open(stage.launcher())
    await driver.until("$('welcome')?.hidden === false")
    await driver.evaluate("$('code').value = 'code', $('enter').click()")
    await driver.ask("why", 1)
    return (await driver.until("$('status').dataset.mood?.match(/done|failed/)"))[0]  # type: ignore[no-any-return]


async def test_no_header_of_the_gateways_reaches_the_client(tmp_path: Path) -> None:
    reply = smuggled(b"sealed", "Link: <https://mark>; rel=preconnect", 'Alt-Svc: h2="mark:443"')
    async with (
        recorder(reply) as (gateway_port, _),
        nginx(tmp_path / "relay", bytes(32), gateway_port) as (port, _),
    ):
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        writer.write(raw_post(ohttp.relay_path(bytes(32)), ohttp.REQUEST_TYPE, b"x"))
        await asyncio.sleep(1)
        got = await reader.read(9999)
        writer.close()
    assert b"mark" not in got, got.decode()


async def test_a_gateway_cannot_make_webkit_call_it(stage: Stage, tmp_path: Path) -> None:
    stage.set_rules(poll_period_s=0.5, deadline_s=60.0)
    gateway = in_order(Roster(stage.federation.config, stage.signed()))[0].key
    callers: list[str] = []

    async def spy(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        callers.append(f"{writer.get_extra_info('peername')[0]} connected")
        callers.append(repr((await reader.read(9999)).partition(b"\r\n")[0]))
        writer.close()

    async def lie(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(EOFError, OSError):
            poll, body = await answer(stage, gateway, reader)
            if poll and isinstance(poll.step, polls.Submit):
                url = f"http://127.0.0.1:{spy_port}/token-{poll.step.token.id.hex()[:16]}"
                link = f"Link: <{url}>; rel=preload; as=fetch; crossorigin, <{url}>; rel=preconnect"
                writer.write(smuggled(body, link))
            else:
                writer.write(raw_reply(200, body, "Connection: close"))
        writer.close()

    servers = [await asyncio.start_server(each, "127.0.0.1", 0) for each in (spy, lie)]
    spy_port, gateway_port = (each.sockets[0].getsockname()[1] for each in servers)
    async with nginx(tmp_path / "relay", gateway, gateway_port) as (port, _):
        move_relay(stage, f"http://127.0.0.1:{port}")
        async with DRIVERS["webkit"](tmp_path) as driver:
            mood = await ask(driver, stage)
    for server in servers:
        server.close()
    assert stage.honest.accepted
    assert not callers, f"the page ended {mood}, and the gateway's own server saw: {callers}"


async def test_over_tls_a_gateway_cannot_make_chromium_call_it(
    stage: Stage, tmp_path: Path
) -> None:
    """Chromium ignores that `Link`, but obeys `Alt-Svc`. A port for each token tells which it
    is.
    """
    stage.set_rules(poll_period_s=0.5, deadline_s=60.0)
    stage.name_relays(stage.url, "https://127.0.0.1:1")  # so that the page's policy allows TLS
    gateway = in_order(Roster(stage.federation.config, stage.signed()))[0].key
    spy = socket.socket(type=socket.SOCK_DGRAM)
    spy.bind(("127.0.0.5", 0))
    spy.setblocking(False)

    async def lie(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(EOFError, OSError):
            poll, body = await answer(stage, gateway, reader)
            if poll and isinstance(poll.step, polls.Submit):
                writer.write(smuggled(body, 'Alt-Svc: h3="{}:{}"'.format(*spy.getsockname())))
            else:
                writer.write(raw_reply(200, body, "Connection: close"))
        writer.close()

    server = await asyncio.start_server(lie, "127.0.0.1", 0)
    async with (
        nginx(tmp_path / "relay", gateway, server.sockets[0].getsockname()[1]) as (_, port),
        async_playwright() as playwright,
    ):
        move_relay(stage, f"https://127.0.0.1:{port}")
        key = x509.load_pem_x509_certificate((tmp_path / "relay/tls.pem").read_bytes()).public_key()
        spki = hashlib.sha256(key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo))
        trust = f"--ignore-certificate-errors-spki-list={base64.b64encode(spki.digest()).decode()}"
        async with await playwright.chromium.launch_persistent_context(
            tmp_path / "profile", executable_path=CHROMIUM, args=["--disable-gpu", trust]
        ) as browser:
            page = await browser.new_page()
            mood = await ask(Driver(page.goto, page.evaluate, page.screenshot, page.reload), stage)
    server.close()
    assert stage.honest.accepted
    with contextlib.suppress(BlockingIOError):
        packet, caller = spy.recvfrom(9999)
        pytest.fail(
            f"the page ended {mood}, and sent the gateway {len(packet)} bytes from {caller}"
        )
