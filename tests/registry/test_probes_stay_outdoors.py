"""A volunteer on the internet cannot have a registry call its own machine or its neighbours."""

import asyncio
from unittest.mock import Mock

import pytest

from blindpair.base.signing import Signer
from blindpair.net.links import Links
from blindpair.protocol import heartbeat
from blindpair.registry import probing


async def is_called(host, source):
    """Whether a probe reaches a port on the registry's machine, which the volunteer calls so."""
    calls = []

    def hang_up(_reader, writer):
        calls.append(writer)
        writer.close()

    async with await asyncio.start_server(hang_up, "127.0.0.1", 0) as neighbour:
        presence, session = Mock(), Mock(far_end=(source, 1))
        presence.enrolment.machine.address = f"{host}:{neighbour.sockets[0].getsockname()[1]}"
        prober = probing.Prober(Links(Signer.generate()), probing.Turnstile(), session, presence)
        prober._listening = heartbeat.Listening(0)  # so that it never calls `source`
        assert await prober._find_door() == ""
    return bool(calls)


@pytest.mark.parametrize("source", ["11.0.0.1", "2a00::1"])
@pytest.mark.parametrize(
    "host", ["127.0.0.1", "localhost", "127.1", "2130706433", "0", "[::ffff:127.0.0.1]"]
)
async def test_however_it_spells_the_address(host, source):
    assert not await is_called(host, source)


async def test_one_that_is_itself_a_neighbour_is_called():
    assert await is_called("localhost", "127.0.0.1")
