"""The store and the accounts, on a real ledger that stays healthy."""

import asyncio
import contextlib
import dataclasses
import os
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import Any
from unittest import mock

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, Unavailable
from blindpair.ledger import records
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import Audit, take_audit
from blindpair.ledger.calls import needs_block
from blindpair.ledger.charging import Void, write_batch
from blindpair.ledger.credentials import OFFICE, Authority
from blindpair.ledger.lookout import Lookout
from blindpair.ledger.quorum import Quorum
from blindpair.ledger.records import NoCredit, TokenExpired, TokenId
from blindpair.ledger.store import ABSENT, Change, Store, StoreSettings, Transaction
from blindpair.net.member import background
from blindpair.protocol.tickets import Members
from blindpair_lab.bench.books import MEMBERS, Book
from tests.support.charges import enter
from tests.support.folds import fold_retired_epoch, raise_floor
from tests.support.ledger import PATIENCE_S, LocalLedger

OTHERS: Members = (b"a" * 32, b"x" * 32, b"y" * 32, b"z" * 32)
BOOK = Book.made_up()


@pytest.fixture
async def store(ledger: LocalLedger) -> AsyncIterator[Store]:
    async with await ledger.empty_store() as empty:
        await Accounts(empty).grant("opening", 10_000, b"")
        await Accounts(empty).draw("opening", 5000, b"", 0)
        yield empty


@pytest.fixture
async def unshared(tmp_path: Path) -> AsyncIterator[Store]:
    """The books of an emptied ledger still know when each key was last charged, and wait."""
    with LocalLedger(tmp_path) as ledger:
        ledger.start(*ledger.everyone)
        await ledger.serving(*ledger.everyone)
        async with Store(ledger.settings) as store:
            await Accounts(store).grant("opening", 10_000, b"")
            await Accounts(store).draw("opening", 5000, b"", 0)
            yield store


async def audit_when(store: Store, condition: Callable[[Audit], bool]) -> Audit:
    async with asyncio.timeout(PATIENCE_S):
        while True:
            audit = await take_audit(store)
            assert audit.violations() == []
            if condition(audit):
                return audit
            await asyncio.sleep(0.1)


def lose_next_reply(
    monkeypatch: pytest.MonkeyPatch, meanwhile: Callable[[], Awaitable[object]] | None = None
) -> None:
    """The caller signs again, as when the books no longer know what became of it."""
    real = Quorum._order

    async def lossy(line: Quorum, request: Any) -> Any:
        monkeypatch.setattr(Quorum, "_order", real)
        await real(line, request)
        if meanwhile:
            await meanwhile()
        return (await real(line, request))[0], True

    monkeypatch.setattr(Quorum, "_order", lossy)


async def test_one_of_many_compare_and_sets_wins(store: Store) -> None:
    values = [bytes([number]) for number in range(50)]
    won = await asyncio.gather(*(store.compare_and_set("key", ABSENT, each) for each in values))
    entry = await store.get("key")
    assert entry
    assert sum(won) == 1
    assert entry.value == values[won.index(True)]
    assert await store.compare_and_set("key", entry.version, None)
    assert await store.get("key") is None


async def test_a_batch_allows_no_write_skew(store: Store) -> None:
    changes = [Change({"a": ABSENT}, {"b": b""}), Change({"b": ABSENT}, {"a": b""})]
    assert await asyncio.gather(*map(store.commit, changes)) == [True, False]


async def test_a_long_list_is_of_one_revision(store: Store) -> None:
    for block in range(12):
        await store.commit(Change({}, {f"many/{block}/{each}": b"" for each in range(500)}))
    revision = await store.revision()
    await store.commit(Change({}, {"many/9/9": None, "many/new": b"", "manyother": b""}))
    entries = await store.list("many/", revision)
    assert len(entries) == 6000
    assert "many/9/9" in entries
    assert "many/9/9" not in await store.list("many/")


async def test_a_write_whose_reply_was_lost_counts_as_our_own(
    store: Store, monkeypatch: pytest.MonkeyPatch
) -> None:
    lose_next_reply(monkeypatch)
    assert await store.compare_and_set("key", ABSENT, b"mine")


async def test_a_write_in_doubt_is_never_called_a_failure(
    ledger: LocalLedger, store: Store, monkeypatch: pytest.MonkeyPatch
) -> None:
    async with Store(ledger.settings) as other:
        lose_next_reply(monkeypatch, lambda: other.commit(Change({}, {"key": b"theirs"})))
        with pytest.raises(Unavailable):
            await store.compare_and_set("key", ABSENT, b"mine")


async def test_a_stranger_is_not_served(ledger: LocalLedger, tmp_path: Path) -> None:
    Authority(tmp_path).admit_client(tmp_path, OFFICE)
    ledger.inform(tmp_path)
    async with Store(StoreSettings(str(tmp_path))) as stranger:
        with pytest.raises(Unavailable):
            await stranger.revision()


async def test_grants_and_draws_count_once_and_never_overdraw(store: Store) -> None:
    issuers = [Accounts(store), Accounts(store)]
    await asyncio.gather(*(each.grant("group", 100, b"grant") for each in issuers))
    draws = (each.draw("group", 8, bytes([n]), 0) for n in range(20) for each in issuers)
    outcomes = await asyncio.gather(*draws, return_exceptions=True)
    assert Counter(map(type, outcomes)) == {type(None): 24, NoCredit: 16}
    assert await issuers[0].balance("group") == 4
    for count in (0, -1, 2):
        with pytest.raises(BadInput, match=r"positive|another amount"):
            await issuers[0].draw("group", count, bytes([0]), 0)
    assert (await take_audit(store)).violations() == []


async def test_a_token_offered_to_two_gateways_is_sold_once(
    ledger: LocalLedger, store: Store
) -> None:
    books = [Book.made_up() for _ in range(1000)]
    ours, theirs = ({book.id: book.use() for book in books} for _ in range(2))
    async with Store(ledger.settings) as other:
        told, told_them = await asyncio.gather(
            write_batch(store, ours, 7), write_batch(other, theirs, 7)
        )
    assert told == told_them
    for book in books:
        sold_once = [book.record(uses[book.id], charged_at_s=7) for uses in (ours, theirs)]
        assert told[book.id] in sold_once
    assert await enter(store, *books) == [told[book.id] for book in books]
    audit = await audit_when(store, lambda _: True)
    assert (audit.charged, audit.unspent, audit.writes) == (1000, 4000, 1000)
    assert audit.payouts == dict.fromkeys(MEMBERS, 300 * 1000)


async def test_the_rest_of_an_answer_continues_at_another_gateway(
    ledger: LocalLedger, store: Store
) -> None:
    charge, retry = BOOK.use(0, 300), BOOK.use(1, 230, OTHERS)
    assert await write_batch(store, {BOOK.id: retry}, 0) == {BOOK.id: None}
    assert await write_batch(store, {BOOK.id: charge}, 0) == {BOOK.id: BOOK.record(charge)}
    async with Store(ledger.settings) as other:
        assert await write_batch(other, {BOOK.id: retry}, 9) == {
            BOOK.id: BOOK.record(charge, retry)
        }
    assert await write_batch(store, {BOOK.id: charge}, 9) == {BOOK.id: BOOK.record(charge, retry)}
    audit = await audit_when(store, lambda _: True)
    assert (audit.charged, audit.paid, audit.writes) == (1, 530, 2)
    assert audit.payouts == Counter(MEMBERS * 300 + OTHERS * 230)


async def test_a_charge_that_was_on_its_way_as_its_key_was_folded_is_not_saved(
    store: Store, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Its gateway found no record and froze. Another charged the token, which was then folded."""
    commit = store.commit

    async def frozen(change: Change) -> bool:
        if records.token_key(BOOK.id) in change.write:
            monkeypatch.undo()
            await enter(store, BOOK)
            await raise_floor(store, 1)
            await fold_retired_epoch(store)
            await audit_when(store, lambda each: each.folded.folded_below == 1)
        return await commit(change)

    monkeypatch.setattr(store, "commit", frozen)
    assert await enter(store, BOOK) == [Void.EXPIRED]
    assert (await take_audit(store)).charged == 1


async def test_a_batch_that_an_outage_left_in_doubt_counts_once(
    store: Store, monkeypatch: pytest.MonkeyPatch
) -> None:
    real = Quorum.call

    async def saved_in_silence(line: Quorum, request: Any, timeout_s: float) -> Any:
        reply = await real(line, request, timeout_s)
        if needs_block(request):
            raise Unavailable("lost")
        return reply

    uses = {BOOK.id: BOOK.use()}
    monkeypatch.setattr(Quorum, "call", saved_in_silence)
    with pytest.raises(Unavailable):
        await write_batch(store, uses, 7)
    monkeypatch.undo()
    saved = {BOOK.id: BOOK.record(uses[BOOK.id], charged_at_s=7)}
    assert (await take_audit(store)).tokens == saved
    assert await write_batch(store, uses, 9) == saved


async def test_the_ledger_is_not_told_the_order_of_arrival(
    store: Store, monkeypatch: pytest.MonkeyPatch
) -> None:
    real, sent = Quorum.call, bytearray()

    async def overheard(line: Quorum, request: Any, timeout_s: float) -> Any:
        sent.extend(encode(request))
        return await real(line, request, timeout_s)

    monkeypatch.setattr(Quorum, "call", overheard)
    books = [Book.made_up() for _ in range(50)]
    await enter(store, *books)
    tokens = [book.id for book in books]
    for find in (sent.index, sent.rindex):
        places = [find(token.digest.hex().encode()) for token in sorted(tokens)]
        assert places == sorted(places)


async def test_the_revision_does_not_tell_whether_a_batch_was_empty(store: Store) -> None:
    """Each batch makes one. So does each block, however many the seats take to decide it."""
    for count in (0, 1, 1000):
        before = await store.revision()
        await enter(store, *(Book.made_up() for _ in range(count)))
        versions = (each.version for each in (await store.list(records.ROOT)).values())
        assert len({each for each in versions if each > before}) == 1


@pytest.mark.parametrize("crowd", [250, 256])
async def test_a_retired_epoch_folds_into_totals_and_stays_spent(store: Store, crowd: int) -> None:
    *spent, short = (Book.made_up() for _ in range(crowd + 2))
    for book in spent[:crowd]:  # So the epoch looks crowded, and is read in 32 ranges, or in 256.
        book.id = TokenId(0, b"\0" + os.urandom(31))
    await Accounts(store).draw("opening", 1, b"current", 1)
    await enter(store, *spent, current := Book.made_up(1))
    await write_batch(store, {short.id: short.use(0, 9, OTHERS)}, 0)
    await raise_floor(store, 1)
    await raise_floor(store, 0)
    rival = asyncio.gather(fold_retired_epoch(store), fold_retired_epoch(store))
    audit = await audit_when(store, lambda each: each.folded.folded_below == 1)
    await rival
    for number in (0, 1):
        assert await enter(store, spent[0], short, number=number) == [Void.EXPIRED] * 2
    with pytest.raises(TokenExpired):
        await Accounts(store).draw("opening", 1, b"late", 0)
    assert (list(audit.tokens), audit.draws) == ([current.id], [records.Transfer("opening", 1)])
    assert (audit.drawn, audit.charged, audit.returned) == (5001, crowd + 3, 5000 - crowd - 2)
    assert audit.payouts == Counter(MEMBERS * (crowd + 2) * 300 + OTHERS * 9)


@pytest.mark.parametrize(
    ("planted", "complaint"),
    [
        ({"draws": []}, "draws do not match"),
        ({"grants": []}, "grants do not match"),
        ({"groups": {"opening": records.Group(1, 2)}}, "overdrawn"),
        ({"folded": records.Totals(charged=5001)}, "more tokens"),
        ({"folded_payouts": {MEMBERS[0]: 1}}, "payouts do not match"),
        ({"folded": records.Totals(charged=5008), "excess": 7}, "more tokens"),
        ({"tokens": {BOOK.id: BOOK.record(Book.made_up().use())}}, "not its holder's"),
        ({"tokens": {BOOK.id: BOOK.record(BOOK.use(), BOOK.use())}}, "not its holder's"),
    ],
)
async def test_the_audit_catches(store: Store, planted: dict[str, Any], complaint: str) -> None:
    audit = await audit_when(store, lambda _: True)
    assert complaint in " ".join(dataclasses.replace(audit, **planted).violations())


async def test_a_burst_of_one_groups_draws_shares_its_writes(store: Store) -> None:
    accounts = Accounts(store)
    await accounts.grant("burst", 250, b"credit")
    before = await store.revision()
    draws = (accounts.draw("burst", 1, b"%d" % (number // 2), 0) for number in range(600))
    outcomes = await asyncio.gather(*draws, return_exceptions=True)
    assert outcomes[:500] == [None] * 500
    assert all(isinstance(outcome, records.NoCredit) for outcome in outcomes[500:])
    assert await accounts.balance("burst") == 0
    assert await store.revision() - before < 50


async def test_a_reading_does_not_wait_for_a_write_that_is_under_way(
    store: Store, monkeypatch: pytest.MonkeyPatch
) -> None:
    order, has_left, may_land = Quorum._order, asyncio.Event(), asyncio.Event()

    async def held(line: Quorum, request: Any) -> Any:
        if needs_block(request):
            has_left.set()
            await may_land.wait()
        return await order(line, request)

    monkeypatch.setattr(Quorum, "_order", held)
    accounts = Accounts(store)
    drawing = asyncio.create_task(accounts.draw("opening", 1, b"held", 0))
    await has_left.wait()
    assert await accounts.balance("opening") == 5000
    may_land.set()
    await drawing
    assert await accounts.balance("opening") == 4999


class DistantStore(Store):
    delay_s = 0.02

    async def draw(self, draws: Any) -> Any:
        await asyncio.sleep(self.delay_s)
        return await super().draw(draws)


async def test_a_busy_issuer_near_the_ledger_does_not_starve_a_distant_one(
    store: Store, ledger: LocalLedger
) -> None:
    async def keep_drawing(accounts: Accounts) -> None:
        while True:
            await accounts.draw("busy", 1, os.urandom(8), 0)

    await Accounts(store).grant("busy", 10**6, b"credit")
    async with DistantStore(ledger.settings) as near, DistantStore(ledger.settings) as far:
        far.delay_s *= 3
        async with background(keep_drawing(Accounts(near))):
            for number in range(5):
                await Accounts(far).draw("busy", 1, b"%d" % number, 0)


async def test_a_fold_stops_with_the_floor_that_it_began_on(
    store: Store, monkeypatch: pytest.MonkeyPatch
) -> None:
    """As when the store is emptied under it. Only its first look at the floor says 1."""
    read = Transaction.read

    async def stale_read(transaction: Transaction, *keys: str) -> list[bytes | None]:
        monkeypatch.undo()
        return [encode(1), *(await read(transaction, *keys))[1:]]

    monkeypatch.setattr(Transaction, "read", stale_read)
    await fold_retired_epoch(store)
    assert (await take_audit(store)).folded == records.Totals()


async def test_the_fold_skips_the_numbers_that_an_amendment_left_out(unshared: Store) -> None:
    """In the order of their keys, 10 comes before 9, and the key in use before both."""
    store = unshared
    floor, current = 10**9, Book.made_up(10**9)
    books = (*map(Book.made_up, (0, 9, 10, floor - 1)), current)
    for book in books[1:]:
        await Accounts(store).draw("opening", 1, b"spent", book.id.epoch)
    await write_batch(store, {book.id: book.use() for book in books}, 0)
    await Accounts(store).draw("opening", 7, b"never spent", 500)
    await raise_floor(store, floor)
    await enter(store)  # The books fold with each block, and a gateway makes one for each batch.
    audit = await audit_when(store, lambda each: each.folded.folded_below == floor)
    assert (list(audit.tokens), audit.draws) == ([current.id], [records.Transfer("opening", 1)])
    assert (audit.folded.charged, audit.folded.drawn, audit.returned) == (4, 5010, 5006)


async def test_a_lookout_reads_again_only_when_told_of_a_change(store: Store) -> None:
    with contextlib.closing(
        Lookout(store, lambda: store.get_together(["key"]), ["key"])
    ) as lookout:
        assert await lookout.read(is_quiet=True) == [None]
        with mock.patch.object(store, "get_together", side_effect=AssertionError):
            assert await lookout.read(is_quiet=True) == [None]
        await store.put("key", b"news")
        await lookout.pause(PATIENCE_S)
        assert await lookout.read(is_quiet=True) == [await store.get("key")]
