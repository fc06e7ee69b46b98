"""The time that a flood takes is charged to the link that it came on."""

import asyncio
import contextlib
import time
from types import SimpleNamespace
from typing import Any
from unittest import mock

import pytest

from blindpair.base.errors import Unavailable
from blindpair.base.signing import Signer
from blindpair.net.links import MAX_FRAME_BYTES, Link, Links, Taker
from blindpair.volunteer import switchboard
from blindpair.volunteer.channels import Channel, Peer
from tests.volunteer.test_limits import Machine


@pytest.mark.parametrize("stage", ["handling", "decrypting"])
async def test_the_time_that_a_flood_takes_is_charged_to_its_own_link(
    stage: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A frame's cost is made up. The two cases differ only in the stage at which it falls."""
    machine, channel = Machine(cores=0.25), Channel(Peer.GATEWAY, bytes(32))

    async def hand_over(take: Taker, *_: object) -> float:
        if machine.now_s > 5:
            raise Unavailable("the flood is over")
        machine.work(reading_s := 0.002 * (stage == "decrypting"))
        link.reading_s += reading_s
        return take(bytes(100))

    async def sleep(time_s: float) -> None:
        machine.rest(time_s)

    link: Any = SimpleNamespace(
        hand_over=hand_over, reading_s=0.0, answered_bytes=0, answers_bytes=0
    )
    board = mock.Mock(_links={channel: link}, _throttle=machine.throttle)
    board._hand_over = lambda *_: machine.work(0.002 * (stage == "handling"))
    monkeypatch.setattr(switchboard, "time", SimpleNamespace(monotonic=lambda: machine.now_s))
    monkeypatch.setattr(switchboard, "asyncio", SimpleNamespace(sleep=sleep))
    with contextlib.suppress(Unavailable):
        await switchboard.Switchboard._read(board, channel, link)
    rest_s = machine.throttle.rest_after_reading(Peer.HOST_A, 100)
    assert rest_s < 0.25, f"the partner rests {rest_s:.2f} s for the gateway's flood"


async def test_a_real_link_counts_its_decrypting_and_not_its_waiting() -> None:
    signer, frame = Signer.generate(), bytes(MAX_FRAME_BYTES)

    async def flood(link: Link) -> None:
        await asyncio.sleep(1)
        for _ in range(25):
            await link.send(frame)
        await link.receive()

    async with Links(signer).serve("127.0.0.1:0", flood) as port:
        with await Links(Signer.generate()).dial(f"127.0.0.1:{port}", signer.public) as link:
            started_s = time.monotonic()
            for _ in range(25):
                await link.receive()
            # No processor decrypts 100 MB in 5 ms.
            assert 0.005 < link.reading_s < time.monotonic() - started_s - 0.5
