"""Sealed receipts: an honest asker keeps its token, a thief gains nothing, and nothing shows."""

import os
from random import Random

import pytest
from msgspec.structs import replace

from blindpair.base.codec import Decoder, encode
from blindpair.client.request import Progress, Request, State
from blindpair.gateway.batch import Save
from blindpair.gateway.core import Core
from blindpair.ledger import kept, layout, meter, receipts, records
from blindpair.ledger.meter import SPARE_TOKENS, Debit, Entry, Meter, Settle, Status
from blindpair.mpc.job import Side
from blindpair.protocol.dispatch import TagMismatch
from blindpair.protocol.polls import Poll, Reply
from tests.gateway.test_setbacks import wrong_tags
from tests.gateway.test_waste import (
    TOKEN,
    ask_on_the_token_of,
    meter_of,
    name,
    sign_junk_and_quit,
)
from tests.support.known_bugs import known_bug
from tests.support.rehearsal import STEP_S, Person, Rehearsal, midway

SECRET = b"the token's signature"
USED_UP = known_bug("N-credit-2", "buys no more")
TOO_SLOW = known_bug("N-credit-6", "did not finish within")


def restart(world: Rehearsal) -> None:
    world.cores[world.gateways[0].key] = world.new_core()


def try_again(world: Rehearsal, person: Person) -> None:
    person.is_cut_off = False
    person.request.resume(person.request.credit, world.now_s)
    world.finish()


def pass_to_another_process(world: Rehearsal, person: Person) -> None:
    old = person.request
    person.request = Request(old._query, old.credit, old._shortlist, world.now_s, os.urandom)
    person.request.restore(Decoder[Progress](Progress)(encode(old.progress())))


def test_a_receipt_opens_only_with_its_own_opening() -> None:
    first, second = (receipts.seal(SECRET, b"nonce", serial, 300) for serial in (1, 2))
    assert receipts.read(first, receipts.opening(SECRET, b"nonce", first)) == 300
    assert receipts.read(first, receipts.opening(SECRET, b"nonce", second)) is None
    assert receipts.read(first, receipts.opening(SECRET, b"other", first)) is None
    assert receipts.read(first, receipts.opening(b"a guess", b"nonce", first)) is None


def test_no_two_receipts_look_alike_and_the_secret_is_not_saved() -> None:
    """Or a replica would see when the count stands still."""
    world = Rehearsal()
    person = midway(world)
    person.is_present = False
    world.close()
    sealed = [write.receipt[4:] for _, batch in world.ledger.batches for write in batch]
    assert len(set(sealed)) == len(sealed) > 20
    assert person.request.credit.token.signature[:8] not in encode(meter_of(world))


@pytest.mark.parametrize("seed", range(4))
def test_no_write_follows_the_polls_of_a_token_that_has_lost_output(seed: int) -> None:
    """Its receipts then follow the polls in every batch, and stop rising while it is away."""

    def story(share_lost: float) -> object:
        world, faults, dice = Rehearsal(), Random(seed), Random(0)
        person = midway(world)
        restart(world)
        world.run_until(lambda: len(meter_of(world).entries) == 2)
        [attempt] = world.core.in_flight
        person.alter_poll = lambda poll: Poll() if dice.random() < share_lost else poll
        for _ in range(130):
            world.ledger.loses_replies = faults.random() < 0.1
            world.run(1)
        assert attempt.handover._is_careful
        ivs = [it.kept[:12] for _, batch in world.ledger.batches for it in batch if it.kept]
        assert len(set(ivs)) == len(ivs) > 20
        assert (attempt.sent == 0) == (share_lost == 1)
        return world.ledger.view()

    assert story(0) == story(0.6) == story(1)


def test_a_debit_that_lands_late_brings_no_old_receipt_back() -> None:
    world = Rehearsal()
    first = world.ask()
    world.finish()
    [late, *_] = (write for _, batch in world.ledger.batches for write in batch)
    restart(world)
    world.ledger.save([late], world.now_s)
    assert not ask_on_the_token_of(world, first, 300).text, "it bought a second whole answer"


def closed_at(sent: int) -> Meter:
    receipt = receipts.seal(SECRET, name(1).nonce, 1, sent)
    opened = Meter(300, (Entry(name(1), 300),))
    closed = meter.apply(opened, Settle(TOKEN, name(1), 300, True, 300, 300, receipt=receipt))
    assert isinstance(closed, Meter)
    assert closed.is_closed
    return closed


def test_only_a_receipt_for_less_than_all_undoes_a_closing_at_the_gate() -> None:
    retry = Debit(TOKEN, name(2), 100, 48, secret=SECRET)
    assert meter.apply(closed_at(300), retry) is meter.Refusal.SPENT
    assert meter.apply(closed_at(200), retry._replace(secret=b"a guess")) is meter.Refusal.SPENT
    reopened = meter.apply(closed := closed_at(200), retry)
    assert isinstance(reopened, Meter)
    assert meter.follows(closed, reopened)
    assert meter.is_own_step(b"another", closed, reopened)
    first, second = reopened.entries
    for forged in (
        replace(first, sent=199, waste=101),
        replace(first, opening=bytes(receipts.OPENING_BYTES)),
        replace(first, debited=200),
        closed.entries[0],
    ):
        assert not meter.follows(closed, replace(reopened, entries=(forged, second)))
    assert not meter.follows(closed, replace(reopened, entries=(first,)))


def test_another_signature_on_the_same_token_writes_off_nothing() -> None:
    receipt = receipts.seal(SECRET, name(1).nonce, 1, 300)
    old = Meter(300, (Entry(name(1), 300, receipt=receipt),))
    retry = Debit(TOKEN, name(2), 300, 48, writes_off=True, secret=b"another signature")
    assert meter.apply(old, retry) is meter.Refusal.SPENT


def test_the_largest_record_passes_the_gate() -> None:
    """Or a gateway could make one up that gets another's whole batch refused."""
    most = 2**32 - 1
    setback = meter.Setback(most, most, most)
    attempt = meter.Attempt(most, bytes(meter.MARK_BYTES + meter.NONCE_BYTES), name(0).committee)
    ran = Entry(attempt, most, Status.SETTLED, most, most, bytes(16), bytes(16), setback)
    declined = Entry(attempt, 0, Status.DECLINED, setback=setback)
    entries = (ran,) * meter.MAX_ATTEMPTS + (declined,) * meter.MAX_DECLINED
    stamp_bytes = 8
    size = len(encode(Meter(most, entries, kept=bytes(kept.MOST_BYTES)))) + stamp_bytes
    assert size <= layout.most_bytes({records.token_key(TOKEN)})


@pytest.mark.parametrize("tokens", [16, 100, 300])
@pytest.mark.parametrize("seed", range(8))
def test_a_thief_keeps_to_the_length_and_128_whenever_its_gateway_dies(
    tokens: int, seed: int
) -> None:
    """It fetches when it likes, and asks for less and less. The outside check saw 230 for 100."""
    world, dice = Rehearsal(), Random(seed)
    world.set_pace(dice.choice((0.01, 0.05)))
    first = world.ask(tokens)
    world.run_until(lambda: world.ledger.meters)
    for length in (tokens, tokens, 100, 50, 32, 16, 16):
        world.people[-1].is_present = False
        world.run(dice.choice((0, 0, 20)))
        world.people[-1].is_present = True
        world.run(dice.uniform(0, 18))
        world.people[-1].is_present = False
        if dice.random() < 0.7:
            restart(world)
        world.ask(length, first.request.credit).request._attempts = 10 * len(world.people)
    world.finish()
    assert 0 < sum(len(person.text) for person in world.people) <= tokens + SPARE_TOKENS


@pytest.mark.parametrize("tokens", [16, 100, 300])
@pytest.mark.parametrize("pace_s", [0.02, 0.1])
@pytest.mark.parametrize("seed", range(5))
def test_an_honest_token_outlasts_three_deaths_at_any_moments(
    tokens: int, pace_s: float, seed: int
) -> None:
    world, dice = Rehearsal(), Random(seed)
    world.set_pace(pace_s)
    person = world.ask(tokens)
    for _ in range(3):
        if person.request.state is State.FAILED:
            person.request.resume(person.request.credit, world.now_s)
        world.run_until(lambda: world.work[world.core] or person.request.is_over)
        world.run(dice.uniform(0, 0.3 * tokens * pace_s))
        person.is_cut_off = True
        world.run(dice.choice((0, 0, 2, 8)))
        restart(world)
        person.is_cut_off = False
    world.finish()
    if person.request.state is State.FAILED:
        try_again(world, person)
    assert person.is_answered, person.request.error


@pytest.mark.parametrize("dies", [False, True])
@pytest.mark.parametrize("away_s", [20, 60, 95, 110, 3600])
def test_a_client_loses_nothing_however_long_it_is_away(away_s: float, dies: bool) -> None:
    world = Rehearsal()
    person = midway(world)
    person.is_present = False
    world.run(min(away_s, 150))
    world.now_s += max(0, away_s - 150)
    if dies:
        restart(world)
    person.is_present = True
    world.finish()
    if person.request.state is State.FAILED:
        try_again(world, person)
    assert person.is_answered, person.request.error
    assert not ask_on_the_token_of(world, person, 300).text


def test_a_short_answer_outlasts_three_hosts_that_each_give_a_wrong_tag() -> None:
    world = Rehearsal(volunteers=40)
    person = world.ask(16)
    for count in (1, 2, 3):
        world.run_until(lambda count=count: len(person.attempts) == count)  # type: ignore[misc]
        wrong_tags(world, world.committee_of(person)[0])
    world.run_until(lambda: person.request.is_over)
    world.run(600)  # The question then has new committees.
    try_again(world, person)
    assert person.is_answered, person.request.error


def test_a_host_that_gave_a_wrong_tag_is_not_met_again_after_any_restart() -> None:
    world = Rehearsal(volunteers=24)
    person = world.ask(16)
    world.run_until(lambda: person.attempts)
    committee = world.committee_of(person)
    wrong_tags(world, committee[0])
    for each in world.volunteers.values():
        each.is_leaving = each not in committee
    for _ in range(5):
        world.run(12)
        restart(world)
    assert len(person.attempts) > 2
    assert len(meter_of(world).entries) == 1


def test_a_wrong_tag_in_the_last_reply_leaves_the_record_open() -> None:
    world = Rehearsal(volunteers=24)
    world.set_pace(0.005)
    person = world.ask(16)
    world.run_until(lambda: len(person.text) == 8)

    def spoil(reply: Reply) -> Reply:
        if not reply.stream:
            return reply
        a, b = reply.stream.sealed
        return replace(reply, stream=replace(reply.stream, sealed=(os.urandom(len(a)), b)))

    person.alter_reply = spoil
    world.run_until(lambda: any(it.is_settling for it in world.core.attempts.values()))
    person.is_cut_off, person.alter_reply = True, lambda reply: reply
    world.run(180)
    try_again(world, person)
    assert person.is_answered, person.request.error


@pytest.mark.parametrize("deaths", [3, 4, 5])
def test_an_answer_outlives_gateways_that_each_die_just_as_a_receipt_has_risen(deaths: int) -> None:
    """Its client is cut off between its last fetch and that receipt."""
    world = Rehearsal()
    world.set_pace(0.01)
    person = world.ask()
    for _ in range(deaths):
        world.run_until(
            lambda: person.request.is_over or any(it.sent for it in world.core.attempts.values())
        )
        person.is_cut_off = True
        world.run(1.5)
        restart(world)
        person.is_cut_off = False
    world.finish()
    assert person.is_answered, person.request.error


@pytest.mark.parametrize("is_same_process", [True, False])
def test_a_client_that_missed_only_the_last_reply_continues_three_minutes_later(
    is_same_process: bool,
) -> None:
    """To its gateway it has had everything, so the record closes for good."""
    world = Rehearsal()
    person = world.ask(16)
    world.run_until(lambda: person.text)
    person.alter_reply = lambda _: Reply()
    while next(iter(world.core.attempts.values())).sent < 16:
        world.run(STEP_S)
    person.is_cut_off, person.alter_reply = True, lambda reply: reply
    world.run(180)
    if not is_same_process:
        pass_to_another_process(world, person)
    try_again(world, person)
    assert person.is_answered, person.request.error


@known_bug("N-meter-1", "buys no more")
def test_a_client_that_is_away_in_each_of_three_tries_keeps_its_token() -> None:
    """Each committee finishes without it, and that is more waste than a token is forgiven."""
    world = Rehearsal()
    person = world.ask()
    for _ in range(3):
        world.run_until(lambda: world.work[world.core])
        world.run(1)
        person.is_cut_off = True
        world.run(180)
        person.is_cut_off = False
        person.request.resume(person.request.credit, world.now_s)
    world.finish()
    assert person.is_answered, person.request.error


@known_bug("N-check-8", "its record was never closed")
def test_a_whole_answers_record_closes_though_its_client_objects() -> None:
    world = Rehearsal()
    person = world.ask()
    world.finish()
    mismatch = TagMismatch(person.attempts[0].manifest, Side.A, 0, b"", bytes(64))
    world.core.poll(person.holder, Poll(objection=mismatch), world.now_s)
    assert world.close(), "its record was never closed"


@pytest.mark.parametrize("back_s", [74, pytest.param(82, marks=TOO_SLOW)])
def test_a_client_that_comes_back_to_a_whole_answer_has_it_by_its_deadline(back_s: float) -> None:
    world = Rehearsal()
    world.set_pace(0.1)
    person = world.ask()
    world.run_until(lambda: person.text)
    person.is_cut_off = True
    world.run(back_s)
    person.is_cut_off = False
    world.finish()
    assert person.is_answered, person.request.error


@pytest.mark.parametrize("deaths", [1, 2])
def test_a_long_answer_outlives_its_gateways_while_a_write_takes_a_second(deaths: int) -> None:
    world = Rehearsal(volunteers=24)
    world.set_pace(0.03)
    world.measure()
    save, slow = world._save, list[tuple[float, Core, Save]]()
    world._save = lambda core, batch: slow.append((world.now_s + 1, core, batch))  # type: ignore[assignment, method-assign]
    person = world.ask(1000)
    while not person.request.is_over:
        world.run(STEP_S)
        while slow and slow[0][0] <= world.now_s:
            save(*slow.pop(0)[1:])
            world.carry_out(world.core)
        if world.now_s - person.asked_at_s in (8, 25)[:deaths]:
            restart(world)
    assert len(person.attempts) > deaths
    assert person.is_answered, person.request.error


@pytest.mark.parametrize("hosts", [3, pytest.param(4, marks=USED_UP)])
def test_a_token_outlasts_more_hosts_with_junk_than_a_question_has_committees(hosts: int) -> None:
    world = Rehearsal(volunteers=40)
    person = world.ask()
    for count in range(1, hosts + 1):
        world.run_until(lambda: world.work[world.core])
        sign_junk_and_quit(world, person.attempts[-1].manifest)
        if count >= 3:
            world.run_until(lambda: person.request.is_over)
        if person.request.state is State.FAILED:
            world.run(600)  # The question then has new committees.
            person.request.resume(person.request.credit, world.now_s)
    world.finish()
    assert person.is_answered, person.request.error


def test_an_answer_outlives_two_hosts_that_each_sign_a_whole_answer_of_junk() -> None:
    """To a gateway, each is an honest host whose partner passes the output to the client."""
    world = Rehearsal(volunteers=24)
    person = world.ask()
    for _ in range(2):
        world.run_until(lambda: world.work[world.core])
        sign_junk_and_quit(world, person.attempts[-1].manifest)
    world.finish()
    assert person.is_answered, person.request.error


@pytest.mark.parametrize("later_deaths", [0, 1])
def test_an_answer_outlives_one_lost_reply_and_then_one_death(later_deaths: int) -> None:
    """Its client is cut off with a full reply on the way, and the receipts go on rising."""
    world = Rehearsal()
    world.set_pace(0.01)
    person = world.ask()
    world.run_until(lambda: len(person.text) > 50)
    [attempt] = world.core.attempts.values()
    person.alter_reply = lambda _: Reply()
    world.run_until(lambda: attempt.sent >= len(person.text) + 60)
    person.is_cut_off, person.alter_reply = True, lambda reply: reply
    world.run(8)
    restart(world)
    person.is_cut_off = False
    for _ in range(later_deaths):
        world.run_until(lambda: any(each.sent for each in world.core.attempts.values()))
        world.run(1.5)
        restart(world)
    world.finish()
    assert person.is_answered, person.request.error
