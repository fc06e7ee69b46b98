"""The status page must not flatter."""

from collections import Counter

import pytest
from msgspec.structs import replace

from blindpair.gateway.attempt import Ending
from blindpair.gateway.core import Totals
from blindpair.gateway.metrics import LastHour
from blindpair.ops.health import Health
from blindpair.ops.status_page import as_html
from tests.support.federation import Federation


@pytest.mark.parametrize(
    ("durations", "half", "most"),
    [
        ({10: 28, 20: 9, 30: 9, 45: 9}, "20 s", "too few"),
        ({10: 973, 20: 9, 30: 9, 45: 9}, "10 s", "30 s"),
        ({5: 9}, "too few", "too few"),
    ],
)
def test_rounding_hides_no_slow_answers(durations: dict[int, int], half: str, most: str) -> None:
    endings = Counter({Ending.FINISHED: sum(durations.values())})
    totals = Totals(endings, Counter(), Counter(durations))
    health = Health("test", 0, 3, {}, reports=[LastHour().report(totals, 0)])
    figures = health.sections()[0].figures
    assert (figures["half within"], figures["99 in 100 within"]) == (half, most)


def test_a_page_is_made_when_nothing_answers() -> None:
    page = as_html(Health("<test>", 0, 0, {"alder": False}))
    assert "<test>" not in page
    assert all(each in page for each in ("ledger is down", "nobody can ask", "at: alder"))


def test_a_boastful_pair_does_not_swell_the_capacity() -> None:
    federation = Federation().populate(8)
    for seats, pair in zip((10, 10, 10, 10**6), federation.listing().pairs, strict=True):
        for at in pair:
            federation.machines[at] = replace(federation.machines[at], capacity=seats)
    capacity = Health("test", 0, 3, {}, federation.roster()).sections()[1]
    assert capacity.figures["seats at those pairs"] == "70"


@pytest.mark.parametrize(("ledger_mb", "warns"), [(700, False), (1200, True)])
def test_a_ledger_that_has_grown_large_calls_for_a_rotation(ledger_mb: int, warns: bool) -> None:
    troubles = Health("test", 0, 3, {}, ledger_bytes=ledger_mb * 10**6).troubles()
    assert any("office rotate" in each for each in troubles) == warns
