"""A link that is read by sweeps behaves as any other, and is read by nothing else."""

import asyncio
import contextlib
import os
from collections.abc import AsyncIterator

import pytest

from blindpair.base.errors import Unavailable
from blindpair.base.signing import Signer
from blindpair.net.links import Link, Links
from blindpair.net.member import background
from blindpair.net.sweeps import SWEEP_EVERY_S, Sweeper

PATIENCE_S = 60


@contextlib.asynccontextmanager
async def swept(sweeper: Sweeper) -> AsyncIterator[tuple[Link, Link]]:
    """The caller's end, and the one that is swept."""
    server, accepted = Links(Signer.generate()), asyncio.Queue[Link]()

    async def handle(link: Link) -> None:
        await link.receive()  # as a registry reads a `Join` first
        link.join_sweeps(sweeper)
        accepted.put_nowait(link)
        await asyncio.Event().wait()

    async with server.serve("127.0.0.1:0", handle) as port:
        with await Links(Signer.generate()).dial(f"127.0.0.1:{port}", server.signer.public) as link:
            link.post(b"first")
            yield link, await accepted.get()


async def test_frames_wait_for_a_sweep_and_then_come_in_order() -> None:
    frames, taken = [b"beat", b"beat", bytes(range(256)) * 500, b"last"], list[bytes]()

    def take(frame: bytes) -> float:
        taken.append(frame)
        return float(frame == b"last")

    async with swept(sweeper := Sweeper()) as (caller, ours):
        reading = asyncio.create_task(ours.hand_over(take, 2**17))
        for frame in frames:
            caller.post(frame)
        await asyncio.sleep(3 * SWEEP_EVERY_S)
        assert not taken
        async with background(sweeper.run()), asyncio.timeout(PATIENCE_S):
            await reading
            ours.post(large := os.urandom(2**22))
            assert (taken, await caller.receive()) == (frames, large)


async def test_a_link_that_ends_is_noticed_and_the_sweeps_go_on_for_the_next() -> None:
    async with background((sweeper := Sweeper()).run()):
        for _ in range(2):
            async with swept(sweeper) as (caller, ours):
                caller.post(b"beat")
                assert await ours.receive(PATIENCE_S) == b"beat"
                caller.close()
                with pytest.raises(Unavailable):
                    await asyncio.wait_for(ours.receive(2 * PATIENCE_S), PATIENCE_S)
