"""A second try after a change of model, with the client's real question and real gateways."""

import pytest

from blindpair.client.events import Paused
from blindpair.model import catalogue
from tests.support.mishaps import afresh, amend, begin, change_the_model, question_of, restart
from tests.support.rehearsal import Rehearsal, midway


@pytest.mark.parametrize("then", ["same gateway", "another", "it restarts", "it dies"])
@pytest.mark.parametrize("cut", ["unheard of", "midway"])
@pytest.mark.parametrize("tokens", [16, 300])
def test_it_is_answered_on_its_first_token(then: str, cut: str, tokens: int) -> None:
    world = Rehearsal(volunteers=40, gateways=2)
    world.set_pace(2 / tokens)
    question = question_of(world, tokens)
    person = begin(world, question, 0)
    world.run_until(lambda: world.core_of(person).in_flight if cut == "unheard of" else person.text)
    person.is_cut_off = True
    world.run_until(lambda: person.request.is_over)
    assert (type(person.request.error), question.stop()) == (Paused, None)

    change_the_model(world)
    if then == "it restarts":
        restart(world)
    elif then == "it dies":
        world.down.add(world.core_of(person))
    question.change_model(*afresh(world, tokens))
    person = begin(world, question, int(then in ("another", "it dies")))
    world.finish()
    assert person.is_answered, person.request.error
    assert world.ledger.charges == 1


def test_the_three_committees_of_an_earlier_epoch_run_the_new_model() -> None:
    world = Rehearsal(volunteers=40)
    question = question_of(world)
    shortlist = question.shortlist
    named = [shortlist.choose(place, world.now_s) for place in range(3)]
    person = begin(world, question, 0)
    world.run_until(lambda: person.text)
    person.is_cut_off = True
    world.run_until(lambda: person.request.is_over)
    question.stop()

    change_the_model(world)
    query, _, replay = afresh(world)
    question.change_model(query, shortlist, replay)
    person = begin(world, question, 0)
    world.finish()
    assert person.is_answered, person.request.error
    assert shortlist.named == named
    assert world.ledger.charges == 1


@pytest.mark.parametrize("change", ["a rule", "the model"])
def test_an_answer_outlives_every_pair_of_its_epoch(change: str) -> None:
    """One host of each leaves at an amendment, and the rest are drawn into new pairs."""
    world = Rehearsal(volunteers=40, min_operators=4)
    person = midway(world)
    gone = frozenset(host for host, _ in world.roster.pairs)
    small = {"model_name": "small", "model_digest": catalogue.load("small").digest}
    amend(world, gone, **(small if change == "the model" else {"min_operators": 5}))
    assert world.roster.pairs
    for key in gone:
        world.kill(world.volunteers[key])
    world.finish()
    assert person.is_answered, person.request.error
