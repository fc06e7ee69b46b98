"""N-model-1: a change of model is undone between two tries at a paid question."""

import os

import pytest
from blindpair.client.unfinished import name_of, names_of, pack, unpack_into
from tests.gateway.test_waste import change_the_model

from blindpair.base.codec import encode
from blindpair.client.attempt import Query
from blindpair.client.question import Question
from blindpair.client.request import State
from blindpair.client.shortlist import Shortlist
from blindpair.model.model import Model
from blindpair.protocol.config import ModelCard
from tests.gateway.test_new_model import begin
from tests.support.rehearsal import Rehearsal, issuer_key
from tests.support.tokens import mint


def asked(
    world: Rehearsal, model: Model | ModelCard, opinions: int = 1, temperature: float = 1
) -> Question:
    query = Query(model, "why", 1, 300, "", temperature)
    return Question(query, opinions, Shortlist(world.roster, os.urandom(32)), os.urandom)


def handed_over(first: Question, second: Question) -> Question:
    name = name_of(second.query, second.opinions)
    assert name in names_of(first)
    unpack_into(second, pack(first, name))
    return second


def kept(first: Question, second: Question) -> Question:
    first.change_model(second.query, second.shortlist)
    return first


def fail_after(world: Rehearsal, question: Question, tokens: int) -> None:
    """Only the first opinion is cut off."""
    people = begin(world, question, 0)
    world.run_until(lambda: len(people[0].text) >= tokens)
    people[0].is_cut_off = True
    world.run_until(lambda: all(each.request.is_over for each in people))
    question.stop()


def outputs(question: Question) -> list[str]:
    return [request.output for request in question.requests]


@pytest.mark.parametrize("is_handed_over", [False, True])
@pytest.mark.parametrize("opinions", [1, 2])
@pytest.mark.parametrize("read_between", [0, 20])
def test_it_goes_on_from_the_first_models_output(
    is_handed_over: bool, opinions: int, read_between: int
) -> None:
    world, again = Rehearsal(volunteers=40), handed_over if is_handed_over else kept
    question = asked(world, first_model := world.model, opinions)
    fail_after(world, question, 150)
    before = outputs(question)

    change_the_model(world)
    question = again(question, asked(world, world.model, opinions))
    assert not any(outputs(question))
    fail_after(world, question, read_between)

    world.model = first_model
    question = again(question, asked(world, first_model, opinions))
    after = outputs(question)
    people = begin(world, question, 0)
    world.finish()
    assert all(each.is_answered for each in people), people[0].request.error
    assert len(world.ledger.meters) == opinions
    assert after == before


def cards(world: Rehearsal) -> list[ModelCard]:
    """With a temperature, and without."""
    return [ModelCard(bytes([has]) * 32, world.model.alphabet, has) for has in (True, False)]


def failed_with(question: Question, output: str) -> Question:
    question.begin([mint(issuer_key()) for _ in range(question.credits_needed)], 0)
    [request] = question.requests
    request.state, request.output = State.FAILED, output
    return question


@pytest.mark.parametrize("is_handed_over", [False, True])
@pytest.mark.parametrize(("temperature", "output"), [(0.8, "warm"), (1, "")])
def test_output_returns_only_to_its_own_model_and_temperature(
    is_handed_over: bool, temperature: float, output: str
) -> None:
    world, again = Rehearsal(), handed_over if is_handed_over else kept
    warm, plain = cards(world)
    question = failed_with(asked(world, warm, temperature=0.8), "warm")
    question = failed_with(again(question, asked(world, plain)), "plain")
    question = again(question, asked(world, warm, temperature=temperature))
    assert outputs(question) == [output]
    assert outputs(again(question, asked(world, plain))) == ["plain"]


def test_a_new_credit_token_takes_up_nothing_of_the_old_ones() -> None:
    world = Rehearsal()
    warm, plain = cards(world)
    question = kept(failed_with(asked(world, warm), "w" * 300), asked(world, plain))
    question.requests[0].state = State.SPENT
    assert outputs(kept(failed_with(question, "plain"), asked(world, warm))) == [""]


def test_the_record_of_older_code_is_read_and_written() -> None:
    world = Rehearsal()
    warm, plain = cards(world)
    first = failed_with(asked(world, warm, temperature=0.8), "warm")
    older = encode((warm.digest, [first.requests[0].progress()]))
    assert pack(first, name_of(first.query, 1)) == older
    unpack_into(same := asked(world, warm, temperature=0.8), older)
    assert outputs(same) == ["warm"]

    # It does not say its temperature, so its output must not pass for that of any.
    unpack_into(other := asked(world, plain), older)
    assert (outputs(other), other.credits_needed) == ([""], 0)
    assert outputs(handed_over(other, asked(world, warm))) == [""]
