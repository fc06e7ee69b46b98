"""When a question leaves, and what a relay sees of that. The real client, on a made-up clock."""

import asyncio
import contextlib
from collections import defaultdict
from itertools import pairwise
from random import Random
from unittest import mock

import pytest

from blindpair.base.errors import Refused
from blindpair.client import poller
from blindpair.client.client import Client
from blindpair.client.events import Accepted, Paused, Waiting
from blindpair.client.replay import Replay
from blindpair.client.wallet import Wallet
from blindpair.net import clock
from blindpair.net.member import background
from blindpair.protocol.polls import GatewayStatus
from tests.support import paper_gateway
from tests.support.fragments import Assembly
from tests.support.known_bugs import known_bug
from tests.support.paper import now_s, on_paper
from tests.support.person import ANSWER
from tests.support.tokens import mint
from tests.web.world import NOW_S, World, fixed_randomness

WAIT_S = 30


class Line:
    """It is down from the first time to the second."""

    def __init__(self, down_s=(0, 0), tokens=3, pace=5):
        self.tokens = tokens
        self.down_s, self.world, self.assembly = down_s, World(), Assembly()
        self.gateway = paper_gateway.Gateway(self.world.sealing_secrets, ANSWER[:300], pace=pace)
        self.polled_at_s, self.asked_at_s = [], []
        self.seen_at_s = defaultdict(list)  # by the gateway, of each token
        self.sizes, self.tokens_by_session = {}, defaultdict(dict)

    def play(self, scene):
        async def post(shell, route, poll, at_s):
            await shell._sleep_until(at_s)
            if self.down_s[0] <= now_s() < self.down_s[1]:
                return None
            self.polled_at_s.append(round(now_s(), 2))
            size = self.sizes.get(route.gateway.key, 0)
            shell._hear(route, GatewayStatus(size, False, False, self.world.roster.epoch))
            self.asked_at_s += [now_s()] * bool(poll)
            if poll:
                self.seen_at_s[poll.holder].append(now_s())
                self.tokens_by_session[shell][poll.holder] = None
            return self.assembly.answer(poll, route.gateway.key, self.gateway.say) if poll else None

        async def online():
            mirror = mock.AsyncMock(roster=self.world.roster, config=self.world.config)
            wallet, replay = (
                Wallet("code", mock.Mock()),
                mock.AsyncMock(return_value=Replay(ANSWER)),
            )
            for _ in range(self.tokens):
                await wallet.give_back(mint(self.world.issuer_key))
            client = Client(mirror, wallet, mock.Mock(), replay_by=replay)
            async with client, background(client.stay_online()):
                await scene(client)
                await asyncio.sleep(800.5 - now_s())
                client.hang_up()

        with (
            fixed_randomness(),
            mock.patch("random._urandom", Random(1).randbytes),
            mock.patch("blindpair.client.drift.os", urandom=bytes),
            mock.patch.object(poller.Poller, "_post", post),
            mock.patch.object(poller, "HIDES_AFTER_S", (WAIT_S, WAIT_S)),
        ):
            on_paper(online(), poller, unix_s=NOW_S)
        return self


async def ask_at(client, at_s, prompt="why", now=False, **options):
    await asyncio.sleep(at_s - now_s())
    pieces = client.ask(prompt, seed=1, max_tokens=300, now=now, **options)
    assert "".join([piece.text async for piece in pieces]) == ANSWER[:300]


@pytest.mark.parametrize(
    ("down_s", "asks_at_s"),
    [((100, 180), 175), ((100, 165), 150), ((100, 140), 135), ((0, 45), 40)],
)
def test_a_question_that_is_asked_in_an_outage_waits_once_the_line_is_back(down_s, asks_at_s):
    line = Line(down_s).play(lambda client: ask_at(client, asks_at_s))
    assert line.asked_at_s[0] >= down_s[1] + WAIT_S


@known_bug("T-clients-9", "it left as the replies returned")
def test_so_does_one_that_is_asked_in_a_short_silence():
    line = Line((100, 108)).play(lambda client: ask_at(client, 104))
    assert line.asked_at_s[0] >= 108 + WAIT_S, "it left as the replies returned"


def test_if_the_line_stays_down_it_is_refused_in_time():
    async def scene(client):
        with pytest.raises(Refused):
            await ask_at(client, 200)
        assert (now_s() <= 226, await client.wallet.count()) == (True, 3)

    Line((100, 1000)).play(scene)


def test_one_that_boards_as_the_line_goes_down_does_not_come_with_its_return():
    async def scene(client):
        with pytest.raises(Refused, match="went down"):
            await ask_at(client, 100)
        await ask_at(client, 122)

    line = Line((100, 120)).play(scene)
    assert (line.asked_at_s[0] >= 120 + WAIT_S, line.gateway.charges) == (True, 1)


def test_an_answer_that_is_under_way_outlasts_an_outage():
    assert Line((100, 165), pace=40).play(lambda client: ask_at(client, 95)).gateway.charges == 1


@pytest.fixture(scope="module")
def idle_polls():
    return Line().play(lambda _: asyncio.sleep(1)).polled_at_s


def at_once(*nows):
    async def scene(client):
        await asyncio.gather(
            *(
                ask_at(client, 100 + 5 * n, f"why {n}", now)
                for n, now in enumerate(nows)
                if now is not None
            )
        )

    return Line(tokens=5, pace=20).play(scene).polled_at_s


@pytest.mark.parametrize("nows", [(False,) * 5, (False, True), (True, False)])
def test_questions_at_once_change_no_poll(nows, idle_polls):
    assert at_once(*nows) == idle_polls


def test_the_polls_of_hurried_questions_do_not_show_a_hidden_one():
    assert at_once(False, True, True) == at_once(None, True, True)


def test_questions_that_wait_for_a_crowd_hold_up_no_other(idle_polls):
    async def for_a_crowd(client, patience_s):
        with pytest.raises(Refused, match="fewer than 50"):
            await ask_at(client, 50, min_crowd=50, patience_s=patience_s)
        assert now_s() <= 51 + patience_s

    async def scene(client):
        crowds = (for_a_crowd(client, each) for each in (400, 400, 400, 400, 5))
        await asyncio.gather(*crowds, ask_at(client, 60))

    line = Line().play(scene)
    assert (line.asked_at_s[0] < 62, line.polled_at_s) == (True, idle_polls)


def test_each_of_many_questions_is_accepted_by_the_time_that_it_was_told():
    in_time = []

    async def ask(client, prompt):
        due_at_s = [1]

        def hear(event):
            if isinstance(event, Waiting | Accepted):
                in_time.append(now_s() <= due_at_s[-1] + 25)
            if isinstance(event, Waiting):
                due_at_s.append(now_s() + event.wait_s)

        await ask_at(client, 1, prompt, on_progress=hear)

    async def scene(client):
        await asyncio.gather(*(ask(client, str(n)) for n in range(24)))

    assert Line(tokens=24, pace=20).play(scene).gateway.charges == 24
    assert set(in_time) == {True}


def test_a_gateway_sees_no_two_questions_take_turns_or_follow_closely():
    async def scene(client):
        await asyncio.gather(*(ask_at(client, 50, letter) for letter in "abc"))

    seen_at_s = Line(pace=20).play(scene).seen_at_s.values()
    assert [later[0] - earlier[-1] >= 40 for earlier, later in pairwise(seen_at_s)] == [True] * 2


@known_bug("N-clients-12", "they take turns")
def test_nor_does_it_if_one_is_hurried():
    async def scene(client):
        await asyncio.gather(ask_at(client, 50), ask_at(client, 55, "why not", now=True))

    hidden, hurried = Line(pace=20).play(scene).seen_at_s.values()
    assert hidden[-1] - hidden[0] < 1.1 * len(hidden) or hurried[0] > hidden[-1], "they take turns"


def test_a_sessions_questions_do_not_keep_to_one_fraction_of_the_second():
    async def scene(client):
        for number in range(20):
            await ask_at(client, 50 + 60 * number, str(number))

    seen_at_s = Line(tokens=20, pace=75).play(scene).seen_at_s.values()
    assert {int(4 * (times_s[0] % 1)) for times_s in seen_at_s} == {0, 1, 2, 3}


@pytest.mark.parametrize("issuers_back_at_s", [130, 1000])
def test_an_ask_whose_token_proves_spent_goes_on_drawing(issuers_back_at_s):
    async def scene(client):
        async def draw(*_):
            if now_s() < issuers_back_at_s:
                raise Refused("no issuer gave us tokens", 8)
            await client.wallet.give_back(mint(line.world.issuer_key))

        client.wallet.draw_up_to = draw
        await client.wallet.give_back(credit := mint(line.world.issuer_key))
        await ask_at(client, 1, now=True)
        await client.wallet.give_back(credit)
        with contextlib.suppress(Paused):
            await ask_at(client, 100, "why not", now=True)
        assert now_s() < 190

    (line := Line(tokens=0, pace=20)).play(scene)
    assert line.gateway.charges == 1 + (issuers_back_at_s < 190)


def test_the_longest_prompts_may_be_asked_at_once():
    async def scene(client):
        size = client.mirror.config.rules.longest_prompt
        await asyncio.gather(*(ask_at(client, 50, letter * size) for letter in "abcd"))

    assert Line(tokens=4, pace=20).play(scene).gateway.charges == 4


def test_an_answer_does_not_go_on_just_as_its_device_wakes():
    async def scene(client):
        asking = asyncio.create_task(ask_at(client, 90))
        await asyncio.sleep(100.5)
        with mock.patch.object(clock, "now_s", side_effect=lambda: now_s() + 8 * 3600):
            with pytest.raises(Paused):
                await asking
            await ask_at(client, 102)

    line = Line().play(scene)
    assert not [at_s for at_s in line.asked_at_s if 100.5 < at_s < 100.5 + WAIT_S]
    assert line.gateway.charges == 1


def test_the_wait_after_a_draw_is_no_longer_on_a_device_that_has_slept():
    async def scene(client):
        with mock.patch.object(clock, "now_s", side_effect=lambda: now_s() + 8 * 3600):
            client.wallet.held_back_until_s = clock.now_s() + 60
            await ask_at(client, 1)

    assert 60 <= Line().play(scene).asked_at_s[0] <= 62


def test_a_question_that_is_asked_again_in_its_pause_waits_for_the_rest_of_it():
    async def scene(client):
        async with background(ask_at(client, 55, "why not")):
            await ask_at(client, 50)
            await asyncio.sleep(10)
        await ask_at(client, now_s() + 1, "why not")

    first, second = Line(pace=20).play(scene).seen_at_s.values()
    assert second[0] - first[-1] >= 40, "it skipped the pause"
