"""The registry's side of every link: enrolment, heartbeats, rosters and reports."""

import asyncio
import contextlib
import math
from collections import Counter
from collections.abc import AsyncIterator, Callable, Hashable, Iterator
from functools import lru_cache, partial

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault, Unavailable
from blindpair.base.signing import Signer
from blindpair.ledger.calls import PATIENCE_S as LEDGER_PATIENCE_S
from blindpair.net.files import Files
from blindpair.net.folder import Folder
from blindpair.net.follower import LOG_READERS
from blindpair.net.keeper import Keeper
from blindpair.net.links import Link, Links, RateLimit
from blindpair.net.member import background
from blindpair.net.sweeps import Sweeper
from blindpair.protocol import heartbeat, launching
from blindpair.protocol.amendments import Chain, lineage
from blindpair.protocol.config import Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.envelopes import Terms
from blindpair.protocol.log import Word
from blindpair.protocol.notices import (
    Accusation,
    Complaint,
    ConflictNotice,
    DealersConflict,
    Ground,
    Lasting,
    Letter,
    Notice,
    Revocation,
    Verdict,
)
from blindpair.protocol.patches import last_step, make_patch
from blindpair.protocol.progress import Extent
from blindpair.protocol.roster import MAX_ROSTER_BYTES, Certificate, Machine, Roster
from blindpair.registry.archive import Archive
from blindpair.registry.attendance import Attendance, Presence
from blindpair.registry.locating import Locator, note_summons
from blindpair.registry.news import News
from blindpair.registry.probing import Prober, Turnstile
from blindpair.registry.rounds import Rounds, briefly
from blindpair.registry.upholding import Seconds, saved_words

MAX_DOWNLOADS = 16
MAX_DOWNLOADS_PER_GROUP = 4
MAX_QUEUED_PER_CALLER = 16
MAX_QUEUED_S = 30.0  # at the door's pace, under half of the links can then be queued
STRANGER_GAP_S = 0.5
_CONFIGS_ENDORSED = 5
_UNSWEPT_LINKS = 500  # Their heartbeats take a fortieth of a core, so they can be read at once.
_LARGE_BYTES = 2**15  # of a listing, which then has about 230 machines
_LOCATED_PER_FRAME = 16  # in what a link's rate is charged
_UNHURRIED_S = 0.1  # Heartbeats this far apart are well within a link's rate.


class Turns:
    """A queue for each caller, so that one who asks much, or reads slowly, delays only itself."""

    def __init__(self, at_once: int, most: float = math.inf) -> None:
        self._at_once, self._most = at_once, most
        self._queues: dict[Hashable, asyncio.Semaphore] = {}
        self._lengths: Counter[Hashable] = Counter()

    @contextlib.asynccontextmanager
    async def of(self, caller: Hashable) -> AsyncIterator[None]:
        if self._lengths[caller] >= self._most:
            raise Unavailable("the caller has too many requests waiting")
        self._lengths[caller] += 1
        try:
            async with self._queues.setdefault(caller, asyncio.Semaphore(self._at_once)):
                yield
        finally:
            self._lengths[caller] -= 1
            if not self._lengths[caller]:
                del self._lengths[caller], self._queues[caller]


class Feed:
    """What has been told on one link: to a machine, or else to another registry."""

    def __init__(self, directory: Directory, machine: Machine | None, signer: Signer) -> None:
        self._directory, self._machine, self._signer = directory, machine, signer
        self._reads_log = machine is None or machine.role in LOG_READERS
        self._words: dict[bytes, Word] = {}  # by the entry's name
        self._whole_at: int | None = None  # the log's count of changes when all had been told
        self._certificates: list[Certificate] = []  # newest first
        self._weighed = 0  # the last epoch whose size was considered
        self._told: set[bytes] = set()
        self._hearings: dict[bytes, Terms] = {}  # of the conflicts that it was told, by manifest
        self._chain: Chain | None = None

    def take(self, *, gives_rosters: bool = True) -> heartbeat.Update | None:
        rosters = self._directory.rosters if gives_rosters else {}
        told = self._certificates
        self._certificates = now = [each.signed.certificate for each in reversed(rosters.values())]
        certificates = () if now == told else tuple(it for it in now if it not in told)
        notices = self._take_notices()
        chain = None if self._chain is self._directory.chain else self._directory.chain
        self._chain = self._directory.chain
        # The chain and the verdicts come before the log.
        has_room = not chain and len(notices) < heartbeat.MAX_NOTICES_PER_REPLY
        is_due = self._reads_log and has_room and self._whole_at != self._directory.log.changes
        if not (certificates or notices or chain or is_due):
            return None
        is_mirror = self._machine is not None and self._machine.role is Role.MIRROR
        endorsements = self._endorsements() if is_mirror and rosters else ()
        words, is_whole = self._take_words() if is_due else (None, None)
        return heartbeat.Update(certificates, notices, endorsements, chain, words, is_whole)

    def take_weight(self) -> heartbeat.Weight | None:
        """Once for each large listing that it has been shown."""
        if not self._certificates or self._weighed == self._certificates[0].version.epoch:
            return None
        self._weighed = self._certificates[0].version.epoch
        size = len(self._directory.newest.signed.listing)
        return heartbeat.Weight(min(size, MAX_ROSTER_BYTES)) if size > _LARGE_BYTES else None

    def _take_words(self) -> tuple[tuple[Word, ...], bool]:
        """With whether they are the last."""
        log = self._directory.log
        fresh = [word for word in log.in_order() if self._words.get(word.entry.name) is not word]
        words = tuple(fresh[: heartbeat.MAX_WORDS_PER_REPLY])
        self._words |= {word.entry.name: word for word in words}
        if is_whole := len(words) == len(fresh):
            self._words, self._whole_at = dict(log.words), log.changes
        return words, is_whole

    def _endorsements(self) -> tuple[launching.Endorsement, ...]:
        """Each configuration's page is endorsed until the last roster under it expires.

        It is endorsed under the other recent roots too, since a launcher fetches the page and the
        proof apart, and an amendment may take effect between the two.
        """
        last = {roster.config: roster.listing for roster in self._directory.rosters.values()}
        recent = list(last.items())[-_CONFIGS_ENDORSED:]
        return tuple(
            launching.endorse(
                self._signer,
                lineage(config)[-1],
                paged.publication.page_hash,
                min(rooted.expires_at_s, paged.expires_at_s),
            )
            for config, rooted in recent
            for _, paged in recent
            if paged.publication.page_hash
        )

    def _take_notices(self) -> tuple[Notice, ...]:
        if not ((notices := self._relevant_notices()) or self._told):
            return ()
        relevant = {notice.name: notice for notice in notices}
        fresh = [name for name in relevant if name not in self._told]
        fresh = fresh[: heartbeat.MAX_NOTICES_PER_REPLY]
        self._told = (self._told & relevant.keys()).union(fresh)
        return tuple(relevant[name] for name in fresh)

    def _relevant_notices(self) -> list[Notice]:
        """A volunteer is told only what names it. For the rest, it goes by the roster.

        Gateways and judges keep all that lasts, in case every registry loses it. A verdict names
        an attempt, so no machine that sees askers' addresses may be told of it.
        """
        directory, machine = self._directory, self._machine
        if machine is None or self._reads_log:
            return list(directory.lasting)
        heard = (each.notice for each in directory.conflicts.values())
        conflicts = [notice for notice in heard if self._is_to_speak(machine.key, notice)]
        self._hearings |= {notice.name: notice.manifest.terms for notice in conflicts}
        notices: list[Notice] = [*conflicts, *self._verdicts_of_hearings()]
        notices += (each.notice for each in directory.mail.get(machine.key, {}).values())
        if rest := directory.standing.resting.get(machine.key):
            notices += _to_answer(machine.key, rest.entry.notice)
        if verdict := directory.verdict_on(machine):
            notices.append(verdict)
        return notices

    def _is_to_speak(self, key: bytes, conflict: ConflictNotice) -> bool:
        """An evicted host would pay nothing for its partner's view, so its side is not told."""
        committee = conflict.manifest.terms.committee
        if key not in committee.members:
            return False
        return not self._directory.is_evicted(committee.hosts[committee.members.index(key) % 2])

    def _verdicts_of_hearings(self) -> Iterator[Verdict]:
        """So that the members stop sending their evidence."""
        for manifest, terms in list(self._hearings.items()):
            if terms.epoch not in self._directory.rosters:
                del self._hearings[manifest]
            for host in terms.committee.hosts:
                if verdict := self._directory.verdicts.get(host):
                    yield verdict


class Server:
    def __init__(
        self,
        folder: Folder,
        links: Links,
        attendance: Attendance,
        news: News,
        archive: Archive,
        keeper: Keeper,
    ) -> None:
        self._signer, self._folder, self._files = folder.signer(), folder.path, Files(folder.path)
        self._links, self._directory, self._attendance = links, attendance.directory, attendance
        self._news, self._archive, self._keeper = news, archive, keeper
        self._downloads, self._strangers_turn = asyncio.Semaphore(MAX_DOWNLOADS), asyncio.Lock()
        self._callers, self._groups = (
            Turns(1, MAX_QUEUED_PER_CALLER),
            Turns(MAX_DOWNLOADS_PER_GROUP),
        )
        self._offers = Turns(1, MAX_QUEUED_PER_CALLER)
        self._probes, self._rounds, self._sweeper = Turnstile(), Rounds(news), Sweeper()
        self._listings: asyncio.Queue[tuple[Link, bytes]] = asyncio.Queue()  # one a link and epoch
        self._probers: dict[Link, Prober] = {}  # by session
        self._sessions: dict[bytes, Link] = {}
        self._seconds, self._locator = Seconds(), Locator(attendance)

    async def run(self) -> None:
        async with background(self._rounds.run(), self._sweeper.run()):
            await self._send_listings()

    async def _send_listings(self) -> None:
        """One in each turn of the loop. Thousands in one turn would stop all else for seconds."""
        while True:
            link, reply = await self._listings.get()
            with contextlib.suppress(Unavailable):
                link.post(reply)
                await asyncio.sleep(0)

    async def handle(self, link: Link) -> None:
        try:
            match await _receive(link, RateLimit()):
                case heartbeat.Rejoin() if link.peer in self._sessions:
                    raise PeerFault("another machine is running with a copy of this one's folder")
                case heartbeat.Join(enrolment):
                    self._archive.require_unsuspended(link.peer)
                    presence = self._attendance.join(link.peer, enrolment, link.far_end[0])
                    link.welcome()
                    await self._attend(link, presence)
                case heartbeat.Punch() if prober := self._prober_of(link.peer):
                    await prober.take_call(link)
                case heartbeat.Follow() if self._is_registry(link.peer):
                    await self._lead(link)
                case request:
                    await self._serve_once(link, request)
        except PeerFault as fault:
            link.post(encode(heartbeat.Ruling(str(fault))))

    async def _serve_once(self, link: Link, request: heartbeat.Request) -> None:
        match request:
            case heartbeat.Report(Revocation() as notice):  # a group need run no machine
                await self._archive.take(notice, link.peer)
                link.post(encode(heartbeat.Ruling()))
            case heartbeat.Download(digest):
                await self._send(link, partial(self._files.get, digest))
            case heartbeat.Newest() if newest := self._newest():
                await self._send(link, partial(encode, newest.signed))
            case heartbeat.Ready():  # A stranger's call must not cost the ledger one.
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(LEDGER_PATIENCE_S):
                        await self._news.next_reading()
                    link.post(encode(heartbeat.Ruling()))
            case heartbeat.Upholding() if self._is_registry(link.peer):
                await self._send(link, lambda: encode(saved_words(self._folder)))
            case heartbeat.Offer(extent) if self._is_service(link.peer):
                await self._take_offer(link, extent)

    def _newest(self) -> Roster | None:
        """None while the ledger is about to show a later one."""
        may_tell = self._news.gives_rosters or self._news.awaits_ledger
        return self._keeper.progress.newest if may_tell else None

    async def _take_offer(self, link: Link, extent: Extent) -> None:
        """One of each group at a time, and with a rest, so that a liar's offers cost us little."""
        machine = self._attendance.machine(link.peer)
        async with self._offers.of(machine.group if machine else link.peer):
            with contextlib.suppress(PeerFault, Unavailable):
                await self._keeper.take_offer(link, extent)
            await asyncio.sleep(STRANGER_GAP_S)

    async def _send(self, link: Link, read: Callable[[], bytes | None]) -> None:
        """What is public. Whoever is turned away, or waits too long, loses the link and retries."""
        async with contextlib.AsyncExitStack() as turns:
            try:
                async with asyncio.timeout(MAX_QUEUED_S):
                    await self._queue(link, turns)
            except TimeoutError:
                return
            content = await asyncio.to_thread(read)
            await link.send(content or b"")

    async def _queue(self, link: Link, turns: contextlib.AsyncExitStack) -> None:
        """Keys cost a stranger nothing, so strangers, such as cover nodes, queue by address."""
        machine = self._attendance.machine(link.peer)
        is_stranger = not (machine or self._is_registry(link.peer))
        await turns.enter_async_context(self._callers.of(link.source if is_stranger else link.peer))
        if machine:
            await turns.enter_async_context(self._groups.of(machine.group))
            await turns.enter_async_context(self._downloads)
        elif is_stranger:
            async with self._strangers_turn:
                await asyncio.sleep(STRANGER_GAP_S)

    def _fetched(self, epoch: int) -> bytes:
        roster = self._directory.rosters.get(epoch)
        return _encoded_reply(roster, roster.version if roster else 0)

    def _reply_to(self, request: heartbeat.Fetch) -> bytes:
        step = last_step(list(self._directory.rosters.values()))
        if step and isinstance(request, heartbeat.FetchSince):
            old, new = (each.signed.certificate.version for each in step)
            if (request.listing_digest, request.epoch) == (old.listing_digest, new.epoch):
                return _encoded_patch(*step)
        return self._fetched(request.epoch)

    def _post_listing(self, link: Link, reply: bytes) -> None:
        """A service waits behind no volunteer."""
        if len(reply) > _LARGE_BYTES and self._probers[link].is_volunteers:
            self._listings.put_nowait((link, reply))
        else:
            link.post(reply)

    def _prober_of(self, key: bytes) -> Prober | None:
        return self._probers.get(self._sessions[key]) if key in self._sessions else None

    def _is_registry(self, key: bytes) -> bool:
        registries = (*self._directory.config.registries, *self._directory.latest.registries)
        return any(registry.key == key for registry in registries)

    def _is_service(self, key: bytes) -> bool:
        machine = self._attendance.machine(key)
        return machine.role is not Role.VOLUNTEER if machine else self._is_registry(key)

    @contextlib.contextmanager
    def _only_session(self, link: Link) -> Iterator[None]:
        if earlier := self._sessions.get(link.peer):
            if earlier in self._probers and self._probers[earlier].is_volunteers:
                with contextlib.suppress(Unavailable):
                    earlier.post(encode(heartbeat.Replaced()))
            earlier.close()
        self._sessions[link.peer] = link
        try:
            yield
        finally:
            if self._sessions.get(link.peer) is link:
                del self._sessions[link.peer]
                self._news.senders.pop(link.peer, None)

    async def _attend(self, link: Link, presence: Presence) -> None:
        machine = presence.enrolment.machine
        feed = Feed(self._directory, machine, self._signer)
        prober = self._probers[link] = Prober(self._links, self._probes, link, presence)
        try:
            with self._only_session(link):
                link.post(encode(heartbeat.Ruling()))
                self._news.senders[link.peer] = partial(self._tell_now, link, feed)
                is_volunteer = machine.role is Role.VOLUNTEER
                if is_volunteer:  # of which there are thousands, so it then waits its turn
                    self._rounds.visits[link] = partial(self._tell_now, link, feed)
                    if len(self._sessions) > _UNSWEPT_LINKS:
                        link.join_sweeps(self._sweeper)
                    while self._tell_now(link, feed):  # Its chain and notices are few.
                        pass
                async with background(prober.run() if is_volunteer else self._tell(link, feed)):
                    await self._answer(link, presence)
        finally:
            presence.linked = False
            del self._probers[link]
            self._rounds.visits.pop(link, None)

    async def _lead(self, link: Link) -> None:
        """Another registry follows us (`peers.py`)."""
        feed, rate_limit = Feed(self._directory, None, self._signer), RateLimit()
        with self._only_session(link):
            async with background(self._tell(link, feed)):
                while True:
                    if isinstance(request := await _receive(link, rate_limit), heartbeat.Fetch):
                        await rate_limit.pay_for(reply := self._fetched(request.epoch))
                        await link.send(reply)

    async def _answer(self, link: Link, presence: Presence) -> None:
        """Never waits for the machine to read, so a slow download cannot hide its heartbeats."""
        fetched: set[int] = set()
        rate_limit = RateLimit()
        while True:
            request = await self._beyond_heartbeats(link, presence, rate_limit)
            self._attendance.require_current(presence)
            match request:
                case heartbeat.Heartbeat(draining, config_version, hosted, newest):
                    self._attendance.hear(presence, draining, config_version, hosted)
                    presence.lent_gb = request.lent_gb
                    if request.enrolment:
                        is_new = request.enrolment != presence.enrolment
                        self._attendance.note_keys(
                            presence, request.enrolment, request.sealing_keys
                        )
                        await rate_limit.pay(is_new * heartbeat.FRAMES_PER_CHECK)
                    if newest:
                        self._attendance.note_signed(newest)
                        await rate_limit.pay(heartbeat.FRAMES_PER_CHECK)
                case heartbeat.Fetch(epoch) if epoch not in fetched:
                    fetched = (fetched | {epoch}) & self._directory.rosters.keys()
                    self._post_listing(link, self._reply_to(request))
                case heartbeat.Report(notice):
                    link.post(encode(await self._rule_on(notice, link.peer)))
                    await rate_limit.pay(heartbeat.FRAMES_PER_CHECK)
                case heartbeat.Read(letter):
                    presence.note_read(letter)
                case heartbeat.Second():
                    link.post(encode(await self._rule_on_second(request)))
                    await rate_limit.pay(heartbeat.FRAMES_PER_CHECK)
                case heartbeat.Listening() | heartbeat.Locate() | heartbeat.Summon():
                    await self._help_to_link(link, request, rate_limit)
                case _:
                    raise PeerFault("that request may be made only once")

    async def _beyond_heartbeats(
        self, link: Link, presence: Presence, rate_limit: RateLimit
    ) -> heartbeat.Request:
        """The next request that is no plain heartbeat. Those are nearly all that a registry reads,
        so they are taken straight from the socket's reader, with no task woken and no timer set."""
        clock, attendance, others = asyncio.get_running_loop(), self._attendance, list[bytes]()
        heard_s, last_beat = clock.time(), None

        def take(frame: bytes) -> float:
            nonlocal heard_s, last_beat
            before_s, heard_s = heard_s, clock.time()
            if frame == last_beat and heard_s - before_s > _UNHURRIED_S:
                attendance.hear_again(presence)
                return 0.0
            beat = heartbeat.decode_request(frame)
            if not isinstance(beat, heartbeat.Heartbeat) or beat.newest or beat.enrolment:
                others.append(frame)
                return math.inf
            attendance.require_current(presence)
            attendance.hear(presence, beat.draining, beat.config_version, beat.hosted)
            presence.lent_gb, last_beat = beat.lent_gb, frame
            return rate_limit.charge(1)

        pause_s = 0.0
        while not others:
            await asyncio.sleep(pause_s)
            before_s = heard_s
            try:
                async with asyncio.timeout_at(heard_s + heartbeat.LINK_SILENCE_S):
                    pause_s = await link.hand_over(take, heartbeat.MAX_REQUEST_BYTES)
            except TimeoutError:
                if heard_s == before_s:
                    raise Unavailable("the machine fell silent") from None
        await rate_limit.pay_for(others[0])
        return heartbeat.decode_request(others[0])

    async def _rule_on(self, notice: Notice, reporter: bytes) -> heartbeat.Ruling:
        try:
            await self._archive.take(notice, reporter)
            if isinstance(notice, Letter):
                self._require_heard(self._directory.rosters[notice.epoch].partner(reporter))
        except Unavailable as error:  # no fault of the reporter's, who keeps its link
            return heartbeat.Ruling(str(error))
        except PeerFault as fault:
            if not isinstance(notice, Lasting):
                raise
            # Machines pass these on, and around an amendment they may know of other signers.
            return heartbeat.Ruling(str(fault))
        return heartbeat.Ruling()

    async def _rule_on_second(self, second: heartbeat.Second) -> heartbeat.Ruling:
        directory, conviction = self._directory, second.conviction
        with contextlib.suppress(PeerFault):  # Either judge's group may be about to leave.
            if verdict := self._seconds.add(directory.latest, conviction, second.judge):
                await self._archive.adopt(verdict)
        is_held = conviction.key in directory.verdicts
        return heartbeat.Ruling("" if is_held else "a verdict needs judges of two operators")

    async def _help_to_link(self, link: Link, request: heartbeat.Request, rate: RateLimit) -> None:
        match request:
            case heartbeat.Listening():
                self._probers[link].hear(request)
            case heartbeat.Locate():
                link.post(self._locator.reply(link.peer, request))
                await rate.pay(len(request.positions) // _LOCATED_PER_FRAME)
            case heartbeat.Summon(dealer):
                link.post(encode(self._summon(link.peer, dealer)))
                await rate.pay(heartbeat.FRAMES_PER_CHECK)

    def _summon(self, host: bytes, dealer: bytes) -> heartbeat.Ruling:
        try:
            self._require_heard(dealer)
            if note_summons(self._attendance, host, dealer):
                self._sessions[dealer].post(encode(heartbeat.Summoned(host)))
        except Unavailable as error:
            return heartbeat.Ruling(str(error))
        return heartbeat.Ruling()

    def _require_heard(self, recipient: bytes | None) -> None:
        """A letter counts as delivered only to a machine that we would not remove."""
        if not (recipient in self._sessions and self._attendance.is_staying(recipient)):
            raise Unavailable("the partner is silent, or leaving")

    def _tell_now(self, link: Link, feed: Feed, must_post: bool = False) -> bool:
        """Whether more may be waiting."""
        update = feed.take(gives_rosters=self._news.gives_rosters)
        if update and update.notices and (presence := self._attendance.presences.get(link.peer)):
            for letter in (each for each in update.notices if isinstance(each, Letter)):
                presence.note_letter(letter.name, self._attendance.clock_s)
        try:
            if update or must_post:
                link.post(encode(update or heartbeat.Update()))
            if weight := feed.take_weight():
                link.post(encode(weight))
        except Unavailable:
            return False
        return _may_have_more(update)

    async def _tell(self, link: Link, feed: Feed) -> None:
        clock = asyncio.get_running_loop()
        due_s = clock.time() + heartbeat.KEEPALIVE_S
        while True:
            changed = self._news.changed
            update = feed.take(gives_rosters=self._news.gives_rosters)
            if update or clock.time() >= due_s:
                await link.send(encode(update or heartbeat.Update()))
                due_s = clock.time() + heartbeat.KEEPALIVE_S
            if weight := feed.take_weight():
                link.post(encode(weight))
            if not _may_have_more(update):
                await briefly(changed, due_s - clock.time())


@lru_cache(maxsize=2)
def _encoded_reply(roster: Roster | None, _version: int) -> bytes:
    """Thousands ask at once, and their links share these bytes. A roster changes in place."""
    return encode(heartbeat.Fetched(roster.signed if roster else None))


@lru_cache(maxsize=1)
def _encoded_patch(old: Roster, new: Roster) -> bytes:
    return encode(heartbeat.Patched(make_patch(old, new)))


def _may_have_more(update: heartbeat.Update | None) -> bool:
    return bool(update and (update.chain or update.notices or update.log))


def _to_answer(key: bytes, quarrel: Notice) -> list[Notice]:
    """A host may deny its partner's word that a check has failed, and a dealer clear itself."""
    match quarrel:
        case Complaint(Accusation(accused=accused, ground=Ground.FAILED_CHECK)) if accused == key:
            return [quarrel]
        case DealersConflict():
            return [quarrel]
    return []


async def _receive(link: Link, rate_limit: RateLimit) -> heartbeat.Request:
    frame = await link.receive(heartbeat.LINK_SILENCE_S, heartbeat.MAX_REQUEST_BYTES)
    await rate_limit.pay_for(frame)
    return heartbeat.decode_request(frame)
