"""A gateway that hears only some of the volunteers."""

from itertools import chain

import pytest

from tests.support.rehearsal import Rehearsal, midway


@pytest.mark.usefixtures("adopted_or_retried")
def test_an_answer_leaves_a_gateway_that_hears_only_half_of_the_pairs():
    world = Rehearsal(volunteers=24, gateways=2)
    person = midway(world)
    sick, tell = world.core_of(person), world.tell
    in_use = person.attempts[-1].committee.hosts
    pairs = sorted(world.roster.working_pairs(), key=lambda pair: set(pair) != set(in_use))
    heard = {key for pair in pairs[len(pairs) // 2 :] for key in pair}
    world.tell = lambda core, it, said: (
        (core is not sick or it.key in heard) and tell(core, it, said)
    )
    world.finish()
    assert person.is_answered, "it failed beside a healthy gateway"


def cut_off(world, cores, keys):
    tell = world.tell
    world.tell = lambda core, it, said: (core in cores and it.key in keys) or tell(core, it, said)


def test_or_that_hears_every_working_pair_but_few_dealers():
    world = Rehearsal(volunteers=24, gateways=2, max_pairs=8)
    person = midway(world)
    sick, hosts = world.core_of(person), set(chain(*world.roster.working_pairs()))
    cut_off(world, [sick], world.volunteers.keys() - hosts)
    world.slow_down(person, 1000)
    world.finish()
    assert person.is_answered
    assert world.core_of(person) is not sick


@pytest.mark.usefixtures("adopted_or_retried")
def test_where_all_gateways_are_so_a_client_stays_at_one_until_that_is_lost():
    world = Rehearsal(volunteers=24, gateways=2)
    world.set_pace(0.15)
    person = midway(world)
    first, members = world.core_of(person), set(person.attempts[0].committee.members)
    others = [pair for pair in world.roster.working_pairs() if members.isdisjoint(pair)]
    cut_off(world, world.cores.values(), set(chain(*others[:4])))
    world.run(25)
    assert len(person.attempts) == 1
    world.down.add(first)
    world.finish()
    assert person.is_answered
