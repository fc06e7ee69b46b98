"""Answers callers: those whose certificate the office and a group have both signed."""

import asyncio
import contextlib
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.ledger import calls, wire
from blindpair.ledger.calls import PATIENCE_S, Batch, Listing, Refusal, Watch, Watched, decode_call
from blindpair.ledger.credentials import NOBODY, Holder
from blindpair.ledger.dialling import MOST_OPEN, NUMBER_BYTES
from blindpair.ledger.rights import KEEPERS, Caller
from blindpair.ledger.seat.bookkeeper import Bookkeeper
from blindpair.ledger.seat.guests import Guest
from blindpair.ledger.seat.holdings import Holdings
from blindpair.ledger.seat.voting import Voting
from blindpair.ledger.wire import AskChanges, Confirmed, Order, Read, Standing, Word
from blindpair.net.links import Link
from blindpair.protocol.receipts import is_reply_signed

_HELLO_BYTES = 8192
_MOST_LINKS = 64  # of one holder: a gateway's workers have one each
_CALL_BYTE_S = 40e-9  # So a holder may put 4 MB a second into blocks.
_SMALL_CALL_BYTES = 16 << 10  # A larger one gets no block if it is sure to be refused.
_UNCHANGED = encode(Watched(False))


class Desk:
    def __init__(
        self,
        holdings: Holdings,
        keeper: Bookkeeper,
        voting: Voting,
        standing: Callable[[], Standing],
        clock_s: Callable[[], float],
    ) -> None:
        self._holdings, self._keeper, self._voting = holdings, keeper, voting
        self._succession, self._progress = holdings.succession, holdings.progress
        self._standing, self._clock_s = standing, clock_s
        self._guests: dict[Holder, Guest] = {}
        self._strangers, self._is_closed = Guest(0, 0), False

    def close(self) -> None:
        self._is_closed = True
        for guest in self._guests.values():
            guest.dismiss()

    async def serve(self, link: Link) -> None:
        """Raises `TimeoutError` if we have no books yet to check its certificate by."""
        keeper, ours = self._keeper, self._holdings.signer.public
        async with asyncio.timeout(PATIENCE_S):
            hello = wire.decode_hello((await link.receive(max_bytes=_HELLO_BYTES))[NUMBER_BYTES:])
            await self._progress.until(lambda: keeper.head)
            greeting = wire.greeting(self._succession.ledger, ours, link.peer)
            proof = hello.certificate, hello.signature, greeting
            caller, holder = await self._strangers.work(keeper.worker, self._identify, *proof)
        if not self._is_closed:
            guest = self._guests.setdefault(holder, Guest(_MOST_LINKS, 2 * MOST_OPEN))
            answer = partial(self._answer, guest, caller, holder, hello.certificate)
            await guest.serve(link, wire.decode_from_caller, self._hear, answer)

    def _identify(
        self, certificate: bytes, signature: bytes, signed: bytes
    ) -> tuple[Caller, Holder]:
        """With whose share it gets. One that is no member may bring the amendment that makes it
        one. The office could make up any number of those, so they have one share between them."""
        caller = (books := self._keeper.books).caller(certificate, signature, signed)
        is_member = not isinstance(books.answer(caller, Batch([])), Refusal)
        return caller, caller.holder if is_member else NOBODY

    def _hear(self, proof: wire.FromCaller) -> None:
        """A caller has seen a block confirmed, which seats on old disks may have forgotten."""
        if isinstance(proof, Confirmed) and proof.statement.block:
            said = proof.statement.said(self._succession.ledger)
            seats = proof.signatures.keys() & self._succession.keys
            signed = sum(
                is_reply_signed(it, proof.signatures[it], said, proof.root) for it in seats
            )
            if signed >= self._succession.quorum:
                self._voting.confirm(proof.statement.height, proof.statement.block)

    async def _answer(
        self,
        guest: Guest,
        caller: Caller,
        holder: Holder,
        certificate: bytes,
        request: wire.FromCaller,
    ) -> object:
        match request:
            case Order(call):
                guest.allowance.owe(len(call) * _CALL_BYTE_S)
                return await self._order(holder, certificate, call)
            case Read(request=Watch() as watch):
                return await self._watch(guest, caller, request, watch)
            case Read():
                return await self._read(guest, caller, request)
            case AskChanges(version):
                return self._succession.changes_after(version)[: wire.MOST_DECISIONS]
            case wire.AskPiece(name, number) if holder.role in KEEPERS:
                shelf = self._keeper.checkpoints
                return await guest.work(shelf.worker, shelf.piece, holder, name, number)
        return self._standing() if holder.role in KEEPERS else None

    async def _order(self, holder: Holder, certificate: bytes, entry: bytes) -> Word:
        if (call := decode_call(entry)).certificate != certificate:
            raise PeerFault("a caller may bring only its own calls")
        name, words = call.name(self._succession.ledger), self._keeper.words
        async with asyncio.timeout(PATIENCE_S):
            await self._progress.until(lambda: self._voting.agreement.is_caught_up)
            keeper, is_large = self._keeper, len(entry) > _SMALL_CALL_BYTES
            if is_large and (refusal := await keeper.worker.begin(keeper.refusal, call, name)):
                return words.get(name, refusal)
            if name not in words:
                with self._voting.pool.holding(holder, entry):
                    self._voting.wake()
                    await self._progress.until(lambda: name in words)
        return words[name]

    async def _read(self, guest: Guest, caller: Caller, read: Read) -> Word:
        """Of any five seats that answer alike, an honest one has each confirmed write."""
        keeper, agreement = self._keeper, self._voting.agreement
        revision = read.request.revision if isinstance(read.request, Listing) else 0
        async with asyncio.timeout(PATIENCE_S):
            await self._progress.until(lambda: agreement.is_caught_up)
            is_glance = isinstance(read.request, calls.Glance)
            due = 0 if is_glance else agreement.read_height or 0
            await self._progress.until(
                lambda: keeper.head and keeper.height >= due and keeper.head.revision >= revision
            )
            word = await guest.work(keeper.worker, keeper.answer, caller, read.name, read.request)
        return replace(word, clock_s=int(self._clock_s()))

    async def _watch(self, guest: Guest, caller: Caller, read: Read, watch: Watch) -> Word:
        word = await self._read(guest, caller, read)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(read.hold_s):
                while word.reply == _UNCHANGED:
                    await self._until_touched(guest, watch, word.height)
                    word = await self._read(guest, caller, read)
        return word

    async def _until_touched(self, guest: Guest, watch: Watch, height: int) -> None:
        """Or until a block has passed that we did not see, or the seats have changed."""
        keeper, seats = self._keeper, self._succession.seats
        while True:
            await self._progress.until(lambda: keeper.height > height)  # noqa: B023
            height += 1
            with guest.allowance.counting():
                if keeper.height > height or watch.covers(keeper.changed):
                    return
            if self._succession.seats is not seats:
                return
            await guest.allowance.pay()
