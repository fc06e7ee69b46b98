"""Retiring a token key bars its charges, and no later ticket."""

import time

from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import take_audit
from blindpair.ledger.charging import Void
from blindpair.ledger.folding import SETTLED_AFTER_S
from blindpair.ledger.store import Store
from blindpair.protocol import rotation
from blindpair.protocol.tickets import Record
from tests.support.charges import enter, issued, publication, publish_keys, token_key
from tests.support.folds import fold_retired_epoch, fold_settled_records, raise_floor
from tests.support.ledger import LocalLedger


def test_a_roster_lists_the_last_keys_that_were_retired():
    keys = publication(0, 1)
    for floor in (1, 2, 7, 8):
        keys = rotation.merged(keys, publication(floor))
    assert keys.retired_keys == tuple((at, token_key(at).public.encoded) for at in (1, 2, 7))
    assert rotation.merged(keys, publication(0), publication(5)) == keys


async def test_a_charged_token_keeps_its_tickets_until_it_is_folded(tmp_path):
    stubbed, whole, unspent = books = issued(), issued(), issued()
    with LocalLedger(tmp_path) as ledger:
        ledger.start(*ledger.everyone)
        await ledger.serving(*ledger.everyone)
        await publish_keys(ledger)
        async with (
            Store(ledger.settings_of("gateway")) as gateway,
            Store(ledger.settings) as keeper,
        ):
            await Accounts(keeper).grant("alder", 3, b"")
            await Accounts(keeper).draw("alder", 3, b"", 0)
            await enter(gateway, stubbed)
            await fold_settled_records(keeper, time.time() + SETTLED_AFTER_S)
            await enter(gateway, whole)
            await raise_floor(keeper, 1)
            assert await enter(gateway, unspent) == [Void.EXPIRED]
            *paid, refused = await enter(gateway, *books, number=1)
            assert [(type(each), each.stub.number) for each in paid] == [(Record, 2)] * 2
            assert refused is Void.EXPIRED

            await fold_retired_epoch(keeper)
            for number in range(3):
                assert await enter(gateway, *books, number=number) == [Void.EXPIRED] * 3
            audit = await take_audit(keeper)
            assert (audit.charged, audit.tokens, audit.sheets, audit.violations()) == (
                2,
                {},
                {},
                [],
            )
