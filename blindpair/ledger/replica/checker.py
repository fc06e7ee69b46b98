"""Has a running replica's database compared: as it starts, when it is in doubt, and every hour."""

import asyncio
import contextlib
import itertools
import random
import statistics
import time
from collections.abc import Awaitable, Callable, Mapping

from blindpair.base.errors import Unavailable
from blindpair.ledger.connection import Services
from blindpair.ledger.replica.comparison import (
    Fingerprint,
    Standing,
    Verdict,
    fingerprints,
    judge,
    matches_for_copy,
)
from blindpair.ledger.replica.disk import Disk, despite_disk_errors
from blindpair.ledger.replica.hindsight import proven_bad
from blindpair.ledger.replica.peers import Peers
from blindpair.ledger.replica.recovery import Database, Flaw, Reports
from blindpair.ledger.replica.state import Origin, Record
from blindpair.ledger.replica.wal import Log
from blindpair.ledger.replica.witness import alert
from blindpair.net.logs import Event, log

_CHECK_EVERY_S = 3600.0  # at most. Replicas that started together should not check together.
_RETRY_S = 5.0  # after a comparison that too few have answered
_ABSENCE_S = 20.0  # A copy waits so long for those that are absent, and then does without them.
_HOPE_S = 60.0  # After so long, a copy that too few can match helps to commit no more.
_REST_PER_CHECK = 3  # times as long as it took, since hashing holds up the others
_MOST_UNUSED_BYTES = 256 << 20


class Serving(Event):
    pass


class DatabasesDiffer(Event):
    replicas: tuple[int, ...]


class Checker:
    """For one life of etcd."""

    def __init__(
        self,
        disk: Disk,
        peers: Peers,
        own: Services,
        standing: Standing,
        reports: Callable[[], Awaitable[Reports]],
    ) -> None:
        self._disk, self._peers, self._own, self._standing = disk, peers, own, standing
        self._reports = reports
        self._file: int | None = None
        self._log: Log | None = None  # as it was when we first saw that file
        self._rest_until_s = self._due_at_s = self._file_seen_at_s = 0.0
        self._differing: tuple[int, ...] = ()
        self._turns = itertools.count()

    async def finds_damage(self) -> bool:
        """Call it after each commit. It opens the gate to clients, or closes it."""
        standing, began_s = self._standing, time.monotonic()
        is_due = not standing.is_open or standing.is_in_doubt or began_s > self._due_at_s
        if not is_due or began_s < self._rest_until_s:
            return False
        was_open, standing.is_in_doubt = standing.is_open, False
        verdict = Verdict.UNKNOWN
        with despite_disk_errors():
            verdict = await self._check()
        self._rest_until_s = time.monotonic() + _REST_PER_CHECK * (time.monotonic() - began_s)
        if verdict is Verdict.UNKNOWN:
            self._due_at_s = time.monotonic() + _RETRY_S
            return False
        standing.is_matched = verdict is Verdict.SOUND
        if standing.is_matched:
            self._due_at_s = began_s + random.uniform(0.5, 1) * _CHECK_EVERY_S
            if not was_open:
                log(Serving())
            with despite_disk_errors():
                await self._tidy()
        return verdict is Verdict.DAMAGED

    def kind(self, reported: Database) -> Database:
        """What to report next. If ours passed for a copy, real ones would need fewer matches."""
        if self._standing.counts:
            return Database.OWN
        return reported if self._file is None else reported.replaced

    def is_hopeless(self, reports: Reports) -> bool:
        """Whether ours has long been a copy, and too few of those in reach could match it."""
        is_old = self._file is not None and time.monotonic() > self._file_seen_at_s + _HOPE_S
        kinds = self._kinds(reports)
        able = [at for at in kinds if kinds[at] is Database.OWN and at not in self._differing]
        needed = matches_for_copy(len(self._peers.seats), kinds.values())
        return is_old and not self._standing.counts and len(able) < needed

    async def _check(self) -> Verdict:
        if not await self._knows_file() or not (found := self._log):
            return Verdict.UNKNOWN
        was_copy, verdict = not self._standing.counts, await self._compare()
        if self._disk.database_file() != self._file:  # The verdict may be on either.
            return Verdict.UNKNOWN
        if was_copy and verdict is not Verdict.DAMAGED:
            is_checked = verdict is Verdict.SOUND
            is_checked = is_checked or await asyncio.to_thread(self._disk.is_copy_of_ours, found)
            if not (is_checked and self._disk.note_check(self._file, found.index)):
                return Verdict.UNKNOWN
            self._standing.counted_file = self._file
        return verdict

    async def _knows_file(self) -> bool:
        """Only the log tells whether a new file is the leader's. etcd writes that down first."""
        if (file := self._disk.database_file()) == self._file:
            return file is not None
        self._standing.counted_file, self._standing.is_matched = None, False
        if not isinstance(found := await asyncio.to_thread(self._disk.read_log), Log):
            return False  # We may have read a record as it was being written.
        if (record := self._disk.record).covers(found):
            self._standing.counted_file = file
        elif record.origin is Origin.OWN:  # In time, etcd drops its own record of the copy.
            self._disk.record = Record(Origin.COPY)
        self._file, self._log, self._file_seen_at_s = file, found, time.monotonic()
        return True

    async def _compare(self) -> Verdict:
        seats, me = len(self._peers.seats), self._peers.me
        kinds = None if self._standing.counts else self._kinds(await self._reports())
        for_copy = matches_for_copy(seats, kinds.values()) if kinds else None
        found = await fingerprints({me: self._own, **self._peers.replicas})
        if (ours := found.pop(me, None)) is None:
            return Verdict.UNKNOWN
        differing = await alert_those_unlike(ours, found, self._peers)
        if differing and differing != self._differing:
            log(DatabasesDiffer(differing))
        self._differing = differing
        if statistics.mode([ours, *found.values()]) != ours:
            await self._let_another_lead()
        verdict = judge(ours, found.values(), seats, for_copy)
        if kinds and verdict is Verdict.UNKNOWN and 0 < len(differing) <= len(found) - 2:
            bad = await proven_bad(self._disk, {at: self._peers.replicas[at] for at in differing})
            kinds |= dict.fromkeys(bad, Database.LOST)
            return judge(ours, found.values(), seats, matches_for_copy(seats, kinds.values()))
        return verdict

    async def _let_another_lead(self) -> None:
        """Joiners are sent the leader's database, and it may take them to outvote ours."""
        with contextlib.suppress(Unavailable):
            if await self._own.claims_lead():
                await self._own.pass_lead(next(self._turns))

    def _kinds(self, reports: Reports) -> dict[int, Database]:
        """One that is absent may be back soon, with a database of its own. We have none.

        Nobody waits for a full disk: it is one of the bad ones, though its database is not lost.
        """
        is_patient, me = time.monotonic() < self._file_seen_at_s + _ABSENCE_S, self._peers.me
        kinds = dict.fromkeys(range(len(self._peers.seats) if is_patient else 0), Database.OWN)
        kinds |= dict.fromkeys(reports[me].written_off, Database.LOST)
        kinds |= {seat: each.database for seat, each in reports.items()}
        kinds[me] = kinds[me].replaced
        full = {seat for seat, each in reports.items() if each.disk is Flaw.FULL}
        return {
            at: kind for at, kind in kinds.items() if at not in full or kind is not Database.OWN
        }

    async def _tidy(self) -> None:
        if self._disk.keep_database(self._file):
            await asyncio.to_thread(self._disk.drop_former_data)
        with contextlib.suppress(Unavailable):
            await self._own.disarm()  # Under 0.4.0, etcd's own quota may have raised an alarm.
            status = await self._own.status()
            is_sparse = status.dbSize > 2 * status.dbSizeInUse + _MOST_UNUSED_BYTES
            is_follower = status.leader != status.header.member_id
            # It writes all that is in use afresh, and panics if that fails.
            if is_sparse and is_follower and self._disk.has_room_for(status.dbSizeInUse):
                await self._own.defragment()


async def alert_those_unlike(
    usual: Fingerprint, found: Mapping[int, Fingerprint], peers: Peers
) -> tuple[int, ...]:
    """Returns their seats. Each then compares for itself, since none takes another's word."""
    differing = tuple(seat for seat, each in found.items() if each != usual)
    await asyncio.gather(*(alert(peers.replicas[seat]) for seat in differing))
    return differing
