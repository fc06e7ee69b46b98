import asyncio
import contextlib
from unittest.mock import AsyncMock

from blindpair.issuer import copier
from blindpair.issuer.folder import IssuerFolder
from blindpair.issuer.members import code_hash


async def test_a_running_issuer_mends_its_copy_of_the_codes(tmp_path, monkeypatch):
    monkeypatch.setattr(copier, "_LOOK_EVERY_S", 0)

    def versions():
        yield 1
        (tmp_path / "members").write_bytes(b"")
        yield from (1, 1, asyncio.CancelledError)

    codes = AsyncMock()
    codes.lists_since.return_value = {}
    codes.version.side_effect = versions()
    codes.list.return_value = {code_hash("member"): "alder"}
    with contextlib.suppress(asyncio.CancelledError):
        await copier.CodeCopier(codes, tmp_path).run()
    assert IssuerFolder(tmp_path).group_of("member") == "alder"
