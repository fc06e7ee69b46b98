"""A caller's side of the ledger. It asks every seat, and believes only what a quorum say alike."""

import asyncio
import contextlib
import math
import os
import statistics
import time
from collections import OrderedDict, defaultdict
from pathlib import Path

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault, Unavailable
from blindpair.base.signing import Signer
from blindpair.ledger import wire
from blindpair.ledger.calls import (
    CALL_TIMEOUT_S,
    MAX_REPLY_BYTES,
    MAX_REQUEST_BYTES,
    PATIENCE_S,
    Batch,
    Call,
    Denied,
    Glance,
    Listing,
    Reason,
    Refusal,
    Reply,
    Request,
    Stamped,
    WantCheckpoint,
    Watch,
    Watched,
    decode_reply,
    decode_request,
    needs_block,
)
from blindpair.ledger.credentials import Credentials
from blindpair.ledger.dialling import Dialler, Diallers
from blindpair.ledger.succession import Succession
from blindpair.ledger.wire import Confirmed, Order, Read, Statement, Word
from blindpair.net.links import Links
from blindpair.net.member import background
from blindpair.protocol.receipts import LedgerReceipt, Tree, Voucher, is_reply_signed, stamp
from blindpair.protocol.tickets import CLOCK_SLACK_S, Entry

_AGAIN_S = 0.05
_HEIGHT_LASTS_S = 10.0  # far too short for `CALL_LIFE_BLOCKS` blocks
_COMPARE_EVERY_S = 60.0
_MOST_RECEIPTS = 16384
_UNCHANGED = encode(Watched(False))


def _checked_size(request: Request) -> int:
    """A seat closes the link on which it cannot decode one, and other calls share that link."""
    with contextlib.suppress(PeerFault):
        if len(encoded := encode(request)) <= MAX_REQUEST_BYTES and decode_request(encoded):
            return len(encoded)
    raise Denied(Reason.NO_RIGHT, "it is too large, or has a key that no ledger can hold")


def _fits_a_block(read: Request) -> bool:
    """The past does not, but neither does it change while we wait for the slower seats."""
    return not (isinstance(read, Watch) or (isinstance(read, Listing) and read.revision))


class _Tally:
    """The seats' words on one request. It ends with a reply, or with None to ask anew."""

    def __init__(self) -> None:
        self.camps: defaultdict[tuple[Statement, bytes], dict[bytes, Word]] = defaultdict(dict)
        self.heard: set[bytes] = set()
        self.is_split = asyncio.Event()  # A quorum have spoken, and differ.
        self.result: asyncio.Future[bytes | None] = asyncio.Future()

    def end(self, reply: bytes | None) -> None:
        if not self.result.done():
            self.result.set_result(reply)


class Quorum:
    """The `Line` of a `Store`. Create it inside the event loop."""

    def __init__(self, folder: str | Path) -> None:
        self._folder, credentials = Path(folder), Credentials(folder)
        self.name, self.succession = credentials.name(), Succession.read(self._folder)
        self._certificate, self._sign = credentials.certificate.read_bytes(), credentials.signer()
        self.ledger, self._links = self.succession.ledger, Links(Signer.generate())
        self._height, self._height_at_s = 0, -math.inf
        self._steady_to_unix_s: float | None = None  # by the seats' clocks, as of the last read
        self._confirmed: Confirmed | None = None
        self._comparing: asyncio.Task[None] | None = None
        self._tallies: set[_Tally] = set()
        self._receipts: OrderedDict[bytes, tuple[Tree, Confirmed]] = OrderedDict()
        self.seats = Diallers(self._links, self._greet, MAX_REPLY_BYTES + 1024)
        self.seats.follow(self.succession.seats.members)

    async def close(self) -> None:
        self.seats.follow(())
        if self._comparing:
            self._comparing.cancel()

    async def call(self, request: Request, timeout_s: float) -> tuple[Reply, bool]:
        is_read = _checked_size(request) <= wire.MOST_READ_BYTES and not needs_block(request)
        if isinstance(request, Watch):
            return await self._watch(request, timeout_s), False
        try:
            async with asyncio.timeout(PATIENCE_S * timeout_s / CALL_TIMEOUT_S):
                read = await self._read(request) if is_read else None
                reply, repeated = (read, False) if read else await self._order(request)
        except TimeoutError:
            raise Unavailable("the ledger has no majority") from None
        if isinstance(reply, Refusal):
            raise reply.error()
        return reply, repeated

    def receipt(self, entry: Entry) -> LedgerReceipt | None:
        if not (found := self._receipts.get(stamp(entry, 0).work)):
            return None
        tree, proof = found
        return tree.receipt(entry, proof.statement.said(self.ledger), proof.signatures)

    def voucher(self, work: bytes) -> Voucher | None:
        if not (found := self._receipts.get(work)):
            return None
        tree, proof = found
        return tree.voucher(work, proof.statement.said(self.ledger), proof.signatures)

    def clock_s(self) -> float:
        """Ours stands if it is near, since theirs comes late, and in whole seconds."""
        if self._steady_to_unix_s is None:
            return time.time()
        ours_s, theirs_s = time.time(), time.monotonic() + self._steady_to_unix_s
        return ours_s if abs(ours_s - theirs_s) <= CLOCK_SLACK_S / 2 else theirs_s

    def _greet(self, seat: Dialler) -> None:
        greeting = wire.greeting(self.ledger, seat.key, self._links.signer.public)
        seat.tell(wire.Hello(self._certificate, self._sign(greeting)))
        if self._confirmed:  # The seat may have started again, from an old disk.
            seat.tell(self._confirmed)

    async def _watch(self, watch: Watch, timeout_s: float) -> Reply:
        hold_s, reply = min(timeout_s, wire.LONGEST_HOLD_S), None
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not reply:
                    reply = await self._gather(name := os.urandom(32), Read(name, watch, hold_s))
        if isinstance(reply, Refusal):
            raise reply.error()
        return reply or Watched(False)

    async def _read(self, request: Request) -> Reply | None:
        """None if the seats differ, as they may while a block is being applied."""
        while True:
            reply = await self._gather(name := os.urandom(32), Read(name, request))
            if reply or _fits_a_block(request):
                return reply

    async def _order(self, request: Request) -> tuple[Reply, bool]:
        repeated = False
        while True:
            while time.monotonic() > self._height_at_s + _HEIGHT_LASTS_S:
                await self._read(Batch([]))
            call = Call.signed(self.ledger, request, self._height, self._certificate, self._sign)
            name, order, reply = call.name(self.ledger), Order(encode(call)), None
            while not reply:
                reply = await self._gather(name, order)
            reason = reply.reason if isinstance(reply, Refusal) else None
            if reason not in (Reason.AGAIN, Reason.EXPIRED):
                return reply, repeated
            repeated |= reason is Reason.EXPIRED

    async def _gather(self, name: bytes, request: Order | Read) -> Reply | None:
        """None if the seats have changed, or differ on a read."""
        self._tallies.add(tally := _Tally())
        asking = (self._ask(seat, name, request, tally) for seat in self.seats.by_key.values())
        try:
            async with background(*asking, self._end_if_split(tally, request)):
                reply = await tally.result
        finally:
            self._tallies.discard(tally)
        return decode_reply(reply) if reply else None

    async def _end_if_split(self, tally: _Tally, request: Order | Read) -> None:
        """Those that have yet to speak may settle it, or may never speak."""
        if isinstance(request, Read) and _fits_a_block(request.request):
            began_s = time.monotonic()
            await tally.is_split.wait()
            if len(tally.heard) < len(self.seats.by_key):
                await asyncio.sleep(min(time.monotonic() - began_s, _AGAIN_S))
            tally.end(None)

    async def _ask(self, seat: Dialler, name: bytes, request: Order | Read, tally: _Tally) -> None:
        """A seat that has started again may tell of a later block that held the same call. So
        while they differ, all are asked again."""
        pause_s = _AGAIN_S
        while True:
            if word := await seat.ask(request, wire.decode_word):
                if word.version > self.succession.seats.version:
                    await self._learn_seats(seat)
                # Former seats that have missed their replacement would miss later writes too.
                is_of_our_seats = word.version == self.succession.seats.version
                if not tally.result.done() and (is_of_our_seats or isinstance(request, Order)):
                    self._count(tally, seat.key, word.statement(name), word, request)
                    if isinstance(request, Order):
                        await tally.is_split.wait()
                        pause_s = CALL_TIMEOUT_S  # A call is large, and the rest may be only slow.
                    elif word.reply != _UNCHANGED:
                        return
            await asyncio.sleep(pause_s)
            pause_s = min(2 * pause_s, CALL_TIMEOUT_S)

    def _count(
        self, tally: _Tally, seat: bytes, statement: Statement, word: Word, request: Order | Read
    ) -> None:
        said = statement.said(self.ledger)
        if (word.block or word.root) and not is_reply_signed(seat, word.signature, said, word.root):
            return
        for camp in tally.camps.values():
            camp.pop(seat, None)
        (camp := tally.camps[statement, word.root])[seat] = word
        asked = request.request if isinstance(request, Read) else None
        if isinstance(asked, Watch):
            is_news = word.reply != _UNCHANGED
            if is_news and len(camp) > self.succession.most_faulty:  # A hint needs one honest seat.
                tally.end(word.reply)
            return
        tally.heard.add(seat)
        if len(tally.heard) < self.succession.quorum:
            return
        words, now_s = (
            [each for it in tally.camps.values() for each in it.values()],
            time.monotonic(),
        )
        self._height, self._height_at_s = statistics.median_low(it.height for it in words), now_s
        if asked is not None:  # The middle one of a quorum's lies between two honest ones.
            self._steady_to_unix_s = statistics.median_low(it.clock_s for it in words) - now_s
        most = [*max(tally.camps.values(), key=len).values()]
        if len(camp) >= self.succession.quorum:
            signatures = {key: each.signature for key, each in camp.items()}
            self._keep(Confirmed(statement, word.root, signatures), word.reply)
            if any(it.block == word.block != b"" and it != statement for it, _ in tally.camps):
                self._have_books_compared()
            tally.end(word.reply)
        elif isinstance(asked, Glance) and len(most) > self.succession.most_faulty:
            tally.end(most[0].reply)
        else:
            tally.is_split.set()

    def _have_books_compared(self) -> None:
        """A seat has told another outcome of the same block. If it is honest, it will repair."""

        async def ask() -> None:
            with contextlib.suppress(Unavailable):
                await self.call(WantCheckpoint(), CALL_TIMEOUT_S)
            await asyncio.sleep(_COMPARE_EVERY_S)

        if not self._comparing or self._comparing.done():
            self._comparing = asyncio.create_task(ask())

    def _keep(self, proof: Confirmed, reply: bytes) -> None:
        if proof.statement.height > (self._confirmed.statement.height if self._confirmed else 0):
            self._confirmed = proof
        if proof.root and isinstance(outcomes := decode_reply(reply), Stamped):
            found = Tree(outcomes.stamps, proof.statement.call), proof
            for each in outcomes.stamps:
                self._receipts[each.work] = found
                self._receipts.move_to_end(each.work)
            while len(self._receipts) > _MOST_RECEIPTS:
                self._receipts.popitem(last=False)

    async def _learn_seats(self, seat: Dialler) -> None:
        asked = wire.AskChanges(self.succession.seats.version)
        if self.succession.learn(await seat.ask(asked, wire.decode_decisions) or ()):
            with contextlib.suppress(OSError):  # Without the file we only learn it again.
                self.succession.save(self._folder)
            self.seats.follow(self.succession.seats.members)
            for tally in self._tallies:
                tally.end(None)
