"""One bad machine cannot use up a credit token, even while its other committees are away."""

from collections.abc import Callable
from unittest import mock

import pytest
from msgspec.structs import replace

from blindpair.client.request import State
from blindpair.client.shortlist import Choice
from blindpair.gateway import core as core_module
from blindpair.gateway import disputes, setbacks
from blindpair.gateway.messages import Report
from blindpair.protocol.dispatch import AdvertisedCapacity, Ended, Outcome, Tokens
from blindpair.protocol.envelopes import SEALED_TOKEN_BYTES, Seat
from blindpair.protocol.polls import Poll, Reply
from blindpair_lab.cheating.cheaters import flipped
from tests.support.known_bugs import known_bug
from tests.support.rehearsal import STEP_S, Person, Rehearsal
from tests.support.stand_ins import Volunteer

Trick = Callable[[Rehearsal, Volunteer], None]  # played at every step


def wrong_tags(_: Rehearsal, host: Volunteer) -> None:
    host.alter = lambda it: Tokens.signed(host.signer, it.manifest, it.index, flipped(it.sealed, 1))


def junk_and(outcome: Outcome) -> Trick:
    """Too little junk to open the pair's circuit."""

    def trick(world: Rehearsal, host: Volunteer) -> None:
        for manifest, work in list(world.work[world.core].items()):
            if host in work.committee[:2]:
                del world.work[world.core][manifest]
                junk = bytes(SEALED_TOKEN_BYTES * min(64, world.core.attempts[manifest].length))
                world.tell(world.core, host, Tokens.signed(host.signer, manifest, 0, junk))
                world.tell(world.core, host, Ended(manifest, outcome))

    return trick


def drops_its_link(world: Rehearsal, member: Volunteer) -> None:
    for manifest, work in list(world.work[world.core].items()):
        if member in work.committee:
            del world.work[world.core][manifest]
            world.core.lose(member.key, world.now_s)


def excuse(outcome: Outcome) -> Trick:
    return lambda _, member: setattr(member, "excuse", outcome)


TRICKS = {
    "wrong tags": (Seat.HOST_A, wrong_tags),
    "junk, and says full": (Seat.HOST_A, junk_and(Outcome.FULL)),
    "junk, and blames the client": (Seat.HOST_A, junk_and(Outcome.BAD_ENVELOPE)),
    "blames the client": (Seat.DEALER_A, excuse(Outcome.BAD_ENVELOPE)),
    "blames another": (Seat.DEALER_A, excuse(Outcome.ABANDONED)),
    "says full": (Seat.DEALER_A, excuse(Outcome.FULL)),
    "drops its link": (Seat.DEALER_A, drops_its_link),
}


def meet(world: Rehearsal, tokens: int, trick: str, away_s: float) -> Person:
    """Its first committee has the bad machine, and for `away_s` no other takes work."""
    person = world.ask(tokens)
    world.run_until(lambda: person.attempts)
    seat, play = TRICKS[trick]
    committee, back_at_s = world.committee_of(person), world.now_s + away_s
    while not person.request.is_over:
        for each in world.volunteers.values():
            each.is_leaving = each not in committee and world.now_s < back_at_s
        play(world, committee[seat])
        world.tell(world.core, committee[seat], committee[seat].advertise())
        world.run(STEP_S)
    return person


@pytest.mark.parametrize("trick", TRICKS)
@pytest.mark.parametrize("tokens", [16, 50, 300])
def test_an_answer_outlasts_one_bad_machine(trick: str, tokens: int) -> None:
    person = meet(Rehearsal(volunteers=24), tokens, trick, away_s=70)
    assert person.is_answered, person.request.error


@pytest.mark.parametrize("trick", TRICKS)
def test_a_token_outlasts_a_try_that_finds_no_other_committee(trick: str) -> None:
    assert meet(Rehearsal(volunteers=24), 16, trick, away_s=999).request.state is State.FAILED


@pytest.mark.parametrize("gateways", [1, 2])
def test_a_token_with_one_committee_returns_to_a_liar_only_once(gateways: int) -> None:
    """With two gateways the first is lost, so that only the ledger knows of the wrong tag."""
    world = Rehearsal(volunteers=24, gateways=gateways)
    committee = world.draw_committee()
    wrong_tags(world, world.volunteers[committee.hosts[0]])
    person = world.ask(16, committee=committee)
    world.run(12)
    [record] = world.ledger.meters.values()
    assert len(record.entries) == 1
    if gateways > 1:
        world.down.add(world.core_of(person))
    world.finish()
    [record] = world.ledger.meters.values()
    assert len(record.entries) == 2
    assert person.request.state is State.FAILED


def hold_back(world: Rehearsal, host: Volunteer, left_s: float) -> None:
    """Its next attempt's output arrives all at once, so long before the deadline."""
    held, hear = list[Report](), world.core.hear

    def hold(volunteer: bytes, report: Report, now_s: float) -> None:
        if volunteer == host.key and not isinstance(report, AdvertisedCapacity):
            held.append(report)
        else:
            hear(volunteer, report, now_s)

    with mock.patch.object(world.core, "hear", hold):
        world.run_until(lambda: held)
        [attempt] = world.core.in_flight
        world.run(attempt.deadline_s - left_s - world.now_s)
    for report in held:
        hear(host.key, report, world.now_s)


@pytest.mark.parametrize("left_s", [8, 6, 4])
@pytest.mark.parametrize("tokens", [16, 50, 300])
def test_a_forgiven_liar_cannot_use_the_token_up_by_waiting_for_the_hurry(
    tokens: int, left_s: float
) -> None:
    """It holds its second wrong tags back until replies grow to meet the deadline."""
    world = Rehearsal(volunteers=24)
    committee = world.draw_committee()
    wrong_tags(world, liar := world.volunteers[committee.hosts[0]])
    person = world.ask(tokens, committee=committee)
    world.run(12)
    hold_back(world, liar, left_s)
    world.finish()
    world.run(3)
    [record] = world.ledger.meters.values()
    assert record.entries[1].sent
    assert not person.text
    assert record.longest_retry >= tokens


@pytest.mark.parametrize("left_s", [23, 22, 21, 20])
@pytest.mark.parametrize("tokens", [16, 50])
def test_nor_by_lying_so_late_that_the_token_returns_to_it_at_the_last_moment(
    tokens: int, left_s: float
) -> None:
    world = Rehearsal(volunteers=24)
    world.set_pace(0.005)
    committee = world.draw_committee()
    wrong_tags(world, liar := world.volunteers[committee.hosts[0]])
    person = world.ask(tokens, committee=committee)
    hold_back(world, liar, left_s)
    world.finish()
    [record] = world.ledger.meters.values()
    assert len(record.entries) == 2
    others = (world.draw_committee() for _ in range(100))
    honest = next(each for each in others if liar.key not in each.members)
    choice = Choice(1, honest, world.roster, world.now_s)
    with mock.patch.object(person.request._shortlist, "choose", return_value=choice):
        person.request.resume(person.request.credit, world.now_s)
        world.finish()
    assert person.is_answered, person.request.error


def test_a_claim_against_a_host_costs_nobody_else_that_host() -> None:
    world = Rehearsal(volunteers=24)
    committee = meet(world, 16, "wrong tags", away_s=5).attempts[0].committee
    world.volunteers[committee.hosts[0]].alter = lambda tokens: tokens
    other = world.ask(16, committee=committee)
    world.finish()
    assert other.is_answered


def test_setbacks_are_forgotten_with_the_attempts() -> None:
    world = Rehearsal(volunteers=24)
    meet(world, 16, "wrong tags", away_s=5)
    assert world.core._setbacks._points
    world.run(world.rules.deadline_s + core_module.KEPT_AFTER_DEADLINE_S + 1)
    assert not world.core._setbacks._points


def test_a_short_answer_outlasts_two_hosts_that_each_give_a_wrong_tag() -> None:
    world = Rehearsal(volunteers=24)
    person = world.ask(16)
    for count in (1, 2):
        world.run_until(lambda count=count: len(person.attempts) == count)  # type: ignore[misc]
        wrong_tags(world, world.committee_of(person)[0])
    world.finish()
    assert person.is_answered, person.request.error


@pytest.mark.parametrize(
    "lies", [1, 3, pytest.param(4, marks=known_bug("N-check-15", "the token was used up"))]
)
def test_an_answer_outlasts_a_gateway_that_alters_output_for_a_while(lies: int) -> None:
    """It spoils one tag in each of the first attempts. Every volunteer is honest."""
    world = Rehearsal(volunteers=24)
    spoilt, honest = set[bytes](), world.core.poll

    def poll(holder: bytes, opened: Poll, now_s: float) -> Reply:
        reply = honest(holder, opened, now_s)
        stream = reply.stream
        if not stream or not stream.count or len(spoilt | {stream.manifest}) > lies:
            return reply
        spoilt.add(stream.manifest)
        first, second = stream.sealed
        return replace(reply, stream=replace(stream, sealed=(flipped(first, 1), second)))

    with mock.patch.object(world.core, "poll", poll):
        person = world.ask(100)
        world.finish()
    [record] = world.ledger.meters.values()
    assert len(spoilt) == lies
    assert person.is_answered or record.longest_retry >= 100, "the token was used up"
    assert person.is_answered, f"no committee was left after {len(record.entries)} attempts"


def alter_output(person: Person, lies: int) -> None:
    """In each of its first attempts, on the way from whichever gateway it polls."""
    spoilt = set[bytes]()

    def alter(reply: Reply) -> Reply:
        stream = reply.stream
        if not stream or not stream.count or len(spoilt | {stream.manifest}) > lies:
            return reply
        spoilt.add(stream.manifest)
        first, second = stream.sealed
        return replace(reply, stream=replace(stream, sealed=(first, flipped(second, 1))))

    person.alter_reply = alter


@pytest.mark.parametrize("then", ["nothing", "a restart", "another gateway", "a second try"])
@pytest.mark.parametrize("tokens", [16, 100])
def test_altered_output_is_not_held_against_the_hosts(tokens: int, then: str) -> None:
    world = Rehearsal(volunteers=24, gateways=2 if then == "another gateway" else 1)
    alter_output(person := world.ask(tokens), lies=3)
    world.run(16)
    [record] = world.ledger.meters.values()
    assert len(record.entries) == 3, "it did not wait for the fault to pass"
    if then == "a restart":
        world.cores[world.gateways[0].key] = world.new_core()
    elif then == "another gateway":
        world.down.add(world.core_of(person))
    elif then == "a second try":
        person.request.stop("it was interrupted")
        person.request.resume(person.request.credit, world.now_s)
    world.finish()
    assert person.is_answered, person.request.error


@pytest.mark.parametrize("lies", [2, 3])
def test_half_of_a_second_opinion_outlasts_altered_output(lies: int) -> None:
    world = Rehearsal(volunteers=40)
    one, other = world.ask(100), world.ask(100)
    one.request.other, other.request.other = other.request, one.request
    other.request._shortlist = one.request._shortlist
    alter_output(other, lies)
    world.finish()
    assert one.is_answered
    assert other.is_answered, other.request.error


def test_a_committee_that_takes_no_work_does_not_keep_a_token_from_the_altered_ones() -> None:
    world = Rehearsal(volunteers=40)
    alter_output(person := world.ask(50), lies=2)
    world.run_until(lambda: len(person.attempts) == 2)
    met = {key for each in person.attempts for key in each.committee.members}
    for key, volunteer in world.volunteers.items():
        volunteer.is_leaving = key not in met
        world.tell(world.core, volunteer, volunteer.advertise())
    world.finish()
    assert person.is_answered, person.request.error


def test_a_token_waits_anew_after_each_alteration() -> None:
    world = Rehearsal(volunteers=24)
    person = world.ask(16, committee=world.draw_committee())
    alter_output(person, lies=8)
    world.run(35)
    assert len(person.attempts) == 2


def test_altered_output_does_not_send_a_token_back_to_a_host_that_lied() -> None:
    world = Rehearsal(volunteers=24)
    alter_output(person := world.ask(16), lies=2)
    world.run_until(lambda: len(person.attempts) == 3)
    wrong_tags(world, world.committee_of(person)[0])
    world.run(10)
    liars = Choice(2, person.attempts[-1].committee, world.roster, world.now_s)
    with mock.patch.object(person.request._shortlist, "choose", return_value=liars):
        world.run(30)
    assert len(person.attempts) == 3
    world.finish()
    assert person.is_answered, person.request.error


@pytest.mark.parametrize("seat", [Seat.HOST_A, Seat.HOST_B])
def test_a_wrong_tag_that_either_host_signed_late_in_the_answer_is_recorded(seat: Seat) -> None:
    world = Rehearsal(volunteers=24)
    committee = world.draw_committee()
    person = world.ask(100, committee=committee)
    world.run_until(lambda: person.text)
    wrong_tags(world, world.volunteers[committee.members[seat]])
    world.run(12)
    [record] = world.ledger.meters.values()
    [entry] = record.entries
    assert entry.setback
    assert entry.setback.points == setbacks.WRONG_TAG


@known_bug("N-check-15", "did not finish within")
def test_an_answer_outlasts_a_gateway_that_also_blames_the_hosts() -> None:
    world = Rehearsal(volunteers=24)
    alter_output(person := world.ask(100), lies=3)
    with mock.patch.object(disputes, "names_what_was_signed", return_value=True):
        world.finish()
    assert person.is_answered, person.request.error
