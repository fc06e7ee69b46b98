"""N-model-2: the finished half of a failed second opinion, after a change of model."""

import pytest

from tests.client.test_undone_model import asked, fail_after, kept
from tests.gateway.test_new_model import begin
from tests.gateway.test_waste import ask_on_the_token_of, change_the_model
from tests.support.known_bugs import known_bug
from tests.support.rehearsal import Rehearsal


def close_a_record(world: Rehearsal) -> None:
    world.run_until(lambda: any(each.is_closed for each in world.ledger.meters.values()))


@pytest.mark.parametrize(
    "has_new_model",
    [False, pytest.param(True, marks=known_bug("N-model-2", "the credit token buys no more"))],
)
def test_a_second_try_is_free_once_the_finished_halfs_record_has_closed(
    has_new_model: bool,
) -> None:
    world = Rehearsal(volunteers=40)
    question = asked(world, world.model, opinions=2)
    fail_after(world, question, 30)
    close_a_record(world)
    if has_new_model:
        change_the_model(world)
        kept(question, asked(world, world.model, opinions=2))
    people = begin(world, question, 0)
    world.finish()
    assert [each.request.error for each in people] == [None, None]
    assert len(world.ledger.meters) == 2


def test_the_finished_half_counts_again_if_the_change_is_undone() -> None:
    world = Rehearsal(volunteers=40)
    question = asked(world, first_model := world.model, opinions=2)
    fail_after(world, question, 30)
    close_a_record(world)
    change_the_model(world)
    fail_after(world, kept(question, asked(world, world.model, opinions=2)), 0)
    world.model = first_model
    people = begin(world, kept(question, asked(world, first_model, opinions=2)), 0)
    world.finish()
    assert all(each.is_answered for each in people)
    assert len(world.ledger.meters) == 2


def test_a_change_of_model_gives_a_used_token_no_second_answer() -> None:
    """The ledger cannot tell this token from the finished half's."""
    world = Rehearsal()
    first = world.ask()
    world.finish()
    close_a_record(world)
    change_the_model(world)
    assert not ask_on_the_token_of(world, first, 300).text
