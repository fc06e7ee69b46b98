"""Open bugs that an independent test found on real processes (journal/runs/finds-record.md)."""

import pytest

from blindpair.protocol.privacy_pass import IssuerKey
from blindpair.protocol.roster import Publication
from blindpair.protocol.tickets import (
    NONCE_BYTES,
    Entry,
    Record,
    Ticket,
    Use,
    enter,
    follows,
    paid_output,
)
from tests.support.mishaps import record_of, restart
from tests.support.rehearsal import Person, Rehearsal, issuer_key
from tests.support.tokens import mint


@pytest.mark.parametrize("has_heard", [True, False])
def test_a_charge_outlives_its_key_whether_or_not_its_client_has_heard_of_it(
    has_heard: bool,
) -> None:
    world = Rehearsal()
    person = world.ask()
    world.run_until(lambda: world.core.in_flight)
    person.is_cut_off = not has_heard
    world.run_until(lambda: person.request.book.is_charged if has_heard else world.ledger.records)
    keys = (IssuerKey.generate().public.encoded,)
    world.federation.publication = Publication(keys, token_key_floor=1)
    world.directory.add_roster(world.federation.roster(2).signed)
    world.roster, person.is_cut_off = world.directory.newest, False
    restart(world)
    world.finish()
    assert person.is_answered, person.request.error


def lose_the_ledger_during_a_move(world: Rehearsal, after: int = 50) -> Person:
    """The first committee is slow only until the next ticket is signed."""
    person = world.ask()
    world.run_until(lambda: len(person.text) > after)
    world.slow_down(person, 0.5 if after <= 50 else 1.5)
    world.run_until(lambda: len(person.attempts) > 1)
    world.ledger.is_up = False
    world.work[world.core][person.attempts[0].manifest].committee[0].pace_s = 0.05
    return person


@pytest.mark.parametrize("is_late", [False, True])
def test_an_answer_that_is_whole_at_its_gateway_needs_no_ledger(is_late: bool) -> None:
    world = Rehearsal()
    world.set_pace(0.2 if is_late else 0.02)
    person = lose_the_ledger_during_a_move(world, 200 if is_late else 50)
    world.run_until(lambda: person.request.is_over)
    assert not world.core.attempts[person.attempts[0].manifest].tokens_left
    assert person.is_answered, person.request.error


def test_a_committee_is_paid_for_all_that_was_read_while_the_next_ticket_waited() -> None:
    world = Rehearsal()
    person = lose_the_ledger_during_a_move(world)
    world.run(20)
    person.request.stop("it was interrupted")
    world.ask_again(person)
    world.run(20)
    read = len(person.request.output)  # No other committee has started.
    world.ledger.is_up = True
    world.finish()
    assert person.is_answered, person.request.error
    world.count_up()
    first, *others = paid_output(record_of(world))
    assert (first, sum(others)) == (world.given(person.attempts[0].manifest), 300 - read)
    assert first >= read


@pytest.mark.parametrize("fast_s", [0, 7200])
def test_tickets_open_though_one_servers_clock_was_fast_at_the_charge(fast_s: int) -> None:
    """That server runs both the gateway and the gate. Every clock is right afterwards."""
    credit, now_s = mint(issuer_key()), 10**9
    members = (b"a" * 32, b"b" * 32, b"c" * 32, b"d" * 32)
    record = None
    for number in range(5):
        entry = Entry(Ticket.signed(credit.holder, number, 300, members), bytes(NONCE_BYTES), ())
        at_s = now_s + (10 * number if number else fast_s)
        entered = enter(record, Use(credit.token, credit.holder.public, entry), at_s)
        assert isinstance(entered, Record), f"ticket {number} has not opened"
        assert follows(record, entered, at_s)
        record = entered
