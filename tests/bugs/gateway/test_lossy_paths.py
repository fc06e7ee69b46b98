"""Polls that fail now and then may cost time, but not the credit token."""

from random import Random

from blindpair.client.request import State
from blindpair.client.session import Route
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
    spent = sum(each.request.state is State.SPENT for each in people)
    assert not spent, f"{spent} of 40 tokens were used up"
