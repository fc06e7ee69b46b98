"""The roster, as the relays mirror it. All the clients of a process may share one."""

import asyncio
import contextlib
import random
import time
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError, Outdated, Unavailable
from blindpair.net.calls import Caller
from blindpair.net.folder import write_if_room
from blindpair.net.member import background
from blindpair.protocol.config import Config, Role
from blindpair.protocol.roster import (
    CERTIFICATE_PATH,
    MAX_ROSTER_BYTES,
    MIRROR_PATH,
    Roster,
    decode_certificate,
    open_roster,
)

# A past epoch gets no more removals, so until we hear of the next we may draw dead machines. That
# is likeliest in a small network, whose roster is also cheap. So the period follows its size.
_LEAST_PERIOD_S = 3.0
_MOST_PERIOD_S = 15.0
_MACHINES_PER_S = 100
_LEAST_GAP_S = 1.0
_FETCH_TIMEOUT_S = 5.0
_MIRRORS_TRIED_MAX = 5


class Mirror:
    """`urls` are needed only for the first roster, which names the relays itself.

    `config` is the latest that we know of, and no roster of an earlier one is taken. `config_file`
    keeps it for the next run.
    """

    def __init__(
        self, config: Config, urls: Sequence[str], caller: Caller, config_file: str = ""
    ) -> None:
        self.config, self._urls, self._caller = config, urls, caller
        self._config_file = config_file
        self._outdated: Outdated | None = None
        self._roster: Roster | None = None
        self._lock = asyncio.Lock()
        self._tried_at_s = -_LEAST_GAP_S

    @property
    def roster(self) -> Roster:
        if self._roster is None:
            reason = "no relay has a signed, current roster; check this machine's clock"
            raise self._outdated or Unavailable(reason)
        return self._roster

    async def refresh(self) -> Roster:
        """The newest roster that is to be had. Those who call at once share one download."""
        async with self._lock:
            if time.monotonic() - self._tried_at_s >= _LEAST_GAP_S:
                await self._fetch_from_any()
                self._tried_at_s = time.monotonic()
        return self.roster

    async def require_fresh(self) -> None:
        """A device that has slept may wake with a roster that has expired."""
        # Questions that are under way go on, in the protocol that they began in.
        if self._outdated:
            raise self._outdated
        if time.time() >= min(self.roster.listing.expires_at_s, self.config.expires_at_s):
            (await self.refresh()).check_fresh(time.time())

    async def keep_fresh(self) -> None:
        """By the clock alone: a download at the time of a question would give that time away."""
        while True:
            period_s = len(self.roster.listing.machines) / _MACHINES_PER_S
            await asyncio.sleep(min(max(period_s, _LEAST_PERIOD_S), _MOST_PERIOD_S))
            await self.refresh()

    async def _fetch_from_any(self) -> None:
        """A client that starts afresh hears two relays.

        One alone could give it the previous epoch, whose number would then mark its question.
        """
        is_current = self._roster and time.time() < self._roster.listing.expires_at_s
        wanted, tried = 1 if is_current else 2, set[str]()
        while wanted and len(tried) < _MIRRORS_TRIED_MAX and (urls := self._known_urls() - tried):
            tried.add(url := random.choice(sorted(urls)))
            try:
                if not await self._amend_from(url):
                    data = await self._get(url + MIRROR_PATH)
                    self._adopt(open_roster(self.config, data, time.time()))
                wanted -= 1
            except Outdated as outdated:
                self._outdated = outdated
            except BlindpairError:
                continue

    def _known_urls(self) -> set[str]:
        relays = self._roster.serving(Role.RELAY) if self._roster else []
        return {*self._urls, *self.config.relays, *(relay.url for relay in relays)}

    async def _amend_from(self, url: str) -> bool:
        """Whether the mirror's epoch is ours. Then its certificate is all that we lack."""
        if self._roster is None:
            return False
        certificate = decode_certificate(await self._get(url + CERTIFICATE_PATH))
        if certificate.version.epoch != self._roster.epoch:
            return False
        self._roster.check_fresh(time.time())
        self._roster.amend(certificate)
        return True

    async def _get(self, url: str) -> bytes:
        return await self._caller.get(url, timeout_s=_FETCH_TIMEOUT_S, max_bytes=MAX_ROSTER_BYTES)

    def _adopt(self, roster: Roster) -> None:
        if self._roster is None or roster.epoch > self._roster.epoch:
            if self._config_file and roster.config != self.config:
                write_if_room(Path(self._config_file), encode(roster.config))
            self._roster, self.config = roster, roster.config
        elif roster.epoch == self._roster.epoch:
            self._roster.amend(roster.signed.certificate)
        else:
            raise Unavailable("the mirror is behind")


@contextlib.asynccontextmanager
async def follow(
    config: Config, urls: Sequence[str], caller: Caller, config_file: str = ""
) -> AsyncIterator[Mirror]:
    """A mirror that has a roster, and keeps it fresh for as long as the block runs."""
    mirror = Mirror(config, urls, caller, config_file)
    await mirror.refresh()
    async with background(mirror.keep_fresh()):
        yield mirror
