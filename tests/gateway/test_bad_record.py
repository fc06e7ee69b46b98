"""One token's unreadable record must cost that token, and not the gateway.

Every gateway may write under `accounts/token/`. One writes nonsense for a token of its own, and
submits that token to the others. Here the record is put in place as the gateway first sees it.
A minute later another person asks.
"""

import dataclasses
from pathlib import Path
from typing import Any

import pytest

from blindpair.base.codec import encode
from blindpair.gateway.core import Core
from blindpair.ledger import records
from blindpair.ledger.books.checkpoint import Kept
from blindpair.ledger.books.table import Table
from blindpair.protocol.tickets import Record
from blindpair_lab.simulation.runs import simulate
from blindpair_lab.simulation.schedule import Schedule
from blindpair_lab.simulation.seams import substitute
from blindpair_lab.trial.violations import Kind
from blindpair_lab.workloads.workload import Ask
from tests.support.rehearsal import issuer_key
from tests.support.staged import _with_one_ask
from tests.support.tokens import mint


def _with_record(schedule: Schedule, value: bytes) -> Schedule:
    spoilt: list[bytes] = []
    enqueue, read = Core._enqueue, Table.get

    def note(core: Core, attempt: Any) -> None:
        if not spoilt:
            spoilt.append(records.token_key(attempt.token).encode())
        enqueue(core, attempt)

    def stored(table: Table, key: bytes) -> Any:
        return Kept(key, 1, 0, bytes(8) + value) if key in spoilt else read(table, key)

    substitute(Core, _enqueue=note)
    substitute(Table, get=stored)
    asks = [(1.0, Ask("bait", 16, 0, 0)), (60.0, Ask("question", 16, 0, 0))]
    return dataclasses.replace(_with_one_ask(schedule), asks=asks)


def no_entries(schedule: Schedule) -> Schedule:
    return _with_record(schedule, encode(Record(mint(issuer_key()).token, bytes(32), 0, ())))


def nonsense(schedule: Schedule) -> Schedule:
    return _with_record(schedule, b"nonsense")


@pytest.mark.parametrize("record", ["no_entries", "nonsense"])
def test_a_bad_record_stops_no_gateway(monkeypatch: pytest.MonkeyPatch, record: str) -> None:
    monkeypatch.setenv("PYTHONPATH", f"{Path(__file__).parent}:{Path.cwd()}")
    [result] = simulate([1], 1, f"{Path(__file__).stem}:{record}")
    endings = [line for line in result.timeline if " ends: " in line]
    crashes = [each for each in result.violations if each.startswith(Kind.CRASH.value)]
    assert not crashes
    assert result.tally.get("finished") == 1, endings
