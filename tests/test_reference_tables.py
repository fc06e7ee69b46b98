"""The tables of docs/protocol/states.md agree with the source."""

import importlib
import re
from enum import Enum
from pathlib import Path

import pytest

from blindpair.client import request
from blindpair.gateway import attempt
from blindpair.ledger import wire
from blindpair.ledger.agreement.messages import Step
from blindpair.net import member
from blindpair.protocol.config import Rules
from blindpair.registry import agreement

PAGE = (Path(__file__).parents[1] / "docs/protocol/states.md").read_text()
_SECONDS = {"s": 1, "min": 60, "h": 3600, "days": 86400}
_RULES = Rules("any", bytes(32))


def rows_under(heading: str) -> list[list[str]]:
    section = PAGE.split(f"\n## {heading}\n")[1].split("\n## ")[0]
    rows = [line[1:-1].split("|") for line in section.splitlines() if line.startswith("| ")]
    return [[cell.strip() for cell in row] for row in rows[1:]]


def seconds_defined_as(cell: str) -> float:
    *files, name = re.findall(r"`(.+?)`", cell)
    if not files:
        return float(getattr(_RULES, name))
    module = importlib.import_module("blindpair." + files[0].removesuffix(".py").replace("/", "."))
    value = getattr(module, name)
    if isinstance(value, dict):
        value = value[Step.PROPOSE]
    return float(value * (_RULES.poll_period_s if name.endswith("_POLLS") else 1))


@pytest.mark.parametrize(
    ("heading", "states"),
    [
        ("A request, at the client", request.State),
        ("An attempt, at the gateway", attempt.State),
        ("A volunteer", member.State),
        ("A registry", agreement.Phase),
        ("A ledger replica", wire.State),
    ],
)
def test_a_table_has_every_state_and_no_other(heading: str, states: type[Enum]) -> None:
    listed = [row[0].upper().replace(" ", "_") for row in rows_under(heading)]
    assert sorted(listed) == sorted(state.name for state in states)


def test_every_timer_has_its_value_in_the_source() -> None:
    rows = rows_under("Timers")
    assert rows
    for timer, time, definition in rows:
        count, unit = time.split()
        assert float(count) * _SECONDS[unit] == seconds_defined_as(definition), timer
