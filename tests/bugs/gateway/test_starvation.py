"""X4 showed on real machines. The rehearsal does not show it, so this only guards the model."""

from blindpair_lab.trial.service import ADAPTED_AFTER_S
from tests.gateway.test_surge import starve

STARVED_AT_S = 41


def test_with_half_of_the_processor_taken_under_2_percent_of_later_asks_fail() -> None:
    later = [each for each in starve(0.5) if each.asked_at_s >= STARVED_AT_S + ADAPTED_AFTER_S]
    assert len(later) > 100
    assert sum(not person.is_answered for person in later) < 0.02 * len(later)
