"""What a registry must not forget: the notices that it was given, and the rosters still honoured.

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
from blindpair.base.hashing import digest
from blindpair.ledger.store import ABSENT, Store
from blindpair.net.folder import Folder, write_if_room
from blindpair.net.logs import Event, Key, log
from blindpair.protocol.directory import Directory
from blindpair.protocol.notices import (
    Complaint,
    ConflictNotice,
    Notice,
    Revocation,
    Verdict,
    check_notice,
)
from blindpair.protocol.roster import Roster, decode_signed_roster

# A report goes to every registry, so reading the ledger is only for what we missed.
REREAD_S = 30.0
WRITE_S = 0.5

HEARING_S = 12.0  # a conflict usually leads to a verdict well within this
_LEDGER_WAIT_S = 1.0
_TURN_PREFIX = "registry/conflict/"
_decode_turn: Decoder[tuple[bytes, float]] = Decoder(tuple[bytes, float])

PREFIX = "registry/notice/"
LastingNotice = Verdict | Complaint | Revocation
decode_notice: Decoder[LastingNotice] = Decoder(LastingNotice)


class Evicted(Event):
    machine: Key


class Archive:
    def __init__(
        self, folder: Folder, store: Store, directory: Directory, announce: Callable[[], None]
    ) -> None:
        self._store, self._directory, self._announce = store, directory, announce
        self._verdicts = Folder(folder.path / "verdicts").path
        self._complaints = Folder(folder.path / "complaints").path
        self._rosters = Folder(folder.path / "rosters").path
        self._kept_epochs: list[int] | None = None  # until those on disk have been restored
        self._has_news = asyncio.Event()
        self._unsaved: dict[LastingNotice, int] = {}  # with the version that each replaces
        self.is_read = asyncio.Event()  # set once we have all the notices in the ledger
        for path in (*self._verdicts.glob("*.verdict"), *self._complaints.glob("*.complaint")):
            with contextlib.suppress(PeerFault):
                directory.add_notice(decode_notice(path.read_bytes()), time.time())

    async def take(self, notice: Notice, reporter: bytes) -> None:
        """Put a notice in force at once, whatever the ledger does. `PeerFault` if it is unsound."""
        if isinstance(notice, ConflictNotice):
            await self._take_conflict(notice, reporter)
        elif await self._adopt(notice):
            self._unsaved[notice] = ABSENT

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
        entries, directory = await self._store.list(PREFIX), self._directory
        for key, entry in entries.items():
            with contextlib.suppress(PeerFault):
                notice = decode_notice(entry.value)
                if isinstance(notice, Complaint) and not directory.is_current(notice, time.time()):
                    await self._store.compare_and_set(key, entry.version, None)
                else:
                    await self._adopt(notice)
        lasting: list[LastingNotice] = [*directory.verdicts.values()]
        lasting += [*directory.complaints.values(), *directory.revocations.values()]
        for notice in lasting:
            found = entries.get(_key(notice))
            if not found or found.value != encode(notice):
                self._unsaved[notice] = found.version if found else ABSENT
        self.is_read.set()

    async def keep_notices(self) -> None:
        reread_at_s = 0.0
        while True:
            with contextlib.suppress(Unavailable):
                if time.monotonic() > reread_at_s:
                    await self._reread()
                    reread_at_s = time.monotonic() + REREAD_S
                for notice, version in list(self._unsaved.items()):
                    await self._store.compare_and_set(_key(notice), version, encode(notice))
                    del self._unsaved[notice]
            await asyncio.sleep(WRITE_S)

    async def keep_complaints(self) -> None:
        kept: list[Complaint] = []
        while True:
            if kept != (current := list(self._directory.complaints.values())):
                kept = current
                files = {f"{each.name.hex()}.complaint": encode(each) for each in kept}
                await asyncio.to_thread(_mirror_into, self._complaints, files)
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

    async def _adopt(self, notice: LastingNotice) -> bool:
        """Whether it was news. Every notice but a conflict comes into force here."""
        if not (self._has_standing(notice) and self._directory.add_notice(notice, time.time())):
            return False
        self._announce()
        if isinstance(notice, Verdict):
            log(Evicted(notice.conviction.key))
        if not isinstance(notice, Complaint):
            path = self._verdicts / f"{notice.name.hex()}.verdict"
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
        is_seated = accusation.accused in ((partner,) if accusation.is_partner else roster.dealers)
        are_serving = all(map(self._directory.is_serving, accusation.couple))
        return is_seated and (accusation.is_deliberate or are_serving)

    async def _take_conflict(self, notice: ConflictNotice, reporter: bytes) -> None:
        """Each opens an honest host's view, so a pair's next one waits for the verdict on this."""
        terms, directory = notice.manifest.terms, self._directory
        roster, hosts = directory.rosters.get(terms.epoch), terms.committee.hosts
        if roster is None or hosts not in roster.pairs or reporter not in hosts:
            return
        check_notice(directory.config, notice)
        if any(map(directory.is_evicted, hosts)) or self._is_being_heard(hosts):
            return
        if await self._wins_turn(notice) and not self._is_being_heard(hosts):
            directory.add_notice(notice, time.time())
            self._announce()

    def _is_being_heard(self, hosts: tuple[bytes, bytes]) -> bool:
        return any(
            notice.manifest.terms.committee.hosts == hosts and time.time() - at_s < HEARING_S
            for notice, at_s in self._directory.conflicts.values()
        )

    async def _wins_turn(self, notice: ConflictNotice) -> bool:
        """The ledger has all registries pass on the same one. Without it, each takes its first."""
        key = _TURN_PREFIX + notice.manifest.terms.committee.hosts[0].hex()
        with contextlib.suppress(Unavailable, TimeoutError, PeerFault):
            async with asyncio.timeout(_LEDGER_WAIT_S):
                while True:
                    entry = await self._store.get(key)
                    manifest, at_s = _decode_turn(entry.value) if entry else (b"", 0.0)
                    if abs(time.time() - at_s) < HEARING_S:
                        return manifest == notice.name
                    version, turn = entry.version if entry else ABSENT, (notice.name, time.time())
                    await self._store.compare_and_set(key, version, encode(turn))
        return True


def _mirror_into(folder: Path, files: dict[str, bytes]) -> None:
    for path in list(folder.iterdir()):
        if path.name not in files:
            path.unlink()
    for name, content in files.items():
        if not (path := folder / name).exists() or path.read_bytes() != content:
            write_if_room(path, content)


def _key(notice: LastingNotice) -> str:
    return PREFIX + digest("notice name", encode(notice)).hex()
