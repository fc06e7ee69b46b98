"""The status must not flatter."""

from collections import Counter
from pathlib import Path

import pytest
from msgspec.structs import replace

from blindpair.gateway.attempt import Ending
from blindpair.gateway.core import Totals
from blindpair.gateway.metrics import LastHour
from blindpair.ops.status import Status, assess_answers, assess_cover, assess_ledger, assess_roster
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


@pytest.mark.parametrize(("ledger_mb", "warns"), [(700, False), (1200, True)])
def test_a_ledger_that_has_grown_large_calls_for_a_rotation(ledger_mb: int, warns: bool) -> None:
    assess_ledger(status := Status("test"), [ledger_mb * 10**6] * 3)
    assert ("ledger_size" in status.problems) == warns
