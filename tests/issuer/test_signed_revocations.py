"""After a restore, an issuer keeps the office's revocations and drops a thief's."""

import asyncio
import contextlib
from unittest import mock

import pytest

from blindpair.base.signing import Signer
from blindpair.issuer import node
from blindpair.issuer.folder import (
    IssuerFolder,
    amend_members,
    copy_members,
    forget_good_codes,
    read_members,
)
from blindpair.issuer.members import code_hash
from blindpair.ledger.codes import REVOKED, Codes, signed_revocation
from blindpair.net.folder import Folder
from blindpair.net.member import background
from blindpair.ops.accounts import Treasurer
from tests.support.books import BareLedger

OFFICE = Signer(bytes(32))


@pytest.mark.parametrize(
    "forged",
    [
        "another's",
        signed_revocation(Signer(b"1" * 32), "member's"),
        signed_revocation(OFFICE, "another").replace("another", "member's"),
        "member's signed junk",
    ],
)
def test_a_restore_undoes_a_thiefs_revocation(tmp_path, forged):
    backup = {"member's": "alder"}
    copy_members(tmp_path, backup)
    copy_members(tmp_path, {"member's": REVOKED, "thief's": "alder", forged: REVOKED})
    forget_good_codes(tmp_path, OFFICE.public)  # as its group does on accepting the restored ledger
    copy_members(tmp_path, backup)
    assert read_members(tmp_path) == backup


async def test_the_offices_revocations_outlast_a_restore_that_has_lost_them(tmp_path):
    ledger, office, issuer = BareLedger(tmp_path), Folder(tmp_path / "own"), tmp_path / "issuer"
    treasurer = Treasurer(mock.MagicMock(path=office.path), ledger.office.store)
    codes, long = Codes(ledger.issuer.store, with_signatures=True), "LEAKED" * 6
    backup = dict.fromkeys(map(code_hash, (long, "short", "kept" * 9)), "alder")
    await Codes(ledger.office.store).put(backup)
    copy_members(issuer, await codes.list())
    version = await codes.version()
    await treasurer.revoke(long)
    await treasurer.revoke_short_codes("alder")
    copy_members(issuer, await codes.changed_since(version))
    assert (await Codes(ledger.office.store).list()).keys() == backup.keys()
    for _ in range(2):
        forget_good_codes(issuer, office.signer().public)
        copy_members(issuer, backup)
        assert [read_members(issuer)[each] for each in backup] == [REVOKED, REVOKED, "alder"]


@pytest.mark.parametrize("harm", [None, b"damaged"])
def test_so_do_those_of_an_earlier_release_which_signed_none(tmp_path, harm):
    backup = {code_hash("leaked"): "alder"}
    amend_members(tmp_path, dict.fromkeys(backup, REVOKED))
    copy_members(tmp_path, {"later": "alder"})
    if harm:
        (tmp_path / "revoked-unsigned").write_bytes(harm)
    forget_good_codes(tmp_path, OFFICE.public)
    copy_members(tmp_path, backup)
    assert IssuerFolder(tmp_path).group_of("leaked") is None


async def test_an_issuers_process_copies_the_signatures(tmp_path, monkeypatch):
    ledger, member = BareLedger(tmp_path), mock.Mock()
    member.folder.path = tmp_path / "issuer"
    await Codes(ledger.office.store).put({(signed := signed_revocation(OFFICE, "ab")): REVOKED})
    monkeypatch.setattr(node, "Store", lambda *_: ledger.issuer.store)
    monkeypatch.setattr(node, "make_member", lambda *_, **__: member)
    monkeypatch.setattr(node, "belong", lambda *_: contextlib.nullcontext())
    monkeypatch.setattr(node, "_keep_voting", lambda *_: asyncio.Event().wait())
    async with background(node.run(mock.Mock(listen="127.0.0.1:0", tls=""))), asyncio.timeout(60):
        while signed not in read_members(member.folder.path):  # noqa: ASYNC110
            await asyncio.sleep(0.01)
