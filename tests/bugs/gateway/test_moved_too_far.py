"""A move that is meant to save time must not make an answer miss its deadline."""

from tests.support.rehearsal import Rehearsal
from tests.support.stand_ins import round_trip_ms_for


def test_an_answer_that_would_be_in_time_is_not_moved_to_pairs_that_are_too_slow() -> None:
    """Its first pair needs 60 s. The others are slower, though their round trips are short."""
    world = Rehearsal(volunteers=8)
    world.set_pace(0.3, round_trip_ms_for(0.1))
    person = world.ask()
    world.run_until(lambda: person.attempts)
    for member in world.committee_of(person):
        member.pace_s = 0.2
    world.finish()
    assert person.is_answered, person.request.error
