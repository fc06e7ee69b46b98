"""An offer is the acceptance: what it books, who honours it, and what cannot follow it."""

import pytest
from msgspec.structs import replace

from blindpair.base.signing import Signer
from blindpair.gateway import submissions
from blindpair.protocol.dispatch import Run
from blindpair.protocol.polls import Acceptance, Offer, Poll, Reason, Reply, Submit
from blindpair.protocol.privacy_pass import IssuerKey
from blindpair.protocol.roster import Publication
from tests.support.mishaps import (
    ask_for,
    begin,
    close_to_newcomers,
    persist,
    question_of,
    restart,
    send,
    submission,
)
from tests.support.rehearsal import STEP_S, Rehearsal, issuer_key
from tests.support.tokens import mint


def seats_taken(world):
    return sum(len(each.hosting | each.dealing) for each in world.core.health.volunteers.values())


def decision_on(world, credit, step):
    return world.core.poll(credit.holder.public, Poll(step=step), world.now_s).decision


def test_a_crowd_gets_no_more_offers_than_there_are_seats_and_each_is_answered():
    world = Rehearsal(seats=1)
    people = [world.ask(100) for _ in range(40)]
    world.finish()
    offered = [it for it in people if any(isinstance(r.decision, Offer) for r in it.replies)]
    assert 0 < len(offered) == world.ledger.writes <= 6
    assert all(each.is_answered and len(each.attempts) == 1 for each in offered)
    assert all(it.is_refused and it.request.book.is_free for it in people if it not in offered)


@pytest.mark.parametrize("steps", range(1, 12, 2))
@pytest.mark.usefixtures("adopted_or_retried")
def test_a_full_gateway_honours_the_offer_of_one_that_has_died(steps):
    world = Rehearsal(volunteers=40, gateways=2)
    person = begin(world, question_of(world, 16), 0)
    first, other = world.cores.values()
    close_to_newcomers(other)
    world.run(steps * STEP_S)
    world.down.add(first)
    world.finish()
    assert person.is_answered
    assert world.ledger.charges == 1


@pytest.mark.parametrize("hears", [False, True])
@pytest.mark.parametrize("steps", range(12))
def test_an_ask_is_decided_though_no_gateway_is_left_to_ask(steps, hears):
    """A refused ask has signed nothing, any other was accepted, and only that can be charged."""
    world = Rehearsal()
    person = world.ask(100)
    world.run(steps * STEP_S)
    if not hears:
        person.alter_reply = lambda _: Reply()
        world.run(3)
    world.down.add(world.core)
    world.finish()
    assert person.is_refused != person.is_accepted
    assert person.is_accepted == person.request.book.has_signed == bool(steps)
    assert world.ledger.charges <= person.is_accepted
    assert person.took_s <= (90 if person.is_accepted else 26)
    restart(world)
    person.alter_reply = lambda reply: reply
    persist(world, person)
    assert person.is_answered == world.ledger.charges == person.is_accepted


@pytest.mark.parametrize("signature", [None, bytes(64)])
def test_an_offer_that_no_other_gateway_would_honour_gets_no_ticket(signature):
    world = Rehearsal()
    person = world.ask(16)
    person.alter_reply = lambda it: replace(it, decision=replace(it.decision, signature=signature))
    world.finish()
    assert person.is_refused
    assert not person.request.book.has_signed


@pytest.mark.parametrize("signed", ["rightly", "for another", "by a relay", "by a stranger"])
def test_only_a_gateways_word_on_this_very_token_goes_before_newcomers(signed):
    world, credit = Rehearsal(), mint(issuer_key())
    close_to_newcomers(world.core)
    machine = (world.relays if signed == "by a relay" else world.gateways)[0]
    signer = Signer.generate() if "stranger" in signed else world.federation.signers[machine.key]
    shown = Acceptance.signed(signer, bytes(32) if "another" in signed else credit.holder.public)
    ask = replace(ask_for(submission(world, credit, 0)), acceptance=shown)
    assert isinstance(decision_on(world, credit, ask), Offer) == (signed == "rightly")


def test_an_offer_to_a_retry_is_no_acceptance_and_takes_no_charge():
    world, credit = Rehearsal(), mint(issuer_key())
    close_to_newcomers(world.core)
    submit = submission(world, credit, 0)
    offer = decision_on(world, credit, replace(ask_for(submit), number=1))
    assert offer.signature is None
    assert decision_on(world, credit, replace(submit, booking=offer.booking)).reason is Reason.STALE


@pytest.mark.parametrize("number", [0, 1])
@pytest.mark.parametrize("moves", [False, True])
def test_a_token_that_never_signs_holds_seats_for_15_s_in_all(number, moves):
    world, credit, held_s = Rehearsal(), mint(issuer_key()), 0
    ask = ask_for(submission(world, credit, number))
    for _ in range(200):
        ask = replace(ask, committee=world.draw_committee()) if moves else ask
        assert isinstance(decision_on(world, credit, ask), Offer)
        assert seats_taken(world) in (0, 4)
        held_s += bool(seats_taken(world))
        world.run(1)
        assert not (world.core.load.attempts + world.core.status.size + len(world.sent))
    assert 15 <= held_s <= 17
    person = world.ask(16, credit)
    world.finish()
    assert person.is_answered


def test_nothing_is_booked_without_a_good_token_of_ones_own():
    world, credit = Rehearsal(), mint(issuer_key())
    ask = ask_for(submission(world, credit, 0))
    for token in (None, mint(issuer_key()).token, replace(credit.token, signature=bytes(256))):
        assert not isinstance(decision_on(world, credit, replace(ask, token=token)), Offer)
        assert not seats_taken(world)


def test_tokens_of_a_retired_key_take_no_seats_until_the_ledger_has_spoken():
    """Whoever has stolen the key can make any number."""
    world = Rehearsal()
    keys = (IssuerKey.generate().public.encoded,)
    world.federation.publication = Publication(keys, token_key_floor=1)
    world.directory.add_roster(world.federation.roster(2).signed)
    submit = submission(world, credit := mint(issuer_key()), 1)
    assert isinstance(decision_on(world, credit, ask_for(submit)), Offer)
    assert not seats_taken(world)
    assert send(world, submit) == Reply()
    assert not seats_taken(world)


def test_an_offer_that_lapsed_is_made_again_though_the_gateway_has_filled():
    world = Rehearsal()
    person = world.ask(16)
    world.run_until(lambda: person.is_accepted)
    close_to_newcomers(world.core)
    person.is_cut_off = True
    world.run(9)
    assert not seats_taken(world)
    person.is_cut_off = False
    world.finish()
    assert (person.is_answered, world.ledger.writes) == (True, 1)


@pytest.mark.parametrize(("stays_s", "back_after_s"), [(100, 20), (100, 0), (2, 8), (30, 8)])
def test_a_question_is_not_charged_after_its_asker_has_left(stays_s, back_after_s):
    world = Rehearsal()
    person = world.ask()
    world.run_until(lambda: world.core.in_flight)
    world.ledger.is_up, leaves_at_s = False, world.now_s + stays_s
    world.run_until(lambda: person.request.is_over or world.now_s >= leaves_at_s)
    person.is_present = False
    world.run(back_after_s)
    world.ledger.is_up = True
    world.run(5)
    assert world.ledger.charges == 0, "charged after its asker had left"


def test_nor_in_the_last_seconds_of_a_short_deadline():
    world = Rehearsal(deadline_s=30.0)
    person = world.ask(16)
    world.run_until(lambda: world.core.in_flight)
    world.ledger.is_up = False
    world.run_until(lambda: person.request.is_over)
    world.ledger.is_up = True
    world.run(5)
    assert world.ledger.charges == 0


def test_nor_by_a_gateway_that_was_frozen():
    world = Rehearsal()
    person = world.ask()
    world.run_until(lambda: world.core.in_flight)
    world.down.add(world.core)
    person.is_present = False
    world.run(10)
    world.down.clear()
    world.run(5)
    assert world.ledger.charges == 0


@pytest.mark.parametrize("restarts", [False, True])
def test_nor_by_polls_that_a_relay_has_kept(restarts):
    world = Rehearsal()
    person = world.ask()
    person.alter_poll = lambda poll: Poll() if isinstance(poll.step, Submit) else poll
    world.run(3)
    person.is_present = False
    if restarts:
        restart(world)
    world.run(1 if restarts else 8)
    for _, poll in person.said:
        world.say(poll)
        world.run(1)
    world.finish()
    assert person.attempts
    assert world.ledger.charges == 0


def test_nor_if_it_keeps_the_booking_up_with_kept_asks():
    world = Rehearsal()
    person = world.ask()
    person.alter_poll = lambda poll: Poll() if isinstance(poll.step, Submit) else poll
    world.run(3)
    person.is_present = False
    (_, ask), *_, (_, submission) = person.said
    for poll in [ask] * 6 + [submission]:
        world.say(poll)
        world.run(5)
    assert (len(person.attempts), world.ledger.charges) == (1, 0)


def test_nor_with_the_fragments_of_a_long_prompt():
    world = Rehearsal()
    person = world.ask(prompt="why " * 600)
    person.alter_poll = lambda poll: Poll() if isinstance(poll.step, Submit) else poll
    world.run(6)
    person.is_present = False
    _, (_, fragment), *_, (_, submission) = person.said
    for poll in [fragment] * 6 + [submission]:
        world.say(poll)
        world.run(5)
    assert world.ledger.charges == 0, "it was charged 30 s after its asker had left"


def test_nor_with_the_polls_of_an_earlier_booking():
    world = Rehearsal()
    person = world.ask(prompt="why " * 600)
    person.alter_poll = lambda poll: Poll() if isinstance(poll.step, Submit) else poll
    world.run(6)
    earlier = [poll for _, poll in person.said]
    [first] = world.core.bookings.by_holder.values()
    world.run_until(lambda: first not in world.core.bookings.by_holder.values())
    person.alter_poll = lambda poll: poll if is_stale(poll) else withheld(poll)

    def is_stale(poll):
        return isinstance(poll.step, Submit) and poll.step.booking == first.offer.booking

    def withheld(poll):
        if isinstance(poll.step, Submit):
            person.is_present = False
            return Poll()
        return poll

    world.run_until(lambda: not person.is_present)
    _, submission = person.said[-1]
    for poll in [*earlier[-5:], submission]:
        world.say(poll)
        world.run(5)
    assert (len(person.attempts), world.ledger.charges) == (2, 0)


def test_a_ticket_leaves_on_its_boundary_whether_or_not_its_holder_is_heard():
    """Or a relay could drop one client's polls, and a replica see whose ticket was missing."""
    views = []
    for is_cut_off in (False, True):
        world = Rehearsal()
        person = world.ask()
        world.run_until(lambda world=world: world.core.in_flight)
        person.is_cut_off = is_cut_off
        world.run(20)
        views.append((world.ledger.view(), [at_s for at_s, _ in world.sent]))
    assert views[0] == views[1]


def test_a_gateway_does_not_remember_for_good_that_a_token_had_no_record():
    world, credit = Rehearsal(gateways=2), mint(issuer_key())
    first, second = world.cores.values()
    for number, core in ((1, first), (0, second)):
        send(world, submission(world, credit, number), core)
        world.run(30)
    assert world.ledger.charges == 1
    send(world, submission(world, credit, 1), first)
    world.run(10)
    assert world.ledger.writes == 2, "it goes by what it remembers"


def test_a_look_that_the_ledger_would_take_starts_without_waiting_for_the_write():
    world, credit = Rehearsal(gateways=2), mint(issuer_key())
    first, second = world.cores.values()
    for number, core in ((1, first), (0, second)):
        send(world, submission(world, credit, number), core)
        world.run(30)
    world._save = world.read  # and the write never ends
    world.sent.clear()
    send(world, submission(world, credit, 1), first)
    world.run(3)
    runs = [sent for _, sent in world.sent if isinstance(sent.message, Run)]
    assert (len(runs), world.ledger.writes) == (4, 1)


def test_second_looks_take_no_seats_and_little_of_a_batch(monkeypatch):
    monkeypatch.setattr(submissions, "LOOKS_PER_BATCH", 3)
    world, tokens = Rehearsal(seats=20), [mint(issuer_key()) for _ in range(8)]
    for expected in (8, 3, 3):
        before = len(world.ledger.view())
        for credit in tokens:
            send(world, submission(world, credit, 1))
        assert seats_taken(world) == (32 if expected == 8 else 0)
        world.run(3)
        assert len(world.ledger.view()) - before == expected
