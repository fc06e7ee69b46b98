"""A question that was paid for is never called free, and keeps the length of its parts."""

import asyncio
import contextlib
import dataclasses
from pathlib import Path
from typing import Any
from unittest import mock

import aiohttp
import pytest
from msgspec.structs import replace

from blindpair.base.errors import BadInput, Refused, Unavailable
from blindpair.client import agent
from blindpair.client.client import Client
from blindpair.client.endpoint import Endpoint
from blindpair.client.events import Accepted, Event, InParts, Paused
from blindpair.client.messages import Order, Wish, as_line
from blindpair.client.question import Question
from blindpair.model import reference
from blindpair.protocol.polls import Ask, Poll, Reason, Refusal, Reply
from tests.client import test_killed_agent, test_paying_once
from tests.client.test_keepsakes import OUTAGE_S, Keyring, cut_short, start_anew
from tests.client.test_leaving import Line, ask_at
from tests.client.test_paying_once import LETTER
from tests.client.test_second_try import OTHER, WARM, amend
from tests.support.agents import process_of
from tests.support.front import Front, run, stock, withhold
from tests.support.person import ANSWER
from tests.support.waiting import eventually

home, folder = test_paying_once.home, test_killed_agent.home


@pytest.mark.parametrize("is_inherited", [False, True])
@pytest.mark.parametrize("trouble", ["the line is down", "the roster has expired", "no crowd"])
def test_whatever_stops_its_next_try_says_that_it_is_paid(trouble: str, is_inherited: bool) -> None:
    async def scene(client: Any) -> None:
        await cut_short(client, keyring := Keyring())
        if is_inherited:
            start_anew(client, keyring)
        if trouble == "the roster has expired":
            client.mirror.require_fresh.side_effect = Unavailable(trouble)
        options = {"min_crowd": 5, "patience_s": 1, "now": True} if trouble == "no crowd" else {}
        with pytest.raises(Paused, match="on this credit"):
            await ask_at(client, 200, **options)
        with pytest.raises(Refused):
            await ask_at(client, 240, "another question", **options)

    assert Line(OUTAGE_S).play(scene).gateway.charges == 1


async def test_so_does_an_agent_that_is_full(home: Any, monkeypatch: pytest.MonkeyPatch) -> None:
    await home.cut_short(home.ask())
    monkeypatch.setattr(agent, "ASKS_AT_ONCE", 0)
    with pytest.raises(Paused, match="too many questions"):
        await home.ask()
    with pytest.raises(Refused, match="too many questions"):
        await home.ask("another question")


async def test_so_does_a_caller_whose_new_agent_cannot_get_online(
    front: Front, folder: Path
) -> None:
    async def post(prompt: str) -> int:
        body = {"prompt": prompt, "max_tokens": 100}
        async with session.post(f"{url}/completions", json=body) as reply:
            return reply.status

    await stock(front, folder, 4)
    ask = ("ask", "--dir", folder, "--max-tokens", 100)
    async with Endpoint(folder).listen(0) as url, aiohttp.ClientSession() as session:
        put_off = withhold(front, from_index=1)
        asking = asyncio.gather(run(*ask, "why"), post("who"))
        await eventually(lambda: len({poll.fetch.manifest for poll in put_off if poll.fetch}) == 2)
        front.registries = (0, 0)  # So no roster is valid.
        process_of(folder).kill()
        await asking
        ends = [(await run(*ask, prompt)).returncode for prompt in ("why", "when")]
        assert (ends, [await post("who"), await post("when")]) == ([1, 75], [502, 429])


def test_after_a_crash_another_request_for_the_same_question_takes_its_credit() -> None:
    """As when a program names the new model, or no longer streams."""

    async def scene(client: Client) -> None:
        await cut_short(client, keyring := Keyring())
        start_anew(client, keyring)
        await ask_at(client, 400, sent=b"another request")

    assert Line(OUTAGE_S).play(scene).gateway.charges == 1


async def test_words_whose_model_the_gateways_have_forgotten_are_told_the_way_on(home: Any) -> None:
    def say(poll: Poll) -> Reply:
        is_known = not isinstance(poll.step, Ask) or poll.step.model == OTHER.digest
        return home.front.honest.say(poll) if is_known else Reply(None, Refusal(Reason.OLD_EPOCH))

    await home.cut_short(home.ask(LETTER))
    await amend(home.front, home.client)
    home.front.say = say
    asking = asyncio.create_task(home.ask(LETTER))
    await eventually(lambda: any(it.request.last_refusal for it in home.client.unanswered._sent))
    home.client.hang_up()  # in place of the wait until its time is up
    with pytest.raises(BadInput, match="goes on with that credit"):
        await asking
    assert await home.ask(LETTER[500:]) == reference.answer(OTHER, LETTER[500:], 1, 100)
    assert home.front.honest.charges == 1


async def long_answer(client: Client, told: list[Event], **options: Any) -> str:
    pieces = client.ask("why", seed=1, max_tokens=1000, on_progress=told.append, **options)
    return "".join([piece.text async for piece in pieces])


def test_an_answer_in_parts_comes_in_the_same_parts_after_a_crash() -> None:
    async def scene(client: Client) -> None:
        start_anew(client, keyring := Keyring())
        with pytest.raises(Paused):
            await long_answer(client, [])
        await asyncio.sleep(200)
        start_anew(client, keyring)
        # A later ticket is admitted if it could only just finish.
        line.gateway.fits, line.gateway.lost = 1023, set(line.gateway.accepted)
        assert await long_answer(client, told, in_parts=False) == ANSWER[:1000]

    line, told = Line((10, 200)), list[Event]()
    line.gateway.answer, line.gateway.fits = ANSWER[:1000], 330
    assert line.play(scene).gateway.charges == 1
    assert [it.stop for it in told if isinstance(it, Accepted)] == [250, 500, 750, 1000]


async def paid_before_a_slower_model(client: Client, slowing: int) -> Question:
    with contextlib.suppress(Paused):
        await long_answer(client, [])
    question = client.unanswered.paid(("why", 1000, 1), 1)
    assert isinstance(question, Question)
    roster = question.shortlist.roster
    rules = roster.config.rules
    slower = replace(rules, exchanges_per_token=slowing * rules.exchanges_per_token)
    roster.config = replace(roster.config, rules=slower)
    question.change_model(question.query, question.shortlist, question._replay)
    return question


@pytest.mark.parametrize(
    ("fits", "slowing", "longest"), [(330, 1, 300), (1000, 1, 1000), (1000, 2, 500), (330, 9, 150)]
)
def test_under_a_slower_model_its_parts_are_shorter(fits: int, slowing: int, longest: int) -> None:
    async def scene(client: Client) -> None:
        question = await paid_before_a_slower_model(client, slowing)
        assert question.request.longest == longest

    line = Line((10, 200))
    line.gateway.answer, line.gateway.fits = ANSWER[:1000], fits
    line.play(scene)


@pytest.mark.parametrize("is_inherited", [False, True])
@pytest.mark.parametrize("choice", [{"in_parts": False}, {"most_parts": 1}], ids=str)
def test_but_only_once_its_asker_allows_them_and_has_been_told(
    choice: dict[str, int], is_inherited: bool
) -> None:
    async def scene(client: Client) -> None:
        question = await paid_before_a_slower_model(client, 2)
        if is_inherited:
            start_anew(client, keyring := Keyring())
            client.keepsakes.keep(question, ("why", 1000, 1))
            start_anew(client, keyring)
            client.mirror.roster.config = question.shortlist.roster.config
        await asyncio.sleep(200)
        line.gateway.pace, line.gateway.lost = 20, set(line.gateway.accepted)
        with pytest.raises(Paused, match="would come in 2 parts"):
            await long_answer(client, told, **choice)
        assert await long_answer(client, told, most_parts=2) == ANSWER[:1000]

    line, told = Line((10, 200)), list[Event]()
    line.gateway.answer, line.gateway.fits = ANSWER[:1000], 1000
    assert line.play(scene).gateway.charges == 1
    steps = [it for it in told if isinstance(it, InParts | Accepted)]
    assert steps == [InParts(2, 500), Accepted(0, 500), Accepted(500, 1000)]


def test_after_a_crash_another_temperature_is_another_question() -> None:
    async def scene(client: Client) -> None:
        await cut_short(client, Keyring())
        question = client.unanswered.paid(("why", 300, 1), 1)
        assert isinstance(question, Question)
        question.query = dataclasses.replace(question.query, model=WARM, temperature=0.8)
        start_anew(client, keyring := Keyring())
        client.keepsakes.keep(question, b"a request")
        for temperature in (0.5, 1, 0.8):
            query = dataclasses.replace(question.query, temperature=temperature)
            start_anew(client, keyring)
            with client.keepsakes.claim(query, b"another request", None) as paid:
                assert bool(paid) == (temperature == 0.8)

    Line(OUTAGE_S).play(scene)


@pytest.mark.parametrize("is_inherited", [False, True])
def test_callers_that_ask_again_together_share_the_paid_answer(is_inherited: bool) -> None:
    """The paid one is slow to get ready, so that any other could overtake it."""

    async def call(one: agent.Agent, patience_s: int) -> bytes:
        reader, writer = asyncio.StreamReader(), mock.Mock(is_closing=bool)
        reader.feed_data(as_line(Order(Wish("why", 1, 300, now=True, patience_s=patience_s))))
        asyncio.get_running_loop().call_later(200, reader.feed_eof)
        await one._obey(reader, writer)
        return b"".join(it.args[0] for it in writer.write.call_args_list)

    async def scene(client: Any) -> None:
        async def slowly(*arguments: object) -> object:
            await asyncio.sleep(next(delays_s, 0))
            return await question_for(*arguments)

        await cut_short(client, keyring := Keyring())
        if is_inherited:
            start_anew(client, keyring)
        await asyncio.sleep(200)
        delays_s, question_for, client._question_for = iter([20]), client._question_for, slowly
        one = agent.Agent(client)
        for said in await asyncio.gather(*(call(one, it) for it in (1, 2, 3))):
            assert b'"whole"' in said

    assert Line(OUTAGE_S).play(scene).gateway.charges == 1
