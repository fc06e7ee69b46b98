"""Promises that a fix of a worse bug has broken. Real cores, a made-up clock."""

from blindpair.client.events import Accepted
from blindpair.protocol.dispatch import Outcome
from tests.gateway.test_waste import ask_on_the_token_of, meter_of
from tests.support.known_bugs import known_bug
from tests.support.rehearsal import Rehearsal, midway


@known_bug("N-check-7", r"it ended 1\d\d s after it was asked")
def test_a_client_gives_up_88_seconds_after_it_asked() -> None:
    """It is accepted after an outage of the ledger, and then hears nothing more."""
    world = Rehearsal()
    asked_at_s, person = world.now_s, world.ask()
    world.run_until(lambda: world.core.in_flight)
    world.ledger.is_up = False
    world.run(30)
    world.ledger.is_up = True
    world.run_until(lambda: Accepted() in person.events)
    person.is_cut_off = True
    world.finish()
    took_s = world.now_s - asked_at_s
    assert took_s <= 90, f"it ended {took_s:.0f} s after it was asked"


@known_bug("N-check-8", "a closed token yielded 100")
def test_a_closed_token_yields_nothing_to_another_question() -> None:
    """Its first asker walked away from the rest of an answer."""
    world = Rehearsal()
    first = midway(world)
    first.is_present = False
    world.run(180)
    assert meter_of(world).is_closed
    second = ask_on_the_token_of(world, first, 100)
    assert not second.text, f"a closed token yielded {len(second.text)}"


@known_bug("N-check-14", r"\d+ attempts were accepted on one token")
def test_a_token_has_at_most_eight_attempts() -> None:
    """Members turn each of them down."""
    world = Rehearsal(volunteers=40)
    world.set_pace(0.005)
    for volunteer in world.volunteers.values():
        volunteer.excuse = Outcome.DECLINED
    world.ask()
    world.finish()
    accepted = len(meter_of(world).entries)
    assert accepted <= 8, f"{accepted} attempts were accepted on one token"
