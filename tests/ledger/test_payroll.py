"""Only machines that a signed roster has seated stay on the books."""

import time
from collections import Counter

from blindpair.base.codec import encode
from blindpair.ledger import layout, records
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import take_audit
from blindpair.ledger.restoring import Restore
from blindpair.ledger.store import Store
from blindpair.protocol.tickets import Record
from blindpair_lab.bench.books import LENGTH, Book
from tests.support.backups import copy_of
from tests.support.charges import seat, signed_roster
from tests.support.folds import fold_retired_epoch, raise_floor
from tests.support.ledger import LocalLedger

GONE, PRESENT, EARLY, MADE_UP = (
    tuple(bytes([kind, at]) * 16 for at in range(4)) for kind in range(4)
)


async def test_a_fold_pays_whoever_was_ever_seated_or_worked_before_the_lists(tmp_path):
    since_s = int(time.time())
    with LocalLedger(tmp_path) as ledger:
        ledger.start(*ledger.everyone)
        await ledger.serving(*ledger.everyone)
        async with Store(ledger.settings) as store:
            forged = signed_roster(ledger, 0, signer="gateway", seated=MADE_UP)
            await store.put(layout.HANDOVERS + "0" * 64, forged)
            await seat(ledger, *GONE, since_s=since_s)
            await seat(ledger, *PRESENT, since_s=since_s + 9)
            await Accounts(store).grant("alder", 5, b"")
            await Accounts(store).draw("alder", 5, b"", 0)
            for members in (GONE, PRESENT, EARLY, MADE_UP, (*PRESENT[:2], *MADE_UP[:2])):
                use = (book := Book.made_up()).use(members=members)
                record = Record(use.token, use.holder, since_s - (members == EARLY), (use.entry,))
                await store.put(records.token_key(book.id), encode(record))
            await raise_floor(store, 1)
            await fold_retired_epoch(store)
            audit, copy = await take_audit(store), await copy_of(store)
    assert not audit.tokens
    assert audit.folded_payouts == Counter((*GONE, *PRESENT, *EARLY, *PRESENT[:2]) * LENGTH)
    assert (audit.unlisted, audit.violations()) == (6 * LENGTH, [])
    assert copy[records.UNLISTED] == encode(records.Unlisted(since_s, 6 * LENGTH))


def test_a_restore_keeps_a_payout_that_only_a_lesser_copy_has_opened():
    paid, opened = map(records.payout_key, PRESENT[:2])
    furthest = {records.TOTALS: encode(records.Totals(charged=1)), paid: encode(7)}
    lesser = {records.TOTALS: encode(records.Totals()), paid: encode(0), opened: encode(0)}
    values = Restore([furthest, lesser]).values
    assert (values[paid], values[opened]) == (encode(7), encode(0))
