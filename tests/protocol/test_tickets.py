"""The rule of tickets, with its real times and signatures."""

import os

import pytest
from msgspec.structs import replace

from blindpair.protocol import tickets
from blindpair.protocol.privacy_pass import Credit
from blindpair.protocol.tickets import Entry, Members, NotNow, Record, Ticket, Use
from tests.support.tokens import mint
from tests.web.world import NOW_S, World

FIRST: Members = (b"a" * 32, b"b" * 32, b"c" * 32, b"d" * 32)
SECOND: Members = (b"e" * 32, b"f" * 32, b"g" * 32, b"d" * 32)


@pytest.fixture(scope="module")
def credit() -> Credit:
    return mint(World().issuer_key)


def use_of(credit: Credit, number: int, length: int = 300, members: Members = FIRST) -> Use:
    ticket = Ticket.signed(credit.holder, number, length, members)
    return Use(credit.token, credit.holder.public, Entry(ticket, os.urandom(8), ()))


def record_of(*uses: Use) -> Record:
    return Record(uses[0].token, uses[0].holder, NOW_S, tuple(use.entry for use in uses))


@pytest.mark.parametrize(
    ("age_s", "most"),
    [(-30, 4), (15, 4), (16, 5), (90, 7), (600, 10), (3600, 11), (60 * 86400, 16), (2**31, 16)],
)
def test_a_liar_that_tries_every_number_gets_the_tickets_that_are_open(
    credit: Credit, age_s: int, most: int
) -> None:
    record = record_of(use_of(credit, 0))
    for number in [*range(tickets.TICKETS)] * 2:
        result = tickets.enter(record, use_of(credit, number), NOW_S + age_s)
        if isinstance(result, Record):
            assert tickets.follows(record, result, NOW_S + age_s)
            record = result
    assert len(record.entries) == most == tickets.open_by(age_s)


def test_a_write_may_be_repeated_but_another_gateway_cannot_run_the_same_ticket(
    credit: Credit,
) -> None:
    use = use_of(credit, 0)
    assert tickets.enter(None, use, NOW_S) == (record := record_of(use))
    assert tickets.enter(record, use, NOW_S + 9) == record
    assert tickets.enter(record, use_of(credit, 0), NOW_S) == NotNow(1, 0, use.entry.ticket)


def test_a_refusal_names_the_next_ticket_and_its_wait(credit: Credit) -> None:
    uses = [use_of(credit, number) for number in range(5)]
    assert tickets.enter(None, uses[1], NOW_S) == NotNow(0)
    refusal = tickets.enter(record_of(*uses[:4]), uses[4], NOW_S + 6)
    assert refusal == NotNow(4, 10, uses[0].entry.ticket)


def test_the_gate_lets_through_only_the_next_ticket_as_its_holder_signed_it(credit: Credit) -> None:
    uses = [use_of(credit, number) for number in range(3)]
    old, new = record_of(uses[0]), record_of(*uses[:2])
    first, second = new.entries
    stranger = mint(World().issuer_key)
    assert tickets.follows(old, new, NOW_S)
    assert tickets.follows(None, old, NOW_S - tickets.CLOCK_SLACK_S)
    assert not tickets.follows(None, old, NOW_S - tickets.CLOCK_SLACK_S - 1)
    assert not tickets.follows(None, new, NOW_S)
    assert not tickets.follows(None, record_of(uses[1]), NOW_S)
    for wrong in (
        old,
        record_of(*uses),
        record_of(uses[0], uses[2]),
        record_of(use_of(credit, 0), uses[1]),
        record_of(uses[0], use_of(stranger, 1)),
        replace(new, charged_at_s=NOW_S - 1),
        replace(new, token=stranger.token),
        replace(new, entries=(first, replace(second, ticket=replace(second.ticket, length=9)))),
        replace(
            new, entries=(first, replace(second, ticket=replace(second.ticket, members=SECOND)))
        ),
    ):
        assert not tickets.follows(old, wrong, NOW_S)


def test_a_record_takes_no_ticket_of_another_question(credit: Credit) -> None:
    first = use_of(credit, 0)
    other = Ticket.signed(credit.holder, 1, 300, FIRST, b"another!")
    second = replace(first, entry=Entry(other, bytes(8), ()))
    assert tickets.enter(record_of(first), second, NOW_S) == NotNow(1, 0, first.entry.ticket)
    assert not tickets.follows(record_of(first), record_of(first, second), NOW_S)
    assert not replace(other, mark=first.entry.ticket.mark).is_signed_by(credit.holder.public)


@pytest.mark.parametrize("rest", [230, 300, 500])
def test_no_later_ticket_changes_what_an_earlier_pays(credit: Credit, rest: int) -> None:
    shares = tickets.pay(record_of(use_of(credit, 0), use_of(credit, 1, rest, SECOND)))
    assert [shares[key] for key in (FIRST[0], SECOND[0], FIRST[3])] == [300, rest, 300 + rest]
    assert shares.total() == 4 * (300 + rest)


@pytest.mark.parametrize("number", range(4, tickets.TICKETS))
def test_the_gate_alone_says_when_a_ticket_opens(credit: Credit, number: int) -> None:
    *used, use = [use_of(credit, each) for each in range(number + 1)]
    old, new = record_of(*used), record_of(*used, use)
    assert tickets.propose(old, use, NOW_S) == new
    opens_at_s = NOW_S + tickets.OPENS_AFTER_S[number]
    assert not tickets.follows(old, new, opens_at_s - 1)
    assert tickets.follows(old, new, opens_at_s)
    assert tickets.follows(old, new, NOW_S - 7200) == (number < 7)
