"""An issuer alone cannot debit a group, and the codes of earlier releases go on working."""

import os
from unittest import mock

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput
from blindpair.base.signing import Signer
from blindpair.client.wallet import Wallet
from blindpair.issuer.folder import amend_members
from blindpair.issuer.members import code_hash
from blindpair.ledger import records
from blindpair.ledger.accounts import COVER_ACCOUNT, Accounts
from blindpair.ledger.audit import take_audit
from blindpair.ledger.books import draws
from blindpair.ledger.calls import Draw
from blindpair.ledger.codes import Codes
from blindpair.ledger.records import Group, Mandate, NoConsent, Totals, Transfer
from blindpair.ledger.restoring import Restore
from blindpair.ledger.store import Store
from blindpair.ops.accounts import Treasurer
from blindpair.protocol import config, drawing, privacy_pass, receipts
from blindpair_lab.bench.books import Book
from tests.ledger.test_gate import is_allowed, step
from tests.support.backups import add_up
from tests.support.charges import enter
from tests.support.issuers import GROUP, issuers
from tests.support.ledger import ledger

__all__ = ["issuers", "ledger"]

SHARED = "0WCE-H5NA-7K2M-9QXD-4TR1"
CODE, ID = f"7K2M-9QXD-4TRB-0WCE-H5NA-{SHARED}", bytes(range(32))


def may_draw(code=CODE, count=3, epoch=2, filed_as=ID, floor=2, earlier=None):
    _, signature = drawing.read_authorization(drawing.authorization(code, 2, 3, ID))
    draw = Transfer("a", count, (ID, signature) if signature else None)
    mandate = Mandate((drawing.signer_of(SHARED).public,), has_short_codes=False)
    steps = {
        records.GROUPS + "a": (Group(10, 0), Group(10, count)),
        records.draw_key("a", filed_as, epoch): (earlier, draw),
        records.MANDATES + "a": (mandate, None),
        records.FLOOR: (floor, None),
    }
    return is_allowed("issuer", step({**steps}))


@pytest.mark.parametrize(
    "lie",
    [
        {"code": "short"},
        {"code": CODE[:-1] + "2"},
        {"code": drawing.shown_of(CODE)},
        {"count": 4},
        {"epoch": 3},
        {"filed_as": bytes(32)},
        {"floor": 3},
        {"earlier": Transfer("a", 3)},
    ],
)
def test_the_gate_takes_a_signed_draw_once_and_only_as_it_was_signed(lie):
    assert may_draw()
    assert not may_draw(**lie)


@pytest.mark.parametrize("typed", [CODE, CODE[1:], CODE[:-1], CODE + "A", f"code {CODE}"])
def test_no_slip_in_typing_shows_an_issuer_the_groups_half(typed):
    shown, signature = drawing.read_authorization(drawing.authorization(typed, 0, 1, ID))
    assert signature
    assert (shown == drawing.shown_of(CODE)) == (typed == CODE)


def test_the_page_signs_alike():
    """web/test/drawing.test.ts has the same."""
    draw_id = privacy_pass.draw_id(mock.Mock(id=bytes(32)), [ID])
    typed = CODE.lower().replace("0", "o").replace("1", "l")
    assert (
        drawing.authorization(typed, 2, 1, draw_id)[56:96]
        == "60d903d125f83c5f.0bd8682e3e27f2b89c8bddb"
    )


def test_an_earlier_releases_transfer_can_be_read():
    assert records.decode_transfer(encode(("a", 3))) == Transfer("a", 3)


def test_a_restore_keeps_the_keys_of_every_copy():
    key, totals = records.MANDATES + "a", {records.TOTALS: encode(Totals())}
    found = [encode(Mandate((each,), has_short_codes=False)) for each in (bytes(32), ID)]
    restore = Restore([totals | {key: each} for each in (*found, b"damaged")])
    assert records.mandate(restore.values[key]).keys == (bytes(32), ID)


async def test_the_audit_says_how_many_tokens_were_minted(ledger):
    values = {records.GROUPS + "a": Group(9, 5), records.TOTALS: Totals(drawn=5, charged=12)}
    async with await ledger.empty_store() as store:
        await store.overwrite({key: encode(value) for key, value in values.items()})
        assert (await take_audit(store)).minted == (await add_up(store)).minted == 7


@pytest.mark.parametrize(("spent", "minted"), [(3, 0), (5, 2)])
async def test_tokens_that_lie_unspent_under_one_key_hide_none_under_another(ledger, spent, minted):
    async with await ledger.empty_store() as store:
        await Accounts(store).grant("a", 100, b"")
        for epoch, count in enumerate((50, 3)):
            await Accounts(store).draw("a", count, b"", epoch)
        await enter(store, *(Book.made_up(1) for _ in range(spent)))
        assert (await add_up(store)).minted == minted


async def test_a_group_goes_from_short_codes_to_signed_draws(issuers, ledger, tmp_path):
    async def draw_with(code):
        amend_members(issuers.folder, await Codes(issuers.store).list())
        await Wallet(code, issuers.caller, batch=1).top_up(issuers.roster)

    async def signed_draws():
        return sum(bool(each.consent) for each in (await take_audit(issuers.store)).draws)

    async with (
        Store(ledger.settings_of("office")) as store,
        Store(ledger.settings_of("issuer")) as its,
    ):
        treasurer = Treasurer(mock.MagicMock(path=tmp_path), store)
        await Codes(store).put({code_hash(issuers.code): GROUP})
        (first,) = await treasurer.make_codes(GROUP, 1)
        for code in (issuers.code, first):
            await draw_with(code)
        assert not await signed_draws(), "the ledger can tell the one new member's draws"

        assert await treasurer.revoke_short_codes(GROUP) == 1
        with pytest.raises(BadInput, match="not known"):
            await draw_with(issuers.code)
        with pytest.raises(NoConsent):
            await Accounts(its).draw(GROUP, 1, os.urandom(32), 0)
        (tmp_path / "signing.key").unlink()
        for code in (*await treasurer.make_codes(GROUP, 1), first):
            await draw_with(code)
        _, signature = drawing.read_authorization(drawing.authorization(first, 0, 1, ID))
        for _ in range(2):
            await Accounts(its).draw(GROUP, 1, ID, 0, signature)
    assert (await issuers.paid(), await signed_draws()) == (5, 3)


async def test_the_seats_vouch_for_a_draw_and_for_its_repeat(issuers, ledger):
    draw = Draw(records.draw_key(GROUP, ID, 0), Transfer(GROUP, 2))
    for _ in range(2):
        ((_, voucher),) = await issuers.store.draw([draw])
        leaf = draws._stamp(draw.key, draw.transfer, voucher.record)
        assert len(receipts.signers(voucher, leaf, set(ledger.succession.keys))) >= 5


async def test_only_a_new_group_is_taken_to_have_no_short_codes(issuers, ledger, tmp_path):
    """Neither the ledger nor the office knows the old group's code, as after a restore."""
    async with Store(ledger.settings_of("office")) as store:
        treasurer = Treasurer(mock.MagicMock(path=tmp_path), store)
        for group in (GROUP, "newcomers"):
            await treasurer.grant(group, 5, "after the upgrade")
            await treasurer.make_codes(group, 1)
    await Wallet(issuers.code, issuers.caller, batch=1).top_up(issuers.roster)
    assert (await take_audit(issuers.store)).drawn == 1
    with pytest.raises(NoConsent):
        await Accounts(issuers.store).draw("newcomers", 1, ID, 0)


async def test_an_issuer_cannot_spend_covers_balance(issuers, ledger, tmp_path):
    """It has been shown the short code, the node's key and the warrant."""
    group, short = Signer.generate(), os.urandom(32).hex()
    application = mock.Mock(roles=("cover",), key=group.public, cover_code_hash=code_hash(short))
    entry = config.Group("dunes", group.public, (config.Role.COVER,))
    application.name, code = entry.name, drawing.warranted(short, group)
    office = mock.Mock(path=tmp_path, config=mock.Mock(groups=[entry]), departed=set)
    office.applications.return_value = [application]
    async with Store(ledger.settings_of("office")) as store:
        await Treasurer(office, store).grant(COVER_ACCOUNT, 10, "june")
    amend_members(issuers.folder, await Codes(issuers.store).list())
    await Wallet(code, issuers.caller, batch=1).top_up(issuers.roster)
    assert await Accounts(issuers.store).balance(COVER_ACCOUNT) == 9
    with pytest.raises(BadInput, match="not known"):
        await Wallet(short, issuers.caller, batch=1).top_up(issuers.roster)

    def signed(code):
        return drawing.read_authorization(drawing.authorization(code, 0, 9, ID))[1]

    def is_taken(signature):
        draw = Transfer(COVER_ACCOUNT, 9, (ID, signature) if signature else None)
        steps = {
            records.GROUPS + COVER_ACCOUNT: (Group(10, 1), Group(10, 10)),
            records.draw_key(COVER_ACCOUNT, ID, 0): (None, draw),
            records.MANDATES + COVER_ACCOUNT: (records.mandate(mandate.value), None),
            records.FLOOR: (None, None),
        }
        return is_allowed("issuer", step(steps))

    mandate = await issuers.store.get(records.MANDATES + COVER_ACCOUNT)
    good, own = signed(code), signed(drawing.warranted(short, Signer.generate()))
    forged = (b"", own, own[:64], good[:64], good[:96], own[:96] + good[96:], own[:64] + good[64:])
    assert is_taken(good)
    assert not any(map(is_taken, forged))
