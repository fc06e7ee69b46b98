"""Each entry pays for what both of its hosts signed, whatever its holder signs afterwards."""

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.signing import Signer
from blindpair.ledger import layout, records
from blindpair.ledger.calls import Batch, Part
from blindpair.ledger.charging import write_batch
from blindpair.protocol import claims, tickets
from blindpair.protocol.receipts import name_of
from blindpair.protocol.tickets import TICKETS, Entry, Receipt, Ticket, decode_record, paid_output
from tests.support.books import BareLedger
from tests.support.charges import issued

A, B, C, D = COMMITTEE = [Signer(bytes([at]) * 32) for at in range(4)]
MEMBERS = tuple(each.public for each in COMMITTEE)


def use_of(book, number, length=300, claim=()):
    """Its holder says that it took nothing before."""
    ticket = Ticket.signed(book.holder, number, length, MEMBERS, receipt=Receipt(number, 0))
    return replace(book.use(), entry=Entry(ticket, bytes(8), claim))


def claim_of(entry, *counts, hosts=(A, B)):
    signing = zip(hosts, counts, strict=False)
    return tuple(claims.sign_count(host, name_of(entry), count) for host, count in signing)


class Token:
    def __init__(self, ledger):
        self.ledger, self.book = ledger, issued()
        self.key = records.token_key(self.book.id)

    async def enter(self, number, length=300, claim=()):
        use = use_of(self.book, number, length, claim)
        await write_batch(self.ledger.gateway.store, {self.book.id: use}, self.ledger.now_s)
        return use.entry

    async def record(self):
        return decode_record((await self.ledger.gateway.store.get(self.key)).value)

    async def file(self, number, claim):
        """As a gateway that checks nothing."""
        row, record = await self.ledger.gateway.store.get(self.key), await self.record()
        entries = list(record.entries)
        entries[number] = replace(entries[number], claim=claim)
        new = bytes(8) + encode(replace(record, entries=tuple(entries)))
        versions = {self.key: row.version, records.FLOOR: 0}
        part = Part(versions, {self.key: row.stored}, [], {self.key: new})
        return self.ledger.gateway.ask(Batch([part])).parts[0].holds

    async def paid(self):
        return list(paid_output(await self.record()))


@pytest.fixture
async def token(tmp_path):
    await (ledger := BareLedger(tmp_path)).publish(0)
    return Token(ledger)


async def test_sixteen_tickets_that_understate_take_nothing_and_no_cap_shorts_the_last(token):
    for number in range(TICKETS):
        token.ledger.now_s = token.ledger.now_s + tickets.OPENS_AFTER_S[number]
        entry = await token.enter(number, 1023)
        assert await token.file(number, claim_of(entry, 1023, 1023))
    assert await token.paid() == [1023] * TICKETS
    assert 8 + len(encode(await token.record())) <= layout.kind_of(token.key).most_bytes


async def test_pay_is_the_lesser_count_within_the_length_and_only_rises(token):
    entry = await token.enter(0)
    await token.enter(1)
    for counts, paid in (((90, 70), 70), ((69, 99), 70), ((), 70), ((400, 301), 300)):
        await token.file(0, claim_of(entry, *counts))
        assert await token.paid() == [paid, 0]
    assert not await token.file(0, None)


async def test_no_other_claim_counts(token):
    first, second = await token.enter(0), await token.enter(1)
    a, b = claim_of(first, 9, 9)
    forged = [(a,), (a, a), (b, a), (replace(a, count=10), replace(b, count=10))]
    forged += [claim_of(first, 9, 9, hosts=(A, C)), claim_of(second, 9, 9)]
    assert not any([await token.file(0, each) for each in forged])
    await token.enter(2, claim=(a, b))
    assert await token.paid() == [0, 0]


async def test_an_entry_from_before_keeps_its_pay(token):
    await token.enter(0, claim=None)
    old = await token.enter(1, 230, claim=None)
    before = await token.paid()
    await token.enter(2)
    assert not await token.file(1, claim_of(old, 9, 9))
    assert await token.paid() == [*before, 0] == [0, 230, 0]


def test_two_copies_give_the_best_claim_of_each_entry():
    book = issued()
    record = book.record(use_of(book, 0), use_of(book, 1))

    def with_claims(*counts):
        copy = record
        for entry, count in zip(record.entries, counts, strict=True):
            copy = claims.filed(copy, name_of(entry), claim_of(entry, count, count))
        return copy

    assert list(paid_output(claims.joined(with_claims(5, 9), with_claims(7, 3)))) == [7, 9]
