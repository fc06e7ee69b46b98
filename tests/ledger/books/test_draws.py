"""Two issuers read one account, and both write it, as in the blocks of protocol 8."""

import pytest

from blindpair.base.codec import encode
from blindpair.ledger import grants, records
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import take_audit
from blindpair.ledger.store import Transaction
from tests.support.books import BareLedger


@pytest.fixture
async def ledger(tmp_path):
    await (ledger := BareLedger(tmp_path)).publish(0)
    await Accounts(ledger.office.store).grant("group", 100, b"credit")
    return ledger


async def prepared(ledger, name, count):
    key, transfer = records.draw_key("group", name, 0), records.Transfer("group", count)
    transaction, account = Transaction(ledger.issuer.store), records.GROUPS + "group"
    stored, *_ = await transaction.read(account, key, records.FLOOR, records.MANDATES + "group")
    after = records.decode_group(stored).less(count)
    transaction.write |= {account: encode(after), key: encode(transfer)}
    return transaction.change()


@pytest.mark.parametrize(("first", "holds"), [(10, True), (40, True), (41, False)])
async def test_a_late_debit_applies_while_it_leaves_as_much_again(ledger, first, holds):
    store = ledger.issuer.store
    early, late = await prepared(ledger, b"a", first), await prepared(ledger, b"b", 30)
    assert await store.commit(early)
    assert await store.commit(late) == holds
    assert await Accounts(store).balance("group") == 100 - first - 30 * holds
    assert not (await take_audit(ledger.office.store)).violations()


async def test_one_draw_at_two_issuers_is_debited_once(ledger):
    store = ledger.issuer.store
    changes = [await prepared(ledger, b"same", 5) for _ in range(2)]
    assert [await store.commit(each) for each in (*changes, *changes)] == [True] + 3 * [False]
    assert await Accounts(store).balance("group") == 95


async def test_a_late_debit_undoes_no_grant(ledger):
    late = await prepared(ledger, b"a", 5)
    await Accounts(ledger.office.store).grant("group", 7, b"more")
    assert await ledger.issuer.store.commit(late)
    assert await Accounts(ledger.issuer.store).balance("group") == 102


@pytest.mark.parametrize(("change", "left"), [(7, 102), (-7, 88), (-100, 0)])
async def test_the_office_needs_no_lull_in_a_groups_draws(ledger, monkeypatch, change, left):
    store, tries = ledger.office.store, []
    commit, office = store.commit, Accounts(store)

    async def overtaken(write):
        tries.append(write)
        await Accounts(ledger.issuer.store).draw("group", 5, b"meanwhile", 0)
        return await commit(write)

    monkeypatch.setattr(store, "commit", overtaken)
    await (grants.grant if change > 0 else grants.take_back)(store, "group", abs(change), b"late")
    assert (await office.balance("group"), len(tries)) == (left, 1 if left else 2)
    assert not (await take_audit(store)).violations()
