"""A ledger that fills voids nothing: it folds old records into stubs, and meanwhile says why."""

import asyncio
import contextlib
import time

import pytest

from blindpair.base.errors import Unavailable
from blindpair.ledger import records, stubs
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import take_audit
from blindpair.ledger.calls import Full
from blindpair.ledger.charging import Void, write_batch
from blindpair.ledger.codes import REVOKED, Codes
from blindpair.ledger.folding import SETTLED_AFTER_S
from blindpair.ledger.store import Change, Store
from blindpair.protocol.rotation import BALLOTS
from blindpair.protocol.tickets import Record, Stub
from tests.support.backup_at_size import fill
from tests.support.charges import enter, issued, publish_keys
from tests.support.folds import fold_retired_epoch, fold_settled_records, raise_floor
from tests.support.ledger import PATIENCE_S, LocalLedger, patched

QUOTA_BYTES = 4 << 20
# So that only the quota refuses anything, and not the writers' shares of it.
UNSHARED = ("from blindpair.ledger import shares", "shares._SHARES_IN_QUOTA = 0.01")


@contextlib.asynccontextmanager
async def stores(folder):
    """A replica's, a gateway's, an issuer's and the office's."""
    with LocalLedger(folder, patched(*UNSHARED), quota_bytes=QUOTA_BYTES) as ledger:
        ledger.start(*ledger.everyone)
        await ledger.serving(*ledger.everyone)
        await publish_keys(ledger)
        settings = [ledger.settings, *map(ledger.settings_of, ("gateway", "issuer", "office"))]
        async with contextlib.AsyncExitStack() as stack:
            yield [await stack.enter_async_context(Store(each)) for each in settings]


async def charge_long_ago(keeper, book):
    found = await write_batch(keeper, {book.id: book.use()}, int(time.time()) - SETTLED_AFTER_S)
    return found[book.id]


async def enter_until(gateway, book, holds):
    async with asyncio.timeout(5 * PATIENCE_S):
        while True:
            with contextlib.suppress(Unavailable):
                if holds(*await enter(gateway, book)):
                    return
            await asyncio.sleep(0.5)


async def test_a_full_ledger_takes_what_was_paid_for_and_refuses_the_rest_as_full(tmp_path):
    paused, running, unspent = issued(), issued(), issued()
    async with stores(tmp_path) as (keeper, gateway, issuer, office):
        await Accounts(office).grant("alder", 10**6, b"")
        await Accounts(issuer).draw("alder", 10**5, b"paid", 0)
        await Codes(office).put({"leaked": "alder"})
        await charge_long_ago(keeper, paused)
        await enter(gateway, running)
        await fold_settled_records(keeper, time.time())
        await keeper.put("registry/statement/alder:0", b"so the office is restoring nothing")
        for number in range(5):
            await keeper.put(f"ballast/{number}", bytes(QUOTA_BYTES // 4))
        assert await enter(gateway, issued()) == [Void.NO_ROOM]

        uses = {unspent.id: unspent.use(), running.id: running.use(1), paused.id: paused.use(1)}
        found = await write_batch(gateway, uses, int(time.time()))
        assert found[unspent.id] is Void.NO_ROOM
        assert [found[each.id].stub.number for each in (running, paused)] == [2, 2]

        accounts = Accounts(issuer)
        draws = [(1, b"new"), (1, b"newer"), (10**5, b"paid"), (1, b"newest")]
        outcomes = await asyncio.gather(
            *(accounts.draw("alder", *each, 0) for each in draws), return_exceptions=True
        )
        assert [type(each) for each in outcomes] == [Full, Full, type(None), Full]

        await issuer.put(BALLOTS + issuer.name, b"for the next key")
        await Codes(office).put({"leaked": REVOKED})
        with pytest.raises(Full, match="the ledger is full"):
            await Codes(office).put({"new": "alder"})
        assert await Codes(office).list() == {"leaked": REVOKED}

        before = await take_audit(keeper)
        await keeper.commit(Change({}, {f"ballast/{number}": None for number in range(5)}))
        await enter_until(gateway, unspent, lambda found: isinstance(found, Record))
        after = await take_audit(keeper)
        assert (after.violations(), after.charged) == ([], before.charged + 1)


async def test_a_crowded_ledger_makes_room_by_itself_and_voids_no_token(tmp_path):
    # The sweep goes by the order of the ids, and has made enough room before the last seventh.
    paused, unspent = next(it for it in iter(issued, None) if it.id.digest[0] < 128), issued()
    unswept = next(it for it in iter(issued, None) if it.id.digest[0] >= 240)
    async with stores(tmp_path) as (keeper, gateway, issuer, office):
        await Accounts(office).grant("alder", 3, b"")
        await Accounts(issuer).draw("alder", 3, b"", 0)
        charge, whole = [await charge_long_ago(keeper, each) for each in (paused, unswept)]
        await fill(keeper, count := QUOTA_BYTES * 5 // 4 // 1000)

        await enter_until(gateway, paused, lambda found: found == charge.stub)
        await enter_until(gateway, unspent, lambda found: isinstance(found, Record))
        resumed, charged, kept = await enter(gateway, paused, unspent, unswept, number=1)
        assert resumed.stub == Stub(2, charge.stub.mark, charge.charged_at_s)
        assert kept.stub == Stub(2, whole.stub.mark, whole.charged_at_s)
        assert len(charged.entries) == 2
        assert await keeper.get(records.FLOOR) is None
        assert 0 < records.totals((await keeper.get(records.TOTALS)).value).charged <= count + 1


async def test_stubs_change_no_total_and_go_with_their_key(ledger):
    old, recent = [issued(epoch) for epoch in (0, 0, 1)], issued()
    async with await ledger.empty_store() as store:
        await Accounts(store).grant("alder", 4, b"")
        await Accounts(store).draw("alder", 3, b"", 0)
        await Accounts(store).draw("alder", 1, b"", 1)
        charges = [await charge_long_ago(store, book) for book in old]
        await enter(store, recent)
        before = await take_audit(store)

        async def assert_the_same_totals():
            now = await take_audit(store)
            assert (now.charged, now.paid, now.payouts) == (4, before.paid, before.payouts)
            assert now.violations() == []
            return now

        await fold_settled_records(store, time.time())
        assert list((await assert_the_same_totals()).tokens) == [recent.id]
        assert await enter(store, *old) == [each.stub for each in charges]
        for number in (1, 2):
            assert [type(each) for each in await enter(store, *old, number=number)] == [Record] * 3
            earlier, before = before, await take_audit(store)
            assert before.paid == earlier.paid + 3 * 300  # Those who finish are paid too.
            await assert_the_same_totals()
            await fold_settled_records(store, time.time())
            found = await enter(store, *old, number=number)
            assert [each.number for each in found] == [number + 1] * 3

        await raise_floor(store, 1)
        await fold_retired_epoch(store)
        await assert_the_same_totals()
        assert list(await store.list(records.STUBS)) == [stubs.sheet_key(old[2].id)]
