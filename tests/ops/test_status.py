"""The status must not flatter."""

import dataclasses
from collections import Counter
from pathlib import Path
from random import Random

import pytest
from msgspec.structs import replace

from blindpair.gateway.attempt import Ending
from blindpair.gateway.core import Totals
from blindpair.gateway.metrics import LastHour
from blindpair.ledger.wire import Standing, State
from blindpair.ops.odds import Coalition, draw_roster
from blindpair.ops.status import Status, assess_answers, assess_cover, assess_ledger, assess_roster
from blindpair_lab.bench.odds import FULL, PILOT
from tests.support.apart import GROUPS, Apart
from tests.support.federation import Federation


@pytest.mark.parametrize(
    ("durations", "half", "most"),
    [
        ({10: 28, 20: 9, 30: 9, 45: 9}, 20, None),
        ({10: 973, 20: 9, 30: 9, 45: 9}, 10, 30),
        ({5: 9}, None, None),
    ],
)
def test_rounding_hides_no_slow_answers(
    durations: dict[int, int], half: int | None, most: int | None
) -> None:
    endings = Counter({Ending.FINISHED: sum(durations.values())})
    totals = Totals(endings, Counter(), Counter(durations))
    assess_answers(status := Status("test"), [LastHour().report(totals, 0)])
    assert (status.figures["median_answer_s"], status.figures["p99_answer_s"]) == (half, most)


def test_a_page_is_made_when_nothing_answers(tmp_path: Path) -> None:
    apart = Apart(tmp_path)
    for group, roles in GROUPS.items():
        apart.apply(group, roles)
    apart.found(name="<test>")
    problems = apart.status("office", "--page", tmp_path / "status.html").problems
    page = (tmp_path / "status.html").read_text()
    assert problems.keys() == {"ledger", "roster", "registry"}
    assert "<test>" not in page
    assert all(each in page for each in ("ledger is down", "nobody can ask", "alder"))


@pytest.mark.parametrize(
    ("credit", "silent_s", "has_cover"), [(9, 100, True), (0, 100, False), (9, 300, False)]
)
def test_no_cover_is_a_problem(credit: int, silent_s: int, has_cover: bool) -> None:
    status = Status("test")
    assess_cover(status, Federation().config, 1, credit, status.at_s - silent_s)
    assert ("cover" not in status.problems) == has_cover


def test_a_boastful_pair_does_not_swell_the_capacity() -> None:
    federation = Federation().populate(8)
    for seats, pair in zip((10, 10, 10, 10**6), federation.listing().pairs, strict=True):
        for at in pair:
            federation.machines[at] = replace(federation.machines[at], capacity=seats)
    assess_roster(status := Status("test"), federation.roster())
    assert status.figures["seats"] == 70


def standings(*sizes: int) -> dict[str, Standing | None]:
    """A seat of size 0 is away."""
    found = (Standing(State.SERVING, 0, 1, 0, (), None, it) if it else None for it in sizes)
    return {f"keeper-{at}": each for at, each in enumerate(found)}


def test_two_seats_cannot_make_the_ledger_seem_large() -> None:
    assess_ledger(status := Status("test"), standings(10**10, 10**10, *[10**6] * 5))
    assert (status.problems, status.figures["ledger_mb"]) == ({}, 1)


@pytest.mark.parametrize(("ledger_mb", "warns"), [(700, False), (1200, True)])
def test_a_ledger_that_has_grown_large_calls_for_a_rotation(ledger_mb: int, warns: bool) -> None:
    assess_ledger(status := Status("test"), standings(*[ledger_mb * 10**6] * 7))
    assert ("ledger_size" in status.problems) == warns


@pytest.mark.parametrize(
    ("up", "seats", "words"),
    [
        (7, 7, {}),
        (6, 7, {"ledger": "6 of the ledger's 7 replicas serve."}),
        (5, 7, {"ledger": "One more restart would stop it."}),
        (4, 7, {"ledger": "new questions are refused."}),
        (6, 8, {"ledger": "One more restart would stop it."}),
        (6, 9, {"ledger": "new questions are refused."}),
    ],
)
def test_the_ledger_is_judged_by_its_own_seats(up: int, seats: int, words: dict[str, str]) -> None:
    assess_ledger(status := Status("test"), standings(*[10**6] * up, *[0] * (seats - up)))
    assert status.problems.keys() == words.keys()
    assert all(status.problems[name].endswith(words[name]) for name in words)


@pytest.mark.parametrize(("reachable", "percent"), [(1, 0.43), (0.2, 0.55)])
def test_the_odds_are_those_of_the_roster_in_force(reachable: float, percent: float) -> None:
    size = dataclasses.replace(FULL, reachable=reachable)
    roster = draw_roster(Coalition("", size, 0.03), Random(0))
    assess_roster(status := Status("test"), roster)
    assert status.figures["percent_read_by_machines"] == pytest.approx(percent, rel=0.15)
    assert status.figures["reachable_volunteers"] == 75 + round(reachable * 2425)


def test_two_groups_of_four_are_said_to_read_most_questions() -> None:
    assess_roster(status := Status("test"), draw_roster(Coalition("", PILOT, groups=2), Random(0)))
    assert (status.figures["percent_read_by_two_groups"] or 0) >= 83  # five couples of seats in six
    assert any("two groups" in note for note in status.notes)
