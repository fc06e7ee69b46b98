"""A page mirror. It is not trusted: launchers check what it serves, and registries watch it."""

import hashlib
import time
from http import HTTPStatus

import msgspec

from blindpair.mirror.editions import launchers
from blindpair.net.bursts import collect_seldom, work_in_bursts
from blindpair.net.http import Reply, Request, Route, serve, server_tls
from blindpair.net.links import split_address
from blindpair.net.member import Member, MemberSettings, belong, make_member
from blindpair.protocol import launching
from blindpair.protocol.amendments import roots_of
from blindpair.protocol.config import Config, Role
from blindpair.protocol.roster import Roster

# The page is for launchers to check and run. A browser that comes by itself must not run it, or
# people would learn to type their codes at an address where nothing checks the page.
_PAGE_HEADERS = {"Content-Security-Policy": "sandbox; default-src 'none'; frame-ancestors 'none'"}
_TEXT = "text/plain; charset=utf-8"
# It has no text, because watchers count anything but the page as a lie.
_NO_PAGE = Reply.error(HTTPStatus.SERVICE_UNAVAILABLE, "")


class Settings(MemberSettings, kw_only=True):
    """A mirror takes no links: it serves HTTP on `listen`, which launchers reach at `url`."""

    url: str
    # It keeps calls off the open network; there is no gain to measure. It is off because it needs
    # the host's own certificate. Set it, by `group apply --tls`, except in a rehearsal. No journal
    # entry treats it; see docs/guides/founding.md.
    tls: str = ""  # a PEM file with the private key and its chain


async def run(settings: Settings) -> None:
    member = make_member(settings, Role.MIRROR, url=settings.url)
    mirror = _Mirror(member)
    routes = [Route("GET", "/", mirror.page), Route("GET", launching.PROOF_PATH, mirror.proof)]
    routes += launcher_routes()
    async with (
        serve(*split_address(settings.listen), routes, server_tls(settings.tls)),
        belong(member, settings.metrics_listen, mirror.prepare),
    ):
        collect_seldom()
        await work_in_bursts()


def launcher_routes() -> list[Route]:
    """They need no roster, so a bookmark gets its launcher even while there is no page."""

    async def launcher(request: Request) -> Reply:
        reply = Reply(launchers()[request.path], _TEXT, headers=_PAGE_HEADERS)
        return reply.compressed_for(request)

    return [Route("GET", path, launcher) for path in launchers()]


class _Mirror:
    def __init__(self, member: Member) -> None:
        self._member = member
        self._pages: dict[bytes, bytes] = {}  # by SHA-256

    async def prepare(self, config: Config) -> None:
        page = await self._member.files.page(config, self._member.links)
        self._pages[hashlib.sha256(page).digest()] = page

    async def page(self, request: Request) -> Reply:
        if not (roster := self._endorsed_roster()):
            return _NO_PAGE
        page = self._pages[roster.listing.publication.page_hash]
        return Reply(page, _TEXT, headers=_PAGE_HEADERS).compressed_for(request)

    async def proof(self, _: Request) -> Reply:
        if not (roster := self._endorsed_roster()) or not roster.signed.chain:
            return _NO_PAGE
        proof = launching.Proof(roots_of(roster.signed.chain), self._endorsements())
        return Reply(msgspec.json.encode(proof), "application/json")

    def _endorsed_roster(self) -> Roster | None:
        """The newest. Until a majority's endorsements of its page arrive, the one before it."""
        endorsements = self._endorsements()
        for roster in reversed(self._member.follower.directory.rosters.values()):
            page_hash = roster.listing.publication.page_hash
            is_endorsed = launching.is_endorsed(roster.config, page_hash, endorsements, time.time())
            if is_endorsed and page_hash in self._pages:
                return roster
        return None

    def _endorsements(self) -> tuple[launching.Endorsement, ...]:
        return sum(self._member.follower.endorsements.values(), ())
