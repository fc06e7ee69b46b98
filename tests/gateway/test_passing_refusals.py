"""A gateway says whether an answer is too long only for now."""

import pytest

from blindpair.protocol.polls import Ask, Poll, Reason, Refusal
from tests.support.rehearsal import Rehearsal


def refusal_of(world: Rehearsal, length: int, left_s: int) -> Refusal:
    ask = Ask(world.roster.epoch, 0, world.draw_committee(), length, left_s, 0, 64)
    refusal = world.core.poll(bytes(32), Poll(step=ask), world.now_s).decision
    assert isinstance(refusal, Refusal)
    assert refusal.reason is Reason.TOO_LONG
    return refusal


@pytest.mark.parametrize(("further", "left_s", "may_pass"), [(0, 68, True), (100, 88, False)])
def test_one_that_lacks_only_the_time_that_it_has_lost_may_pass(
    further: int, left_s: int, may_pass: bool
) -> None:
    world = Rehearsal()
    world.set_pace(0.08)
    world.run(3)
    fits = refusal_of(world, 1023, 88).fits
    assert 300 < fits < 900
    assert refusal_of(world, fits + further, left_s).may_pass is may_pass
