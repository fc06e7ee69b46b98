"""A committee's check that its ticket is in the ledger, from the seats' signatures alone."""

import pytest
from msgspec.structs import replace

from blindpair.base.codec import Decoder, encode
from blindpair.base.signing import Signer
from blindpair.ledger import records
from blindpair.ledger.calls import Batch, Part
from blindpair.protocol import receipts
from blindpair.protocol.receipts import GOOD_FOR_S, LedgerReceipt, Tree, is_paid
from blindpair_lab.bench.books import MEMBERS, Book
from tests.support.books import KEEPERS, START_S, BareLedger, charge, seat_of
from tests.support.charges import issued

SAID = bytes(32)


@pytest.fixture
def ledger(tmp_path):
    return BareLedger(tmp_path)


def receipt_for(entry, stamps, signers):
    tree = Tree(stamps, b"secret")
    signatures = {each.public: receipts.sign_reply(each, SAID, tree.root) for each in signers}
    return (found := tree.receipt(entry, SAID, signatures)) and Decoder(LedgerReceipt)(
        encode(found)
    )


def seats(ledger, count=5):
    return [ledger.signers[name] for name in KEEPERS[:count]]


async def test_only_a_saved_ticket_is_stamped_and_a_repeat_or_a_read_keeps_its_time(ledger):
    await ledger.publish(0)
    uses = {book: book.use() for book in (issued(), Book.made_up())}
    (book, use), gateway = next(iter(uses.items())), ledger.gateway
    call = gateway.signed(Batch([charge(*each) for each in uses.items()]))
    replies = [*ledger.apply(call).replies.values()]
    ledger.wait(10)
    replies += ledger.apply(
        call, gateway.signed(Batch([charge(book, book.use())]))
    ).replies.values()
    replies.append(gateway.ask(read := Batch([Part(reads=[records.token_key(book.id)])])))
    stamp = receipts.stamp_record(0, book.record(use, charged_at_s=START_S), START_S)
    assert [each.stamps for each in replies] == [[stamp]] * 4
    assert ledger.office.ask(read).stamps == []


@pytest.mark.parametrize("count", [1, 2, 3, 37, receipts.MOST_STAMPS])
def test_a_receipt_holds_and_has_one_size_whatever_its_batch(ledger, count):
    saved = [Book.made_up().record() for _ in range(count)]
    stamps = [receipts.stamp_record(0, each, START_S) for each in saved]
    entries = [each.entries[0] for each in saved]
    for entry in (entries[0], entries[count // 2], entries[-1]):
        receipt = receipt_for(entry, stamps, seats(ledger))
        assert is_paid(ledger.config, receipt, MEMBERS, START_S)
        assert len(encode(receipt)) == 971
    assert receipt_for(Book.made_up().use().entry, stamps, seats(ledger)) is None


def test_a_receipt_holds_around_a_change_of_seats(ledger):
    """The seats change after the roster does, and not at all while two of them are down."""
    entry, config = Book.made_up().use().entry, ledger.config
    receipt = receipt_for(entry, [receipts.stamp(entry, START_S)], seats(ledger))
    newcomer = seat_of("newcomer", Signer.generate().public)
    for replicas in ((newcomer, *config.replicas[1:]), (*config.replicas, newcomer)):
        assert is_paid(replace(config, replicas=replicas), receipt, MEMBERS, START_S)


def test_no_other_receipt_holds(ledger):
    entry = Book.made_up().use().entry
    stamps, config = [receipts.stamp(entry, START_S)], ledger.config
    good, signers = receipt_for(entry, stamps, seats(ledger, 3)), seats(ledger, 2)
    third = ledger.signers[KEEPERS[2]].public
    assert is_paid(config, good, MEMBERS, START_S)
    bad = [
        receipt_for(entry, stamps, signers),
        receipt_for(entry, stamps, [*signers, Signer.generate(), ledger.signers["gateway"]]),
        replace(good, signatures=good.signatures | {third: good.signatures[signers[0].public]}),
        replace(good, length=good.length + 1),
        replace(good, entry=bytes(32)),
        replace(good, nonce=b"another!"),
        replace(good, saved_at_s=START_S + 1),
        replace(good, said=b"1" * 32),
        replace(good, path=good.path[::-1]),
    ]
    assert not any(is_paid(config, each, MEMBERS, START_S) for each in bad)
    assert not is_paid(config, good, MEMBERS[::-1], START_S)
    assert not is_paid(replace(config, replicas=config.replicas[:1] * 7), good, MEMBERS, START_S)
    ages_s = -GOOD_FOR_S - 1, -GOOD_FOR_S, GOOD_FOR_S, GOOD_FOR_S + 1
    assert [is_paid(config, good, MEMBERS, START_S + it) for it in ages_s] == [0, 1, 1, 0]
