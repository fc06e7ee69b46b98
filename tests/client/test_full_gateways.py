"""A whole client on a made-up clock, whose question meets gateways that have no time for it."""

import asyncio
from collections.abc import Iterable
from dataclasses import replace
from itertools import pairwise
from unittest import mock

import pytest

from blindpair.base.errors import Refused
from blindpair.client import client, poller
from blindpair.client.drift import Drift
from blindpair.client.replay import Replay
from blindpair.client.session import BUSY_DAY_BATCH
from blindpair.client.wallet import Wallet
from blindpair.protocol import ohttp, polls
from blindpair.protocol.polls import GatewayStatus, Reason, Refusal, Reply
from tests.support import paper_gateway
from tests.support.fragments import Assembly
from tests.support.known_bugs import known_bug
from tests.support.paper import on_paper
from tests.support.person import ANSWER
from tests.support.tokens import mint
from tests.web.world import NOW_S, World


def ask_where(
    full: int,
    crowd: int,
    reply_s: float = 0.2,
    first_replies: Iterable[Reply | None] = (),
    polled: list[tuple[float, bool]] | None = None,
    online_s: float = 0,
) -> tuple[str, list[bytes], int]:
    """After the `first_replies` to its question, the first `full` gateways that it meets refuse it.
    From then on all say that they are full. `polled` gets each poll's time, and whether it asked.
    """
    first_replies = list(first_replies)
    world, assembly, met, pieces = World(), Assembly(), list[bytes](), list[str]()
    gateway = paper_gateway.Gateway(world.sealing_secrets, ANSWER[:300])
    status = GatewayStatus(crowd, epoch=world.roster.epoch, is_full=True)

    async def send(_shell, route, plaintext):
        key, poll = route.gateway.key, polls.unpack_poll(plaintext)
        met.extend({key} - set(met))
        if polled is not None:
            polled.append((asyncio.get_running_loop().time(), poll is not None))
        await asyncio.sleep(reply_s)
        if first_replies:
            reply = first_replies.pop(0) if poll else None
            return polls.pack_reply(world.config.rules, reply, replace(status, is_full=False))
        reply = Reply(None, Refusal(Reason.BUSY, 5)) if poll else None
        if poll and key not in met[:full]:
            reply = assembly.answer(poll, key, gateway.say)
        return polls.pack_reply(world.config.rules, reply, status)

    async def play():
        mirror = mock.AsyncMock(roster=world.roster, config=world.config)
        await (wallet := Wallet("code", mock.Mock())).give_back(mint(world.issuer_key))
        replay = mock.AsyncMock(return_value=Replay(ANSWER))
        async with client.Client(mirror, wallet, mock.Mock(paces_s={}), replay_by=replay) as asker:
            if online_s:
                asker.idle()
                await asyncio.sleep(online_s)
            pieces.extend([it.text async for it in asker.ask("why", seed=1, max_tokens=300)])

    unsealed = mock.Mock(open_response=lambda response: response)
    with (
        mock.patch.object(ohttp, "seal_request", lambda _, plaintext: (plaintext, unsealed)),
        mock.patch.object(ohttp.KeyConfig, "decode"),
        mock.patch.object(poller.Poller, "_send", send),
    ):
        on_paper(play(), poller, unix_s=NOW_S)
    return "".join(pieces), met, gateway.charges


@pytest.mark.parametrize("reply_s", [0.2, 1.5])
@pytest.mark.parametrize("full", [0, 1])
def test_a_question_goes_on_to_another_gateway_only_if_it_was_refused(full, reply_s):
    text, met, charges = ask_where(full, BUSY_DAY_BATCH, reply_s)
    assert (text, len(met), charges) == (ANSWER[:300], full + 1, 1)


@pytest.mark.parametrize(("full", "crowd"), [(99, BUSY_DAY_BATCH), (1, BUSY_DAY_BATCH - 1)])
def test_it_is_refused_if_all_are_full_or_it_would_be_alone_at_the_next(full, crowd):
    with pytest.raises(Refused, match="busy"):
        ask_where(full, crowd)


@pytest.mark.parametrize("first", [None, Reply(), Reply(None, Refusal(Reason.STALE))])
def test_a_reply_that_decides_nothing_does_not_tie_a_question_to_its_gateway(first):
    text, met, charges = ask_where(1, BUSY_DAY_BATCH, first_replies=[first] * 2)
    assert (text, len(met), charges) == (ANSWER[:300], 2, 1)


@pytest.fixture
def without_drift(monkeypatch):
    """So that polls can be counted."""
    monkeypatch.setattr(Drift, "after_s", lambda *_: 0)


def _passing(hint_s: int) -> Reply:
    return Reply(None, Refusal(Reason.BUSY, hint_s, may_pass=True))


@pytest.mark.usefixtures("without_drift")
def test_a_question_waits_out_a_burst_as_it_is_told_and_idles_meanwhile():
    polled = list[tuple[float, bool]]()
    text, met, charges = ask_where(0, 0, first_replies=map(_passing, (1, 3, 8)), polled=polled)
    assert (text, len(met), charges) == (ANSWER[:300], 1, 1)
    assert [at for at, (_, asks) in enumerate(polled) if asks][:4] == [0, 1, 4, 12]
    assert all(0.9 < later - earlier < 1.1 for (earlier, _), (later, _) in pairwise(polled))


@pytest.mark.parametrize(("hint_s", "asks"), [(30, 1), (10, 3), (1, 24)])
@pytest.mark.usefixtures("without_drift")
def test_it_is_refused_as_soon_as_the_wait_would_outlast_its_time(hint_s, asks):
    polled = list[tuple[float, bool]]()
    with pytest.raises(Refused, match="busy"):
        ask_where(0, 0, first_replies=[_passing(hint_s)] * 30, polled=polled)
    assert sum(has_asked for _, has_asked in polled) == asks


@pytest.mark.parametrize("full", [0, pytest.param(1, marks=known_bug("J-48", "busy"))])
def test_a_session_that_was_placed_earlier_finds_a_gateway_with_room(full):
    """Its own fills after that."""
    assert ask_where(full, BUSY_DAY_BATCH, first_replies=[Reply()], online_s=5)[0] == ANSWER[:300]
