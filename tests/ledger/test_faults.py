"""Real replicas are killed, frozen, cut off, wiped and rewound while tokens are being spent."""

import dataclasses
from collections import Counter
from pathlib import Path
from typing import Any

import pytest

from blindpair.ledger.audit import Audit
from blindpair.ledger.records import Group, Totals, Transfer
from blindpair_lab.bench.books import MEMBERS, Book
from blindpair_lab.bench.ledger_load import History, check
from tests.support.ledger_faults import FAULTS, endure

BOOK = Book.made_up()
TOKEN = BOOK.id
CHARGE, RETRY = BOOK.use(0), BOOK.use(1)


async def test_no_fault_loses_or_doubles_a_charge(tmp_path: Path) -> None:
    findings = await endure(tmp_path, FAULTS, rate=100)
    assert findings.violations == []
    assert findings.respends_refused > 0
    assert not any("DatabasesDiffer" in log.read_text() for log in tmp_path.glob("ledger-*/log"))  # noqa: ASYNC240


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
    history.earned.update(dict.fromkeys(MEMBERS, 300))
    one = [Transfer("group", 1)]
    audit = Audit(
        1, 0, {"group": Group(1, 1)}, one, one, {TOKEN: BOOK.record(CHARGE, RETRY)}, Totals(), {}
    )
    assert check(history, audit).violations == []
    findings = check(dataclasses.replace(history, **told), dataclasses.replace(audit, **saved))
    assert complaint in " ".join(findings.violations)
