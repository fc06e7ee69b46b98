"""The page outlives the machines that serve it. These tests have a larger network, to spoil."""

import contextlib
import os
import signal
from collections.abc import Iterator

import pytest

from blindpair.net.folder import Folder
from tests.support.browser import PROMPT, Meddler, Visit, expected
from tests.support.network import LocalNetwork

pytestmark = pytest.mark.asyncio(loop_scope="module")


@pytest.fixture(scope="module")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalNetwork]:
    # The delay makes an answer last long enough to be interrupted, on however fast a machine,
    # and even if the test itself stands still for some seconds.
    options = ("--volunteers=18", "--round-trip-ms=20", "--cover-floor=0")
    with contextlib.closing(LocalNetwork(tmp_path_factory.mktemp("network"), *options)) as running:
        yield running


def kill(network: LocalNetwork, role: str, key: bytes) -> None:
    [pid] = [node.pid for node in network.nodes(role) if Folder(node.dir).signer().public == key]
    os.kill(pid, signal.SIGKILL)


async def test_a_host_is_killed_in_mid_answer(visit: Visit) -> None:
    meddler = await Meddler(visit).start()
    await visit.enter()
    await visit.ask(PROMPT)
    await visit.page.wait_for_selector("#answer:not(:empty)")
    kill(visit.network, "volunteer", meddler.manifests[-1].terms.committee.hosts[0])
    await visit.was_told("The answer was interrupted")
    assert await visit.answer() == expected()
    assert await visit.was_always_right()
    assert 0 < meddler.manifests[-1].terms.job.answer_length < 100


async def test_the_gateway_is_killed_in_mid_answer(visit: Visit) -> None:
    before = await visit.network.audit()
    await visit.enter()
    await visit.ask(PROMPT)
    await visit.page.wait_for_selector("#answer:not(:empty)")
    kill(visit.network, "gateway", Meddler(visit).gateway_asked())
    await visit.was_told("Trying another way")
    assert await visit.answer() == expected()
    assert await visit.was_always_right()
    after = await visit.network.audit()
    assert (after.charged, after.writes) == (before.charged + 1, before.writes + 1)
