"""Bad volunteers, or a gateway that alters output, cost an asker time and never its credit."""

from collections.abc import Callable
from itertools import pairwise
from unittest import mock

import pytest
from msgspec.structs import replace

from blindpair.client.shortlist import FAILED_REST_S, Choice
from blindpair.gateway.attempt import Ending
from blindpair.gateway.core import Core
from blindpair.gateway.messages import Report
from blindpair.protocol import tickets
from blindpair.protocol.dispatch import (
    AdvertisedCapacity,
    Ended,
    FromVolunteer,
    Outcome,
    TagMismatch,
    Tokens,
)
from blindpair.protocol.envelopes import SEALED_TOKEN_BYTES, Seat
from blindpair.protocol.polls import Poll, Reply
from blindpair_lab.cheating.cheaters import flipped
from tests.support.mishaps import (
    go_on_until,
    persist,
    restart,
    sign_junk_and_quit,
    wrong_tags,
)
from tests.support.rehearsal import STEP_S, Person, Rehearsal
from tests.support.stand_ins import Volunteer, Work

Trick = Callable[[Rehearsal, Volunteer], None]  # played at every step


def junk_and(outcome: Outcome) -> Trick:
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
    world = Rehearsal(volunteers=24)
    person = meet(world, 16, trick, away_s=999)
    assert person.is_paused
    for each in world.volunteers.values():
        each.is_leaving = False
    persist(world, person)
    assert person.is_answered, person.request.error
    assert world.ledger.charges == 1


def go_to_an_honest_committee(world: Rehearsal, person: Person, liar: Volunteer) -> None:
    honest = next(it for it in iter(world.draw_committee, None) if liar.key not in it.members)
    choice = Choice(1, honest, world.roster, world.now_s, world.roster.epoch)
    with mock.patch.object(person.request._shortlist, "choose", return_value=choice):
        persist(world, person)
    assert person.is_answered, person.request.error
    assert world.ledger.charges == 1


@pytest.fixture
def _claims_without_proof(monkeypatch: pytest.MonkeyPatch) -> None:
    """With the opening of its tags, a liar would rest after its first lie."""
    signed = TagMismatch.signed
    monkeypatch.setattr(TagMismatch, "signed", lambda *claim: signed(*claim[:-1]))


@pytest.mark.usefixtures("_claims_without_proof")
@pytest.mark.parametrize("gateways", [1, 2])
def test_a_token_outlasts_a_liar_in_its_only_committee(gateways: int) -> None:
    """Its client returns there without a rest, and so uses every ticket that opens."""
    world = Rehearsal(volunteers=24, gateways=gateways)
    committee = world.draw_committee()
    wrong_tags(world, liar := world.volunteers[committee.hosts[0]])
    person = world.ask(16, committee=committee)
    world.run(12)
    if gateways > 1:
        world.down.add(world.core_of(person))
    world.finish()
    assert world.ledger.writes == tickets.open_by(world.rules.deadline_s)
    go_to_an_honest_committee(world, person, liar)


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


@pytest.mark.parametrize("left_s", [23, 20, 8, 4])
@pytest.mark.parametrize("tokens", [16, 50, 300])
def test_a_liar_cannot_use_the_token_up_by_waiting_for_the_hurry(
    tokens: int, left_s: float
) -> None:
    world = Rehearsal(volunteers=24)
    committee = world.draw_committee()
    wrong_tags(world, liar := world.volunteers[committee.hosts[0]])
    person = world.ask(tokens, committee=committee)
    hold_back(world, liar, left_s)
    world.finish()
    assert not person.text
    go_to_an_honest_committee(world, person, liar)


@pytest.mark.usefixtures("_claims_without_proof")
def test_a_claim_against_a_host_costs_nobody_else_that_host() -> None:
    world = Rehearsal(volunteers=24)
    committee = meet(world, 16, "wrong tags", away_s=5).attempts[0].committee
    world.volunteers[committee.hosts[0]].alter = lambda tokens: tokens
    other = world.ask(16, committee=committee)
    world.finish()
    assert other.is_answered


def test_a_short_answer_outlasts_two_hosts_that_each_give_a_wrong_tag() -> None:
    world = Rehearsal(volunteers=24)
    person = world.ask(16)
    for count in (1, 2):
        world.run_until(lambda count=count: len(person.attempts) == count)  # type: ignore[misc]
        wrong_tags(world, world.committee_of(person)[0])
    world.finish()
    assert person.is_answered, person.request.error


@pytest.mark.parametrize("lies", [1, 3, 4, 6])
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
    [record] = world.ledger.records.values()
    assert len(spoilt) == lies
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
    assert world.ledger.writes == 3, "it did not wait for the fault to pass"
    if then == "a restart":
        restart(world)
    elif then == "another gateway":
        world.down.add(world.core_of(person))
    elif then == "a second try":
        person.request.stop("it was interrupted")
        world.ask_again(person)
    world.finish()
    assert person.is_answered, person.request.error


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
    alter_output(person := world.ask(16), lies=8)
    world.finish()
    ran = list(world.core.attempts.values())
    assert len(ran) > 3
    for committee in {each.committee for each in ran}:
        starts_s = [each.started_at_s for each in ran if each.committee == committee]
        assert all(later - earlier > FAILED_REST_S for earlier, later in pairwise(starts_s))
    persist(world, person)
    assert person.is_answered, person.request.error


@pytest.mark.parametrize("hosts", [1, 2, 3, 4, 6])
@pytest.mark.parametrize("tokens", [16, 300])
@pytest.mark.parametrize("lie", ["junk", "wrong tags"])
def test_a_token_outlasts_more_liars_than_a_question_has_committees(
    hosts: int, tokens: int, lie: str
) -> None:
    world = Rehearsal(volunteers=40)
    person = world.ask(tokens)
    for count in range(1, hosts + 1):
        go_on_until(world, person, lambda: world.ledger.writes == count)  # noqa: B023
        if lie == "junk":
            sign_junk_and_quit(world, person.attempts[-1].manifest)
        else:
            wrong_tags(world, world.committee_of(person)[0])
    persist(world, person)
    assert person.is_answered, person.request.error
    assert world.ledger.charges == 1


@pytest.mark.parametrize("loss", ["a host", "the gateway", "the gateway, unseen"])
@pytest.mark.usefixtures("adopted_or_retried")
def test_an_answer_outlives_a_host_that_signs_junk_and_then_an_ordinary_loss(loss: str) -> None:
    world = Rehearsal(volunteers=24)
    world.set_pace(0.05)
    person = world.ask()
    world.run_until(lambda: world.work[world.core])
    sign_junk_and_quit(world, person.attempts[0].manifest)
    world.run_until(lambda: len(person.text) > 50)
    if loss == "a host":
        world.kill(world.committee_of(person)[0])
    else:
        person.is_cut_off = loss.endswith("unseen")
        world.run(15 * person.is_cut_off)
        restart(world)
        person.is_cut_off = False
    world.finish()
    assert person.is_answered


def after_junk(world: Rehearsal) -> Person:
    """Its second attempt has just begun."""
    person = world.ask()
    world.run_until(lambda: world.work[world.core])
    sign_junk_and_quit(world, person.attempts[0].manifest)
    world.run_until(lambda: world.work[world.core])
    return person


def all_reports(work: Work) -> list[tuple[Volunteer, FromVolunteer]]:
    """Of each host in turn, at a pace of 0.01 s."""
    reports = list[tuple[Volunteer, FromVolunteer]]()
    while not work.is_done:
        reports += work.run(0.32)
    return reports


def test_a_frozen_worker_rests_no_pair() -> None:
    """It has host B of every pair, so all four look as if host A had signed junk."""
    world = Rehearsal(volunteers=8, seats=8)
    world.set_pace(0.05)
    people = [world.ask(200) for _ in range(12)]
    world.run_until(lambda: all(each.text for each in people))
    hosts = {manifest: work.committee[1].key for manifest, work in world.work[world.core].items()}
    unheard, tell = set(hosts.values()), world.tell
    assert len(unheard) == 4

    def lose_reports(core: Core, volunteer: Volunteer, message: FromVolunteer) -> None:
        if not (isinstance(message, Tokens) and hosts.get(message.manifest) == volunteer.key):
            tell(core, volunteer, message)

    world.tell = lose_reports  # type: ignore[method-assign]
    world.run(5)
    for key in sorted(unheard):
        world.core.lose(key, world.now_s)
    world.finish()
    assert [each.request.error for each in people if not each.is_answered] == []


@pytest.mark.parametrize("has_met_junk", [False, True])
def test_an_honest_pair_is_not_rested_for_reports_that_miss_one_batch(has_met_junk: bool) -> None:
    """Host B's link is held up."""
    world = Rehearsal(volunteers=40)
    world.set_pace(0.01)
    _ = after_junk(world) if has_met_junk else world.ask()
    world.run_until(lambda: world.work[world.core])
    _, work = world.work[world.core].popitem()
    [attempt], reports = world.core.in_flight, all_reports(work)
    for of_one_host in (reports[::2], reports[1::2]):
        for host, tokens in of_one_host:
            world.tell(world.core, host, tokens)
        world.run(2)
    assert attempt.ending is Ending.FINISHED
    members = world.core.health.members(attempt.committee, world.now_s, attempt.epoch)
    assert members, "the honest pair is rested"


def test_an_answer_outlives_two_hosts_that_each_sign_a_whole_answer_of_junk() -> None:
    """To a gateway, each is an honest host whose partner passes the output to the client."""
    world = Rehearsal(volunteers=24)
    person = world.ask()
    for _ in range(2):
        world.run_until(lambda: world.work[world.core])
        sign_junk_and_quit(world, person.attempts[-1].manifest)
    world.finish()
    assert person.is_answered, person.request.error


@pytest.mark.parametrize("restarts", [False, True])
def test_a_token_outlasts_one_bad_host_whatever_its_gateway_remembers(restarts: bool) -> None:
    """The question's other two committees are away for a minute."""
    world = Rehearsal(volunteers=24)
    person = world.ask(16)
    world.run_until(lambda: person.attempts)
    committee = world.committee_of(person)
    others = [each for each in world.volunteers.values() if each not in committee]
    wrong_tags(world, committee[0])
    for each in others:
        each.is_leaving = True
    world.run(20)
    if restarts:
        restart(world)
    world.run(40)
    for each in others:
        each.is_leaving = False
    world.finish()
    assert person.is_answered, person.request.error
