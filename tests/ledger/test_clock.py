"""One replica's wrong clock dates no charge, and opens no ticket."""

import time

import pytest

from blindpair.base.errors import Unavailable
from blindpair.ledger.audit import take_audit
from blindpair.ledger.charging import write_batch
from blindpair.ledger.store import Store
from tests.support.charges import enter, issued, publish_keys
from tests.support.ledger import LocalLedger, patched

FAST_S = 7200
FIRST_IS_FAST = patched(f"""
import time
if given["index"] == 0:
    time.time = lambda true=time.time: true() + {FAST_S}
""")


async def test_a_gateway_and_a_seat_that_share_a_fast_clock_are_outvoted(tmp_path):
    with LocalLedger(tmp_path, FIRST_IS_FAST) as ledger:
        ledger.start(*ledger.everyone)
        await ledger.serving(*ledger.everyone)
        await publish_keys(ledger)
        settings, book = ledger.settings_of("gateway"), issued()
        async with (
            Store(settings) as gateway,
            Store(ledger.settings) as keeper,
        ):
            with pytest.raises(Unavailable):
                await write_batch(gateway, {book.id: book.use()}, int(time.time()) + FAST_S)
            assert (await take_audit(keeper)).charged == 0
            await write_batch(gateway, {book.id: book.use()}, now_s := int(time.time()))
            for number in range(1, 11):  # The last would open after 2,048 s.
                [record] = await enter(gateway, book, number=number)
    assert record.charged_at_s == now_s
    assert 4 <= len(record.entries) <= 10
