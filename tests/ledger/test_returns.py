"""Credit that is drawn and never charged goes back to the groups, exactly and once."""

import asyncio
import contextlib
import dataclasses
import itertools
from collections import Counter
from fractions import Fraction
from functools import partial
from pathlib import Path
from random import Random

import pytest
from msgspec.structs import astuple, replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, Unavailable
from blindpair.ledger import backup, folding, records, returning
from blindpair.ledger.accounts import COVER_ACCOUNT, Accounts
from blindpair.ledger.audit import read_audit, take_audit
from blindpair.ledger.records import Group, Pool, Totals
from blindpair.ledger.restoring import Restore
from blindpair.ledger.store import Change, Store, Transaction
from blindpair.ops.commands import office
from blindpair.protocol.tickets import decode_record
from blindpair_lab.bench.books import LENGTH, Book
from tests.support import folds
from tests.support.backups import add_up, copy_of, put_back, rows_of
from tests.support.charges import enter
from tests.support.folds import fold_retired_epoch, fold_settled_records, raise_floor, through
from tests.support.paper_store import PaperStore
from tests.support.returns import charge, retire

GRANT = 1000
GROUPS = ("alder", "birch", "cedar")
NAMES = Random(0)


async def used(store, epoch, draws, charges):
    for group, count in zip(GROUPS, draws, strict=False):
        await Accounts(store).grant(group, GRANT, b"")
        for part in filter(None, (count // 2, count - count // 2)):
            await Accounts(store).draw(group, part, NAMES.randbytes(8), epoch)
    await charge(store, epoch, *(NAMES.randbytes(32) for _ in range(charges)))
    return store


async def restored(*copies, floor=0):
    await put_back(store := PaperStore(), Restore(copies), floor)
    return store


def returns_in(audit):
    return tuple(audit.groups[name].returned for name in GROUPS if name in audit.groups)


async def cut_short(store, writes, work):
    """Whether the work needed more than so many writes."""
    store.writes_left, is_cut = writes, True
    with contextlib.suppress(Unavailable):
        await work
        is_cut = False
    store.writes_left = float("inf")
    return is_cut


async def test_on_a_real_ledger_the_credit_comes_back_and_can_be_drawn_again(ledger):
    async with await ledger.empty_store() as store:
        await used(store, 0, (GRANT, 600, 400), 500)
        await used(store, 1, (0, 10), 4)
        audit = await retire(store, 1)
        assert returns_in(audit) == (750, 450, 300)
        assert (audit.balances, audit.charged, audit.unspent) == (3 * GRANT - 510, 504, 6)
        assert await backup.tally(store) == backup.Tally(3 * GRANT, 2010, 504, 1500)
        async with (
            Store(ledger.settings_of("issuer")) as issuer,
            Store(ledger.settings_of("office")) as treasurer,
        ):
            await Accounts(issuer).draw("alder", 750, b"again", 1)
            await Accounts(treasurer).grant("alder", 1, b"again")
        audit = await take_audit(store)
        assert (audit.groups["alder"], audit.violations()) == (Group(1001, 1750, 750), [])


def costs(draws, charged):
    pool, found = Pool(sum(draws), charged), []
    for count in draws:
        part = returning.part_of(pool, count)
        pool = replace(pool, shared=pool.shared + count, returned=pool.returned + part)
        found.append(count - part)
    return found


def test_the_rounding_is_exact_and_fair_and_no_further_draw_pays():
    for draws in itertools.product(range(7), repeat=3):
        for charged in range(sum(draws) + 3):
            due, found = min(charged, sum(draws)), costs(draws, charged)
            assert sum(found) == due
            for at, count in enumerate(draws):
                assert abs(found[at] - Fraction(count * due, sum(draws) or 1)) < 1
                more = [*draws[:at], count + 1, *draws[at + 1 :]]
                assert costs(more, charged)[at] >= found[at]


async def test_what_an_issuer_minted_is_noted_and_takes_nothing_from_the_next_key():
    store = await used(await used(PaperStore(), 0, (3, 2), 9), 1, (30, 10), 20)
    audit = await retire(store, 2)
    assert (returns_in(audit), audit.minted, audit.unspent) == ((15, 5), 4, 0)
    assert audit.violations() == ["more tokens are charged than were drawn"]
    assert (await add_up(store)).minted == 4


async def test_a_stub_counts_once_under_its_own_key_whatever_its_later_tickets_do():
    store = await used(await used(PaperStore(), 0, (30, 10), 19), 1, (10, 30), 7)
    await enter(store, *(books := [Book.made_up(0), Book.made_up(1)]))
    for number in (1, 2):
        await fold_settled_records(store, 2**32)
        await raise_floor(store, 1)
        await enter(store, *books, number=number)
    audit = await retire(store, 1)
    assert (returns_in(audit), audit.unspent) == ((15, 5), 32)
    assert returns_in(await retire(store, 10**9)) == (15 + 8, 5 + 24)


async def test_a_fold_that_is_killed_at_any_write_or_has_a_rival_returns_the_same(monkeypatch):
    monkeypatch.setattr(folds, "_AT_ONCE", 2)
    start = await used(PaperStore(), 0, (7, 5, 3), 4)
    await raise_floor(start, 1)
    expected = returns_in(await retire(PaperStore(start.values()), 1))
    assert sum(expected) == 11
    for writes in itertools.count():
        store = PaperStore(start.values())
        is_cut = await cut_short(store, writes, fold_retired_epoch(store))
        assert (await take_audit(store)).violations() == []
        await asyncio.gather(fold_retired_epoch(store), fold_retired_epoch(store))
        assert returns_in(await retire(store, 1)) == expected
        if not is_cut:
            break
    assert writes > 5


@pytest.mark.parametrize("size", [1, 2, 5, 100])
async def test_the_slices_may_be_of_any_size_and_of_several_kinds(size):
    store = await used(PaperStore(), 0, (30, 10, 20), 30)
    await raise_floor(store, 1)
    while keys := [key for it in records.BY_EPOCH for key in await store.list(it)][:size]:
        assert await store.transact(partial(through, partial(folding.fold_slice, 0, keys)))
    assert returns_in(await retire(store, 1)) == (15, 5, 10)


async def test_a_restore_returns_all_once_whichever_copies_have_folded_what():
    store = await used(await used(PaperStore(), 0, (30, 10), 8), 1, (8, 8), 4)
    await fold_settled_records(store, 2**32)
    copies = [await copy_of(await used(store, 0, (), 12))]
    await raise_floor(store, 1)
    while await cut_short(store, 1, fold_retired_epoch(store)):
        copies.append(await copy_of(store))
    copies.append(await copy_of(store))
    assert len(copies) > 5
    for some in itertools.product(copies, repeat=2):
        audit = await retire(again := await restored(*some, floor=1), 1)
        assert (returns_in(audit), audit.unspent) == ((15, 5), 12)
        audit = await retire(await restored(await copy_of(again)), 2)
        assert (returns_in(audit), audit.unspent, audit.violations()) == ((21, 11), 0, [])


async def test_a_late_salvages_draws_come_back_though_their_key_was_folded_without_them():
    common = await copy_of(await used(PaperStore(), 1, (500, 0), 0))
    lost = await copy_of(await used(await restored(common), 0, (0, 4), 1))
    await retire(later := await used(await restored(common), 1, (9,), 0), 1)
    merged = await restored(await copy_of(later), lost, floor=1)
    assert returns_in(await retire(merged, 1)) == (0, 3)


@pytest.mark.parametrize("is_lost_further", [False, True])
@pytest.mark.parametrize("has_lost_folded", [False, True])
async def test_a_late_salvage_is_merged_though_one_ledger_has_folded_a_retired_key(
    is_lost_further, has_lost_folded
):
    """Each has draws and charges of its own under the next key."""
    lost = await used(await used(PaperStore(), 0, (30, 10), 20), 1, (8, 8), 2)
    await raise_floor(lost, 1)
    later = await restored(common := await copy_of(lost))
    await used(lost, 1, (0, 24 if is_lost_further else 4), 3)
    await used(later, 1, (4 if is_lost_further else 24,), 6)
    is_cut = True
    while is_cut:
        is_cut = await cut_short(
            folder := lost if has_lost_folded else later, 1, fold_retired_epoch(folder)
        )
        merged = await restored(common, await copy_of(lost), await copy_of(later), floor=1)
        audit = await retire(merged, 1)
        assert (audit.drawn, audit.charged, audit.paid) == (84, 31, 31 * LENGTH)
        assert (returns_in(audit), audit.unspent, audit.violations()) == ((15, 5), 33, [])


@pytest.mark.parametrize("lost_draws", [0, 4, 400])
@pytest.mark.parametrize("is_crowded", [False, True])
async def test_a_late_salvage_is_merged_though_it_differs_under_a_key_that_was_folded(
    lost_draws, is_crowded
):
    """By the rows that the later ledger began with. That one's fold stops after each write."""
    lost = await used(PaperStore(), 0, (30, 10), 20)
    start = rows_of(Restore([await copy_of(lost)]))
    await (later := PaperStore()).overwrite(start)
    await used(await used(lost, 0, (0, lost_draws), 3), 1, (8,), 2)
    await used(await used(later, 0, (6,), 5), 1, (0, 9), 1)
    if is_crowded:
        await fold_settled_records(later, 2**32)
    await raise_floor(later, 1)
    is_cut = True
    while is_cut:
        is_cut = await cut_short(later, 1, fold_retired_epoch(later))
        copies = await copy_of(lost), await copy_of(later)
        await put_back(merged := PaperStore(), Restore(copies, last_start=start), 1)
        audit = await retire(merged, 1)
        assert (audit.drawn, audit.charged, audit.paid) == (63 + lost_draws, 31, 31 * LENGTH)
        assert (audit.unspent, audit.violations()) == (14, [])
        assert audit.returned - audit.returns.unpaid == 18 + lost_draws
    with pytest.raises(BadInput, match="cannot be merged"):
        Restore(copies)


@pytest.mark.parametrize("lost_draws", [0, 4, 400])
@pytest.mark.parametrize("is_lost_first", [False, True])
async def test_a_late_salvage_is_merged_though_both_ledgers_have_folded_since(
    lost_draws, is_lost_first
):
    """One has folded key 0, and the other's fold stops after each write."""
    lost = await used(PaperStore(), 0, (30, 10), 20)
    start = rows_of(Restore([common := await copy_of(lost)]))
    await (later := PaperStore()).overwrite(start)
    await used(await used(lost, 0, (0, lost_draws), 3), 1, (8,), 2)
    await used(await used(later, 0, (6,), 5), 1, (0, 9), 1)
    first, second = (lost, later) if is_lost_first else (later, lost)
    await retire(first, 1)
    await raise_floor(second, 1)
    is_cut = True
    while is_cut:
        is_cut = await cut_short(second, 1, fold_retired_epoch(second))
        copies = common, await copy_of(lost), await copy_of(later)
        rows = rows_of(Restore(copies, last_start=start), 1)
        await (merged := PaperStore()).overwrite(rows)
        assert len((await retire(merged, 1)).tokens) == 3
        audit = await retire(merged, 2)
        assert (audit.drawn, audit.charged, audit.paid) == (63 + lost_draws, 31, 31 * LENGTH)
        assert (audit.unspent, audit.violations()) == (0, [])
        assert audit.returned - audit.returns.unpaid == 32 + lost_draws
    again = read_audit(0, rows_of(Restore([copies[1], await copy_of(merged)], last_start=rows)))
    assert (again.groups, again.charged, again.payouts) == (audit.groups, 31, audit.payouts)


async def test_so_is_one_in_which_an_attempt_of_the_backups_was_counted_short():
    lost = await used(PaperStore(), 0, (30, 10), 2)
    start = rows_of(Restore([await copy_of(lost)]))
    await (later := PaperStore()).overwrite(start)
    key, row = min((await lost.list(records.TOKENS)).items())
    (entry,) = (record := decode_record(row.value)).entries
    counted = replace(entry, counts=((0, 7, bytes(64)), (1, 7, bytes(64))))
    await lost.put(key, encode(replace(record, entries=(counted,))))
    await retire(await used(lost, 0, (0, 4), 0), 1)
    await retire(await used(later, 0, (6,), 5), 1)
    rows = rows_of(Restore([await copy_of(lost), await copy_of(later)], last_start=start))
    audit = read_audit(0, rows)
    assert (audit.drawn, audit.paid, audit.violations()) == (50, 6 * LENGTH + 7, [])


async def test_so_is_one_that_has_made_stubs_under_a_live_key():
    lost = await used(PaperStore(), 0, (30, 10), 20)
    start = rows_of(Restore([await copy_of(lost)]))
    await (later := PaperStore()).overwrite(start)
    await fold_settled_records(await used(lost, 0, (0, 4), 3), 2**32)
    await fold_settled_records(await used(later, 0, (6,), 5), 2**32)
    merged = Restore([await copy_of(lost), await copy_of(later)], last_start=start)
    assert read_audit(0, rows_of(merged)).charged == 28


@pytest.mark.parametrize("floor", [1, 2, 3, 4])
async def test_so_is_one_whose_live_keys_were_in_the_totals_of_an_old_backup(floor):
    """As 0.5.0 wrote it. The later ledger has folded some of those keys, or all."""
    lost = await used(await used(PaperStore(), 0, (30, 10), 20), 1, (8, 8), 2)
    audit = await take_audit(lost)
    summary = {key: it for key, it in lost.values().items() if not key.startswith(records.BY_EPOCH)}
    summary |= {records.payout_key(key): encode(it) for key, it in audit.payouts.items()}
    start = rows_of(Restore([summary | {records.TOTALS: encode((0, 56, 22, audit.paid))}]))
    await (later := PaperStore()).overwrite(start)
    await used(await used(lost, 0, (0, 4), 3), 1, (7,), 2)
    await retire(await used(await used(later, 0, (6,), 5), 1, (0, 9), 1), floor)
    copies = await copy_of(lost), await copy_of(later)
    await put_back(merged := PaperStore(), Restore(copies, last_start=start), floor)
    audit = await retire(merged, 5)
    assert (audit.drawn, audit.charged, audit.paid) == (82, 33, 33 * LENGTH)
    assert (audit.returned - audit.returns.unpaid, audit.violations()) == (49, [])


async def test_so_are_draws_that_only_the_smaller_ledgers_return_could_pay_for():
    lost = await used(PaperStore(), 0, (GRANT, 0), 1)
    later = await restored(await copy_of(lost), floor=1)
    await used(lost, 1, (0, 500), 0)
    await retire(later, 1)
    await used(later, 1, (7,), 0)
    audit = await retire(await restored(await copy_of(lost), await copy_of(later), floor=1), 1)
    assert (audit.groups["alder"], audit.unspent) == (Group(GRANT, GRANT + 7, GRANT - 1), 507)


async def test_tokens_that_a_lost_return_paid_for_are_not_called_minted():
    """After the backup a key was folded, and the group drew all that came back."""
    copy = await copy_of(await used(PaperStore(), 0, (GRANT,), GRANT - 5))
    store = await used(await restored(copy, floor=1), 1, (), 5)
    assert (await retire(store, 1)).violations() == []
    assert (await take_audit(await used(store, 1, (), 1))).minted == 1


def as_0_6_0_has_it(values, folded):
    """With the keys `folded` added into its totals."""
    gone, accounts = read_audit(0, {key: values[key] for key in folded}), read_audit(0, values)
    drawn, was = sum(draw.count for draw in gone.draws), accounts.folded
    old = {key: value for key, value in values.items() if key not in folded}
    old |= {records.GROUPS + name: encode(astuple(it)[:2]) for name, it in accounts.groups.items()}
    payouts = gone.payouts + Counter(accounts.folded_payouts)
    old |= {records.payout_key(machine): encode(shares) for machine, shares in payouts.items()}
    return old | {
        records.TOTALS: encode((1, drawn, was.charged + gone.charged, was.paid + gone.paid))
    }


@pytest.mark.parametrize("is_backup", [False, True])
async def test_what_an_earlier_release_folded_comes_back_wherever_it_stopped(is_backup):
    """It has folded key 0 and some of key 1, and has made stubs under keys 1 and 2."""
    store = await used(await used(PaperStore(), 1, (4, 16), 2), 2, (10, 0), 3)
    await fold_settled_records(store, 2**32)
    await used(await used(store, 0, (56, 4), 15), 1, (), 3)
    await raise_floor(store, 2)
    values = store.values()
    order = [f"{prefix}{epoch}/" for epoch in (0, 1) for prefix in records.BY_EPOCH]
    keys = [key for prefix in order for key in values if key.startswith(prefix)]
    for count in range(19, len(keys) + 1):
        old = PaperStore(as_0_6_0_has_it(values, keys[:count]))
        assert (await take_audit(old)).violations() == []
        if is_backup:
            old = await restored(await copy_of(old))
        else:
            await cut_short(old, count % 3, fold_retired_epoch(old))
            audit = await retire(old, 2)
            assert (returns_in(audit), audit.unspent) == ((45, 15), 7)
        audit = await retire(old, 5)
        assert (audit.returned, audit.unspent, audit.violations()) == (67, 0, [])


async def test_the_totals_of_an_old_backup_wait_for_the_keys_that_were_in_use():
    """As 0.5.0 wrote it: 40 were drawn under keys 3 and 4, of which 10 had been charged."""
    full = (await used(PaperStore(), 3, (30, 10), 0)).values()
    summary = {key: full[key] for key in full if not key.startswith(records.DRAWS)}
    summary |= {records.TOTALS: encode((0, 40, 10, 0)), records.FLOOR: encode(3)}
    audit = await retire(store := await restored(summary), 4)
    assert (audit.returned, audit.unspent) == (0, 30)
    audit = await retire(await used(store, 4, (), 10), 6)
    assert (returns_in(audit), audit.returns.unpaid, audit.unspent) == ((15, 5), 0, 0)


@pytest.mark.parametrize(
    ("sent", "is_closed", "comes_back"),
    [((0,), False, 1), ((100, 199), False, 1), ((100, 200), False, 0), ((0,), True, 0)],
)
async def test_an_answer_that_the_upgrade_from_0_4_0_cut_short_costs_nothing(
    sent, is_closed, comes_back
):
    attempt = (0, bytes(8), [bytes([seat]) * 32 for seat in range(4)])
    record = encode((300, [(attempt, 100, int(each > 0), each) for each in sent], is_closed))
    store = await used(PaperStore(), 0, (1,), 0)
    await store.commit(Change({}, {f"{records.TOKENS}0/{0:064}": record}))
    audit = await retire(store, 1)
    assert (audit.balances, audit.charged) == (GRANT - 1 + comes_back, 1 - comes_back)
    assert audit.paid == 100 * len(sent)


@pytest.mark.parametrize(
    ("planted", "complaint"),
    [
        ({"groups": {"alder": Group(GRANT, 10, 5)}}, "credit has vanished or appeared"),
        ({"groups": {"alder": Group(GRANT, 10, 7)}}, "credit has vanished or appeared"),
        ({"shares": [records.Transfer("alder", 1)]}, "returns do not match"),
        ({"folded": Totals(1, 10, 4, 0, records.Returns({0: Pool(6, 6, 6)}))}, "returns do not"),
    ],
)
async def test_the_audit_catches(planted, complaint):
    audit = await retire(await used(PaperStore(), 0, (10,), 4), 1)
    assert complaint in " ".join(dataclasses.replace(audit, **planted).violations())


def test_the_office_is_told_that_a_groups_return_is_an_average(monkeypatch, capsys):
    monkeypatch.setattr(office, "_in_ledger", lambda *_, **__: {"alder": Group(100, 30, 15)})
    office.balances(Path())
    table, note = capsys.readouterr()
    rows = [line.split() for line in table.splitlines()]
    assert rows == [
        ["group", "granted", "drawn", "left", "returned"],
        ["alder", "100", "30", "85", "15"],
    ]
    assert "an average" in note


@pytest.mark.parametrize(
    ("charges", "due"),
    [(920, (15, 5, 0)), (940, (0, 0, 0)), (950, (0, 0, 0)), (900, (30, 10, 0)), (7, (30, 10, 893))],
)
async def test_what_members_leave_goes_back_to_their_groups_and_not_to_cover(charges, due):
    """Cover draws far more than they do, and spends nearly all."""
    start = await used(PaperStore(), 0, (30, 10), charges)
    await Accounts(start).grant(COVER_ACCOUNT, GRANT, b"")
    await Accounts(start).draw(COVER_ACCOUNT, 900, b"", 0)
    await raise_floor(start, 1)
    store, copies = PaperStore(start.values()), [await copy_of(start)]
    while await cut_short(store, 1, fold_retired_epoch(store)):
        copies.append(await copy_of(store))
    for each in (store, *[await restored(copy, floor=1) for copy in copies]):
        audit = await retire(each, 1)
        assert (*returns_in(audit), audit.groups[COVER_ACCOUNT].returned) == due
        assert (audit.unspent, audit.returns.unpaid) == (0, max(0, charges - 940))


async def test_covers_late_draws_take_no_charge_that_a_group_has_borne():
    """A restore can bring them after some groups have had their return."""
    transaction = Transaction(PaperStore())
    late = records.Returns({0: Pool(drawn=15, charged=8, shared=5, returned=1)})
    shares = [records.Transfer(COVER_ACCOUNT, 5), records.Transfer("alder", 5)]
    assert (await through(partial(returning.shared, late, 0, shares), transaction)).pools[
        0
    ].unspent == 0
    assert read_audit(0, transaction.write).groups == {
        COVER_ACCOUNT: Group(returned=1),
        "alder": Group(returned=5),
    }
