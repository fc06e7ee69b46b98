"""Keeps a machine enrolled with every registry, and its directory up to date.

No registry is trusted: all that they send is verified. Any one of them is enough, except for a
conflict, which counts once a majority have each sent it, and for an old line of the log. A notice
counts at once, so whoever learns of one tells all the registries. Otherwise a liar could split the
machines by it.

A service also hands back to each registry whatever lasting thing that registry has lost.
"""

import asyncio
import contextlib
import random
import time
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Any

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError, NotUpgraded, Outdated, PeerFault, Unavailable
from blindpair.base.hashing import digest
from blindpair.net import clock
from blindpair.net.keeper import Keeper
from blindpair.net.links import Link, Links, RateLimit
from blindpair.net.logs import Event, Key, log
from blindpair.protocol import heartbeat
from blindpair.protocol.config import Config, Registry, Role
from blindpair.protocol.directory import MAX_EPOCHS, Directory
from blindpair.protocol.enrolment import Enrolment
from blindpair.protocol.launching import Endorsement
from blindpair.protocol.log import witnesses
from blindpair.protocol.notices import (
    Complaint,
    DealersConflict,
    Lasting,
    Letter,
    Logged,
    Notice,
    Verdict,
    attest,
    write_letter,
)
from blindpair.protocol.patches import patched
from blindpair.protocol.roster import UNLIMITED, Certificate, Machine, Removal, Roster, SignedRoster

REQUEST_TIMEOUT_S = 30.0
NEWS_TIMEOUT_S = 2.0  # a peer may hear of a roster a moment before we do
REPORT_TRIES = 90
REPORT_PAUSE_S = 2.0
FIRST_RETRY_S = 0.1
LAST_RETRY_S = 4.0
SERVICE_RETRY_S = 0.25  # They are few, and must not wait at a full door as long as thousands do.
REFUSED_RETRY_S = 30.0
# How long one registry has for a download before we ask the next. It grows with the roster.
TURN_S = 0.5
TURN_S_PER_BYTE = 15e-6
MAX_LETTERS = 64
_LETTERS_REMEMBERED = 1024  # of each partner: more than it can write while their epoch is kept
_MOST_SHOWN = 2**16  # since a liar could go on for ever
LOG_READERS = (Role.GATEWAY, Role.JUDGE)


class EnrolmentRefused(Event):
    registry: Key
    objection: str


class _Replaced(Unavailable):
    pass


OnPrompt = Callable[[Link, heartbeat.Prompt], None]


def _ignore(_session: Link, _prompt: heartbeat.Prompt) -> None:
    pass


class Session:
    """One link to one registry."""

    def __init__(self, link: Link) -> None:
        self.link = link
        self.wanted: asyncio.Queue[Certificate] = asyncio.Queue(4 * MAX_EPOCHS)
        self.shown: set[bytes] = set()  # the names of the lasting notices that the registry has
        self.has_shown_all = asyncio.Event()
        self.listing_bytes = 0  # of the newest, by the registry's own word
        self._turn = asyncio.Lock()
        self._rate_limit = RateLimit()
        self._void = 0  # lines of its log that we have checked in vain, and not yet charged for
        self._replies: asyncio.Queue[heartbeat.Reply] = asyncio.Queue(1)

    async def run(self, *jobs: Coroutine[Any, Any, None]) -> None:
        """Until one of the jobs fails, as each does when the link breaks."""
        tasks = [asyncio.create_task(job) for job in jobs]
        try:
            # A TaskGroup would drop our own cancellation if the link broke at the same moment.
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        finally:
            self.end()
            for task in tasks:
                task.cancel()
            outcomes = await asyncio.gather(*tasks, return_exceptions=True)
        raise next(each for each in outcomes if isinstance(each, Exception))

    async def ask(self, request: heartbeat.Request) -> heartbeat.Reply:
        try:
            async with asyncio.timeout(REQUEST_TIMEOUT_S), self._turn:
                self.link.post(encode(request))
                return await self._replies.get()
        except TimeoutError:
            self.link.close()
            raise Unavailable("the registry did not reply") from None
        except asyncio.CancelledError:
            self.link.close()  # otherwise the next request would get this one's reply
            raise

    def end(self) -> None:
        """Fail any request under way, such as a verdict's, or it would wait out its timeout."""
        self.link.close()
        if self._replies.empty():
            self._replies.put_nowait(heartbeat.Ruling("the link broke"))

    def read_log(self, directory: Directory, update: heartbeat.Update) -> None:
        self._void += directory.add_words(update.log or (), self.link.peer)

    async def next_update(self, on_prompt: OnPrompt = _ignore) -> heartbeat.Update:
        void, self._void = self._void, 0
        await self._rate_limit.pay(void * heartbeat.FRAMES_PER_CHECK)
        while True:
            frame = await self.link.receive(heartbeat.LINK_SILENCE_S)
            await self._rate_limit.pay_for(frame)
            reply = heartbeat.decode_reply(frame)
            if isinstance(reply, heartbeat.Update):
                # Each may cost us signatures to check, and a frame holds hundreds.
                await self._rate_limit.pay(len(reply.notices) + len(reply.log or ()))
                return reply
            if isinstance(reply, heartbeat.Replaced):
                raise _Replaced("another link with our key has taken this one's place")
            if isinstance(reply, heartbeat.Weight):
                self.listing_bytes = reply.listing_bytes
            elif isinstance(reply, heartbeat.Prompt):
                on_prompt(self.link, reply)
                await self._rate_limit.pay(heartbeat.FRAMES_PER_CHECK)
            elif self._replies.full():
                raise PeerFault("the registry replied to nothing")
            else:
                self._replies.put_nowait(reply)


async def _accepts(session: Session, request: heartbeat.Request) -> bool:
    with contextlib.suppress(Unavailable):
        return await session.ask(request) == heartbeat.Ruling()
    return False


class Follower:
    def __init__(
        self, config: Config, links: Links, enrolment: Enrolment, keeper: Keeper | None = None
    ) -> None:
        """Only a service has a `keeper`."""
        self.directory, self.keeper = Directory(config), keeper
        self.hosted: Callable[[], int] = lambda: 0  # a volunteer's, for its heartbeats
        self.lent_gb = UNLIMITED  # likewise
        self.listening: heartbeat.Listening | None = None  # likewise; each new one is sent
        self.on_prompt: OnPrompt = _ignore
        self.on_dealers_conflict: Callable[[DealersConflict], None] = lambda _: None  # unchecked
        self.errands: list[Callable[[Session], Coroutine[Any, Any, None]]] = []  # for each link
        self.draining = False  # set it, and the registries remove this machine
        self.away_until_s = 0.0  # the same, until this time by the steady clock
        self.ready_version = config.version  # the latest that this machine is prepared for
        self.removal: Removal | None = None  # ours, in the last roster that listed us
        self.objection = ""  # a registry's reason, if the last to answer refused to enrol us
        self.endorsements: dict[bytes, tuple[Endorsement, ...]] = {}  # by registry, unchecked
        self.letters: asyncio.Queue[tuple[bytes, bytes]] = asyncio.Queue(
            MAX_LETTERS
        )  # with senders
        self._links, self.enrolment = links, enrolment
        self.sealing_keys: tuple[bytes, ...] = ()  # all that it holds, if its role replaces them
        self._reads_log = enrolment.machine.role in LOG_READERS
        self._changed = asyncio.Event()
        self._sessions: dict[Registry, Session] = {}
        self._asks: set[asyncio.Task[bool]] = set()  # the loop itself holds tasks only weakly
        self._verdicts: dict[bytes, Verdict] = {}  # our own, by the convict
        self._untold: dict[bytes, Verdict] = {}
        self._letters_had: dict[bytes, deque[bytes]] = {}  # their names, by sender
        self._whole_logs: set[bytes] = set()  # the registries that have told us all of theirs
        self._replaced_at: set[bytes] = set()  # those at which a copy of ours has our place

    @property
    def roster(self) -> Roster:
        """The newest. Raises `Unavailable` if there is none, or it has expired."""
        self.directory.newest.check_fresh(time.time())
        return self.directory.newest

    @property
    def registries_linked(self) -> int:
        return len(self._sessions)

    @property
    def is_replaced(self) -> bool:
        """By a copy of our folder that started later. We keep out of its way while it runs."""
        config = self.directory.config
        return sum(each.key in self._replaced_at for each in config.registries) >= config.majority

    @property
    def has_read_log(self) -> bool:
        """Until then, a gateway that has just started may not know of a rest."""
        return self.directory.is_told_by(self._whole_logs)

    async def run(self) -> None:
        """Follows the registries in force, and those that an amendment is about to bring in."""
        following: dict[Registry, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_telling())
            if self._reads_log:
                tasks.create_task(self._keep_sharing())
            while True:
                # Not a set, whose order would differ between two runs of one simulated seed.
                wanted = (*self.directory.config.registries, *self.directory.latest.registries)
                for registry in (each for each in wanted if each not in following):
                    following[registry] = tasks.create_task(self._follow_forever(registry))
                for registry in [each for each in following if each not in wanted]:
                    following.pop(registry).cancel()
                await self.changed()

    async def changed(self) -> None:
        """Wait for the next change to the directory."""
        await self._changed.wait()

    async def until(self, holds: Callable[[], object]) -> None:
        while not holds():
            await self.changed()

    async def roster_of(self, epoch: int) -> Roster:
        """A recent epoch's roster, waiting briefly if it has not reached us. Or `Unavailable`."""
        await self._briefly_until(lambda: self._has(epoch), NEWS_TIMEOUT_S)
        if not self._has(epoch):
            raise Unavailable("that epoch's roster is not known here")
        return self.directory.rosters[epoch]

    async def identify(self, key: bytes) -> Machine:
        """The machine behind a link. Raises `Unavailable` if no recent roster lists it."""
        await self._briefly_until(lambda: self.directory.machine(key), NEWS_TIMEOUT_S)
        if not (machine := self.directory.machine(key)):
            raise Unavailable("the peer is on no recent roster")
        return machine

    async def report(self, notice: Notice) -> None:
        """Apply a notice here, and tell the registries. `Unavailable` unless a majority took it."""
        self.take_notice(notice)
        await self.tell(notice)

    async def tell(self, notice: Notice) -> None:
        """As `report`, for a notice that is in force only once the registries pass it on.

        It waits for no more than a majority, or one registry could hold up every next report.
        """
        await self._tell(notice, self.directory.config.majority)

    async def pass_on(self, partner: bytes, body: bytes) -> None:
        """A letter to a recent partner. It returns once so many registries took it, each while
        it heard the partner, that the rest could not remove that machine. Or else `Unavailable`."""
        signer, directory = self._links.signer, self.directory
        shared = [
            at for at, it in directory.rosters.items() if it.partner(partner) == signer.public
        ]
        if not shared:
            raise Unavailable("no recent roster pairs the two")
        enough = len(directory.config.registries) - directory.config.majority + 1
        await self._tell(write_letter(signer, shared[-1], body), enough)

    async def summon(self, dealer: bytes) -> None:
        """Have that dealer told to link to us. It returns once so many registries have told it
        that it must obey, even if one of them lies. Or else `Unavailable`."""
        config = self.directory.config
        enough = min(len(config.registries), witnesses(config) + 1)
        await self._ask_all(lambda session: _accepts(session, heartbeat.Summon(dealer)), enough)

    async def _tell(self, notice: Notice, enough: int) -> None:
        await self._ask_all(lambda session: self._offer(session, notice), enough)

    async def _ask_all(
        self, request: Callable[[Session], Coroutine[Any, Any, bool]], enough: int
    ) -> None:
        asks = [asyncio.create_task(request(each)) for each in self._sessions.values()]
        for ask in asks:
            self._asks.add(ask)
            ask.add_done_callback(self._asks.discard)
        taken = 0
        while taken < enough:
            if not (waiting := [ask for ask in asks if not ask.done()]):
                raise Unavailable("too few registries took the report")
            await asyncio.wait(waiting, return_when=asyncio.FIRST_COMPLETED)
            taken = sum(ask.result() for ask in asks if ask.done())

    async def _offer(self, session: Session, notice: Notice) -> bool:
        """Whether that registry took it. An amendment may have got there before a verdict."""
        if await _accepts(session, heartbeat.Report(notice)):
            return True
        second = self._second(notice)
        return second is not None and await _accepts(session, second)

    def _second(self, notice: Notice) -> heartbeat.Second | None:
        if not (isinstance(notice, Verdict) and self.enrolment.machine.role is Role.JUDGE):
            return None
        claim = notice.conviction
        return heartbeat.Second(claim, attest(self._links.signer, self.enrolment, claim))

    async def insist(self, notice: Notice) -> None:
        """Report it until a majority has taken it, for a while, or for good if it is a verdict.

        No registry takes a void one, so it is repeated: a verdict may yet give its maker a voice.
        """
        self.take_notice(notice)
        if isinstance(notice, Verdict):
            self._verdicts[notice.conviction.key] = notice
        for _ in range(REPORT_TRIES):
            with contextlib.suppress(Unavailable):
                await self.tell(notice)
                return
            await asyncio.sleep(REPORT_PAUSE_S)
        if isinstance(notice, Verdict):
            self.keep_reporting(notice)

    def keep_reporting(self, verdict: Verdict) -> None:
        """Tell it until a majority has taken it, and again whenever we link to a registry.

        That registry may have lost its disk, or have been away for any length of time.
        """
        convict = verdict.conviction.key
        self._verdicts[convict] = self._untold[convict] = verdict
        self._announce()

    async def _keep_telling(self) -> None:
        while True:
            await self.until(lambda: self._untold)
            verdict = self._untold.pop(convict := next(iter(self._untold)))
            try:
                await self.report(verdict)
            except (Unavailable, PeerFault):  # Its judges may be of an amendment yet to reach us.
                if convict in self._verdicts or self.directory.would_take(verdict):
                    self._untold[convict] = verdict
                await asyncio.sleep(REPORT_PAUSE_S)

    async def _keep_sharing(self) -> None:
        """A host or a registry may have shown a notice to us alone."""
        directory = self.directory
        while True:
            await self.until(lambda: directory.log.unshared(directory.config))
            await asyncio.sleep(REPORT_PAUSE_S)  # As a rule, the others' words are on their way.
            for entry in directory.log.unshared(directory.config):
                if entry.notice.epoch in directory.rosters:
                    with contextlib.suppress(Unavailable):
                        await self.tell(entry.notice)

    async def _follow_forever(self, registry: Registry) -> None:
        retry_s, is_volunteer = FIRST_RETRY_S, self.enrolment.machine.role is Role.VOLUNTEER
        most_s = LAST_RETRY_S if is_volunteer else SERVICE_RETRY_S
        while True:
            started_s = time.monotonic()
            try:
                with await self._links.dial(registry.address, registry.key) as link:
                    await self._join(link)
                    await self._follow(registry, Session(link))
            except NotUpgraded as error:  # We wait for the groups, or this registry lies.
                await self._stay_away(registry.key, str(error))
            except _Replaced:
                self._replaced_at.add(registry.key)
                await asyncio.sleep(FIRST_RETRY_S)
            except Outdated:
                raise
            except BlindpairError:
                has_lasted = time.monotonic() - started_s > heartbeat.LINK_SILENCE_S
                retry_s = FIRST_RETRY_S if has_lasted else min(1.5 * retry_s, most_s)
                await asyncio.sleep(random.uniform(retry_s / 2, retry_s))

    async def _join(self, link: Link) -> None:
        join = heartbeat.Rejoin if link.peer in self._replaced_at else heartbeat.Join
        ruling = await link.call(join(self.enrolment), heartbeat.decode_reply, REQUEST_TIMEOUT_S)
        self.objection = ruling.objection if isinstance(ruling, heartbeat.Ruling) else ""
        if self.objection:
            await self._stay_away(link.peer, self.objection)
            raise Unavailable("the registry refused the enrolment")
        if link.peer in self._replaced_at:
            self._replaced_at.remove(link.peer)
            self._announce()

    async def _stay_away(self, registry: bytes, objection: str) -> None:
        self.objection = objection
        log(EnrolmentRefused(registry, objection))
        await asyncio.sleep(REFUSED_RETRY_S)

    async def _follow(self, registry: Registry, session: Session) -> None:
        self._sessions[registry] = session
        for verdict in list(self._verdicts.values()):
            self.keep_reporting(verdict)
        jobs = [job(session) for job in (self._heartbeat, self._listen, self._download)]
        jobs += (errand(session) for errand in self.errands)
        if self.keeper:
            jobs += self._hand_back(session), self.keeper.keep_offering(self._links, registry)
        try:
            await session.run(*jobs)
        finally:
            del self._sessions[registry]

    async def _hand_back(self, session: Session) -> None:
        """The lasting notices that we had before this link, and that its registry does not show."""
        lacking, pause_s = self.directory.lasting, REPORT_PAUSE_S
        await session.has_shown_all.wait()
        while True:
            lacking = [  # It may have yet to hear of an amendment, or from a second judge.
                notice
                for notice in lacking
                if notice.name not in session.shown
                and (self.directory.would_take(notice) or self._second(notice))
                and not await self._offer(session, notice)
            ]
            await asyncio.sleep(pause_s)
            pause_s = min(2 * pause_s, REFUSED_RETRY_S)

    async def _heartbeat(self, session: Session) -> None:
        # A registry of release 0.4.0 would hang up on one, before its roster had shown us why.
        await self.until(lambda: not self.directory.latest.awaits_upgrade)
        newest = self.directory.newest.signed.certificate if self.directory.rosters else None
        told: tuple[bytes, ...] = ()
        listening, beat_at_s = None, clock.now_s()
        while True:
            # Our timers stand still in sleep, so we would go on waiting on a link long dead.
            if clock.now_s() - beat_at_s > heartbeat.LINK_SILENCE_S:
                raise Unavailable("this machine has slept")
            beat_at_s = clock.now_s()
            if self.listening != listening:
                session.link.post(encode(listening := self.listening))
            is_leaving = self.draining or time.monotonic() < self.away_until_s
            beat = heartbeat.Heartbeat(is_leaving, self.ready_version, self.hosted(), newest)
            beat = replace(beat, lent_gb=self.lent_gb)
            if told != self.sealing_keys:
                told = self.sealing_keys
                beat = replace(beat, enrolment=self.enrolment, sealing_keys=told)
            session.link.post(encode(beat))
            newest = None
            # The registries go by an amendment's rules a little before it is in force.
            configs = (self.directory.config, self.directory.latest)
            await asyncio.sleep(min(config.rules.heartbeat_s for config in configs))

    async def _listen(self, session: Session) -> None:
        while update := await session.next_update(self.on_prompt):
            if update.chain:
                self.directory.add_chain(update.chain)
                self._announce()
            for notice in update.notices:
                self._acknowledge(session, notice)
                # Around an amendment, an honest registry may know of other groups than we do.
                with contextlib.suppress(PeerFault):
                    self._take_told(notice, session.link.peer)
                    if isinstance(notice, Lasting) and not session.has_shown_all.is_set():
                        session.shown.add(notice.name)
            is_last = len(update.notices) < heartbeat.MAX_NOTICES_PER_REPLY
            if is_last or len(session.shown) >= _MOST_SHOWN:
                session.has_shown_all.set()
            if self._reads_log:
                self._take_log(session, update)
            # Its own alone, or it could bury another registry's under false ones.
            if own := tuple(e for e in update.endorsements if e.key == session.link.peer.hex()):
                self.endorsements[session.link.peer] = own
            for certificate in update.certificates:
                if not self._take_certificate(certificate):
                    await session.wanted.put(certificate)

    def _take_told(self, notice: Notice, registry: bytes) -> None:
        if isinstance(notice, Complaint):  # Our partner says that a check has failed.
            if self.directory.add_mail(notice, time.time()):
                self._announce()
        elif isinstance(notice, DealersConflict):  # We are one of the two.
            self.on_dealers_conflict(notice)
        elif not isinstance(notice, Logged) and self.take_notice(notice, registry):
            if isinstance(notice, Verdict):
                self._untold[notice.conviction.key] = notice
            elif isinstance(notice, Letter) and self._is_for_us(notice):
                self._take_letter(notice)

    def _take_letter(self, letter: Letter) -> None:
        """Each once, or a registry could keep us answering old ones until a new one was overdue."""
        self._letters_had = {k: it for k, it in self._letters_had.items() if self._was_partner(k)}
        had = self._letters_had.setdefault(letter.sender, deque(maxlen=_LETTERS_REMEMBERED))
        if letter.name not in had and not self.letters.full():
            had.append(letter.name)
            self.letters.put_nowait((letter.sender, letter.body))

    def _acknowledge(self, session: Session, notice: Notice) -> None:
        """It proves only the line, so a letter that we cannot use must not make us seem deaf."""
        if isinstance(notice, Letter):
            session.link.post(encode(heartbeat.Read(notice.name)))

    def _was_partner(self, key: bytes) -> bool:
        own = self.enrolment.machine.key
        return any(roster.partner(own) == key for roster in self.directory.rosters.values())

    def _is_for_us(self, letter: Letter) -> bool:
        roster = self.directory.rosters[letter.epoch]
        return roster.partner(letter.sender) == self.enrolment.machine.key

    def _take_log(self, session: Session, update: heartbeat.Update) -> None:
        before = self.directory.log.changes, self.has_read_log
        session.read_log(self.directory, update)
        if update.is_log_whole:
            self._whole_logs.add(session.link.peer)
        if before != (self.directory.log.changes, self.has_read_log):
            self._announce()

    async def _download(self, session: Session) -> None:
        while True:
            await self._catch_up(session, await session.wanted.get())

    async def _catch_up(self, session: Session, certificate: Certificate) -> None:
        epoch, rank = certificate.version.epoch, self.rank(session)
        await self._briefly_until(lambda: self._has(epoch), rank * TURN_S)
        weight_s = session.listing_bytes * TURN_S_PER_BYTE  # which has been told by now
        await self._briefly_until(lambda: self._has(epoch), rank * weight_s)
        if not self._has(epoch):
            await self._fetch(session, certificate)
        self._take_certificate(certificate)

    async def _fetch(self, session: Session, certificate: Certificate) -> None:
        request = heartbeat.Fetch(epoch := certificate.version.epoch)
        if known := self._newest_signed():
            request = heartbeat.FetchSince(epoch, known.certificate.version.listing_digest)
        match await session.ask(request):
            case heartbeat.Fetched(signed) if signed:
                self._take_roster(signed)
            case heartbeat.Patched(patch) if known:
                self._take_patch(known, patch, certificate)

    def _take_patch(self, known: SignedRoster, patch: bytes, certificate: Certificate) -> None:
        self._take_roster(patched(known, patch, certificate))

    def _newest_signed(self) -> SignedRoster | None:
        return self.directory.newest.signed if self.directory.rosters else None

    def rank(self, session: Session) -> int:
        """Each machine orders the registries its own way, which spreads the downloads evenly."""
        key = self.enrolment.machine.key
        order = sorted(self._sessions, key=lambda each: digest("download order", key, each.key))
        return [self._sessions[registry] for registry in order].index(session)

    def _has(self, epoch: int) -> bool:
        return epoch in self.directory.rosters

    def _take_roster(self, signed: SignedRoster) -> None:
        self.directory.add_roster(signed)
        self._note_removal()
        self.directory.forget(time.time())
        self._announce()

    def _note_removal(self) -> None:
        key = self.enrolment.machine.key
        for roster in self.directory.rosters.values():
            if roster.machine(key):
                self.removal = roster.removals.get(key)

    def take_notice(self, notice: Notice, sender: bytes = b"") -> bool:
        if is_news := self.directory.add_notice(notice, time.time(), sender):
            self._announce()
        return is_news

    def _take_certificate(self, certificate: Certificate) -> bool:
        """Whether we hold the listing that it belongs to."""
        roster = self.directory.rosters.get(certificate.version.epoch)
        if roster and certificate.version.number > roster.version:
            roster.amend(certificate)
            self._note_removal()
            self._announce()
        return roster is not None

    async def _briefly_until(self, holds: Callable[[], object], limit_s: float) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(limit_s):
                await self.until(holds)

    def _announce(self) -> None:
        self._changed.set()
        self._changed = asyncio.Event()
