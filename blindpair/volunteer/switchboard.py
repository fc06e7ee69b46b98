"""The shell around the core: it dials, accepts, carries messages and keeps the time.

A dealer knows the masks, so it could test a guessed prompt against the time that its host's work
takes. So every caller but our partner, and every host that we deal for, is served by a slot
scheduler.
"""

import asyncio
import contextlib
import random
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import cache, partial

from prometheus_client import Counter

from blindpair.base.codec import Message, encode
from blindpair.base.errors import BlindpairError, Unavailable
from blindpair.net.bypass import MARK
from blindpair.net.datagrams import Detour, Port
from blindpair.net.links import MAX_FRAME_BYTES, Link, Taker
from blindpair.net.member import Member, background
from blindpair.net.slots import SlotScheduler, when_allowed
from blindpair.protocol.committee_messages import (
    SILENCE_S,
    decode_hello,
    most_chunk_bytes,
)
from blindpair.protocol.dispatch import MAX_FROM_GATEWAY_BYTES
from blindpair.protocol.notices import ConflictNotice, Logged
from blindpair.volunteer.calling import Caller, channel_of
from blindpair.volunteer.channels import PARTNERS, TICK_S, Channel, Peer, Submission
from blindpair.volunteer.core import Equipment, Volunteer
from blindpair.volunteer.dealer import Order
from blindpair.volunteer.evidence import EvidenceSender
from blindpair.volunteer.forwarding import Forwarding
from blindpair.volunteer.limits import Throttle
from blindpair.volunteer.threads import Threads
from blindpair.volunteer.uplink import Kind, Uplink
from blindpair.volunteer.whereabouts import Whereabouts

_FIRST_REDIAL_S = 0.1
_LAST_REDIAL_S = 1.0
_HELLO_BYTES = 64
_HELLO_TIMEOUT_S = 10.0
_PARTNER_FRAME_BYTES = 64 * 2**20  # a whole batch may begin its prompts in one exchange
_URGENT_CHUNKS = 2  # The first has the prompt and one token, so the second is needed soon after.
_AHEAD_S, _AHEAD_BYTES = 0.25, 2**17  # A link may have the more of these still to send.
_SMALL_FRAME_BYTES = 2**14
_SEND_MUCH = (Peer.DEALER, *PARTNERS)
_MAX_BYTES = {
    Peer.GATEWAY: MAX_FROM_GATEWAY_BYTES,
    Peer.HOST_A: _PARTNER_FRAME_BYTES,
    Peer.HOST_B: _PARTNER_FRAME_BYTES,
    Peer.FED_HOST: _SMALL_FRAME_BYTES,
}

_RECEIVED = Counter("volunteer_received_bytes", "Bytes of messages, by their sender.", ["peer"])


class Switchboard:
    def __init__(
        self,
        member: Member,
        equipment: Equipment,
        throttle: Throttle,
        threads: Threads,
        whereabouts: Whereabouts,
    ) -> None:
        self._models = equipment.models
        self.core = Volunteer(equipment, member.follower.directory, self)
        self._member, self._throttle, self._threads = member, throttle, threads
        self.slots = SlotScheduler()
        self._caller = Caller(member, whereabouts, self.slots)
        directory = member.follower.directory
        defer = partial(when_allowed, self.slots)
        self._uplink = uplink = Uplink(throttle, time.monotonic, defer, self._group_of)
        self.forwarding = Forwarding(member.signer.public, directory, throttle, uplink, self.slots)
        self._links: dict[Channel, Link] = {}
        self._detours: dict[Channel, Detour] = {}  # one for each partner's link
        self._port_at = cache(partial(Port, number=whereabouts.own_port))
        self._dialling: set[Channel] = set()
        self._news = asyncio.Event()  # the core may want other links now
        self._demand: defaultdict[Channel, asyncio.Event] = defaultdict(asyncio.Event)
        self._evidence = EvidenceSender(member, self._show)

    @property
    def is_drained(self) -> bool:
        return self.core.is_drained and self.forwarding.is_idle and not self._evidence

    def send(self, channel: Channel, message: Message | bytes) -> None:
        if link := self._links.get(channel):
            data = message if isinstance(message, bytes) else encode(message)
            self._throttle.note_sent(len(data))
            try:  # noqa: SIM105 (`suppress` is three calls more in each exchange)
                link.post(data, max(self._most_bytes(channel), MAX_FRAME_BYTES))
            except Unavailable:
                pass  # its reader will tell the core

    def close(self, channel: Channel) -> None:
        if detour := self._detours.pop(channel, None):
            detour.close()
        if link := self._links.pop(channel, None):
            link.close()

    def submit(self, submission: Submission) -> None:
        self._evidence.submit(submission)

    def report(self, notice: Logged | ConflictNotice) -> None:
        self._evidence.report(notice)

    def pass_on(self, partner: bytes, letter: bytes, then: Callable[[bool], None]) -> None:
        self._evidence.pass_on(partner, letter, then)

    def summon(self, dealer: bytes, then: Callable[[], None]) -> None:
        self._evidence.summon(dealer, then)

    def take_summons(self, host: bytes, registry: bytes) -> None:
        self.core.take_summons(host, registry)
        self._announce()

    def step_out(self, for_s: float) -> None:
        self._member.follower.away_until_s = time.monotonic() + for_s

    async def run(self) -> None:
        with contextlib.closing(self._evidence):
            jobs = (self._tick(), self._follow(), self._read_letters())
            async with background(*jobs), asyncio.TaskGroup() as diallers:
                while True:
                    news = self._news
                    for channel in self.core.sought() - self._dialling:
                        if self._caller.must_dial(channel):
                            self._dialling.add(channel)
                            diallers.create_task(self._keep_dialling(channel))
                    await news.wait()

    async def accept(self, link: Link) -> None:
        await self._member.follower.identify(link.peer)
        hello = decode_hello(await link.receive(_HELLO_TIMEOUT_S, _HELLO_BYTES))
        if hello.beyond:
            await self.forwarding.serve(link, hello)
            return
        channel = channel_of(hello, link.peer)
        # The caller may have had its roster, or its envelope, a moment before us.
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(SILENCE_S):
                while channel not in self.core.channels():
                    await self._news.wait()
        if channel in self.core.channels():
            if hello.is_partner:
                link.leave_slots()
            if hello.is_calling_back:
                link.post(b"")
            await self._converse(channel, link)

    async def _tick(self) -> None:
        """A chunk or a prompt can take seconds on a slow line, and no ping can overtake it."""
        read_bytes: dict[Link, int] = {}
        while True:
            await asyncio.sleep(TICK_S)
            feeds = {it: link for it, link in self._links.items() if it.peer in _SEND_MUCH}
            for channel, link in feeds.items():
                if link.read_bytes > read_bytes.get(link, 0):
                    self.core.note_life(channel)
                link.catch_up()
            read_bytes = {link: link.read_bytes for link in feeds.values()}
            for detour in self._detours.values():
                detour.look_for_loss()
            self._uplink.tick(self.core.open_requests - len(self.core.hosting()))
            self.core.note_line(self._uplink.bytes_per_s, self._uplink.forwarded_bytes_per_s)
            self.core.tick()
            self._sort_feeds()
            if self.slots:
                self.slots.read_patient()

    def _sort_feeds(self) -> None:
        hurried = self.core.hurried_feeds()
        for channel, link in self._links.items():
            link.set_patient(channel not in hurried)

    async def _follow(self) -> None:
        while True:
            self.core.read_directory()
            self._announce()
            await self._member.follower.changed()

    async def _read_letters(self) -> None:
        while True:
            self.core.take_letter(*await self._member.follower.letters.get())

    def _announce(self) -> None:
        self._news.set()
        self._news = asyncio.Event()

    async def _keep_dialling(self, channel: Channel) -> None:
        pause_s = _FIRST_REDIAL_S
        while channel in self.core.sought() and self._caller.must_dial(channel):
            started_at_s = time.monotonic()
            if channel not in self._links:  # as it is, if an earlier roster had the peer dial
                with contextlib.suppress(BlindpairError), await self._caller.dial(channel) as link:
                    await self._converse(channel, link)
            has_lasted = time.monotonic() - started_at_s > _LAST_REDIAL_S
            pause_s = _FIRST_REDIAL_S if has_lasted else min(2 * pause_s, _LAST_REDIAL_S)
            await asyncio.sleep(random.uniform(pause_s / 2, pause_s))
        self._dialling.remove(channel)

    async def _converse(self, channel: Channel, link: Link) -> None:
        if channel in self._links:
            self.core.disconnect(channel)  # the peer has started afresh
        self._links[channel] = link
        self.core.connect(channel)
        feeders = [self._feed(channel, link)] if channel.peer is Peer.FED_HOST else []
        try:
            async with background(*feeders):
                await self._read(channel, link)
        finally:
            if self._links.get(channel) is link:
                self.core.disconnect(channel)
            if channel not in self._links:
                self._demand.pop(channel, None)

    async def _read(self, channel: Channel, link: Link) -> None:
        received = _RECEIVED.labels(channel.peer.name.lower())

        def take(data: bytes, is_inner: bool = False) -> float:
            if self._links.get(channel) is not link:
                raise Unavailable("the link has been closed or replaced")
            if detour and data[:1] == MARK and not is_inner:
                if (pause_s := detour.take_message(data)) is not None:
                    return pause_s
                return self._throttle.rest_after_reading(channel.peer, len(data))
            # The short path keeps no accounts. But each token's last exchange comes this way.
            size_bytes = len(data) + link.answered_bytes
            received.inc(size_bytes)
            self._throttle.note_sent(link.answers_bytes)
            link.answered_bytes = link.answers_bytes = 0
            started_at_s = time.monotonic()
            self._hand_over(channel, data)
            took_s = link.reading_s + time.monotonic() - started_at_s
            link.reading_s = 0.0
            return self._throttle.rest_after_reading(channel.peer, size_bytes, took_s)

        answer = detour = None
        if channel.peer in PARTNERS and self._links.get(channel) is link:
            answer = partial(self.core.answer, channel)
            detour = self._add_detour(channel, link, partial(take, is_inner=True))
        while True:
            pause_s = await link.hand_over(take, self._most_bytes(channel), answer)
            if self._links.get(channel) is link:
                self.core.note_rest(channel, pause_s)
            await asyncio.sleep(pause_s)

    def _most_bytes(self, channel: Channel) -> int:
        return _MAX_BYTES.get(channel.peer) or most_chunk_bytes(self._models.values())

    def _add_detour(self, partner: Channel, link: Link, take: Taker) -> Detour:
        def answer_or_take(data: bytes) -> float:
            if reply := self.core.answer(partner, data):
                link.answered_bytes += len(data)
                self.send(partner, reply)
                return 0.0
            if (pause_s := take(data)) and self._links.get(partner) is link:
                self.core.note_rest(partner, pause_s)
            return pause_s

        port, note_sent = self._port_at(link.near_end[0]), self._throttle.note_sent
        self._detours[partner] = Detour(link, port, _PARTNER_FRAME_BYTES, answer_or_take, note_sent)
        return self._detours[partner]

    def _hand_over(self, channel: Channel, data: bytes) -> None:
        self.core.receive(channel, data)
        if channel.peer is Peer.GATEWAY:
            self._announce()
            self._sort_feeds()
        elif channel.peer is Peer.FED_HOST:
            self._demand[channel].set()

    async def _feed(self, host: Channel, link: Link) -> None:
        """One chunk at a time, and each only once the link has nearly sent the last.

        So the deals on a slow link take turns, and none waits behind all of another's.
        """
        while True:
            await self._demand[host].wait()
            self._demand[host].clear()
            while order := self.core.next_order(host):
                await (asyncio.sleep(_AHEAD_S / 3) if _is_busy(link) else self._fill(order, link))

    async def _fill(self, order: Order, link: Link) -> None:
        is_urgent = order.deal.sent < _URGENT_CHUNKS
        await self._threads.deal(order.compute, is_urgent=is_urgent)
        if preprocessing := self.core.deliver(order):
            data, kind = encode(preprocessing), Kind.URGENT if is_urgent else Kind.USUAL
            self._throttle.note_dealt(len(data))
            self._uplink.note(link, order.deal.host.via or link.peer, kind, len(data))
            await link.send(data)

    def _group_of(self, key: bytes) -> str:
        machine = self._member.follower.directory.machine(key)
        return machine.group if machine else ""

    async def _show(self, judge: Link, exhibits: Iterator[bytes]) -> None:
        """Not by the pacer, or a liar's friends could hold the evidence up by feigning a queue."""
        judge.pace(self._throttle.upload_bytes_per_s)
        while (exhibit := await self._threads.deal(lambda: next(exhibits, None))) is not None:
            self._throttle.note_dealt(len(exhibit))
            await judge.send(exhibit)


def _is_busy(link: Link) -> bool:
    seen = link.look()
    return seen.unsent_bytes > max(_AHEAD_BYTES, _AHEAD_S * seen.bytes_per_s)
