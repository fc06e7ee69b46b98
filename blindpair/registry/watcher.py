"""Each registry fetches the page from every mirror, and remembers which served something else.

A reply carries no signature, so one watcher cannot prove a lie to another. Each only forms its own
opinion, and the roster removes a mirror when a majority hold it. A mirror that recognises the
watchers, or lies to one person alone, is not caught. Askers do not rely on this: their launchers
check every page. It finds a mirror that has turned its address into a phishing site.
"""

import asyncio
import random
import time
import zlib
from pathlib import Path

import aiohttp

from blindpair.base.hashing import digest
from blindpair.net.folder import Folder, Pages, write_if_room
from blindpair.net.logs import Event, Key, log
from blindpair.protocol.config import Role
from blindpair.protocol.directory import MAX_CLOCK_SKEW_S, Directory
from blindpair.protocol.launching import PAGE_MAX_BYTES
from blindpair.protocol.roster import Machine, Removal

ROUND_S = 60.0  # each mirror is visited once in a round, at a random moment
# A mirror could send most of the real page, and add a script once the watcher had hung up.
VISIT_TIMEOUT_S = 900.0
# An honest mirror sends none of these. With the last, browsers may read a body that we cannot.
_FORBIDDEN_HEADERS = ("Location", "Refresh", "Transfer-Encoding")
_MALFORMED = b"a malformed reply"
_GZIP_ONLY = 16 + zlib.MAX_WBITS
_BROWSERS = (
    "Mozilla/5.0 (Windows NT 10.0; Win64; x64; rv:140.0) Gecko/20100101 Firefox/140.0",
    "Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 (KHTML, like Gecko) "
    "Chrome/140.0.0.0 Mobile Safari/537.36",
    "Mozilla/5.0 (iPhone; CPU iPhone OS 18_6 like Mac OS X) AppleWebKit/605.1.15 "
    "(KHTML, like Gecko) Version/18.6 Mobile/15E148 Safari/604.1",
)
_LANGUAGES = ("en-US,en;q=0.9", "en-GB,en;q=0.9", "es-ES,es;q=0.9", "es-MX,es;q=0.9")
_NAVIGATION_HEADERS = {
    "Accept": "text/html,application/xhtml+xml,application/xml;q=0.9,*/*;q=0.8",
    "Accept-Encoding": "gzip, deflate, br, zstd",
    "Upgrade-Insecure-Requests": "1",
    "Sec-Fetch-Dest": "document",
    "Sec-Fetch-Mode": "navigate",
    "Sec-Fetch-Site": "none",
    "Sec-Fetch-User": "?1",
}


class MirrorLied(Event):
    machine: Key


class Watcher:
    """`liars` holds operators, so a new key does not bring a mirror back.

    What each one served is kept in `caught/OPERATOR`. Deleting that file forgives it, unless a
    majority has evicted it. That takes a pardon.
    """

    def __init__(self, folder: Path, directory: Directory, proxy: str = "") -> None:
        self._directory, self._proxy = directory, proxy
        self._pages, self._caught = Pages(folder), Folder(folder / "caught").path
        self._allowed_until_s: dict[bytes, float] = {}  # by page hash, in Unix time
        # Release 0.4.0 noted only the operator of an evicted mirror, and not its key.
        noted = (path.name for path in (folder / "evicted").glob("[!.]*"))
        self._evicted_before = {
            name: digest("mirror", name.encode())
            for name in noted
            if (self._caught / name).exists()
        }
        self._read_records()

    async def run(self) -> None:
        round_s = min(ROUND_S, self._directory.config.rules.epoch_s)
        async with asyncio.TaskGroup() as visits:
            while True:
                await asyncio.sleep(round_s)
                self.review()
                if self._directory.rosters:
                    for mirror in self._directory.newest.serving(Role.MIRROR):
                        visits.create_task(self._visit_within(round_s, mirror))

    def judge(self, mirror: Machine, shown: bytes, asked_at_s: float) -> None:
        """A reply that was cut short, or is empty, is no lie if it begins as a real page does."""
        if self._current_page() is None:  # our group has not accepted it, so we cannot compare
            return
        if not any(page.startswith(shown) for page in self._allowed_pages(asked_at_s)):
            log(MirrorLied(mirror.key))
            self.liars.add(mirror.operator)
            write_if_room(self._caught / mirror.operator, shown)

    def evictions(self) -> dict[str, bytes]:
        """The mirrors that a majority is known to have evicted, by operator. We sign for each.

        We never sign on our own opinion: a watcher can be mistaken, and a signature never lapses.
        """
        directory = self._directory
        shown = {
            mirror.operator: mirror.key
            for roster in directory.rosters.values()
            for mirror in roster.listed(Role.MIRROR)
            if roster.removals.get(mirror.key) is Removal.EVICTED
        }
        return self._evicted_before | shown | directory.evicted_mirrors

    def review(self) -> None:
        """If we were behind the other registries, what we took for a lie was the next page."""
        current = self._current_page()
        for path in self._caught.glob("[!.]*"):
            if current and current.startswith(path.read_bytes()):
                path.unlink()
        self._read_records()

    def _read_records(self) -> None:
        self.liars = {path.name for path in self._caught.glob("[!.]*")}

    async def _visit_within(self, round_s: float, mirror: Machine) -> None:
        await asyncio.sleep(random.SystemRandom().uniform(0, round_s))
        asked_at_s = time.time()
        longest = max(map(len, self._pages.by_hash().values()), default=0)
        self.judge(mirror, await visit(mirror.url, self._proxy, longest), asked_at_s)

    def _current_page(self) -> bytes | None:
        if not self._directory.rosters:
            return None
        return self._pages.by_hash().get(self._directory.newest.listing.publication.page_hash)

    def _allowed_pages(self, at_s: float) -> list[bytes]:
        """An honest mirror that is cut off serves a withdrawn page until its endorsements expire.

        After a restart we do not know when that is, so every page gets a roster's whole life.
        """
        rules, held = self._directory.config.rules, self._pages.by_hash()
        named = {each.listing.publication.page_hash for each in self._directory.rosters.values()}
        until_s = time.time() + rules.epoch_s + rules.roster_grace_s + 2 * MAX_CLOCK_SKEW_S
        for page_hash in named | (held.keys() - self._allowed_until_s.keys()):
            self._allowed_until_s[page_hash] = until_s
        return [page for key, page in held.items() if at_s < self._allowed_until_s[key]]


async def visit(url: str, proxy: str = "", enough_bytes: int = PAGE_MAX_BYTES) -> bytes:
    """What a browser would act on: a redirect, or else as much of the body as arrived.

    The status does not matter, since a browser runs the scripts of an error page too.
    """
    chance, body = random.SystemRandom(), bytearray()
    encodings: list[str] = []
    headers = {
        "User-Agent": chance.choice(_BROWSERS),
        "Accept-Language": chance.choice(_LANGUAGES),
        **_NAVIGATION_HEADERS,
    }
    timeout = aiohttp.ClientTimeout(total=VISIT_TIMEOUT_S)
    try:
        async with (
            aiohttp.ClientSession(
                headers=headers, timeout=timeout, auto_decompress=False
            ) as session,
            session.get(url + "/", allow_redirects=False, proxy=proxy or None) as response,
        ):
            if any(name in response.headers for name in _FORBIDDEN_HEADERS):
                return b"\n".join(b": ".join(header) for header in response.raw_headers)
            encodings = response.headers.getall("Content-Encoding", [])
            while len(body) <= enough_bytes and (chunk := await response.content.readany()):
                body += chunk
    except Exception as error:  # Nothing that a mirror sends may stop a registry.
        # Browsers read HTTP that we cannot, such as very long headers. No honest mirror sends it.
        if type(error) is aiohttp.ClientResponseError:
            return _MALFORMED
    return _unpack(bytes(body), encodings, enough_bytes) if encodings else bytes(body)


def _unpack(body: bytes, encodings: list[str], enough_bytes: int) -> bytes:
    """Browsers differ over anything but one plain gzip stream, so nothing else will do.

    Nor will a stream that is longer than the page: its padding could hide what we did not read.
    """
    if encodings != ["gzip"] or len(body) > enough_bytes:
        return _MALFORMED
    unpacker = zlib.decompressobj(_GZIP_ONLY)
    try:
        shown = unpacker.decompress(body, enough_bytes + 1)
    except zlib.error:
        return _MALFORMED
    return _MALFORMED if unpacker.unused_data else shown
