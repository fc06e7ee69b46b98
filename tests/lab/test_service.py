"""A trial in which every promise holds can still serve people badly, and must say so."""

import pytest

from blindpair_lab.trial import service
from blindpair_lab.trial.history import Blow, Outcome, Piece, Record
from blindpair_lab.workloads.workload import Fault


def served(at: float = 0, first_s: float = 10, took_s: float = 60) -> Record:
    pieces = [Piece(at + first_s, 0, "a"), Piece(at + took_s, 1, "b")]
    return Record(0, at, at + 1, at + took_s, "finished", pieces=pieces)


def ended(outcome: Outcome, accepted_at: float | None) -> Record:
    return Record(0, 0, accepted_at, 80, outcome)


@pytest.mark.parametrize(
    ("others", "missed"),
    [
        ([], []),
        ([ended("refused", None)] * 10, []),
        ([ended("invalid", None)] * 20, []),
        ([served(took_s=60.1)] * 11, ["finish_p99_s"]),
        ([served(first_s=10.1)] * 11, ["first_token_p99_s"]),
        ([ended("failed", 1)], ["failed_share"]),
        ([ended("dropped", 1)], ["failed_share"]),
        ([ended("refused", None)] * 11, ["refused_share"]),
        ([ended("failed", None)] * 11, ["refused_share"]),
    ],
)
def test_each_condition_is_judged_at_its_limit(others: list[Record], missed: list[str]) -> None:
    found = service.conditions([served()] * 999 + others, wrong=0, honest_evicted=0)
    assert [name for name, condition in found.items() if not condition.held] == missed


def test_no_condition_holds_for_want_of_a_sample() -> None:
    assert not any(each.held for each in service.conditions([], 1, 1).values())


def test_losses_are_counted_from_when_a_starved_network_should_have_adapted() -> None:
    records = [ended("failed", 24.9), ended("failed", 25), served(30), ended("refused", None)]
    blows = [Blow(2, Fault("kill", "host"), []), Blow(10, Fault("starve", "node", for_s=9), [])]
    assert service.losses_once_adapted(records, blows) == service.Losses(accepted=2, failed=1)


def test_goodput_leaves_out_filling_draining_and_what_failed() -> None:
    records = [served(at, first_s=1, took_s=5) for at in range(101)]
    assert service.goodput_per_s(records) == 1
    for record in records[::2]:
        record.outcome = "failed"
    assert service.goodput_per_s(records) == pytest.approx(0.5, abs=0.01)
