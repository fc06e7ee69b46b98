"""How long a try lasts, and how much one credit token starts. Real cores, a made-up clock."""

from blindpair.protocol import tickets
from blindpair.protocol.dispatch import Outcome, Run
from tests.support.known_bugs import known_bug
from tests.support.mishaps import cut_the_power, go_on_until, record_of, send, submission
from tests.support.rehearsal import Rehearsal, midway


def test_a_client_gives_up_88_seconds_after_it_asked() -> None:
    """It is accepted after an outage of the ledger, and then hears nothing more."""
    world = Rehearsal()
    asked_at_s, person = world.now_s, world.ask()
    world.run_until(lambda: world.core.in_flight)
    world.ledger.is_up = False
    world.run(30)
    world.ledger.is_up = True
    world.run_until(lambda: person.accepted_at_s)
    person.is_cut_off = True
    world.finish()
    took_s = world.now_s - asked_at_s
    assert took_s <= 90, f"it ended {took_s:.0f} s after it was asked"


def test_so_does_one_that_had_to_wait_for_its_offer() -> None:
    world = Rehearsal()
    asked_at_s, person = world.now_s, world.ask()
    person.is_cut_off = True
    world.run(20)
    person.is_cut_off = False
    world.run_until(lambda: person.accepted_at_s)
    person.is_cut_off = True
    world.finish()
    took_s = world.now_s - asked_at_s
    assert took_s <= 90, f"it ended {took_s:.0f} s after it was asked"


@known_bug("K-26", "no ticket is open")
def test_a_paid_answer_goes_on_after_eight_attempts() -> None:
    world = Rehearsal()
    world.set_pace(0.1)
    person = world.ask()
    for lost in range(8):
        go_on_until(world, person, lambda lost=lost: world.ledger.writes > lost)  # type: ignore[misc]
        cut_the_power(world)
    assert world.ledger.writes == 8
    world.finish()
    assert person.is_answered, "no ticket is open"


def test_the_last_open_ticket_is_not_wasted_on_the_deadline() -> None:
    world = Rehearsal()
    world.set_pace(0.1)
    person = world.ask()
    for lost in range(6):
        world.run_until(lambda lost=lost: world.ledger.writes > lost)  # type: ignore[misc]
        cut_the_power(world)
    world.finish()
    assert person.is_paused
    world.ask_again(person)
    world.finish()
    assert (person.is_answered, world.ledger.writes) == (True, 7)


def test_a_token_yields_other_questions_no_more_than_its_open_tickets() -> None:
    """Its first asker walked away from the rest of an answer. Three minutes open eight tickets."""
    world = Rehearsal()
    first = midway(world)
    first.is_present = False
    world.run(180)
    for number in range(1, tickets.TICKETS):
        send(world, submission(world, first.credit, number))
        world.run(3)
    assert len(record_of(world).entries) == 8
    assert (
        len(
            {
                sent.message.part.manifest.id()
                for _, sent in world.sent
                if isinstance(sent.message, Run)
            }
        )
        == 8
    )


def test_a_token_has_at_most_seven_attempts_in_one_try() -> None:
    """Members turn each of them down."""
    world = Rehearsal(volunteers=40)
    world.set_pace(0.005)
    for volunteer in world.volunteers.values():
        volunteer.excuse = Outcome.DECLINED
    world.ask()
    world.finish()
    accepted = len(record_of(world).entries)
    assert accepted <= 7, f"{accepted} attempts were accepted on one token"
