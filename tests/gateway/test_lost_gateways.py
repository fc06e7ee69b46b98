"""When the gateway or the relay is lost, frozen, or without the ledger."""

import pytest

from blindpair.client.events import Reconnecting
from blindpair.protocol.dispatch import Cancel
from tests.support.mishaps import restart
from tests.support.rehearsal import Rehearsal, midway, undisturbed_s


@pytest.mark.parametrize("after_s", [0.25, 1, 2, 3, 5, 8])
@pytest.mark.usefixtures("adopted_or_retried")
def test_another_gateway_carries_on_for_a_dead_one(after_s: float) -> None:
    world = Rehearsal(gateways=3)
    person = world.ask()
    world.run(after_s)
    was_unfinished = not person.is_answered
    world.down.add(world.core_of(person))
    world.finish()
    assert person.is_answered
    assert (Reconnecting() in person.events) == was_unfinished
    assert world.ledger.charges == 1
    assert len({attempt.committee for attempt in person.attempts}) == 1


@pytest.mark.parametrize("pace_s", [0.001, 0.02, 0.15])
@pytest.mark.parametrize("phase_s", [0, 0.25, 0.5, 0.75, 1, 1.25])
@pytest.mark.usefixtures("adopted_or_retried")
def test_an_answer_outlives_a_lost_gateway_at_any_pace(pace_s: float, phase_s: float) -> None:
    world = Rehearsal(gateways=2)
    world.set_pace(pace_s)
    person = midway(world)
    world.run(phase_s)
    world.down.add(world.core_of(person))
    world.finish()
    assert person.is_answered


@pytest.mark.parametrize("after_s", [0, 6, 30])
@pytest.mark.usefixtures("adopted_or_retried")
def test_a_gateway_that_restarts_is_asked_again(after_s: float) -> None:
    world = Rehearsal()
    person = midway(world)
    world.down.add(world.core)
    world.run(after_s)
    restart(world)
    world.finish()
    assert person.is_answered
    assert world.ledger.charges == 1


@pytest.mark.parametrize("relay", range(2))
def test_a_lost_relay_costs_a_few_polls(relay: int) -> None:
    world = Rehearsal(gateways=2)
    person = midway(world)
    world.down.add(world.relays[relay].key)
    world.finish()
    assert person.is_answered
    assert len(person.attempts) == 1
    assert person.took_s <= undisturbed_s() + 3


def test_a_client_that_had_lost_every_relay_keeps_its_attempt() -> None:
    world = Rehearsal(gateways=2)
    person = midway(world)
    world.down = {relay.key for relay in world.relays}
    world.run(7)
    world.down = set()
    world.finish()
    assert person.is_answered
    assert len(person.attempts) == world.ledger.charges == 1


@pytest.mark.parametrize("phase_s", [0, 0.25, 0.5, 0.75, 1, 1.25])
def test_a_silent_gateway_costs_a_few_polls(phase_s: float) -> None:
    world = Rehearsal(gateways=2)
    person = midway(world)
    world.run(phase_s)
    world.down.add(world.core_of(person))
    world.finish()
    assert person.is_answered
    assert person.took_s - undisturbed_s() <= 8


@pytest.mark.usefixtures("adopted_or_retried")
def test_clients_leave_a_gateway_that_alone_lacks_the_ledger() -> None:
    world = Rehearsal(gateways=2)
    world.set_pace(0.15)
    person = midway(world)
    world.without_ledger.add(world.core_of(person))
    world.run_until(lambda: person.request.is_over)
    assert person.is_answered
    assert Reconnecting() in person.events


@pytest.mark.parametrize("after_s", [step / 4 for step in range(1, 25)])
def test_a_gateway_that_was_frozen_blames_nobody(after_s: float) -> None:
    world = Rehearsal()
    person = world.ask()
    world.run(after_s)
    world.now_s += 10
    world.core.tick(
        world.now_s, int(world.now_s)
    )  # before it has read anything that came meanwhile
    world.finish()
    assert person.is_answered
    assert not any(isinstance(send.message, Cancel) for _, send in world.sent)
    assert not world.core.health._circuits
    assert world.core.queue.longest_wait_s <= world.rules.batch_s
    later = world.ask()
    world.finish()
    assert later.is_answered


def test_a_gateway_that_was_cut_off_from_all_its_volunteers_blames_none() -> None:
    """It must be free to adopt its attempts again."""
    world = Rehearsal(seats=20)
    world.set_pace(0.15)
    people = [world.ask() for _ in range(30)]
    world.run(10)
    for volunteer in world.volunteers.values():
        volunteer.is_awake = False
    world.run(10)
    for volunteer in world.volunteers.values():
        world.kill(volunteer)
        volunteer.is_awake = True
    had = [len(person.text) for person in people]
    world.run(6)
    assert all(len(person.text) > before for person, before in zip(people, had, strict=True))
