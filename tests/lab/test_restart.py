"""`up` on a folder that `down` stopped, of this release and of 0.4.0."""

import asyncio
import contextlib
import json
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from blindpair.base.errors import Unavailable
from blindpair.client.purse import Purse
from blindpair.model import catalogue, reference
from blindpair.net.links import split_address
from blindpair.net.member import State, read_config, read_status
from blindpair_lab.local import wiring
from blindpair_lab.local.layout import Layout
from blindpair_lab.local.notes import Notes
from blindpair_lab.local.ports import Ports
from blindpair_lab.local.restarting import relaunch
from blindpair_lab.local.saved import saved_addresses, saved_plan
from tests.support.earlier_release import EarlierRelease
from tests.support.network import COMMAND, LocalNetwork, blindpair
from tests.support.waiting import wait_until

QUESTION = ("--seed=1", "--max-tokens=30", "Hello?")
ANSWER = reference.answer(catalogue.load("tiny"), "Hello?", 1, 30)
OLD_ANSWER = reference.answer(catalogue.load("tiny-0.4"), "Hello?", 1, 30)


def output(*arguments: object) -> str:
    done = blindpair(*arguments)
    assert done.returncode == 0, done.stderr or done.stdout
    return done.stdout


def status(root: Path) -> Any:
    return json.loads(output("status", "--json", "--dir", root))


def tokens_in(layout: Layout) -> set[bytes]:
    return {credit.token.id for credit in Purse(layout.wallet / "wallet").read().credits}


@pytest.fixture
def ports() -> Iterator[Ports]:
    with contextlib.closing(Ports()) as held:
        yield held


def stop_and_keep(layout: Layout, ports: Ports, stop: Callable[[], object]) -> None:
    """Holds each port as soon as it is free, since other tests take ports by the thousand."""
    addresses = (saved_addresses(layout, node).values() for node in layout.census().nodes)
    wanted = {split_address(address)[1] for each in addresses for address in each}
    with ThreadPoolExecutor() as threads:
        stopping = threads.submit(stop)
        while not stopping.done():
            wanted = {port for port in wanted if not ports.claim(port)}
            time.sleep(0.005)
        stopping.result()
    for port in wanted:
        ports.claim(port)


async def start_and_stop(layout: Layout) -> None:
    async with relaunch(layout.root, saved_plan(layout)):
        pass


def test_a_stopped_network_starts_again_with_its_accounts_and_keys(
    tmp_path: Path, ports: Ports, monkeypatch: pytest.MonkeyPatch
) -> None:
    layout = Layout(tmp_path)
    with contextlib.closing(LocalNetwork(tmp_path, "--volunteers=4", "--round-trip-ms=2")):
        assert output("ask", "--dir", tmp_path, *QUESTION) == ANSWER
        before = status(tmp_path)
        stop_and_keep(layout, ports, lambda: output("down", "--dir", tmp_path))
    assert before["accounts"] == {"granted": 61_000_000, "drawn": 256, "charged": 1, "returned": 0}
    stopped = blindpair("status", "--json", "--dir", tmp_path)
    assert (stopped.returncode, json.loads(stopped.stdout)["accounts"]) == (1, None)
    assert {"ledger", "volunteers", "gateway-1"} <= json.loads(stopped.stdout)["problems"].keys()
    one = blindpair("status", "--dir", tmp_path / "nodes" / "gateway-1")
    assert (one.returncode, one.stdout.splitlines()[2:]) == (1, ["gateway-1 is stopped."])
    tokens = tokens_in(layout)

    other_size = blindpair("up", "--dir", tmp_path, "--volunteers=6")
    assert (other_size.returncode, "has --volunteers 4" in other_size.stderr) == (2, True)
    address = split_address(read_config(layout.office / "config").replicas[-1].client)
    monkeypatch.setattr(wiring, "_LINGER_S", 0)
    with socket.create_server(address), pytest.raises(Unavailable, match=str(address[1])):
        asyncio.run(start_and_stop(layout))

    # The configuration names none of these ports, so their nodes can move.
    firsts = ("gateway-0", "issuer-0", "judge-0", "volunteer-0")
    moving = (
        saved_addresses(layout, node) for node in layout.census().nodes if node.name in firsts
    )
    with contextlib.ExitStack() as stack:
        for taken in (each for addresses in moving for each in addresses.values()):
            stack.enter_context(socket.create_server(split_address(taken)))
        stack.enter_context(contextlib.closing(LocalNetwork(tmp_path)))
        after = status(tmp_path)
        for name in ("accounts", "member_code", "page_url", "config_version"):
            assert after[name] == before[name]
        assert layout.census().round_trip_ms == 2
        assert output("ask", "--dir", tmp_path, *QUESTION) == ANSWER
        assert status(tmp_path)["accounts"] == before["accounts"] | {"charged": 2}
    assert tokens_in(layout) < tokens


@pytest.fixture
def old(tmp_path: Path, earlier: EarlierRelease) -> Iterator[Layout]:
    earlier.output("up", "--dir", tmp_path, "--volunteers=12", "--cover-floor=0", "--detach")
    yield Layout(tmp_path)
    output("down", "--dir", tmp_path)


def state_of(layout: Layout, name: str) -> State | None:
    own_word = read_status(layout.nodes / name)
    return own_word.state if own_word else None


def evict(layout: Layout, earlier: EarlierRelease, name: str) -> None:
    def is_caught() -> bool:
        assert earlier.run("ask", "--dir", layout.root, *QUESTION).stdout in (OLD_ANSWER, "")
        return state_of(layout, name) is State.EVICTED

    Notes(layout, name).cheats_one_in = 1
    wait_until(is_caught)
    Notes(layout, name).cheats_one_in = 0


def kill_when(layout: Layout, ports: Ports, has_come: Callable[[], object]) -> None:
    with subprocess.Popen([*COMMAND, "up", "--dir", layout.root]) as launcher:

        def kill() -> None:
            launcher.kill()
            output("down", "--dir", layout.root)

        try:
            wait_until(has_come)
            stop_and_keep(layout, ports, kill)
        finally:
            launcher.kill()


def test_a_network_of_the_last_release_is_upgraded_with_its_verdicts_and_pardons(
    old: Layout, earlier: EarlierRelease, ports: Ports
) -> None:
    office, (convict, pardoned) = old.office, ("volunteer-4", "volunteer-5")  # operators of one
    for name in (convict, pardoned):
        evict(old, earlier, name)
    own_word = read_status(old.nodes / pardoned)
    assert own_word
    earlier.output("amend", "--dir", old.root, f"pardon={own_word.key}")
    shown = {
        name: earlier.output("office", name, "--dir", office) for name in ("evictions", "balances")
    }
    heading, *rows = shown["evictions"].splitlines(keepends=True)
    shown["evictions"] = "".join([heading, *sorted(rows)])  # That release kept no order.
    stop_and_keep(old, ports, lambda: earlier.output("down", "--dir", old.root))
    tokens = tokens_in(old)
    # A pardon admits the operator's new machines. The other operator's new machine stays out.
    for name in (convict, pardoned):
        (old.nodes / name / "signing.key").unlink()

    kill_when(old, ports, lambda: [it.role for it in old.census().nodes].count("ledger") == 7)
    kill_when(old, ports, lambda: len(read_config(office / "config").replicas) == 7)
    kill_when(old, ports, (old.nodes / "ledger-1/ledger-seats").exists)
    output("up", "--dir", old.root, "--detach")
    after = status(old.root)
    assert [node["role"] for node in after["nodes"]].count("ledger") == 7
    assert (after["config_version"], len(read_config(office / "config").replicas)) == (3, 7)
    assert {name: output("office", name, "--dir", office) for name in shown} == shown
    assert shown["evictions"].count("yes") == 1
    assert (state_of(old, convict), state_of(old, pardoned)) == (State.EVICTED, State.SERVING)
    assert output("ask", "--dir", old.root, *QUESTION) == OLD_ANSWER
    charged = after["accounts"]["charged"]
    assert status(old.root)["accounts"] == after["accounts"] | {"charged": charged + 1}
    assert len(tokens - tokens_in(old)) == 1

    output("amend", "--dir", old.root, "model=tiny")
    assert output("ask", "--dir", old.root, *QUESTION) == ANSWER != OLD_ANSWER
