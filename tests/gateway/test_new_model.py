"""A second try after a change of model, with the client's real question and real gateways."""

import os

import pytest

from blindpair.client.attempt import Query
from blindpair.client.question import Question
from blindpair.client.request import State
from blindpair.client.session import Route, Session
from blindpair.client.shortlist import Shortlist
from blindpair.model import tokenizer
from blindpair_lab.simulation.sketch import continuation
from tests.gateway.test_waste import change_the_model
from tests.support.rehearsal import Person, Rehearsal, issuer_key
from tests.support.tokens import mint


def begin(world: Rehearsal, question: Question, gateway: int) -> list[Person]:
    question.begin([mint(issuer_key()) for _ in range(question.credits_needed)], world.now_s)
    tokens = question.query.max_tokens
    expected = continuation(tokenizer.encode(question.query.prompt, tokens), tokens).decode()
    world.people = []
    for request in question.requests:
        session = Session(world.roster, world.random, world.now_s)
        session.route = Route(session.route.relay, world.gateways[gateway])
        world.people.append(Person(request, session, expected, world.now_s))
    return world.people


@pytest.mark.parametrize("then", ["same gateway", "another", "it restarts", "it dies"])
@pytest.mark.parametrize("cut", ["unheard of", "midway", "one opinion is whole"])
@pytest.mark.parametrize("tokens", [16, 300])
def test_it_is_answered_on_its_first_token(then: str, cut: str, tokens: int) -> None:
    world = Rehearsal(volunteers=40, gateways=2)
    world.set_pace(2 / tokens)

    def afresh() -> tuple[Query, Shortlist]:
        return Query(world.model, "why", 1, tokens), Shortlist(world.roster, os.urandom(32))

    query, shortlist = afresh()
    question = Question(query, 2 if cut.startswith("one") else 1, shortlist, os.urandom)
    person = begin(world, question, 0)[0]
    world.run_until(lambda: world.core_of(person).attempts if cut == "unheard of" else person.text)
    person.is_cut_off = True
    world.run_until(lambda: person.request.is_over)
    state = State.UNCONFIRMED if cut == "unheard of" else State.FAILED
    assert (person.request.state, question.stop()) == (state, [])

    change_the_model(world)
    if then == "it restarts":
        world.cores[world.gateways[0].key] = world.new_core()
    elif then == "it dies":
        world.down.add(world.core_of(person))
    question.change_model(*afresh())
    people = begin(world, question, int(then in ("another", "it dies")))
    world.finish()
    assert all(each.is_answered for each in people), person.request.error
    assert [it.model for it in world.ledger.meters.values()] == [world.model.digest] * len(people)


def test_the_three_committees_of_an_earlier_epoch_run_the_new_model() -> None:
    world = Rehearsal(volunteers=40)
    shortlist = Shortlist(world.roster, bytes(32))
    named = [shortlist.choose(place, set(), world.now_s) for place in range(3)]
    question = Question(Query(world.model, "why", 1, 300), 1, shortlist, os.urandom)
    [person] = begin(world, question, 0)
    world.run_until(lambda: person.text)
    person.is_cut_off = True
    world.run_until(lambda: person.request.is_over)
    question.stop()

    change_the_model(world)
    question.change_model(Query(world.model, "why", 1, 300), shortlist)
    [person] = begin(world, question, 0)
    world.finish()
    assert person.is_answered, person.request.error
    assert shortlist.named == named
    assert [it.model for it in world.ledger.meters.values()] == [world.model.digest]
