"""A few of each of `seat_trials.py`: no confirmed write is lost, doubled or read stale."""

from functools import partial

from tests.support.ledger_faults import FAULTS, endure
from tests.support.ledger_storm import DAMAGES
from tests.support.ledger_trials import storm, two_bad_disks, under_load
from tests.support.seat_trials import replace_seats
from tests.support.seats import MAY_BE_FULL, patched, seated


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
