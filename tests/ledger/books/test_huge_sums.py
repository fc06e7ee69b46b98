"""One group may run both the office and an issuer. It must not be able to stop the folds."""

import contextlib

from blindpair.base.errors import BlindpairError
from blindpair.ledger import accounts, records
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import take_audit
from tests.support.books import BareLedger


async def test_no_grant_and_draw_make_the_totals_too_large_to_read(tmp_path, monkeypatch):
    ledger = BareLedger(tmp_path)
    office, issuer = Accounts(ledger.office.store), Accounts(ledger.issuer.store)
    monkeypatch.setattr(accounts, "_transfer", records.Transfer)  # Their code is changed.
    await office.grant("honest", 10, b"")
    await issuer.draw("honest", 4, b"", 0)
    await issuer.draw("honest", 3, b"", 1)
    with contextlib.suppress(BlindpairError):
        await office.grant("liar", 2**62, b"")
        await issuer.draw("liar", 2**62, b"", 0)
    await ledger.publish(2)
    ledger.wait(365 * 86400)
    audit = await take_audit(ledger.office.store)
    assert (audit.floor, audit.violations(), audit.groups["honest"].balance) == (2, [], 10)
