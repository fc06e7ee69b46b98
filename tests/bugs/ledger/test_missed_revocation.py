"""An issuer's process, which starts with a file of codes from before a revocation."""

import asyncio
import contextlib
from pathlib import Path
from unittest import mock

import pytest

from blindpair.base.errors import Refused, Unavailable
from blindpair.issuer import folder, node
from blindpair.issuer.members import code_hash, new_code
from blindpair.ledger.codes import REVOKED, Codes
from blindpair.net.calls import Rejected
from blindpair.net.member import background
from blindpair_lab.local.ports import LOOPBACK, Ports
from tests.issuer.test_issuer import new_draw, send
from tests.support.issuers import GROUP, Issuers
from tests.support.ledger import LocalLedger


async def test_an_issuer_that_missed_a_revocation_sells_nothing_to_that_code(
    issuers: Issuers, ledger: LocalLedger, monkeypatch: pytest.MonkeyPatch
) -> None:
    folder.add_members(issuers.folder, {(stolen := new_code()): GROUP})
    await Codes(issuers.store).put({code_hash(stolen): REVOKED})
    listing, may_list = Codes.list, asyncio.Event()

    async def list_late(codes: Codes, try_s: float) -> dict[str, str]:
        await may_list.wait()
        return await listing(codes, try_s)

    member = mock.Mock()
    member.folder.path, member.follower.roster = issuers.folder, issuers.roster
    monkeypatch.setattr(Codes, "list", list_late)
    monkeypatch.setattr(node, "make_member", lambda *_, **__: member)
    monkeypatch.setattr(node, "belong", lambda *_: contextlib.nullcontext())
    monkeypatch.setattr(node, "_keep_voting", lambda *_: asyncio.Event().wait())
    with contextlib.closing(Ports()) as ports:
        issuers.ports.append(port := ports.reserve())
        settings = mock.Mock(store=ledger.settings, listen=f"{LOOPBACK}:{port}", tls="")
        async with background(node.run(settings)):
            await asyncio.sleep(1)
            with pytest.raises((Refused, Unavailable), match="codes"):
                await send(issuers, new_draw(1), -1, stolen)
            thief = asyncio.create_task(send(issuers, new_draw(1), -1, stolen))
            honest = asyncio.create_task(send(issuers, new_draw(2), -1))
            await asyncio.sleep(0.5)
            may_list.set()
            with pytest.raises(Rejected, match="not known"):
                await thief
            assert await honest
    assert await issuers.paid() == 2


def test_an_issuer_with_a_full_disk_can_start_if_no_code_has_changed(tmp_path: Path) -> None:
    folder.add_members(tmp_path, members := {new_code(): GROUP})
    with mock.patch.object(folder, "write_atomically", side_effect=OSError):
        folder.add_members(tmp_path, members)
