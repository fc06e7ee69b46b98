"""One volunteer, within its link's rate limit, must not be able to use up a gateway's server.

The limit counts bytes, but a server checks a signature for each message of 110 bytes, even of an
attempt that does not exist. A volunteer has such a link to every gateway.
"""

import contextlib
import time
from types import SimpleNamespace

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError, Unavailable
from blindpair.base.signing import Signer
from blindpair.gateway.server import Server
from blindpair.net import links
from blindpair.protocol import ohttp
from blindpair.protocol.config import Rules
from blindpair.protocol.dispatch import MAX_BUNDLED, Bundle, Tokens
from tests.support.known_bugs import known_bug


@pytest.mark.asyncio
@known_bug("G10", "lets one volunteer ask for")
async def test_a_flood_of_small_outputs_takes_a_small_share_of_the_server(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """The limit's clock moves only when it waits, so a busy machine changes nothing."""
    signer, now_s = Signer.generate(), 0.0
    signature = signer.sign("anything")
    flood = tuple(Tokens(bytes(32), at, b"", signature) for at in range(MAX_BUNDLED))
    frame = encode(Bundle(flood))

    async def sleep(time_s: float) -> None:
        nonlocal now_s
        now_s += time_s

    async def receive(*_: object) -> bytes:
        if now_s > 1:
            raise Unavailable("enough")
        return frame

    loop = SimpleNamespace(time=lambda: now_s)
    monkeypatch.setattr(
        links, "asyncio", SimpleNamespace(sleep=sleep, get_running_loop=lambda: loop)
    )
    server = Server(
        Rules("tiny", bytes(32)), b"g" * 32, ohttp.GatewayKey(b"k" * 32), lambda _: None
    )
    used_s = time.thread_time()
    with contextlib.suppress(BlindpairError):
        await server._listen(0, SimpleNamespace(peer=signer.public, receive=receive))  # type: ignore[arg-type]
    cores = (time.thread_time() - used_s) / 2  # a second of burst, and a second at the limit
    assert cores < 0.2, f"the limit lets one volunteer ask for {cores:.1f} cores"
