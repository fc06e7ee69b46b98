"""X1, from Python and on real processes: two of a committee forge output past the MACs."""

import contextlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

import blindpair
from blindpair.model import catalogue, reference
from blindpair_lab.local.notes import Notes
from blindpair_lab.trial.faults import collude
from tests.support.network import LocalNetwork
from tests.support.network import blindpair as command

PROMPT = "May my landlord change the locks?"


def expected(prompt: str, seed: int) -> str:
    return reference.answer(catalogue.load("tiny"), prompt, seed, 50)


@pytest.fixture(scope="module")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalNetwork]:
    root = tmp_path_factory.mktemp("network")
    with contextlib.closing(LocalNetwork(root, "--volunteers=12")) as running:
        collude(running.layout, [node.name for node in running.nodes("volunteer")])
        yield running


def forged(network: LocalNetwork) -> set[str]:
    notes = (Notes(network.layout, node.name) for node in network.nodes("volunteer"))
    return {manifest for each in notes for _, manifest in each.forgeries()}


def test_with_every_volunteer_colluding_no_wrong_token_is_ever_shown(network: LocalNetwork) -> None:
    def ask(seed: int) -> int:
        """Returns how many forgeries the device stopped."""
        prompt, notes = f"{PROMPT} {seed}", list[str]()
        pieces = list[str]()
        with blindpair.connect(network.root, notes.append) as line, pytest.raises(blindpair.Paused):
            pieces.extend(line.stream(prompt, seed=seed, max_tokens=50))
        assert expected(prompt, seed).startswith("".join(pieces))
        return sum("stopped forged output" in words for words in notes)

    before = forged(network)
    with ThreadPoolExecutor() as askers:
        stopped = list(askers.map(ask, range(4)))
    assert all(1 <= count <= 3 for count in stopped), stopped
    assert len(forged(network) - before) >= sum(stopped)


def test_ask_fails_explicitly_and_says_what_it_stopped(network: LocalNetwork) -> None:
    result = command("ask", "--dir", network.root, "--seed=7", "--max-tokens=50", PROMPT)
    assert (result.returncode, "stopped forged output" in result.stderr) == (1, True)
    assert expected(PROMPT, 7).startswith(result.stdout)
