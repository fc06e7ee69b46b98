"""Questions that wait their turn, and the room that a crash finds for them."""

import asyncio
import contextlib
from unittest import mock

from blindpair.client.agent import Agent
from blindpair.client.keepsakes import Keepsakes
from blindpair.client.messages import Order, Wish
from blindpair.client.wallet import Wallet
from tests.client.test_leaving import Line, ask_at
from tests.support.paper import now_s


def test_a_threads_second_question_pauses_too():
    async def scene(client):
        await asyncio.sleep(50)
        agent = Agent(client)
        orders = (Order(Wish(it, 1, max_tokens=300), "one thread") for it in "ab")
        await asyncio.gather(*(agent._begin(order).task for order in orders))

    first, second = Line(pace=20).play(scene).seen_at_s.values()
    assert second[0] - first[-1] >= 40, "it followed closely"


def test_callers_that_time_out_and_come_again_each_get_a_turn():
    async def work(client, number):
        await asyncio.sleep(50 + number)
        while now_s() < 700:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(ask_at(client, 0, str(number)), 30)
                return

    async def scene(client):
        await asyncio.gather(*(work(client, number) for number in range(3)))

    assert Line(pace=75).play(scene).gateway.charges == 3, "the queue only pauses"


def test_old_unread_answers_leave_room_for_the_newest_questions_token():
    entries, at_the_crash = {}, {}
    store = mock.Mock(read=at_the_crash.copy, erase=lambda name: entries.pop(name, None))
    store.put = lambda name, data, _: entries.update({name: data})
    refilled = []

    async def scene(client):
        client.keepsakes = Keepsakes(store)
        for number in range(30):
            await ask_at(client, 0, str(number), now=True)
        asks = asyncio.gather(*(ask_at(client, 0, letter, now=True) for letter in "abc"))
        await asyncio.sleep(0.001)
        at_the_crash.update(entries)
        await asks
        await Keepsakes(store).refill(wallet := Wallet("code", mock.Mock()))
        refilled.append(await wallet.count())

    Line(tokens=33, pace=75).play(scene)
    assert refilled == [3], "the token is lost"
