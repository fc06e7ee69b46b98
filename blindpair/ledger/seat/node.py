"""The ledger role. After a fault of its disk the seat starts again, within the same process."""

import asyncio
import contextlib
import gc
import sys
import time
from functools import partial

import msgspec

from blindpair.ledger import wire
from blindpair.ledger.agreement.messages import is_certified
from blindpair.ledger.dialling import Dialler
from blindpair.ledger.health import rival_books
from blindpair.ledger.seat.bookkeeper import Bookkeeper
from blindpair.ledger.seat.checkpoints import Checkpoints
from blindpair.ledger.seat.desk import Desk
from blindpair.ledger.seat.disk import Disk, DiskFault, Part, alone_in
from blindpair.ledger.seat.fetching import Fetcher
from blindpair.ledger.seat.holdings import Holdings
from blindpair.ledger.seat.peers import Peers
from blindpair.ledger.seat.status import Reporter
from blindpair.ledger.seat.voting import Fork, Voting
from blindpair.ledger.succession import Succession
from blindpair.ledger.wire import Standing, State
from blindpair.net.folder import Folder
from blindpair.net.links import Link, Links
from blindpair.net.logs import Event, log
from blindpair.net.member import background
from blindpair.net.metrics import serve_metrics

_TELL_EVERY_S = 1.0
_RETRY_S = 0.5
_OVERDUE_S = 3.0  # A confirmed block that is missing for so long is not merely on its way.
_STALLED_S = 10.0  # for one write to the journal
_FAR_BLOCKS = 32
_STRANGERS_PER_S = 20  # Their handshakes then take a twenty-fifth of a core. Members do not count.


class Settings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    dir: str  # the node's folder
    listen: str  # host:port to bind, for seats and callers
    metrics_listen: str = ""  # as in `MemberSettings`


class BadDisk(Event):
    reason: str
    set_aside: tuple[Part, ...]  # none if the disk has refused a write, or this too


class Forked(Event):
    height: int


class Seat:
    """From one start to the next fault. It tells the others how it is even while it has no disk."""

    def __init__(self, disk: Disk, links: Links, succession: Succession) -> None:
        self._disk, self._me, self.succession = disk, links.signer.public, succession
        self._fault: asyncio.Future[Exception] = asyncio.Future()
        self.holdings = Holdings(disk, links.signer, succession, self._end)
        self.peers = Peers(links, succession, self._greet)
        idle = State.FULL if disk.has_refused else State.CATCHING_UP
        self._idle: State | None = State.FORKED if disk.is_forked else idle  # while it has no disk
        self._has_news = asyncio.Event()

    async def run(self) -> None:
        """Raises `DiskFault` or `Fork`."""
        try:
            async with background(
                self._raise_fault(), self._keep_telling(), self._keep_reporting()
            ):
                await self._wait_for_disk()
                async with self.holdings.opened():
                    await self._work()
        finally:
            self._idle = State.AWAY
            self.peers.close()

    async def serve(self, link: Link) -> None:
        if guest := self.peers.guests.get(link.peer):
            hear, answer = partial(self._hear, link.peer), partial(self._answer, link.peer)
            await guest.serve(link, wire.decode_from_seat, hear, answer, self.holdings.make_room)
            return
        if link.peer in self.succession.former_keys:
            await self.peers.leavers.serve(link, wire.decode_from_seat, _ignore, self._tell_changes)
            return
        try:
            async with asyncio.timeout(_TELL_EVERY_S):
                await self.holdings.progress.until(lambda: not self._idle)
            await self.desk.serve(link)
        except TimeoutError:
            pass

    def standing(self) -> Standing:
        held = () if self._idle else (self.checkpoints.certified, self.checkpoints.ours)
        height = 0 if self._idle else self.holdings.height
        version, signed = self.succession.seats.version, tuple(filter(None, held))
        fork, used_bytes = self._disk.fork, 0 if self._idle else self.holdings.books.used_bytes
        state, now_s, faults = self._state(), int(time.time()), self.peers.faults()
        return Standing(
            state, height, version, now_s, signed, fork, used_bytes, self._applied(), faults
        )

    def _applied(self) -> int:
        return 0 if self._idle else max(0, self.keeper.height)

    async def _wait_for_disk(self) -> None:
        while True:
            if self._idle is not State.CATCHING_UP:
                await asyncio.sleep(_RETRY_S)
            if self._idle is not State.FORKED:
                with contextlib.suppress(OSError):
                    return await asyncio.to_thread(self._disk.prepare)
                self._idle = State.FULL

    async def _work(self) -> None:
        holdings, peers = self.holdings, self.peers
        recent = await holdings.on_journal.begin(holdings.journal.recent)
        if holdings.learn_seats(recent):  # A full disk may have refused that file.
            peers.follow()
        self.checkpoints = checkpoints = Checkpoints(holdings, peers)
        self.keeper = keeper = Bookkeeper(holdings, checkpoints)
        self.voting = voting = Voting(holdings, peers, keeper, recent)
        self.desk = Desk(holdings, keeper, voting, self.standing, peers.clock_s)
        fetcher = Fetcher(holdings, peers, voting, checkpoints)
        self._idle = None
        del recent
        try:
            if keeper.head and keeper.height:  # The books are a witness against an older journal.
                voting.confirm(keeper.height, keeper.head.name)
            async with background(
                checkpoints.keep_writing(),
                checkpoints.keep_certifying(),
                fetcher.keep_fetching_blocks(),
                fetcher.keep_asking_the_silent(),
                fetcher.keep_copying_checkpoints(),
            ):
                await keeper.run(voting.wake)
        finally:
            self._idle = State.AWAY
            voting.close()
            self.desk.close()
            await checkpoints.close()

    def _end(self, fault: Exception) -> None:
        if not self._fault.done():
            self._fault.set_result(fault)

    async def _raise_fault(self) -> None:
        raise await self._fault

    def _greet(self, seat: Dialler) -> None:
        seat.tell(self.standing())
        if not self._idle:
            self.voting.connected(seat.key)

    def _hear(self, seat: bytes, message: wire.FromSeat) -> None:
        if isinstance(message, Standing):
            self.peers.hear(seat, message, self._applied())
            if not self._idle and self.keeper.is_folding:
                self.voting.wake()
            ledger, last = self.succession.ledger, message.fork
            if last and not self._idle and is_certified(ledger, self.succession.keys, last):
                self.voting.confirm(last.height - 1, last.previous)  # So the other side stops too.
                self.voting.confirm(last.height, last.name)
        elif isinstance(message, wire.Gossip) and not self._idle:
            self.voting.hear(seat, message.packet)

    async def _answer(self, seat: bytes, request: wire.FromSeat) -> object:
        if self._idle or not (guest := self.peers.guests.get(seat)):
            return None
        holdings, checkpoints = self.holdings, self.checkpoints
        match request:
            case wire.AskBlocks(height):
                return await guest.work(holdings.on_journal, holdings.journal.since, height)
            case wire.AskPiece(name, number):
                return await guest.work(checkpoints.worker, checkpoints.piece, seat, name, number)
        return await self._tell_changes(request)

    async def _tell_changes(self, request: wire.FromSeat) -> object:
        if isinstance(request, wire.AskChanges):
            return self.succession.changes_after(request.version)[: wire.MOST_DECISIONS]
        return None

    def _state(self) -> State:
        if self.holdings.on_journal.busy_s > _STALLED_S:
            return State.STALLED
        if self._idle:
            return self._idle
        voting, saved = self.voting, self.holdings.journal.saved
        if self._me not in self.succession.keys:
            return State.UNSEATED
        is_overdue = time.monotonic() > voting.confirmed_at_s + _OVERDUE_S
        furthest = max([self.holdings.height, *self.peers.heights()])
        if is_overdue and voting.confirmed_height > furthest:
            return State.LACKS_BLOCKS
        is_filled = self.keeper.head and self.keeper.height + _FAR_BLOCKS > self.holdings.height
        if not is_filled or not (saved or voting.agreement.is_caught_up):
            return State.REFILLING
        if fault := self.peers.own_fault():
            return fault
        if not voting.agreement.is_caught_up:
            return State.CATCHING_UP
        has_quorum = len(self.peers.voters()) >= self.succession.quorum
        return State.SERVING if has_quorum else State.NO_QUORUM

    async def _keep_telling(self) -> None:
        def news() -> object:
            is_folding = not self._idle and self.keeper.is_folding  # Then the others wait for us.
            return (it := self.standing()).state, it.checkpoints, is_folding and it.applied

        while True:
            told = news()
            self.peers.tell(self.standing())
            self._has_news.set()
            if not self._idle:
                self.voting.wake()  # A change of seats may have waited for one to return.
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_TELL_EVERY_S):
                    await self.holdings.progress.until(lambda: news() != told)  # noqa: B023

    async def _keep_reporting(self) -> None:
        """Apart from the telling, since it waits for the disk."""
        reporter, has_served = Reporter(self._disk.folder), False
        while True:
            await self._has_news.wait()
            self._has_news.clear()
            ours = self.standing()
            seats = {
                address: ours.state if key == self._me else self.peers.state_of(key)
                for address, key in self.succession.seats.members
            }
            camps = rival_books({**self.peers.standings, self._me: ours}, len(seats))
            await asyncio.to_thread(reporter.report, ours, seats, bool(camps))
            if ours.state is State.SERVING and not has_served:
                has_served = True
                await asyncio.to_thread(self._disk.end_repair)


def _ignore(_: object) -> None:
    pass


async def run(settings: Settings, make_seat: type[Seat] = Seat) -> None:
    folder = Folder(settings.dir)
    disk, links = Disk(folder.path), Links(folder.signer())
    sys.setswitchinterval(0.001)  # Or each vote would wait 5 ms for the books' thread.
    gc.freeze()  # Or each full collection would stop the votes for 40 ms, to walk the modules.
    with alone_in(folder.path):
        succession = Succession.read(folder.path)
        seat = make_seat(disk, links, succession)
        async with (
            serve_metrics(settings.metrics_listen),
            links.serve(settings.listen, lambda link: seat.serve(link), None, _STRANGERS_PER_S),
        ):
            while True:
                try:
                    await seat.run()
                except DiskFault as fault:
                    gone = await asyncio.to_thread(disk.set_aside, fault.damaged)
                    log(BadDisk(fault.reason, gone))
                    disk.has_refused = not gone or gone != fault.damaged
                except Fork as fork:
                    log(Forked(fork.height))
                    disk.note_fork(fork.last)
                seat = make_seat(disk, links, succession)
