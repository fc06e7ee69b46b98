"""The faults after which etcd's replicas needed an operator, or that they bore only just."""

import asyncio
import contextlib
import time

from blindpair.base.errors import Unavailable
from blindpair.ledger.seat.disk import Part
from blindpair.ledger.store import Store
from blindpair.ledger.wire import State
from blindpair.net.member import background
from tests.seats.test_disks import get, put, stop_with_the_write_on_five
from tests.support.ledger import EVERYONE, MAY_BE_FULL, PATIENCE_S, LocalLedger, patched
from tests.support.ledger_faults import Rig, seated
from tests.support.ledger_storm import UNSEATED, die_joining
from tests.support.one_write import VALUE
from tests.support.seat_trials import assert_stopped


async def leave_two_far_behind(rig):
    """They can catch up only from a checkpoint."""
    rig.ledger.kill(5, 6)
    await put(rig)
    await rig.commit_many(100)


async def test_two_full_disks_beside_a_dead_join_lose_nothing(tmp_path):
    """N-ledger-6."""
    async with seated(tmp_path, patched(MAY_BE_FULL)) as rig:
        await put(rig)
        rig.ledger.kill(2)
        rig.wipe(2)
        assert await die_joining(rig, 2, UNSEATED, PATIENCE_S)
        rig.ledger.kill(0, 1, 3, 4, 5, 6)
        with rig.full(0, 1):
            rig.ledger.start(*EVERYONE)
            assert await get(rig, serving=EVERYONE[2:]) == VALUE
            await put(rig, "later")


async def test_a_record_that_two_have_missed_rots_in_two_others(tmp_path):
    """N-ledger-6."""
    async with seated(tmp_path) as rig:
        await leave_two_far_behind(rig)
        rig.ledger.kill(*EVERYONE[:5])
        for index in (0, 1):
            rig.settle(index, Part.BOOKS)
            assert rig.misspell(index, VALUE)
            assert rig.misspell(index, VALUE, Part.CHECKPOINTS)
        rig.ledger.start(*EVERYONE)
        assert await get(rig) == VALUE
        await rig.whole()


async def test_two_wiped_disks_beside_two_that_are_far_behind_lose_no_write(tmp_path):
    """N-ledger-6."""
    async with seated(tmp_path) as rig:
        await leave_two_far_behind(rig)
        rig.ledger.kill(*EVERYONE[:5])
        rig.wipe(0), rig.wipe(1)
        rig.ledger.start(*EVERYONE)
        assert await get(rig) == VALUE
        await rig.whole()


async def test_cuts_with_a_write_under_way_and_then_a_restart_need_no_operator(tmp_path):
    """T-ledger-3. The last two cuts leave no quorum."""

    async def write(store):
        while True:
            with contextlib.suppress(Unavailable):
                await store.put("under way", b"")

    async with seated(tmp_path) as rig, Store(rig.ledger.settings) as store:
        await put(rig)
        async with background(write(store)):
            for cut in ((0, 1), (2, 3), (4, 5, 6), (0, 1, 2)):
                await rig.cut(*cut)
                await (put(rig, "more") if len(cut) == 2 else asyncio.sleep(1))
            rig.restart(3)
            await rig.cut()
        assert await get(rig) == VALUE
        await rig.whole()


async def test_a_seat_that_is_behind_does_not_vote_until_it_has_caught_up(tmp_path):
    """L12."""
    async with seated(tmp_path) as rig:
        await stop_with_the_write_on_five(rig)
        rig.ledger.start(0, 1, 5, 6)
        await assert_stopped(rig, '"away", "away", "away", "catching_up", "catching_up"]', 5, 6)
        async with rig.ledger.line() as line:
            assert {it.state for it in await rig.ledger.standings(line, 5, 6)} == {
                State.CATCHING_UP
            }
        rig.ledger.start(2)
        assert await get(rig) == VALUE


async def test_seats_that_are_emptied_before_their_first_start_join(tmp_path):
    with LocalLedger(tmp_path) as ledger:
        rig = Rig(ledger, None)
        rig.wipe(0), rig.wipe(1)
        ledger.start(*EVERYONE)
        await put(rig)
        await rig.whole()


async def test_a_ledger_whose_disks_are_all_slow_still_saves(tmp_path, slow_syncs):
    """N-ledger-8. Each write must be in time, also once the next to propose is gone."""
    async with seated(tmp_path) as rig, Store(rig.ledger.settings) as store:
        with slow_syncs(rig.ledger, 1.5, *EVERYONE):
            began_s = time.monotonic()
            for _ in range(10):
                await store.put("key", b"")
            assert time.monotonic() - began_s > 10 * 1.5, "the disks were not slow"
            rig.ledger.kill(await rig.ledger.leader())
            await store.put("key", b"")
