"""An attack proves nothing if the books refuse it for its shape, before reading what it writes."""

from blindpair.base.codec import encode
from blindpair.ledger import records, rights
from blindpair.ledger.credentials import Holder
from blindpair.ledger.store import Entry
from blindpair_lab.bench.books import Book
from tools import attacks


def test_each_false_record_gets_as_far_as_the_check_of_its_tickets() -> None:
    book, gateway = Book.made_up(), rights.Caller(Holder("gateway", "alder"), "")
    value = encode(book.record())
    tokens = {records.token_key(book.id): Entry(value, 1, bytes(8) + value)}
    parts = {tried: part for _, tried, part in attacks._undoings(tokens, {}, None)}
    del parts["a charge deleted"]  # No gateway may delete anything.
    assert [rights.check_batch(gateway, [it], 0) for it in parts.values()] == [True] * 5
