"""Records from before protocol 8 keep their pay, which went by their holders' receipts."""

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.client.book import Book
from blindpair.protocol import tickets
from blindpair.protocol.tickets import Entry, NotNow, Receipt, Record, Stub, Ticket, Use
from blindpair_lab.bench.books import MEMBERS
from tests.support.rehearsal import issuer_key
from tests.support.tokens import mint

CREDIT = mint(issuer_key())


def paid(*signed):
    entries = tuple(
        Entry(Ticket(at, length, MEMBERS, bytes(8), bytes(64), said and Receipt(*said)), bytes(8))
        for at, (length, said) in enumerate(signed)
    )
    return list(tickets.paid_output(Record(CREDIT.token, bytes(32), 0, entries)))


@pytest.mark.parametrize(
    ("signed", "due"),
    [
        pytest.param([(300, (0, 0)), (230, (1, 70))], [70, 230], id="a failover"),
        pytest.param([(300, (0, 0)), (300, (1, 70))], [70, 300], id="another model"),
        pytest.param([(300, (2, 0)), (300, (1, 0))], [300, 300], id="a ticket that was kept"),
        pytest.param([(16, (0, 0)), (16, (1, 999))], [16, 16], id="a boast"),
        pytest.param([(300, None), (230, None), (300, (0, 9))], [70, 9, 300], id="the upgrade"),
        pytest.param([(1023, (at, 1023)) for at in range(3)], [1023, 1023, 0], id="a self-dealer"),
    ],
)
def test_each_ticket_pays_what_was_taken_on_it(signed, due):
    assert paid(*signed) == due


def test_nobody_else_can_change_a_receipt():
    fields, receipt = (1, 230, MEMBERS, bytes(8)), Receipt(1, 70)
    ticket = Ticket(*fields, CREDIT.holder.sign("ticket", encode((*fields, receipt))), receipt)
    assert ticket.is_signed_by(CREDIT.holder.public)
    for other in (None, Receipt(1, 0), Receipt(2, 70)):
        assert not replace(ticket, receipt=other).is_signed_by(CREDIT.holder.public)


@pytest.mark.parametrize("marked_by", ["a copy", "this question", "a stranger"])
def test_a_stub_shows_a_copied_wallet_that_its_token_is_spent(marked_by):
    ours = tickets.own_mark(CREDIT, b"this one")
    marks = {
        "a copy": tickets.own_mark(CREDIT, b"another!"),
        "this question": ours,
        "a stranger": tickets.own_mark(mint(issuer_key()), b"another!"),
    }
    book = Book(CREDIT, ours)
    use = Use(CREDIT.token, book.holder.public, Entry(book.sign(16, MEMBERS, 0), bytes(8)))
    refusal = tickets.enter(Stub(1, marks[marked_by], 0), use, 9999)
    assert isinstance(refusal, NotNow)
    book.note_not_now(refusal)
    assert book.is_spent == (marked_by == "a copy")


def test_a_ticket_does_not_show_how_often_it_was_signed():
    """A relay can let an offer lapse, and a replica reads the ticket."""
    plain, held_up = (Book(CREDIT, bytes(8)) for _ in range(2))
    for _ in range(3):
        *_, ticket = (held_up.sign(16, MEMBERS, 0) for _ in range(3))
        assert ticket == plain.sign(16, MEMBERS, 0)
        for book in (plain, held_up):
            book.note_saved(ticket)
