"""Only preprocessing that somebody may soon wait for is served between ticks."""

import pytest

from blindpair.volunteer.haste import Haste


def _after_wants(gap_s):
    haste = Haste(0.0)
    for number in range(1, 6):
        haste.note_want(number * gap_s)
    return haste, 5 * gap_s


def test_a_request_is_hurried_until_its_first_chunk_however_late_that_is():
    assert Haste(0.0).is_hurried(0, 0, 60.0)
    assert Haste(0.0).is_hurried(1, 0, 60.0)


@pytest.mark.parametrize(("owed", "is_hurried"), [(0, False), (1, False), (2, True), (4, True)])
def test_at_the_usual_pace_it_is_hurried_only_if_it_falls_behind(owed, is_hurried):
    haste, now_s = _after_wants(1.2)
    assert haste.is_hurried(5 + owed, 5, now_s) == is_hurried


def test_one_that_runs_fast_is_hurried_until_its_next_chunk_is_wanted():
    haste, now_s = _after_wants(0.4)
    assert haste.is_hurried(5, 5, now_s + 0.4)
    assert not haste.is_hurried(5, 5, now_s + 1)
