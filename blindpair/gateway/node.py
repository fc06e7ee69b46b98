"""The gateway's shell: beats over HTTP, links from volunteers, the ledger and the clock."""

import asyncio
import contextlib
import random
import time

from prometheus_client import REGISTRY

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError, ClientFault, PeerFault, Unavailable
from blindpair.gateway.books import Books
from blindpair.gateway.courier import Courier
from blindpair.gateway.desk import ADVANCE_EVERY_S, Desk
from blindpair.gateway.effects import Confirm, Prosecute, RequestName, Send
from blindpair.gateway.last_hour import LastHour
from blindpair.gateway.metrics import DeskCollector
from blindpair.ledger import bulletins
from blindpair.ledger.store import Store, StoreSettings
from blindpair.ledger.till import Till
from blindpair.net import http
from blindpair.net.folder import Folder
from blindpair.net.links import Link, split_address
from blindpair.net.member import Member, MemberSettings, background, belong, make_member
from blindpair.net.metrics import until_next
from blindpair.net.ration import Ration
from blindpair.protocol import beats, ohttp
from blindpair.protocol.beats import End, Ending
from blindpair.protocol.charter import Role
from blindpair.protocol.dispatch import MAX_TRAIL_BYTES, Complaint, decode_from_volunteer
from blindpair.protocol.notices import Stall

# Longer than any beat takes to handle, so the time of a reply says nothing of what it holds.
REPLY_AFTER_S = 0.04
_VOLUNTEER_FRAME_BYTES = MAX_TRAIL_BYTES + 16_384
_VOLUNTEER_SILENCE_S = 30.0


class Settings(MemberSettings, kw_only=True):
    """`listen` and `address` are for volunteers' links; `http_listen` and `url` are for relays."""

    http_listen: str
    url: str
    store: StoreSettings
    tls: str = ""  # a PEM file with the private key and its chain


async def run(settings: Settings) -> None:
    try:
        await _serve(settings)
    except ExceptionGroup as errors:
        raise errors.exceptions[0] from None


async def _serve(settings: Settings) -> None:
    key = ohttp.GatewayKey(Folder(settings.dir).secret("ohttp"))
    member = make_member(settings, Role.GATEWAY, url=settings.url, ohttp_config=key.config.encode())
    tls = http.server_tls(settings.tls)
    async with Store(settings.store) as store, asyncio.TaskGroup() as tasks:
        till = Till(store)
        gateway = Gateway(member, key, till, tasks)
        REGISTRY.register(DeskCollector(gateway.desk))
        async with (
            member.links.serve(settings.listen, gateway.serve_volunteer),
            http.serve(*split_address(settings.http_listen), gateway.routes(), tls),
            belong(member, settings.metrics_listen),
            background(till.run(), gateway.keep_ticking(), gateway.keep_advancing()),
        ):
            await gateway.keep_posting(store)


class Gateway:
    def __init__(
        self, member: Member, key: ohttp.GatewayKey, till: Till, tasks: asyncio.TaskGroup
    ) -> None:
        self._member, self._key, self._tasks = member, key, tasks
        self._rules = member.charter.rules
        directory = member.follower.directory
        self.desk = Desk(member.signer.public, directory, random.SystemRandom(), time.monotonic())
        self._books = Books(till, tasks, self._held, self._not_held)
        self._courier = Courier(member)
        self._links: dict[bytes, Link] = {}

    def routes(self) -> list[http.Route]:
        size = self._rules.beat_request_bytes
        return [
            http.Route("POST", ohttp.GATEWAY_PATH, self._serve_beat, ohttp.REQUEST_TYPE, size),
            http.Route("GET", ohttp.GATEWAY_PATH, self._serve_keys),
        ]

    async def serve_volunteer(self, link: Link) -> None:
        if (await self._member.follower.identify(link.peer)).role is not Role.VOLUNTEER:
            raise PeerFault("only volunteers link to a gateway")
        self._drop(link.peer)
        self._links[link.peer] = link
        try:
            await self._listen(link)
        finally:
            if self._links.get(link.peer) is link:
                self._drop(link.peer)

    async def keep_ticking(self) -> None:
        period_s = self._rules.tick_s
        while True:
            # Looking a little ahead keeps a timer that fires early from ticking twice.
            await asyncio.sleep(beats.next_multiple(time.time() + 0.01, period_s) - time.time())
            self.desk.tick(time.monotonic())
            self._carry_out()

    async def keep_advancing(self) -> None:
        while True:
            await asyncio.sleep(ADVANCE_EVERY_S)
            self.desk.advance(time.monotonic())
            self._carry_out()

    async def keep_posting(self, store: Store) -> None:
        last_hour, desk = LastHour(), self.desk
        while True:
            await asyncio.sleep(until_next(bulletins.PERIOD_S))
            bulletin = last_hour.bulletin(desk.endings, desk.durations, time.time())
            with contextlib.suppress(Unavailable):
                await bulletins.post_bulletin(store, self._member.signer.public, bulletin)

    async def _serve_keys(self, _: http.Request) -> http.Reply:
        return http.Reply(ohttp.encode_key_configs([self._key.config]), ohttp.KEYS_TYPE)

    async def _serve_beat(self, request: http.Request) -> http.Reply:
        # Set before the work. The loop's clock stands still meanwhile, so a timer set afterwards
        # for the time that remains would ring early, by just as long as the work took.
        is_due = asyncio.Event()
        asyncio.get_running_loop().call_later(REPLY_AFTER_S, is_due.set)
        if len(request.body) != self._rules.beat_request_bytes:
            raise ClientFault(f"a beat has exactly {self._rules.beat_request_bytes} bytes")
        plaintext, exchange = self._key.open_request(request.body)
        reply = beats.pack_reply(self._rules, self._reply(plaintext), self.desk.headcount.crowd)
        sealed = exchange.seal_response(reply)
        self._carry_out()
        await is_due.wait()
        return http.Reply(sealed, ohttp.RESPONSE_TYPE)

    def _reply(self, plaintext: bytes) -> beats.Reply | None:
        try:
            beat = beats.unpack_beat(plaintext)
        except PeerFault:
            return End(Ending.MALFORMED)
        return self.desk.beat(beat, time.monotonic()) if beat else None

    async def _listen(self, link: Link) -> None:
        ration = Ration()
        while True:
            frame = await link.receive(_VOLUNTEER_SILENCE_S, _VOLUNTEER_FRAME_BYTES)
            await ration.pay_for(frame)
            if self._links.get(link.peer) is not link:
                return
            for message in decode_from_volunteer(frame):
                self.desk.hear(link.peer, message, time.monotonic())
            self._carry_out()

    def _drop(self, volunteer: bytes) -> None:
        self.desk.lose(volunteer)
        if link := self._links.pop(volunteer, None):
            link.close()

    def _held(self, name: RequestName, earlier_attempts: int) -> None:
        self.desk.held(name, earlier_attempts, time.monotonic())

    def _not_held(self, name: RequestName, ending: Ending) -> None:
        self.desk.not_held(name, ending)
        self._carry_out()

    def _carry_out(self) -> None:
        for effect in self.desk.take_effects():
            if isinstance(effect, Send):
                self._send(effect)
            elif isinstance(effect, Confirm):
                self._tasks.create_task(self._confirm(effect.complaint))
            elif isinstance(effect, Prosecute):
                self._tasks.create_task(self._courier.carry(effect))
            else:
                self._books.enter(effect)

    def _send(self, send: Send) -> None:
        # A link that fails here also fails its reader, which tells the core.
        with contextlib.suppress(BlindpairError):
            if link := self._links.get(send.volunteer):
                link.post(encode(send.message))

    async def _confirm(self, complaint: Complaint) -> None:
        accusation = complaint.accusation
        stall = Stall(accusation, complaint.accuser, self._member.attest(accusation))
        with contextlib.suppress(BlindpairError):
            await self._member.follower.report(stall)
