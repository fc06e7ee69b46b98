"""The rule that a seat catches up after every start is ours, so a model tries all its cases."""

import pytest

from tests.support.agreement.catching_up import Model, explore


@pytest.mark.parametrize(
    "model",
    [
        Model(liars=0, bad_disks=2),
        Model(liars=1, bad_disks=1),
        Model(liars=2, bad_disks=0),
        Model(liars=1, bad_disks=1, heals="with the block"),
        Model(liars=1, bad_disks=6, can_rewind=False, only_once_confirmed=True),
    ],
)
def test_no_quorum_serves_without_a_block_that_may_have_been_confirmed(model):
    states, way = explore(model)
    assert way is None
    assert states > 30


@pytest.mark.parametrize(
    "model",
    [
        Model(others=3),
        Model(believes_replays=True),
        Model(bad_disks=3, believes_empty_disks=True, can_rewind=False, only_once_confirmed=True),
        Model(liars=1, bad_disks=2),
        Model(liars=1, bad_disks=1, heals="by catching up"),
    ],
)
def test_the_model_finds_the_harm_of_a_weaker_rule_or_a_third_fault(model):
    assert explore(model)[1][-1] == "catches up without it"
