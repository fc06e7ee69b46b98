"""A registry: the shell around its attendance, its seat in the council, and its archive."""

import asyncio
import contextlib
import copy
import hashlib
import os
import time
from pathlib import Path
from typing import NamedTuple

import msgspec
from prometheus_client import Gauge

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import BadInput, PeerFault, Unavailable
from blindpair.ledger.store import Store, StoreSettings
from blindpair.net.files import Files
from blindpair.net.folder import Folder, add_page, read_file, write_atomically, write_if_room
from blindpair.net.links import Links
from blindpair.net.logs import Event, Key, log
from blindpair.net.member import State, background, read_config, status_of, write_status
from blindpair.net.metrics import serve_metrics
from blindpair.protocol.amendments import Chain
from blindpair.protocol.config import Config, Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.roster import Publication, Removal, Roster
from blindpair.registry.agenda import agreed_publication
from blindpair.registry.amendments import spread
from blindpair.registry.archive import Archive
from blindpair.registry.attendance import Attendance
from blindpair.registry.board import Board, Table
from blindpair.registry.council import Council, Memory, decode_memory
from blindpair.registry.desk import Desk, News
from blindpair.registry.rolls import open_roll, roll_digest
from blindpair.registry.rotation import Tally
from blindpair.registry.shelf import Shelf
from blindpair.registry.watcher import Watcher

TICK_S = 0.25
# We look at the ledger often while something is being decided, and seldom otherwise.
BUSY_ROUND_S = 0.05
IDLE_ROUND_S = 0.5
BUSY_FOR_S = 0.5

SERVING = Gauge("blindpair_roster_serving", "Machines on the roster and not removed", ["role"])
EPOCH = Gauge("blindpair_roster_epoch", "The newest roster's epoch")
EVICTIONS = Gauge("blindpair_evictions", "Verdicts in force")

_decode_publication: Decoder[Publication] = Decoder(Publication, BadInput)


class Settings(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    dir: str
    config: str
    listen: str  # host:port to bind; the configuration has the address that others dial
    publication: str  # a file, read anew for each epoch; it counts when a majority agree on it
    store: StoreSettings
    metrics_listen: str = ""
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


class Suspended(Event):
    """A removal need not follow, since a new epoch can leave the machine out first."""

    machine: Key


class PublicationUnreadable(Event):
    pass


class _Prepared(NamedTuple):
    config: Config
    chain: Chain
    page_hash: bytes
    due_s: float


async def run(settings: Settings) -> None:
    async with Store(settings.store) as store:
        await Node(settings, store).run()


class Node:
    def __init__(self, settings: Settings, store: Store) -> None:
        self._settings, self._folder = settings, Folder(settings.dir)
        self._store, self._signer = store, self._folder.signer()
        self._links, self._files = Links(self._signer), Files(self._folder.path)
        self._config = read_config(settings.config)
        self._publication = _decode_publication(read_file(settings.publication))
        self._council = _take_seat(self._config, self._folder)
        self._saved = self._council.memory
        self._board = Board(store, self._config, self._council.position)
        self._present: _Prepared | None = None
        self._next: _Prepared | None = None
        self._directory, self._news, self._new_epochs = Directory(self._config), News(), News()
        self._weighed_s = 0.0
        self._attendance = Attendance(self._directory, time.monotonic())
        self._archive = Archive(self._folder, store, self._directory, self._news.announce)
        self._tally = Tally(store, self._directory)
        self._shelf = Shelf(self._folder, self._directory)
        self._watcher = Watcher(self._folder.path, self._directory, settings.watch_proxy)

    async def run(self) -> None:
        links, directory = self._links, self._directory
        news = self._news, self._new_epochs
        desk = Desk(
            self._signer, self._files, links, directory, self._attendance, *news, self._archive.take
        )
        self._write_status()
        async with (
            serve_metrics(self._settings.metrics_listen),
            links.serve(self._settings.listen, desk.handle),
            background(self._keep_time(), self._archive.run(), self._watcher.run()),
            background(self._tally.run()),
            background(spread(self._folder.path, self._store, directory, self._news.announce)),
            background(self._keep_prepared()),
        ):
            await self._sit()

    async def _keep_prepared(self) -> None:
        """Get the latest configuration's files, to pass them on and to endorse its page."""
        while True:
            config, chain = self._directory.latest, self._directory.chain
            if chain and (not self._next or self._next.config != config):
                await asyncio.to_thread(write_if_room, Path(self._settings.config), encode(config))
                await self._files.model(config, self._links)
                page_hash = b""
                if config.page:
                    add_page(self._folder.path, page := await self._files.page(config, self._links))
                    page_hash = hashlib.sha256(page).digest()
                patience_s = self._config.rules.epoch_s
                self._next = _Prepared(config, chain, page_hash, time.monotonic() + patience_s)
            await asyncio.sleep(TICK_S)

    def _change_over(self) -> None:
        """Once every machine is ready for the amendment, or has had an epoch's time for that."""
        if (prepared := self._next) and prepared is not self._present:
            is_due = self._present is None or time.monotonic() > prepared.due_s
            if is_due or self._attendance.is_ready_for(prepared.config):
                self._present, self._config = prepared, prepared.config
                self._council = _take_seat(self._config, self._folder)
                self._board = Board(self._store, self._config, self._council.position)
                self._attendance.adopt(self._config)

    async def _keep_time(self) -> None:
        while True:
            await asyncio.sleep(TICK_S)
            self._directory.forget(time.time())
            self._attendance.lying_mirrors = self._watcher.liars
            suspended = self._attendance.suspended
            self._attendance.tick(time.monotonic())
            for key in self._attendance.suspended - suspended:
                log(Suspended(key))

    async def _sit(self) -> None:
        """Without the ledger nothing new is signed, and the desk serves what we have."""
        last, changed_s = None, 0.0
        await self._read_archive()
        while True:
            self._change_over()
            with contextlib.suppress(Unavailable):
                table = await self._board.read()
                if not self._present or await self._round(table) or table != last:
                    last, changed_s = table, time.monotonic()
            is_busy = time.monotonic() - changed_s < BUSY_FOR_S
            await asyncio.sleep(BUSY_ROUND_S if is_busy else IDLE_ROUND_S)

    async def _read_archive(self) -> None:
        """Before our first roll, which must leave out whoever was evicted."""
        while True:
            with contextlib.suppress(Unavailable):
                return await self._archive.reread()
            await asyncio.sleep(BUSY_ROUND_S)

    async def _round(self, table: Table) -> bool:
        """Whether we wrote anything."""
        council = self._council
        council.read(table.agenda, table.statements, time.time())
        await self._load_rolls()
        self._publish()
        await self._shelf.keep()
        council.speak(self._attendance.changes)
        if self._may_call() and council.should_call(self._wants_new_epoch()):
            await self._call()
        await self._save_memory()
        if council.statement != table.statements[council.position]:
            await self._board.say(table, council.statement)
        elif (motion := council.motion()) and motion != table.agenda:
            await self._board.move(table, motion)
        else:
            return False
        return True

    async def _load_rolls(self) -> None:
        for call in self._council.wanted_rolls():
            digest = call.claim.roll_digest
            encoded = await self._board.get_roll(call.registry, digest)
            try:
                roll = self._council.rolls[digest] = open_roll(self._config, encoded, digest)
                self._attendance.recall_judges(roll)
            except PeerFault:
                self._council.rolls[digest] = None

    def _may_call(self) -> bool:
        """Just after a restart, our roll would leave out machines that are on their way back."""
        if not self._directory.rosters:
            return self._attendance.has_heard_all or self._council.next_epoch == 1
        return self._attendance.has_heard_all or self._attendance.knows(self._directory.newest)

    def _wants_new_epoch(self) -> bool:
        """The answer takes a pass over every machine, so we work it out only now and then."""
        if time.monotonic() - self._weighed_s < IDLE_ROUND_S:
            return False
        self._weighed_s = time.monotonic()
        roster = self._directory.newest if self._directory.rosters else None
        if roster and self._tally.following(present := roster.listing.publication) != present:
            return True
        return self._attendance.wants_new_epoch(roster, time.time())

    async def _call(self) -> None:
        try:
            self._publication = _decode_publication(read_file(self._settings.publication))
        except BadInput:
            log(PublicationUnreadable())
        roll = self._attendance.roll()
        digest = roll_digest(encoded := encode(roll))
        await self._board.put_roll(digest, encoded, keep=self._council.own_rolls())
        assert self._present
        publication = self._next_publication()
        if self._present.page_hash:
            publication = msgspec.structs.replace(publication, page_hash=self._present.page_hash)
        self._council.call(digest, publication, os.urandom(32))

    def _next_publication(self) -> Publication:
        """Token keys follow from the last epoch's. Our file says where they begin: at founding,
        and again, from a higher floor, after the ledger has been restored."""
        agenda, ours = self._council.agenda, self._publication
        last = agenda and agreed_publication(self._config, agenda.opening.calls)
        if not last and self._directory.rosters:  # This is a configuration's first epoch.
            last = self._directory.newest.listing.publication
        if not last or last.token_key_floor < ours.token_key_floor:
            return ours
        following = self._tally.following(last)
        return msgspec.structs.replace(following, page_hash=ours.page_hash)

    async def _save_memory(self) -> None:
        if (memory := self._council.memory) != self._saved:
            await asyncio.to_thread(write_atomically, self._folder.path / "memory", encode(memory))
            self._saved = memory

    def _publish(self) -> None:
        if not (signed := self._council.certified()):
            return
        version = signed.certificate.version
        known = self._directory.rosters.get(version.epoch)
        if known and known.version >= version.number:
            return
        before = copy.copy(known)
        with contextlib.suppress(PeerFault):  # only a majority of liars can have signed such
            assert self._present
            self._directory.add_roster(msgspec.structs.replace(signed, chain=self._present.chain))
            self._news.announce()
            if not known:
                self._new_epochs.announce()
            self._log_change(before)
            self._save_token_keys()
            self._write_status()

    def _save_token_keys(self) -> None:
        """A new configuration starts with no agenda, so after a restart only this recalls them."""
        ours, newest = self._publication, self._directory.newest.listing.publication
        if newest.token_keys != ours.token_keys and newest.token_key_floor >= ours.token_key_floor:
            write_if_room(Path(self._settings.publication), encode(newest))
            self._publication = newest

    def _log_change(self, before: Roster | None) -> None:
        roster = self._directory.newest
        if before is None:
            counts = map(len, (roster.listing.machines, roster.pairs, roster.dealers))
            log(NewEpoch(roster.epoch, *counts))
            if last := next(iter(list(self._directory.rosters.values())[-2:-1]), None):
                for machine in last.serving(Role.VOLUNTEER):
                    if not roster.machine(machine.key):
                        log(Unlisted(roster.epoch, machine.key))
        for key, removal in roster.removals.items() - (before.removals if before else {}).items():
            log(Removed(roster.epoch, key, removal))
        for couple in roster.separated - (before.separated if before else set()):
            log(Separated(roster.epoch, *sorted(couple)))
        EPOCH.set(roster.epoch)
        EVICTIONS.set(len(self._directory.verdicts))
        for role in Role:
            SERVING.labels(role.value).set(len(roster.serving(role)))

    def _write_status(self) -> None:
        write_status(self._folder, status_of(self._directory, self._signer.public, State.SERVING))


def _take_seat(config: Config, folder: Folder) -> Council:
    signer, path = folder.signer(), folder.path / "memory"
    if signer.public not in [registry.key for registry in config.registries]:
        raise BadInput(
            f"the key in {folder.path} is not a registry's; unless an amendment has replaced "
            "this registry, restore signing.key"
        )
    return Council(config, signer, decode_memory(path.read_bytes()) if path.exists() else Memory())
