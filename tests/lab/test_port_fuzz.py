"""Strangers and members send forged messages to every port of a running network."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.support import census
from tests.support.network import LocalNetwork
from tests.support.port_fuzz import VOLUNTEERS, fuzz


@pytest.fixture
def network(tmp_path: Path) -> Iterator[LocalNetwork]:
    with contextlib.closing(LocalNetwork(tmp_path, VOLUNTEERS)) as running:
        yield running


def test_every_excuse_names_a_message_that_exists() -> None:
    messages = census.every_message()
    names = (name for names in census.NOT_FUZZED.values() for name in names)
    assert [n for n in names if not any(census.is_under(kind, n) for kind in messages)] == []


async def test_forged_messages_end_no_process_and_spoil_no_answer(network: LocalNetwork) -> None:
    fuzzer = await fuzz(network, seed=1, rounds=8)
    assert fuzzer.left_out() == []
    reached = fuzzer.reached
    for role in ("registry", "volunteer", "judge", "gateway"):
        assert reached[f"{role} link, member"], role
    for role in ("relay", "gateway", "issuer", "mirror", "ledger"):
        assert reached[f"{role} port, bare"], role
