"""A few of each of `seat_trials.py`: no confirmed write is lost, doubled or read stale."""

import contextlib
import time
from functools import partial

from blindpair.ledger.calls import decode_block
from blindpair.ledger.charging import Void
from blindpair.ledger.seat.pool import CLOCK_SLACK_S
from blindpair.ledger.store import Change, Store
from blindpair.protocol.tickets import Record
from tests.support.charges import enter, issued, publish_keys
from tests.support.ledger import EVERYONE, MAY_BE_FULL, patched
from tests.support.ledger_faults import FAULTS, endure, seated
from tests.support.ledger_storm import DAMAGES
from tests.support.ledger_trials import storm, two_bad_disks, under_load
from tests.support.seat_trials import replace_seats
from tests.support.waiting import patiently


async def test_no_fault_loses_or_doubles_a_charge(tmp_path):
    findings = await endure(tmp_path, FAULTS[:5], rate=100, rigging=seated)
    assert findings.violations == []
    assert findings.respends_refused > 0


async def test_pairs_of_bad_disks_lose_or_double_no_charge(tmp_path):
    async with under_load(tmp_path, 0, partial(seated, program=patched(MAY_BE_FULL))) as (
        rig,
        load,
    ):
        await two_bad_disks(("wiped", "rewound"), True, rig, load)
        await two_bad_disks(("log bit", "rewound"), True, rig, load)
        await two_bad_disks(("database bit", "full"), False, rig, load)


async def test_random_faults_lose_or_double_no_charge(tmp_path):
    async with under_load(tmp_path, 0, seated) as (rig, load):
        await storm(0, 1, rig, load, damages=tuple(each for each in DAMAGES if each != "full"))


async def test_a_live_seat_and_a_dead_one_are_replaced_under_load(tmp_path):
    async with under_load(tmp_path, 0, seated) as (rig, load):
        await replace_seats((2, 5), rig, load)


async def test_two_clocks_that_are_an_hour_wrong_stop_no_block_and_date_none(tmp_path):
    """With two other seats away, every block needs their votes."""
    wrong = "import time\nif given['index'] < 2: time.time = lambda now=time.time: now() + 3600"
    async with seated(tmp_path, patched(wrong)) as rig, Store(rig.ledger.settings) as store:
        rig.ledger.kill(5, 6)
        for _ in EVERYONE:
            await patiently(lambda: store.put("key", b""))
        rig.ledger.kill(2)
        with contextlib.closing(rig.journal(2)) as journal:
            dates_s = [decode_block(each.block).at_s for each in journal.since(1)]
        assert dates_s
        assert max(dates_s) <= time.time() + CLOCK_SLACK_S


async def test_a_full_ledger_refuses_new_charges_as_full_and_takes_them_once_it_has_room(tmp_path):
    ballast, book = [f"ballast/{number}" for number in range(5)], issued()
    async with seated(tmp_path, quota_bytes=4 << 20) as rig:
        ledger = rig.ledger
        await patiently(lambda: publish_keys(ledger))
        async with (
            Store(ledger.settings) as keeper,
            Store(ledger.settings_of("gateway")) as gateway,
        ):
            for key in ballast:
                await patiently(partial(keeper.put, key, bytes(1 << 20)))
            assert await patiently(lambda: enter(gateway, book)) == [Void.NO_ROOM]
            await patiently(lambda: keeper.commit(Change({}, dict.fromkeys(ballast))))
            assert isinstance(*await patiently(lambda: enter(gateway, book)), Record)
