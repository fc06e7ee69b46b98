"""Open bugs by which an ask fails, or is refused. docs/KNOWN-ISSUES.md has each."""

from blindpair.client.shortlist import Shortlist
from blindpair.protocol import tickets
from blindpair.protocol.assignment import MAX_COMMITTEES
from blindpair_lab.simulation import runs
from blindpair_lab.trial.violations import Kind
from tests.gateway.test_partial_cuts import cut_off
from tests.support.known_bugs import known_bug
from tests.support.mishaps import restart
from tests.support.rehearsal import Rehearsal, issuer_key, midway
from tests.support.tokens import mint


@known_bug("N-check-11", "did not finish within")
def test_a_long_answer_outlives_two_outages_that_its_deadline_would_hold():
    """The answer takes 53 s, and no gateway serves for 32 s of its 90."""
    world = Rehearsal()
    world.set_pace(0.175)
    person = world.ask()
    for had, down_s in ((120, 10), (160, 22)):
        world.run_until(lambda had=had: len(person.text) > had)
        world.down.add(world.core)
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
    hosts = {ahead.choose(at, set(), 0).committee.hosts[0] for at in range(MAX_COMMITTEES)}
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


@known_bug("U-record-4", r"ticket 7 has not opened")
def test_every_ticket_opens_in_time_though_a_clock_was_fast_at_the_charge():
    credit, now_s, record = mint(issuer_key()), 10**9, None
    members = (b"a" * 32, b"b" * 32, b"c" * 32, b"d" * 32)
    for number, after_s in enumerate(tickets.OPENS_AFTER_S):
        ticket = tickets.Ticket.signed(credit.holder, number, 300, members)
        entry = tickets.Entry(ticket, bytes(tickets.NONCE_BYTES))
        use = tickets.Use(credit.token, credit.holder.public, entry)
        record = tickets.enter(record, use, now_s + (after_s if number else 7200))
        assert isinstance(record, tickets.Record), f"ticket {number} has not opened"


@known_bug("K-35", "needless failure: .* had a way for", is_race=True)
def test_no_ask_of_this_seed_fails_that_had_a_way_to_finish():
    """A seed repeats exactly, but any change to the nodes may reshuffle it. So it may pass."""
    [result] = runs.simulate([920906], workers=1)
    assert not result.has(Kind.NEEDLESS_FAILURE), result.violations
