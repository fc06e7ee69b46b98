"""Two seats run changed code. `seat_trials.py` plays every lie for longer."""

import asyncio
import signal
from functools import partial

from blindpair.base.errors import Unavailable
from blindpair.ledger.store import Store
from blindpair_lab.cheating.seats import LIES
from tests.support.ledger_faults import seated
from tests.support.ledger_storm import Storm
from tests.support.ledger_trials import under_load
from tests.support.one_write import VALUE
from tests.support.seat_trials import (
    HONEST_ONES,
    WITH_LIARS,
    assert_unharmed,
    lie_for,
    tell_lies,
    two_liars,
)
from tests.support.waiting import patiently

with_liars = partial(seated, program=WITH_LIARS)


async def test_no_lie_loses_a_charge_or_makes_a_read_stale(tmp_path):
    """Each lasts until every seat has had its turn to propose."""
    async with under_load(tmp_path, 0, with_liars) as (rig, load):
        async with Storm(rig, load, None).checking():
            for lie in LIES:
                await lie_for(7, lie, rig, load)
        tell_lies(rig, "")
        assert_unharmed(rig, *HONEST_ONES)


async def test_a_wiped_seat_refills_past_two_sources_that_forge(tmp_path):
    async with under_load(tmp_path, 100, with_liars) as (rig, load):
        await two_liars("forges", rig, load, blocks=1)
        assert '"Copying"' in rig.ledger.said(HONEST_ONES[0])


async def test_two_liars_and_two_seats_that_missed_a_write_cannot_deny_or_rival_it(tmp_path):
    """However long the three that hold it are silent, a quorum stays five."""
    late, holders = HONEST_ONES[:2], HONEST_ONES[2:]
    async with with_liars(tmp_path) as rig:
        ledger = rig.ledger
        await rig.cut(*late)
        async with Store(ledger.settings) as writer:
            await patiently(lambda: writer.put("key", VALUE))
        ledger.send(signal.SIGSTOP, *holders)
        tell_lies(rig, "forgets")
        await rig.cut()
        async with Store(ledger.settings) as rival, Store(ledger.settings) as reader:
            for lie in ("forgets", "equivocates"):
                tell_lies(rig, lie)
                calls = reader.get("key"), rival.compare_and_set("key", 0, b"rival")
                found = await asyncio.gather(*calls, return_exceptions=True)
                assert all(isinstance(each, Unavailable) for each in found), found
            ledger.send(signal.SIGCONT, *holders)
            assert (await patiently(lambda: reader.get("key"))).value == VALUE
        assert_unharmed(rig, *HONEST_ONES)
