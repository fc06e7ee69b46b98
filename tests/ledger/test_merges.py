"""A merge keeps every fact once, or names what it cannot keep. It holds few of them in memory."""

import itertools
import tracemalloc

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput
from blindpair.ledger import layout, records, traces
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import contradictions_in, read_audit
from blindpair.ledger.copies import DESCENT
from blindpair.ledger.records import Group, Transfer
from blindpair.ledger.restoring import Restore
from blindpair_lab.bench.books import LENGTH, MEMBERS, Book
from tests.ledger.test_returns import GRANT, GROUPS, used
from tests.support.backups import copy_of, rows_of
from tests.support.folds import fold_settled_records
from tests.support.known_bugs import known_bug
from tests.support.paper_store import PaperStore
from tests.support.returns import retire


async def parted():
    lost = await used(PaperStore(), 0, (30, 10), 2)
    start = rows_of(Restore([await copy_of(lost)]))
    return lost, PaperStore(start), start


async def put(store, book, *uses):
    await store.put(records.token_key(book.id), encode(book.record(*uses)))


@pytest.mark.parametrize("is_crowded", [False, True])
async def test_what_both_ledgers_took_counts_once_though_it_is_folded(is_crowded):
    (lost, later, start), book = await parted(), Book.made_up()
    for store in (lost, later):
        await Accounts(store).draw("alder", 4, b"sent again", 0)
    await put(later, book, charge := book.use())
    await put(lost, book, charge, book.use(1, 70))
    if is_crowded:
        await fold_settled_records(later, 2**32)
    await retire(later, 1)
    for copies in itertools.permutations([await copy_of(lost), await copy_of(later)]):
        audit = await retire(PaperStore(rows_of(Restore(copies, last_start=start))), 1)
        assert (audit.drawn, audit.charged, audit.paid) == (44, 3, 3 * LENGTH + 70)
        assert (audit.returned, audit.violations()) == (41, [])


async def test_credit_that_was_drawn_in_both_ledgers_is_owed():
    lost, later, start = await parted()
    await Accounts(lost).draw("alder", 900, b"one", 0)
    await Accounts(later).draw("alder", 800, b"another", 0)
    rows = rows_of(Restore([await copy_of(lost), await copy_of(later)], last_start=start))
    audit = read_audit(0, rows)
    assert (audit.groups["alder"], audit.violations()) == (Group(GRANT, 1730), [])
    del rows[records.OVERDRAWN]
    assert read_audit(0, rows).violations() == ["a group is overdrawn"]


@pytest.mark.parametrize("later_charges", [0, 1, 5])
async def test_stubs_that_both_have_made_count_once_if_one_has_all_the_others(later_charges):
    """U-restores-1. The new ledger was sent all but a draw and the last charge."""
    lost, later, start = await parted()
    books = [Book.made_up() for _ in range(3)]
    uses = [each.use() for each in books]
    for book, use in zip(books, uses, strict=True):
        await put(lost, book, use)
    await fold_settled_records(lost, 2**32)
    await put(await used(lost, 0, (6,), 1), books[0], books[0].use(1, 70))
    await put(await used(later, 0, (), later_charges), books[0], uses[0])
    await fold_settled_records(later, 2**32)
    for book, use in zip(books[1:], uses[1:], strict=True):
        await put(later, book, use)
    for copies in itertools.permutations([await copy_of(lost), await copy_of(later)]):
        audit = read_audit(0, rows_of(Restore(copies, last_start=start)))
        charged = 6 + later_charges
        assert (audit.drawn, audit.charged, audit.paid) == (46, charged, charged * LENGTH + 70)


async def test_a_ticket_that_both_have_in_their_totals_is_refused_by_name():
    (lost, later, start), book = await parted(), Book.made_up()
    for store, charges in ((lost, 1), (later, 2)):
        await put(await used(store, 0, (), charges), book)
        await fold_settled_records(store, 2**32)
    with pytest.raises(BadInput, match=r"5 charged\) and .* 4 charged\).*cannot be merged"):
        Restore([await copy_of(lost), await copy_of(later)], last_start=start)


@known_bug("U-restores-1", "BadInput: .* cannot be merged")
async def test_a_late_salvage_is_merged_though_no_copy_of_the_start_is_left():
    lost, later, _ = await parted()
    await retire(later, 1)
    copies = [await copy_of(await used(lost, 0, (), 1)), await copy_of(later)]
    assert read_audit(0, rows_of(Restore(copies))).charged == 3


async def test_no_merge_could_tell_whom_the_ticket_that_both_have_paid():
    """U-restores-1. Two histories leave the same files, and owe the committees different sums."""
    (lost, later, _), (shared, first, second) = await parted(), (Book.made_up() for _ in range(3))

    async def files(one, other):
        for ledger, own in ((lost, first), (later, second)):
            await put(store := PaperStore(ledger.values()), shared, shared.use(members=one))
            await put(store, own, own.use(members=other))
            await fold_settled_records(store, 2**32)
            yield await copy_of(store)

    committees = MEMBERS, tuple(bytes([at]) * 32 for at in range(4))
    assert [it async for it in files(*committees)] == [it async for it in files(*committees[::-1])]


async def test_nor_whether_a_ledger_whose_start_is_lost_had_an_old_disks_record():
    """W-restore-1. It had that record, or else it has charged another token since."""
    backup = await copy_of(lost := await used(PaperStore(), 0, (30,), 1))
    salvage = await copy_of(await used(lost, 0, (), 1))

    async def folded(copy, charges):
        start = rows_of(Restore([copy])) | {layout.RESTORED_FROM: bytes(32)}  # a hash of lost files
        del start[DESCENT], start[records.TRACED_BELOW]
        await retire(store := await used(PaperStore(start), 0, (), charges), 1)
        return await copy_of(store)

    assert await folded(salvage, 0) == await folded(backup, 1)


async def test_so_is_one_that_a_full_sheet_of_traces_may_lack(monkeypatch):
    monkeypatch.setattr(traces, "_KEY_DIGITS", 0)
    monkeypatch.setattr(traces, "_MOST_IN_A_SHEET", 3)
    (lost, later, start), book = await parted(), Book.made_up()
    for store in (lost, later):
        await put(store, book)
    await retire(await used(later, 0, (), 9), 1)
    assert len((await later.get(f"{records.TRACES}0/")).value) == 27
    await used(lost, 0, (), 1)
    with pytest.raises(BadInput, match="cannot be merged"):
        Restore([await copy_of(lost), await copy_of(later)], last_start=start)


async def test_a_ledger_that_was_never_restored_leaves_no_traces():
    await retire(store := await used(PaperStore(), 0, (30, 10), 2), 1)
    assert not await store.list(records.TRACES)


async def test_two_forks_that_pass_for_one_ledger_are_refused():
    one, other = await used(PaperStore(), 0, (30,), 0), await used(PaperStore(), 0, (20,), 9)
    await retire(one, 1)
    with pytest.raises(BadInput, match="cannot be merged"):
        Restore([await copy_of(one), await copy_of(other)])


@pytest.mark.parametrize("was_restored", [False, True])
@pytest.mark.parametrize("drawn", [3, 300])
async def test_a_federation_that_was_founded_again_keeps_both_ledgers(drawn, was_restored):
    old = await used(PaperStore(), 0, (30, 10), 2)
    old = PaperStore(rows_of(Restore([await copy_of(old)]))) if was_restored else old
    await retire(old, 1)
    await Accounts(new := PaperStore()).grant("alder", GRANT, b"the new office's")
    await Accounts(new).draw("alder", drawn, b"", 0)
    await put(new, Book.made_up())
    audit = await retire(PaperStore(rows_of(Restore([await copy_of(old), await copy_of(new)]))), 1)
    assert (audit.granted, audit.drawn, audit.paid) == (3 * GRANT, 40 + drawn, 3 * LENGTH)
    assert (audit.returned, audit.violations()) == (37 + drawn, [])


async def founded_twice(reference, group):
    await retire(old := await used(PaperStore(), 0, (30, 10), 2), 1)
    await Accounts(new := PaperStore()).grant(group, GRANT, reference)
    return old, new


@pytest.mark.parametrize("was_restored", [False, True])
@pytest.mark.parametrize(("drawn", "has_mandates"), [(3, True), (11, False)])
async def test_two_federations_whose_grants_have_the_same_names_are_refused(
    drawn, has_mandates, was_restored
):
    """W-restore-2."""
    old, new = await founded_twice(b"", GROUPS[1])
    await Accounts(new).draw(GROUPS[1], drawn, b"", 0)
    copies = [await copy_of(old), await copy_of(new)]
    for office, copy in enumerate(copies if has_mandates else ()):
        copy[records.MANDATES + GROUPS[1]] = encode(records.Mandate((bytes([office]) * 32,)))
    if was_restored:
        copies[0] = rows_of(Restore(copies[:1]))
    with pytest.raises(BadInput, match="cannot be merged"):
        Restore(copies)


@pytest.mark.parametrize("count", [1, 2])
async def test_the_ledgers_of_both_federations_may_be_sent_again_after_their_merge(count):
    """W-restore-4."""
    old, new = await founded_twice(b"the new office's", GROUPS[0])
    await Accounts(new).draw(GROUPS[0], 3, b"", 0)
    copies = [await copy_of(new), await copy_of(old)]
    merged = await used(PaperStore(start := rows_of(Restore(copies))), 1, (5,), 1)
    audit = read_audit(0, rows_of(Restore([await copy_of(merged), *copies[:count]], None, start)))
    assert (audit.drawn, audit.charged, audit.violations()) == (48, 3, [])


async def restored_twice_without_descent(folds):
    """As by 0.7.0. Returns the last copy of each of the three ledgers, and the two starts."""
    copies, starts = [await copy_of(await used(PaperStore(), 0, (30, 10), 2))], []
    for epoch, is_folded in enumerate(folds):
        starts.append(start := rows_of(Restore(copies[-1:])))
        del start[DESCENT], start[records.TRACED_BELOW]
        store = await used(PaperStore(start), epoch, (6, 2), 3)
        await retire(store, epoch + is_folded)
        copies.append(await copy_of(store))
    return copies, starts


@pytest.mark.parametrize("folds", list(itertools.product([True, False], repeat=2)))
@pytest.mark.parametrize("first", [0, 1])
async def test_all_the_disks_of_two_restores_by_an_earlier_release_count_once(folds, first):
    """W-restore-1."""
    copies, starts = await restored_twice_without_descent(folds)
    found = read_audit(0, rows_of(Restore(copies[first:], None, *starts)))
    true = read_audit(0, copies[-1])
    assert (found.groups, found.payouts, found.charged) == (true.groups, true.payouts, 8)


async def test_they_are_refused_if_the_start_at_which_they_parted_is_lost():
    copies, starts = await restored_twice_without_descent((True, True))
    with pytest.raises(BadInput, match="cannot be merged"):
        Restore(copies[1:], None, starts[0])


async def spoilt(prefix, count):
    """Returns the ledger, an earlier copy, and a last one in which so many rows cannot be read."""
    store = await used(await used(PaperStore(), 0, (30, 10), 20), 1, (8, 8), 4)
    await retire(store, 1)
    earlier = await copy_of(store)
    await Accounts(store).draw(GROUPS[0], 3, b"later", 1)
    keys = sorted(key for key in earlier if key.startswith(prefix))[:count]
    return store, earlier, await copy_of(store) | dict.fromkeys(keys, b"\xc1")


@pytest.mark.parametrize("prefix", [records.GROUPS, records.PAYOUTS])
@pytest.mark.parametrize(("count", "has_earlier"), [(1, False), (2, True)])
async def test_a_restore_remakes_a_spoilt_row_so_that_the_fold_goes_on(prefix, count, has_earlier):
    store, earlier, last = await spoilt(prefix, count)
    rows = rows_of(restore := Restore([last, *[earlier] * has_earlier]))
    assert not read_audit(0, rows).spoilt, "a row is still spoilt"
    found, true = await retire(PaperStore(rows), 2), await retire(store, 2)
    assert (found.groups, found.payouts, restore.estimated) == (true.groups, true.payouts, [])


@pytest.mark.parametrize("prefix", [records.GROUPS, records.PAYOUTS])
async def test_rows_that_no_copy_has_share_their_sums_and_are_named(prefix):
    """J-14."""
    store, _, last = await spoilt(prefix, 2)
    rows = rows_of(restore := Restore([last]))
    assert not read_audit(0, rows).spoilt, "a row is still spoilt"
    assert [last[key] for key in restore.estimated] == [b"\xc1"] * 2
    found, true = await retire(PaperStore(rows), 2), await retire(store, 2)
    for name in ("granted", "drawn", "returned", "charged", "paid"):
        assert getattr(found, name) == getattr(true, name)


@known_bug("J-14", "they are only estimated")
async def test_each_of_two_spoilt_accounts_comes_back_as_it_was():
    store, _, last = await spoilt(records.GROUPS, 2)
    found = read_audit(0, rows_of(Restore([last]))).groups
    assert found == read_audit(0, await copy_of(store)).groups, "they are only estimated"


async def test_no_restore_could_tell_how_two_spoilt_accounts_divide():
    """Two histories leave the same rows, but for those two."""

    async def readable(draws):
        await retire(store := await used(PaperStore(), 0, draws, 20), 1)
        return {
            k: it for k, it in (await copy_of(store)).items() if not k.startswith(records.GROUPS)
        }

    assert await readable((30, 10)) == await readable((10, 30))


class ManyDraws:
    def __init__(self, count):
        self._count = count

    def items(self):
        yield records.EXCESS, encode(0)
        yield records.GROUPS + "alder", encode(Group(10**6, self._count))
        yield records.GRANTS + "a" * 64, encode(Transfer("alder", 10**6))
        for at in range(self._count):
            yield f"{records.DRAWS}0/{at:064x}", encode(Transfer("alder", 1))

    def update(self, rows):
        self._count -= sum(key.startswith(records.DRAWS) for key in rows)


def test_neither_a_restore_nor_a_check_holds_the_draws_in_memory():
    def peak(count):
        tracemalloc.start()
        Restore([ManyDraws(count), ManyDraws(count - 1)]).write(left := ManyDraws(count))
        assert (left._count, contradictions_in(ManyDraws(count).items())) == (0, [])
        found = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
        return found

    assert peak(36_000) < 1.3 * peak(12_000)
