"""A client whose relay asks it to slow down."""

import asyncio
import itertools
import math
from collections import Counter
from unittest import mock

import pytest

from blindpair.base.errors import Unavailable
from blindpair.client import poller
from blindpair.client.session import Session
from blindpair.net import http
from blindpair.protocol import polls
from tests.support.front import ANSWER, Front, answer, serving
from tests.support.paper import on_paper
from tests.web.world import NOW_S, World


async def test_an_answer_comes_whole_at_the_pace_that_the_relay_asks_for(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """One poll is refused, and the next is served with a hint."""
    serve_poll, numbers = Front.serve_poll, itertools.count()

    async def slowing(front: Front, request: http.Request) -> http.Reply:
        reply = await serve_poll(front, request)
        return {0: http.Reply.busy("full", 2), 1: reply.paced(2)}.get(next(numbers), reply)

    monkeypatch.setattr(Front, "serve_poll", slowing)
    async with serving() as front:
        front.set_rules(poll_period_s=1.0, deadline_s=90.0)
        client = await front.client(tokens=1)
        assert await answer(client, []) == ANSWER
        client.hang_up()
    first, second, third, *_ = (at_s for at_s, *_ in front.seen)
    assert third - first > 3, f"polls came {second - first} and {third - second} s apart"


@pytest.mark.parametrize("pace_s", [1, 2, 3, 4, 6])
def test_two_questions_take_turns_in_the_polls_that_leave(pace_s: int) -> None:
    """If they took turns in all, then at an even pace one of them would get none."""
    world, left = World(), Counter[object]()
    mirror = mock.AsyncMock(roster=world.roster, config=world.config)
    caller, unsealable = mock.Mock(), mock.Mock()
    caller.paces_s.get.return_value = pace_s
    unsealable.seal_request.side_effect = Unavailable("so no poll is really sent")

    def request(name: str) -> mock.Mock:
        its = mock.Mock(is_over=False, gives_up_at_s=math.inf)
        its.poll.return_value.poll = name
        return its

    async def play() -> None:
        shell = poller.Poller(mirror, caller)
        for name in "ab":
            shell.carry(request(name), lambda: None)
        await asyncio.sleep(60)
        shell.task.cancel()
        await asyncio.wait([shell.task])

    with (
        mock.patch.object(polls, "pack_poll", lambda _, poll: left.update([poll]) or b""),
        mock.patch.object(poller, "ohttp", unsealable),
        mock.patch.object(Session, "failed"),
        mock.patch.object(Session, "_look_around", return_value=None),
    ):
        on_paper(play(), poller, unix_s=NOW_S)
    assert min(left["a"], left["b"]) >= 30 // pace_s - 1, left
