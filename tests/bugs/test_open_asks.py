"""Open bugs by which an ask fails, or is refused. docs/KNOWN-ISSUES.md has each."""

import pytest
from msgspec.structs import replace

from blindpair.client.session import Route
from blindpair.client.shortlist import Shortlist
from blindpair.protocol.assignment import MAX_COMMITTEES
from blindpair.protocol.dispatch import AdvertisedCapacity
from blindpair.protocol.needs import memory_kb
from blindpair_lab.simulation import runs
from blindpair_lab.trial.violations import Kind
from tests.gateway.test_partial_cuts import cut_off
from tests.gateway.test_what_a_job_needs import MIDDLING, means
from tests.support.known_bugs import known_bug
from tests.support.mishaps import restart
from tests.support.rehearsal import Rehearsal, midway


@pytest.mark.parametrize(
    "loses_work",
    [False, pytest.param(True, marks=known_bug("N-check-11", "did not finish within"))],
)
def test_a_long_answer_outlives_two_outages_that_its_deadline_would_hold(loses_work):
    """The answer takes 53 s, and no gateway serves for 32 s of its 90."""
    world = Rehearsal()
    world.set_pace(0.175)
    person = world.ask()
    for had, down_s in ((120, 10), (160, 22)):
        world.run_until(lambda had=had: len(person.text) > had)
        world.down.add(world.core)
        if loses_work:
            world.lose_work()
        world.run(down_s)
        restart(world)
    world.finish()
    assert len(person.text) > 200
    assert person.is_answered, person.request.error


@known_bug("T-answers-6", "it failed beside a healthy gateway")
def test_an_answer_leaves_a_gateway_that_is_cut_from_just_its_own_committees():
    world = Rehearsal(volunteers=40, gateways=2)
    person = midway(world)
    [own] = (it for it in vars(person.request).values() if isinstance(it, Shortlist))
    ahead, sick = Shortlist(world.roster, own.secret), world.core_of(person)
    hosts = {ahead.choose(at, 0).committee.hosts[0] for at in range(MAX_COMMITTEES)}
    cut_off(world, [sick], hosts)
    world.finish()
    assert person.is_answered or world.core_of(person) is sick
    assert person.is_answered, f"it failed beside a healthy gateway: {person.request.error}"


@known_bug("K-32", "the other group's only ask is refused")
def test_one_groups_flood_leaves_room_for_anothers_ask():
    """Tokens name no group, so the flood is simply all but one of the asks."""
    world = Rehearsal(volunteers=8, seats=1)
    world.set_pace(0.2)
    flood = [world.ask() for _ in range(30)]
    world.run(5)
    assert any(each.is_accepted for each in flood)
    person = world.ask()
    world.run_until(lambda: person.request.is_over)
    assert not person.is_refused, f"the other group's only ask is refused: {person.request.error}"
    assert person.is_answered


@known_bug("K-35", "needless failure: .* had a way for", is_race=True)
def test_no_ask_of_this_seed_fails_that_had_a_way_to_finish():
    """A seed repeats exactly, but any change to the nodes may reshuffle it. So it may pass."""
    [result] = runs.simulate([920906], workers=1)
    assert not result.has(Kind.NEEDLESS_FAILURE), result.violations


@pytest.mark.parametrize(
    "newcomers_at", [0, pytest.param(1, marks=known_bug("U-offers-1", "did not finish within"))]
)
def test_newcomers_at_any_gateway_leave_a_retry_its_memory(newcomers_at):
    world = Rehearsal(volunteers=8, gateways=2)
    tell = world.tell

    def less_what_others_hold(core, volunteer, said):
        """As `Memory.left_for` reckons it."""
        if isinstance(said, AdvertisedCapacity):
            [other] = set(world.cores.values()) - {core}
            known = other.health.volunteers.get(volunteer.key)
            held = (*known.hosting.values(), *known.dealing.values()) if known else ()
            said = replace(said, memory_kb=max(0, MIDDLING["memory_kb"] - memory_kb(held)))
        tell(core, volunteer, said)

    def ask_at(gateway, length, prompt=""):
        person = world.ask(length, prompt=prompt)
        person.session.route = Route(person.session.route.relay, world.gateways[gateway])
        return person

    world.tell = less_what_others_hold
    for volunteer in world.volunteers.values():
        volunteer.means, volunteer.pace_s = means(**MIDDLING), 0.2
    world.run(1)
    person = ask_at(0, 100, "x" * 6000)
    for second in range(100):
        if second == 10:
            world.kill(world.committee_of(person)[0])
        if person.request.is_over:
            break
        ask_at(newcomers_at, (50, 100)[second % 2])
        world.run(1)
    assert person.is_answered, person.request.error
