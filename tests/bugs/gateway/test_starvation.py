"""A starved network may refuse, but what it accepts once it has adapted must finish."""

from random import Random
from unittest import mock

from blindpair_lab.trial.service import ADAPTED_AFTER_S
from tests.gateway.test_surge import starve
from tests.support.known_bugs import known_bug
from tests.support.rehearsal import issuer_key

STARVED_AT_S = 41


@known_bug("X4", r"[1-9]\d* of \d+ later asks failed", is_race=True)
def test_with_half_of_the_processor_taken_under_2_percent_of_later_asks_fail() -> None:
    """Most draws of the keys do not show it. This one does, until the code draws differently."""
    issuer_key()
    with mock.patch("os.urandom", Random(9).randbytes):
        accepted = starve(0.5)
    later = [each for each in accepted if each.asked_at_s >= STARVED_AT_S + ADAPTED_AFTER_S]
    assert len(later) > 100
    failed = sum(not person.is_answered for person in later)
    assert failed < 0.02 * len(later), f"{failed} of {len(later)} later asks failed"
