"""Bugs that an independent test found on real processes (journal/runs/finds-core.md)."""

import pytest

from tests.support.mishaps import close_to_newcomers
from tests.support.rehearsal import Rehearsal


@pytest.mark.parametrize("has_offer", [False, True])
@pytest.mark.parametrize("loses_a_poll", [False, True])
def test_a_newcomer_at_a_full_gateway_is_decided_though_a_poll_is_lost(
    loses_a_poll: bool, has_offer: bool
) -> None:
    world = Rehearsal()
    person = world.ask()
    world.run_until(lambda: person.attempts or not has_offer)
    close_to_newcomers(world.core)
    person.is_cut_off = loses_a_poll
    world.run(1.5)
    person.is_cut_off = False
    world.finish()
    assert world.ledger.charges == has_offer
    assert person.is_answered if has_offer else person.is_refused, repr(person.request.error)
