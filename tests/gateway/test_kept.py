"""Kept output: once a token has lost anything, no death of a gateway can use it up."""

from collections.abc import Callable
from itertools import cycle
from random import Random

import pytest
from msgspec.structs import replace

from blindpair.client.request import State
from blindpair.gateway.attempt import Attempt
from blindpair.ledger import kept, meter, receipts
from blindpair.ledger.meter import SPARE_TOKENS, Debit, Entry, Meter, Refusal, Settle, Status
from blindpair.protocol.envelopes import SEALED_TOKEN_BYTES
from blindpair.protocol.polls import Poll, Reply, Stream
from tests.gateway.test_receipts import SECRET, pass_to_another_process, restart, try_again
from tests.gateway.test_setbacks import wrong_tags
from tests.gateway.test_waste import NEW, TOKEN, ask_on_the_token_of, meter_of, name
from tests.support.known_bugs import known_bug
from tests.support.rehearsal import Person, Rehearsal, midway

MANIFEST = b"m" * 32


def stream(start: int, stop: int) -> Stream:
    size = (stop - start) * SEALED_TOKEN_BYTES
    return Stream(MANIFEST, start, (b"a" * size, b"b" * size))


def keeping(serial: int, start: int, stop: int) -> Debit:
    nonce = name(2).nonce
    output = kept.seal(SECRET, nonce, serial, kept.Kept(200, stream(start, stop)))
    receipt = receipts.seal(SECRET, nonce, serial, stop)
    return Debit(TOKEN, name(2), 200, 150, secret=SECRET, receipt=receipt, kept=output)


def after(record: Meter, write: meter.Write) -> Meter:
    result = meter.apply(record, write)
    assert isinstance(result, Meter)
    assert meter.follows(record, result)
    return result


def without_spare() -> Meter:
    """Its second attempt, at the last 200, has kept its output from 40 to 100."""
    record = Meter(300, (Entry(name(1), 300, Status.WRITTEN_OFF, 228),))
    return after(record, keeping(5, 40, 100))


def retry(length: int) -> Debit:
    return Debit(TOKEN, name(3), length, 48, True, writes_off=True, secret=SECRET)


def test_a_retry_is_owed_exactly_what_it_lacks_of_the_kept_output() -> None:
    ended = after(without_spare(), retry(160))
    assert [each.status for each in ended.entries] == [Status.WRITTEN_OFF] * 2
    assert meter.is_own_step(b"another", without_spare(), ended)
    assert after(ended, retry(101)) == ended
    assert meter.owed(ended, retry(101)) == stream(40, 100)
    assert meter.apply(ended, retry(161)) is Refusal.SPENT
    assert meter.apply(ended, retry(160)._replace(forgoes=MANIFEST)) is Refusal.SPENT
    assert meter.apply(ended, retry(160)._replace(secret=b"a guess")) is Refusal.SPENT
    assert meter.owed(ended, retry(160)._replace(model=NEW)) is None
    assert not after(ended, retry(100)).kept


def test_nothing_is_handed_over_that_the_meter_may_not_count() -> None:
    """A living gateway settles for what it really sent, which is less than it has kept."""
    record = without_spare()
    assert meter.owed(record, retry(160)) is None
    assert meter.apply(record, retry(160)._replace(writes_off=False)) is Refusal.SHORT
    settled = after(record, Settle(TOKEN, name(2), 50, signed=100, kept=record.kept))
    assert meter.owed(settled, retry(160)) == stream(40, 50)


@pytest.mark.parametrize(
    "late", [Settle(TOKEN, name(2), 200, True, 200), Debit(TOKEN, name(2), 200, 200, secret=SECRET)]
)
def test_a_gateway_that_was_written_off_cannot_close_the_record_or_empty_it(
    late: meter.Write,
) -> None:
    ended = after(without_spare(), retry(160))
    assert meter.apply(ended, late) in (ended, Refusal.SUPERSEDED)


def test_a_debit_that_lands_late_brings_no_old_output_back() -> None:
    assert after(without_spare(), keeping(4, 0, 60)) == without_spare()


def test_no_other_gateway_may_change_what_is_kept() -> None:
    assert not meter.is_own_step(b"another", without_spare(), replace(without_spare(), kept=b""))


@pytest.mark.parametrize("junk", [b"\0", bytes(20), bytes(kept.MOST_BYTES)])
def test_junk_in_its_place_is_no_output(junk: bytes) -> None:
    assert meter.apply(replace(without_spare(), kept=junk), retry(160)) is Refusal.SPENT


def attempt_of(world: Rehearsal, person: Person) -> Attempt | None:
    return world.core_of(person).attempts.get(person.attempts[-1].manifest)


def go_on_until(world: Rehearsal, person: Person, holds: Callable[[], object]) -> None:
    while not holds() and person.request.state not in (State.FINISHED, State.SPENT):
        if person.request.state is State.FAILED:
            person.request.resume(person.request.credit, world.now_s)
        world.run_until(lambda: holds() or person.request.is_over)


def lose_replies_and_the_gateway(world: Rehearsal, person: Person, for_s: float = 5) -> None:
    """The worst death: all that the receipts allow has left, and none of it has arrived."""
    go_on_until(world, person, lambda: (it := attempt_of(world, person)) and it.sent)
    person.alter_reply = lambda _: Reply()
    world.run(for_s)
    world.cores[person.session.route.gateway.key] = world.new_core()
    person.alter_reply = lambda reply: reply


def suffer_the_worst_death(world: Rehearsal) -> Person:
    world.set_pace(0.01)
    person = world.ask()
    world.run_until(lambda: len(person.text) > 50)
    lose_replies_and_the_gateway(world, person, 8)
    world.run_until(lambda: (it := attempt_of(world, person)) and it.ordinal)
    assert meter_of(world).entries[0].sent == len(person.text) + SPARE_TOKENS
    return person


def lose_a_gateway_and_no_reply(world: Rehearsal) -> Person:
    """It costs 64 of the spare, which a receipt allowed while the client was away."""
    person = midway(world)
    person.is_cut_off = True
    world.run(2)
    restart(world)
    person.is_cut_off = False
    world.run_until(lambda: (it := attempt_of(world, person)) and it.ordinal)
    return person


def test_an_answer_does_not_crawl_after_the_worst_death() -> None:
    """The outside check saw 4 output tokens a second."""
    world = Rehearsal()
    person = suffer_the_worst_death(world)
    world.run(10)
    assert person.is_answered


@known_bug("H1", "buys no more")
def test_an_answer_outlives_the_worst_death_and_then_a_wrong_tag() -> None:
    world = Rehearsal(volunteers=24)
    person = suffer_the_worst_death(world)
    wrong_tags(world, world.committee_of(person)[0])
    go_on_until(world, person, lambda: False)
    assert any(each.setback for each in meter_of(world).entries)
    assert person.is_answered, person.request.error


def suffer_a_death_that_leaves(world: Rehearsal, slack: int) -> Person:
    """The dead gateway's last receipt is made to say so."""
    person = midway(world)
    person.is_cut_off = True
    world.run(8)
    restart(world)
    [(token, record)] = world.ledger.meters.items()
    [entry], count = record.entries, len(person.text) + SPARE_TOKENS - slack
    receipt = receipts.seal(person.request.credit.token.signature, entry.attempt.nonce, 99, count)
    world.ledger.meters[token] = replace(record, entries=(replace(entry, receipt=receipt),))
    person.is_cut_off = False
    world.run_until(lambda: (it := attempt_of(world, person)) and it.ordinal)
    assert meter_of(world).entries[0].sent == count
    return person


@known_bug("N-credit-6", "it crawled")
@pytest.mark.parametrize("slack", [8, 10, 15])
def test_half_a_second_opinion_does_not_crawl_on_a_little_slack(slack: int) -> None:
    """It has every other poll. The outside check saw 3.5 output tokens a second, at 15.

    This one lacks 188, and needs 5 a second to have them in half of its time.
    """
    world, turns = Rehearsal(), cycle((True, False))
    world.set_pace(0.01)
    person = suffer_a_death_that_leaves(world, slack)
    person.alter_poll = lambda poll: poll if next(turns) else Poll()
    world.run(4)
    had = len(person.text)
    world.run(20)
    assert len(person.text) - had >= 5 * 20, "it crawled"


@pytest.mark.parametrize("slack", [8, 15, 20])
def test_a_little_slack_still_pays_for_a_wrong_tag(slack: int) -> None:
    world = Rehearsal(volunteers=24)
    world.set_pace(0.01)
    person = suffer_a_death_that_leaves(world, slack)
    wrong_tags(world, world.committee_of(person)[0])
    go_on_until(world, person, lambda: False)
    assert any(each.setback for each in meter_of(world).entries)
    assert person.is_answered, person.request.error


@pytest.mark.parametrize(("slack", "liars"), [(15, 2), (28, 3)])
def test_short_replies_make_a_little_slack_pay_for_several_wrong_tags(
    slack: int, liars: int
) -> None:
    world = Rehearsal(volunteers=40)
    world.set_pace(0.01)
    person = suffer_a_death_that_leaves(world, slack)

    def has_moved_on() -> bool:
        attempt = attempt_of(world, person)
        return bool(attempt and attempt.ordinal and attempt.manifest != spoilt)

    for _ in range(liars):
        spoilt = person.attempts[-1].manifest
        wrong_tags(world, world.committee_of(person)[0])
        go_on_until(world, person, has_moved_on)
    go_on_until(world, person, lambda: False)
    assert person.is_answered, person.request.error
    assert sum(bool(each.setback) for each in meter_of(world).entries) >= liars


@pytest.mark.parametrize("slack", [20, 64, pytest.param(15, marks=known_bug("H1", "buys no more"))])
def test_the_slack_pays_for_kept_output_that_begins_with_a_wrong_tag(slack: int) -> None:
    world = Rehearsal(volunteers=24)
    world.set_pace(0.01)
    person = suffer_a_death_that_leaves(world, slack)
    wrong_tags(world, world.committee_of(person)[0])
    person.alter_reply = lambda reply: Reply() if reply.stream and reply.stream.count else reply
    world.run(5)
    restart(world)
    person.alter_reply = lambda reply: reply
    go_on_until(world, person, lambda: False)
    assert person.is_answered, person.request.error


def test_an_answer_outlives_a_death_and_then_a_wrong_tag_just_before_another() -> None:
    """What is kept after a wrong tag counts as sent, and is of no use."""
    world = Rehearsal(volunteers=24)
    world.set_pace(0.01)
    person = lose_a_gateway_and_no_reply(world)
    wrong_tags(world, host := world.committee_of(person)[0])
    lie = host.alter
    host.alter = lambda it: lie(it) if it.index >= 32 else it
    world.run_until(lambda: (it := attempt_of(world, person)) and it.handover.cap > 32)
    restart(world)
    go_on_until(world, person, lambda: False)
    assert person.is_answered, person.request.error


def test_a_late_closing_by_a_gateway_that_was_written_off_leaves_the_rest_to_be_had() -> None:
    """Its receipt allowed the whole answer, which is 64 more than it has kept."""
    nonce = name(2).nonce
    debit = keeping(5, 40, 136)._replace(up_to=200, receipt=receipts.seal(SECRET, nonce, 5, 200))
    record = after(Meter(300, (Entry(name(1), 300, Status.WRITTEN_OFF, 128),)), debit)
    ended = after(record, retry(160))
    assert meter.owed(ended, retry(160)) == stream(40, 136)
    assert len(after(ended, retry(64)).entries) == 3
    closed = after(ended, Settle(TOKEN, name(2), 200, True, 200))
    assert meter.apply(closed, retry(64)) is not Refusal.SPENT, "its rest was refused"


@pytest.mark.parametrize("deaths", [7, pytest.param(8, marks=known_bug("H1", "buys no more"))])
def test_an_answer_outlives_the_worst_death_of_every_attempt_but_its_last(deaths: int) -> None:
    world = Rehearsal()
    person = suffer_the_worst_death(world)
    world.set_pace(0.15)
    for _ in range(deaths - 1):
        lose_replies_and_the_gateway(world, person, 1)
    go_on_until(world, person, lambda: False)
    assert person.is_answered, person.request.error


def test_kept_output_outlives_the_gateway_that_was_to_hand_it_over() -> None:
    world = Rehearsal()
    person = suffer_the_worst_death(world)
    lose_replies_and_the_gateway(world, person)
    world.run_until(lambda: world.core._owing)
    restart(world)
    world.finish()
    assert person.is_answered, person.request.error


@pytest.mark.parametrize("away_s", [0, 200])
def test_a_reply_that_a_living_gateway_lost_needs_no_spare(away_s: float) -> None:
    world = Rehearsal(gateways=2)
    person = suffer_the_worst_death(world)
    first, attempt = world.core_of(person), attempt_of(world, person)
    assert attempt
    person.alter_reply = lambda reply: Reply() if attempt.sent else reply
    world.run_until(lambda: attempt.sent)
    person.is_cut_off, person.alter_reply = True, lambda reply: reply
    world.run(away_s)
    world.unreachable.add(first)
    person.is_cut_off = False
    go_on_until(world, person, lambda: False)
    assert person.is_answered, person.request.error


def test_a_client_without_the_keys_to_kept_output_is_not_kept_waiting() -> None:
    world = Rehearsal()
    person = suffer_the_worst_death(world)
    lose_replies_and_the_gateway(world, person)
    person.request.stop("its process ends")
    person.request._accepted = None
    try_again(world, person)
    assert person.request.state is State.SPENT


@pytest.mark.parametrize("processes", [2, 3])
def test_the_next_run_reads_what_was_kept_for_one_that_a_long_outage_ended(processes: int) -> None:
    """No reply is lost. Of three, the second run has failed without reaching a gateway."""
    world = Rehearsal()
    world.set_pace(0.01)
    person = lose_a_gateway_and_no_reply(world)
    world.run_until(lambda: (it := attempt_of(world, person)) and it.handover.cap > it.sent)
    world.down.add(world.core)
    for _ in range(processes - 1):
        world.run_until(lambda: person.request.is_over)
        pass_to_another_process(world, person)
        person.request.resume(person.request.credit, world.now_s)
    restart(world)
    world.finish()
    assert person.is_answered, person.request.error


@pytest.mark.parametrize("is_same_process", [True, False])
@pytest.mark.parametrize(
    "alter",
    [
        lambda it, _: replace(it, index=it.index - 1),
        lambda it, _: replace(it, sealed=it.sealed[::-1]),
        lambda it, earlier: replace(it, sealed=earlier.sealed),
        lambda it, _: replace(it, sealed=(it.sealed[0], bytes(len(it.sealed[1])))),
    ],
    ids=["moved", "sides swapped", "another attempt's", "one host's alone"],
)
def test_kept_output_that_a_gateway_has_altered_adds_nothing(
    alter: Callable[[Stream, Stream], Stream], is_same_process: bool
) -> None:
    world = Rehearsal()
    person = suffer_the_worst_death(world)
    earlier = next(it.stream for it in person.replies if it.stream and it.stream.count)
    lose_replies_and_the_gateway(world, person)
    world.run_until(lambda: world.core._owing)
    [refused], had = world.core._owing.values(), person.text
    assert refused.owed
    refused.owed = alter(refused.owed, earlier)
    if not is_same_process:
        person.request.stop("its process ends")
        pass_to_another_process(world, person)
        person.request.resume(person.request.credit, world.now_s)
    world.run_until(lambda: (it := person.request._reader) and it.is_spoilt)
    assert person.text == had
    assert person.request.progress().keys is None, "a forger would get a second guess"


def story(seed: int, tokens: int) -> tuple[Rehearsal, Person]:
    """Seven gateways are lost to it, whenever chance has it, with replies on the way."""
    dice = Random(seed)
    world = Rehearsal(gateways=dice.choice((1, 2)))
    world.set_pace(dice.choice((0.01, 0.05, 0.12)))
    person = world.ask(tokens)
    world.run_until(lambda: person.accepted_at_s)
    for _ in range(7):
        go_on_until(world, person, lambda: (it := attempt_of(world, person)) and it.ordinal)
        world.run(dice.uniform(0, 4))
        person.alter_reply = lambda _: Reply()
        world.run(dice.choice((0, 1, 3)))
        person.is_cut_off, person.alter_reply = True, lambda reply: reply
        key = person.attempts[-1].gateway
        world.run(dice.choice((0, 0, 2, 8)))
        world.cores[key] = world.new_core()
        person.is_cut_off = False
    go_on_until(world, person, lambda: False)
    return world, person


@pytest.mark.parametrize("tokens", [16, 100, 300])
@pytest.mark.parametrize("seed", range(8))
def test_an_honest_token_outlasts_seven_deaths_and_yields_no_more_for_them(
    tokens: int, seed: int
) -> None:
    """A cheat only says that it missed a reply, so all that ever left is counted."""
    world, person = story(seed, tokens)
    assert person.is_answered, person.request.error
    for length in (tokens, 100, 32, 16):
        restart(world)
        ask_on_the_token_of(world, person, length)
    streams = [it.stream for each in world.people for it in each.replies if it.stream]
    left = {(it.manifest, it.index + at) for it in streams for at in range(it.count)}
    assert len(left) <= tokens + SPARE_TOKENS


@pytest.mark.parametrize("tokens", [16, 100, 300])
@pytest.mark.parametrize("pace_s", [0.005, 0.1])
def test_a_closed_record_keeps_a_last_reply_of_any_answer_and_no_more(
    tokens: int, pace_s: float
) -> None:
    world = Rehearsal()
    world.set_pace(pace_s)
    person = world.ask(tokens)

    def lose_the_last(reply: Reply) -> Reply:
        person.is_cut_off = bool(reply.stream and reply.stream.has(tokens - 1))
        return Reply() if person.is_cut_off else reply

    person.alter_reply = lose_the_last
    world.run(180)
    closed, person.alter_reply = meter_of(world), lambda reply: reply
    assert closed.is_closed
    assert len(closed.kept) < 200
    try_again(world, person)
    assert person.is_answered, person.request.error
    assert not ask_on_the_token_of(world, person, 16).text
    assert meter_of(world) == closed


def end_on_the_kept_output_of_a_gateway_that_comes_back() -> tuple[Rehearsal, Person]:
    world = Rehearsal(gateways=2)
    person = suffer_the_worst_death(world)
    core, attempt = world.core_of(person), attempt_of(world, person)
    assert attempt
    world.run_until(lambda: attempt.handover.cap == attempt.length)
    world.down.add(core)
    go_on_until(world, person, lambda: False)
    world.down.clear()
    assert person.is_answered, person.request.error
    assert meter_of(world).entries[-1].status is Status.WRITTEN_OFF
    return world, person


def test_a_gateway_that_was_written_off_stops_writing_and_its_committee_keeps_its_pay() -> None:
    world, person = end_on_the_kept_output_of_a_gateway_that_comes_back()
    record = meter_of(world)
    world.close()
    assert meter_of(world).entries == record.entries
    assert meter_of(world).kept == record.kept
    assert not ask_on_the_token_of(world, person, 16).text


@known_bug("N-check-8", "its record was never closed")
def test_a_whole_answers_record_closes_though_its_last_attempt_was_written_off() -> None:
    world, _ = end_on_the_kept_output_of_a_gateway_that_comes_back()
    assert world.close(), "its record was never closed"
