"""Output that is made and never sent: enough is forgiven to save an answer, and no more."""

from random import Random

import pytest
from msgspec.structs import replace

from blindpair.client.request import State
from blindpair.gateway.core import Core
from blindpair.ledger.meter import (
    MAX_ENTRIES,
    SPARE_TOKENS,
    Attempt,
    Debit,
    Meter,
    Refusal,
    Settle,
    Status,
    apply,
    follows,
)
from blindpair.ledger.records import TokenId
from blindpair.model import catalogue
from blindpair.protocol.dispatch import TOKENS_PER_REPORT, Ended, FromVolunteer, Outcome, Tokens
from blindpair.protocol.envelopes import SEALED_TOKEN_BYTES
from blindpair.protocol.roster import Roster
from tests.support.amending import amended, roster_under
from tests.support.known_bugs import known_bug
from tests.support.rehearsal import STEP_S, Person, Rehearsal, midway
from tests.support.stand_ins import Volunteer, Work

TOKEN = TokenId(0, bytes(32))
OLD, NEW = b"o" * 32, b"n" * 32


def name(number: int) -> Attempt:
    return Attempt(number, bytes(8), (b"a" * 32, b"b" * 32, b"c" * 32, b"d" * 32))


def meter_of(world: Rehearsal) -> Meter:
    [meter] = world.ledger.meters.values()
    return meter


def ask_on_the_token_of(world: Rehearsal, first: Person, tokens: int) -> Person:
    again = world.ask(tokens, first.request.credit)
    again.request._attempts = 10 * len(world.people)  # a client numbers its own submissions
    world.run_until(lambda: again.request.is_over)
    return again


def sign_junk_and_quit(world: Rehearsal, manifest: bytes) -> None:
    """Host A does so before its partner has signed anything that could contradict it."""
    work = world.work[world.core].pop(manifest)
    host, length = work.committee[0], world.core.attempts[manifest].length
    junk = Tokens.signed(host.signer, manifest, 0, bytes(SEALED_TOKEN_BYTES * length))
    world.tell(world.core, host, junk)
    world.tell(world.core, host, Ended(manifest, Outcome.FULL))


@pytest.mark.parametrize("loss", ["a host", "the gateway", "the gateway, unseen"])
def test_an_answer_outlives_a_host_that_signs_junk_and_then_an_ordinary_loss(loss: str) -> None:
    world = Rehearsal(volunteers=24)
    world.set_pace(0.05)
    person = world.ask()
    world.run_until(lambda: world.work[world.core])
    sign_junk_and_quit(world, person.attempts[0].manifest)
    world.run_until(lambda: len(person.text) > 50)
    assert meter_of(world).entries[0].waste == 300
    assert meter_of(world).entries[0].debited == 0
    if loss == "a host":
        world.kill(world.committee_of(person)[0])
    else:
        person.is_cut_off = loss.endswith("unseen")
        world.run(15 * person.is_cut_off)
        world.cores[world.gateways[0].key] = world.new_core()
        person.is_cut_off = False
    world.finish()
    assert person.is_answered


def test_a_question_does_not_meet_a_host_that_signs_junk_twice() -> None:
    """The other two committees are away for a while, so the client keeps naming the first."""
    world = Rehearsal(volunteers=40)
    person = world.ask()
    world.run_until(lambda: world.work[world.core])
    liars = person.attempts[0].committee.hosts
    others = [each for each in world.volunteers.values() if each not in world.committee_of(person)]
    for step in range(160):
        for each in others:
            each.is_leaving = step < 120
            world.tell(world.core, each, each.advertise())
        for manifest in list(world.work[world.core]):
            if world.core.attempts[manifest].committee.hosts == liars:
                sign_junk_and_quit(world, manifest)
        world.run(STEP_S)
    world.finish()
    assert person.is_answered
    assert [each.committee.hosts for each in person.attempts].count(liars) == 1


def test_an_answer_outlives_two_gateways_that_each_die_with_all_of_it_unfetched() -> None:
    world = Rehearsal()
    person = world.ask()
    world.run_until(lambda: person.text)
    for entries in (1, 2):
        world.run_until(lambda entries=entries: len(meter_of(world).entries) == entries)  # type: ignore[misc]
        person.is_cut_off = True
        world.run(8)
        world.cores[world.gateways[0].key] = world.new_core()
        person.is_cut_off = False
    world.finish()
    assert person.is_answered
    statuses = [entry.status for entry in meter_of(world).entries]
    assert statuses == [Status.WRITTEN_OFF, Status.WRITTEN_OFF, Status.OPEN]


def test_a_late_settlement_changes_nothing_that_was_written_off() -> None:
    world = Rehearsal(gateways=2)
    person = midway(world)
    person.is_cut_off = True
    world.run(10)
    world.unreachable.add(first := world.core_of(person))
    world.without_ledger.add(first)
    person.is_cut_off = False
    world.run_until(lambda: len(meter_of(world).entries) == 2)
    written_off = meter_of(world).entries[0]
    assert (written_off.status, written_off.debited) == (Status.WRITTEN_OFF, 300)
    world.without_ledger.clear()
    assert world.close() == [person.attempts[-1].committee.members]
    assert person.is_answered
    writes = [write for _, batch in world.ledger.batches for write in batch]
    assert any(isinstance(it, Settle) and it.attempt == written_off.attempt for it in writes)
    assert meter_of(world).entries[0] == written_off


@pytest.mark.parametrize("gateways", [1, 2])
def test_a_client_cannot_have_a_living_gateways_debit_written_off(gateways: int) -> None:
    world = Rehearsal(gateways=gateways)
    first = world.ask()
    world.finish()
    for _ in range(4):
        assert not ask_on_the_token_of(world, first, 300).text
    assert [entry.status for entry in meter_of(world).entries] == [Status.SETTLED]


def change_the_model(world: Rehearsal) -> None:
    world.model = catalogue.load("small")
    federation = world.federation
    rules = replace(world.rules, model_name="small", model_digest=world.model.digest)
    later = amended(federation.config, federation.groups.values(), rules=rules)
    signed = roster_under(*later, world.listing, federation.registries)
    world.directory.add_roster(signed)
    world.roster = Roster(federation.config, signed)


def test_after_a_change_of_model_a_token_pays_for_the_whole_answer_again() -> None:
    world = Rehearsal()
    first = world.ask()
    world.run_until(lambda: len(first.text) > 250)
    first.is_present = False
    change_the_model(world)
    assert ask_on_the_token_of(world, first, 300).is_answered
    assert meter_of(world).model == world.model.digest
    assert [entry.debited for entry in meter_of(world).entries] == [300, 300]


@pytest.mark.parametrize("length", [16, 100, 300, 1000])
def test_to_alternate_between_two_models_buys_no_more_than_twice_the_allowance(length: int) -> None:
    meter: Meter | None = None
    for number in range(8):
        model = NEW if meter and meter.model == OLD else OLD
        debit = Debit(TOKEN, name(number), length, length, False, model, True)
        if isinstance(result := apply(meter, debit), Meter):
            meter = result
    assert meter
    assert result is Refusal.SPENT
    assert 2 * length <= meter.debited <= 2 * (length + min(length, SPARE_TOKENS))


def test_the_ledger_ends_the_same_whether_or_not_the_client_fetches() -> None:
    def story(leaves_at: int) -> list[object]:
        world = Rehearsal()
        world.set_pace(0.05)
        person = world.ask()
        world.run_until(lambda: world.core.in_flight)
        seen: list[object] = []
        for step in range(520):
            person.is_present = step < leaves_at
            world.run(STEP_S)
            for meter in world.ledger.meters.values():
                seen.append([(it.debited, it.status, it.sent, it.waste) for it in meter.entries])
        assert meter_of(world).is_closed
        return [seen, world.ledger.view()]

    assert story(0) == story(30) == story(520)


@pytest.mark.parametrize("seed", range(20))
def test_every_record_that_writes_can_make_follows_from_all_before_it(seed: int) -> None:
    dice, history = Random(seed), list[Meter | None]([None])
    for step in range(200):
        attempt = name(step // 4 - dice.choice((0, 0, 0, 1, 2)) + 2)
        a, b, c = (dice.choice((0, 0, dice.randrange(150))) for _ in range(3))
        model = NEW if dice.random() < 0.03 else OLD
        debit = Debit(TOKEN, attempt, a if step else 300, b, False, model, dice.random() < 0.3)
        settle = Settle(TOKEN, attempt, a, dice.random() < 0.02, b, c, dice.random() < 0.8)
        if isinstance(result := apply(history[-1], dice.choice((debit, settle))), Meter):
            assert all(follows(each, result) for each in history)
            assert all(each == result or not each or not follows(result, each) for each in history)
            assert len(result.entries) <= MAX_ENTRIES
            history.append(result)


def test_a_token_buys_two_short_answers_at_most() -> None:
    world = Rehearsal()
    first = world.ask(16)
    world.finish()
    assert sum(len(ask_on_the_token_of(world, first, 16).text) for _ in range(7)) <= 16


def test_a_token_whose_answer_was_fetched_buys_no_other_if_its_gateway_restarts() -> None:
    """Its receipt tells this client from one that was cut off, and fetched nothing."""
    world = Rehearsal()
    first = world.ask()
    world.finish()
    world.cores[world.gateways[0].key] = world.new_core()
    world.run(2)
    assert not ask_on_the_token_of(world, first, 300).text, "it bought a second whole answer"


@known_bug("H2", "a second whole answer")
def test_a_token_whose_answer_was_fetched_buys_no_other_if_the_model_changes() -> None:
    world = Rehearsal()
    first = world.ask()
    world.finish()
    change_the_model(world)
    assert not ask_on_the_token_of(world, first, 300).text, "it bought a second whole answer"


@pytest.mark.parametrize("loses_a_host", [False, True])
def test_a_client_that_was_away_for_three_minutes_continues_on_its_token(
    loses_a_host: bool,
) -> None:
    """Its gateway has settled as if all had been fetched. Only the receipt says otherwise."""
    world = Rehearsal()
    person = midway(world)
    person.is_cut_off = True
    if loses_a_host:
        [attempt] = world.core.in_flight
        world.run_until(lambda: attempt.output.count > 260)
        world.kill(world.committee_of(person)[0])
    world.run(180)
    person.is_cut_off = False
    person.request.resume(person.request.credit, world.now_s)
    world.finish()
    assert person.is_answered, person.request.error


def after_junk(world: Rehearsal) -> Person:
    """Its second attempt has just begun."""
    person = world.ask()
    world.run_until(lambda: world.work[world.core])
    sign_junk_and_quit(world, person.attempts[0].manifest)
    world.run_until(lambda: world.work[world.core])
    return person


@pytest.mark.parametrize("pace_s", [0.01, 0.15])
def test_all_that_an_accomplice_reads_still_counts_once_hosts_must_keep_in_step(
    pace_s: float,
) -> None:
    world = Rehearsal(volunteers=24)
    world.set_pace(pace_s)
    person = after_junk(world)
    [work] = world.work[world.core].values()
    accomplice, tell = work.committee[0], world.tell

    def withhold(core: Core, volunteer: Volunteer, message: FromVolunteer) -> None:
        if not (volunteer is accomplice and isinstance(message, Tokens)):
            tell(core, volunteer, message)

    world.tell = withhold  # type: ignore[method-assign]
    world.run_until(lambda: len(meter_of(world).entries) == 3)
    assert 0 < work.sent <= meter_of(world).entries[1].waste <= 96
    world.tell = tell  # type: ignore[method-assign]
    world.finish()
    assert person.is_answered, person.request.error


@pytest.mark.parametrize("has_met_junk", [False, True])
def test_honest_hosts_whose_reports_are_read_out_of_step_lose_nothing(has_met_junk: bool) -> None:
    """As by a gateway that was paused. It costs an attempt only if the token is at risk."""
    world = Rehearsal(volunteers=24)
    world.set_pace(0.01)
    person = after_junk(world) if has_met_junk else world.ask()
    world.run_until(lambda: world.work[world.core])
    [work] = world.work[world.core].values()
    for host, tokens in work.run(2):
        world.tell(world.core, host, tokens)
    world.carry_out(world.core)
    world.finish()
    assert person.is_answered, person.request.error
    assert len(person.attempts) == (3 if has_met_junk else 1)
    assert not any(entry.waste for entry in meter_of(world).entries[has_met_junk:])


def all_reports(work: Work) -> list[tuple[Volunteer, FromVolunteer]]:
    """Of each host in turn, at a pace of 0.01 s."""
    reports = list[tuple[Volunteer, FromVolunteer]]()
    while not work.is_done:
        reports += work.run(0.01 * TOKENS_PER_REPORT)
    return reports


def read_out_of_step(world: Rehearsal) -> None:
    """A paused gateway finds all that is left of the answer waiting, and reads one link first."""
    world.run_until(lambda: any(not each.is_done for each in world.work[world.core].values()))
    [work] = [each for each in world.work[world.core].values() if not each.is_done]
    reports = all_reports(work)
    for host, tokens in reports[::2] + reports[1::2]:
        world.tell(world.core, host, tokens)
    world.carry_out(world.core)


@pytest.mark.parametrize("junk_hosts", [1, 2])
def test_what_honest_hosts_report_after_the_cancellation_is_not_waste(junk_hosts: int) -> None:
    """Their reports come in pieces, so the attempt is cancelled with most of them unread."""
    world = Rehearsal(volunteers=40)
    world.set_pace(0.01)
    person = after_junk(world)
    if junk_hosts == 2:
        sign_junk_and_quit(world, person.attempts[-1].manifest)
    read_out_of_step(world)
    world.finish()
    assert person.is_answered, person.request.error
    assert meter_of(world).entries[junk_hosts].waste < TOKENS_PER_REPORT


def test_a_tokens_last_attempt_need_not_keep_in_step(monkeypatch: pytest.MonkeyPatch) -> None:
    """There is no other to save anything for."""
    monkeypatch.setattr("blindpair.ledger.meter.MAX_ATTEMPTS", 2)
    world = Rehearsal(volunteers=40)
    world.set_pace(0.01)
    person = after_junk(world)
    read_out_of_step(world)
    world.finish()
    assert person.is_answered, person.request.error


@known_bug("H2", "its committees made 1200 output tokens")
def test_a_client_that_delays_the_cancellations_keeps_to_the_limit_on_waste() -> None:
    """Its accomplice signs nothing, and the honest host's link is held up until all is made."""
    world, made = Rehearsal(volunteers=40), 0
    world.set_pace(0.01)
    request = world.ask().request
    while request.state is not State.SPENT:
        if request.is_over:
            world.run(600)  # The question then has new committees.
            request.resume(request.credit, world.now_s)
        world.run_until(lambda: world.work[world.core] or request.is_over)
        if world.work[world.core]:
            manifest, work = world.work[world.core].popitem()
            for host, tokens in all_reports(work)[::2]:
                world.tell(world.core, host, tokens)
            world.tell(world.core, work.committee[1], Ended(manifest, Outcome.FULL))
            made += 300
    assert made <= 2 * meter_of(world).allowance, f"its committees made {made} output tokens"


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
    assert all(each.is_lopsided for each in world.core.in_flight)
    world.core.excuse(unheard)
    for key in sorted(unheard):
        world.core.lose(key, world.now_s)
    world.finish()
    assert [each.request.error for each in people if not each.is_answered] == []


@pytest.mark.parametrize(
    "has_met_junk", [False, pytest.param(True, marks=known_bug("N-worker-1", "pair is rested"))]
)
def test_an_honest_pair_is_not_rested_for_reports_that_miss_one_batch(has_met_junk: bool) -> None:
    """Host B's link is held up. If the token is at risk, the attempt is cancelled meanwhile."""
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
    assert not attempt.is_lopsided
    members = world.core.health.members(attempt.committee, world.now_s, attempt.epoch)
    assert members, "the honest pair is rested"
