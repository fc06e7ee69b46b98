"""A page mirror. It is not trusted: launchers check what it serves, and registries watch it."""

import asyncio
import functools
import gzip
import time
from http import HTTPStatus

import msgspec

from blindpair.net.folder import Pages
from blindpair.net.http import Reply, Request, Route, serve, server_tls
from blindpair.net.links import split_address
from blindpair.net.member import Member, MemberSettings, belong, make_member
from blindpair.protocol import launching
from blindpair.protocol.config import Role

# The rest of the page's policy is inside it, so that it holds under a launcher too.
_PAGE_HEADERS = {
    "Content-Security-Policy": "frame-ancestors 'none'",
    "Cross-Origin-Opener-Policy": "same-origin",
    "Referrer-Policy": "no-referrer",
}
_HTML = "text/html; charset=utf-8"
# It has no text, because watchers count anything but the page as a lie.
_NO_PAGE = Reply.error(HTTPStatus.SERVICE_UNAVAILABLE, "")


class Settings(MemberSettings, kw_only=True):
    """A mirror takes no links: it serves HTTP on `listen`, which browsers reach at `url`."""

    url: str
    tls: str = ""  # a PEM file with the private key and its chain


async def run(settings: Settings) -> None:
    member = make_member(settings, Role.MIRROR, url=settings.url)
    mirror = _Mirror(member)
    routes = [Route("GET", "/", mirror.page), Route("GET", launching.PROOF_PATH, mirror.proof)]
    async with (
        serve(*split_address(settings.listen), routes, server_tls(settings.tls)),
        belong(member, settings.metrics_listen),
    ):
        await asyncio.Event().wait()


class _Mirror:
    def __init__(self, member: Member) -> None:
        self._follower, self._majority = member.follower, member.config.majority
        self._pages = Pages(member.folder.path)
        self._roots = (launching.SignedRoot(launching.genesis(member.config), {}),)

    async def page(self, request: Request) -> Reply:
        """The newest roster's page. Until a majority's endorsements arrive, the one before it."""
        endorsements, held = self._follower.endorsements.values(), self._pages.by_hash()
        endorsed = launching.endorsed_pages(endorsements, self._majority, time.time())
        for roster in reversed(self._follower.directory.rosters.values()):
            page_hash = roster.listing.publication.page_hash
            if page_hash in endorsed and page_hash in held:
                return _reply_with(held[page_hash], request.accepts_gzip)
        return _NO_PAGE

    async def proof(self, _: Request) -> Reply:
        endorsements = sum(self._follower.endorsements.values(), ())
        proof = launching.Proof(self._roots, endorsements)
        return Reply(msgspec.json.encode(proof), "application/json")


@functools.lru_cache(maxsize=4)
def _reply_with(page: bytes, is_compressed: bool) -> Reply:
    if not is_compressed:
        return Reply(page, _HTML, headers=_PAGE_HEADERS)
    return Reply(gzip.compress(page), _HTML, headers={**_PAGE_HEADERS, "Content-Encoding": "gzip"})
