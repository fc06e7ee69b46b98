"""A model so deep that no usual answer is sure to come whole."""

import pytest

from tests.support.rehearsal import Rehearsal


@pytest.mark.parametrize("exchanges", [174, 267, 3000])
def test_a_gateway_serves_a_model_of_any_depth(exchanges: int) -> None:
    world = Rehearsal(exchanges_per_token=exchanges)
    person = world.ask(16)
    world.finish()
    assert world.core.load.seats > 0
    assert person.is_answered, person.request.error
