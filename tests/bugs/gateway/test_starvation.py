"""A starved network may refuse, but what it accepts once it has adapted must finish."""

from random import Random
from unittest import mock

from blindpair_lab.trial.service import ADAPTED_AFTER_S
from tests.gateway.test_surge import starve
from tests.support import rehearsal

STARVED_AT_S = 41


def test_with_half_of_the_processor_taken_under_2_percent_of_later_asks_fail() -> None:
    """Seeds 16, 23 and 38 of the first 42 showed it."""
    with mock.patch.object(rehearsal, "Random", return_value=Random(16)):
        accepted = starve(0.5)
    later = [each for each in accepted if each.asked_at_s >= STARVED_AT_S + ADAPTED_AFTER_S]
    assert len(later) > 100
    failed = sum(not person.is_answered for person in later)
    assert failed < 0.02 * len(later), f"{failed} of {len(later)} later asks failed"
