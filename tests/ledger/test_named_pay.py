"""Pay keeps its owner's name, though no roster that the office or the group fetched had it."""

from unittest import mock

import pytest

from blindpair.base.codec import encode
from blindpair.ledger import layout, records
from blindpair.ledger.books import members
from blindpair.ledger.restoring import Restore
from blindpair.ops import lenders
from blindpair.ops.accounts import Treasurer
from blindpair.protocol.affairs import decode_pay_sheet
from tests.support.backups import add_up, copy_of, rows_of
from tests.support.books import BareLedger
from tests.support.charges import signed_roster
from tests.support.federation import Federation
from tests.support.paper_store import PaperStore


async def test_a_group_sees_the_pay_of_a_machine_that_it_never_saw():
    owners = {b"b" * 32: "olive/ben", b"a" * 32: "pines/ben", b"c" * 32: ""}
    rows = {records.payout_key(key): encode(1000 * key[0] + 5) for key in owners}
    rows |= {records.owner_key(key): name.encode() for key, name in owners.items() if name}
    store = PaperStore(rows_of(Restore([await copy_of(PaperStore(rows))])))
    await Treasurer(mock.Mock(), store)._publish_pay(sums := await add_up(store))
    pay, roster = (
        decode_pay_sheet((await store.get(layout.PAY)).value),
        Federation().populate(0).roster(),
    )
    assert sums.owners == owners
    for seen in ({}, {"62" * 32: "ben"}):
        found = lenders.lenders(seen, {"ben": False}, roster, pay, "olive")
        assert found == [lenders.Lender("ben", "62626262", "away", 98_000)]


@pytest.mark.parametrize("is_due", [False, True])
async def test_the_books_note_an_owner_but_not_in_blocks_of_an_earlier_protocol(
    tmp_path, monkeypatch, is_due
):
    ledger = BareLedger(tmp_path)
    monkeypatch.setattr(
        members, "_FIRST_WITH_OWNERS", ledger.config.rules.protocol_version + (not is_due)
    )
    registry = ledger.registry.store
    await registry.put(
        layout.HANDOVERS + registry.name, signed_roster(ledger, 0, seated=[b"a" * 32])
    )
    noted = await ledger.office.store.list(records.OWNERS)
    assert [each.value for each in noted.values()] == [b"lenders/ana"] * is_due
