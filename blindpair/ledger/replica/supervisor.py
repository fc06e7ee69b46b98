"""Starts and stops this replica's etcd, as `recovery` decides."""

import asyncio
import contextlib
import os
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from typing import Any

import msgspec
from aetcd import rpc
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault, Unavailable
from blindpair.ledger.connection import Replica, call_once
from blindpair.ledger.credentials import REPLICA_NAME, Credentials
from blindpair.ledger.membership import Membership
from blindpair.ledger.replica import recovery
from blindpair.ledger.replica.etcd import Disk, Etcd
from blindpair.ledger.replica.peer_gate import caller_of
from blindpair.ledger.replica.recovery import Past, Report, Reports, Step
from blindpair.ledger.replica.settings import Settings
from blindpair.net.links import split_address
from blindpair.net.logs import Event, log

_POLL_S = 0.15
_PROBE_EVERY_S = 0.5
_ELECTION_PATIENCE_S = 4.0  # Without a commit for this long, an election is not going to help.
_PLAN_PATIENCE_S = 60.0
_CATCH_UP_PATIENCE_S = 600.0
_TIMEOUT_S = 2.0
_MAX_REPLY_BYTES = 16 << 10


class Stopped(Event):
    term: int
    index: int


class Decided(Event):
    step: Step


class Serving(Event):
    pass


class _Member(msgspec.Struct):
    peer_urls: list[str] = msgspec.field(name="peerURLs")


class Peers:
    """What a supervisor can ask of the other replicas. It can only ask: none takes orders."""

    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._credentials = Credentials(settings.folder)
        self._tls = self._credentials.among_replicas(server=False)
        self._others = dict(enumerate(settings.replicas))
        del self._others[settings.index]
        # The others commit only if both are there, so either will do to speak for them.
        self.sponsor = Replica(self._others[min(self._others)].client, self._credentials)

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

    async def replace_member(self, last_port: int) -> tuple[Any, int]:
        """Swap the member in our seat for a learner. Returns etcd's reply, and its peer port.

        That member is our own old self, or the replica that an amendment has put us in place of.
        """
        cluster, mine = self.sponsor.cluster, self._settings.advertised.peer_urls()
        for member in (await call_once(cluster.MemberList, rpc.MemberListRequest())).members:
            if member.peerURLs[0] in mine:
                last_port = mine.index(member.peerURLs[0])
            if not any(member.peerURLs[0] in each.peer_urls() for each in self._others.values()):
                await call_once(cluster.MemberRemove, rpc.MemberRemoveRequest(ID=member.ID))
        request = rpc.MemberAddRequest(peerURLs=[mine[1 - last_port]], isLearner=True)
        return await call_once(cluster.MemberAdd, request), 1 - last_port

    async def promote(self, member: int) -> None:
        await call_once(self.sponsor.cluster.MemberPromote, rpc.MemberPromoteRequest(ID=member))

    async def peer_urls(self) -> Sequence[str]:
        """The members according to a replica that has no leader, and so serves only its peers."""
        addresses = [address for each in self._others.values() for address in each.peers]
        request = b"GET /members HTTP/1.0\r\n\r\n"
        for reply in await asyncio.gather(*(self._fetch(each, request) for each in addresses)):
            with contextlib.suppress(msgspec.DecodeError):
                members = msgspec.json.decode(reply.partition(b"\r\n\r\n")[2], type=list[_Member])
                return [member.peer_urls[0] for member in members]
        raise Unavailable("no other replica is running")

    async def _report(self, index: int) -> Report | None:
        with contextlib.suppress(PeerFault):
            return recovery.decode_report(await self._fetch(self._others[index].supervisor))
        return None

    async def _fetch(self, address: str, request: bytes = b"") -> bytes:
        """All that came in time. Its decoder says if it is whole: etcd's close may never show."""
        reply = b""
        with contextlib.suppress(OSError):
            async with asyncio.timeout(_TIMEOUT_S):
                reader, writer = await asyncio.open_connection(
                    *split_address(address), ssl=self._tls, server_hostname=REPLICA_NAME
                )
                with contextlib.closing(writer):
                    writer.write(request)
                    while more := await reader.read(_MAX_REPLY_BYTES - len(reply)):
                        reply += more
        return reply


class Supervisor:
    def __init__(self, settings: Settings, peers: Peers, own: Replica) -> None:
        self._settings, self._peers, self._own = settings, peers, own
        self._disk = Disk(settings.folder)
        self._etcd = Etcd(settings, self._disk)
        self._will_not_start = False
        self._logged: Step | None = None
        self.report: Report | None = None

    async def run(self) -> None:
        while True:
            try:
                await self._draw_ticket()
                await self._use_ticket()
            except Unavailable:
                pass  # Whatever was under way, a new ticket is a safe place to start again.
            finally:
                self._etcd.stop()
            await asyncio.sleep(_POLL_S)

    async def _draw_ticket(self) -> None:
        self.report = None
        disk = self._disk
        found = await asyncio.to_thread(disk.log)
        log(Stopped(*(found.reach if found else (0, 0))))
        self.report = Report(
            os.urandom(32), found, disk.past, self._will_not_start, disk.written_off
        )

    async def _use_ticket(self) -> None:
        starts: dict[Step, Callable[[], Awaitable[None]]] = {
            Step.FOUND: self._found,
            Step.RESUME: self._resume,
            Step.STAND_IN: self._stand_in,
            Step.JOIN: self._join,
        }
        deadline = time.monotonic() + _PLAN_PATIENCE_S
        while (step := await self._decide()) not in starts:
            assert self.report
            outdated = self.report.written_off != self._disk.written_off
            if step is Step.NEW_TICKET or outdated or time.monotonic() > deadline:
                return
            await asyncio.sleep(_POLL_S)
        self._amend(running=True)
        await starts[step]()

    async def _decide(self) -> Step:
        me, reports = self._settings.index, await self._reports()
        step = recovery.next_step(me, reports)
        if step is Step.AGREE:
            self._amend(agreed=recovery.tickets(reports))
        if step is Step.JOIN and not await _commits(self._peers.sponsor):
            step = Step.WAIT
        if step is not self._logged:
            log(Decided(step))
        self._logged = step
        return step

    async def _found(self) -> None:
        self._etcd.found()
        await self._watch()

    async def _resume(self) -> None:
        self._etcd.resume()
        served = await self._watch()
        self._will_not_start = not served and not self._etcd.alive

    async def _stand_in(self) -> None:
        mine = self._settings.advertised.peer_urls()
        deadline = time.monotonic() + _PLAN_PATIENCE_S
        peer_urls: set[str] = set()
        while peer_urls.isdisjoint(mine):
            if time.monotonic() > deadline or await self._is_needed():
                return
            await asyncio.sleep(_PROBE_EVERY_S)
            with contextlib.suppress(Unavailable):
                peer_urls = set(await self._peers.peer_urls())
        self._disk.set_aside()
        self._disk.peer_port = int(mine[1] in peer_urls)
        self._etcd.enter(sorted(peer_urls))
        await self._watch()

    async def _join(self) -> None:
        self._disk.past = Past.HANDED_OVER
        added, port = await self._peers.replace_member(self._disk.peer_port)
        self._disk.set_aside()
        self._disk.peer_port = port
        fresh_revision = await self._peers.sponsor.commit_nothing()
        self._etcd.enter([member.peerURLs[0] for member in added.members])
        deadline = time.monotonic() + _CATCH_UP_PATIENCE_S

        async def seek_promotion() -> None:
            if time.monotonic() > deadline:
                self._etcd.stop()
            elif (await self._own.status()).header.revision >= fresh_revision:
                await self._peers.promote(added.member.ID)

        await self._watch(seek_promotion)

    async def _watch(self, until_serving: Callable[[], Awaitable[None]] | None = None) -> bool:
        """Returns when etcd has exited or should be stopped, and says whether it ever served."""
        served, last_commit = False, time.monotonic()
        while self._etcd.alive:
            if until_serving and not served:
                with contextlib.suppress(Unavailable):
                    await until_serving()
            if await _commits(self._own):
                if not served:
                    self._begin_serving()
                served, last_commit = True, time.monotonic()
            elif time.monotonic() > last_commit + _ELECTION_PATIENCE_S and await self._is_needed():
                break
            await asyncio.sleep(_PROBE_EVERY_S if served else _POLL_S)
        return served

    def _begin_serving(self) -> None:
        self._disk.past = Past.UNKNOWN
        self._disk.written_off = None  # An operator's consent is good for one recovery.
        self._will_not_start = False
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


async def _commits(replica: Replica) -> bool:
    try:
        await replica.commit_nothing()
    except Unavailable:
        return False
    return True
