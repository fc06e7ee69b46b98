"""Open bugs of a question that is asked again. docs/KNOWN-ISSUES.md has each."""

import asyncio
from unittest import mock

from blindpair.client.agent import Agent
from blindpair.client.messages import Order, Wish, as_line
from tests.client.test_leaving import Line
from tests.support.known_bugs import known_bug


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
