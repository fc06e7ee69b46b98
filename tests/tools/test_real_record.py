"""The outside check passes the record of a real rehearsal, and fails it with any fault planted.

In that rehearsal two seats lied, and the ledger was restored from a backup. Its keys have been
shortened, and the lines that only explain have been left out. It ends before the last amendment.
"""

import json
import lzma
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from tools.outside_check import Ask, Line, Record, judge
from tools.strict_check.__main__ import RULES
from tools.strict_check.answers import right_text
from tools.strict_check.run import Run

STORED = lzma.decompress(Path(__file__).with_name("rehearsal.jsonl.xz").read_bytes()).splitlines()
Plant = Callable[[list[Line]], None]


def verdicts(plant: Plant) -> tuple[set[str], set[str]]:
    """Each checker's complaints, by kind. The answers stand in for the reference, which is slow."""
    plant(lines := list(map(json.loads, STORED)))
    record = Record(sorted(lines, key=lambda line: line["at"]))
    texts = {ask.sent["prompt"]: "" for ask in record.asks}
    for ask in record.asks:
        text = "".join(piece["text"] for piece in ask.every("piece"))
        texts[ask.sent["prompt"]] = max(texts[ask.sent["prompt"]], text, key=len)
    outside = {each.split(":")[0] for each in judge(record, lambda asked: texts[asked[1]])}
    run, rules = Run(lines), (each for each in RULES if each is not right_text)
    return outside, {it.cases.__name__ for it in rules if any(bad for bad, _ in it.cases(run))}


def an_ask(lines: list[Line], outcome: str = "answered") -> Ask:
    """The last honest one of over 100 tokens, whose credit token served no other."""
    record = Record(lines)
    *_, last = (
        ask
        for ask in record.asks
        if ask.outcome == outcome and ask.sent["max_tokens"] > 100 and not ask.is_thief
        if record.asks_by_token[ask.tokens[0]] == [ask]
    )
    return last


def rewrite(lines: list[Line], change: Callable[[str, Any], dict[str, Any]]) -> None:
    """The rows of the ledger, alike in its readings and on its seats' disks."""
    for line in lines:
        if line["is"] == "ledger":
            line["changed"] = {
                k: v for it in line["changed"].items() for k, v in change(*it).items()
            }
        elif line["is"] == "books":
            line["writes"] = [
                [at, *row] for at, *it in line["writes"] for row in change(*it).items()
            ]


def a_second_charge(lines: list[Line]) -> None:
    attempt = an_ask(lines).first("attempt")
    lines.append(attempt | {"token": "second", "manifest": "second"})
    rewrite(lines, lambda key, row: {key: row, key.replace(attempt["token"], "second"): row})


def a_write_that_was_read_and_lost(lines: list[Line]) -> None:
    ask = an_ask(lines)
    key = next(it for it in Record(lines).ledger if it.endswith(ask.tokens[0]))
    later = next(it for it in lines if it["is"] == "ledger" and it["at"] > ask.end["at"] + 10)
    later["changed"][key] = None


def a_write_that_never_came(lines: list[Line]) -> None:
    token = an_ask(lines).tokens[0]
    rewrite(lines, lambda key, row: {} if key.endswith(token) else {key: row})


def a_write_that_the_reading_hides(lines: list[Line]) -> None:
    """It is cover's, so no asker misses it."""
    record = Record(lines)
    *_, token = (each for each in record.books if each not in record.asks_by_token)
    for line in record.of["ledger"]:
        line["changed"] = {k: v for k, v in line["changed"].items() if not k.endswith(token)}


def counts_that_never_came(lines: list[Line]) -> None:
    """An attempt whose asker has left stops after its first output."""
    ask = an_ask(lines, "left")
    holders = {it["holder"] for it in lines if it["is"] == "c_begin" and it["token"] in ask.tokens}
    for line in lines:
        if line["is"] == "g_end" and line["holder"] in holders:
            line["made"] = 1


def a_late_cheater(lines: list[Line]) -> None:
    attempt = an_ask(lines).first("attempt")
    lines.append({"is": "lie", "at": attempt["at"] - 31, "machine": attempt["committee"][0]})


def test_the_record_passes_as_it_is() -> None:
    """Only the stricter checker judges the waits, and three starts did take over 2 s."""
    assert verdicts(lambda _: None) == (set(), {"batching"})


@pytest.mark.parametrize(
    ("plant", "kind", "rule"),
    [
        (a_second_charge, "charge", "charged_once"),
        (a_write_that_was_read_and_lost, "durability", "durable"),
        (a_write_that_never_came, "ticket", "ticket_first"),
        (a_write_that_the_reading_hides, "books", None),
        (counts_that_never_came, "overpayment", None),
        (a_late_cheater, "cheater", "liars"),
    ],
)
def test_a_planted_fault_fails_it(plant: Plant, kind: str, rule: str | None) -> None:
    outside, strict = verdicts(plant)
    assert kind in outside
    assert rule is None or rule in strict
