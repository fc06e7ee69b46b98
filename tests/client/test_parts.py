"""An answer that could not finish within one deadline comes in parts, on one credit."""

import asyncio

import pytest

from blindpair.client.events import Accepted, InParts, PartEnded, Paused, TooLong
from blindpair.protocol import lengths
from blindpair.protocol.polls import Poll, Reply, Submit
from tests.client.test_leaving import Line
from tests.support.person import ANSWER, Person
from tests.web.world import World


@pytest.fixture(scope="module")
def world() -> World:
    return World(volunteers=120, operators=120)


def person_on(world: World, tokens: int, fits: int) -> Person:
    """Its committees take about 80 s for what fits."""
    person = Person(world, tokens)
    person.honest.fits, person.honest.pace = fits, fits // 80 + 1
    return person


@pytest.mark.parametrize(
    ("tokens", "fits", "stops"),
    [
        (1000, 330, [250, 500, 750, 1000]),
        (1021, 330, [300, 550, 800, 1023]),
        (301, 330, [200, 350]),
        (1000, 160, [150, 300, 450, 600, 750, 900, 1000]),
        (600, 600, [600]),
    ],
)
def test_each_part_is_accepted_by_itself_and_the_asker_is_told_before_the_charge(
    world: World, tokens: int, fits: int, stops: list[int]
) -> None:
    person = person_on(world, tokens, fits)
    assert person.ask() is None
    assert [event.stop for event in person.told(Accepted)] == stops
    assert [event.stop for event in person.told(PartEnded)] == stops
    news = [InParts(len(stops), stops[0])] if len(stops) > 1 else []
    assert person.told(InParts) == news == person.events[: len(news)]
    assert len(set(person.committees)) == 1
    [record] = person.honest.records.values()
    assert len(record.entries) == len(stops)


def test_each_ticket_names_its_committee_and_what_was_left(world: World) -> None:
    person = person_on(world, 1000, 330)

    def lose_one(poll: Poll) -> Reply:
        if poll.fetch and len(person.text) == 300 and not person.honest.lost:
            person.honest.lost.add(poll.fetch.manifest)
        return person.honest.say(poll)

    assert person.ask(lose_one) is None
    first, *_, last = person.committees
    [record] = person.honest.records.values()
    assert [(it.ticket.members, it.ticket.length) for it in record.entries] == [
        *((first.members, left) for left in (1000, 750)),
        *((last.members, left) for left in (700, 500, 250)),
    ]
    assert [event.stop for event in person.told(Accepted)] == [250, 500, 750, 1000]


def test_an_asker_who_wants_to_choose_is_refused_for_free_with_both_choices(world: World) -> None:
    person = person_on(world, 1000, 330)
    error = person.ask(in_parts=False)
    assert isinstance(error, TooLong)
    assert (error.fits, error.parts, len(person.returned)) == (300, 4, 1)
    assert not person.signed


@pytest.mark.parametrize(("tokens", "fits"), [(300, 299), (1000, 149), (1000, 0)])
def test_a_usual_answer_is_never_split_nor_any_into_more_parts_than_have_tickets(
    world: World, tokens: int, fits: int
) -> None:
    person = person_on(world, tokens, fits)
    error = person.ask()
    assert isinstance(error, TooLong)
    assert not error.parts
    assert not person.signed


def test_a_dearer_model_may_split_a_shorter_answer() -> None:
    assert [lengths.always_whole(each) for each in (9, 13, 17)] == [300, 200, 150]


def test_the_shortest_answer_is_whole_however_deep_the_model_is() -> None:
    assert {lengths.always_whole(each) for each in (168, 169, 267, 3000)} == {16}


def test_a_network_that_slows_down_gets_shorter_parts_but_no_accepted_one_shrinks(
    world: World,
) -> None:
    person = person_on(world, 1000, 500)

    def slow_down(poll: Poll) -> Reply:
        if poll.fetch and len(person.text) > 100:
            person.honest.fits = 250
            person.honest.lost |= set() if person.honest.lost else {poll.fetch.manifest}
        return person.honest.say(poll)

    assert isinstance(person.ask(slow_down), Paused)
    assert [event.stop for event in person.told(Accepted)] == [500]
    assert not person.told(InParts)[1:]
    assert person.ask() is None
    assert [event.stop for event in person.told(PartEnded)] == [355, 605, 805, 1000]
    assert person.honest.charges == 1


def test_a_failure_between_parts_is_not_a_finished_answer_and_goes_on(world: World) -> None:
    person = person_on(world, 1000, 330)
    error = person.ask(lambda poll: Reply() if person.told(PartEnded) else person.honest.say(poll))
    assert isinstance(error, Paused)
    assert len(person.text) == 250
    assert not person.question.is_answered
    person.honest.fits = 1023  # A later ticket is admitted if it could only just finish.
    assert person.ask() is None
    assert [event.stop for event in person.told(PartEnded)] == [250, 500, 750, 1000]
    assert person.drawn == person.honest.charges == 1


def test_parts_do_not_show_where_the_padding_begins(world: World) -> None:
    def seen(tokens: int) -> object:
        person = person_on(world, tokens, 330)
        assert person.ask() is None
        submits = (poll.step for poll in person.said if isinstance(poll.step, Submit))
        return [(it.ticket.length, it.question.manifest.terms.job) for it in submits], person.now_s

    assert seen(951) == seen(1000)


def test_no_more_parts_come_than_the_asker_agreed_to(world: World) -> None:
    person = person_on(world, 1000, 330)
    offer = person.ask(most_parts=2)
    assert isinstance(offer, TooLong)
    assert (offer.parts, person.honest.charges) == (4, 0)

    def slow_down(poll: Poll) -> Reply:
        person.honest.fits = 160
        return person.honest.say(poll)

    pause = person.ask(person.midway(slow_down), most_parts=4)
    assert isinstance(pause, Paused)
    assert "in 6 parts" in pause.reason
    assert len(person.text) == 250
    assert person.ask() is None
    assert person.honest.charges == 1


@pytest.mark.parametrize("way_on", ["in parts", "once it is fast again"])
def test_a_second_try_comes_in_no_parts_that_its_asker_did_not_choose(way_on):
    """T-record-12."""

    async def ask(client, in_parts=False):
        options = {"in_parts": in_parts, "on_progress": told.append}
        pieces = client.ask("why", seed=1, max_tokens=1000, **options)
        return "".join([piece.text async for piece in pieces])

    async def scene(client):
        with pytest.raises(Paused):
            await ask(client)
        await asyncio.sleep(200)
        fits = line.gateway.fits
        line.gateway.fits, line.gateway.lost = 330, set(line.gateway.accepted)
        with pytest.raises(Paused, match="if you allow parts"):
            await ask(client)
        assert not any(isinstance(event, InParts) for event in told)
        line.gateway.fits = 330 if way_on == "in parts" else fits
        assert await ask(client, way_on == "in parts") == ANSWER[:1000]

    line, told = Line((10, 200), pace=20), []
    line.gateway.answer = ANSWER[:1000]
    assert line.play(scene).gateway.charges == 1
    assert any(isinstance(event, InParts) for event in told) == (way_on == "in parts")
