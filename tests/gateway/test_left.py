"""A gateway that its client has left must not use up the meter, nor cost a committee its pay."""

import pytest

from blindpair.client.events import Failed
from blindpair.client.session import Route
from blindpair.ledger.meter import SPARE_TOKENS, payouts
from tests.support.known_bugs import known_bug
from tests.support.rehearsal import Person, Rehearsal, midway


def pay_of(world: Rehearsal, person: Person) -> set[int]:
    """What each member of its first committee has earned."""
    shares = payouts(world.ledger.meters.values())
    return {shares[key] for key in person.attempts[0].committee.members}


@pytest.mark.parametrize("busy_s", [6, 10, 25])
@pytest.mark.parametrize("pace_s", [0.02, 0.05, 0.15])
def test_a_gateway_that_was_left_drains_nothing_while_the_next_is_busy(
    monkeypatch: pytest.MonkeyPatch, pace_s: float, busy_s: float
) -> None:
    world = Rehearsal(gateways=2)
    world.set_pace(pace_s)
    person = midway(world)
    world.unreachable.add(left := world.core_of(person))
    [other] = (core for core in world.cores.values() if core is not left)
    with monkeypatch.context() as busy:
        busy.setattr(other.admission, "admits_retry", lambda *_: False)
        world.run(busy_s)
    world.finish()
    assert person.is_answered


@pytest.mark.parametrize("pace_s", [0.005, 0.01, 0.02, 0.03, 0.05])
def test_a_fast_committee_drains_nothing_while_its_client_moves(pace_s: float) -> None:
    world = Rehearsal(gateways=2)
    world.set_pace(pace_s)
    person = midway(world)
    world.unreachable.add(world.core_of(person))
    world.finish()
    assert person.is_answered


@pytest.mark.parametrize("tokens", [16, 100, 300])
def test_nor_does_one_whose_client_never_heard_that_it_was_accepted(tokens: int) -> None:
    world = Rehearsal(gateways=2)
    world.set_pace(0.005)
    person = world.ask(tokens)
    world.run_until(lambda: world.core_of(person).in_flight)
    world.unreachable.add(world.core_of(person))
    world.finish()
    assert person.is_answered
    assert world.close() == [person.attempts[-1].committee.members]


@pytest.mark.parametrize("away_s", [10, 20, 60])
@pytest.mark.parametrize("pace_s", [0.005, 0.03])
def test_a_client_that_reached_no_gateway_for_a_while_continues_at_another(
    pace_s: float, away_s: float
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
    assert len(world.close()) == 1
    [meter] = world.ledger.meters.values()
    first, second = meter.entries
    assert (first.debited, first.sent + first.waste) == (300, 300)
    assert first.sent + second.sent == 300 == person.attempts[-1].start + second.debited


def test_so_does_a_second_try_that_follows_the_deadline() -> None:
    world = Rehearsal(gateways=2)
    person = midway(world)
    world.unreachable.add(world.core_of(person))
    person.is_cut_off = True
    world.run(100)
    assert isinstance(person.request.error, Failed)
    person.is_cut_off = False
    person.request.resume(person.request.credit, world.now_s)
    world.finish()
    assert person.is_answered


def ask_twice(gateway: int, tokens: int) -> tuple[Rehearsal, Person, Person]:
    """Another question, on the token of one that has just been answered."""
    world = Rehearsal(volunteers=24, gateways=2)
    person = world.ask()
    world.run_until(lambda: person.is_answered)
    paid = set(person.attempts[0].committee.members)
    others = iter(world.draw_committee, None)
    accomplices = next(each for each in others if paid.isdisjoint(each.members))
    again = world.ask(tokens, person.request.credit, committee=accomplices)
    again.session.route = Route(again.session.route.relay, world.gateways[gateway])
    world.close()
    return world, person, again


@pytest.mark.parametrize("gateway", range(2))
@pytest.mark.parametrize("tokens", [16, 100, 300])
def test_another_attempt_takes_no_pay_from_a_committee_whose_output_was_fetched(
    gateway: int, tokens: int
) -> None:
    world, person, again = ask_twice(gateway, tokens)
    assert len(again.text) <= SPARE_TOKENS
    assert pay_of(world, person) == {300}


@pytest.mark.parametrize("gateway", range(2))
@pytest.mark.parametrize(
    "tokens", [*(pytest.param(each, marks=known_bug("H2", "a second")) for each in (16, 100)), 300]
)
def test_a_token_whose_answer_was_fetched_buys_no_other(gateway: int, tokens: int) -> None:
    _, _, again = ask_twice(gateway, tokens)
    assert not again.text, "the spare bought a second answer"


def test_a_committee_has_been_paid_even_if_its_gateway_dies_at_once() -> None:
    world = Rehearsal()
    person = world.ask()
    world.run_until(lambda: person.is_answered)
    world.down.add(world.core)
    assert pay_of(world, person) == {300}


def test_an_answer_goes_on_if_the_gateway_died_before_it_could_give_anything_back() -> None:
    world = Rehearsal(gateways=2)
    world.set_pace(0.005)
    person = midway(world)
    world.unreachable.add(left := world.core_of(person))
    world.run_until(lambda: any(world.ledger.recalls.values()))
    world.down.add(left)
    world.finish()
    assert person.is_answered
    assert len(world.ledger.meters) == 1
    assert person.took_s < 40


def test_a_first_debit_that_was_saved_unanswered_and_then_superseded_goes_back() -> None:
    world = Rehearsal(gateways=2)
    person = world.ask()
    world.run_until(lambda: world.core_of(person).in_flight)
    world.ledger.loses_replies = True
    world.run_until(lambda: world.ledger.meters)
    world.ledger.loses_replies = False
    world.without_ledger.add(first := world.core_of(person))
    world.unreachable.add(first)
    world.run_until(lambda: person.is_answered)
    world.without_ledger.clear()
    world.finish()
    [meter] = world.ledger.meters.values()
    assert [entry.debited for entry in meter.entries] == [0, 300]
