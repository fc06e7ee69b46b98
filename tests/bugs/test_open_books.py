"""Open bugs by which the ledger's books are wrong. docs/KNOWN-ISSUES.md has each."""

from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import take_audit
from blindpair.ledger.restoring import Restore
from blindpair.ledger.store import Store
from tests.support.backups import add_up, copy_of, put_back
from tests.support.charges import enter, issued, publish_keys
from tests.support.known_bugs import known_bug
from tests.support.ledger import ledger

__all__ = ["ledger"]


@known_bug("U-seals-2", "tokens are called unpaid")
async def test_tokens_from_a_grant_that_is_repeated_by_hand_are_not_called_unpaid(ledger):
    async with await ledger.empty_store() as store:
        backup = await copy_of(store)
        await Accounts(store).grant("alder", 5, b"june")
        await Accounts(store).draw("alder", 1, b"", 0)
    async with await ledger.empty_store() as store:
        await put_back(store, Restore([backup]))
        await Accounts(store).grant("alder", 5, b"june")
        await enter(store, issued())
        sums = await add_up(store)
    assert sums.charged == 1
    assert not sums.minted, "tokens are called unpaid"


@known_bug("L3", "a token that nobody drew")
async def test_an_issuer_cannot_mint(ledger):
    async with await ledger.empty_store() as store, Store(ledger.settings_of("gateway")) as gateway:
        await publish_keys(ledger, 0)
        await enter(gateway, issued())
        audit = await take_audit(store)
    assert audit.charged <= audit.drawn, "a token that nobody drew has bought an answer"
