"""The figures of `bench failures` tell a restarted answer from an adopted or a spared one."""

from blindpair_lab.bench.failures import FAILURES, summarise
from blindpair_lab.trial.history import Attempt, Blow, Outcome, Piece, Record
from blindpair_lab.workloads.workload import Fault

_DEATH = Blow(10, Fault("restart", "gateway", for_s=2), ["gateway-0"], frozenset({"dead"}))


def _ask(
    number: int, times_s: list[float], *attempts: Attempt, outcome: Outcome = "finished"
) -> Record:
    pieces = [Piece(at_s, index, "a") for index, at_s in enumerate(times_s)]
    return Record(number, 0, 1, times_s[-1], outcome, pieces=pieces, attempts=list(attempts))


def test_only_answers_that_lost_a_machine_count_as_hit() -> None:
    lost = Attempt(1, "first", ["a", "b", "c", "d"], "dead")
    records = [
        _ask(0, [8, 9, 10, 11], Attempt(1, "first", ["a", "b", "c", "d"], "living")),
        _ask(1, [8, 9, 17, 18], lost, Attempt(13, "second", ["e", "f", "g", "h"], "living")),
        _ask(2, [2, 9, 12, 13], lost, Attempt(11, "first", ["a", "b", "c", "d"], "living")),
        _ask(3, [14, 15], lost),
        Record(4, 11, outcome="refused", error="no room"),
    ]
    figures = summarise(records, [_DEATH])
    assert [figures[it] for it in ("hit", "restarted", "refused", "failed")] == [3, 1, 1, 0]
    assert (figures["pause_p50_s"], figures["pause_max_s"]) == (4, 8)
    assert (figures["added_p50_s"], figures["added_max_s"]) == (4, 7)
    assert figures["first_output_after_s"] == 1
    assert figures["errors"] == {"refused: no room": 1}


def test_an_answer_that_never_resumed_paused_until_it_failed() -> None:
    failed = _ask(0, [9], Attempt(1, "first", ["dead", "b", "c", "d"]), outcome="failed")
    failed.ended_at = 91
    figures = summarise([failed], [_DEATH])
    assert (figures["failed"], figures["pause_max_s"], figures["added_p50_s"]) == (1, 82, None)


def test_as_many_volunteers_join_as_are_killed() -> None:
    faults = [
        (it.at, it.fault.do, it.fault.victims(40)) for it in FAILURES["tenth"](60) if it.fault
    ]
    assert faults == [(35, "kill", 4), (35, "join", 4), (55, "kill", 4), (55, "join", 4)]
