"""An issuer calls a code unknown only once its copy of the codes is known to be current."""

import asyncio
import contextlib
from functools import partial
from unittest import mock

import pytest

from blindpair.base.errors import Refused, Unavailable
from blindpair.issuer import copier
from blindpair.issuer.folder import IssuerFolder, read_members
from blindpair.issuer.members import code_hash, new_code
from blindpair.issuer.service import Issuer
from blindpair.ledger.books.table import Table
from blindpair.ledger.calls import MAX_PAGE_KEYS
from blindpair.ledger.codes import REVOKED, Codes
from blindpair.net.calls import Rejected
from blindpair.net.http import serve
from blindpair.net.member import background
from blindpair.protocol.privacy_pass import READY_PATH
from tests.issuer.test_issuer import new_draw, send
from tests.support.books import BareLedger
from tests.support.issuers import GROUP
from tests.support.waiting import PATIENCE_S, eventually


@contextlib.asynccontextmanager
async def copying_issuer(issuers):
    await (codes := Codes(issuers.store)).put({code_hash(issuers.code): GROUP})
    copying = copier.CodeCopier(codes, issuers.folder)
    issuer = Issuer(IssuerFolder(issuers.folder), issuers.accounts, lambda: issuers.roster, copying)
    async with serve("127.0.0.1", 0, issuer.routes()) as port, background(copying.run()):
        issuers.ports.append(port)
        await eventually(lambda: copying.has_ledger, PATIENCE_S)
        yield codes


async def test_a_code_works_as_soon_as_it_is_made(issuers, monkeypatch):
    monkeypatch.setattr(copier, "_CATCH_UP_S", PATIENCE_S)
    async with copying_issuer(issuers) as codes:
        await codes.put({code_hash(code := new_code()): GROUP})
        assert await send(issuers, new_draw(1), -1, code)
        with pytest.raises(Rejected, match="not known"):
            await send(issuers, new_draw(1), -1, new_code())


async def test_an_issuer_without_the_ledger_calls_no_code_unknown_nor_itself_well(issuers):
    async with copying_issuer(issuers) as codes:
        with mock.patch.object(codes, "version", side_effect=Unavailable("cut off")) as version:
            await eventually(lambda: version.called, PATIENCE_S)
            with mock.patch.object(copier, "_CATCH_UP_S", 0.1):
                strangers = (send(issuers, new_draw(1), -1, new_code()) for _ in range(20))
                replies = await asyncio.gather(*strangers, return_exceptions=True)
            assert all(isinstance(each, Refused | Unavailable) for each in replies)
            assert version.call_count < 20
            with pytest.raises((Refused, Unavailable), match="ledger"):
                await issuers.caller.get(
                    issuers.url(-1) + READY_PATH, timeout_s=PATIENCE_S, max_bytes=9999
                )


async def test_an_issuer_asks_for_the_codes_only_when_they_change(issuers, monkeypatch):
    monkeypatch.setattr(copier, "_LOOK_EVERY_S", 0.01)
    monkeypatch.setattr(issuers.store, "watch", partial(issuers.store.watch, timeout_s=PATIENCE_S))
    async with copying_issuer(issuers) as codes:
        with mock.patch.object(codes, "version", wraps=codes.version) as version:
            await asyncio.sleep(0.5)
            await codes.put({(hashed := code_hash(new_code())): GROUP})
            await eventually(lambda: hashed in read_members(issuers.folder), PATIENCE_S)
        assert 1 <= version.call_count <= 3


async def test_a_damaged_copy_of_the_codes_is_made_again(issuers):
    (issuers.folder / "members").write_bytes(b"")
    async with copying_issuer(issuers):
        assert await send(issuers, new_draw(1), -1)


async def test_after_a_change_a_draw_waits_neither_for_the_clock_nor_for_every_code(
    issuers, monkeypatch
):
    monkeypatch.setattr(copier, "_LOOK_EVERY_S", 3600)
    monkeypatch.setattr(copier, "_CATCH_UP_S", PATIENCE_S)
    listed, sizes = issuers.store.list, []

    async def counted(*arguments, **options):
        sizes.append(len(found := await listed(*arguments, **options)))
        return found

    stolen, *others = (new_code() for _ in range(50))
    await Codes(issuers.store).put({code_hash(each): GROUP for each in (stolen, *others)})
    async with copying_issuer(issuers) as codes:
        monkeypatch.setattr(issuers.store, "list", counted)
        await codes.put({code_hash(stolen): REVOKED})
        with pytest.raises(Rejected, match="not known"):
            await send(issuers, new_draw(1), -1, stolen)
        assert await send(issuers, new_draw(1), -1, others[0])
    assert sizes == [1, 0]  # of the codes, and of the groups' lists


async def test_after_a_change_no_call_has_a_seat_load_all_of_very_many_codes(tmp_path, monkeypatch):
    """It filters only what it has loaded. Such a call timed out, and was repeated for ever."""
    monkeypatch.setattr("blindpair.ledger.calls.MAX_PAGE_KEYS", 10)
    ledger = BareLedger(tmp_path)
    office, issuer, loaded = Codes(ledger.office.store), Codes(ledger.issuer.store), []
    page = Table.page

    def counted(*arguments):
        loaded.append(len(found := page(*arguments)))
        return found

    hashes = [code_hash(new_code()) for _ in range(50)]
    await office.put(dict.fromkeys(hashes, GROUP))
    version = await issuer.version()
    await office.put(revoked := dict.fromkeys(["!first", *hashes[::2], "~last"], REVOKED))
    monkeypatch.setattr(Table, "page", counted)
    assert await issuer.changed_since(version) == revoked
    assert max(loaded) <= 10


async def test_an_issuer_copies_very_many_codes_and_their_changes_page_by_page(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(copier, "_CATCH_UP_S", PATIENCE_S)
    ledger, loaded, page = BareLedger(tmp_path), [], Table.page

    def counted(*arguments):
        loaded.append(len(found := page(*arguments)))
        return found

    monkeypatch.setattr(Table, "page", counted)
    (folder := tmp_path / "copy").mkdir()
    copying, expected = copier.CodeCopier(Codes(ledger.issuer.store), folder), {}
    hashes = [code_hash(f"code {number}") for number in range(MAX_PAGE_KEYS + 50)]
    revoked = dict.fromkeys(["!first", *hashes[::20], "~last"], REVOKED)
    async with background(copying.run()):
        for change in (dict.fromkeys(hashes, GROUP), revoked):
            loaded.clear()
            await Codes(ledger.office.store).put(change)
            await copying.catch_up()
            assert read_members(folder) == (expected := expected | change)
            assert max(loaded) <= MAX_PAGE_KEYS < sum(loaded)
