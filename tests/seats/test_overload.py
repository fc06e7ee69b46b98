"""J-29: a queue stays in the pool, where holders take turns, and out of the decided blocks."""

import asyncio
import contextlib
import os
from collections import Counter
from unittest import mock

import pytest

from blindpair.ledger.calls import PATIENCE_S, decode_block
from blindpair.ledger.credentials import Holder
from blindpair.ledger.store import Store
from blindpair.net.member import background
from tests.seats.test_parts import pool_at
from tests.support.agreement.world import World, cheap_signatures
from tests.support.ledger import patched
from tests.support.ledger_faults import seated
from tests.support.one_write import logged
from tests.support.waiting import patiently

KB = 1 << 10


@pytest.fixture
def world():
    with cheap_signatures():
        world = World(0)
        world.start()
        assert world.write(5)
        world.run(1)
        yield world


def test_no_block_is_decided_until_a_quorum_has_room_for_it(world):
    seats = [*world.seats.values()]
    for seat in seats[:2]:
        seat.has_room = lambda: False
    assert all(world.write(0.1) for _ in seats)  # Nor is a round lost when it is their turn.
    for seat in seats[2:4]:  # One of the four may be the proposer.
        seat.has_room = lambda: False
    assert not world.write(PATIENCE_S)
    for seat in seats[2:4]:
        del seat.has_room
        seat.do("wake")
    assert world.write(0.1)


def test_a_seat_sends_two_statuses_for_a_block_that_follows_another_at_once(world):
    before = [seat.agreement._number for seat in world.seats.values()]
    assert all(world.write(1) for _ in range(70))
    sent = [
        it.agreement._number - was for it, was in zip(world.seats.values(), before, strict=True)
    ]
    assert max(sent) < 70 * 2.5


def next_block(pool, place):
    pool.decided(block := pool.propose(place))
    return decode_block(block).calls


@pytest.mark.parametrize(("bytes_per_s", "count"), [(0, 2), (2 << 20, 8), (1 << 30, 16)])
def test_a_block_has_what_the_books_can_apply_in_a_quarter_of_a_second(bytes_per_s, count):
    pool, place = pool_at(3, 3)
    pool._keeper.bytes_per_s = bytes_per_s
    with contextlib.ExitStack() as held:
        for number in range(30):
            held.enter_context(pool.holding(Holder("gateway", str(number)), os.urandom(64 * KB)))
        assert len(next_block(pool, place)) == count


def test_holders_get_equal_bytes_though_no_block_has_room_for_all():
    (pool, place), served = pool_at(3, 3), Counter()
    with contextlib.ExitStack() as held:
        for name, size in enumerate((20 * KB, 150 * KB, 150 * KB, 400 * KB)):
            for _ in range(12_000 * KB // size):
                call = bytes([name]) + os.urandom(size)
                held.enter_context(pool.holding(Holder("gateway", str(name)), call))
        for _ in range(100):
            for call in next_block(pool, place):
                served[call[0]] += len(call)
    assert len(served) == 4
    assert max(served.values()) < 2 * min(served.values())


def test_a_call_whose_caller_may_have_gone_goes_last():
    pool, place = pool_at(3, 3)
    old, new = b"o" * 200 * KB, b"n" * 200 * KB
    with mock.patch("time.monotonic") as clock, contextlib.ExitStack() as held:
        for clock.return_value, call in ((0, old), (PATIENCE_S - 1, new)):
            held.enter_context(pool.holding(Holder("gateway"), call))
        assert [next_block(pool, place) for _ in range(2)] == [[new], [old]]


# While the file `stuck` is there, a seat's books are given no block.
STUCK = """
import asyncio
from blindpair.ledger.seat.bookkeeper import Bookkeeper
next_blocks = Bookkeeper._next_blocks
async def stuck(self):
    while (folder / "stuck").exists():
        print("has a block to apply", file=sys.stderr, flush=True)
        await asyncio.sleep(0.1)
    return await next_blocks(self)
Bookkeeper._next_blocks = stuck
"""


async def test_a_glance_waits_for_no_decided_block(tmp_path):
    async with seated(tmp_path, patched(STUCK)) as rig, Store(rig.ledger.settings) as store:
        await patiently(lambda: store.put("key", b"old"))
        for index in rig.ledger.everyone:
            (rig.ledger.folder(index) / "stuck").touch()

        async def write():
            await patiently(lambda: store.put("other", b""))
            await asyncio.Future()

        async with background(write()):
            for index in rig.ledger.everyone:
                await logged(rig, index, "has a block to apply")
            assert (await patiently(lambda: store.glance(["key"])))["key"].value == b"old"
