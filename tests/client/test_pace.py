"""A client whose relay asks it to slow down."""

import itertools

import pytest

from blindpair.net import http
from tests.support.front import ANSWER, Front, answer, serving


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
