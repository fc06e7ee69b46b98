"""Nothing that the stock clients do tells an issuer when they ask, or a committee who they are."""

import asyncio
import os
import re
import subprocess
import time
from pathlib import Path
from unittest import mock

import pytest

from blindpair.client import wallet as wallets
from blindpair.client.client import Client
from blindpair.client.completions import Completion
from blindpair.client.replay import Replay
from blindpair.model import catalogue, reference
from blindpair.protocol.config import Rules
from tests.support.issuers import Issuers
from tests.support.network import COMMAND, LocalNetwork, blindpair
from tests.web.world import World

MODEL = catalogue.load("tiny")


def test_ask_draws_its_seed_and_says_which(network: LocalNetwork) -> None:
    seeds: list[int] = []
    for _ in range(2):
        result = blindpair("ask", "--dir", network.root, "--max-tokens", 8, "Hello?")
        seeds += map(int, re.findall(r"--seed (\d+)", result.stderr))
        assert result.stdout == reference.answer(MODEL, "Hello?", seeds[-1], 8)
    assert len(set(seeds)) == 2
    assert max(seeds) > 2**48


def test_ask_takes_a_question_that_is_typed_at_a_terminal(network: LocalNetwork) -> None:
    keyboard, terminal = os.openpty()
    os.write(keyboard, b"Hello?\n\x04")
    command = [*COMMAND, "ask", f"--dir={network.root}", "--seed=1", "--max-tokens=8", "-"]
    answer = subprocess.check_output(command, stdin=terminal, text=True, timeout=500)
    os.close(keyboard)
    os.close(terminal)
    assert answer == reference.answer(MODEL, "Hello?\n", 1, 8)


async def test_the_endpoint_draws_a_seed_unless_it_is_given_one() -> None:
    """Its client does, which has no credit token here, so that nothing is sent."""
    world = World(volunteers=40, operators=40)
    mirror = mock.AsyncMock(config=world.config, roster=world.roster)
    wallet = mock.AsyncMock(held_back_until_s=0)
    wallet.take.side_effect = wallets.OutOfCredit
    replay_by = mock.AsyncMock(return_value=Replay(""))
    client = Client(mirror, wallet, mock.Mock(), replay_by=replay_by)

    async def seed_of(body: bytes) -> int:
        wish = Completion(body, Rules("tiny", bytes(32)), 0).wish(now=True)
        with pytest.raises(wallets.OutOfCredit):
            await anext(client.ask(wish.prompt, seed=wish.seed, max_tokens=wish.max_tokens))
        return int(replay_by.call_args.args[1].seed)

    seeds = {await seed_of(b'{"prompt": "Hello?"}') for _ in range(100)}
    assert len(seeds) == 100
    assert max(seeds) > 2**60
    assert await seed_of(b'{"prompt": "Hello?", "seed": 0}') == 0


async def test_a_question_that_finds_no_token_waits_a_random_time_after_the_draw(
    issuers: Issuers, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """That a question obeys the time, and says so, is in tests/client/test_hiding.py."""
    monkeypatch.setattr(wallets, "WAIT_AFTER_DRAW_MAX_S", 2.0)

    async def wait_s(number: int) -> float:
        wallet = wallets.Wallet(issuers.code, issuers.caller, tmp_path / str(number), 2)
        await wallet.take(issuers.roster)
        until_s, now_s = wallet.held_back_until_s, time.monotonic()
        await wallet.take(issuers.roster)
        assert wallet.held_back_until_s == until_s
        return until_s - now_s

    waits_s = await asyncio.gather(*map(wait_s, range(30)))
    assert min(waits_s) < 1 < max(waits_s)
