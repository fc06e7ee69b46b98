"""Open bugs of a question that is asked again. docs/KNOWN-ISSUES.md has each."""

import asyncio
from unittest import mock

import pytest

from blindpair.client.agent import Agent
from blindpair.client.events import InParts, Paused
from blindpair.client.messages import Order, Wish, as_line
from tests.client.test_leaving import Line
from tests.support.known_bugs import known_bug
from tests.support.person import ANSWER


@known_bug("N-credit-8", "it was charged 2 times")
def test_a_retry_with_no_seed_pays_nothing_though_the_first_caller_lingers():
    async def call(agent, at_s, hangs_up_at_s):
        await asyncio.sleep(at_s)
        reader, writer = asyncio.StreamReader(), mock.Mock(is_closing=bool)
        reader.feed_data(as_line(Order(Wish("why", None, 300, now=True))))
        asyncio.get_running_loop().call_at(hangs_up_at_s, reader.feed_eof)
        await agent._obey(reader, writer)

    async def scene(client):
        agent = Agent(client)
        await asyncio.gather(call(agent, 1, 30), call(agent, 20, 200))

    charges = Line().play(scene).gateway.charges
    assert charges == 1, f"it was charged {charges} times"


@known_bug("T-record-12", "it came in parts")
def test_a_second_try_comes_in_no_parts_that_its_asker_did_not_choose():
    async def ask(client):
        pieces = client.ask("why", seed=1, max_tokens=1000, in_parts=False, on_progress=told.append)
        return "".join([piece.text async for piece in pieces])

    async def scene(client):
        with pytest.raises(Paused):
            await ask(client)
        await asyncio.sleep(200)
        line.gateway.fits, line.gateway.lost = 330, set(line.gateway.accepted)
        assert await ask(client) == ANSWER[:1000]

    line, told = Line((10, 200), pace=20), []
    line.gateway.answer = ANSWER[:1000]
    assert line.play(scene).gateway.charges == 1
    assert not any(isinstance(event, InParts) for event in told), "it came in parts"
