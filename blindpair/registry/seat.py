"""A registry's seat under one configuration: it carries the roster agreement through the ledger.

Nothing that is read from the ledger is believed without its signatures.
"""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, PeerFault, Unavailable
from blindpair.ledger import layout, records
from blindpair.ledger.lookout import Lookout
from blindpair.ledger.store import ABSENT, Entry, Store
from blindpair.net.folder import Folder, read_file, write_atomically
from blindpair.protocol import rotation
from blindpair.protocol.changes import Changes
from blindpair.protocol.config import Config
from blindpair.protocol.progress import Progress
from blindpair.protocol.roster import Listing, Publication, Roster, SignedRoster, decode_publication
from blindpair.registry.agenda import (
    Agenda,
    Call,
    Signed,
    Statement,
    agreed_publication,
    decode_agenda,
    decode_statement,
    is_justified,
)
from blindpair.registry.agreement import Agreement, Memory, Phase, decode_memory
from blindpair.registry.outlook import Outlook
from blindpair.registry.pages import READING_S
from blindpair.registry.shelf import Shelf
from blindpair.registry.timetable import has_run_out
from blindpair.registry.votes import Vote, open_vote, vote_digest

T = TypeVar("T")
Publish = Callable[[SignedRoster], Awaitable[None]]

LOST_EPOCH_FILE = "lost-epoch"  # from the bundle of a restore

# We look at the ledger often while something is being decided, and otherwise watch it.
BUSY_ROUND_S = 0.05
IDLE_ROUND_S = 0.5
_OPINION_S = 0.25
_STALLED_S = 5.0  # A draw that stands still for so long lacks the ledger, or a majority.
# An opinion takes a pass over every machine, and a wish takes several. So both are kept a while.
_JUDGED_PER_S, _WEIGHED_PER_S = 20_000, 5000


class Seat:
    """`first_keys` is the file that says where the token keys begin."""

    def __init__(
        self,
        config: Config,
        folder: Folder,
        store: Store,
        outlook: Outlook,
        first_keys: Path,
        progress: Progress,
    ) -> None:
        signer = folder.signer()
        if signer.public not in [registry.key for registry in config.registries]:
            raise BadInput(
                f"the key in {folder.path} is not a registry's; unless an amendment has replaced "
                "this registry, restore signing.key"
            )
        self._config, self._store, self._first_keys = config, store, first_keys
        self._outlook, self._attendance = outlook, outlook.attendance
        self._directory, self._progress = outlook.attendance.directory, progress
        self._shelves = [Shelf(store, registry.operator) for registry in config.registries]
        self._memory_file = path = folder.path / "agreement"
        self._saved = Memory()
        # Damaged, it counts as lost: the ledger has the same, and machines show what was signed.
        with contextlib.suppress(FileNotFoundError, PeerFault):
            self._saved = decode_memory(path.read_bytes())
        lost_epoch = 0
        with contextlib.suppress(FileNotFoundError, PeerFault):
            lost_epoch = records.number((folder.path / LOST_EPOCH_FILE).read_bytes())
        self._agreement = Agreement(config, signer, self._saved, lost_epoch)
        self.has_read = False  # the table, and published its roster if it has one
        self._published_epoch = config.epochs.start - 1
        self._wish: tuple[float, Roster | None, bool] | None = None  # when, and of which roster
        self._opinion: tuple[float, Listing, Changes] | None = None  # and when we formed it
        self._publication = Publication()

    @property
    def is_superseded(self) -> bool:
        """Whether a later configuration has been in force. Then nothing more begins under ours."""
        return self._progress.extent.in_force > self._config.version

    async def run(self, page_hash: bytes, publish: Publish) -> None:
        """Without the ledger nothing new is signed, and the server gives out what we have."""
        keys = _keys(layout.AGENDAS, self._config) + _keys(layout.STATEMENTS, self._config)
        lookout = Lookout(self._store, lambda: self._store.get_together(keys), keys)
        try:
            await self._follow(lookout, keys, page_hash, publish)
        finally:
            lookout.close()
            self._attendance.is_drawing = False

    async def _follow(
        self,
        table: Lookout[Sequence[Entry | None]],
        keys: list[str],
        page_hash: bytes,
        publish: Publish,
    ) -> None:
        last, changed_s, thought_s, is_busy = None, 0.0, 0.0, True
        while True:
            with contextlib.suppress(Unavailable):
                entries = await table.read(is_quiet=not is_busy)
                if entries != last:
                    last, changed_s = entries, time.monotonic()
                    self._attendance.is_drawing = True  # until the round shows that we are not
                # While the table stands still, only time can give us something new to say.
                if changed_s > thought_s or time.monotonic() - thought_s >= _OPINION_S:
                    thought_s = time.monotonic()
                    if write := await self._round(entries, page_hash, publish):
                        at, value = write
                        version = entry.version if (entry := entries[at]) else ABSENT
                        table.close()
                        await self._store.compare_and_set(keys[at], version, value)
                        changed_s = time.monotonic()
            is_busy = (still_s := time.monotonic() - changed_s) < IDLE_ROUND_S
            self._attendance.is_drawing &= still_s < _STALLED_S
            await table.pause(BUSY_ROUND_S if is_busy else IDLE_ROUND_S)

    async def _round(
        self,
        entries: Sequence[Entry | None],
        page_hash: bytes,
        publish: Publish,
    ) -> tuple[int, bytes] | None:
        """`entries` are the agendas, then the statements. Returns which to replace, and how."""
        agreement, count = self._agreement, len(self._config.registries)
        statements = [_parse(decode_statement, entry) or Statement() for entry in entries[count:]]
        if self._progress.newest:
            self._attendance.note_signed(self._progress.newest.signed.certificate)
        written, known = _as_written(entries[:count]), self._attendance.last_signed
        agreement.read(written, statements, time.time(), known)
        self._attendance.is_drawing &= self._published_epoch < agreement.epoch
        await self._load_votes()
        if signed := agreement.certified():
            await publish(signed)
            self._published_epoch = signed.certificate.version.epoch
        self.has_read = True
        if self._may_call():
            agreement.wish(agreement.phase is Phase.IDLE and await self._wants_new_epoch())
            if agreement.should_call():
                await self._call(page_hash)
        agreement.speak(self._changes)
        if (receipt := agreement.statement.receipt) != statements[
            agreement.position
        ].receipt and receipt:
            await self._shelves[agreement.position].keep(
                agreement.copies(), receipt.claim.vote_digest
            )
        if (memory := agreement.memory) != self._saved:  # before anyone can see what we signed
            await asyncio.to_thread(write_atomically, self._memory_file, encode(memory))
            self._saved = memory
        if agreement.statement != statements[agreement.position]:
            return count + agreement.position, encode(agreement.statement)
        motion = agreement.motion()
        return (agreement.position, encode(motion)) if motion else None

    def _changes(self, listing: Listing) -> Changes:
        now_s, last = time.monotonic(), self._opinion
        period_s = max(_OPINION_S, len(listing.machines) / _JUDGED_PER_S)
        if not last or last[1] is not listing or now_s - last[0] >= period_s:
            last = self._opinion = (now_s, listing, self._outlook.changes(listing))
        return last[2]

    def _may_call(self) -> bool:
        """Just after a restart, our vote would leave out machines that are on their way back."""
        if self.is_superseded:
            return False
        if not self._directory.rosters:
            return self._attendance.has_heard_all or self._agreement.epoch == 0
        return self._attendance.can_speak_for(self._directory.newest)

    async def _wants_new_epoch(self) -> bool:
        roster = self._directory.newest if self._directory.rosters else None
        now_s, last = time.monotonic(), self._wish
        period_s = max(IDLE_ROUND_S, len(self._attendance.presences) / _WEIGHED_PER_S)
        if not last or last[1] is not roster or now_s - last[0] >= period_s:
            has_new_keys = bool(
                roster
                and self._never_back(await self._rotated(roster)) != roster.listing.publication
            )
            is_wanted = has_new_keys or self._outlook.wants_new_epoch(time.time())
            last = self._wish = (now_s, roster, is_wanted)
        return last[2] or bool(roster and has_run_out(roster, time.time()))

    async def _call(self, page_hash: bytes) -> None:
        self._attendance.is_drawing = True
        publication = await self._next_publication()
        if page_hash:
            publication = replace(publication, page_hash=page_hash)
        vote, agreement = encode(self._outlook.vote(time.time())), self._agreement
        await self._shelves[agreement.position].put(vote, agreement.own_votes())
        agreement.call(vote_digest(vote), publication)

    async def _next_publication(self) -> Publication:
        """Token keys follow from the last epoch's."""
        with contextlib.suppress(BadInput):  # The file is being replaced, or is damaged.
            self._publication = decode_publication(read_file(self._first_keys))
        agenda, ours = self._agreement.agenda, self._publication
        last = agenda and agreed_publication(self._config, agenda.opening.calls)
        if self._directory.rosters:
            newest = self._directory.newest
            if last in (None, newest.listing.publication):  # None in a configuration's first epoch
                last = await self._rotated(newest)
        return replace(self._never_back(last or ours), page_hash=ours.page_hash)

    def _never_back(self, keys: Publication) -> Publication:
        """After a restore our last epoch may be an old one. Our file has the founding's keys, or
        the restored ledger's floor. Only a roster retires a key, so the rules act through this."""
        floor = self._config.rules.token_key_floor
        return rotation.merged(keys, self._progress.keys, self._publication, floor=floor)

    async def _rotated(self, roster: Roster) -> Publication:
        """Its publication, with the next token key if one is elected."""
        if rotation.due_key_epoch(roster) is None:
            return roster.listing.publication
        entries = (await self._store.list(rotation.BALLOTS, page_timeout_s=READING_S)).values()
        return rotation.rotated(roster, rotation.open_ballots(roster, (e.value for e in entries)))

    async def _load_votes(self) -> None:
        async def load(call: Signed[Call]) -> None:
            if vote := await self._find_vote(call):
                self._attendance.recall_judges(vote)
            self._agreement.take_vote(call, vote)

        loads = map(load, dict.fromkeys(self._agreement.wanted_votes()))
        for outcome in await asyncio.gather(*loads, return_exceptions=True):
            if outcome:
                raise outcome

    async def _find_vote(self, call: Signed[Call]) -> Vote | None:
        digest = call.claim.vote_digest
        copies = ((each.registry, each.claim.vote_digest) for each in self._agreement.holders())
        for registry, beside in ((call.registry, digest), *copies):
            with contextlib.suppress(PeerFault):
                encoded = await self._shelves[registry].get(digest, beside)
                return open_vote(self._config, encoded, digest)
        return None


async def has_opened(store: Store, config: Config) -> bool:
    """Whether a majority of its registries have called for an epoch under it."""
    written = _as_written(await store.get_together(_keys(layout.AGENDAS, config)))
    return any(is_justified(config, agenda) for agenda in written.values())


def _keys(prefix: str, config: Config) -> list[str]:
    """Each recent configuration has its own table, since registries change over one by one."""
    table = config.version % layout.TABLES
    return [f"{prefix}{registry.operator}:{table}" for registry in config.registries]


def _as_written(entries: Sequence[Entry | None]) -> dict[int, Agenda]:
    """By position, and the oldest first: a version is the ledger's revision at that write."""
    order = sorted((entry.version, at) for at, entry in enumerate(entries) if entry)
    return {at: agenda for _, at in order if (agenda := _parse(decode_agenda, entries[at]))}


def _parse(decode: Callable[[bytes], T], entry: Entry | None) -> T | None:
    with contextlib.suppress(PeerFault):
        return decode(entry.value) if entry else None
    return None
