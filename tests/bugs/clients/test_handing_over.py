"""A failed question's credit must reach the next run of `ask`. Each client stands for a process."""

import asyncio
import contextlib
import re
import time
from collections.abc import AsyncIterator
from dataclasses import replace
from pathlib import Path
from unittest import mock

import pytest

from blindpair.base.codec import Bytes32, Decoder, Message
from blindpair.base.errors import Refused
from blindpair.client import offered
from blindpair.client.client import Client
from blindpair.client.detach import _Server
from blindpair.client.library import Wish
from blindpair.client.settings import WALLET_FILE
from blindpair.client.shortlist import MEMORY_S
from blindpair.client.wallet import Wallet
from blindpair.net.member import background
from tests.client.test_unfinished import asked, fail
from tests.support.known_bugs import known_bug
from tests.support.rehearsal import Rehearsal
from tests.support.waiting import eventually

PAYS_AGAIN = known_bug("N-credit-3", "the second run takes a new credit token")


def run_in(folder: Path) -> Client:
    caller = mock.Mock()
    return Client(mock.Mock(), Wallet("code", caller, folder / WALLET_FILE), caller)


@contextlib.asynccontextmanager
async def failed_run(world: Rehearsal, folder: Path) -> AsyncIterator[Client]:
    first, question = run_in(folder), fail(world, opinions=1)
    async with first.wallet.offered.shared(keeps_mark=True):
        with first.wallet.offered.asking():
            first._unanswered.append(question)
            first.wallet.offered.keep(question.query, question.shortlist)
        yield first


def kill(client: Client) -> None:
    """Its link stays, and leads nowhere."""
    assert client.wallet.offered._link
    client.wallet.offered._link.readlink().unlink()


@contextlib.asynccontextmanager
async def stuck(client: Client) -> AsyncIterator[None]:
    """It gets to each call only after the caller has given up."""
    with mock.patch.object(offered, "_MARKED_REPLY_TIMEOUT_S", 0.05):
        async with client.wallet.offered._handing_over:
            yield


async def credits_needed(world: Rehearsal, folder: Path) -> int:
    again, second = asked(world), run_in(folder)
    await second._take_over(again.query, again.shortlist, 1)
    return second._question_for(again.query, again.shortlist, 1).credits_needed


async def seed_for(world: Rehearsal, client: Client, prompt: str) -> int:
    """What a run that was given none would use. It has drawn 2."""
    again = asked(world, seed=2)
    query = replace(again.query, prompt=prompt)
    return (await client._with_failed_seed(query, again.shortlist, 1)).seed


def pass_time(monkeypatch: pytest.MonkeyPatch, time_s: float) -> None:
    then_s = time.time() + time_s
    monkeypatch.setattr(time, "time", lambda: then_s)


@pytest.mark.parametrize("fate", ["well", "stuck", pytest.param("killed", marks=PAYS_AGAIN)])
async def test_a_second_run_pays_nothing_whatever_became_of_the_first(
    fate: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """It may be refused, which is free, and then comes back when it is told to."""
    world = Rehearsal(volunteers=40)
    async with failed_run(world, tmp_path) as first:
        if fate == "killed":
            kill(first)
        if fate != "well":
            async with stuck(first):
                with pytest.raises(Refused) as refusal:
                    await credits_needed(world, tmp_path)
            pass_time(monkeypatch, refusal.value.retry_after_s)
        assert not await credits_needed(world, tmp_path), "the second run takes a new credit token"
        assert await credits_needed(world, tmp_path)  # It is handed over once.


async def test_no_new_seed_is_drawn_while_a_failed_run_is_stuck(tmp_path: Path) -> None:
    world = Rehearsal(volunteers=40)
    async with failed_run(world, tmp_path) as first:
        async with stuck(first):
            with pytest.raises(Refused):
                await seed_for(world, run_in(tmp_path), "why")
        assert await seed_for(world, run_in(tmp_path), "why") == 1


async def test_a_run_that_is_interrupted_keeps_what_it_has_taken_over(tmp_path: Path) -> None:
    """It is still waiting for a third process."""
    world = Rehearsal(volunteers=40)
    again, second, third = asked(world), run_in(tmp_path), run_in(tmp_path)
    async with failed_run(world, tmp_path), third.wallet.offered.shared():
        async with third.wallet.offered._handing_over:
            taking = asyncio.create_task(second._take_over(again.query, again.shortlist, 1))
            while not (second._unanswered or taking.done()):  # noqa: ASYNC110
                await asyncio.sleep(0)
            taking.cancel()
        assert second._unanswered


@pytest.mark.parametrize("then", ["it was answered", "ten minutes pass", "the clock goes back"])
async def test_a_killed_run_holds_nobody_up_without_need(
    then: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    world = Rehearsal(volunteers=40)
    query, later = asked(world).query, run_in(tmp_path).wallet.offered
    async with failed_run(world, tmp_path) as first:
        if then == "it was answered":
            assert not await credits_needed(world, tmp_path)
            await later.forget(query)
        else:
            pass_time(monkeypatch, MEMORY_S + 1 if then == "ten minutes pass" else -86400)
        kill(first)
        await later.shortlist(query, world.roster)
        assert not [*(tmp_path / WALLET_FILE).with_suffix(".offered").iterdir()]


async def test_a_refusal_names_the_file_whose_removal_ends_the_wait(tmp_path: Path) -> None:
    """Whoever had to switch a device off may have another question that cannot wait."""
    world = Rehearsal(volunteers=40)
    query, later = asked(world).query, run_in(tmp_path).wallet.offered
    async with failed_run(world, tmp_path) as first:
        kill(first)
        with pytest.raises(Refused) as refusal:
            await later.shortlist(query, world.roster)
        named = re.search(r"delete (\S+) ", refusal.value.reason)
        assert named, refusal.value.reason
        Path(named[1]).unlink()  # noqa: ASYNC240
        await later.shortlist(query, world.roster)


async def has_left(holder: offered.Offered) -> bool:
    """Whether its process would end now. If not, it goes to sleep at its first look."""
    outliving = asyncio.create_task(holder.outlive())
    await asyncio.sleep(0)
    return not outliving.cancel()


@contextlib.asynccontextmanager
async def another_failed_run(world: Rehearsal, folder: Path) -> AsyncIterator[Client]:
    other, question = run_in(folder), fail(world, opinions=1)
    async with other.wallet.offered.shared(keeps_mark=True):
        with other.wallet.offered.asking():
            other.wallet.offered.keep(replace(question.query, prompt="how"), question.shortlist)
        yield other


@pytest.mark.parametrize("late_s", [0, 60])
@pytest.mark.parametrize("has_seed", [False, True])
@pytest.mark.parametrize("is_killed", [False, True])
async def test_a_killed_run_costs_no_other_question_its_credit(
    is_killed: bool, has_seed: bool, late_s: int, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Its question failed five minutes after ours, whose process is well. The asker obeys hints."""
    world, again = Rehearsal(volunteers=40), run_in(tmp_path)
    async with contextlib.AsyncExitStack() as stack:
        await stack.enter_async_context(again.wallet.offered.shared())
        ours = await stack.enter_async_context(contextlib.AsyncExitStack())
        holder = (await ours.enter_async_context(failed_run(world, tmp_path))).wallet.offered
        pass_time(monkeypatch, MEMORY_S / 2)
        other = await stack.enter_async_context(another_failed_run(world, tmp_path))
        if is_killed:
            kill(other)
        try:
            if has_seed:
                await again.wallet.offered.shortlist(asked(world).query, world.roster)
            else:
                await seed_for(world, again, "why")
        except Refused as refusal:
            pass_time(monkeypatch, refusal.retry_after_s + late_s)
            if await has_left(holder):
                await ours.aclose()
        assert not await credits_needed(world, tmp_path), "the second run takes a new credit token"


@pytest.mark.parametrize(("prompt", "kept_s"), [("why", 300 + MEMORY_S + 120), ("who", MEMORY_S)])
async def test_words_are_kept_longer_only_for_a_run_of_them_that_was_put_off(
    prompt: str, kept_s: int, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    world = Rehearsal(volunteers=40)
    pass_time(monkeypatch, 0)
    async with failed_run(world, tmp_path) as first:
        pass_time(monkeypatch, 300)
        async with another_failed_run(world, tmp_path) as other:
            kill(other)
            with pytest.raises(Refused):
                await seed_for(world, run_in(tmp_path), prompt)
        pass_time(monkeypatch, kept_s - 300 - 5)
        assert not await has_left(first.wallet.offered)
        pass_time(monkeypatch, 10)
        assert await has_left(first.wallet.offered)


@pytest.mark.parametrize("prompt", ["why", "who"])
async def test_a_run_that_waits_for_a_crowd_keeps_its_questions_credit(
    prompt: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    world, waiting = Rehearsal(volunteers=40), run_in(tmp_path)
    pass_time(monkeypatch, 0)
    async with failed_run(world, tmp_path) as first:
        pass_time(monkeypatch, MEMORY_S - 10)

        async def wait(*_: object) -> None:
            await asyncio.sleep(1)
            pass_time(monkeypatch, 60)
            assert await has_left(first.wallet.offered) == (prompt == "who")
            raise Refused("nobody came", 1)

        monkeypatch.setattr(waiting, "wait_for_anonymity_set", wait)
        server = mock.Mock()
        await _Server._answer(server, waiting, Wish(prompt, 1, 100, min_crowd=2))
        assert "nobody came" in server._say.call_args.args[0].complaint
        pass_time(monkeypatch, 70)
        assert await has_left(first.wallet.offered)


@pytest.mark.parametrize(
    "waited_s", [5, pytest.param(60, marks=known_bug("N-clients-11", "DID NOT RAISE"))]
)
async def test_a_run_that_has_waited_is_put_off_by_a_stuck_holder(
    waited_s: int, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    world, waiting = Rehearsal(volunteers=40), run_in(tmp_path)
    pass_time(monkeypatch, 0)
    async with failed_run(world, tmp_path) as first:
        pass_time(monkeypatch, MEMORY_S - 10)
        async with background(waiting.wallet.offered.announce("why")):
            await eventually(lambda: first.wallet.offered._awaited_until_s)
        pass_time(monkeypatch, waited_s)
        async with stuck(first):
            with pytest.raises(Refused):
                await credits_needed(world, tmp_path)


async def test_a_run_that_is_not_put_off_calls_as_older_code_does(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The program may be upgraded while the last run's process still has the credit token."""

    class Older(Message):
        name: Bytes32
        is_answered: bool = False
        takes_over: bool = False

    older, newer = Decoder[Older](Older), offered._decode_call
    monkeypatch.setattr(offered, "_decode_call", lambda call: older(call) and newer(call))
    world = Rehearsal(volunteers=40)
    async with failed_run(world, tmp_path):
        assert not await credits_needed(world, tmp_path)


@known_bug("C13", "DID NOT RAISE")
async def test_a_killed_try_holds_up_asking_until_its_last_committee_has_ceased_to_count(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A gateway spins the try out, so that it hears of two committees late."""
    world, first = Rehearsal(volunteers=40), run_in(tmp_path)
    query, later = asked(world).query, run_in(tmp_path).wallet.offered
    async with first.wallet.offered.shared(keeps_mark=True):
        with first.wallet.offered.asking():
            shortlist = await first.wallet.offered.shortlist(query, world.roster)
            for place in range(3):
                pass_time(monkeypatch, 40)
                assert shortlist.choose(place, set(), time.monotonic())
            kill(first)
            pass_time(monkeypatch, MEMORY_S - 5)
            with pytest.raises(Refused):
                await later.shortlist(query, world.roster)
            pass_time(monkeypatch, 10)
            await later.shortlist(query, world.roster)


@pytest.mark.parametrize("is_same_process", [False, True])
async def test_another_answer_to_its_words_does_not_end_a_failed_question(
    is_same_process: bool, tmp_path: Path
) -> None:
    """Its process stays, with its mark, until the question itself has been answered."""
    world = Rehearsal(volunteers=40)
    query, later = asked(world).query, run_in(tmp_path).wallet.offered
    async with failed_run(world, tmp_path) as first:
        holder = first.wallet.offered
        await (holder if is_same_process else later).forget(replace(query, max_tokens=32))
        assert not await has_left(holder)
        assert holder._link
        assert offered._marked_for_s(holder._link)
        assert not await credits_needed(world, tmp_path)
        await later.forget(query)
        assert await has_left(holder)
        assert not offered._marked_for_s(holder._link)


async def test_a_run_that_could_name_no_committee_stays_for_the_credit_that_it_took_over(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """In a long outage the old committees have ceased to count, and there are none to draw."""
    world = Rehearsal(volunteers=40)
    again, second = asked(world), run_in(tmp_path)
    holder = second.wallet.offered
    async with holder.shared(keeps_mark=True):
        with holder.asking():
            shortlist = await holder.shortlist(again.query, world.roster)
            async with failed_run(world, tmp_path):
                await second._take_over(again.query, shortlist, 1)
            assert not shortlist.named
            pass_time(monkeypatch, 90)
            holder.keep(again.query, shortlist)
        pass_time(monkeypatch, MEMORY_S - 5)
        assert not await has_left(holder)
        assert holder._link
        assert offered._marked_for_s(holder._link)
        pass_time(monkeypatch, 10)
        assert await has_left(holder)
