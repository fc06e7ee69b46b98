import asyncio
import itertools
import time
from unittest import mock

import pytest

from blindpair.net import bursts
from blindpair.net.calls import Caller
from blindpair.net.http import Reply, Request, Route, serve
from blindpair.net.member import background
from tests.support.waiting import eventually


async def echo(request: Request) -> Reply:
    return Reply(request.body, "a/b")


@pytest.mark.parametrize("is_busy", [True, False])
async def test_only_a_busy_server_naps_and_it_still_takes_new_callers(is_busy: bool) -> None:
    used_s = itertools.count(step=float(is_busy))
    with (
        mock.patch.object(bursts, "_SPELL_S", 0.05),
        mock.patch("time.thread_time", side_effect=used_s) as looks,
        mock.patch("time.sleep", wraps=time.sleep) as naps,
    ):
        async with (
            serve("127.0.0.1", 0, [Route("POST", "/", echo, "a/b", 9)]) as port,
            background(bursts.work_in_bursts()),
            Caller() as caller,
        ):
            await eventually(lambda: looks.call_count > 4)
            url, bodies = f"http://127.0.0.1:{port}", [b"%d" % number for number in range(200)]
            calls = (caller.post(url, "a/b", each, timeout_s=60, max_bytes=9) for each in bodies)
            assert await asyncio.gather(*calls) == bodies
    assert naps.called == is_busy
    assert all(nap.args[0] <= bursts.BURST_EVERY_S for nap in naps.call_args_list)
