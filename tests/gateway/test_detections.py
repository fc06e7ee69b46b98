"""What a gateway or a device detects goes into the log, and nobody's word is free."""

import pytest
from msgspec.structs import replace

from blindpair.base.errors import PeerFault
from blindpair.gateway.rests import Rests
from blindpair.mpc.job import Side
from blindpair.protocol.config import Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.dispatch import BadTag, TagMismatch
from blindpair.protocol.notices import Accusation, Ground, WrongTag, complain
from blindpair_lab.cheating.cheaters import flipped
from blindpair_lab.trial.exclusion import EXCLUSION_S
from tests.support.federation import Federation
from tests.support.rehearsal import Rehearsal, midway


def out(world):
    return {key for key in world.volunteers if not world.directory.is_serving(key)}


def with_cap(world, cap):
    listing = replace(world.federation.listing(2), group_cap=cap)
    world.directory.add_roster(world.federation.sign(listing))
    world.roster = world.directory.newest
    return world


def works_on(world, cheaters):
    """Whether any gets a seat in the questions that are asked 30 s from now."""
    world.run(EXCLUSION_S)
    later = [world.ask(16) for _ in range(12)]
    world.finish()
    seated = {key for each in later for it in each.attempts for key in it.committee.members}
    return not seated.isdisjoint(each.key for each in cheaters)


def test_a_host_that_alters_its_output_after_signing_gets_no_more_work():
    world = Rehearsal()
    person = midway(world)
    host = world.committee_of(person)[0]
    honest, host.alter = host.alter, lambda it: replace(it, sealed=flipped(it.sealed, 1))
    world.run_until(lambda: len(person.attempts) > 1)
    host.alter = honest
    assert not works_on(world, [host]), "the cheater has new work"
    assert out(world) == {host.key}


@pytest.mark.parametrize(("cap", "shunned"), [(1, 1), (4, 1), (12, 3)])
def test_a_groups_lying_gateways_have_few_hosts_shunned_and_none_taken_off_the_roster(cap, shunned):
    world = with_cap(Rehearsal(volunteers=48, gateways=2), cap)
    hosts = [host for host, _ in world.roster.pairs]
    for gateway in world.gateways:
        for host in hosts:
            claim = Accusation(world.roster.epoch, gateway.key, host, Ground.BAD_OUTPUT)
            world.directory.add_notice(complain(world.federation.signers[gateway.key], claim), 0)
    assert len(out(world)) == shunned
    assert not world.directory.standing.resting, "the roster would give questions further draws"
    assert all(world.directory.is_serving(each.key) for each in world.gateways)


def test_beyond_its_quota_a_gateway_itself_gives_an_alterer_no_work_for_the_hour():
    world = with_cap(Rehearsal(), 4)
    committee = (person := midway(world)).attempts[0].committee
    host, signer = world.committee_of(person)[0], world.federation.signers[world.gateways[0].key]
    for other in (key for pair in world.roster.pairs if pair != committee.hosts for key in pair):
        claim = Accusation(world.roster.epoch, signer.public, other, Ground.BAD_OUTPUT)
        world.directory.add_notice(complain(signer, claim), 0)
    honest, host.alter = host.alter, lambda it: replace(it, sealed=flipped(it.sealed, 1))
    world.run(5)
    host.alter = honest
    assert host.key not in out(world)
    world.run(310)
    assert not works_on(world, [host]), "the cheater has new work"


def test_nor_any_under_a_new_key():
    federation = Federation().populate(8)
    directory, host = Directory(federation.config), federation.machines[-1]
    sibling = federation.add(Role.VOLUNTEER, host.operator)
    directory.add_roster(federation.sign(federation.listing()))
    (rests := Rests(directory)).avoid(host.key, 1, now_s=0)
    again = federation.add(Role.VOLUNTEER, host.operator)
    assert [rests.avoids([it], 3599) for it in (host, again, sibling)] == [True, True, False]
    assert not rests.avoids([host, again], 3600)


def test_no_volunteer_complains_as_a_gateway():
    world = Rehearsal()
    (liar, _), (host, _) = world.roster.pairs[:2]
    claim = Accusation(world.roster.epoch, liar, host, Ground.BAD_OUTPUT)
    with pytest.raises(PeerFault):
        world.directory.add_notice(complain(world.volunteers[liar].signer, claim), 0)


def test_a_host_that_signs_a_wrong_tag_rests_alone_and_without_judges():
    world = Rehearsal()
    person = world.ask()
    world.run_until(lambda: person.attempts)
    host = world.committee_of(person)[1]
    host.garbles = True
    world.finish()
    assert person.is_answered
    assert out(world) == {host.key}


@pytest.mark.parametrize("lie", ["none", "seed_image", "key_image", "other host's", "token"])
def test_a_client_and_a_gateway_together_cannot_rest_a_host_whose_tag_is_right(lie):
    world = Rehearsal()
    person = midway(world)
    attempt = world.core.attempts[person.attempts[0].manifest]
    tokens, own = attempt.output.messages(Side.A)[0].as_proof(), person.request._attempt
    assert own
    opening = own._tag_openings[lie == "other host's"]
    opening = replace(opening, **{lie: bytes(32)}) if lie.endswith("image") else opening
    sealed = flipped(tokens.sealed[:6], 3) if lie == "token" else tokens.sealed[:6]
    claim = TagMismatch.signed(person.credit.holder, attempt.manifest, Side.A, 0, sealed, opening)
    with pytest.raises(PeerFault):
        world.directory.add_notice(WrongTag(attempt.question.manifest, BadTag(claim, tokens)), 0)
