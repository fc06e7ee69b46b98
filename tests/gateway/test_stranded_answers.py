"""Accepted answers that had a way, and failed. Real cores, a made-up clock."""

import pytest

from tests.support.known_bugs import known_bug
from tests.support.mishaps import cut_the_power, restart
from tests.support.rehearsal import Rehearsal, midway


@pytest.mark.parametrize(
    "first_loses_work",
    [False, pytest.param(True, marks=known_bug("N-check-11", "did not finish within"))],
)
def test_a_long_answer_under_load_outlives_its_gateways_death_and_then_a_power_cut(
    first_loses_work: bool,
) -> None:
    """The answer takes 53 s, and no gateway serves for 28 s. Its 90 s would hold both."""
    world = Rehearsal()
    world.set_pace(0.175)
    person = world.ask()
    for had, down_s, loses_work in ((120, 8, first_loses_work), (160, 20, True)):
        world.run_until(lambda had=had: len(person.text) > had)  # type: ignore[misc]
        world.down.add(world.core)
        if loses_work:
            world.lose_work()
        world.run(down_s)
        restart(world)
    world.finish()
    assert person.is_answered, person.request.error


def test_so_does_one_whose_members_both_power_cuts_restart() -> None:
    """No claim need then be denied before its retry is offered."""
    world = Rehearsal()
    world.set_pace(0.175)
    person = world.ask()
    for had, down_s in ((120, 8), (160, 20)):
        world.run_until(lambda had=had: len(person.text) > had)  # type: ignore[misc]
        world.down.add(world.core)
        world.restart_volunteers()
        world.run(down_s)
        restart(world)
    world.finish()
    assert person.is_answered, person.request.error


def test_a_paid_answer_outlives_a_restore_of_the_ledger() -> None:
    """A restore keeps the token keys, and loses every record."""
    world = Rehearsal()
    person = midway(world)
    credit = person.credit
    world.ledger.records.clear()
    cut_the_power(world)
    world.finish()
    assert (person.credit, world.ledger.charges) == (credit, 1)
    assert person.is_answered, person.request.error
