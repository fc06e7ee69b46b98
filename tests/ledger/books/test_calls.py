"""What the books do with one call: who may make it, what it changes, and what a repeat does."""

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, PeerFault
from blindpair.ledger import layout, records, shares
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import take_audit
from blindpair.ledger.books import books, chores
from blindpair.ledger.books.table import PAST_S
from blindpair.ledger.calls import (
    Batch,
    Block,
    Denied,
    Full,
    Listing,
    Outcome,
    Outcomes,
    Part,
    Reason,
    Refusal,
    Row,
    WantCheckpoint,
    Watch,
    Watched,
)
from blindpair.ledger.charging import Void
from blindpair.ledger.codes import Codes
from blindpair.ledger.store import span_of
from blindpair.protocol.tickets import Record
from blindpair_lab.bench.books import Book
from tests.support.books import START_S, BareLedger
from tests.support.charges import issued

AGENDA, VOTE = layout.AGENDAS + "registry:1", layout.VOTES + "registry:0"


@pytest.fixture
def ledger(tmp_path):
    return BareLedger(tmp_path)


def put(key, value=b"x", **versions):
    return Batch([Part(versions, reads=[key], writes={key: bytes(8) + value})])


def create(key, value=b"x"):
    return put(key, value, **{key: 0})


def reasons(applied):
    return [getattr(reply, "reason", None) for reply in applied.replies.values()]


async def test_two_writes_of_one_key_in_one_block_have_two_versions(ledger):
    """Or whoever had read the first could replace the second unseen."""
    registry, read = ledger.registry, Batch([Part(reads=[AGENDA])])
    requests = put(AGENDA, b"first"), read, put(AGENDA, b"second")
    _, seen, _ = ledger.apply(*map(registry.signed, requests)).replies.values()
    assert not await registry.store.compare_and_set(AGENDA, seen.parts[0].rows[0].version, b"third")
    assert (await registry.store.get(AGENDA)).value == b"second"


def test_a_write_that_misstates_the_old_value_fails(ledger):
    """All the rules of the accounts rest on that."""
    registry = ledger.registry
    registry.ask(put(VOTE, b"true"))
    (row,) = registry.ask(Batch([Part(reads=[VOTE])])).parts[0].rows
    for stored in (bytes(8) + b"false", row.stored):
        part = Part({VOTE: row.version}, {VOTE: stored}, writes={VOTE: bytes(9)})
        assert registry.ask(Batch([part])).parts == [Outcome(stored == row.stored)]


def test_not_even_a_replica_may_ask_for_a_huge_reply_or_name_countless_keys(ledger):
    huge, many = Part(reads=[AGENDA]), Part(reads=[f"{at}" for at in range(2048)])
    assert "read too much" in ledger.replica.ask(Batch([huge] * 100)).detail
    assert "too many keys" in ledger.replica.ask(Batch([many] * 33)).detail


async def test_a_listing_of_large_values_comes_in_several_pages(ledger):
    keys = [f"{layout.AGENDAS}registry:{at}" for at in range(5)]
    for key in keys:
        await ledger.registry.store.put(key, bytes(2_000_000))
    assert len(ledger.office.ask(Listing(*span_of(layout.AGENDAS))).rows) == 3
    assert list(await ledger.office.store.list(layout.AGENDAS)) == keys


async def test_a_watch_from_before_the_past_that_is_kept_is_told_to_look(ledger):
    await ledger.registry.store.put(VOTE, b"")
    after = ledger.head.revision
    ledger.apply()
    assert not await ledger.registry.store.watch(after, [VOTE])
    ledger.wait(PAST_S + 1)
    assert await ledger.registry.store.watch(after, [VOTE])


async def test_the_larger_the_books_the_longer_a_wanted_checkpoint_waits(tmp_path):
    ledger = BareLedger(tmp_path, is_for_tests=True)
    await ledger.replica.store.put("ballast", bytes(4_500_000))
    ledger.registry.ask(WantCheckpoint())
    for after_s, is_due in ((2, False), (1, True)):
        ledger.now_s += after_s
        assert ledger.apply().is_checkpoint_due == is_due


async def test_a_replayed_call_does_nothing_and_is_told_what_it_did(ledger):
    registry = ledger.registry
    await registry.store.put(VOTE, b"")
    call = registry.signed(Batch([*put(AGENDA).parts, *create(VOTE).parts]))
    (first,) = ledger.apply(call, call).replies.values()
    await registry.store.put(AGENDA, b"later")
    applied = ledger.apply(call, replace(call, signature=registry.sign(call.name(ledger.name))))
    assert [each.holds for each in first.parts] == [True, False]
    assert list(applied.replies.values()) == [Outcomes([Outcome(True), Outcome(False)])]
    assert (applied.changed, (await registry.store.get(AGENDA)).value) == (set(), b"later")


async def test_a_store_reads_again_what_a_repeated_call_left_out(ledger, monkeypatch):
    registry, ask = ledger.registry, ledger.registry.ask
    await registry.store.put(VOTE, b"ours")

    def twice(request):
        monkeypatch.setattr(registry, "ask", ask)
        ledger.apply(call := registry.signed(request))
        return ledger.apply(call).replies[call.name(ledger.name)]

    monkeypatch.setattr(registry, "ask", twice)
    assert (await registry.store.get(VOTE)).value == b"ours"


async def test_a_call_is_forgotten_only_when_no_block_can_carry_it_out(ledger, monkeypatch):
    monkeypatch.setattr(books, "CALL_LIFE_BLOCKS", 5)
    ledger.apply(call := ledger.registry.signed(put(AGENDA)))
    remembering = ledger.books.used_bytes
    later = [ledger.apply(call) for _ in range(8)]
    assert [reasons(each) for each in later] == [[None]] * 3 + [[Reason.EXPIRED]] * 5
    assert not any(each.changed for each in later)
    assert ledger.books.used_bytes < remembering


def test_a_block_passes_over_what_no_member_has_signed(ledger):
    registry, call = ledger.registry, ledger.registry.signed(put(AGENDA))
    unsound = [
        b"junk",
        replace(call, request=encode(put(VOTE))),
        replace(call, certificate=ledger.gateway.certificate),
        replace(call, certificate=b"junk"),
        replace(call, signature=registry.sign(call.name(b"another ledger"))),
        registry.signed(put(AGENDA), after=ledger.head.height + 1),
        ledger.member("registry", "own", office="not the office").signed(put(AGENDA)),
        ledger.member("office", "own", office="not the office").signed(put(AGENDA)),
    ]
    applied = ledger.apply(*unsound)
    assert (applied.replies, applied.changed) == ({}, set())
    assert ledger.apply(call).changed == {AGENDA}


@pytest.mark.parametrize("is_for_tests", [False, True])
def test_a_replica_writes_nothing_but_in_tests(tmp_path, is_for_tests):
    ledger = BareLedger(tmp_path, is_for_tests=is_for_tests)
    applied = ledger.apply(ledger.replica.signed(put(records.FLOOR, encode(1))))
    assert reasons(applied) == [None if is_for_tests else Reason.NO_RIGHT]
    assert bool(applied.changed) == is_for_tests


async def test_the_rights_bind_writes_reads_and_listings(ledger):
    denied = [
        ledger.gateway.store.put(AGENDA, b""),
        ledger.gateway.store.get(records.GROUPS + "alder"),
        ledger.gateway.store.list(records.TOKENS),
        ledger.registry.store.compare_and_set(AGENDA, 0, None),
        ledger.issuer.store.watch(0, prefixes=[layout.VOTES]),
        ledger.issuer.store.watch(0, keys=[records.BATCHES + ledger.gateway.name]),
        ledger.office.store.watch(0, prefixes=[records.TOKENS]),
    ]
    for each in denied:
        with pytest.raises(Denied, match="does not allow"):
            await each


async def test_the_office_only_grants_even_in_a_new_ledger(ledger):
    with pytest.raises(Denied):
        await ledger.office.store.put(records.payout_key(bytes(32)), encode(9))
    await Accounts(ledger.office.store).grant("alder", 5, b"june")
    assert await Accounts(ledger.issuer.store).balance("alder") == 5


async def test_an_exception_takes_back_its_own_call_and_no_other(ledger, monkeypatch):
    def note(_draft, key, _value):
        assert key != VOTE

    monkeypatch.setattr(chores, "note_charge", note)
    other = layout.AGENDAS + "registry:2"
    failing = Batch([*put(AGENDA).parts, *put(VOTE).parts])
    applied = ledger.apply(*map(ledger.registry.signed, (failing, put(other))))
    assert (reasons(applied), applied.changed) == ([Reason.NO_RIGHT, None], {other})
    assert await ledger.registry.store.get_together([AGENDA, VOTE]) == [None, None]


@pytest.mark.parametrize("error", [OSError, MemoryError])
def test_what_befalls_one_seat_takes_the_whole_block_back(ledger, monkeypatch, error):
    def note(_draft, key, _value):
        if key == VOTE:
            raise error

    both, head = [ledger.registry.signed(put(key)) for key in (AGENDA, VOTE)], ledger.head
    with monkeypatch.context() as patch, pytest.raises(error):  # noqa: PT012
        patch.setattr(chores, "note_charge", note)
        ledger.apply(*both)
    assert ledger.head == head
    assert ledger.apply(*both).head == ledger.copy("other").apply(ledger.blocks[0]).head


def test_only_the_next_block_is_applied(ledger):
    ledger.apply()
    head = ledger.head
    for height, previous in ((head.height, head.name), (head.height + 1, bytes(32))):
        with pytest.raises(PeerFault, match="does not follow"):
            ledger.books.apply(encode(Block(height, previous, ledger.now_s, head.seats, [])))


async def test_a_bad_record_fails_alone_and_a_ticket_opens_by_the_blocks_time(ledger):
    await ledger.publish(0)
    found = await ledger.enter(book := issued(), Book.made_up(), issued())
    assert [type(each) for each in found] == [Record, type(None), Record]
    for number in range(1, 4):
        await ledger.enter(book, number=number)
    for wait_s, tickets in ((15, 4), (1, 5)):
        ledger.wait(wait_s)
        assert len((await ledger.enter(book, number=4))[0].entries) == tickets


async def test_neither_height_nor_revision_tells_how_many_a_batch_charged(ledger):
    """Any caller sees both. Here each call gets just one block, as it does as a rule."""
    await ledger.publish(0)
    for count in (0, 1, 300):
        before = ledger.head
        await ledger.enter(*(issued() for _ in range(count)))
        assert (ledger.head.height, ledger.head.revision) == (
            before.height + 1,
            before.revision + 2,
        )
    assert (await take_audit(ledger.office.store)).charged == 301


async def test_a_full_ledger_takes_later_tickets_and_no_new_charge(tmp_path):
    ledger = BareLedger(tmp_path, is_for_tests=True, quota_bytes=200_000)
    await ledger.publish(0)
    await ledger.enter(book := issued())
    await ledger.replica.store.put(records.GRANTS + "ballast", bytes(200_000))
    assert await ledger.enter(issued()) == [Void.NO_ROOM]
    assert len((await ledger.enter(book, number=1))[0].entries) == 2
    await ledger.registry.store.put(layout.STATEMENTS + "registry:1", b"")
    with pytest.raises(Full):
        await Accounts(ledger.office.store).grant("alder", 5, b"june")


async def test_a_writer_that_has_used_its_share_waits_and_no_other_does(tmp_path):
    ledger = BareLedger(tmp_path, quota_bytes=4_000_000)
    failing = put(AGENDA, bytes(300_000), **{AGENDA: 7})
    calls = [ledger.registry.signed(failing) for _ in range(5)]
    assert reasons(ledger.apply(*calls[:3])) == [None] * 3
    assert reasons(ledger.apply(*calls)) == [None] * 4 + [Reason.SHARE_USED]  # A replay is free.
    await ledger.member("registry", "second").store.put(VOTE, b"")
    ledger.wait(60 * (shares.HISTORY_MINUTES + 1))
    await ledger.registry.store.put(VOTE, b"")


async def test_one_member_gets_only_so_much_of_a_block(ledger):
    await ledger.registry.store.put(AGENDA, bytes(2_000_000))
    reads = [ledger.registry.signed(Batch([Part(reads=[AGENDA])])) for _ in range(100)]
    other = ledger.gateway.signed(put(records.BATCHES + ledger.gateway.name))
    assert reasons(ledger.apply(*reads, other)) == [None] * 5 + [Reason.AGAIN] * 95 + [None]


async def test_a_value_that_a_call_reads_many_times_costs_it_as_many_times(ledger):
    """Every seat holds all of a block's replies at once."""
    await ledger.registry.store.put(VOTE, bytes(layout.PAGE_BYTES))
    reads = [ledger.registry.signed(Batch([Part(reads=[VOTE])] * 200)) for _ in range(32)]
    assert reasons(ledger.apply(*reads)) == [None] + [Reason.AGAIN] * 31


async def test_a_listing_sees_one_revision_for_some_minutes(ledger):
    store = ledger.registry.store
    await store.put(VOTE, b"old")
    before, revision = await store.list(layout.VOTES), await store.revision()
    await store.put(VOTE, b"new")
    await store.put(VOTE + "/1", b"new")
    ledger.wait(PAST_S)
    assert await store.list(layout.VOTES, revision) == before
    ledger.wait(1)
    for each in (revision, await store.revision() + 1):
        with pytest.raises(Denied, match="revision"):
            await store.list(layout.VOTES, each)


def test_no_block_reads_the_past_which_seats_keep_for_different_times(ledger):
    listing = Listing(*span_of(layout.VOTES))
    requests = listing, replace(listing, revision=ledger.head.revision), Watch(0, (VOTE,))
    applied = ledger.apply(*map(ledger.registry.signed, requests))
    assert reasons(applied) == [None, Reason.TOO_OLD, Reason.TOO_OLD]


async def test_long_listings_are_whole_and_show_none_of_the_books_own_rows(ledger):
    codes, store = Codes(ledger.office.store), ledger.issuer.store
    await codes.put(known := {f"{at:05}": "alder" for at in range(5000)})
    version = await codes.version()
    await codes.put(new := {"00000": "birch", "04999": "birch"})
    assert await Codes(store).list() == known | new
    assert await Codes(store).changed_since(version) == new
    assert await store.count(layout.CODE_HASHES, 0) == 5000
    assert len(await ledger.office.store.list("")) == 5001


async def test_a_watch_sees_a_change_to_its_keys_and_to_no_others(ledger):
    registry, after = ledger.registry, ledger.head.revision
    watches = Watch(after, keys=(AGENDA,)), Watch(after, prefixes=(layout.VOTES,))
    for key, expected in ((AGENDA + "0", [0, 0]), (VOTE, [0, 1]), (AGENDA, [1, 1])):
        changed = ledger.apply(registry.signed(put(key))).changed
        assert list(map(registry.ask, watches)) == [Watched(bool(each)) for each in expected]
        assert [each.covers(changed) for each in watches] == [key == AGENDA, key == VOTE]
    assert not await registry.store.watch(ledger.head.revision, [AGENDA], [layout.VOTES])


def test_a_checkpoint_is_due_hourly_or_when_blocks_outgrow_it_or_soon_if_wanted(tmp_path):
    ledger = BareLedger(tmp_path, checkpoint_bytes=100_000)

    def is_due(after_s, *requests):
        ledger.now_s += after_s
        return ledger.apply(*map(ledger.registry.signed, requests)).is_checkpoint_due

    assert [is_due(each) for each in (0, 3599, 1, 0)] == [False, False, True, False]
    assert [is_due(0, WantCheckpoint()), is_due(2), is_due(2)] == [False, True, False]
    assert [is_due(0, put(VOTE, bytes(60_000))) for _ in range(3)] == [False, True, False]


def test_a_proposer_that_skews_the_time_gets_no_more_checkpoints(ledger):
    is_due = []
    for skew_s in (10, 0) * 5:
        ledger.now_s = START_S + skew_s
        is_due.append(ledger.apply(ledger.replica.signed(WantCheckpoint())).is_checkpoint_due)
    assert sum(is_due) <= 1


async def test_the_first_checkpoint_keeps_an_earlier_ledgers_versions(tmp_path):
    ledger = BareLedger(tmp_path, [(VOTE, 70, b"12345678vote")], revision=90)
    assert ledger.registry.ask(create(VOTE)).parts == [Outcome(False, [Row(70, b"12345678vote")])]
    assert await ledger.registry.store.compare_and_set(VOTE, 70, b"")
    assert (await ledger.registry.store.get(VOTE)).version > 90


@pytest.mark.parametrize("row", [("\xfemembers", 1, b""), (VOTE, 0, b""), (VOTE, 91, b"")])
def test_the_first_checkpoint_takes_no_row_that_no_ledger_holds(tmp_path, row):
    with pytest.raises(BadInput):
        BareLedger(tmp_path, [row], revision=90)


def test_a_write_that_is_not_signed_is_refused(ledger):
    registry = ledger.registry
    caller = ledger.books.caller(registry.certificate, registry.sign(b""), b"")
    assert isinstance(ledger.books.answer(caller, put(VOTE)), Refusal)
