"""Backups count every token once, and a restore loses and repeats nothing."""

import asyncio
import os
import re
from collections.abc import AsyncIterator
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput
from blindpair.ledger import backup, layout, records
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import read_audit, take_audit
from blindpair.ledger.charging import Void
from blindpair.ledger.codes import Codes
from blindpair.ledger.dialling import Dialler
from blindpair.ledger.records import Totals
from blindpair.ledger.restoring import Restore
from blindpair.ledger.store import Change, Store
from blindpair.ledger.wire import AskPiece
from blindpair.net.member import background
from blindpair.protocol.tickets import Record
from blindpair_lab.bench.books import LENGTH, MEMBERS, Book
from tests.support.backup_at_size import fill
from tests.support.backups import (
    copy_of,
    fetched_copy_of,
    first_rows,
    put_back,
    read,
    rows_of,
)
from tests.support.charges import enter
from tests.support.folds import fold_retired_epoch, raise_floor
from tests.support.ledger import LocalLedger
from tests.support.waiting import PATIENCE_S, eventually, patiently

CROWD = 12_000
EMPTY = {records.TOTALS: encode(Totals())}


@pytest.fixture
async def store(tmp_path: Path) -> AsyncIterator[Store]:
    with LocalLedger(tmp_path) as ledger:
        ledger.start(*ledger.everyone)
        await ledger.serving(*ledger.everyone)
        async with Store(ledger.settings) as store:
            yield store


async def test_every_token_counts_once_through_an_outage_and_a_fold(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """All seats are killed, and the records folded, while their checkpoint is being copied."""
    ask, events, count = Dialler.ask, list[Any](), CROWD + 305

    async def upset() -> None:
        ledger.kill(*ledger.everyone)
        ledger.start(*ledger.everyone[2:])
        await patiently(lambda: raise_floor(store, 1))
        await patiently(lambda: fold_retired_epoch(store))

    async def eventful(seat: Dialler, request: Any, decode: Any) -> Any:
        if isinstance(request, AskPiece) and request.number == 3:
            events.append(events[0] if events else asyncio.create_task(upset()))
            await asyncio.shield(events[0])
        return await ask(seat, request, decode)

    with LocalLedger(tmp_path) as ledger:
        ledger.start(*ledger.everyone)
        await ledger.serving(*ledger.everyone)
        async with Store(ledger.settings) as store, Store(ledger.settings_of("office")) as office:
            for epoch, size in ((0, CROWD), (1, 300), (77, 5)):
                await fill(store, size, epoch)
            monkeypatch.setattr(Dialler, "ask", eventful)
            sums = backup.add_up(await backup.fetch_rows(office, tmp_path / "rows"))
            assert (await take_audit(store)).folded.charged == CROWD
    assert (sums.charged, sums.paid) == (count, count * LENGTH)
    assert sums.payouts == dict.fromkeys(MEMBERS, count * LENGTH)


@pytest.mark.parametrize(
    "name",
    [lambda at: f"0/{at:064x}", lambda at: f"{at + 9}/{0:064}"],
    ids=["one bucket", "an epoch each"],
)
def test_the_sums_count_spoilt_records_and_made_up_machines_whatever_their_keys_share(name) -> None:
    paid = {at.to_bytes(32): 1 + at for at in range(1500)}
    values = {records.TOKENS + name(at): b"spoilt" for at in range(1500)}
    values |= {records.payout_key(key): encode(each) for key, each in paid.items()}
    sums = backup.add_up(lambda: [(key, 1, bytes(8) + it) for key, it in sorted(values.items())])
    assert (sums.charged, sums.payouts) == (1500, paid)


async def test_the_tally_counts_what_the_audit_does(store: Store) -> None:
    assert await backup.tally(store) == backup.Tally(0, 0, 0)
    for epoch, count in ((0, 7), (1, CROWD), (77, 5)):
        await fill(store, count, epoch)
    await Accounts(store).grant("alder", 100, b"")
    await Accounts(store).draw("alder", 10, b"", 1)
    await raise_floor(store, 1)
    await fold_retired_epoch(store)
    assert await backup.tally(store) == backup.Tally(CROWD + 112, CROWD + 22, CROWD + 12)


def test_a_restore_keeps_the_highest_floor_but_one_that_no_key_can_have_had() -> None:
    def floor(noted: bytes, known: int) -> int:
        rows = rows_of(Restore([EMPTY | {records.FLOOR: noted}]), known)
        return records.number(rows[records.FLOOR])

    assert floor(encode(2**32 - 1), 0) == 0
    assert floor(b"junk", 0) == 0
    assert floor(encode(10**7), 0) == 10**7
    assert floor(encode(0), 10**7) == 10**7
    assert floor(encode(0), 2**32 - 2**16) == 2**32 - 2**16


async def restored(store: Store, *copies: dict[str, bytes]) -> None:
    await emptied(store)
    await put_back(store, Restore(copies))


async def emptied(store: Store) -> None:
    """As if this were a new ledger."""
    keys = [*await read(store, records.ROOT, *backup.RESTORED), layout.RESTORED_FROM]
    await store.commit(Change({}, dict.fromkeys(keys)))


def test_every_kind_of_key_is_backed_up_or_listed_as_needless() -> None:
    names = (each for module in (layout, records) for each in vars(module).values())
    prefixes = {it for it in names if isinstance(it, str) and re.fullmatch(r"[a-z-]+/[a-z/-]*", it)}
    prefixes |= {kind.prefix for kind in layout.KINDS}
    decided = (*backup.RESTORED, *backup.PROOFS, *backup.NEEDLESS)
    assert {each for each in prefixes if not each.startswith(decided)} == {records.ROOT}


async def test_every_kind_that_is_backed_up_comes_back(store: Store) -> None:
    """Accounts and payouts are sound, since any that cannot be read are made anew from the sums."""
    sound = {records.GROUPS: encode(records.Group()), records.PAYOUTS: encode(7)}
    prefixes = [each for each in backup.RESTORED if each.endswith("/") and each not in sound]
    values = {f"{prefix}0/{name}": b"junk" for prefix in prefixes for name in "ab"}
    values |= {prefix + name: it for prefix, it in sound.items() for name in ("aa", "bb")}
    await store.commit(Change({}, values))
    await restored(store, await fetched_copy_of(store))
    assert (await read(store, *backup.RESTORED)).items() >= values.items()


async def test_the_audit_allows_for_the_draws_that_a_restore_lacks_and_no_more(
    store: Store,
) -> None:
    """A group draws all its credit after the backup, and again after the restore."""
    accounts, books = Accounts(store), [Book.made_up(1) for _ in range(7)]
    await accounts.grant("alder", 12, b"")
    await accounts.draw("alder", 2, b"", 0)
    await enter(store, *(retired := [Book.made_up(0), Book.made_up(0)]))
    await raise_floor(store, 1)
    await fold_retired_epoch(store)
    await accounts.draw("alder", 7, b"before", 1)
    await enter(store, *books[:4])
    for excess in (3, 3):
        values, left = await copy_of(store), await accounts.balance("alder")
        for is_restored in (False, True):
            if left:
                await accounts.draw("alder", left, b"after", 1)
                books += [Book.made_up(1) for _ in range(left)]
            assert {type(each) for each in await enter(store, *books)} == {Record}
            if not is_restored:
                await restored(store, values)
        assert await enter(store, *retired) == [Void.EXPIRED] * 2
        audit = await take_audit(store)
        assert (audit.excess, audit.charged - audit.drawn) == (excess, excess)
        assert audit.violations() == []
    await enter(store, Book.made_up(1))
    assert (await take_audit(store)).violations() == ["more tokens are charged than were drawn"]


async def test_an_unfinished_answer_is_charged_once(store: Store) -> None:
    await enter(store, book := Book.made_up())
    await restored(store, await copy_of(store))
    [record] = await enter(store, book, number=1)
    assert isinstance(record, Record)
    audit = await take_audit(store)
    assert (len(record.entries), audit.charged, audit.paid) == (2, 1, 2 * LENGTH)


async def test_a_draw_that_is_repeated_after_a_restore_is_debited_once(store: Store) -> None:
    await Accounts(store).grant("alder", 100, b"")
    await Accounts(store).draw("alder", 32, b"its reply was lost", 0)
    await restored(store, await copy_of(store))
    await Accounts(store).draw("alder", 32, b"its reply was lost", 0)
    assert await Accounts(store).balance("alder") == 68


async def test_a_backup_adds_up_though_draws_go_on_meanwhile(
    store: Store, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The first piece waits for a draw that begins after it was asked for."""
    ask, rounds, at_first_piece = Dialler.ask, list[None](), list[int]()
    await Accounts(store).grant("alder", 10**6, b"")
    await fill(store, 1)

    async def busy() -> None:
        while True:
            await patiently(partial(Accounts(store).draw, "alder", 1, os.urandom(8), 0))
            await patiently(partial(enter, store, Book.made_up()))
            rounds.append(None)

    async def held(seat: Dialler, request: Any, decode: Any) -> Any:
        if isinstance(request, AskPiece):
            at_first_piece.append(len(rounds))
            await eventually(lambda: len(rounds) >= at_first_piece[0] + 2, PATIENCE_S)
        return await ask(seat, request, decode)

    monkeypatch.setattr(Dialler, "ask", held)
    async with background(busy()):
        await eventually(lambda: rounds, PATIENCE_S)
        audit = read_audit(0, await fetched_copy_of(store))
    assert audit.violations() == []
    assert 1 < audit.charged <= audit.drawn
    assert len(rounds) >= at_first_piece[0] + 2


@pytest.mark.parametrize("has_folded", [False, True])
async def test_a_restore_keeps_all_that_the_copies_hold_between_them(
    store: Store, has_folded: bool
) -> None:
    await fill(store, 3, 0)
    await fill(store, 2, 1)
    await Codes(store).put({"stolen": "alder"})
    await store.put(page := f"{layout.NOTICES}{0:064}/0", b"earlier notices")
    older = await copy_of(store)
    await fill(store, 4, 1)
    await Codes(store).put({"stolen": "", "new": "alder"})
    await store.put(page, b"later notices")
    if has_folded:
        await raise_floor(store, 1)
        await fold_retired_epoch(store)
    newer, before = await copy_of(store), await take_audit(store)
    for copies in ((older, newer), (newer, older)):
        await restored(store, *copies)
        assert replace(await take_audit(store), revision=before.revision) == before
        assert await Codes(store).list() == {"stolen": "", "new": "alder"}
        assert len(await store.list(layout.NOTICES)) == 2


async def test_two_ledgers_that_began_from_one_backup_are_merged(store: Store) -> None:
    """As when an old replica's disk turns up after the restore."""
    await Accounts(store).grant("alder", 1, b"")
    await Accounts(store).draw("alder", 1, b"", 0)
    await enter(store, book := Book.made_up())
    common = await copy_of(store)
    await enter(store, book, number=1)
    await fill(store, 2)
    lost = await copy_of(store)
    await restored(store, common)
    await fill(store, 5)
    await restored(store, await copy_of(store), lost)
    audit = await take_audit(store)
    assert (audit.granted, audit.drawn, audit.charged, audit.violations()) == (8, 8, 8, [])
    assert len(audit.tokens[book.id].entries) == 2


@pytest.mark.parametrize("has_folded", [False, True])
@pytest.mark.parametrize("since", [1, 50])
async def test_a_late_salvage_is_merged_with_a_ledger_that_began_from_mere_totals(
    store: Store, since: int, has_folded: bool
) -> None:
    """As a backup of 0.5.0 had them. Either ledger may have gone further."""
    await fill(store, 3)
    summary = await read(store, records.GROUPS, records.GRANTS)
    summary |= {records.payout_key(each): encode(3 * LENGTH) for each in MEMBERS}
    await fill(store, 4)
    lost = await copy_of(store)
    start = rows_of(Restore([summary | {records.TOTALS: encode(Totals(0, 3, 3, 3 * LENGTH))}]))
    await emptied(store)
    await store.overwrite(start)
    await fill(store, since)
    if has_folded:
        await raise_floor(store, 1)
        await fold_retired_epoch(store)
    merged = Restore([await copy_of(store), lost], last_start=start if has_folded else None)
    await emptied(store)
    await put_back(store, merged)
    audit, total = await take_audit(store), 7 + since
    assert (audit.granted, audit.drawn, audit.charged, audit.violations()) == (*[total] * 3, [])
    assert audit.payouts == dict.fromkeys(MEMBERS, total * LENGTH)


def test_two_ledgers_that_cannot_be_merged_are_refused() -> None:
    draw = {f"{records.DRAWS}0/a": encode(records.Transfer("alder", 1))}
    later = {records.TOTALS: encode(Totals(0, 5, 5, 0)), layout.RESTORED_FROM: b"a backup of 0.5.0"}
    with pytest.raises(BadInput, match="cannot be merged"):
        Restore([EMPTY | draw, later | draw])


async def two_ledgers_from(store: Store, saved: dict[str, bytes]) -> list[dict[str, bytes]]:
    """The first has folded 9 more charges, and the second has 2 more."""
    await restored(store, saved)
    await fill(store, 9)
    await raise_floor(store, 1)
    await fold_retired_epoch(store)
    first = await copy_of(store)
    await restored(store, saved)
    await fill(store, 2)
    return [first, await copy_of(store)]


async def test_two_ledgers_from_one_backup_are_not_taken_for_one(store: Store) -> None:
    """Without that backup, nothing tells which of the folded charges are the second's too."""
    await fill(store, 3)
    copies = await two_ledgers_from(store, await copy_of(store))
    with pytest.raises(BadInput, match="cannot be merged"):
        Restore(copies)


@pytest.mark.parametrize("shared", [0, 3])
async def test_two_ledgers_are_added_up_with_the_backup_that_both_came_from(
    store: Store, shared: int
) -> None:
    if shared:
        await fill(store, shared)
    saved = await copy_of(store) if shared else EMPTY
    await restored(store, saved, *await two_ledgers_from(store, saved))
    audit, total = await take_audit(store), shared + 9 + 2
    assert (audit.granted, audit.drawn, audit.charged, audit.violations()) == (*[total] * 3, [])
    assert audit.payouts == dict.fromkeys(MEMBERS, total * LENGTH)


async def test_a_registrys_large_values_do_not_make_a_backup_useless(tmp_path: Path) -> None:
    """The books allow each. Together they are more than one call may carry."""
    junk = {f"{layout.UPHELD}{number:064}/0": bytes(250_000) for number in range(40)}
    with LocalLedger(tmp_path, rows=first_rows(Restore([EMPTY | junk]))) as ledger:
        ledger.start(*ledger.everyone)
        await ledger.serving(*ledger.everyone)
        async with Store(ledger.settings) as store:
            copy = await fetched_copy_of(store)
    assert {key: it for key, it in copy.items() if key.startswith(layout.UPHELD)} == junk
