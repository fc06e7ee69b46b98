"""The registry's side of every link: enrolment, heartbeats, rosters and reports."""

import asyncio
import contextlib
import math
import random
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Hashable, Iterator
from functools import partial

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault, Unavailable
from blindpair.base.signing import Signer
from blindpair.net.files import Files
from blindpair.net.folder import Folder
from blindpair.net.links import Link, Links, RateLimit
from blindpair.net.member import background
from blindpair.protocol import heartbeat, launching
from blindpair.protocol.amendments import Chain, lineage
from blindpair.protocol.config import Role
from blindpair.protocol.envelopes import Terms
from blindpair.protocol.notices import ConflictNotice, Notice, Revocation, Verdict
from blindpair.protocol.roster import Machine
from blindpair.registry.attendance import Attendance, Presence
from blindpair.registry.catching_up import Exclusions
from blindpair.registry.upholding import saved_words

PROBE_TIMEOUT_S = 5.0
FIRST_REPROBE_S = 1.0
LAST_REPROBE_S = 1200.0
MAX_PROBES = 256
MAX_DOWNLOADS = 16
MAX_DOWNLOADS_PER_GROUP = 4
MAX_QUEUED_PER_CALLER = 16
MAX_QUEUED_S = 30.0  # at the door's pace, under half of the links can then be queued
STRANGER_GAP_S = 0.5
_CONFIGS_ENDORSED = 5
# Volunteers need a new epoch at once, but removals can wait: they only show them their own state.
UPDATES_PER_S = 500

TakeNotice = Callable[[Notice, bytes], Awaitable[None]]  # with its reporter's key


class News:
    """Wakes the links that wait for it: all of them for a new epoch, and else those not resting."""

    def __init__(self) -> None:
        self.changed, self.new_epoch = asyncio.Event(), asyncio.Event()
        # Until the ledger has shown the newest, our only roster may be a handover of any age.
        self.gives_rosters = False

    def announce(self, is_new_epoch: bool = False) -> None:
        self.changed.set()
        self.changed = asyncio.Event()
        if is_new_epoch:
            self.new_epoch.set()
            self.new_epoch = asyncio.Event()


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
    """What one machine has been told on one link."""

    def __init__(self, attendance: Attendance, machine: Machine, signer: Signer) -> None:
        self._attendance, self._directory = attendance, attendance.directory
        self._machine, self._signer = machine, signer
        self._suspended: tuple[bytes, ...] | None = None
        self._versions: dict[int, int] = {}
        self._told: set[bytes] = set()
        self._rumoured: set[bytes] = set()
        self._hearings: dict[bytes, Terms] = {}  # of the conflicts that it was told, by manifest
        self._chain: Chain | None = None

    def take(self, *, gives_rosters: bool = True) -> heartbeat.Update | None:
        rosters = self._directory.rosters if gives_rosters else {}
        certificates = tuple(
            roster.signed.certificate
            for epoch, roster in reversed(rosters.items())
            if self._versions.get(epoch) != roster.version
        )
        self._versions = {epoch: roster.version for epoch, roster in rosters.items()}
        notices = self._take_notices()
        chain = None if self._chain is self._directory.chain else self._directory.chain
        self._chain = self._directory.chain
        suspended, rumour = self._take_suspended(), self._take_rumour()
        if not (certificates or notices or chain or rumour) and suspended is None:
            return None
        is_mirror = self._machine.role is Role.MIRROR
        endorsements = self._endorsements() if is_mirror and rosters else ()
        return heartbeat.Update(certificates, notices, endorsements, chain, suspended, rumour)

    def _take_rumour(self) -> ConflictNotice | None:
        self._rumoured &= self._directory.rumours.keys()
        for name, heard in self._directory.rumours.items():
            members = heard.notice.manifest.terms.committee.members
            if self._machine.key in members and name not in self._rumoured:
                self._rumoured.add(name)
                return heard.notice
        return None

    def _take_suspended(self) -> tuple[bytes, ...] | None:
        if self._machine.role is not Role.GATEWAY or self._suspended == self._attendance.suspended:
            return None
        self._suspended = self._attendance.suspended
        return self._suspended[: heartbeat.MAX_SUSPENDED]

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
        relevant = {notice.name: notice for notice in self._relevant_notices()}
        fresh = [name for name in relevant if name not in self._told]
        fresh = fresh[: heartbeat.MAX_NOTICES_PER_REPLY]
        self._told = (self._told & relevant.keys()).union(fresh)
        return tuple(relevant[name] for name in fresh)

    def _relevant_notices(self) -> list[Notice]:
        """Gateways start the work, and judges must not judge twice. Others go by the roster."""
        directory = self._directory
        if self._machine.role is Role.GATEWAY:
            breaches = (c for c in directory.complaints.values() if c.accusation.is_deliberate)
            return [*directory.verdicts.values(), *breaches]
        if self._machine.role is Role.JUDGE:
            return list(directory.lies.values())
        heard = directory.conflicts.items()
        conflicts = {name: each.notice for name, each in heard if self._is_to_speak(each.notice)}
        self._hearings |= {name: notice.manifest.terms for name, notice in conflicts.items()}
        notices: list[Notice] = [*conflicts.values(), *self._verdicts_of_hearings()]
        if verdict := directory.verdict_on(self._machine):
            notices.append(verdict)
        return notices

    def _is_to_speak(self, conflict: ConflictNotice) -> bool:
        """An evicted host would pay nothing for its partner's view, so its side is not told."""
        committee = conflict.manifest.terms.committee
        sides = zip(committee.hosts, committee.dealers, strict=True)
        hosts = (side[0] for side in sides if self._machine.key in side)
        return not all(map(self._directory.is_evicted, hosts))

    def _verdicts_of_hearings(self) -> Iterator[Verdict]:
        """So that the members stop sending their evidence."""
        for manifest, terms in list(self._hearings.items()):
            if terms.epoch not in self._directory.rosters:
                del self._hearings[manifest]
            for host in terms.committee.hosts:
                if verdict := self._directory.lies.get((host, manifest)):
                    yield verdict


class Server:
    def __init__(
        self,
        folder: Folder,
        links: Links,
        attendance: Attendance,
        news: News,
        take: TakeNotice,
        exclusions: Callable[[], Exclusions],
    ) -> None:
        self._signer, self._folder, self._files = folder.signer(), folder.path, Files(folder.path)
        self._links, self._directory, self._attendance = links, attendance.directory, attendance
        self._news, self._take_notice, self._exclusions = news, take, exclusions
        self._downloads, self._strangers_turn = asyncio.Semaphore(MAX_DOWNLOADS), asyncio.Lock()
        self._callers, self._groups = (
            Turns(1, MAX_QUEUED_PER_CALLER),
            Turns(MAX_DOWNLOADS_PER_GROUP),
        )
        self._probes = asyncio.Semaphore(MAX_PROBES)
        self._sessions: dict[bytes, Link] = {}

    async def handle(self, link: Link) -> None:
        try:
            match await _receive(link, RateLimit()):
                case heartbeat.Join(enrolment):
                    await self._attend(link, self._attendance.join(link.peer, enrolment))
                case heartbeat.Report(Revocation() as notice):  # a group need run no machine
                    await self._take_notice(notice, link.peer)
                    link.post(encode(heartbeat.Ruling()))
                case heartbeat.Download(digest):
                    await self._send(link, partial(self._files.get, digest))
                case heartbeat.Newest() if self._news.gives_rosters:
                    await self._send(link, partial(encode, self._directory.newest.signed))
                case heartbeat.Upholding() if self._is_registry(link.peer):
                    await self._send(link, lambda: encode(saved_words(self._folder)))
                case heartbeat.Excluding() if self._is_registry(link.peer):
                    await link.send(encode(self._exclusions()))
                case heartbeat.Fetch(epoch) if self._is_registry(link.peer):
                    await self._send(link, partial(self._fetched, epoch))
        except PeerFault as fault:
            link.post(encode(heartbeat.Ruling(str(fault))))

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
        return encode(heartbeat.Fetched(roster.signed if roster else None))

    def _is_registry(self, key: bytes) -> bool:
        registries = (*self._directory.config.registries, *self._directory.latest.registries)
        return any(registry.key == key for registry in registries)

    async def _attend(self, link: Link, presence: Presence) -> None:
        if earlier := self._sessions.get(link.peer):
            earlier.close()
        self._sessions[link.peer] = link
        try:
            link.post(encode(heartbeat.Ruling()))
            async with background(self._probe(presence), self._tell(link, presence)):
                await self._answer(link, presence)
        finally:
            presence.linked = False
            if self._sessions.get(link.peer) is link:
                del self._sessions[link.peer]

    async def _answer(self, link: Link, presence: Presence) -> None:
        """Never waits for the machine to read, so a slow download cannot hide its heartbeats."""
        fetched: set[int] = set()
        rate_limit = RateLimit()
        while True:
            request = await _receive(link, rate_limit)
            self._attendance.require_current(presence)
            match request:
                case heartbeat.Heartbeat(draining, config_version):
                    self._attendance.hear(presence, draining, config_version)
                case heartbeat.Fetch(epoch) if epoch not in fetched:
                    fetched = (fetched | {epoch}) & self._directory.rosters.keys()
                    link.post(self._fetched(epoch))
                case heartbeat.Report(notice):
                    link.post(encode(await self._rule_on(notice, link.peer)))
                case _:
                    raise PeerFault("that request may be made only once")

    async def _rule_on(self, notice: Notice, reporter: bytes) -> heartbeat.Ruling:
        try:
            await self._take_notice(notice, reporter)
        except Unavailable as error:  # no fault of the reporter's, who keeps its link
            return heartbeat.Ruling(str(error))
        except PeerFault as fault:
            if not isinstance(notice, Verdict):
                raise
            # Machines pass verdicts on, and around an amendment they may know of other judges.
            return heartbeat.Ruling(str(fault))
        return heartbeat.Ruling()

    async def _tell(self, link: Link, presence: Presence) -> None:
        machine, clock = presence.enrolment.machine, asyncio.get_running_loop()
        feed = Feed(self._attendance, machine, self._signer)
        due_s = clock.time() + heartbeat.KEEPALIVE_S
        while True:
            changed, new_epoch = self._news.changed, self._news.new_epoch
            update = feed.take(gives_rosters=self._news.gives_rosters)
            if update or clock.time() >= due_s:
                await link.send(encode(update or heartbeat.Update()))
                due_s = clock.time() + heartbeat.KEEPALIVE_S
            if machine.role is Role.VOLUNTEER:
                rest_s = len(self._sessions) / UPDATES_PER_S
                await _briefly(new_epoch, min(rest_s, due_s - clock.time()))
            if not (update and (update.notices or update.rumour)):  # or else there may be more
                await _briefly(changed, due_s - clock.time())

    async def _probe(self, presence: Presence) -> None:
        """Only a volunteer that we have reached at its address may host."""
        machine, pause_s = presence.enrolment.machine, FIRST_REPROBE_S
        while machine.role is Role.VOLUNTEER and machine.address:
            if presence.reachable:
                await asyncio.sleep(random.uniform(LAST_REPROBE_S / 2, LAST_REPROBE_S))
            presence.reachable = await self._can_reach(machine)
            pause_s = FIRST_REPROBE_S if presence.reachable else min(2 * pause_s, LAST_REPROBE_S)
            await asyncio.sleep(pause_s / 2)

    async def _can_reach(self, machine: Machine) -> bool:
        try:
            async with self._probes:
                (await self._links.dial(machine.address, machine.key, PROBE_TIMEOUT_S)).close()
        except Unavailable:
            return False
        return True


async def _briefly(event: asyncio.Event, limit_s: float) -> None:
    if limit_s > 0:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(limit_s):
                await event.wait()


async def _receive(link: Link, rate_limit: RateLimit) -> heartbeat.Request:
    frame = await link.receive(heartbeat.LINK_SILENCE_S, heartbeat.MAX_REQUEST_BYTES)
    await rate_limit.pay_for(frame)
    return heartbeat.decode_request(frame)
