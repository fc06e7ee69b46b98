"""The device shows no token that the reference would not give, whoever has vouched for it."""

import dataclasses

import pytest

from blindpair.client.events import Paused, Stopped
from blindpair.client.query import Query
from blindpair.client.replay import replay
from blindpair.client.shortlist import MEMORY_S, Shortlist
from blindpair.model import catalogue, reference
from blindpair.protocol.evidence import Expose
from blindpair.protocol.polls import Poll, Reply, Submit
from blindpair.protocol.roster import Removal, Roster
from tests.support.person import ANSWER, Gateway, Person
from tests.web.world import World


@pytest.fixture(scope="module")
def world() -> World:
    return World(volunteers=120, operators=120)


def forging(person: Person, committees: int, at: int) -> Gateway:
    """The first committees that are shown the question change one token, under good tags."""
    forged = ANSWER[:at] + ANSWER[at].swapcase().replace(" ", "!") + ANSWER[at + 1 : 300]
    of_manifest = dict[bytes, object]()

    def say(poll: Poll) -> Reply:
        if isinstance(poll.step, Submit):
            manifest = poll.step.question.manifest
            of_manifest[manifest.id()] = manifest.terms.committee
        forgers = list(dict.fromkeys(person.committees))[:committees]
        is_forger = poll.fetch and of_manifest[poll.fetch.manifest] in forgers
        person.honest.answer = forged if is_forger else ANSWER[:300]
        return person.honest.say(poll)

    return say


@pytest.mark.parametrize("name", catalogue.SHIPPED)
def test_it_accepts_the_reference_through_the_padding_and_nothing_else(name: str) -> None:
    model = catalogue.load(name)
    temperature = 0.7 if model.has_temperature else 1
    checked = replay(model, Query(model, "May I withhold rent?", 5, 60, temperature))
    tokens = "".join(reference.generate(model, "May I withhold rent?", 5, 100, temperature))
    for index, token in enumerate(tokens):
        accepted = [each for each in map(chr, range(256)) if checked.accepts(index, each)]
        assert accepted == [token]


@pytest.mark.parametrize("at", [0, 70, 279, 299])
@pytest.mark.parametrize("committees", [1, 2])
def test_a_forged_token_is_stopped_and_another_committee_gives_the_right_one(
    world: World, committees: int, at: int
) -> None:
    person = Person(world, 280)
    assert person.ask(forging(person, committees, at)) is None
    assert person.told(Stopped) == [Stopped(each, at) for each in person.committees[:committees]]
    assert person.honest.charges == 1
    assert not any(poll.objection for poll in person.said)


def test_the_device_supplies_nothing_and_names_no_fourth_committee(world: World) -> None:
    """Not even once the forgers have left the roster, which frees any other committee's place."""
    person = Person(world)
    error = person.ask(forging(person, 99, 70))
    assert isinstance(error, Paused)
    assert (person.text, len(person.committees)) == (ANSWER[:70], 3)
    assert MEMORY_S - 10 < person.now_s + error.retry_after_s <= MEMORY_S + 1

    gone = {committee.hosts[0]: Removal.GONE for committee in person.committees}
    person.roster = Roster(world.config, world.federation.sign(world.listing, gone))
    person.honest.answer = ANSWER[:300]
    again = person.ask()
    assert isinstance(again, Paused)
    assert "forged" in again.reason
    assert len(person.committees) == 3

    person.now_s += int(again.retry_after_s)
    assert person.ask() is None
    assert person.honest.charges == 1


@pytest.mark.parametrize("secret", range(8))
def test_forgers_are_not_asked_again_when_a_small_network_draws_them_twice(secret: int) -> None:
    shortlist = Shortlist(World(volunteers=4, operators=4).roster, bytes([secret]))
    asked = []
    for place in range(6):
        if choice := shortlist.choose(place, 0):
            asked.append(choice.committee.members)
            shortlist.note_forgery(choice)
    assert len(set(asked)) == len(asked) > 0
    assert shortlist.wait_for_honest_s(0) == MEMORY_S


def test_only_a_canary_exposes_its_forgers_and_it_exposes_the_third_too(world: World) -> None:
    person = Person(world)
    person.query = dataclasses.replace(person.query, is_canary=True)
    assert isinstance(person.ask(forging(person, 99, 70)), Paused)
    exposed = {poll.objection for poll in person.said if poll.objection}
    assert [type(each) for each in exposed] == [Expose] * 3
