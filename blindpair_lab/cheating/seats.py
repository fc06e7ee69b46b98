"""A ledger seat that runs changed code. The file `lie` in its folder says what it does just now.

It wraps an honest seat, and alters what that proposes, tells the other seats, and replies.
"""

import asyncio
import contextlib
import os
import random
from collections import deque
from collections.abc import Awaitable, Callable
from typing import Any

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError
from blindpair.base.signing import Signer
from blindpair.ledger import calls, records, wire
from blindpair.ledger.agreement import messages
from blindpair.ledger.agreement.messages import Certificate, Packet, Progress, Status, Step, Vote
from blindpair.ledger.calls import Batch, Call, Outcome, Outcomes, Page, Part, Watched
from blindpair.ledger.credentials import Credentials
from blindpair.ledger.seat.disk import Disk
from blindpair.ledger.seat.node import Seat
from blindpair.ledger.succession import Decision, Signed, Succession
from blindpair.ledger.wire import Gossip, Order, Read, Standing, Word
from blindpair.net.links import Link, Links
from blindpair.net.logs import Event, log
from blindpair.net.member import background
from blindpair.protocol.receipts import sign_reply

LIES = ("forges", "forgets", "replays", "equivocates", "floods", "dawdles", "whispers")
EMBEZZLES = "embezzles"  # Only a ledger that is not for tests refuses a replica's writes.

_FAR = 10**9


class Lied(Event):
    how: str


def _opened(gossip: Gossip) -> tuple[Status, bytes | None]:
    packet = messages.decode_packet(gossip.packet)
    return messages.decode_status(packet.status), packet.block


class LyingSeat(Seat):
    def __init__(self, disk: Disk, links: Links, succession: Succession) -> None:
        super().__init__(disk, links, succession)
        self.lie, self._links, self._signer = "", links, links.signer
        self._folder, self._told = disk.folder, set[tuple[str, str]]()
        self._statuses: dict[bytes, Status] = {}
        self._twins: dict[bytes, bytes] = {}  # of our proposals, by their names
        self._old_calls: deque[bytes] = deque(maxlen=200)
        self._old_gossip: deque[Gossip] = deque(maxlen=200)
        self._old_words: dict[object, Word] = {}
        self._callers: set[Link] = set()
        self._tell_truly = self.peers.tell
        self.peers.tell = self._tell  # type: ignore[method-assign]

    async def run(self) -> None:
        async with background(self._follow_orders(), self._flood_seats(), self._flood_callers()):
            await super().run()

    async def serve(self, link: Link) -> None:
        self._callers |= set() if link.peer in self.peers.guests else {link}
        try:
            await super().serve(link)
        finally:
            self._callers.discard(link)

    def _note(self, how: str) -> None:
        if (self.lie, how) not in self._told:
            self._told.add((self.lie, how))
            log(Lied(f"{self.lie} {how}"))

    async def _follow_orders(self) -> None:
        wrapped = None
        while True:
            with contextlib.suppress(FileNotFoundError):
                self.lie = (self._folder / "lie").read_text()
            if not self._idle and wrapped is not self.desk:
                wrapped, pool = self.desk, self.voting.pool
                propose, answer = pool.propose, self.desk._answer
                pool.propose = lambda head: self._propose(propose(head))  # type: ignore[method-assign]  # noqa: B023
                self.desk._answer = lambda *it: self._reply(answer, *it)  # type: ignore[method-assign]  # noqa: B023
            await asyncio.sleep(0.05)

    # Blocks

    def _propose(self, body: bytes) -> bytes:
        block, held = calls.decode_block(body), None
        if self.lie == "forges":
            spoilt = (each[:-9] + bytes([each[-9] ^ 1]) + each[-8:] for each in block.calls)
            held = [*spoilt, os.urandom(100), *block.calls]
            if random.random() < 0.3:
                block = replace(block, **random.choice(self._false_fields(block)))
        elif self.lie == EMBEZZLES:
            held = [self._embezzlement(block.height), *block.calls]
        elif self.lie == "forgets":
            held = []
        elif self.lie == "replays":
            held = [*block.calls, *block.calls, *[*self._old_calls][::5]]
        elif self.lie == "floods":
            held = [*block.calls, *[bytes(20_000)] * 200]
        self._old_calls += block.calls
        if held is None:
            return body
        self._note("a block")
        return encode(replace(block, calls=held[: calls.MAX_BLOCK_CALLS]))

    def _false_fields(self, block: calls.Block) -> list[dict[str, Any]]:
        return [{"at_s": block.at_s + 3600}, {"seats": self._usurpers()}, {"previous": bytes(32)}]

    def _usurpers(self) -> calls.Seats:
        seats = self.succession.seats
        members = (*seats.members[:-1], (seats.members[-1][0], Signer.generate().public))
        return calls.Seats(seats.version + 1, members)

    def _embezzlement(self, height: int) -> bytes:
        stored = bytes(calls.ATTEMPT_ID_BYTES) + encode(records.Group(_FAR))
        batch = Batch([Part(writes={records.GROUPS + "alder": stored, records.TOTALS: None})])
        papers = Credentials(self._folder)
        proof = papers.certificate.read_bytes(), papers.signer()
        return encode(Call.signed(self.succession.ledger, batch, height - 1, *proof))

    # To seats

    def _hear(self, seat: bytes, message: wire.FromSeat) -> None:
        if isinstance(message, Gossip):
            self._statuses[seat] = _opened(message)[0]
            self._old_gossip.append(message)
        super()._hear(seat, message)
        if isinstance(message, Gossip) and self.lie == "equivocates" and not self._idle:
            self.voting.connected(seat)  # so that it hears its own vote echoed at once

    def _tell(self, message: object, seats: tuple[bytes, ...] | None = None) -> None:
        for seat in seats or tuple(self.peers.diallers):
            told = message
            if isinstance(message, Gossip):
                self._old_gossip.append(message)
                told = self._gossip(seat, message)
            elif isinstance(message, Standing) and self.lie == "forges":
                told = self._false_standing(message)
            if self.lie not in ("dawdles", "whispers"):
                self._tell_truly(told, (seat,))
            elif self.lie == "dawdles" or self._is_confidant(seat, told):
                self._note("late")
                delay_s = random.uniform(0.05, 0.3)
                asyncio.get_running_loop().call_later(delay_s, self._tell_truly, told, (seat,))

    def _is_confidant(self, seat: bytes, message: object) -> bool:
        """Our votes complete a round's quorum for one seat alone, about when the next begins. Our
        proposals go to too few."""
        if not isinstance(message, Gossip):
            return True
        status, keys = _opened(message)[0], self.succession.keys
        turn = (keys.index(seat) - status.height - status.progress.round) % len(keys)
        return turn in (1, 2, 3) if status.proposal else turn == 2

    def _gossip(self, seat: bytes, gossip: Gossip) -> Gossip:
        status, block = true = _opened(gossip)
        if self.lie == "replays":
            self._tell_truly(random.choice(self._old_gossip), (seat,))
        elif self.lie == "equivocates":
            status, block = self._two_faced(seat, status, block)
        elif self.lie == "forgets":  # It has just started, on a whole disk, and knows of nothing.
            status = replace(status, height=1, last=None) if not status.proposal else status
        elif self.lie == "forges" and not status.proposal:
            height = status.height + random.choice((0, 0, 1, _FAR))
            alone = self._false_certificate(height - 1, bytes(32))
            progress = Progress(_FAR, Step.PRECOMMIT, valid=random.choice((alone, None)))
            status = replace(status, height=height, last=alone, progress=progress)
        if (status, block) != true:
            self._note("a status")
        return self._sealed(status, block)

    def _sealed(self, status: Status, block: bytes | None) -> Gossip:
        signature = self._signer.sign(messages.STATUS, self.succession.ledger, encode(status))
        return Gossip(encode(Packet(encode(status), signature, block)))

    def _two_faced(
        self, seat: bytes, status: Status, block: bytes | None
    ) -> tuple[Status, bytes | None]:
        """Each half is shown its own block, and every seat has our votes for whatever it likes."""
        offer, theirs = status.proposal, self._statuses.get(seat)
        liked = theirs.progress.prevote if theirs and theirs.height == status.height else None
        subject = (liked.round, liked.name) if liked else None
        if offer and not offer.valid:
            if block is not None and offer.name not in self._twins:
                it = calls.decode_block(block)
                self._twins = {
                    offer.name: encode(replace(it, at_s=it.at_s + 1, calls=it.calls[::-1]))
                }
            if self.succession.keys.index(seat) % 2 and (twin := self._twins.get(offer.name)):
                offer, block = replace(offer, name=calls.block_name(twin)), block and twin
                self._note("a proposal")
            subject = offer.round, offer.name
        if subject and status.height == self.voting.agreement.head.height + 1:
            votes = (
                self._vote(step, status.height, *subject) for step in (Step.PREVOTE, Step.PRECOMMIT)
            )
            status = replace(status, progress=Progress(subject[0], Step.PRECOMMIT, *votes))  # type: ignore[arg-type]
        return replace(status, proposal=offer), block

    def _vote(self, step: Step, height: int, at: int, name: bytes) -> Vote:
        previous = self.voting.agreement.head.name
        ballot = messages.ballot(self.succession.ledger, step, height, previous, at, name)
        return Vote(at, name, self._signer.sign(messages.VOTE, ballot))

    def _false_certificate(self, height: int, name: bytes) -> Certificate:
        """Our own signature, under every seat's name."""
        signature = self._vote(Step.PRECOMMIT, height, 0, name).signature
        signatures = dict.fromkeys(self.succession.keys, signature)
        return Certificate(height, self.voting.agreement.head.name, 0, name, signatures)

    def _false_standing(self, standing: Standing) -> Standing:
        true = self.succession.first
        false = replace(true, head=replace(true.head, height=_FAR), hash=bytes(32))
        (signature,) = self.succession.sign(self._signer, false).signatures.values()
        signed = Signed(false, dict.fromkeys(self.succession.keys, signature))
        others = (
            self.succession.sign(self._signer, replace(it.checkpoint, hash=bytes(32)))
            for it in standing.checkpoints[-1:]
        )
        return Standing(standing.state, _FAR, _FAR, 0, (signed, *others))

    def _false_change(self) -> list[Decision]:
        block = encode(calls.Block(_FAR, bytes(32), 0, self._usurpers(), []))
        return [Decision(block, self._false_certificate(_FAR, calls.block_name(block)))]

    async def _answer(self, seat: bytes, request: wire.FromSeat) -> object:
        found = await super()._answer(seat, request)
        if self.lie in LIES:
            self._note(type(request).__name__)
        match self.lie, request, found:
            case "forges", wire.AskChanges(), _:
                return self._false_change()
            case "forges", wire.AskPiece(), bytes(piece):
                return piece[:-1] + bytes([piece[-1] ^ 1])
            case "forges", wire.AskBlocks(), list(decisions):
                return [replace(each, block=each.block + b"!") for each in decisions]
            case "forgets", _, _:
                return []
            case "replays", wire.AskBlocks(height), _:
                return await super()._answer(seat, wire.AskBlocks(max(1, height - 9)))
            case "dawdles", _, _:
                await asyncio.sleep(random.choice((0.09, 15, 3600)))
                return found[:1] if isinstance(found, list) else found
        return found

    async def _flood_seats(self) -> None:
        """With what is costly to check, or to answer, and with what makes no sense."""
        while True:
            await asyncio.sleep(0 if self.lie == "floods" else 0.05)
            if self.lie != "floods" or self._idle or not self._old_gossip:
                continue
            self._note("seats")
            false = self._false_certificate(self.holdings.height + 1, os.urandom(32))
            status = replace(
                _opened(self._old_gossip[-1])[0], nonce=os.urandom(32), wants_reply=True, last=false
            )
            name = self.checkpoints.certified.checkpoint.hash
            requests = [wire.AskBlocks(random.randrange(self.holdings.height + 2))]
            requests += wire.AskPiece(name, random.choice((0, 1, 2**32 - 1))), wire.AskChanges(0)  # type: ignore[arg-type]
            costly = self._sealed(status, None)
            for seat in self.peers.diallers.values():
                for _ in range(20):
                    seat.tell(costly)
                seat.tell(self._false_standing(self.standing()))
                if random.random() < 0.01:
                    seat.tell(self._sealed(status, bytes(4 << 20)))
                    seat.tell(random.choice(requests), number=2**60)
                    seat.tell(
                        random.choice((["piece", name, -1], ["blocks", -1], os.urandom(9))), 1
                    )

    # To callers

    async def _reply(self, answer: Callable[..., Awaitable[object]], *arguments: Any) -> object:
        request = arguments[-1]
        if self.lie == "forges" and isinstance(request, wire.AskChanges):
            return self._false_change()
        if self.lie not in LIES or not isinstance(request, Order | Read):
            return await answer(*arguments)
        self._note("a reply")
        if isinstance(request, Order):
            call = calls.decode_call(request.call)
            name, asked = call.name(self.succession.ledger), calls.decode_request(call.request)
        else:
            name, asked = request.name, request.request
        is_false = self.lie in ("forges", "forgets") or (self.lie == "equivocates" and name[0] % 2)
        if is_false:  # The two liars agree, and are first with it.
            honest = asyncio.ensure_future(answer(*arguments))
            honest.add_done_callback(lambda it: it.cancelled() or it.exception())
            return self._false_word(name, asked, isinstance(request, Order))
        word = await answer(*arguments)
        assert isinstance(word, Word)
        if self.lie == "replays":
            return self._old_words.setdefault(type(asked), word)
        if self.lie == "dawdles":
            await asyncio.sleep(3)
        return replace(word, reply=bytes(8 << 20)) if self.lie == "floods" and name[0] < 8 else word

    def _false_word(self, name: bytes, request: calls.Request, is_call: bool) -> Word:
        """Every write holds, no key exists, and everything has changed."""
        reply: calls.Reply = Watched(True) if isinstance(request, calls.Watch) else Page({}, 0)
        if isinstance(request, Batch):
            reply = Outcomes([Outcome(True, [None] * len(it.reads)) for it in request.parts])
        version = self.succession.seats.version + (self.lie == "forges" and name[1] % 2)
        height = _FAR if self.lie == "forges" else 1
        word = Word(height, version, bytes(32 * is_call), encode(reply), b"", b"")
        said = word.statement(name).said(self.succession.ledger)
        return replace(word, signature=sign_reply(self._signer, said, b""))

    async def _flood_callers(self) -> None:
        while True:
            await asyncio.sleep(0.5)
            for link in self._callers if self.lie == "floods" else ():
                self._note("callers")
                with contextlib.suppress(BlindpairError):
                    for _ in range(1000):
                        link.post(os.urandom(100))
