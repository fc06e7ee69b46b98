"""An issuer's process."""

import asyncio
import contextlib
import time

from blindpair.base.errors import Unavailable
from blindpair.issuer.copier import CodeCopier
from blindpair.issuer.desk import Desk
from blindpair.issuer.folder import IssuerFolder
from blindpair.issuer.keys import Voter
from blindpair.issuer.service import Issuer
from blindpair.ledger import cover_draws
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.codes import Codes
from blindpair.ledger.copybook import Copybook
from blindpair.ledger.lookout import Lookout
from blindpair.ledger.store import ABSENT, Store, StoreSettings
from blindpair.net.bursts import collect_seldom
from blindpair.net.http import serve, server_tls
from blindpair.net.links import split_address
from blindpair.net.member import Member, MemberSettings, background, belong, make_member
from blindpair.protocol.config import Role
from blindpair.protocol.raw_rsa import libcrypto
from blindpair.protocol.rotation import BALLOTS, open_ballots, sign_ballot

_LOOK_EVERY_S = 2.0
_SAVE_EVERY_S = 60.0


class Settings(MemberSettings, kw_only=True):
    """An issuer takes no links: it serves HTTP on `listen`, which clients reach at `url`."""

    url: str
    store: StoreSettings
    # It keeps calls off the open network; there is no gain to measure. It is off because it needs
    # the host's own certificate. Set it, by `group apply --tls`, except in a rehearsal. No journal
    # entry treats it; see docs/guides/founding.md.
    tls: str = ""  # a PEM file with the private key and its chain


async def run(settings: Settings) -> None:
    libcrypto()  # Without it, stop now, and not after a draw has been paid for.
    member = make_member(settings, Role.ISSUER, url=settings.url)
    async with Store(settings.store) as store:
        copier = CodeCopier(Codes(store, with_signatures=True), member.folder.path)
        folder, key = copier.copy, member.signer.public
        copybook = Copybook(member.folder.path, store.line.ledger, Accounts(store).resend)
        accounts = Accounts(store, copybook)
        issuer = Issuer(folder, accounts, lambda: member.follower.roster, copier, key)
        desk = Desk(key, folder, store, lambda: member.follower.roster, copier)
        routes = issuer.routes() + desk.routes()
        async with (
            serve(*split_address(settings.listen), routes, server_tls(settings.tls)),
            belong(member, settings.metrics_listen),
            background(
                _keep_voting(member, store), _report_cover(issuer, store), _keep_saving(folder)
            ),
            background(copybook.run(lambda: member.follower.roster)),
        ):
            collect_seldom()
            await copier.run()


async def _keep_voting(member: Member, store: Store) -> None:
    voter = Voter(member.folder.path, member.signer.public, member.folder.secret("sealing"))
    lookout = Lookout(store, lambda: store.list(BALLOTS), prefixes=[BALLOTS])
    while True:
        with contextlib.suppress(Unavailable, OSError):  # We vote for no key that we cannot save.
            roster = member.follower.roster
            entries = await lookout.read()
            ballots = open_ballots(roster, [entry.value for entry in entries.values()])
            ours = voter.ballot(roster, ballots)
            # Off the roster we cannot open our last ballot, which may have the keys' only copy.
            is_listed = member.signer.public in ours.sealed
            if is_listed and ours != ballots.get(member.signer.public):
                # By version, or one that went unanswered could land later, and replace the next.
                key = BALLOTS + store.name
                version = entries[key].version if key in entries else ABSENT
                lookout.close()
                await store.compare_and_set(key, version, sign_ballot(member.signer, ours))
        await asyncio.sleep(_LOOK_EVERY_S)


async def _keep_saving(folder: IssuerFolder) -> None:
    try:
        while True:
            await asyncio.sleep(_SAVE_EVERY_S)
            await folder.save()
    finally:
        await folder.save()


async def _report_cover(issuer: Issuer, store: Store) -> None:
    """Cover is on no roster, so its draws are the only sign that it runs."""
    while True:
        await issuer.cover_has_drawn.wait()
        with contextlib.suppress(Unavailable):
            await cover_draws.note(store, codes := {*issuer.cover_codes}, int(time.time()))
            issuer.cover_codes -= codes
            if not issuer.cover_codes:
                issuer.cover_has_drawn.clear()
        await asyncio.sleep(_LOOK_EVERY_S)
