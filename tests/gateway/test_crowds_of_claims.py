"""When an adopter asks the committees, which a member could match to a client's polls."""

from collections import Counter
from itertools import pairwise

import pytest

from blindpair.protocol.dispatch import LIFE_BYTES, NONCE_LIFE_S, Adopt
from tests.gateway.test_adoption import PHASES_S, sent, slow_world
from tests.support.mishaps import restart
from tests.support.rehearsal import Rehearsal, midway
from tests.support.rig import Rig


def crowd(world: Rehearsal):
    """All at one gateway, each polling at its own part of the second."""
    for _ in range(8):
        world.ask()
        world.run(0.25)
    world.run_until(lambda: all(len(each.text) > 20 for each in world.people))
    (core,) = set(map(world.core_of, world.people))
    return core


@pytest.mark.parametrize("later_s", PHASES_S)
def test_the_claims_of_one_deaths_askers_leave_on_one_boundary(later_s: float) -> None:
    doomed = crowd(world := slow_world(volunteers=40))
    world.run(later_s)
    world.down.add(doomed)
    world.run_until(lambda: sum(it.totals.adoptions for it in world.cores.values()) == 8)
    assert list(Counter(sent(world, Adopt)).values()) == [4 * len(world.people)]
    world.finish()
    assert all(each.is_answered for each in world.people)


def test_latecomers_leave_only_on_every_second_boundary() -> None:
    world = slow_world(volunteers=40)
    world.down.add(crowd(world))
    for person in world.people:
        person.is_present = False
    for person in world.people:
        person.is_present, person.session.next_at_s = True, world.now_s
        world.run(1)
    world.run(10)
    times_s = sorted(set(sent(world, Adopt)))
    assert {b - a for a, b in pairwise(times_s)} == {2 * world.rules.batch_s}
    world.finish()
    assert all(each.is_answered for each in world.people)


def test_no_claim_holds_up_the_retry_of_an_attempt_whose_host_has_restarted() -> None:
    person = midway(world := slow_world(1))
    world.restart_volunteers()
    restart(world)
    world.finish()
    assert person.is_answered
    assert not sent(world, Adopt)


def test_a_real_members_nonces_show_just_that() -> None:
    def lives() -> dict[bytes, bytes]:
        return {key: rig.nonces(side)[key][:LIFE_BYTES] for key in rig.machines}

    rig, side = Rig(), 0
    before, side = lives(), 1
    rig.wait(NONCE_LIFE_S + 1)
    assert lives() == before
    for key in list(rig.machines):
        rig.restart(key)
    rig.wait(2)
    assert lives() != before
