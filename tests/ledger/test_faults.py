"""Real replicas are killed, frozen, cut off, wiped and rewound while tokens are being spent."""

import dataclasses
from collections import Counter
from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace

from blindpair.ledger.audit import Audit
from blindpair.ledger.meter import Attempt, Entry, Meter
from blindpair.ledger.records import Committee, Group, TokenId, Totals, Transfer
from blindpair_lab.bench.ledger_load import History, check
from tests.support.ledger_faults import FAULTS, endure

COMMITTEE: Committee = (b"a" * 32, b"b" * 32, b"c" * 32, b"d" * 32)
TOKEN = TokenId(0, bytes(32))
ATTEMPT = Attempt(1, b"", COMMITTEE)
CLOSED = Meter(300, (Entry(ATTEMPT, 300),), is_closed=True)


async def test_no_fault_loses_or_doubles_a_charge(tmp_path: Path) -> None:
    findings = await endure(tmp_path, FAULTS, rate=100)
    assert findings.violations == []
    assert findings.respends_refused > 0
    assert not any("DatabasesDiffer" in log.read_text() for log in tmp_path.glob("ledger-*/log"))  # noqa: ASYNC240


@pytest.mark.parametrize(
    ("told", "saved", "complaint"),
    [
        ({}, {"meters": {}}, "charge was lost"),
        ({}, {"meters": {TOKEN: replace(CLOSED, is_closed=False)}}, "charge was lost"),
        (
            {},
            {"meters": {TOKEN: replace(CLOSED, entries=(Entry(ATTEMPT, 299),))}},
            "charge was lost",
        ),
        ({"yielded": Counter({TOKEN: 429})}, {}, "yielded too much"),
        ({"sold_twice": {TOKEN}}, {}, "sold twice"),
        ({"surprises": {"a grant vanished"}}, {}, "a grant vanished"),
        ({"closed": {}}, {}, "closed unasked"),
        ({}, {"folded_payouts": {COMMITTEE[0]: 1}}, "payout was lost or doubled"),
        ({"drawn": Counter(group=2)}, {}, "draw was lost or doubled"),
    ],
)
def test_the_check_catches(told: dict[str, Any], saved: dict[str, Any], complaint: str) -> None:
    history = History(Counter(group=1), {TOKEN}, Counter({TOKEN: 300}), {TOKEN: COMMITTEE})
    history.earned.update(dict.fromkeys(COMMITTEE, 300))
    one = [Transfer("group", 1)]
    audit = Audit(1, 0, {"group": Group(1, 1)}, one, one, {TOKEN: CLOSED}, Totals(), {})
    assert check(history, audit).violations == []
    findings = check(dataclasses.replace(history, **told), dataclasses.replace(audit, **saved))
    assert complaint in " ".join(findings.violations)
