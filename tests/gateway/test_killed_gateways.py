"""Kept output passes from a killed gateway to another, through a real ledger and its gates."""

import asyncio
import signal
from collections.abc import Callable

from blindpair.client.request import Request, State
from blindpair.net.folder import Folder
from blindpair.protocol.config import Role
from blindpair.protocol.polls import Reply
from blindpair.protocol.roster import Machine
from blindpair_lab.local.processes import Process
from tests.gateway.test_network import Outsider, expected, outsider  # noqa: F401
from tests.support.network import LocalNetwork
from tests.support.waiting import PATIENCE_S


async def hear_until(
    member: Outsider, gateway: Machine, request: Request, is_last: Callable[[Reply], object]
) -> Reply:
    """That reply is not heard. The client's clock stands still, and it leaves no slow pair."""
    async with asyncio.timeout(PATIENCE_S):
        while True:
            assert not request.is_over, request.error
            if reply := await member.poll(gateway, request):
                if is_last(reply):
                    return reply
                request.hear(request.turn, Reply(reply.stream) if reply.stream else reply, 0)
            await asyncio.sleep(0.2)


async def test_a_token_without_spare_outlives_a_lost_reply_and_its_gateways_death(
    network: LocalNetwork,
    outsider: Outsider,  # noqa: F811
) -> None:
    before, (living, doomed) = await network.audit(), outsider.mirror.roster.listed(Role.GATEWAY)
    request = outsider.request(await outsider.wallet.take(outsider.mirror.roster))

    def has_output(reply: Reply) -> object:
        return reply.stream and reply.stream.count

    # As if the last 120 that left the first gateway had been lost, which leaves 8 of the spare.
    last = await hear_until(
        outsider, living, request, lambda it: it.stream and it.stream.index + it.stream.count > 120
    )
    assert last.stream
    had = last.stream.index + last.stream.count - 120
    request.output = request.output[:had]

    lost = await hear_until(outsider, doomed, request, has_output)
    nodes = network.nodes("gateway")
    [victim] = (it for it in nodes if Folder(it.dir).signer().public == doomed.key)
    Process.of(victim.pid).send(signal.SIGKILL)

    kept = await hear_until(outsider, living, request, has_output)
    assert lost.stream
    assert kept.stream
    assert (kept.stream.manifest, kept.stream.index) == (lost.stream.manifest, 0)
    request.hear(request.turn, kept, 0)
    assert len(request.output) >= had + lost.stream.count

    assert (await outsider.finish(living, request)).state is State.FINISHED
    assert request.text == expected(1, len(request.text))
    after = await network.audit()
    assert after.charged == before.charged + 1
    assert not after.violations()
