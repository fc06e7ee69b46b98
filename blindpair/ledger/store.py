"""Keys and values on the ledger.

Nothing but a `glance` is stale, and no write is acknowledged before a quorum has it. Every call
returns within a few seconds or raises `Unavailable`, which for a write means "outcome unknown".
"""

import asyncio
import contextlib
import copy
import os
from collections import deque
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import chain
from typing import NamedTuple, Self, TypeVar

import msgspec
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.ledger import layout
from blindpair.ledger.calls import ABSENT as ABSENT
from blindpair.ledger.calls import (
    ATTEMPT_ID_BYTES,
    CALL_TIMEOUT_S,
    MAX_BATCH_PARTS,
    MAX_PART_KEYS,
    NO_KEY,
    PATIENCE_S,
    Amend,
    Batch,
    Draw,
    Drawn,
    Draws,
    Full,
    Glance,
    Line,
    Listing,
    Outcome,
    Outcomes,
    Page,
    Part,
    Proof,
    Request,
    Row,
    Verdict,
    Versions,
    Watch,
    Watched,
)
from blindpair.ledger.calls import payload as payload
from blindpair.ledger.quorum import Quorum
from blindpair.ledger.room import needs_room
from blindpair.protocol import tickets
from blindpair.protocol.receipts import LedgerReceipt, Voucher

T = TypeVar("T")

_SLICE_KEYS = 100  # Many more writes in one transaction would stall every other.
_SLICE_BYTES = 1 << 17  # An office may be on a home line.
_PAGE_KEYS = 1000
_MAX_CONFLICTS = 32
_MAX_BATCH_BYTES = 1 << 20
_MAX_WAITING = 8192
_WATCH_S = 10.0


class StoreSettings(msgspec.Struct, frozen=True):
    """Releases up to 0.6.0 also wrote the replicas' addresses here, which are passed over."""

    credentials: str  # the folder with this node's certificate, and its list of the seats


@dataclass(frozen=True)
class Entry:
    value: bytes = field(repr=False)
    version: int  # Rises with every write, and is never used twice for one key.
    stored: bytes = field(default=b"", repr=False, compare=False)  # with the id of its write


@dataclass(frozen=True)
class Change:
    """Writes that happen together, if every expected version holds. `None` deletes."""

    expect: Mapping[str, int]
    write: Mapping[str, bytes | None] = field(repr=False)
    # What some of the expected versions store. The books need it to check a write to the accounts.
    before: Mapping[str, bytes] = field(default_factory=dict, repr=False)


class Contested(Unavailable):
    """Others kept changing what a transaction had read."""


class Overtaken(Unavailable):
    """A try went unanswered, and someone else has written since: it may have applied."""


class Store:
    """Create it inside the event loop, and use it as `async with`."""

    def __init__(self, settings: StoreSettings, line: Line | None = None) -> None:
        line = line or Quorum(settings.credentials)
        self.name = line.name  # It ends the keys that are this machine's alone.
        # A batch that writes waits for a block, so no reading travels in one, or queues behind it.
        self.line, self._reads, self._writes = line, _Batcher(line), _Batcher(line)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self._reads.close()
        self._writes.close()
        await self.line.close()

    @contextlib.contextmanager
    def lane(self, timeout_s: float = CALL_TIMEOUT_S) -> Iterator[Self]:
        """The same store, for calls that must not queue behind any others, or need longer tries."""
        lane = copy.copy(self)
        lane._reads, lane._writes = _Batcher(self.line, timeout_s), _Batcher(self.line, timeout_s)
        try:
            yield lane
        finally:
            lane._reads.close()
            lane._writes.close()

    async def get(self, key: str) -> Entry | None:
        return (await self.get_together([key]))[0]

    async def get_together(self, keys: Sequence[str]) -> Sequence[Entry | None]:
        outcome, _ = await self._reads.submit(Part(reads=[*keys]))
        return _entries(outcome)

    async def glance(self, keys: Sequence[str]) -> dict[str, Entry | None]:
        """See `Glance`. The keys must differ."""

        async def at(some: Sequence[str]) -> Sequence[Entry | None]:
            reply, _ = await _ask(self.line, Glance([Part(reads=[*some])]), Outcomes)
            return _entries(reply.parts[0]) or await self.get_together(some)  # See `Outcome`.

        parts = (keys[first:][:MAX_PART_KEYS] for first in range(0, len(keys), MAX_PART_KEYS))
        return dict(zip(keys, chain(*await asyncio.gather(*map(at, parts))), strict=True))

    def receipt(self, entry: tickets.Entry) -> LedgerReceipt | None:
        return self.line.receipt(entry)

    async def revision(self) -> int:
        """A point in history that includes every write acknowledged so far."""
        (found,) = await self.get_together([NO_KEY])
        return found.version if found else ABSENT

    async def watch(
        self,
        after: int,
        keys: Sequence[str] = (),
        prefixes: Sequence[str] = (),
        timeout_s: float = _WATCH_S,
    ) -> bool:
        """Wait until one of these may have changed since revision `after`. False on a timeout.

        To miss nothing, take the revision, then read, and then watch.
        """
        watch = Watch(after, tuple(keys), tuple(prefixes))
        return (await _ask(self.line, watch, Watched, timeout_s))[0].has_changed

    async def amend(self, proof: Proof | None) -> Versions:
        """Show the ledger an amendment, or only ask which it knows."""
        return (await _ask(self.line, Amend(proof), Versions))[0]

    async def draw(self, draws: Sequence[Draw]) -> Sequence[tuple[Verdict, Voucher | None]]:
        """One call, of `MAX_DRAWS` at most. Those that are paid have a voucher."""
        drawn, _ = await _ask(self.line, Draws(os.urandom(ATTEMPT_ID_BYTES), [*draws]), Drawn)
        vouchers = (self.line.voucher(each.work) for each in drawn.stamps)
        return [(it, next(vouchers) if it.is_paid else None) for it in drawn.verdicts]

    async def list(
        self,
        prefix: str,
        revision: int | None = None,
        page_timeout_s: float = CALL_TIMEOUT_S,
        least_version: int = ABSENT,
        page_keys: int = _PAGE_KEYS,
    ) -> dict[str, Entry]:
        """Every key under `prefix`, as of one recent revision (by default, now)."""
        listing = Listing(*span_of(prefix), revision or 0, page_keys, least_version)
        pages = await self._pages(listing, page_timeout_s)
        return {key: _entry(row) for page in pages for key, row in page.rows.items()}

    async def count(self, prefix: str, revision: int) -> int:
        pages = await self._pages(Listing(*span_of(prefix), revision, is_count=True), PATIENCE_S)
        return sum(page.count for page in pages)

    async def _pages(self, listing: Listing, timeout_s: float) -> Sequence[Page]:
        """Seats agree on one page far more often than on their revision, so that comes second."""
        pages = [(await _ask(self.line, listing, Page, timeout_s))[0]]
        if pages[0].rest and not listing.revision:
            return await self._pages(replace(listing, revision=await self.revision()), timeout_s)
        while rest := pages[-1].rest:
            pages.append((await _ask(self.line, replace(listing, first=rest), Page, timeout_s))[0])
        return pages

    async def compare_and_set(self, key: str, version: int, value: bytes | None) -> bool:
        return await self.commit(Change({key: version}, {key: value}))

    async def put(self, key: str, value: bytes) -> None:
        """For a key whose last writer may win."""
        await self.commit(Change({}, {key: value}))

    async def commit(self, change: Change) -> bool:
        """True if the change was applied, False if it certainly was not."""
        attempt_id = os.urandom(ATTEMPT_ID_BYTES)
        outcome, repeated = await self._writes.submit(part_of(change, attempt_id))
        if outcome.holds or _bears(outcome, attempt_id):
            return True
        if repeated:
            raise Overtaken("the ledger did not say whether a write was saved")
        return False

    async def transact(
        self, body: Callable[["Transaction"], Awaitable[T]], tries: int = _MAX_CONFLICTS
    ) -> T:
        """Run `body` until its writes commit with all that it read unchanged.

        A run can follow one that did commit, so `body` must recognise its own work.
        """
        for _ in range(tries):
            transaction = Transaction(self)
            result = await body(transaction)
            try:
                if not transaction.write or await self.commit(transaction.change()):
                    return result
            except Overtaken:
                continue
        raise Contested("too many writers are competing for one ledger entry")

    async def overwrite(self, values: Mapping[str, bytes], also: str | None = None) -> None:
        """In order, and in slices, each of which rewrites the key `also` too.

        A slice is a compare-and-set, so one that was delayed cannot undo a later write.
        """

        async def body(transaction: Transaction) -> None:
            await transaction.read(*part)
            transaction.write |= part

        for keys in slices(values, _SLICE_BYTES):
            part = {key: values[key] for key in keys} | ({also: b""} if also else {})
            await self.transact(body)


class Transaction:
    """Put what is to be written in `write`. It commits only if all that was read is unchanged."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._seen: dict[str, Entry | None] = {}
        self.expect: dict[str, int] = {}
        self.write: dict[str, bytes | None] = {}

    async def read(self, *keys: str) -> list[bytes | None]:
        """The values with our own writes applied. Each key is fetched only once."""
        if unseen := [key for key in keys if key not in self._seen]:
            for key, entry in zip(unseen, await self._store.get_together(unseen), strict=True):
                self._seen[key] = entry
                self.expect.setdefault(key, entry.version if entry else ABSENT)
        found = ((key, self._seen[key]) for key in keys)
        return [self.write.get(key, entry.value if entry else None) for key, entry in found]

    def change(self) -> Change:
        replaced = (key for key, value in self.write.items() if value is not None)
        before = {key: entry.stored for key in replaced if (entry := self._seen.get(key))}
        return Change(self.expect, self.write, before)


class _Call(NamedTuple):
    part: Part
    reply: asyncio.Future[tuple[Outcome, bool]]


class _Batcher:
    """Puts many small transactions in one call, so that they share its round trips.

    It keeps one batch in flight. Whatever arrives meanwhile goes next.
    """

    def __init__(self, line: Line, timeout_s: float = CALL_TIMEOUT_S) -> None:
        self._line, self._timeout_s = line, timeout_s
        self._waiting: deque[_Call] = deque()
        self._sender: asyncio.Task[None] | None = None

    async def submit(self, part: Part) -> tuple[Outcome, bool]:
        """The transaction's own reply, and whether it had to be sent more than once."""
        if len(self._waiting) >= _MAX_WAITING:
            raise Unavailable("too many calls are waiting for the ledger")
        call = _Call(part, asyncio.get_running_loop().create_future())
        self._waiting.append(call)
        if self._sender is None or self._sender.done():
            self._sender = asyncio.create_task(self._drain())
        try:
            # Not `wait_for`, which drops our cancellation if the reply comes at the same moment.
            async with asyncio.timeout(PATIENCE_S * self._timeout_s / CALL_TIMEOUT_S):
                return await call.reply
        except TimeoutError:
            raise Unavailable("the ledger has no majority") from None

    def close(self) -> None:
        if self._sender is not None:
            self._sender.cancel()

    async def _drain(self) -> None:
        while batch := self._take_batch():
            try:
                try:
                    await self._send(batch, is_repeat=False)
                except Full:
                    if rest := _refuse_new_records(batch):
                        await self._send(rest, is_repeat=True)
            except Exception as error:  # Nobody awaits this task, so each caller raises it.
                for call in batch:
                    if not call.reply.done():
                        call.reply.set_exception(error)

    async def _send(self, batch: Sequence[_Call], *, is_repeat: bool) -> None:
        request, rivals = Batch([call.part for call in batch]), [*self._waiting]
        reply, repeated = await _ask(self._line, request, Outcomes, self._timeout_s)
        for call, outcome in zip(batch, reply.parts, strict=True):
            if call.part.reads and not (call.part.writes or outcome.rows):  # See `Outcome`.
                self._waiting.append(call)
            elif not call.reply.done():
                call.reply.set_result((outcome, repeated or is_repeat))
        pairs = zip(request.parts, reply.parts, strict=True)
        _fail_losers(rivals, [part for part, outcome in pairs if outcome.holds])

    def _take_batch(self) -> list[_Call]:
        """Take calls from the front, up to the first that depends on an earlier one.

        The rights are checked for a whole batch before any of it applies, so none may write a key
        that an earlier one has.
        """
        batch: list[_Call] = []
        written: set[str] = set()
        size_bytes = read_bytes = 0
        while self._waiting and len(batch) < MAX_BATCH_PARTS:
            call = self._waiting[0]
            size_bytes += len(encode(call.part))
            touched = {*call.part.reads, *call.part.versions, *call.part.writes}
            is_independent = written.isdisjoint(touched)
            read_bytes += layout.most_bytes({NO_KEY, *touched})
            is_too_large = size_bytes > _MAX_BATCH_BYTES or read_bytes > layout.MOST_READ_BYTES
            if batch and (is_too_large or not is_independent):
                break
            if not self._waiting.popleft().reply.done():
                batch.append(call)
                written.update(call.part.writes)
        return batch


async def _ask(
    line: Line, request: Request, kind: type[T], timeout_s: float = CALL_TIMEOUT_S
) -> tuple[T, bool]:
    reply, repeated = await line.call(request, timeout_s)
    if not isinstance(reply, kind):
        raise Unavailable("the ledger's reply does not fit the request")
    return reply, repeated


def _fail_losers(rivals: Sequence[_Call], winners: Sequence[Part]) -> None:
    """A write fails if it expects a version that was replaced while it waited. To send each would
    take a block apiece."""
    written = ((key, part) for part in winners for key, it in part.writes.items() if it is not None)
    replaced = {(key, part.versions[key]) for key, part in written if key in part.versions}
    for call in rivals:
        if not (call.reply.done() or replaced.isdisjoint(call.part.versions.items())):
            call.reply.set_result((Outcome(holds=False), False))


def _refuse_new_records(batch: Sequence[_Call]) -> list[_Call]:
    """Returns the calls that a full ledger takes."""
    for call in batch:
        if not call.reply.done() and needs_room(call.part):
            call.reply.set_exception(Full())
    return [call for call in batch if not call.reply.done()]


def slices(values: Mapping[str, bytes], most_bytes: int) -> Iterator[list[str]]:
    """The keys in order, as many at a time as one transaction should take."""
    keys: list[str] = []
    size_bytes = 0
    for key, value in values.items():
        size_bytes += len(value)
        if keys and (len(keys) == _SLICE_KEYS or size_bytes > most_bytes):
            yield keys
            keys, size_bytes = [], len(value)
        keys.append(key)
    if keys:
        yield keys


def span_of(prefix: str) -> tuple[bytes, bytes]:
    return prefix.encode() or b"\0", prefix.encode() + b"\xff"


def part_of(change: Change, attempt_id: bytes) -> Part:
    writes = {key: it if it is None else attempt_id + it for key, it in change.write.items()}
    written = [key for key, stored in writes.items() if stored is not None]
    return Part(dict(change.expect), dict(change.before), written, writes)


def _bears(outcome: Outcome, attempt_id: bytes) -> bool:
    """Whether the conditions failed only because an earlier try of this very change applied."""
    return any(row and row.stored.startswith(attempt_id) for row in outcome.rows)


def _entry(row: Row) -> Entry:
    return Entry(payload(row.stored), row.version, row.stored)


def _entries(outcome: Outcome) -> list[Entry | None]:
    return [_entry(row) if row else None for row in outcome.rows]
