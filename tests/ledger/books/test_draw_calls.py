"""The books carry a draw out, and check every rule themselves: its issuer may lie."""

import os

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.ledger import layout, records
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import take_audit
from blindpair.ledger.books import members
from blindpair.ledger.calls import Draw, Draws, Reason, Refusal, Verdict
from blindpair.ledger.codes import REVOKED, Codes
from blindpair.ledger.records import Mandate, Transfer
from blindpair.protocol import drawing
from blindpair.protocol.privacy_pass import IssuerKey
from tests.support import charges
from tests.support.books import BareLedger

CODE, ID = "7K2M-9QXD-4TRB-0WCE-H5NA-0WCE-H5NA-7K2M-9QXD-4TR1", bytes(range(32))


async def opened(folder, credit=10, keys=(0, 1), **options):
    await (ledger := BareLedger(folder, **options)).publish(*keys)
    for group in "ab":
        await Accounts(ledger.office.store).grant(group, credit, b"")
    return ledger


@pytest.fixture
async def ledger(tmp_path):
    return await opened(tmp_path)


def draw(count=3, name=ID, group="a", epoch=0, code="", **options):
    signature = drawing.read_authorization(drawing.authorization(code, 0, 3, ID))[1]
    transfer = Transfer(group, count, (ID, signature) if signature else None)
    return Draw(records.draw_key(group, name, epoch), transfer, **options)


def verdicts(member, *draws, attempt=None):
    return member.ask(Draws(attempt or os.urandom(8), [*draws])).verdicts


async def require_signatures(ledger):
    mandate = Mandate((drawing.signer_of(CODE).public,), has_short_codes=False)
    await ledger.office.store.put(records.MANDATES + "a", encode(mandate))


async def balances(ledger):
    audit = await take_audit(ledger.office.store)
    assert audit.violations() == []
    return [audit.groups[name].balance for name in "ab"]


async def test_issuers_in_one_block_never_race_nor_overdraw_nor_pay_twice(ledger):
    other = ledger.member("issuer", "other")
    first = Draws(b"1" * 8, [draw(4, b"x"), draw(4, b"y")])
    second = Draws(b"2" * 8, [draw(4, b"y"), draw(3, b"z"), draw(5, b"x"), draw(2, b"w")])
    applied = ledger.apply(ledger.issuer.signed(first), other.signed(second))
    assert [it.verdicts for it in applied.replies.values()] == [
        [Verdict.PAID, Verdict.PAID],
        [Verdict.PAID_BEFORE, Verdict.NO_CREDIT, Verdict.UNSOUND, Verdict.PAID],
    ]
    assert verdicts(other, draw(2, b"w"), attempt=second.attempt) == [Verdict.PAID]
    assert await balances(ledger) == [0, 10]


@pytest.mark.parametrize(
    "lie",
    [
        draw(),
        draw(code=CODE[:-1] + "2"),
        draw(4, code=CODE),
        draw(epoch=1, code=CODE),
        draw(name=b"elsewhere", code=CODE),
        draw(0, group="b"),
        draw(group="no such group"),
        draw(group="c"),
        draw(6, group="b", is_sparing=True),
        replace(draw(group="b"), key=records.GRANTS + ID.hex()),
        replace(draw(group="b"), key=f"{records.DRAWS}00/{ID.hex()}"),
    ],
)
async def test_a_false_draw_changes_nothing_and_holds_up_no_other(ledger, lie):
    await require_signatures(ledger)
    refused, paid = verdicts(ledger.issuer, lie, draw(code=CODE))
    assert (refused.is_paid, paid) == (False, Verdict.PAID)
    assert await balances(ledger) == [7, 10]


@pytest.mark.parametrize("role", ["gateway", "registry", "office", "replica"])
async def test_only_an_issuer_may_draw(ledger, role):
    assert getattr(ledger, role).ask(Draws(bytes(8), [draw()])).reason is Reason.NO_RIGHT
    assert await balances(ledger) == [10, 10]


async def test_a_block_of_protocol_8_replays_as_it_ran(ledger, monkeypatch):
    """A liar may have left this call in one, and the books of that time could not read it."""
    rules = replace(ledger.config.rules, protocol_version=8)
    earlier = members.Members(replace(ledger.config, rules=rules))
    monkeypatch.setattr(members, "members", lambda _: earlier)

    def own_rows():
        return [it.key for it in ledger.books._table.page(b"\xfeb", b"\xfec", *span)]

    assert isinstance(ledger.issuer.ask(Draws(bytes(8), [draw(codes=0)])), Refusal)
    await Codes(ledger.office.store).put({"hers": REVOKED})
    span = ledger.head.revision, 9, 999
    assert (own_rows(), await balances(ledger)) == ([], [10, 10])


async def test_only_a_revocation_sends_an_issuer_back_for_the_codes(ledger):
    codes = Codes(ledger.office.store)

    def is_sent_back(version):
        one = draw(1, os.urandom(8), codes=version)
        return verdicts(ledger.issuer, one) == [Verdict.OLD_CODES]

    await codes.put({"hers": "a", "his": "a", "gone": REVOKED})
    assert is_sent_back(0)
    assert not is_sent_back(copied := await codes.version())
    await codes.put({"new": "a", "hers": "a"})
    assert not is_sent_back(copied)
    for change in ({"hers": REVOKED}, {"his": "b"}, {"lost in a restore": REVOKED}):
        await codes.put(change)
        assert is_sent_back(copied)
        assert not is_sent_back(copied := await codes.version())
    assert (await ledger.office.store.get(layout.CODES_CHANGED)).version == copied


async def restored_as(folder, keys=(0, 1), **options):
    rows = [(records.TRACED_BELOW, 1, bytes(8) + encode(9))]  # as a restore leaves it
    return await opened(folder, 5, keys, rows=rows, revision=1, **options)


async def vouched(ledger, one):
    ((_, voucher),) = await ledger.issuer.store.draw([one])
    return replace(one, voucher=voucher)


async def test_a_vouched_draw_enters_once_whatever_the_balance_and_the_mandate(ledger, tmp_path):
    confirmed = await vouched(ledger, draw(8))
    restored = await restored_as(tmp_path / "restored", signers=ledger.signers)
    await require_signatures(restored)
    assert verdicts(restored.issuer, confirmed) == [Verdict.PAID]
    assert verdicts(restored.issuer, confirmed) == [Verdict.PAID_BEFORE]
    assert await balances(restored) == [-3, 5]


async def test_a_voucher_gives_a_liar_no_other_debt(ledger, tmp_path, monkeypatch):
    good = await vouched(ledger, draw(8))
    renamed = replace(good, transfer=Transfer("b", 8))
    of_two = dict(list(good.voucher.signatures.items())[:2])
    lies = [
        renamed,
        await vouched(ledger, replace(renamed, voucher=None)),  # The ledger calls it a repeat.
        replace(good, transfer=Transfer("a", 9)),
        replace(good, key=records.draw_key("a", b"another", 0)),
        replace(good, key=records.draw_key("a", ID, 1)),
        replace(good, voucher=replace(good.voucher, signatures=of_two)),
    ]
    restored = await restored_as(tmp_path / "restored", signers=ledger.signers)
    assert set(verdicts(restored.issuer, *lies)) == {Verdict.NO_CREDIT}
    strangers = await restored_as(tmp_path / "other seats")
    monkeypatch.setattr(charges, "token_key", IssuerKey.generate)
    other_keys = await restored_as(tmp_path / "other token keys", (0,), signers=ledger.signers)
    for federation in (strangers, other_keys):
        assert verdicts(federation.issuer, good) == [Verdict.NO_CREDIT]
