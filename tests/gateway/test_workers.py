"""Gateways of several processes, of which one is killed or frozen in the middle of answers."""

import asyncio
import contextlib
import signal
from collections.abc import AsyncIterator, Iterator

import pytest

from blindpair.base.errors import Refused, Unavailable
from blindpair.client.events import Attempting, Event, Reconnecting
from blindpair.client.mirror import follow
from blindpair.model import catalogue, reference
from blindpair.net.calls import Caller
from blindpair.net.folder import Folder
from blindpair.protocol import bhttp, ohttp, polls
from blindpair.protocol.config import Role
from blindpair.protocol.polls import Reason, Refusal, Reply
from blindpair_lab.local.processes import Process
from tests.support.network import LocalNetwork
from tests.support.waiting import PATIENCE_S, eventually

PROMPT, TOKENS, ASKERS, WORKERS = "May my landlord change the locks?", 200, 3, 2


@pytest.fixture(scope="module")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalNetwork]:
    options = ("--volunteers=8", f"--workers={WORKERS}", "--round-trip-ms=6")
    with contextlib.closing(LocalNetwork(tmp_path_factory.mktemp("workers"), *options)) as running:
        yield running


def cores(network: LocalNetwork) -> list[Process]:
    return [Process.of(node.pid) for node in network.nodes("gateway")]


@contextlib.asynccontextmanager
async def midstream(network: LocalNetwork) -> AsyncIterator[list[Event]]:
    """The block starts once every answer has. After it, each must be right and charged once."""
    texts, events = [""] * ASKERS, list[Event]()

    async def ask(seed: int) -> None:
        while not texts[seed]:
            with contextlib.suppress(Refused):
                async with network.client() as client:
                    pieces = client.ask(
                        PROMPT, seed=seed, max_tokens=TOKENS, on_progress=events.append
                    )
                    async for piece in pieces:
                        texts[seed] += piece.text

    before = await network.audit()
    async with asyncio.timeout(2 * PATIENCE_S), asyncio.TaskGroup() as askers:
        for seed in range(ASKERS):
            askers.create_task(ask(seed))
        await eventually(lambda: all(texts), PATIENCE_S)
        assert min(map(len, texts)) < TOKENS
        yield events
    model, after = catalogue.load("tiny"), await network.audit()
    assert texts == [reference.answer(model, PROMPT, seed, TOKENS) for seed in range(ASKERS)]
    assert after.charged == before.charged + ASKERS
    assert not after.violations()


@pytest.mark.parametrize("harm", [signal.SIGKILL, signal.SIGSTOP])
async def test_a_lost_worker_is_replaced_and_its_answers_go_on(
    network: LocalNetwork, harm: signal.Signals
) -> None:
    gateways = cores(network)
    async with midstream(network):
        victims = [core.descendants()[0] for core in gateways]
        for victim in victims:
            victim.send(harm)
        await eventually(lambda: not any(victim.alive for victim in victims))
        await eventually(lambda: all(len(core.descendants()) == WORKERS for core in gateways))


async def test_clients_leave_a_frozen_core_although_its_workers_live(network: LocalNetwork) -> None:
    async with midstream(network) as events:
        in_use = next(event.gateway for event in events if isinstance(event, Attempting))
        nodes = network.nodes("gateway")
        [core] = (Process.of(n.pid) for n in nodes if Folder(n.dir).signer().public == in_use)
        core.send(signal.SIGSTOP)
        try:
            await eventually(lambda: Reconnecting() in events)
        finally:
            core.send(signal.SIGCONT)


async def test_a_poll_is_opened_once_among_all_workers_and_their_successors(
    network: LocalNetwork,
) -> None:
    """The kernel picks a worker for each connection. One takes all 30 once in 500 million runs."""
    rules = network.config().rules
    async with Caller() as caller, follow(network.config(), caller) as mirror:
        gateway = mirror.roster.listed(Role.GATEWAY)[0]
    # The worker itself refuses this one, so a busy core cannot leave the reply empty.
    request = bhttp.encode_request(bhttp.Request("POST", polls.POLL_PATH, b"\xc1"))
    plaintext = bhttp.pad(request, rules.poll_request_bytes - ohttp.REQUEST_OVERHEAD_BYTES)
    body, exchange = ohttp.seal_request(ohttp.KeyConfig.decode(gateway.ohttp_config), plaintext)

    async def post() -> Reply | None:
        """A worker whose core is behind, as after the last test, leaves a poll unread."""
        url = gateway.url + ohttp.GATEWAY_PATH
        async with asyncio.timeout(PATIENCE_S), Caller() as caller:
            while True:
                with contextlib.suppress(Unavailable):
                    response = await caller.post(
                        url, ohttp.REQUEST_TYPE, body, timeout_s=PATIENCE_S, max_bytes=9999
                    )
                    return polls.unpack_reply(exchange.open_response(response))

    assert await post() == Reply(None, Refusal(Reason.MALFORMED))
    assert [await post() for _ in range(30)] == [None] * 30
    victims = [worker for core in cores(network) for worker in core.descendants()]
    for victim in victims:
        victim.send(signal.SIGKILL)
    await eventually(lambda: not any(victim.alive for victim in victims))
    await eventually(lambda: all(len(core.descendants()) == WORKERS for core in cores(network)))
    assert [await post() for _ in range(30)] == [None] * 30


async def test_workers_end_with_their_core(network: LocalNetwork) -> None:
    core = cores(network)[0]
    workers = core.descendants()
    assert len(workers) == WORKERS
    core.send(signal.SIGKILL)
    await eventually(lambda: not any(worker.alive for worker in workers))
