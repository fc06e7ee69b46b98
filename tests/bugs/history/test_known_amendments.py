"""Faults after an amendment that the journal leaves as they are."""

from msgspec.structs import replace

from blindpair.protocol.roster import Roster
from tests.support.amending import amended, roster_under
from tests.support.rehearsal import Rehearsal, midway


def test_a_convict_stays_out_when_one_of_its_judges_groups_leaves() -> None:
    """A verdict is to evict for good. Here nobody has pardoned the machine."""
    world = Rehearsal()
    federation, cheater = world.federation, next(iter(world.volunteers.values()))
    world.evict(cheater)
    assert not world.directory.is_serving(cheater.key)
    groups = tuple(each for each in federation.config.groups if each.name != "court0")
    config, chain = amended(federation.config, federation.groups.values(), groups=groups)
    world.directory.add_roster(roster_under(config, chain, world.listing, federation.registries))
    assert world.directory.verdict_on(world.roster[cheater.key])


def test_an_answer_under_the_old_model_gets_past_machines_that_the_roster_has_dropped() -> None:
    """Its shortlist ignores every later roster, so three lost hosts of 40 end it.

    With an amendment that keeps the model, the same answer finishes.
    """
    world = Rehearsal(volunteers=40)
    world.set_pace(0.1)
    federation, person = world.federation, midway(world)
    shortlist = person.request._shortlist
    lost = {shortlist.choose(place, world.now_s).committee.hosts[0] for place in range(3)}  # type: ignore[union-attr]
    federation.machines = [each for each in federation.machines if each.key not in lost]
    rules = replace(world.rules, model_digest=bytes(32))
    config, chain = amended(federation.config, federation.groups.values(), rules=rules)
    signed = roster_under(config, chain, federation.listing(2), federation.registries)
    world.directory.add_roster(signed)
    world.roster = Roster(federation.config, signed)
    for key in lost:
        world.kill(world.volunteers[key])
    world.finish()
    assert person.is_answered, person.request.error
