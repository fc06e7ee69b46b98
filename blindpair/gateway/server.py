"""A gateway's server: it ends HTTP, opens the polls and seals their replies.

It knows of no attempt. The same class runs in the core's process, or in each of many workers.
"""

import asyncio
import contextlib
import itertools
import mmap
from dataclasses import replace

from blindpair.base.codec import encode
from blindpair.base.errors import ClientFault, PeerFault, Unavailable
from blindpair.gateway import messages
from blindpair.gateway.pulse import Pulse
from blindpair.gateway.visits import Visits
from blindpair.net import http
from blindpair.protocol import ohttp, polls
from blindpair.protocol.config import Rules
from blindpair.protocol.polls import GatewayStatus, Reason, Refusal, Reply

REPLY_AFTER_S = 0.15
"""Every reply leaves this long after its poll came. If the core is later, it leaves empty."""

_MALFORMED = encode(Reply(None, Refusal(Reason.MALFORMED)))
_REPLAY_PLACES = 2**20
REPLAY_TABLE_BYTES = 4 * _REPLAY_PLACES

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


class Server:
    def __init__(
        self,
        rules: Rules,
        gateway: bytes,
        key: ohttp.GatewayKey,
        tell: messages.TellCore,
        replays: Replays | None = None,
    ) -> None:
        self._rules, self._gateway, self._key, self._tell = rules, gateway, key, tell
        self._numbers = itertools.count()
        self._replies: dict[int, bytes] = {}  # one for each poll that the server has in hand
        self._replays = replays or Replays()
        self.pulse = Pulse(tell)
        self.visits = Visits(tell, self.pulse)
        self._status = GatewayStatus()

    def routes(self) -> list[http.Route]:
        size = self._rules.poll_request_bytes
        batch = polls.BATCH_PATH, self._serve_batch, polls.BATCH_TYPE, polls.MAX_BATCHED * size
        return [
            http.Route("POST", ohttp.GATEWAY_PATH, self._serve_poll, ohttp.REQUEST_TYPE, size),
            http.Route("GET", ohttp.GATEWAY_PATH, self._serve_keys),
            http.Route("POST", *batch, is_paced=True),
        ]

    def obey(self, message: messages.ToServer) -> None:
        self.pulse.hear(message)
        if isinstance(message, messages.Answer):
            if message.number in self._replies:
                self._replies[message.number] = message.reply
        elif isinstance(message, messages.Pong):
            self._status = message.status
            if message.secrets and message.secrets != self._key.secrets:
                self._key = ohttp.GatewayKey(*message.secrets)
        elif not isinstance(message, messages.Behind):
            self.visits.obey(message)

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

        Without a core every poll fails unread, idle or not, so that all clients move alike.
        """
        if self.pulse.is_lost:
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
        status = replace(self._status, is_full=True) if self.pulse.is_full else self._status
        packed = {it: polls.pack_encoded_reply(self._rules, it, status) for it in {*replies}}
        return [
            it.seal_response(packed[said]) for said, (_, it) in zip(replies, opened, strict=True)
        ]

    def _pass_on(self, number: int, plaintext: bytes) -> None:
        try:
            if signed := polls.unpack_poll(plaintext):
                if refusal := self.pulse.refusal(poll := signed.open(self._gateway)):
                    self._replies[number] = encode(refusal)
                else:
                    self._tell(messages.Polled(number, signed.holder, poll))
        except PeerFault:
            self._replies[number] = _MALFORMED
