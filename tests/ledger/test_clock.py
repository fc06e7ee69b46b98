"""One replica's wrong clock dates no charge, and opens no ticket."""

import asyncio
import time
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.ledger.audit import take_audit
from blindpair.ledger.charging import write_batch
from blindpair.ledger.replica import clock
from blindpair.ledger.store import Store
from tests.support.charges import enter, issued, publish_keys
from tests.support.ledger import LocalLedger, patched

FAST_S = 7200
FIRST_IS_FAST = patched(f"""
import time
if settings.index == 0:
    time.time = lambda true=time.time: true() + {FAST_S}
""")


async def test_a_gateway_and_a_gate_that_share_a_fast_clock_are_outvoted(tmp_path):
    with LocalLedger(tmp_path, FIRST_IS_FAST) as ledger:
        ledger.start(0, 1, 2)
        await ledger.serving(0, 1, 2)
        await publish_keys(ledger)
        settings, book = ledger.settings_of("gateway"), issued()
        async with (
            Store(replace(settings, replicas=settings.replicas[:1])) as gateway,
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


@pytest.mark.parametrize(
    ("others", "correction"),
    [
        ((0, 0, None, None), 0),
        ((900, 900, 0, 0), 0),
        ((900, 900, 900, 0), 900),
        ((-900, -900, None, None), -900),
        ((900, 900, 0, None), 0),
        ((900, None, None, None), 0),
        ((900, 900, 2**61, -900), 900),
    ],
)
async def test_it_goes_by_the_middle_clock_of_those_that_answer(others, correction):
    """Ours is then set back, which it notices at once."""
    now_s = 10**9

    async def call_once(ahead_s, _request):
        if ahead_s is None:
            raise Unavailable("it is down")
        return encode(10**9 + ahead_s)

    stopped = SimpleNamespace(time=lambda: now_s, monotonic=lambda: 0)
    ours = clock.Clock(lambda: [SimpleNamespace(time=each) for each in others])
    with mock.patch.multiple(clock, call_once=call_once, time=stopped):
        assert await ours.now_s() == 10**9 + correction
        await asyncio.sleep(0)
        others, now_s = (0, 0, 0, 0), now_s - 60
        assert await ours.now_s() == 10**9
