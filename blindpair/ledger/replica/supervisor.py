"""Starts and stops this replica's etcd, and says when its database may be believed.

One life of etcd is one turn of `Supervisor.run`: report our disk, wait until `recovery` or the
running ledger lets us start, start, and watch. Whatever goes wrong, the next turn begins anew.
"""

import asyncio
import contextlib
import os
import statistics
import time

from msgspec.structs import replace

from blindpair.base.errors import Unavailable
from blindpair.ledger.connection import Replica, Services
from blindpair.ledger.replica import recovery
from blindpair.ledger.replica.checker import Checker, alert_those_unlike
from blindpair.ledger.replica.comparison import Standing, fingerprints
from blindpair.ledger.replica.disk import Disk, DiskFailed, despite_disk_errors
from blindpair.ledger.replica.etcd import Etcd
from blindpair.ledger.replica.migration import migrate
from blindpair.ledger.replica.pace import LeadGivenUp
from blindpair.ledger.replica.peers import Peers
from blindpair.ledger.replica.recovery import Flaw, Report, Reports, Step
from blindpair.ledger.replica.seating import Seating
from blindpair.ledger.replica.settings import Settings, majority
from blindpair.ledger.replica.state import CRASHES_OF_DAMAGE, Origin, Record, State
from blindpair.ledger.replica.wal import Log
from blindpair.net.logs import Event, log

_POLL_S = 0.2
_PROBE_EVERY_S = 2.0  # Each probe is a commit, and they are most of what an idle ledger costs.
_ELECTION_PATIENCE_S = 4.0  # Without a commit for this long, an election is not going to help.
_LEADERS_TRIES = 3  # A leader that fails so many probes in a row lets another lead.
_START_PATIENCE_S = 60.0  # It doubles each time that it runs out: a large ledger is slow to load.
_CATCH_UP_PATIENCE_S = 600.0
_TURN_PAUSE_S = 0.5  # Each look has all the others commit.
_DISK_PAUSE_S = 2.0
_LONGEST_TURN_S = 10.0  # Any more was a pause of our own, in which etcd was not late.


class Decided(Event):
    step: Step


class Awaiting(Event):
    """The ledger has stopped, and cannot start until these replicas report or are written off."""

    replicas: tuple[int, ...]


class Furthest(Event):
    """The recovery starts from this replica's log."""

    replica: int


class BadDisk(Event):
    replica: int
    flaw: Flaw


class OriginUnknown(Event):
    """Nothing shows that our database was ever checked, so it counts as a damaged one."""


class CannotBeChecked(Event):
    """Our database is a copy, and too few that count are there to match it."""


def _has_passed(since_s: float, seconds: float) -> bool:
    return time.monotonic() > since_s + seconds


class Supervisor:
    def __init__(self, settings: Settings, disk: Disk, peers: Peers, own: Services) -> None:
        self._me, self._disk, self._peers, self._own = settings.index, disk, peers, own
        self._etcd = Etcd(settings, disk)
        self.standing = Standing(disk.database_file)
        self.report: Report | None = None
        self._crashes = 0
        self._patience_s = _START_PATIENCE_S
        self._said: list[Event] = []

    async def run(self) -> None:
        while True:
            pause_s = _POLL_S
            try:
                await self._use_ticket(await self._draw_ticket())
            except Unavailable:
                pass
            except OSError as error:  # Most likely the disk is full, and will not stay so.
                log(DiskFailed(error.errno or 0))
                pause_s = _DISK_PAUSE_S
            finally:
                self._etcd.stop()
                self.standing.reset()
            await asyncio.sleep(pause_s)

    # Before etcd starts

    async def _draw_ticket(self) -> State:
        self.report = None
        state = await asyncio.to_thread(self._read_disk)
        self.report = report = state.report(os.urandom(32))
        if state.is_unknown:
            log(OriginUnknown())
        if isinstance(report.disk, Flaw) and not report.is_founding:
            log(BadDisk(self._me, report.disk))
        return state

    def _read_disk(self) -> State:
        disk = self._disk
        with despite_disk_errors():
            migrate(disk)
            disk.sweep()
        state = disk.state(self._crashes)
        with despite_disk_errors():
            found = state.log
            is_voter = isinstance(found, Log) and found.member in found.voters
            if isinstance(found, Log) and is_voter and disk.is_copy_of_ours(found):
                disk.note_check(state.database_file, found.index)
                return disk.state(self._crashes)
        return state

    async def _use_ticket(self, state: State) -> None:
        deadline = time.monotonic() + self._patience_s
        while time.monotonic() < deadline:
            reports, seats = await self._reports(), len(self._peers.seats)
            step = recovery.next_step(self._me, seats, reports)
            if step is Step.NEW_TICKET or self._disk.has_changed(state):
                return
            if step in (Step.FOUND, Step.RESUME, Step.STAND_IN):
                await self._follow_plan(state, step, reports)
                return
            is_any_running = any(each.started for each in reports.values())
            if is_any_running and (sponsor := await self._peers.sponsor()):
                if state.has_room and await self._returns_to(state, sponsor, reports):
                    await self._watch()
                    return
                await asyncio.sleep(_TURN_PAUSE_S)
            elif step is Step.AGREE:
                self._amend(agreed=recovery.tickets(reports))
            elif step is Step.WAIT_FOR_OPERATOR:
                flaws = recovery.bad_disks(seats, reports).items()
                self._say(*(BadDisk(*each) for each in flaws), Decided(step))
                self._patience_s = _START_PATIENCE_S
            elif absent := recovery.awaited(self._me, seats, reports):
                self._say(Awaiting(tuple(sorted(absent))))
            await asyncio.sleep(_POLL_S)
        self._patience_s *= 2 if self._ours.agreed else 1
        # etcd may have crashed for a reason that has passed, so it gets one more try.
        self._crashes = min(self._crashes, CRASHES_OF_DAMAGE - 1)

    # The four ways to start

    async def _follow_plan(self, state: State, step: Step, reports: Reports) -> None:
        self._begin(step)
        seats, (leader, best) = self._peers.seats, recovery.furthest(reports) or (self._me, None)
        if step is not Step.FOUND:
            log(Furthest(leader))
            self.standing.sole_peer = None if leader == self._me else seats[leader].client
        if step is Step.FOUND:
            self._etcd.found([each.peer_urls()[0] for each in seats])
        elif step is Step.RESUME:
            self._resume(state)
        else:
            assert best
            await self._stand_in(state, leader, best.voters | best.learners)
        has_failed = not await self._watch() and self._etcd.has_crashed
        if has_failed and step is Step.RESUME and 0 < self._crashes < CRASHES_OF_DAMAGE:
            # If the others went on without us, we would join and never learn that our disk is bad.
            self._resume(state)
            await self._watch()

    def _resume(self, state: State) -> None:
        try:
            if not self._disk.keep_database(state.database_file):
                raise Unavailable("the data that we reported has been replaced")
            self._etcd.resume()
        except OSError:  # It counts as a crash, or every plan might rely on us again.
            self._crashes += self._disk.has_room()
            raise

    async def _stand_in(self, state: State, leader: int, known: frozenset[int]) -> None:
        """Only for a member `known` to the plan: a learner may have a former one's address. etcd
        exits if the others have changed since we asked. So we ask again, until it runs."""
        ours = self._peers.seats[self._me].peer_urls()
        deadline = time.monotonic() + self._patience_s
        while time.monotonic() < deadline and not await self._is_needed():
            if self._etcd.alive:
                with contextlib.suppress(Unavailable):
                    await self._own.status()  # It answers only once it has been sent a database.
                    return
                await self._admit_all_if_any_commits()
            elif await self._peers.sponsor():
                break
            elif any(map((votes := await self._peers.votes_at(leader, known)).get, ours)):
                port = int(votes.get(ours[1], False))
                self._etcd.enter(port, sorted(votes), state.successor(Step.STAND_IN))
                self._rely_on(port)
            await asyncio.sleep(_POLL_S)
        raise Unavailable("the plan has gone on without us, or failed")

    async def _admit_all_if_any_commits(self) -> None:
        """The plan has then worked, and another than the furthest may lead by now."""
        if self.standing.sole_peer and await self._peers.sponsor():
            self.standing.sole_peer = None

    async def _returns_to(self, state: State, sponsor: Replica, reports: Reports) -> bool:
        seating = Seating(sponsor, self._peers.seats, self._me)
        if not await seating.is_our_turn(reports):
            return False
        copy_fits = self._disk.has_room_for((await sponsor.status()).dbSize)
        is_needed = copy_fits and not await self._do_others_agree()
        step = state.way_back(await seating.voters(), is_needed=is_needed, copy_fits=copy_fits)
        if step is Step.WAIT:
            self._say(BadDisk(self._me, Flaw.FULL))
            return False
        self._begin(step)
        if step is Step.RESUME:
            self._resume(state)
        else:
            await self._join(state, sponsor, seating)
        return True

    async def _do_others_agree(self) -> bool:
        theirs = await fingerprints(self._peers.replicas)
        usual = statistics.mode(theirs.values() or [(0, 0)])
        differing = await alert_those_unlike(usual, theirs, self._peers)
        return len(theirs) - len(differing) >= majority(len(self._peers.seats))

    async def _join(self, state: State, sponsor: Replica, seating: Seating) -> None:
        learner, port, urls = await seating.add_learner(await self._reports(), self._disk.port)
        await sponsor.commit_nothing()
        fresh_index = (await sponsor.status()).raftAppliedIndex
        self._etcd.enter(port, urls, state.successor(Step.JOIN))
        began_s = time.monotonic()
        while self._etcd.alive and not _has_passed(began_s, _CATCH_UP_PATIENCE_S):
            with contextlib.suppress(Unavailable):
                # etcd's own test would let us vote at nine tenths of the leader's log.
                if (await self._own.status()).raftAppliedIndex >= fresh_index:
                    return await self._take_seat(learner, port)
            is_slow = _has_passed(began_s, _ELECTION_PATIENCE_S)
            if is_slow and not await self._peers.sponsor() and await self._is_needed():
                break
            await asyncio.sleep(_POLL_S)
        if self._etcd.has_crashed:  # Each try costs the others a comparison, and a joiner its turn.
            await asyncio.sleep(_DISK_PAUSE_S)
        raise Unavailable("the join did not finish")

    async def _take_seat(self, learner: int, port: int) -> None:
        """The sponsor with which we began may have gone since."""
        if not (sponsor := await self._peers.sponsor()):
            raise Unavailable("the others cannot commit")
        self._rely_on(port)
        await Seating(sponsor, self._peers.seats, self._me).take_seat(learner)

    def _begin(self, step: Step) -> None:
        self._amend(started=step)
        self._said = []
        log(Decided(step))

    def _rely_on(self, port: int) -> None:
        """Before the data there can vote: from now on it is what we report."""
        self._disk.port = port
        self._amend(database=self._ours.database.replaced)

    # While etcd runs

    async def _watch(self) -> bool:
        """Returns when etcd has exited or should be stopped, and says whether it ever committed."""
        checker = Checker(self._disk, self._peers, self._own, self.standing, self._reports)
        committed_at_s = served_at_s = turned_at_s = time.monotonic()
        has_committed, failures, late_s, loading_s, log_folder = False, 0, 0.0, 0.0, None
        # etcd goes on with files that have been deleted, and would vote for what it cannot keep.
        while self._etcd.alive and log_folder in (None, log_folder := self._disk.log_folder()):
            if await self._commits():
                if await checker.finds_damage():
                    self._give_way()
                    return True
                self._amend(database=checker.kind(self._ours.database))
                committed_at_s, has_committed, failures = time.monotonic(), True, 0
                if self.standing.is_open:
                    served_at_s, self._patience_s = committed_at_s, _START_PATIENCE_S
                    self._crashes, self._said = 0, []
            elif _has_passed(committed_at_s, _ELECTION_PATIENCE_S) and await self._is_needed():
                break
            elif has_committed:
                await self._lead_only_if_able(failures := failures + 1)
            else:
                await self._admit_all_if_any_commits()
            is_ill = _has_passed(served_at_s, _ELECTION_PATIENCE_S)
            is_late = is_ill and await self._may_start_over(checker, has_run=has_committed)
            turn_s, turned_at_s = time.monotonic() - turned_at_s, time.monotonic()
            late_s = late_s + min(turn_s, _LONGEST_TURN_S) if is_late else 0.0
            if late_s and not has_committed:
                loading_s = max(loading_s, late_s + _ELECTION_PATIENCE_S)
            if late_s and late_s + _ELECTION_PATIENCE_S > self._patience_s:
                break
            # One that has just started tries again soon. One that is stuck must not fill the log.
            is_well, ill_s = self.standing.is_open and not failures, time.monotonic() - served_at_s
            await self._rest(_PROBE_EVERY_S if is_well else min(_PROBE_EVERY_S, ill_s / 10))
        # Also if another's patience ran out first, or ours would next time.
        self._patience_s = max(self._patience_s, 2 * loading_s)
        self._crashes += self._etcd.has_crashed and self._disk.has_room()
        return has_committed

    async def _commits(self) -> bool:
        lapsing = self._disk.written_off  # One that comes during the probe may be needed.
        if not await self._own.probe():
            return False
        self.standing.sole_peer = None
        with despite_disk_errors():
            self._disk.written_off -= lapsing
            self._disk.note_founding(is_founding=False)
        return True

    def _give_way(self) -> None:
        """A copy that differs is only given up: the bad disk may be the leader's."""
        if self.standing.counts:
            self._crashes = CRASHES_OF_DAMAGE  # in case the disk takes no record
            self._disk.record = Record(Origin.OUTVOTED)

    async def _may_start_over(self, checker: Checker, *, has_run: bool) -> bool:
        """While we do not serve. It also holds our etcd still while our copy cannot be checked:
        if the log went on by our vote, the databases that count would fall so far behind that
        they were replaced by copies too."""
        seats, reports = len(self._peers.seats), await self._reports()
        is_hopeless = checker.is_hopeless(reports)
        self._etcd.hold(is_held=is_hopeless)
        latest = self._with_latest_word(reports)
        absent = tuple(sorted(recovery.awaited(self._me, seats, latest)))
        if is_hopeless:
            wait = Awaiting(absent) if absent else Decided(Step.WAIT_FOR_OPERATOR)
            self._say(CannotBeChecked(), wait)
            # Only a recovery makes use of a new write-off.
            has_run = latest[self._me].written_off <= reports[self._me].written_off
        elif absent and not has_run:
            self._say(Awaiting(absent))
        serving = await self._peers.serving()
        return recovery.may_start_over(self._me, seats, latest, serving, has_run=has_run)

    async def _rest(self, at_most_s: float) -> None:
        until_s, was_open = time.monotonic() + at_most_s, self.standing.is_open
        while self._etcd.alive:
            await asyncio.sleep(_POLL_S)
            has_news = was_open and (self.standing.is_in_doubt or not self.standing.is_open)
            if has_news or time.monotonic() > until_s:
                return

    async def _lead_only_if_able(self, failures: int) -> None:
        """A slow leader's heartbeats still prevent an election, while every call times out. Raft
        hands the lead only to a voter that has the whole log."""
        turn, rest = divmod(failures, _LEADERS_TRIES)
        with contextlib.suppress(Unavailable):
            if not rest and await self._own.claims_lead():
                log(LeadGivenUp())
                await self._own.pass_lead(turn)

    async def _is_needed(self) -> bool:
        """Whether the others wait for us to stop, going by our operator's latest word."""
        reports = self._with_latest_word(await self._reports())
        return recovery.should_stop(self._me, len(self._peers.seats), reports)

    def _with_latest_word(self, reports: Reports) -> Reports:
        return {**reports, self._me: replace(self._ours, written_off=self._disk.written_off)}

    async def _reports(self) -> Reports:
        return await self._peers.reports() | {self._me: self._ours}

    @property
    def _ours(self) -> Report:
        assert self.report
        return self.report

    def _amend(self, **changes: object) -> None:
        self.report = replace(self._ours, **changes)

    def _say(self, *events: Event) -> None:
        """Once, however long we wait."""
        if self._said != list(events):
            self._said = list(events)
            for event in events:
                log(event)
