"""Seeded fault schedules, and proof that the simulation would notice a broken promise."""

import json
from collections import Counter
from collections.abc import Callable

import pytest

from blindpair_lab.simulation.runs import simulate
from blindpair_lab.simulation.scenario import _was_too_long
from blindpair_lab.simulation.schedule import REAL_ENGINE_ONE_IN, Harm
from blindpair_lab.trial.history import Attempt, Piece, Record
from blindpair_lab.trial.violations import Kind
from blindpair_lab.workloads.workload import Ask
from tests.support import planted_bugs as bugs
from tests.support.network import blindpair

WORKERS = 2
SKETCHED = [seed for seed in range(1, 300) if seed % REAL_ENGINE_ONE_IN]
REAL = range(0, 900, REAL_ENGINE_ONE_IN)


@pytest.mark.timeout(3600)
def test_every_promise_holds_in_every_schedule(at_scale: Callable[[int, int], int]) -> None:
    count, tally = at_scale(200, 2000), Counter[str]()
    results = list(simulate(range(1, count + 1), WORKERS))
    assert {result.seed: result.violations for result in results if result.violations} == {}
    for result in results:
        tally.update(result.tally)
    assert len(results) == count
    assert all(tally[f"fault: {harm.value}"] for harm in Harm)
    assert all(
        tally[each] for each in ("refused", "hung_up", "retries", "evictions", "replayed tokens")
    )
    assert tally["finished"] > count > 5 * tally["failed"]


def test_a_seed_replays_exactly_whatever_ran_beside_it() -> None:
    first = {result.seed: result for result in simulate(range(1, 5), WORKERS)}
    again = {result.seed: result for result in simulate(range(4, 0, -1), 1)}
    assert first == again
    assert len({result.fingerprint for result in first.values()}) == len(first)


@pytest.mark.parametrize(
    ("bug", "kind", "seeds"),
    [
        (bugs.a_retry_starts_a_token_late, Kind.WRONG_TOKEN, SKETCHED),
        (bugs.a_closed_token_can_be_used_again, Kind.OVERSPEND, SKETCHED),
        (bugs.a_retry_refills_the_balance, Kind.OVERSPEND, SKETCHED),
        (bugs.a_retry_is_charged_afresh, Kind.DOUBLE_CHARGE, SKETCHED),
        (bugs.a_gateway_gives_back_what_it_has_sent, Kind.OVERSPEND, SKETCHED),
        (bugs.output_leaves_before_its_debit, Kind.OVERSPEND, SKETCHED),
        (bugs.an_unanswered_debit_is_taken_as_saved, Kind.LOST_CHARGE, SKETCHED),
        (bugs.a_committee_that_was_replaced_is_not_paid, Kind.WRONG_PAYOUT, SKETCHED),
        (bugs.a_meter_is_never_closed, Kind.LEAK, SKETCHED),
        (bugs.an_attempt_is_refused_after_its_debit_has_left, Kind.UNFAIR_CHARGE, SKETCHED),
        (
            bugs.a_client_shows_its_question_to_a_fourth_committee,
            Kind.TOO_MANY_COMMITTEES,
            SKETCHED,
        ),
        (bugs.a_client_waits_past_its_deadline, Kind.LATE_END, SKETCHED),
        (bugs.a_dealers_seat_is_never_returned, Kind.LEAK, SKETCHED),
        (bugs.a_seat_is_never_returned, Kind.LEAK, SKETCHED),
        (bugs.whoever_is_accused_is_convicted, Kind.HONEST_EVICTED, REAL),
        (bugs.a_verdict_is_never_published, Kind.LATE_EXCLUSION, REAL),
        (bugs.a_verdict_is_never_published_while_others_meddle, Kind.LATE_EXCLUSION, REAL),
    ],
)
def test_a_planted_bug_is_found(bug: Callable[[object], None], kind: Kind, seeds: range) -> None:
    results = simulate(seeds, WORKERS, f"{bugs.__name__}:{bug.__name__}", until=kind)
    assert [result for result in results if result.has(kind)]


@pytest.mark.parametrize(("accepted_at", "is_excused"), [(1.5, False), (41.5, True)])
def test_time_lost_on_an_accepted_attempt_does_not_make_an_answer_too_long(
    accepted_at: float, is_excused: bool
) -> None:
    """The first attempt gives nothing for 40 s. The second needs 50 s for the whole answer."""
    attempts = [Attempt(0, "m0", []), Attempt(40, "m1", [])]
    pieces = [Piece(42 + second, 10 * second, "?" * 10) for second in range(5)]
    record = Record(0, 0, accepted_at, pieces=pieces, attempts=attempts)
    assert _was_too_long(record, Ask("?", 500, 0, 0)) == is_excused


def test_the_command_replays_one_seed_with_its_timeline() -> None:
    done = blindpair("simulate", "--seeds", "2")
    assert json.loads(done.stdout)["failed_seeds"] == []
    assert "client-0 ends" in done.stderr
