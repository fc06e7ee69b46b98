"""G9: a committee starts on its batch's first reading, which nothing in the agreement holds up."""

import asyncio
import contextlib
import signal
import time

from blindpair.base.errors import Unavailable
from blindpair.ledger import records
from blindpair.ledger.charging import write_batch
from blindpair.ledger.store import Store
from blindpair.net.member import background
from blindpair.protocol.tickets import Record
from blindpair_lab.bench.books import Book
from tests.support.books import BareLedger
from tests.support.charges import enter, issued
from tests.support.ledger import patched
from tests.support.ledger_faults import seated
from tests.support.one_write import logged
from tests.support.waiting import eventually, patiently

# While the file `stuck` is there, a seat locks on a block, and its disk never takes that lock.
STUCK = """
import time
from blindpair.ledger.seat.journal import Journal
save = Journal.save
def stuck(self, saved):
    while saved.locked and (folder / "stuck").exists():
        print("is locked", file=sys.stderr, flush=True)
        time.sleep(0.1)
    save(self, saved)
Journal.save = stuck
"""


async def test_a_start_waits_for_no_block_though_every_seat_is_locked_and_two_are_paused(tmp_path):
    spent, fresh, readings = Book.made_up(), Book.made_up(), []
    uses = {each.id: each.use() for each in (spent, fresh)}
    async with seated(tmp_path, patched(STUCK)) as rig, Store(rig.ledger.settings) as store:
        ledger, paused = rig.ledger, (2, 3)
        await patiently(lambda: enter(store, spent))
        await rig.whole()

        async def gateway():
            return await write_batch(store, uses, int(time.time()), readings.append)

        async def keep_trying(work):
            while True:
                with contextlib.suppress(Unavailable):
                    await work()
                await asyncio.sleep(0)

        marks = [ledger.folder(index) / "stuck" for index in ledger.everyone]
        for mark in marks:
            mark.touch()
        async with background(keep_trying(lambda: store.put("key", b""))):
            for index in ledger.everyone:
                await logged(rig, index, "is locked")
            ledger.send(signal.SIGSTOP, *paused)
            async with background(keep_trying(gateway)):
                await eventually(lambda: readings)
        assert isinstance(readings[0][spent.id], Record)
        assert readings[0][fresh.id] is None
        ledger.send(signal.SIGCONT, *paused)
        for mark in marks:
            mark.unlink()
        assert (await patiently(gateway))[fresh.id].entries == (uses[fresh.id].entry,)


async def test_an_old_glance_charges_nothing_twice_and_refuses_no_ticket(tmp_path, monkeypatch):
    ledger, book = BareLedger(tmp_path), issued()
    await ledger.publish(0)
    store, glances = ledger.gateway.store, []
    glance = store.glance

    async def first_again(keys):
        glances.append(await glance(keys))
        return glances[0]

    monkeypatch.setattr(store, "glance", first_again)
    (charged,) = await ledger.enter(book)
    version = (await store.get(records.token_key(book.id))).version
    assert await ledger.enter(book) == await ledger.enter(book, number=1) == [charged]
    assert (await store.get(records.token_key(book.id))).version == version
