"""Seeded fault schedules, and proof that the simulation would notice a broken promise."""

import json
import math
from collections import Counter
from collections.abc import Callable, Sequence
from typing import Any
from unittest import mock

import pytest

from blindpair.protocol.routes import Reach
from blindpair_lab.simulation.chances import Chances, Named, Played
from blindpair_lab.simulation.runs import simulate
from blindpair_lab.simulation.scenario import Scenario
from blindpair_lab.simulation.schedule import REAL_ENGINE_ONE_IN, Harm, ScheduledFault
from blindpair_lab.trial.history import Attempt, Conduct, Piece, Record, Rest, Stop
from blindpair_lab.trial.violations import Kind, Violation
from blindpair_lab.workloads.workload import Ask
from tests.support import planted_bugs as bugs
from tests.support.known_bugs import known_bug
from tests.support.network import blindpair

WORKERS = 2
SKETCHED = [seed for seed in range(1, 300) if seed % REAL_ENGINE_ONE_IN]
REAL = range(0, 900, REAL_ENGINE_ONE_IN)
RUN_ON = [seed for seed in SKETCHED if not seed % 10]  # Their volunteers live to hand in counts.
SEEN_SOMEWHERE = (
    *("refused", "hung_up", "retries", "evictions", "replayed tokens", "in parts"),
    *("stopped by the device", "tokens with 7 tickets used", "adoptions"),
)


@pytest.mark.timeout(3600)
def test_every_promise_holds_in_every_schedule(at_scale: Callable[[int, int], int]) -> None:
    count, tally = at_scale(200, 2000), Counter[str]()
    results = list(simulate(range(1, count + 1), WORKERS))
    assert {result.seed: result.violations for result in results if result.violations} == {}
    for result in results:
        tally.update(result.tally)
    assert len(results) == count
    assert all(tally[f"fault: {harm.value}"] for harm in Harm)
    assert all(tally[each] for each in SEEN_SOMEWHERE)
    assert tally["finished"] > count > 5 * tally["failed"]


@pytest.mark.parametrize("slowness", ["writes_are_slow", "readings_are_slow"])
def test_a_slow_ledger_holds_no_start_up(slowness: str) -> None:
    results = list(simulate(SKETCHED[:4], WORKERS, f"{bugs.__name__}:{slowness}"))
    assert [result.violations for result in results if result.violations] == []
    assert sum(result.tally["finished"] for result in results)


def test_a_seed_replays_exactly_whatever_ran_beside_it() -> None:
    first = {result.seed: result for result in simulate(range(1, 5), WORKERS)}
    again = {result.seed: result for result in simulate(range(4, 0, -1), 1)}
    assert first == again
    assert len({result.fingerprint for result in first.values()}) == len(first)


@pytest.mark.parametrize(
    ("bug", "kind", "seeds"),
    [
        (bugs.a_retry_starts_a_token_late, Kind.WRONG_TOKEN, SKETCHED),
        (bugs.the_device_accepts_any_token, Kind.WRONG_TOKEN, SKETCHED),
        (bugs.the_device_accepts_any_token, Kind.WRONG_TOKEN, REAL),
        (bugs.one_cheater_gets_past_the_macs, Kind.PASSED_THE_MACS, SKETCHED),
        (bugs.a_client_goes_back_to_forgers, Kind.TOO_MANY_COMMITTEES, SKETCHED),
        (bugs.a_ticket_opens_3_s_early, Kind.OVERSPEND, SKETCHED),
        (bugs.a_used_ticket_runs_again, Kind.OVERSPEND, SKETCHED),
        (bugs.a_batch_starts_unread_at_once, Kind.OVERSPEND, SKETCHED),
        (bugs.a_retry_is_charged_afresh, Kind.DOUBLE_CHARGE, SKETCHED),
        (bugs.a_committee_starts_before_its_ticket_is_saved, Kind.LOST_CHARGE, SKETCHED),
        (bugs.a_client_signs_whichever_ticket_it_is_told, Kind.EARLY_TICKET, SKETCHED),
        (bugs.a_client_believes_that_its_token_is_used_up, Kind.DOUBLE_CHARGE, SKETCHED),
        (bugs.a_token_in_doubt_goes_back_to_the_wallet, Kind.UNFAIR_CHARGE, SKETCHED),
        (bugs.a_committee_that_was_replaced_is_not_paid, Kind.WRONG_PAYOUT, SKETCHED),
        (bugs.no_count_is_ever_signed, Kind.WRONG_PAYOUT, RUN_ON),
        (bugs.a_receipt_takes_3_s, Kind.LONG_WAIT, SKETCHED),
        (bugs.the_ledger_pays_the_first_committee_for_all, Kind.WRONG_PAYOUT, SKETCHED),
        (bugs.an_attempt_is_refused_after_its_ticket_has_left, Kind.UNFAIR_CHARGE, SKETCHED),
        (bugs.a_usual_answer_comes_in_parts, Kind.NEEDLESS_PARTS, SKETCHED),
        (bugs.a_ticket_waits_for_a_slow_ledger, Kind.LONG_WAIT, SKETCHED),
        (
            bugs.a_client_shows_its_question_to_a_fourth_committee,
            Kind.TOO_MANY_COMMITTEES,
            SKETCHED,
        ),
        (bugs.a_client_waits_past_its_deadline, Kind.LATE_END, SKETCHED),
        (bugs.a_gateway_that_was_left_takes_an_attempt_back, Kind.STOLEN_ATTEMPT, SKETCHED),
        (bugs.any_signature_has_an_attempt_adopted, Kind.STOLEN_ATTEMPT, SKETCHED),
        (bugs.any_gateway_can_cancel_an_attempt, Kind.NEEDLESS_RESTART, SKETCHED),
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


@pytest.mark.parametrize(
    ("up_at", "now_s", "is_awaited"), [(70, 71, True), (70, 102, False), (math.inf, 71, False)]
)
def test_the_nodes_run_on_until_a_liars_30_s_of_a_working_roster_are_over(
    up_at: float, now_s: float, is_awaited: bool
) -> None:
    scenario = mock.Mock(_world=mock.Mock(now_s=now_s), _evicted_at_s=lambda _: None)
    scenario._faults.roster_outages.return_value = [(20, up_at)]
    liar = mock.Mock(corruptions=[mock.Mock(at=25)], orders=mock.Mock(only_drops=False))
    assert Scenario._is_awaited(scenario, liar) == is_awaited


def fault(harm: Harm, name: str, for_s: float = 80, others: str = "") -> Played:
    return 5, ScheduledFault(5, harm, name.partition("-")[0], for_s, others), name


@pytest.mark.parametrize(
    ("tokens", "played", "may_fail"),
    [
        (100, [], False),
        (500, [], False),  # It could never have finished, so it should have been refused.
        (100, [fault(Harm.KILL, f"{role}-0") for role in ("gateway", "relay", "volunteer")], False),
        (100, [fault(Harm.KILL, "gateway-0"), fault(Harm.PAUSE, "gateway-1")], True),
        (100, [fault(Harm.KILL, "gateway-0"), fault(Harm.PAUSE, "gateway-1", 30)], False),
        (100, [fault(Harm.CUT, "gateway-0", 80, "ledger"), fault(Harm.KILL, "gateway-1")], True),
        (100, [fault(Harm.CUT, f"gateway-{it}", 80, "judge") for it in (0, 1)], False),
        (100, [fault(Harm.KILL, "relay-0"), fault(Harm.CUT, "relay-1", 80, "client")], True),
        (100, [fault(Harm.NO_MAJORITY, "ledger")], True),
        (100, [fault(Harm.NO_MAJORITY, "ledger", 30)], False),
        (100, [fault(Harm.KILL, f"volunteer-{number}") for number in range(3)], True),
        (100, [fault(Harm.KILL, "issuer-0"), fault(Harm.REPLAY, "relay-0")], False),
    ],
)
def test_an_ask_may_fail_only_if_it_had_no_way_for_long_enough(
    tokens: int, played: list[Played], may_fail: bool
) -> None:
    """Its pace is 0.2 s a token."""
    counts = {"gateway": 2, "relay": 2, "volunteer": 6}
    machines = [f"{role}-{number}" for role, count in counts.items() for number in range(count)]
    pieces = [Piece(3 + second, 5 * second, "?" * 5) for second in range(3)]
    record = Record(0, 0, 2, 88, "failed", pieces=pieces)
    history = mock.Mock(
        asks=[Ask("?", tokens, 0, 0)], records=[record], volunteers=[], roster_outages=[]
    )
    assert bool([*Chances(history, played, machines, []).needless_failures()]) != may_fail


@pytest.mark.parametrize(
    ("reaches", "may_fail"),
    [("ppppcc", False), ("oppccc", False), ("oocccc", False), ("pppccc", True), ("opcccc", True)],
)
def test_closed_machines_excuse_a_failure_only_if_no_four_could_link(
    reaches: str, may_fail: bool
) -> None:
    classes = {f"volunteer-{at}": it for at, it in enumerate(reaches)}
    kinds = {"p": Reach.PUNCHABLE, "c": Reach.CLOSED}
    hidden = {name: kinds[it] for name, it in classes.items() if it in kinds}
    record = Record(0, 0, 2, 88, "failed")
    history = mock.Mock(
        asks=[Ask("?", 100, 0, 0)], records=[record], volunteers=[], roster_outages=[]
    )
    chances = Chances(history, [], ["gateway-0", "relay-0", *classes], [], hidden)
    assert bool([*chances.needless_failures()]) != may_fail


@pytest.mark.parametrize(
    ("played", "may_fail"),
    [
        ([], False),
        ([fault(Harm.KILL, "gateway-0")], False),
        ([fault(Harm.NO_MAJORITY, "ledger", 10)], False),
        ([fault(Harm.NO_MAJORITY, "ledger", 30)], True),
        ([(40, ScheduledFault(40, Harm.PAUSE, "volunteer", 3), "volunteer-0")], False),
    ],
)
def test_only_a_second_try_may_end_undecided_and_only_if_it_had_no_way(
    played: list[Played], may_fail: bool
) -> None:
    machines = ["gateway-0", "gateway-1", "relay-0", *(f"volunteer-{it}" for it in range(4))]
    attempts = [Attempt(at_s, "m", []) for at_s in (3, 44)]
    again = Record(0, 0, None, 45, "failed", retry_after_s=10, attempts=attempts)
    record = Record(0, 0, 0, 0, "hung_up", sequel=again)
    history = mock.Mock(
        asks=[Ask("?", 100, 0, 0)], records=[record], volunteers=[], roster_outages=[]
    )
    assert bool([*Chances(history, played, machines, []).needless_failures()]) != may_fail
    history.records = [again]
    assert [*Chances(history, played, machines, []).needless_failures()]


_BLIP = (5, ScheduledFault(5, Harm.SLOW, "relay", 1, delay_s=0.1), "relay-1")


def findings(
    ask: Ask,
    outcome: Any = "failed",
    played: Sequence[Played] = (),
    volunteers: Sequence[Conduct] = (),
    named: Sequence[Named] = (),
    **fields: Any,
) -> list[Violation]:
    machines = ["gateway-0", "relay-0", "relay-1", *(f"volunteer-{it}" for it in range(4))]
    pieces = [Piece(3 + second, 5 * second, "?" * 5) for second in range(3)]
    record = Record(0, 0, 2, 88, outcome, pieces=pieces, **fields)
    history = mock.Mock(asks=[ask], records=[record], volunteers=volunteers, roster_outages=[])
    return [*Chances(history, [*played], machines, [*named]).needless_failures()]


_SPENT_TWICE = known_bug("N-pace-3", "it was excused")


@pytest.mark.parametrize(
    ("ask", "outcome", "played"),
    [
        pytest.param(Ask("?", 100, 0, 0, replay_early=True), "failed", [], marks=_SPENT_TWICE),
        pytest.param(Ask("?", 400, 0, 0), "failed", [_BLIP], id="a blip at a spare relay"),
        pytest.param(Ask("?", 100, 0, 0), "refused", [], id="refused on an idle network"),
    ],
)
def test_nothing_else_excuses_an_ask_that_went_unanswered(
    ask: Ask, outcome: Any, played: list[Played]
) -> None:
    assert findings(ask, outcome, played), "it was excused"


@pytest.mark.parametrize("how", [{"suspended_at": 5}, {"rests": [Rest(5, ())]}])
def test_a_failure_for_want_of_an_honest_machine_is_reported(how: dict[str, Any]) -> None:
    honest = Conduct("volunteer-0", frozenset(), [], None, **how)
    [found] = findings(Ask("?", 100, 0, 0), volunteers=[honest])
    assert (found.kind, found.detail[-6:]) == (Kind.KNOWN_BUG, "(K-20)")


@pytest.mark.parametrize(("at", "kind"), [(20, Kind.KNOWN_BUG), (100, Kind.NEEDLESS_FAILURE)])
def test_only_forgeries_that_came_before_a_failure_can_explain_it(at: float, kind: Kind) -> None:
    choices = [mock.Mock(place=it, committee=mock.Mock(members=[bytes([it])])) for it in range(3)]
    stops = [Stop(at, [f"0{place}"], 0) for place in range(3)]
    named: list[Named] = [(1, "client-0", choice) for choice in choices]
    assert [it.kind for it in findings(Ask("?", 100, 0, 0), named=named, stops=stops)] == [kind]


def test_the_command_replays_one_seed_with_its_timeline() -> None:
    done = blindpair("simulate", "--seeds", "2")
    assert json.loads(done.stdout)["failed_seeds"] == []
    assert "client-0 ends" in done.stderr


def test_every_promise_holds_with_half_of_the_volunteers_behind_routers() -> None:
    alteration = "blindpair_lab.simulation.routers:behind_routers"
    results = list(simulate(range(1, 13), WORKERS, alteration))
    assert {result.seed: result.violations for result in results if result.violations} == {}
    assert sum(result.tally["forwarders"] for result in results) > len(results) / 2


def test_every_promise_holds_while_gateways_are_lost_and_lie_about_adoption() -> None:
    alteration = "blindpair_lab.simulation.adoptions:with_lost_gateways"
    results = list(simulate(SKETCHED[:20], WORKERS, alteration))
    assert {result.seed: result.violations for result in results if result.violations} == {}
    assert sum(result.tally["adoptions"] for result in results) > len(results)
