import ssl
from pathlib import Path

from blindpair.net.calls import Caller
from blindpair.protocol import ohttp
from tests.support import relays
from tests.support.peers import nginx
from tests.support.web import PATIENCE_S, recorder

GATEWAY = bytes(range(32))


def files_in(folder: Path) -> set[str]:
    return {path.name for path in folder.rglob("*") if path.is_file()}


async def test_nginx_is_held_to_what_our_relay_is(tmp_path: Path) -> None:
    async with (
        recorder(relays.MARKING_REPLY) as (gateway_port, seen),
        nginx(tmp_path / "relay", GATEWAY, gateway_port) as (port, _),
    ):
        await relays.check_bad_requests_stop_here(port, GATEWAY, seen)
        await relays.check_only_ciphertext_crosses(port, GATEWAY, seen)
    assert files_in(tmp_path) == {
        "nginx.conf",
        "listen.conf",
        "tls.pem",
        "nginx.pid",
    }


async def test_nginx_relays_over_tls(tmp_path: Path) -> None:
    async with (
        recorder(relays.MARKING_REPLY) as (gateway_port, _),
        nginx(tmp_path / "relay", GATEWAY, gateway_port) as (_, tls_port),
        Caller(tls=ssl.create_default_context(cafile=tmp_path / "relay/tls.pem")) as caller,
    ):
        url = f"https://127.0.0.1:{tls_port}{ohttp.relay_path(GATEWAY)}"
        reply = await caller.post(url, ohttp.REQUEST_TYPE, b"x", timeout_s=PATIENCE_S, max_bytes=99)
    assert reply == b"sealed response"
