"""Open bugs by which work is unpaid, or paid for again. docs/KNOWN-ISSUES.md has each."""

import asyncio
from unittest import mock

import pytest

from blindpair.base.codec import encode
from blindpair.client.events import Paused
from blindpair.client.purse import Contents
from blindpair.client.wallet import Wallet
from blindpair.issuer.members import new_code
from tests.client import test_killed_agent
from tests.client.test_killed_agent import heal, next_client
from tests.client.test_paying_once import LETTER
from tests.client.test_second_try import amend
from tests.support.front import withhold
from tests.support.known_bugs import known_bug
from tests.support.rehearsal import Rehearsal, issuer_key
from tests.support.tokens import mint
from tests.support.waiting import eventually

home = test_killed_agent.home


@known_bug("K-16", "a spent token is offered again")
async def test_a_restored_wallet_shows_no_spent_token(tmp_path):
    path, roster = tmp_path / "wallet", Rehearsal().roster
    backup, shown = encode(Contents(tuple(mint(issuer_key()) for _ in range(8)))), []
    for _ in range(2):
        path.write_bytes(backup)
        shown.append(await Wallet(new_code(), mock.Mock(), path).take(roster))
    assert shown[0] != shown[1], "a spent token is offered again"


@known_bug("T-record-4", "it was charged 2 times")
async def test_words_that_are_cut_to_fit_a_new_model_keep_their_credit_after_a_kill(front, home):
    async def ask(client, words):
        return [piece.text async for piece in client.ask(words, seed=1, max_tokens=100)]

    client, put_off = await next_client(front, home, 2), withhold(front, from_index=1)
    asking = asyncio.create_task(ask(client, LETTER))
    await eventually(lambda: len(put_off) > 1)
    client.hang_up()
    with pytest.raises(Paused):
        await asking
    heal(front)
    async with await next_client(front, home) as client:
        await amend(front, client)
        assert await ask(client, LETTER[500:])
        client.hang_up()
    assert front.honest.charges == 1, f"it was charged {front.honest.charges} times"
