"""Gateways of several processes, of which one is killed or frozen in the middle of answers."""

import asyncio
import contextlib
import signal
from collections.abc import AsyncIterator, Iterator

import pytest

from blindpair.base.errors import Refused
from blindpair.client.events import Attempting, Event, Reconnecting
from blindpair.model import catalogue, reference
from blindpair.net.folder import Folder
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


async def test_workers_end_with_their_core(network: LocalNetwork) -> None:
    core = cores(network)[0]
    workers = core.descendants()
    assert len(workers) == WORKERS
    core.send(signal.SIGKILL)
    await eventually(lambda: not any(worker.alive for worker in workers))
