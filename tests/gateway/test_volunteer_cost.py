"""One volunteer, within its link's rate limit, must not be able to use up a gateway's server.

A server may have to check a signature for each message of 110 bytes, even of an attempt that does
not exist. A volunteer has such a link to every gateway.
"""

import contextlib
import time
from types import SimpleNamespace

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError, Unavailable
from blindpair.base.signing import Signer
from blindpair.gateway.server import Server
from blindpair.mpc.transcript import Transcript
from blindpair.net import links
from blindpair.protocol import ohttp
from blindpair.protocol.config import Rules
from blindpair.protocol.dispatch import MAX_BUNDLED, Bundle, Draft, Tokens
from blindpair.protocol.envelopes import SEALED_TOKEN_BYTES


@pytest.mark.asyncio
@pytest.mark.parametrize("kind", ["forged", "signed apart", "signed together", "long"])
async def test_a_flood_of_small_outputs_takes_a_small_share_of_the_server(
    kind: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The limit's clock moves only when it waits, so a busy machine changes nothing."""
    signer, now_s = Signer.generate(), 0.0
    sealed = bytes(1024 * SEALED_TOKEN_BYTES if kind == "long" else 0)
    drafts = [Draft(bytes(32), at, sealed, Transcript()) for at in range(MAX_BUNDLED)]
    if kind == "forged":
        signature = signer.sign("anything")
        flood = [Tokens(bytes(32), at, b"", signature) for at in range(MAX_BUNDLED)]
    elif kind == "signed apart":
        flood = [Tokens.signed(signer, *draft) for draft in drafts]
    else:
        flood = Tokens.signed_together(signer, drafts)
    frame = encode(Bundle(tuple(flood)))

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
        await server.visits._listen(0, SimpleNamespace(peer=signer.public, receive=receive))  # type: ignore[arg-type]
    cores = (time.thread_time() - used_s) / 2  # a second of burst, and a second at the limit
    assert cores < 0.2, f"the limit lets one volunteer ask for {cores:.1f} cores"
