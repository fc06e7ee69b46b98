"""Nothing that a client says or does takes pay from a committee (K-4)."""

from collections import Counter

import pytest
from msgspec.structs import replace

from blindpair.client.book import Book
from blindpair.gateway.attempt import Ending
from blindpair.gateway.counts import Postbag
from blindpair.protocol import tickets
from blindpair.protocol.dispatch import Counted, Filed, Forgone, Run
from blindpair.protocol.tickets import TICKETS, FinalCount, Ticket, paid_output
from tests.support.mishaps import record_of, restart, send, submission
from tests.support.rehearsal import Rehearsal, midway


def count_writes(world):
    return [(at_s, save) for at_s, save in world.ledger.batches if save.counts]


def test_an_answer_that_finishes_takes_one_write():
    person = (world := Rehearsal()).ask()
    world.count_up()
    assert world.ledger.pay == dict.fromkeys(person.attempts[0].committee.members, 300)
    assert not count_writes(world)


@pytest.mark.parametrize("loses_gateway", [False, True])
def test_a_client_that_denies_what_it_took_takes_no_pay_away(loses_gateway):
    """A gateway that never saw its fetches is asked for the whole answer again."""
    person = midway(world := Rehearsal(volunteers=40))
    taken, (_, partner, *_) = len(person.text), world.committee_of(person)
    world.kill(partner)
    if loses_gateway:
        restart(world)
    person.request.output = ""
    world.count_up()
    assert person.is_answered
    first, second = paid_output(record_of(world))
    assert taken <= first == world.given(person.attempts[0].manifest) < 300
    assert second == 300 - person.attempts[1].start


def test_sixteen_tickets_at_two_gateways_each_pay_for_all_that_was_given():
    world = Rehearsal(volunteers=40, gateways=2)
    world.set_pace(0.005)
    person = world.ask(1000)
    world.finish()
    due, cores = Counter(dict.fromkeys(person.attempts[0].committee.members, 1000)), world.cores
    (token,) = world.ledger.records
    for number in range(1, TICKETS):
        record = world.ledger.records[token]
        aged = int(world.now_s) - tickets.OPENS_AFTER_S[number]
        world.ledger.records[token] = tickets.Record(
            record.token, record.holder, aged, record.entries
        )
        committee, core = world.draw_committee(), list(cores.values())[number % 2]
        send(world, submission(world, person.credit, number, committee, tokens=1000), core)
        world.finish()
        due.update(dict.fromkeys(committee.members, 1000))
    world.count_up()
    assert (world.ledger.writes, world.ledger.pay) == (TICKETS, due)


def test_envelopes_that_lost_a_race_for_one_ticket_get_no_other():
    """Their members have begun on them, so they would refuse, and have no count for that entry."""
    person = (world := Rehearsal()).ask()
    world.finish()
    charged, save = dict(world.ledger.records), world._save
    mark, holder = record_of(world).stub.mark, person.credit.holder

    def send_on(number, submit):
        ticket = Ticket.signed(holder, number, 16, submit.ticket.members, mark)
        world.core.bookings.by_holder.clear()  # as when it has been silent for a while
        send(world, replace(submit, ticket=ticket))
        world.run(5)

    def read_too_soon(core, batch):
        core.read(batch, charged, world.now_s)
        save(core, batch)

    winner, loser = (submission(world, person.credit, 1) for _ in range(2))
    send_on(1, winner)
    world._save = read_too_soon
    send_on(1, loser)
    world._save = save
    runs = [it.message for _, it in world.sent if isinstance(it.message, Run)]
    assert runs[-1].part.manifest == loser.question.manifest
    send_on(2, loser)
    assert len(record_of(world).entries) == 2
    send_on(2, submission(world, person.credit, 2))
    assert len(record_of(world).entries) == 3


def test_a_committee_that_lost_a_member_before_its_start_is_paid_nothing_and_sees_nothing():
    person = (world := Rehearsal(volunteers=40)).ask()
    world.run_until(lambda: world.core.in_flight)
    world.kill(world.committee_of(person)[0])
    world.count_up()
    assert list(paid_output(record_of(world))) == [0, 300]
    assert world.core.totals.endings[Ending.MEMBER_LOST] == 1
    told = [it.message for _, it in world.sent if isinstance(it.message, Run | Forgone)]
    assert list(map(type, told)) == [Forgone] * 4 + [Run] * 4


@pytest.mark.parametrize("is_noticed", [False, True])
def test_a_ticket_that_was_saved_while_its_members_were_cut_off_pays_nothing(is_noticed):
    """W-record-2. Their `Run` is lost, or else their `Forgone` is."""

    def lose_links():
        for key in world.volunteers:
            world.core.lose(key, world.now_s)

    person = (world := Rehearsal(volunteers=40)).ask()
    world.run_until(lambda: world.core.in_flight)
    world.deliver = lambda *_: None
    for volunteer in world.volunteers.values():
        volunteer.is_awake = False
    if is_noticed:
        lose_links()
    world.run(10)
    lose_links()
    world.run(20)
    world.deliver = world._deliver
    for volunteer in world.volunteers.values():
        volunteer.is_awake = True
    world.count_up()
    assert person.is_answered
    assert list(paid_output(record_of(world))) == [0, 300]
    world.run(200)
    assert not world.core._reminders._by_member


def test_no_member_learns_which_key_a_token_is_under():
    """Soon after a change of keys, an issuer could name the few who hold the new one's tokens."""
    person = midway(world := Rehearsal(volunteers=40))
    world.kill(world.committee_of(person)[1])
    world.count_up()
    vouchers = [it.message.voucher for _, it in world.sent if isinstance(it.message, Run)]
    assert {each.token for each in vouchers} == {person.credit.token.id}
    assert next(paid_output(record_of(world))) < 300


def test_a_count_is_tried_under_every_key_that_could_have_its_record():
    count, bag = FinalCount(bytes(16), 0, 0, bytes(64)), Postbag()
    bag.add(b"member", Counted(bytes(32), count), [4, 5])
    assert list(bag.take(busy=())) == [(4, bytes(32)), (5, bytes(32))]


def test_counts_outlast_an_outage_and_a_flood_of_false_ones():
    person = midway(world := Rehearsal(volunteers=40))
    world.kill(world.committee_of(person)[1])
    world.finish()
    (token,), liar = world.ledger.records, world.committee_of(person)[0]
    world.ledger.is_up = False
    for at in range(5000):
        count = FinalCount(record_of(world).entries[1].nonce, at % 4, 0, at.to_bytes(64))
        world.tell(world.core, liar, Counted(token.digest if at % 2 else at.to_bytes(32), count))
    world.hand_in_counts()
    world.run(20)
    world.ledger.is_up = True
    world.run(6)
    assert world.core.postbag
    assert list(paid_output(record_of(world))) == [
        world.given(each.manifest) for each in person.attempts
    ]
    assert max(sum(map(len, save.counts.values())) for _, save in count_writes(world)) < 20


def filings(world):
    return {it.volunteer for _, it in world.sent if isinstance(it.message, Filed)}


def stopped_short():
    person = midway(world := Rehearsal(volunteers=40))
    members = {each.key for each in world.committee_of(person)}
    world.kill(lost := world.committee_of(person)[1])
    world.finish()
    return world, members - {lost.key}


def test_members_are_told_once_the_ledger_has_their_counts_and_no_sooner():
    world, members = stopped_short()
    world.ledger.is_up = False
    world.hand_in_counts()
    world.run(60)
    assert not filings(world)
    world.ledger.is_up = True
    world.run(6)
    assert filings(world) == members


def test_they_are_not_told_so_while_a_restored_ledger_lacks_the_record():
    world, _ = stopped_short()
    world.ledger.records.clear()
    world.count_up()
    assert count_writes(world)
    assert not filings(world)


def test_a_count_that_the_ledger_keeps_refusing_is_left_to_its_member():
    """R-6."""
    world, _ = stopped_short()
    before, save = dict(world.ledger.records), world.ledger.save
    world.ledger.save = lambda *batch: dict.fromkeys(save(*batch)) | before
    world.count_up()
    assert not filings(world)


def require_an_answer(world, person):
    world.run_until(lambda: person.request.is_over)
    assert person.is_answered, person.request.error


@pytest.mark.parametrize("is_read_by_thief", [False, True])
def test_a_second_try_finishes_though_a_thief_has_used_a_ticket(is_read_by_thief):
    """U-receipts-1."""
    owner = midway(world := Rehearsal(volunteers=40))
    owner.request.stop("the client hung up")
    thief = world.ask(credit=owner.credit)
    thief.request.book = Book.of(owner.request.book.kept())
    world.run_until(lambda: thief.request.book.kept().next == 2)
    world.run_until(lambda: not is_read_by_thief or len(thief.text) > 50)
    thief.is_present = False
    world.ask_again(owner)
    require_an_answer(world, owner)


@pytest.mark.parametrize("is_behind", [False, True])
def test_so_does_one_whose_book_is_the_last_that_the_keyring_took(is_behind):
    """U-receipts-2."""
    person = midway(world := Rehearsal(volunteers=40))
    earlier = person.request.book.kept()
    world.run_until(lambda: len(person.text) > 150)
    person.request.stop("the agent was killed")
    heir = world.ask(prompt="question 0")
    heir.request.book = Book.of(earlier if is_behind else person.request.book.kept())
    require_an_answer(world, heir)
