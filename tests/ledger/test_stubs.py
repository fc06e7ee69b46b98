"""A stub takes just the tickets that its record would have taken."""

import os

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.ledger import records, rights, stubs
from blindpair.ledger.audit import read_audit
from blindpair.ledger.credentials import Holder
from blindpair.ledger.store import Change, part_of
from blindpair.ledger.vetting import keys_in
from blindpair.protocol.tickets import TICKETS, NotNow, Stub, Ticket, enter, follows
from blindpair_lab.bench.books import MEMBERS
from tests.support.charges import is_vetted, issued, publication

BOOK = issued()
STUB = BOOK.record(charged_at_s=100).stub
RECORD, SHEET = records.token_key(BOOK.id), stubs.sheet_key(BOOK.id)


def of_another_question(number):
    use = BOOK.use(number)
    ticket = Ticket.signed(BOOK.holder, number, 300, MEMBERS, b"its mark")
    return replace(use, entry=replace(use.entry, ticket=ticket))


@pytest.mark.parametrize("used", [1, 4, 11, TICKETS])
@pytest.mark.parametrize("age_s", [0, 2000, 2**22])
def test_a_stub_takes_the_same_tickets_as_its_record(used, age_s):
    record = BOOK.record(*map(BOOK.use, range(used)))
    for use in (*map(BOOK.use, range(TICKETS)), *map(of_another_question, range(TICKETS))):
        whole, short = enter(record, use, age_s), enter(record.stub, use, age_s)
        assert type(whole) is type(short)
        if not isinstance(whole, NotNow):
            assert short.stub == whole.stub
            assert follows(record.stub, short, age_s)


def test_tokens_that_share_a_sheet_keep_their_own_stubs():
    *tokens, unspent = [records.TokenId(0, bytes(3) + os.urandom(29)) for _ in range(50)]
    sheet = None
    for at_s, token in [*enumerate(tokens), (7, tokens[0])]:
        sheet = stubs.added(sheet, token, Stub(1, bytes(8), at_s))
    assert [stubs.find(sheet, each).charged_at_s for each in tokens] == [7, *range(1, 49)]
    assert (stubs.find(sheet, unspent), len(sheet)) == (None, 49 * 21)


async def passes_the_gate(record, versions):
    sheet = {SHEET: bytes(8) + stubs.added(None, BOOK.id, STUB)} if versions.get(SHEET) else {}
    change = Change({RECORD: 0, records.FLOOR: 0, **versions}, {RECORD: encode(record)}, sheet)
    part = part_of(change, bytes(8))
    rights.check_batch(rights.Caller(Holder("gateway", "alder"), ""), [part], 5000)
    return is_vetted(part, keys_in(publication(0)), 5000)


@pytest.mark.parametrize(
    ("uses", "charged_at_s", "passes"),
    [
        ([BOOK.use(1)], 100, True),
        ([BOOK.use(0)], 5000, False),
        ([BOOK.use(0)], 100, False),
        ([BOOK.use(1)], 0, False),
        ([BOOK.use(2)], 100, False),
        ([BOOK.use(0), BOOK.use(1)], 100, False),
        ([of_another_question(1)], 100, False),
        ([issued().use(1)], 100, False),
    ],
)
async def test_the_gate_lets_only_the_next_ticket_follow_a_stub(uses, charged_at_s, passes):
    record = BOOK.record(*uses, charged_at_s=charged_at_s)
    assert await passes_the_gate(record, {SHEET: 1}) == passes


async def test_a_stranger_cannot_go_on_from_a_stub():
    stranger = issued()
    record = replace(stranger.record(stranger.use(1), charged_at_s=100), token=BOOK.token)
    assert not await passes_the_gate(record, {SHEET: 1})


async def test_a_charge_must_compare_its_sheet():
    with pytest.raises(PeerFault, match="must compare"):
        await passes_the_gate(BOOK.record(), {})


def test_the_audit_finds_a_record_that_has_lost_its_charge():
    values = {RECORD: encode(BOOK.record(BOOK.use(1), charged_at_s=100))}
    assert read_audit(0, values).violations() == ["a ticket is not its holder's"]
    assert read_audit(0, values | {SHEET: stubs.added(None, BOOK.id, STUB)}).violations() == []
