"""A second try must go on with the credit token that the first was charged on."""

import contextlib
import dataclasses
import time
from typing import Any
from unittest import mock

import pytest
from msgspec.structs import asdict, replace

from blindpair.base.errors import BadInput, BlindpairError, Refused, Unavailable
from blindpair.client.client import Client
from blindpair.client.events import Failed, Paused
from blindpair.model import catalogue
from blindpair.model.model import Model
from blindpair.net import clock
from blindpair.protocol.config import Role, with_model
from blindpair.protocol.polls import Reply
from blindpair.protocol.roster import Roster
from blindpair_lab.cheating.fisher import Fisher
from tests.support.amending import amended, roster_under
from tests.support.front import ANSWER, Front, answer

TINY, OTHER = catalogue.load("tiny"), catalogue.load("tiny-0.4")
_FLAT = catalogue.load("tiny-0.6")
WARM = dataclasses.replace(_FLAT, final=_FLAT.final * 8, pivot=0)  # It has a temperature.


async def amend(front: Front, client: Client, model: Model = OTHER) -> None:
    federation, front.honest.model = front.federation, model
    front.model_file = model.file
    rules = with_model(federation.config.rules, front.honest.model)
    later = amended(federation.config, federation.groups.values(), rules=rules)
    signed = roster_under(*later, front.listings[1], federation.registries)
    client.mirror._adopt(Roster(federation.config, signed))
    await client.mirror.fetch_model()


async def answer_at(client: Client, temperature: float) -> str:
    pieces = client.ask("why", seed=1, max_tokens=100, temperature=temperature)
    return "".join([piece.text async for piece in pieces])


async def text_of(client, prompt="why"):
    return "".join([piece.text async for piece in client.ask(prompt, seed=1, max_tokens=100)])


async def fail_once(front: Front, temperature: float = 1) -> Any:
    front.honest.model = TINY if temperature == 1 else WARM
    front.model_file = front.honest.model.file
    front.set_rules(**asdict(with_model(front.federation.config.rules, front.honest.model)))
    front.set_rules(deadline_s=4.0)
    front.say = lambda poll: Reply() if poll.fetch and poll.fetch.index else front.honest.say(poll)
    client = await front.client(tokens=2)
    with pytest.raises(Failed, match="did not finish"):
        await answer_at(client, temperature)
    front.say, front.honest.lost = front.honest.say, {*front.honest.accepted}
    return client


async def test_after_a_change_of_model(front: Front) -> None:
    async with await fail_once(front) as client:
        await amend(front, client)
        await answer(client, [])
        client.hang_up()
    assert front.honest.charges == 1


async def test_a_change_of_model_buys_a_gateway_no_more_committees(front: Front) -> None:
    front.say = (fisher := Fisher(tricks=("says UNAVAILABLE",))).say
    async with await front.client(tokens=1) as client:
        for is_amended in (False, True):
            if is_amended:
                await amend(front, client)
            with pytest.raises(Refused):
                await answer(client, [])
        client.hang_up()
    assert len(fisher.offered) == 3


async def test_after_a_change_to_a_model_without_its_temperature(
    front: Front, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("blindpair.client.mirror.MAX_EPOCHS", 0)  # Its own model is gone.
    async with await fail_once(front, 0.8) as client:
        await amend(front, client)
        with pytest.raises(BadInput, match="only at a temperature of 1"):
            await answer_at(client, 0.8)
        await answer_at(client, 1)
        client.hang_up()
    assert front.honest.charges == 1


async def test_after_a_change_to_a_model_with_a_temperature(front: Front) -> None:
    """`serve` ignores a program's temperature until then."""
    async with await fail_once(front) as client:
        await amend(front, client, WARM)
        await answer_at(client, 0.8)
        client.hang_up()
    assert front.honest.charges == 1


async def test_after_a_try_that_found_no_gateway_on_the_roster(front: Front) -> None:
    """That try keeps the charged token, and does not call this a free refusal."""
    async with await fail_once(front) as client:
        for poller in client._sessions.pollers:
            await poller.task
        relay_url = next(each.relay_url for each in client.mirror.config.groups if each.relay_url)
        whole = front.listings[1]
        others = tuple(each for each in whole.machines if each.role is not Role.GATEWAY)
        front.listings[2] = replace(whole, epoch=2, machines=others, pairs=(), dealers=())
        front.epoch = 2
        await client.mirror._fetch_from(relay_url)
        with pytest.raises(BlindpairError, match="no gateway is online") as told:
            await answer(client, [])
        front.epoch = 3
        await client.mirror._fetch_from(relay_url)
        assert await answer(client, []) == ANSWER
        client.hang_up()
    assert (front.honest.charges, isinstance(told.value, Refused)) == (1, False)


async def test_after_the_clock_was_put_forward(front, monkeypatch):
    async with await fail_once(front) as client:
        with monkeypatch.context() as patch, contextlib.suppress(Refused):
            patch.setattr(time, "time", lambda now_s=time.time: now_s() + 7200)
            patch.setattr(client.mirror, "require_fresh", mock.AsyncMock())
            patch.setattr(client.wallet, "take", mock.AsyncMock(side_effect=Refused("none", 1)))
            await text_of(client, "other words")
        assert await text_of(client) == ANSWER
        client.hang_up()
    assert front.honest.charges == 1


async def test_after_tries_that_found_no_roster_for_over_an_hour(front, monkeypatch):
    async with await fail_once(front) as client:
        for _ in range(4):
            monkeypatch.setattr(clock, "now_s", lambda now_s=clock.now_s: now_s() + 3000)
            offline = mock.patch.object(client.mirror, "require_fresh", side_effect=Unavailable)
            with offline, pytest.raises(Paused):
                await text_of(client)
        assert await text_of(client) == ANSWER
        client.hang_up()
    assert front.honest.charges == 1


async def test_a_paid_question_is_forgotten_after_its_hour_by_the_agents_clock(front):
    async with await fail_once(front) as client:
        client.hang_up()
    client.unanswered.forget_old(clock.now_s() + 3000)
    assert client.unanswered.holds_credit
    client.unanswered.forget_old(clock.now_s() + 3700)
    assert not client.unanswered.holds_credit
