"""The client's shell on real sockets. One server plays relay and gateways, by a script."""

import asyncio
import contextlib
import os
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

import blindpair
from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError, Refused, Unavailable
from blindpair.client.agent_socket import stop_in
from blindpair.client.events import (
    Accepted,
    AnonymitySet,
    Attempting,
    Event,
    Failed,
    Paused,
    Reconnecting,
)
from blindpair.client.mirror import Mirror
from blindpair.client.settings import WALLET_FILE
from blindpair.client.wallet import Wallet
from blindpair.net import http
from blindpair.net.member import background
from blindpair.protocol import polls
from blindpair.protocol.config import Role
from blindpair.protocol.polls import GatewayStatus, Poll, Reply
from blindpair.protocol.roster import CERTIFICATE_PATH, MIRROR_PATH, Removal, SignedRoster
from blindpair_lab.cheating.fisher import TRICKS, Fisher
from tests.support.front import ANSWER, DEADLINE_S, PERIOD_S, Front, answer, expected, signed_in
from tests.support.network import COMMAND
from tests.support.tokens import mint
from tests.support.waiting import eventually
from tests.support.web import recorder


async def test_a_client_that_stays_online_polls_no_differently_when_it_asks(front: Front) -> None:
    client = await front.client(tokens=1)
    async with background(client.stay_online()):
        await eventually(lambda: len(front.seen) > 3)
        assert await answer(client, []) == ANSWER
        [poller] = client._sessions.pollers
        assert poller._session.ends_at_s > time.time() + 3000
        client.hang_up()
    times = [at_s for at_s, *_ in front.seen]
    assert (len(times) - 1) * PERIOD_S / (times[-1] - times[0]) < 1.2


async def test_ask_polls_while_its_question_is_typed(front: Front, tmp_path: Path) -> None:
    """The command itself, at a terminal at which nothing has been entered."""
    signed_in(front, tmp_path)
    keyboard, terminal = os.openpty()
    command = [*COMMAND, "ask", f"--dir={tmp_path}", "-"]
    asker = await asyncio.create_subprocess_exec(*command, stdin=terminal)
    try:
        await eventually(lambda: len(front.seen) > 3)
    finally:
        asker.kill()
        await asker.wait()
        stop_in(tmp_path)
        os.close(keyboard)
        os.close(terminal)


async def test_a_question_that_has_not_left_when_its_asker_goes_never_does(
    front: Front, tmp_path: Path
) -> None:
    signed_in(front, tmp_path)
    await Wallet("code", front.caller, tmp_path / WALLET_FILE).give_back(
        mint(front.world.issuer_key)
    )
    try:
        with await asyncio.to_thread(blindpair.connect, tmp_path) as network:
            network.stream("why", min_crowd=8)
            await eventually(lambda: len(front.seen) > 3)
        await asyncio.sleep(2 * PERIOD_S)
        front.status, polls_so_far = GatewayStatus(8), len(front.seen)
        await eventually(lambda: len(front.seen) > polls_so_far + 8)
        assert not front.honest.accepted
    finally:
        stop_in(tmp_path)


async def test_a_question_waits_until_its_early_session_has_chosen_a_gateway(front: Front) -> None:
    """An offer from one gateway and a refusal from another would count as a failure."""
    client, polls_before = await front.client(tokens=1), []

    def say(poll: Poll) -> Reply:
        polls_before.append(len(front.seen))
        return front.honest.say(poll)

    front.say, front.status = say, GatewayStatus(128)
    client.idle()
    assert await answer(client, []) == ANSWER
    client.hang_up()
    assert polls_before[0] > 0


async def test_idling_a_refusal_and_an_answer_share_one_session_that_outlasts_them(
    front: Front,
) -> None:
    async with await front.client(tokens=1) as client:
        client.idle()
        await asyncio.sleep(2 * PERIOD_S)
        front.say = TRICKS["says BUSY"]
        with pytest.raises(Refused):
            await answer(client, [])
        front.say, asked_at_s = front.honest.say, time.time()
        assert await answer(client, []) == ANSWER
    times = [at_s for at_s, *_ in front.seen]
    assert len({tuple(looks) for _, *looks in front.seen}) == 1
    assert times[-1] > asked_at_s + DEADLINE_S - PERIOD_S
    assert 0.5 < len(times) * PERIOD_S / (times[-1] - times[0]) < 1.2
    assert (await front.wallet.count(), front.honest.charges) == (0, 1)


async def test_a_client_idles_until_its_crowd_is_large_enough(front: Front) -> None:
    events: list[Event] = []

    def grow(event: Event) -> None:
        events.append(event)
        if isinstance(event, AnonymitySet) and event.is_waiting and not front.honest.accepted:
            front.status = GatewayStatus(front.status.size + 4)

    async with await front.client(tokens=1) as client:
        with pytest.raises(Refused):
            await anext(client.ask("why", seed=1, max_tokens=100, min_crowd=8, patience_s=PERIOD_S))
        assert not front.honest.accepted
        pieces = client.ask("why", seed=1, max_tokens=100, min_crowd=8, on_progress=grow)
        assert "".join([piece.text async for piece in pieces]) == ANSWER
        client.hang_up()
    told = [event for event in events if isinstance(event, AnonymitySet)]
    waits = [AnonymitySet(size, is_waiting=True) for size in (0, 4)]
    assert told == [*waits, AnonymitySet(8)]


async def test_a_gateway_that_fishes_hears_of_three_committees_and_causes_no_download(
    front: Front,
) -> None:
    front.set_rules(poll_period_s=0.05, deadline_s=2.0)
    front.say = (fisher := Fisher()).say
    async with await front.client(tokens=60) as client:
        for seed in range(30):
            with pytest.raises(BlindpairError):
                await anext(client.ask("why", seed=seed // 2, max_tokens=100))
        client.hang_up()
    assert len(fisher.holders) > 1
    assert len(fisher.offered) == 3
    assert fisher.shown <= fisher.offered
    assert (front.downloads, front.certificates) == (1, 0)


async def test_a_failure_comes_in_time_and_asking_again_continues_on_the_same_token(
    front: Front,
) -> None:
    front.set_rules(deadline_s=4.0)
    front.say = lambda poll: Reply() if poll.fetch and poll.fetch.index else front.honest.say(poll)
    async with await front.client(tokens=2) as client:
        heard_at_s = dict[Event, float]()

        def hear(event: Event) -> None:
            heard_at_s[event] = time.time()

        with pytest.raises(Failed, match="did not finish"):
            [each async for each in client.ask("why", seed=1, max_tokens=100, on_progress=hear)]
        assert time.time() - heard_at_s[Accepted(0, 100)] < 4.0
        front.say, front.honest.lost = front.honest.say, {*front.honest.accepted}
        assert await answer(client, []) == ANSWER
        client.hang_up()
    jobs = [each.question.manifest.terms.job for each in front.honest.accepted.values()]
    assert [job.answer_length for job in jobs] == [100, 80]
    assert (await front.wallet.count(), front.honest.charges) == (1, 1)


async def test_an_answer_that_its_reader_left_is_not_continued(front: Front) -> None:
    async with await front.client(tokens=2) as client:
        async with contextlib.aclosing(client.ask("why", seed=1, max_tokens=100)) as pieces:
            await anext(pieces)
        assert await answer(client, []) == ANSWER
        client.hang_up()
    assert front.honest.charges == 2


async def test_a_client_leaves_a_gateway_without_the_ledger_only_for_one_that_has_it(
    front: Front,
) -> None:
    first, second = sorted(front.world.gateways)
    front.without_ledger, front.honest.pace = {first, second}, 0
    events: list[Event] = []
    async with await front.client(tokens=1) as client:
        answered = asyncio.create_task(answer(client, events))
        await eventually(lambda: sum(second.hex() in path for _, path, *_ in front.seen) > 5)
        assert Reconnecting() not in events
        front.without_ledger = {first}
        await eventually(lambda: Reconnecting() in events)
        front.honest.forgotten, front.honest.pace = {*front.honest.accepted}, 50
        assert await answered == ANSWER
        client.hang_up()
    before, after = (each for each in events if isinstance(each, Attempting))
    assert (before.gateway, after.gateway, after.committee) == (first, second, before.committee)


async def test_a_roster_without_a_majority_is_not_used(front: Front) -> None:
    front.registries = (0, 0)
    with pytest.raises(Unavailable, match="signed"):
        await front.client(tokens=0)


async def test_one_relay_cannot_start_a_client_in_the_previous_epoch(front: Front) -> None:
    previous: SignedRoster

    async def lie(request: http.Request) -> http.Reply:
        asked = previous if request.path == MIRROR_PATH else previous.certificate
        return http.Reply(encode(asked), "application/octet-stream")

    routes = [http.Route("GET", path, lie) for path in (MIRROR_PATH, CERTIFICATE_PATH)]
    async with http.serve("127.0.0.1", 0, routes) as port:
        front.name_relays(f"http://127.0.0.1:{port}", front.url)
        previous = front.signed()
        front.epoch += 1
        mirror = Mirror(front.federation.config, front.caller)
        assert (await mirror.refresh()).epoch == front.epoch


async def test_the_only_relay_that_answers_cannot_have_a_question_asked_in_a_past_epoch(
    front: Front,
) -> None:
    """It withholds the next roster, but cannot hide the gateway's word that there is one."""
    epochs: set[int] = set()

    def note_epoch(poll: Poll) -> Reply:
        epochs.update([poll.step.epoch] if isinstance(poll.step, polls.Ask) else [])
        return front.honest.say(poll)

    front.name_relays(front.url, "http://127.0.0.1:1")
    front.say, front.status = note_epoch, GatewayStatus(epoch=front.epoch + 1)
    client = await front.client(tokens=1)
    with pytest.raises(Refused, match="no gateway took"):
        await answer(client, [])
    assert not epochs
    front.epoch += 1
    await client.mirror.refresh()
    assert await answer(client, []) == ANSWER
    assert epochs == {front.epoch}
    client.hang_up()


async def test_a_relay_that_hangs_does_not_delay_the_others_news(
    front: Front, monkeypatch: pytest.MonkeyPatch
) -> None:
    for name, value in (("_LEAST_PERIOD_S", 0.1), ("_LEAST_GAP_S", 0), ("_FETCH_TIMEOUT_S", 999)):
        monkeypatch.setattr(f"blindpair.client.mirror.{name}", value)
    async with recorder(None) as (port, calls):
        front.name_relays(front.url, f"http://127.0.0.1:{port}")
        mirror = Mirror(front.federation.config, front.caller)
        async with background(mirror._hear_relays()):
            await eventually(lambda: front.downloads and calls and mirror._roster)
            async with background(mirror.keep_fresh()):
                for front.epoch in (2, 3):
                    await eventually(lambda: mirror.roster.epoch == front.epoch)
        assert not mirror.is_confirmed


async def test_a_fast_clock_is_named(front: Front, monkeypatch: pytest.MonkeyPatch) -> None:
    front.signed()
    monkeypatch.setattr("blindpair.client.mirror.time.time", lambda now=time.time: now() + 3600)
    with pytest.raises(Unavailable, match="clock"):
        await front.client(tokens=0)


async def test_an_epoch_without_gateways_is_a_free_refusal(front: Front) -> None:
    whole = front.federation.listing(front.epoch)
    others = tuple(each for each in whole.machines if each.role is not Role.GATEWAY)
    front.listings[front.epoch] = replace(whole, machines=others, pairs=(), dealers=())
    async with await front.client(tokens=1) as client, background(client.stay_online()):
        with pytest.raises(Refused, match="no gateway is online"):
            await answer(client, [])
    assert await front.wallet.count() == 1


async def test_a_listing_is_downloaded_once_and_its_removals_still_arrive(
    front: Front, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("blindpair.client.mirror._LEAST_GAP_S", 0)
    mirror = Mirror(front.federation.config, front.caller)
    first, second, *_ = (await mirror.refresh()).dealers
    front.removals[first] = Removal.EVICTED
    assert ((await mirror.refresh()).removals, front.downloads) == (front.removals, 1)
    front.removals[second], front.registries = Removal.EVICTED, (0, 0)
    assert (await mirror.refresh()).is_serving(second)
    front.epoch, front.registries = 2, (0, 1)
    assert ((await mirror.refresh()).epoch, front.downloads) == (2, 2)


async def test_a_token_that_a_gateway_will_not_take_does_not_block_the_wallet(front: Front) -> None:
    """No gateway's word makes a client drop a token, and none keeps it from being used."""
    client = await front.client(tokens=2)
    front.say = TRICKS["says TOKEN_FORGED"]
    with pytest.raises(Refused, match="would not take"):
        await answer(client, [])
    assert await front.wallet.count() == 2
    front.say = front.honest.say
    assert await answer(client, []) == ANSWER
    assert await front.wallet.count() == 1
    client.hang_up()


async def test_a_copied_wallet_goes_on_with_its_next_token(front: Front) -> None:
    copied = [mint(front.world.issuer_key) for _ in range(3)]
    for credit in copied[1:]:
        await front.wallet.give_back(credit)
    first = await front.client(tokens=0)
    for _ in range(2):
        assert await answer(first, []) == ANSWER
    first.hang_up()
    for credit in copied:
        await front.wallet.give_back(credit)
    second = await front.client(tokens=0)
    pieces = second.ask("why not", seed=1, max_tokens=50)
    assert "".join([piece.text async for piece in pieces]) == expected("why not", 1, 50)
    assert (front.honest.charges, await front.wallet.count()) == (3, 0)
    second.hang_up()


async def test_an_ask_whose_token_proves_spent_is_not_then_refused(front: Front) -> None:
    await front.wallet.give_back(credit := mint(front.world.issuer_key))
    client = await front.client(tokens=0)
    assert await answer(client, []) == ANSWER
    await front.wallet.give_back(credit)
    with pytest.raises((Refused, Paused)) as raised:
        await anext(client.ask("why not", seed=1, max_tokens=50))
    client.hang_up()
    assert isinstance(raised.value, Paused), "accepted, and then refused"


async def test_a_reader_gets_each_token_once_though_its_credit_expires_in_mid_answer(
    front: Front, monkeypatch: pytest.MonkeyPatch
) -> None:
    client, text, retired = await front.client(tokens=2), "", set[bytes]()
    monkeypatch.setattr(
        "blindpair.client.request._is_retired", lambda book, _: book.credit.token.id in retired
    )

    def refuse_once(poll: Poll) -> Reply:
        front.say = front.honest.say
        return TRICKS["says TOKEN_EXPIRED"](poll)

    async for piece in client.ask("why", seed=1, max_tokens=100):
        assert piece.index == len(text)
        text += piece.text
        if not retired:
            retired, front.say = set(front.honest.records), refuse_once
    assert (text, front.honest.charges) == (ANSWER, 2)
    client.hang_up()


async def test_a_question_whose_ticket_was_refused_keeps_its_own_token(front: Front) -> None:
    """The gateway may have charged it after all. Then it would link whatever else it paid for."""
    client, tokens = await front.client(tokens=3), dict[int, set[bytes]]()

    def refuse(poll: Poll) -> Reply:
        if not isinstance(poll.step, polls.Submit):
            return front.honest.say(poll)
        tokens.setdefault(poll.step.ticket.length, set()).add(poll.step.token.id)
        return TRICKS["says BUSY"](poll)

    async def ask(max_tokens: int) -> None:
        with pytest.raises(Paused):
            await anext(client.ask("why", seed=1, max_tokens=max_tokens))

    front.say = refuse
    await asyncio.gather(ask(50), ask(100))
    await asyncio.gather(ask(100), ask(50))
    assert [len(each) for each in tokens.values()] == [1, 1]
    assert await front.wallet.count() == 1
    client.hang_up()


async def test_a_token_that_the_ledger_may_have_seen_pays_for_no_other_question(
    front: Front,
) -> None:
    front.set_rules(poll_period_s=0.05)
    client, lost = await front.client(tokens=2), set[bytes]()

    def swallow(poll: Poll) -> Reply:
        """Only the first question's. Its last poll may still be on its way during the second."""
        if not isinstance(poll.step, polls.Submit) or poll.step.ticket.length == 16:
            return front.honest.say(poll)
        lost.add(poll.step.token.id)
        return Reply()

    front.say = swallow
    with pytest.raises(Paused):
        await answer(client, [])
    assert await front.wallet.count() == 1
    assert [each async for each in client.ask("why not", seed=1, max_tokens=16)]
    assert lost.isdisjoint(front.honest.records)
    front.say = front.honest.say
    assert await answer(client, []) == ANSWER
    assert lost < front.honest.records.keys()
    client.hang_up()
