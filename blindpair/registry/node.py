"""A registry's process."""

import asyncio
import contextlib
import copy
import hashlib
import time
from functools import partial
from pathlib import Path

import msgspec
from prometheus_client import Gauge

from blindpair.base.codec import encode
from blindpair.base.errors import ModelFault, PeerFault, Unavailable
from blindpair.ledger.informing import keep_informed
from blindpair.ledger.store import Store, StoreSettings
from blindpair.net.bursts import collect_seldom, work_in_bursts
from blindpair.net.files import Files
from blindpair.net.folder import Folder, add_page, write_atomically, write_if_room
from blindpair.net.keeper import Keeper
from blindpair.net.links import Links
from blindpair.net.logs import Event, Key, log
from blindpair.net.member import Declined, State, background, read_config, status_of, write_status
from blindpair.net.metrics import serve_metrics
from blindpair.protocol.amendments import Chain
from blindpair.protocol.config import LISTED_ROLES, Config, Role, require_engine
from blindpair.protocol.directory import Directory
from blindpair.protocol.notices import evict_mirror
from blindpair.protocol.progress import Proofs
from blindpair.protocol.roster import Removal, Roster, SignedRoster
from blindpair.registry.amendments import spread
from blindpair.registry.archive import Archive
from blindpair.registry.attendance import Attendance
from blindpair.registry.findings import keep_findings, load_findings
from blindpair.registry.handover import Handover
from blindpair.registry.news import News
from blindpair.registry.ordering import keep_in_order
from blindpair.registry.outlook import Outlook
from blindpair.registry.peers import Peers
from blindpair.registry.seat import Seat, has_opened
from blindpair.registry.server import Server
from blindpair.registry.upholding import Upholder
from blindpair.registry.watcher import Watcher

TICK_S = 0.25
# For machines to fetch a new model and record its scripts. A roster then follows within 5 minutes.
PREPARATION_S = 285.0
_SAVE_AGAIN_S = 1.0
_HELD_DOOR_S = 0.5  # between two few callers, so that a flood cannot shut the door for good
_WAIT_FILE = "waiting.json"  # for which version, and since when

SERVING = Gauge("blindpair_roster_serving", "Machines on the roster and not removed", ["role"])
EPOCH = Gauge("blindpair_roster_epoch", "The newest roster's epoch")
EVICTIONS = Gauge("blindpair_evictions", "Verdicts in force")
RESTING = Gauge("blindpair_resting", "Volunteers that rest after a quarrel")


class Settings(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    dir: str
    config: str
    listen: str  # host:port to bind; the configuration has the address that others dial
    publication: str  # a file, read anew for each epoch; it counts when a majority agree on it
    store: StoreSettings
    # It gives Prometheus this node's metrics; there is no gain to measure. It is off because it
    # needs a port. A group's setup turns it on. Do so by hand for a node that is set up otherwise.
    # No journal entry treats it; see deploy/README.md.
    metrics_listen: str = ""
    # It makes it harder for a lying mirror to spot its watcher, though the TLS handshake still
    # shows; the gain was not measured. It is off because it needs a proxy elsewhere. Set it if you
    # have one. See journal/decisions/the-launcher.md.
    watch_proxy: str = ""  # an HTTP proxy, so that mirrors do not see this registry's address


class NewEpoch(Event):
    epoch: int
    machines: int
    pairs: int
    dealers: int


class Removed(Event):
    epoch: int
    machine: Key
    removal: Removal


class Unlisted(Event):
    """It was in service until this epoch, which leaves it out."""

    epoch: int
    machine: Key


class Separated(Event):
    epoch: int
    machine: Key
    partner: Key


class Rested(Event):
    """A removal need not follow, since a verdict or a new epoch can come first."""

    machine: Key
    parties: tuple[Key, ...]  # of its quarrel, with any accuser first


class Freed(Event):
    """Its rest is over, by a verdict on another, by a denial, or by time."""

    machine: Key


class MirrorEvicted(Event):
    operator: str
    pardon: str  # what an amendment must name, to let that operator run a mirror again


async def run(settings: Settings) -> None:
    async with Store(settings.store) as store:
        await Node(settings, store).run()


class Node:
    def __init__(self, settings: Settings, store: Store) -> None:
        self._settings, self._store, self._folder = settings, store, Folder(settings.dir)
        self._key, self._links = self._folder.signer().public, Links(self._folder.signer())
        self._directory, self._news = Directory(read_config(settings.config)), News()
        self._attendance = Attendance(self._directory, time.monotonic())
        load_findings(self._folder.path, self._attendance)
        self._outlook = Outlook(self._attendance)
        self._archive = Archive(self._folder, store, self._directory, self._news)
        self._keeper = Keeper(self._folder.path, self._directory.latest)
        for roster in self._archive.saved_rosters():
            self._keeper.progress.add(Proofs(rosters=(roster.signed,)))
        self._handover = Handover(self._folder, store, self._directory, Path(settings.publication))
        self._upholder = Upholder(self._folder, store, self._directory, self._news.announce)
        self._watcher = Watcher(self._folder.path, self._directory, settings.watch_proxy)
        adopt, note_roster = self._archive.adopt, self._archive.note_roster
        self._peers = Peers(
            self._links, self._directory, self._news, adopt, note_roster, self._keeper
        )
        self._resting: dict[bytes, tuple[bytes, ...]] = {}  # as last logged, with their quarrels
        self._log_changes, self._turned_away = -1, 0
        self._saving, self._saved_version = asyncio.Lock(), self._directory.latest.version

    async def run(self) -> None:
        server = Server(
            self._folder, self._links, self._attendance, self._news, self._archive, self._keeper
        )
        self._share_progress()
        amendments = spread(
            self._folder.path, self._store, self._directory, self._handover, self._news
        )
        saved = max(self._archive.saved_rosters(), key=lambda roster: roster.epoch, default=None)
        informing = keep_informed(self._store, self._directory, saved)
        self._write_status()
        collect_seldom()
        async with (
            serve_metrics(self._settings.metrics_listen),
            self._links.serve(self._settings.listen, server.handle),
            background(self._keep_time(), self._watcher.run(), amendments, informing),
            background(self._archive.keep_notices(), self._archive.keep_log()),
            background(self._keep_config_saved(), server.run()),
            background(keep_findings(self._folder.path, self._attendance)),
            background(self._archive.keep_rosters(), self._keep_in_order()),
            background(self._keeper.follow(self._directory), self._archive.keep_on_disk()),
            background(self._upholder.run(), self._peers.run(), work_in_bursts()),
        ):
            await self._archive.is_read.wait()  # Our first vote must leave out whoever was evicted.
            await self._keep_seat()

    async def _keep_time(self) -> None:
        while True:
            await asyncio.sleep(TICK_S)
            self._tick()
            await self._sign_evictions()

    async def _keep_in_order(self) -> None:
        await self._peers.catch_up()  # They know the places that the ledger no longer shows.
        await keep_in_order(self._store, self._directory, self._key, self._news)

    async def _sign_evictions(self) -> None:
        for operator, mirror in self._watcher.evictions().items():
            if (operator, mirror, self._key) not in self._directory.mirror_evictions:
                with contextlib.suppress(PeerFault):  # An amendment may have unseated us.
                    await self._archive.adopt(evict_mirror(self._links.signer, operator, mirror))
                    log(MirrorEvicted(operator, mirror.hex()))

    def _share_progress(self) -> None:
        """Both ways: the office or a service may have handed back an amendment that we had lost."""
        directory, progress = self._directory, self._keeper.progress
        progress.follow(directory)
        if (chain := progress.proofs.chain) and chain is not (before := directory.chain):
            with contextlib.suppress(PeerFault):
                directory.add_chain(chain)
            if directory.chain is not before:
                self._news.announce()

    def _tick(self) -> None:
        self._share_progress()
        self._directory.forget(time.time())
        self._outlook.lying_mirrors = self._watcher.liars
        if self._turned_away != self._links.turned_away:
            self._turned_away = self._links.turned_away
            self._attendance.note_crowd()
        self._links.door_pause_s = _HELD_DOOR_S * self._attendance.holds_door
        self._outlook.tick(time.monotonic())
        if self._log_changes != self._directory.log.changes:
            self._archive.charge_for_convicts()
            self._log_changes = self._directory.log.changes
            self._note_rests()

    def _note_rests(self) -> None:
        rests, convicts = self._directory.standing.resting.items(), self._directory.verdicts
        resting = {key: rest.entry.notice.parties for key, rest in rests if key not in convicts}
        before, self._resting = self._resting, resting
        changed = [key for key in before | resting if before.get(key) != resting.get(key)]
        for key in changed:
            if key not in convicts:
                log(Rested(key, resting[key]) if key in resting else Freed(key))
        RESTING.set(len(resting))
        self._news.hurry(changed)
        self._news.announce()

    async def _keep_seat(self) -> None:
        page_hash = None
        while page_hash is None:
            known_version = self._directory.latest.version
            config, chain = await self._first_seat()
            self._news.awaits_ledger = False
            page_hash = await self._prepare(config, known_version)
        await self._peers.catch_up()
        await self._sit(config, chain, page_hash)

    async def _sit(self, config: Config, chain: Chain, page_hash: bytes) -> None:
        """Sit under one configuration, until all machines are ready for the next. We wait only
        so long for that, or one machine could hold an amendment up."""
        while True:
            first_keys = Path(self._settings.publication)
            seat = Seat(
                config, self._folder, self._store, self._outlook, first_keys, self._keeper.progress
            )
            self._attendance.adopt(config)
            self._tick()
            async with background(seat.run(page_hash, partial(self._publish, chain))):
                next_hash = None
                while next_hash is None:
                    config, chain = await self._latest(config.version)
                    next_hash = await self._prepare(config, config.version)
                page_hash, due_s = next_hash, time.monotonic() + await self._patience_s(config)
                while time.monotonic() < due_s and not await self._may_move_to(config, seat):
                    if (latest := self._directory.latest).version > config.version:
                        await self._patience_s(latest)  # Its own wait runs meanwhile.
                    await asyncio.sleep(TICK_S)
                await self._hand_over()

    async def _hand_over(self) -> None:
        """Without the last roster, our first call would begin again from the founding keys."""
        while True:
            with contextlib.suppress(Unavailable):
                return await self._handover.take()
            await asyncio.sleep(TICK_S)

    async def _patience_s(self, config: Config) -> float:
        """What is left of our wait for that amendment. A restart does not begin it afresh."""
        path = self._folder.path / _WAIT_FILE
        with contextlib.suppress(OSError, msgspec.DecodeError):
            version, since_s = msgspec.json.decode(path.read_bytes(), type=tuple[int, float])
            if version == config.version and since_s <= time.time():
                return since_s + PREPARATION_S - time.time()
        begun = msgspec.json.encode((config.version, time.time()))
        await asyncio.to_thread(write_if_room, path, begun)
        return PREPARATION_S

    async def _first_seat(self) -> tuple[Config, Chain]:
        """The configuration in force. Our file has the latest, for which nobody may be ready."""
        while True:
            with contextlib.suppress(Unavailable):
                await self._handover.take()
                latest, chain = await self._latest(after_version=0)
                await self._upholder.catch_up()
                self._share_progress()
                last = self._keeper.progress.newest
                if not last or last.config.awaits_upgrade or await has_opened(self._store, latest):
                    return latest, chain
                is_ours = any(each.key == self._key for each in last.config.registries)
                return (last.config, last.signed.chain or chain) if is_ours else (latest, chain)
            await asyncio.sleep(TICK_S)

    async def _may_move_to(self, config: Config, seat: Seat) -> bool:
        if not seat.has_read:  # Its table may have a later roster than any handover.
            return False
        if self._keeper.progress.extent.in_force >= config.version:
            return True
        with contextlib.suppress(Unavailable):
            return self._attendance.is_ready_for(config) or await has_opened(self._store, config)
        return False

    async def _latest(self, after_version: int) -> tuple[Config, Chain]:
        """Waits for a later configuration, and saves it so that no restart can forget it."""
        directory = self._directory
        while not directory.chain or directory.latest.version <= after_version:
            await self._news.changed.wait()
        config, chain = directory.latest, directory.chain
        await self._save_config()
        return config, chain

    async def _keep_config_saved(self) -> None:
        """If the disk refuses, we try again until it has the latest."""
        while True:
            await asyncio.sleep(_SAVE_AGAIN_S)
            await self._save_config()

    async def _save_config(self) -> None:
        async with self._saving:
            if (latest := self._directory.latest).version > self._saved_version:
                with contextlib.suppress(OSError):
                    path = Path(self._settings.config)
                    await asyncio.to_thread(write_atomically, path, encode(latest))
                    self._saved_version = latest.version

    async def _prepare(self, config: Config, known_version: int) -> bytes | None:
        """Its page's hash, or else None once there is an amendment after `known_version`. We never
        sit under a configuration whose files cannot be had, or whose model we cannot use."""
        fetching = asyncio.create_task(self._fetch_files(config))
        overtaken = asyncio.create_task(self._latest(known_version))
        try:
            await asyncio.wait((fetching, overtaken), return_when=asyncio.FIRST_COMPLETED)
            try:
                return fetching.result() if fetching.done() else None
            except ModelFault as fault:
                log(Declined(config.version, str(fault)))
                await overtaken
                return None
        finally:
            fetching.cancel()
            overtaken.cancel()

    async def _fetch_files(self, config: Config) -> bytes:
        """Gives its page's hash."""
        files = Files(self._folder.path)
        if config.rules.imported:
            require_engine(config.rules)
        else:
            await files.model(config, self._links)
        if not config.page:
            return b""
        page = await files.page(config, self._links)
        while True:  # The watcher would call a page that our disk lacks a mirror's lie.
            with contextlib.suppress(OSError):
                add_page(self._folder.path, page)
                return hashlib.sha256(page).digest()
            await asyncio.sleep(TICK_S)

    async def _publish(self, chain: Chain, bare: SignedRoster) -> None:
        signed = SignedRoster(bare.listing, bare.certificate, chain)
        with contextlib.suppress(PeerFault):
            await self._handover.enrol(signed)
        is_first = not self._news.gives_rosters
        self._news.gives_rosters = True
        version = signed.certificate.version
        known = self._directory.rosters.get(version.epoch)
        if known and known.version >= version.number and not is_first:
            return
        before = copy.copy(known)
        with contextlib.suppress(PeerFault):  # only a majority of liars can have signed such
            self._directory.add_roster(signed)
            self._archive.note_roster()
            self._news.announce(is_new_epoch=is_first or not known)
            self._log_change(before)
            self._write_status()

    def _log_change(self, before: Roster | None) -> None:
        roster = self._directory.newest
        if before is None:
            counts = map(len, (roster.listing.machines, roster.pairs, roster.dealers))
            log(NewEpoch(roster.epoch, *counts))
            for last in list(self._directory.rosters.values())[-2:-1]:
                for machine in last.serving(Role.VOLUNTEER):
                    if not roster.machine(machine.key):
                        log(Unlisted(roster.epoch, machine.key))
        for key, removal in roster.removals.items() - (before.removals if before else {}).items():
            log(Removed(roster.epoch, key, removal))
        for couple in roster.separated - (before.separated if before else set()):
            log(Separated(roster.epoch, *sorted(couple)))
        EPOCH.set(roster.epoch)
        EVICTIONS.set(len(self._directory.verdicts))
        for role in LISTED_ROLES:
            SERVING.labels(role.value).set(len(roster.serving(role)))

    def _write_status(self) -> None:
        write_status(self._folder, status_of(self._directory, self._key, State.SERVING))
