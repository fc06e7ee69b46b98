"""Polls that fail now and then may cost time, but not the credit token."""

from random import Random

import pytest

from blindpair.client.session import Route
from tests.support.mishaps import persist
from tests.support.rehearsal import Person, Rehearsal


def test_a_token_outlasts_relays_that_all_spoil_one_poll_in_two() -> None:
    world, dice = Rehearsal(volunteers=24, seats=8, gateways=2), Random(1)
    world.set_pace(0.15)
    reaches = world._reaches

    def is_lucky(person: Person, route: Route) -> bool:
        if dice.randrange(2):
            return reaches(person, route)
        person.session.failed(route)
        return False

    world._reaches = is_lucky  # type: ignore[method-assign]
    people = [world.ask() for _ in range(40)]
    world.finish()
    world._reaches = reaches  # type: ignore[method-assign]
    for person in people:
        persist(world, person)
    assert all(each.is_answered or each.is_refused for each in people)
    assert world.ledger.charges == sum(each.is_answered for each in people)


def driven(world: Rehearsal, bad: int) -> Person:
    """`bad` relays let its polls through to each gateway for 5 s, and then only its probes."""
    person, reaches = world.ask(), world._reaches
    gateway, since_s = person.session.route.gateway, world.now_s

    def is_let_through(person: Person, route: Route) -> bool:
        nonlocal gateway, since_s
        if gateway != person.session.route.gateway:
            gateway, since_s = person.session.route.gateway, world.now_s
        is_due = route.gateway == gateway and world.now_s >= since_s + 5
        if is_due and route.relay in world.relays[:bad]:
            person.session.failed(route)
            return False
        return reaches(person, route)

    world._reaches = is_let_through  # type: ignore[method-assign]
    world.finish()
    return person


@pytest.mark.parametrize(
    ("bad", "pace_s"),
    [(1, 0.15), (2, 0.15), (2, 0.03)],
)
def test_a_token_outlasts_relays_that_drive_its_client_from_each_gateway(
    bad: int, pace_s: float
) -> None:
    world = Rehearsal(volunteers=24, seats=8, gateways=2)
    world.set_pace(pace_s)
    person = driven(world, bad)
    persist(world, person)
    assert person.is_answered, person.request.error
    assert world.ledger.charges == 1


@pytest.mark.parametrize("gateways", [2, 4])
def test_a_second_try_finishes_though_the_relays_go_on(gateways: int) -> None:
    world = Rehearsal(volunteers=24, seats=8, gateways=gateways)
    world.set_pace(0.15)
    person = driven(world, 2)
    if person.is_paused:
        world.ask_again(person)
        world.finish()
    assert person.is_answered, person.request.error
