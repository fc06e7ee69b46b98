"""Slow disks, late proposals and outages, in the world's own time."""

import copy

import pytest

from blindpair.ledger.agreement.messages import Step
from blindpair.ledger.calls import PATIENCE_S
from tests.support.agreement.world import Seat, World, cheap_signatures, decode_block
from tests.support.known_bugs import known_bug


@pytest.fixture(autouse=True)
def _cheap_signatures():
    with cheap_signatures():
        yield


def started(sync_s=0.002):
    """With the seats in the order of their turns to propose the next block."""
    world = World(0)
    world.start()
    assert world.write(5)
    world.run(1)
    seats = [world.seats[key] for key in world.first.seats]
    for seat in seats:
        seat.sync_s, seat.sync_spread = sync_s, 0.05
    return world, seats[2:] + seats[:2]


@pytest.mark.parametrize("late", [2, 3, 4, 5])
def test_a_proposal_that_is_late_for_some_costs_slow_disks_no_third_sync(late):
    world, (proposer, *others) = started(sync_s=1.5)
    world.separate([proposer.public], [it.public for it in others[:late]], 0.4)
    assert world.write(PATIENCE_S) < 3.5


@pytest.mark.parametrize("killed", [1, 2])
def test_dead_proposers_cost_slow_disks_no_third_sync(killed):
    world, seats = started(sync_s=1.5)
    for seat in seats[:killed]:
        seat.crash()
    assert world.write(PATIENCE_S) < 4


@pytest.fixture
def outage(monkeypatch):
    """Blocks bear their time, and two seats are away."""
    made_at_s, is_valid, propose = {}, Seat.is_valid, Seat.propose

    def dated(seat, head):
        made_at_s[block := propose(seat, head)] = seat.world.now_s
        return block

    def is_recent(seat, head, block, late_s=None):
        age_s = seat.world.now_s - made_at_s[block]
        return is_valid(seat, head, block) and (late_s is None or age_s <= 10 + late_s)

    monkeypatch.setattr(Seat, "is_valid", is_recent)
    monkeypatch.setattr(Seat, "propose", dated)
    world, seats = started()
    for seat in seats[5:]:
        seat.crash()
    return world, seats


def is_saved_after_the_outage(world, hung):
    call = world.call()
    world.run(60)
    hung.sync_s = 0.002
    world.run(200)
    assert world.write(5)
    return any(call in decode_block(it.block).calls for it in hung.chain)


def test_a_call_that_a_hung_disk_has_outlasted_is_never_saved(outage):
    """V-ledger-8."""
    world, seats = outage
    seats[1].sync_s = 110
    assert not is_saved_after_the_outage(world, seats[1])


@known_bug("V-ledger-8", "saved after its caller had left")
def test_a_call_that_was_locked_as_a_disk_hung_is_never_saved(outage):
    world, seats = outage

    def hang(seat, step):
        if step == Step.PREVOTE and world.now_s < 50:
            seats[1].sync_s = 110

    world.on_vote = hang
    assert not is_saved_after_the_outage(world, seats[1]), "saved after its caller had left"


def test_a_block_that_takes_12_s_to_arrive_is_decided(outage, monkeypatch):
    """S-2. Its caller keeps asking."""
    monkeypatch.setattr("tests.support.agreement.world.PENDING_S", 400)
    world, _ = outage
    world.block_s = 12
    assert world.write(400)


def test_a_seat_that_is_put_back_with_its_memory_is_heard():
    """S-4."""
    world, (seat, *others) = started()
    was = copy.deepcopy((seat.agreement, seat.chain, seat.disk), {id(seat): seat})
    assert all(world.write(5) for _ in range(100))
    world.run(1)
    seat.agreement, seat.chain, seat.disk = was
    world.record.forget(seat)
    assert all(world.write(5) for _ in range(10))
    others[0].crash(), others[1].crash()
    assert world.write(2)
