"""Open bugs by which the ledger's books are wrong. docs/KNOWN-ISSUES.md has each."""

import grpc
from aetcd import rpc

from blindpair.base.codec import encode
from blindpair.ledger import records
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import take_audit
from blindpair.ledger.backup import add_up
from blindpair.ledger.connection import through_log
from blindpair.ledger.folding import fold_settled_records
from blindpair.ledger.replica.disk import Disk
from blindpair.ledger.restoring import Restore
from blindpair.ledger.store import ABSENT, Change, Store
from tests.ledger.test_gate import is_allowed
from tests.support.backups import copy_of
from tests.support.charges import enter, issued, publish_keys
from tests.support.etcd_calls import transaction as _transaction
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
        await Restore([backup]).run(store)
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


@known_bug("U-ledger-2", "it is charged twice")
async def test_a_write_that_only_the_gate_of_0_5_0_allows_is_not_applied(ledger):
    """That gate knows of no stubs. The test takes its place, at one replica's etcd."""
    book = issued()
    key = records.token_key(book.id)
    async with await ledger.empty_store() as store:
        await enter(store, book)
        await fold_settled_records(store, 2**32)
        assert ((await take_audit(store)).charged, await store.get(key)) == (1, None)
        again = _transaction(Change({key: ABSENT}, {key: encode(book.record())}), bytes(8))
        assert not is_allowed("gateway", again)
        with Disk(ledger.replicas[0].folder).short_socket_path() as path:
            async with grpc.aio.insecure_channel(f"unix:{path}") as etcd:
                await rpc.KVStub(etcd).Txn(through_log([again]))
        assert (await take_audit(store)).charged == 1, "it is charged twice"
