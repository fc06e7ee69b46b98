"""A committee starts once the ledger shows that its ticket is next, before that is saved."""

import pytest

from blindpair.gateway.attempt import Ending
from blindpair.protocol.dispatch import Cancel, Ended, Outcome, Paid, Run
from blindpair.protocol.receipts import nonce_for
from tests.gateway.test_rests import fail_a_check_elsewhere
from tests.support.mishaps import record_of, restart, send, submission
from tests.support.rehearsal import RECEIPTS, STEP_S, Rehearsal, issuer_key
from tests.support.tokens import mint


class Slow(Rehearsal):
    """Its ledger is read at once, and writes when it is told to."""

    def __init__(self, **how):
        self.unwritten = []
        super().__init__(**how)

    def _save(self, core, save):
        if save.uses:
            self.read(core, save)
            self.unwritten.append((core, save))
        else:
            super()._save(core, save)

    def write(self):
        while self.unwritten:
            core, save = self.unwritten.pop(0)
            super()._save(core, save)
            self.carry_out(core)

    def told(self):
        return [type(each.message) for _, each in self.sent]


def test_the_receipt_follows_the_envelopes_and_is_for_this_gateway_and_attempt():
    world = Slow()
    person = world.ask(16)
    world.run_until(lambda: world.unwritten)
    assert world.told() == [Run] * 4
    assert not world.ledger.writes
    world.write()
    assert world.told() == [Run] * 4 + [Paid] * 4
    world.finish()
    assert person.is_answered
    [entry] = record_of(world).entries
    salt = world.sent[0][1].message.voucher.salt
    assert entry.nonce == nonce_for(world.gateways[0].key, person.attempts[0].manifest, salt)


@pytest.mark.parametrize("number", [0, 3, 4, 5], ids=["spent", "used", "not open", "not next"])
def test_no_committee_sees_a_question_whose_ticket_the_ledger_would_refuse(number):
    world, credit = Slow(seats=20), mint(issuer_key())
    for used in range(4):
        send(world, submission(world, credit, used))
        world.run_until(lambda: world.unwritten)
        world.write()
    restart(world)  # so that only the ledger knows
    world.run(2)
    world.sent.clear()
    send(world, submission(world, credit, number))
    world.run_until(lambda: world.unwritten)
    world.write()
    assert (world.told(), world.ledger.writes) == ([], 4)


def test_the_loser_of_a_race_for_one_ticket_cancels_its_committee():
    world, credit = Slow(gateways=2), mint(issuer_key())
    for core in world.cores.values():
        send(world, submission(world, credit, 0), core)
    world.run_until(lambda: len(world.unwritten) == 2)
    world.write()
    assert world.told() == [Run] * 8 + [Paid] * 4 + [Cancel] * 4
    assert sum(core.totals.endings[Ending.REFUSED] for core in world.cores.values()) == 1


def test_a_write_that_is_repeated_sends_no_envelope_twice():
    world = Slow()
    person = world.ask(16)
    for loses_replies in (True, False):
        world.run_until(lambda: world.unwritten)
        world.ledger.loses_replies = loses_replies
        world.write()
    world.finish()
    assert person.is_answered
    assert world.told() == [Run] * 4 + [Paid] * 4


def test_the_others_are_told_if_a_member_is_lost_during_the_write():
    world = Slow()
    world.ask()
    world.run_until(lambda: world.unwritten)
    world.kill(world.volunteers[world.sent[0][1].volunteer])
    world.write()
    assert world.told() == [Run] * 4 + [Cancel] * 4


@pytest.mark.parametrize(("write_s", "is_blamed"), [(0.25, True), (9, False)])
@pytest.mark.parametrize("outcome", [Outcome.UNPAID, Outcome.SILENT, Outcome.ABANDONED])
def test_an_ending_is_excused_only_if_the_receipt_was_late(write_s, is_blamed, outcome):
    world = Slow()
    world.ask()
    world.run_until(lambda: world.unwritten)
    world.run(write_s)
    world.write()
    [attempt] = world.core.attempts.values()
    member = world.volunteers[attempt.committee.hosts[0]]
    world.tell(world.core, member, Ended(attempt.manifest, outcome))
    assert attempt.ending is Ending.MEMBER_QUIT
    assert bool(world.core.health._circuits) is is_blamed


class Mute(Slow):
    """Nor is a batch read until it is written."""

    def read(self, core, save):
        pass


def test_a_spent_token_that_started_unread_gets_no_receipt_and_no_second_start():
    world, credit = Mute(), mint(issuer_key())
    send(world, submission(world, credit, 0))
    world.run_until(lambda: world.unwritten)
    world.write()
    restart(world)  # so that only the ledger knows
    world.run(2)
    world.sent.clear()
    for _ in range(2):
        send(world, submission(world, credit, 0))
        world.run(2)
        world.write()
    assert (world.told(), world.ledger.writes) == ([Run] * 4 + [Cancel] * 4, 1)


@pytest.mark.parametrize("steps", range(6))
def test_an_outage_starts_one_batch_for_nothing_and_its_askers_are_answered(steps):
    world = Rehearsal(seats=20)
    world.run(3 + steps * STEP_S)
    for _ in range(8):
        world.ask(16)
        world.run(STEP_S)
    save, silent = world._save, []
    world._save = lambda core, batch: silent.append(batch)
    world.sent.clear()
    world.run(15)
    assert len({at_s for at_s, send in world.sent if isinstance(send.message, Run)}) == 1
    world._save = save
    for batch in silent:
        world.core.saved(batch, None, RECEIPTS, world.now_s)
    world.finish()
    assert all(person.is_answered for person in world.people)


def test_a_start_that_a_rest_held_back_leaves_with_the_verdict_and_waits_for_no_write():
    world = Slow(volunteers=40)
    person = world.ask(16)
    world.run_until(lambda: world.core.in_flight)
    liar = fail_a_check_elsewhere(world, world.committee_of(person))
    world.run_until(lambda: world.unwritten)
    world.core.read_directory(world.now_s)
    world.run(STEP_S)
    assert world.told() == []
    world.evict(liar)
    world.core.read_directory(world.now_s)
    world.carry_out(world.core)
    assert world.told() == [Run] * 4
    world.write()
    world.finish()
    assert (person.is_answered, len(person.attempts)) == (True, 1)
