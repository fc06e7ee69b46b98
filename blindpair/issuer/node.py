"""An issuer's process."""

import asyncio
import contextlib
from pathlib import Path

from blindpair.base.errors import Unavailable
from blindpair.issuer.folder import IssuerFolder, amend_members
from blindpair.issuer.service import Issuer
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.codes import Codes
from blindpair.ledger.store import ABSENT, Store, StoreSettings
from blindpair.net.http import serve, server_tls
from blindpair.net.links import split_address
from blindpair.net.member import MemberSettings, belong, make_member
from blindpair.protocol.config import Role

_COPY_CODES_EVERY_S = 2.0


class Settings(MemberSettings, kw_only=True):
    """An issuer takes no links: it serves HTTP on `listen`, which clients reach at `url`."""

    url: str
    store: StoreSettings
    tls: str = ""  # a PEM file with the private key and its chain


async def run(settings: Settings) -> None:
    member = make_member(settings, Role.ISSUER, url=settings.url)
    async with Store(settings.store) as store:
        folder = IssuerFolder(member.folder.path)
        issuer = Issuer(folder, Accounts(store), lambda: member.follower.roster)
        async with (
            serve(*split_address(settings.listen), issuer.routes(), server_tls(settings.tls)),
            belong(member, settings.metrics_listen),
        ):
            await _copy_codes(Codes(store), member.folder.path)


async def _copy_codes(codes: Codes, folder: Path) -> None:
    """Copy them all, by the clock: looking one up would tell the ledger who is drawing."""
    copied = ABSENT
    while True:
        with contextlib.suppress(Unavailable):
            if (version := await codes.version()) != copied:
                await asyncio.to_thread(amend_members, folder, await codes.list())
                copied = version
        await asyncio.sleep(_COPY_CODES_EVERY_S)
