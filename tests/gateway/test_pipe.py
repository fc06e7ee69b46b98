"""What lies between a worker and the core."""

import contextlib
import socket
from unittest import mock

import pytest

from blindpair.base.errors import BadInput, Unavailable
from blindpair.gateway import messages
from blindpair.gateway.server import REPLY_AFTER_S
from blindpair.gateway.workers import Pipe, Supervisor
from blindpair.net.links import shared_listeners
from blindpair.protocol.dispatch import AdvertisedCapacity
from blindpair.protocol.polls import Fetch, Poll
from blindpair_lab.local.ports import LOOPBACK, Ports

POLLED = messages.Polled(1, bytes(32), Poll(Fetch(bytes(32), 0)))
HEARD = messages.Heard(2, [AdvertisedCapacity(bytes(8), 1, 1)])


async def test_messages_arrive_together_and_in_order_until_the_other_end_goes() -> None:
    worker, core = [
        await Pipe[messages.ToCore].over(end, messages.ToCore, 0.01) for end in socket.socketpair()
    ]
    with contextlib.closing(core):
        worker.post(POLLED)
        worker.post(HEARD)
        assert (await core.receive())[1] == [POLLED, HEARD]
        worker.close()
        with pytest.raises(Unavailable):
            await core.receive()


@pytest.mark.parametrize(("waited_s", "taken"), [(0, [POLLED, HEARD]), (REPLY_AFTER_S, [HEARD])])
def test_a_core_that_is_behind_drops_polls_and_nothing_else(
    waited_s: float, taken: list[messages.ToCore]
) -> None:
    scheduler, server = mock.Mock(), mock.Mock()
    Supervisor(scheduler, mock.Mock())._take(server, waited_s, [POLLED, HEARD])
    scheduler.take.assert_called_once_with(server, taken)
    assert server.mock_calls == [mock.call(messages.Behind())] * (POLLED not in taken)


def test_a_second_gateway_cannot_share_the_first_ones_port() -> None:
    with contextlib.closing(Ports()) as ports, contextlib.ExitStack() as listening:
        port = ports.reserve()
        assert len(listening.enter_context(shared_listeners(LOOPBACK, port, 3))) == 3
        with pytest.raises(BadInput):
            listening.enter_context(shared_listeners(LOOPBACK, port, 3))
