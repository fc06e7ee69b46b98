"""N-model-1: a change of model is undone between two tries at a paid question."""

import pytest

from blindpair.client.question import Question
from tests.support.mishaps import afresh, amend, begin, change_the_model, question_of
from tests.support.rehearsal import Rehearsal


def fail_after(world: Rehearsal, question: Question, tokens: int) -> None:
    person = begin(world, question, 0)
    world.run_until(lambda: len(person.text) >= tokens)
    person.is_cut_off = True
    world.run_until(lambda: person.request.is_over)
    question.stop()


@pytest.mark.parametrize("read_between", [0, 20])
def test_it_is_answered_by_the_first_model_on_its_first_credit(read_between: int) -> None:
    world = Rehearsal(volunteers=40)
    question, first_model = question_of(world), world.model
    fail_after(world, question, 150)

    change_the_model(world)
    question.change_model(*afresh(world))
    assert not question.request.output
    fail_after(world, question, read_between)

    world.model = first_model
    amend(world, model_name=first_model.name, model_digest=first_model.digest)
    question.change_model(*afresh(world))
    person = begin(world, question, 0)
    world.finish()
    assert person.is_answered, person.request.error
    assert len(world.ledger.records) == 1
