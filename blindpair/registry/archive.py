"""What a registry takes from reporters, and must not forget: notices, the log, and recent rosters.

Lasting notices are kept on disk, and in the ledger too, where they outlive every registry's disk.
Any registry can write there, so what we read is checked as if a stranger had reported it. The log
is kept on disk, and by the other registries.

Rosters are kept on disk, since the ledger has only the newest, and none during a draw. Without
them, no question from such an epoch could go on after every registry had restarted.
"""

import asyncio
import contextlib
import time
from pathlib import Path
from typing import NamedTuple

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import PeerFault, Unavailable
from blindpair.ledger import layout
from blindpair.ledger.store import Store
from blindpair.net.folder import Folder, write_atomically, write_if_room
from blindpair.net.lasting import SavedNotices, decode_notice
from blindpair.net.logs import Event, Key, log
from blindpair.protocol.directory import Directory, is_in_reserve
from blindpair.protocol.log import Word
from blindpair.protocol.notices import (
    Complaint,
    ConflictNotice,
    Forfeit,
    Lasting,
    Letter,
    Logged,
    Notice,
    Revocation,
    Verdict,
    check_seats,
)
from blindpair.protocol.roster import Roster, decode_signed_roster
from blindpair.protocol.standing import Entry
from blindpair.protocol5.suspensions import suspended_until_s
from blindpair.registry.news import News
from blindpair.registry.pages import Pages

# A report goes to every registry, so reading the ledger is only for what we missed.
REREAD_S = 30.0
WRITE_S = 0.5
_ROSTER_WAIT_S = 1.0

PREFIX = layout.NOTICES
ROSTERS_FOLDER = "rosters"
_decode_log: Decoder[list[Word]] = Decoder(list[Word])


class Evicted(Event):
    machine: Key


class _Opened(NamedTuple):
    """The one attempt whose views a resting host has had opened."""

    quarrel: Entry
    convicts: set[bytes]  # among its parties, at that time
    manifest: bytes


class Archive:
    def __init__(self, folder: Folder, store: Store, directory: Directory, news: News) -> None:
        self._directory, self._news = directory, news
        self._pages = Pages(store, PREFIX, _is_lasting)
        self._log_file = folder.path / "quarrels"
        self._on_disk = SavedNotices(Folder(folder.path / "verdicts").path)
        self._rosters = Folder(folder.path / ROSTERS_FOLDER).path
        self._opened: dict[bytes, _Opened] = {}  # by host
        self._kept_epochs: list[int] | None = None  # until those on disk have been restored
        self._has_news = asyncio.Event()
        self._has_unsaved = False
        self.is_read = asyncio.Event()  # set once we have all the notices in the ledger
        self._on_disk.load_into(directory)
        with contextlib.suppress(PeerFault, FileNotFoundError):
            for word in _decode_log(self._log_file.read_bytes()):
                directory.log.keep(word)
        self._suspended_until_s: dict[bytes, float] = {}  # by release 0.4.0
        with contextlib.suppress(PeerFault, FileNotFoundError):
            stored = (folder.path / "suspensions").read_bytes()
            self._suspended_until_s = suspended_until_s(stored, directory.config.rules.suspension_s)

    def require_unsuspended(self, key: bytes) -> None:
        """Whom we held out before the upgrade stays out of our votes until that hour is over."""
        if time.time() < self._suspended_until_s.get(key, 0):
            raise PeerFault("the machine was suspended before the upgrade, for an hour at most")

    async def take(self, notice: Notice, reporter: bytes) -> None:
        """Put a notice in force at once, whatever the ledger does. `PeerFault` if it is unsound.

        `Unavailable` if it does not count as yet, so that the reporter will try again.
        """
        if isinstance(notice, Lasting):
            await self.adopt(notice)
            if isinstance(notice, Revocation):
                await self._require_saved(notice)
            return
        roster = await self._roster_of(notice.epoch)
        check_seats(roster, notice)
        if isinstance(notice, ConflictNotice):
            self._take_conflict(notice, reporter)
        elif isinstance(notice, Letter):
            self._take_letter(roster, notice, reporter)
        else:
            self._append(notice)

    async def adopt(self, notice: Lasting) -> None:
        if not self._directory.add_notice(notice, time.time()):
            return
        self._has_unsaved = True
        if isinstance(notice, Verdict):
            log(Evicted(notice.conviction.key))
            self.charge_for_convicts()
        self._news.announce()
        await self._on_disk.save(notice)

    async def keep_on_disk(self) -> None:
        await self._on_disk.follow(self._directory)

    async def _require_saved(self, notice: Revocation) -> None:
        """Its group is told that it lasts, and may run no machine that could tell it again."""
        if not (await self._on_disk.save(notice) or self._pages.holds(encode(notice))):
            raise Unavailable("neither this registry's disk nor the ledger has taken the notice")

    def charge_for_convicts(self) -> None:
        """Each costs its group a seat for the hour after the last listing that has it."""
        directory = self._directory
        for convict in [key for key in directory.verdicts if directory.machine(key)]:
            epoch = max(at for at, roster in directory.rosters.items() if roster.machine(convict))
            directory.add_notice(Forfeit(epoch, convict), time.time())

    def note_roster(self) -> None:
        """The disk is read once the newest is known, so that an old disk never passes for new."""
        self._has_news.set()
        if self._kept_epochs is not None:
            return
        self._kept_epochs = []
        for roster in self.saved_rosters():
            if roster.epoch < self._directory.newest.epoch:
                self._directory.add_roster(roster.signed)
        self._directory.forget(time.time())

    def saved_rosters(self) -> list[Roster]:
        rosters = []
        for path in self._rosters.glob("*.roster"):
            with contextlib.suppress(PeerFault, OSError):
                signed = decode_signed_roster(path.read_bytes())
                if signed.chain:
                    rosters.append(Roster(self._directory.latest, signed))
        return rosters

    async def _reread(self) -> None:
        for item in await self._pages.read():
            with contextlib.suppress(PeerFault):
                await self.adopt(decode_notice(item))
            await asyncio.sleep(0)  # A liar's many notices must keep no heartbeat waiting.
        self._has_unsaved = True
        self.is_read.set()

    async def _save(self) -> None:
        self._has_unsaved = False
        try:
            await self._pages.add([encode(notice) for notice in self._directory.lasting])
        except Unavailable:
            self._has_unsaved = True

    async def keep_notices(self) -> None:
        """A verdict's judges may be those of the roster in force, so the first brings a reading."""
        reread_at_s, had_roster = 0.0, False
        while True:
            with contextlib.suppress(Unavailable):
                has_roster = bool(self._directory.rosters)
                if time.monotonic() > reread_at_s or has_roster != had_roster:
                    await self._reread()
                    reread_at_s, had_roster = time.monotonic() + REREAD_S, has_roster
                if self._has_unsaved:
                    await self._save()
            await asyncio.sleep(WRITE_S)

    async def keep_log(self) -> None:
        ours, kept = self._directory.log, list[Word]()
        while True:
            if kept != (words := list(ours.words.values())):
                with contextlib.suppress(OSError):  # Then we try again.
                    await asyncio.to_thread(write_atomically, self._log_file, encode(words))
                    kept = words
            await asyncio.sleep(WRITE_S)

    async def keep_rosters(self) -> None:
        """Each is written as its epoch begins, and again with its removals when that has ended."""
        while True:
            await self._has_news.wait()
            self._has_news.clear()
            rosters = self._directory.rosters
            if self._kept_epochs != list(rosters):
                self._kept_epochs = list(rosters)
                files = {f"{epoch}.roster": encode(each.signed) for epoch, each in rosters.items()}
                await asyncio.to_thread(_mirror_into, self._rosters, files)

    async def _roster_of(self, epoch: int) -> Roster:
        """Its reporter may have had the roster a moment before us, from another registry."""
        due_s, directory = time.monotonic() + _ROSTER_WAIT_S, self._directory
        while epoch not in directory.rosters:
            if time.monotonic() > due_s or epoch < max(directory.rosters, default=0):
                raise Unavailable("that epoch's roster is not known here")
            await asyncio.sleep(_ROSTER_WAIT_S / 20)
        return directory.rosters[epoch]

    def _append(self, notice: Logged) -> None:
        directory = self._directory
        if directory.add_notice(notice, time.time()):
            self._news.announce()
        is_stall = isinstance(notice, Complaint) and notice.accusation.is_stall
        is_judged = any(key in directory.verdicts for key in notice.parties[:2])
        if not (is_stall or is_judged or directory.has_logged(notice)):
            raise Unavailable("the notice is void, as things stand")

    def _take_conflict(self, notice: ConflictNotice, reporter: bytes) -> None:
        """Passing one on opens an honest host's view too, which a cheater could read with the help
        of that view's judge. So only a resting host's first is passed on, and a quarrel opens two
        attempts at most. A host reports to all in one order, so its first gains a majority."""
        directory, committee = self._directory, notice.manifest.terms.committee
        if reporter not in committee.hosts or any(map(directory.is_evicted, committee.hosts)):
            return
        if not (quarrel := directory.standing.quarrel_of(reporter)):
            raise Unavailable("only a resting host's conflict is passed on")
        self._opened = {
            host: it for host, it in self._opened.items() if self._is_unsettled(host, it)
        }
        convicts = quarrel.parties.keys() & directory.verdicts.keys()
        first = self._opened.setdefault(reporter, _Opened(quarrel, convicts, notice.name))
        if first.manifest == notice.name and directory.add_notice(notice, time.time()):
            self._news.hurry(committee.members)

    def _is_unsettled(self, host: bytes, opened: _Opened) -> bool:
        """Until the quarrel lapses, or a new verdict frees the host. It earns no second view by
        naming a convict as its dealer, or if the ledger puts another quarrel first."""
        directory, quarrel = self._directory, opened.quarrel
        is_judged = quarrel.parties.keys() & directory.verdicts.keys() != opened.convicts
        is_freed = is_judged and directory.standing.quarrel_of(host) != quarrel
        return quarrel in directory.log and not is_freed

    def _take_letter(self, roster: Roster, letter: Letter, reporter: bytes) -> None:
        if reporter != letter.sender or is_in_reserve(roster, reporter):
            raise Unavailable("only a host that has work may write to its partner")
        if self._directory.add_mail(letter, time.time()):
            self._news.hurry([roster.partner(reporter) or b""])


def _is_lasting(item: bytes) -> bool:
    with contextlib.suppress(PeerFault):
        decode_notice(item)
        return True
    return False


def _mirror_into(folder: Path, files: dict[str, bytes]) -> None:
    for path in list(folder.iterdir()):
        if path.name not in files:
            path.unlink()
    for name, content in files.items():
        if not (path := folder / name).exists() or path.read_bytes() != content:
            write_if_room(path, content)
