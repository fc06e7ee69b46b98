"""An entry pays for its whole length, unless two of its members have signed that it gave less."""

from itertools import permutations

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.signing import Signer
from blindpair.ledger import folding, layout, records
from blindpair.ledger.calls import Batch, Part
from blindpair.ledger.charging import write_batch
from blindpair.ledger.restoring import Restore
from blindpair.protocol import counts, tickets
from blindpair.protocol.tickets import TICKETS, Entry, Receipt, decode_record, paid_output
from tests.support.books import BareLedger
from tests.support.charges import issued

COMMITTEE = [Signer(bytes([at]) * 32) for at in range(4)]
MEMBERS = tuple(each.public for each in COMMITTEE)


def count_of(entry, seat, tokens, signer=None):
    return counts.sign_count(signer or COMMITTEE[seat], seat, entry.nonce, tokens)


class Token:
    def __init__(self, ledger):
        self.ledger, self.store, self.book = ledger, ledger.gateway.store, issued()
        self.key = records.token_key(self.book.id)

    async def enter(self, number, length=300, **changes):
        use = self.book.use(number, length, MEMBERS)
        use = replace(use, entry=replace(use.entry, **changes))
        await write_batch(self.store, {self.book.id: use}, self.ledger.now_s)
        return use.entry

    async def file(self, *said):
        await write_batch(self.store, {}, self.ledger.now_s, counts={self.book.id: said})

    async def record(self):
        return decode_record((await self.store.get(self.key)).value)

    async def force(self, *entries):
        """As a gateway that checks nothing."""
        row = await self.store.get(self.key)
        new = bytes(8) + encode(replace(await self.record(), entries=entries))
        versions = {self.key: row.version, records.FLOOR: 0}
        part = Part(versions, {self.key: row.stored}, [], {self.key: new})
        return self.ledger.gateway.ask(Batch([part])).parts[0].holds

    async def paid(self):
        return list(paid_output(await self.record()))


@pytest.fixture
async def token(tmp_path):
    await (ledger := BareLedger(tmp_path)).publish(0)
    return Token(ledger)


async def test_sixteen_tickets_have_no_cap_and_fit_a_record_with_their_counts(token):
    for number in range(TICKETS):
        token.ledger.now_s = token.ledger.now_s + tickets.OPENS_AFTER_S[number]
        entry = await token.enter(number, 1023)
        await token.file(*(count_of(entry, seat, 1000) for seat in range(4)))
    assert await token.paid() == [1000] * TICKETS
    assert 8 + len(encode(await token.record())) <= layout.kind_of(token.key).most_bytes


async def test_one_member_takes_nothing_off_and_two_cannot_keep_it_up(token):
    entry = await token.enter(0)
    await token.enter(1)
    for seat, tokens, paid in ((0, 1, 300), (0, 0, 300), (1, 299, 299), (2, 99, 99), (3, 70, 70)):
        await token.file(count_of(entry, seat, tokens))
        assert await token.paid() == [paid, 300]


def test_the_order_of_counts_does_not_matter():
    record = (book := issued()).record(book.use(members=MEMBERS))
    said = [count_of(record.entries[0], *each) for each in enumerate((70, 61, 99, 70))]
    for order in permutations(said):
        assert counts.follows(record, new := counts.filed(record, order))
        assert list(paid_output(new)) == [70]


async def test_the_books_take_no_other_count(token):
    first, second = await token.enter(0), await token.enter(1)
    a, b, c = (count_of(first, seat, 9)[1:] for seat in range(3))
    forged = [(a, a), (a, (1, 8, b[2])), (a, (1, 9, c[2])), (a, count_of(second, 1, 9)[1:]), None]
    for each in forged:
        assert not await token.force(replace(first, counts=each), second)
    sound = replace(first, counts=(a, b))
    assert not await token.force(sound)
    assert not await token.force(sound, replace(second, nonce=bytes(16)))
    assert await token.force(sound, second)
    assert not await token.force(first, second)
    for each in ((a, b), None):
        await token.enter(2, counts=each)
    assert await token.paid() == [9, 300]


async def test_a_ticket_that_is_written_again_is_known_beside_its_counts(token):
    entry = await token.enter(0)
    await token.file(count_of(entry, 0, 9))
    use, record = replace(token.book.use(), entry=entry), await token.record()
    assert tickets.enter(record, use, token.ledger.now_s) is record


def test_an_entry_from_before_keeps_its_pay():
    book = issued()
    first, second, third = (book.use(at, members=MEMBERS).entry for at in range(3))
    old = (
        Entry(first.ticket, bytes(8)),
        Entry(replace(second.ticket, receipt=Receipt(1, 70)), b"12345678"),
    )
    third = replace(third, ticket=replace(third.ticket, receipt=Receipt(2, 0)))
    record = replace(book.record(), entries=(*old, third))
    said = [count_of(entry, seat, 9) for entry in record.entries for seat in range(4)]
    assert list(paid_output(counts.filed(record, said))) == [70, 300, 9]


def test_a_restore_has_the_counts_of_every_copy():
    book = issued()
    record = book.record(*(book.use(at, members=MEMBERS) for at in range(2)))
    first, key = record.entries[0], records.token_key(book.id)
    behind = counts.filed(replace(record, entries=(first,)), [count_of(first, 0, 7)])
    ahead = counts.filed(record, [count_of(first, 1, 9)])
    copies = [{records.FLOOR: encode(0), key: encode(each)} for each in (behind, ahead)]
    Restore(copies).write(restored := {})
    assert list(paid_output(decode_record(restored[key]))) == [9, 300]


def test_a_late_tickets_entry_leaves_no_stub_before_its_counts_can_have_come():
    record = (book := issued()).record(book.use(0), book.use(1))
    assert [folding.is_settled(encode(record), 2048, at_s) for at_s in (2200, 2700)] == [
        False,
        True,
    ]


@pytest.mark.parametrize("order", list(permutations(range(3))))
async def test_the_ledger_takes_a_batch_of_counts_in_any_order(token, order):
    entry = await token.enter(0)
    await token.file(count_of(entry, 3, 40))
    said = count_of(entry, 2, 40), count_of(entry, 1, 10), count_of(entry, 0, 40)
    await token.file(*(said[at] for at in order))
    assert await token.paid() == [40]
