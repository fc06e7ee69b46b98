"""Starts and stops this replica's etcd, as `recovery` decides."""

import asyncio
import contextlib
import errno
import os
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from typing import Any, NamedTuple

import msgspec
from aetcd import rpc
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault, Unavailable
from blindpair.ledger.connection import Replica, call_once
from blindpair.ledger.credentials import Credentials, replica_name
from blindpair.ledger.membership import Membership
from blindpair.ledger.replica import recovery
from blindpair.ledger.replica.comparison import Standing, fingerprints
from blindpair.ledger.replica.etcd import Disk, Etcd
from blindpair.ledger.replica.peer_gate import caller_of
from blindpair.ledger.replica.recovery import Past, Report, Reports, Step
from blindpair.ledger.replica.settings import Addresses, Settings
from blindpair.net.links import split_address
from blindpair.net.logs import Event, log

_POLL_S = 0.15
_PROBE_EVERY_S = 0.5
_ELECTION_PATIENCE_S = 4.0  # Without a commit for this long, an election is not going to help.
_LEADERS_TRIES = 3  # A leader that fails so many probes in a row lets another lead.
_PLAN_PATIENCE_S = 60.0
_CATCH_UP_PATIENCE_S = 600.0
_LOOK_FOR_ARBITER_EVERY_S = 5.0
_CHECK_EVERY_S = 3600.0  # A database can also rot while it runs.
_COMPARISON_LIFETIME_S = 600.0
_DISK_PAUSE_S = 2.0
_TIMEOUT_S = 2.0
_MAX_REPLY_BYTES = 16 << 10


class Stopped(Event):
    term: int
    index: int


class Decided(Event):
    step: Step


class Serving(Event):
    pass


class DatabasesDiffer(Event):
    replicas: tuple[int, ...]


class DatabaseDamaged(Event):
    """The other two agree against ours, so we copy theirs."""


class DatabaseReplaced(Event):
    """We fell so far behind that the leader sent us its own, so we join afresh."""


class LogDamaged(Event):
    """Our log goes on to this entry after a damaged record. Another must reach as far."""

    term: int
    index: int


class CommitMissing(Event):
    """No log reaches an entry that was committed, so two disks have lost it."""


class LogCut(Event):
    """etcd refused our log, so it now ends before its first unreadable record."""


class LeadGivenUp(Event):
    """We led and could not commit in time, as on a slow disk."""


class DiskFailed(Event):
    error_number: int


class _Comparison(NamedTuple):
    """Of the other two replicas' databases."""

    tickets: dict[int, bytes]
    are_equal: bool
    expires_at_s: float


class _Member(msgspec.Struct):
    peer_urls: list[str] = msgspec.field(name="peerURLs")
    is_learner: bool = msgspec.field(default=False, name="isLearner")


class Peers:
    """What a supervisor can ask of the other replicas. It can only ask: none takes orders."""

    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._credentials = Credentials(settings.folder)
        self._tls = self._credentials.among_replicas(server=False)
        self._others: dict[int, Addresses] = {}
        self.replicas: dict[int, Replica] = {}
        self._dialled: list[Replica] = []  # A call to a former one may still be under way.
        self._seat(settings.replicas)

    @property
    def sponsor(self) -> Replica:
        """The others commit only if both are there, so either will do to speak for them."""
        return self.replicas[min(self.replicas)]

    async def follow(self, membership: Membership) -> None:
        """An amendment replaces a replica. To restart for that would leave the ledger one vote."""
        while True:
            seats = [
                Addresses(each.client, each.supervisor, each.peers) for each in membership.seats
            ]
            if seats and seats[self._settings.index] == self._settings.advertised:
                self._seat(seats)
            await asyncio.sleep(_POLL_S)

    def _seat(self, seats: Sequence[Addresses]) -> None:
        for index, addresses in enumerate(seats):
            if index != self._settings.index and addresses != self._others.get(index):
                self._dialled.append(replica := Replica(addresses.client, self._credentials))
                self._others = self._others | {index: addresses}
                self.replicas = self.replicas | {index: replica}

    def witnesses(self) -> list[Replica]:
        return list(self.replicas.values())

    async def close(self) -> None:
        for replica in self._dialled:
            await replica.close()

    @contextlib.asynccontextmanager
    async def publishing(
        self, report: Callable[[], Report | None], membership: Membership
    ) -> AsyncIterator[None]:
        """Send our report to every replica that connects."""

        def answer(_: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            if membership.admits(caller_of(writer)):
                writer.write(encode(report()))
            writer.close()

        server = await asyncio.start_server(
            answer,
            *split_address(self._settings.listen.supervisor),
            ssl=self._credentials.among_replicas(server=True),
            ssl_handshake_timeout=_TIMEOUT_S,
        )
        with contextlib.closing(server):
            yield

    async def reports(self) -> dict[int, Report]:
        answers = await asyncio.gather(*map(self._report, self._others))
        return {index: each for index, each in zip(self._others, answers, strict=True) if each}

    async def add_learner(self, last_port: int) -> tuple[Any, int, set[int]]:
        """Returns etcd's reply, the learner's peer port, and the voter that is now in our seat.

        That is our own old self, or the replica that an amendment has put us in place of. It stays
        while we copy, at our other port, so that we can stand in for it if one of the others is
        lost meanwhile. Both have reported to us, so both know the amendment and refuse the leaver.
        """
        cluster, mine = self.sponsor.cluster, self._settings.advertised.peer_urls()
        theirs = [url for each in self._others.values() for url in each.peer_urls()]
        members, former = await self._members(), {}
        for member in sorted(members, key=lambda each: not each.isLearner):
            if member.peerURLs[0] in mine:
                last_port = mine.index(member.peerURLs[0])
            if member.isLearner:  # It is left from an unfinished join: both others vote.
                await call_once(cluster.MemberRemove, rpc.MemberRemoveRequest(ID=member.ID))
            elif member.peerURLs[0] not in theirs:
                former[member.ID] = member.peerURLs[0]
        has_others = sum(each.peerURLs[0] in theirs for each in members if not each.isLearner) >= 2
        if has_others and len(former) == 1 and former[leaver := min(former)] not in mine:
            move = rpc.MemberUpdateRequest(ID=leaver, peerURLs=[mine[last_port]])
            await call_once(cluster.MemberUpdate, move)
        request = rpc.MemberAddRequest(peerURLs=[mine[1 - last_port]], isLearner=True)
        return await call_once(cluster.MemberAdd, request), 1 - last_port, set(former)

    async def take_seat(self, learner: int, former: set[int]) -> None:
        cluster = self.sponsor.cluster
        for member in former.intersection(each.ID for each in await self._members()):
            await call_once(cluster.MemberRemove, rpc.MemberRemoveRequest(ID=member))
        await self.promote(learner)

    async def promote(self, member: int) -> None:
        await call_once(self.sponsor.cluster.MemberPromote, rpc.MemberPromoteRequest(ID=member))

    async def port_of_voter(self, member: int) -> int | None:
        """Which of our peer addresses that member has, if it still votes."""
        mine = self._settings.advertised.peer_urls()
        for each in await self._members():
            if member == each.ID and not each.isLearner and each.peerURLs[0] in mine:
                return mine.index(each.peerURLs[0])
        return None

    async def _members(self) -> Sequence[Any]:
        reply = await call_once(self.sponsor.cluster.MemberList, rpc.MemberListRequest())
        return list(reply.members)

    async def peer_urls(self) -> dict[str, bool]:
        """The members, and whether each votes, according to a replica that has no leader."""
        ports = [(at, address) for at, each in self._others.items() for address in each.peers]
        request = b"GET /members HTTP/1.0\r\n\r\n"
        for reply in await asyncio.gather(*(self._fetch(*each, request) for each in ports)):
            with contextlib.suppress(msgspec.DecodeError):
                members = msgspec.json.decode(reply.partition(b"\r\n\r\n")[2], type=list[_Member])
                return {member.peer_urls[0]: not member.is_learner for member in members}
        raise Unavailable("no other replica is running")

    async def _report(self, index: int) -> Report | None:
        with contextlib.suppress(PeerFault):
            return recovery.decode_report(await self._fetch(index, self._others[index].supervisor))
        return None

    async def _fetch(self, index: int, address: str, request: bytes = b"") -> bytes:
        """All that came in time. Its decoder says if it is whole: etcd's close may never show."""
        reply, name = b"", replica_name(self._others[index].client)
        with contextlib.suppress(OSError):
            async with asyncio.timeout(_TIMEOUT_S):
                reader, writer = await asyncio.open_connection(
                    *split_address(address), ssl=self._tls, server_hostname=name
                )
                with contextlib.closing(writer):
                    writer.write(request)
                    while more := await reader.read(_MAX_REPLY_BYTES - len(reply)):
                        reply += more
        return reply


class Supervisor:
    """`standing` tells the gate whether clients may use our etcd."""

    def __init__(self, settings: Settings, peers: Peers, own: Replica) -> None:
        self._settings, self._peers, self._own = settings, peers, own
        self._disk = Disk(settings.folder)
        self.standing = Standing(self._disk.database_file)
        self._etcd = Etcd(settings, self._disk)
        self._will_not_start = False
        self._is_new = False
        self._patience_s = _PLAN_PATIENCE_S
        self._comparison: _Comparison | None = None
        self._checked_with: dict[int, bytes] = {}  # the others' tickets
        self._checked_at_s = 0.0
        self._failures_as_leader = 0
        self._logged: Step | None = None
        self._decided_by: Reports = {}
        self.report: Report | None = None

    async def run(self) -> None:
        while True:
            pause_s = _POLL_S
            try:
                await self._draw_ticket()
                await self._use_ticket()
            except Unavailable:
                pass  # Whatever was under way, a new ticket is a safe place to start again.
            except OSError as error:  # Most likely the disk is full, and will not stay so.
                log(DiskFailed(error.errno or 0))
                pause_s = _DISK_PAUSE_S
            finally:
                self._etcd.stop()
                self.standing.reset()
            await asyncio.sleep(pause_s)

    async def note_commits(self) -> None:
        """Keeps a record of how far the ledger has got that outlasts the loss of our log.
        It runs beside `run`, so that a slow disk holds up no probe."""
        while True:
            if self.standing.is_open:
                with contextlib.suppress(Unavailable, OSError):
                    status = await self._own.status()
                    # etcd gives the term of the last entry that it applied, and not its own.
                    entry = (status.raftTerm, status.raftAppliedIndex)
                    await asyncio.to_thread(self._disk.note_commit, entry)
            await asyncio.sleep(_PROBE_EVERY_S)

    async def _draw_ticket(self) -> None:
        self.report = None
        disk = self._disk
        found, past = await asyncio.to_thread(disk.log), disk.past
        copied_at = 0
        if found and disk.is_replaced(found):
            # The other two had gone far beyond our log, and it has been a witness to nothing since.
            copied_at = found.copied_at
            found, past = None, Past.HANDED_OVER
        if (
            found
            and self._will_not_start
            and not await asyncio.to_thread(disk.has_database_for, found)
        ):
            found = None
        log(Stopped(*(found.reach if found else (0, 0))))
        if past_damage := await asyncio.to_thread(disk.reach_past_damage):
            log(LogDamaged(*past_damage))
        will_not_start = self._will_not_start or not disk.has_room()
        self.report = Report(
            os.urandom(32),
            found,
            past,
            will_not_start,
            disk.written_off,
            copied_at,
            self._is_new,
            past_damage,
            disk.noted_commit(),
            len(self._peers.replicas) + 1,
        )

    async def _use_ticket(self) -> None:
        starts: dict[Step, Callable[[], Awaitable[None]]] = {
            Step.FOUND: self._found,
            Step.RESUME: self._resume,
            Step.STAND_IN: self._stand_in,
            Step.JOIN: self._join_or_arbitrate,
        }
        deadline = time.monotonic() + self._patience_s
        while (step := await self._decide()) not in starts:
            assert self.report
            if step is Step.NEW_TICKET or self.report.written_off != self._disk.written_off:
                return
            if time.monotonic() > deadline:
                if step is Step.WAIT and self.report.agreed:
                    self._grow_patient()
                return
            await asyncio.sleep(_POLL_S)
        self._amend(running=True)
        await starts[step]()

    def _grow_patient(self) -> None:
        """Our next ticket stops the plan's replicas, which may only be slow to load their data."""
        self._patience_s *= 2

    async def _decide(self) -> Step:
        me, reports = self._settings.index, await self._reports()
        step = recovery.next_step(me, reports)
        if step is Step.AGREE:
            self._amend(agreed=recovery.tickets(reports))
        is_new_wait = step is Step.WAIT_FOR_OPERATOR and step is not self._logged
        if is_new_wait and recovery.lacks_a_commit(reports):
            log(CommitMissing())
        if step is Step.JOIN:
            others = _caught_up(me, reports)
            if len(others) < len(self._peers.replicas) or not await _commits(self._peers.sponsor):
                step = Step.WAIT
            elif (earlier := self._comparison_of(others)) and not earlier.are_equal:
                step = Step.WAIT_FOR_OPERATOR  # We could not tell which of them is damaged.
        if step is not self._logged:
            log(Decided(step))
        self._logged, self._decided_by = step, reports
        return step

    async def _found(self) -> None:
        self._etcd.found()
        self._disk.pin_database(0)  # The other two can go on without us, so we may be sent theirs.
        await self._watch()

    async def _resume(self) -> None:
        spared = recovery.log_to_spare(self._settings.index, self._decided_by)
        if spared and not await asyncio.to_thread(self._disk.reach_back_to, spared):
            log(Decided(Step.WAIT_FOR_OPERATOR))
            return
        if self._will_not_start:
            written = await asyncio.to_thread(self._disk.written_reach)
            may_cut = recovery.may_cut_log(self._decided_by, written)
            if may_cut and await asyncio.to_thread(self._disk.cut_log):
                log(LogCut())
        assert self.report
        is_ahead = self.report.log is not None and self._disk.is_ahead_of(self.report.log)
        self._disk.unpin_database()
        self._etcd.resume()
        await self._watch()
        has_failed = not self.report.has_caught_up and (is_ahead or not self._etcd.alive)
        self._will_not_start = has_failed and self._disk.has_room()

    async def _stand_in(self) -> None:
        assert self.report
        if self.report.log and not self._will_not_start and self.report.will_not_start:
            raise OSError(errno.ENOSPC, "our data may be sound, and lacks only room")
        mine = self._settings.advertised.peer_urls()
        deadline = time.monotonic() + self._patience_s
        votes: dict[str, bool] = {}
        while not any(map(votes.get, mine)):
            if time.monotonic() > deadline:
                self._grow_patient()
                return
            if await self._is_needed():
                return
            await asyncio.sleep(_PROBE_EVERY_S)
            with contextlib.suppress(Unavailable):
                votes = await self._peers.peer_urls()
                self._is_new = not any(map(votes.get, mine))
        self._disk.set_aside()
        self._disk.peer_port = int(votes.get(mine[1], False))
        self._etcd.enter(sorted(votes))
        await self._watch()

    async def _join_or_arbitrate(self) -> None:
        """We would copy whichever of the others leads, so first we see that both are sound."""
        others = _caught_up(self._settings.index, await self._reports())
        if len(others) < len(self._peers.replicas):
            return
        if not (comparison := self._comparison_of(others)):
            comparison = await self._compare(others)
        await (self._join() if comparison.are_equal else self._arbitrate())

    async def _compare(self, others: dict[int, bytes]) -> _Comparison:
        are_equal = len(set((await fingerprints(self._peers.replicas)).values())) == 1
        if not are_equal:
            log(DatabasesDiffer(tuple(others)))
        self._comparison = _Comparison(others, are_equal, time.monotonic() + _COMPARISON_LIFETIME_S)
        return self._comparison

    def _comparison_of(self, tickets: dict[int, bytes]) -> _Comparison | None:
        """Hashing holds the others up, so a replica that keeps failing does not keep asking."""
        last = self._comparison
        return (
            last
            if last and last.tickets == tickets and time.monotonic() < last.expires_at_s
            else None
        )

    async def _arbitrate(self) -> None:
        """Start from our own disk, whose database then tells which of the others' is damaged.

        Our log may be old, but it can outvote nothing: the others have committed without us, so
        each has every saved entry.
        """
        assert self.report
        if (found := self.report.log) and found.member in found.voters:
            self._pin_database(found.index)
            self._amend(is_arbiter=True)
            self._etcd.resume()
            await self._watch()
        else:
            await self._undo_join()

    async def _undo_join(self) -> None:
        """Takes back the data that we gave up to join, so that our next ticket can arbitrate.

        Our old self must still be a voter. Then our new self never was one, and acknowledged
        nothing that counted, so all is as if we had been killed just before we set the data aside.
        """
        former = await asyncio.to_thread(self._disk.previous.log)
        present = await asyncio.to_thread(self._disk.log)
        if not former or (present and present.member == former.member):  # as after standing in
            return
        if (port := await self._peers.port_of_voter(former.member)) is not None:
            self._disk.peer_port = port
            await asyncio.to_thread(self._disk.take_back)
            self._comparison = None

    async def _join(self) -> None:
        self._disk.past = Past.HANDED_OVER
        added, port, former = await self._peers.add_learner(self._disk.peer_port)
        self._disk.set_aside()
        self._disk.peer_port = port
        await self._peers.sponsor.commit_nothing()
        fresh_index = (await self._peers.sponsor.status()).raftAppliedIndex
        self._etcd.enter([member.peerURLs[0] for member in added.members])
        deadline = time.monotonic() + _CATCH_UP_PATIENCE_S
        is_checked = False

        async def seek_promotion() -> None:
            """The one that we copied may have been damaged since it was compared."""
            nonlocal is_checked
            reports = await self._reports()
            if time.monotonic() > deadline or self._disk.written_off not in (None, *reports):
                self._etcd.stop()
            elif is_checked:
                await self._peers.take_seat(added.member.ID, former)
            elif (index := (await self._own.status()).raftAppliedIndex) >= fresh_index:
                self._pin_database(index)
                others = _caught_up(self._settings.index, reports)
                if not (is_checked := (await self._compare(others)).are_equal):
                    self._etcd.stop()

        await self._watch(seek_promotion)
        if self._comparison and not self._comparison.are_equal:
            await self._undo_join()

    async def _watch(self, seek_promotion: Callable[[], Awaitable[None]] | None = None) -> None:
        """Returns when etcd has exited or should be stopped."""
        has_committed, last_commit, standing = False, time.monotonic(), self.standing
        self._checked_with, self._checked_at_s, look_at_s = {}, time.monotonic(), 0.0
        while self._etcd.alive and not standing.is_outvoted and not standing.is_replaced:
            if seek_promotion and not has_committed:
                with contextlib.suppress(Unavailable):
                    await seek_promotion()
            if await _commits(self._own) and await self._is_pinned():
                self._disk.written_off = None  # Consent is for the stop in which it was given.
                if not has_committed:
                    self._note_first_commit(is_checked=seek_promotion is not None)
                if not standing.is_open or time.monotonic() > look_at_s:
                    with contextlib.suppress(Unavailable):
                        await self._check_database()
                    look_at_s = time.monotonic() + _LOOK_FOR_ARBITER_EVERY_S
                has_committed, last_commit = True, time.monotonic()
                self._failures_as_leader = 0
            elif time.monotonic() > last_commit + _ELECTION_PATIENCE_S and await self._is_needed():
                break
            elif has_committed:
                with contextlib.suppress(Unavailable):
                    await self._lead_only_if_able()
            await asyncio.sleep(_PROBE_EVERY_S if standing.is_open else _POLL_S)
        if standing.is_outvoted:
            log(DatabaseDamaged())
        elif standing.is_replaced:
            log(DatabaseReplaced())

    async def _lead_only_if_able(self) -> None:
        """After a failed probe. A slow leader's heartbeats still prevent an election, while every
        call times out. Raft hands the lead only to a voter that has the whole log."""
        if not await self._own.claims_lead():
            self._failures_as_leader = 0
            return
        self._failures_as_leader += 1
        turn, rest = divmod(self._failures_as_leader, _LEADERS_TRIES)
        if not rest:
            log(LeadGivenUp())
            await self._own.pass_lead(turn)

    async def _is_pinned(self) -> bool:
        """Up to its first commit, a plan's helper may be sent a database. None may afterwards."""
        if not self.standing.is_pinned:
            try:
                index = (await self._own.status()).raftIndex
            except Unavailable:
                return False
            self.standing.pin()
            if await asyncio.to_thread(self._disk.was_sent_database):
                log(DatabaseReplaced())
                raise Unavailable("our database is the leader's")
            self._disk.pin_database(index)
        return self.standing.is_pinned

    def _note_first_commit(self, *, is_checked: bool) -> None:
        self._disk.past = Past.UNKNOWN
        self._will_not_start, self._patience_s = False, _PLAN_PATIENCE_S
        self._is_new = False
        self._amend(has_caught_up=True)
        if is_checked:
            self._open()

    def _pin_database(self, index: int) -> None:
        self._disk.pin_database(index)
        self.standing.pin()

    async def _check_database(self) -> None:
        """Opens if another replica agrees with us, and gives way if two agree against us."""
        me, reports = self._settings.index, await self._reports()
        others = _caught_up(me, reports)
        is_in_doubt = not self.standing.is_open or any(reports[i].is_arbiter for i in others)
        is_due = time.monotonic() > self._checked_at_s + _CHECK_EVERY_S
        if not others or not (is_due or (is_in_doubt and others != self._checked_with)):
            return
        found = await fingerprints({me: self._own} | {i: self._peers.replicas[i] for i in others})
        self._checked_with, self._checked_at_s = others, time.monotonic()
        ours, theirs = found.pop(me), list(found.values())
        if ours in theirs:
            self._open()
        elif len(theirs) > len(set(theirs)):
            self.standing.outvote()
        else:
            log(DatabasesDiffer((me, *others)))

    def _open(self) -> None:
        if not self.standing.is_open:
            self.standing.is_open = True
            log(Serving())

    async def _is_needed(self) -> bool:
        """Whether the others wait for us to stop, going by our operator's latest word."""
        me, reports = self._settings.index, await self._reports()
        mine = replace(reports[me], written_off=self._disk.written_off)
        return recovery.should_stop(me, {**reports, me: mine})

    async def _reports(self) -> Reports:
        others = await self._peers.reports()
        assert self.report
        return others | {self._settings.index: self.report}

    def _amend(self, **changes: object) -> None:
        assert self.report
        self.report = replace(self.report, **changes)


def _caught_up(me: int, reports: Reports) -> dict[int, bytes]:
    """The tickets of the other replicas whose databases can be compared."""
    return {i: each.ticket for i, each in reports.items() if i != me and each.has_caught_up}


async def _commits(replica: Replica) -> bool:
    try:
        await replica.commit_nothing()
    except Unavailable:
        return False
    return True
