"""When a member of the committee is lost, silent or wrong."""

from collections.abc import Callable
from random import Random

import pytest
from msgspec.structs import replace

from blindpair.protocol.assignment import MAX_COMMITTEES
from blindpair.protocol.committee_messages import SILENCE_S
from blindpair.protocol.dispatch import Cancel, Ended, Outcome, Tokens
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.polls import Reply
from blindpair.protocol.roster import Removal
from tests.support.known_bugs import known_bug
from tests.support.mishaps import record_of
from tests.support.rehearsal import Rehearsal, midway, undisturbed_s
from tests.support.stand_ins import Volunteer


@pytest.mark.parametrize("seat", Seat)
@pytest.mark.parametrize("phase_s", [0, 0.25, 0.5, 0.75, 1, 1.25])
@pytest.mark.parametrize(("is_killed", "limit_s"), [(True, 5), (False, 8)])
def test_a_lost_member_costs_seconds(
    seat: Seat, phase_s: float, is_killed: bool, limit_s: float
) -> None:
    world = Rehearsal()
    person = midway(world)
    world.run(phase_s)
    committee = world.committee_of(person)
    committee[seat].is_awake = False
    if is_killed:
        world.kill(committee[seat])
    else:
        world.run(SILENCE_S)  # and then the host that works beside it says so
        neighbour = committee[seat.side.other if seat.is_host else seat.side]
        world.tell(world.core, neighbour, Ended(person.attempts[0].manifest, Outcome.SILENT, seat))
    world.finish()
    assert person.is_answered
    assert person.took_s <= undisturbed_s() + limit_s
    used = [entry.ticket.members for entry in record_of(world).entries]
    assert used == [attempt.committee.members for attempt in person.attempts[:2]]


def test_a_committee_that_is_cut_off_whole_is_replaced_though_nobody_reports_it() -> None:
    world = Rehearsal()
    person = midway(world)
    for member in world.committee_of(person):
        member.is_awake = False
    world.finish()
    assert person.is_answered
    assert person.took_s <= undisturbed_s() + 13


def suspend(world: Rehearsal, volunteer: Volunteer) -> None:
    removals = {volunteer.key: Removal.SUSPENDED}
    world.directory.add_roster(world.federation.sign(world.listing, removals))


@pytest.mark.parametrize("seat", Seat)
@pytest.mark.parametrize("bar", [Rehearsal.evict, suspend])
@pytest.mark.parametrize("claims_to_be_done", [False, True])
def test_a_cheater_loses_its_work_within_a_batch_just_as_if_it_had_crashed(
    seat: Seat, bar: Callable[[Rehearsal, Volunteer], None], claims_to_be_done: bool
) -> None:
    """So an eviction shows nobody anything, and steers nothing, that a crash would not."""

    def story(lose: Callable[[Rehearsal, Volunteer], None]) -> set[float]:
        world = Rehearsal()
        world.set_pace(0.05)
        person = midway(world)
        member = world.committee_of(person)[seat]
        if claims_to_be_done and lose is bar:
            world.tell(world.core, member, Ended(person.attempts[0].manifest, Outcome.FINISHED))
        if lose is bar:
            bar(world, member)
        world.run(0.25)
        world.run_until(lambda: world.now_s % world.rules.batch_s == 0)
        if lose is not bar:
            lose(world, member)
            world.carry_out(world.core)
        assert not world.core.in_flight
        world.finish()
        assert person.is_answered
        assert member not in world.committee_of(person)
        return {at_s for at_s, send in world.sent if isinstance(send.message, Cancel)}

    assert story(bar) == story(Rehearsal.kill)


def test_a_retry_finds_a_seat_when_newcomers_find_none() -> None:
    world = Rehearsal(seats=1)
    people = [world.ask() for _ in range(20)]
    world.run(4)
    running = [person for person in people if person.is_accepted]
    world.kill(world.committee_of(running[0])[0])
    world.run(1.25)
    assert len(running[0].attempts) == 2
    world.finish()
    assert all(person.is_answered for person in running)


@pytest.mark.parametrize("is_leaving", [False, True])
def test_a_retry_may_use_spare_seats_unless_the_volunteer_is_leaving(is_leaving: bool) -> None:
    world = Rehearsal()
    person = midway(world)
    for volunteer in world.volunteers.values():
        volunteer.seats, volunteer.is_leaving = 0, is_leaving
    world.run(1)
    world.kill(world.committee_of(person)[0])
    world.finish()
    assert person.is_answered != is_leaving


def test_the_gateways_removals_take_a_client_past_any_number_of_broken_committees() -> None:
    """The client's own roster is stale, and it may not fetch one without marking itself."""
    world = Rehearsal(volunteers=40, seats=40)
    people = [world.ask() for _ in range(40)]
    world.run(5)
    gone = world.random.sample(list(world.volunteers.values()), 10)
    for volunteer in gone:
        world.kill(volunteer)
    world.remove(*gone)
    world.finish()
    assert all(person.is_answered for person in people)


@pytest.mark.parametrize("hears_of_it", [True, False])
def test_an_ask_whose_pairs_are_all_gone_goes_on_in_the_next_epoch(hears_of_it: bool) -> None:
    """Or, if its client finds no such roster, it fails in time."""
    world = Rehearsal()
    person = midway(world)
    gone = [world.volunteers[host] for host, _ in world.roster.pairs]
    for volunteer in gone:
        world.kill(volunteer)
    world.run(5)
    federation = world.federation
    federation.machines = [
        each for each in federation.machines if world.volunteers.get(each.key) not in gone
    ]
    world.remove(*gone)
    world.directory.add_roster((newer := federation.roster(2)).signed)
    if hears_of_it:
        world.roster = newer
    world.finish()
    assert person.is_answered == hears_of_it
    assert person.is_punctual(world.rules)
    assert world.ledger.charges == 1


def test_without_the_rosters_word_a_question_goes_round_three_committees() -> None:
    world = Rehearsal(volunteers=40)
    world.set_pace(0.1)
    person = midway(world)
    for _ in range(6):
        world.core.lose(world.committee_of(person)[0].key, world.now_s)
        world.run(6)
    world.finish()
    assert person.is_answered
    assert world.ledger.writes == 7
    assert len({attempt.committee for attempt in person.attempts}) == MAX_COMMITTEES


@pytest.mark.parametrize("outcome", [None, Outcome.SILENT, Outcome.MISBEHAVED])
def test_a_pair_that_has_failed_gets_no_work_for_a_time_that_suits_the_fault(
    outcome: Outcome | None,
) -> None:
    def is_used(after_s: float) -> bool:
        world.run(after_s)
        people = [world.ask(16) for _ in range(18)]
        world.run(6)
        assert all(each.is_accepted for each in people)
        return any(each.attempts[-1].committee.hosts == hosts for each in people)

    world = Rehearsal(seats=20)
    person = midway(world)
    hosts = person.attempts[0].committee.hosts
    if outcome:
        world.core.hear(
            hosts[0], Ended(person.attempts[0].manifest, outcome, Seat.HOST_B), world.now_s
        )
    else:
        world.slow_down(person, 1e9)
    world.run_until(lambda: len(person.attempts) == 2)
    assert not is_used(0)
    assert is_used(60) == (outcome in (None, Outcome.SILENT))
    assert person.is_answered


def test_a_conflict_stops_its_committee_but_two_dealers_cannot_close_the_pair() -> None:
    world = Rehearsal(seats=20)
    person = midway(world)
    first = person.attempts[0]
    disputed = Ended(first.manifest, Outcome.DISPUTED, Seat.HOST_B)
    world.core.hear(first.committee.hosts[0], disputed, world.now_s)
    world.run_until(lambda: len(person.attempts) == 2)
    other = next(key for key in world.roster.dealers if key not in first.committee.members)
    reseated = replace(first.committee, dealers=(first.committee.dealers[0], other))
    for after_s in (0, 66):
        world.run(after_s)
        assert not world.core.health.members(first.committee, world.now_s, world.roster.epoch)
        assert world.core.health.members(reseated, world.now_s, world.roster.epoch)
    assert person.is_answered


def test_a_member_that_calls_every_attempt_disputed_loses_work_with_others_too() -> None:
    """It shows no conflict, so only the gateway's own count can stop it."""
    world = Rehearsal(seats=20)
    drawn = [world.draw_committee() for _ in range(300)]
    liar, health = drawn[0].hosts[0], world.core.health
    its_own = [each for each in drawn if liar in each.members]
    spoilt = set()
    for _ in range(100):
        world.ask(64)
        world.run(1)
        for attempt in list(world.core.in_flight):
            if liar in attempt.committee.members:
                spoilt.add(attempt.committee.members)
                world.core.hear(liar, Ended(attempt.manifest, Outcome.DISPUTED), world.now_s)
        others = [each for each in its_own if each.members not in spoilt]
        assert others
        if not any(health.members(each, world.now_s, world.roster.epoch) for each in others):
            return
    pytest.fail(f"it spoilt the work of {len(spoilt)} committees, and never rested")


def test_a_pair_that_always_stalls_gets_ever_less_work() -> None:
    world = Rehearsal(seats=20)
    staller = world.volunteers[world.roster.pairs[0][0]]
    staller.first_token_s = 1e9
    for _ in range(200):
        world.ask(16)
        world.run(1)
    world.finish()
    assert all(person.is_answered for person in world.people)
    late = [person for person in world.people[100:] if person.took_s > 15]
    assert len(late) < 10  # It hosts a sixth of the first committees.


@pytest.mark.parametrize(("index", "size"), [(999, 6), (0, 6), (None, 5), (None, 0), (None, 6000)])
def test_tokens_out_of_place_end_the_attempt(index: int | None, size: int) -> None:
    world = Rehearsal()
    person = midway(world)
    [work] = world.work[world.core].values()
    host, at = work.committee[0], work.sent if index is None else index
    world.tell(world.core, host, Tokens.signed(host.signer, work.manifest, at, bytes(size)))
    world.finish()
    assert person.is_answered
    assert len(person.attempts) == 2


def test_a_stranger_cannot_end_an_attempt() -> None:
    world = Rehearsal()
    person = midway(world)
    stranger = next(v for v in world.volunteers.values() if v not in world.committee_of(person))
    world.tell(world.core, stranger, Ended(person.attempts[0].manifest, Outcome.DISPUTED))
    world.finish()
    assert len(person.attempts) == 1


def test_attempts_that_stalled_on_removed_machines_do_not_bar_their_own_retries() -> None:
    world = Rehearsal(volunteers=16)
    people = [world.ask() for _ in range(12)]
    world.run_until(lambda: all(person.text for person in people))
    lost = [world.volunteers[key] for pair in world.roster.pairs[2:] for key in pair]
    for volunteer in lost:
        volunteer.is_awake = False  # Its link stays up, and no neighbour reports it.
    world.remove(*lost)
    world.finish()
    assert all(person.is_answered for person in people)


@pytest.mark.parametrize("lie", ["garbles", "alters_a_token"])
@pytest.mark.parametrize("seed", range(6))
def test_under_random_faults_all_that_is_accepted_ends_in_time_and_is_charged_once(
    seed: int, lie: str
) -> None:
    """The schedule differs from run to run, and now and then leaves no honest pair to answer."""
    world, dice = Rehearsal(volunteers=16, gateways=3), Random(seed)
    _ask_under_faults(world, list(world.volunteers.values()), lie, dice, drops=dice)


@pytest.mark.parametrize("lie", ["garbles", "alters_a_token"])
@pytest.mark.parametrize("seed", range(6))
@pytest.mark.usefixtures("adopted_or_retried")
def test_under_repeatable_faults_most_are_answered(seed: int, lie: str) -> None:
    """Here the seed alone decides which pairs break, and when. Keys and lost replies do not."""
    world = Rehearsal(volunteers=16, gateways=3)
    by_pair = [world.volunteers[key] for pair in world.roster.pairs for key in pair]
    _ask_under_faults(world, by_pair, lie, Random(seed), drops=Random(seed))
    assert sum(person.is_answered for person in world.people) > 12


def _ask_under_faults(
    world: Rehearsal, volunteers: list[Volunteer], lie: str, dice: Random, drops: Random
) -> None:
    """Checks what is promised however few volunteers are left."""
    for second in range(25):
        person = world.ask(dice.randint(1, 200))
        person.alter_reply = lambda reply: reply if drops.random() > 0.2 else Reply()
        victim = dice.choice(volunteers)
        victim.is_awake = dice.random() > 0.3
        setattr(victim, lie, dice.random() < 0.1)
        world.ledger.is_up = dice.random() > 0.1
        if second == 12:
            world.down.add(dice.choice(list(world.cores.values())))
        world.run(1)
    world.ledger.is_up = True
    # As the registries would. Without their word a client never gets past three committees.
    world.remove(*(each for each in volunteers if not each.is_awake))
    world.finish()
    records = {token.digest: record for token, record in world.ledger.records.items()}
    for person in world.people:
        record = records.get(person.credit.token.id)
        assert person.is_punctual(world.rules)
        assert not (record and person.is_refused)
        if person.is_accepted:
            assert person.is_answered or person.is_paused
            assert record


@known_bug("N-pace-4", "did not finish within")
def test_a_volunteer_that_only_the_gateway_has_lost_strands_no_question_in_a_small_network() -> (
    None
):
    """The roster keeps it, so the question gets no fourth committee."""
    for number in range(20):
        world = Rehearsal(volunteers=6)
        world.random.seed(number)
        world.set_pace(0.1)
        person = midway(world)
        world.kill(world.committee_of(person)[2])
        world.finish()
        assert person.is_answered, person.request.error
