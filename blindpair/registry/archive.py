"""What a registry must not forget: its notices, its suspensions, and the rosters still honoured.

Notices are kept on disk, and shared through the ledger. Any registry can write there, so what we
read is checked as if a stranger had reported it. Only our own disk vouches for a complaint whose
epoch is past.

Rosters are kept on disk, since the ledger has only the newest, and none during a draw. Without
them, no question from such an epoch could go on after every registry had restarted.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable
from pathlib import Path

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import PeerFault, Unavailable
from blindpair.ledger import layout
from blindpair.ledger.store import Store
from blindpair.net.folder import Folder, write_if_room
from blindpair.net.logs import Event, Key, log
from blindpair.protocol.assignment import check_committee
from blindpair.protocol.notices import (
    Complaint,
    ConflictNotice,
    Notice,
    Revocation,
    Verdict,
    check_notice,
)
from blindpair.protocol.roster import Roster, decode_signed_roster
from blindpair.registry.pages import Pages
from blindpair.registry.suspension import MOST_CASES, Record, Suspensions

# A report goes to every registry, so reading the ledger is only for what we missed.
REREAD_S = 30.0
WRITE_S = 0.5
_ROSTER_WAIT_S = 1.0

PREFIX = layout.NOTICES
ROSTERS_FOLDER = "rosters"
LastingNotice = Verdict | Complaint | Revocation
decode_notice: Decoder[LastingNotice] = Decoder(LastingNotice)
# With the Unix time at which the record's clock read zero.
_decode_record: Decoder[tuple[float, Record]] = Decoder(tuple[float, Record])


class Evicted(Event):
    machine: Key


class ConvictedAgain(Event):
    machine: Key


class Archive:
    def __init__(
        self, folder: Folder, store: Store, suspensions: Suspensions, announce: Callable[[], None]
    ) -> None:
        directory = suspensions.directory
        self._directory, self._announce = directory, announce
        self._pages = Pages(store, PREFIX, self._is_kept)
        self._suspensions, self._suspensions_file = suspensions, folder.path / "suspensions"
        self._reported: dict[tuple[int, bytes], list[bytes]] = {}  # conflicts, by epoch and host
        self._verdicts = Folder(folder.path / "verdicts").path
        self._complaints = Folder(folder.path / "complaints").path
        self._rosters = Folder(folder.path / ROSTERS_FOLDER).path
        self._kept_epochs: list[int] | None = None  # until those on disk have been restored
        self._has_news = asyncio.Event()
        self._has_unsaved = False
        self.is_read = asyncio.Event()  # set once we have all the notices in the ledger
        verdicts = (*self._verdicts.glob("*.verdict"), *self._verdicts.glob("*.further"))
        for path in (*verdicts, *self._complaints.glob("*.complaint")):
            with contextlib.suppress(PeerFault):
                directory.add_notice(decode_notice(path.read_bytes()), time.time())
        with contextlib.suppress(PeerFault, FileNotFoundError):
            began_at_s, record = _decode_record(self._suspensions_file.read_bytes())
            suspensions.restore(record, now_s=time.time() - began_at_s)

    async def take(self, notice: Notice, reporter: bytes) -> None:
        """Put a notice in force at once, whatever the ledger does. `PeerFault` if it is unsound.

        `Unavailable` if its epoch has not reached us, so that the reporter will try again.
        """
        if isinstance(notice, Complaint):
            await self._reach(notice.accusation.epoch)
        if isinstance(notice, ConflictNotice):
            await self._reach(notice.manifest.terms.epoch)
            self._take_conflict(notice, reporter)
        elif await self._adopt(notice):
            self._has_unsaved = True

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
                await self._adopt(decode_notice(item))
            await asyncio.sleep(0)  # A liar's many notices must keep no heartbeat waiting.
        self._has_unsaved = True
        self.is_read.set()

    async def _save(self) -> None:
        directory, self._has_unsaved = self._directory, False
        # One group can bring about any number of verdicts, and those have other pages too.
        lasting: list[LastingNotice] = [*directory.revocations.values()]
        lasting += [*directory.verdicts.values(), *directory.complaints.values()]
        try:
            await self._pages.add([encode(notice) for notice in lasting])
        except Unavailable:
            self._has_unsaved = True

    def _is_kept(self, item: bytes) -> bool:
        with contextlib.suppress(PeerFault):
            notice = decode_notice(item)
            if isinstance(notice, Complaint):
                return self._directory.is_current(notice, time.time())
            return True
        return False

    async def keep_notices(self) -> None:
        """No complaint has standing until we have a roster, so the first one brings a reading."""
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

    async def keep_complaints(self) -> None:
        kept: list[Complaint] = []
        while True:
            if kept != (current := list(self._directory.complaints.values())):
                kept = current
                files = {f"{each.name.hex()}.complaint": encode(each) for each in kept}
                await asyncio.to_thread(_mirror_into, self._complaints, files)
            await asyncio.sleep(WRITE_S)

    async def keep_suspensions(self) -> None:
        kept = None
        while True:
            if kept != (record := self._suspensions.record()):
                kept = record
                saved = encode((time.time() - self._suspensions.now_s, record))
                await asyncio.to_thread(write_if_room, self._suspensions_file, saved)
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

    async def _reach(self, epoch: int) -> None:
        """Its reporter may have had the roster a moment before us, from another registry."""
        due_s = time.monotonic() + _ROSTER_WAIT_S
        while max(self._directory.rosters, default=-1) < epoch:
            if time.monotonic() > due_s:
                raise Unavailable("that epoch has not begun here")
            await asyncio.sleep(_ROSTER_WAIT_S / 20)

    async def _adopt(self, notice: LastingNotice) -> bool:
        """Whether it was news. Every notice but a conflict comes into force here."""
        if not (self._has_standing(notice) and self._directory.add_notice(notice, time.time())):
            return False
        self._announce()
        is_further = isinstance(notice, Verdict) and self._directory.is_further(notice)
        if isinstance(notice, Verdict):
            log((ConvictedAgain if is_further else Evicted)(notice.conviction.key))
        if not isinstance(notice, Complaint):
            path = self._verdicts / f"{notice.name.hex()}.{'further' if is_further else 'verdict'}"
            await asyncio.to_thread(write_if_room, path, encode(notice))
        return True

    def _has_standing(self, notice: LastingNotice) -> bool:
        """A host may complain of its partner or a dealer. An absence explains a stall by itself."""
        if not isinstance(notice, Complaint):
            return True
        accusation = notice.accusation
        roster = self._directory.rosters.get(accusation.epoch)
        if roster is None or (partner := roster.partner(accusation.accuser)) is None:
            return False
        if notice.accuser.enrolment.machine.operator != roster[accusation.accuser].operator:
            return False  # Several groups can enrol one key, and it must count for one of them.
        if accusation.accused not in ((partner,) if accusation.is_partner else roster.dealers):
            return False
        are_strangers = roster[accusation.accused].group != roster[accusation.accuser].group
        are_serving = all(map(self._directory.is_serving, accusation.couple))
        return are_strangers and (accusation.is_deliberate or are_serving)

    def _take_conflict(self, notice: ConflictNotice, reporter: bytes) -> None:
        """Each starts a quarrel. Passing one on opens an honest host's view, so only a host's
        first is passed on, and only once the hosts must answer for it. A cheater thus exposes its
        own first, and at worst its partner's. A host repeats its first until it is passed on.

        Once that has convicted its partner, its next takes the place of the first, and so on.
        Those open only the convict's view, since `Feed` does not tell the convict's side.

        The members hear a rumour of any that will suspend them, and tell the other registries.
        Otherwise a cheater could tell just two, and a lying third second only its victims.
        """
        terms, directory = notice.manifest.terms, self._directory
        roster, committee = directory.rosters.get(terms.epoch), terms.committee
        if roster is None or reporter not in committee.members:
            return
        check_notice(directory.config, notice)
        check_committee(roster, committee)
        members = [roster[key] for key in committee.members]
        is_answerable = self._suspensions.note_conflict(members, notice.name)
        if self._suspensions.takes_all(notice.name) and directory.add_rumour(notice, time.time()):
            self._announce()
        reported = self._reported.items()
        self._reported = {by: names for by, names in reported if by[0] in directory.rosters}
        if reporter not in committee.hosts or directory.is_evicted(reporter):
            return
        names = self._reported.setdefault((terms.epoch, reporter), [])
        if notice.name not in names and len(names) < MOST_CASES:
            names.append(notice.name)
        is_next = directory.first_unaccounted(names, committee.hosts) == notice.name
        if is_answerable and is_next and directory.add_notice(notice, time.time()):
            self._announce()


def _mirror_into(folder: Path, files: dict[str, bytes]) -> None:
    for path in list(folder.iterdir()):
        if path.name not in files:
            path.unlink()
    for name, content in files.items():
        if not (path := folder / name).exists() or path.read_bytes() != content:
            write_if_room(path, content)
