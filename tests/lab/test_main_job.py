"""The main job through a real network: a private, paid-for answer that equals the reference."""

import asyncio
import json
import random

from blindpair.model import catalogue, reference
from blindpair_lab.workloads.traffic import make_prompt
from tests.support.network import LocalNetwork, blindpair

PROMPT = make_prompt(random.Random(1), 600)


async def test_the_answer_equals_the_reference_and_is_paid_for(network: LocalNetwork) -> None:
    before = await network.audit()
    arguments = ("ask", "--dir", network.root, "--seed", 7, "--max-tokens", 300, PROMPT)
    asking = asyncio.create_task(asyncio.to_thread(blindpair, *arguments))
    most_hosts = 0
    while not (await asyncio.wait([asking], timeout=0.1))[0]:
        most_hosts = max(most_hosts, sum(n.hosting or 0 for n in network.nodes("volunteer")))
    assert asking.result().returncode == 0, asking.result().stderr
    assert asking.result().stdout == reference.answer(catalogue.load("tiny"), PROMPT, 7, 300)
    assert most_hosts >= 2
    after = await network.audit()
    assert (after.charged, after.writes) == (before.charged + 1, before.writes + 1)
    assert list((after.payouts - before.payouts).values()) == [300] * 4
    assert not after.violations()


def test_status_lists_every_node_as_a_process_of_its_own(network: LocalNetwork) -> None:
    status = json.loads(blindpair("status", "--dir", network.root, "--json").stdout)
    assert status["launcher"].endswith(".html")
    assert status["page_url"].startswith("http://127.0.0.1:")
    assert status["bookmark"].startswith("data:text/html,")
    assert status["page_url"].rstrip("/") in status["bookmark"]
    for node in status["nodes"]:
        assert {"name", "role", "operator", "pid", "dir", "state"} <= node.keys()
        assert ("hosting" in node) == (node["role"] == "volunteer")
        assert node["state"] == "serving"
    assert len({node["pid"] for node in status["nodes"]}) == len(status["nodes"]) >= 20


def test_a_second_network_may_not_take_the_folder(network: LocalNetwork) -> None:
    result = blindpair("up", "--dir", network.root, "--detach")
    assert result.returncode == 2
    assert "already running" in result.stderr
    assert all(node.state == "serving" for node in network.nodes("gateway"))
