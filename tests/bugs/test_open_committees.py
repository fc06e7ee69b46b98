"""Open bugs in who gets a question, and who is kept from work. docs/KNOWN-ISSUES.md has each."""

from msgspec.structs import replace

from blindpair.client.shortlist import Shortlist
from blindpair.model import tokenizer
from blindpair.mpc import seeds
from blindpair.protocol.assignment import MAX_COMMITTEES
from blindpair.protocol.dispatch import Run
from blindpair.protocol.envelopes import Seat, open_as_dealer, open_as_host
from blindpair.protocol.notices import Accusation, Ground, complain
from blindpair_lab.cheating.cheaters import flipped
from tests.gateway.test_detections import out
from tests.gateway.test_what_a_job_needs import SMALL, means
from tests.support.known_bugs import known_bug
from tests.support.rehearsal import Rehearsal, midway


@known_bug("K-13", "the two have read the prompt")
def test_a_host_and_a_dealer_together_cannot_read_a_question():
    world, prompt = Rehearsal(), "May my landlord change the locks?"
    person = world.ask(16, prompt=prompt)
    world.finish()
    members = world.committee_of(person)
    runs = [it.message for _, it in world.sent if isinstance(it.message, Run)]
    views = {it.part.seat: (it.part, members[it.part.seat].sealing_secret) for it in runs}
    masked = open_as_host(*views[Seat.HOST_A]).masked_input
    master = open_as_dealer(*views[Seat.DEALER_A])
    read, _ = seeds.unmask_input(masked, master, runs[0].part.manifest.terms.job)
    assert read != tokenizer.encode(prompt, 16), "the two have read the prompt"


@known_bug("K-15", "one question was offered")
def test_members_that_leave_the_roster_buy_a_question_no_more_committees():
    world, offered = Rehearsal(volunteers=40), set()
    shortlist = Shortlist(world.roster, bytes(32))
    for place in range(2 * MAX_COMMITTEES):
        if choice := shortlist.choose(place, world.now_s):
            offered.add(choice.committee)
            world.remove(world.volunteers[choice.committee.members[Seat.DEALER_A]])
            shortlist.follow(world.directory.newest)
    assert len(offered) <= MAX_COMMITTEES, f"one question was offered {len(offered)} committees"


@known_bug("K-20", "an honest host rests")
def test_a_complaint_without_proof_keeps_no_honest_host_from_work():
    world = Rehearsal(volunteers=40)
    liar, honest = world.roster.pairs[0]
    claim = Accusation(world.roster.epoch, liar, honest, Ground.BREACH)
    world.directory.add_notice(complain(world.volunteers[liar].signer, claim), world.now_s)
    assert honest not in out(world), "an honest host rests"


@known_bug("T-answers-15", "cheaters stay in service")
def test_every_host_that_is_caught_altering_its_output_is_put_out():
    world, cheaters = Rehearsal(volunteers=40), set()
    listing = replace(world.federation.listing(2), group_cap=4)
    world.directory.add_roster(world.federation.sign(listing))
    world.roster = world.directory.newest
    for _ in range(2):
        host = world.committee_of(person := midway(world))[Seat.HOST_A]
        host.alter = lambda it: replace(it, sealed=flipped(it.sealed, 1))
        cheaters.add(host.key)
        world.finish()
        assert len(person.attempts) > 1
    assert out(world)
    assert cheaters <= out(world), "cheaters stay in service"


@known_bug("T-record-6", "both forgers stay in service")
def test_forgers_that_a_persons_device_catches_are_put_out():
    world = Rehearsal(volunteers=40)
    person = world.ask(16)
    world.run_until(lambda: person.attempts)
    forgers = world.committee_of(person)[:2]
    for each in forgers:
        each.colludes = True
    world.finish()
    assert person.is_answered
    assert len(person.attempts) > 1
    world.run(30)
    is_acted_on = world.prosecutions or out(world) & {each.key for each in forgers}
    assert is_acted_on, "both forgers stay in service"


def long_question_with_small_hosts(world, places):
    person = world.ask(50, prompt="x" * 1500)
    person.is_present = False
    [own] = (it for it in vars(person.request).values() if isinstance(it, Shortlist))
    ahead = Shortlist(world.roster, own.secret)
    small = {ahead.choose(at, 0).committee.hosts[0] for at in places}
    for key, volunteer in world.volunteers.items():
        volunteer.means = means(**SMALL) if key in small else means()
    world.run(1)
    person.is_present = True
    return person


@known_bug("K-38", "refused beside able hosts")
def test_small_hosts_take_none_of_a_long_questions_places():
    world = Rehearsal(volunteers=40)
    person = long_question_with_small_hosts(world, range(MAX_COMMITTEES))
    world.finish()
    assert person.is_answered, f"refused beside able hosts: {person.request.error}"


@known_bug("U-tally-4", "stranded beside able hosts")
def test_a_paid_long_question_outlives_a_host_though_some_others_are_small():
    world = Rehearsal(volunteers=40)
    person = long_question_with_small_hosts(world, range(1, MAX_COMMITTEES))
    world.run_until(lambda: person.request.book.is_charged)
    world.kill(world.committee_of(person)[0])
    world.finish()
    assert person.is_answered, f"stranded beside able hosts: {person.request.error}"
