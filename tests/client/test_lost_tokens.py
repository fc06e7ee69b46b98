"""However a wallet loses a token, its group has the credit back once the token's key is folded."""

import time
from unittest import mock

import pytest
from msgspec.structs import replace

from blindpair.client.keepsakes import Keepsakes
from blindpair.client.pocket import Pocket
from blindpair.net.calls import Caller
from tests.client.test_keepsakes import FULL, Keyring
from tests.client.test_wallet import wallet_of
from tests.support.issuers import GROUP, OPENING_CREDIT, Issuers
from tests.support.paper_store import PaperStore
from tests.support.returns import charge, retire


@pytest.fixture
async def issuers(tmp_path):
    async with Caller() as caller:
        made = Issuers(tmp_path / "issuer", PaperStore(), caller)
        await made.accounts.grant(GROUP, OPENING_CREDIT, b"opening")
        async with made.one_more(), made.one_more():
            yield made


async def cost_in_the_end(issuers, *spent, key_epoch=0):
    await charge(issuers.store, key_epoch, *(each.token.id for each in spent))
    await retire(issuers.store, key_epoch + 1)
    return await issuers.paid()


async def test_tokens_that_expire_cost_nothing(issuers):
    await (wallet := wallet_of(issuers)).top_up(issuers.roster)
    assert await issuers.paid() == 8
    assert await cost_in_the_end(issuers, await wallet.take(issuers.roster)) == 1


async def test_a_backup_that_is_put_back_twice_costs_only_its_questions(issuers, tmp_path):
    await (wallet := wallet_of(issuers, tmp_path)).top_up(issuers.roster)
    backup, used = (tmp_path / "wallet").read_bytes(), []
    for _ in range(3):
        (tmp_path / "wallet").write_bytes(backup)
        while (credit := await wallet.take(issuers.roster)) in used:
            await wallet.note_spent(credit)
        used.append(credit)
    assert await issuers.paid() - len(used) - await wallet.count() == 6  # It has dropped those.
    assert await cost_in_the_end(issuers, *used) == 3


async def test_nor_does_a_token_that_neither_the_disk_nor_the_keyring_keeps(issuers, tmp_path):
    """The disk takes no write at all, and then `stop` erases the keyring."""
    credit = await (wallet := wallet_of(issuers, tmp_path, batch=1)).take(issuers.roster)
    with (
        mock.patch("tempfile.mkstemp", side_effect=FULL),
        mock.patch.object(Pocket, "add", side_effect=FULL),
    ):
        await Keepsakes(Keyring()).give_back(wallet, credit)
    assert (await wallet_of(issuers, tmp_path).count(), await issuers.paid()) == (0, 1)
    assert await cost_in_the_end(issuers) == 0


async def test_nor_do_those_that_are_passed_over_in_their_keys_last_day(issuers):
    wallet, federation = wallet_of(issuers), issuers.federation
    await wallet.top_up(issuers.roster)
    issuers.publish(0, 1)
    since_s = time.time() - federation.config.rules.token_key_s + 12 * 3600
    federation.publication = replace(federation.publication, token_key_since_s=int(since_s))
    credit = await wallet.take(federation.roster())
    assert await issuers.paid() == 16
    assert await cost_in_the_end(issuers) == 8
    assert await cost_in_the_end(issuers, credit, key_epoch=1) == 1
