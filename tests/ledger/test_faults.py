"""Real replicas are killed, frozen, cut off, wiped and rewound while tokens are being spent."""

import dataclasses
from collections import Counter
from pathlib import Path
from typing import Any

import pytest

from blindpair.ledger.audit import Audit
from blindpair.ledger.records import Group, Totals, Transfer
from blindpair_lab.bench.books import LENGTH, MEMBERS, Book
from blindpair_lab.bench.ledger_load import History, check, loaded
from tests.support.ledger import SEATS
from tests.support.ledger_faults import FAULTS, PERIOD_S, endure, progress, seated
from tests.support.ledger_storm import DAMAGES
from tests.support.ledger_trials import storm, two_bad_disks, under_load

BOOK = Book.made_up()
TOKEN = BOOK.id
CHARGE, RETRY = BOOK.use(0), BOOK.use(1)


async def test_no_fault_loses_or_doubles_a_charge(tmp_path: Path) -> None:
    findings = await endure(tmp_path, FAULTS, rate=100)
    assert findings.violations == []
    assert findings.respends_refused > 0
    assert not any("Forked" in log.read_text() for log in tmp_path.glob("ledger-*/log"))  # noqa: ASYNC240


@pytest.mark.parametrize("is_total", [False, True])
async def test_pairs_of_bad_disks_lose_or_double_no_charge(tmp_path: Path, is_total: bool) -> None:
    """A few cells of the table in `ledger_trials.py`."""
    async with under_load(tmp_path) as (rig, load):
        for pair in (
            ("rewound", "rewound"),
            ("wiped", "rewound"),
            ("log bit", "rewound"),
            ("database bit", "database bit"),
        ):
            await two_bad_disks(pair, is_total, rig, load)


async def test_random_faults_lose_or_double_no_charge(tmp_path: Path) -> None:
    async with under_load(tmp_path) as (rig, load):
        await storm(0, 3, rig, load, damages=tuple(each for each in DAMAGES if each != "full"))


async def test_a_ledger_grows_by_two_seats_under_load(tmp_path: Path) -> None:
    """Then two founders are wiped, and no other seat has to fill its disk again."""
    async with seated(tmp_path) as rig, loaded(rig.ledger.settings, 100, PERIOD_S) as load:
        ledger = rig.ledger
        for index in (SEATS, SEATS + 1):
            await progress(load)
            await rig.replace_seat(index)
            await rig.whole()
        ledger.kill(*ledger.everyone)
        for index in (0, 1):
            rig.wipe(index)
        ledger.start(*ledger.everyone)
        await progress(load)
        assert (await load.finish()).violations == []
        assert not any("BadDisk" in ledger.said(each) for each in ledger.everyone)


@pytest.mark.parametrize(
    ("told", "saved", "complaint"),
    [
        ({}, {"tokens": {}}, "charge was lost"),
        ({}, {"tokens": {TOKEN: BOOK.record(CHARGE)}}, "charge was lost"),
        ({}, {"tokens": {TOKEN: BOOK.record(BOOK.use(0), RETRY)}}, "charge was lost"),
        ({"sold_twice": {TOKEN}}, {}, "sold twice"),
        ({"surprises": {"a grant vanished"}}, {}, "a grant vanished"),
        ({"confirmed": {TOKEN: [CHARGE.entry]}}, {}, "entered unasked"),
        ({}, {"folded_payouts": {MEMBERS[0]: 1}}, "payout was lost or doubled"),
        ({"drawn": Counter(group=2)}, {}, "draw was lost or doubled"),
    ],
)
def test_the_check_catches(told: dict[str, Any], saved: dict[str, Any], complaint: str) -> None:
    history = History(
        Counter(group=1), {TOKEN}, {TOKEN: [CHARGE.entry, RETRY.entry]}, {TOKEN: MEMBERS}
    )
    history.earned.update(dict.fromkeys(MEMBERS, 2 * LENGTH))  # No member counted less.
    one = [Transfer("group", 1)]
    audit = Audit(
        1, 0, {"group": Group(1, 1)}, one, one, {TOKEN: BOOK.record(CHARGE, RETRY)}, Totals(), {}
    )
    assert check(history, audit).violations == []
    findings = check(dataclasses.replace(history, **told), dataclasses.replace(audit, **saved))
    assert complaint in " ".join(findings.violations)
