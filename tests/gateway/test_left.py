"""A gateway that its client has left must not cost it the answer, nor a committee its pay."""

from collections import Counter

import pytest

from blindpair.gateway.attempt import Ending
from blindpair.gateway.batch import Save
from blindpair.gateway.core import Core
from blindpair.protocol.tickets import paid_output
from tests.support.mishaps import close_to, record_of, reopen, send, submission
from tests.support.rehearsal import Person, Rehearsal, midway


def pay_of(world: Rehearsal, person: Person) -> set[int]:
    """What each member of its first committee has earned."""
    return {world.ledger.pay[key] for key in person.attempts[0].committee.members}


def is_paid_once(world: Rehearsal, tokens: int = 300) -> bool:
    """One charge, and one payout to each seat for each output token that its committee gave."""
    world.count_up()
    due = Counter[bytes]()
    for attempt in {each.manifest: each for it in world.people for each in it.attempts}.values():
        due.update(dict.fromkeys(attempt.committee.members, world.given(attempt.manifest)))
    return world.ledger.charges == 1 and world.ledger.pay == +due and due.total() >= 4 * tokens


@pytest.mark.parametrize("busy_s", [6, 10, 25])
@pytest.mark.parametrize("pace_s", [0.02, 0.05, 0.15])
@pytest.mark.usefixtures("adopted_or_retried")
def test_a_gateway_that_was_left_drains_nothing_while_the_next_is_busy(
    pace_s: float, busy_s: float
) -> None:
    world = Rehearsal(gateways=2)
    world.set_pace(pace_s)
    person = midway(world)
    world.unreachable.add(left := world.core_of(person))
    [other] = (core for core in world.cores.values() if core is not left)
    close_to(other, lambda _: True)
    world.run(busy_s)
    reopen(other)
    world.finish()
    assert person.is_answered
    assert is_paid_once(world)


@pytest.mark.parametrize("pace_s", [0.005, 0.01, 0.02, 0.03, 0.05])
@pytest.mark.usefixtures("adopted_or_retried")
def test_a_fast_committee_drains_nothing_while_its_client_moves(pace_s: float) -> None:
    world = Rehearsal(gateways=2)
    world.set_pace(pace_s)
    person = midway(world)
    world.unreachable.add(world.core_of(person))
    world.finish()
    assert person.is_answered
    assert is_paid_once(world)


@pytest.mark.parametrize("tokens", [16, 100, 300])
@pytest.mark.usefixtures("adopted_or_retried")
def test_nor_does_one_whose_client_never_heard_that_it_was_accepted(tokens: int) -> None:
    world = Rehearsal(gateways=2)
    world.set_pace(0.005)
    person = world.ask(tokens)
    world.run_until(lambda: world.core_of(person).in_flight)
    world.unreachable.add(world.core_of(person))
    world.finish()
    assert person.is_answered
    assert is_paid_once(world, tokens)


@pytest.mark.parametrize("away_s", [10, 20, 60])
@pytest.mark.parametrize("pace_s", [0.005, 0.03])
def test_a_client_that_reached_no_gateway_for_a_while_continues_at_another(
    pace_s: float, away_s: float, adopted_or_retried: bool
) -> None:
    world = Rehearsal(gateways=2)
    world.set_pace(pace_s)
    person = midway(world)
    world.unreachable.add(world.core_of(person))
    person.is_cut_off = True
    world.run(away_s)
    person.is_cut_off = False
    world.finish()
    assert person.is_answered
    assert is_paid_once(world)
    rest = [] if adopted_or_retried else [300 - person.attempts[-1].start]
    assert [it.ticket.length for it in record_of(world).entries] == [300, *rest]


def test_so_does_a_second_try_that_follows_the_deadline() -> None:
    world = Rehearsal(gateways=2)
    person = midway(world)
    world.unreachable.add(world.core_of(person))
    person.is_cut_off = True
    world.run(100)
    assert person.is_paused
    person.is_cut_off = False
    world.ask_again(person)
    world.finish()
    assert person.is_answered
    assert is_paid_once(world)


@pytest.mark.parametrize("is_same_gateway", [False, True])
@pytest.mark.parametrize("tokens", [16, 100, 300])
def test_a_holder_cannot_move_pay_to_accomplices(is_same_gateway: bool, tokens: int) -> None:
    """It asks another question, on the token of one that has just been answered."""
    world = Rehearsal(volunteers=24, gateways=2)
    person = world.ask()
    world.run_until(lambda: person.is_answered)
    paid = set(person.attempts[0].committee.members)
    accomplices = next(it for it in iter(world.draw_committee, None) if paid.isdisjoint(it.members))
    [core] = (it for it in world.cores.values() if (it is world.core_of(person)) == is_same_gateway)
    send(world, submission(world, person.credit, 1, accomplices, tokens=tokens), core)
    world.close()
    world.count_up()
    assert world.ledger.charges == 1
    assert world.ledger.pay == dict.fromkeys(paid, 300) | dict.fromkeys(accomplices.members, tokens)


def test_a_committee_has_been_paid_even_if_its_gateway_dies_at_once() -> None:
    world = Rehearsal()
    person = world.ask()
    world.run_until(lambda: person.is_answered)
    world.down.add(world.core)
    assert pay_of(world, person) == {300}


def test_an_answer_goes_on_if_the_gateway_that_it_left_then_dies() -> None:
    world = Rehearsal(gateways=2)
    world.set_pace(0.005)
    person = midway(world)
    world.unreachable.add(left := world.core_of(person))
    world.run_until(lambda: len(world.core_of(person).adoptions))
    world.down.add(left)
    world.finish()
    assert person.is_answered
    assert is_paid_once(world)
    assert person.took_s < 40


def finish_elsewhere(world: Rehearsal, person: Person) -> Core:
    """Returns the gateway that was left, which never heard that its ticket was saved."""
    world.run_until(lambda: world.ledger.records)
    world.ledger.loses_replies = False
    world.without_ledger.add(first := world.core_of(person))
    world.unreachable.add(first)
    world.run_until(lambda: person.is_answered)
    world.without_ledger.clear()
    return first


def test_a_ticket_that_was_saved_unanswered_and_then_followed_by_another_starts_nothing() -> None:
    world = Rehearsal(gateways=2)
    person = world.ask()
    world.run_until(lambda: world.core_of(person).in_flight)
    world.ledger.loses_replies = True
    first = finish_elsewhere(world, person)
    world.finish()
    assert first.totals.endings == {Ending.REFUSED: 1}
    assert world.ledger.charges == 1
    assert world.given(person.attempts[0].manifest) == 0
    assert list(paid_output(record_of(world)))[1:] == [300]


def test_nor_is_it_paid_for(monkeypatch: pytest.MonkeyPatch) -> None:
    """As a real gateway does, this one reads before it writes, and so tells the committee."""
    world = Rehearsal(gateways=2)
    save = world._save

    def read_and_save(core: Core, batch: Save) -> None:
        if not world.ledger.records:
            world.read(core, batch)
        save(core, batch)

    monkeypatch.setattr(world, "_save", read_and_save)
    world.ledger.loses_replies = True
    person = world.ask()
    finish_elsewhere(world, person)
    assert is_paid_once(world)
    assert (world.given(person.attempts[0].manifest), world.ledger.pay.total()) == (0, 4 * 300)
