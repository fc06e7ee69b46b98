"""The roster and its model, as the relays mirror them. A process's clients may share one."""

import asyncio
import contextlib
import hashlib
import math
import random
import time
from collections import defaultdict, deque
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError, NotUpgraded, Outdated, PeerFault, Unavailable
from blindpair.model import catalogue
from blindpair.net import clock
from blindpair.net.calls import Caller, CertificateExpired, Rejected
from blindpair.net.files import Files
from blindpair.net.folder import write_atomically
from blindpair.net.member import background
from blindpair.protocol.config import (
    MOST_REPLAYED_BYTES,
    Config,
    Group,
    Rules,
    decode_config,
    model_card,
)
from blindpair.protocol.directory import MAX_EPOCHS
from blindpair.protocol.patches import PATCH_PATH, patched
from blindpair.protocol.roster import (
    CERTIFICATE_PATH,
    MAX_ROSTER_BYTES,
    MIRROR_PATH,
    MODEL_PREFIX,
    Certificate,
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
# A relay that stalls its download holds up the other for so long. A large roster takes about as
# long at a megabit a second.
_HEAD_START_S = 2.0
_MODEL_TIMEOUT_S = 60.0  # the largest, at half a megabit a second
_MODEL_PATIENCE_S = 10.0  # of a question, which must still be refused or sent in time
_THE_MODEL = "the model that answers are checked by"
_RELAYS_HEARD = 2
_RELAYS_TRIED_MAX = 5


@dataclass
class _Relay:
    """Our last call to one group's relay."""

    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    began_at_s: float = -math.inf  # by `clock.now_s`
    ended_at_s: float = -math.inf
    epoch: int | None = None  # of the roster that it served, unless it failed


class Mirror:
    """It calls only the relays that `config` names, since a group could enrol any number of others.

    `config` is the latest that we know of, and no roster of an earlier one is taken. `config_file`
    keeps it for the next run, with the model beside it. `spare_urls` are for an operator whose
    configuration may be older than every relay that is left. An asker has none, since they would
    see her address.
    """

    def __init__(
        self, config: Config, caller: Caller, config_file: str = "", spare_urls: Sequence[str] = ()
    ) -> None:
        self.config, self._caller = config, caller
        self._config_file, self._spare_urls = config_file, spare_urls
        self._saved, self._saving = config, asyncio.Lock()
        self._outdated: Outdated | None = None
        self._expired: dict[str, CertificateExpired] = {}  # by URL, if that was its last failure
        self._epochs = deque[tuple[float, Rules]](maxlen=MAX_EPOCHS)  # each one's start and rules
        self._roster: Roster | None = None
        self._relays: defaultdict[str, _Relay] = defaultdict(_Relay)  # by group
        self._downloaded: asyncio.Event | None = None  # set when the latest download ends
        self.folder = Path(config_file).parent  # where an imported model is installed
        self._model_digest, self._model_file = b"", b""
        self._fetching_model = asyncio.Lock()

    @property
    def roster(self) -> Roster:
        if self._roster is None:
            raise (
                self._outdated
                or next(iter(self._expired.values()), None)
                or Unavailable(
                    "no relay has a signed, current roster; "
                    "check that this machine is online, and that its clock is right"
                )
            )
        return self._roster

    @property
    def is_confirmed(self) -> bool:
        """Whether two groups' relays have just served our epoch.

        One alone could hold us in a past epoch, whose number would then mark our question.
        """
        recent_s = self._period_s + _LEAST_GAP_S
        agree = [
            relay.epoch == self.roster.epoch and clock.now_s() - relay.began_at_s <= recent_s
            for relay in self._relays.values()
        ]
        return sum(agree) >= _RELAYS_HEARD

    def recent_rules(self, model: bytes) -> Rules | None:
        """The last that named this model, while committees keep an epoch of it, and so run it."""
        # We may have slept through some epochs.
        since_s = self.roster.listing.starts_at_s - MAX_EPOCHS * self.config.rules.epoch_s
        kept = (rules for at_s, rules in reversed(self._epochs) if at_s > since_s)
        return next((rules for rules in kept if rules.model_digest == model), None)

    async def refresh(self, *, with_model: bool = True) -> Roster:
        """The newest roster that is to be had. Those who call at once share their downloads."""
        await self._hear_relays(with_model)
        for url in self._spare_urls if self._roster is None else ():
            if await self._fetch_from(url) is not None:
                break
        return self.roster

    async def model_file(self, digest: bytes) -> bytes | Path:
        """It waits a while for a download, but starts none: that would date a question.

        For an imported model it gives the folder in which that is installed.
        """
        if (rules := self.recent_rules(digest)) and rules.imported:
            await asyncio.to_thread(_open_installed, rules, self.folder)
            return self.folder
        try:
            async with asyncio.timeout(_MODEL_PATIENCE_S), self._fetching_model:
                if digest == self._model_digest:
                    return self._model_file
        except TimeoutError:
            raise Unavailable(f"this device is still downloading {_THE_MODEL}") from None
        raise Unavailable(f"no relay has yet given us {_THE_MODEL}")

    async def require_fresh(self) -> None:
        """A device that has slept may wake with a roster that has expired."""
        # Questions that are under way go on, in the protocol that they began in.
        # That the federation has yet to upgrade is disproved by any roster that we have.
        if self._outdated and not isinstance(self._outdated, NotUpgraded):
            raise self._outdated
        if self.config.relays and self._expired.keys() >= set(self.config.relays):
            raise self._expired[self.config.relays[0]].with_traceback(None)
        if time.time() >= min(self.roster.listing.expires_at_s, self.config.expires_at_s):
            (await self.refresh(with_model=False)).check_fresh(time.time())

    async def keep_fresh(self) -> None:
        """By the clock alone: a download at the time of a question would give that time away.

        No round waits for the one before, or a slow relay could keep us from hearing the others.
        """
        async with asyncio.TaskGroup() as rounds:
            while True:
                await asyncio.sleep(self._period_s)
                rounds.create_task(self._hear_relays())

    @property
    def _period_s(self) -> float:
        period_s = len(self.roster.listing.machines) / _MACHINES_PER_S
        return min(max(period_s, _LEAST_PERIOD_S), _MOST_PERIOD_S)

    async def fetch_model(self) -> None:
        """Every client does so, whether or not it will ask."""
        digest = self.config.rules.model_digest
        if self.config.rules.imported:  # To load its tokenizer at a question would delay a poll.
            with contextlib.suppress(BlindpairError):  # That question will say why.
                await asyncio.to_thread(_open_installed, self.config.rules, self.folder)
        is_lacking = self.config.rules.is_fetched and digest != self._model_digest
        if is_lacking and not self._fetching_model.locked():
            async with self._fetching_model:
                if file := await self._find_model(digest):
                    self._model_digest, self._model_file = digest, file

    async def _find_model(self, digest: bytes) -> bytes | None:
        files = Files(Path(self._config_file).parent) if self._config_file else None
        file = catalogue.shipped_file(digest) or (files.get(digest) if files else None)
        if not file and (file := await self._download_model(digest)) and files:
            with contextlib.suppress(OSError):  # A full disk costs only our copy.
                files.add(file)
        return file

    async def _download_model(self, digest: bytes) -> bytes | None:
        urls = self.config.relays
        for url in random.sample(urls, min(len(urls), _RELAYS_TRIED_MAX)):
            with contextlib.suppress(BlindpairError):
                file = await self._caller.get(
                    url + MODEL_PREFIX + digest.hex(),
                    timeout_s=_MODEL_TIMEOUT_S,
                    max_bytes=MOST_REPLAYED_BYTES,
                    gzip=True,
                )
                if hashlib.sha256(file).digest() == digest:
                    return file
        return None

    async def _hear_relays(self, with_model: bool = True) -> None:
        """Those of two groups. A reply may bring an amendment, which names other relays."""
        wanted, tried = _RELAYS_HEARD, set[str]()
        while wanted and len(tried) < _RELAYS_TRIED_MAX:
            untried = [g for g in self.config.groups if g.relay_url and g.name not in tried]
            if not untried:
                return
            groups = random.sample(untried, min(wanted, len(untried)))
            tried |= {group.name for group in groups}
            wanted -= sum(await asyncio.gather(*(self._hear(it, with_model) for it in groups)))

    async def _hear(self, group: Group, with_model: bool) -> bool:
        relay = self._relays[group.name]
        async with relay.lock:
            if clock.now_s() - relay.ended_at_s >= _LEAST_GAP_S:
                began_at_s = clock.now_s()
                relay.epoch = await self._fetch_from(group.relay_url)
                relay.began_at_s, relay.ended_at_s = began_at_s, clock.now_s()
        if (is_heard := relay.epoch is not None) and with_model:
            await self.fetch_model()
        return is_heard

    async def _fetch_from(self, url: str) -> int | None:
        """The epoch that the relay serves, unless it fails or is behind."""
        try:
            later = await self._amend_from(url)
            if (later or not self._roster) and await self._share_download():
                later = await self._amend_from(url)
            if later or not self._roster:
                await self._download_from(url, later)
        except BlindpairError as error:
            self._expired.pop(url, None)
            if isinstance(error, CertificateExpired):
                self._expired[url] = error
            elif isinstance(error, NotUpgraded):
                self._outdated = self._outdated or error
            elif isinstance(error, Outdated):
                self._outdated = error
            return None
        self._expired.pop(url, None)
        await self._save_config()
        return self.roster.epoch

    async def _save_config(self) -> None:
        """After every reply until the disk takes it, since our folder's other users go by it."""
        if self._config_file and self._saved.version < self.config.version:
            async with self._saving:
                with contextlib.suppress(OSError):
                    await asyncio.to_thread(_save, Path(self._config_file), config := self.config)
                    self._saved = config

    async def _amend_from(self, url: str) -> Certificate | None:
        """If the mirror's listing is ours, its certificate is all that we lack. Or else this gives
        that of a later listing."""
        if self._roster is None:
            return None
        certificate = decode_certificate(await self._get(url + CERTIFICATE_PATH))
        theirs, ours = certificate.version, self._roster.signed.certificate.version
        if theirs.epoch > ours.epoch:
            return certificate
        if (theirs.epoch, theirs.listing_digest) != (ours.epoch, ours.listing_digest):
            raise Unavailable("the mirror is behind, or has another listing")
        self._roster.check_fresh(time.time())
        self._roster.amend(certificate)
        return None

    async def _share_download(self) -> bool:
        """Whether one was under way from another relay, which may have brought the same listing."""
        if self._downloaded is None or self._downloaded.is_set():
            return False
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_HEAD_START_S):
                await self._downloaded.wait()
        return True

    async def _download_from(self, url: str, later: Certificate | None) -> None:
        self._downloaded = has_ended = asyncio.Event()
        try:
            data = await self._patched_from(url, later) or await self._get(url + MIRROR_PATH)
            self._adopt(open_roster(self.config, data, time.time()))
        finally:
            has_ended.set()

    async def _patched_from(self, url: str, later: Certificate | None) -> bytes | None:
        """A relay's patch fits only the listing before its own. We do not say which we hold."""
        if later and (old := self._roster):
            with contextlib.suppress(Rejected, PeerFault):
                return encode(patched(old.signed, await self._get(url + PATCH_PATH), later))
        return None

    async def _get(self, url: str) -> bytes:
        return await self._caller.get(
            url, timeout_s=_FETCH_TIMEOUT_S, max_bytes=MAX_ROSTER_BYTES, gzip=True
        )

    def _adopt(self, roster: Roster) -> None:
        if self._roster is None or roster.epoch > self._roster.epoch:
            self._epochs.append((roster.listing.starts_at_s, roster.config.rules))
            self._roster, self.config = roster, roster.config
        elif roster.epoch == self._roster.epoch:
            self._roster.amend(roster.signed.certificate)
        else:
            raise Unavailable("the mirror is behind")


def _open_installed(rules: Rules, folder: Path) -> None:
    """Raises `NotInstalled`, or `BadInput` without the tokenizer library. It is slow once."""
    catalogue.installed(rules.model_digest, Files(folder).path(rules.model_digest))
    model_card(rules, folder).alphabet.count("")


def _save(path: Path, config: Config) -> None:
    """Another process may have saved a later one meanwhile."""
    with contextlib.suppress(OSError, BlindpairError):
        if decode_config(path.read_bytes()).version > config.version:
            return
    write_atomically(path, encode(config))


@contextlib.asynccontextmanager
async def follow(config: Config, caller: Caller, config_file: str = "") -> AsyncIterator[Mirror]:
    """A mirror that has a roster, and keeps it fresh for as long as the block runs.

    The model comes meanwhile, since a slow line or one stalling relay can make that take minutes.
    """
    mirror = Mirror(config, caller, config_file)
    await mirror.refresh(with_model=False)
    async with background(mirror.fetch_model(), mirror.keep_fresh()):
        await asyncio.sleep(0)  # The fetch begins, so that a first question waits for it.
        yield mirror
