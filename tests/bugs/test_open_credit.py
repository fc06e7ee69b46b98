"""Open bugs of credit and pay. docs/KNOWN-ISSUES.md has each."""

from tests.support.known_bugs import known_bug
from tests.support.mishaps import restart
from tests.support.rehearsal import Rehearsal


def understate(world, lose_the_attempt):
    person = world.ask()
    person.request.book.note_taken = lambda _: None
    world.run_until(lambda: len(person.text) > 50)
    taken, (host, partner, *_) = len(person.text), world.committee_of(person)
    lose_the_attempt(partner)
    world.finish()
    paid = world.ledger.pay[host.key]
    assert paid >= taken, f"the client took {taken} tokens, and its host was paid for {paid}"


def test_a_client_that_understates_its_receipt_takes_no_pay_away():
    understate(world := Rehearsal(volunteers=40), world.kill)


@known_bug("K-4", "its host was paid for 0")
def test_nor_at_a_gateway_that_never_saw_its_fetches():
    def lose_both(partner):
        world.kill(partner)
        restart(world)

    understate(world := Rehearsal(volunteers=40), lose_both)
