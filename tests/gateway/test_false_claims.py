"""A changed client, alone or with a gateway, tries to have an honest one shun honest members."""

import pytest
from msgspec.structs import replace

from blindpair.gateway.attempt import State
from blindpair.protocol.dispatch import Adopt, Adopted, Cancel, Ended, Outcome
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.polls import Ask, Claim, Fetch, Poll, SignedPoll
from tests.gateway.test_adoption import adopted, sent, slow_world
from tests.support.rehearsal import midway


def claim_here(world, person, question, ticket, **changes):
    """As if it had been to another gateway and come back."""
    gateway, holder = person.session.route.gateway.key, person.request.book.holder
    claim, terms = Claim.signed(holder, gateway, question, ticket, 1), question.manifest.terms
    ask = Ask(terms.epoch, 0, terms.committee, 300, 80, 1, 64, token=person.credit.token)
    poll = Poll(Fetch(question.manifest.id(), 0), ask, claim=replace(claim, **changes))
    world.say(SignedPoll.signed(holder, gateway, poll), gateway)


def notices_of(world):
    world.directory.add_notice = lambda notice, _: notices.append(notice)
    notices = []
    return notices


def test_a_false_claim_to_a_running_attempt_accuses_nobody():
    world = slow_world(1)
    person, notices = midway(world), notices_of(world)
    [attempt] = world.core.in_flight
    claim_here(world, person, attempt.question, attempt.use.entry.ticket, input_hash=bytes(32))
    world.run(15)
    assert sent(world, Adopt)
    assert not notices
    assert not world.core.health._circuits
    world.finish()
    assert person.is_answered


@pytest.mark.parametrize("liar", [Seat.HOST_A, Seat.HOST_B])
def test_a_host_that_denies_a_true_claim_cannot_have_its_partner_accused(liar):
    world = slow_world(1)
    person, notices = midway(world), notices_of(world)
    [attempt], hand_over = world.core.in_flight, world._hand_over

    def deny_first(core, member, adopt):
        world.tell(
            core, world.committee_of(person)[liar], Adopted(adopt.manifest, adopt.name, None)
        )
        if member is not world.committee_of(person)[liar]:
            hand_over(core, member, adopt)

    world._hand_over = deny_first
    claim_here(world, person, attempt.question, attempt.use.entry.ticket)
    world.finish()
    assert sent(world, Adopt)
    assert not notices
    assert person.is_answered


def test_a_claim_to_an_attempt_that_awaits_its_ticket_does_not_cancel_it():
    world = slow_world(1)
    person = world.ask()
    world.run_until(lambda: world.core.in_flight)
    [attempt] = world.core.in_flight
    assert attempt.state is State.QUEUED
    claim_here(world, person, attempt.question, attempt.use.entry.ticket)
    world.finish()
    assert not sent(world, Cancel)
    assert (person.is_answered, world.ledger.writes) == (True, 1)


def test_an_attempt_is_not_started_while_a_claim_to_it_is_open():
    world = slow_world(1)
    person = world.ask()
    world.run_until(lambda: person.attempts)
    sealed, world._hand_over = person.request._submission.attempt, lambda *_: None
    claim_here(world, person, sealed.question, sealed.ticket)
    world.finish()
    assert sealed.manifest not in world.core.attempts
    assert not world.core.health._circuits
    assert person.is_answered


def test_an_adopter_blames_nobody_for_a_dealer_that_the_first_gateway_never_told():
    world = slow_world()
    person = midway(world)
    core, host = adopted(world, person), world.committee_of(person)[0]
    world.tell(core, host, Ended(person.attempts[0].manifest, Outcome.SILENT, Seat.DEALER_A))
    assert not core.in_flight
    assert not core.health._circuits


@pytest.mark.parametrize("seat", Seat)
def test_a_gateway_that_adopts_one_member_cannot_shut_its_committee_out_of_the_first(seat):
    """It can do only what its client could do alone, with an unsound envelope."""
    world = slow_world(1)
    person = midway(world)
    work, person.is_present = world.work[world.core].pop(person.attempts[0].manifest), False
    world.tell(world.core, work.committee[seat], Ended(work.manifest, Outcome.ADOPTED))
    world.run(12)
    assert world.core.health.members(person.attempts[0].committee, world.now_s, world.roster.epoch)
