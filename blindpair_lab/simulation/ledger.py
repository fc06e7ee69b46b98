"""The real books, behind what the seats look like from outside: one log, which may not answer.

So the rights, the vetting, the payroll and the store's batching all run. Each call has a block of
its own. The agreement and disks are not here: tests/ledger plays those.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from random import Random
from typing import cast

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault, Unavailable
from blindpair.base.hashing import digest
from blindpair.base.signing import Signer
from blindpair.ledger import calls, records
from blindpair.ledger.audit import Audit, read_audit
from blindpair.ledger.books import Books, Terms, first_checkpoint
from blindpair.ledger.calls import Batch, Block, Call, Listing, Page, Refusal, Reply, Request
from blindpair.ledger.charging import NO_RECORD
from blindpair.ledger.credentials import OFFICE, holders
from blindpair.ledger.rights import Caller
from blindpair.ledger.store import span_of
from blindpair.protocol import receipts
from blindpair.protocol.config import Config, Replica
from blindpair.protocol.tickets import Entry, decode_record
from blindpair_lab.simulation.loops import Process
from blindpair_lab.simulation.wires import Wires

_WATCH_EVERY_S = 0.25
NAME = "ledger"  # Its process acts as the office.
_SIGNERS = [Signer(digest("simulated seat", bytes([at]))) for at in range(7)]
SEATS = tuple(
    Replica(f"seat-{at}", f"seat-{at}:1", key=each.public) for at, each in enumerate(_SIGNERS)
)


class Ledger:
    def __init__(self, wires: Wires, random: Random) -> None:
        self.wires, self._random = wires, random
        self.down_until_s = 0.0  # without a quorum; what it is sent may still commit afterwards
        self.mute_until_s = 0.0  # it commits, and loses half of its replies
        self.around_tickets: Callable[[], object] = lambda: None  # before and after each write
        self.token_writes = 0  # that added a ticket
        self.changes: list[set[str]] = []  # the keys of each block

    def found(self, config: Config, folder: Path) -> None:
        self._holders = {NAME: OFFICE} | {each.group: each for each in holders(config)}
        self._name = first_checkpoint(path := folder / "checkpoint", config, Terms(b""))
        self._books = Books(":memory:", self._name)
        self._books.load(path, self._name)

    def caller(self, process: str) -> Caller:
        return Caller(self._holders[process], _certificate_name(process))

    def signer(self, _draft: object, certificate: bytes, *_signed: bytes) -> Caller:
        """A process's name stands for its certificate, since no seed can fix OpenSSL's keys."""
        return self.caller(certificate.decode())

    def work_for(self, process: str, request: Request) -> Callable[[], Reply]:
        """However often it runs, it takes effect once."""
        if not calls.needs_block(request):
            return partial(self._read, process, request)
        assert self._books.head
        height, certificate = self._books.head.height, process.encode()
        call = Call.signed(self._name, request, height, certificate, lambda _: b"")
        parts = request.parts if isinstance(request, Batch) else ()
        parts = [part for part in parts if NO_RECORD not in part.writes]
        written = {
            key: part for part in parts for key in part.writes if key.startswith(records.TOKENS)
        }
        tickets = {key for key, part in written.items() if _adds_ticket(part, key)}
        return partial(self._apply, process, call, bool(written), tickets)

    @property
    def is_down(self) -> bool:
        return self.wires.scheduler.nature.time() < self.down_until_s

    def serve(self, work: Callable[[], Reply], reply: Callable[[Reply], None]) -> None:
        nature = self.wires.scheduler.nature
        if self.is_down:
            if self._is_heads():
                nature.call_at(self.down_until_s + self._random.random(), work)
            return
        response = work()
        if nature.time() >= self.mute_until_s or self._is_heads():
            reply(response)

    def audit(self) -> Audit:
        (first, end), values = span_of(records.ROOT), dict[str, bytes]()
        while isinstance(page := self._books.answer(self.caller(NAME), Listing(first, end)), Page):
            values |= {key: calls.payload(row.stored) for key, row in page.rows.items()}
            if page.rest is None:
                assert self._books.head
                return read_audit(self._books.head.revision, values)
            first = page.rest
        raise AssertionError("the office may list the accounts")

    def _is_heads(self) -> bool:
        return bool(self._random.getrandbits(1))

    def _read(self, process: str, request: Request) -> Reply:
        if isinstance(reply := self._books.answer(self.caller(process), request), Refusal):
            self._complain(process, str(reply.error()))
        return reply

    def _apply(self, process: str, call: Call, has_tickets: bool, tickets: set[str]) -> Reply:
        head, observe = self._books.head, self.around_tickets if has_tickets else lambda: None
        assert head
        block = Block(head.height + 1, head.name, int(time.time()), head.seats, [encode(call)])
        observe()
        applied = self._books.apply(encode(block))
        observe()
        self.changes.append(applied.changed)
        self.token_writes += len(applied.changed & tickets)
        for _, complaint in applied.complaints:
            self._complain(process, complaint)
        return applied.replies[call.name(self._name)]

    def _complain(self, process: str, complaint: str) -> None:
        """Every node here writes honestly, so the books' refusal of one is an error of the run."""
        self.wires.scheduler.errors.append((process, PeerFault(complaint)))


class Line:
    """One process's. It repeats a call that gets no reply, and keeps the earlier tries open."""

    def __init__(self, ledger: Ledger, *_settings: object) -> None:
        self._ledger, self._process = ledger, cast(Process, asyncio.get_running_loop())
        self.name = _certificate_name(self._process.name)
        self.ledger = ledger._name
        self._trees: dict[bytes, receipts.Tree] = {}  # by each stamp's work

    def receipt(self, entry: Entry) -> receipts.LedgerReceipt | None:
        tree = self._trees.get(receipts.stamp(entry, 0).work)
        return tree.receipt(entry, *_signed(tree.root)) if tree else None

    def voucher(self, work: bytes) -> receipts.Voucher | None:
        return tree.voucher(work, *_signed(tree.root)) if (tree := self._trees.get(work)) else None

    def clock_s(self) -> float:
        return time.time()

    async def close(self) -> None:
        pass

    async def call(self, request: Request, timeout_s: float) -> tuple[Reply, bool]:
        if isinstance(request, calls.Watch):
            return await self._watch(request, timeout_s), False
        serve = partial(self._ledger.serve, self._ledger.work_for(self._process.name, request))
        first, tries = self._process.create_future(), list[asyncio.Task[None]]()
        count = round(calls.PATIENCE_S / calls.CALL_TIMEOUT_S)

        async def attempt() -> None:
            with contextlib.suppress(Unavailable):
                reply = await self._ledger.wires.round_trip(NAME, serve, count * timeout_s)
                if not first.done():
                    first.set_result(reply)

        try:
            while len(tries) < count and not first.done():
                tries.append(asyncio.create_task(attempt()))
                await asyncio.wait([first], timeout=timeout_s)
        finally:
            for each in tries:
                each.cancel()
        if not first.done():
            raise Unavailable("the ledger has no quorum")
        if isinstance(reply := first.result(), Refusal):
            raise reply.error()
        if isinstance(reply, calls.Stamped) and reply.stamps:
            tree = receipts.Tree(reply.stamps, self.name.encode())
            self._trees |= {each.work: tree for each in reply.stamps}
        return reply, False

    async def _watch(self, watch: calls.Watch, timeout_s: float) -> Reply:
        ledger, seen = self._ledger, len(self._ledger.changes)
        has_changed = ledger.work_for(self._process.name, watch)() != calls.Watched(False)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while ledger.is_down or not has_changed:
                    await asyncio.sleep(_WATCH_EVERY_S)
                    has_changed |= any(map(watch.covers, ledger.changes[seen:]))
                    seen = len(ledger.changes)
                return calls.Watched(True)
        return calls.Watched(False)


def _signed(root: bytes) -> tuple[bytes, dict[bytes, bytes]]:
    said, seats = bytes(32), _SIGNERS[: receipts.quorum(len(_SIGNERS))]
    return said, {each.public: receipts.sign_reply(each, said, root) for each in seats}


def _adds_ticket(part: calls.Part, key: str) -> bool:
    """Any other write of a record only changes its final counts."""
    old, new = (
        stored and [it.uncounted for it in decode_record(calls.payload(stored)).entries]
        for stored in (part.values.get(key), part.writes[key])
    )
    return old != new


def _certificate_name(process: str) -> str:
    return digest("simulated certificate", process.encode()).hex()
