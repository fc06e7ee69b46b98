"""A question never leaves just after something that a relay or an issuer has seen."""

import asyncio
import time
from pathlib import Path
from unittest import mock

import pytest

import blindpair
from blindpair.client import poller, wallet
from blindpair.client.client import Client
from blindpair.client.events import Event, Waiting
from blindpair.net import clock
from blindpair.net.member import background
from blindpair.protocol.config import Role
from blindpair.protocol.polls import Poll, Reply
from tests.support.agents import agent_for
from tests.support.front import ANSWER, Front, expected, run, signed_in, stock
from tests.support.network import COMMAND
from tests.support.waiting import eventually

WAIT_S = 2.0


@pytest.fixture
def asked_at_s(front: Front, monkeypatch: pytest.MonkeyPatch) -> list[float]:
    """When each poll came that was not idle."""
    monkeypatch.setattr(poller, "HIDES_AFTER_S", (WAIT_S, WAIT_S))
    times_s = list[float]()

    def say(poll: Poll) -> Reply:
        times_s.append(time.time())
        return front.honest.say(poll)

    front.say = say
    return times_s


async def waits_s(client: Client, prompt: str = "why") -> list[float]:
    events = list[Event]()
    pieces = client.ask(prompt, seed=1, max_tokens=100, now=False, on_progress=events.append)
    assert "".join([piece.text async for piece in pieces]) == expected(prompt)
    return [event.wait_s for event in events if isinstance(event, Waiting)]


async def test_only_a_session_that_has_just_begun_makes_a_question_wait(
    front: Front, asked_at_s: list[float], monkeypatch: pytest.MonkeyPatch
) -> None:
    """But for the pause after another question, which test_lanes.py has."""
    monkeypatch.setattr("blindpair.client.departure.PAUSE_POLLS", (0, 0))
    client, began_at_s = await front.client(tokens=2), time.time()
    async with background(client.stay_online()):
        await eventually(lambda: front.seen)
        [said_s] = await waits_s(client)
        assert asked_at_s[0] - began_at_s >= WAIT_S >= said_s > 0
        assert await waits_s(client) == []
        assert len(client._sessions.pollers) == 1
    client.hang_up()


async def test_a_second_question_at_once_shares_the_session(
    front: Front, asked_at_s: list[float], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("blindpair.client.departure.PAUSE_POLLS", (1, 1))
    client = await front.client(tokens=2)
    async with background(client.stay_online()):
        await eventually(lambda: front.seen and not client.hides_in_s)
        waits = await asyncio.gather(waits_s(client), waits_s(client, "why not"))
    client.hang_up()
    assert (sorted(map(bool, waits)), len(client._sessions.pollers)) == ([False, True], 1)


async def test_a_session_that_the_clock_renews_has_not_just_begun(
    front: Front, asked_at_s: list[float], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("blindpair.client.departure._STANDING_SESSION_S", WAIT_S + 0.1)
    client = await front.client(tokens=1)
    async with background(client.stay_online()):
        await eventually(lambda: len(client._sessions.pollers) == 2)
        assert await waits_s(client) == []
    client.hang_up()


@pytest.mark.parametrize("gap", ["a sleep", "an outage"])
async def test_a_session_begins_anew_after_a_gap_in_its_polls(
    front: Front, asked_at_s: list[float], monkeypatch: pytest.MonkeyPatch, gap: str
) -> None:
    client = await front.client(tokens=1)
    async with background(client.stay_online()):
        await eventually(lambda: front.seen and not client.hides_in_s)
        if gap == "a sleep":  # which stops the monotonic clock
            monkeypatch.setattr(clock, "now_s", lambda now_s=clock.now_s: now_s() + 61)
        else:
            monkeypatch.setattr(poller, "_BREAK_S", 1.5)
            with mock.patch.object(front.caller, "post", side_effect=blindpair.BlindpairError):
                await asyncio.sleep(2)
            polled = len(front.seen)
            await eventually(lambda: len(front.seen) > polled + 1)
        assert await waits_s(client)
    client.hang_up()


async def test_a_question_waits_after_the_draw_that_it_caused(
    front: Front, asked_at_s: list[float], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(poller, "HIDES_AFTER_S", (0, 0))
    dice = mock.Mock(wraps=wallet.random.SystemRandom(), uniform=lambda *_: WAIT_S)  # type: ignore[attr-defined]
    monkeypatch.setattr(wallet, "random", mock.Mock(SystemRandom=lambda: dice))
    front.federation.add(Role.ISSUER, "front")
    client, began_at_s = await front.client(tokens=0), time.time()
    [said_s] = await waits_s(client)
    client.hang_up()
    assert asked_at_s[0] - began_at_s >= WAIT_S >= said_s > WAIT_S / 2


def test_the_wait_is_drawn_from_its_whole_span() -> None:
    drawn_s = [poller._draw_hiding_wait_s() for _ in range(1000)]
    assert 19 < min(drawn_s) < 25
    assert 175 < max(drawn_s) <= 180


async def test_by_default_a_question_waits_and_says_so_and_now_skips_that(
    front: Front, tmp_path: Path
) -> None:
    signed_in(front, tmp_path, is_local=False)
    await stock(front, tmp_path, 2)

    def leave_when_told(words: str) -> None:
        if words.startswith("Waiting"):
            raise KeyboardInterrupt(words)

    def ask_and_leave() -> str:
        with (
            blindpair.connect(tmp_path, leave_when_told) as network,
            pytest.raises(KeyboardInterrupt) as told,
        ):
            network.ask("why")
        return str(told.value)

    assert 10 < int((await asyncio.to_thread(ask_and_leave)).split()[1]) <= 180
    assert not front.honest.accepted
    hurried = await run("ask", "--dir", tmp_path, "--now", "--seed=1", "--max-tokens=100", "why")
    assert (hurried.stdout, "to hide" in hurried.stderr) == (ANSWER, False)
    assert front.honest.charges == 1


async def test_serve_says_for_how_long_its_first_questions_wait(
    front: Front, tmp_path: Path
) -> None:
    signed_in(front, tmp_path, is_local=False)
    command = (*COMMAND, "serve", f"--dir={tmp_path}", "--port=0")
    server = await asyncio.create_subprocess_exec(*command, stderr=asyncio.subprocess.PIPE)
    try:
        assert server.stderr
        said = await asyncio.wait_for(server.stderr.readuntil(b" s.\n"), 60)
    finally:
        server.terminate()
        await server.wait()
    assert 10 < int(said.split()[-2]) <= 180


async def test_a_stream_that_is_left_unread_holds_up_no_other_question(
    front: Front, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def nested() -> tuple[str, str]:
        with blindpair.connect(tmp_path, lambda _: None) as network:
            start = next(stream := iter(network.stream("why", seed=1, max_tokens=100)))
            return network.ask("why not", seed=1, max_tokens=100), start + "".join(stream)

    monkeypatch.setattr(poller, "HIDES_AFTER_S", (0, 0))
    monkeypatch.setattr("blindpair.client.departure.PAUSE_POLLS", (1, 1))
    async with agent_for(client := await front.client(tokens=2), tmp_path, is_local=False):
        assert await asyncio.to_thread(nested) == (expected("why not"), ANSWER)
    client.hang_up()
