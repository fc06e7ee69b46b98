"""A gateway's and a client's side of an adoption. `volunteer/test_custody.py` has the members'."""

import os
from collections.abc import Callable
from typing import Any

import pytest
from msgspec.structs import replace

from blindpair.gateway.adoptions import CLAIMS_PER_TOKEN
from blindpair.gateway.attempt import Ending
from blindpair.gateway.core import Core
from blindpair.protocol.dispatch import Adopt, Adopted, Cancel, Dispute, Ended, Outcome
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.polls import Poll, SignedPoll
from tests.support.mishaps import restart, wrong_tags
from tests.support.rehearsal import Person, Rehearsal, issuer_key, midway
from tests.support.tokens import mint

PHASES_S = [0, 0.25, 0.5, 0.75, 1, 1.25]


def slow_world(gateways: int = 2, **sizes: int) -> Rehearsal:
    world = Rehearsal(gateways=gateways, **sizes)
    world.set_pace(0.08)
    return world


def sent(world: Rehearsal, kind: type) -> list[float]:
    return [at_s for at_s, send in world.sent if isinstance(send.message, kind)]


def kill(world: Rehearsal, person: Person) -> None:
    world.down.add(world.core_of(person))


def lose_relays(world: Rehearsal, person: Person) -> None:
    world.unreachable.add(world.core_of(person))


def lose_ledger(world: Rehearsal, person: Person) -> None:
    world.without_ledger.add(world.core_of(person))


def stop(world: Rehearsal, person: Person) -> None:
    world.core_of(person).is_draining = True


def claimed(world: Rehearsal, person: Person) -> Core:
    """Its gateway has died, and the next has its claim."""
    kill(world, person)
    world.run_until(lambda: len(world.core_of(person).adoptions))
    return world.core_of(person)


def adopted(world: Rehearsal, person: Person) -> Core:
    core = claimed(world, person)
    world.run_until(lambda: core.in_flight)
    return core


def last_claim(person: Person) -> Any:
    polls = (poll.open(gateway) for gateway, poll in reversed(person.said))
    return next(poll for poll in polls if poll.claim)


@pytest.mark.parametrize(
    ("mishap", "phase_s"),
    [
        *((kill, phase_s) for phase_s in PHASES_S[::2]),
        *zip((lose_relays, lose_ledger, stop, lambda it, _: restart(it)), PHASES_S, strict=False),
    ],
)
def test_a_lost_gateway_restarts_no_answer_and_delays_none(
    mishap: Callable[[Rehearsal, Person], None], phase_s: float
) -> None:
    def story(is_struck: bool) -> list[float]:
        world = slow_world(seats=8)
        people = [midway(world), *(world.ask() for _ in range(4))]
        world.run(6 + phase_s)
        if is_struck:
            mishap(world, people[0])
        world.count_up()
        assert all(each.is_answered and len(each.attempts) == 1 for each in people)
        assert world.ledger.writes == len(people)
        assert world.ledger.pay.total() == 4 * 300 * len(people)
        assert sum(it.totals.adoptions for it in world.cores.values()) == is_struck * len(people)
        assert not any(core.health._circuits for core in world.cores.values())
        assert not sent(world, Cancel)
        assert all(at_s % world.rules.batch_s == 0 for at_s in sent(world, Adopt))
        return [each.took_s for each in people]

    assert story(True) == pytest.approx(story(False), abs=1)  # a poll


@pytest.mark.parametrize("phase_s", PHASES_S)
@pytest.mark.parametrize("mishap", [kill, lambda world, _: restart(world)])
def test_an_attempt_is_adopted_though_its_client_never_heard_that_it_began(
    phase_s: float, mishap: Callable[[Rehearsal, Person], None]
) -> None:
    world = slow_world()
    world.run(phase_s)
    person = world.ask()
    world.run_until(lambda: person.attempts)
    person.alter_reply = lambda reply: replace(reply, stream=None)
    world.run_until(lambda: world.ledger.writes)
    mishap(world, person)
    person.alter_reply = lambda reply: reply
    world.finish()
    assert person.is_answered
    assert person.request.book.is_charged
    assert world.ledger.writes == 1


def test_adoption_needs_no_ledger() -> None:
    world = slow_world(1)
    person = midway(world)
    world.ledger.is_up = False
    restart(world)
    world.finish()
    assert person.is_answered


def test_a_gateway_that_was_left_frees_its_seats_and_an_adopter_takes_them() -> None:
    world = slow_world()
    person = midway(world)
    world.unreachable.add(left := world.core_of(person))
    world.run(10)
    seats = {
        core: sum(len(it.hosting | it.dealing) for it in core.health.volunteers.values())
        for core in world.cores.values()
    }
    assert seats == {left: 0, world.core_of(person): 4}
    assert left.totals.endings == {Ending.ADOPTED: 1}


def test_a_client_that_comes_back_outbids_the_claim_that_it_left_behind() -> None:
    """The other gateway kept that claim, and could otherwise use it at any time."""
    world = slow_world()
    person = midway(world)
    world.unreachable.add(first := world.core_of(person))
    person.alter_poll = lambda _: Poll()
    world.run_until(lambda: world.core_of(person) is not first)
    world.unreachable = {world.core_of(person)}
    person.alter_poll = lambda poll: poll
    world.finish()
    assert (person.is_answered, world.ledger.writes) == (True, 1)
    assert {it.message.turn for _, it in world.sent if isinstance(it.message, Adopt)} == {2}


@pytest.mark.parametrize("unlinked_s", [0, 10])
def test_a_gateway_that_lost_all_its_links_adopts_its_own_attempts_when_they_are_back(
    unlinked_s: float,
) -> None:
    """It may learn that a link is dead only when its volunteer calls again."""
    world = slow_world(1)
    person = midway(world)
    for volunteer in world.volunteers.values():
        volunteer.is_awake = False
    world.run(19)
    for volunteer in world.volunteers.values():
        world.kill(volunteer)
    world.run(unlinked_s)
    for volunteer in world.volunteers.values():
        volunteer.is_awake = True
    world.finish()
    assert (person.is_answered, world.ledger.writes) == (True, 1)


def test_so_does_one_that_was_cut_off_inside_a_token_of_two_bytes() -> None:
    """A host sends its very first byte alone, and a client fetches from a whole token."""
    world = slow_world(1)
    person = midway(world)
    person.request._attempt._token_bytes = 2  # type: ignore[union-attr]
    [attempt] = world.core.in_flight
    world.run_until(lambda: (attempt.output.count - len(person.text)) % 2)
    for volunteer in world.volunteers.values():
        volunteer.is_awake = False
    world.run(10)
    assert attempt.output.count == len(person.text) + 1
    for volunteer in world.volunteers.values():
        world.kill(volunteer)
        volunteer.is_awake = True
    world.work[world.new_core(world.gateways[0].key)] = world.work.pop(world.core)  # orphans
    world.run(15)
    assert len(person.text) > attempt.output.count
    assert world.ledger.writes == 1


def test_a_gateway_that_heard_nobody_does_not_take_its_attempts_for_stalled() -> None:
    """When its links are back, other volunteers' adverts may come before the output."""
    world = slow_world(1)
    person = midway(world)
    for volunteer in world.volunteers.values():
        volunteer.is_awake = False
    world.run(19)
    for volunteer in set(world.volunteers.values()).difference(world.committee_of(person)):
        volunteer.is_awake = True
    world.run(3)
    for volunteer in world.volunteers.values():
        volunteer.is_awake = True
    world.finish()
    assert (person.is_answered, len(person.attempts)) == (True, 1)


@pytest.mark.parametrize("seat", Seat)
@pytest.mark.parametrize("moment", [kill, claimed, adopted])
def test_a_member_that_is_lost_too_costs_an_ordinary_retry(
    seat: Seat, moment: Callable[[Rehearsal, Person], object]
) -> None:
    world = slow_world()
    person = midway(world)
    moment(world, person)
    world.kill(world.committee_of(person)[seat])
    had = len(person.text)
    world.run(12)
    assert len(person.text) > had
    world.finish()
    assert (person.is_answered, world.ledger.writes) == (True, 2)


def test_hosts_that_never_answer_a_claim_cost_a_retry_and_nobody_is_blamed() -> None:
    world = slow_world()
    person = midway(world)
    world._hand_over = lambda *_: None  # type: ignore[method-assign]
    core = claimed(world, person)
    world.run(4)
    assert not any(it.hosting or it.dealing for it in core.health.volunteers.values())
    world.finish()
    assert (person.is_answered, world.ledger.writes) == (True, 2)
    assert not core.health._circuits


def test_a_host_that_lies_to_the_adopter_is_disputed() -> None:
    world = slow_world()
    person = midway(world)
    adopted(world, person)
    wrong_tags(world, world.committee_of(person)[0])
    world.finish()
    assert person.is_answered
    assert len(sent(world, Dispute)) == 4


def test_an_adopter_has_all_that_a_canarys_judges_need() -> None:
    world = slow_world()
    for volunteer in world.volunteers.values():
        volunteer.colludes = True
    person = world.ask(canary=True)
    world.run_until(lambda: person.request.book.is_charged)
    [first] = world.core_of(person).in_flight
    kill(world, person)
    world.run_until(lambda: world.prosecutions)
    [case] = world.prosecutions
    assert {it.sealed_input for it in case.canaries.values()} == {first.question.sealed_input}
    assert [deposition[0].index for deposition in case.depositions] == [0, 0]


def test_a_host_that_hands_over_another_input_is_not_adopted() -> None:
    world = slow_world()
    person = midway(world)
    parts = world.work[world.core_of(person)][person.attempts[0].manifest].parts
    parts[Seat.HOST_B] = replace(parts[Seat.HOST_B], sealed_input=b"another")
    core = claimed(world, person)
    world.finish()
    assert (person.is_answered, core.totals.adoptions) == (True, 0)


def test_two_hosts_cannot_have_an_attempt_adopted_that_no_ticket_pays_for() -> None:
    world = slow_world()
    person = midway(world)
    work = world.work[world.core_of(person)][person.attempts[0].manifest]
    work.payment = replace(world._payment_for(work), salt=b"another")
    core = claimed(world, person)
    world.finish()
    assert (person.is_answered, core.totals.adoptions) == (True, 0)


def test_nothing_that_members_are_told_shows_whose_claim_came_first() -> None:
    world = slow_world(seats=8)
    people = [midway(world), *(world.ask() for _ in range(9))]
    world.run(6)
    core = claimed(world, people[0])
    came = list(core.adoptions._by_manifest)
    world.run(3)
    asked = [it.message for _, it in world.sent if isinstance(it.message, Adopt)]
    by_name = sorted(asked, key=lambda adopt: adopt.name)
    assert len(came) == len(people)
    assert all(list(dict.fromkeys(it.manifest for it in each)) != came for each in (asked, by_name))


def test_one_host_cannot_drop_an_attempt_unblamed_by_calling_it_adopted() -> None:
    world = slow_world(1)
    person = midway(world)
    work = world.work[world.core].pop(person.attempts[0].manifest)
    world.tell(world.core, work.committee[0], Ended(work.manifest, Outcome.ADOPTED))
    world.run(12)
    assert list(world.core.health._circuits) == [(work.committee[0].key, "doubts")]
    world.finish()
    assert person.is_answered


def test_nobody_but_its_holder_can_claim_an_attempt() -> None:
    world = slow_world()
    person = midway(world)
    core = adopted(world, person)
    gateway, poll, thief = core._signer.public, last_claim(person), mint(issuer_key())
    stolen = Poll(
        poll.fetch, replace(poll.step, token=thief.token), claim=replace(poll.claim, turn=9)
    )
    unknown = replace(stolen, fetch=replace(poll.fetch, manifest=bytes(32)))
    replies = [
        world.say(SignedPoll.signed(thief.holder, gateway, it), gateway) for it in (stolen, unknown)
    ]
    assert [reply.stream for reply in replies] == [None, None]
    assert not len(core.adoptions)


@pytest.mark.parametrize("has_token", [False, True])
def test_made_up_claims_are_few_hold_no_seat_and_blame_nobody(has_token: bool) -> None:
    world = slow_world()
    person = midway(world)
    core = adopted(world, person)
    world.finish()
    gateway, poll, liar = core._signer.public, last_claim(person), mint(issuer_key())
    token = liar.token if has_token else replace(liar.token, nonce=bytes(32))
    world.sent.clear()
    for _ in range(30):
        manifest = replace(
            poll.claim.manifest, holder=liar.holder.public, input_hash=os.urandom(32)
        )
        false = replace(poll, step=replace(poll.step, token=token), fragment=None)
        false = replace(false, claim=replace(poll.claim, manifest=manifest, number=0))
        world.say(SignedPoll.signed(liar.holder, gateway, false), gateway)
        for member in world.committee_of(person):  # before they were asked
            world.tell(core, member, Adopted(manifest.id(), 0, b""))
            world.tell(core, member, Ended(manifest.id(), Outcome.MISBEHAVED))
        world.run(1.5)
        assert not core.in_flight
    assert len(sent(world, Adopt)) == 4 * CLAIMS_PER_TOKEN * has_token
    assert not core.health._circuits
