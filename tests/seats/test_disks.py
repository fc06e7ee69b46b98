"""One confirmed write, on just five disks, of which some then go bad."""

import asyncio
import contextlib
import os
import shutil
import sqlite3

import pytest

from blindpair.base.errors import Unavailable
from blindpair.ledger.books import table
from blindpair.ledger.books.checkpoint import Kept
from blindpair.ledger.credentials import Authority
from blindpair.ledger.seat.disk import Part
from blindpair.ledger.store import Store
from blindpair.ledger.wire import State
from tests.support.ledger import EVERYONE, MAY_BE_FULL, PATIENCE_S, patched
from tests.support.ledger_faults import seated
from tests.support.one_write import VALUE, logged
from tests.support.seat_trials import assert_stopped
from tests.support.slow_disks import can_slow_disks, unreadable


async def put(rig, key="key", store=None):
    """In one call, however slow the machine is."""
    async with contextlib.AsyncExitStack() as stack:
        store = store or await stack.enter_async_context(Store(rig.ledger.settings))
        await stack.enter_context(store.lane(PATIENCE_S / 5)).put(key, VALUE)


async def get(rig, key="key", serving=None):
    """In one call, as soon as those seats say that they serve. By default, all that run."""
    ledger = rig.ledger
    await ledger.serving(*serving or filter(ledger.is_running, ledger.everyone))
    async with Store(ledger.settings) as store:
        return (entry := await store.get(key)) and entry.value


async def stop_with_the_write_on_five(rig, *rewound, store=None):
    """Seats 5 and 6 have missed it."""
    rig.ledger.kill(5, 6)
    for index in rewound:
        rig.back_up(index)
    await put(rig, store=store)
    rig.ledger.kill(*range(5))
    for index in rewound:
        rig.rewind(index)


def set_aside(rig, index):
    return {each.name.split("-")[1] for each in rig.disk(index).root.glob("damaged-*")}


async def test_one_sound_holder_among_five_keeps_the_write(tmp_path):
    async with seated(tmp_path) as rig:
        await stop_with_the_write_on_five(rig, 0, 1)
        rig.ledger.start(0, 1, 2, 5, 6)
        assert await get(rig) == VALUE


async def test_three_empty_disks_wait_for_the_late_holders(tmp_path):
    async with seated(tmp_path) as rig:
        await stop_with_the_write_on_five(rig)
        for index in (0, 1, 2):
            rig.wipe(index)
        rig.ledger.start(0, 1, 2, 5, 6)
        seats = '["refilling", "refilling", "refilling", "away", "away", "catching_up", "catch'
        await assert_stopped(rig, seats, 5)
        rig.ledger.start(3, 4)
        assert await get(rig) == VALUE


async def test_three_rewound_disks_stop_it_if_the_writer_lives(tmp_path):
    async with seated(tmp_path) as rig, Store(rig.ledger.settings) as writer:
        await stop_with_the_write_on_five(rig, 0, 1, 2, store=writer)
        rig.ledger.start(0, 1, 2, 5, 6)
        await assert_stopped(rig, State.LACKS_BLOCKS.value, 0, 1, 2, 5, 6)
        rig.ledger.start(3)
        assert await get(rig) == VALUE


async def test_rewound_disks_beside_a_lost_journal_lose_no_write_silently(tmp_path):
    """The books of seat 0 still have it."""
    async with seated(tmp_path) as rig:
        await stop_with_the_write_on_five(rig, 1, 2)
        rig.disk(0).set_aside([Part.JOURNAL])
        rig.ledger.start(0, 1, 2, 5, 6)
        await assert_stopped(rig, State.LACKS_BLOCKS.value, 0)
        rig.ledger.start(4)
        assert await get(rig) == VALUE


async def test_seats_that_find_two_histories_stop_for_good_and_keep_both(tmp_path):
    """Three rewound disks, and no witness until they have decided another block."""
    async with seated(tmp_path) as rig:
        await stop_with_the_write_on_five(rig, 0, 1, 2)
        rig.ledger.start(0, 1, 2, 5, 6)
        await put(rig, "rival")
        rig.ledger.start(3, 4)
        await logged(rig, 0, State.FORKED.value)
        rig.restart(0)
        await assert_stopped(rig, State.FORKED.value, *EVERYONE)
        rig.ledger.kill(*EVERYONE)
        assert rig.forks(0, 3)
        assert not any(set_aside(rig, index) for index in EVERYONE)


async def test_each_damaged_part_is_set_aside_and_made_again(tmp_path):
    async with seated(tmp_path) as rig:
        await put(rig)
        await rig.commit_many(100)
        rig.ledger.kill(*EVERYONE)
        rig.settle(0, Part.JOURNAL).write_bytes(os.urandom(8192))
        os.truncate(rig.settle(1, Part.JOURNAL), 6000)
        for index in (2, 3, 4):
            rig.settle(index, Part.BOOKS)
            assert rig.misspell(index, VALUE)
        assert rig.misspell(4, VALUE, Part.CHECKPOINTS)
        rig.ledger.start(*EVERYONE)
        assert await get(rig) == VALUE
        await rig.whole()
        found = [set_aside(rig, index) for index in EVERYONE]
        assert found[:4] == [{"journal"}, {"journal"}, {"books"}, {"books"}]
        assert found[4:] == [{"books", "checkpoints"}, set(), set()]


async def test_books_that_are_zeroed_cut_short_emptied_or_outdated_are_made_again(tmp_path):
    """An older file beside a current journal is what a power cut leaves."""
    async with seated(tmp_path) as rig:
        rig.ledger.kill(3)
        older = rig.settle(3, Part.BOOKS).read_bytes()
        rig.ledger.start(3)
        await put(rig)
        await rig.whole()
        rig.ledger.kill(*EVERYONE)
        zeroed, cut, emptied, outdated = (rig.settle(index, Part.BOOKS) for index in range(4))
        assert VALUE in outdated.read_bytes()
        assert VALUE not in older
        zeroed.write_bytes(bytes(zeroed.stat().st_size))
        os.truncate(cut, 6000)
        os.truncate(emptied, 0)
        outdated.write_bytes(older)
        rig.ledger.start(*range(5))  # So each of them must give the write.
        assert await get(rig) == VALUE
        await rig.whole(*range(5))
        assert [set_aside(rig, index) for index in range(5)] == [{"books"}] * 2 + [set()] * 3


async def test_books_that_differ_with_good_checksums_are_replaced(tmp_path):
    async with seated(tmp_path) as rig:
        await put(rig)
        await rig.whole()
        rig.ledger.kill(0)
        with contextlib.closing(sqlite3.connect(rig.file(0, Part.BOOKS))) as db, db:
            ((key, version, at_s, _, stored),) = db.execute(
                "select * from rows where key = ?", [b"key"]
            )
            row = table._sealed(Kept(key, version, at_s, stored[::-1]))
            db.execute("replace into rows values (?, ?, ?, ?, ?)", row)
        rig.ledger.start(0)
        await rig.whole()
        assert "books" in set_aside(rig, 0)
        rig.ledger.kill(1, 2)
        assert await get(rig) == VALUE


async def test_three_full_disks_are_silent_and_return_by_themselves(tmp_path):
    async with seated(tmp_path, patched(MAY_BE_FULL)) as rig:
        with rig.full(0, 1):
            with rig.full(2):
                async with Store(rig.ledger.settings) as store:
                    while '["full", "full", "full"' not in rig.ledger.said(4):
                        with contextlib.suppress(Unavailable):
                            await store.put("filling", b"")
                await assert_stopped(rig, State.NO_QUORUM.value, 4)
            await put(rig)
        await rig.ledger.serving(*EVERYONE)
        rig.ledger.kill(5, 6)
        assert await get(rig) == VALUE
        assert not any(set_aside(rig, index) for index in EVERYONE)


async def test_seats_that_are_wiped_while_they_run_come_back(tmp_path):
    async with seated(tmp_path) as rig:
        await put(rig)
        rig.wipe(0), rig.wipe(1)
        await rig.whole()
        assert all(rig.file(index, Part.JOURNAL).exists() for index in (0, 1))
        rig.ledger.kill(5, 6)
        assert await get(rig) == VALUE


async def test_two_stalled_disks_hold_no_write_up_and_seven_slow_ones_still_save(
    tmp_path, slow_syncs
):
    async with seated(tmp_path) as rig:
        with slow_syncs(rig.ledger, 600, 0, 1):
            for turn in EVERYONE:
                await put(rig, f"stalled-{turn}")
        with slow_syncs(rig.ledger, 1.5, *EVERYONE):
            await put(rig)
        assert await get(rig) == VALUE


@pytest.mark.skipif(not can_slow_disks(), reason="needs strace")
async def test_a_journal_that_gives_read_errors_is_one_bad_disk(tmp_path):
    """Its seat is one of the five holders, and another is rewound."""
    waits = "import time\nwhile (folder / 'wait').exists(): time.sleep(0.05)"
    async with seated(tmp_path, patched(waits)) as rig:
        await stop_with_the_write_on_five(rig, 1)
        journal = rig.settle(0, Part.JOURNAL)
        (mark := rig.ledger.folder(0) / "wait").touch()
        rig.ledger.start(0)
        with unreadable(rig.ledger, 0, journal):
            mark.unlink()
            await logged(rig, 0, '"set_aside": ["journal"]')
        rig.ledger.start(1, 2, 5, 6)
        assert await get(rig) == VALUE
        assert set_aside(rig, 0) == {"journal"}


SLOW_TO_LOAD = """
import time
from blindpair.ledger.books import Books
load = Books.load
def slowly(*arguments):
    if (folder / "large").exists():
        print("begins to load", file=sys.stderr, flush=True)
        time.sleep(70)
    load(*arguments)
Books.load = slowly
"""


async def test_a_ledger_that_takes_over_a_minute_to_load_returns_after_a_power_cut(tmp_path):
    """A seat loads only when it has lost its books, so all do here. A pause stands for the size."""
    async with seated(tmp_path, patched(SLOW_TO_LOAD)) as rig:
        await stop_with_the_write_on_five(rig)
        for index in EVERYONE:
            (rig.ledger.folder(index) / "large").touch()
            shutil.rmtree(rig.disk(index).path(Part.BOOKS))
        rig.ledger.start(*EVERYONE)
        await logged(rig, 0, "begins to load")
        await assert_stopped(rig, State.REFILLING.value, *EVERYONE)
        await asyncio.sleep(60)
        assert await get(rig) == VALUE
        await rig.ledger.serving(*EVERYONE)
        assert all(rig.ledger.said(index).count("begins to load") == 1 for index in EVERYONE)
        assert not any(set_aside(rig, index) for index in EVERYONE)


async def test_a_disk_from_before_a_restore_does_not_displace_the_new_ledger(tmp_path):
    async with seated(tmp_path) as rig:
        await put(rig, "old")
        rig.back_up(0)
        rig.ledger.kill(*EVERYONE)
        Authority(tmp_path / "client").renew()
        rig.ledger.found()
        rig.rewind(0)
        rig.ledger.start(*EVERYONE[:5])
        await put(rig)
        assert [await get(rig), await get(rig, "old")] == [VALUE, None]
