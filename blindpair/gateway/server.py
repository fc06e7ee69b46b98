"""A gateway's server: it ends HTTP and the volunteers' links, and does the cryptography.

It knows of no attempt. The same class runs in the core's process, or in each of many workers.
"""

import asyncio
import contextlib
import itertools
import mmap
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field, replace

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError, ClientFault, PeerFault, Unavailable
from blindpair.gateway import messages
from blindpair.gateway.messages import verified
from blindpair.net import http
from blindpair.net.bursts import busy_s
from blindpair.net.links import Link, RateLimit
from blindpair.protocol import ohttp, polls
from blindpair.protocol.config import Rules
from blindpair.protocol.dispatch import MAX_TRANSCRIPT_BYTES, decode_from_volunteer
from blindpair.protocol.polls import GatewayStatus, Reason, Refusal, Reply

REPLY_AFTER_S = 0.15
"""Every reply leaves this long after its poll came. If the core is later, it leaves empty."""

PING_S = 0.25

_MALFORMED = encode(Reply(None, Refusal(Reason.MALFORMED)))
# Pings are counted, not timed, so that a pause of our own is not held against the core. With more
# than so many unanswered it is full, gets no further reports, and is as good as frozen.
_PINGS_FULL, _PINGS_BEHIND, _PINGS_LOST = 2, 4, 20
# Idle sessions cost only a server, and open no further gateway. So one that has worked for this
# share of the last pings says that it is full, and new sessions go elsewhere.
_FULL_SHARE, _PINGS_WEIGHED = 0.9, 12
_VOLUNTEER_FRAME_BYTES = MAX_TRANSCRIPT_BYTES + 16_384
_VOLUNTEER_SILENCE_S = 30.0
_REPLAY_PLACES = 2**20
REPLAY_TABLE_BYTES = 4 * _REPLAY_PLACES

Tell = Callable[[messages.ToCore], None]
_Opened = tuple[bytes, ohttp.Exchange]


class Replays:
    """Recognises a sealed poll that has been opened before.

    A poll with something in it costs more than an idle one. A relay that could have it dealt with
    many times over would see that in the time taken, and so learn when its client asks.
    The table has a fixed size, and a later poll may overwrite an entry. No relay can tell which.

    A relay can reach every worker, so all share one table. They take no lock, which a frozen worker
    could keep. So two that look in the same instant may both find a poll new.
    """

    def __init__(self, descriptor: int = -1) -> None:
        """`descriptor` is of the shared table. Without one, the table is private."""
        self._marks = memoryview(mmap.mmap(descriptor, REPLAY_TABLE_BYTES)).cast("I")

    def is_new(self, exchange: ohttp.Exchange) -> bool:
        name = exchange.name()
        place = int.from_bytes(name[:4]) % _REPLAY_PLACES
        mark = int.from_bytes(name[4:8])
        before, self._marks[place] = self._marks[place], mark
        return before != mark


@dataclass(repr=False)
class _Visit:
    link: Link
    is_admitted: bool = False
    is_decided: asyncio.Event = field(default_factory=asyncio.Event)


class Server:
    def __init__(
        self,
        rules: Rules,
        gateway: bytes,
        key: ohttp.GatewayKey,
        tell: Tell,
        replays: Replays | None = None,
    ) -> None:
        self._rules, self._gateway, self._key, self._tell = rules, gateway, key, tell
        self._numbers = itertools.count()
        self._replies: dict[int, bytes] = {}  # one for each poll that the server has in hand
        self._replays = replays or Replays()
        self._visits: dict[int, _Visit] = {}
        self._status = GatewayStatus()
        self._unanswered_pings = self._pings_in_silence = 0
        self._lacks_time = False
        self._core_keeps_up = asyncio.Event()
        self._core_keeps_up.set()

    def routes(self) -> list[http.Route]:
        size = self._rules.poll_request_bytes
        batch = polls.BATCH_PATH, self._serve_batch, polls.BATCH_TYPE, polls.MAX_BATCHED * size
        return [
            http.Route("POST", ohttp.GATEWAY_PATH, self._serve_poll, ohttp.REQUEST_TYPE, size),
            http.Route("GET", ohttp.GATEWAY_PATH, self._serve_keys),
            http.Route("POST", *batch, is_paced=True),
        ]

    async def serve_volunteer(self, link: Link) -> None:
        number = next(self._numbers)
        visit = self._visits[number] = _Visit(link)
        try:
            self._tell(messages.Dialled(number, link.peer))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_VOLUNTEER_SILENCE_S):
                    await visit.is_decided.wait()
            if visit.is_admitted:
                link.welcome()
                await self._listen(number, link)
        finally:
            del self._visits[number]
            self._tell(messages.Unlinked(number))

    async def keep_pinging(self) -> None:
        spells = deque[tuple[float, float]](maxlen=_PINGS_WEIGHED)
        while True:
            spells.append((now_s := time.monotonic(), worked_s := busy_s()))
            since_s, before_s = spells[0]
            is_busy = worked_s - before_s > _FULL_SHARE * (now_s - since_s)
            self._lacks_time = is_busy and len(spells) == _PINGS_WEIGHED
            self._pings_in_silence += 1
            self._count_pings(+1)
            self._tell(messages.Ping())
            await asyncio.sleep(PING_S)

    def obey(self, message: messages.ToServer) -> None:
        self._pings_in_silence = 0
        if isinstance(message, messages.Answer):
            if message.number in self._replies:
                self._replies[message.number] = message.reply
        elif isinstance(message, messages.Pong):
            self._status = message.status
            if message.secrets and message.secrets != self._key.secrets:
                self._key = ohttp.GatewayKey(*message.secrets)
            self._count_pings(-1)
        elif not isinstance(message, messages.Behind) and (visit := self._visits.get(message.link)):
            _attend(visit, message)

    def _count_pings(self, change: int) -> None:
        self._unanswered_pings += change
        if self._unanswered_pings > _PINGS_BEHIND:
            self._core_keeps_up.clear()
        else:
            self._core_keeps_up.set()

    async def _serve_keys(self, _: http.Request) -> http.Reply:
        return http.Reply(ohttp.encode_key_configs([self._key.config]), ohttp.KEYS_TYPE)

    async def _serve_poll(self, request: http.Request) -> http.Reply:
        if len(request.body) != self._rules.poll_request_bytes:
            raise ClientFault(f"a poll has exactly {self._rules.poll_request_bytes} bytes")
        is_due = self._start_timer()
        (response,) = await self._answer([self._key.open_request(request.body)], is_due)
        return http.Reply(response, ohttp.RESPONSE_TYPE)

    async def _serve_batch(self, request: http.Request) -> http.Reply:
        bodies = polls.split_batch(request.body, self._rules.poll_request_bytes)
        is_due, opened = self._start_timer(), list(map(self._try_to_open, bodies))
        responses = iter(await self._answer([each for each in opened if each], is_due))
        unread = polls.unread(self._rules.poll_response_bytes)
        batch = b"".join([next(responses) if each else unread for each in opened])
        return http.Reply(batch, polls.BATCH_TYPE)

    def _start_timer(self) -> asyncio.Event:
        """Call it before decrypting. The loop's clock stands still during that work, so a timer set
        afterwards for the time that remains would ring early, by just as long as the work took.

        Without a core every poll fails unread, idle or not, so that all clients move alike. But
        one that is working off a rush keeps them, or they would take that rush to the next.
        """
        if self._pings_in_silence > _PINGS_BEHIND or self._unanswered_pings > _PINGS_LOST:
            raise Unavailable("the gateway is not keeping up")
        is_due = asyncio.Event()
        asyncio.get_running_loop().call_later(REPLY_AFTER_S, is_due.set)
        return is_due

    def _try_to_open(self, body: bytes) -> _Opened | None:
        with contextlib.suppress(ClientFault):
            return self._key.open_request(body)
        return None

    async def _answer(self, opened: list[_Opened], is_due: asyncio.Event) -> list[bytes]:
        numbers = [next(self._numbers) for _ in opened]
        self._replies |= dict.fromkeys(numbers, b"")
        try:
            for number, (plaintext, exchange) in zip(numbers, opened, strict=True):
                if self._replays.is_new(exchange):
                    self._pass_on(number, plaintext)
            await is_due.wait()
        finally:
            replies = list(map(self._replies.pop, numbers))
        is_full = self._lacks_time or self._unanswered_pings > _PINGS_FULL
        status = replace(self._status, is_full=True) if is_full else self._status
        packed = {it: polls.pack_encoded_reply(self._rules, it, status) for it in {*replies}}
        return [
            it.seal_response(packed[said]) for said, (_, it) in zip(replies, opened, strict=True)
        ]

    def _pass_on(self, number: int, plaintext: bytes) -> None:
        try:
            if signed := polls.unpack_poll(plaintext):
                self._tell(messages.Polled(number, signed.holder, signed.open(self._gateway)))
        except PeerFault:
            self._replies[number] = _MALFORMED

    async def _listen(self, number: int, link: Link) -> None:
        """A link replaces its volunteer's last only once it speaks.

        If we have lost our key, volunteers keep calling the gateway that had our address, and hang
        up when we answer. That must not end their links to us.
        """
        rate_limit = RateLimit()
        for count in itertools.count():
            frame = await link.receive(_VOLUNTEER_SILENCE_S, _VOLUNTEER_FRAME_BYTES)
            if not count:
                self._tell(messages.Linked(number, link.peer))
            await rate_limit.pay_for(frame)
            await self._core_keeps_up.wait()  # meanwhile TCP holds the volunteer up
            said = decode_from_volunteer(frame)
            reports = [verified(link.peer, each) for each in said]
            self._tell(messages.Heard(number, reports))
            await rate_limit.pay(messages.cost_in_frames(said, reports))


def _attend(visit: _Visit, message: messages.Admit | messages.Post | messages.Dismiss) -> None:
    if isinstance(message, messages.Post):
        # A link that fails here also fails its reader, which tells the core.
        with contextlib.suppress(BlindpairError):
            visit.link.post(message.frame)
        return
    visit.is_admitted = isinstance(message, messages.Admit)
    visit.is_decided.set()
    if not visit.is_admitted:
        visit.link.close()
