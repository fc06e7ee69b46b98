"""What a restore must bring back. journal/runs/finds-seals.md shows each on running nodes."""

import shutil
from unittest import mock

from blindpair.ledger.accounts import Accounts
from blindpair.ledger.store import Store
from blindpair.net.folder import Folder
from blindpair.ops import accounts
from blindpair.ops.accounts import Treasurer
from blindpair.ops.backups import Backup
from blindpair.protocol import drawing
from tests.ledger.test_office import apart, begin_restoring, left, restore
from tests.support.backups import add_up, copy_of
from tests.support.charges import enter, issued, publish_keys
from tests.support.ledger import ledger

__all__ = ["apart", "ledger"]

DRAW = bytes(32)


def treasurer_at(path, store):
    office = mock.MagicMock(path=Folder(path).path, gather=mock.AsyncMock())
    office.bundle().token_key_floor = office.keeper().progress.extent.floor = 0
    return Treasurer(office, store)


async def restore_at(path, store, backup):
    await accounts.restore(treasurer_at(path, store).office, [backup])
    await store.overwrite(dict(Backup(path / "new-ledger/restored").items()))


async def backup_of(store):
    return mock.Mock(items=(await copy_of(store)).items, enclosed={})


async def test_a_code_outlives_a_restore_by_an_early_copy_of_the_office(ledger, tmp_path):
    Folder(office := tmp_path / "office").signer()
    shutil.copytree(office, early := tmp_path / "early")
    async with await ledger.empty_store() as store:
        backup = await backup_of(store)
        signature = await signed(office, store)
    shutil.copy(office / "members", early)  # An issuer's salvage has as much.
    async with await ledger.empty_store() as store:
        await restore_at(early, store, backup)
        await treasurer_at(early, store).grant("alder", 5, "again")
        await Accounts(store).draw("alder", 1, DRAW, 0, signature)
        assert await Accounts(store).balance("alder") == 4


async def test_tokens_from_a_grant_after_the_backup_are_not_called_minted(ledger, tmp_path):
    async with await ledger.empty_store() as store:
        backup = await backup_of(store)
        await treasurer_at(tmp_path, store).grant("alder", 5, "later")
        await Accounts(store).draw("alder", 1, DRAW, 0, await signed(tmp_path, store))
    async with await ledger.empty_store() as store, Store(ledger.settings_of("gateway")) as gateway:
        await restore_at(tmp_path, store, backup)
        await publish_keys(ledger, 0)
        await enter(gateway, issued())
        sums = await add_up(store)
    assert sums.charged == 1
    assert not sums.minted, "an honest issuer is accused"


def test_a_grant_between_two_restores_is_salvaged(apart):
    apart.office("backup", backup := apart.root / "backup")
    begin_restoring(apart)
    restore(apart, backup)
    apart.office("grant", "alder", 500)
    shutil.rmtree(apart.root / "office/grants")
    begin_restoring(apart)
    apart.group("alder", "salvage", salvage := apart.root / "alder.salvage")
    restore(apart, backup, salvage)
    assert left(apart) == 1500, "the grant is in no salvage"


async def signed(office, store):
    (code,) = await treasurer_at(office, store).make_codes("alder", 1)
    return drawing.read_authorization(drawing.authorization(code, 0, 1, DRAW))[1]
