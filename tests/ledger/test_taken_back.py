"""A restore keeps all that the office did since the backup, and loses nothing because of it."""

import contextlib
import dataclasses
from random import Random

import pytest

from blindpair.base.codec import encode
from blindpair.base.signing import Signer
from blindpair.issuer.members import open_half
from blindpair.ledger import grants, layout, records
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import take_audit
from blindpair.ledger.records import Group, NoConsent, NoCredit
from blindpair.net.folder import Folder
from blindpair.ops.accounts import restore
from blindpair.ops.backups import Backup
from blindpair.ops.commands import office
from blindpair.protocol import config
from blindpair_lab.bench.books import Book
from tests.bugs.test_found_in_seals import backup_of, restore_at, treasurer_at
from tests.ledger.test_returns import GRANT, GROUPS, cut_short, restored, used
from tests.support.backups import copy_of
from tests.support.folds import fold_retired_epoch, fold_settled_records, raise_floor
from tests.support.paper_store import PaperStore
from tests.support.returns import charge, retire


async def grants_in(store) -> dict[str, bytes]:
    """As the office's folder has them."""
    return {key: it for key, it in (await copy_of(store)).items() if key.startswith(records.GRANTS)}


async def with_a_return_taken_back():
    store = await used(PaperStore(), 0, (GRANT,), 400)
    backup = await copy_of(store)
    await retire(store, 1)
    await grants.take_back(store, "alder", 500, b"")
    return store, backup


async def test_credit_that_came_back_after_the_backup_stays_taken_back(capsys):
    lost, backup = await with_a_return_taken_back()
    store = await restored(backup, await grants_in(lost))
    audit = await take_audit(store)
    assert (audit.groups["alder"], audit.violations()) == (Group(500, GRANT), [])
    office._show_balances(audit.groups)
    assert "alder owes 500" in capsys.readouterr().err
    with pytest.raises(NoCredit):
        await Accounts(store).draw("alder", 1, b"too soon", 1)
    assert (await retire(store, 1)).groups == (await take_audit(lost)).groups


async def test_a_grant_to_a_group_that_owes_outlasts_a_second_restore():
    lost, backup = await with_a_return_taken_back()
    second = await copy_of(store := await restored(backup, await grants_in(lost)))
    await Accounts(store).grant("alder", 7, b"a little")
    audit = await take_audit(await restored(second, await grants_in(store)))
    assert (audit.groups["alder"].balance, audit.violations()) == (-493, [])


async def test_a_take_back_outlasts_the_loss_of_its_grant_until_that_is_repeated():
    backup = await copy_of(lost := await used(PaperStore(), 0, (1,), 0))
    await Accounts(lost).grant("alder", 9000, b"a slip")
    taken = await grants.take_back(lost, "alder", 9500, b"")
    store = await restored(backup, taken.rows)
    assert (await take_audit(store)).violations() == []
    await Accounts(store).grant("alder", 9000, b"a slip")
    assert await Accounts(store).balance("alder") == 499


async def test_a_take_back_does_not_make_an_older_backup_pass_for_the_latest_copy():
    store = await used(PaperStore(), 0, (10, 10), 5)
    backup = await copy_of(store)
    await grants.take_back(store, "birch", 900, b"")
    await retire(store, 1)
    await used(store, 1, (20,), 8)
    found = await take_audit(await restored(backup, await copy_of(store)))
    assert (found.drawn, found.charged) == (40, 13)


@pytest.mark.parametrize("writes", [0, 1, 2, 3, 99, "stubs"])
async def test_nor_does_a_fold_that_is_followed_only_by_a_retry(writes):
    """The fold is cut short after so many writes, or leaves stubs under a live key."""
    store, book = await used(await used(PaperStore(), 0, (10, 10), 5), 1, (3,), 0), Book.made_up(1)
    key, first = records.token_key(book.id), book.use()
    await store.put(key, encode(book.record(first, charged_at_s=10**6)))
    backup = await copy_of(store)
    if writes == "stubs":
        await fold_settled_records(store, 10**6)
    else:
        await raise_floor(store, 1)
        await cut_short(store, writes, fold_retired_epoch(store))
    await store.put(key, encode(book.record(first, book.use(1), charged_at_s=10**6)))
    found = await take_audit(await restored(backup, await copy_of(store)))
    assert (found.paid, found.violations()) == ((await take_audit(store)).paid, [])


@pytest.mark.parametrize("epoch", [0, 1])
async def test_nor_do_stubs_of_other_tokens_than_the_one_that_is_retried(epoch):
    store, book = await used(PaperStore(), epoch, (10, 10), 5), Book.made_up(epoch)
    key, first = records.token_key(book.id), book.use()
    await store.put(key, encode(book.record(first, charged_at_s=10**6)))
    backup = await copy_of(store)
    await fold_settled_records(store, 10**6)
    await store.put(key, encode(book.record(first, book.use(1), charged_at_s=10**6)))
    found = await take_audit(await restored(backup, await copy_of(store)))
    assert (found.paid, found.violations()) == ((await take_audit(store)).paid, [])


@pytest.mark.parametrize("planted", [{"excess": 499}, {"overdrawn": {"alder": 499}}])
async def test_only_what_the_restore_found_explains_a_debt(planted):
    lost, backup = await with_a_return_taken_back()
    audit = await take_audit(await restored(backup, await grants_in(lost)))
    assert "a group is overdrawn" in dataclasses.replace(audit, **planted).violations()


async def test_short_codes_that_the_office_ended_after_the_backup_stay_ended(tmp_path):
    backup = await backup_of(lost := await used(PaperStore(), 0, (1,), 0))
    await treasurer_at(tmp_path, lost).revoke_short_codes("alder")
    await restore_at(tmp_path, store := PaperStore(), backup)
    with pytest.raises(NoConsent):
        await Accounts(store).draw("alder", 1, b"on an issuer's word", 0)


async def test_a_group_whose_first_grant_came_after_the_backup_can_still_make_codes(tmp_path):
    backup, birch = await backup_of(lost := await used(PaperStore(), 0, (1,), 0)), Signer.generate()
    treasurer = treasurer_at(tmp_path, lost)
    treasurer.office.config.groups = (entry := config.Group("birch", birch.public),)
    treasurer.office.config.group.return_value = entry
    await treasurer.grant("birch", 5, "first")
    await restore(treasurer.office, [backup])
    before, after = await copy_of(lost), dict(Backup(tmp_path / "new-ledger/restored").items())
    key = Folder(tmp_path).signer().public
    halves = [open_half(key, birch, it.get(layout.HALVES + "birch", b"")) for it in (before, after)]
    assert halves[0] == halves[1] is not None


@pytest.mark.parametrize("seed", range(12))
async def test_after_any_history_and_from_any_backup(seed):
    random, store = Random(seed), await used(PaperStore(), 0, (1, 1, 1), 0)
    accounts, epoch, backups = Accounts(store), 0, []
    for _ in range(25):
        backups.append(await copy_of(store))
        group, count, name = random.choice(GROUPS), random.randint(1, GRANT), random.randbytes(32)
        with contextlib.suppress(NoCredit):
            match random.choice(("grant", "take back", "take back", "ask", "ask", "retire")):
                case "grant":
                    await accounts.grant(group, count, name)
                case "take back":
                    await grants.take_back(store, group, count, name)
                case "ask":
                    await accounts.draw(group, count, name, epoch)
                    await charge(store, epoch, name)
                case "retire":
                    await retire(store, epoch := epoch + 1)
    salvage, kept, true = await copy_of(store), await grants_in(store), await take_audit(store)
    for backup in backups:
        alone = await take_audit(await restored(backup, kept, floor=epoch))
        assert [alone.groups[it].granted - true.groups[it].granted for it in GROUPS] == [0, 0, 0]
        assert alone.violations() == []
        both = await retire(await restored(backup, salvage, kept), epoch)
        assert (both.groups, both.charged) == (true.groups, true.charged)


@pytest.mark.parametrize("seed", range(12))
async def test_no_backup_hides_the_retries_and_folds_of_a_quiet_ledger(seed):
    """Neither adds to a copy's rank, as a draw or a charge does."""
    random, store = Random(seed), await used(PaperStore(), 0, (10, 10), 0)
    await used(store, 1, (0, 0, 10), 0)
    books = [Book.made_up(random.randrange(2)) for _ in range(8)]
    uses, backups, floor = {each: [each.use()] for each in books}, [], 0

    async def save(book):
        record = book.record(*uses[book], charged_at_s=10**6 * books.index(book))
        await store.put(records.token_key(book.id), encode(record))

    for book in books:
        await save(book)
    for turn in range(len(books) - 1):
        backups.append(await copy_of(store))
        if random.random() < 0.2:
            await retire(store, floor := 1)
        elif random.random() < 0.5:
            await fold_settled_records(store, 10**6 * (turn + 1))
        if (book := random.choice(books[turn + 1 :])).id.epoch >= floor:
            uses[book].append(book.use(len(uses[book])))
            await save(book)
    salvage, true = await copy_of(store), await take_audit(store)
    for backup in backups:
        found = await take_audit(await restored(backup, salvage))
        assert (found.payouts, found.charged) == (true.payouts, true.charged)
